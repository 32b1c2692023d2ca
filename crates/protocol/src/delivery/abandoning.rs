//! Transactions that make no progress: chasing them, and abandoning them.
//!
//! A leader may abandon a transaction that it did not inherit and has never voted on, because without this
//! shard's vote it cannot have been decided. Once a majority holds the abandon, no later leader will vote on it
//! either, so it is refused everywhere. A refusal costs only a retry, which the delegate makes by itself. That
//! is what frees keys from a transaction whose other shard is down; [`shedding`](super::shedding) says when.
//!
//! A transaction that only reads may be abandoned even after the vote, so that it never leaves a key in doubt. Its shards
//! may then disagree on its outcome, which changes nothing there. But its delegate does not conclude from the votes. It needs
//! each shard's word that it learned of all the votes while its own still stood, for then at the last vote they all did.
//! A leader gives that word only once its proposal is committed. Until then it may have a successor, whose vote is the one that counted.

use skein_data::ShardId;

use super::{Ending, Entry, Env, Open, Scheduler};
use crate::{Mark, Message, NodeId, Outcome, TxnId};

impl Open {
    pub(super) fn may_be_abandoned(&self) -> bool {
        !self.inherited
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
    /// The other shard either never saw the transaction, or has forgotten it. It forgets a decision only once
    /// this shard holds its end, so if a majority takes this abandon, there was no decision.
    pub(super) fn on_too_old(&mut self, id: TxnId, env: &mut Env) {
        if self.open.get(&id).is_some_and(|open| open.outcome.is_none() && !open.is_ending) {
            self.abandon(id, Mark::AbandonedTooOld, env);
        }
    }

    /// Abandons a transaction that was never proposed here, if the log has room. If not, the asker is to act as
    /// if the shard had no leader: it holds or refuses new work, and asks again as soon as there is room.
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
            env.cx.send(asker, Message::NotLeader(None));
        } else {
            // The other destinations have most likely proposed it, and it holds up their queues until they hear.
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
