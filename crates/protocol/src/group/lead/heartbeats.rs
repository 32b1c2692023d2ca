//! When a leader's next heartbeat is due, and whether it says that the shard is [idle](crate::group::idle).

use crate::Mark;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Heartbeats {
    /// When somebody last needed the leader.
    needed_us: u64,
    /// What the last round has told the followers.
    pub is_idle: bool,
    /// When the next round is due, if nobody waits for it.
    pub due_us: u64,
}

impl Heartbeats {
    pub fn on_needed(&mut self, cx: &Context) {
        self.needed_us = cx.now_us;
        if self.is_idle {
            self.due_us = 0;
        }
    }

    /// A round begins. Unless all that it carries `is_committed`, the next one soon has to tell the followers that it is.
    pub fn on_round(&mut self, is_awaited: bool, is_committed: bool, cx: &mut Context) {
        if is_awaited {
            self.needed_us = cx.now_us;
        }
        let is_idle = is_committed && cx.now_us - self.needed_us > cx.timing.idle_after_us;
        if is_idle && !self.is_idle {
            cx.mark(Mark::BecameIdle);
        }
        let interval_us = if is_idle { cx.timing.idle_heartbeat_us } else { cx.timing.heartbeat_us };
        (self.is_idle, self.due_us) = (is_idle, cx.now_us + interval_us);
    }
}
