//! What a node remembers of those who read its changes: how far they have come, and when it last asked for a tick.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use skein_changes::UNNAMED;

/// A shard that is read ticks this often even if nobody writes, so that cursors advance and replicas go on recording.
const IDLE_TICK_US: u64 = 300_000;

/// A shard whose clock holds a reader back ticks at most this often.
const TICK_US: u64 = 15_000;

/// A reader without a name is taken to have finished after this silence.
const UNNAMED_FOR_US: u64 = 30_000_000;

const MAX_READERS: usize = 64;

#[derive(Default)]
pub(crate) struct Readers {
    /// Each one's position, as the counter of a timestamp, and when it last asked.
    seen: Mutex<BTreeMap<String, (u64, u64)>>,
    /// When a tick was last asked for, and for which clock.
    ticked: Mutex<(u64, u64)>,
}

impl Readers {
    pub fn note(&self, name: String, position: u64, now_us: u64) {
        let mut seen = self.seen.lock();
        seen.insert(name, (position, now_us));
        if seen.len() > MAX_READERS {
            let oldest_us = seen.values().map(|&(_, at_us)| at_us).min();
            seen.retain(|_, (_, at_us)| Some(*at_us) > oldest_us);
        }
    }

    /// Whether to ask for a tick now, for a reader that has seen a change at `at_least` while this shard's log is at `highest`.
    pub fn needs_tick(&self, at_least: u64, highest: u64, now_us: u64) -> bool {
        let mut ticked = self.ticked.lock();
        let (at_us, clock) = *ticked;
        let is_due = now_us >= at_us + if at_least > highest.max(clock) { TICK_US } else { IDLE_TICK_US };
        if is_due {
            *ticked = (now_us, at_least);
        }
        is_due
    }

    /// How far each is behind, in microseconds. That goes on growing for `keep_us` after it has stopped, or has turned to another replica.
    pub fn lags_us(&self, keep_us: u64, now: skein_protocol::Now) -> Vec<(String, u64)> {
        let mut seen = self.seen.lock();
        seen.retain(|name, (_, at_us)| {
            now.monotonic_us.saturating_sub(*at_us) < if name == UNNAMED { UNNAMED_FOR_US } else { keep_us }
        });
        seen.iter()
            .map(|(name, &(position, _))| (name.clone(), now.wall_us.saturating_sub(position)))
            .collect()
    }
}
