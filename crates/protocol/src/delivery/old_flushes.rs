//! Keeping a flush of level 3 ahead of every write to databases 1 to 15.
//!
//! Such an **old** flush has no steps for those databases, and feeds take it for a flush of all. That is right only while they are empty.
//! Nobody writes to them before every node is bound to level 4. So a leader that [has risen](crate::Settings::has_risen) rejects
//!
//! - an old flush, whose client is refused in the end;
//! - every part, while the timestamp of an old flush that is proposed already may rise. Their delegates try again.
//!
//! No vote depends on this, for leaders may differ in it.

use skein_data::{Control, Database, Op, Part, ShardId, SlotMap};

use super::flow::Objection;
use super::{Conflicts, OpenTxns, Owner};
use crate::context::Context;
use crate::{Mark, PreparedPart};

/// Objects to a part that is about to be proposed.
#[inline]
pub(super) fn screen(part: &PreparedPart, shard: Shard, cx: &Context) -> Result<(), Objection> {
    if !cx.settings.has_risen {
        return Ok(());
    }
    if part.flushes() && shard.is_spared_by(part, cx.me.shard) {
        return Err(Mark::AbandonedLate.into());
    }
    let is_unplaced = |owner| {
        let Owner::Transaction(id) = owner else { return false };
        let open = &shard.open[&id];
        open.progress.is_undecided()
            && !open.progress.is_final()
            && shard.is_spared_by(&open.part, cx.me.shard)
    };
    if shard.conflicts.flushers().any(is_unplaced) { Err(Mark::AbandonedBehindDoubt.into()) } else { Ok(()) }
}

/// What a leader knows of its shard.
#[derive(Clone, Copy)]
pub(super) struct Shard<'a> {
    pub map: &'a SlotMap,
    pub open: &'a OpenTxns,
    pub conflicts: &'a Conflicts,
}

impl Shard<'_> {
    /// Whether the part flushes all databases, but lacks the step for one of this shard.
    #[cold]
    fn is_spared_by(self, part: &Part, me: ShardId) -> bool {
        let flushed = part.flushed();
        let mut spared = Database::numbered().filter(|&it| !flushed.contains(it)).filter_map(Database::slot);
        part.steps.iter().any(|step| step.op == Op::Flush) && spared.any(|slot| self.may_own(slot, me))
    }

    /// A slot counts from the proposal of the flip that brings it, since its last owner may deliver that first.
    fn may_own(self, slot: u16, me: ShardId) -> bool {
        let mut controls = self.open.values().filter_map(|open| open.part.control());
        self.map.owner(slot) == me
            || controls.any(|Control { handover, action }| {
                action.flipped().is_some() && handover.to == me && handover.slots().contains(&slot)
            })
    }
}
