//! When a healer moves slots by itself, and which. There is no I/O or clock here.
//!
//! Unlike a [rebalancing](Usage::rebalance) it evens nothing out for its own sake. It only relieves a shard that stays hot, or whose disks
//! fill, and it moves as little as that takes. See `journal/balancing-unattended.md`.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use skein_data::ShardId;

use super::{LEAST_SAMPLES, TOLERANCE, Transfer, Usage};

/// A shard is hot from this many times the mean load, and from so many keys a second.
const HOT: f64 = 1.5;
const LEAST_PER_S: f64 = 500.0;

/// A plan must take this part off the load of the busiest shard that it touches, or half of it off a full shard's data.
const LEAST_GAIN: f64 = 0.2;

/// A slot that has moved, at anybody's order, stays for this long.
const PINNED_FOR: Duration = Duration::from_secs(600);

/// A shard is filling if its store will soon have this part of the space that it can get.
const FULL: f64 = 0.75;

/// Soon is this long, and the time that it takes to copy half of the store.
const REACTION_S: f64 = 30.0;

/// A store's growth is measured over this long.
const GROWTH_SPAN: Duration = Duration::from_secs(10);

/// The disk of a shard's replica.
#[derive(Clone, Copy, Debug)]
pub struct Disk {
    /// The size of the store.
    pub store_bytes: f64,
    /// What is left.
    pub free_bytes: f64,
}

impl Disk {
    /// What it can take before it counts as filling.
    fn room_bytes(self) -> f64 {
        FULL * (self.store_bytes + self.free_bytes) - self.store_bytes
    }
}

/// The shards that may give and take slots, each with its fullest disk.
pub type Disks = BTreeMap<ShardId, Disk>;

/// What a healer remembers from one look at the cluster to the next.
pub struct Relief {
    after: Duration,
    bytes_per_s: f64,
    now: Duration,
    /// Each slot's owner, and until when it stays there.
    slots: Vec<(ShardId, Duration)>,
    has_map_changed: bool,
    hot_since: BTreeMap<ShardId, Duration>,
    sizes: VecDeque<(Duration, Disks)>,
}

impl Relief {
    /// A shard must have been hot for `after`. A move copies `bytes_per_s`.
    pub fn new(after: Duration, bytes_per_s: u64) -> Self {
        let (now, slots, has_map_changed, hot_since, sizes) = Default::default();
        Self { after, bytes_per_s: bytes_per_s as f64, now, slots, has_map_changed, hot_since, sizes }
    }

    /// Takes in a look at the time `now`. It needs no sizes of slots.
    pub fn observe(&mut self, now: Duration, usage: &Usage, disks: Disks) {
        (self.now, self.has_map_changed) = (now, false);
        if self.slots.is_empty() {
            self.slots = usage.slots.iter().map(|slot| (slot.owner, Duration::ZERO)).collect();
        }
        for (known, slot) in
            self.slots.iter_mut().zip(&usage.slots).filter(|(known, slot)| known.0 != slot.owner)
        {
            (*known, self.has_map_changed) = ((slot.owner, now + PINNED_FOR), true);
        }
        // Another command may be halfway through its plan.
        let before = std::mem::take(&mut self.hot_since).into_iter().filter(|_| !self.has_map_changed);
        let before = BTreeMap::from_iter(before);
        self.hot_since =
            hot_shards(usage).map(|shard| (shard, before.get(&shard).copied().unwrap_or(now))).collect();
        while self.sizes.get(1).is_some_and(|(at, _)| now - *at >= GROWTH_SPAN) {
            self.sizes.pop_front();
        }
        self.sizes.push_back((now, disks));
    }

    /// The shards that have been hot for long enough.
    pub fn hot(&self) -> impl Iterator<Item = ShardId> {
        self.hot_since.iter().filter(|(_, since)| self.now - **since >= self.after).map(|(&shard, _)| shard)
    }

    /// The shards whose disks seem to fill. Only the sizes of their slots tell how much of that is dead rows.
    pub fn filling(&self) -> impl Iterator<Item = ShardId> {
        let disks =
            self.disks().filter(|&(shard, disk)| !self.has_map_changed && self.is_filling(shard, disk));
        disks.map(|(shard, _)| shard)
    }

    fn disks(&self) -> impl Iterator<Item = (ShardId, Disk)> {
        self.sizes.back().into_iter().flat_map(|(_, disks)| disks).map(|(&shard, &disk)| (shard, disk))
    }

    fn is_filling(&self, shard: ShardId, disk: Disk) -> bool {
        let mut sizes =
            self.sizes.iter().filter_map(|(at, disks)| Some((*at, disks.get(&shard)?.store_bytes)));
        let growth_per_s =
            sizes.next().zip(sizes.next_back()).map_or(0.0, |((began, first), (ended, last))| {
                (last - first).max(0.0) / (ended - began).max(GROWTH_SPAN).as_secs_f64()
            });
        growth_per_s * (REACTION_S + disk.store_bytes / 2.0 / self.bytes_per_s) > disk.room_bytes()
    }

    fn movable(&self, usage: &Usage, shard: ShardId) -> Vec<usize> {
        let is_movable = |&slot: &usize| usage.slots[slot].owner == shard && self.slots[slot].1 <= self.now;
        (0..usage.slots.len()).rev().filter(is_movable).collect()
    }

    /// The moves that relieve a hot shard, the hottest slots first. There are none unless they gain enough.
    pub fn cool(&self, shard: ShardId, usage: &Usage) -> Vec<Transfer> {
        let per_s = usage.smoothed_loads();
        let mean = per_s.iter().sum::<f64>() / usage.shards.len() as f64;
        let (mut loads, mut rooms) =
            (usage.loads(), BTreeMap::from_iter(self.disks().map(|(id, it)| (id, it.room_bytes()))));
        let (Some(before), Some(_)) = (loads.remove(&shard), rooms.remove(&shard)) else { return Vec::new() };
        let mut slots = self.movable(usage, shard);
        slots.sort_by(|&a, &b| per_s[b].total_cmp(&per_s[a]));
        let (mut left, mut given, mut busiest) = (before, Vec::<(usize, ShardId)>::new(), 0f64);
        for slot in slots.into_iter().take_while(|&slot| per_s[slot] > 0.0) {
            let (load, bytes) = (per_s[slot], usage.slots[slot].bytes as f64);
            let fits = |to: &ShardId| rooms[to] >= bytes && loads[to] + load <= (1.0 - TOLERANCE) * left;
            // Neighbours stay together while they can, since every range makes the map larger.
            let last = given
                .last()
                .filter(|&&(last, to)| last == slot + 1 && loads[&to] + load <= mean)
                .map(|it| it.1);
            let idlest = || rooms.keys().copied().filter(fits).min_by(|a, b| loads[a].total_cmp(&loads[b]));
            let Some(to) = last.filter(fits).or_else(idlest) else { continue };
            loads.entry(to).and_modify(|it| *it += load);
            rooms.entry(to).and_modify(|it| *it -= bytes);
            (left, busiest) = (left - load, busiest.max(loads[&to]));
            given.push((slot, to));
            if left <= (1.0 + TOLERANCE) * mean {
                break;
            }
        }
        if left.max(busiest) <= (1.0 - LEAST_GAIN) * before { usage.in_ranges(&given) } else { Vec::new() }
    }

    /// The moves that relieve a filling shard. They leave the emptiest other shard with no less free space than this one, so there are
    /// none if the two share a disk.
    pub fn make_room(&self, shard: ShardId, usage: &Usage) -> Vec<Transfer> {
        let (mut disks, rows_bytes) = (Disks::from_iter(self.disks()), usage.of(shard).1 as f64);
        let Some(disk) = disks.remove(&shard) else { return Vec::new() };
        let live_bytes = rows_bytes.min(disk.store_bytes);
        let live =
            Disk { store_bytes: live_bytes, free_bytes: disk.free_bytes + disk.store_bytes - live_bytes };
        let emptiest = disks.into_iter().max_by(|a, b| a.1.free_bytes.total_cmp(&b.1.free_bytes));
        let Some((to, other)) = emptiest.filter(|_| self.is_filling(shard, live)) else { return Vec::new() };
        let wanted_bytes =
            ((other.free_bytes - live.free_bytes).min(live_bytes) / 2.0).min(other.room_bytes());
        let (mut moved_bytes, mut given) = (0.0, Vec::new());
        for slot in self.movable(usage, shard) {
            // A slot's size is that before its compression.
            let bytes = usage.slots[slot].bytes as f64 * live_bytes / rows_bytes.max(1.0);
            if moved_bytes + bytes <= wanted_bytes {
                moved_bytes += bytes;
                given.push((slot, to));
            }
            if moved_bytes >= (1.0 - TOLERANCE) * wanted_bytes {
                break;
            }
        }
        if moved_bytes > LEAST_GAIN / 2.0 * live_bytes { usage.in_ranges(&given) } else { Vec::new() }
    }
}

fn hot_shards(usage: &Usage) -> impl Iterator<Item = ShardId> {
    let loads = usage.loads();
    let least = LEAST_PER_S.max(HOT * loads.values().sum::<f64>() / loads.len() as f64);
    let samples =
        |shard| usage.slots.iter().filter(move |it| it.owner == shard).map(|it| f64::from(it.samples));
    let hot = loads.into_iter().filter(move |&(_, load)| load >= least).map(|(shard, _)| shard);
    hot.filter(move |&shard| samples(shard).sum::<f64>() >= LEAST_SAMPLES)
}

impl Usage {
    fn loads(&self) -> BTreeMap<ShardId, f64> {
        let mut loads = BTreeMap::from_iter(self.shards.iter().map(|&shard| (shard, 0.0)));
        self.slots
            .iter()
            .for_each(|slot| _ = loads.entry(slot.owner).and_modify(|it| *it += slot.keys_per_s));
        loads
    }

    /// Joins slots that are given one after another, from the last down, to one shard.
    fn in_ranges(&self, given: &[(usize, ShardId)]) -> Vec<Transfer> {
        let range = |run: &[(usize, ShardId)]| {
            let ((last, to), first) = (run[0], run[run.len() - 1].0);
            let slots = &self.slots[first..=last];
            let (bytes, keys_per_s) =
                (slots.iter().map(|it| it.bytes).sum(), slots.iter().map(|it| it.keys_per_s).sum());
            Transfer { slots: first as u16..=last as u16, from: slots[0].owner, to, bytes, keys_per_s }
        };
        given.chunk_by(|a, b| a.0 == b.0 + 1 && a.1 == b.1).map(range).collect()
    }
}
