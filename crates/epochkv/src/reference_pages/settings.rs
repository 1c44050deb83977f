//! Renders the doc comments and the defaults of the configuration file's fields as Markdown.
//!
//! The doc comments are parsed from the source files. A derived JSON schema would keep the order of the fields only
//! with the `preserve_order` feature of `serde_json`, which would also reorder the fields of the product's JSON output.

use std::collections::BTreeMap;
use std::fs;

use epochkv_platform::config::ServerConfig;
use heck::ToKebabCase;
use serde_json::Value;
use syn::{Attribute, Expr, ExprLit, GenericArgument, Item, ItemStruct, Lit, PathArguments, Type};

use super::{format_row, get_repository_path};

/// The files that define [`ServerConfig`] and the types of its fields.
const SOURCE_PATHS: [&str; 6] = [
    "crates/platform/src/config.rs",
    "crates/platform/src/faults.rs",
    "crates/platform/src/interface.rs",
    "crates/platform/src/security/tls.rs",
    "crates/node/src/config.rs",
    "crates/control/src/policy/settings.rs",
];

/// A doc comment that ends with this and a phrase describes a default that is computed at the start.
const DEFAULT_PREFIX: &str = " Default: ";

/// The structs and enums of [`SOURCE_PATHS`], by name.
type Definitions = BTreeMap<String, Item>;

/// Returns the generated part of `settings.md`.
pub(super) fn render_page() -> String {
    let definitions = parse_definitions();
    let required_fields = "cluster_name = 'a'\nid = 1\nregion = 'r'\ndata_directory = 'd'";
    let defaults = serde_json::to_value(ServerConfig::parse(required_fields).unwrap()).unwrap();
    let Item::Struct(root) = &definitions["ServerConfig"] else {
        panic!("ServerConfig must be a struct");
    };
    format!("\n## Top-level fields\n{}", render_struct(&definitions, root, "", &defaults))
}

fn parse_definitions() -> Definitions {
    let parse_items = |path: &str| {
        syn::parse_file(&fs::read_to_string(get_repository_path(path)).unwrap()).unwrap().items
    };
    let add_name = |item: Item| match &item {
        Item::Struct(definition) => Some((definition.ident.to_string(), item)),
        Item::Enum(definition) => Some((definition.ident.to_string(), item)),
        _ => None,
    };
    SOURCE_PATHS.into_iter().flat_map(parse_items).filter_map(add_name).collect()
}

/// Returns a table of the plain fields of `definition`, and a section for each field that is a TOML table.
fn render_struct(
    definitions: &Definitions,
    definition: &ItemStruct,
    name_prefix: &str,
    defaults: &Value,
) -> String {
    let mut table = "\n| Field | Default | Meaning |\n|---|---|---|\n".to_owned();
    let mut sections = String::new();
    for field in definition.fields.iter().filter(|field| !has_serde_flag(&field.attrs, "skip")) {
        let name = field.ident.as_ref().unwrap().to_string();
        let (type_name, is_optional) = get_type_name(&field.ty);
        let comment = get_doc_comment(&field.attrs);
        let field_definition = definitions.get(&type_name);
        if let Some(Item::Struct(inner)) = field_definition {
            let path = format!("{name_prefix}{name}");
            let fields = render_struct(definitions, inner, &format!("{path}."), &defaults[&name]);
            sections += &format!("\n## `[{path}]`\n\n{comment}\n{fields}");
            continue;
        }
        let has_default = is_optional
            || has_serde_flag(&definition.attrs, "default")
            || has_serde_flag(&field.attrs, "default");
        let (meaning, default) = match comment.split_once(DEFAULT_PREFIX) {
            Some((meaning, default)) => (meaning, default.trim_end_matches('.').to_owned()),
            None if has_default => (&*comment, format_default(&name, &defaults[&name])),
            None => (&*comment, "required".to_owned()),
        };
        let meaning = format!("{meaning}{}", format_variants(field_definition));
        table += &format_row(&[&format!("`{name}`"), &default, &meaning]);
    }
    table + &sections
}

fn format_variants(definition: Option<&Item>) -> String {
    let Some(Item::Enum(definition)) = definition else { return String::new() };
    let format_variant = |variant: &syn::Variant| {
        let name = variant.ident.to_string().to_kebab_case();
        format!("<br>`\"{name}\"`: {}", get_doc_comment(&variant.attrs))
    };
    definition.variants.iter().map(format_variant).collect()
}

fn format_default(field_name: &str, value: &Value) -> String {
    let is_empty = value.as_object().is_none_or(|fields| fields.is_empty());
    assert!(is_empty, "SOURCE_PATHS lacks the file that defines the type of {field_name}");
    match value.as_u64() {
        Some(size) if field_name.contains("_bytes") && size % (1 << 20) == 0 => {
            format!("`{size}` ({} MiB)", size >> 20)
        }
        _ if value.is_null() => "none".to_owned(),
        _ => format!("`{value}`"),
    }
}

/// Returns the name of `field_type` without an enclosing `Option`, and whether it has one.
fn get_type_name(field_type: &Type) -> (String, bool) {
    let Type::Path(path) = field_type else { return (String::new(), false) };
    let segment = path.path.segments.last().unwrap();
    if segment.ident == "Option"
        && let PathArguments::AngleBracketed(arguments) = &segment.arguments
        && let GenericArgument::Type(inner_type) = &arguments.args[0]
    {
        return (get_type_name(inner_type).0, true);
    }
    (segment.ident.to_string(), false)
}

fn get_doc_comment(attributes: &[Attribute]) -> String {
    let get_line = |attribute: &Attribute| match &attribute.meta.require_name_value().ok()?.value {
        Expr::Lit(ExprLit { lit: Lit::Str(line), .. }) => Some(line.value()),
        _ => None,
    };
    let doc_attributes = attributes.iter().filter(|attribute| attribute.path().is_ident("doc"));
    doc_attributes.filter_map(get_line).collect::<String>().trim().to_owned()
}

/// Returns whether `attributes` include `#[serde(flag)]`.
fn has_serde_flag(attributes: &[Attribute], flag: &str) -> bool {
    let serde_attributes = attributes.iter().filter(|attribute| attribute.path().is_ident("serde"));
    serde_attributes
        .map(|attribute| attribute.meta.require_list().unwrap().tokens.to_string())
        .any(|tokens| tokens.split([',', ' ']).any(|token| token == flag))
}
