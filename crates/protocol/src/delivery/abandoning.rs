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
use crate::time::most_urgent;
use crate::{Destinations, Mark, Message, NodeId, Outcome, Request, TxnId};

/// The most transactions that one sweep abandons as overdue. Those behind a hot key all fall overdue together.
const OVERDUE_PER_SWEEP: usize = 512;

/// Messages are seldom lost. When many transactions are late a leader is slow, and chasing would only add to its work.
const QUERIES_PER_SWEEP: usize = 8;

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
    /// Tells the other destinations how a transaction stands here, and asks how it stands there.
    pub(super) fn query_status(&mut self, id: TxnId, env: &mut Env) {
        // The learner drops evidence that has lain idle, this node's own included.
        self.send_status(id, env.cx.me, env);
        for shard in self.open[&id].others().collect::<Destinations>() {
            if env.directory.suspected_us(shard, env.cx).is_none() {
                self.send_status(id, env.directory.leader(shard), env);
                env.directory.ask(shard, Request::QueryStatus(id), env.cx);
                env.cx.mark(Mark::StatusQueried);
            }
        }
    }

    /// Chases at once whatever involves a shard whose leader has just been found.
    pub fn on_leader_found(&mut self, shard: ShardId, env: &mut Env) {
        env.cx.count_steps(self.open.len());
        let waits = |open: &Open| open.outcome.is_none() && open.others().any(|other| other == shard);
        let ids: Vec<_> = self.open.iter().filter(|(_, open)| waits(open)).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.query_status(id, env));
    }

    pub(super) fn on_status_query(&mut self, from: NodeId, id: TxnId, env: &mut Env) {
        if self.has_record(id, env) {
            self.send_status(id, from, env);
        } else if env.txn_table.is_released(id) {
            env.cx.send(from, Request::TooOld(id));
        } else if !self.throttle.holds(id) {
            // The delegate may have died before it sent this shard's part, and nothing must depend on it.
            self.reject(id, from, &[], Mark::AbandonedUnknown, env);
        }
        if matches!(self.ending.get(&id), Some(Ending::OnCommit(_))) && !self.open.contains_key(&id) {
            self.queriers.entry(id).or_default().insert(from);
        }
    }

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
            open.is_ending = true;
        }
    }

    pub(super) fn query_overdue(&mut self, env: &mut Env) {
        let (now_us, refuse_us) = (env.cx.now_us, env.cx.timing.refuse_us);
        let (mut due, mut to_abandon) = (Vec::new(), Vec::new());
        env.cx.count_steps(self.open.len());
        for (&id, open) in &self.open {
            if to_abandon.len() == OVERDUE_PER_SWEEP {
                break;
            } else if open.may_be_abandoned() && now_us - open.opened_us > refuse_us {
                to_abandon.push(id);
            } else if open.is_final && self.conflicts.waits_for(open.lock).is_some() {
                // It needs nothing from the others until its turn comes.
            } else if open.outcome.is_none() && !open.is_ending {
                // A shard in doubt is chased when its leader is found, or answers again.
                let is_doubted = |shard| env.directory.suspected_us(shard, env.cx).is_some();
                let can_ask = |_: &_| open.others().next().is_none() || !open.others().all(is_doubted);
                due.extend(open.next_query.urgency(now_us).filter(can_ask).map(|urgency| (urgency, id)));
            }
        }
        for id in most_urgent(due, QUERIES_PER_SWEEP) {
            self.open.get_mut(&id).expect("it was just seen").next_query.fire(now_us);
            self.query_status(id, env);
        }
        to_abandon.into_iter().for_each(|id| self.abandon(id, Mark::AbandonedOverdue, env));
    }
}
