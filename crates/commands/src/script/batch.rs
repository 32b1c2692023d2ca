//! What follows a run of a [batch with scripts](super::members).
//!
//! One fetch serves all members. They then go to their shards as a batch of runs, with one decider that runs them all again, or else with
//! [shares](super::shares). A batch is only a shortcut: whatever it cannot do, it leaves unanswered, and the first such member then runs alone.
//! If neither helps against its rivals, it [waits in line](super::batch_line).

use std::collections::BTreeSet;
use std::sync::Arc;

use skein_data::script::{BatchRerun, Expected, RunKind, ScriptRun, decisive_keys, is_ending, seen_keys};
use skein_data::{Answer, ExpiryOp, Key, Op, Precision, ShardId, SlotMap, Step, Transaction, Write};

use super::batch_line::{MAX_CONFLICTS, Way};
use super::members::{count, read_for};
use super::run::Run;
use super::{Attempt, Execution, Legacy, Next, ScriptHost};
use crate::one_clock::OneClock;

/// A script that needs more rounds of keys is better off alone, where its loops are imitated.
const MAX_RUNS: u32 = 12;

/// A decider runs no more members, since it serves nobody else meanwhile.
const MAX_DECIDED_MEMBERS: u32 = 128;

impl Execution {
    /// Ends a batch of which nothing has taken effect.
    pub(super) fn give_up_batch(&mut self) -> Next {
        self.finish(Answer::Batch(Box::default()))
    }

    pub(super) fn go_on_with_batch(
        &mut self,
        mut run: Run,
        unknown_keys: &BTreeSet<Key>,
        host: &dyn ScriptHost,
    ) -> Next {
        if self.runs > MAX_RUNS
            || self.read_cache.is_truncated
            || self.contention.failed_turns >= MAX_CONFLICTS
        {
            return self.give_up_batch();
        }
        match self.choose_way(&run, host) {
            Way::InLine => return self.go_on_in_line(run, unknown_keys, host),
            Way::OneByOne => return self.give_up_batch(),
            Way::Together => {}
        }
        let (slots, ran) = (host.slot_map(), count(&run.steps));
        let mut owners = self.owners(&run, slots);
        let hot_shard = owners.is_empty().then(|| self.keep_to_one_hot_shard(&mut run, slots)).flatten();
        // The last few members must not hold up the others for a further round.
        if let Some(guesser) = run.first_guess(unknown_keys).map(|at| run.steps[at].member())
            && self.runs > 1
            && 2 * guesser >= count(&run.steps)
        {
            keep_members(&mut run, guesser);
            owners = self.owners(&run, slots);
        }
        if run.steps.is_empty() || self.conflicts >= MAX_CONFLICTS {
            return self.give_up_batch();
        }
        let requirements = self.unread_requirements(&run, slots);
        let has_guessed = run.first_guess(unknown_keys).is_some();
        // A leader that has all the keys can run the batch itself, if they are in its memory.
        let is_for_leader = run.writes() && run.has_one_shard(slots);
        self.has_advanced = has_guessed || !requirements.is_empty();
        let mut for_decider = None;
        if owners.is_empty() && (requirements.is_empty() && !is_for_leader) {
            for_decider = self.for_decider_of_batch(&mut run, has_guessed, unknown_keys, host);
        }
        if self.has_advanced && for_decider.is_none() && !(is_for_leader && self.runs == 1) {
            return match self.fetch_for_batch(run, requirements, unknown_keys, slots) {
                Some(fetch) => self.commit(fetch.into(), host),
                None => self.give_up_batch(),
            };
        }
        self.members_sent = count(&run.steps);
        let shares = self.shares(&mut run, owners, host);
        if has_guessed || hot_shard.is_some() || !shares.is_empty() || self.members_sent < ran {
            self.read_cache.last_writes = None;
        }
        let program = (is_for_leader || for_decider.is_some()).then(|| match self.members_sent {
            all if all == count(&self.program.steps) => self.program.clone(),
            some => Arc::new(self.program.first_members(some)),
        });
        let decider = hot_shard.or_else(|| seen_keys(&run.steps).next().map(|key| slots.shard_of(key)));
        let batch = if shares.is_empty() {
            decider.map(BatchRerun::Decider)
        } else {
            Some(BatchRerun::Shares(shares))
        };
        let kind = if self.runs == 1 { RunKind::First } else { RunKind::Repeated };
        let script_run = Some(ScriptRun { kind, for_decider, batch: batch.map(Box::new), turn: None });
        self.commit(Attempt { program, script_run, ..self.transaction(run).into() }, host)
    }

    /// Whether a batch with these answers seems to have met changes by other clients.
    pub(crate) fn has_met_rivals(&self, answers: &[Answer]) -> bool {
        self.conflicts > 0 || answers.len() < self.members_sent as usize
    }

    /// The records as a batch with these answers has left them, if it has gone as its last run expected.
    pub(crate) fn into_legacy_of_batch(self, answers: &[Answer]) -> Legacy {
        if answers.len() == self.members_sent as usize { self.into_legacy() } else { Legacy::default() }
    }

    /// Ends the run before a member that would need a second decider. Returns the first.
    fn keep_to_one_hot_shard(&self, run: &mut Run, slots: &SlotMap) -> Option<ShardId> {
        let hot_shards = Step::by_member(&run.steps).flat_map(|steps| {
            let hot = decisive_keys(steps).filter(|key| self.contention.is_hot(key));
            hot.map(|key| (steps[0].member(), slots.shard_of(key)))
        });
        let hot_shards = Vec::from_iter(hot_shards);
        let &(first, shard) = hot_shards.first()?;
        let other = hot_shards.iter().find(|(_, other)| *other != shard).map(|&(member, _)| member);
        let end = other.unwrap_or(u32::MAX).min(MAX_DECIDED_MEMBERS);
        keep_members(run, end);
        (first < end).then_some(shard)
    }

    /// As [`Execution::for_decider`]. If the members have read too much on other shards, it does with fewer of them.
    fn for_decider_of_batch(
        &self,
        run: &mut Run,
        has_guessed: bool,
        unknown_keys: &BTreeSet<Key>,
        host: &dyn ScriptHost,
    ) -> Option<Box<[Write]>> {
        loop {
            let (records, members) =
                (self.for_decider(run, has_guessed, unknown_keys, host), count(&run.steps));
            let is_needed = || run.writes() && run.decisive_keys().any(|key| self.contention.is_hot(key));
            if records.is_some() || has_guessed || members == 1 || !is_needed() {
                return records;
            }
            keep_members(run, members / 2);
        }
    }

    /// The reads that would let a run foresee declines, if those are likely and its shards cannot all see them.
    pub(super) fn unread_requirements(&self, run: &Run, slots: &SlotMap) -> Vec<(Op, Key)> {
        if !self.expects_declines || self.runs > 2 || run.has_one_shard(slots) {
            return Vec::new();
        }
        Vec::from_iter(run.steps.iter().filter_map(|Step { key, op, .. }| match op {
            Op::Require(condition) if !self.read_cache.has(key) => Some((read_for(condition), key.clone())),
            _ => None,
        }))
    }

    /// A transaction that is certain to be stale. It is no batch, so its answer has the records for all members.
    fn fetch_for_batch(
        &mut self,
        mut run: Run,
        reads: Vec<(Op, Key)>,
        unknown_keys: &BTreeSet<Key>,
        slots: &SlotMap,
    ) -> Option<Transaction> {
        run.turn_into_fetch(reads);
        let first_guess = run.first_guess(unknown_keys).map(|at| run.steps[at].key.clone());
        // What the node had at hand may be old, and one such record would end the batch.
        let is_old = |key: &&Key| self.read_cache.is_worth_fetching(key) && !self.contention.is_hot(key);
        let wanted = BTreeSet::from_iter(run.decisive_keys().filter(is_old).chain(unknown_keys).cloned());
        run.ask_for(|key| wanted.contains(key));
        self.reduce_to_fetch(&mut run, first_guess.as_ref(), &wanted, slots);
        run.into_fetch()
    }
}

impl Run {
    /// The first member that reads a lifetime on a second shard.
    pub(super) fn second_clock(&self, slots: &SlotMap) -> Option<u32> {
        let mut one_clock = OneClock::for_pipeline(slots);
        Step::by_member(&self.steps).find(|steps| !one_clock.admits(steps)).map(|steps| steps[0].member())
    }

    /// Ends a batch before that.
    pub(super) fn keep_to_one_clock(&mut self, slots: &SlotMap) {
        if let Some(member) = self.second_clock(slots) {
            keep_members(self, member);
            self.writes = None;
        }
    }

    /// Makes one transaction of a batch's members, and adds `reads`.
    pub(super) fn turn_into_fetch(&mut self, reads: Vec<(Op, Key)>) {
        let members = count(&self.steps);
        self.steps.retain(|step| !is_ending(step) && !matches!(step.op, Op::Token(_)));
        self.steps.iter_mut().for_each(|step| step.position = 0);
        // The records have the deadlines, and no shard need prove its time for those.
        for step in &mut self.steps {
            match step.op {
                Op::Expect(Expected::Left { .. }) => step.op = Op::Expect(Expected::Unknown),
                _ if step.shows_time() >= Some(Precision::Seconds) => {
                    step.op = step.op.on_same_deadline(ExpiryOp::ExpireTime)
                }
                _ => {}
            }
        }
        self.fetch(reads);
        self.fetch_ends_of_lists(members.into());
    }

    /// It may have writes, and has lost their tokens. So it must not go if there was no room to ask for anything.
    pub(super) fn into_fetch(self) -> Option<Transaction> {
        self.first_guess(&BTreeSet::new()).map(|_| Transaction { steps: self.steps, token: None })
    }
}

fn keep_members(run: &mut Run, members: u32) {
    run.steps.truncate(run.steps.partition_point(|step| step.member() < members));
}
