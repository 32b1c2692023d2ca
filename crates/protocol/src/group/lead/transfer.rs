//! Showing the [leadership policy](crate::group::leadership) what the replica observes, and acting on its advice.

use super::Progress;
use crate::context::Context;
use crate::group::leadership::{Advice, Leadership, Observation, Peer};
use crate::group::timers::UNFIT;
use crate::group::{Group, Phase};
use crate::{Complaint, Event, Fitness, Health, Mark, Message, NodeId, Position, Routing, TransferReason};

impl Group {
    pub(in crate::group) fn tick_leader(&mut self, cx: &mut Context) {
        let (own, ballot) = (self.condition(cx), self.hard.promised);
        let (is_slow, log_hangs) = (self.saving.slow_wait_us(cx).is_some(), own.log_hangs(cx));
        self.detector.on_leading(own.is_taking_over, cx);
        let is_last_resort = self.leadership.turns.is_last_resort();
        let leader = self.leader();
        leader.watch_majority(own.log_wait_us, cx);
        // Among five, a transferee may not reach the others, and each election that fails takes several slow saves.
        let may_stay = is_slow
            && cx.settings.majority() > 2
            && !own.is_leaving
            && own.store_wait_us <= UNFIT.us(cx)
            && !cx.peer_clocks.is_outlier(cx.me.replica);
        leader.slow_peers.search(ballot, leader.answered_us, may_stay, cx);
        let is_timely = |peer| leader.silent_us(peer, cx) <= cx.timing.quorum_us;
        let is_needed = may_stay && !leader.slow_peers.may_do_without(own.log_wait_us, is_timely, cx);
        let is_last_resort = is_last_resort || is_needed;
        if leader.is_majority_late(cx) && leader.awaits_disks(is_slow, log_hangs, is_last_resort, cx) {
            cx.mark(Mark::AwaitedSlowDisks);
        } else if leader.is_majority_late(cx) && !(log_hangs && leader.is_in_touch(true, cx)) {
            cx.mark(Mark::QuorumLost);
            if is_slow || leader.slow_peers.any(cx) {
                self.leadership.turns.give_up(ballot);
            }
            self.detector.had_leader_us = None;
            self.step_down(cx);
        } else if !is_needed {
            self.consult_policy(false, cx);
        }
    }

    /// Steps down, if it leads.
    pub fn resign(&mut self, cx: &mut Context) {
        if matches!(self.phase, Phase::Leader(_)) {
            self.step_down(cx);
        }
    }

    /// Returns whether it has transferred its leadership. One that `is_leaving` does so if any follower can take over.
    pub fn consult_policy(&mut self, is_leaving: bool, cx: &mut Context) -> bool {
        let Phase::Leader(leader) = &self.phase else { return false };
        let mut seen = Observation {
            own: self.condition(cx),
            has_wrong_clock: cx.peer_clocks.is_outlier(cx.me.replica),
            is_serving_snapshot: self.retention.is_serving_snapshot(cx),
            ballot: self.hard.promised,
            commit: self.commit,
            peers: Default::default(),
        };
        seen.own.is_leaving |= is_leaving;
        for node in cx.peers().filter(|&peer| leader.is_alive(peer, cx)) {
            let Progress { matched, fitness, speed, round, .. } = leader.progress(node);
            let log_wait_us = leader.slow_peers.wait_us(node, round);
            seen.peers[usize::from(node.replica)] = Some(Peer { node, matched, fitness, speed, log_wait_us });
        }
        for link @ [candidate, other] in self.leadership.home.due_tours(&seen, cx) {
            self.leadership.on_tour(vec![cx.me.replica, candidate, other, candidate], link, cx);
        }
        self.leadership.advise(&seen, cx).inspect(|&advice| self.take_advice(advice, cx));
        self.start().is_none()
    }

    /// Handles a probe from a node that cannot reach this replica's leader. It answers only if it is fit to succeed that.
    pub fn on_missing(&mut self, from: NodeId, complaint: Option<Complaint>, cx: &mut Context) {
        let (ballot, tail) = (self.hard.promised, self.log.tail());
        let is_willing = tail.ballot == ballot && self.condition(cx).fitness(cx) > Fitness::Unfit;
        let Some(replica) = ballot.owner.filter(|_| is_willing) else { return };
        cx.send(from, Routing::Following(ballot));
        let Some(complaint) = complaint.filter(|complaint| complaint.ballot == ballot) else { return };
        let (complainant, advice) = self.leadership.on_forwarding(cx);
        advice.inspect(|&advice| self.take_advice(advice, cx));
        cx.send(NodeId { replica, ..cx.me }, Health::PassedOn(complaint, tail, complainant));
    }

    /// A follower, whose log ends at `tail`, has passed on a complaint. It names its complainant if it is in cooldown.
    pub fn on_complaint(
        &mut self,
        from: NodeId,
        complaint: Complaint,
        tail: Position,
        complainant: Option<NodeId>,
        cx: &mut Context,
    ) {
        // A leader that is backlogged is silent on purpose, or because of a load that its successor would get too.
        // And a node whose large message is arriving does reach it. The probes are only slowed by that message.
        let is_answering =
            !self.awaits_slow_disks() && !self.is_backlogged(cx) && !cx.is_arriving(complaint.by);
        let is_fair = self.start().is_some() && complaint.ballot == self.hard.promised && is_answering;
        let Some(advice) = self.leadership.on_complaint((from, complainant), complaint, is_fair, cx) else {
            return;
        };
        if matches!(advice, Advice::Transfer(..)) {
            // The transferee may have missed blocks that another follower has, and then could not be elected.
            self.on_fetch(from, [tail; 2], &[], None, cx);
        }
        self.take_advice(advice, cx);
    }

    fn take_advice(&mut self, advice: Advice, cx: &mut Context) {
        match advice {
            Advice::StayAwake => self.leader().heartbeats.on_needed(cx),
            Advice::Prepare(heir) => {
                self.leader().heartbeats.on_needed(cx);
                self.succession.prepare(heir, cx)
            }
            Advice::Ping(node) => cx.send(node, Message::Ping(cx.now_us)),
            Advice::Transfer(transferee, reason) => {
                // The transferee needs the whole log to be elected, so send the rest of it now.
                self.begin_round(cx);
                cx.peers().for_each(|peer| self.push(peer, &[], cx));
                cx.mark(Mark::LeadershipTransferred);
                cx.mark(TransferReason::MARKS[reason as usize].1);
                cx.report(Event::Transferred(transferee, reason));
                self.give_way(transferee, cx);
            }
        }
    }
}

impl Leadership {
    /// Passes on a tour of a link between followers, or ends it. See `leadership/home.rs`.
    pub fn on_tour(&mut self, mut rest: Vec<u8>, link: [u8; 2], cx: &mut Context) {
        let Some(replica) = rest.pop() else { return self.home.on_toured(link, cx) };
        if replica < cx.settings.replicas {
            cx.send(NodeId { replica, ..cx.me }, Health::Tour { rest, link });
        }
        // It is wanted as leader, so its cooldown should end as soon as its complainant answers.
        if link[0] == cx.me.replica
            && let (_, Some(Advice::Ping(complainant))) = self.on_forwarding(cx)
        {
            cx.send(complainant, Message::Ping(cx.now_us));
        }
    }
}
