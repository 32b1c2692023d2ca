//! Range scans in key order, a bounded batch at a time. Call them from a background thread: the first after a flush
//! [sorts the memtable](super::sorted_rows).

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use skein_data::{
    CURSOR_BITS_IN_SLOT, Database, Due, SHORTEST_LEG, Section, ShardTime, Space, UNIX_DEADLINES_END_MS, Walk,
    WalkResult, unix_deadline_ms,
};
use skein_env::sync::Mutex;

use super::encoding::{self, SortPrefix, TOMBSTONE};
use super::memtable::Hiding;
use super::merging_cursor::MergingCursor;
use super::reader::Reader;
use super::run::Run;
use super::sorted_rows::SortedRows;
use crate::Error;

/// A batch ends only where a sort prefix is a multiple of this, so that a cursor can leave out the bits below.
const GRAIN: u64 = 1 << (SortPrefix::BITS_IN_SLOT - CURSOR_BITS_IN_SLOT);

/// The least number of rows in a batch, tombstones included. Tests have few keys.
const FEWEST_ROWS: usize = if cfg!(test) { 8 } else { SHORTEST_LEG as usize };
const MAX_ROWS: usize = 64 * FEWEST_ROWS;
/// What a batch reads at most, and what it returns of names.
const MAX_BYTES: usize = 16 << 20;
const MAX_NAME_BYTES: usize = 1 << 20;
/// A leg ends once it has met about this much that is due, for all of that is then expired in one transaction.
const MAX_DUE: usize = 512;
const MAX_DUE_BYTES: usize = 1 << 20;

/// A batch seeks its beginning rather than pass more rows than this.
const MAX_SKIPPED_ROWS: usize = FEWEST_ROWS / 2;

/// The names, types and deadlines of a store's keys. It keeps the files that it needs from being deleted.
pub struct KeySnapshot(SectionView);

/// The rows of one section. If no write runs while it is made, they are those of one instant.
struct SectionView {
    reader: Reader,
    section: Section,
    /// The memtable's rows: those that are sorted, and the newer ones. Only a scan sorts those, and not who makes the view.
    written: Mutex<(SortedRows, Option<Vec<u8>>)>,
    hiding: Hiding,
    runs: Vec<Run>,
    /// Where the last batch has ended, and its cursor. A seek reads a dozen blocks of each run, which is far more than a small range has.
    parked: Mutex<Option<(SortPrefix, MergingCursor)>>,
}

impl KeySnapshot {
    /// Calls `visit` for each key in these slots, with its deadline.
    pub fn each_deadline(
        &self,
        slots: std::ops::Range<u16>,
        time: ShardTime,
        mut visit: impl FnMut(Option<u64>),
    ) -> Result<(), Error> {
        let [mut from, end] =
            [slots.start, slots.end].map(|slot| SortPrefix(u64::from(slot) << SortPrefix::BITS_IN_SLOT));
        while from < end {
            from = self.0.scan_batch([from, end], MAX_ROWS, |_, value| {
                visit(Some(encoding::end_ms(value, time)).filter(|&at_ms| at_ms < u64::MAX));
                Ok(true)
            })?;
        }
        Ok(())
    }

    /// As [`Reader::walk`], but leaves out the keys whose deadlines are not after `gone_ms`.
    pub fn walk(
        &self,
        walk: &Walk,
        end: u64,
        time: ShardTime,
        gone_ms: Option<u64>,
    ) -> Result<WalkResult, Error> {
        let rows =
            walk.names_wanted.map_or(MAX_ROWS, |wanted| (wanted as usize).clamp(FEWEST_ROWS, MAX_ROWS));
        let (mut walked, mut name_bytes, mut due_bytes) = (WalkResult::default(), 0, 0);
        let span = [walk.cursor.min(end), end].map(|cursor| SortPrefix(cursor * GRAIN));
        let next = self.0.scan_batch(span, rows, |name, value| {
            let end_ms = encoding::end_ms(value, time);
            if gone_ms.is_some_and(|gone_ms| end_ms <= gone_ms) {
                return Ok(true);
            }
            if end_ms <= time.now_ms {
                walked.due.push(name.into());
                due_bytes += name.len() + value.len();
                return Ok(walked.due.len() < MAX_DUE && due_bytes < MAX_DUE_BYTES);
            }
            walked.count += 1;
            if walk.names_wanted.is_some() {
                let deadline_ms = Some(end_ms).filter(|&at_ms| at_ms < u64::MAX);
                walked.deadlines_ms.extend(deadline_ms.map(|at_ms| (walked.keys.len(), at_ms)));
                walked
                    .keys
                    .push((name.into(), encoding::kind(value, self.0.reader.store.file_manager.folder())?));
                name_bytes += name.len();
            }
            Ok(name_bytes < MAX_NAME_BYTES)
        })?;
        Ok(WalkResult { next: next.0 / GRAIN, source: walk.source, ..walked })
    }
}

impl Reader {
    /// The next leg of a walk over the keys, which stops at the cursor `end` or before. It sees every
    /// [`write`](super::Writer::write) that has returned, and reports keys whose deadlines have passed at `time` as due.
    pub fn walk(&self, walk: &Walk, end: u64, time: ShardTime) -> Result<WalkResult, Error> {
        self.key_snapshot(walk.database).walk(walk, end, time, None)
    }

    /// A database's keys as they are now. It may show a part of a [`write`](super::Writer::write) that runs meanwhile.
    pub fn key_snapshot(&self, database: Database) -> KeySnapshot {
        KeySnapshot(self.view(Space::Data.of(database)))
    }

    fn view(&self, section: Section) -> SectionView {
        // Read the memtable first: a flush publishes its runs before it drops its memtable.
        let memtable = &self.store.memtable;
        let mut sorted = memtable.sorted.lock()[section].clone();
        let (unsorted, hiding) = loop {
            match memtable.copy(section, &mut sorted.copied) {
                Some(copy) => break copy,
                None => sorted = SortedRows::default(),
            }
        };
        SectionView {
            reader: self.clone(),
            section,
            written: Mutex::new((sorted, Some(unsorted))),
            hiding,
            parked: Mutex::new(None),
            runs: self.store.versions.manifest().runs(section).to_vec(),
        }
    }

    /// The first `most` entries of the expiry index, as far as their deadlines have passed at `time`. Only one thread
    /// may ask at a time.
    ///
    /// The store remembers how early the first entry can be. So this costs nothing while none is due, and the
    /// entries that were struck are passed only once. Their number has no bound, so a caller that times reads can
    /// time each batch: what `begin` returns is dropped at the batch's end.
    pub fn due<T>(&self, time: ShardTime, most: usize, begin: impl Fn() -> T) -> Result<Vec<Due>, Error> {
        self.due_in_any(time, most, |index, earliest_ms| {
            // An entry that is written from here on lowers it again, whether this search sees it or not.
            let from_ms = earliest_ms.swap(u64::MAX, SeqCst);
            self.due_from(index, SortPrefix::at_time(from_ms), time, most, &begin)
                .inspect_err(|_| _ = earliest_ms.fetch_min(from_ms, SeqCst))
        })
    }

    /// Goes on where [`due`](Self::due) or this has found `last`. It leaves out the rare entries that have the same sort prefix.
    pub fn due_after<T>(
        &self,
        last: &Due,
        time: ShardTime,
        most: usize,
        begin: impl Fn() -> T,
    ) -> Result<Vec<Due>, Error> {
        let from = SortPrefix(place_of(last).0 + 1);
        self.due_in_any(time, most, |index, earliest_ms| {
            self.due_from(index, from.max(SortPrefix::at_time(earliest_ms.load(SeqCst))), time, most, &begin)
        })
    }

    /// The first `most` of what `search` finds in the databases, and by the clocks, in which anything may be due.
    fn due_in_any(
        &self,
        time: ShardTime,
        most: usize,
        search: impl Fn((Database, usize), &AtomicU64) -> Result<Vec<Due>, Error>,
    ) -> Result<Vec<Due>, Error> {
        let mut due = Vec::new();
        for (database, by_clock) in Database::all().zip(&self.store.earliest_ms) {
            for (clock, earliest_ms) in by_clock.iter().enumerate() {
                if time.has_passed(earliest_ms.load(SeqCst)) {
                    due.append(&mut search((database, clock), earliest_ms)?);
                }
            }
        }
        due.sort_by_cached_key(place_of);
        due.truncate(most);
        Ok(due)
    }

    fn due_from<T>(
        &self,
        (database, clock): (Database, usize),
        from: SortPrefix,
        time: ShardTime,
        most: usize,
        begin: impl Fn() -> T,
    ) -> Result<Vec<Due>, Error> {
        let earliest_ms = &self.store.earliest_ms[database.index()][clock];
        let starts = [SortPrefix(0), SortPrefix::at_time(UNIX_DEADLINES_END_MS), SortPrefix::END];
        let (mut from, end) = (from.max(starts[clock]), starts[clock + 1]);
        let (mut due, mut wants_more) = (Vec::new(), true);
        while wants_more && from < end {
            let _batch = begin();
            from =
                self.view(Space::Deadline.of(database)).scan_batch([from, end], MAX_ROWS, |entry, _| {
                    let (deadline_ms, name) = Due::in_entry(entry);
                    if clock_of(deadline_ms) != clock {
                        return Ok(true);
                    }
                    earliest_ms.fetch_min(deadline_ms, SeqCst);
                    wants_more &= time.has_passed(deadline_ms) && due.len() < most;
                    due.extend(wants_more.then(|| Due { deadline_ms, key: database.key(name) }));
                    Ok(wants_more)
                })?;
        }
        Ok(due)
    }

    /// False only if the last call of [`due`](Self::due) found the expiry index empty, and nothing has been entered since.
    pub fn has_deadlines(&self) -> bool {
        self.store.earliest_ms.iter().flatten().any(|ms| ms.load(SeqCst) < u64::MAX)
    }
}

impl SectionView {
    fn sorted_rows(&self) -> SortedRows {
        let (sorted, unsorted) = &mut *self.written.lock();
        if let Some(rows) = unsorted.take() {
            sorted.add(self.section, rows);
            self.reader.store.memtable.sorted.lock()[self.section] = sorted.clone();
        }
        sorted.clone()
    }

    fn cursor_at(&self, from: SortPrefix) -> Result<MergingCursor, Error> {
        let parked = self.parked.lock().take();
        if let Some((_, mut cursor)) = parked.filter(|(end, _)| *end <= from) {
            for _ in 0..MAX_SKIPPED_ROWS {
                if cursor.row().is_none_or(|row| row.prefix >= from) {
                    return Ok(cursor);
                }
                cursor.advance()?;
            }
        }
        MergingCursor::new(self.runs.clone(), self.section, from)
    }

    /// Calls `visit` with the names, and at least the headers of the records, from one sort prefix toward another, for about `rows` rows or until it says
    /// that it has had enough. Returns the first sort prefix that was not reached.
    fn scan_batch(
        &self,
        [from, mut end]: [SortPrefix; 2],
        rows: usize,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<SortPrefix, Error> {
        let (sorted, mut disk) = (self.sorted_rows(), self.cursor_at(from)?);
        let mut memtable = sorted.from(from).peekable();
        let (mut seen_rows, mut seen_bytes) = (0, 0);
        loop {
            let on_disk = disk.row().map(|row| (row.prefix, row.name(), row.value()));
            let (in_memory, key_of) = (memtable.peek().copied(), |row: &(SortPrefix, _, _)| (row.0, row.1));
            let first = in_memory.into_iter().chain(on_disk).min_by_key(key_of);
            let Some(row @ (prefix, name, value)) = first.filter(|(prefix, ..)| *prefix < end) else {
                *self.parked.lock() = Some((end, disk));
                return Ok(end);
            };
            let is_at = |other: Option<_>| other.is_some_and(|other| key_of(&other) == key_of(&row));
            let is_record = value != TOMBSTONE && (is_at(in_memory) || !self.hiding.hides(name));
            let wants_more = !is_record || visit(name, value)?;
            (seen_rows, seen_bytes) = (seen_rows + 1, seen_bytes + name.len() + value.len());
            if !wants_more || seen_rows >= rows || seen_bytes >= MAX_BYTES {
                end = end.min(grain_after(prefix));
            }
            memtable.next_if(|_| is_at(in_memory));
            if is_at(on_disk) {
                disk.advance()?;
            }
        }
    }
}

/// 0 if a stored deadline is a time of the shard, and 1 if it is a Unix time. Each kind is searched by itself.
pub(super) fn clock_of(deadline_ms: u64) -> usize {
    unix_deadline_ms(deadline_ms).is_some().into()
}

/// Where its entry sorts, which does not depend on the database.
fn place_of(due: &Due) -> SortPrefix {
    SortPrefix::of(Space::Deadline.into(), &due.entry().name)
}

fn grain_after(prefix: SortPrefix) -> SortPrefix {
    SortPrefix((prefix.0 / GRAIN + 1) * GRAIN)
}
