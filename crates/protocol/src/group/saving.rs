//! Getting the log and the hard state to disk, and holding back what depends on them until they are there.
//!
//! One save is in progress at a time, and the next takes everything that has accumulated meanwhile (group commit). So
//! the slower the disk, the larger the batches.
//!
//! A replica with nothing to save **probes** its disk now and then, by saving the same state again. If the disk hangs, its
//! acks then stop as they would under writes, and it reports the stall.

use skein_format::Lineage;

use super::timers::{DISK_PROBE, SLOW_SAVE, UNFIT};
use super::{Group, Log, Phase};
use crate::context::Context;
use crate::{Effect, HardState, Index, Message, NodeId, Receipt, Save};

#[derive(Clone, Debug)]
pub(super) struct Saving {
    /// The hard state last given to the disk.
    hard: HardState,
    /// The one that the disk is known to have.
    saved: HardState,
    /// The blocks given to the disk match the log up to here.
    handed: Index,
    /// The next save must replace the whole log on the disk.
    reset: bool,
    busy_since_us: Option<u64>,
    /// The last save that has begun changes nothing.
    is_probe: bool,
    /// When the last save ended.
    idle_since_us: u64,
    /// How long that save took, if it was longer than [`UNFIT`].
    slow_save_us: Option<u64>,
    /// To be sent once the present state is saved.
    deferred: Vec<(NodeId, Message)>,
}

impl Saving {
    pub fn new(log: &Log, hard: HardState) -> Self {
        let handed = log.tail().index;
        Self {
            hard,
            saved: hard,
            handed,
            reset: false,
            busy_since_us: None,
            is_probe: false,
            idle_since_us: 0,
            slow_save_us: None,
            deferred: Vec::new(),
        }
    }

    pub fn saved(&self) -> &HardState {
        &self.saved
    }

    pub fn handed(&self) -> Index {
        self.handed
    }

    pub fn cut_to(&mut self, index: Index) {
        self.handed = self.handed.min(index);
    }

    pub fn reset_to(&mut self, index: Index) {
        (self.handed, self.reset) = (index, true);
    }

    /// Sends `message` once the present state is saved. It replaces any like it that is still waiting, which
    /// bounds the queue while a disk hangs.
    pub fn send_after(&mut self, to: NodeId, message: crate::GroupMessage) {
        let kind = std::mem::discriminant(&message);
        self.deferred.retain(|(waiting_for, waiting)| {
            *waiting_for != to
                || !matches!(waiting, Message::Group(_, old) if std::mem::discriminant(old) == kind)
        });
        self.deferred.push((to, message.into()));
    }

    /// Whether this state has anything that must be saved, and that the disk has not been given.
    fn is_behind(&self, hard: HardState, log: &Log) -> bool {
        // An epoch needs no save of its own. It has to be durable only once the fence that follows it is.
        let HardState { epochs, acked, commit, .. } = self.hard;
        let lineage = Lineage { recovered: self.hard.lineage.recovered, ..hard.lineage };
        self.reset
            || self.hard != HardState { epochs, acked, commit, lineage, ..hard }
            || self.handed < log.tail().index
    }

    /// Whether a crash would now take nothing of this state.
    pub fn has_saved(&self, hard: HardState, log: &Log) -> bool {
        self.busy_since_us.is_none() && !self.is_behind(hard, log)
    }

    /// Whether that is so, although the disk is busy.
    pub fn is_only_probing(&self, hard: HardState, log: &Log) -> bool {
        self.busy_since_us.is_some() && self.is_probe && !self.is_behind(hard, log)
    }

    /// How long a save takes, if the disk is slow. It counts as slow until a save shows otherwise, for between two probes its
    /// acks come at once.
    pub fn slow_wait_us(&self, cx: &Context) -> Option<u64> {
        let wait_us = self.wait_us(cx).max(self.slow_save_us.unwrap_or(0));
        (wait_us > SLOW_SAVE.us(cx)).then_some(wait_us)
    }

    /// When the disk is next probed. The heartbeats of an idle shard may come too seldom to wake the replica for that.
    pub fn probe_due_us(&self, cx: &Context) -> u64 {
        if self.busy_since_us.is_none() { self.idle_since_us + DISK_PROBE.us(cx) } else { u64::MAX }
    }

    /// How long the save that is under way has taken.
    pub fn wait_us(&self, cx: &Context) -> u64 {
        self.busy_since_us.map_or(0, |since_us| cx.now_us - since_us)
    }
}

impl Group {
    /// Starts the next save, unless one is under way.
    pub(super) fn save(&mut self, cx: &mut Context) {
        let has_made_last = self.saving.hard.lineage.deposit.is_some() && self.deposits.is_frozen();
        if self.saving.busy_since_us.is_some() || has_made_last {
            return;
        }
        let mut messages = std::mem::take(&mut self.saving.deferred);
        // A peer that recovers may need its epoch saved for a confirmation or an unsafe recovery.
        let owes_epoch = !messages.is_empty() && self.hard.epochs != self.saving.hard.epochs;
        let health = self.leadership.report(&self.condition(cx), cx);
        match &mut self.phase {
            Phase::Follower(follower) => follower.ack(self.hard, &self.log, health, cx, &mut messages),
            Phase::Leader(leader) => leader.ack(self.hard, cx, &mut messages),
            Phase::Recovering(_) | Phase::Candidate(_) => {}
        }
        self.note_acked(cx.me.replica, self.log.tail().index);
        self.hard.commit = self.committed().index;
        let hard = self.hard_to_save();
        let saving = &mut self.saving;
        let changed = saving.is_behind(hard, &self.log);
        if !changed {
            messages.drain(..).for_each(|(to, message)| cx.send(to, message));
        }
        // A full disk is known to be in trouble, and needs what room it has for deletes.
        let may_probe = !self.full_disks.own || owes_epoch;
        // A leader that looks for a transferee may have nothing against this replica but its last save.
        let is_needed = matches!(&self.phase, Phase::Follower(it) if it.has_leader() && it.leaders_log_hangs);
        let is_due = is_needed && saving.slow_save_us.is_some() || cx.now_us >= saving.probe_due_us(cx);
        let needs_probe = is_due && may_probe;
        if changed || needs_probe {
            assert!(self.hard.promised >= saving.hard.promised, "the promised ballot has gone back");
            assert!(self.hard.clock >= saving.hard.clock, "the clock has gone back");
            let (after, blocks) =
                (self.log.position(saving.handed), self.log.blocks_after(saving.handed, u64::MAX));
            let save = Save::new(hard, self.log.base(), after, blocks, saving.reset);
            cx.emit(Effect::Save(Box::new(save.holding_back(messages))));
            (saving.hard, saving.handed, saving.reset) = (hard, self.log.tail().index, false);
            (saving.busy_since_us, saving.is_probe) = (Some(cx.now_us), !changed);
        }
    }

    pub fn on_saved(&mut self, receipt: Receipt, cx: &mut Context) {
        let took_us = cx.now_us - self.saving.busy_since_us.take().expect("a receipt comes only for a save");
        cx.measure_sync(took_us);
        cx.pacing.on_written(receipt.write_us.unwrap_or(took_us));
        self.saving.slow_save_us = Some(took_us).filter(|&took_us| took_us > UNFIT.us(cx));
        let machines_us = took_us.saturating_sub(cx.pacing.own_wait_us()).max(receipt.write_us.unwrap_or(0));
        let machines_us = self.leadership.weigh_save(machines_us, &receipt, cx);
        self.leadership.on_saved(machines_us, self.start().is_some(), cx);
        (self.saving.saved, self.saving.idle_since_us) = (self.saving.hard, cx.now_us);
        receipt.into_messages().for_each(|(to, message)| cx.send(to, message));
    }

    /// Whether the disk or the store is so far behind that the log must not grow.
    pub(super) fn is_congested(&self, cx: &Context) -> bool {
        self.log.bytes_after(self.saving.handed) > cx.settings.limits.backlog_bytes
            || self.log.bytes_between(self.retention.checkpointed, self.commit)
                > cx.settings.limits.unflushed_bytes()
    }
}
