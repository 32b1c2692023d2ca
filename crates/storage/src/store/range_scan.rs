//! Range scans in key order, a bounded batch at a time.
//!
//! The memtable is a hash table, because keeping it sorted would slow every write. So each batch copies and filters all
//! of it, which takes milliseconds. Call this from a background thread, with batches of a thousand rows or more.

use std::sync::atomic::Ordering::SeqCst;

use skein_data::{CURSOR_BITS_IN_SLOT, Due, SLOTS, Space, Walk, WalkResult, slot_of};

use super::encoding::{self, SortPrefix, TOMBSTONE};
use super::memtable::WrittenRows;
use super::merging_cursor::MergingCursor;
use super::reader::Reader;
use super::run::Run;
use crate::Error;

/// A batch ends only where a sort prefix is a multiple of this, so that a cursor can leave out the bits below.
const GRAIN: u64 = 1 << (SortPrefix::BITS_IN_SLOT - CURSOR_BITS_IN_SLOT);

/// The least number of rows in a batch, tombstones included. Tests have few keys.
const FEWEST_ROWS: usize = if cfg!(test) { 8 } else { 1 << 10 };
const MAX_ROWS: usize = 64 * FEWEST_ROWS;
/// What a batch reads at most, and what it returns of names.
const MAX_BYTES: usize = 16 << 20;
const MAX_NAME_BYTES: usize = 1 << 20;
/// A leg ends once it has met about this much that is due, for all of that is then expired in one transaction.
const MAX_DUE: usize = 512;
const MAX_DUE_BYTES: usize = 1 << 20;

/// The names, types and deadlines of a store's keys. It keeps the files that it needs from being deleted.
pub struct KeySnapshot(SpaceView);

/// The rows of one space. If no write runs while it is made, they are those of one instant.
struct SpaceView {
    reader: Reader,
    space: Space,
    copy: WrittenRows,
    runs: Vec<Run>,
}

impl KeySnapshot {
    /// As [`Reader::walk`], but leaves out the keys whose deadlines are not after `gone_ms`.
    pub fn walk(
        &self,
        walk: &Walk,
        end: u64,
        now_ms: u64,
        gone_ms: Option<u64>,
    ) -> Result<WalkResult, Error> {
        let rows =
            walk.names_wanted.map_or(MAX_ROWS, |wanted| (wanted as usize).clamp(FEWEST_ROWS, MAX_ROWS));
        let (mut walked, mut name_bytes, mut due_bytes) = (WalkResult::default(), 0, 0);
        let span = [walk.cursor.min(end), end].map(|cursor| SortPrefix(cursor * GRAIN));
        let next = self.0.scan_batch(span, rows, |name, value| {
            if gone_ms.is_some_and(|gone_ms| encoding::deadline_ms(value) <= gone_ms) {
                return Ok(true);
            }
            if encoding::deadline_ms(value) <= now_ms {
                walked.due.push(name.into());
                due_bytes += name.len() + value.len();
                return Ok(walked.due.len() < MAX_DUE && due_bytes < MAX_DUE_BYTES);
            }
            walked.count += 1;
            if walk.names_wanted.is_some() {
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
    /// [`write`](super::Writer::write) that has returned, and reports keys whose deadlines are not after `now_ms` as due.
    pub fn walk(&self, walk: &Walk, end: u64, now_ms: u64) -> Result<WalkResult, Error> {
        self.key_snapshot().walk(walk, end, now_ms, None)
    }

    /// The keys as they are now. It may show a part of a [`write`](super::Writer::write) that runs meanwhile.
    pub fn key_snapshot(&self) -> KeySnapshot {
        KeySnapshot(self.view(Space::Data))
    }

    fn view(&self, space: Space) -> SpaceView {
        // Read the memtable first: a flush publishes its runs before it drops its memtable.
        let copy = self.store.memtable.copy(space);
        SpaceView {
            reader: self.clone(),
            space,
            copy,
            runs: self.store.versions.manifest().runs(space).to_vec(),
        }
    }

    /// The first `most` entries of the expiry index, as far as their deadlines are not after `now_ms`. Only one thread
    /// may ask at a time.
    ///
    /// The store remembers how early the first entry can be. So this costs nothing while none is due, and the
    /// entries that were struck are passed only once. Their number has no bound, so a caller that times reads can
    /// time each batch: what `begin` returns is dropped at the batch's end.
    pub fn due<T>(&self, now_ms: u64, most: usize, begin: impl Fn() -> T) -> Result<Vec<Due>, Error> {
        let earliest_ms = &self.store.earliest_ms;
        if earliest_ms.load(SeqCst) > now_ms {
            return Ok(Vec::new());
        }
        // An entry that is written from here on lowers it again, whether this search sees it or not.
        let from_ms = earliest_ms.swap(u64::MAX, SeqCst);
        self.due_from(from_ms, now_ms, most, begin)
            .inspect_err(|_| _ = earliest_ms.fetch_min(from_ms, SeqCst))
    }

    fn due_from<T>(
        &self,
        from_ms: u64,
        now_ms: u64,
        most: usize,
        begin: impl Fn() -> T,
    ) -> Result<Vec<Due>, Error> {
        let (earliest_ms, mut from) = (&self.store.earliest_ms, SortPrefix::at_time(from_ms));
        let (mut due, mut wants_more) = (Vec::new(), true);
        while wants_more && from < SortPrefix::END {
            let _batch = begin();
            from = self.view(Space::Deadline).scan_batch([from, SortPrefix::END], MAX_ROWS, |entry, _| {
                let (deadline_ms, name) = Due::in_entry(entry);
                earliest_ms.fetch_min(deadline_ms, SeqCst);
                wants_more &= deadline_ms <= now_ms && due.len() < most;
                due.extend(wants_more.then(|| Due { deadline_ms, name: name.into() }));
                Ok(wants_more)
            })?;
        }
        Ok(due)
    }

    /// False only if the last call of [`due`](Self::due) found the expiry index empty, and nothing has been entered since.
    pub fn has_deadlines(&self) -> bool {
        self.store.earliest_ms.load(SeqCst) < u64::MAX
    }
}

impl SpaceView {
    /// Calls `visit` with the names, and at least the headers of the records, from one sort prefix toward another, for about `rows` rows or until it says
    /// that it has had enough. Returns the first sort prefix that was not reached.
    fn scan_batch(
        &self,
        [from, mut end]: [SortPrefix; 2],
        rows: usize,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<SortPrefix, Error> {
        let Self { space, ref copy, ref runs, .. } = *self;
        let mut disk = MergingCursor::new(runs.clone(), space, from)?;

        // A key's slot takes a fraction of the time of its sort prefix, and rules out nearly all rows.
        let slots: Vec<_> =
            copy.rows().take_while(|_| space == Space::Data).map(|row| slot_of(row.name)).collect();
        end = end.min(end_of_enough_slots(&slots, from, rows));
        let is_near = |slot: &u16| (slot_in(from)..=slot_in(end)).contains(slot);
        let near = copy.rows().enumerate().filter(|(at, _)| slots.get(*at).is_none_or(is_near));
        let prefixed = near.map(|(_, row)| (SortPrefix::of(space, row.name), row.name, row.value));
        let mut memtable: Vec<_> = prefixed.filter(|(prefix, ..)| (from..end).contains(prefix)).collect();
        if memtable.len() > rows {
            let mut prefixes: Vec<_> = memtable.iter().map(|(prefix, ..)| *prefix).collect();
            end = end.min(grain_after(*prefixes.select_nth_unstable(rows).1));
            memtable.retain(|(prefix, ..)| *prefix < end);
        }
        // The newest of each key comes last, and is then the first to be taken off.
        memtable.sort_by(|a, b| (b.0, b.1).cmp(&(a.0, a.1)));

        let (mut seen_rows, mut seen_bytes) = (0, 0);
        loop {
            let on_disk = disk.row().map(|row| (row.prefix, row.name(), row.value()));
            let (in_memory, key_of) = (memtable.last().copied(), |row: &(SortPrefix, _, _)| (row.0, row.1));
            let first = in_memory.into_iter().chain(on_disk).min_by_key(key_of);
            let Some(row @ (prefix, name, value)) = first.filter(|(prefix, ..)| *prefix < end) else {
                return Ok(end);
            };
            let is_at = |other: Option<_>| other.is_some_and(|other| key_of(&other) == key_of(&row));
            let is_record = value != TOMBSTONE && (is_at(in_memory) || !copy.hides(name));
            let wants_more = !is_record || visit(name, value)?;
            (seen_rows, seen_bytes) = (seen_rows + 1, seen_bytes + name.len() + value.len());
            if !wants_more || seen_rows >= rows || seen_bytes >= MAX_BYTES {
                end = end.min(grain_after(prefix));
            }
            while memtable.pop_if(|other| (other.0, other.1) == (prefix, name)).is_some() {}
            if is_at(on_disk) {
                disk.advance()?;
            }
        }
    }
}

fn slot_in(prefix: SortPrefix) -> u16 {
    (prefix.0 >> SortPrefix::BITS_IN_SLOT) as u16
}

/// The end of the first slot by which at least `rows` of `slots` have come after `from`.
fn end_of_enough_slots(slots: &[u16], from: SortPrefix, rows: usize) -> SortPrefix {
    // Those in the slot of `from` itself may come before it.
    let mut later: Vec<_> = slots.iter().copied().filter(|&slot| slot > slot_in(from)).collect();
    let last = if later.len() > rows { *later.select_nth_unstable(rows).1 } else { SLOTS - 1 };
    SortPrefix((u64::from(last) + 1) << SortPrefix::BITS_IN_SLOT)
}

fn grain_after(prefix: SortPrefix) -> SortPrefix {
    SortPrefix((prefix.0 / GRAIN + 1) * GRAIN)
}
