//! Counters for the traffic with peers and with clients.

use std::collections::BTreeMap;

use super::latency::LatencyHistogram;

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

/// Counts since the start.
#[derive(Clone, Debug, Default)]
pub(crate) struct ClientTraffic {
    pub connections_opened: u64,
    pub connections: usize,
    pub answered: u64,
    pub refused: u64,
    /// Runs of scripts that had to be repeated, to fetch keys or after a conflict.
    pub stale_scripts: u64,
    /// Connections that did not log in, stopped reading, or held too much.
    pub dropped: u64,
    pub latency: LatencyHistogram,
}

impl std::iter::Sum for ClientTraffic {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            connections_opened: sum.connections_opened + more.connections_opened,
            connections: sum.connections + more.connections,
            answered: sum.answered + more.answered,
            refused: sum.refused + more.refused,
            stale_scripts: sum.stale_scripts + more.stale_scripts,
            dropped: sum.dropped + more.dropped,
            latency: [sum.latency, more.latency].into_iter().sum(),
        })
    }
}
