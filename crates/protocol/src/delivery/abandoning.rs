//! Abandoning (aborting) a transaction that is not decided yet.
//!
//! A leader may abandon a transaction that it did not inherit and has never voted on, because without this shard's vote
//! it cannot have been decided. Once the abandon entry has committed, no later leader will vote on it either, so it is
//! refused everywhere. The delegate then retries it. This is how keys are freed from a transaction whose other shard is
//! down; [`flow`](super::flow) advises when. An inherited one has had no vote either if it lacks a [date](super::dating) that it needs.
//!
//! A read-only transaction may be abandoned even after the vote, so that it never leaves a key in doubt. Its shards may
//! then disagree on its outcome, which is harmless because it writes nothing. But its delegate cannot conclude from the
//! votes. Each leader must confirm that it learned of all the votes while its own still stood, which shows that all
//! stood at the time of the last one. A leader confirms this only after its proposal has committed, because until then
//! the vote that counted may be a successor's.

use skein_data::{Applied, Due, ShardId, View};

use super::flow::Objection;
use super::{Ending, Entry, Env, Open, Owner, Queues, Scheduler, queues};
use crate::{Contention, Mark, NodeId, Notice, Outcome, Request, Routing, TxnId};

impl Open {
    pub(super) fn may_be_abandoned(&self) -> bool {
        let is_revocable = self.part.is_cross_shard_read
            && (!self.progress.is_inherited() || self.part.takes_snapshot().is_some());
        let has_given_no_word = self.offer.is_none() && self.loan.is_none();
        self.progress.is_undecided() && has_given_no_word && (self.progress.is_unvoted() || is_revocable)
    }
}

impl Scheduler {
    /// Handles another shard's reply that it never saw the transaction, or has forgotten it. A shard forgets a decision
    /// only after this shard has committed its end. So if this abandon entry commits, there was no decision.
    pub(super) fn on_too_old(&mut self, id: TxnId, env: &mut Env) {
        if self.open.get(&id).is_some_and(|open| open.progress.is_undecided()) {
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
        objection: Objection,
        env: &mut Env,
    ) {
        let why = tell_delegate(id, objection, env);
        if env.group.is_log_full(env.cx) {
            env.cx.mark(Mark::LogFull);
            env.cx.send(asker, Routing::NotLeader(None));
        } else {
            // The other destinations have probably proposed it, and it blocks their keys until they are told.
            self.ends.queriers.entry(id).or_default().extend(env.audience(id, destinations));
            self.abandon(id, why, env);
        }
    }

    pub(super) fn abandon(&mut self, id: TxnId, why: Mark, env: &mut Env) {
        env.cx.mark(why);
        self.log_end(id, Entry::Abandon(id), Ending::OnCommit(Outcome::Refused), env);
        env.group.hurry();
        if let Some(open) = self.open.get_mut(&id) {
            open.progress.end();
        }
    }

    pub(super) fn abandon_all(&mut self, ids: Vec<TxnId>, why: Mark, env: &mut Env) {
        ids.into_iter().for_each(|id| self.abandon(id, why, env));
    }

    /// Abandons a transaction because of what its `run` has shown.
    pub(super) fn abandon_after_run(&mut self, id: TxnId, why: Objection, run: &Applied, env: &mut Env) {
        self.abandon(id, tell_delegate(id, why, env), env);
        self.throttle.charge(run.cost.total_bytes(), env.cx);
    }

    /// Gives up what flow control finds to be stalled in the way of others, or waiting behind a transaction in doubt.
    pub(super) fn shed(&mut self, store: &impl View, env: &mut Env) {
        let stalled = self.stall_timeout.find_stalls((&self.open, &mut self.conflicts, &self.overlay), env);
        self.abandon_all(stalled, Mark::AbandonedInTheWay, env);
        for lock in self.conflicts.waiters_if_any_in_doubt(env.cx) {
            let Some(doubt) = self.queues().doubt_before(lock, &self.stall_timeout, store, env.cx) else {
                continue;
            };
            match self.conflicts.owner(lock) {
                Owner::Reads => self.reader().refuse_reads(lock, doubt, env),
                Owner::Transaction(id)
                    if self.open[&id].may_be_abandoned()
                        && !queues!(self).outwaits_handover(&self.open[&id], env) =>
                {
                    env.cx
                        .send(id.delegate, queues!(self).contention(id, &self.open[&id].part, doubt, env.cx));
                    self.abandon(id, doubt.mark(), env);
                }
                Owner::Transaction(_) => {}
            }
        }
    }

    /// Gives up what should wait no longer at the throttle. A read is dropped, and its delegate asks again or refuses.
    pub(super) fn shed_throttled(&mut self, env: &mut Env) {
        self.abandon_all(self.throttle.throttled_before_flush(queues!(self)), Mark::AbandonedInTheWay, env);
        // They must wait in a window of their key's. Here they fill their delegate's window for the shard, which cheap requests need too.
        for id in self.throttle.take_crowded_reads(env.cx) {
            env.cx.send(id.delegate, Notice::Contended(id, Contention { at: 0, stalled_us: None }));
        }
        for request in self.throttle.take_overdue(|id| self.open.contains_key(&id), env.cx) {
            if let Request::Part { id, destinations, .. } = request
                && self.is_new(id, env)
            {
                self.reject(id, id.delegate, &destinations, Mark::AbandonedOverloaded.into(), env);
            }
        }
    }
}

/// A part has come late or again. If a query has overtaken it, and has had it abandoned, only now are all its `destinations` known. They keep
/// its keys until they are told, and its next attempt needs those. Of two, the other has asked.
#[cold]
pub(super) fn tell_of_refusal(scheduler: &mut Scheduler, id: TxnId, destinations: &[ShardId], env: &mut Env) {
    let others = env.audience(id, destinations).into_iter().filter(|&to| to != id.delegate);
    match scheduler.ends.get(&id) {
        _ if destinations.len() < 3 || scheduler.open.contains_key(&id) => {}
        Some(Ending::OnCommit(Outcome::Refused)) => {
            scheduler.ends.queriers.entry(id).or_default().extend(others)
        }
        None if env.txn_table.ended.get(id).is_some_and(|it| matches!(it.outcome(), Outcome::Refused)) => {
            others.for_each(|to| scheduler.reporter().send_status(id, to, env))
        }
        _ => {}
    }
}

fn tell_delegate(id: TxnId, Objection { mark, notice }: Objection, env: &mut Env) -> Mark {
    notice.into_iter().for_each(|notice| env.cx.send(id.delegate, notice));
    mark
}

impl Queues<'_> {
    /// Takes out the due keys at which an expiry could be abandoned, together with that of all the others in its transaction.
    pub fn leave_obstructed(&self, due: &mut Vec<Due>) {
        let row = |due: &Due| self.overlay.find(&due.key);
        if self.conflicts.has_backpressure() {
            due.retain(|due| !row(due).is_some_and(|row| self.conflicts.is_obstructed(row)));
        }
    }
}
