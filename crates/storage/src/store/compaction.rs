//! Compacts neighbouring runs into one, keeping only the newest record of each key.
//!
//! A compaction saves its progress as it goes: the output so far joins the manifest, and the inputs give up the keys
//! that it covers. So it needs little spare disk however large it is, and a restart wastes little of it.

use std::ops::Range;

use skein_data::{Collection, Due, Key, Record, Section, Space};

use super::encoding::{self, SortPrefix, TOMBSTONE};
use super::manifest::Manifest;
use super::merging_cursor::MergingCursor;
use super::run::{Run, RunWriter};
use super::shared::Store;
use super::table::fresh_number;
use super::version_set::VersionSet;
use crate::Error;

/// How many records pass between two looks at whether the store has stopped.
const RECORDS_PER_CHECK: usize = 1024;

pub(super) struct Compaction {
    /// The id of the output.
    pub id: u64,
    /// The ids of the inputs and of the output.
    pub run_ids: Vec<u64>,
    section: Section,
    seed: u64,
    repairs: u64,
    /// From the newest to the oldest.
    inputs: Vec<Run>,
    /// Whether no older run lies beneath the inputs, in which a dropped key could show through.
    reaches_bottom: bool,
    /// In a dated section, records with an earlier date are dead.
    floor: u64,
    /// Whether it looks for stale entries of the expiry index. That takes a lookup for each entry.
    pub judges_deadlines: bool,
    /// Whether it has found a token, a page or such an entry dead, and whether it has left a key without any row.
    has_judged: bool,
    has_erased: bool,
    /// The key that the last page was written for, and what it holds.
    owner: Option<(Key, Option<Record>)>,
}

impl Compaction {
    pub fn new(manifest: &Manifest, section: Section, chosen: Range<usize>) -> Self {
        let (id, runs) = (fresh_number(), manifest.runs(section));
        Self {
            id,
            run_ids: runs[chosen.clone()].iter().map(|run| run.id).chain([id]).collect(),
            section,
            seed: manifest.seed,
            repairs: manifest.repairs,
            reaches_bottom: chosen.end == runs.len(),
            inputs: runs[chosen].to_vec(),
            floor: manifest.checkpoint.floor(section.space),
            judges_deadlines: true,
            has_judged: false,
            has_erased: false,
            owner: None,
        }
    }

    /// Runs to the end, unless the store stops or is replaced first.
    pub fn run(mut self, store: &Store) -> Result<(), Error> {
        let Store { versions, file_manager, .. } = store;
        let input_bytes = self.inputs.iter().map(Run::bytes).sum();
        let written = self
            .inputs
            .iter()
            .fold((u64::MAX, 0), |(since, until), run| (since.min(run.since), until.max(run.until)));
        let mut cursor =
            MergingCursor::new(std::mem::take(&mut self.inputs), self.section, SortPrefix::default())?;
        let mut output = RunWriter::new(file_manager, self.seed, input_bytes);
        (output.run.since, output.run.until) = written;
        for count in 0.. {
            let Some(row) = cursor.row() else { break };
            let dead = self.is_dead(row.name(), row.value(), store)?;
            let value = if dead { TOMBSTONE } else { row.value() };
            let needed = value != TOMBSTONE || !self.reaches_bottom;
            self.has_judged |= dead;
            self.has_erased |= !needed;
            let finished_table = needed && output.add(row.prefix, row.name(), value)?;
            if finished_table && !self.commit(versions, &output.run, Some(row.prefix))?
                || count % RECORDS_PER_CHECK == 0 && versions.stopped()
            {
                return Ok(());
            }
            cursor.advance()?;
        }
        output.finish_table()?;
        self.commit(versions, &output.run, None).map(drop)
    }

    /// A page is judged by a checkpoint that is no older than the inputs. If its hash has come to need a page of that
    /// number since, it has written a new one, which lies above the inputs. So is an entry of the expiry index, which is
    /// written anew whenever its key gets that deadline again.
    pub fn is_dead(&mut self, name: &[u8], value: &[u8], store: &Store) -> Result<bool, Error> {
        let section = self.section;
        let mut find = |key: &Key| {
            if self.owner.as_ref().is_none_or(|(owner, _)| owner != key) {
                self.owner =
                    Some((key.clone(), store.versions.manifest().record(key, store.file_manager.folder())?));
            }
            Ok::<_, Error>(self.owner.as_ref().and_then(|(_, record)| record.clone()))
        };
        Ok(match self.section.space {
            Space::Token | Space::Deletion => encoding::deadline_ms(value) < self.floor,
            Space::Page => value != TOMBSTONE && !Collection::needs_page(&section.key(name), find)?,
            Space::Deadline if self.judges_deadlines && value != TOMBSTONE => {
                let (deadline_ms, owner) = Due::in_entry(name);
                match find(&section.database.key(owner)) {
                    // A stale entry does no harm, so this need not wait for the repair.
                    Err(Error::Damaged { .. }) => false,
                    found => found?.and_then(|record| record.deadline_ms) != Some(deadline_ms),
                }
            }
            _ => false,
        })
    }

    /// Puts the output in the place of the inputs, for the keys `before` a sort prefix or else for all. Returns
    /// false if the inputs are gone, because a snapshot has been installed or all keys removed, or if a repair has come between.
    fn commit(&self, versions: &VersionSet, output: &Run, before: Option<SortPrefix>) -> Result<bool, Error> {
        versions.commit_edit(|manifest| {
            if manifest.repairs != self.repairs {
                return false;
            }
            let runs = manifest.runs_mut(self.section);
            let Some(at) = runs.iter().position(|run| self.run_ids.contains(&run.id)) else { return false };
            for run in runs.iter_mut().filter(|run| self.run_ids.contains(&run.id)) {
                match before {
                    Some(prefix) if run.id != self.id => run.cut(prefix),
                    _ => run.tables.clear(),
                }
            }
            runs.insert(at, Run { id: self.id, ..output.clone() });
            runs.retain(|run| !run.tables.is_empty());
            // Tokens, pages and deadlines are judged by a checkpoint that may be later than the inputs.
            if self.has_judged {
                manifest.raise_horizon(self.section, manifest.sequence);
            } else if self.reaches_bottom {
                manifest.raise_horizon(self.section, output.until);
            }
            if self.has_erased {
                manifest.forget_deletes(self.section, output.until);
            }
            true
        })
    }
}
