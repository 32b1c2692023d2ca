//! A script with hot keys on a second shard, such as another train or an outbox. Its [decider](super::deciding) cannot help there:
//! a vote holds those keys until the outcome comes, so they would pass one script in each round trip.
//!
//! So that shard's leader also sends the decider a **loan**, which the decider may count in place of the vote. It has the records of the keys
//! that the script [reads](Usage::Reads), and the verdict on the other steps. The decider certifies the new steps on those records, and its
//! decision [carries](super::revising) them. A loan need not wait for earlier loans to the same decider. It names the one just ahead at each
//! key, and the decider [follows that chain](super::borrowing).
//!
//! - A loan passes only loans, and only at keys that both write with the same [`Usage`]. Both timestamps must be final, so nothing can
//!   come between them, under any leader. At all its other keys the script has its lock, as for a vote.
//! - From then on the script may take effect at any moment. So it is not abandoned here, and reads wait for it.
//! - Its lock keeps its place, so the chain is delivered in the order of the timestamps.
//! - When its turn comes it gets its vote like any other, with a loan that names nobody. So a loan that is lost or cannot be
//!   counted only costs time, and a new leader on either side needs to know nothing of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::script::Usage;
use skein_data::{Applied, Cost, Key, Part, StreamId, Timestamp, Verdict, View, Write, run_within};

use super::certify::is_skipped;
use super::conflicts::Passing;
use super::flow::PartCosts;
use super::missed_entries::may_remove_entries;
use super::{
    AwaitedKeys, Conflicts, Env, OpenTxns, Overlay, Owner, Scheduler, Slots, Throttle, Timekeeper, queues,
};
use crate::{Ballot, Evidence, LentKey, Loan, Mark, TxnId};

/// No loan has more bytes of records, or more keys.
const MAX_LENT_BYTES: u64 = 16 << 10;
const MAX_LENT_KEYS: usize = 16;

/// Makes loans. It changes no data and no lock's place.
pub(super) struct Lender<'a> {
    open: &'a mut OpenTxns,
    conflicts: &'a mut Conflicts,
    overlay: &'a Overlay,
    awaited: &'a AwaitedKeys,
    slots: &'a Slots,
    throttle: &'a mut Throttle,
    timekeeper: &'a mut Timekeeper,
    ballot: Ballot,
}

impl<'a> Lender<'a> {
    pub fn of(scheduler: &'a mut Scheduler) -> Self {
        let Scheduler { leader, open, conflicts, overlay, awaited, slots, throttle, timekeeper, .. } =
            scheduler;
        Self { open, conflicts, overlay, awaited, slots, throttle, timekeeper, ballot: leader.ballot() }
    }

    /// Call it for a script that has just been proposed. A queue of loans to one decider may be long, since none waits for a message.
    #[cold]
    pub fn on_proposed(&mut self, id: TxnId) {
        let open = &self.open[&id];
        let is_alike = |owner| matches!(owner, Owner::Transaction(it) if self.open[&it].part.borrower() == open.part.borrower());
        Passing(self.conflicts, open.lock).expect_chain(is_alike);
    }

    /// Lends ahead of the vote on this `run`, if that would be stale, keep others waiting, or not cover another field of a hash.
    #[cold]
    pub fn lend_in_turn(
        &mut self,
        id: TxnId,
        timestamp: Timestamp,
        run: &Applied,
        store: &impl View,
        env: &mut Env,
    ) {
        let part = self.open[&id].part.clone();
        let is_stale = matches!(run.verdict, Verdict::Stale(_));
        let fills_table =
            || part.steps.iter().any(|step| step.op.uses_table() && step.op.without_values().is_some());
        if is_stale || fills_table() || part.claimed_keys().any(|key| self.has_rival(id, key)) {
            let keys = self.keys_to_lend(id, is_stale, &BTreeMap::new());
            self.lend(id, timestamp, keys, Some(run), store, env);
        }
    }

    /// Lends for a script that must wait, if only loans are in its way.
    #[cold]
    pub fn lend_ahead(&mut self, id: TxnId, timestamp: Timestamp, store: &impl View, env: &mut Env) {
        let open = &self.open[&id];
        if !open.progress.is_final() || self.throttle.holds(id) {
            return;
        }
        let (part, lock) = (open.part.clone(), open.lock);
        let ahead = |(key, usage)| Some((key, self.loan_ahead(id, key, usage)?));
        let ahead = BTreeMap::from_iter(part.lendable_keys().into_iter().filter_map(ahead));
        let rows = Vec::from_iter(ahead.keys().filter_map(|key| self.overlay.find(key)));
        let is_told = self.open[&id].loan.as_ref().is_some_and(|loan| {
            let named = loan.keys.iter().filter_map(|lent| Some((&lent.key, lent.after?)));
            loan.timestamp == timestamp && named.eq(ahead.iter().map(|(key, ahead)| (*key, *ahead)))
        });
        if !ahead.is_empty()
            && !is_told
            && Passing(self.conflicts, lock).waits_only_at(&rows, &self.overlay.over(store), env.cx)
        {
            let keys = self.keys_to_lend(id, true, &ahead);
            self.lend(id, timestamp, keys, None, store, env);
        }
    }

    /// For a script that has a loan and a final timestamp.
    pub fn let_others_follow(&mut self, id: TxnId) {
        Passing(self.conflicts, self.open[&id].lock).wake_waiters();
    }

    fn has_rival(&self, id: TxnId, key: &Key) -> bool {
        self.overlay.find(key).is_some_and(|row| self.conflicts.has_rival(self.open[&id].lock, row))
    }

    /// The transaction just ahead at `key`, if a loan may pass it there.
    fn loan_ahead(&mut self, id: TxnId, key: &Key, usage: Usage) -> Option<TxnId> {
        let (own, row) = (&self.open[&id], self.overlay.find(key)?);
        let most = own.part.most_ahead(key).filter(|_| usage != Usage::Reads);
        let Owner::Transaction(ahead) = Passing(self.conflicts, own.lock).writer_ahead(row, most)? else {
            return None;
        };
        let other = &self.open[&ahead];
        let loan = other.loan.as_ref().filter(|_| other.part.borrower() == own.part.borrower())?;
        let is_placed = other.progress.is_final() && loan.timestamp == self.conflicts.floor(other.lock);
        let is_alike = loan.keys.iter().any(|lent| lent.key == *key && lent.usage == usage);
        // What a trim removes is kept for blocked readers only in its turn.
        let robs_reader = self.awaited.last_reader(key, StreamId::MAX).is_some()
            && own.part.steps.iter().any(|step| step.key == *key && may_remove_entries(&step.op));
        (is_placed && is_alike && !robs_reader).then_some(ahead)
    }

    /// The keys at which others are `ahead` or behind, and if the script `may_be_stale`, all that it reads. They lack their records.
    fn keys_to_lend(&self, id: TxnId, may_be_stale: bool, ahead: &BTreeMap<&Key, TxnId>) -> Vec<LentKey> {
        let is_lent = |&(key, usage): &(&Key, Usage)| {
            ahead.contains_key(key) || self.has_rival(id, key) || (may_be_stale && usage == Usage::Reads)
        };
        let keys = self.open[&id].part.lendable_keys().into_iter().filter(is_lent);
        keys.map(|(key, usage)| LentKey {
            key: key.clone(),
            usage,
            after: ahead.get(key).copied(),
            records: Vec::new(),
        })
        .collect()
    }

    /// Sends a loan of `keys`, if the part allows one. `whole` is its run, if its turn has come.
    fn lend(
        &mut self,
        id: TxnId,
        timestamp: Timestamp,
        keys: Vec<LentKey>,
        whole: Option<&Applied>,
        store: &impl View,
        env: &mut Env,
    ) -> Option<()> {
        let open = &self.open[&id];
        let is_small = open.part.packed().len() as u64 <= env.cx.settings.limits.cheap_bytes
            && keys.len() <= MAX_LENT_KEYS;
        if !is_small || self.slots.has_lost(open) || is_skipped(id, env) {
            return None;
        }
        let (verdict, ballot, borrower) = (Verdict::Moved, self.ballot, open.part.borrower()?);
        let mut loan = Loan { id, ballot, timestamp, verdict, validity: None, keys };
        let mut rest = match whole.filter(|_| loan.keys.iter().all(|lent| lent.usage != Usage::Reads)) {
            Some(whole) => whole.clone(),
            None => self.run_rest(&loan, whole.is_none(), store, env)?,
        };
        if !rest.verdict.is_independent_of_values()
            || !self.open[&id].part.has_room_for_appends(&self.overlay.over(store))
        {
            return None;
        }
        rest.true_until_ms = rest.true_until_ms.min(self.add_records(&mut loan, store, env)?);
        if rest.depends_on_time() {
            let now_ms = self.timekeeper.window(env.cx).now_ms;
            loan.validity = Some(queues!(self).offer(id, &rest, now_ms, env)?.validity);
        } else if queues!(self).objection_to_vote(id, &rest, env).is_some() {
            return None;
        }
        let loan = Arc::new(Loan { verdict: rest.verdict, ..loan });
        env.cx.mark(if whole.is_some() { Mark::Lent } else { Mark::LentAhead });
        env.group.send_as_leader(env.directory.leader(borrower), Evidence::Loan(loan.clone()), env.cx);
        let open = &mut self.open[&id];
        (open.loan, open.timers.progress_us) = (Some(loan), env.cx.now_us);
        self.conflicts.mark_voted(open.lock, timestamp.counter);
        if open.progress.is_final() {
            self.let_others_follow(id);
        }
        Some(())
    }

    /// Runs the steps that the decider will not certify. If the throttle stops that and it `may_wait`, it is tried again.
    fn run_rest(&mut self, loan: &Loan, may_wait: bool, store: &impl View, env: &mut Env) -> Option<Applied> {
        let open = &self.open[&loan.id];
        let mut rest = Part::clone(&open.part);
        rest.steps.retain(|step| !loan.reads(&step.key));
        let budget = env.cx.settings.limits.budget(self.throttle.allowance(env));
        let run = run_within(budget, &rest, open.proposed.window, loan.timestamp, &self.overlay.over(store));
        match &run {
            Some(run) => self.throttle.charge(open.part.run_bytes(run), env.cx),
            None if may_wait => {
                self.throttle.charge_attempt(env.cx);
                self.throttle.defer(loan.id, None, false, env.cx);
            }
            None => {}
        }
        run
    }

    /// Gives a loan its records, and returns the first of their deadlines. No script in a chain can give a key an earlier one.
    fn add_records(&mut self, loan: &mut Loan, store: &impl View, env: &Env) -> Option<u64> {
        let (open, view) = (&self.open[&loan.id], self.overlay.over(store));
        let budget = env.cx.settings.limits.budget(self.throttle.allowance(env));
        let (mut first_deadline_ms, mut bytes) = (u64::MAX, 0);
        for lent in loan.keys.iter_mut().filter(|lent| lent.usage == Usage::Reads) {
            let deadline_ms = view.get_if_cached(&lent.key)?.and_then(|record| record.deadline_ms);
            first_deadline_ms =
                first_deadline_ms.min(open.proposed.window.time().of_stored(deadline_ms.unwrap_or(u64::MAX)));
            if lent.after.is_none() {
                lent.records = open.part.records_at(&lent.key, open.proposed.window.time(), budget, &view)?;
                lent.records.iter_mut().flat_map(|(_, record)| record).for_each(|it| it.deadline_ms = None);
                bytes += size_bytes(&lent.records);
            }
        }
        self.throttle.charge(bytes, env.cx);
        (bytes <= MAX_LENT_BYTES).then_some(first_deadline_ms)
    }
}

pub(super) fn size_bytes(records: &[Write]) -> u64 {
    records.iter().map(|(key, record)| Cost::of(key, record.as_ref()).total_bytes()).sum()
}
