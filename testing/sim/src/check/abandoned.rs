//! A client may abandon its connection at any time, and go on through another node. So a write without a token must not
//! overwrite one that was taken up long after it.
//!
//! This is checked for all small writes, whatever the shards' wall clocks and distances are.

use skein_data::{Claim, Key, Map, ShardId, WriteDeadline};
use skein_protocol::{Delivery, Prepared, Settings, Ticket};

use super::{CheckResult, Invariant, ensure};

/// A larger request gets time for its transfer.
const SMALL_BYTES: usize = 4 << 10;

/// The figure in the manual.
const PROMISED_US: u64 = 2_000_000;

pub(crate) struct Abandoned {
    /// What is promised. If the cluster's timers are much shorter than usual, so is its run, and this shrinks with them.
    patience_us: u64,
    /// When each request was taken up, and whether it is checked.
    requests: Map<Ticket, (u64, bool)>,
    /// Of the delivered writes of each key, the one that was taken up last.
    latest: Map<(ShardId, Key), (u64, Ticket)>,
}

impl Abandoned {
    pub fn new(settings: &Settings) -> Self {
        let (requests, latest) = Default::default();
        Self { patience_us: PROMISED_US.min(settings.timing.refuse_us * 20 / 7), requests, latest }
    }

    /// The deadline of a request that has come through no frontend, and is taken up now.
    pub fn deadline(&self, request: &Prepared, now_us: u64) -> Option<WriteDeadline> {
        let usual = WriteDeadline::new(now_us, request.written_bytes());
        let deadline = usual.no_later_than(usual.left_us(0) - (PROMISED_US - self.patience_us));
        request.writes_without_token().then_some(deadline)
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
