//! Whether a replica's disk work makes progress, and what follows for the lead.
//!
//! A replica whose disk is full, hung or damaged goes on sending messages, so those say nothing of its health. What does is
//! how long it has waited for its host:
//!
//! - for a save of the **log**. An idle replica makes one anyway, to [probe](super::saving) its disk.
//! - for the **store** to apply the next blocks, to finish a checkpoint without which the log cannot go on, or to end the oldest
//!   of the reads that requests wait for.
//!
//! All decisions about the lead follow from that wait, through the replica's [`Fitness`]:
//!
//! | It has waited | It is | So it |
//! | --- | --- | --- |
//! | Less than `quorum_us` | `Ready`, `Able` or `Behind` | May be offered the leadership |
//! | Longer | `Unfit` | Is not offered the leadership, and campaigns only if nobody else has won. A leader that cannot save or serve transfers its leadership |
//! | Three times as long | `Unfit`, and [stalled](Stall) | Tells the operator. Any leader transfers its leadership |
//!
//! A leader whose store is late serves from memory meanwhile, which is why it gets more time: on a disk that is only
//! slow, an election would not help. And the leadership goes only to a follower that is fit. So when all replicas are
//! stalled, the leader stays and the shard serves what it can.
//!
//! A new leader serves nothing until its store has applied the inherited log. So for that it gets `quorum_us` in all,
//! whether the store makes progress or not.

use super::Group;
use crate::context::Context;
use crate::{Fitness, Index, Stall};

/// After this many `quorum_us` without progress, disk work has stalled.
const STALL_QUORUMS: u64 = 3;

/// The progress of the store.
#[derive(Clone, Debug, Default)]
pub(super) struct StoreProgress {
    applied: Index,
    /// Since when blocks have waited to be applied, and none was.
    applying_since_us: Option<u64>,
    /// Since when the log has needed a checkpoint to go on.
    blocked_since_us: Option<u64>,
    /// Since when one and the same read has been under way.
    reading_since_us: Option<u64>,
    /// Since when this leader's first block has been committed, and not applied.
    taking_over_since_us: Option<u64>,
}

impl Group {
    /// Records that the store has applied the log up to `applied`, and which work it has yet to finish.
    pub fn watch_store(&mut self, applied: Index, is_applying: bool, is_checkpointing: bool, cx: &Context) {
        // Only an urgent checkpoint is timed. Others are rate-limited, and may take minutes.
        let needs_checkpoint = is_checkpointing && (self.full_disks.own || self.is_paused(cx));
        let is_blocked = needs_checkpoint || self.is_congested(cx);
        let delays_start = self.start().is_some_and(|start| applied < start && start <= self.commit);
        let store = &mut self.store;
        let has_advanced = std::mem::replace(&mut store.applied, applied) != applied;
        let since = |since_us: Option<u64>, waits: bool| waits.then_some(since_us.unwrap_or(cx.now_us));
        store.applying_since_us = since(store.applying_since_us.filter(|_| !has_advanced), is_applying);
        store.blocked_since_us = since(store.blocked_since_us, is_blocked);
        store.taking_over_since_us = since(store.taking_over_since_us, delays_start);
    }

    /// Whether it leads, and its store has yet to apply the log that it inherited.
    pub(super) fn is_taking_over(&self) -> bool {
        self.start().is_some_and(|start| self.store.applied < start)
    }

    pub fn watch_reads(&mut self, are_stuck: bool, cx: &Context) {
        self.store.reading_since_us = are_stuck.then_some(cx.now_us);
    }

    /// A checkpoint is progress, unless the log is still too far ahead.
    pub fn on_store_saved(&mut self, index: Index, cx: &Context) {
        self.on_checkpointed(index);
        if !self.is_congested(cx) {
            self.store.blocked_since_us = None;
        }
    }

    fn is_paused(&self, cx: &Context) -> bool {
        self.start().is_some() && self.must_pause_log(cx)
    }

    fn store_wait_us(&self, cx: &Context) -> u64 {
        let StoreProgress { applying_since_us, blocked_since_us, reading_since_us, .. } = self.store;
        let since_us = [applying_since_us, blocked_since_us, reading_since_us].into_iter().flatten().min();
        since_us.map_or(0, |since_us| cx.now_us - since_us)
    }

    /// Whether it has waited so long for a save that it is of no use to a quorum.
    pub(super) fn log_hangs(&self, cx: &Context) -> bool {
        self.saving.wait_us(cx) > cx.timing.quorum_us
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        let waits = [(self.saving.wait_us(cx), Stall::Log), (self.store_wait_us(cx), Stall::Store)];
        waits
            .into_iter()
            .find(|&(wait_us, _)| wait_us > STALL_QUORUMS * cx.timing.quorum_us)
            .map(|(_, stall)| stall)
    }

    /// Whether it could win an election at all.
    pub(super) fn can_campaign(&self, cx: &Context) -> bool {
        !self.awaiting_snapshot && !self.log_hangs(cx) && !cx.is_leaving()
    }

    pub(super) fn fitness(&self, cx: &Context) -> Fitness {
        if !self.can_campaign(cx) || self.store_wait_us(cx) > cx.timing.quorum_us {
            Fitness::Unfit
        } else if cx.store_lags || self.is_congested(cx) {
            Fitness::Behind
        } else if !cx.stalls.is_rare() || self.full_disks.own || cx.is_in_cooldown() {
            Fitness::Able
        } else {
            Fitness::Ready
        }
    }

    /// If this leader must transfer its leadership, the least fitness that the transferee needs.
    pub(super) fn gives_way_to(&self, cx: &Context) -> Option<Fitness> {
        let serves = !self.is_taking_over() && !self.is_congested(cx);
        let taking_over_us = self.store.taking_over_since_us.map_or(0, |since_us| cx.now_us - since_us);
        let patience_us = if serves { STALL_QUORUMS * cx.timing.quorum_us } else { cx.timing.quorum_us };
        if cx.is_leaving() || self.log_hangs(cx) {
            Some(Fitness::Behind)
        } else {
            // Where all stores are slow, one that has just moved a little is no better than this one.
            (self.store_wait_us(cx).max(taking_over_us) > patience_us).then_some(Fitness::Able)
        }
    }
}
