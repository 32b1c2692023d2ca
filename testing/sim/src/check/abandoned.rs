//! A client may abandon its connection at any time, and go on through another node. So a write without a token must not
//! overwrite one that was taken up long after it.
//!
//! This is checked for all small writes, whatever the shards' wall clocks say.

use skein_data::{Claim, Key, Map, ShardId};
use skein_protocol::{Delivery, Prepared, Settings, Ticket};

use super::{CheckResult, Invariant, ensure};

/// A larger request gets time for its transfer.
const SMALL_BYTES: usize = 4 << 10;

pub(crate) struct Abandoned {
    /// The time limit, with the longest round trips that a node can measure.
    patience_us: u64,
    /// When each request was taken up, and whether it is checked.
    requests: Map<Ticket, (u64, bool)>,
    /// Of the delivered writes of each key, the one that was taken up last.
    latest: Map<(ShardId, Key), (u64, Ticket)>,
}

impl Abandoned {
    pub fn new(settings: &Settings) -> Self {
        let (requests, latest) = Default::default();
        Self { patience_us: settings.timing.refuse_us * 5 / 2, requests, latest }
    }

    pub fn on_taken_up(&mut self, ticket: Ticket, request: &Prepared, now_us: u64) {
        let is_small = request.size_bytes() <= SMALL_BYTES;
        self.requests.insert(ticket, (now_us, is_small && request.writes_without_token()));
    }

    pub fn on_delivery(&mut self, shard: ShardId, delivery: &Delivery, ticket: Ticket) -> CheckResult {
        let ((taken_up_us, is_checked), part) = (self.requests[&ticket], delivery.proposed.part.unpack());
        for (key, _) in part.claims().into_iter().filter(|(_, claim)| matches!(claim, Claim::Write)) {
            let latest = self.latest.entry((shard, key.clone())).or_default();
            let (later_us, other) = (latest.0.saturating_sub(taken_up_us), latest.1);
            ensure!(
                !is_checked || later_us <= self.patience_us,
                Invariant::AbandonedWrites,
                "#{ticket} writes {key:?} after #{other}, which was taken up {later_us} us later"
            );
            *latest = (taken_up_us, ticket).max(*latest);
        }
        Ok(())
    }
}
