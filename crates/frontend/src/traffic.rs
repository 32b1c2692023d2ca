//! Counters for the traffic with clients.

use skein_monitoring::latency::LatencyHistogram;

/// Counts since the start.
#[derive(Clone, Debug, Default)]
pub struct ClientTraffic {
    /// Connections that a frontend has taken.
    pub connections_opened: u64,
    /// Those that are open now.
    pub connections: usize,
    /// Those that wait in a blocking command.
    pub blocked: usize,
    /// Commands that have been read.
    pub commands: u64,
    /// Their size.
    pub input_bytes: u64,
    /// That of the replies.
    pub output_bytes: u64,
    /// Transactions that got an answer.
    pub answered: u64,
    /// Those that got `REFUSED`.
    pub refused: u64,
    /// Runs of scripts that had to be repeated, to fetch keys or after a conflict.
    pub stale_scripts: u64,
    /// Connections that did not log in, stopped reading, or held too much.
    pub dropped: u64,
    /// How often a connection was served from the queue for busy ones.
    pub busy_turns: u64,
    /// How long both kinds took.
    pub latency: LatencyHistogram,
}

impl std::iter::Sum for ClientTraffic {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            connections_opened: sum.connections_opened + more.connections_opened,
            connections: sum.connections + more.connections,
            blocked: sum.blocked + more.blocked,
            commands: sum.commands + more.commands,
            input_bytes: sum.input_bytes + more.input_bytes,
            output_bytes: sum.output_bytes + more.output_bytes,
            answered: sum.answered + more.answered,
            refused: sum.refused + more.refused,
            stale_scripts: sum.stale_scripts + more.stale_scripts,
            dropped: sum.dropped + more.dropped,
            busy_turns: sum.busy_turns + more.busy_turns,
            latency: [sum.latency, more.latency].into_iter().sum(),
        })
    }
}
