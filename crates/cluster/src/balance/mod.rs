//! Which slots should move where, so that every shard has about the same data and the same load. There is no I/O here.
//!
//! Both are measured in **shares**, of which an average shard has one. A plan is made of greedy steps, each of which moves neighbouring
//! slots from a shard above the mean to one below it, and must lower the sum of the shares' squares.

mod relief;
mod steps;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use skein_data::ShardId;

pub use self::relief::{Disk, Disks, Relief};
use self::steps::{DATA, LOAD, Planner, Shares};

/// Nothing moves while every shard is within this much of the mean.
const TOLERANCE: f64 = 0.1;

/// Each slot counts as this much more, so that a cluster with hardly any data gets even numbers of slots.
const SLOT_BYTES: u64 = 64;

/// The load counts only if an average shard has this many samples.
const LEAST_SAMPLES: f64 = 100.0;

/// What has been measured of one slot.
#[derive(Clone, Debug, Default)]
pub struct SlotUsage {
    /// Its shard.
    pub owner: ShardId,
    /// The size of its rows.
    pub bytes: u64,
    /// How often requests use its keys.
    pub keys_per_s: f64,
    /// How many samples that rests on.
    pub samples: u32,
    /// Its most used tag.
    pub tag: Option<String>,
}

/// What has been measured of a cluster.
#[derive(Clone, Debug)]
pub struct Usage {
    /// Every slot, in order.
    pub slots: Vec<SlotUsage>,
    /// The shards that can take slots, in order. Every owner is one.
    pub shards: Vec<ShardId>,
}

/// One move of a plan.
#[derive(Clone, Debug, PartialEq)]
pub struct Transfer {
    /// What moves.
    pub slots: RangeInclusive<u16>,
    /// The source.
    pub from: ShardId,
    /// The target.
    pub to: ShardId,
    /// The slots' size.
    pub bytes: u64,
    /// Their load.
    pub keys_per_s: f64,
}

impl Usage {
    /// The moves that even the shards out. There are none if they are even enough, or if no move would help.
    pub fn rebalance(&self) -> Vec<Transfer> {
        let (mut planner, noise) = self.planner();
        let is_even = |shares: &Shares| {
            (shares[DATA] - 1.0).abs() <= TOLERANCE && shares[LOAD] <= 1.0 + TOLERANCE + noise
        };
        if !planner.totals.iter().all(is_even) {
            planner.even_out(noise);
        }
        self.transfers(&planner)
    }

    /// The moves that leave `shard` without slots. There must be another shard.
    pub fn drain(&self, shard: ShardId) -> Vec<Transfer> {
        let (mut planner, _) = self.planner();
        self.shards.binary_search(&shard).into_iter().for_each(|rank| planner.drain(rank));
        self.transfers(&planner)
    }

    /// The slots that each have more load than an average shard, with their part of all the load. No move can even those out.
    pub fn hot_spots(&self) -> Vec<(u16, f64)> {
        let total: f64 = self.slots.iter().map(|slot| slot.keys_per_s).sum();
        let parts = (0..).zip(&self.slots).filter(|(_, it)| f64::from(it.samples) >= LEAST_SAMPLES / 4.0);
        let parts = parts.map(|(slot, usage)| (slot, usage.keys_per_s / total));
        parts.filter(|(_, part)| part * self.shards.len() as f64 > 1.0 + TOLERANCE).collect()
    }

    /// The usage after these moves.
    #[must_use]
    pub fn after(&self, transfers: &[Transfer]) -> Self {
        let mut after = self.clone();
        for Transfer { slots, to, .. } in transfers {
            slots.clone().for_each(|slot| after.slots[usize::from(slot)].owner = *to);
        }
        after
    }

    /// A shard's slots, bytes and keys a second.
    pub fn of(&self, shard: ShardId) -> (usize, u64, f64) {
        let own = self.slots.iter().filter(|slot| slot.owner == shard);
        own.fold((0, 0, 0.0), |(slots, bytes, load), it| (slots + 1, bytes + it.bytes, load + it.keys_per_s))
    }

    /// Also returns by how many shares a shard's measured load may be off.
    fn planner(&self) -> (Planner, f64) {
        let shards = self.shards.len() as f64;
        let mean_bytes = self.slots.iter().map(|slot| slot.bytes + SLOT_BYTES).sum::<u64>() as f64 / shards;
        let loads = self.smoothed_loads();
        let mean_load = mean_load(loads.clone(), shards);
        let samples_per_load = self.slots.iter().map(|slot| f64::from(slot.samples)).sum::<f64>()
            / loads.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        let samples = mean_load * samples_per_load;
        let (per_load, noise) =
            if samples < LEAST_SAMPLES { (0.0, 0.0) } else { (1.0 / mean_load, 3.0 / samples.sqrt()) };
        let slots = self.slots.iter().zip(loads).map(|(slot, load)| {
            let rank = self.shards.binary_search(&slot.owner).unwrap_or_default();
            (rank, [(slot.bytes + SLOT_BYTES) as f64 / mean_bytes, load.min(mean_load) * per_load])
        });
        (Planner::new(slots, self.shards.len(), mean_bytes), noise)
    }

    /// A slot that does not stand out from its shard's others gets their mean. Otherwise a plan would chase the chance of the sampling.
    fn smoothed_loads(&self) -> Vec<f64> {
        let mut loads = Vec::from_iter(self.slots.iter().map(|slot| slot.keys_per_s));
        for &shard in &self.shards {
            let mut own = Vec::from_iter((0..loads.len()).filter(|&slot| self.slots[slot].owner == shard));
            own.sort_by_key(|&slot| self.slots[slot].samples);
            let usual =
                own.get(own.len() / 2).map_or(0.0, |&median| f64::from(self.slots[median].samples)) + 1.0;
            own.retain(|&slot| f64::from(self.slots[slot].samples) < usual + 6.0 * usual.sqrt());
            let mean = own.iter().map(|&slot| loads[slot]).sum::<f64>() / own.len() as f64;
            own.into_iter().for_each(|slot| loads[slot] = mean);
        }
        loads
    }

    fn transfers(&self, planner: &Planner) -> Vec<Transfer> {
        let mut transfers = Vec::<Transfer>::new();
        for (slot, (usage, &rank)) in (0..).zip(self.slots.iter().zip(&planner.owners)) {
            let (SlotUsage { owner: from, bytes, keys_per_s, .. }, to) = (usage.clone(), self.shards[rank]);
            match transfers.last_mut() {
                _ if from == to => {}
                Some(last) if (last.from, last.to, last.slots.end() + 1) == (from, to, slot) => {
                    last.slots = *last.slots.start()..=slot;
                    last.bytes += bytes;
                    last.keys_per_s += keys_per_s;
                }
                _ => transfers.push(Transfer { slots: slot..=slot, from, to, bytes, keys_per_s }),
            }
        }
        transfers
    }
}

/// The load of an average shard, if each hot spot has a shard to itself.
fn mean_load(mut loads: Vec<f64>, mut shards: f64) -> f64 {
    loads.sort_by(f64::total_cmp);
    loop {
        let mean = loads.iter().sum::<f64>() / shards;
        if loads.pop_if(|hottest| *hottest > mean && shards > 1.0).is_none() {
            return mean;
        }
        shards -= 1.0;
    }
}
