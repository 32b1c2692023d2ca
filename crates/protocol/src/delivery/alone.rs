//! Delivering a transaction of this shard alone without a vote.
//!
//! No other shard can move its timestamp, so once it waits for no lock, only a change of leader can put anything before it. Then its
//! entry is lost, and so are all later proposals, which follow it in the log. Nobody is told its outcome before that entry has committed.
//!
//! Most are delivered so right after their proposals. One that has had to wait is too if it needs a [date](super::dating), or is an
//! amended [script](super::scripts).

use std::sync::Arc;

use skein_data::{Applied, Timestamp, TokenWindow, Verdict, View};
use smallvec::smallvec;

use super::certify::Run;
use super::ends::Unannounced;
use super::flow::PartCosts;
use super::overlay::Located;
use super::polling::published;
use super::settled::Settled;
use super::timekeeping::TokenDate;
use super::{Env, Open, Owner, Queues, Scheduler};
use crate::context::Context;
use crate::{Decision, Event, Mark, PreparedPart, TxnId};

impl Open {
    pub(super) fn can_do_without_vote(&self) -> bool {
        self.proposed.destinations.len() == 1
            && !self.part.is_cross_shard_read
            && self.part.control().is_none()
            && self.progress.is_undecided()
    }
}

impl Scheduler {
    /// Logs the delivery of a part that has [run alone](super::Runner::run_alone).
    pub(super) fn deliver_alone(
        &mut self,
        id: TxnId,
        part: &PreparedPart,
        (window, timestamp): (TokenWindow, Timestamp),
        applied: Applied,
        env: &mut Env,
    ) -> Unannounced {
        let decide = |verdict| Decision::new(timestamp, smallvec![verdict]);
        self.deliver_unvoted(id, part, applied, decide, TokenDate::new(window, window), env)
    }

    /// Logs the delivery of a part that has been run and settled. `decide` makes the decision of its verdict.
    fn deliver_unvoted(
        &mut self,
        id: TxnId,
        part: &PreparedPart,
        applied: Applied,
        decide: impl FnOnce(Verdict) -> Decision,
        date: TokenDate,
        env: &mut Env,
    ) -> Unannounced {
        let work_bytes = part.run_bytes(&applied) + part.logging_bytes(&applied.verdict);
        self.throttle.charge_run(work_bytes, part, &applied, env.cx);
        let replies_bytes = part.reply_bytes(&applied) + part.others_replies_bytes();
        self.throttle.rest_after_writing(applied.written_bytes() + replies_bytes, env);
        let decision = Arc::new(decide(applied.verdict));
        let timestamp = decision.timestamp;
        env.cx.trace(|| Event::RanAhead(id, timestamp));
        env.cx.tracer.on_evaluated(id, Some(env.group.log().tail().index + 1), env.cx.monotonic_us);
        let token = part.has_token().then_some(date);
        let (writes, cost) = (applied.writes, applied.cost);
        let published = published(part, &decision.verdicts, (&writes, applied.key_events), env.cx);
        let index = self.log_delivery((id, published), decision.clone(), true, (writes, cost), token, env);
        env.group.reserve(self.leader.clock_to_save(timestamp), &[]);
        (index, decision)
    }

    /// Delivers a waiting transaction if it may pass all that are ahead of it. Otherwise a key with a deadline could
    /// have only one write for each round of replication.
    pub(super) fn pass_delivered(
        &mut self,
        id: TxnId,
        timestamp: Timestamp,
        store: &impl View,
        env: &mut Env,
    ) {
        let open @ &Open { lock, .. } = &self.open[&id];
        let Some(Owner::Transaction(ahead)) = self.conflicts.delivered_blocker(lock) else { return };
        if open.can_do_without_vote()
            && !self.slots.has_lost(open)
            && open.stage.script().is_none()
            && (self.open[&ahead].stage.script().is_none() || self.open[&ahead].others().next().is_some())
            && !self.throttle.holds(id)
            && !self.runner().is_ahead(id, store, env)
            && self.conflicts.may_pass_as_script(lock, &self.overlay.over(store), env.cx)
            && let Some(run) = self.runner().certify(id, Run::Vote(timestamp), store, env)
        {
            self.throttle.charge(run.cost.total_bytes(), env.cx);
            self.run_without_vote(id, self.open[&id].needs_date(&run), store, env);
        }
    }

    /// Runs and delivers a transaction whose turn has come.
    pub(super) fn run_without_vote(&mut self, id: TxnId, needs_date: bool, store: &impl View, env: &mut Env) {
        let Open { part, progress, .. } = &self.open[&id];
        // The script is not in the log, so only its delegate can have it run at a later time. It has had no vote.
        if needs_date && progress.is_inherited() && part.has_seen_lifetime() {
            return self.abandon(id, Mark::AbandonedOverdue, env);
        }
        if needs_date && self.is_outdated(id, env.cx) {
            return self.abandon(id, Mark::AbandonedOutdated, env);
        }
        let Open { proposed, part, .. } = &self.open[&id];
        let (part, timestamp) = (part.clone(), proposed.timestamp);
        let window = match needs_date {
            true => self.present_window(id, env.cx),
            false => self.timekeeper.dating_token(proposed.window),
        };
        let mut skipped = self.runner().run_skipped(id, Run::Vote(timestamp), env);
        skipped.iter_mut().for_each(|applied| applied.settle_alone(&part, window));
        let allowance = self.throttle.allowance(env);
        let applied =
            skipped.or_else(|| self.runner().run_alone(&part, window, timestamp, allowance, store, env));
        let Some(applied) = applied else {
            self.throttle.charge_attempt(env.cx);
            return self.throttle.defer(id, None, false, env.cx);
        };
        if let Some(objection) = self.open[&id].lacks_room(id, part.disk_bytes(&applied), env) {
            return self.abandon_after_run(id, objection, &applied, env);
        }
        self.deliver_in_turn(id, window, applied, Settled::default(), env);
    }

    /// Delivers a transaction that has run at `window`. It keeps its keys until that has committed. If it has `others`,
    /// its run is not settled yet.
    pub(super) fn deliver_in_turn(
        &mut self,
        id: TxnId,
        window: TokenWindow,
        mut applied: Applied,
        others: Settled,
        env: &mut Env,
    ) {
        let &Open { ref proposed, ref part, lock, .. } = &self.open[&id];
        let (part, timestamp, logged) = (part.clone(), self.conflicts.floor(lock), proposed.window);
        let own = proposed.destinations.partition_point(|&shard| shard < env.cx.me.shard);
        let (is_alone, Settled { mut verdicts, revisions, .. }) = (others.verdicts.is_empty(), others);
        if !is_alone {
            verdicts.insert(own, applied.verdict.clone());
            applied.settle(&part, window, &verdicts);
        }
        if window.now_ms != logged.now_ms || (!is_alone && applied.depends_on_time()) {
            self.date(id, window.now_ms, env);
        }
        let decide = |verdict| {
            let verdicts = if is_alone { smallvec![verdict] } else { verdicts };
            Decision { revisions: revisions.into(), ..Decision::new(timestamp, verdicts) }
        };
        let delivered = self.deliver_unvoted(id, &part, applied, decide, TokenDate::new(logged, window), env);
        self.ends.announce_on_commit(id, Some(delivered));
        let open = self.open.get_mut(&id).expect("it is open until a majority holds its delivery");
        open.progress.end();
        open.lock = self.conflicts.keep_for_delivered_script(open.lock, &mut self.overlay);
    }
}

impl Queues<'_> {
    /// Whether a part would get its lock at once at `timestamp`. Only keys that others have claimed are examined.
    pub(super) fn is_uncontended(
        &self,
        id: TxnId,
        (part, located): (&PreparedPart, &Located),
        timestamp: Timestamp,
        is_script: bool,
        store: &impl View,
        cx: &mut Context,
    ) -> bool {
        if self.conflicts.has_slot_lock()
            || part.takes_snapshot().is_some()
            || part.control().is_some()
            || part.has_listed_keys()
        {
            return false;
        }
        let contested = part
            .claims_by(|key| located.row(key, self.overlay).filter(|&row| self.conflicts.is_claimed(row)));
        self.conflicts.would_pass((id, part), contested, timestamp, is_script, &self.overlay.over(store), cx)
    }
}
