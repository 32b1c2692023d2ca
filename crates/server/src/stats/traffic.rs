//! Counters for the traffic with peers.

use std::collections::BTreeMap;

/// Counts since the start.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerTraffic {
    pub received: BTreeMap<&'static str, u64>,
    pub received_from_other_shards: u64,
    pub frames_sent: u64,
    pub bytes_sent: u64,
    pub dropped: u64,
    pub connections_opened: u64,
    pub connections: usize,
}
