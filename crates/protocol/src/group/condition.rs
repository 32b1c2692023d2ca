//! Whether a replica's disk work makes progress, and so how fit it is to lead.
//!
//! A replica whose disk is full, hung or damaged goes on sending messages, so those say nothing of its health. What does is
//! how long it has waited for its host:
//!
//! - for a save of the **log**. An idle replica makes one anyway, to [probe](super::saving) its disk.
//! - for the **store** to apply the next blocks, to finish a checkpoint without which the log cannot go on, or to end the oldest
//!   of the reads that requests wait for.

use super::Group;
use super::timers::{STALL, Streak, UNFIT};
use crate::context::Context;
use crate::time::ProcessStalls;
use crate::{Fitness, Index, Stall};

/// How a replica is doing at one moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Condition {
    pub log_wait_us: u64,
    pub store_wait_us: u64,
    /// It leads, and its store has yet to apply the log that it inherited. That has been committed for so long.
    pub is_taking_over: bool,
    pub taking_over_us: u64,
    /// If this replica were elected, the shard would wait for its store to catch up.
    pub store_lags: bool,
    pub is_congested: bool,
    pub is_disk_full: bool,
    pub awaits_snapshot: bool,
    /// It is about to stop, or a successor to take its place.
    pub is_leaving: bool,
    /// Its successor is silent, so it leads if no other replica can.
    pub stands_in: bool,
    pub stalls: ProcessStalls,
}

/// What a replica is waiting for its store to do.
#[derive(Clone, Debug, Default)]
pub(crate) struct StoreProgress {
    applied: Index,
    lags: bool,
    /// Blocks have waited to be applied, and none was.
    applying: Streak,
    /// The log has needed a checkpoint to go on.
    blocked: Streak,
    /// Either has been so, and the store has finished neither a block nor a checkpoint.
    pub(super) motionless: Streak,
    /// One and the same read has been under way.
    pub reading_since_us: Option<u64>,
    /// This leader's first block has been committed, and not applied.
    taking_over: Streak,
}

impl Condition {
    /// Whether it has waited so long for a save that it is of no use to a quorum.
    pub fn log_hangs(&self, cx: &Context) -> bool {
        self.log_wait_us > UNFIT.us(cx)
    }

    pub fn stall(&self, cx: &Context) -> Option<Stall> {
        let waits = [(self.log_wait_us, Stall::Log), (self.store_wait_us, Stall::Store)];
        waits.into_iter().find(|&(wait_us, _)| wait_us > STALL.us(cx)).map(|(_, stall)| stall)
    }

    /// Whether it could win an election at all.
    pub fn can_campaign(&self, cx: &Context) -> bool {
        !self.awaits_snapshot && !self.log_hangs(cx) && (!self.is_leaving || self.stands_in)
    }

    pub fn fitness(&self, cx: &Context) -> Fitness {
        match () {
            () if self.is_leaving => Fitness::Unfit,
            () if !self.can_campaign(cx) || self.store_wait_us > UNFIT.us(cx) => Fitness::Unfit,
            () if self.store_lags || self.is_congested => Fitness::Behind,
            () if !self.stalls.is_rare() || self.is_disk_full => Fitness::Able,
            () => Fitness::Ready,
        }
    }
}

impl Group {
    pub fn condition(&self, cx: &Context) -> Condition {
        let store = &self.store;
        let reading_us = store.reading_since_us.map_or(0, |since_us| cx.now_us - since_us);
        Condition {
            log_wait_us: self.saving.wait_us(cx),
            store_wait_us: store.applying.us(cx).max(store.blocked.us(cx)).max(reading_us),
            is_taking_over: self.start().is_some_and(|start| store.applied < start),
            taking_over_us: store.taking_over.us(cx),
            store_lags: store.lags,
            is_congested: self.is_congested(cx),
            is_disk_full: self.full_disks.own,
            awaits_snapshot: self.awaiting_snapshot,
            is_leaving: self.handover.is_stopping || self.handover.is_draining,
            stands_in: self.handover.awaits_successor()
                && !(self.handover.is_stopping || self.is_retired(cx)),
            stalls: cx.stalls,
        }
    }

    /// Records that the store has applied the log up to `applied`, and which work it has yet to finish.
    pub fn watch_store(&mut self, applied: Index, is_applying: bool, is_checkpointing: bool, cx: &Context) {
        // Only an urgent checkpoint is timed. Others are rate-limited, and may take minutes.
        let is_urgent = || self.full_disks.own || self.start().is_some() && self.must_pause_log(cx);
        let is_blocked = is_checkpointing && is_urgent() || self.is_congested(cx);
        let delays_start = self.start().is_some_and(|start| applied < start && start <= self.commit);
        let store = &mut self.store;
        if std::mem::replace(&mut store.applied, applied) != applied {
            (store.applying, store.motionless) = Default::default();
        }
        store.lags = self.log.bytes_between(applied, self.commit) > cx.settings.limits.backlog_bytes / 32;
        store.applying.update(is_applying, cx);
        store.blocked.update(is_blocked, cx);
        store.motionless.update(is_applying || is_blocked, cx);
        store.taking_over.update(delays_start, cx);
    }

    /// A checkpoint is progress, unless the log is still too far ahead.
    pub fn on_store_saved(&mut self, index: Index, cx: &Context) {
        self.retention.on_checkpointed(index);
        self.store.motionless = Streak::default();
        if !self.is_congested(cx) {
            self.store.blocked = Streak::default();
        }
    }
}
