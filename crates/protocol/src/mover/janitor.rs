//! What every leader does unasked: it cancels a move that nobody pursues, deletes the rows that moves have left, and logs what it hears
//! of other shards' slots.
//!
//! A timer only ever sends a cancel. It never unseals slots by itself, since their flip may have been decided.

use skein_data::{
    Answer, Control, ControlOp, Due, Export, Handover, InSlot, Key, Leftovers, Move, MoveId, Ownership, Rows,
    RowsBuilder, SlotMap,
};

use super::{Errand, Reading, Tools};
use crate::Index;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub(super) struct Janitor {
    /// The shard's move, and since when it has been so.
    watched: Option<(Move, u64)>,
    /// The same when this replica last led. Leaders may change too often for any one term to outlast a move.
    watched_before: Option<(Move, u64)>,
    cancelling: Chore,
    dropping: Option<Dropping>,
    /// Entries of the expiry index whose keys are another shard's.
    stray: Vec<Due>,
    sweeping: Chore,
    /// The last hints that had no news.
    known: Option<SlotMap>,
    adopting: Chore,
}

/// The deleting of the oldest leftovers.
#[derive(Clone, Debug)]
struct Dropping {
    leftovers: Leftovers,
    /// A checkpoint from this block on has all their rows.
    index: Index,
    /// The last row that has been deleted.
    after: Option<Key>,
    /// The last row of the drop that is in flight, unless that ends the leftovers.
    sent: Option<Key>,
    reading: Reading,
    chore: Chore,
}

/// A control that is sent again until the state shows that it is needless.
#[derive(Clone, Copy, Debug, Default)]
struct Chore {
    awaited: Option<Errand>,
    not_before_us: u64,
}

impl Chore {
    /// Takes the answer, if it has come. Returns whether the control has committed.
    fn poll(&mut self, tools: &mut Tools) -> bool {
        let Some(answer) = self.awaited.and_then(|errand| tools.answer(errand)) else { return false };
        let has_committed = matches!(answer, Ok(Answer::Committed(_)));
        let pause_us = if has_committed { 0 } else { tools.env.cx.timing.retry_us };
        *self = Self { awaited: None, not_before_us: tools.env.cx.now_us + pause_us };
        has_committed
    }

    fn is_due(&self, cx: &Context) -> bool {
        self.awaited.is_none() && cx.now_us >= self.not_before_us
    }

    fn send(&mut self, handover: Handover, action: ControlOp, tools: &mut Tools) {
        self.awaited = Some(tools.send(Control { handover, action }));
    }
}

/// A drop is small enough for a shard whose disks are full.
fn drop_bytes(tools: &Tools) -> usize {
    tools.chunk_bytes().div_ceil(4)
}

pub(super) fn own_slots(first: u16, last: u16, cx: &Context) -> Handover {
    Handover { first, last, from: cx.me.shard, to: cx.me.shard }
}

impl Janitor {
    pub fn for_next_term(&self) -> Self {
        Self { watched_before: self.watched.or(self.watched_before), ..Self::default() }
    }

    pub fn is_busy(&self) -> bool {
        self.watched.is_some()
            || self.dropping.is_some()
            || !self.stray.is_empty()
            || [self.cancelling, self.sweeping, self.adopting].iter().any(|chore| chore.awaited.is_some())
    }

    #[inline]
    pub fn has_work(&self, ownership: &Ownership, cx: &Context) -> bool {
        self.is_busy()
            || ownership.state().moving.is_some()
            || !ownership.state().leftovers.is_empty()
            || self.known.as_ref() != Some(&cx.settings.slots)
    }

    pub fn keep_unserved(&mut self, due: &mut Vec<Due>, ownership: &Ownership) {
        let unserved = due.extract_if(.., |due| ownership.served_from(due.key.slot()).is_none());
        self.stray = unserved.filter(|due| ownership.is_foreign(due.key.slot()..=due.key.slot())).collect();
    }

    /// `is_pursued` says whether this leader's mover works on a move.
    pub fn advance(&mut self, is_pursued: impl Fn(MoveId) -> bool, tools: &mut Tools) {
        self.cancel(is_pursued, tools);
        self.drop_leftovers(tools);
        self.sweep_stray(tools);
        self.follow_hints(tools);
    }

    fn cancel(&mut self, is_pursued: impl Fn(MoveId) -> bool, tools: &mut Tools) {
        self.cancelling.poll(tools);
        let (cx, moving) = (&tools.env.cx, tools.scheduler.slots.ownership.state().moving);
        let watched = self.watched.or(self.watched_before.take());
        self.watched =
            watched.filter(|(watched, _)| Some(*watched) == moving).or(moving.zip(Some(cx.now_us)));
        let Some((Move { id, handover, .. }, since_us)) = self.watched else { return };
        let (me, is_source) = (cx.me.shard, handover.from == cx.me.shard);
        let is_over = if is_source {
            !is_pursued(id)
        } else {
            // A mover sends a load within half the first time, and gives up unless that arrives within the second.
            cx.now_us - since_us > cx.settings.timing.refuse_us + cx.timing.refuse_us
        };
        if is_over && self.cancelling.is_due(cx) {
            self.cancelling.send(handover, ControlOp::Cancel(id, me), tools);
            if is_source {
                tools.send(Control { handover, action: ControlOp::Cancel(id, handover.to) });
            }
        }
    }

    fn drop_leftovers(&mut self, tools: &mut Tools) {
        let slots = &tools.scheduler.slots;
        let oldest = slots.ownership.state().leftovers.first().copied();
        if self.dropping.as_ref().map(|dropping| dropping.leftovers) != oldest {
            let (after, sent, reading, chore) = Default::default();
            let index = slots.left_index;
            self.dropping =
                oldest.map(|leftovers| Dropping { leftovers, index, after, sent, reading, chore });
        }
        let Some(Dropping { leftovers, index, after, sent, reading, chore }) = &mut self.dropping else {
            return;
        };
        if chore.poll(tools) && sent.is_some() {
            *after = sent.take();
        }
        if !chore.is_due(tools.env.cx) || !tools.has_checkpoint(*index) {
            return;
        }
        let (Leftovers { id, first, last }, enough_bytes) = (*leftovers, drop_bytes(tools));
        let export =
            || Export { slots: first..=last, after: after.clone(), enough_bytes, has_records: false };
        if let Some(exported) = reading.poll(export, tools) {
            let ends = exported.last.is_none().then_some(id);
            *sent = exported.last;
            chore.send(
                own_slots(first, last, tools.env.cx),
                ControlOp::Drop { rows: exported.rows, ends },
                tools,
            );
        }
    }

    /// No expiry could remove these entries, and enough of them would hide those that come later in the index.
    fn sweep_stray(&mut self, tools: &mut Tools) {
        self.sweeping.poll(tools);
        let Some(due) = self.stray.first().filter(|_| self.sweeping.is_due(tools.env.cx)) else { return };
        let range = *tools.scheduler.slots.ownership.map().range_of(due.key.slot());
        let (mut rows, enough_bytes) = (RowsBuilder::default(), drop_bytes(tools));
        let (mut first, mut last) = (range.last, range.first);
        self.stray.retain(|due| {
            let slot = due.key.slot();
            let is_taken = range.slots().contains(&slot) && rows.bytes() < enough_bytes;
            if is_taken {
                (first, last) = (first.min(slot), last.max(slot));
                rows.push(&due.entry(), None);
            }
            !is_taken
        });
        let rows: Rows = rows.finish();
        self.sweeping.send(own_slots(first, last, tools.env.cx), ControlOp::Drop { rows, ends: None }, tools);
    }

    /// A hint is the word of a flip that was decided. If it concerns this shard, that is about to deliver the flip, or has lost it.
    fn follow_hints(&mut self, tools: &mut Tools) {
        self.adopting.poll(tools);
        let (ownership, hints) = (&tools.scheduler.slots.ownership, tools.env.cx.settings.slots.clone());
        if self.known.as_ref() == Some(&hints) {
            return;
        }
        if hints.roster().version() > ownership.state().roster.version() {
            if self.adopting.is_due(tools.env.cx) {
                let action = ControlOp::AdoptRoster(hints.changes().into());
                self.adopting.send(own_slots(0, 0, tools.env.cx), action, tools);
            }
            return;
        }
        let (own, others) = ownership.news_in(&hints);
        if let Some(range) = own.iter().find(|range| !ownership.is_moving(&range.slots()))
            && self.adopting.is_due(tools.env.cx)
        {
            let handover = Handover { to: range.owner, ..own_slots(range.first, range.last, tools.env.cx) };
            self.adopting.send(handover, ControlOp::Adopt(range.epoch), tools);
        }
        if others.is_empty() {
            self.known = own.is_empty().then_some(hints);
        } else if !tools.env.group.is_log_full(tools.env.cx) {
            tools.scheduler.slots.log_owners(&others, tools.env);
        }
    }
}
