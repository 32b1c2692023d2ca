//! The store's background thread. It flushes memtables, estimates garbage, starts a thread for each compaction, and
//! purges tables while the disk is full.

use std::collections::BTreeSet;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_data::Section;
use skein_env::thread::{self, JoinHandle};
use skein_env::time::{Duration, Instant};

use super::burst::Burst;
use super::compaction::Compaction;
use super::encoding::{self, BySection, SECTIONS, SortPrefix};
use super::filter::{Group, Member};
use super::garbage::Remedy;
use super::purge::Purge;
use super::rate_limiter::Urgency;
use super::rows::Row;
use super::run::{ROWS_AT_ONCE, Run, RunWriter};
use super::shared::Store;
use super::table::fresh_number;
use super::version_set::{PendingFlush, Task};
use super::{garbage, policy, vacated};
use crate::error::{At, Error};
use crate::files;

/// A compaction of old runs takes minutes, and must not hold up those of new ones.
const MAX_COMPACTIONS_PER_SECTION: usize = 3;
/// At this compaction backlog flushes wait (a write stall), which bounds read amplification.
const WRITE_STALL_BACKLOG: usize = 2 * policy::BACKLOG_LIMIT;
/// All sections' shared filters together may take as much as this many of the largest size, which is a quarter of the memory.
const MOST_FILTERS: u64 = 4 * (policy::FILTERS as u64 + 1);
/// The part of the free space, as a divisor, that a compaction may tie up until it ends. If writes fill the disk before that,
/// this replica is so much fuller than its peers, which go on taking data until its reserve is gone.
const COMPACTION_SHARE: u64 = 8;
/// The same divisor for a compaction that reclaims garbage.
const GARBAGE_COMPACTION_SHARE: u64 = 2;
/// About what a table adds to a row: lengths, and a share of the hash index and of a checksum.
const ROW_OVERHEAD_BYTES: usize = 9;
const PAUSE_WHEN_FULL: Duration = Duration::from_millis(if cfg!(test) { 5 } else { 500 });
const ESTIMATE_EVERY: Duration = Duration::from_millis(if cfg!(test) { 20 } else { 1_000 });
/// A store that has saved all its writes this long ago is idle.
const IDLE_AFTER: Duration = Duration::from_millis(if cfg!(test) { 200 } else { 5_000 });

struct Flusher<'a> {
    store: &'a Arc<Store>,
    compactions: Vec<RunningCompaction>,
    /// Whether the last flush found the disk full.
    disk_full: bool,
    /// The tables that the present pass has yet to purge, the oldest last. Those are the likeliest to be dead.
    unpurged: Vec<(Section, u64)>,
    /// A flush has happened since the last purge pass, so another pass may free more.
    wants_pass: bool,
    /// The present pass has had to leave a table out.
    skipped: bool,
    /// For each section with too much garbage, the ids of the runs to compact. The compaction waits for others to end.
    wasteful: BySection<Option<Vec<u64>>>,
    /// The [`vacated`] tables that have had their purge. Any that is still there has too little to free.
    purged: BTreeSet<u64>,
    written_at: Instant,
    estimated_at: Instant,
    /// Whether the last estimate was of an idle store. `None` if the store has changed since.
    estimated_idle: Option<bool>,
}

/// A compaction under way, or a purge of [`vacated`] tables.
struct RunningCompaction {
    id: u64,
    section: Section,
    /// The ids of its inputs and its output.
    runs: Vec<u64>,
    is_for_garbage: bool,
    thread: JoinHandle<Result<(), Error>>,
}

/// Works until the store stops.
pub(super) fn run(store: &Arc<Store>) {
    let mut flusher = Flusher {
        store,
        compactions: Vec::new(),
        disk_full: false,
        unpurged: Vec::new(),
        wants_pass: true,
        skipped: false,
        wasteful: Default::default(),
        purged: BTreeSet::new(),
        written_at: Instant::now(),
        estimated_at: Instant::now(),
        estimated_idle: None,
    };
    if let Err(error) = flusher.work() {
        store.versions.fail(error);
    }
    for compaction in flusher.compactions {
        if let Ok(Err(error @ (Error::Corrupt { .. } | Error::Io { .. }))) = compaction.thread.join() {
            store.versions.fail(error);
        }
    }
}

impl Flusher<'_> {
    fn work(&mut self) -> Result<(), Error> {
        self.start_compactions()?;
        loop {
            let may_purge = self.wants_pass || self.skipped || !self.unpurged.is_empty();
            let outcome =
                match self.store.versions.next_task(!self.is_write_stalled(), may_purge, ESTIMATE_EVERY) {
                    Task::Stop => return Ok(()),
                    Task::Flush(pending) => self.flush(&pending).inspect_err(|error| {
                        self.store.found_no_room.fetch_or(matches!(error, Error::DiskFull { .. }), Relaxed);
                    }),
                    Task::Join(id) => self.collect(id),
                    Task::Purge => self.purge_next(),
                    Task::Idle => Ok(()),
                };
            match outcome {
                // What ran into damage is planned anew once that has been repaired.
                Ok(()) | Err(Error::Damaged { .. }) => {
                    self.estimate()?;
                    self.start_compactions()?;
                }
                // A flush stays in the queue. A compaction is planned anew after the next flush.
                Err(error @ Error::DiskFull { .. }) => {
                    if !mem::replace(&mut self.disk_full, true) {
                        tracing::error!(%error, "the store cannot save, and will keep trying");
                    }
                    self.store.versions.pause(PAUSE_WHEN_FULL);
                    self.make_room()?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// A flush that does not fit must not keep the tables from being purged, which may make room for it.
    fn make_room(&mut self) -> Result<(), Error> {
        while self.store.versions.is_reclaiming() && !self.store.versions.stopped() {
            match self.purge_next() {
                Err(Error::DiskFull { .. } | Error::Damaged { .. }) => break,
                result => result?,
            }
            if self.unpurged.is_empty() {
                break;
            }
        }
        Ok(())
    }

    /// Purges one table, or begins another pass over them all.
    fn purge_next(&mut self) -> Result<(), Error> {
        let manifest = self.store.versions.manifest();
        let Some((section, number)) = self.unpurged.pop() else {
            let (wants_pass, skipped) = (mem::take(&mut self.wants_pass), mem::take(&mut self.skipped));
            if skipped && !wants_pass {
                self.store.versions.pause(PAUSE_WHEN_FULL);
            }
            for section in SECTIONS.into_iter().filter(|_| wants_pass || skipped) {
                let tables = manifest.runs(section).iter().flat_map(|run| &run.tables);
                self.unpurged.extend(tables.map(|table| (section, table.file.number)));
            }
            return Ok(());
        };
        let Some(purge) = Purge::new(&manifest, section, number) else { return Ok(()) };
        // Some room is left for the log.
        let room_bytes = self.free_bytes() / 8 * 7;
        let done =
            if self.is_busy(purge.run()) { Ok(false) } else { purge.carry_out(self.store, room_bytes) };
        self.skipped |= !matches!(done, Ok(true));
        done.map(drop)
    }

    /// Looks for garbage, if it is time and anything has changed.
    fn estimate(&mut self) -> Result<(), Error> {
        if self.estimated_at.elapsed() < ESTIMATE_EVERY {
            return Ok(());
        }
        if self.store.unsaved_bytes() > 0 {
            self.written_at = Instant::now();
        }
        let (manifest, is_idle) = (self.store.versions.manifest(), self.written_at.elapsed() >= IDLE_AFTER);
        if self.estimated_idle.replace(is_idle) != Some(is_idle) {
            for section in SECTIONS {
                let runs = manifest.runs(section);
                let is_collecting = self
                    .compactions
                    .iter()
                    .any(|compaction| compaction.section == section && compaction.is_for_garbage);
                let chosen = match is_collecting {
                    true => Ok(None),
                    false if runs.iter().any(Run::is_damaged) => Ok(None),
                    false => garbage::estimate(
                        self.store,
                        &manifest,
                        section,
                        is_idle,
                        |run| self.is_busy(run),
                        &self.purged,
                    ),
                };
                self.wasteful[section] = match chosen {
                    Ok(None) | Err(Error::Damaged { .. }) => None,
                    Ok(Some(Remedy::Compact(chosen))) => {
                        Some(runs[chosen].iter().map(|run| run.id).collect())
                    }
                    Ok(Some(Remedy::Purge(tables))) => self.start_purge(section, tables).map(|()| None)?,
                    Err(error) => return Err(error),
                };
            }
        }
        if manifest.tables().any(|table| table.damage().is_some()) {
            self.estimated_idle = None;
        }
        let is_wasteful = self.wasteful.0.iter().any(Option::is_some)
            || self.compactions.iter().any(|compaction| compaction.is_for_garbage);
        self.store.file_manager.rate_limiter.set_urgency(match (is_idle, is_wasteful) {
            (true, _) => Urgency::Idle,
            (_, true) => Urgency::Wasteful,
            _ => Urgency::Routine,
        });
        self.estimated_at = Instant::now();
        Ok(())
    }

    fn is_busy(&self, run: &Run) -> bool {
        run.is_damaged() || self.compactions.iter().any(|compaction| compaction.runs.contains(&run.id))
    }

    fn free_bytes(&self) -> u64 {
        files::free_bytes(self.store.file_manager.folder()).unwrap_or(u64::MAX)
    }

    /// As many of the newest of the `chosen` runs as there is disk space to compact. A subset is worth compacting only
    /// when there is a backlog.
    fn affordable(
        &self,
        runs: &[Run],
        mut chosen: Range<usize>,
        is_backlogged: bool,
        is_for_garbage: bool,
    ) -> Option<Range<usize>> {
        let room_bytes =
            self.free_bytes() / if is_for_garbage { GARBAGE_COMPACTION_SHARE } else { COMPACTION_SHARE };
        let largest_bytes = |run: &Run| run.tables.iter().map(|table| table.bytes()).max().unwrap_or(0);
        while runs[chosen.clone()].iter().map(largest_bytes).sum::<u64>() > room_bytes {
            chosen.end -= 1;
            if chosen.len() < 2 || !is_backlogged {
                return None;
            }
        }
        Some(chosen)
    }

    fn is_write_stalled(&self) -> bool {
        let manifest = self.store.versions.manifest();
        self.compactions
            .iter()
            .any(|compaction| policy::backlog(manifest.groups(compaction.section)) >= WRITE_STALL_BACKLOG)
    }

    fn flush(&mut self, pending: &Arc<PendingFlush>) -> Result<(), Error> {
        let began = Instant::now();
        let runs = self.write_runs(pending)?;
        self.store.before_saving.get().inspect(|prepare| prepare());
        self.store.versions.commit_flush(pending, runs, &self.store.memtable)?;
        tracing::debug!(bytes = pending.bytes, took_ms = began.elapsed().as_millis(), "flushed");
        (self.wants_pass, self.estimated_idle) = (true, None);
        if pending.bytes > 0 {
            self.written_at = Instant::now();
        }
        if mem::take(&mut self.disk_full) {
            tracing::info!("the store has room on its disk again");
        }
        Ok(())
    }

    fn write_runs(&self, pending: &PendingFlush) -> Result<Vec<(Section, Run)>, Error> {
        let (mut sorted, mut sizes) = (BySection::<Vec<_>>::default(), BySection::<usize>::default());
        for (row, bytes) in pending.rows.iter().flat_map(|rows| rows.iter()) {
            sorted[row.section].push((SortPrefix::of(row.section, row.name), bytes));
            sizes[row.section] += row.name.len() + row.value.len() + ROW_OVERHEAD_BYTES;
        }
        let (seed, mut runs) = (self.store.versions.manifest().seed, Vec::new());
        for (section, mut rows) in SECTIONS.into_iter().zip(sorted.0).filter(|(_, rows)| !rows.is_empty()) {
            // Two sorts, so that the large one compares numbers without a branch.
            rows.sort_unstable_by_key(|(prefix, _)| prefix.0);
            for ties in rows.chunk_by_mut(|a, b| a.0 == b.0) {
                ties.sort_unstable_by_key(|(_, bytes)| Row::first_in(bytes).name);
            }
            let mut writer = RunWriter::new(&self.store.file_manager, seed, sizes[section] as u64);
            let member = self.join_filter(section, rows.len() as u64);
            // In this order the rows lie all over memory, and so do their lines of the filter. Both come while other rows are compressed.
            let (mut hashes, mut ahead) = (Vec::new(), rows.chunks(ROWS_AT_ONCE).skip(1));
            for some in rows.chunks(ROWS_AT_ONCE) {
                hashes.clear();
                hashes.extend(
                    some.iter().map(|(_, bytes)| encoding::key_hash(Row::first_in(bytes).name, seed)),
                );
                Burst::of(|burst| {
                    member.iter().for_each(|member| member.prefetch(&hashes, burst));
                    ahead.next().into_iter().flatten().for_each(|(_, bytes)| burst.add_all(bytes));
                });
                for (&(prefix, bytes), &hash) in some.iter().zip(&hashes) {
                    let Row { name, value, .. } = Row::first_in(bytes);
                    writer.add_hashed(prefix, hash, name, value)?;
                }
                member.iter().for_each(|member| member.enter(&hashes));
            }
            writer.finish_table()?;
            member.iter().for_each(Member::complete);
            runs.push((section, Run { member, ..writer.run }));
        }
        Ok(runs)
    }

    fn join_filter(&self, section: Section, keys: u64) -> Option<Member> {
        let (manifest, most_bytes) = (self.store.versions.manifest(), self.store.file_manager.filter_bytes);
        let most_bytes =
            most_bytes.min((MOST_FILTERS * most_bytes).saturating_sub(manifest.shared_filter_bytes()));
        policy::wants_filters(section.space)
            .then(|| Member::above(manifest.runs(section).first().and_then(Run::member), keys, most_bytes))?
    }

    fn collect(&mut self, id: u64) -> Result<(), Error> {
        let at = self
            .compactions
            .iter()
            .position(|compaction| compaction.id == id)
            .expect("only a compaction that began can end");
        self.estimated_idle = None;
        self.compactions.swap_remove(at).thread.join().expect("a compaction does not panic")
    }

    fn start_compactions(&mut self) -> Result<(), Error> {
        let manifest = self.store.versions.manifest();
        let tables = manifest.tables().count();
        for section in manifest.used_sections() {
            let (runs, compactions) = (
                manifest.runs(section),
                self.compactions.iter().filter(|compaction| compaction.section == section).count(),
            );
            let groups = manifest.groups(section);
            let is_backlogged = policy::backlog(groups) >= policy::BACKLOG_LIMIT;
            let wasteful = self.wasteful[section].as_ref().and_then(|ids| {
                let first = runs.iter().position(|run| run.id == ids[0])?;
                let end = 1 + runs.iter().position(|run| Some(&run.id) == ids.last())?;
                // Runs that have come since the estimate may have killed more.
                Some(if section.space.is_dated() { first } else { 0 }..end)
            });
            let (chosen, is_for_garbage) = match wasteful {
                Some(chosen) if !runs[chosen.clone()].iter().any(|run| self.is_busy(run)) => {
                    self.wasteful[section] = None;
                    (Some(chosen), true)
                }
                Some(_) if !is_backlogged => continue,
                _ if compactions >= MAX_COMPACTIONS_PER_SECTION => continue,
                _ => (self.choose(section, runs, groups, tables), false),
            };
            if let Some(chosen) =
                chosen.and_then(|chosen| self.affordable(runs, chosen, is_backlogged, is_for_garbage))
            {
                let bytes: u64 = runs[chosen.clone()].iter().map(Run::bytes).sum();
                tracing::debug!(?section, runs = ?chosen, of = runs.len(), bytes, is_for_garbage, "compacting");
                let mut compaction = Compaction::new(&manifest, section, chosen);
                compaction.judges_deadlines = is_for_garbage;
                let (id, runs) = (compaction.id, compaction.run_ids.clone());
                self.start(id, section, runs, is_for_garbage, |store| compaction.run(store))?;
            }
        }
        Ok(())
    }

    /// The runs that the policy would compact, in a store with so many `tables`.
    fn choose(
        &self,
        section: Section,
        runs: &[Run],
        groups: &[Group],
        tables: usize,
    ) -> Option<Range<usize>> {
        let shape = |group: &Group| policy::Shape {
            bytes: runs[group.runs.clone()].iter().map(Run::bytes).sum(),
            is_clutter: policy::is_clutter(&runs[group.runs.clone()], tables),
            has_filter: group.has_filter(),
            busy: runs[group.runs.clone()].iter().any(|run| self.is_busy(run)),
        };
        let chosen =
            policy::choose(&Vec::from_iter(groups.iter().map(shape)), policy::growth(section.space))?;
        Some(groups[chosen.start].runs.start..groups[chosen.end - 1].runs.end)
    }

    fn start_purge(&mut self, section: Section, tables: Vec<(u64, u64)>) -> Result<(), Error> {
        let (mut runs, numbers): (Vec<_>, Vec<_>) = tables.into_iter().unzip();
        runs.dedup();
        tracing::debug!(?section, tables = numbers.len(), "purging");
        let manifest = self.store.versions.manifest();
        let listed = manifest.tables().map(|table| table.file.number);
        self.purged = listed.filter(|number| self.purged.contains(number)).chain(numbers.clone()).collect();
        self.start(fresh_number(), section, runs, true, move |store| {
            vacated::purge(store, section, numbers.into_iter())
        })
    }

    fn start(
        &mut self,
        id: u64,
        section: Section,
        runs: Vec<u64>,
        is_for_garbage: bool,
        work: impl FnOnce(&Store) -> Result<(), Error> + Send + 'static,
    ) -> Result<(), Error> {
        let store = self.store.clone();
        let thread = thread::Builder::new().name("store-compact".into()).spawn(move || {
            let began = Instant::now();
            let outcome = work(&store);
            tracing::debug!(?section, took_ms = began.elapsed().as_millis(), "compacted");
            store.versions.end_compaction(id);
            outcome
        });
        self.compactions.push(RunningCompaction {
            id,
            section,
            runs,
            is_for_garbage,
            thread: thread.at(self.store.file_manager.folder())?,
        });
        Ok(())
    }
}
