//! Telling a peer whose disk is slow from one that is gone.
//!
//! Acks and promises wait for the disk, so both look alike to a leader or a candidate. A follower whose save takes long
//! therefore [says so](GroupMessage::Saving) at once. If such followers and their leader are a majority, and no other leader could
//! [do without them](SlowPeers::may_be_bypassed), an election would only add saves. So the leader stays, and a candidate waits.
//! A leader whose own disk keeps its majority waiting stays too, unless it can transfer its leadership to a quicker one.
//!
//! Among five, the majority may also need quick followers, if the other replicas are silent. Those may be cut off from the leader alone,
//! and then a follower could do better. So the leader has its followers [search](Search) for them, and stays only if none is found.
//! Every majority that one of them could lead or join then needs the same disks. So a leader whose own disk is slow searches too, and
//! hands over only if the others [may do without it](SlowPeers::may_do_without).
//!
//! A slow disk may turn out to hang, and a write that has been sent cannot be refused. So a leader that has waited `quorum_us`
//! for its majority is **muted**. It goes on replicating, but tells whoever asks that it does not lead, so nodes hold and
//! refuse requests as if it had stepped down. The next acks end that, without an election. After [`HUNG`] it does step down.
//!
//! None of this counts towards a commit, a read or an election.

use super::timers::{HUNG, REPORT, SEARCH, SLOW_SAVE, STALL};
use super::{Group, Phase};
use crate::context::Context;
use crate::{Ballot, GroupMessage, MAX_REPLICAS, Message, NodeId, Routing, Search};

/// Whether a report that came at `heard_us` still counts.
fn is_recent(heard_us: u64, cx: &Context) -> bool {
    cx.now_us - heard_us <= REPORT.us(cx)
}

/// Whether a wait that began at `since_us` is too long even for a slow disk.
pub(super) fn is_hung(since_us: u64, cx: &Context) -> bool {
    cx.now_us - since_us > HUNG.us(cx)
}

/// What a leader or candidate knows of the peers that keep it waiting, under one ballot.
#[derive(Clone, Debug, Default)]
pub(super) struct SlowPeers {
    /// The last report of each.
    reports: [Option<Report>; MAX_REPLICAS],
    /// When a search last found each.
    found_us: [Option<u64>; MAX_REPLICAS],
    next_search_us: u64,
}

#[derive(Clone, Copy, Debug)]
struct Report {
    heard_us: u64,
    wait_us: u64,
    /// The leader's last round at that time.
    round: u64,
}

impl SlowPeers {
    pub fn is_saving(&self, peer: NodeId, cx: &Context) -> bool {
        self.reports[usize::from(peer.replica)].is_some_and(|report| is_recent(report.heard_us, cx))
    }

    pub fn any(&self, cx: &Context) -> bool {
        cx.peers().any(|peer| self.is_saving(peer, cx))
    }

    /// Whether this replica is a majority together with the peers that are saving.
    pub fn make_a_majority(&self, cx: &Context) -> bool {
        1 + cx.peers().filter(|&peer| self.is_saving(peer, cx)).count() >= cx.settings.majority()
    }

    /// Whether a peer that `answers` has a quick disk, and so may a majority. That peer might lead them all, if the silent ones
    /// are cut off only from this replica.
    pub fn may_be_bypassed(&self, is_own_slow: bool, answers: impl Fn(NodeId) -> bool, cx: &Context) -> bool {
        let quick = || cx.peers().filter(|&peer| !self.is_saving(peer, cx));
        usize::from(!is_own_slow) + quick().count() >= cx.settings.majority() && quick().any(answers)
    }

    /// Among three, one slow follower makes a majority, so silent peers do not matter.
    fn needs_search(&self, cx: &Context) -> bool {
        cx.settings.majority() > 2 && self.any(cx)
    }

    /// Starts a search if one is due. The majority has owed its answers since `since_us`.
    pub fn search(&mut self, ballot: Ballot, since_us: u64, for_own_disk: bool, cx: &mut Context) {
        let due_us = self.next_search_us.max(since_us + SLOW_SAVE.us(cx));
        if cx.now_us >= due_us && (for_own_disk || self.needs_search(cx)) {
            self.next_search_us = cx.now_us + SEARCH.us(cx);
            cx.peers().for_each(|peer| cx.send(peer, GroupMessage::Search(ballot, Search::Ask)));
        }
    }

    /// Whether it is a majority with the peers that are saving and those that `answer`, needs a slow disk for that, and has searched
    /// for the others in vain or `is_last_resort` (see `leadership/turns.rs`).
    pub fn are_needed(&self, answers: impl Fn(NodeId) -> bool, is_last_resort: bool, cx: &Context) -> bool {
        let is_in_touch = |peer| answers(peer) || self.is_saving(peer, cx);
        let is_found = |peer| self.is_found(peer, cx);
        self.needs_search(cx)
            && 1 + cx.peers().filter(|&peer| is_in_touch(peer)).count() >= cx.settings.majority()
            && (is_last_resort || cx.peers().all(|peer| is_in_touch(peer) || !is_found(peer)))
    }

    fn is_found(&self, peer: NodeId, cx: &Context) -> bool {
        self.found_us[usize::from(peer.replica)].is_some_and(|it| is_recent(it, cx))
    }

    /// Whether the other replicas may be a better majority than one with this disk, whose save has taken `own_wait_us`. A slow
    /// disk is better only than one that has stalled.
    pub fn may_do_without(&self, own_wait_us: u64, answers: impl Fn(NodeId) -> bool, cx: &Context) -> bool {
        let is_better = |&peer: &NodeId| match self.reports[usize::from(peer.replica)] {
            Some(report) if self.is_saving(peer, cx) => (report.wait_us..own_wait_us).contains(&STALL.us(cx)),
            _ => answers(peer) || self.is_found(peer, cx),
        };
        cx.peers().filter(is_better).count() >= cx.settings.majority()
    }

    /// How long the save has taken that held up a peer's ack of `round`, if it has reported one.
    pub fn wait_us(&self, peer: NodeId, round: u64) -> u64 {
        self.reports[usize::from(peer.replica)]
            .filter(|report| round <= report.round)
            .map_or(0, |it| it.wait_us)
    }
}

impl Group {
    /// Tells the owner of the promised ballot if the answer that it waits for is held up by the disk.
    pub(super) fn report_slow_save(&self, to: NodeId, cx: &mut Context) {
        if let Some(wait_us) = self.saving.slow_wait_us(cx) {
            cx.send(to, GroupMessage::Saving { ballot: self.hard.promised, wait_us });
        }
    }

    pub(super) fn on_slow_save(&mut self, from: NodeId, ballot: Ballot, wait_us: u64, cx: &Context) {
        let (slow_peers, round) = match &mut self.phase {
            Phase::Leader(leader) => (&mut leader.slow_peers, leader.round),
            Phase::Candidate(candidate) => (&mut *candidate.slow_peers, 0),
            Phase::Follower(_) | Phase::Recovering(_) => return,
        };
        if ballot == self.hard.promised {
            slow_peers.reports[usize::from(from.replica)] =
                Some(Report { heard_us: cx.now_us, wait_us, round });
        }
    }

    pub(super) fn on_search(&mut self, from: NodeId, ballot: Ballot, step: Search, cx: &mut Context) {
        let message = |step| GroupMessage::Search(ballot, step);
        match step {
            Search::Ask => {
                cx.peers().filter(|&peer| peer != from).for_each(|peer| cx.send(peer, message(Search::Call)))
            }
            Search::Call => cx.send(from, message(Search::Answer)),
            Search::Answer => {
                if let Some(owner) = cx.peers().find(|peer| ballot.owner == Some(peer.replica)) {
                    cx.send(owner, message(Search::Found(from.replica)));
                }
            }
            Search::Found(replica) => {
                let slow_peers = match &mut self.phase {
                    Phase::Leader(leader) => &mut leader.slow_peers,
                    Phase::Candidate(candidate) => &mut *candidate.slow_peers,
                    Phase::Follower(_) | Phase::Recovering(_) => return,
                };
                if let Some(found_us) = slow_peers.found_us.get_mut(usize::from(replica)) {
                    *found_us = Some(cx.now_us);
                }
            }
        }
    }

    /// Sends a message from which its receiver would conclude that this replica leads. A muted leader denies that instead, and
    /// is asked again once the receiver has found a leader.
    pub fn send_as_leader(&self, to: NodeId, message: impl Into<Message>, cx: &mut Context) {
        let is_muted = matches!(&self.phase, Phase::Leader(leader) if leader.is_muted);
        cx.send_any(to, if is_muted { Routing::NotLeader(None).into() } else { message.into() });
    }

    /// See [`Status::holds_up_clients`](crate::Status::holds_up_clients).
    pub fn holds_up_clients(&self, cx: &Context) -> bool {
        // A request may wait in this node's reads. But none waits for a follower's store to apply or save, and all wait alike for
        // a leader's, whichever node they come from. So a store that only lags does not count.
        let reading_us = self.store.reading_since_us.map_or(0, |since_us| cx.now_us - since_us);
        let has_stalled = self.saving.wait_us(cx).max(reading_us) > STALL.us(cx);
        // While the whole shard waits for its disks, no other node would answer sooner.
        (has_stalled || self.store_hangs_alone(cx)) && !self.awaits_slow_disks()
    }

    /// Whether its store has done nothing for longer than one that lags would, under a leader whose store has worked.
    fn store_hangs_alone(&self, cx: &Context) -> bool {
        let Phase::Follower(follower) = &self.phase else { return false };
        self.store.motionless.us(cx) > HUNG.us(cx) && follower.has_leader_served
    }

    /// Whether the leader that it is or follows is muted.
    pub fn awaits_slow_disks(&self) -> bool {
        match &self.phase {
            Phase::Leader(leader) => leader.is_muted,
            Phase::Follower(follower) => follower.has_leader() && follower.is_leader_muted,
            Phase::Candidate(_) | Phase::Recovering(_) => false,
        }
    }
}
