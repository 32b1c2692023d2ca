//! An operator's statement that this process did not start from a copy of its disk, and that no copy of that has run.
//!
//! It is about one start of the process, so it is kept only in memory. Its second half can become false later: while this
//! process is cut off, a clone may recover and ack commits. So the statement lasts only while the process would hear of that.
//!
//! A clone needs a peer from every majority. If a majority knew this process's [epoch](super::epochs) at the time of the statement, and
//! those peers have not restarted, the clone must take a higher one. This process then hears of that before it can count a majority.
//! And if one of those peers has restarted, it hears of that instead.

use super::Group;
use crate::context::Context;
use crate::{MAX_REPLICAS, NodeId};

/// The statement is taken to be true for this many `quorum_us`, so that it can be made to processes that have just started.
const GRACE_QUORUMS: u64 = 5;

/// Its times are on the host's monotonic clock, which counts pauses.
#[derive(Clone, Debug, Default)]
pub(super) struct Confirmation {
    /// The statement, if one was made, is true until then.
    true_until_us: Option<u64>,
    /// When each peer's present process first answered this one's recovery.
    answered_us: [Option<u64>; MAX_REPLICAS],
}

impl Confirmation {
    pub fn on_answer(&mut self, from: NodeId, cx: &Context) {
        if from != cx.me {
            self.answered_us[usize::from(from.replica)].get_or_insert(cx.monotonic_us);
        }
    }

    /// A later process of `peer` need not know this one's epoch.
    pub fn on_later_process(&mut self, peer: NodeId) {
        self.answered_us[usize::from(peer.replica)] = None;
    }
}

impl Group {
    pub fn confirm_not_restored(&mut self, cx: &Context) {
        self.confirmation.true_until_us = Some(cx.monotonic_us + GRACE_QUORUMS * cx.timing.quorum_us);
    }

    /// Whether the statement was made, and still counts.
    pub fn is_confirmed(&self, cx: &Context) -> bool {
        let Confirmation { true_until_us: Some(until_us), answered_us } = self.confirmation else {
            return false;
        };
        let witnesses = answered_us.into_iter().flatten().filter(|&at_us| at_us <= until_us).count();
        cx.monotonic_us <= until_us || 1 + witnesses >= cx.settings.majority()
    }
}
