//! The steps of a move of slots.

mod restore;
mod rows;
mod succession;

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::restore::{Moment, RestoreStage};
pub use self::rows::{Export, Exported, Rows, RowsBuilder};
pub use self::succession::{Replacement, Succession};
use crate::{MapChanges, Roster, ShardId, Timestamp};

/// The counter of the final timestamp of a move's [`ControlOp::Begin`]. A repeated request therefore begins another move.
pub type MoveId = u64;

/// Which slots go where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Handover {
    /// The first slot.
    pub first: u16,
    /// The last slot.
    pub last: u16,
    /// The source.
    pub from: ShardId,
    /// The target.
    pub to: ShardId,
}

impl Handover {
    /// Its slots.
    pub fn slots(&self) -> RangeInclusive<u16> {
        self.first..=self.last
    }
}

/// A step that changes which slots a shard has. It is the only step of its transaction. Its key is [`Key::all`], so it conflicts
/// with other controls, with flushes and with the taking of snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Control {
    /// The slots and the shards that it concerns.
    pub handover: Handover,
    /// What it does.
    pub action: ControlOp,
}

/// What a [`Control`] does. This is a stored format: add variants only at the end.
///
/// One that does not fit the shard's state ends in a conflict, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ControlOp {
    /// At both shards: starts a move, and outputs its id.
    Begin,
    /// At the target: stores rows, which it does not serve yet, and outputs its time. If another chunk is due, it is declined, and the
    /// position is that chunk's number.
    Load {
        /// The move.
        id: MoveId,
        /// How many chunks have come before.
        number: u32,
        /// What to add to a deadline, to get one in the target's time.
        shift_ms: i64,
        /// Keys come no later than their pages.
        rows: Rows,
    },
    /// At the source: stops serving the slots. They may end sooner than those of the `Begin`, and the others then stay.
    Seal(MoveId),
    /// At both shards: gives the sealed slots to the target. It is declined if it comes too early.
    Flip {
        /// The move.
        id: MoveId,
        /// How many chunks the target must have.
        chunks: u32,
        /// The time that the target must have reached, so that no key has more of its lifetime left than at the seal.
        not_before_ms: u64,
        /// The source may have forgotten the tokens that were sent before this.
        token_floor_ms: u64,
    },
    /// At this one of the two shards: ends the move. The source serves again, and the target's rows become leftovers.
    Cancel(MoveId, ShardId),
    /// At `handover.from`: deletes rows of slots that the shard neither owns nor loads.
    Drop {
        /// Their names.
        rows: Rows,
        /// They are the last of these leftovers.
        ends: Option<MoveId>,
    },
    /// At `handover.from`: takes it that the slots went to `handover.to` at this epoch. Only a shard that has lost commits needs that.
    Adopt(Timestamp),
    /// At these shards: changes nothing, and outputs its counter, at which a cut respects real time. It locks all slots, so no later write is
    /// answered before every shard's clock has passed it. Like a read of several shards, it may be given up even after a vote.
    Mark(Vec<ShardId>),
    /// At these shards, which are all the active ones: goes on to a roster in which one more is leaving or removed. It fits any lower
    /// version, so it must raise the version by just one. Otherwise it would overwrite a rival.
    Resize(Arc<MapChanges>, Vec<ShardId>),
    /// At `handover.from`: takes a roster that has been decided. Only a shard that is new, leaving or has lost commits needs that.
    AdoptRoster(Arc<MapChanges>),
    /// At all shards: takes a restore to its next stage, and outputs its counter.
    Restore {
        /// All shards.
        shards: Vec<ShardId>,
        /// The stage.
        next: RestoreStage,
        /// The backup may lack the tokens that were sent before this.
        token_floor_ms: u64,
    },
    /// At `handover.to`: stores rows of the moment that it is being filled with, and outputs its counter. Their deadlines are Unix times. A
    /// moment has one record for each key, so any fill may be repeated. Keys must come no later than their pages.
    Fill(Moment, Rows),
    /// At the target, unless it has slots: records the last flush, which watches need. A shard that has been added since has not had it.
    LastFlush(MoveId, Timestamp),
    /// At `handover.from`: opens, changes or closes its claim to replace a server, and outputs its counter.
    Succession(Succession),
    /// At the shards that stay active: replaces the roster, unless that is past the version `after`, or a shard that `next` closes may have
    /// a slot. This evicts shards, and adds them.
    Evict {
        /// That roster.
        next: Arc<MapChanges>,
        /// The shards that stay.
        shards: Vec<ShardId>,
        /// The version of the roster that it follows.
        after: u32,
    },
    /// At the target: has it record its changes for so many milliseconds, as the source does.
    Record(u64),
    /// A [`Begin`](Self::Begin) of only these runs of slots, which are all that the source owns among the handover's. The move's other steps
    /// name the whole span. It needs [level 4](crate::Level::DATABASES).
    BeginRuns(Vec<RangeInclusive<u16>>),
    /// The [`Flip`](Self::Flip) of such a move, with the same fields.
    FlipRuns {
        /// The move.
        id: MoveId,
        /// How many chunks the target must have.
        chunks: u32,
        /// The time that the target must have reached.
        not_before_ms: u64,
        /// The source may have forgotten the tokens that were sent before this.
        token_floor_ms: u64,
        /// All that the source owns among the sealed slots.
        runs: Vec<RangeInclusive<u16>>,
    },
}

impl ControlOp {
    /// Whether it starts a move.
    pub fn is_begin(&self) -> bool {
        matches!(self, Self::Begin | Self::BeginRuns(_))
    }

    /// The move, if it is the flip of one.
    pub fn flipped(&self) -> Option<MoveId> {
        if let Self::Flip { id, .. } | Self::FlipRuns { id, .. } = self { Some(*id) } else { None }
    }

    /// The roster that it is to decide.
    #[inline]
    pub fn next_roster(&self) -> Option<&Roster> {
        match self {
            Self::Resize(next, _) | Self::Evict { next, .. } => Some(&next.roster),
            _ => None,
        }
    }
}

impl Control {
    /// A [mark](ControlOp::Mark) of these shards.
    pub fn mark(shards: Vec<ShardId>) -> Self {
        Self {
            handover: Handover { first: 0, last: crate::SLOTS - 1, from: 0, to: 0 },
            action: ControlOp::Mark(shards),
        }
    }

    /// Whether it is one.
    #[inline(always)]
    pub fn is_mark(&self) -> bool {
        matches!(self.action, ControlOp::Mark(_))
    }

    /// A [stage](ControlOp::Restore) of a restore.
    pub fn restore(shards: Vec<ShardId>, next: RestoreStage, token_floor_ms: u64) -> Self {
        Self { action: ControlOp::Restore { shards, next, token_floor_ms }, ..Self::mark(Vec::new()) }
    }

    /// A [fill](ControlOp::Fill) with rows of these slots.
    pub fn fill(shard: ShardId, slots: RangeInclusive<u16>, moment: Moment, rows: Rows) -> Self {
        let handover = Handover { first: *slots.start(), last: *slots.end(), from: shard, to: shard };
        Self { handover, action: ControlOp::Fill(moment, rows) }
    }

    /// A change of a shard's [claim](ControlOp::Succession).
    pub fn succession(shard: ShardId, next: Succession) -> Self {
        Self {
            handover: Handover { first: 0, last: 0, from: shard, to: shard },
            action: ControlOp::Succession(next),
        }
    }

    /// Whether a tool has asked for it, and waits for its counter.
    pub fn is_for_a_tool(&self) -> bool {
        matches!(
            self.action,
            ControlOp::Mark(_) | ControlOp::Restore { .. } | ControlOp::Fill(..) | ControlOp::Succession(_)
        )
    }

    /// Whether it is a step of a restore that every replica can run. Those come from outside.
    pub fn is_sound_restore(&self) -> bool {
        match &self.action {
            ControlOp::Restore { shards, next, token_floor_ms } => {
                shards.is_sorted_by(|a, b| a < b)
                    && *self == Self::restore(shards.clone(), *next, *token_floor_ms)
            }
            ControlOp::Fill(_, rows) => rows.are_records_of(self.handover.slots()),
            _ => false,
        }
    }

    /// The slots that it concerns, in order.
    pub fn runs(&self) -> Vec<RangeInclusive<u16>> {
        match &self.action {
            ControlOp::BeginRuns(runs) | ControlOp::FlipRuns { runs, .. } => runs.clone(),
            _ => vec![self.handover.slots()],
        }
    }

    /// Its destinations.
    pub fn shards(&self) -> Vec<ShardId> {
        let Handover { from, to, .. } = self.handover;
        match self.action {
            ControlOp::Begin | ControlOp::Flip { .. } => vec![from, to],
            ControlOp::BeginRuns(_) | ControlOp::FlipRuns { .. } => vec![from, to],
            ControlOp::AdoptRoster(_) | ControlOp::Succession(_) => vec![from],
            ControlOp::Load { .. } | ControlOp::LastFlush(..) => vec![to],
            ControlOp::Mark(ref shards) | ControlOp::Resize(_, ref shards) => shards.clone(),
            ControlOp::Restore { ref shards, .. } | ControlOp::Evict { ref shards, .. } => shards.clone(),
            ControlOp::Fill(..) | ControlOp::Record(_) => vec![to],
            ControlOp::Cancel(_, shard) => vec![shard],
            ControlOp::Seal(_) | ControlOp::Drop { .. } | ControlOp::Adopt(_) => vec![from],
        }
    }

    /// The slots that it locks against every claim, because it changes whether they are served.
    ///
    /// A flip needs no such lock. The source has stopped serving already, and a part that the target has proposed before it is never served.
    pub fn locked_slots(&self) -> Option<RangeInclusive<u16>> {
        match self.action {
            ControlOp::Seal(_) | ControlOp::Adopt(_) => Some(self.handover.slots()),
            ControlOp::Mark(_) => Some(self.handover.slots()),
            ControlOp::Restore { .. } => Some(self.handover.slots()),
            ControlOp::Cancel(_, shard) if shard == self.handover.from => Some(self.handover.slots()),
            _ => None,
        }
    }

    /// The rows that it writes or deletes.
    pub fn rows(&self) -> Option<&Rows> {
        match &self.action {
            ControlOp::Load { rows, .. } | ControlOp::Drop { rows, .. } | ControlOp::Fill(_, rows) => {
                Some(rows)
            }
            _ => None,
        }
    }
}
