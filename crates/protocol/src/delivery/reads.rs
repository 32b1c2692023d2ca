//! Reads of one shard, which have no place in the log.
//!
//! A transaction can be acknowledged to its client as soon as this shard has voted on it, before the leader learns the
//! outcome. So a read is evaluated at an instant when no writer of its keys has a vote out. If one has, the read takes
//! a lock like a transaction. Later writers wait for it, so it cannot starve. Reads of the same keys share one lock, so
//! a hot key's writers wait once for all of them. If writers did wait, the next reads delay their lock briefly to let
//! the writers catch up.
//!
//! A vote usually goes out before the disks have synced, so a hot counter has hundreds out, and one of those is always
//! slow. At keys where reads have had to wait, writers therefore **vote late**, once their timestamp is final. That
//! costs them a message delay, and leaves a read only a few votes to wait for, none of which waits for a disk.
//!
//! A read also waits for a writer that is held up only by transactions that have read the key. That is not needed for
//! safety. It keeps a client from checking a value that is about to change.
//!
//! A majority confirms the leadership (read index) *after* the evaluation. The other order would be wrong: a deposed
//! leader goes on learning outcomes from other shards, so its data may be a state that never existed. Only a **settled** read may be
//! left to its client's [witnesses](skein_multicast::Tally), who speak in any order.
//!
//! A read that finds a hash's field gone before it has been deleted shows that the time has passed. It waits until the committed log shows
//! that too, for a new leader's time may lag. That is the only reason for which a read adds an entry.
//!
//! A part of an [optimistic read](skein_multicast::WriteHistory) of several shards is served alike, but fails where another would wait.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use skein_data::{Claim, Key, Map, ShardId, Timestamp, TokenWindow, Verdict, View, run_within};
use skein_multicast::Since;

use super::flow::{Backpressure, Objection, PartCosts};
use super::overlay::Located;
use super::{Entry, Env, LockId, Overlay, Owner, Reader, Throttle, Timekeeper, queues};
use crate::context::Context;
use crate::{Index, Mark, Message, Notice, PreparedPart, Request, TxnId, Watermark};

#[derive(Clone, Debug, Default)]
pub(super) struct Reads {
    /// Reads that wait for writers, by their sorted keys.
    waiting: Map<Vec<Key>, ReadBatch>,
    /// The keys and the timestamp of each batch that has a lock.
    locked: Map<LockId, (Vec<Key>, Timestamp)>,
    waiting_count: usize,
    /// Evaluated reads, each with the poll that confirms it.
    evaluated: VecDeque<(u64, Evaluated)>,
    /// Confirmed reads that have seen a write which has not committed yet.
    confirmed: Vec<Evaluated>,
    /// The size of the verdicts in both.
    answer_bytes: u64,
    /// The last time that was logged for a read, and its block.
    logged_time: (u64, Index),
}

#[derive(Clone, Debug)]
pub(super) struct Evaluated {
    id: TxnId,
    pub verdict: Verdict,
    /// The size of that.
    pub bytes: u64,
    /// The last block that its result depends on.
    pub needs: Index,
    /// Its result follows from the committed log alone, whatever the time.
    pub is_settled: bool,
    /// It is optimistic, and its delegate should get a later watermark.
    is_behind: bool,
}

/// A read, with its time of arrival.
type WaitingRead = (TxnId, Arc<PreparedPart>, u64);

/// The waiting reads of one set of keys.
#[derive(Clone, Debug, Default)]
struct ReadBatch {
    reads: Vec<WaitingRead>,
    /// The batch has no lock, so that writers can pass, and takes one at this time.
    yielded_until_us: Option<u64>,
}

impl Reads {
    /// Sends a verdict that needs no confirmation, as soon as the log is committed up to `needs`.
    pub fn answer_once_committed(
        &mut self,
        id: TxnId,
        verdict: Verdict,
        needs: Index,
        throttle: &mut Throttle,
        env: &mut Env,
    ) {
        if needs <= env.group.commit() {
            return env.group.send_as_leader(id.delegate, Message::ReadReply(id, verdict), env.cx);
        }
        let bytes = verdict.size_bytes() as u64;
        self.count_answer(bytes, throttle, env.cx);
        self.confirmed.push(Evaluated { id, verdict, bytes, needs, is_settled: false, is_behind: false });
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// The reads that have not been answered.
    pub fn ids(&self) -> impl Iterator<Item = TxnId> {
        let waiting = self.waiting.values().flat_map(|batch| &batch.reads).map(|&(id, ..)| id);
        let evaluated = self.evaluated.iter().map(|(_, read)| read).chain(&self.confirmed);
        waiting.chain(evaluated.map(|read| read.id))
    }

    pub fn locks(&self) -> impl Iterator<Item = LockId> {
        self.locked.keys().copied()
    }

    /// Keeps a read, if it has been evaluated, until the next round confirms it.
    #[inline]
    pub fn keep(&mut self, evaluated: Option<Evaluated>, throttle: &mut Throttle, env: &mut Env) {
        if let Some(read) = evaluated {
            self.count_answer(read.bytes, throttle, env.cx);
            self.evaluated.push_back((env.group.leader().read_index.request(), read));
        }
    }

    /// A block by which the log shows that the shard's time has reached `time_ms`.
    #[cold]
    fn block_showing(&mut self, time_ms: u64, window: TokenWindow, env: &mut Env) -> Index {
        if time_ms > self.logged_time.0 {
            let index = env.log(Entry::Forget { horizons: Vec::new(), ended_everywhere: Vec::new(), window });
            self.logged_time = (window.now_ms, index);
            env.group.hurry();
        }
        self.logged_time.1
    }

    fn count_answer(&mut self, bytes: u64, throttle: &mut Throttle, cx: &Context) {
        self.answer_bytes += bytes;
        throttle.on_answer_kept(bytes, cx);
    }
}

fn watermark_of(overlay: &Overlay, timekeeper: &mut Timekeeper, env: &mut Env) -> Watermark {
    overlay.history.watermark(env.group.term(env.cx), timekeeper.window(env.cx).now_ms)
}

impl Reader<'_> {
    /// If it can be evaluated at once, returns it. The caller must then see to its confirmation and its answer.
    pub(super) fn on_read(
        &mut self,
        id: TxnId,
        part: Arc<PreparedPart>,
        watermark: Option<Watermark>,
        store: &impl View,
        env: &mut Env,
    ) -> Option<Evaluated> {
        // The delegate asks again, or refuses.
        if self.reads.waiting_count.max(self.reads.evaluated.len() + self.reads.confirmed.len())
            >= env.cx.settings.limits.open
            || self.reads.answer_bytes > env.cx.settings.limits.backlog_bytes
            || self.throttle.holds(id)
        {
            return None;
        }
        // No shard serves it, so its delegate tries for a while and then refuses it.
        if part.is_malformed() {
            env.group.send_as_leader(id.delegate, Message::ReadReply(id, Verdict::Moved), env.cx);
            return None;
        }
        self.throttle.on_arrival(&part, env);
        let handling_bytes = part.handling_bytes();
        if handling_bytes > self.throttle.allowance(env) {
            self.defer_read(id, part, watermark, env);
            return None;
        }
        if let Some(watermark) = watermark {
            return self.on_optimistic_read(id, &part, watermark, store, env);
        }
        let located = self.overlay.locate(&part);
        let rows = || located.rows().take(part.steps.len());
        rows().flatten().for_each(|row| self.conflicts.note_read(row, env.cx));
        if !rows().any(|row| self.conflicts.delays_reads(row)) {
            return self.evaluate_at(id, &part, &located, None, store, env);
        }
        drop(located);
        self.throttle.charge(handling_bytes, env.cx);
        self.queue_read(id, part, store, env);
        None
    }

    fn on_optimistic_read(
        &mut self,
        id: TxnId,
        part: &Arc<PreparedPart>,
        watermark: Watermark,
        store: &impl View,
        env: &mut Env,
    ) -> Option<Evaluated> {
        let since = self.overlay.history.admit(watermark, env.group.term(env.cx));
        let located = self.overlay.locate(part);
        let is_uncommitted = |row| self.overlay.rests_on(row) > env.group.commit();
        let is_being_written = |row| self.conflicts.delays_reads(row) || row.is_some_and(is_uncommitted);
        let being_written = located.rows().position(is_being_written).map(|at| at as u32);
        let Some(since) = since.filter(|_| being_written.is_none()) else {
            self.throttle.charge(part.handling_bytes(), env.cx);
            let watermark = watermark_of(self.overlay, self.timekeeper, env);
            env.cx.send(id.delegate, Notice::Changed { id, watermark, being_written });
            return None;
        };
        self.evaluate_at(id, part, &located, Some((watermark, since)), store, env)
    }

    /// Has a read wait for the writers of its keys.
    fn queue_read(&mut self, id: TxnId, part: Arc<PreparedPart>, store: &impl View, env: &mut Env) {
        let doubt = queues!(self).doubt_before_reads(
            &part.claims_by(|key| self.overlay.find(key)),
            self.stall_timeout,
            store,
            env.cx,
        );
        if let Some(backpressure) = doubt {
            return env.cx.send(id.delegate, queues!(self).contention(id, &part, backpressure, env.cx));
        }
        let keys: Vec<_> = part.claims().into_iter().map(|(key, _)| key).collect();
        if !self.reads.waiting.contains_key(&keys) {
            self.lock_reads(keys.clone(), part.is_sparse(), env);
        }
        self.reads.waiting.entry(keys).or_default().reads.push((id, part, env.cx.now_us));
        self.reads.waiting_count += 1;
    }

    /// Takes a lock for a batch, just above every vote that is out on its keys. No later writer votes before it is
    /// released.
    fn lock_reads(&mut self, keys: Vec<Key>, is_sparse: bool, env: &mut Env) {
        let mut claims: Vec<_> = keys.iter().map(|key| (self.overlay.row(key), Claim::Read)).collect();
        claims.sort_unstable_by_key(|(row, _)| *row);
        let voted = self.conflicts.highest_delaying(claims.iter().map(|(row, _)| *row));
        // No shard has that number, so no transaction has that timestamp.
        let timestamp = Timestamp { counter: voted.unwrap_or(0), shard: ShardId::MAX };
        let lock = self.conflicts.enter(Owner::Reads, claims, timestamp, is_sparse, self.overlay);
        self.conflicts.wake(lock);
        self.reads.locked.insert(lock, (keys, timestamp));
        env.cx.mark(Mark::ReadQueued);
    }

    fn unlock_reads(&mut self, lock: LockId) -> Vec<Key> {
        self.conflicts.leave(lock, self.overlay);
        self.reads.locked.remove(&lock).expect("the lock is held by reads").0
    }

    /// Returns the reads of a batch that has got its lock, which the caller must [evaluate](Self::evaluate) at once.
    pub(super) fn step_reads(&mut self, lock: LockId, store: &impl View, env: &mut Env) -> Vec<WaitingRead> {
        let (keys, timestamp) = &self.reads.locked[&lock];
        let clear = !keys.iter().any(|key| self.conflicts.delays_reads(self.overlay.find(key)));
        if clear || self.conflicts.may_pass(lock, *timestamp, &self.overlay.over(store), env.cx) {
            let held_up_writers = self.conflicts.has_waiters(lock);
            let keys = self.unlock_reads(lock);
            let reads = self.reads.waiting.remove(&keys).unwrap_or_default().reads;
            if held_up_writers {
                let until_us = env.cx.now_us + env.cx.timing.patience_us / 2;
                self.reads
                    .waiting
                    .insert(keys, ReadBatch { reads: Vec::new(), yielded_until_us: Some(until_us) });
            }
            self.reads.waiting_count -= reads.len();
            return reads;
        }
        Vec::new()
    }

    /// Sends reads that wait for a transaction in doubt back to their delegates, so that writers can pass.
    pub(super) fn refuse_reads(&mut self, lock: LockId, backpressure: Backpressure, env: &mut Env) {
        let keys = &self.reads.locked[&lock].0;
        for (id, part, _) in self.reads.waiting.remove(keys).unwrap_or_default().reads {
            self.reads.waiting_count -= 1;
            env.cx.send(id.delegate, queues!(self).contention(id, &part, backpressure, env.cx));
        }
        self.unlock_reads(lock);
        env.cx.mark(Mark::ReadYielded);
    }

    pub(super) fn sweep_reads(&mut self, env: &mut Env) {
        let (now_us, refuse_us) = (env.cx.now_us, env.cx.timing.refuse_us);
        let mut returning = Vec::new();
        env.cx.count_steps(self.reads.waiting.len() + self.reads.waiting_count);
        self.reads.waiting_count = 0;
        self.reads.waiting.retain(|keys, batch| {
            batch.reads.retain(|(.., arrived_us)| now_us - arrived_us < refuse_us);
            self.reads.waiting_count += batch.reads.len();
            let is_due = batch.yielded_until_us.take_if(|until_us| now_us >= *until_us).is_some();
            if is_due && !batch.reads.is_empty() {
                returning.push((keys.clone(), batch.reads[0].1.is_sparse()));
            }
            !(is_due && batch.reads.is_empty())
        });
        returning.into_iter().for_each(|(keys, is_sparse)| self.lock_reads(keys, is_sparse, env));
    }

    /// Queues a read at the throttle. It starts over when it is served, because there may be new writers by then.
    fn defer_read(
        &mut self,
        id: TxnId,
        part: Arc<PreparedPart>,
        watermark: Option<Watermark>,
        env: &mut Env,
    ) {
        if self.throttle.has_room(env.cx) {
            let request = match watermark {
                Some(watermark) => Request::OptimisticRead(id, part, watermark),
                None => Request::Read(id, part),
            };
            self.throttle.defer(id, Some(request), false, env.cx);
        }
    }

    pub(super) fn evaluate(&mut self, id: TxnId, part: Arc<PreparedPart>, store: &impl View, env: &mut Env) {
        let read = self.evaluate_at(id, &part, &self.overlay.locate(&part), None, store, env);
        self.reads.keep(read, self.throttle, env);
    }

    fn evaluate_at(
        &mut self,
        id: TxnId,
        part: &Arc<PreparedPart>,
        located: &Located,
        optimistic: Option<(Watermark, Since)>,
        store: &impl View,
        env: &mut Env,
    ) -> Option<Evaluated> {
        let (watermark, since) = optimistic.unzip();
        if let Err(Objection { notice, .. }) = self.slots.screen(id, part, env.cx) {
            notice.into_iter().for_each(|notice| env.cx.send(id.delegate, notice));
            self.reads.answer_once_committed(id, Verdict::Moved, 0, self.throttle, env);
            return None;
        }
        if let Some((verdict, needs)) = self.missed_entries.answer(part, env.cx) {
            let bytes = verdict.size_bytes() as u64;
            if bytes > self.throttle.allowance(env) {
                self.defer_read(id, part.clone(), watermark, env);
                return None;
            }
            self.throttle.charge(bytes, env.cx);
            return Some(Evaluated { id, verdict, bytes, needs, is_settled: false, is_behind: false });
        }
        let present = self.timekeeper.window(env.cx);
        let earliest_ms = watermark.filter(|_| part.shows_time().is_some()).map(|it| it.time_ms);
        let window = TokenWindow { now_ms: earliest_ms.unwrap_or(present.now_ms), ..present };
        let budget = env.cx.settings.limits.budget(self.throttle.allowance(env));
        let store = self.overlay.shortcut(part, store);
        let view = self.overlay.over(&store).for_part(located).watching(since);
        let run = run_within(budget, part, window, Timestamp::default(), &view);
        // A large answer earns a pause. If it could be given during one, a stream of them would never let that end.
        let Some(run) = run.filter(|run| run.verdict.size_bytes() as u64 <= budget.allowance_bytes) else {
            self.throttle.charge_attempt(env.cx);
            self.defer_read(id, part.clone(), watermark, env);
            return None;
        };
        self.throttle.charge_run(part.run_bytes(&run).max(part.handling_bytes()), part, &run, env.cx);
        let mut is_behind = false;
        if let Some(given) = watermark {
            let watermark = watermark_of(self.overlay, self.timekeeper, env);
            let is_mistimed = run.true_since_ms > Some(given.time_ms)
                || earliest_ms.is_some() && run.true_until_ms <= present.now_ms;
            if view.has_changed() || is_mistimed {
                env.cx.send(id.delegate, Notice::Changed { id, watermark, being_written: None });
                return None;
            }
            is_behind = given.deliveries < watermark.deliveries || earliest_ms.is_some();
        }
        let is_timeless = matches!(run.verdict, Verdict::Yes(_)) && !run.depends_on_time();
        let is_settled = is_timeless && view.written_in().max(self.slots.index) <= env.group.commit();
        let verdict = run.verdict;
        let bytes = verdict.size_bytes() as u64;
        env.cx.tracer.on_evaluated(id, None, env.cx.monotonic_us);
        let shown_ms = run.true_since_ms.filter(|&since_ms| since_ms > 0);
        let needs = view.rests_on().max(shown_ms.map_or(0, |ms| self.reads.block_showing(ms, present, env)));
        Some(Evaluated { id, verdict, bytes, needs, is_settled, is_behind })
    }

    pub(super) fn answer_confirmed_reads(&mut self, env: &mut Env) {
        let Reads { evaluated, confirmed, answer_bytes, .. } = self.reads;
        let (read_round, commit) = (env.group.leader().read_index.confirmed, env.group.commit());
        while let Some((_, read)) = evaluated.pop_front_if(|(needed, _)| *needed <= read_round) {
            confirmed.push(read);
        }
        let mut told = BTreeSet::new();
        for Evaluated { id, verdict, bytes, is_behind, .. } in
            confirmed.extract_if(.., |read| read.needs <= commit)
        {
            if is_behind && told.insert(id.delegate) {
                let watermark = watermark_of(self.overlay, self.timekeeper, env);
                env.cx.send(id.delegate, Notice::Watermark(watermark));
            }
            *answer_bytes -= bytes;
            self.throttle.on_answered(bytes, env.cx);
            env.group.send_as_leader(id.delegate, Message::ReadReply(id, verdict), env.cx);
        }
    }
}
