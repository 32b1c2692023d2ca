//! Walking over all keys, for `SCAN`, `KEYS`, `RANDOMKEY` and `DBSIZE`.
//!
//! A walk goes from slot to slot, and so from shard to shard, in legs that are each one bounded read of its [`KeySource`]. Every
//! key has a fixed place on the way, so one that exists from a walk's beginning to its end is met exactly once.
//!
//! A key is absent only once it has been deleted (see [`expiry`](crate::expiry)). So a leg does not leave out a key that is past its
//! deadline, but reports it as due. It is then read like any other key, which has it expired.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Blob, Database, Glob, KeySource, Output, SLOTS, ShardId, SlotMap, WalkResult, slot_of};

/// A cursor's bits below its slot. With these, a cursor fits in the 53 bits that
/// survive in clients whose numbers are floats.
pub const CURSOR_BITS_IN_SLOT: u32 = 39;

/// Within a slot, the keys of one [family](family_of) have cursors that differ only in so many bits.
pub const CURSOR_BITS_IN_FAMILY: u32 = 23;

/// The part of a key's name before any digit or tag.
#[inline]
pub fn family_of(name: &[u8]) -> &[u8] {
    name.split(|&byte| byte == b'{' || byte.is_ascii_digit()).next().unwrap_or(name)
}

impl Database {
    /// Where a key sorts in a store: its slot, 16 bits for its family, and 32 for its name. This is a stored format.
    #[inline]
    pub fn place_of(self, name: &[u8]) -> u64 {
        let slot = self.slot().unwrap_or_else(|| slot_of(name));
        u64::from(slot) << 48 | xxh3_64(family_of(name)) >> 48 << 32 | xxh3_64(name) >> 32
    }

    /// Where a walk meets a key.
    pub fn cursor_of(self, name: &[u8]) -> u64 {
        self.place_of(name) >> (48 - CURSOR_BITS_IN_SLOT)
    }
}

/// A walk that has found this much of names ends, however few they are.
const ENOUGH_NAME_BYTES: usize = 1 << 20;

/// A leg may find this many names, however few are wanted.
pub const SHORTEST_LEG: u32 = 1 << 10;

/// The first cursor in `slot`, or with [`SLOTS`] the end of all walks.
pub const fn cursor_at(slot: u16) -> u64 {
    (slot as u64) << CURSOR_BITS_IN_SLOT
}

/// A walk, and how far it has come.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedWalk", into = "EncodedWalk")]
pub struct Walk {
    /// Whose keys it meets.
    pub database: Database,
    /// Where the next leg begins.
    pub cursor: u64,
    /// The first cursor that the walk does not cover.
    pub end: u64,
    /// The walk ends once it has found this many names, or has passed as many rows of a store. With `None` it only counts keys, all the way to its `end`.
    pub names_wanted: Option<u32>,
    /// What it reads.
    pub source: KeySource,
    /// Its client is shown only the names that match this. It is not sent to the shards.
    pub pattern: Option<Blob>,
    /// It skips the slots that are in none of these ranges, which are in order. They are not sent to the shards either.
    pub visible: Option<Arc<[RangeInclusive<u16>]>>,
    /// Those ranges are right only while no more shards than this are [closed](crate::Roster::closed).
    pub closed_shards: u16,
}

/// What shards are sent of a walk. Its end leaves room for the database.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Walk")]
struct EncodedWalk {
    cursor: u64,
    end: u64,
    names_wanted: Option<u32>,
    source: KeySource,
}

impl From<Walk> for EncodedWalk {
    fn from(Walk { database, cursor, end, names_wanted, source, .. }: Walk) -> Self {
        Self { cursor, end: database.pack(end), names_wanted, source }
    }
}

impl From<EncodedWalk> for Walk {
    fn from(EncodedWalk { cursor, end, names_wanted, source }: EncodedWalk) -> Self {
        let (database, end) = Database::unpack(end);
        Self { database, cursor, end, source, ..Self::all(names_wanted) }
    }
}

impl Walk {
    /// A walk over all keys of a database.
    pub fn over(database: Database, names_wanted: Option<u32>) -> Self {
        let (first, end) = database.slot().map_or((0, SLOTS), |slot| (slot, slot + 1));
        Self { database, cursor: cursor_at(first), end: cursor_at(end), ..Self::all(names_wanted) }
    }

    /// A walk over all keys of database 0.
    pub const fn all(names_wanted: Option<u32>) -> Self {
        Self {
            database: Database::ZERO,
            cursor: 0,
            end: cursor_at(SLOTS),
            names_wanted,
            source: KeySource::Store,
            pattern: None,
            visible: None,
            closed_shards: 0,
        }
    }

    /// The same walk over the keys of one instant.
    pub fn at_one_instant(self) -> Self {
        if self.cursor < self.end { Self { source: KeySource::NewSnapshot, ..self } } else { self }
    }

    /// The slots that it has yet to cover.
    pub fn slots(&self) -> RangeInclusive<u16> {
        self.slot()..=Self { cursor: self.end.saturating_sub(1), ..self.clone() }.slot()
    }

    /// The first cursor from `cursor` on that it does not skip, or its end.
    pub fn visible_from(&self, cursor: u64) -> u64 {
        let Some(visible) = &self.visible else { return cursor };
        let next = visible.iter().find(|slots| cursor < cursor_at(slots.end() + 1));
        next.map_or(self.end, |slots| cursor_at(*slots.start()).max(cursor).min(self.end))
    }

    /// What a shard is asked next. That ends before the first slot that it skips.
    pub fn leg(&self) -> Self {
        let ends =
            self.visible.iter().flat_map(|visible| visible.iter()).map(|slots| cursor_at(slots.end() + 1));
        let end = ends
            .filter(|&end| end > self.cursor && self.source != KeySource::NewSnapshot)
            .fold(self.end, u64::min);
        Self { end, ..self.clone() }
    }

    /// The shards that it has yet to visit, in order.
    pub fn shards(&self, slots: &SlotMap) -> Vec<ShardId> {
        let ranges = slots.ranges_in(self.slots()).iter();
        let visited = ranges.filter(|range| {
            self.visible_from(cursor_at(range.first)) < cursor_at(range.last + 1).min(self.end)
        });
        let mut shards = Vec::from_iter(visited.map(|range| range.owner).chain([slots.owner(self.slot())]));
        shards.sort_unstable();
        shards.dedup();
        shards
    }

    /// The slot in which the next leg begins.
    pub fn slot(&self) -> u16 {
        (self.cursor >> CURSOR_BITS_IN_SLOT).min(u64::from(SLOTS) - 1) as u16
    }

    /// Whether its client could be shown any of these names.
    pub fn shows_any(&self, names: &[Blob]) -> bool {
        let matches = |glob: Glob| names.iter().any(|name| glob.matches(name));
        !names.is_empty() && self.pattern.as_deref().map(Glob::new).is_none_or(matches)
    }

    /// The rest of the walk after the result of all its legs so far, or `None` if it is complete.
    pub fn after(&self, walked: &WalkResult) -> Option<Self> {
        let left = |wanted: u32| u64::from(wanted).saturating_sub(walked.count) as u32;
        let names_wanted = self.names_wanted.map(left);
        // A long page ends rather than risk too many names. A short one goes on, so that one call lists a small database.
        let least_left = if walked.count < SHORTEST_LEG.into() { 1 } else { SHORTEST_LEG };
        let has_enough = names_wanted.is_some_and(|left| left < least_left)
            || walked.keys.iter().map(|(name, _)| name.len()).sum::<usize>() >= ENOUGH_NAME_BYTES
            // A leg stops inside a slot once it has read its fill, which may all have been deleted keys.
            || (self.names_wanted.is_some() && self.source == KeySource::Store && !walked.next.is_multiple_of(cursor_at(1)));
        (walked.next < self.end && !has_enough).then_some(Self {
            cursor: walked.next,
            names_wanted,
            ..self.clone()
        })
    }
}

impl WalkResult {
    /// Takes in the next leg.
    pub fn extend(&mut self, leg: Self) {
        (self.next, self.count) = (leg.next, self.count + leg.count);
        self.deadlines_ms.extend(leg.deadlines_ms.iter().map(|&(at, ms)| (self.keys.len() + at, ms)));
        self.keys.extend(leg.keys);
        self.due.extend(leg.due);
    }

    /// Puts its keys in the order of their names, so that two stores' walks can be compared.
    pub fn sort_keys(&mut self) {
        let found = self.keys.clone();
        self.keys.sort_by(|a, b| a.0.cmp(&b.0));
        for (at, _) in &mut self.deadlines_ms {
            *at = self.keys.partition_point(|(name, _)| *name < found[*at].0);
        }
        self.deadlines_ms.sort_unstable();
    }

    /// Takes in the outputs of that read. A key that is still there has been renewed meanwhile.
    pub fn settle_due(&mut self, walk: &Walk, outputs: Vec<(u32, Output)>) {
        for (name, (_, output)) in self.due.drain(..).zip(outputs) {
            if let Output::Type(kind) = output {
                self.count += 1;
                self.keys.extend(walk.names_wanted.map(|_| (name, kind)));
            }
        }
    }
}
