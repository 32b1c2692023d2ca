//! Status queries, which finish a transaction whose messages were lost or whose delegate has died.
//!
//! A leader that has waited too long for a transaction sends the other destinations all that it knows of it, and asks
//! for the same. A leader that is asked about a part that it never received [abandons](super::abandoning) it, unless
//! the part may still be [arriving](crate::arrivals).

use super::{Ending, Env, Open, OpenTxns, Reporter, Scheduler};
use crate::context::Context;
use crate::time::{Backoff, most_urgent};
use crate::{Destinations, Evidence, Mark, NodeId, Notice, Request, TxnId};
use skein_data::ShardId;
use skein_multicast::Phase;

/// The most transactions that one sweep abandons as overdue. Those behind a hot key all fall overdue together.
const OVERDUE_PER_SWEEP: usize = 512;

/// Messages are seldom lost. If many transactions are late, a leader is slow, and more queries would add to its work.
const QUERIES_PER_SWEEP: usize = 8;

impl Scheduler {
    pub(super) fn on_status_query(&mut self, from: NodeId, id: TxnId, env: &mut Env) {
        if self.reporter().has_record(id, env) {
            self.reporter().send_status(id, from, env);
        } else if env.txn_table.is_released(id) {
            env.cx.send(from, Request::TooOld(id));
        } else if self.throttle.holds(id) {
            // It is proposed or rejected when its turn comes.
        } else if env.group.succession.awaits_parts(env.cx) {
            env.cx.mark(Mark::HeirAwaitedPart);
        } else if env.cx.is_arriving(id.delegate) && !self.forgetting.is_released(id, env.txn_table) {
            env.cx.send(from, Request::Arriving(id));
            // A delegate that has restarted will never send the part, however long its other messages keep coming.
            env.cx.send(id.delegate, Notice::AskRelease(id));
        } else {
            // The delegate may have died before it sent this shard's part, and nothing must depend on it.
            self.reject(id, from, &[], Mark::AbandonedUnknown.into(), env);
        }
        if matches!(self.ends.get(&id), Some(Ending::OnCommit(_))) && !self.open.contains_key(&id) {
            self.ends.queriers.entry(id).or_default().insert(from);
        }
    }

    pub(super) fn query_overdue(&mut self, env: &mut Env) {
        let (now_us, refuse_us) = (env.cx.now_us, env.cx.timing.refuse_us);
        let (mut due, mut to_abandon, mut to_withdraw) = (Vec::new(), Vec::new(), Vec::new());
        env.cx.count_steps(self.open.len());
        // While all shards answer, no timer of a younger one is due.
        let young_us =
            if env.directory.is_calm(u64::MAX, env.cx) { env.cx.timing.retry_us.min(refuse_us) } else { 0 };
        for (&id, open) in self.open.opened_before((now_us + 1).saturating_sub(young_us)) {
            if open.outcome().is_none() {
                open.others().for_each(|shard| env.directory.need(shard, env.cx));
            }
            // A young one may bring the first news that its shard is back.
            let lacks_a_shard = now_us - open.timers.opened_us > env.cx.timing.failover_us()
                && open.others().any(|shard| env.directory.has_failed(shard, env.cx));
            if lacks_a_shard && open.may_be_withdrawn() {
                to_withdraw.push(id);
            }
            let is_hopeless =
                lacks_a_shard && open.others().any(|shard| env.directory.is_down(shard, env.cx));
            // The throttle lets a large part vote only once the followers have it. An abandon entry would commit no sooner.
            let is_replicating = || open.index() > env.group.commit() && self.throttle.holds(id);
            let is_overdue = || {
                open.may_be_abandoned()
                    && (is_hopeless || env.cx.is_past(open.timers.counted_us + refuse_us, open.others()))
            };
            // On slow disks, abandoning those that wait at a key would not free it: each keeps its place for another save, and the
            // next is overdue by then. Its client may give up meanwhile, so reads must not show that it has had no effect.
            // One that votes late has not asked for its turn yet, and so has no blocker.
            let waits_for_own_disks = || {
                open.index() > env.group.commit()
                    && open.stage.script().is_none()
                    && (self.conflicts.waits_for(open.lock).is_some()
                        || self.conflicts.votes_late(open.lock, now_us))
            };
            // Nor does a pipeline lose by its late vote, as long as its other shards are only slow.
            let waits_for_other_disks = || {
                open.part.sharing().is_some()
                    && open.part.others.is_none()
                    && matches!(open.progress.phase(), Phase::Tentative(_))
                    && open.others().all(|shard| env.directory.suspected_us(shard, env.cx).is_none())
            };
            if to_abandon.len() == OVERDUE_PER_SWEEP {
                break;
            } else if is_overdue()
                && !is_replicating()
                && !((waits_for_own_disks() || waits_for_other_disks())
                    && self.conflicts.keep_reads_behind(open.lock))
            {
                to_abandon.push(id);
            } else if open.progress.is_final() && self.conflicts.waits_for(open.lock).is_some() {
                // It needs nothing from the others until its turn comes.
            } else if open.progress.is_undecided() {
                // A suspected shard is queried when its leader is found, or answers again.
                let is_suspected = |shard| env.directory.suspected_us(shard, env.cx).is_some();
                let can_ask = |_: &_| open.others().next().is_none() || !open.others().all(is_suspected);
                due.extend(
                    open.timers.next_query.urgency(now_us).filter(can_ask).map(|urgency| (urgency, id)),
                );
            }
        }
        for id in most_urgent(env.directory.pace_repeats(due, env.cx), QUERIES_PER_SWEEP) {
            self.open.get_mut(&id).expect("it was just seen").timers.next_query.fire(now_us);
            self.reporter().query_status(id, env);
        }
        self.abandon_all(to_abandon, Mark::AbandonedOverdue, env);
        for id in to_withdraw {
            self.withdrawals.withdraw(id, &mut self.open[&id], None, &mut self.alarms, env);
        }
        self.query_fates(env);
    }
}

impl Reporter<'_> {
    /// Sends the other destinations this shard's status of a transaction, and asks for theirs.
    pub(super) fn query_status(&mut self, id: TxnId, env: &mut Env) {
        // The learner drops old evidence, including this node's own.
        self.send_status(id, env.cx.me, env);
        for shard in self.open[&id].others().collect::<Destinations>() {
            if env.directory.suspected_us(shard, env.cx).is_none() {
                self.send_status(id, env.directory.leader(shard), env);
                env.directory.ask(shard, Request::QueryStatus(id), env.cx);
                env.cx.mark(Mark::StatusQueried);
            }
        }
    }

    /// Queries the status of every transaction that involves `shard`, whose leader has just been found.
    pub fn on_leader_found(&mut self, shard: ShardId, env: &mut Env) {
        env.cx.count_steps(self.open.len());
        let waits = |open: &Open| open.outcome().is_none() && open.others().any(|other| other == shard);
        let ids: Vec<_> = self.open.iter().filter(|(_, open)| waits(open)).map(|(&id, _)| id).collect();
        ids.into_iter().for_each(|id| self.query_status(id, env));
    }

    pub(super) fn has_record(&self, id: TxnId, env: &Env) -> bool {
        self.open.contains_key(&id) || self.ends.contains_key(&id) || env.txn_table.ended.get(id).is_some()
    }

    /// Sends `to` a transaction's outcome, or else this shard's proposal, acks and vote.
    pub(super) fn send_status(&mut self, id: TxnId, to: NodeId, env: &mut Env) {
        let open = self.open.get(&id);
        let mut may_send = |bytes, cx: &Context| to == cx.me || self.throttle.may_resend(bytes, cx);
        let (outcome, ended) = match self.ends.get(&id) {
            Some(Ending::Proven(outcome)) => (Some(outcome.clone()), None),
            Some(Ending::OnCommit(_)) => (None, None),
            None => (open.and_then(Open::outcome), env.txn_table.ended.get(id)),
        };
        if let Some(outcome) = outcome {
            if may_send(outcome.size_bytes(), env.cx) {
                env.group.send_as_leader(to, Evidence::Outcome(id, outcome), env.cx);
            }
        } else if let Some(ended) = ended {
            if may_send(ended.size_bytes(), env.cx) {
                env.group.send_as_leader(to, Evidence::Outcome(id, ended.outcome()), env.cx);
            }
        } else if let Some(open) = open {
            env.group.send_as_leader(to, env.proposal(id, open), env.cx);
            env.group.send_as_leader(to, Evidence::QuorumAck(env.learner.held(env.cx.me.shard)), env.cx);
            if let Some(grant) = open.word_of_lock(id, self.ballot) {
                env.group.send_as_leader(to, grant, env.cx);
            }
            if let Some(vote) =
                open.progress.vote().filter(|vote| may_send(vote.verdict.size_bytes() as u64, env.cx))
            {
                env.group.send_as_leader(to, Evidence::Vote(vote.clone()), env.cx);
            }
            if to != env.cx.me {
                // The remaining acks may be addressed to other nodes only.
                let needed = open.progress.needed();
                env.group.reserve(needed.clock, &[to]);
                // It may also be unable to reach a majority of the replicas, so it gets a summary too.
                if !env.learner.held(env.cx.me.shard).covers(needed) {
                    env.group.leader().owe_summary(needed, &[to]);
                }
            }
        }
    }
}

impl OpenTxns {
    /// Another destination may be receiving its part. That is no reason to give the transaction up, unless it is in the way.
    pub(super) fn on_part_arriving(&mut self, id: TxnId, env: &Env) {
        if let Some(open) = self.get_mut(&id) {
            (open.timers.counted_us, open.timers.next_query) =
                (env.cx.now_us, Backoff::new(env.cx.now_us, env.cx.timing.retry_us));
        }
    }
}
