//! Which shard owns which slots.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{InSlot, Roster, RosterChange, SLOTS, ShardId, Timestamp};

/// A lookup starts from the range in which its group of this many slots begins.
const GROUP_SLOTS: u16 = 16;

/// Neighbouring slots that have had the same owner since the same moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SlotRange {
    /// Its first slot.
    pub first: u16,
    /// Its last slot.
    pub last: u16,
    /// The shard that has its keys.
    pub owner: ShardId,
    /// The timestamp of the transaction that handed it to its owner, or zero if it has never moved.
    pub epoch: Timestamp,
}

impl SlotRange {
    /// Its slots.
    pub fn slots(&self) -> RangeInclusive<u16> {
        self.first..=self.last
    }

    /// Its part that lies in `slots`, if any does.
    pub fn within(&self, slots: RangeInclusive<u16>) -> Option<Self> {
        let (first, last) = (self.first.max(*slots.start()), self.last.min(*slots.end()));
        (first <= last).then_some(Self { first, last, ..*self })
    }
}

/// All that distinguishes a map from the founding one. The two parts travel together, so that no map gives slots to a removed shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MapChanges {
    /// The shards.
    pub roster: Arc<Roster>,
    /// The ranges that have moved.
    pub moved: Vec<SlotRange>,
}

/// The shards, and the owner of every slot. A shard may have any number of ranges, or none. Clones share one table.
#[derive(Clone, PartialEq, Eq)]
pub struct SlotMap(Arc<Table>);

#[derive(PartialEq, Eq)]
struct Table {
    founding_shards: u16,
    roster: Arc<Roster>,
    /// In order, and without gaps. Neighbours differ in their owner or their epoch.
    ranges: Vec<SlotRange>,
    /// For each group of slots, the index of the range in which it begins.
    groups: [u16; (SLOTS / GROUP_SLOTS) as usize],
}

impl SlotMap {
    /// The map with which a cluster of `shards` shards is founded: equal ranges in shard order.
    pub fn even(shards: u16) -> Self {
        assert!((1..=SLOTS).contains(&shards), "a cluster has between 1 and {SLOTS} shards");
        let first = |shard: u16| (u32::from(shard) * u32::from(SLOTS)).div_ceil(u32::from(shards)) as u16;
        let range = |owner| SlotRange {
            first: first(owner),
            last: first(owner + 1) - 1,
            owner,
            epoch: Timestamp::default(),
        };
        Self::new(shards, Arc::default(), (0..shards).map(range).collect())
    }

    fn new(founding_shards: u16, roster: Arc<Roster>, mut ranges: Vec<SlotRange>) -> Self {
        ranges.dedup_by(|next, kept| {
            let is_alike = (next.owner, next.epoch) == (kept.owner, kept.epoch);
            kept.last = if is_alike { next.last } else { kept.last };
            is_alike
        });
        let groups = std::array::from_fn(|group| {
            ranges.partition_point(|range| range.last < group as u16 * GROUP_SLOTS) as u16
        });
        Self(Arc::new(Table { founding_shards, roster, ranges, groups }))
    }

    /// A copy that shares nothing, for a thread that clones it often.
    #[must_use]
    pub fn unshared(&self) -> Self {
        self.with_ranges(self.0.ranges.clone())
    }

    fn with_ranges(&self, ranges: Vec<SlotRange>) -> Self {
        Self::new(self.0.founding_shards, self.0.roster.clone(), ranges)
    }

    /// How many shard numbers there are. Every owner's is below this.
    pub fn shards(&self) -> u16 {
        self.0.founding_shards + self.0.roster.added.len() as u16
    }

    /// The map with which the cluster was founded.
    #[must_use]
    pub fn founding(&self) -> Self {
        Self::even(self.0.founding_shards)
    }

    /// How the list of shards has changed.
    #[inline]
    pub fn roster(&self) -> &Arc<Roster> {
        &self.0.roster
    }

    /// The shards that have not been removed, in order.
    pub fn present(&self) -> impl Iterator<Item = ShardId> {
        (0..self.shards()).filter(|&shard| !self.roster().is_removed(shard))
    }

    /// Those that are not leaving either. Only they can have slots.
    pub fn active(&self) -> impl Iterator<Item = ShardId> {
        (0..self.shards()).filter(|&shard| self.is_active(shard))
    }

    /// Whether `shard` is one of those.
    pub fn is_active(&self, shard: ShardId) -> bool {
        shard < self.shards() && !self.roster().is_closed(shard)
    }

    /// The roster after `change`, unless that does not fit this one.
    pub fn roster_after(&self, change: &RosterChange) -> Option<Roster> {
        let mut roster = Roster::clone(self.roster());
        match *change {
            RosterChange::Add(first, ref servers)
                if first == self.shards()
                    && (1..=usize::from(SLOTS.saturating_sub(first))).contains(&servers.len()) =>
            {
                roster.added.extend_from_slice(servers)
            }
            RosterChange::Leave(shard) if self.is_active(shard) => roster.leaving.push(shard),
            RosterChange::Remove(shard) if roster.leaving.contains(&shard) => {
                roster.leaving.retain(|&other| other != shard);
                roster.removed.insert(roster.removed.partition_point(|&other| other < shard), shard);
                if let Some(at) = shard.checked_sub(self.0.founding_shards) {
                    roster.added[usize::from(at)] = Arc::default();
                }
            }
            RosterChange::Evict(ref shards) if !shards.is_empty() => {
                let active = shards.iter().copied().filter(|&shard| self.is_active(shard));
                let mut steps = Vec::from_iter(active.map(RosterChange::Leave));
                if steps.is_empty() {
                    steps.extend(shards.iter().copied().map(RosterChange::Remove));
                }
                for step in steps {
                    roster = self.with_roster(&roster.into()).roster_after(&step)?;
                }
            }
            _ => return None,
        }
        Some(roster)
    }

    /// The map with the later of the two rosters.
    #[must_use]
    pub fn with_roster(&self, roster: &Arc<Roster>) -> Self {
        if roster.version() <= self.roster().version() || roster.added.len() > SLOTS.into() {
            return self.clone();
        }
        Self::new(self.0.founding_shards, roster.clone(), self.0.ranges.clone())
    }

    /// What distinguishes it from the founding map.
    pub fn changes(&self) -> MapChanges {
        MapChanges { roster: self.roster().clone(), moved: self.moved() }
    }

    #[inline]
    fn index_of(&self, slot: u16) -> usize {
        let mut at = usize::from(self.0.groups[usize::from(slot / GROUP_SLOTS)]);
        while self.0.ranges[at].last < slot {
            at += 1;
        }
        at
    }

    /// The range in which `slot` lies.
    #[inline]
    pub fn range_of(&self, slot: u16) -> &SlotRange {
        &self.0.ranges[self.index_of(slot)]
    }

    /// The shard that owns `slot`.
    #[inline]
    pub fn owner(&self, slot: u16) -> ShardId {
        self.range_of(slot).owner
    }

    /// The shard on which a key or a token lives.
    #[inline]
    pub fn shard_of(&self, key: &(impl InSlot + ?Sized)) -> ShardId {
        self.owner(key.slot())
    }

    /// All ranges, in order.
    pub fn ranges(&self) -> &[SlotRange] {
        &self.0.ranges
    }

    /// The ranges that have any of `slots`, in order.
    pub fn ranges_in(&self, slots: RangeInclusive<u16>) -> &[SlotRange] {
        let (first, last) = (self.index_of(*slots.start()), self.index_of(*slots.end()));
        self.0.ranges.get(first..=last).unwrap_or_default()
    }

    /// The longest runs of slots that have one owner each, in order.
    pub fn runs(&self) -> impl Iterator<Item = (RangeInclusive<u16>, ShardId)> {
        let runs = self.0.ranges.chunk_by(|one, next| one.owner == next.owner);
        runs.map(|run| (run[0].first..=run[run.len() - 1].last, run[0].owner))
    }

    /// The runs of slots that `shard` owns, in order.
    pub fn slots(&self, shard: ShardId) -> impl Iterator<Item = RangeInclusive<u16>> {
        self.runs().filter(move |(_, owner)| *owner == shard).map(|(slots, _)| slots)
    }

    /// The longest runs among `slots` whose owners are `wanted`, in order.
    pub fn runs_in(
        &self,
        slots: RangeInclusive<u16>,
        wanted: impl Fn(ShardId) -> bool,
    ) -> Vec<RangeInclusive<u16>> {
        let runs =
            self.ranges_in(slots.clone()).chunk_by(|one, next| wanted(one.owner) == wanted(next.owner));
        let wanted = runs.filter(|run| wanted(run[0].owner));
        wanted
            .map(|run| run[0].first.max(*slots.start())..=run[run.len() - 1].last.min(*slots.end()))
            .collect()
    }

    /// Whether `slots` are any slots at all, and `shard` is a shard.
    pub fn has(&self, slots: &RangeInclusive<u16>, shard: ShardId) -> bool {
        !slots.is_empty() && *slots.end() < SLOTS && shard < self.shards()
    }

    /// The ranges that have ever moved. The founding map [with](Self::with_all) these is this one.
    pub fn moved(&self) -> Vec<SlotRange> {
        self.0.ranges.iter().filter(|range| range.epoch > Timestamp::default()).copied().collect()
    }

    /// The map in which each slot has the owner with the latest epoch, here or in `news`. It is a clone if there is nothing new.
    #[must_use]
    pub fn with_all(&self, news: &[SlotRange]) -> Self {
        let is_new = |news: &&SlotRange| {
            self.has(&news.slots(), news.owner)
                && self.ranges_in(news.slots()).iter().any(|old| old.epoch < news.epoch)
        };
        let news = Vec::from_iter(news.iter().filter(is_new));
        // A map's own ranges are in order, so all of them take one pass.
        news.chunk_by(|one, next| one.last < next.first).fold(self.clone(), |map, news| map.with(news))
    }

    /// The map in which the first active shard has the slots of all that have left, for when nobody knows where those went.
    /// Their epochs rise so little that any real move prevails.
    #[must_use]
    pub fn without_orphans(&self) -> Self {
        let Some(owner) = self.active().next() else { return self.clone() };
        let orphans = self.ranges().iter().filter(|range| !self.is_active(range.owner));
        self.with_all(&Vec::from_iter(orphans.map(|&range| SlotRange {
            owner,
            epoch: Timestamp { counter: range.epoch.counter + 1, shard: owner },
            ..range
        })))
    }

    /// `news` are in order, and do not overlap.
    fn with(&self, mut news: &[&SlotRange]) -> Self {
        let mut ranges = Vec::with_capacity(self.0.ranges.len() + 2 * news.len());
        for &old in &self.0.ranges {
            news = &news[news.partition_point(|new| new.last < old.first)..];
            let mut first = old.first;
            let overlapping = news.iter().map_while(|new| new.within(old.slots()));
            for new in overlapping.filter(|new| new.epoch > old.epoch) {
                ranges.extend((first < new.first).then(|| SlotRange { first, last: new.first - 1, ..old }));
                ranges.push(new);
                first = new.last + 1;
            }
            ranges.extend(old.within(first..=old.last));
        }
        self.with_ranges(ranges)
    }
}

impl fmt::Debug for SlotMap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.runs()).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_founding_map_is_that_of_every_earlier_release() {
        for shards in [1, 3, 8, 60, 333, SLOTS] {
            let map = SlotMap::even(shards);
            let owner = |slot| (u32::from(slot) * u32::from(shards) / u32::from(SLOTS)) as ShardId;
            assert!((0..SLOTS).all(|slot| map.owner(slot) == owner(slot)));
            assert!((0..SLOTS).all(|slot| map.range_of(slot).slots().contains(&slot)));
            assert_eq!(map.runs().map(|(slots, _)| slots.len()).sum::<usize>(), SLOTS.into());
        }
    }

    proptest! {
        #[test]
        fn each_slot_goes_to_its_latest_owner_in_whatever_order_the_news_come(
            moves in prop::collection::vec((0..SLOTS, 0..SLOTS, 0..4_u16), 0..12)
                .prop_map(|moves| (1..).zip(moves).collect::<Vec<_>>()).prop_shuffle()
        ) {
            let news = moves.iter().map(|&(counter, (a, b, owner))| {
                SlotRange { first: a.min(b), last: a.max(b), owner, epoch: Timestamp { counter, shard: 0 } }
            });
            let (news, founding) = (news.collect::<Vec<_>>(), SlotMap::even(4));
            let map = founding.with_all(&news);
            prop_assert_eq!(&founding.with_all(&map.moved()), &map);
            for slot in 0..SLOTS {
                let said = founding.ranges().iter().chain(&news).filter(|range| range.slots().contains(&slot));
                prop_assert_eq!(Some(map.owner(slot)), said.max_by_key(|range| range.epoch).map(|range| range.owner));
            }
            prop_assert_eq!((0..4).flat_map(|shard| map.slots(shard)).flatten().count(), usize::from(SLOTS));
        }
    }
}
