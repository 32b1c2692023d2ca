//! Passing the committed log to the transaction table and the store, as fast as the store can apply it.
//!
//! A short entry can make the store read and write megabytes. So the pace, and the interval between checkpoints, depend
//! on the cost of the deliveries as well as on the size of the log.

use std::collections::VecDeque;
use std::sync::Arc;

use super::recording::Recording;
use super::{Entry, Env, TxnTable};
use crate::channels::Backlog;
use crate::context::Context;
use crate::group::Group;
use crate::warming::{BATCH, warm_shared};
use crate::{Checkpoint, Delivery, Effect, Event, Index, Limits, Position, Published, TimeReading};

/// The entries that this leader has logged and the transaction table has not applied yet, already decoded.
#[derive(Clone, Debug, Default)]
pub(crate) struct LoggedEntries {
    entries: VecDeque<(Position, Entry)>,
    /// The leader has been forced to deliver a part whose vote its data does not bear out. From then on, its store checks every vote again.
    pub(super) has_doubts: bool,
}

impl LoggedEntries {
    /// The next entry, if it is in the block at `position`.
    #[inline]
    fn pop_at(&mut self, position: Position) -> Option<Entry> {
        if let Some((_, Entry::Deliver { decision, .. })) = self.entries.get(BATCH / 2) {
            warm_shared(decision);
        }
        self.entries.pop_front_if(|(at, _)| *at == position).map(|(_, entry)| entry)
    }
}

impl Env<'_> {
    /// Appends an entry to the log, and returns its block.
    pub(super) fn log(&mut self, entry: Entry) -> Index {
        let index = self.group.append(&entry, self.cx);
        self.logged.entries.push_back((Position { ballot: self.group.promised(), index }, entry));
        index
    }

    /// Appends an entry that must be in one block with the next.
    pub(super) fn log_with_next(&mut self, entry: Entry) {
        let index = self.group.append_to_draft(&entry);
        self.logged.entries.push_back((Position { ballot: self.group.promised(), index }, entry));
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ApplyQueue {
    txn_table: TxnTable,
    /// The store reflects the log up to here.
    applied: Index,
    /// The end of the last `Apply` that the host was given.
    handed: Index,
    /// The end and the cost of each `Apply` that the store has yet to finish.
    unapplied: VecDeque<(Index, u64)>,
    /// Where the last checkpoint was asked for, and the cost of the deliveries since.
    checkpoint: Index,
    unsaved_bytes: u64,
    checkpoint_wanted: bool,
    /// A checkpoint is wanted as soon as the table has come this far.
    pub checkpoint_wanted_at: Index,
    /// The store is to be given more, although it has not finished what it has.
    more_wanted: bool,
    /// The last logged time that the shard's clock has been given.
    time: Option<TimeReading>,
    recording: Recording,
    pub backlog: Backlog,
}

impl ApplyQueue {
    pub fn new(checkpoint: Option<&Checkpoint>) -> Self {
        let txn_table = checkpoint.map(TxnTable::from_checkpoint).unwrap_or_default();
        let index = txn_table.position.index;
        Self {
            recording: Recording::new(&txn_table),
            txn_table,
            backlog: Backlog::new(index),
            applied: index,
            handed: index,
            unapplied: VecDeque::new(),
            checkpoint: index,
            unsaved_bytes: 0,
            checkpoint_wanted: false,
            checkpoint_wanted_at: 0,
            more_wanted: false,
            time: None,
        }
    }

    pub fn txn_table(&self) -> &TxnTable {
        &self.txn_table
    }

    /// The applied index. Blocks without deliveries count as applied once all earlier blocks are.
    pub fn applied(&self) -> Index {
        if self.applied >= self.handed { self.txn_table.position.index } else { self.applied }
    }

    pub fn on_applied(&mut self, index: Index) {
        self.applied = self.applied.max(index);
        while self.unapplied.pop_front_if(|(end, _)| *end <= index).is_some() {}
    }

    /// The cost of what the store was given and has yet to apply.
    pub fn unapplied_bytes(&self) -> u64 {
        self.unapplied.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Reports the store's progress to the group's health check.
    pub fn report_progress(&self, group: &mut Group, cx: &Context) {
        let is_checkpointing = self.checkpoint > group.retention.checkpointed;
        group.watch_store(self.applied(), self.applied < self.handed, is_checkpointing, cx);
    }

    pub fn want_checkpoint(&mut self) {
        self.checkpoint_wanted = true;
    }

    pub fn want_more(&mut self) {
        self.more_wanted = true;
    }

    /// Gives the host these deliveries, and the stretch that ends with them. `applied` is the applied index from before them.
    #[inline]
    fn hand_over(&mut self, applied: Index, deliveries: Vec<Delivery>, must_cut: bool, cx: &mut Context) {
        let (index, was_recording) = (self.txn_table.position.index, self.recording.is_on);
        let stretch = self.recording.cut(&self.txn_table, deliveries.len(), must_cut, cx);
        cx.pacing.on_delivered(deliveries.len(), cx.now_us);
        if !deliveries.is_empty() {
            (self.applied, self.handed) = (applied, index);
            self.unapplied.push_back((index, deliveries.iter().map(|delivery| delivery.cost_bytes).sum()));
        }
        if !deliveries.is_empty() || stretch.is_some() || (was_recording && !self.recording.is_on) {
            cx.emit(Effect::Apply { index, deliveries, stretch });
        }
    }

    /// `logged` is what this replica has logged as leader, which need not be decoded again.
    pub fn advance(&mut self, group: &Group, logged: &mut LoggedEntries, cx: &mut Context) {
        let (log, Limits { block_bytes, backlog_bytes, .. }) = (group.log(), &cx.settings.limits);
        let (max_log_bytes, max_cost_bytes) = (4 * block_bytes, backlog_bytes / 2);
        let applied = self.applied();
        let (mut deliveries, mut skipped, mut cost_bytes) = (Vec::new(), Vec::new(), 0);
        let (queued_from, queued_bytes) = match std::mem::take(&mut self.more_wanted) {
            true => (self.txn_table.position.index, 0),
            false => (applied, self.unapplied_bytes()),
        };
        while self.txn_table.position.index < group.commit()
            && !group.awaits_snapshot()
            && (deliveries.is_empty() && self.applied >= self.handed
                || log.bytes_between(queued_from, self.txn_table.position.index) < max_log_bytes
                    && queued_bytes + cost_bytes < max_cost_bytes)
        {
            let position = log.position(self.txn_table.position.index + 1);
            // A reader must see which ballot has resolved each timestamp.
            if position.ballot != self.txn_table.position.ballot && self.txn_table.records() {
                self.hand_over(applied, std::mem::take(&mut deliveries), true, cx);
            }
            let first = deliveries.len();
            let (mut published, state) = (Published::default(), self.txn_table.shard_state.clone());
            if logged.entries.front().is_some_and(|(first, _)| *first == position) {
                let entries = std::iter::from_fn(|| logged.pop_at(position));
                self.txn_table.absorb(position, entries, &mut deliveries, &mut skipped, &mut published);
                deliveries[first..].iter_mut().for_each(|it| it.is_certified = !logged.has_doubts);
            } else {
                let entries = Entry::all_in(log.block(position.index));
                self.txn_table.absorb(position, entries, &mut deliveries, &mut skipped, &mut published);
            }
            let mut flips = Vec::new();
            if !Arc::ptr_eq(&state, &self.txn_table.shard_state) {
                flips.clone_from(&self.txn_table.shard_state.moved);
                flips.retain(|range| {
                    deliveries[first..].iter().any(|it| it.decision.timestamp == range.epoch)
                });
            }
            self.backlog.push(position.index, published, flips, cx);
            cost_bytes += deliveries[first..].iter().map(|delivery| delivery.cost_bytes).sum::<u64>();
        }
        // This is reported at commit, because a deposed leader's data may contradict any decision.
        skipped.into_iter().for_each(|(id, shards)| cx.report(Event::Skipped(id, shards)));
        let limits = &cx.settings.limits;
        if let Some(time) = self.txn_table.time().filter(|&time| self.time.replace(time) != Some(time)) {
            cx.shard_clock.hear(Some(time), cx.monotonic_us);
            // The entry may have been logged long before it committed, so the sample gets the present time.
            let now = cx.shard_clock.read(cx.monotonic_us).unwrap_or(time);
            let TxnTable { token_history, window, position, .. } = &mut self.txn_table;
            let now_ms = window.now_ms.max(now.time_us / 1_000);
            // After a power cut the time jumps as earlier leaders' blocks are replayed, which would make a sample look
            // too old.
            if position.ballot == group.promised() {
                token_history.record(now_ms, window.token_clock_ms, cx.keep_tokens_ms());
            }
        }
        let index = self.txn_table.position.index;
        self.unsaved_bytes += cost_bytes;
        let due = self.checkpoint_wanted
            || (self.checkpoint + 1..=index).contains(&self.checkpoint_wanted_at)
            || self.unsaved_bytes >= 3 * limits.checkpoint_bytes
            || log.bytes_between(self.checkpoint, index) >= limits.checkpoint_bytes
            || group.retention.owes_checkpoint(self.checkpoint, index)
            || group.full_disks_need_checkpoint(self.checkpoint, index, cx);
        // A restart goes on from a checkpoint, so a stretch must end there.
        self.hand_over(applied, deliveries, due, cx);
        if due && index > self.checkpoint && !group.awaits_snapshot() {
            (self.checkpoint, self.checkpoint_wanted, self.unsaved_bytes) = (index, false, 0);
            cx.emit(Effect::Checkpoint(self.txn_table.checkpoint(log.history())));
        }
    }
}
