//! Guessing the time at which a run will hold its locks.
//!
//! A run that is shown a time to live commits only while that is true, which for a `PTTL` is a millisecond. So it counts from a
//! time in the near future, and a leader that has the locks sooner waits for that. A wrong guess only makes the run stale.

use std::collections::BTreeMap;

use skein_data::script::Snapshot;
use skein_data::{Key, ShardId, SlotMap};

/// The most that is added to a measured delay, and the most that a fetch counts for. A leader waits longer than both together.
const MAX_MARGIN_MS: u64 = 20;

/// This many runs that are wrong only about the time count as no conflict.
const FREE_MISSES: u32 = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Forecast {
    /// When the last run ended, on the monotonic clock.
    pub sent_us: u64,
    /// How long it took.
    pub run_us: u64,
    /// The times in the last answer, each with a key of its shard, until the next run takes them in.
    unread: Vec<(Key, u64)>,
    /// The last run was stale only for its times.
    was_mistimed: bool,
    /// How many runs were.
    misses: u32,
    shards: BTreeMap<ShardId, Reading>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Reading {
    /// The shard's time in its last answer, and when that was taken in.
    time_ms: u64,
    read_us: u64,
    /// How long that attempt took.
    took_ms: u64,
    /// How much later than [`Reading::at`] the end of its run an attempt holds its locks.
    delay_ms: u64,
}

impl Reading {
    fn at(&self, us: u64) -> u64 {
        self.time_ms + us.saturating_sub(self.read_us) / 1_000
    }
}

impl Forecast {
    pub fn on_run(&mut self, began_us: u64, ended_us: u64) {
        (self.sent_us, self.run_us) = (ended_us, ended_us.saturating_sub(began_us));
    }

    pub fn on_stale(&mut self, snapshots: &[Snapshot]) {
        let time = |it: &Snapshot| Some((it.records.first()?.0.clone(), it.time.now_ms));
        self.unread = snapshots.iter().filter_map(time).collect();
        self.was_mistimed = snapshots.iter().all(|snapshot| snapshot.is_mistimed);
        self.misses += u32::from(self.was_mistimed);
    }

    /// Whether the last run was stale only for its times, and few have been.
    pub fn is_still_learning(&self) -> bool {
        self.was_mistimed && self.misses <= FREE_MISSES
    }

    /// Takes in the last answer. The delay of a run that lost a conflict is ignored. It has waited for the winner, so each
    /// winner would wait longer than the last.
    pub fn update(&mut self, slots: &SlotMap, read_us: u64) {
        if self.unread.is_empty() {
            return;
        }
        let took_ms = read_us.saturating_sub(self.sent_us).div_ceil(1_000);
        for (key, time_ms) in std::mem::take(&mut self.unread) {
            let shard = slots.shard_of(&key);
            let delay_ms = self.shards.get(&shard).map_or(took_ms.min(MAX_MARGIN_MS), |old| old.delay_ms);
            self.shards.insert(shard, Reading { time_ms, read_us, took_ms, delay_ms });
        }
        // A shard that was not stale may have been guessed as badly, since a `TTL` is right for a second.
        if self.was_mistimed {
            self.shards.values_mut().for_each(|reading| reading.delay_ms = reading.took_ms);
        }
    }

    /// The time that each known shard will give a run which begins now, and takes as long as the last.
    pub fn times_ms(&self, now_us: u64) -> BTreeMap<ShardId, u64> {
        let time_ms = |it: &Reading| {
            let margin_ms = (it.delay_ms + self.run_us / 1_000).div_ceil(2).min(MAX_MARGIN_MS);
            it.at(now_us + self.run_us) + it.delay_ms + margin_ms
        };
        self.shards.iter().map(|(&shard, reading)| (shard, time_ms(reading))).collect()
    }
}
