//! Keeping the writes that are under way within the margin of the disks' reserves.
//!
//! A node notices a full disk only after the fact. Until then the **margin** must hold what the leader lets through. On a small
//! disk that is less than one transaction may write, so the leader refuses those that do not fit, and spaces the other large
//! ones. Only a run shows what a part writes. A verdict must not depend on a disk, so the leader abandons the transaction in
//! place of its first vote.

use skein_data::Applied;

use super::Throttle;
use crate::delivery::{Env, Scheduler};
use crate::{Mark, Message, PreparedPart, TxnId};

/// The pause after a whole margin has been used. A node looks at its disk more often than that.
const MARGIN_REST_US: u64 = 150_000;

impl PreparedPart {
    /// Whether the part may not take `bytes` on each of the shard's disks, and if so what to tell its delegate.
    pub(in crate::delivery) fn lacks_room(&self, id: TxnId, bytes: u64, env: &Env) -> Option<Message> {
        if bytes <= env.cx.settings.limits.cheap_bytes || self.is_allowed_when_full() {
            None
        } else if env.group.small_margin_bytes(env.cx).is_some_and(|margin_bytes| bytes > margin_bytes) {
            Some(Message::ExceedsMargin(id))
        } else {
            env.group.must_stop_growth(env.cx).then_some(Message::ShardFull)
        }
    }

    /// What the part and this run of it take in the log and in the store.
    pub(in crate::delivery) fn disk_bytes(&self, run: &Applied) -> u64 {
        self.packed().len() as u64 + self.reply_bytes(run) + run.written_bytes()
    }

    /// What the verdict of this run takes. It is logged, and is in each checkpoint until its delegate releases it.
    pub(in crate::delivery) fn reply_bytes(&self, run: &Applied) -> u64 {
        if self.is_cross_shard_read { 0 } else { 2 * run.verdict.size_bytes() as u64 }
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
