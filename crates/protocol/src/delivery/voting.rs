//! Voting on a transaction.
//!
//! **Claim.** At each shard, conflicting transactions are certified and delivered in the order of their final
//! timestamps, so a vote that counts was cast on exactly the data that the transaction will be applied to.
//!
//! A vote for timestamp S counts only if S becomes final under the voter's ballot (see the
//! [learner](crate::multicast::Learner)). Three rules make such a vote right:
//!
//! 1. **Nothing new can come before S.** The leader raises its clock to S before it votes, so it proposes only above S
//!    from then on. So does every successor, because S is final only once a majority has saved a clock of at least S.
//! 2. **Everything before S has been delivered.** The leader votes only when no conflicting lock can have a final
//!    timestamp at or below S. A lock moves up from this shard's own proposal only when its timestamp is final, because
//!    a new leader of another shard can still lower a tentative one.
//! 3. **Nothing after S goes first.** The transaction keeps its lock until it is delivered or refused, and by rule 2
//!    every later transaction that conflicts waits for that.
//!
//! If the tentative timestamp changes, the old vote cannot count, and the leader votes again under the same rules.

use skein_data::{Timestamp, View};

use super::cross_shard_reads::withhold;
use super::flow::PartCosts;
use super::{Ending, Entry, Env, Scheduler};
use crate::multicast::Learned;
use crate::{Evidence, Mark, Outcome, QuorumAck, TxnId, Vote};

impl Scheduler {
    /// Records what the learner has concluded about a transaction, and schedules its next [step](Self::step).
    pub fn on_learned(&mut self, id: TxnId, learned: &Learned, env: &mut Env) {
        let Some(open) = self.open.get_mut(&id).filter(|open| !open.is_ending && open.outcome.is_none())
        else {
            return;
        };
        self.conflicts.wake(open.lock);
        match learned {
            Learned::Tentative { .. } if open.is_final => {}
            &Learned::Tentative { timestamp, meets_small_disk } => {
                open.meets_small_disk |= meets_small_disk;
                self.on_timestamp(id, timestamp, false, env);
            }
            Learned::Final(timestamp) => self.on_timestamp(id, *timestamp, true, env),
            &Learned::LockedEverywhere(others) => open.others_dating = Some(others),
            Learned::Outcome(outcome) => {
                open.outcome = Some(outcome.clone());
                let Outcome::Decided(decision) = outcome else { return };
                if open.part.is_cross_shard_read {
                    self.answer_cross_shard_read(id, decision, env);
                }
                self.on_timestamp(id, decision.timestamp, true, env);
            }
        }
    }

    /// Records the largest of the destinations' proposals.
    fn on_timestamp(&mut self, id: TxnId, timestamp: Timestamp, is_final: bool, env: &mut Env) {
        let open = self.open.get_mut(&id).expect("only an open transaction gets a timestamp");
        assert!(is_final || !open.is_final, "{id:?} went from a final timestamp to a tentative one");
        if is_final {
            self.stall_timeout.on_final(open, env.cx);
        }
        (open.timestamp, open.is_final) = (Some(timestamp), is_final);

        // Rule 1, for this leader.
        self.clock = self.clock.max(timestamp.counter);
        // Rule 2: only a final timestamp moves the lock.
        if is_final {
            self.conflicts.set_final(open.lock, timestamp);
        }
        if std::mem::take(&mut open.withholds_summary) {
            let needed = QuorumAck { ballot: self.ballot, index: open.index, clock: open.reserved };
            env.release_summary(needed, &env.audience(id, &open.proposed.destinations));
        }
        // Rule 1, for its successors. The clock that the followers saved with the proposal is usually high enough.
        if !is_final && timestamp.counter > open.reserved {
            let audience = env.audience(id, &open.proposed.destinations);
            open.reserved = env.reserve(timestamp, &audience);
        }
    }

    /// Takes a transaction's next step, if it is ready for one: the vote, the delivery, or logging its refusal.
    pub(super) fn step(&mut self, id: TxnId, store: &impl View, env: &mut Env) {
        let open = &self.open[&id];
        if open.is_ending {
            return;
        }
        if open.outcome == Some(Outcome::Refused) {
            self.close(id);
            self.log_end(id, Entry::Abandon(id), Ending::Proven(Outcome::Refused), env);
            return;
        }
        let Some(timestamp) = open.timestamp else { return };
        // Voting later is always safe. It shortens the wait of reads at the same keys. And a flush, which locks every key, can
        // still be abandoned if one of its shards has lost its majority.
        if !open.is_final && (open.part.flushes() || self.conflicts.votes_late(open.lock, env.cx.now_us)) {
            return;
        }
        // Rule 2. After a vote for the same timestamp it holds already, and rule 1 keeps it true.
        let has_voted = open.vote.as_ref().is_some_and(|vote| vote.timestamp == timestamp);
        let had_turn = has_voted || open.locked_at == Some(timestamp);
        if !had_turn && !self.conflicts.may_pass(open.lock, timestamp, &self.overlay.over(store), env.cx) {
            return self.pass_delivered(id, timestamp, store, env);
        }
        // It may have waited at a higher timestamp since its turn. While it seems to wait, it sends no status queries.
        self.conflicts.stop_waiting(open.lock);
        match open.outcome.clone() {
            Some(Outcome::Decided(decision)) => self.deliver(id, decision, store, env),
            _ if has_voted => {}
            _ if had_turn => self.date_and_vote(id, timestamp, store, env),
            _ if open.program.is_some() => self.run_in_turn(id, store, env),
            _ => self.vote(id, timestamp, store, env),
        }
    }

    /// Certifies the part at `timestamp`, and publishes the verdict. The transaction keeps its lock (rule 3).
    pub(super) fn vote(&mut self, id: TxnId, timestamp: Timestamp, store: &impl View, env: &mut Env) {
        let Some(run) = self.run_or_defer(id, timestamp, None, store, env) else { return };
        if self.open[&id].needs_date(&run) {
            self.throttle.charge(run.cost.total_bytes(), env.cx);
            return self.put_off_vote(id, timestamp, store, env);
        }
        if self.abandon_for_room(id, self.open[&id].part.disk_bytes(&run), env)
            || self.abandon_for_replies(id, &run.verdict, env)
        {
            return self.throttle.charge(run.cost.total_bytes(), env.cx);
        }
        self.throttle.rest_after_writing(run.written_bytes() + self.open[&id].part.reply_bytes(&run), env);
        let open = self.open.get_mut(&id).expect("only an open transaction is voted on");
        assert!(!open.is_ending && open.outcome.is_none(), "{id:?} is voted on after its end");
        assert!(timestamp.counter <= self.clock, "{id:?} is voted on above the clock");

        let run_bytes = open.part.run_bytes(&run);
        let verdict;
        (verdict, open.withheld) = withhold(&open.part, run.verdict, env.cx);
        let audience = env.audience(id, &open.proposed.destinations);
        self.throttle.charge_vote(run_bytes, &verdict, audience.len(), env.cx);

        let spans_origins = open.proposed.origin != env.cx.origin();
        let is_dated = open.proposed.is_dated;
        let vote = Vote { id, ballot: self.ballot, timestamp, verdict, spans_origins, is_dated };
        if let Some(old) = open.vote.replace(vote.clone()) {
            assert_ne!(old.timestamp, timestamp, "{id:?} is voted on twice for one timestamp");
            env.cx.mark(Mark::Revoted);
        }
        open.note_progress(env.cx);
        // From here on it can commit without another message from this leader, so reads of its keys must wait.
        self.conflicts.mark_voted(open.lock, timestamp.counter);
        env.publish_with_summary(&audience, Evidence::Vote(vote), open.index, |_| true);
    }
}
