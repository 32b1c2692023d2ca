//! Which slots a shard serves, and how controls change that.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Control, ControlOp, Databases, Handover, InSlot, Key, MapChanges, MoveId, Part, Rejection, RestoreStage,
    Roster, SLOTS, ShardId, SlotMap, SlotRange, Succession, Timestamp, TokenWindow, Verdict,
};

/// What a shard's log says about slots. The default is that of a cluster in which none has ever moved. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardState {
    /// The ranges that have moved. This shard's own are exact, and the others may be out of date.
    pub moved: Vec<SlotRange>,
    /// The move that it takes part in.
    pub moving: Option<Move>,
    /// The oldest first.
    pub leftovers: Vec<Leftovers>,
    /// The former owners of its slots may have forgotten the tokens that were sent before this.
    pub token_floor_ms: u64,
    /// The cluster's shards.
    pub roster: Arc<Roster>,
    /// How far it is in being filled from a backup.
    pub restore: RestoreStage,
    /// Which of its servers is being replaced.
    pub succession: Succession,
}

/// A move, as one of its two shards knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// Its id.
    pub id: MoveId,
    /// Which slots go where.
    pub handover: Handover,
    /// At the target, how many chunks have been loaded.
    pub chunks: u32,
    /// At the source, whether the slots are sealed.
    pub is_sealed: bool,
}

/// Slots of which a shard may have rows that it must delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Leftovers {
    /// The move that has left them.
    pub id: MoveId,
    /// The first slot.
    pub first: u16,
    /// The last slot.
    pub last: u16,
}

/// A shard's state, together with the map that it makes.
#[derive(Clone, Debug)]
pub struct Ownership {
    shard: ShardId,
    map: SlotMap,
    state: ShardState,
    /// The shard has never taken part in a move, so no delegate can have sent it a key of another.
    is_as_founded: bool,
    awaits_restore: bool,
}

fn overlap(a: &RangeInclusive<u16>, b: RangeInclusive<u16>) -> bool {
    a.start() <= b.end() && b.start() <= a.end()
}

impl Ownership {
    /// For `shard` of a cluster that was founded with the map `founding`.
    pub fn new(shard: ShardId, founding: &SlotMap, state: ShardState) -> Self {
        let is_as_founded = state == ShardState::default() && shard < founding.shards();
        Self {
            shard,
            map: founding.with_roster(&state.roster).with_all(&state.moved),
            state,
            is_as_founded,
            awaits_restore: false,
        }
    }

    /// If it `awaits_restore`, it serves nothing even before the restore has closed it.
    #[must_use]
    pub fn awaiting_restore(self, awaits_restore: bool) -> Self {
        Self { awaits_restore, is_as_founded: self.is_as_founded && !awaits_restore, ..self }
    }

    /// Whether it is closed for a restore that has not begun.
    pub fn awaits_restore(&self) -> bool {
        self.awaits_restore && self.state.restore == RestoreStage::Never
    }

    fn is_closed(&self) -> bool {
        self.state.restore.is_closed() || self.awaits_restore()
    }

    /// The state.
    pub fn state(&self) -> &ShardState {
        &self.state
    }

    /// The owners, as far as the shard's log knows them.
    pub fn map(&self) -> &SlotMap {
        &self.map
    }

    fn sealed(&self) -> Option<RangeInclusive<u16>> {
        self.state.moving.filter(|moving| moving.is_sealed).map(|moving| moving.handover.slots())
    }

    /// The slots from `slot` on that are served and have its epoch, unless it is not served.
    pub fn served_from(&self, slot: u16) -> Option<SlotRange> {
        if self.is_closed() {
            return None;
        }
        let range = Some(*self.map.range_of(slot)).filter(|range| range.owner == self.shard)?;
        let last = match self.sealed() {
            Some(sealed) if sealed.contains(&slot) => return None,
            Some(sealed) if *sealed.start() > slot => range.last.min(sealed.start() - 1),
            _ => range.last,
        };
        Some(SlotRange { first: slot, last, ..range })
    }

    /// The slots of the part's keys and tokens that are not served, or were not yet when the shard's clock stood at `clock`.
    pub fn unserved<'a>(&'a self, part: &'a Part, clock: u64) -> impl Iterator<Item = u16> + 'a {
        // Thousands of steps can share one long key.
        let mut last = None;
        let keys = part.claimed_keys().filter(move |&key: &&Key| last.replace(key) != Some(key));
        let is_unserved =
            move |&slot: &u16| self.served_from(slot).is_none_or(|it| it.epoch.counter >= clock);
        // A flush names no key, and would remove what a restore has loaded so far.
        let closed = (self.is_closed() && part.flushes()).then_some(0);
        let flushed =
            part.steps.iter().filter(|step| step.op.flushes()).filter_map(|step| step.key.database.slot());
        keys.map(Key::slot).chain(flushed).filter(is_unserved).chain(closed)
    }

    /// Whether a part that arrives now may run here.
    #[inline]
    pub fn serves(&self, part: &Part) -> bool {
        self.is_as_founded || self.unserved(part, u64::MAX).next().is_none()
    }

    /// Whether one that was proposed at `proposal` may. The times of its proposal do not hold for slots that have come since.
    pub fn still_serves(&self, part: &Part, proposal: Timestamp) -> bool {
        self.is_as_founded || self.unserved(part, proposal.counter).next().is_none()
    }

    /// Whether a flush of these shards could leave keys on another, which its delegate has not heard of.
    pub fn has_shards_beyond(&self, destinations: &[ShardId]) -> bool {
        self.map.active().any(|shard| destinations.binary_search(&shard).is_err())
    }

    /// Whether the shard neither owns nor loads any of these slots.
    pub fn is_foreign(&self, slots: RangeInclusive<u16>) -> bool {
        !self.is_moving(&slots) && self.map.ranges_in(slots).iter().all(|range| range.owner != self.shard)
    }

    /// Whether the shard owns all these slots.
    pub fn owns(&self, slots: RangeInclusive<u16>) -> bool {
        self.map.ranges_in(slots).iter().all(|range| range.owner == self.shard)
    }

    /// Whether a flush of these databases removes rows that its move copies.
    pub fn is_move_flushed(&self, flushed: Databases) -> bool {
        flushed.iter().any(|it| self.is_moving(&it.slot().map_or(0..=SLOTS - 1, |slot| slot..=slot)))
    }

    /// The runs that it owns among these slots.
    pub fn own_runs(&self, slots: RangeInclusive<u16>) -> Vec<RangeInclusive<u16>> {
        self.map.runs_in(slots, |owner| owner == self.shard)
    }

    /// Whether the span of its move has any of these slots.
    pub fn is_moving(&self, slots: &RangeInclusive<u16>) -> bool {
        self.state.moving.is_some_and(|moving| overlap(slots, moving.handover.slots()))
    }

    fn is_empty(&self) -> bool {
        self.state.moving.is_none() && self.map.slots(self.shard).next().is_none()
    }

    fn has_leftovers(&self, slots: &RangeInclusive<u16>) -> bool {
        self.state.leftovers.iter().any(|left| overlap(slots, left.first..=left.last))
    }

    /// Whether it knows of no slot that a shard which `next` closes has, or may be getting. Whoever gave it one would know.
    fn can_spare_closed(&self, next: &MapChanges) -> bool {
        let map = self.map.with_roster(&next.roster).with_all(&next.moved);
        let target = self.state.moving.map(|moving| moving.handover.to);
        map.ranges().iter().map(|range| range.owner).chain(target).all(|shard| map.is_active(shard))
    }

    /// The verdict on a control.
    pub fn certify(&self, control: &Control, window: TokenWindow, timestamp: Timestamp) -> Verdict {
        match self.objection(control, window) {
            Some(rejection) => Verdict::No(rejection),
            None => Verdict::Yes(control.outputs(window, timestamp)),
        }
    }

    fn objection(&self, Control { handover, action }: &Control, window: TokenWindow) -> Option<Rejection> {
        let (slots, is_source) = (handover.slots(), handover.from == self.shard);
        let named = |id: &MoveId| self.state.moving.filter(|moving| moving.id == *id);
        let fits = match action {
            ControlOp::Mark(_) | ControlOp::Record(_) => true,
            ControlOp::Succession(next) => self.state.succession.leads_to(next),
            ControlOp::Restore { shards, next, .. } => {
                self.state.restore.leads_to(*next)
                    && self.state.moving.is_none()
                    && !self.has_shards_beyond(shards)
            }
            ControlOp::Fill(moment, _) => {
                self.state.restore == RestoreStage::Filling(*moment)
                    && self.map.has(&slots, handover.to)
                    && self.owns(slots)
            }
            ControlOp::Begin | ControlOp::BeginRuns(_) | ControlOp::Resize(..)
                if self.state.restore.is_closed() =>
            {
                false
            }
            ControlOp::Resize(next, _) if next.roster.is_closed(self.shard) && !self.is_empty() => false,
            ControlOp::Resize(next, _) | ControlOp::AdoptRoster(next) => {
                self.state.roster.version() < next.roster.version()
            }
            ControlOp::Evict { next, after, .. } => {
                !self.state.restore.is_closed()
                    && self.state.roster.version() <= *after
                    && self.can_spare_closed(next)
            }
            _ if !self.map.has(&slots, handover.to) => false,
            _ if action.is_begin() && !self.map.is_active(handover.to) => false,
            _ if action.is_begin() && (self.state.moving.is_some() || handover.from == handover.to) => false,
            // The source copies all rows of the span, so it must have none between its runs.
            ControlOp::BeginRuns(_) if self.has_leftovers(&slots) => false,
            ControlOp::BeginRuns(runs) | ControlOp::FlipRuns { runs, .. }
                if is_source && *runs != self.own_runs(slots.clone()) =>
            {
                false
            }
            ControlOp::BeginRuns(_) if is_source => true,
            ControlOp::BeginRuns(runs) => {
                runs.iter().all(|run| self.map.has(run, handover.to) && self.is_foreign(run.clone()))
            }
            ControlOp::Begin if is_source => self.owns(slots),
            ControlOp::Begin => !self.has_leftovers(&slots) && self.is_foreign(slots),
            ControlOp::Load { id, number, .. } => match named(id) {
                Some(Move { chunks, .. }) if chunks != *number => {
                    return Some(Rejection::Declined { position: chunks });
                }
                moving => moving.is_some(),
            },
            ControlOp::LastFlush(id, _) => named(id).is_some() && self.map.slots(self.shard).next().is_none(),
            ControlOp::Seal(id) => named(id).is_some(),
            ControlOp::Flip { id, .. } | ControlOp::FlipRuns { id, .. } if is_source => {
                named(id).is_some_and(|moving| moving.is_sealed)
            }
            ControlOp::Flip { id, chunks, not_before_ms, .. }
            | ControlOp::FlipRuns { id, chunks, not_before_ms, .. } => match named(id) {
                Some(_) if window.now_ms < *not_before_ms => {
                    return Some(Rejection::Declined { position: 0 });
                }
                moving => moving.is_some_and(|moving| moving.chunks == *chunks),
            },
            ControlOp::Cancel(id, _) => named(id).is_some(),
            ControlOp::Drop { .. } => self.is_foreign(slots),
            ControlOp::Adopt(epoch) => {
                let is_news = self.map.ranges_in(slots.clone()).iter().all(|range| range.epoch < *epoch);
                is_news && !self.is_moving(&slots) && !self.has_leftovers(&slots)
            }
        };
        (!fits).then_some(Rejection::Conflict)
    }

    /// Takes in a control that has committed at `timestamp`.
    pub fn apply(&mut self, control: &Control, timestamp: Timestamp) {
        let &Control { handover, ref action } = control;
        let (state, Handover { first, last, to, .. }) = (&mut self.state, handover);
        self.is_as_founded = false;
        match *action {
            ControlOp::Begin | ControlOp::BeginRuns(_) => {
                state.moving = Some(Move { id: timestamp.counter, handover, chunks: 0, is_sealed: false })
            }
            ControlOp::Load { .. } => state.moving.iter_mut().for_each(|moving| moving.chunks += 1),
            ControlOp::Seal(id) => state.moving = Some(Move { id, handover, chunks: 0, is_sealed: true }),
            ControlOp::Flip { id, token_floor_ms, .. } | ControlOp::FlipRuns { id, token_floor_ms, .. } => {
                state.moving = None;
                if to == self.shard {
                    state.token_floor_ms = state.token_floor_ms.max(token_floor_ms);
                } else {
                    state.leftovers.push(Leftovers { id, first, last });
                }
                let runs = control.runs().into_iter().map(RangeInclusive::into_inner);
                self.learn(&Vec::from_iter(runs.map(|(first, last)| SlotRange {
                    first,
                    last,
                    owner: to,
                    epoch: timestamp,
                })));
            }
            ControlOp::LastFlush(..) => {}
            ControlOp::Cancel(..) => self.end_move(),
            ControlOp::Mark(_) | ControlOp::Record(_) => {}
            ControlOp::Succession(ref next) => state.succession = next.clone(),
            ControlOp::Resize(ref next, _)
            | ControlOp::AdoptRoster(ref next)
            | ControlOp::Evict { ref next, .. } => {
                state.roster = next.roster.clone();
                self.map = self.map.with_roster(&next.roster);
                self.learn(&self.news_in(&self.map.with_all(&next.moved)).1);
            }
            ControlOp::Restore { next, token_floor_ms, .. } => {
                (state.restore, state.token_floor_ms) = (next, token_floor_ms.max(state.token_floor_ms))
            }
            ControlOp::Fill(..) => {}
            ControlOp::Drop { ends, .. } => {
                state.leftovers.retain(|left| Some(*left) != ends.map(|id| Leftovers { id, first, last }))
            }
            ControlOp::Adopt(epoch) => {
                state.leftovers.extend((to != self.shard).then_some(Leftovers {
                    id: epoch.counter,
                    first,
                    last,
                }));
                self.learn(&[SlotRange { first, last, owner: to, epoch }]);
            }
        }
    }

    /// Ends the move without a flip. A flush does that too, since it removes what has been loaded, and not what is on its way.
    pub fn end_move(&mut self) {
        if let Some(Move { id, handover, .. }) = self.state.moving.take()
            && handover.to == self.shard
        {
            let loaded = self.map.runs_in(handover.slots(), |owner| owner != self.shard);
            let loaded = loaded.into_iter().map(RangeInclusive::into_inner);
            self.state.leftovers.extend(loaded.map(|(first, last)| Leftovers { id, first, last }));
        }
    }

    /// Notes new owners. Only a control may do that for slots which the shard gains or loses.
    pub fn learn(&mut self, news: &[SlotRange]) {
        self.map = self.map.with_all(news);
        (self.state.moved, self.is_as_founded) = (self.map.moved(), false);
    }

    /// What `hints` has that is newer: the ranges that this shard gains or loses by it, and the others.
    pub fn news_in(&self, hints: &SlotMap) -> (Vec<SlotRange>, Vec<SlotRange>) {
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for hint in hints.ranges() {
            for known in self.map.ranges_in(hint.slots()).iter().filter(|known| known.epoch < hint.epoch) {
                let news = SlotRange {
                    first: known.first.max(hint.first),
                    last: known.last.min(hint.last),
                    ..*hint
                };
                if [known.owner, hint.owner].contains(&self.shard) {
                    own.push(news)
                } else {
                    others.push(news)
                }
            }
        }
        (own, others)
    }
}
