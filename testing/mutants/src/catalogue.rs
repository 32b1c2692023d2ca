//! The format of the files in `testing/mutants/catalogue`. The crate's README explains it with examples.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

pub const FOLDER: &str = "testing/mutants/catalogue";

/// All mutants, by name.
pub type Catalogue = BTreeMap<String, Mutant>;

/// One deliberate bug.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    /// What goes wrong, in one sentence.
    pub bug: String,
    /// Each of these must pass without the bug and fail with it.
    pub caught_by: Vec<Check>,
    #[serde(rename = "edit")]
    pub edits: Vec<Edit>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// Relative to `crates/`. It chooses among several files that have the anchor.
    pub file: Option<PathBuf>,
    /// An [anchor](crate::anchor).
    pub find: String,
    /// The code that runs in place of what the anchor marks.
    pub replace: String,
}

#[derive(Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// The simulator's random seeds.
    Seeds,
    /// A test in `testing/sim/tests/sim`, by its full name.
    Test(String),
    /// The `expect` commands of a transcript. A mere difference in its output does not count.
    Transcript(String),
    /// The exhaustive search, which must find this property violated.
    Exhaustive(String),
}

pub fn load(root: &Path) -> Result<Catalogue> {
    let mut all = Catalogue::new();
    for entry in fs::read_dir(root.join(FOLDER))? {
        let path = entry?.path();
        let mutants: Catalogue =
            toml::from_str(&fs::read_to_string(&path)?).with_context(|| path.display().to_string())?;
        for (name, mutant) in mutants {
            ensure!(!mutant.caught_by.is_empty(), "{name} names nothing that catches it");
            ensure!(!all.contains_key(&name), "two mutants are called {name}");
            all.insert(name, mutant);
        }
    }
    Ok(all)
}
