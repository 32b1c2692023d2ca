//! How much log a replica keeps for peers that [lag](super::catch_up).
//!
//! The log is in memory, and so has a limit. A copy of a large store outlasts that, and its replica then needs every block since. So
//! while a peer copies or catches up, the blocks that leave the log go to the host's [spool](Effect::Spool). They are all committed.

use std::collections::VecDeque;
use std::ops::Range;

use super::Log;
use super::full_disks::FullDisks;
use crate::context::Context;
use crate::{Effect, Index, SpoolJob};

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
    /// The spool has the block that follows each of these, unless the host has lost it.
    pub(super) spooled: Range<Index>,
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

    /// The spool has lost the block that follows `index`, and so the earlier ones are of no use.
    pub(super) fn on_spool_lacks(&mut self, index: Index) {
        self.spooled.start = self.spooled.start.max(index + 1).min(self.spooled.end);
    }

    /// Drops the blocks that the store has saved, unless a peer needs them and there is room to keep them.
    pub(super) fn trim(
        &mut self,
        log: &mut Log,
        handed: Index,
        successor_holds: Index,
        disks: &FullDisks,
        cx: &mut Context,
    ) {
        let (limits, serving_snapshot) = (&cx.settings.limits, self.is_serving_snapshot(cx));
        let mut unneeded = if serving_snapshot {
            0
        } else {
            self.everyone_holds.min(successor_holds).min(self.checkpointed)
        };
        // The log is dropped one checkpoint at a time.
        for (&index, spanned) in self.checkpoints.iter().zip((1..=self.checkpoints.len() as u64).rev()) {
            if log.bytes_after(unneeded) > limits.retained_bytes
                || spanned > limits.retained_checkpoints
                || disks.cannot_keep_log(log, unneeded)
            {
                unneeded = unneeded.max(index);
            }
        }
        let (base, spools) = (unneeded.min(handed), serving_snapshot && !disks.own);
        // A snapshot of its own may have moved the log's base.
        if self.spooled.end > 0 && (!spools || self.spooled.end != log.base().index) {
            self.spooled = 0..0;
            cx.emit(Effect::Spool(SpoolJob::Close));
        }
        if spools {
            self.spool(log, base, cx);
        }
        while log.base().index < base {
            log.trim_one();
        }
        self.checkpoints.retain(|&index| index > log.base().index);
    }

    /// Gives the spool the log's blocks up to `last`.
    fn spool(&mut self, log: &Log, last: Index, cx: &mut Context) {
        let mut after = log.base().index;
        while after < last {
            let mut blocks = log.blocks_after(after, cx.settings.limits.block_bytes);
            blocks.truncate((last - after) as usize);
            let start = if self.spooled.is_empty() { after } else { self.spooled.start };
            self.spooled = start..after + blocks.len() as Index;
            cx.emit(Effect::Spool(SpoolJob::Append { after, blocks }));
            after = self.spooled.end;
        }
    }
}
