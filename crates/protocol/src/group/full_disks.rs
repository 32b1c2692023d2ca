//! Which of a shard's disks are full, or small.
//!
//! A replica whose disk is full goes on saving into a reserve, which must last until data has been deleted. So unless
//! a majority is up and has room, the leader rejects every part that is not on a short
//! [allow-list](skein_data::Part::is_allowed_when_full). It tells the delegate why, and the delegate then refuses
//! such requests by itself for a while. Some other parts may use the reserve's slack; see `delivery/flow/slack.rs`.
//! Allowed parts take space only in the log. The leader keeps the log short by
//! checkpointing early, and by making new parts wait until the store has caught up.
//!
//! One full disk among three stops nothing. That replica acks until its reserve is used up, and is then left behind.

use super::{Group, Log};
use crate::context::Context;
use crate::{Health, Index, MAX_REPLICAS, NodeId};

/// A replica announces a full or small disk this many times per `quorum_us`. Each announcement is valid for one `quorum_us`.
const REPEATS: u64 = 4;

/// The most log that a full shard keeps ahead of its last checkpoint.
const LOG_BYTES: u64 = 1 << 20;

/// What a block may take on the disk besides its contents, for a save fills whole pages.
const PAGE_BYTES: u64 = 4 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct FullDisks {
    pub own: bool,
    pub has_own_slack: bool,
    /// See [`Replica::set_depleted`](crate::Replica::set_depleted).
    pub is_depleted: bool,
    was_depleted: bool,
    /// What each replica has last said of that. It counts while its disk counts as full.
    said_depleted: [bool; MAX_REPLICAS],
    /// Until when each replica's reserve counts as having slack.
    slack_until_us: [u64; MAX_REPLICAS],
    tell_us: u64,
    /// Until when each replica's disk counts as full.
    until_us: [u64; MAX_REPLICAS],
    own_small_margin_bytes: Option<u64>,
    /// Each small margin that a replica has announced, and until when that is valid.
    small_margins: [(u64, u64); MAX_REPLICAS],
}

fn disk_bytes(log: &Log, after: Index, to: Index) -> u64 {
    log.bytes_between(after, to) + to.saturating_sub(after) * PAGE_BYTES
}

impl FullDisks {
    pub fn set_disk_full(&mut self, is_full: bool) {
        if is_full && !self.own {
            self.tell_us = 0;
        }
        self.own = is_full;
    }

    pub fn set_small_margin(&mut self, bytes: u64) {
        self.own_small_margin_bytes = Some(bytes);
    }

    pub fn on_small_margin(&mut self, from: NodeId, bytes: u64, cx: &Context) {
        self.small_margins[usize::from(from.replica)] = (bytes, cx.now_us + cx.timing.quorum_us);
    }

    /// The smallest margin among the replicas that are up, if any is smaller than usual.
    pub fn small_margin_bytes(&self, cx: &Context) -> Option<u64> {
        let valid = self.small_margins.iter().filter(|(_, until_us)| cx.now_us < *until_us);
        valid.map(|(bytes, _)| *bytes).chain(self.own_small_margin_bytes).min()
    }

    /// Tells the peers if this replica's disk is full or small.
    pub fn announce(&mut self, cx: &mut Context) {
        // Deletes can use up what is left before the next repeat.
        let has_news = std::mem::replace(&mut self.was_depleted, self.is_depleted) != self.is_depleted;
        if has_news || cx.now_us >= self.wake_us() {
            self.tell_us = cx.now_us + cx.timing.quorum_us / REPEATS;
            let full = self.own.then_some(Health::DiskFull);
            let slack = (self.own && self.has_own_slack).then_some(Health::HasSlack);
            let depleted = self.own.then_some(Health::Depleted(self.is_depleted));
            let small = self.own_small_margin_bytes.map(Health::SmallMargin);
            for message in [full, slack, depleted, small].into_iter().flatten() {
                cx.replicas_of(cx.me.shard).for_each(|replica| cx.send(replica, message.clone()));
            }
        }
    }

    pub fn on_disk_full(&mut self, from: NodeId, cx: &mut Context) {
        self.until_us[usize::from(from.replica)] = cx.now_us + cx.timing.quorum_us;
    }

    pub fn on_slack(&mut self, from: NodeId, cx: &Context) {
        self.slack_until_us[usize::from(from.replica)] = cx.now_us + cx.timing.quorum_us;
    }

    pub fn on_depleted(&mut self, from: NodeId, is_depleted: bool) {
        self.said_depleted[usize::from(from.replica)] = is_depleted;
    }

    /// Whether every full disk has most of its reserve left.
    pub fn have_slack(&self, cx: &Context) -> bool {
        let mut replicas = self.until_us.into_iter().zip(self.slack_until_us);
        replicas.all(|(full_us, slack_us)| cx.now_us >= full_us || cx.now_us < slack_us)
    }

    pub fn is_shard_full(&self, cx: &Context) -> bool {
        self.until_us.iter().filter(|&&until_us| cx.now_us < until_us).count() >= cx.settings.majority()
    }

    /// Whether the reserve is too small to keep the log after `base` for a lagging peer.
    pub fn cannot_keep_log(&self, log: &Log, base: Index) -> bool {
        self.own && disk_bytes(log, base, log.tail().index) > LOG_BYTES
    }

    /// When this replica next has to say that its disk is full or small.
    pub fn wake_us(&self) -> u64 {
        if self.own || self.own_small_margin_bytes.is_some() { self.tell_us } else { u64::MAX }
    }
}

impl Group {
    /// Whether the shard that this replica leads must log no new part until its store has saved more.
    pub fn must_pause_log(&self, cx: &Context) -> bool {
        self.must_stop_growth(cx)
            && disk_bytes(&self.log, self.retention.checkpointed, self.log.tail().index) > LOG_BYTES
    }

    /// Whether a leader whose last checkpoint was at `last` needs one at `index`, so that its log is not paused.
    pub fn full_disks_need_checkpoint(&self, last: Index, index: Index, cx: &Context) -> bool {
        self.start().is_some()
            && self.must_stop_growth(cx)
            && disk_bytes(&self.log, last, index) > LOG_BYTES / 2
    }

    /// Whether the shard that this replica leads may lack the room for one large transaction.
    pub fn is_short_of_room(&self, cx: &Context) -> bool {
        self.full_disks.small_margin_bytes(cx).is_some() || self.must_stop_growth(cx)
    }

    /// Whether the shard that this replica leads must take no more data.
    pub fn must_stop_growth(&self, cx: &Context) -> bool {
        if self.full_disks.until_us.iter().all(|&until_us| cx.now_us >= until_us) {
            return false;
        }
        self.needs_one_of(|at| cx.now_us < self.full_disks.until_us[at], cx)
    }

    /// Whether the shard that this replica leads cannot do without a depleted disk. One that it can do without may stay so for good.
    pub fn is_depleted(&self, cx: &Context) -> bool {
        let disks = &self.full_disks;
        let is_depleted = |at: usize| disks.said_depleted[at] && cx.now_us < disks.until_us[at];
        disks.is_depleted || (0..MAX_REPLICAS).any(is_depleted) && self.needs_one_of(is_depleted, cx)
    }

    /// Whether the other replicas that are up are no majority.
    fn needs_one_of(&self, is_chosen: impl Fn(usize) -> bool, cx: &Context) -> bool {
        let up = self.lags(cx).into_iter().filter(|lag| lag.silent_us < cx.timing.quorum_us);
        let others = up.map(|lag| lag.node).chain([cx.me]).filter(|node| !is_chosen(node.replica.into()));
        others.count() < cx.settings.majority()
    }
}
