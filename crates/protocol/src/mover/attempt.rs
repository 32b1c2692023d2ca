//! One move, from its beginning to its flip.
//!
//! The leader collects the [`Changes`] to the slots from the move's beginning on. The mover loads the rows of checkpoints from there on,
//! and then the changes, so each row ends up with its last record. When few changes are left it seals the slots, waits until that has
//! **committed**, loads the rest and flips. All that it has loaded is then in the committed log, so any later leader may vote for the flip.
//!
//! The two shards count different times. The mover reads the source's and then the target's, and adds the difference, and a margin for the
//! clocks' drift, to each deadline. So no key ends early. The flip waits until the target has passed the shifted time of the seal, so
//! no lifetime grows.

use std::ops::RangeInclusive;

use skein_data::{Answer, Control, ControlOp, Export, Handover, Key, Level, MoveId, Output, Rejection, Rows};
use skein_format::DRIFT;

use super::loads::{Loads, is_passing};
use super::{Errand, Reading, Tools};
use crate::context::Context;
use crate::delivery::Changes;
use crate::{MoveError, MoveOrder, MoveReport};

/// How often the target's time is read. The quickest reading counts, because the pause is longer by its delay.
const READINGS: u32 = 3;

/// The move ends with the slot that is being copied after this many of a request's deadlines, or this many checkpoints' worth of rows.
const COPY_DEADLINES: u64 = 4;
const COPY_CHECKPOINTS: u64 = 8;

/// Loads conflict, so the target commits one in each round trip. A rate that needs more a second than this puts several chunks into each.
const LOADS_PER_S: u64 = 128;
const MAX_CHUNKS: u64 = 3;

/// The margin allows for the drift during this many.
const MARGIN_DEADLINES: u64 = 6;

/// It fails if it gets nowhere for this many.
const STALL_DEADLINES: u64 = 40;

/// The slots are sealed after this many rounds of changes, however many more have come.
const MAX_ROUNDS: u32 = 8;

#[derive(Clone, Debug)]
pub(super) struct Attempt {
    order: MoveOrder,
    handover: Handover,
    /// 0 until the move has begun.
    id: MoveId,
    phase: Phase,
    /// The control that is in flight beside the loads.
    awaited: Option<Errand>,
    /// What that does, if it only prepares the target. Like a load, it is then sent again if it is given up.
    preparation: Option<ControlOp>,
    loads: Loads,
    margin_ms: u64,
    shift_ms: i64,
    has_deadlines: bool,
    /// When the target's time was first read, on the monotonic clock.
    measured_us: u64,
    /// When it gives up, unless it gets further.
    deadline_us: u64,
    sealing_us: u64,
    report: MoveReport,
}

#[derive(Clone, Debug)]
enum Phase {
    Beginning,
    AwaitingCheckpoint,
    ReadingTime {
        from_chunk: u32,
    },
    Copying {
        after: Option<Key>,
        reading: Reading,
        began_us: u64,
        /// When the rate allows the next rows to be read.
        next_us: u64,
    },
    /// A round sends this much more, and then waits until the target's store has it all.
    CatchingUp {
        rounds: u32,
        left_bytes: u64,
    },
    Sealing,
    /// The source's time and its tokens' floor, once the seal had committed.
    Sealed {
        time_ms: u64,
        token_floor_ms: u64,
    },
}

fn changes<'a>(tools: &'a mut Tools) -> &'a mut Changes {
    tools.scheduler.slots.changes.as_mut().expect("the move is under way")
}

impl Attempt {
    pub fn new(order: MoveOrder, margin_ms: u64, cx: &Context) -> Self {
        Self {
            order,
            handover: Handover { first: order.first, last: order.last, from: cx.me.shard, to: order.to },
            id: 0,
            phase: Phase::Beginning,
            awaited: None,
            preparation: None,
            loads: Loads::default(),
            margin_ms: margin_ms.max(MARGIN_DEADLINES * cx.timing.refuse_us / 1_000 / DRIFT),
            shift_ms: 0,
            has_deadlines: false,
            measured_us: 0,
            deadline_us: cx.now_us + STALL_DEADLINES * cx.timing.refuse_us,
            sealing_us: 0,
            report: MoveReport::default(),
        }
    }

    /// Its first slot, and the margin that another attempt from there needs.
    pub fn margin(&self) -> (u16, u64) {
        (self.order.first, self.margin_ms)
    }

    pub fn may_have_begun(&self, id: MoveId) -> bool {
        self.id == id || (self.id == 0 && self.awaited.is_some())
    }

    /// Takes every step that has become possible. Returns the report once the slots have moved.
    pub fn advance(&mut self, tools: &mut Tools) -> Result<Option<MoveReport>, MoveError> {
        let answer = self.awaited.and_then(|errand| tools.answer(errand));
        self.awaited.take_if(|_| answer.is_some());
        let (slots, now_us) = (&tools.scheduler.slots, tools.env.cx.now_us);
        let range = slots.ownership.map().range_of(self.handover.first);
        if self.id > 0 && range.epoch.counter > self.id {
            let pause_us = tools.env.cx.monotonic_us - self.sealing_us;
            return Ok(Some(MoveReport { last: self.handover.last, pause_us, ..self.report }));
        }
        if let Some(answer) = answer {
            match self.preparation.take().filter(|_| answer.as_ref().is_err_and(is_passing)) {
                Some(action) => self.send(action, tools),
                None => self.on_answer(answer.map_err(MoveError::Refused)?)?,
            }
        }
        // A shard leaves only once it has cancelled its side of the move, and it may never answer again.
        if !tools.env.cx.settings.slots.is_active(self.handover.to) {
            return Err(MoveError::Cancelled);
        }
        if now_us > self.deadline_us {
            return Err(MoveError::TooSlow);
        }
        let slots = &tools.scheduler.slots;
        if self.id == 0 && self.awaited.is_none() && slots.ownership.state().moving.is_none() {
            let begin = self.scattered_runs(tools).map_or(ControlOp::Begin, ControlOp::BeginRuns);
            self.send(begin, tools);
        } else if self.id > 0 && slots.last_begun >= self.id {
            if slots.last_begun > self.id || slots.changes.is_none() {
                return Err(MoveError::Cancelled);
            }
            self.follow(tools)?;
        }
        Ok(None)
    }

    /// The slots that move, if others lie between them.
    fn scattered_runs(&self, tools: &Tools) -> Option<Vec<RangeInclusive<u16>>> {
        let runs = tools.scheduler.slots.ownership.own_runs(self.handover.slots());
        (runs != [self.handover.slots()] && tools.env.cx.settings.level >= Level::DATABASES).then_some(runs)
    }

    fn on_answer(&mut self, answer: Answer) -> Result<(), MoveError> {
        match (answer, &self.phase) {
            (Answer::Committed(outputs), Phase::Beginning) => {
                let [(_, Output::Integer(id)), ..] = outputs[..] else { return Err(MoveError::Cancelled) };
                (self.id, self.phase) = (id as MoveId, Phase::AwaitingCheckpoint);
            }
            (_, Phase::Beginning) => return Err(MoveError::Busy),
            // The target has the last flush now, or has had it, or it records.
            (_, Phase::Copying { .. } | Phase::CatchingUp { .. }) => {}
            // Nothing more is sent. The scheduler is about to deliver it.
            (Answer::Committed(_), _) => self.awaited = Some(Errand::MAX),
            // The flip has come too early.
            (Answer::Rejected(Rejection::Declined { .. }), _) => {}
            _ => return Err(MoveError::Cancelled),
        }
        Ok(())
    }

    fn send(&mut self, action: ControlOp, tools: &mut Tools) {
        self.preparation =
            matches!(action, ControlOp::Record(_) | ControlOp::LastFlush(..)).then(|| action.clone());
        self.awaited = Some(tools.send(Control { handover: self.handover, action }));
    }

    fn load(&mut self, rows: Rows, tools: &mut Tools) {
        self.has_deadlines |= rows.has_deadlines;
        self.report.rows += rows.cost().records;
        self.report.bytes += rows.cost().bytes;
        self.loads.push(self.handover, self.id, self.shift_ms, rows, tools);
    }

    /// Goes on with a move that has begun, and has not ended.
    fn follow(&mut self, tools: &mut Tools) -> Result<(), MoveError> {
        let commit = tools.env.group.commit();
        changes(tools).on_committed(commit);
        if changes(tools).bytes > 2 * COPY_CHECKPOINTS * tools.env.cx.settings.limits.backlog_bytes {
            return Err(MoveError::TooSlow);
        }
        self.loads.advance(tools)?;
        while self.step(tools) {}
        // The target cancels a move that stands still.
        let cx = &tools.env.cx;
        if self.id > 0
            && self.sealing_us == 0
            && self.loads.is_idle()
            && cx.now_us > self.loads.last_sent_us + cx.settings.timing.refuse_us / 2
        {
            self.load(Rows::default(), tools);
        }
        Ok(())
    }

    /// Returns whether another step may be possible.
    fn step(&mut self, tools: &mut Tools) -> bool {
        let (now_us, monotonic_us) = (tools.env.cx.now_us, tools.env.cx.monotonic_us);
        self.phase = match self.phase {
            Phase::AwaitingCheckpoint => {
                let since = changes(tools).since;
                if !tools.has_checkpoint(since) || !self.loads.is_idle() {
                    return false;
                }
                (self.loads.least_lead_ms, self.measured_us) = (None, monotonic_us);
                Phase::ReadingTime { from_chunk: self.loads.confirmed }
            }
            Phase::ReadingTime { from_chunk } if self.loads.is_idle() => {
                let lead_ms =
                    self.loads.least_lead_ms.filter(|_| self.loads.confirmed >= from_chunk + READINGS);
                let Some(lead_ms) = lead_ms else {
                    self.load(Rows::default(), tools);
                    return false;
                };
                // Times are in whole milliseconds.
                self.shift_ms = lead_ms + 1 + self.margin_ms as i64;
                Phase::Copying { after: None, reading: Reading::default(), began_us: now_us, next_us: now_us }
            }
            Phase::Copying { .. } => return self.copy(tools),
            Phase::CatchingUp { .. } => return self.catch_up(tools),
            Phase::Sealing if self.is_seal_committed(tools) => {
                let (time_ms, token_floor_ms) = tools.scheduler.time_and_token_floor_ms(tools.env.cx);
                self.deadline_us = now_us + tools.env.cx.timing.failover_us() + 1_000 * self.margin_ms;
                self.awaited = None;
                Phase::Sealed { time_ms, token_floor_ms }
            }
            Phase::Sealed { time_ms, token_floor_ms } => return self.finish(time_ms, token_floor_ms, tools),
            Phase::Beginning | Phase::ReadingTime { .. } | Phase::Sealing => return false,
        };
        true
    }

    fn is_seal_committed(&self, tools: &Tools) -> bool {
        let slots = &tools.scheduler.slots;
        slots.ownership.state().moving.is_some_and(|moving| moving.is_sealed)
            && slots.index <= tools.env.group.commit()
    }

    /// Loads the next rows of the store.
    fn copy(&mut self, tools: &mut Tools) -> bool {
        let Phase::Copying { after, reading, began_us, next_us } = &mut self.phase else { return false };
        let (cx, chunk_bytes) = (&tools.env.cx, tools.chunk_bytes() as u64);
        let enough_bytes =
            (self.order.bytes_per_s / LOADS_PER_S).clamp(chunk_bytes, MAX_CHUNKS * chunk_bytes) as usize;
        let (took_us, refuse_us) = (cx.now_us - *began_us, cx.timing.refuse_us);
        let is_long = took_us > COPY_DEADLINES * refuse_us
            || self.report.bytes > COPY_CHECKPOINTS * cx.settings.limits.checkpoint_bytes;
        let is_early = cx.now_us < *next_us;
        if is_early {
            self.deadline_us = cx.now_us + STALL_DEADLINES * refuse_us;
        }
        // An answer is always taken, for it would be dropped.
        if reading.0.is_none() && (is_early || !self.loads.has_room()) {
            return false;
        }
        let slots = self.handover.slots();
        let export = || Export { slots, after: after.clone(), enough_bytes, has_records: true };
        let Some(exported) = reading.poll(export, tools) else { return false };
        let (cx, gap_us) =
            (&tools.env.cx, exported.rows.cost().bytes * 1_000_000 / self.order.bytes_per_s.max(1));
        // Time that a stall has taken is not made up for, since that burst would cause the next.
        *next_us = cx.now_us.saturating_sub(cx.settings.timing.patience_us).max(*next_us)
            + self.loads.stretch(gap_us, cx);
        let is_first = std::mem::replace(after, exported.last).is_none();
        match after.as_ref().and_then(Key::moves_with) {
            None => self.phase = Phase::CatchingUp { rounds: 0, left_bytes: 0 },
            Some(slot) if is_long && slot < self.handover.last => {
                self.handover.last = slot;
                changes(tools).end_at(slot);
            }
            Some(_) => {}
        }
        self.deadline_us = tools.env.cx.now_us + STALL_DEADLINES * refuse_us;
        if let Some(flush) = exported
            .last_flush
            .filter(|_| is_first && self.handover.to >= tools.env.cx.founding_slots.shards())
        {
            self.send(ControlOp::LastFlush(self.id, flush.version.latest), tools);
        }
        self.load(exported.rows, tools);
        true
    }

    /// Loads the changes that have come meanwhile, until they are few, and then seals the slots.
    fn catch_up(&mut self, tools: &mut Tools) -> bool {
        let Phase::CatchingUp { rounds, left_bytes } = self.phase else { return false };
        let (chunk_bytes, pending_bytes) = (tools.chunk_bytes(), changes(tools).bytes);
        if left_bytes > 0 && self.loads.has_room() {
            let rows = changes(tools).take(chunk_bytes);
            let taken_bytes = pending_bytes - changes(tools).bytes;
            let left_bytes = if rows.is_empty() { 0 } else { left_bytes.saturating_sub(taken_bytes) };
            self.load(rows, tools);
            if left_bytes == 0 {
                self.load(Rows::default(), tools);
            }
            self.phase = Phase::CatchingUp { rounds, left_bytes };
        } else if left_bytes > 0 || !self.loads.is_idle() || self.awaited.is_some() {
            return false;
        } else if rounds == 0 || (rounds < MAX_ROUNDS && pending_bytes > chunk_bytes as u64) {
            // The ticks that go with each control can all be lost.
            let table = tools.env.txn_table;
            if rounds == 0 && table.records() {
                self.send(ControlOp::Record(table.records_until_ms - table.window.now_ms), tools);
            }
            self.phase = Phase::CatchingUp { rounds: rounds + 1, left_bytes: pending_bytes.max(1) };
        } else if tools.env.cx.target_lacks_counts {
            return false;
        } else {
            (self.phase, self.sealing_us) = (Phase::Sealing, tools.env.cx.monotonic_us);
            self.send(ControlOp::Seal(self.id), tools);
        }
        true
    }

    /// Loads the last changes, and flips.
    fn finish(&mut self, sealed_ms: u64, token_floor_ms: u64, tools: &mut Tools) -> bool {
        if changes(tools).bytes > 0 {
            if !self.loads.has_room() {
                return false;
            }
            let chunk_bytes = tools.chunk_bytes();
            let rows = changes(tools).take(chunk_bytes);
            self.load(rows, tools);
            return true;
        }
        let drift_ms = (self.sealing_us - self.measured_us) / 1_000 / DRIFT;
        if self.has_deadlines && drift_ms > self.margin_ms {
            // One slot has taken very long. This attempt fails as too slow, and the next has a margin to match.
            (self.margin_ms, self.deadline_us) = (2 * drift_ms, 0);
            return false;
        }
        let is_early =
            self.has_deadlines && tools.scheduler.time(tools.env.cx).now_ms < sealed_ms + self.margin_ms;
        if self.loads.is_idle() && self.awaited.is_none() && !is_early {
            let not_before_ms =
                if self.has_deadlines { sealed_ms.saturating_add_signed(self.shift_ms) } else { 0 };
            let (id, chunks) = (self.id, self.loads.confirmed);
            let flip = match self.scattered_runs(tools) {
                Some(runs) => ControlOp::FlipRuns { id, chunks, not_before_ms, token_floor_ms, runs },
                None => ControlOp::Flip { id, chunks, not_before_ms, token_floor_ms },
            };
            self.send(flip, tools);
        }
        false
    }
}
