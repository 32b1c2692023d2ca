//! Voting on a transaction, and delivering it.

use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::{Applied, Stamp, View, Write, apply, apply_alone, certify};
use smallvec::smallvec;

use super::{Ending, Entry, Env, Open, Proposed, Scheduler};
use crate::multicast::Learned;
use crate::{Decision, Event, Evidence, Held, Mark, Outcome, Share, TxnId, Vote};

impl Scheduler {
    pub fn on_learned(&mut self, id: TxnId, learned: &Learned, env: &mut Env) {
        let Some(open) = self.open.get_mut(&id).filter(|open| !open.abandoned && open.outcome.is_none())
        else {
            return;
        };
        self.conflicts.wake(open.place);
        if let Learned::Outcome(outcome) = learned {
            open.outcome = Some(outcome.clone());
        }
        let (stamp, is_final) = match learned {
            Learned::Tentative(stamp) if !open.is_final => (*stamp, false),
            Learned::Final(stamp) => (*stamp, true),
            Learned::Outcome(Outcome::Decided(decision)) => (decision.stamp, true),
            Learned::Tentative(_) | Learned::Outcome(Outcome::Refused) => return,
        };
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
        if open.abandoned {
            return;
        }
        if open.outcome == Some(Outcome::Refused) {
            self.close(id);
            self.log_end(id, Entry::Abandon(id), Ending::Proven(Outcome::Refused), env);
            return;
        }
        let Some(stamp) = open.stamp else { return };
        // Whoever has had its turn keeps it: nothing can come before it any more.
        let had_turn = open.vote.as_ref().is_some_and(|vote| vote.stamp == stamp)
            || (open.outcome.is_some() && planted(Bug::DeliverWithoutWait));
        if !had_turn && !self.conflicts.may_pass(open.place, stamp, &self.overlay, store, env.cx) {
            return;
        }
        match open.outcome.clone() {
            Some(Outcome::Decided(decision)) => self.deliver(id, decision, store, env),
            _ if had_turn || (open.vote.is_some() && planted(Bug::NoRevote)) => {}
            _ => self.vote(id, stamp, store, env),
        }
    }

    fn vote(&mut self, id: TxnId, stamp: Stamp, store: &impl View, env: &mut Env) {
        let open = self.open.get_mut(&id).expect("only an open transaction is voted on");
        let verdict = certify(&open.part, open.proposed.window, &self.overlay.over(store));
        let vote = Vote { id, ballot: self.ballot, stamp, verdict };
        if open.vote.replace(vote.clone()).is_some() {
            env.cx.mark(Mark::Revoted);
        }
        open.progress_us = env.cx.now_us;
        if !planted(Bug::ReadIgnoresVoted) {
            self.conflicts.expose(open.place);
        }
        let audience = env.audience(id, &open.proposed.destinations);
        env.publish_with_summary(&audience, Evidence::Vote(vote), open.index, |_| true);
    }

    /// Nobody waits for this entry: the proposals that a majority holds already determine the outcome.
    fn deliver(&mut self, id: TxnId, decision: Arc<Decision>, store: &impl View, env: &mut Env) {
        let Open { proposed, part, .. } = &self.open[&id];
        let applied =
            apply(part, proposed.window, decision.stamp, &decision.verdicts, &self.overlay.over(store));
        env.cx.trace(|| Event::Delivered(id, decision.stamp));
        self.log_delivery(id, decision, Ending::Proven, applied.writes, env);
        self.close(id);
    }

    /// Votes on a transaction and delivers it in the same breath as it is proposed, while all that it touches is still
    /// in the processor's cache. No other shard can move its stamp, and it waits for nobody, so nothing can come before
    /// it unless this leader is deposed. Whatever is proposed after it lies behind it in the log, and falls with it.
    pub(super) fn run_at_once(
        &mut self,
        id: TxnId,
        proposed: &Proposed,
        part: &Share,
        store: &impl View,
        env: &mut Env,
    ) {
        let &Proposed { stamp, window, .. } = proposed;
        let store = self.overlay.shortcut(part, store);
        let Applied { verdict, writes } = apply_alone(part, window, stamp, &self.overlay.over(&store));
        let decision = Arc::new(Decision { stamp, verdicts: smallvec![verdict] });
        if planted(Bug::SolitaryToldEarly) {
            self.announce(id, Outcome::Decided(decision.clone()), env);
        }
        env.cx.trace(|| Event::RanAhead(id, stamp));
        self.log_delivery(id, decision, Ending::IfHeld, writes, env);
        env.reserve(stamp, &[]);
    }

    fn log_delivery(
        &mut self,
        id: TxnId,
        decision: Arc<Decision>,
        ending: fn(Outcome) -> Ending,
        writes: Vec<Write>,
        env: &mut Env,
    ) {
        let ending = ending(Outcome::Decided(decision.clone()));
        let is_tentative = matches!(ending, Ending::IfHeld(_));
        let index = self.log_end(id, Entry::Deliver(id, decision), ending, env);
        self.overlay.write(index, writes, is_tentative);
    }
}
