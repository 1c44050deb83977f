//! Checks that the crate's top-level modules form layers. Test code is exempt.
//!
//! A module depends on every module that it names through `crate::`, also by way of the root's exports. A public method
//! in an `impl` of another module's type would be a dependency that no path shows, so there must be none.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use syn::visit::Visit;
use syn::{Attribute, ImplItem, Item, ItemImpl, Type, UseTree, Visibility};

/// The directory whose files each count as a top-level module.
const CLOCK_DIRECTORY: &str = "clock";

/// What the files of one top-level module contain.
#[derive(Debug, Default)]
struct Module {
    /// The names of its types, and of its other items that the root can export.
    definitions: BTreeSet<String>,
    /// The names that follow `crate::`.
    root_names: BTreeSet<String>,
    /// The types to which it gives a method that other modules can call.
    extended_types: BTreeSet<String>,
}

type Modules = BTreeMap<String, Module>;

fn is_test_only(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|attribute| attribute.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

fn has_crate_wide_method(item: &ItemImpl) -> bool {
    item.items.iter().any(|item| match item {
        ImplItem::Fn(method) => match &method.vis {
            Visibility::Public(_) => true,
            Visibility::Restricted(scope) => scope.path.is_ident("crate"),
            Visibility::Inherited => false,
        },
        _ => false,
    })
}

impl Module {
    fn add_root_names(&mut self, tree: &UseTree) {
        match tree {
            UseTree::Path(path) if path.ident == CLOCK_DIRECTORY => self.add_root_names(&path.tree),
            UseTree::Path(syn::UsePath { ident, .. })
            | UseTree::Name(syn::UseName { ident })
            | UseTree::Rename(syn::UseRename { ident, .. }) => {
                self.root_names.insert(ident.to_string());
            }
            UseTree::Group(group) => group.items.iter().for_each(|tree| self.add_root_names(tree)),
            UseTree::Glob(_) => panic!("`use crate::*` hides the dependencies"),
        }
    }

    fn add_source(&mut self, source: &str) {
        self.visit_file(&syn::parse_file(source).unwrap());
    }

    /// Adds the file `path`.rs or `path`/mod.rs, and its submodules.
    fn add_files(&mut self, path: &Path) {
        let source = std::fs::read_to_string(path.with_extension("rs"))
            .or_else(|_| std::fs::read_to_string(path.join("mod.rs")))
            .unwrap();
        self.add_source(&source);
        list_submodules(&source).iter().for_each(|name| self.add_files(&path.join(name)));
    }
}

impl Visit<'_> for Module {
    fn visit_item(&mut self, item: &Item) {
        let name = match item {
            Item::Mod(item) if is_test_only(&item.attrs) => return,
            Item::Struct(item) => Some(&item.ident),
            Item::Enum(item) => Some(&item.ident),
            Item::Fn(item) if matches!(item.vis, Visibility::Public(_)) => Some(&item.sig.ident),
            Item::Const(item) if matches!(item.vis, Visibility::Public(_)) => Some(&item.ident),
            _ => None,
        };
        self.definitions.extend(name.map(ToString::to_string));
        syn::visit::visit_item(self, item);
    }

    fn visit_item_impl(&mut self, item: &ItemImpl) {
        if let (Type::Path(name), true) = (&*item.self_ty, has_crate_wide_method(item)) {
            self.extended_types
                .extend(name.path.segments.last().map(|last| last.ident.to_string()));
        }
        syn::visit::visit_item_impl(self, item);
    }

    fn visit_use_path(&mut self, path: &syn::UsePath) {
        if path.ident == "crate" {
            self.add_root_names(&path.tree);
        }
    }

    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments[0].ident == "crate" {
            let mut names = path.segments.iter().skip(1).map(|segment| segment.ident.to_string());
            self.root_names.extend(names.find(|name| name != CLOCK_DIRECTORY));
        }
        syn::visit::visit_path(self, path);
    }
}

fn list_submodules(source: &str) -> Vec<String> {
    let find_name = |item| match item {
        Item::Mod(item) if item.content.is_none() && !is_test_only(&item.attrs) => {
            Some(item.ident.to_string())
        }
        _ => None,
    };
    syn::parse_file(source).unwrap().items.into_iter().filter_map(find_name).collect()
}

fn load_crate() -> Modules {
    let root = Path::new("src");
    let mut modules = Modules::new();
    for parent in [root.join("lib.rs"), root.join(CLOCK_DIRECTORY).join("mod.rs")] {
        for name in list_submodules(&std::fs::read_to_string(&parent).unwrap()) {
            modules.entry(name.clone()).or_default().add_files(&parent.with_file_name(name));
        }
    }
    modules.remove(CLOCK_DIRECTORY);
    modules
}

fn parse_modules(sources: &[(&str, &str)]) -> Modules {
    let mut modules = Modules::new();
    for &(name, source) in sources {
        modules.entry(name.to_owned()).or_default().add_source(source);
    }
    modules
}

/// Returns whether `module` uses the module `other_name`.
fn depends_on(module: &Module, other_name: &str, other: &Module) -> bool {
    module.root_names.contains(other_name) || !module.root_names.is_disjoint(&other.definitions)
}

/// Returns the dependencies that remain after the repeated removal of the modules that are in no cycle.
fn list_cyclic_dependencies(modules: &Modules) -> Vec<(&str, &str)> {
    let mut edges = Vec::new();
    for (name, module) in modules {
        let used = modules.iter().filter(|(other_name, other)| {
            *other_name != name && depends_on(module, other_name, other)
        });
        edges.extend(used.map(|(other_name, _)| (name.as_str(), other_name.as_str())));
    }
    loop {
        let (users, used): (BTreeSet<_>, BTreeSet<_>) = edges.iter().copied().unzip();
        if users == used {
            return edges;
        }
        edges.retain(|(user, dependency)| used.contains(user) && users.contains(dependency));
    }
}

/// Returns each module with each type of another module that it extends.
fn list_foreign_extensions(modules: &Modules) -> Vec<(&str, &str)> {
    let extensions = modules.iter().flat_map(|(name, module)| {
        let foreign_types = module.extended_types.difference(&module.definitions);
        foreign_types.map(|type_name| (name.as_str(), type_name.as_str()))
    });
    extensions.collect()
}

#[test]
fn modules_have_no_import_cycle() {
    let modules = load_crate();
    assert!(depends_on(&modules["node"], "range", &modules["range"]));
    assert_eq!(list_cyclic_dependencies(&modules), []);
}

#[test]
fn public_methods_are_in_the_module_of_their_type() {
    assert_eq!(list_foreign_extensions(&load_crate()), []);
}

#[test]
fn cycle_through_an_export_of_the_root_is_found() {
    let modules = parse_modules(&[
        ("first", "use crate::{second::Second, Leaf}; pub struct First;"),
        ("leaf", "pub struct Leaf; #[cfg(test)] mod tests { use crate::First; }"),
        ("second", "fn get_first() -> Option<crate::First> { None }"),
        ("top", "use crate::First;"),
    ]);
    assert_eq!(list_cyclic_dependencies(&modules), [("first", "second"), ("second", "first")]);
}

#[test]
fn public_method_of_a_foreign_type_is_found() {
    let modules = parse_modules(&[
        ("owner", "pub struct Part; impl Part { pub fn get_size(&self) {} }"),
        ("private", "impl Part { pub(super) fn get_count(&self) {} }"),
        ("public", "impl Part { pub(crate) fn get_name(&self) {} }"),
    ]);
    assert_eq!(list_foreign_extensions(&modules), [("public", "Part")]);
}
