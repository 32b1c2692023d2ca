//! Rate-limiting expensive requests, so that they do not delay cheap ones or fill memory.
//!
//! A request of a few bytes can read or write megabytes, and only running it shows its cost. So the leader runs each
//! with an **allowance**, which is usually unlimited. After expensive work the leader pauses such work for at
//! least as long, and it does none while the log, the store or the replies to reads have a backlog. During a pause
//! the allowance is small. A request that needs more stops early without changing anything, and waits in a queue that
//! cheap requests bypass. One that waits there too long is refused.
//!
//! A short pause is skipped while no request has lately been cheap or bulky, so loading a collection has an otherwise idle leader to
//! itself. The first cheap request then waits for one short turn, and brings the pauses back.
//!
//! Cheap work alone is no backlog in the log or among the replies. A steady stream of it always has a round trip's worth
//! under way, and would keep expensive work waiting for as long as it lasts.
//!
//! Outputs count as work too, because a short request can name one record many times. They are charged once for each
//! run, and again for each node that receives or logs them.
//!
//! None of this can change a verdict. It only delays steps that the scheduler is free to delay.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use skein_data::{Applied, Cost, Map, Tariff};

use super::{ExpiryDebt, PartCosts, Room, small_disks};
use crate::context::{Context, SLOW_LINK_BYTES_PER_US};
use crate::delivery::{Env, Open, Queues};
use crate::{Index, Mark, PreparedPart, Request, TxnId};

/// Work may take this many times as long as its bytes suggest. The rest of a longer turn is put down to other things.
const MAX_UNDERESTIMATE: u64 = 16;

/// The longest pause that may be skipped. A longer turn would also hold up heartbeats, and this node's requests for other shards.
const MAX_SKIPPED_PAUSE_US: u64 = 6_000;

/// No pause is skipped for this long after a request that [needs them](Throttle::charge_run).
const NEEDS_PAUSES_US: u64 = 50_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Throttle {
    queue: VecDeque<Queued>,
    /// Those that wait for [their records](crate::delivery::fetching) or for [overdue writes](crate::delivery::late_writes) instead.
    aside: Map<TxnId, Queued>,
    /// The memory used by each queued item. A delegate's resend is not queued again.
    queued: Map<TxnId, u64>,
    queued_bytes: u64,
    /// The head of the queue is being served.
    is_serving: bool,
    /// The cost of this turn's work so far.
    cheap_bytes: u64,
    expensive_bytes: u64,
    /// The large answers to reads that this turn has sent.
    answered_bytes: u64,
    /// When this turn began, on the host's monotonic clock.
    turn_began_us: u64,
    rest_until_us: u64,
    /// No pause is skipped until then.
    needs_pauses_until_us: u64,
    /// No later block of the log has any expensive work of an earlier turn.
    expensive_index: Index,
    /// No large vote or outcome is sent a second time before then.
    resend_us: u64,
    /// The cost of the deliveries in each block that the store has yet to apply, and of all together.
    unapplied: VecDeque<(Index, u64)>,
    unapplied_bytes: u64,
    /// The size of the answers to reads that are not cheap, and wait to be sent.
    large_answer_bytes: u64,
    pub expiry_debt: ExpiryDebt,
    pub(in crate::delivery) room: Room,
}

#[derive(Clone, Debug)]
struct Queued {
    id: TxnId,
    /// `None` for an open transaction, which waits to be voted on or delivered.
    request: Option<Request>,
    arrived_us: u64,
}

impl Throttle {
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn ids(&self) -> impl Iterator<Item = TxnId> {
        self.queue.iter().chain(self.aside.values()).map(|queued| queued.id)
    }

    pub fn holds(&self, id: TxnId) -> bool {
        self.queued.contains_key(&id)
    }

    /// Notes work that was done in this turn.
    pub fn charge(&mut self, bytes: u64, cx: &Context) {
        let is_cheap = bytes <= cx.settings.limits.cheap_bytes;
        *if is_cheap { &mut self.cheap_bytes } else { &mut self.expensive_bytes } += bytes;
    }

    /// The same for a whole run of a part, which shows whether pauses are needed: it is cheap, or much of it is input and output.
    /// Those are mostly paid for in later turns and on the links, where they would pile up.
    pub fn charge_run(&mut self, bytes: u64, part: &PreparedPart, run: &Applied, cx: &Context) {
        self.charge(bytes, cx);
        let cheap_bytes = cx.settings.limits.cheap_bytes;
        if bytes <= cheap_bytes || part.packed().len() as u64 + run.output_bytes > cheap_bytes.max(bytes / 4)
        {
            self.needs_pauses_until_us = cx.now_us + NEEDS_PAUSES_US;
        }
    }

    /// Notes that the answer to a read must wait.
    pub fn on_answer_kept(&mut self, bytes: u64, cx: &Context) {
        if bytes > cx.settings.limits.cheap_bytes {
            self.large_answer_bytes += bytes;
        }
    }

    /// Notes that such an answer was sent. Its bytes were charged for, but encoding it may make this turn long too.
    pub fn on_answered(&mut self, bytes: u64, cx: &Context) {
        if bytes > cx.settings.limits.cheap_bytes {
            self.answered_bytes += bytes;
            self.large_answer_bytes -= bytes;
        }
    }

    /// Puts off the next expensive work, if small disks need that after these `bytes`.
    pub fn rest_after_writing(&mut self, bytes: u64, env: &Env) {
        if let Some(for_us) = small_disks::rest_us(bytes, env) {
            self.rest_until_us = self.rest_until_us.max(env.cx.now_us) + for_us;
        }
    }

    /// A large script's part takes one long turn, which has no heartbeat. So the leader asks its followers to wait longer, and does no
    /// expensive work until each has heard that.
    #[inline]
    pub fn on_arrival(&mut self, part: &PreparedPart, env: &mut Env) {
        if part.tariff() == Tariff::Large && env.group.detector.expect_long_turns(env.cx) {
            self.rest_until_us = self.rest_until_us.max(env.cx.now_us + env.cx.timing.suspicion_us);
        }
    }

    /// Charges for a run that exceeded its allowance. Most do so early, at their first large record.
    pub fn charge_attempt(&mut self, cx: &Context) {
        self.charge(cx.settings.limits.cheap_bytes / 8, cx);
    }

    /// Whether a vote or an outcome of this size may be sent again now. A large one is usually still in transit, so
    /// those are repeated no faster than a slow link could carry them. A node that is skipped asks again.
    pub fn may_resend(&mut self, bytes: u64, cx: &Context) -> bool {
        if bytes <= cx.settings.limits.cheap_bytes {
            self.charge(bytes, cx);
            return true;
        }
        let is_due = cx.now_us >= self.resend_us;
        if is_due {
            self.resend_us = cx.now_us + bytes / SLOW_LINK_BYTES_PER_US;
        }
        is_due
    }

    /// Queues a request, or else an open transaction. One that is half done goes first, for it holds keys and memory.
    pub fn defer(&mut self, id: TxnId, request: Option<Request>, goes_first: bool, cx: &mut Context) {
        cx.mark(Mark::Throttled);
        if self.holds(id) {
            return;
        }
        let bytes = request.as_ref().and_then(Request::part).map_or(0, |part| part.memory_bytes());
        self.queued.insert(id, bytes);
        self.queued_bytes += bytes;
        let queued = Queued { id, request, arrived_us: cx.now_us };
        if goes_first { self.queue.push_front(queued) } else { self.queue.push_back(queued) }
    }

    fn place_at_an_end(&self, id: TxnId) -> Option<usize> {
        [self.queue.len().checked_sub(1)?, 0].into_iter().find(|&at| self.queue[at].id == id)
    }

    /// The part of a request that has just been queued.
    pub fn just_deferred(&self, id: TxnId) -> Option<&Arc<PreparedPart>> {
        self.queue[self.place_at_an_end(id)?].request.as_ref()?.part()
    }

    /// Holds such a request, or an open transaction, outside the queue. Returns false if it has been held for longer.
    pub fn set_aside(&mut self, id: TxnId, cx: &Context) -> bool {
        let queued = match self.place_at_an_end(id).and_then(|at| self.queue.remove(at)) {
            Some(queued) => queued,
            None if self.holds(id) => return false,
            None => Queued { id, request: None, arrived_us: cx.now_us },
        };
        self.queued.entry(id).or_default();
        self.aside.insert(id, queued);
        true
    }

    /// Ends that, unless it has been given up.
    pub fn take_back(&mut self, id: TxnId) -> Option<Option<Request>> {
        let Queued { request, .. } = self.aside.remove(&id)?;
        self.forget(id);
        Some(request)
    }

    /// Whether another request may be queued. Open transactions always may, for their number is bounded elsewhere.
    pub fn has_room(&self, cx: &Context) -> bool {
        self.queue.len() < cx.settings.limits.open && self.queued_bytes < cx.settings.limits.backlog_bytes
    }

    /// Takes the head of the queue. Its allowance has no limit until [`stop_serving`](Self::stop_serving).
    pub fn start_serving(&mut self) -> (TxnId, Option<Request>) {
        let Queued { id, request, .. } = self.queue.pop_front().expect("the queue is not empty");
        self.forget(id);
        self.is_serving = true;
        (id, request)
    }

    pub fn stop_serving(&mut self) {
        self.is_serving = false;
    }

    /// Takes out old requests, soon enough for those that are served to be answered before their delegates give up. Open
    /// transactions stay until they are abandoned as overdue.
    pub fn take_overdue(&mut self, is_open: impl Fn(TxnId) -> bool, cx: &Context) -> Vec<Request> {
        let before_us = cx.now_us.saturating_sub(cx.timing.refuse_us / 2);
        let mut taken = Vec::new();
        let mut stays = |Queued { id, request, arrived_us }: &mut Queued| {
            let stays = *arrived_us >= before_us || (request.is_none() && is_open(*id));
            taken.extend((!stays).then(|| (*id, request.take())));
            stays
        };
        self.queue.retain_mut(&mut stays);
        self.aside.retain(|_, queued| stays(queued));
        taken.iter().for_each(|(id, _)| self.forget(*id));
        taken.into_iter().filter_map(|(_, request)| request).collect()
    }

    /// Takes out the reads that have waited long behind another read with the same first key.
    pub fn take_crowded_reads(&mut self, cx: &mut Context) -> Vec<TxnId> {
        cx.count_steps(self.queue.len());
        let (mut keys, mut taken) = (BTreeSet::new(), Vec::new());
        self.queue.retain(|Queued { id, request, arrived_us }| {
            let Some(Request::Read(_, part)) = request else { return true };
            let is_crowded = cx.now_us > arrived_us + cx.timing.patience_us
                && part.steps.first().is_some_and(|step| !keys.insert(step.key.clone()));
            taken.extend(is_crowded.then_some(*id));
            !is_crowded
        });
        taken.iter().for_each(|&id| self.forget(id));
        taken
    }

    fn forget(&mut self, id: TxnId) {
        self.queued_bytes -= self.queued.remove(&id).expect("all that is queued is listed");
    }

    pub fn on_delivered(&mut self, index: Index, cost: Cost) {
        self.unapplied_bytes += cost.bytes;
        match self.unapplied.back_mut() {
            Some((last, bytes)) if *last == index => *bytes += cost.bytes,
            _ => self.unapplied.push_back((index, cost.bytes)),
        }
    }

    pub fn on_applied(&mut self, applied: Index) {
        while let Some((_, bytes)) = self.unapplied.pop_front_if(|(index, _)| *index <= applied) {
            self.unapplied_bytes -= bytes;
        }
    }

    /// Whether the store is so far behind that even cheap transactions must be refused.
    pub fn is_overloaded(&self, cx: &Context) -> bool {
        self.unapplied_bytes > 3 * cx.settings.limits.backlog_bytes
    }

    /// Starts a turn of the event loop. The pause after expensive work is counted from here, when that work is over.
    ///
    /// It lasts as long as the turn that did the work, which may be far longer than the bytes suggest. A cheap request takes
    /// several turns, and with a shorter pause each of them would come after a long one.
    pub fn begin_turn(&mut self, tail: Index, cx: &Context) {
        if self.expensive_bytes > 0 {
            // The block after the tail is still being filled.
            self.expensive_index = tail + 1;
        }
        let took_us = cx.monotonic_us - std::mem::replace(&mut self.turn_began_us, cx.monotonic_us);
        let [work_us, answers_us] = [&mut self.expensive_bytes, &mut self.answered_bytes]
            .map(|bytes| std::mem::take(bytes) / cx.settings.limits.expensive_bytes_per_us);
        let rest_us = took_us.clamp(work_us, MAX_UNDERESTIMATE * (work_us + answers_us));
        // The pause alone must not make the next request miss its deadline.
        let rest_us = rest_us.min(cx.timing.refuse_us / 8);
        let is_needless = rest_us <= MAX_SKIPPED_PAUSE_US && cx.now_us >= self.needs_pauses_until_us;
        let rest_us = if is_needless { 0 } else { rest_us };
        (self.rest_until_us, self.cheap_bytes) = (self.rest_until_us.max(cx.now_us + rest_us), 0);
    }

    /// Whether this turn may go on. Even cheap work adds up, and heartbeats go out only between turns.
    pub fn has_time(&self, cx: &Context) -> bool {
        self.cheap_bytes < cx.settings.limits.turn_bytes
    }

    /// Whether this turn may accept more requests. Half of its budget is reserved for finishing earlier ones.
    pub fn takes_requests(&self, cx: &Context) -> bool {
        2 * self.cheap_bytes < cx.settings.limits.turn_bytes
    }

    /// When the scheduler needs its next turn if no input arrives. Backlogs are checked again at the next sweep.
    pub fn wake_us(&self, cx: &Context) -> u64 {
        if !self.takes_requests(cx) || self.expensive_bytes + self.answered_bytes > 0 {
            cx.now_us
        } else if !self.is_idle() && self.rest_until_us > cx.now_us {
            self.rest_until_us
        } else {
            u64::MAX
        }
    }

    fn may_do_expensive_work(&self, env: &Env) -> bool {
        let (limits, log) = (&env.cx.settings.limits, env.group.log());
        let commit = env.group.commit();
        env.cx.now_us >= self.rest_until_us
            && self.expensive_bytes < limits.block_bytes
            && self.unapplied_bytes <= limits.backlog_bytes
            // Cheap writes queue behind these in the log, and heartbeats behind both on the links.
            && (commit >= self.expensive_index || log.bytes_after(commit) <= limits.backlog_bytes / 32)
            && self.large_answer_bytes <= limits.backlog_bytes / 32
            && !env.group.must_pause_log(env.cx)
            && !self.room.keeps_many_replies(env)
    }

    /// What the next piece of work may cost.
    pub fn allowance(&self, env: &Env) -> u64 {
        let is_free = self.is_serving || (self.is_idle() && self.may_do_expensive_work(env));
        if is_free { u64::MAX } else { env.cx.settings.limits.cheap_bytes }
    }

    /// Whether the head of the throttle's queue may be served now.
    pub fn may_serve_throttled(&self, env: &Env) -> bool {
        !self.is_idle() && self.has_time(env.cx) && self.may_do_expensive_work(env)
    }

    /// The throttled transactions that should be abandoned because a flush is open. It waits for them, and all others wait for it.
    pub fn throttled_before_flush(&self, queues: Queues) -> Vec<TxnId> {
        let is_in_the_way = |open: &Open| open.may_be_abandoned() && !open.part.flushes();
        let queued = self.ids().take_while(|_| queues.conflicts.flushers().next().is_some());
        queued.filter(|id| queues.open.get(id).is_some_and(is_in_the_way)).collect()
    }
}
