//! What the event loop publishes about itself.

use std::sync::Arc;

use skein_data::{ShardState, SlotMap};
use skein_protocol::{Mark, Replica, Role, Status};

use super::traffic::PeerTraffic;

/// A copy of the event loop's numbers, so that reading them never waits for it.
#[derive(Clone, Debug, Default)]
pub(crate) struct LoopStats {
    /// `None` until the loop has turned once.
    pub status: Option<Status>,
    pub marks: Vec<(Mark, u64)>,
    /// The replica that is believed to lead each shard.
    pub leaders: Vec<u8>,
    pub slots: Option<SlotMap>,
    pub shard_state: Arc<ShardState>,
    /// The shard's time.
    pub time_ms: u64,
    pub peers: PeerTraffic,
}

impl LoopStats {
    pub fn take(replica: &Replica, peers: PeerTraffic) -> Self {
        let leaders =
            (0..replica.slot_map().shards()).map(|shard| replica.leader_of(shard).replica).collect();
        Self {
            status: Some(replica.status()),
            marks: replica.marks().collect(),
            leaders,
            slots: Some(replica.slot_map().clone()),
            shard_state: replica.shard_state().clone(),
            time_ms: replica.time().map_or(0, |(_, reading)| reading.time_us / 1_000),
            peers,
        }
    }

    pub fn role(&self) -> Role {
        self.status.as_ref().map_or(Role::Recovering, |status| status.role)
    }
}
