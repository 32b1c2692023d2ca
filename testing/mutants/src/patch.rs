//! Rewrites source files so that each mutant's edits are behind a run-time switch.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use walkdir::WalkDir;

use crate::anchor;
use crate::catalogue::{Catalogue, Edit, FOLDER};

/// The environment variable that names the active mutant.
pub const SWITCH: &str = "SKEIN_MUTANT";

/// The new contents of files, by their paths in the workspace.
pub type Patched = BTreeMap<PathBuf, String>;

/// An edit whose anchor has been found.
struct Site<'a> {
    mutant: &'a str,
    range: Range<usize>,
    replacement: &'a str,
}

/// Fails with a list of all the anchors that do not match exactly once.
pub fn patch_all(root: &Path, mutants: &Catalogue) -> Result<Patched> {
    let sources = read_sources(root)?;
    let files = Vec::from_iter(sources.iter().map(|(path, source)| (&**path, anchor::tokenize(source))));
    let (mut sites, mut problems) = (BTreeMap::<_, Vec<_>>::new(), String::new());
    for (mutant, Edit { file, find, replace }) in
        mutants.iter().flat_map(|(name, mutant)| mutant.edits.iter().map(move |edit| (name, edit)))
    {
        let preferred = file.as_ref().map(|file| Path::new("crates").join(file));
        match anchor::locate(find, &files, preferred.as_deref()) {
            Ok((path, range)) => {
                sites.entry(path).or_default().push(Site { mutant, range, replacement: replace })
            }
            Err(problem) => problems += &format!("{mutant}: `{find}` {problem}\n"),
        }
    }
    ensure!(
        problems.is_empty(),
        "{problems}Update these entries in {FOLDER}, so that each plants the same bug."
    );

    let mut patched = Patched::from_iter(
        sites.into_iter().map(|(path, sites)| (path.to_owned(), add_switches(&sources[path], sites))),
    );
    let crates = BTreeSet::from_iter(patched.keys().map(|path| PathBuf::from_iter(path.iter().take(2))));
    for lib in crates.iter().map(|folder| folder.join("src/lib.rs")) {
        let source = fs::read_to_string(root.join(&lib))?;
        *patched.entry(lib).or_insert(source) += &format!(
            "\nfn is_mutant(name: &str) -> bool {{
                static ACTIVE: std::sync::OnceLock<String> = std::sync::OnceLock::new();
                ACTIVE.get_or_init(|| std::env::var({SWITCH:?}).unwrap_or_default()) == name
            }}\n"
        );
    }
    Ok(patched)
}

/// The text of every file in the `src` of a crate in `crates/`.
fn read_sources(root: &Path) -> Result<BTreeMap<PathBuf, String>> {
    let mut sources = BTreeMap::new();
    for entry in WalkDir::new(root.join("crates")) {
        let entry = entry?;
        let path = entry.path().strip_prefix(root)?;
        if path.iter().nth(2) == Some("src".as_ref()) && path.extension() == Some("rs".as_ref()) {
            sources.insert(path.to_owned(), fs::read_to_string(entry.path())?);
        }
    }
    Ok(sources)
}

/// Wraps each site in an `if`. The original code stays as the `else` branch, so sites may nest and lines keep their numbers.
fn add_switches(source: &str, mut sites: Vec<Site>) -> String {
    sites.sort_by_key(|site| (site.range.start, !site.range.is_empty(), Reverse(site.range.end)));
    let mut insertions = Vec::new();
    for Site { mutant, range, replacement } in sites {
        let is_statement = range.is_empty() || source[range.clone()].ends_with(';');
        let (open, close) = if is_statement { ("", "") } else { ("(", ")") };
        let replacement = replacement.replace('\n', " ");
        let head = format!("{open}if crate::is_mutant({mutant:?}) {{ {replacement} }} else {{ ");
        // At any one position, the sites that end there close before others open, the innermost first.
        let order = insertions.len() as isize + 1;
        insertions.push((range.start, order, head));
        insertions.push((
            range.end,
            if range.is_empty() { order + 1 } else { -order },
            format!(" }}{close}"),
        ));
    }
    insertions.sort();
    let mut patched = source.to_owned();
    insertions.iter().rev().for_each(|(at, _, text)| patched.insert_str(*at, text));
    patched
}

#[test]
fn sites_may_nest_and_touch() {
    let site = |mutant, range| Site { mutant, range, replacement: "x" };
    let sites = vec![site("Inner", 2..3), site("Call", 0..5), site("Before", 0..0), site("After", 5..5)];
    assert_eq!(
        add_switches("f(a);", sites).replace("crate::is_mutant", "on"),
        "if on(\"Before\") { x } else {  }if on(\"Call\") { x } else { f((if on(\"Inner\") { x } else { a })); }\
         if on(\"After\") { x } else {  }"
    );
}
