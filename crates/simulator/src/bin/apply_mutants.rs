//! Inserts the bugs of `mutants/*.toml` into a temporary copy of the workspace, and prints their names, each with its
//! seed family and the simulator's argument for it.
//!
//! Each bug is compiled in behind a run-time switch, `EPOCHKV_MUTANT=NAME`, so that one build serves all of them.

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
    /// The seed family that finds the bug, if the default one does not.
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

    fn apply_in(&self, directory: &Path) -> anyhow::Result<()> {
        let path = directory.join("crates").join(&self.file);
        Ok(fs::write(&path, self.apply_to(&fs::read_to_string(&path)?)?)?)
    }
}

fn main() -> anyhow::Result<()> {
    let Arguments { directory } = Arguments::parse();
    ensure!(
        !directory.join(".git").exists(),
        "directory {directory:?} is a Git checkout, expected a temporary copy"
    );
    let entries = fs::read_dir(directory.join("crates/simulator/mutants"))?;
    let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<anyhow::Result<Vec<_>>>()?;
    paths.sort();
    let mut mutants = Vec::new();
    for path in paths {
        let suite: Suite = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| format!("cannot parse {path:?}"))?;
        mutants.extend(suite.mutants);
    }
    let mut previous_name = None;
    for mutant in &mutants {
        mutant
            .apply_in(&directory)
            .with_context(|| format!("mutant {} in {:?}", mutant.name, mutant.file))?;
        if previous_name.replace(&mutant.name) == Some(&mutant.name) {
            continue;
        }
        let family = mutant.family.as_deref().unwrap_or("default");
        println!("{} {family} {}", mutant.name, if mutant.is_stall { "" } else { "--safety-only" });
    }
    Ok(())
}
