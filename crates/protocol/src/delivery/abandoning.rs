//! Abandoning (aborting) a transaction that is not decided yet.
//!
//! A leader may abandon a transaction that it did not inherit and has never voted on, because without this shard's vote
//! it cannot have been decided. Once the abandon entry has committed, no later leader will vote on it either, so it is
//! refused everywhere. The delegate then retries it. This is how keys are freed from a transaction whose other shard is
//! down; [`flow`](super::flow) decides when. An inherited one has had no vote either if it lacks a [date](super::dating) that it needs.
//!
//! A read-only transaction may be abandoned even after the vote, so that it never leaves a key in doubt. Its shards may
//! then disagree on its outcome, which is harmless because it writes nothing. But its delegate cannot conclude from the
//! votes. Each leader must confirm that it learned of all the votes while its own still stood, which shows that all
//! stood at the time of the last one. A leader confirms this only after its proposal has committed, because until then
//! the vote that counted may be a successor's.

use skein_data::ShardId;

use super::{Ending, Entry, Env, Open, Scheduler};
use crate::{Mark, NodeId, Outcome, Routing, TxnId};

impl Open {
    pub(super) fn may_be_abandoned(&self) -> bool {
        (!self.inherited || self.part.takes_snapshot().is_some())
            && (self.vote.is_none() || self.is_revocable())
            && self.outcome.is_none()
            && !self.is_ending
    }

    fn is_revocable(&self) -> bool {
        self.part.is_cross_shard_read
    }

    pub(super) fn others(&self) -> impl Iterator<Item = ShardId> {
        self.proposed.destinations.iter().copied().filter(|&shard| shard != self.proposed.timestamp.shard)
    }
}

impl Scheduler {
    /// Handles another shard's reply that it never saw the transaction, or has forgotten it. A shard forgets a decision
    /// only after this shard has committed its end. So if this abandon entry commits, there was no decision.
    pub(super) fn on_too_old(&mut self, id: TxnId, env: &mut Env) {
        if self.open.get(&id).is_some_and(|open| open.outcome.is_none() && !open.is_ending) {
            self.abandon(id, Mark::AbandonedTooOld, env);
        }
    }

    /// Abandons a transaction that was never proposed here. If the log is full, `asker` is told that the shard has no
    /// leader instead, so that it holds new work and asks again later.
    pub(super) fn reject(
        &mut self,
        id: TxnId,
        asker: NodeId,
        destinations: &[ShardId],
        why: Mark,
        env: &mut Env,
    ) {
        if env.group.is_log_full(env.cx) {
            env.cx.mark(Mark::LogFull);
            env.cx.send(asker, Routing::NotLeader(None));
        } else {
            // The other destinations have probably proposed it, and it blocks their keys until they are told.
            self.queriers.entry(id).or_default().extend(env.audience(id, destinations));
            self.abandon(id, why, env);
        }
    }

    pub(super) fn abandon(&mut self, id: TxnId, why: Mark, env: &mut Env) {
        env.cx.mark(why);
        self.log_end(id, Entry::Abandon(id), Ending::OnCommit(Outcome::Refused), env);
        env.group.hurry();
        if let Some(open) = self.open.get_mut(&id) {
            assert!(open.outcome.is_none(), "{id:?} is abandoned although its outcome is known");
            open.is_ending = true;
        }
    }
}
