//! How far away the other shards are.
//!
//! The timers follow the [least round trip](super::measurements) to any node, which is usually one of the node's own shard. A request
//! that needs a distant shard takes several round trips to that one, so its deadline must follow those.
//!
//! A distant shard answers too late for those timers, and is suspected. All its replicas are then pinged, since a follower answers soon
//! even if its leader is slow. The first answer gives the distance, and any quicker one from that shard lowers it.
//! That answer may only have met a stall, so another ping goes with the next request.

use skein_data::{PerShard, ShardId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Distances(PerShard<Distance>);

#[derive(Clone, Copy, Debug, Default)]
struct Distance {
    round_trip_us: u64,
    /// When all its replicas were last pinged.
    pinged_us: Option<u64>,
    is_answered: bool,
    /// No ping has been sent since that answer.
    needs_check: bool,
}

impl Distances {
    /// Whether the shard's replicas should be pinged now, which is so once in `period_us`.
    pub fn take_ping(&mut self, shard: ShardId, now_us: u64, period_us: u64) -> bool {
        let known = &mut self.0[usize::from(shard)];
        let is_due = known.pinged_us.is_none_or(|at_us| now_us - at_us > period_us);
        if is_due {
            (known.pinged_us, known.is_answered) = (Some(now_us), false);
        }
        is_due
    }

    pub fn on_pong(&mut self, shard: ShardId, sent_us: u64, now_us: u64) {
        let known = &mut self.0[usize::from(shard)];
        let Some(took_us) = now_us.checked_sub(sent_us) else { return };
        let is_first = known.pinged_us == Some(sent_us) && !std::mem::replace(&mut known.is_answered, true);
        if is_first || took_us < known.round_trip_us {
            known.round_trip_us = took_us;
        }
        known.needs_check |= is_first;
    }

    /// Whether a ping should go with a request that is being sent to the shard.
    #[inline]
    pub fn take_check(&mut self, shard: ShardId) -> bool {
        std::mem::take(&mut self.0[usize::from(shard)].needs_check)
    }

    /// It is 0 for a shard that has always answered in time.
    pub fn round_trip_us(&self, shard: ShardId) -> u64 {
        self.0[usize::from(shard)].round_trip_us
    }
}
