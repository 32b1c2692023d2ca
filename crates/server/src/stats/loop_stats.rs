//! What the event loop publishes about itself.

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
    pub peers: PeerTraffic,
}

impl LoopStats {
    pub fn take(replica: &Replica, shards: u16, peers: PeerTraffic) -> Self {
        let leaders = (0..shards).map(|shard| replica.leader_of(shard).replica).collect();
        Self { status: Some(replica.status()), marks: replica.marks().collect(), leaders, peers }
    }

    pub fn role(&self) -> Role {
        self.status.as_ref().map_or(Role::Recovering, |status| status.role)
    }
}
