//! Keeps a mutant from vanishing unnoticed, as in a merge or a rewrite.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};

use crate::catalogue::Catalogue;

/// A line for each mutant that there has been: `Name`, or `Name: why its rule has gone`.
const LIST: &str = "testing/mutants/names.txt";

pub fn check(root: &Path, mutants: &Catalogue) -> Result<()> {
    let problems =
        problems(&fs::read_to_string(root.join(LIST))?, &mutants.keys().map(String::as_str).collect());
    ensure!(problems.is_empty(), "{}", problems.join("\n"));
    Ok(())
}

fn problems(list: &str, names: &BTreeSet<&str>) -> Vec<String> {
    let listed = BTreeSet::from_iter(list.lines().filter(|line| !line.contains(": ")));
    let lost = listed
        .difference(names)
        .map(|name| format!("{name} has gone. If its rule has too, say why in {LIST}."));
    lost.chain(names.difference(&listed).map(|name| format!("{name} is new. Add it to {LIST}."))).collect()
}

#[test]
fn a_mutant_goes_only_with_a_reason() {
    let problems = |names: &[&str]| {
        problems("Kept\nRetired: votes are no longer logged\n", &names.iter().copied().collect())
    };
    assert_eq!(problems(&["Kept"]), [""; 0]);
    assert!(problems(&[]).concat().starts_with("Kept has gone"));
    assert!(problems(&["Kept", "Added"]).concat().starts_with("Added is new"));
}
