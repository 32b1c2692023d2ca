//! Keeping the writes that are under way within the margin of the disks' reserves.
//!
//! A node notices a full disk only after the fact. Until then the **margin** must hold what the leader lets through. On a small
//! disk that is less than one transaction may write, so the leader refuses those that do not fit, and spaces the other large
//! ones. Only a run shows what a part writes. A verdict must not depend on a disk, so the leader abandons the transaction in
//! place of its first vote.
//!
//! A shard also logs the verdicts of a transaction's other shards, and sees them only when it can no longer refuse. So its proposal
//! says that it has a small disk. The other leaders then cast a large vote only if the attempt has **announced** it. Otherwise
//! they abandon the attempt and tell the delegate the size, which the next attempt announces to all destinations.
//!
//! Verdicts stay in every checkpoint until their transaction is forgotten, which may take long. So the leader also counts the
//! large ones that the shard **keeps**, and lets more follow only as those go.
//!
//! Some votes cannot be withheld, such as those on what a new leader has inherited. So the last guard is at the delivery, which a
//! leader may put off for as long as it likes: a full shard delivers no more than its margin holds.

use std::collections::BTreeMap;

use skein_data::{Applied, Verdict};

use super::Throttle;
use crate::delivery::{Ending, Env, Open, Scheduler};
use crate::{Decision, Mark, Message, Order, PreparedPart, TxnId};

/// The pause after a whole margin has been used. A node looks at its disk more often than that.
const MARGIN_REST_US: u64 = 150_000;

/// The part of the margin, as a divisor, that recent replies may take before the next is let through. That one may take half, and a
/// checkpoint is written beside the last.
const KEPT_SHARE: u64 = 4;

/// What a leader has used of a small margin, and what waits for it.
#[derive(Clone, Debug, Default)]
pub(in crate::delivery) struct Room {
    recent: Vec<Kept>,
    /// The large writes that it has delivered since the shard became full.
    grown_bytes: u64,
    /// The decided transactions that do not fit, and what each needs.
    waiting: BTreeMap<TxnId, u64>,
}

/// A large decision that this leader has logged lately, and that is not forgotten yet.
#[derive(Clone, Debug)]
struct Kept {
    id: TxnId,
    bytes: u64,
    /// Its delegate or another of its shards may be down, so nothing rests for it beyond this.
    until_us: u64,
}

impl Room {
    pub fn needs_sweeping(&self) -> bool {
        !self.recent.is_empty()
    }
}

impl PreparedPart {
    /// Whether the part may not take `bytes` on each of the shard's disks, and if so what to tell its delegate.
    pub(in crate::delivery) fn lacks_room(&self, id: TxnId, bytes: u64, env: &Env) -> Option<Message> {
        if bytes <= env.cx.settings.limits.cheap_bytes {
            return None;
        }
        let is_allowed = self.is_allowed_when_full();
        let bytes = if is_allowed { self.others_replies_bytes() } else { bytes };
        if env.group.small_margin_bytes(env.cx).is_some_and(|margin_bytes| bytes > margin_bytes) {
            Some(Message::ExceedsMargin(id))
        } else {
            (!is_allowed && env.group.must_stop_growth(env.cx)).then_some(Message::ShardFull)
        }
    }

    /// What the part and this run of it take in the log and in the store.
    pub(in crate::delivery) fn disk_bytes(&self, run: &Applied) -> u64 {
        self.packed().len() as u64 + self.reply_bytes(run) + self.others_replies_bytes() + run.written_bytes()
    }

    /// What the verdict of this run takes. It is logged, and is in each checkpoint until its delegate releases it.
    pub(in crate::delivery) fn reply_bytes(&self, run: &Applied) -> u64 {
        2 * self.logged_bytes(&run.verdict)
    }

    /// The same for the announced verdicts of the other shards. A token saves them once more.
    pub(in crate::delivery) fn others_replies_bytes(&self) -> u64 {
        match u64::from(self.announced.others_bytes) {
            0 => 0,
            bytes => (2 + u64::from(self.has_token())) * bytes,
        }
    }
}

impl Scheduler {
    /// Abandons an open transaction that would take `bytes`, if there is no room for that. Returns whether it did.
    pub(in crate::delivery) fn abandon_for_room(&mut self, id: TxnId, bytes: u64, env: &mut Env) -> bool {
        let open = &self.open[&id];
        let Some(why) = open.part.lacks_room(id, bytes, env).filter(|_| open.may_be_abandoned()) else {
            return false;
        };
        env.cx.send(id.delegate, why);
        self.abandon(id, Mark::AbandonedDiskFull, env);
        true
    }

    /// Abandons an open transaction if a small disk, here or on another shard, is not ready for the verdicts. Returns whether it did.
    pub(in crate::delivery) fn abandon_for_replies(
        &mut self,
        id: TxnId,
        verdict: &Verdict,
        env: &mut Env,
    ) -> bool {
        let open = &self.open[&id];
        if !open.may_be_abandoned() {
            return false;
        }
        if let Some(bytes) = open.unannounced_bytes(verdict, env) {
            env.cx.send(id.delegate, Message::LargeReply(id, bytes));
        } else if !self.awaits_too_many_replies(id, env) {
            return false;
        }
        self.abandon(id, Mark::AbandonedDiskFull, env);
        true
    }

    /// Whether the margin cannot hold the other shards' verdicts on this transaction, and on those with a vote out. A rest would
    /// not do, because all of them may come at once, however late.
    fn awaits_too_many_replies(&self, id: TxnId, env: &Env) -> bool {
        let awaited = self.open.iter().filter(|&(&other, open)| other == id || open.vote.is_some());
        let awaited = awaited.map(|(_, open)| open.part.others_replies_bytes());
        self.open[&id].part.others_replies_bytes() > 0
            && env
                .group
                .small_margin_bytes(env.cx)
                .is_some_and(|margin_bytes| awaited.sum::<u64>() > margin_bytes)
    }

    /// Notes a decision that is being logged.
    pub(in crate::delivery) fn note_kept(&mut self, id: TxnId, decision: &Decision, env: &Env) {
        let bytes = large(decision.size_bytes(), env);
        if bytes > 0 && env.group.small_margin_bytes(env.cx).is_some() {
            self.room.recent.push(Kept { id, bytes, until_us: env.cx.now_us + env.cx.timing.forget_us });
        }
    }

    /// Whether expensive work must rest until the latest large replies are forgotten.
    pub(super) fn keeps_many_replies(&self, env: &Env) -> bool {
        let kept_bytes: u64 = self.room.recent.iter().map(|kept| kept.bytes).sum();
        kept_bytes > 0
            && env.group.small_margin_bytes(env.cx).is_some_and(|bytes| kept_bytes > bytes / KEPT_SHARE)
    }

    /// Puts off a delivery that the margin of a full shard cannot hold, and returns whether it did. Its votes could not be
    /// withheld, or have come all at once. Delivering all such transactions would leave no room even for deletes.
    pub(in crate::delivery) fn wait_for_room(
        &mut self,
        id: TxnId,
        decision: &Decision,
        run: &Applied,
        env: &Env,
    ) -> bool {
        let grown_bytes = large(run.written_bytes(), env);
        let bytes = large(decision.size_bytes(), env) + grown_bytes;
        if bytes == 0 || self.open[&id].part.is_allowed_when_full() {
            return false;
        }
        let Some(room_bytes) = self.room_bytes(env) else { return false };
        if bytes > room_bytes {
            self.room.waiting.insert(id, bytes);
        } else {
            self.room.grown_bytes += grown_bytes;
        }
        bytes > room_bytes
    }

    /// What a delivery may still take, if the shard is full and its margin is small. The first may have any size.
    fn room_bytes(&self, env: &Env) -> Option<u64> {
        let margin_bytes =
            env.group.small_margin_bytes(env.cx).filter(|_| env.group.must_stop_growth(env.cx))?;
        // No delete could pass a delivery that waited.
        if env.cx.settings.order == Order::Total
            || self.open.values().any(|open| open.inherited && open.part.flushes())
        {
            return None;
        }
        let ending = self.ending.values().map(|(Ending::Proven(it) | Ending::OnCommit(it))| it.size_bytes());
        let ended = env.txn_table.ended.iter().map(|(_, ended)| ended.size_bytes());
        let used_bytes =
            self.room.grown_bytes + ending.chain(ended).map(|bytes| large(bytes, env)).sum::<u64>();
        Some(if used_bytes == 0 { u64::MAX } else { margin_bytes.saturating_sub(used_bytes) })
    }

    /// Has large replies forgotten soon, and wakes the deliveries for which there is room now.
    pub(in crate::delivery) fn sweep_room(&mut self, env: &Env) {
        self.room.recent.retain(|&Kept { id, until_us, .. }| {
            env.cx.now_us < until_us
                && (self.ending.contains_key(&id) || env.txn_table.ended.get(id).is_some())
        });
        if self.keeps_many_replies(env) {
            self.forgetting.hurry(env.cx);
        }
        if self.room.grown_bytes > 0 && !env.group.must_stop_growth(env.cx) {
            self.room.grown_bytes = 0;
        }
        if !self.room.waiting.is_empty() {
            let room_bytes = self.room_bytes(env).unwrap_or(u64::MAX);
            for (id, _) in self.room.waiting.extract_if(.., |_, bytes| *bytes <= room_bytes) {
                self.open.get(&id).into_iter().for_each(|open| self.conflicts.wake(open.lock));
            }
        }
    }
}

/// `bytes`, or nothing if that much is cheap.
fn large(bytes: u64, env: &Env) -> u64 {
    if bytes > env.cx.settings.limits.cheap_bytes { bytes } else { 0 }
}

impl Open {
    /// The size of this verdict, if it is more than another shard's small disks expect. Unannounced verdicts are cheap in sum.
    fn unannounced_bytes(&self, verdict: &Verdict, env: &Env) -> Option<u32> {
        let bytes = self.meets_small_disk.then(|| self.part.logged_bytes(verdict))?;
        let share_bytes = env.cx.settings.limits.cheap_bytes / self.others().count() as u64;
        (bytes > share_bytes.max(self.part.announced.own_bytes.into())).then_some(bytes as u32)
    }
}

impl Throttle {
    /// Lets the replicas look at their disks, if those are small, before more expensive work follows these `bytes`.
    pub fn rest_after_writing(&mut self, bytes: u64, env: &Env) {
        if bytes > env.cx.settings.limits.cheap_bytes
            && let Some(margin_bytes) = env.group.small_margin_bytes(env.cx)
        {
            self.rest(MARGIN_REST_US * bytes.min(margin_bytes) / margin_bytes.max(1), env.cx);
        }
    }
}
