//! Moving the lead away from a replica that its own shard hears, but that others cannot reach.
//!
//! A node that gets answers from a follower and none from the leader complains to that follower, which forwards the
//! complaint. A leader that was only stalled answers the node's probes when it resumes, and the complaints stop. So a
//! leader acts only on a complaint that keeps coming while it runs. It then transfers the leadership to the follower
//! that forwarded it, which the node is known to reach.
//!
//! Another node may be unable to reach that follower. So that the leadership does not move in circles, a replica that
//! has given it up enters a **cooldown**, twice as long each time: it forwards no complaints, and is not offered the
//! leadership. It can still be elected when a leader fails.

use super::Group;
use crate::context::Context;
use crate::{Complaint, GroupMessage, Mark, Message, NodeId, Position};

/// The length of the first cooldown, in units of `quorum_us`.
const COOLDOWN_QUORUMS: u64 = 60;
const MAX_DOUBLINGS: u32 = 6;

/// After this many cooldown lengths without a complaint, the length is reset.
const COOLDOWNS_TO_RESET: u64 = 20;

#[derive(Clone, Debug, Default)]
pub(super) struct Complaints {
    /// The complaint that the leader is timing. One is enough, however many nodes complain.
    open: Option<OpenComplaint>,
    doublings: u32,
}

#[derive(Clone, Copy, Debug)]
struct OpenComplaint {
    complaint: Complaint,
    first_us: u64,
    last_us: u64,
}

impl Complaints {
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

    fn start_cooldown(&mut self, cx: &mut Context) {
        let cooldown_us = |doublings| (COOLDOWN_QUORUMS * cx.timing.quorum_us) << doublings;
        if cx.now_us > cx.cooldown_until_us + COOLDOWNS_TO_RESET * cooldown_us(self.doublings) {
            self.doublings = 0;
        }
        let until_us = cx.now_us + cooldown_us(self.doublings);
        *self = Self { open: None, doublings: MAX_DOUBLINGS.min(self.doublings + 1) };
        cx.cooldown_until_us = until_us;
    }
}

impl Group {
    /// Handles a probe from a node that cannot reach this replica's leader. It answers only if it would be a good
    /// successor.
    pub fn on_missing(&self, from: NodeId, complaint: Option<Complaint>, cx: &mut Context) {
        let (ballot, tail) = (self.hard.promised, self.log.tail());
        let is_willing = tail.ballot == ballot && self.is_fit_to_lead(cx) && !cx.is_in_cooldown();
        let Some(replica) = ballot.owner.filter(|_| is_willing) else {
            return;
        };
        cx.send(from, Message::Following(ballot));
        if let Some(complaint) = complaint.filter(|complaint| complaint.ballot == ballot) {
            cx.send(NodeId { replica, ..cx.me }, Message::PassedOn(complaint, tail));
        }
    }

    /// A follower, whose log ends at `tail`, has passed on a complaint.
    pub fn on_complaint(&mut self, from: NodeId, complaint: Complaint, tail: Position, cx: &mut Context) {
        // A leader that is backlogged is silent on purpose, or because of a load that its successor would get too.
        // And a node whose large message is arriving does reach it. The probes are only slowed by that message.
        let is_answering = self.start().is_some() && !self.is_backlogged(cx) && !cx.is_arriving(complaint.by);
        if is_answering && complaint.ballot == self.hard.promised && self.complaints.is_upheld(complaint, cx)
        {
            self.complaints.start_cooldown(cx);
            // The transferee needs all that any follower has been sent, or it cannot be elected.
            self.on_fetch(from, [tail; 2], &[], None, cx);
            cx.send(from, GroupMessage::TimeoutNow(self.hard.promised));
            cx.mark(Mark::GaveWayToComplaint);
            self.step_down(cx);
        }
    }
}
