//! Leadership transfer: when a leader steps down of its own accord.
//!
//! Followers replace a leader that is silent. Other failures only the leader can notice: no majority answers it, its
//! disk work makes no [progress](crate::group::health), its process keeps stalling while a follower's does not, or
//! its machine is persistently slower than a follower's.

use super::{Leader, Progress};
use crate::context::Context;
use crate::group::slow_disks::is_hung;
use crate::group::{Group, Phase};
use crate::{Fitness, GroupMessage, Index, Mark, NodeId};

/// A follower that lacks no more blocks than this counts as caught up.
const BLOCKS_ON_THEIR_WAY: u64 = 16;

impl Leader {
    /// Finds out how long the majority has owed its answers. Its own save has taken `own_wait_us` so far.
    fn watch_majority(&mut self, own_wait_us: u64, cx: &Context) {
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

    /// Whether it is a majority together with the followers that are late only because of their disks, and, if
    /// `counts_timely`, with those that are not late.
    fn is_in_touch(&self, counts_timely: bool, cx: &Context) -> bool {
        let counts = |&peer: &NodeId| match self.silent_us(peer, cx) > cx.timing.quorum_us {
            true => self.slow_peers.is_saving(peer, cx),
            false => counts_timely,
        };
        1 + cx.peers().filter(counts).count() >= cx.settings.majority() && !is_hung(self.answered_us, cx)
    }

    /// The followers that are alive, at least this fit, and keep up.
    fn transferees(&self, least: Fitness, commit: Index, cx: &Context) -> impl Iterator<Item = NodeId> {
        cx.peers().filter(move |&peer| {
            let Progress { matched, fitness, .. } = self.progress(peer);
            self.is_alive(peer, cx) && fitness >= least && matched + BLOCKS_ON_THEIR_WAY >= commit
        })
    }

    /// The one that would best take over: the fittest, and then the furthest along.
    fn transferee(&self, least: Fitness, commit: Index, cx: &Context) -> Option<NodeId> {
        self.transferees(least, commit, cx).max_by_key(|&peer| {
            let Progress { matched, fitness, .. } = self.progress(peer);
            (matched >= commit, fitness, matched)
        })
    }

    /// Of those that are ready, the one whose saves are quickest.
    fn quickest(&self, commit: Index, cx: &Context) -> Option<NodeId> {
        self.transferees(Fitness::Ready, commit, cx).min_by_key(|&peer| self.progress(peer).save_us)
    }
}

impl Group {
    pub(in crate::group) fn tick_leader(&mut self, cx: &mut Context) {
        self.busy_leaders.on_leading(self.is_taking_over(), cx);
        let (own_wait_us, log_hangs) = (self.saving.wait_us(cx), self.log_hangs(cx));
        let (is_slow, ballot) = (self.slow_wait_us(cx).is_some(), self.hard.promised);
        let leader = self.leader();
        leader.watch_majority(own_wait_us, cx);
        leader.slow_peers.search(ballot, leader.answered_us, cx);
        let is_timely = |peer| leader.silent_us(peer, cx) <= cx.timing.quorum_us;
        let awaits_disks = || {
            leader.is_in_touch(false, cx) && !leader.slow_peers.may_be_bypassed(is_slow, is_timely, cx)
                || !log_hangs && leader.is_in_touch(true, cx) && leader.slow_peers.are_needed(is_timely, cx)
        };
        if leader.is_majority_late(cx) && awaits_disks() {
            cx.mark(Mark::AwaitedSlowDisks);
        } else if leader.is_majority_late(cx) && !(log_hangs && leader.is_in_touch(true, cx)) {
            cx.mark(Mark::QuorumLost);
            self.had_leader_us = None;
            self.step_down(cx);
        } else if let Some(least) = self.gives_way_to(cx) {
            self.transfer_leadership_to_any(least, cx);
        } else if self.is_outpaced(cx) {
            self.transfer_leadership(cx);
        } else if self.is_serving_snapshot(cx) {
            // Only this replica keeps the log that follows its snapshot. With a new leader the peer would need
            // another snapshot.
        } else if self.has_wrong_clock(cx) && self.transfer_leadership_to_any(Fitness::Ready, cx) {
            cx.mark(Mark::LeaderClockSkewed);
        } else if let Some(transferee) = self.better_leader(cx) {
            cx.mark(Mark::Starved);
            self.save_time.give_up_lead(cx);
            self.transfer_leadership_to(transferee, cx);
        } else if cx.me.replica != 0 {
            self.consider_preferred_leader(cx);
        }
    }

    /// The disagreement must last, because clocks that are all being set do not jump at the same instant.
    fn has_wrong_clock(&mut self, cx: &Context) -> bool {
        let since_us = &mut self.leader().skewed_since_us;
        *since_us = since_us.or(Some(cx.now_us)).filter(|_| cx.peer_clocks.is_outlier(cx.me.replica));
        since_us.is_some_and(|since_us| cx.now_us - since_us > cx.timing.quorum_us)
    }

    fn consider_preferred_leader(&mut self, cx: &mut Context) {
        let (first, commit) = (NodeId { replica: 0, ..cx.me }, self.commit);
        let Phase::Leader(leader) = &mut self.phase else { return };
        let Progress { matched, fitness, save_us, .. } = leader.progress(first);
        let is_well = fitness == Fitness::Ready
            && leader.is_alive(first, cx)
            && self.save_time.is_matched_by(save_us, cx);
        if is_well {
            // A stall of the preferred leader could fall between the heartbeats of an idle shard.
            leader.heartbeats.on_needed(cx);
        }
        let served_us = leader.probation.served_us(is_well, matched, commit, cx);
        if self.preferred_leader.fire(served_us, cx) {
            cx.mark(Mark::ReturnedLead);
            self.transfer_leadership_to(first, cx);
        }
    }

    /// Whether this leader keeps stalling, though never for long enough to be replaced, while a follower does not. If
    /// the machine or the network stalls them all, a new leader would be no better. The same holds if leading causes
    /// the stalls, so a replica to which the leadership was transferred keeps it for a while.
    fn is_outpaced(&self, cx: &Context) -> bool {
        let Phase::Leader(leader) = &self.phase else { return false };
        cx.stalls.is_chronic()
            && self
                .took_over_us
                .is_none_or(|took_over_us| cx.now_us - took_over_us > 60 * cx.timing.quorum_us)
            && leader.transferee(Fitness::Ready, self.commit, cx).is_some()
    }

    /// A follower that has been much faster for a while, if there is one.
    fn better_leader(&mut self, cx: &Context) -> Option<NodeId> {
        let Phase::Leader(leader) = &mut self.phase else { return None };
        let transferee = leader
            .quickest(self.commit, cx)
            .filter(|&peer| self.save_time.is_far_behind(leader.progress(peer).save_us, cx));
        leader.starved_since_us = transferee.and(leader.starved_since_us.or(Some(cx.now_us)));
        let has_lasted = cx.now_us - leader.starved_since_us? > 2 * cx.timing.election_us;
        transferee.filter(|_| has_lasted)
    }

    /// Transfers the leadership to a fit follower. Returns false if there is none.
    pub fn transfer_leadership(&mut self, cx: &mut Context) -> bool {
        self.transfer_leadership_to_any(Fitness::Behind, cx)
    }

    fn transfer_leadership_to_any(&mut self, least: Fitness, cx: &mut Context) -> bool {
        let Phase::Leader(leader) = &self.phase else { return false };
        // Where all disks are slow, one that has just finished a save is no better than this one.
        let is_no_better = |peer| {
            let its_wait_us = leader.slow_peers.wait_us(peer, leader.progress(peer).round);
            self.log_hangs(cx) && 2 * its_wait_us > self.saving.wait_us(cx)
        };
        leader
            .transferee(least, self.commit, cx)
            .filter(|&peer| !is_no_better(peer))
            .inspect(|&transferee| self.transfer_leadership_to(transferee, cx))
            .is_some()
    }

    fn transfer_leadership_to(&mut self, transferee: NodeId, cx: &mut Context) {
        // The transferee needs the whole log to be elected, so send the rest of it now.
        self.begin_round(cx);
        cx.peers().for_each(|peer| self.push(peer, &[], cx));
        cx.send(transferee, GroupMessage::TimeoutNow(self.hard.promised));
        cx.mark(Mark::LeadershipTransferred);
        self.step_down(cx);
    }
}
