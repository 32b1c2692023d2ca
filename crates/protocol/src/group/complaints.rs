//! Moving the lead away from a replica that its own shard hears, but that others cannot reach.
//!
//! A node that gets answers from a follower and none from the leader complains to that follower, which forwards the
//! complaint. A leader that was only stalled answers the node's probes when it resumes, and the complaints stop. So a
//! leader acts only on a complaint that keeps coming while it runs. It then transfers the leadership to the follower
//! that forwarded it, which the node is known to reach.
//!
//! Another node may be unable to reach that follower. So that the leadership does not move in circles, a replica that
//! has given it up enters a **cooldown**, twice as long each time, in which it is not offered the leadership. It can
//! still be elected when a leader fails.
//!
//! The cooldown is for the sake of the **complainant**, the node whose complaint began it. So when another complaint comes, it
//! is checked whether that still has a use. The replica pings its complainant, and an answer ends the cooldown. It also
//! forwards the complaint, and the leader upholds that if it gets no sign of the complainant either, which may have died.

use super::Group;
use crate::context::Context;
use crate::{Complaint, GroupMessage, Health, MAX_REPLICAS, Mark, Message, NodeId, Position, Routing};

/// The length of the first cooldown, in units of `quorum_us`.
const COOLDOWN_QUORUMS: u64 = 60;
const MAX_DOUBLINGS: u32 = 6;

/// After this many cooldown lengths without a complaint, the length is reset.
const COOLDOWNS_TO_RESET: u64 = 20;

/// No cooldown ends or is overruled sooner than this, in units of `quorum_us`. It limits the rate of elections on a link that
/// flaps, and gives a complainant that misses the new leader too the time to say so.
const LEAST_QUORUMS: u64 = 3;

#[derive(Clone, Debug, Default)]
pub(super) struct Complaints {
    /// The complaint that the leader is timing. One is enough, however many nodes complain.
    open: Option<OpenComplaint>,
    doublings: u32,
    /// This replica's own complainant, since its last cooldown began.
    own: Option<Complainant>,
    /// At the leader: the complainants of the followers that forward complaints, since there was last a sign of each.
    others: [Option<Complainant>; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug)]
struct Complainant {
    node: NodeId,
    since_us: u64,
    pinged_us: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct OpenComplaint {
    complaint: Complaint,
    first_us: u64,
    last_us: u64,
}

impl Complainant {
    fn new(node: NodeId, cx: &Context) -> Self {
        Self { node, since_us: cx.now_us, pinged_us: None }
    }

    fn is_old(&self, cx: &Context) -> bool {
        cx.now_us - self.since_us > LEAST_QUORUMS * cx.timing.quorum_us
    }

    fn ping(&mut self, cx: &mut Context) {
        if self.pinged_us.is_none_or(|pinged_us| cx.now_us - pinged_us > cx.timing.retry_us) {
            self.pinged_us = Some(cx.now_us);
            cx.send(self.node, Message::Ping(cx.now_us));
        }
    }
}

impl Complaints {
    /// Records a sign that `node` is alive, and reaches this leader or one of its followers.
    fn hear_of(&mut self, node: NodeId, cx: &Context) {
        self.others.iter_mut().flatten().filter(|it| it.node == node).for_each(|it| it.since_us = cx.now_us);
    }

    /// Whether there has long been no sign of `node`, for whose sake `follower` is in cooldown.
    fn is_gone(&mut self, node: NodeId, follower: NodeId, cx: &mut Context) -> bool {
        let place = &mut self.others[usize::from(follower.replica)];
        let is_recent = |pinged_us| cx.now_us - pinged_us < cx.timing.quorum_us;
        place.take_if(|old| old.node != node || !old.pinged_us.is_some_and(is_recent));
        let complainant = place.get_or_insert(Complainant::new(node, cx));
        complainant.ping(cx);
        complainant.is_old(cx)
    }

    /// Whether the complaint has been coming for long enough.
    fn is_upheld(&mut self, complaint: Complaint, cx: &Context) -> bool {
        let election_us = cx.timing.election_us;
        self.open.take_if(|old| old.complaint != complaint && cx.now_us - old.last_us > 2 * election_us);
        let open = self.open.get_or_insert(OpenComplaint { complaint, first_us: cx.now_us, last_us: 0 });
        if open.complaint != complaint {
            return false;
        }
        open.last_us = cx.now_us;
        cx.now_us - open.first_us >= election_us
    }

    fn start_cooldown(&mut self, complainant: NodeId, cx: &mut Context) {
        let cooldown_us = |doublings| (COOLDOWN_QUORUMS * cx.timing.quorum_us) << doublings;
        if cx.now_us > cx.cooldown_until_us + COOLDOWNS_TO_RESET * cooldown_us(self.doublings) {
            self.doublings = 0;
        }
        let until_us = cx.now_us + cooldown_us(self.doublings);
        let (doublings, own) =
            (MAX_DOUBLINGS.min(self.doublings + 1), Some(Complainant::new(complainant, cx)));
        *self = Self { doublings, own, ..Self::default() };
        cx.cooldown_until_us = until_us;
    }
}

impl Group {
    /// Handles a probe from a node that cannot reach this replica's leader. It answers only if it is fit to
    /// succeed that.
    pub fn on_missing(&mut self, from: NodeId, complaint: Option<Complaint>, cx: &mut Context) {
        let (ballot, tail) = (self.hard.promised, self.log.tail());
        let is_willing = tail.ballot == ballot && self.is_fit_to_lead(cx);
        let Some(replica) = ballot.owner.filter(|_| is_willing) else {
            return;
        };
        cx.send(from, Routing::Following(ballot));
        let Some(complaint) = complaint.filter(|complaint| complaint.ballot == ballot) else { return };
        let own = self.complaints.own.as_mut().filter(|_| cx.is_in_cooldown());
        let complainant = own.as_ref().map(|own| own.node);
        if let Some(own) = own.filter(|own| own.is_old(cx)) {
            own.ping(cx);
        }
        cx.send(NodeId { replica, ..cx.me }, Health::PassedOn(complaint, tail, complainant));
    }

    /// A node has answered a ping.
    pub fn on_pong(&mut self, from: NodeId, cx: &mut Context) {
        self.complaints.hear_of(from, cx);
        if self.complaints.own.take_if(|own| own.node == from && own.pinged_us.is_some()).is_some() {
            cx.cooldown_until_us = cx.cooldown_until_us.min(cx.now_us);
        }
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
        self.complaints.hear_of(complaint.by, cx);
        if complainant.is_some_and(|node| !self.complaints.is_gone(node, from, cx)) {
            return;
        }
        // A leader that is backlogged is silent on purpose, or because of a load that its successor would get too.
        // And a node whose large message is arriving does reach it. The probes are only slowed by that message.
        let is_answering = self.start().is_some() && !self.is_backlogged(cx) && !cx.is_arriving(complaint.by);
        if is_answering
            && !cx.is_muted
            && complaint.ballot == self.hard.promised
            && self.complaints.is_upheld(complaint, cx)
        {
            self.complaints.start_cooldown(complaint.by, cx);
            // The transferee needs all that any follower has been sent, or it cannot be elected.
            self.on_fetch(from, [tail; 2], &[], None, cx);
            cx.send(from, GroupMessage::TimeoutNow(self.hard.promised));
            cx.mark(Mark::GaveWayToComplaint);
            self.step_down(cx);
        }
    }
}
