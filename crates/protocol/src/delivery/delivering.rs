//! Delivering a decided transaction, and logging how a transaction has ended.
//!
//! The leader puts the writes in its [overlay](super::overlay), logs the decision and releases the lock. Every replica
//! later [applies](super::applying) the entry to its store.

use std::sync::Arc;

use skein_data::{Applied, Cost, Timestamp, TokenWindow, View, Write, run_within};
use smallvec::smallvec;

use super::flow::{LOGGING_FACTOR, PartCosts};
use super::{Ending, Entry, Env, Open, Scheduler};
use crate::{Decision, Event, Evidence, Index, Outcome, PreparedPart, TxnId};

impl Scheduler {
    /// Delivers a decided transaction. Nobody waits for the entry, because the committed proposals determine the
    /// outcome.
    pub(super) fn deliver(&mut self, id: TxnId, decision: Arc<Decision>, store: &impl View, env: &mut Env) {
        // Only a successor's vote can have come before this leader's date has committed.
        if self.open[&id].date_index > env.group.commit() {
            return;
        }
        let Some(mut applied) = self.run_or_defer(id, decision.timestamp, Some(&decision), store, env) else {
            return;
        };
        if self.open[&id].may_lack_date(decision.timestamp, &applied) {
            self.throttle.charge(applied.cost.total_bytes(), env.cx);
            return self.confirm_undated(id, env);
        }
        let Open { ref proposed, ref part, lock, timestamp, is_final, .. } = self.open[&id];
        assert!(is_final && timestamp == Some(decision.timestamp), "{id:?} is delivered out of its turn");
        assert!(decision.timestamp.counter <= self.clock, "{id:?} is delivered above the clock");
        // A vote from before an unsafe recovery may contradict this shard's data, and the part is then skipped. Any
        // other contradiction is corruption, and stops each replica that finds it when it applies the entry.
        let spans_origins = decision.spans_origins || proposed.origin != env.cx.origin();
        if spans_origins && applied.verdict != *proposed.own_verdict(&decision) {
            self.close(id);
            self.log_end(
                id,
                Entry::Skip(id, decision.clone()),
                Ending::Proven(Outcome::Decided(decision)),
                env,
            );
            return;
        }
        let window = TokenWindow { token_clock_ms: self.timekeeper.token_clock_ms(), ..proposed.window };
        let token_delay_ms = part.has_token().then(|| window.token_clock_ms - proposed.window.token_clock_ms);
        applied.settle(part, window, &decision.verdicts);
        self.throttle.rest_after_writing(applied.written_bytes() + part.others_replies_bytes(), env);
        self.throttle.charge(part.run_bytes(&applied) + LOGGING_FACTOR * decision.size_bytes(), env.cx);
        env.cx.trace(|| Event::Delivered(id, decision.timestamp));
        let effects = (applied.writes, applied.cost);
        let index = self.log_delivery(id, decision, Ending::Proven, effects, token_delay_ms, env);
        self.key_snapshots.on_delivered(id, index);
        self.conflicts.note_delivered(lock, env.cx);
        self.close(id);
    }

    /// Certifies a part that is a whole transaction, and works out its writes, unless that would cost more than `allowance`.
    pub(super) fn run_alone(
        &mut self,
        part: &PreparedPart,
        window: TokenWindow,
        timestamp: Timestamp,
        allowance: u64,
        store: &impl View,
        env: &Env,
    ) -> Option<Applied> {
        let store = self.overlay.shortcut(part, store);
        let budget = env.cx.settings.limits.budget(allowance);
        let mut applied = run_within(budget, part, window, timestamp, &self.overlay.over(&store))?;
        if part.logging_bytes(&applied.verdict) > allowance {
            return None;
        }
        applied.settle_alone(part, window);
        Some(applied)
    }

    /// Delivers a transaction of this shard alone without a vote, usually right after its proposal. No other shard can
    /// move its timestamp and it waits for no lock, so only a change of leader can put anything before it. Then its
    /// entry is lost, and so are all later proposals, which follow it in the log.
    pub(super) fn deliver_alone(
        &mut self,
        id: TxnId,
        part: &PreparedPart,
        timestamp: Timestamp,
        applied: Applied,
        token_delay_ms: u64,
        env: &mut Env,
    ) {
        self.throttle.charge(part.run_bytes(&applied) + part.logging_bytes(&applied.verdict), env.cx);
        self.throttle.rest_after_writing(applied.written_bytes() + part.reply_bytes(&applied), env);
        let Applied { verdict, writes, cost, .. } = applied;
        let decision = Arc::new(Decision { timestamp, verdicts: smallvec![verdict], spans_origins: false });
        env.cx.trace(|| Event::RanAhead(id, timestamp));
        let token_delay_ms = part.has_token().then_some(token_delay_ms);
        self.log_delivery(id, decision, Ending::OnCommit, (writes, cost), token_delay_ms, env);
        env.reserve(timestamp, &[]);
    }

    /// `token_delay_ms` is `None` for a part without a token. Returns the entry's block.
    fn log_delivery(
        &mut self,
        id: TxnId,
        decision: Arc<Decision>,
        ending: fn(Outcome) -> Ending,
        (writes, cost): (Vec<Write>, Cost),
        token_delay_ms: Option<u64>,
        env: &mut Env,
    ) -> Index {
        let ending = ending(Outcome::Decided(decision.clone()));
        let is_tentative = matches!(ending, Ending::OnCommit(_));
        self.forgetting.ends += decision.weight() - 1;
        self.note_kept(id, &decision, env);
        let entry = Entry::Deliver {
            id,
            decision,
            cost_bytes: cost.bytes,
            token_delay_ms: token_delay_ms.unwrap_or(0),
        };
        let index = self.log_end(id, entry, ending, env);
        if token_delay_ms.is_some() {
            self.timekeeper.on_token_logged(index);
        }
        self.throttle.on_delivered(index, cost);
        self.overlay.write(index, writes, is_tentative);
        index
    }

    /// Logs a transaction's end, and returns the entry's block.
    pub(super) fn log_end(&mut self, id: TxnId, entry: Entry, ending: Ending, env: &mut Env) -> Index {
        let index = env.log(entry);
        self.forgetting.ends += 1;
        assert!(self.ending.insert(id, ending).is_none(), "{id:?} ends twice");
        assert!(self.ending_in_order.back().is_none_or(|&(last, _)| last <= index), "the log went back");
        self.ending_in_order.push_back((index, id));
        index
    }

    /// Publishes an outcome whose entry has committed, and releases the transaction's lock.
    pub(super) fn announce(&mut self, id: TxnId, outcome: Outcome, env: &mut Env) {
        if let Outcome::Decided(decision) = &outcome {
            env.cx.trace(|| Event::Delivered(id, decision.timestamp));
        }
        let destinations = self.close(id).map(|open| open.proposed.destinations).unwrap_or_default();
        let mut audience = env.audience(id, &destinations);
        audience.extend(
            self.queriers.remove(&id).into_iter().flatten().filter(|&querier| querier != id.delegate),
        );
        env.publish(&audience, Evidence::Outcome(id, outcome));
    }

    pub(super) fn close(&mut self, id: TxnId) -> Option<Open> {
        let open = self.open.remove(&id)?;
        self.conflicts.leave(open.lock, &mut self.overlay);
        Some(open)
    }
}
