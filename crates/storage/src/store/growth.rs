//! Fills an empty store with the runs that a long series of flushes would have left, and writes each row only once.
//!
//! It is for benchmarks, where loading through the log costs six times the CPU. The [`policy`] decides which flushes end up in one run,
//! and the tables are built as ever. See `journal/growing-a-store.md`.

use std::cmp::Reverse;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use skein_data::{SLOTS, Section, Space, Value, Version};
use skein_env::fs::File;
use skein_format::Stored;

use super::encoding::{self, SortPrefix};
use super::filter::{Group, Member};
use super::manifest::{self, Manifest};
use super::run::{Run, RunWriter};
use super::table::{FileManager, Table};
use super::{FILTER_SHARE, policy};
use crate::error::At;
use crate::label::OwnLabel;
use crate::{Error, parallel};

/// A run is written in parts of about this size, so that several threads can share it.
const PART_BYTES: u64 = if cfg!(test) { 8 << 10 } else { 1 << 30 };

/// The size of one flush.
#[derive(Clone, Copy, Debug)]
pub struct FlushSize {
    /// How many keys it has.
    pub keys: u64,
    /// About how much they take.
    pub bytes: u64,
}

/// The strings with which a store is to be [grown](crate::DataDir::grow). No key may come twice, and all of a shard's replicas must get the same.
pub trait Growth: Send + Sync + 'static {
    /// Stands for a key and its value. Millions are sorted at once, so it should be small.
    type Row: Copy;

    /// From the oldest to the newest.
    fn flushes(&self) -> Vec<FlushSize>;
    /// The rows that these flushes have in one slot, in any order.
    fn rows(&self, flushes: Range<usize>, slot: u16) -> impl Iterator<Item = Self::Row>;
    /// A row's key.
    fn name(&self, row: Self::Row) -> impl AsRef<[u8]>;
    /// A row's value.
    fn value(&self, row: Self::Row) -> Value;
}

/// How a store has been compacted while it grew.
#[derive(Clone, Copy, Debug, Default)]
pub struct Upbringing {
    /// This many of the oldest flushes make the first run. That shifts all later compactions.
    pub head_start: usize,
    /// Compacted runs have never been compacted again, so a large compaction may be due.
    pub is_overdue: bool,
}

/// A run that is yet to be written.
#[derive(Clone)]
struct Planned {
    flushes: Range<usize>,
    bytes: u64,
    member: Option<Member>,
}

/// From the newest to the oldest.
fn plan(flushes: &[FlushSize], upbringing: Upbringing, filter_bytes: u64) -> Vec<Planned> {
    let bytes_of = |runs: &[Planned]| runs.iter().map(|run| run.bytes).sum();
    let compact = |runs: &mut Vec<Planned>, chosen: Range<usize>| {
        let flushes = runs[chosen.end - 1].flushes.start..runs[chosen.start].flushes.end;
        let bytes = bytes_of(&runs[chosen.clone()]);
        runs.splice(chosen, [Planned { flushes, bytes, member: None }]);
    };
    let growth = if upbringing.is_overdue { 1 << 20 } else { policy::growth(Space::Data) };
    let mut runs = Vec::<Planned>::new();
    for (at, flush) in flushes.iter().enumerate() {
        let member =
            Member::above(runs.first().and_then(|run| run.member.as_ref()), flush.keys, filter_bytes);
        runs.insert(0, Planned { flushes: at..at + 1, bytes: flush.bytes, member });
        if at < upbringing.head_start {
            let all = 0..runs.len();
            compact(&mut runs, all);
        }
        loop {
            let groups = Group::all_in(&runs, |run| run.member.as_ref());
            let shape = |group: &Group| policy::Shape {
                bytes: bytes_of(&runs[group.runs.clone()]),
                is_clutter: false,
                has_filter: group.has_filter(),
                busy: false,
            };
            let Some(chosen) = policy::choose(&Vec::from_iter(groups.iter().map(shape)), growth) else {
                break;
            };
            compact(&mut runs, groups[chosen.start].runs.start..groups[chosen.end - 1].runs.end);
        }
    }
    runs
}

/// The store must be closed. `memory_bytes` is the node's, which sets the size of the shared filters.
pub(crate) fn grow(
    folder: &Path,
    (label, log): (OwnLabel, &Stored),
    memory_bytes: u64,
    growth: impl Growth,
    upbringing: Upbringing,
) -> Result<(), Error> {
    let filter_bytes = memory_bytes / FILTER_SHARE / (policy::FILTERS as u64 + 1);
    let own_folder = manifest::open_folder(folder)?;
    let file_manager = FileManager::new(own_folder.clone(), label.clone(), 0, filter_bytes)?;
    file_manager.rate_limiter.unthrottle();
    let (mut manifest, _) = Manifest::load(&file_manager, log)?;
    if manifest.tables().next().is_some() {
        return Err(Error::Refused {
            path: folder.to_owned(),
            why: "only an empty store can be grown".into(),
        });
    }
    let (flushes, seed, section) = (growth.flushes(), manifest.seed, Section::from(Space::Data));
    let planned = plan(&flushes, upbringing, filter_bytes);

    let used =
        Vec::from_iter((0..SLOTS).filter(|&slot| growth.rows(0..flushes.len(), slot).next().is_some()));
    let mut parts = Vec::new();
    for (at, run) in planned.iter().enumerate() {
        let slots_in_part = used.len().div_ceil(run.bytes.div_ceil(PART_BYTES).max(1) as usize).max(1);
        parts.extend(used.chunks(slots_in_part).map(|slots| (at, run.clone(), slots.to_vec())));
    }
    // The small ones come last, so that the threads end together.
    parts.sort_by_key(|&(at, ..)| Reverse(at));
    let written = parallel::map(parts, move |(at, run, slots)| {
        write(&growth, &run, &slots, &file_manager, seed).map(|tables| (at, tables))
    });

    // Each flush counts as one write, so that a repair can tell which runs hold what.
    let sequence = |flush: usize| manifest.sequence + flush as u64;
    let mut runs = Vec::from_iter(planned.into_iter().map(|Planned { flushes, member, .. }| Run {
        since: sequence(flushes.start),
        until: sequence(flushes.end),
        member,
        ..Run::new(Vec::new())
    }));
    manifest.sequence = sequence(flushes.len());
    for part in written {
        let (at, tables) = part?;
        runs[at].tables.extend(tables);
    }
    runs.retain(|run| !run.tables.is_empty());
    *manifest.runs_mut(section) = runs;
    manifest.tables().for_each(|table| table.file.set_listed(true));
    manifest.save(&own_folder, label.get())
}

/// The tables leave the page cache at once. They are mostly old, and filling it would only slow the writing down.
fn write(
    growth: &impl Growth,
    run: &Planned,
    slots: &[u16],
    file_manager: &Arc<FileManager>,
    seed: u64,
) -> Result<Vec<Arc<Table>>, Error> {
    let (mut output, mut record) = (RunWriter::new(file_manager, seed, run.bytes), Vec::new());
    let evict_last = |run: &Run| {
        let last = run.tables.last().map(|table| &table.file.path);
        last.into_iter().try_for_each(|path| File::open(path).map(|file| file.evict()).at(path))
    };
    for &slot in slots {
        let with_prefix = |row| (SortPrefix::of(Space::Data.into(), growth.name(row).as_ref()), row);
        let mut rows = Vec::from_iter(growth.rows(run.flushes.clone(), slot).map(with_prefix));
        rows.sort_unstable_by_key(|(prefix, _)| prefix.0);
        for ties in rows.chunk_by_mut(|a, b| a.0 == b.0) {
            ties.sort_unstable_by(|a, b| growth.name(a.1).as_ref().cmp(growth.name(b.1).as_ref()));
        }
        for (prefix, row) in rows {
            record.clear();
            encoding::encode_header((None, Version::default()), &mut record);
            growth.value(row).encode(&mut record);
            if output.add(prefix, growth.name(row).as_ref(), &record)? {
                evict_last(&output.run)?;
            }
        }
    }
    output.finish_table()?;
    evict_last(&output.run)?;
    Ok(output.run.tables)
}
