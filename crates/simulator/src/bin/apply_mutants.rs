//! Inserts the bugs of `mutants/*.toml` and the crates' `*mutants.toml` into a temporary copy of the workspace. Prints
//! the names of the former, each with its seed family and the simulator's argument for it.
//!
//! Each bug is compiled in behind a run-time switch, `EPOCHKV_MUTANT=NAME`, so that one build serves all of them.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::Parser;
use serde::Deserialize;

/// Inserts the mutation suite's bugs into a copy of the workspace.
#[derive(Debug, Parser)]
struct Arguments {
    /// The root of the copy. It must not be a Git checkout.
    directory: PathBuf,
}

#[derive(Debug, Deserialize)]
struct Suite {
    mutants: Vec<Mutant>,
}

/// A plausible bug. Consecutive entries with the same name form one mutant, and the first has its options.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Mutant {
    name: String,
    /// Relative to `crates/`.
    file: PathBuf,
    /// Code that occurs once in `file`. White space is ignored.
    search: String,
    /// The new code. `MUTATED` in it is true when the mutant is enabled.
    replacement: String,
    /// Whether the bug only keeps the cluster from recovering, so that a stall counts as a failure.
    #[serde(default)]
    is_stall: bool,
    /// The seed family that finds the bug, if the default one does not. A crate's mutant with one is the simulator's too.
    family: Option<String>,
}

impl Mutant {
    fn apply_to(&self, source: &str) -> anyhow::Result<String> {
        let get_visible = |text: &str| -> Vec<_> {
            text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).collect()
        };
        let (visible, search) = (get_visible(source), get_visible(&self.search));
        let is_match = |window: &&[(usize, u8)]| {
            window.iter().map(|(_, byte)| byte).eq(search.iter().map(|(_, byte)| byte))
        };
        let matches: Vec<_> = visible.windows(search.len()).filter(is_match).collect();
        let [[(start, _), .., (last, _)]] = matches[..] else {
            bail!("the search text occurs {} times, expected 1", matches.len());
        };
        let switch = format!(
            "bool::from({{ static IS_ENABLED: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| \
             std::env::var(\"EPOCHKV_MUTANT\").is_ok_and(|name| name == {:?})); *IS_ENABLED }})",
            self.name
        );
        Ok([&source[..*start], &self.replacement.replace("MUTATED", &switch), &source[last + 1..]]
            .concat())
    }

    /// Applies the mutant to its file in `sources`, and first reads that file if `sources` lacks it.
    fn apply_in(&self, crates_directory: &Path, sources: &mut Sources) -> anyhow::Result<()> {
        let path = crates_directory.join(&self.file);
        let source = sources.get(&path).cloned().map_or_else(|| fs::read_to_string(&path), Ok)?;
        sources.insert(path, self.apply_to(&source)?);
        Ok(())
    }
}

/// The text of each mutated file, by its path.
type Sources = BTreeMap<PathBuf, String>;

/// The mutants of a workspace, by the tool that must catch them.
struct Catalog {
    crates_directory: PathBuf,
    simulator: Vec<Mutant>,
    model_check: Vec<Mutant>,
    /// Those of `kv`, `node`, `resp` and `storage`.
    crate_tests: Vec<Mutant>,
}

impl Catalog {
    fn load(crates_directory: PathBuf) -> anyhow::Result<Self> {
        let entries = fs::read_dir(crates_directory.join("simulator/mutants"))?;
        let mut paths =
            entries.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
        paths.sort();
        let mut simulator = Vec::new();
        for path in paths {
            simulator.extend(read_mutants(&path)?);
        }
        let model_check = read_mutants(&crates_directory.join("model_check/mutants.toml"))?;
        let mut crate_tests = read_mutants(&crates_directory.join("kv/mutants.toml"))?;
        crate_tests.extend(read_mutants(&crates_directory.join("node/mutants.toml"))?);
        crate_tests.extend(read_mutants(&crates_directory.join("node/clock_mutants.toml"))?);
        crate_tests.extend(read_mutants(&crates_directory.join("resp/mutants.toml"))?);
        crate_tests.extend(read_mutants(&crates_directory.join("storage/mutants.toml"))?);
        Ok(Self { crates_directory, simulator, model_check, crate_tests })
    }

    /// Applies all mutants in memory. The error names every mutant that cannot be applied.
    fn mutate_sources(&self) -> anyhow::Result<Sources> {
        let (mut sources, mut errors) = (Sources::new(), Vec::new());
        for mutant in self.simulator.iter().chain(&self.model_check).chain(&self.crate_tests) {
            if let Err(error) = mutant.apply_in(&self.crates_directory, &mut sources) {
                errors.push(format!("mutant {} in {:?}: {error}", mutant.name, mutant.file));
            }
        }
        ensure!(errors.is_empty(), errors.join("\n"));
        Ok(sources)
    }
}

fn read_mutants(path: &Path) -> anyhow::Result<Vec<Mutant>> {
    let suite: Suite = toml::from_str(&fs::read_to_string(path)?)
        .with_context(|| format!("cannot parse {path:?}"))?;
    Ok(suite.mutants)
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory } = Arguments::parse();
    ensure!(
        !directory.join(".git").exists(),
        "directory {directory:?} is a Git checkout, expected a temporary copy"
    );
    let catalog = Catalog::load(directory.join("crates"))?;
    for (path, source) in catalog.mutate_sources()? {
        fs::write(path, source)?;
    }
    let shared = catalog.crate_tests.iter().filter(|mutant| mutant.family.is_some());
    let mut mutants = Vec::from_iter(catalog.simulator.iter().chain(shared));
    mutants.dedup_by_key(|mutant| &mutant.name);
    for mutant in mutants {
        let family = mutant.family.as_deref().unwrap_or("default");
        println!("{} {family} {}", mutant.name, if mutant.is_stall { "" } else { "--safety-only" });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_text_of_every_mutant_occurs_once() -> anyhow::Result<()> {
        let catalog = Catalog::load(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."))?;
        assert!(!catalog.mutate_sources()?.is_empty());
        Ok(())
    }
}
