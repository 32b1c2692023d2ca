//! How many units of a pipeline may share the next transaction.
//!
//! A connection runs one transaction in each round, so the window sets its throughput. But whatever a transaction leaves
//! unanswered was sent in vain, and a wide window takes memory for the commands that wait. So it works like TCP's slow
//! start: it doubles after each full window that went well, and falls back when one does not.

use std::sync::Arc;

use skein_data::limits::MAX_TRANSACTION_BYTES;
use skein_data::{MAX_AGE_US, Step, Transaction, WriteDeadline};

use crate::NodeInfo;
use crate::limits::{
    MAX_COMBINED_BYTES, MAX_MERGED_COMMANDS, MAX_WAITING_COMMANDS, MAX_WIDE_PIPELINES, MAX_WINDOW_UNITS,
};

/// A batch with scripts that ends early leaves the window no smaller.
const LEAST_SCRIPTS: usize = 64;

pub(super) struct Window {
    units: usize,
    /// The units in the running transaction.
    sent: usize,
    is_due_to_widen: bool,
    /// Held while the window is wider than at first. See [`NodeInfo::wide_pipelines`].
    permit: Option<Arc<()>>,
}

impl Default for Window {
    fn default() -> Self {
        Self { units: MAX_MERGED_COMMANDS, sent: 0, is_due_to_widen: false, permit: None }
    }
}

impl Window {
    pub fn units(&self) -> usize {
        self.units
    }

    pub fn is_wide(&self) -> bool {
        self.permit.is_some()
    }

    /// The queue has room for the next window, so that it is parsed while this one runs.
    pub fn queue_limit(&self) -> usize {
        MAX_WAITING_COMMANDS.max(2 * self.units)
    }

    pub fn widen_if_due(&mut self, node: &dyn NodeInfo) {
        if std::mem::take(&mut self.is_due_to_widen) {
            if self.units >= MAX_MERGED_COMMANDS && !self.is_wide() {
                // Threads that race may take one too many each, which does no harm.
                let holders = node.wide_pipelines();
                self.permit =
                    holders.filter(|holders| Arc::strong_count(holders) <= MAX_WIDE_PIPELINES).cloned();
            }
            self.resize((2 * self.units).min(if self.is_wide() {
                MAX_WINDOW_UNITS
            } else {
                MAX_MERGED_COMMANDS
            }));
        }
    }

    pub fn on_sent(&mut self, units: usize) {
        self.sent = units;
    }

    /// All the units that were sent have been answered.
    pub fn on_answered(&mut self, answer_bytes: usize) {
        let is_full = std::mem::take(&mut self.sent) == self.units;
        self.is_due_to_widen = is_full && 2 * answer_bytes <= MAX_COMBINED_BYTES;
        if answer_bytes > MAX_COMBINED_BYTES && self.is_wide() {
            self.resize(MAX_MERGED_COMMANDS.max(self.units / 2));
        }
    }

    /// If the batch has ended early, the next is likely to get about as far. If it got nowhere, its first unit runs alone.
    /// One that `has_scripts` may have ended for rivals, and the cure for those needs many members. It [backs off](ScriptBatches) instead.
    pub fn on_batch_answered(&mut self, answered: usize, answer_bytes: usize, has_scripts: bool) {
        if answered < self.sent {
            self.resize((4 * answered).max(if has_scripts { LEAST_SCRIPTS } else { 1 }).min(self.units));
        } else {
            self.on_answered(answer_bytes);
        }
    }

    pub fn on_failed(&mut self) {
        self.resize(self.units.min(MAX_MERGED_COMMANDS));
    }

    pub fn restart(&mut self) {
        self.resize(1);
    }

    fn resize(&mut self, units: usize) {
        self.units = units;
        self.permit.take_if(|_| units <= MAX_MERGED_COMMANDS);
    }
}

/// A round of large values should take no longer than this.
const LARGE_ROUND_US: u64 = MAX_AGE_US / 4;

/// How many bytes of large values may share a round. That has only the [deadline](skein_data::WriteDeadline) of its smallest write, which
/// on a slow link is too short for many. So a round is no larger than the last one has shown to be quick. A value that goes alone has its own deadline.
#[derive(Default)]
pub(super) struct LargeRounds {
    proven_bytes: usize,
    /// The size of the running round and when it began, unless it is too small to show anything.
    running: Option<(usize, u64)>,
}

impl LargeRounds {
    pub fn most_bytes(&self) -> usize {
        self.proven_bytes.clamp(MAX_COMBINED_BYTES, MAX_TRANSACTION_BYTES)
    }

    pub fn on_sent(&mut self, steps: &[Step], node: &dyn NodeInfo) {
        let bytes = WriteDeadline::carried_bytes(steps);
        self.running = (bytes >= MAX_COMBINED_BYTES / 4).then(|| (bytes, node.monotonic_us()));
    }

    pub fn on_refused(&mut self) {
        *self = Self::default();
    }

    /// No round is running.
    pub fn on_idle(&mut self, node: &dyn NodeInfo) {
        if let Some((bytes, sent_us)) = self.running.take() {
            let took_us = node.monotonic_us().saturating_sub(sent_us).max(1);
            self.proven_bytes = (bytes as u64 * LARGE_ROUND_US / took_us) as usize;
        }
    }
}

/// The longest pause of [`ScriptBatches`], in rounds.
const MAX_PAUSE_ROUNDS: u8 = 63;

/// All pauses end at multiples of this on the wall clock. Otherwise each connection's batch would be spoiled by the others' single scripts, for good.
const EPOCH_US: u64 = 500_000;

/// Whether scripts may form a batch. One that gets no further than its first member has taken longer than that would have
/// alone, and the next is likely to fare alike. So they back off exponentially.
#[derive(Default)]
pub(super) struct ScriptBatches {
    pub is_running: bool,
    pause_rounds: u8,
    rounds_left: u8,
    epoch: u64,
}

impl ScriptBatches {
    /// Returns whether this round may be one.
    pub fn begin_round(&mut self, node: &dyn NodeInfo) -> bool {
        if self.pause_rounds > 1 {
            let epoch = node.unix_us() / EPOCH_US;
            if std::mem::replace(&mut self.epoch, epoch) != epoch {
                self.rounds_left = 0;
            }
        }
        let is_paused = self.rounds_left > 0;
        (self.is_running, self.rounds_left) = (false, self.rounds_left.saturating_sub(1));
        !is_paused
    }

    pub fn on_sent(&mut self, transaction: &Transaction) {
        self.is_running = transaction.is_batch() && transaction.scripts().next().is_some();
    }

    pub fn on_answered(&mut self, members: usize) {
        if !std::mem::take(&mut self.is_running) {
            return;
        }
        if members > 1 {
            self.pause_rounds /= 2;
        } else {
            // A first member that must run alone says nothing of the others, so the first pause is only for it.
            self.rounds_left = self.pause_rounds.max((members == 0).into());
            self.pause_rounds = (2 * self.pause_rounds + 1).min(MAX_PAUSE_ROUNDS);
        }
    }
}
