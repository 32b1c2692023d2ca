//! Load shedding, which keeps the wait at every key short so that no backlog forms at a leader.
//!
//! A transaction that waits at one key holds its other keys, on other shards too, so waits spread. Requests should wait
//! at their delegates instead, where they hold nothing. Each sweep applies three rules:
//!
//! 1. A transaction is **stalled** if another of its shards has stopped answering. If it blocks others it is
//!    [abandoned](crate::delivery::abandoning). If it cannot be abandoned, it is **in doubt**. One whose shards are only slow
//!    is not abandoned for others that need the same shards. Each would be abandoned for the next, and none would commit.
//! 2. A request that would wait for a transaction in doubt is refused, on arrival or while it waits.
//! 3. A key is **congested** while some transaction has waited there too long. New ones are then admitted with a
//!    warning, like TCP's explicit congestion notification, and refused only if the queue is far too old or too long.
//!    Queued ones stay, because the first of them hold votes on other shards. Urgent requests get no warning and have
//!    higher limits, so the delegates whose clients have waited least slow down.
//!
//! During a rolling restart, the first two [spare](Queues::outwaits_handover) a short queue whose members all need the same shards.
//!
//! Each warning or refusal names the key, and the [delegate](crate::delegate) then limits what it sends for that key.

use skein_data::{Claim, Part, ShardId, View};
use skein_multicast::Phase;

use super::Objection;
use crate::context::Context;
use crate::delivery::overlay::RowId;
use crate::delivery::{Conflicts, Env, Intake, LockId, Open, OpenTxns, Overlay, Owner, Queues, queues};
use crate::{Contention, Mark, Notice, Order, PreparedPart, TxnId};

/// The wait at which a key is congested, in multiples of the [`StallTimeout`].
const LONGEST_WAIT: u64 = 3;

/// The wait at which a key refuses new transactions, in the same unit.
const CLOSING_WAIT: u64 = 9;

/// An urgent request is refused only at this many times a key's usual limits.
const URGENT_FACTOR: u32 = 3;

/// A longer queue is not searched for a request that a stalled transaction delays needlessly.
const MAX_ALIKE: usize = 16;

/// How long another shard may take before it counts as stalled. Like TCP's retransmission timeout it adapts, here to
/// the time that timestamps take to become final, so that a uniformly slow cluster abandons nothing.
#[derive(Clone, Debug, Default)]
pub(in crate::delivery) struct StallTimeout {
    mean_us: f64,
    deviation_us: f64,
}

impl StallTimeout {
    /// Timestamps become final a batch at a time, so one sample must count for little.
    const GAIN: f64 = 1.0 / 128.0;

    pub fn us(&self, cx: &Context) -> u64 {
        self.times_us(1, cx)
    }

    /// The timeout with its adaptive part multiplied by `factor`.
    fn times_us(&self, factor: u64, cx: &Context) -> u64 {
        let (timing, usual_us) = (&cx.timing, (self.mean_us + 4.0 * self.deviation_us) as u64);
        (factor * usual_us.min(timing.refuse_us / 8)).max(timing.patience_us)
    }

    /// Samples the time that `open` has taken to get its final timestamp.
    pub fn on_final(&mut self, open: &Open, cx: &Context) {
        if !open.progress.is_inherited() && open.proposed.destinations.len() > 1 {
            self.add_sample(cx.now_us - open.timers.opened_us, cx);
        }
    }

    fn add_sample(&mut self, took_us: u64, cx: &Context) {
        // Outliers are clamped, because a wait for a failover says nothing about the usual time.
        let error_us = took_us.min(2 * self.us(cx)) as f64 - self.mean_us;
        self.mean_us += Self::GAIN * error_us;
        self.deviation_us += Self::GAIN * (error_us.abs() - self.deviation_us);
    }

    /// Marks the locks that are in doubt and the keys that are congested. Returns the stalled transactions that should be abandoned.
    pub fn find_stalls(
        &mut self,
        (all, conflicts, overlay): (&OpenTxns, &mut Conflicts, &Overlay),
        env: &mut Env,
    ) -> Vec<TxnId> {
        let patience_us = self.us(env.cx);
        let (mut in_the_way, mut slow) = (Vec::new(), Vec::new());
        env.cx.count_steps(all.len());
        // While all shards answer, a younger one is neither stalled nor slow.
        let is_calm = env.directory.is_calm(patience_us, env.cx);
        let young_us = if is_calm { patience_us.min(env.cx.timing.failover_us()) } else { 0 };
        let old = all.opened_before((env.cx.now_us + 1).saturating_sub(young_us));
        for (&id, open) in old.filter(|(_, open)| !open.progress.is_ending()) {
            let (is_stalled, waited_us) =
                (open.is_stalled(patience_us, env), env.cx.now_us - open.timers.opened_us);
            let queues = Queues { open: all, conflicts, overlay };
            if is_stalled && !open.may_be_abandoned() {
                conflicts.doubt(open.lock, open.timers.progress_us);
            } else if is_stalled
                && conflicts.is_in_the_way(open.lock)
                && !queues.is_only_slow(open, patience_us, env)
                && !queues.outwaits_handover(open, env)
            {
                in_the_way.push(id);
                // If the other shards answer, it is only slow. Omitting its sample would bias the timeout downwards.
                if !open.misses_a_shard(patience_us, env) {
                    self.add_sample(2 * patience_us, env.cx);
                }
                continue;
            }
            if waited_us > LONGEST_WAIT * patience_us {
                slow.extend(conflicts.queued_at(open.lock).map(|row| (row, waited_us)));
            }
        }
        conflicts.set_slow(slow);
        in_the_way
    }
}

/// Why a request should not wait at a key.
#[derive(Clone, Copy)]
pub(crate) struct Backpressure {
    row: RowId,
    /// When the transaction in doubt at the key last made progress. `None` if the key is only congested.
    stalled_since_us: Option<u64>,
    /// If false, the request is admitted and its delegate is only warned.
    pub refuses: bool,
}

impl Open {
    fn is_stalled(&self, patience_us: u64, env: &Env) -> bool {
        let still_us = env.cx.now_us - self.timers.progress_us;
        // It may also wait for a shard that answers, and there for something that cannot be abandoned.
        let is_overdue =
            still_us > if self.progress.is_final() { env.cx.timing.failover_us() } else { patience_us };
        self.progress.is_undecided()
            && self.proposed.destinations.len() > 1
            && (is_overdue || self.misses_a_shard(patience_us, env))
    }

    fn misses_a_shard(&self, patience_us: u64, env: &Env) -> bool {
        self.others().any(|shard| env.directory.silent_us(shard, env.cx) > patience_us)
    }
}

impl Backpressure {
    pub fn mark(self) -> Mark {
        if self.stalled_since_us.is_some() { Mark::AbandonedBehindDoubt } else { Mark::AbandonedCongested }
    }
}

impl Intake<'_> {
    /// Under total order, each transaction of several shards takes a message delay. Only its first shard limits that queue: if
    /// each chose for itself, few would be admitted by all.
    pub(in crate::delivery) fn screen_total_order(
        &self,
        destinations: &[ShardId],
        cx: &Context,
    ) -> Result<(), Objection> {
        let is_full = cx.settings.order == Order::Total
            && matches!(destinations, [first, _, ..] if *first == cx.me.shard)
            && self.open.len() as u64 * cx.round_trip_us() / 2 > cx.timing.refuse_us / 4;
        if is_full { Err(Mark::AbandonedOverloaded.into()) } else { Ok(()) }
    }

    /// The key at which an arriving part would wait too long, if any.
    pub fn backpressure(&self, part: &PreparedPart, store: &impl View, cx: &Context) -> Option<Backpressure> {
        if !self.conflicts.has_backpressure() {
            return None;
        }
        let claims =
            part.claims_by(|key| self.overlay.find(key).filter(|&row| self.conflicts.is_obstructed(row)));
        let congestion = |&(row, _): &(RowId, Claim)| {
            let slow_us = self.conflicts.slow_us(row);
            let times = if part.is_urgent { URGENT_FACTOR } else { 1 };
            let refuses = self.conflicts.is_full(row, times, self.overlay, store, cx)
                || slow_us > Some(u64::from(times) * CLOSING_WAIT * self.stall_timeout.us(cx));
            let warns = slow_us.is_some() && !part.is_urgent;
            (warns || refuses).then_some(Backpressure { row, stalled_since_us: None, refuses })
        };
        let worst = || claims.iter().filter_map(congestion).max_by_key(|backpressure| backpressure.refuses);
        queues!(self).doubt_in_the_way(&claims, store).or_else(worst)
    }
}

impl Queues<'_> {
    fn doubt_in_the_way(&self, claims: &[(RowId, Claim)], store: &impl View) -> Option<Backpressure> {
        claims.iter().find_map(|&(row, ref claim)| {
            let since_us = self.conflicts.in_doubt_since_us(row, claim, self.overlay, store)?;
            Some(Backpressure { row, stalled_since_us: Some(since_us), refuses: true })
        })
    }

    /// Like `doubt_in_the_way`, for reads of one shard, which may wait longer. They hold nothing elsewhere, and a read
    /// of a hot counter waits for hundreds of adds, of which one is nearly always late.
    pub(in crate::delivery) fn doubt_before_reads(
        &self,
        claims: &[(RowId, Claim)],
        stall_timeout: &StallTimeout,
        store: &impl View,
        cx: &Context,
    ) -> Option<Backpressure> {
        let is_old = |since_us| cx.now_us - since_us > stall_timeout.times_us(LONGEST_WAIT, cx);
        self.doubt_in_the_way(claims, store).filter(|doubt| doubt.stalled_since_us.is_some_and(is_old))
    }

    /// The notice that tells a request's delegate which of its keys is congested or in doubt.
    pub(in crate::delivery) fn contention(
        &self,
        id: TxnId,
        part: &Part,
        backpressure: Backpressure,
        cx: &Context,
    ) -> Notice {
        let key = self.overlay.key(backpressure.row);
        let at = part.steps.iter().position(|step| step.key == *key).unwrap_or(part.steps.len()) as u32;
        let stalled_us = backpressure.stalled_since_us.map(|since_us| cx.now_us - since_us);
        Notice::Contended(id, Contention { at, stalled_us })
    }

    /// Whether its shards answer, though they have yet to save it, and the few others at its keys would be no quicker without it.
    fn is_only_slow(&self, open: &Open, patience_us: u64, env: &Env) -> bool {
        let is_alike = |lock| match self.conflicts.owner(lock) {
            Owner::Transaction(id) => {
                open.others().all(|shard| self.open[&id].proposed.destinations.contains(&shard))
            }
            // They would wait for its abandoning to be saved instead.
            Owner::Reads => open.index() > env.group.commit(),
        };
        matches!(open.progress.phase(), Phase::Tentative(_))
            && !open.misses_a_shard(patience_us, env)
            && self
                .conflicts
                .neighbours(open.lock)
                .enumerate()
                .all(|(count, lock)| count < MAX_ALIKE && is_alike(lock))
    }

    /// Whether it keeps its place while its shards change leaders by plan. The few others at its keys wait for the same elections, so
    /// nobody would gain from abandoning it. Its next attempt would come after newer requests, and meet the next election.
    pub(in crate::delivery) fn outwaits_handover(&self, open: &Open, env: &Env) -> bool {
        let shards = &open.proposed.destinations;
        let is_alike = |lock| match self.conflicts.owner(lock) {
            Owner::Transaction(id) => self.open[&id].proposed.destinations == *shards,
            Owner::Reads => false,
        };
        let mut neighbours = self.conflicts.neighbours(open.lock).enumerate();
        let is_planned = env.group.succession.was_invited(env.cx)
            || shards.iter().any(|&shard| env.directory.has_handed_over(shard, env.cx));
        is_planned
            && !open.others().any(|shard| env.directory.has_failed(shard, env.cx))
            && neighbours.all(|(count, lock)| count < MAX_ALIKE && is_alike(lock))
    }

    /// The transaction in doubt for which a waiting lock should wait no longer, if any.
    pub(in crate::delivery) fn doubt_before(
        &self,
        lock: LockId,
        stall_timeout: &StallTimeout,
        store: &impl View,
        cx: &mut Context,
    ) -> Option<Backpressure> {
        let claims = self.conflicts.claims(lock);
        cx.count_steps(claims.len());
        match self.conflicts.owner(lock) {
            Owner::Transaction(_) => self.doubt_in_the_way(claims, store),
            Owner::Reads => self.doubt_before_reads(claims, stall_timeout, store, cx),
        }
    }
}
