//! Letting a [decider](super::deciding) go last although another shard's part depends on the time, as a wallet with a lifetime does.
//!
//! That part cannot vote before it has a [date](super::dating), and so not before the decider has granted its lock. With its own grant its
//! leader therefore makes an **offer**: the verdict at the time of the proposal, and for how much longer that stays true. Only the decider
//! may count an offer as a vote. Its run is then the transaction's moment, and the part is delivered without a date.
//!
//! - No clocks are compared. The offer follows the decider's proposal, so it is younger than that, whose age the decider knows.
//! - An offer may have followed a proposal that was then lost with its leader. So it names the ballot of that proposal.
//! - A leader that has made one no longer abandons the transaction, unless that is locked everywhere. Then the decider has voted, and
//!   will never count the offer. So the part is dated as usual.

use skein_data::{Applied, Precision};

use super::flow::PartCosts;
use super::{Env, Open, Queues};
use crate::{Ballot, Event, Mark, Offer, TxnId, Validity};

/// A decider allows for a clock that runs this many times as fast as its own.
const RATE_SLACK: u64 = 2;

impl Queues<'_> {
    /// The offer for a part that has got its lock, and whose `run` needs a date.
    pub(super) fn offer(&self, id: TxnId, run: &Applied, now_ms: u64, env: &mut Env) -> Option<Offer> {
        let open = &self.open[&id];
        let (part, after) = (&open.part, env.learner.proposer(id, open.part.decider?)?);
        let shows_no_time =
            part.shows_time() <= Some(Precision::Bound) && !part.has_seen_lifetime() && !open.has_read_time();
        let is_small = run.verdict.size_bytes() as u64 <= env.cx.settings.limits.cheap_bytes
            && part.others_replies_bytes() == 0
            && self.objection_to_vote(id, run, env).is_none();
        let for_ms = run.true_until_ms.checked_sub(now_ms)?.try_into().unwrap_or(u16::MAX);
        // With an offer and no vote, a loose part could be neither abandoned nor withdrawn.
        (shows_no_time && is_small && !part.is_loose()).then(|| {
            env.cx.mark(Mark::Offered);
            env.cx.trace(|| Event::Offered(id, now_ms));
            Offer { verdict: run.verdict.clone(), validity: Validity { after, for_ms } }
        })
    }
}

impl Open {
    /// Whether an offer on a script that the leader of `ballot` has proposed is still true.
    pub(super) fn is_valid(&self, Validity { after, for_ms }: Validity, ballot: Ballot, now_ms: u64) -> bool {
        // Both shards count whole milliseconds.
        let age_ms = now_ms - self.proposed.window.now_ms + 1;
        after == ballot && RATE_SLACK * age_ms < for_ms.into()
    }
}
