//! Keeping the failure of one shard from locking the keys of a pipeline's other shards.
//!
//! The units of a pipeline share a transaction only to keep their order. So a leader votes on one only once its timestamp is final, and
//! until then can [abandon](super::abandoning) it. If another shard fails after that vote, and the transaction is
//! [loose](skein_data::Sharing::Loose), the leader **withdraws** its part: it logs that the part will change nothing, and releases its
//! keys once that has committed. The part's units are refused, and those that remain still take effect at one instant.
//!
//! - The vote stays, and is logged, because it may have counted. So all shards still reach the same decision.
//! - Only the leader that has proposed a part withdraws it, and only before it knows the outcome. A successor cannot tell whether its
//!   predecessor has delivered the part in memory.
//! - So the delegate needs each part's **fate** as well as the decision. It gets that as a read's reply, once no leader can change it.

use std::sync::Arc;

use skein_data::Verdict;
use skein_multicast::Step;

use super::{Entry, Env, Open, Owner, Scheduler};
use crate::{Evidence, Index, Outcome, PreparedPart, TxnId};

impl Open {
    pub(super) fn may_be_withdrawn(&self) -> bool {
        self.part.is_loose()
            && !self.progress.is_inherited()
            && self.progress.is_undecided()
            && self.progress.vote().is_some()
    }
}

impl Scheduler {
    pub(super) fn withdraw(&mut self, id: TxnId, env: &mut Env) {
        if self.withdrawals.contains_key(&id) || env.group.is_log_full(env.cx) {
            return;
        }
        let open = self.open.get_mut(&id).expect("only an open transaction is withdrawn");
        let verdict = open.progress.vote().expect("one without a vote is abandoned").verdict.clone();
        open.proposed.part = PreparedPart::withdrawn(verdict).packed().clone();
        let index = env.log(Entry::Amend(id, open.proposed.part.clone()));
        env.group.hurry();
        self.withdrawals.insert(id, index);
        self.dated.push_back((index, id));
        self.tell_fate(id, env);
    }

    /// Takes the next step of a transaction whose withdrawal is in the log up to `index`.
    pub(super) fn step_withdrawn(&mut self, id: TxnId, index: Index, env: &mut Env) {
        if index > env.group.commit() {
            return;
        }
        let open = self.open.get_mut(&id).expect("only an open transaction takes a step");
        if open.part.withdrawn_vote().is_none() {
            let floor = self.conflicts.floor(open.lock);
            self.conflicts.leave(open.lock, &mut self.overlay);
            open.lock =
                self.conflicts.enter(Owner::Transaction(id), Vec::new(), floor, false, &mut self.overlay);
            (open.part, open.kept_run) = (Arc::new((&open.proposed.part).into()), None);
        }
        match open.progress.next_step() {
            Step::Wait | Step::AwaitOutcome => {}
            Step::Vote(timestamp) => {
                let verdict = open.part.withdrawn_vote().expect("it has been withdrawn").clone();
                let vote = open.cast_vote(id, timestamp, verdict, &self.leader, env.cx);
                self.publish_grant(id, timestamp, Evidence::Vote(vote), env);
            }
            Step::Deliver(_, decision) => {
                let (entry, outcome) =
                    (Entry::Skip(id, decision.clone()), Outcome::Decided(decision.clone()));
                self.discard(id, entry, outcome, env);
            }
            Step::Discard => self.discard(id, Entry::Abandon(id), Outcome::Refused, env),
        }
    }

    /// Tells the delegate of a loose transaction whether this shard keeps its part, unless that is still open.
    pub(super) fn tell_fate(&mut self, id: TxnId, env: &mut Env) {
        let (is_kept, needs) = if let Some(&index) = self.withdrawals.get(&id) {
            (false, index)
        } else if let Some(open) = self.open.get(&id) {
            if open.outcome().is_none() && !open.progress.is_inherited() {
                return;
            }
            // If the proposal is lost, a successor makes its own, and may withdraw that.
            (true, open.index())
        } else if let Some(ended) = env.txn_table.ended.get(id) {
            (!ended.is_withdrawn(), 0)
        } else if let Some(&(index, _)) =
            self.ending_in_order.back().filter(|_| self.ending.contains_key(&id))
        {
            (true, index)
        } else {
            return;
        };
        let fate = if is_kept { Verdict::Yes(Vec::new()) } else { Verdict::Moved };
        self.reads.answer_once_committed(id, fate, needs, env);
    }
}
