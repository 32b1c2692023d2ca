//! Voting on a transaction, and delivering it.

use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::{Applied, Cost, Stamp, TokenWindow, Verdict, View, Write, replay, run_within};
use smallvec::smallvec;

use super::throttle::LOGGING_FACTOR;
use super::{Ending, Entry, Env, Open, Scheduler};
use crate::context::Context;
use crate::multicast::Learned;
use crate::time::Backoff;
use crate::{Decision, Event, Evidence, Held, Mark, Outcome, Share, TxnId, Vote};

/// The verdict to vote, and the full one if that differs. Only the delegate needs the values that a read of several shards
/// finds, and it gets them from each leader. So unless they are tiny, votes and logs carry only their sizes.
fn withhold(part: &Share, verdict: Verdict, cx: &mut Context) -> (Verdict, Option<Verdict>) {
    match &verdict {
        Verdict::Yes(outputs)
            if part.is_cross_shard_read
                && verdict.output_bytes() as u64 > cx.settings.limits.cheap_bytes / 64 =>
        {
            cx.mark(Mark::OutputsWithheld);
            (Verdict::sizes_of(outputs), Some(verdict))
        }
        _ => (verdict, None),
    }
}

impl Scheduler {
    pub fn on_learned(&mut self, id: TxnId, learned: &Learned, env: &mut Env) {
        let Some(open) = self.open.get_mut(&id).filter(|open| !open.is_ending && open.outcome.is_none())
        else {
            return;
        };
        self.conflicts.wake(open.place);
        if let Learned::Outcome(outcome) = learned {
            if id.delegate == env.cx.me && (open.lazy || skein_data::xp::get(skein_data::xp::LAZY) > 0) {
                for to in env.audience(id, &open.proposed.destinations) {
                    env.cx.outbox.put(to, Evidence::Outcome(id, outcome.clone()).into(), env.cx.now_us + skein_data::xp::or(skein_data::xp::LAZY, 1));
                }
            }
            open.outcome = Some(outcome.clone());
        }
        if let Learned::Outcome(Outcome::Decided(decision)) = learned
            && open.part.is_cross_shard_read
            && let Ok(own) = open.proposed.destinations.binary_search(&env.cx.me.shard)
        {
            // A successor inherits a committed proposal, and so never takes back its vote on it.
            let needs = if planted(Bug::DeposedLeaderAnswersRead) { 0 } else { open.index };
            // If this leader's vote could not count, the decision rests on a successor's, which may have seen later writes.
            let needed = Held { ballot: self.ballot, index: open.index, clock: decision.stamp.counter };
            let vote_counts = open.vote.as_ref().is_some_and(|vote| vote.stamp == decision.stamp)
                && env.learner.held(env.cx.me.shard).covers(needed);
            // Told only the sizes, the delegate tries again.
            let verdict = open.withheld.take().filter(|_| vote_counts);
            let verdict = verdict.unwrap_or_else(|| decision.verdicts[own].clone());
            self.reads.answer_once_committed(id, verdict, needs, env);
        }
        let (stamp, is_final) = match learned {
            Learned::Tentative(stamp) if !open.is_final => (*stamp, false),
            Learned::Final(stamp) => (*stamp, true),
            Learned::Outcome(Outcome::Decided(decision)) => (decision.stamp, true),
            Learned::Tentative(_) | Learned::Outcome(Outcome::Refused) => return,
        };
        if is_final && !open.is_final && !open.inherited && open.proposed.destinations.len() > 1 {
            self.patience.on_final(env.cx.now_us - open.opened_us, env.cx);
        }
        (open.stamp, open.is_final) = (Some(stamp), is_final);
        if is_final || planted(Bug::TentativeStampIsKnown) {
            self.conflicts.settle(open.place, stamp);
        }
        // From now on this leader proposes nothing below the stamp. Nor will a later one, once a majority has
        // saved its clock.
        if !planted(Bug::ProposeBelowVote) {
            self.clock = self.clock.max(stamp.counter);
        }
        if std::mem::take(&mut open.withholds_summary) && !planted(Bug::SummaryStaysWithheld) {
            let needed = Held { ballot: self.ballot, index: open.index, clock: open.reserved };
            env.release_summary(needed, &env.audience(id, &open.proposed.destinations));
        }
        if !is_final && stamp.counter > open.reserved {
            let audience = env.audience(id, &open.proposed.destinations);
            open.reserved = env.reserve(stamp, &audience);
        }
    }

    /// Votes on a transaction, delivers it or drops it, if its turn has come.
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
        let Some(stamp) = open.stamp else { return };
        if !open.is_final && self.conflicts.votes_late(open.place, env.cx.now_us) {
            return;
        }
        // Whoever has had its turn keeps it: nothing can come before it any more.
        let had_turn = open.vote.as_ref().is_some_and(|vote| vote.stamp == stamp)
            || (open.outcome.is_some() && planted(Bug::DeliverWithoutWait));
        if !had_turn && !self.conflicts.may_pass(open.place, stamp, &self.overlay, store, env.cx) {
            return;
        }
        match open.outcome.clone() {
            Some(Outcome::Decided(decision)) => self.deliver(id, decision, store, env),
            _ if had_turn || (open.vote.is_some() && planted(Bug::NoRevote)) => {}
            _ if open.program.is_some() => self.run_in_turn(id, store, env),
            _ => self.vote(id, stamp, store, env),
        }
    }

    /// Runs an open transaction's part, for its vote or else for its decision, unless the throttle makes it wait.
    fn run_or_defer(
        &mut self,
        id: TxnId,
        stamp: Stamp,
        decision: Option<&Decision>,
        store: &impl View,
        env: &mut Env,
    ) -> Option<Applied> {
        if self.throttle.holds(id) {
            return None;
        }
        let (Open { proposed, part, .. }, allowance) = (&self.open[&id], self.allowance(env));
        let known_bytes =
            part.handling_bytes().max(LOGGING_FACTOR * decision.map_or(0, Decision::size_bytes));
        let (window, view) = (proposed.window, self.overlay.over(store));
        let run = || match decision {
            Some(decision) => replay(allowance, proposed.own_verdict(decision), part, window, stamp, &view),
            None => run_within(env.cx.settings.limits.budget(allowance), part, window, stamp, &view),
        };
        let applied = (known_bytes <= allowance).then(run).flatten();
        let applied = applied.filter(|run| part.logging_bytes(&run.verdict) <= allowance);
        if applied.is_none() {
            self.throttle.charge_attempt(env.cx);
            self.throttle.defer(id, None, decision.is_some() || known_bytes > allowance, env.cx);
        }
        applied
    }

    pub(super) fn vote(&mut self, id: TxnId, stamp: Stamp, store: &impl View, env: &mut Env) {
        let Some(run) = self.run_or_defer(id, stamp, None, store, env) else { return };
        let open = self.open.get_mut(&id).expect("only an open transaction is voted on");
        self.throttle.charge(open.part.run_bytes(&run), env.cx);
        let verdict;
        (verdict, open.withheld) = withhold(&open.part, run.verdict, env.cx);
        let mut audience = env.audience(id, &open.proposed.destinations);
        if open.lazy { audience.retain(|to| *to == id.delegate); }
        self.throttle.charge((verdict.size_bytes() * audience.len()) as u64, env.cx);
        let spans_origins = open.proposed.origin != env.cx.origin();
        let vote = Vote { id, ballot: self.ballot, stamp, verdict, spans_origins };
        if open.vote.replace(vote.clone()).is_some() {
            env.cx.mark(Mark::Revoted);
        }
        (open.progress_us, open.chase) = (env.cx.now_us, Backoff::new(env.cx.now_us, env.cx.timing.retry_us));
        if !planted(Bug::ReadIgnoresVoted) {
            self.conflicts.expose(open.place, stamp.counter);
        }
        env.publish_with_summary(&audience, Evidence::Vote(vote), open.index, |_| true);
    }

    /// Nobody waits for this entry: the proposals that a majority holds already determine the outcome.
    fn deliver(&mut self, id: TxnId, decision: Arc<Decision>, store: &impl View, env: &mut Env) {
        let Some(mut applied) = self.run_or_defer(id, decision.stamp, Some(&decision), store, env) else {
            return;
        };
        let Open { ref proposed, ref part, place, .. } = self.open[&id];
        // Any other contradiction means that data is wrong, and stops each replica that finds it as it applies the entry.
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
        let token_delay_ms =
            part.token.as_ref().map(|_| window.token_clock_ms - proposed.window.token_clock_ms);
        applied.settle(part, window, &decision.verdicts);
        self.throttle.charge(part.run_bytes(&applied) + LOGGING_FACTOR * decision.size_bytes(), env.cx);
        env.cx.trace(|| Event::Delivered(id, decision.stamp));
        self.log_delivery(id, decision, Ending::Proven, (applied.writes, applied.cost), token_delay_ms, env);
        self.conflicts.note_delivered(place, env.cx);
        self.close(id);
    }

    /// Certifies a part that is a whole transaction, and works out its writes, unless that would cost more than `allowance`.
    pub(super) fn run_alone(
        &mut self,
        part: &Share,
        window: TokenWindow,
        stamp: Stamp,
        allowance: u64,
        store: &impl View,
        env: &Env,
    ) -> Option<Applied> {
        let store = self.overlay.shortcut(part, store);
        let budget = env.cx.settings.limits.budget(allowance);
        let mut applied = run_within(budget, part, window, stamp, &self.overlay.over(&store))?;
        if part.logging_bytes(&applied.verdict) > allowance {
            return None;
        }
        applied.settle_alone(part, window);
        Some(applied)
    }

    /// Delivers a transaction without a vote, mostly in the same breath as it is proposed, while all that it touches is
    /// still in the processor's cache. No other shard can move its stamp, and it waits for nobody, so nothing can come
    /// before it unless this leader is deposed. Whatever is proposed after it lies behind it in the log, and falls with it.
    pub(super) fn deliver_alone(
        &mut self,
        id: TxnId,
        part: &Share,
        stamp: Stamp,
        applied: Applied,
        token_delay_ms: u64,
        env: &mut Env,
    ) {
        self.throttle.charge(part.run_bytes(&applied) + part.logging_bytes(&applied.verdict), env.cx);
        let Applied { verdict, writes, cost, .. } = applied;
        let decision = Arc::new(Decision { stamp, verdicts: smallvec![verdict], spans_origins: false });
        if planted(Bug::SolitaryToldEarly) {
            self.announce(id, Outcome::Decided(decision.clone()), env);
        }
        env.cx.trace(|| Event::RanAhead(id, stamp));
        let token_delay_ms = part.token.as_ref().map(|_| token_delay_ms);
        self.log_delivery(id, decision, Ending::IfHeld, (writes, cost), token_delay_ms, env);
        env.reserve(stamp, &[]);
    }

    /// `token_delay_ms` is `None` for a part without a token.
    fn log_delivery(
        &mut self,
        id: TxnId,
        decision: Arc<Decision>,
        ending: fn(Outcome) -> Ending,
        (writes, cost): (Vec<Write>, Cost),
        token_delay_ms: Option<u64>,
        env: &mut Env,
    ) {
        let ending = ending(Outcome::Decided(decision.clone()));
        let is_tentative = matches!(ending, Ending::IfHeld(_));
        self.forgetting.ends += decision.weight() - 1;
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
    }
}
