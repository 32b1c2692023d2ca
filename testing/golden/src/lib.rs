//! Pins the postcard encodings of types in golden files.
//!
//! Postcard writes no names, so swapping two variants or two fields silently changes what stored bytes mean. A test names its
//! outermost types, and this crate finds every struct and enum inside them, private ones too. Each gets a file, with a line for
//! each variant: its number, its name, its fields and the bytes of a sample.
//!
//! ```text
//! 2 Abandon(TxnId) = 02ac02c9c8c9cacb9203f703
//! ```
//!
//! With `UPDATE_GOLDENFILES=1`, a check rewrites the files of types that are only **sent**. For those that are **stored**, it
//! only adds files and appends variants. Any other difference fails all the same, because old data folders would be misread.

mod sampler;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::path::Path;
use std::{env, fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::sampler::{Catalogue, Exceptions};

const STORED_CHANGED: &str = "Existing data folders hold this type, so it may only gain variants at its end. If you have only \
                              renamed something, or have changed what no release has stored, edit the file by hand.";
const STORED_GREW: &str = "Run this test with UPDATE_GOLDENFILES=1 to pin what is new.";
const SENT_CHANGED: &str = "Once this type has been released it may only gain variants, behind a level: see CONTRIBUTING.md. Then run this \
                            test with UPDATE_GOLDENFILES=1.";

/// The types that one folder of golden files pins.
#[derive(Default)]
#[must_use = "nothing is compared before `check`"]
pub struct Formats {
    stored: Catalogue,
    sent: Catalogue,
    exceptions: Exceptions,
}

impl Formats {
    /// Adds a type that data folders hold, with all that it contains.
    pub fn stored<T: Serialize + DeserializeOwned>(mut self) -> Self {
        self.stored.add::<T>(&self.exceptions);
        self
    }

    /// Adds a type that nodes send to each other, with all that it contains.
    pub fn sent<T: Serialize + DeserializeOwned>(mut self) -> Self {
        self.sent.add::<T>(&self.exceptions);
        self
    }

    /// Gives the strings and byte strings in the type `name` these contents, because it rejects arbitrary ones.
    pub fn with_bytes_in(mut self, name: &'static str, bytes: Vec<u8>) -> Self {
        self.exceptions.bytes.insert(name, bytes);
        self
    }

    /// Says that the variants of the enum `name` are several ways to write one value, so a sample may be written back as
    /// another, or be rejected in its place. A test of its own must pin which way is chosen.
    pub fn with_synonyms_in(mut self, name: &'static str) -> Self {
        self.exceptions.synonyms.insert(name);
        self
    }

    /// Leaves out the types of other crates than `skein-{name}`, because another test pins those.
    pub fn only_of_crate(mut self, name: &str) -> Self {
        for catalogue in [&mut self.stored, &mut self.sent] {
            catalogue.files.retain(|file, _| file.split('.').next() == Some(name));
        }
        self
    }

    /// Panics unless the files in `folder` say what the types now are.
    pub fn check(self, folder: impl AsRef<Path>) {
        let may_update = env::var_os("UPDATE_GOLDENFILES").is_some_and(|value| value == "1");
        let differences =
            self.compare(folder.as_ref(), may_update).expect("golden files can be read and written");
        assert!(differences.is_empty(), "\n{}", differences.join("\n"));
    }

    fn compare(mut self, folder: &Path, may_update: bool) -> io::Result<Vec<String>> {
        self.sent.files.retain(|file, _| !self.stored.files.contains_key(file));
        let mut differences = Vec::new();
        for (is_stored, catalogue) in [(true, self.stored), (false, self.sent)] {
            let folder = folder.join(if is_stored { "stored" } else { "sent" });
            let mut names = BTreeSet::from_iter(catalogue.files.keys().cloned());
            for entry in fs::read_dir(&folder).into_iter().flatten() {
                names.insert(entry?.file_name().to_string_lossy().into());
            }
            for name in names {
                let (path, new) = (folder.join(&name), catalogue.text_of(&name));
                let old =
                    if path.exists() { fs::read_to_string(&path)?.replace('\r', "") } else { String::new() };
                let is_forbidden = is_stored && !new.starts_with(&old);
                if old == new {
                    continue;
                }
                if is_forbidden || !may_update {
                    let advice = match (is_stored, is_forbidden) {
                        (true, true) => STORED_CHANGED,
                        (true, false) => STORED_GREW,
                        (false, _) => SENT_CHANGED,
                    };
                    let lines = only_in(&old, &new, '-') + &only_in(&new, &old, '+');
                    differences.push(format!("{}:\n{lines}{advice}\n", path.display()));
                } else if new.is_empty() {
                    fs::remove_file(path)?;
                } else {
                    fs::create_dir_all(&folder)?;
                    fs::write(path, new)?;
                }
            }
        }
        Ok(differences)
    }
}

fn only_in(text: &str, other: &str, sign: char) -> String {
    let lines = text.lines().filter(|&line| other.lines().all(|other| other != line));
    lines.map(|line| format!("{sign} {line}\n")).collect()
}
