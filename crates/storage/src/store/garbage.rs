//! How much of the store is garbage, and which compaction gets rid of it.
//!
//! Run sizes do not show how much is garbage. A newer run may hold only new keys or only overwrites, and a few bytes of
//! tombstones can make gigabytes obsolete. So the store samples rows at random, weighted by their size on disk, and
//! checks whether they are live. That sees overwrites, deletes, expired tokens, orphaned pages and stale deadlines alike, and data that
//! only grows is never rewritten needlessly.

use std::collections::BTreeSet;
use std::ops::Range;

use skein_data::{Database, Section, Space};

use super::compaction::Compaction;
use super::encoding::TOMBSTONE;
use super::manifest::Manifest;
use super::policy;
use super::run::Run;
use super::shared::Store;
use super::table::{OwnedRow, Table};
use super::vacated::Survey;
use crate::Error;

/// The estimate's standard error is then under 2% of the section's size.
const SAMPLES: u64 = if cfg!(test) { 64 } else { 512 };

/// How much garbage a section may hold: a share of its size, and some bytes besides, which it shares with other databases.
struct Tolerance {
    one_part_in: u64,
    bytes: u64,
}

impl Tolerance {
    /// A quarter of the live data. More garbage accumulates while the compaction runs.
    const ANY: Self = Self { one_part_in: 5, bytes: if cfg!(test) { 16 << 10 } else { 48 << 20 } };
    /// An idle store reclaims deleted data sooner, because users expect a delete to free space. The same limit for
    /// overwrites would rewrite the store at every pause in the load.
    const DELETED_WHEN_IDLE: Self =
        Self { one_part_in: 20, bytes: if cfg!(test) { 1 << 10 } else { 1 << 20 } };

    /// What is left for each large section of this space. A small one fits in an equal share, and takes only its size.
    fn shared(self, manifest: &Manifest, space: Space) -> Self {
        let size = |database| manifest.runs(Section { database, space }).iter().map(Run::bytes).sum::<u64>();
        let (small, large): (Vec<_>, Vec<_>) =
            Database::all().map(size).partition(|&bytes| bytes <= self.bytes / Database::COUNT as u64);
        let left_bytes = self.bytes - small.iter().sum::<u64>();
        Self { bytes: left_bytes.checked_div(large.len() as u64).unwrap_or(self.bytes), ..self }
    }

    fn of(&self, bytes: u64) -> u64 {
        self.bytes + bytes / self.one_part_in
    }
}

/// What to do about a section's garbage.
#[derive(Debug, PartialEq)]
pub(super) enum Remedy {
    /// It has too much. These are the fewest neighbouring runs whose compaction leaves a third of what it may hold.
    Compact(Range<usize>),
    /// Purging these [vacated](super::vacated) tables is enough. Each comes with its run's id, and the oldest come first.
    Purge(Vec<(u64, u64)>),
}

/// No table is to be purged whose number is among the `purged`.
pub(super) fn estimate(
    store: &Store,
    manifest: &Manifest,
    section: Section,
    is_idle: bool,
    is_compacting: impl Fn(&Run) -> bool,
    purged: &BTreeSet<u64>,
) -> Result<Option<Remedy>, Error> {
    let runs = manifest.runs(section);
    let bytes_in = |runs: &[Run]| runs.iter().map(Run::bytes).sum::<u64>();
    let bytes = bytes_in(runs);
    if runs.is_empty() {
        return Ok(None);
    }
    let [for_any, for_deleted] =
        [Tolerance::ANY, if is_idle { Tolerance::DELETED_WHEN_IDLE } else { Tolerance::ANY }]
            .map(|tolerance| tolerance.shared(manifest, section.space));
    if bytes <= for_deleted.of(bytes) {
        return Ok(None);
    }
    // For each dead sample, the run that a compaction must take in to free it, and its table. Those that nothing has replaced are in both.
    let (mut dead, mut deleted, step_bytes) = (Vec::new(), Vec::new(), bytes.div_ceil(SAMPLES));
    let (mut rules, mut offset) =
        (Compaction::new(manifest, section, 0..runs.len()), fastrand::u64(..step_bytes));
    let mut survey = Survey::default();
    for (at, run) in runs.iter().enumerate() {
        for table in &run.tables {
            while offset < table.bytes() {
                let (key, value) = row_at(table, section, offset)?;
                let newest_bytes = manifest.value_bytes(section, ..at, &key.name)?;
                let is_deleted = newest_bytes.unwrap_or(value.len()) == TOMBSTONE.len();
                let (freed_at, successor_bytes) = match newest_bytes {
                    // The compaction that took it over frees it, unless that was broken off.
                    _ if key.prefix < run.first => ((!is_compacting(run)).then_some(at), 0),
                    Some(bytes) => (Some(at), bytes),
                    None if value == TOMBSTONE => {
                        (Some(if section.space.is_dated() { at } else { runs.len() - 1 }), 0)
                    }
                    None => (rules.is_dead(&key.name, &value, store)?.then_some(at), 0),
                };
                // Rows that have expired lie everywhere, and so do former versions.
                if key.prefix >= run.first && (is_deleted || freed_at.is_none()) {
                    survey.add(key.prefix, !is_deleted);
                }
                let freed_at = freed_at.map(|at| (at, table.file.number));
                dead.extend(freed_at);
                // A value that has shrunk is deleted in part.
                deleted.extend(freed_at.filter(|_| fastrand::usize(..value.len().max(1)) >= successor_bytes));
                offset += step_bytes;
            }
            offset -= table.bytes();
        }
    }
    let (vacated, mut tables) = (survey.finish(), Vec::new());
    for run in runs.iter().rev().filter(|run| section.space != Space::Deadline && !is_compacting(run)) {
        let covered = run.tables.iter().filter(|table| vacated.covers(table)).map(|table| table.file.number);
        tables.extend(covered.filter(|number| !purged.contains(number)).map(|number| (run.id, number)));
    }
    let numbers = BTreeSet::from_iter(tables.iter().map(|&(_, number)| number));
    let kinds = [(dead, for_any), (deleted, for_deleted)]
        .map(|(samples, tolerance)| (samples, (tolerance.of(bytes) / step_bytes) as usize));
    let left =
        |samples: &[(usize, u64)]| samples.iter().filter(|(_, table)| !numbers.contains(table)).count();
    if !tables.is_empty() && kinds.iter().all(|(samples, allowed)| left(samples) <= *allowed) {
        return Ok(Some(Remedy::Purge(tables)));
    }
    let choose = |(samples, allowed): (Vec<(usize, u64)>, usize)| {
        let mut samples = Vec::from_iter(samples.into_iter().map(|(at, _)| at));
        samples.sort_unstable();
        // Dated rows expire, oldest runs first. Any other row is made obsolete by a newer one, which the compaction must
        // include.
        (samples.len() > allowed).then(|| match section.space.is_dated() {
            true => samples[allowed / 3]..runs.len(),
            false => 0..samples[samples.len() - 1 - allowed / 3] + 1,
        })
    };
    let chosen = kinds.into_iter().filter_map(choose);
    Ok(chosen.max_by_key(Range::len).map(|chosen| {
        // Include the remaining runs if the policy would compact them with the output straight away.
        let is_outgrown =
            bytes_in(&runs[chosen.end..]) * policy::growth(section.space) <= bytes_in(&runs[chosen.clone()]);
        Remedy::Compact(if is_outgrown { chosen.start..runs.len() } else { chosen })
    }))
}

/// A row of the block at about this offset, chosen by its size.
fn row_at(table: &Table, section: Section, offset: u64) -> Result<OwnedRow, Error> {
    let mut rows =
        table.rows(section, table.block_at((offset * table.blocks_bytes() / table.bytes()) as usize)?)?;
    let size = |(key, value): &OwnedRow| key.name.len() + value.len() + 1;
    let mut byte = Some(fastrand::usize(..rows.iter().map(size).sum::<usize>()));
    let at = rows.iter().position(|row| {
        byte = byte.and_then(|byte| byte.checked_sub(size(row)));
        byte.is_none()
    });
    Ok(rows.swap_remove(at.expect("the byte lies in some row")))
}
