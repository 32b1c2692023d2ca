//! Check quorum: a leader that no majority answers steps down, unless [slow disks](crate::group::slow_disks) explain it.

use super::Leader;
use crate::NodeId;
use crate::context::Context;
use crate::group::slow_disks::is_hung;

impl Leader {
    /// Finds out how long the majority has owed its answers. Its own save has taken `own_wait_us` so far.
    pub(super) fn watch_majority(&mut self, own_wait_us: u64, cx: &Context) {
        let mut heard_us = self.replicas.map(|replica| replica.unanswered_since_us.unwrap_or(cx.now_us));
        // A follower answers only through its disk, and the leader counts itself by the same rule.
        heard_us[usize::from(cx.me.replica)] = cx.now_us - own_wait_us;
        let answered_us = cx.majority_of(heard_us);
        if std::mem::replace(&mut self.answered_us, answered_us) != answered_us {
            self.progressed_us = cx.now_us;
        }
        // Slow disks need not finish together, so a majority that makes progress may yet be late all the time.
        self.is_muted = self.is_majority_late(cx) && cx.now_us - self.progressed_us > cx.timing.quorum_us;
    }

    /// Whether it is time to tell delegates that their reads wait in vain. Silent followers get as long as a silent leader would.
    pub fn must_report_no_majority(&mut self, cx: &Context) -> bool {
        let patience_us = cx.timing.retry_us + cx.timing.failover_us();
        let is_in_touch =
            |&peer: &NodeId| self.silent_us(peer, cx) <= patience_us || self.slow_peers.is_saving(peer, cx);
        let is_due = cx.now_us > self.report_us.max(self.answered_us + patience_us)
            && 1 + cx.peers().filter(is_in_touch).count() < cx.settings.majority();
        if is_due {
            self.report_us = cx.now_us + cx.timing.probe_us;
        }
        is_due
    }

    /// Whether it is a majority together with the followers that are late only because of their disks, and, if
    /// `counts_timely`, with those that are not late.
    pub(super) fn is_in_touch(&self, counts_timely: bool, cx: &Context) -> bool {
        let counts = |&peer: &NodeId| match self.silent_us(peer, cx) > cx.timing.quorum_us {
            true => self.slow_peers.is_saving(peer, cx),
            false => counts_timely,
        };
        1 + cx.peers().filter(counts).count() >= cx.settings.majority() && !is_hung(self.answered_us, cx)
    }

    /// Whether it should wait for a majority that is late, because no other leader could do without those disks.
    pub(super) fn awaits_disks(
        &self,
        is_own_slow: bool,
        log_hangs: bool,
        is_last_resort: bool,
        cx: &Context,
    ) -> bool {
        let is_timely = |peer| self.silent_us(peer, cx) <= cx.timing.quorum_us;
        self.is_in_touch(false, cx) && !self.slow_peers.may_be_bypassed(is_own_slow, is_timely, cx)
            || (!log_hangs || is_last_resort)
                && self.is_in_touch(true, cx)
                && self.slow_peers.are_needed(is_timely, is_last_resort, cx)
    }
}
