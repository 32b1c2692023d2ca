//! A script of several shards whose keys are contended on one of them. That shard is its **decider**, and goes last.
//!
//! The decider's part comes with the script and with the [other parts](crate::OtherParts). If it is fresh and has no rivals, its
//! leader votes as usual. Otherwise the script keeps its place, without a vote, until its timestamp is final and the votes of all
//! other shards count. It then holds all its locks, and the leader runs it again, like a [script](super::scripts) of one shard. If
//! that run's other parts are the same or [fit](super::revising), their votes hold for it too, and the leader logs the new steps and the delivery.
//! The next script runs at once, so the rate at a hot key does not depend on the network.
//!
//! - Nobody can reach another outcome, because this shard has not voted. That holds only for the leader which has proposed
//!   the part, and only before its first vote. The script is not logged, and is dropped with that vote.
//! - Nobody is told the outcome before the delivery has committed, and until then only such scripts pass it.
//! - A successor that finds the new steps without the delivery votes on them. That happens only if they leave the other parts as they were.
//! - Until then the leader may [abandon](super::abandoning) the script, so the failure of another shard leaves no hot key in doubt.
//!
//! If another shard's part needs a [date](super::dating), it waits for word of this shard's lock. Then this leader votes after all,
//! unless it has a valid [offer](super::offers).

use skein_data::script::seen_keys;
use skein_data::{Applied, Claim, Key, Map, Timestamp, TokenWindow, Transaction, Verdict, View, run_within};

use super::certify::Run;
use super::flow::PartCosts;
use super::scripts::NoRerun;
use super::settled::Settled;
use super::{Env, LockId, Open, Queues, Runner, Scheduler, Stage, queues};
use crate::context::Context;
use crate::learner::Others;
use crate::{Mark, PreparedPart, TxnId};

/// The keys at which scripts have lately had rivals, and until when that counts. A vote there could leave the key in doubt.
#[derive(Clone, Debug, Default)]
pub(super) struct ContendedKeys {
    until_us: Map<Key, u64>,
    /// The last contended script got new steps. Then the next is not even checked before it is run again.
    was_amended: bool,
}

impl ContendedKeys {
    /// Whether a script has read one of them.
    pub fn are_read_by(&self, part: &PreparedPart, cx: &Context) -> bool {
        !self.until_us.is_empty() && seen_keys(&part.steps).any(|key| self.contains(key, cx))
    }

    fn contains(&self, key: &Key, cx: &Context) -> bool {
        self.until_us.get(key).is_some_and(|&until_us| cx.now_us < until_us)
    }

    pub fn sweep(&mut self, cx: &mut Context) {
        cx.count_steps(self.until_us.len());
        self.until_us.retain(|_, until_us| cx.now_us < *until_us);
    }

    /// Whether the script writes a key that others of several shards write too, or lately have.
    fn note_rivals(&mut self, lock: LockId, queues: Queues, cx: &Context) -> bool {
        let mut is_contended = false;
        for &(row, _) in queues.conflicts.claims(lock).iter().filter(|(_, claim)| *claim == Claim::Write) {
            let key = queues.overlay.key(row);
            if queues.conflicts.has_rival(lock, row) {
                self.until_us.insert(key.clone(), cx.now_us + cx.timing.failover_us());
            }
            is_contended |= !self.until_us.is_empty() && self.contains(key, cx);
        }
        is_contended
    }
}

impl Open {
    /// Whether its script is known to be stale here, or has read keys of other shards, which may lend newer records.
    fn awaits_others(&self) -> bool {
        let may_borrow = |script: &Transaction| {
            self.part.others.as_ref().is_some_and(|others| !others.records.is_empty())
                && script.may_be_revised()
        };
        match &self.stage {
            Stage::MayDecide(script) => may_borrow(script),
            _ => true,
        }
    }
}

impl Scheduler {
    /// Takes the next step of a script that this shard may decide, and whose turn has come.
    pub(super) fn decide_last(&mut self, id: TxnId, timestamp: Timestamp, store: &impl View, env: &mut Env) {
        if self.throttle.holds(id) {
            return;
        }
        let is_contended = self.contended.note_rivals(self.open[&id].lock, queues!(self), env.cx);
        let is_valid = |validity| {
            self.open[&id].is_valid(validity, self.leader.ballot(), self.timekeeper.window(env.cx).now_ms)
        };
        let others =
            env.learner.others(id, timestamp, is_valid, |loan| self.chains.lead_up_to(loan, &self.open));
        match others.filter(|_| self.open[&id].progress.is_final()) {
            Some(Others::Voted(verdicts)) => self.run_last(
                id,
                timestamp,
                Settled::of(verdicts, |loan| self.chains.records(loan)),
                is_contended,
                store,
                env,
            ),
            Some(Others::NeedVote) => self.leave_to_vote(id),
            None if is_contended || self.open[&id].awaits_others() => {}
            None => self.vote_unless_stale(id, timestamp, store, env),
        }
    }

    fn vote_unless_stale(&mut self, id: TxnId, timestamp: Timestamp, store: &impl View, env: &mut Env) {
        let lock = self.open[&id].lock;
        if self.conflicts.follows_delivered(lock, timestamp, &self.overlay.over(store), env.cx) {
            return;
        }
        let Some(run) = self.runner().certify(id, Run::Vote(timestamp), store, env) else { return };
        if run.verdict.staleness().is_some_and(|snapshot| !snapshot.is_mistimed) {
            self.throttle.charge(run.cost.total_bytes(), env.cx);
            let stage = &mut self.open[&id].stage;
            *stage = Stage::DecideLast(stage.script().expect("only a script is decided").clone());
        } else {
            self.drop_script(id);
            self.vote_on(id, timestamp, run, store, env);
        }
    }

    /// Makes it a transaction like any other.
    pub(super) fn leave_to_vote(&mut self, id: TxnId) {
        self.drop_script(id);
        self.conflicts.wake(self.open[&id].lock);
    }

    /// Delivers a script that holds its locks on all shards, given the verdicts of the `others`.
    fn run_last(
        &mut self,
        id: TxnId,
        timestamp: Timestamp,
        mut others: Settled,
        is_contended: bool,
        store: &impl View,
        env: &mut Env,
    ) {
        let open @ &Open { ref part, lock, .. } = &self.open[&id];
        let (old, is_timed) = (part.clone(), part.has_seen_lifetime() || open.has_read_time());
        let window = self.present_window(id, env.cx);
        let budget = env.cx.settings.limits.budget(self.throttle.allowance(env));
        let is_stale = (is_contended && self.contended.was_amended)
            || others.has_lent_reads()
            || old.is_stale(window.time(), budget, &self.overlay.over(store));
        let may_commit = !others.verdicts.iter().any(|verdict| matches!(verdict, Verdict::Stale(_)));
        let rerun = ((is_stale || is_timed) && may_commit)
            .then(|| self.runner().rerun_last(id, &others, window, store, env));
        let mut is_rerun = false;
        let amended = match rerun {
            Some(Err(NoRerun::Throttled)) => return self.throttle.defer(id, None, false, env.cx),
            Some(Ok((fresh, revised))) if is_timed || fresh != old || !revised.revisions.is_empty() => {
                let keys = self.keys_to_take(id, &fresh, env.cx);
                keys.inspect(|_| (others, is_rerun) = (revised, true)).map(|keys| (fresh, keys))
            }
            Some(Ok((_, same))) => {
                (others, is_rerun) = (same, true);
                None
            }
            Some(Err(NoRerun::Impossible)) | None => None,
        };
        if others.has_lent_reads() && !is_rerun {
            match (!may_commit).then(|| self.runner().drop_lent_reads(id, &others, window, env.cx)).flatten()
            {
                Some(rest) => others = rest,
                // The lender's next loan may have the records that were lacking.
                None if self.chains.end(&others) => return self.conflicts.wake(lock),
                None => return self.leave_to_vote(id),
            }
        }
        if is_contended {
            self.contended.was_amended = amended.is_some();
        }
        // A vote is quicker and releases its keys sooner, but ends a chain of loans. And only with one can a script wait for the time that it expects.
        if amended.is_none()
            && (old.expected_time_ms().is_some()
                || (others.lent_keys().next().is_none()
                    && !self.conflicts.follows_delivered(lock, timestamp, &self.overlay.over(store), env.cx)))
        {
            return self.leave_to_vote(id);
        }
        let part = amended.as_ref().map_or(&old, |(fresh, _)| fresh);
        self.runner().read_for_waiters(part, store, env.cx);
        let Some(run) = self.runner().run_unsettled(part, (window, timestamp), &others, store, env) else {
            self.throttle.charge_attempt(env.cx);
            return self.throttle.defer(id, None, false, env.cx);
        };
        let objection = self.open[&id].lacks_room(id, part.disk_bytes(&run), env);
        if let Some(objection) = objection.or_else(|| queues!(self).objection_to_vote(id, &run, env)) {
            return self.abandon_after_run(id, objection, &run, env);
        }
        match amended {
            Some(amended) => self.amend(id, amended, !others.revisions.is_empty(), env),
            None if self.open[&id].has_lapsed(env.cx) => {
                return self.abandon(id, Mark::AbandonedOutdated, env);
            }
            None => {}
        }
        mark_decision(&others, env.cx);
        if others.lent_keys().next().is_some() {
            others.rule_out_dates(&old);
            let is_applied =
                Verdict::are_applied(&[&others.verdicts[..], std::slice::from_ref(&run.verdict)].concat());
            let followers = self.chains.on_delivered(id, &others, is_applied, env.cx);
            followers.iter().filter_map(|it| self.open.get(it)).for_each(|it| self.conflicts.wake(it.lock));
        }
        self.deliver_in_turn(id, window, run, others, env);
    }
}

fn mark_decision(others: &Settled, cx: &mut Context) {
    cx.mark(Mark::DecidedLast);
    others.revisions.iter().for_each(|_| cx.mark(Mark::PartRevised));
    if others.lent_keys().any(|lent| lent.after.is_some()) {
        cx.mark(Mark::ChainFollowed);
    }
}

impl Runner<'_> {
    fn run_unsettled(
        &mut self,
        part: &PreparedPart,
        (window, timestamp): (TokenWindow, Timestamp),
        others: &Settled,
        store: &impl View,
        env: &Env,
    ) -> Option<Applied> {
        let budget = env.cx.settings.limits.budget(self.throttle.allowance(env));
        let view = self.overlay.over(store);
        let run = run_within(budget, part, window, timestamp, &view)
            .filter(|run| part.logging_bytes(&run.verdict) <= budget.allowance_bytes)?;
        if !env.cx.subscribers.wants_key_events() {
            return Some(run);
        }
        let verdicts = [&others.verdicts[..], std::slice::from_ref(&run.verdict)].concat();
        self.throttle.with_key_events((part, run), (window, timestamp), Some(&verdicts), &view, env.cx)
    }
}
