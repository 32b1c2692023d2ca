//! How much log a replica keeps for peers that [lag](super::catch_up).

use std::collections::VecDeque;

use super::Log;
use super::full_disks::FullDisks;
use crate::Index;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub(crate) struct Retention {
    /// Every replica holds the log up to here, as far as the leader has said.
    pub(super) everyone_holds: Index,
    /// The store has saved everything up to here.
    pub checkpointed: Index,
    /// The checkpoints that the kept log spans, the oldest first.
    checkpoints: VecDeque<Index>,
    /// A peer needs a snapshot that reaches this far.
    pub(super) checkpoint_needed: Index,
    /// Until then a peer is thought to be copying a snapshot, and will need the log that follows it.
    pub(super) serving_snapshot_until_us: u64,
}

impl Retention {
    /// Whether a peer needs a checkpoint at `index`, given that the last one was requested at `last`.
    pub fn owes_checkpoint(&self, last: Index, index: Index) -> bool {
        last < self.checkpoint_needed && self.checkpoint_needed <= index
    }

    pub fn on_checkpointed(&mut self, index: Index) {
        if index > self.checkpointed {
            self.checkpointed = index;
            self.checkpoints.push_back(index);
        }
    }

    pub fn is_serving_snapshot(&self, cx: &Context) -> bool {
        cx.now_us < self.serving_snapshot_until_us
    }

    /// Drops the blocks that the store has saved, unless a peer needs them and there is room to keep them.
    pub(super) fn trim(
        &mut self,
        log: &mut Log,
        handed: Index,
        successor_holds: Index,
        disks: &FullDisks,
        cx: &Context,
    ) {
        let (limits, serving_snapshot) = (&cx.settings.limits, self.is_serving_snapshot(cx));
        let stretch = if serving_snapshot { 4 } else { 1 };
        let mut unneeded = if serving_snapshot {
            0
        } else {
            self.everyone_holds.min(successor_holds).min(self.checkpointed)
        };
        // The log is dropped one checkpoint at a time.
        for (&index, spanned) in self.checkpoints.iter().zip((1..=self.checkpoints.len() as u64).rev()) {
            if log.bytes_after(unneeded) > stretch * limits.retained_bytes
                || spanned > stretch * limits.retained_checkpoints
                || disks.cannot_keep_log(log, unneeded)
            {
                unneeded = unneeded.max(index);
            }
        }
        while log.base().index < unneeded.min(handed) {
            log.trim_one();
        }
        self.checkpoints.retain(|&index| index > log.base().index);
    }
}
