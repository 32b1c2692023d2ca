//! The heartbeat interval, which a leader announces in each round, and which follows its load.
//!
//! | The shard is | Interval | Why |
//! | --- | --- | --- |
//! | Busy | `busy_heartbeat_us` | Rounds come more often than that anyway, and every millisecond of a failover adds to a backlog |
//! | In use | `heartbeat_us` | |
//! | [Idle](crate::group::idle) | `idle_heartbeat_us` | Nobody waits for a failover |

use crate::Mark;
use crate::context::Context;

#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Heartbeats {
    /// When somebody last needed the leader.
    needed_us: u64,
    /// What the last round has announced.
    pub interval_us: u64,
    /// When the next round is due, if nobody waits for it.
    pub due_us: u64,
}

impl Heartbeats {
    fn is_idle(&self, cx: &Context) -> bool {
        self.interval_us > cx.timing.heartbeat_us
    }

    pub fn on_needed(&mut self, cx: &Context) {
        self.needed_us = cx.now_us;
        if self.is_idle(cx) {
            self.due_us = 0;
        }
    }

    /// A round begins. Unless all that it carries `is_committed`, the next one soon has to tell the followers that it is.
    pub fn on_round(&mut self, is_busy: bool, is_committed: bool, cx: &mut Context) {
        self.interval_us = if is_busy {
            cx.timing.busy_heartbeat_us
        } else if !is_committed || cx.now_us - self.needed_us <= cx.timing.idle_after_us {
            cx.timing.heartbeat_us
        } else {
            if !self.is_idle(cx) {
                cx.mark(Mark::BecameIdle);
            }
            cx.timing.idle_heartbeat_us
        };
        self.due_us = cx.now_us + self.interval_us;
    }
}
