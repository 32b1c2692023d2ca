//! Choosing a leader.
//!
//! A follower that no longer hears its leader first holds a *pre-vote*: it asks whether its peers would elect it,
//! which changes no state. Only if a majority would does it *campaign*, under a new ballot. It wins with the promises
//! of a majority whose logs are no more recent than its own, so its log has every block that a majority ever held. It
//! starts from the largest of their clocks, so it proposes above every timestamp that ever became final.
//!
//! No random timeouts are needed. If two campaign at once their ballots differ, and the lower promises the higher.

use super::promises::Promises;
use super::slow_disks::{SlowPeers, is_hung};
use super::timers::ANSWER;
use super::{Group, Phase, outages};
use crate::context::Context;
use crate::{Ballot, Fitness, GroupMessage, Mark, NodeId, Position, Promise};

#[derive(Clone, Debug)]
pub(super) struct Candidate {
    /// When its ballot was saved, and so first sent.
    since_us: u64,
    prepare_us: u64,
    /// Some peer has promised its ballot, whether that counts or not.
    is_answered: bool,
    /// The ballot of the leader that has invited it, among three replicas. See [`succession`](super::succession).
    inviter: Option<Ballot>,
    /// Its log ends in a block of that ballot, and so does a promiser's in the same one.
    is_log_shared: bool,
    promises: Promises,
    pub slow_peers: Box<SlowPeers>,
}

/// Whether these peers and the replica itself are a majority.
fn is_majority(peers: u8, cx: &Context) -> bool {
    peers.count_ones() as usize + 1 >= cx.settings.majority()
}

impl Group {
    /// Reacts at once to a broken connection with a peer, instead of waiting for a timeout.
    pub fn on_peer_lost(&mut self, peer: NodeId, cx: &mut Context) {
        self.on_peer_lost_in_handover(peer, cx);
        let Phase::Follower(follower) = &mut self.phase else { return };
        if self.hard.promised.owner == Some(peer.replica) {
            (follower.pre_vote_us, follower.sticky_until_us, follower.watch) = (cx.now_us, 0, None)
        }
    }

    /// Whether to campaign. An unfit replica lets the others try first. But it may have the only log that can win,
    /// and once elected it brings a follower up to date and transfers the leadership.
    fn should_stand(&self, cx: &Context) -> bool {
        let Phase::Follower(follower) = &self.phase else { return false };
        let own = self.condition(cx);
        let has_waited = |since_us| cx.now_us - since_us > cx.timing.quorum_us;
        // While it saves another's ballot, that one's owner may be silent for the same reason. On slow disks the two would
        // outbid each other for ever.
        self.saved().promised >= self.hard.promised
            && (own.fitness(cx) > Fitness::Unfit
                || (own.can_campaign(cx) && follower.leaderless_since_us.is_some_and(has_waited)))
    }

    pub(super) fn tick_follower(&mut self, cx: &mut Context) {
        if let Phase::Follower(follower) = &mut self.phase
            && let Some(wait_us) = follower.watch.as_mut().and_then(|watch| watch.check(&self.detector, cx))
        {
            follower.wait_for_leader(wait_us, cx);
        }
        let stands = self.should_stand(cx);
        let Phase::Follower(follower) = &mut self.phase else { return };
        if cx.now_us < follower.pre_vote_us {
            return;
        }
        follower.pre_vote_us = cx.now_us + cx.timing.probe_us;
        follower.pre_votes = Some(0);
        follower.leaderless_since_us.get_or_insert(cx.now_us);
        if stands && is_majority(0, cx) {
            self.campaign(cx);
        } else if stands || self.was_last_to_lead(cx) {
            // A former leader asks even if it cannot stand, so that its followers do not take it for a busy one.
            cx.peers().for_each(|peer| cx.send(peer, GroupMessage::PreVote { tail: self.log.tail() }));
        }
    }

    pub(super) fn on_pre_vote(&mut self, from: NodeId, tail: Position, cx: &mut Context) {
        self.borrow_if_stuck(from, tail, cx);
        let supports = match &mut self.phase {
            Phase::Follower(follower) => {
                let has_stepped_down = self.hard.promised.owner == Some(from.replica);
                follower.watch.take_if(|watch| has_stepped_down && watch.is_busy);
                (has_stepped_down || cx.now_us >= follower.sticky_until_us) && tail >= self.log.tail()
            }
            Phase::Candidate(_) => tail > self.log.tail(),
            Phase::Leader(_) | Phase::Recovering(_) => false,
        };
        // A replica whose disk has hung for good would never promise, and only keep a candidate waiting.
        if supports && !is_hung(cx.now_us - self.saving.wait_us(cx), cx) {
            cx.send(from, GroupMessage::PreVoteGranted { promised: self.hard.promised });
        }
    }

    pub(super) fn on_pre_vote_granted(&mut self, from: NodeId, promised: Ballot, cx: &mut Context) {
        let Phase::Follower(follower) = &mut self.phase else { return };
        let Some(pre_votes) = &mut follower.pre_votes else { return };
        *pre_votes |= 1 << from.replica;
        if is_majority(*pre_votes, cx)
            && self.should_stand(cx)
            && self.leadership.turns.take_turn(self.hard.promised.max(promised), cx)
        {
            self.hard.promised = self.hard.promised.max(promised);
            self.campaign(cx);
        }
    }

    pub(super) fn campaign(&mut self, cx: &mut Context) {
        self.campaign_under(self.hard.promised.next_for(cx.me.replica, self.boot_id), None, cx);
    }

    pub(super) fn campaign_under(&mut self, ballot: Ballot, inviter: Option<Ballot>, cx: &mut Context) {
        assert!(self.incarnation.is_some(), "a replica campaigns before it has recovered");
        assert!(!self.awaiting_snapshot, "a replica campaigns while its log may be replaced");
        cx.mark(Mark::Campaigned);
        if let Phase::Follower(follower) = &self.phase {
            self.detector.on_giving_up(follower.watch);
        }
        self.hard.promised = ballot;
        self.phase = Phase::Candidate(Candidate {
            since_us: cx.now_us,
            prepare_us: 0,
            is_answered: false,
            inviter: inviter.filter(|_| cx.settings.majority() == 2),
            is_log_shared: false,
            promises: Promises::new(self.boot_id),
            slow_peers: Box::default(),
        });
        outages::begin_asking(self, cx);
        self.tick_candidate(cx);
    }

    pub(super) fn tick_candidate(&mut self, cx: &mut Context) {
        let is_saved = self.saving.saved().promised >= self.hard.promised;
        let save_began_us = cx.now_us - self.saving.wait_us(cx);
        let is_slow = self.saving.slow_wait_us(cx).is_some();
        let Phase::Candidate(candidate) = &mut self.phase else { return };
        if !is_saved {
            candidate.since_us = cx.now_us;
        }
        // Without any answer it gives up sooner: its peers may hear it although it cannot hear them, and would keep waiting.
        let patience_us = if candidate.is_answered { ANSWER.us(cx) } else { cx.timing.quorum_us };
        candidate.slow_peers.search(self.hard.promised, candidate.since_us, false, cx);
        let (slow_peers, has_promised) = (&candidate.slow_peers, |peer| candidate.promises.has(peer));
        let awaits_disks = slow_peers.make_a_majority(cx)
            && !slow_peers.may_be_bypassed(is_slow, has_promised, cx)
            || slow_peers.are_needed(has_promised, self.leadership.turns.is_last_resort(), cx);
        let is_overdue = cx.now_us - candidate.since_us > patience_us && !awaits_disks;
        // A peer's promise implies that the ballot is saved. A sole replica has to see to that itself.
        if candidate.promises.is_complete(cx) && is_saved && !outages::awaits_time(candidate.since_us, cx) {
            if candidate.is_log_shared {
                cx.mark(Mark::InheritedCommit);
                self.inherit_commit();
            }
            self.lead(cx);
        } else if is_overdue || is_hung(candidate.since_us.min(save_began_us), cx) {
            if is_slow || slow_peers.any(cx) {
                self.leadership.turns.give_up(self.hard.promised);
            }
            self.step_down(cx);
        } else if cx.now_us >= candidate.prepare_us {
            candidate.prepare_us = cx.now_us + cx.timing.heartbeat_us;
            outages::ask_time(cx);
            let call = candidate.promises.call();
            let prepare = GroupMessage::Prepare { ballot: self.hard.promised, tail: self.log.tail(), call };
            if is_saved {
                // Behind a slow probe of its disk it would fall silent, and its peers would campaign.
                cx.peers().for_each(|peer| cx.send(peer, prepare.clone()));
            } else {
                cx.peers().for_each(|peer| self.saving.send_after(peer, prepare.clone()));
            }
        }
    }

    pub(super) fn on_prepare(
        &mut self,
        from: NodeId,
        ballot: Ballot,
        tail: Position,
        call: u64,
        cx: &mut Context,
    ) {
        if ballot < self.hard.promised {
            return cx.send(from, GroupMessage::Stale(self.hard.promised));
        }
        self.observe(ballot, cx);
        self.promise(from, call, cx);
        self.report_slow_save(from, cx);
        let Phase::Follower(follower) = &mut self.phase else {
            unreachable!("two candidates share a ballot")
        };
        if tail >= self.log.tail() {
            follower.reset_election_timer(cx);
        } else if !follower.has_leader() {
            // This promise is of no use to the candidate, and this replica would make a better one.
            follower.pre_vote_us = follower.pre_vote_us.min(cx.now_us + cx.timing.probe_us);
        }
    }

    /// Tells `to` of the promised ballot, once that is saved.
    pub(super) fn promise(&mut self, to: NodeId, call: u64, cx: &mut Context) {
        let (ballot, clock) = (self.hard.promised, self.hard.clock);
        let promise = Promise { ballot, clock, tail: self.log.tail(), call, boot_id: self.boot_id };
        // Among five, each is asked twice. On slow disks a probe would hold up the second answer until the candidate has given up.
        if self.saving.is_only_probing(self.hard, &self.log) {
            cx.send(to, GroupMessage::Promise(promise));
        } else {
            self.saving.send_after(to, GroupMessage::Promise(promise));
        }
    }

    pub(super) fn on_promise(&mut self, from: NodeId, promise: Promise, cx: &mut Context) {
        let Promise { ballot, clock, tail, call, boot_id } = promise;
        let Phase::Candidate(candidate) = &mut self.phase else { return };
        candidate.is_answered |= ballot == self.hard.promised;
        if ballot == self.hard.promised && tail <= self.log.tail() {
            candidate.is_log_shared |= tail == self.log.tail() && candidate.inviter == Some(tail.ballot);
            // The inviter's promise may answer no call.
            let call = if candidate.inviter.is_some() { candidate.promises.call() } else { call };
            if candidate.promises.note(from, boot_id, call, cx) {
                candidate.prepare_us = 0;
            }
            self.hard.clock = self.hard.clock.max(clock);
            self.tick_candidate(cx);
        }
    }
}
