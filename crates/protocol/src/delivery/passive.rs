//! Passive leaders, which are told a transaction's outcome by its delegate.
//!
//! The client waits only for the delegate. Another leader needs the outcome to release the transaction's lock, and that
//! is not urgent while nothing waits for the lock. In a large cluster few messages share a link by chance, so the votes
//! and summaries for those leaders would be a third of all packets between shards.
//!
//! A busy leader without contention therefore says in its proposal that it is **passive**. The others then send it no
//! vote and no summary of acks, and the delegate sends it the outcome with the next packet that it has for it.
//!
//! As soon as a request waits for a transaction that another node delegates, the leader becomes active: it
//! [queries the status](super::status) of its passive transactions, and proposes no new ones for a while. The same query
//! finishes a transaction whose delegate has died. So this changes when a leader learns an outcome, and never what it is.

use super::{Env, LockId, Open, Owner, Scheduler};
use crate::{Mark, TxnId};

/// How long a leader stays active after contention, in multiples of `linger_us`.
const ACTIVE_LINGERS: u64 = 4;

impl Scheduler {
    /// Whether this leader can be passive in a transaction that it is about to propose.
    pub(super) fn may_be_passive(&self, id: TxnId, open: &Open, env: &Env) -> bool {
        env.group.is_busy()
            && !self.is_contended(env)
            && open.is_delegated_elsewhere(id, env)
            && !open.inherited
            // The delegate of a read waits for each leader to learn the outcome.
            && !open.part.is_cross_shard_read
    }

    pub(super) fn is_contended(&self, env: &Env) -> bool {
        env.cx.now_us < self.contended_until_us
    }

    /// Becomes active if `lock` waits for a transaction in which this leader is passive, or could have been.
    pub(super) fn note_wait(&mut self, lock: LockId, env: &mut Env) {
        if let Some(blocker) = self.conflicts.waits_for(lock)
            && let Owner::Transaction(id) = self.conflicts.owner(blocker)
            && self.open.get(&id).is_some_and(|open| open.is_delegated_elsewhere(id, env))
        {
            self.become_active(env);
        }
    }

    pub(super) fn become_active(&mut self, env: &mut Env) {
        let was_contended = self.is_contended(env);
        self.contended_until_us = env.cx.now_us + ACTIVE_LINGERS * env.cx.timing.linger_us;
        if !was_contended {
            env.cx.count_steps(self.open.len());
            let passive = self.open.iter().filter(|(_, open)| open.is_passive).map(|(&id, _)| id);
            passive.collect::<Vec<_>>().into_iter().for_each(|id| self.activate(id, env));
        }
    }

    /// Asks for what this leader was not sent of a transaction. That waits until all proposals are in, because a shard
    /// that is asked about a part before it arrives abandons it.
    pub(super) fn activate(&mut self, id: TxnId, env: &mut Env) {
        let open = self.open.get_mut(&id).expect("only an open transaction is activated");
        if open.is_passive && open.timestamp.is_some() && open.outcome.is_none() && !open.is_ending {
            open.due_us = open.due_us.min(env.cx.now_us);
            env.cx.mark(Mark::Activated);
            self.query_status(id, env);
        }
    }
}

impl Open {
    fn is_delegated_elsewhere(&self, id: TxnId, env: &Env) -> bool {
        id.delegate != env.cx.me && self.proposed.destinations.len() > 1
    }
}
