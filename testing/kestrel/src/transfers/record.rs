//! What the clients saw. All times are from one clock.

use super::traffic::Operation;
use super::workload::MAX_WIDTH;
use crate::clock::Micros;
use crate::record::{Findings, NEVER};

/// A node, by its position in the config.
pub(super) type Node = u16;

#[derive(Debug, Default)]
pub(super) struct Record {
    pub requests: Vec<Request>,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub failed_exchanges: Vec<FailedExchange>,
    /// For each second, the most processor time that any one driver used in it.
    pub busiest_driver_us: Vec<Micros>,
    pub drivers: usize,
    /// Connections that could not be opened for lack of file descriptors or ports.
    pub exhausted: u64,
    pub findings: Findings,
}

/// One request, from its arrival to its end, through all resends.
#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub operation: Operation,
    /// Where it was sent first, or would have been if it had got a connection.
    pub node: Node,
    pub was_sent: bool,
    pub due_us: Micros,
    /// When the generator got round to it.
    pub started_us: Micros,
    pub ended_us: Micros,
    pub end: End,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    Committed,
    Declined,
    Read,
    /// An optimistic transfer met a conflict in each of its rounds.
    Conflict,
    /// The client's retry timeout passed, or the run ended.
    GivenUp,
    /// The clients' backlog was full.
    Shed,
}

impl Request {
    pub fn is_answered(&self) -> bool {
        !matches!(self.end, End::GivenUp | End::Shed)
    }

    pub fn wait_us(&self) -> Micros {
        if self.is_answered() { self.ended_us.saturating_sub(self.due_us) } else { NEVER }
    }
}

/// One token, through all the copies that were sent with it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Write {
    pub operation: Operation,
    pub token: u64,
    /// The token's `SENT`, which every copy and every `OUTCOME` carries.
    pub sent_unix_ms: u64,
    /// When the read that it rests on was sent, if it is optimistic.
    pub read_us: Micros,
    /// When the first copy was sent.
    pub sent_us: Micros,
    /// When the first copy was refused, if it was.
    pub refused_us: Micros,
    /// When the client learned the outcome, if it did.
    pub answered_us: Micros,
    /// Some copy got no reply.
    pub has_lost_copy: bool,
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Committed,
    /// The payer at this position was short.
    Declined(u8),
    Conflict,
    /// Every copy was refused, or `OUTCOME` said that it had not committed.
    NotApplied,
    Unknown,
}

/// One `MGET` that was answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct Read {
    pub operation: Operation,
    pub balances: [i64; MAX_WIDTH],
    pub sent_us: Micros,
    pub answered_us: Micros,
}

/// One exchange with a node that brought no answer, or none within the bound.
#[derive(Clone, Copy, Debug)]
pub(super) struct FailedExchange {
    pub sent_us: Micros,
    pub ended_us: Micros,
    pub node: Node,
    pub is_resend: bool,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    /// The answer came, but late.
    Slow,
    /// `REFUSED`.
    Refused,
    /// The client's timeout passed.
    Silence,
    /// The connection closed after the request was sent.
    Broken,
    /// No connection could be opened, so nothing was sent.
    Unreachable,
}

impl Record {
    pub fn merge(records: Vec<Self>) -> Self {
        let mut all = Self { drivers: records.len(), ..Self::default() };
        for record in records {
            all.requests.extend(record.requests);
            all.writes.extend(record.writes);
            all.reads.extend(record.reads);
            all.failed_exchanges.extend(record.failed_exchanges);
            all.exhausted += record.exhausted;
            all.findings.absorb(record.findings);
            all.busiest_driver_us.resize(all.busiest_driver_us.len().max(record.busiest_driver_us.len()), 0);
            for (most_us, used_us) in all.busiest_driver_us.iter_mut().zip(record.busiest_driver_us) {
                *most_us = used_us.max(*most_us);
            }
        }
        all
    }
}
