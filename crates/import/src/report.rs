//! What an import has done, and what it has left out.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Write};

use anyhow::{Result, bail};
use clap::ValueEnum;
use skein_data::Databases;
use skein_rdb::Unsupported;

use crate::options::{Options, Skip};

/// A key's name or a member, short and safe to print.
pub(crate) fn quoted(name: &[u8]) -> String {
    const MAX_BYTES: usize = 100;
    let chunks = name[..name.len().min(MAX_BYTES)].utf8_chunks();
    let text =
        chunks.map(|chunk| format!("{}{}", chunk.valid().escape_debug(), chunk.invalid().escape_ascii()));
    format!("\"{}{}\"", text.collect::<String>(), if name.len() > MAX_BYTES { "…" } else { "" })
}

fn keys(count: u64) -> String {
    format!("{count} key{}", if count == 1 { "" } else { "s" })
}

/// A number of keys, and the names of the first few.
#[derive(Debug, Default)]
pub(crate) struct Tally {
    pub count: u64,
    examples: Vec<String>,
}

impl Tally {
    pub fn add(&mut self, name: impl FnOnce() -> String) {
        const MAX_EXAMPLES: usize = 10;
        self.count += 1;
        if self.examples.len() < MAX_EXAMPLES {
            self.examples.push(name());
        }
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let link = match self.examples.len() as u64 {
            0 => "",
            shown if shown < self.count => ", such as ",
            _ => ": ",
        };
        write!(f, "{}{link}{}", keys(self.count), self.examples.join(", "))
    }
}

/// What has become of the source's keys.
#[derive(Debug, Default)]
pub struct Summary {
    pub(crate) written: u64,
    /// The cluster had them already.
    pub(crate) same: u64,
    pub(crate) expired: u64,
    /// Collections without elements, which neither Redis nor Skein keeps.
    pub(crate) empty: Tally,
    /// The cluster has them with another value or lifetime.
    pub(crate) different: Tally,
    /// The cluster has a part of them from an interrupted import, and that is no part of what the source has now.
    pub(crate) abandoned: Tally,
    /// The cluster has streams there whose groups are too many to be compared.
    pub(crate) unreadable: Tally,
    /// A stream that is to be written has consumer groups.
    pub(crate) has_groups: bool,
    /// A hash that is to be written has fields with deadlines.
    pub(crate) has_timed_fields: bool,
    /// The databases that are to be written.
    pub(crate) databases: Databases,
    pub(crate) skipped_groups: Tally,
    pub(crate) other_databases: BTreeMap<u64, Tally>,
    pub(crate) unsupported: BTreeMap<Unsupported, Tally>,
}

impl Summary {
    /// Fails if the source has anything that Skein cannot hold, and that the user has not agreed to leave out.
    pub(crate) fn check_source(&self, options: &Options) -> Result<()> {
        let (mut text, mut skips) = (String::new(), BTreeSet::new());
        for (what, tally) in
            self.unsupported.iter().filter(|(what, _)| !options.skip.contains(&Skip::of(what)))
        {
            write!(text, "\n  {}", describe(what, tally))?;
            skips.extend(Skip::of(what).to_possible_value().map(|value| value.get_name().to_owned()));
        }
        if options.database.is_none() && !self.other_databases.is_empty() {
            for (number, tally) in &self.other_databases {
                write!(text, "\n  database {number}, with {tally}")?;
            }
            text +=
                "\nSkein has databases 0 to 15. Import one database at a time, as in --db 16 --into-db 1.";
        }
        if !skips.is_empty() {
            write!(
                text,
                "\nTo import the rest without such data, add --skip {}",
                Vec::from_iter(skips).join(",")
            )?;
        }
        if text.is_empty() { Ok(()) } else { bail!("Skein cannot hold all that the source has:{text}") }
    }

    /// Fails if the cluster has keys that stand in the way.
    pub(crate) fn check_target(&self, keeps_existing: bool) -> Result<()> {
        if self.abandoned.count > 0 {
            bail!(
                "an interrupted import has left a part of {}\nThe source or that part has changed since. Delete \
                 such keys, or add --replace to overwrite every key that exists.",
                self.abandoned
            );
        } else if self.different.count > 0 && !keeps_existing {
            bail!(
                "another value or lifetime exists already in the cluster for {}\nAdd --replace to overwrite keys \
                 that exist, or --keep-existing to leave them as they are.",
                self.different
            );
        } else if self.unreadable.count > 0 && !keeps_existing {
            bail!(
                "a stream with too many consumer groups to be compared exists already for {}\nAdd --replace to \
                 overwrite keys that exist, or --keep-existing to leave them as they are.",
                self.unreadable
            );
        }
        Ok(())
    }
}

fn describe(what: &Unsupported, tally: &Tally) -> String {
    if tally.count == 0 { what.to_string() } else { format!("{what}, in {tally}") }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Imported {}.", keys(self.written))?;
        if self.same > 0 {
            write!(f, "\nThe cluster had {} already, with the same value.", keys(self.same))?;
        }
        if self.different.count > 0 {
            write!(f, "\nKept the cluster's own value for {}", self.different)?;
        }
        if self.unreadable.count > 0 {
            write!(f, "\nKept the cluster's own value, without comparing it, for {}", self.unreadable)?;
        }
        if self.expired > 0 {
            write!(f, "\nLeft out {} that had expired.", keys(self.expired))?;
        }
        if self.empty.count > 0 {
            write!(f, "\nLeft out the empty collection of {}", self.empty)?;
        }
        for (number, tally) in &self.other_databases {
            write!(f, "\nLeft out database {number}, with {}.", keys(tally.count))?;
        }
        if self.skipped_groups.count > 0 {
            write!(f, "\nSkipped consumer groups, in {}", self.skipped_groups)?;
        }
        self.unsupported.iter().try_for_each(|(what, tally)| write!(f, "\nSkipped {}", describe(what, tally)))
    }
}
