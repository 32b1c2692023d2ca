//! Counting a shard's time on while all its machines are down.
//!
//! While any of its keys has a deadline, a leader leaves its [time](super::shard_clock) with a few nodes of other shards, its **keepers**. They
//! count on by their monotonic clocks, a little too slowly, so what they keep stays a lower bound. A candidate that has seen no leader since
//! it started or slept asks them before it leads. It must not ask later: once a deadline has been set or a token's age been sampled
//! by the count that stood still, a leap would end those early.

use std::collections::BTreeMap;

use skein_data::{ShardId, SlotMap};

use crate::{Ballot, NodeId, OriginTag, TimeReading};

const KEEPERS: usize = 5;

/// A kept time falls behind by a thousandth of its age, and is lost if its keeper restarts.
const RENEW_US: u64 = 10_000_000;

/// Every `now_us` here is on the host's monotonic clock.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bridge {
    /// Other shards' times, and when each came.
    kept: BTreeMap<ShardId, (OriginTag, TimeReading, u64)>,
    /// Under which ballot this replica last left its own shard's time, and when.
    left: Option<(Ballot, u64)>,
    /// The keepers that have yet to answer it as a candidate.
    pub awaited: Vec<NodeId>,
}

/// Those of a shard, spread over the other shards and over the replicas, since neighbours may share its machines.
pub(crate) fn keepers(shard: ShardId, slots: &SlotMap, replicas: u8) -> Vec<NodeId> {
    let (earlier, later): (Vec<_>, Vec<_>) =
        slots.active().filter(|&it| it != shard).partition(|&it| it < shard);
    let others = [later, earlier].concat();
    let keeper = |at: usize| {
        Some(NodeId { shard: *others.get(at * others.len() / KEEPERS)?, replica: at as u8 % replicas })
    };
    let mut keepers = Vec::from_iter((0..KEEPERS).filter_map(keeper));
    keepers.sort_unstable();
    keepers.dedup();
    keepers
}

impl Bridge {
    /// Whether the leader of `ballot` should leave its time now.
    pub fn take_renewal(&mut self, ballot: Ballot, now_us: u64) -> bool {
        let is_due = self.left.is_none_or(|(left, at_us)| left != ballot || now_us - at_us >= RENEW_US);
        if is_due {
            self.left = Some((ballot, now_us));
        }
        is_due
    }

    pub fn keep(&mut self, shard: ShardId, origin: OriginTag, reading: TimeReading, now_us: u64) {
        self.kept.insert(shard, (origin, reading, now_us));
    }

    pub fn kept(&self, shard: ShardId, now_us: u64) -> Option<(OriginTag, TimeReading)> {
        self.kept.get(&shard).map(|&(origin, reading, at_us)| (origin, reading.after(now_us - at_us)))
    }
}
