//! Which of a shard's disks are full.
//!
//! A replica whose disk is full still has a reserve, on which it goes on saving. That must last until data has been
//! deleted. So unless a majority is up and has room, the leader turns away every part that is not on a short
//! [allow-list](skein_data::Part::is_allowed_when_full). It tells the delegate why, which then refuses such requests by
//! itself for a while. What is allowed takes no room but in the log, and the leader keeps that short: it checkpoints
//! early, and has new parts wait until the store has caught up.
//!
//! One full disk among three stops nothing. That replica acks until its reserve is used up, and is then left behind.

use crate::context::Context;
use crate::group::Group;
use crate::{Index, MAX_REPLICAS, Message, NodeId};

/// A replica says that its disk is full this many times in each `quorum_us`, and is believed for one.
const REPEATS: u64 = 4;

/// The most log that a full shard keeps ahead of its last checkpoint. It is a quarter of the smallest reserve's margin.
const LOG_BYTES: u64 = 1 << 20;

/// What a block may take on the disk besides its contents, for a save fills whole pages.
const PAGE_BYTES: u64 = 4 << 10;

fn disk_bytes(after: Index, to: Index, group: &Group) -> u64 {
    group.log().bytes_between(after, to) + to.saturating_sub(after) * PAGE_BYTES
}

#[derive(Clone, Debug, Default)]
pub(crate) struct FullDisks {
    pub own: bool,
    tell_us: u64,
    /// Until when each replica's disk counts as full.
    until_us: [u64; MAX_REPLICAS],
}

impl FullDisks {
    /// Tells the peers if this replica's disk is full.
    pub fn advance(cx: &mut Context) {
        if cx.full_disks.own && cx.now_us >= cx.full_disks.tell_us {
            cx.full_disks.tell_us = cx.now_us + cx.timing.quorum_us / REPEATS;
            cx.replicas_of(cx.me.shard).for_each(|replica| cx.send(replica, Message::DiskFull));
        }
    }

    pub fn hear(from: NodeId, cx: &mut Context) {
        cx.full_disks.until_us[usize::from(from.replica)] = cx.now_us + cx.timing.quorum_us;
    }

    pub fn are_most_full(&self, cx: &Context) -> bool {
        self.until_us.iter().filter(|&&until_us| cx.now_us < until_us).count() >= cx.settings.majority()
    }

    /// Whether the shard that this replica leads must log no new part until its store has saved more.
    pub fn pause_log(&self, group: &Group, cx: &Context) -> bool {
        self.stop_growth(group, cx)
            && disk_bytes(group.checkpointed(), group.log().tail().index, group) > LOG_BYTES
    }

    /// Whether this replica's reserve has no room for the log after `base`, which it would keep for a peer that lags.
    pub fn cannot_keep_log(&self, base: Index, group: &Group) -> bool {
        self.own && disk_bytes(base, group.log().tail().index, group) > LOG_BYTES
    }

    /// Whether a leader that last asked for a checkpoint at `last` must do so again at `index`, for such a pause to end.
    pub fn need_checkpoint(&self, last: Index, index: Index, group: &Group, cx: &Context) -> bool {
        group.start().is_some()
            && self.stop_growth(group, cx)
            && disk_bytes(last, index, group) > LOG_BYTES / 2
    }

    /// Whether the shard that this replica leads must take no more data.
    pub fn stop_growth(&self, group: &Group, cx: &Context) -> bool {
        if self.until_us.iter().all(|&until_us| cx.now_us >= until_us) {
            return false;
        }
        let is_full = |node: NodeId| cx.now_us < self.until_us[usize::from(node.replica)];
        let up = group.lags(cx).into_iter().filter(|lag| lag.silent_us < cx.timing.quorum_us);
        up.map(|lag| lag.node).chain([cx.me]).filter(|&node| !is_full(node)).count() < cx.settings.majority()
    }
}
