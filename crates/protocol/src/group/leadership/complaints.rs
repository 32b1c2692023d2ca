//! Moving the lead away from a replica that its own shard hears, but that others cannot reach.
//!
//! A node that gets answers from a follower and none from the leader complains to that follower, which forwards the
//! complaint. A leader that was only stalled answers the node's probes when it resumes, and the complaints stop. So a
//! leader acts only on a complaint that keeps coming while it runs. It then transfers the leadership to the follower
//! that forwarded it, which the node is known to reach.
//!
//! Another node may be unable to reach that follower. So that the leadership does not move in circles, a replica that
//! has given it up enters a [cooldown](super::TransferBackoff), in which it is not offered the leadership. It can
//! still be elected when a leader fails.
//!
//! The cooldown is for the sake of the **complainant**, the node whose complaint began it. So when another complaint comes, it
//! is checked whether that still has a use. The replica pings its complainant, and an answer ends the cooldown. It also
//! forwards the complaint, and the leader upholds that if it gets no sign of the complainant either, which may have died.

use crate::context::Context;
use crate::group::timers::LEAST_COOLDOWN;
use crate::{Complaint, MAX_REPLICAS, NodeId};

#[derive(Clone, Debug, Default)]
pub(super) struct Complaints {
    /// The complaint that the leader is timing. One is enough, however many nodes complain.
    open: Option<OpenComplaint>,
    /// The complainants of the followers that forward complaints, since there was last a sign of each.
    others: [Option<Complainant>; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Complainant {
    pub node: NodeId,
    since_us: u64,
    pub pinged_us: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct OpenComplaint {
    complaint: Complaint,
    first_us: u64,
    last_us: u64,
}

impl Complainant {
    pub fn new(node: NodeId, cx: &Context) -> Self {
        Self { node, since_us: cx.now_us, pinged_us: None }
    }

    pub fn is_old(&self, cx: &Context) -> bool {
        cx.now_us - self.since_us > LEAST_COOLDOWN.us(cx)
    }

    /// Whether to ping it now.
    pub fn take_ping(&mut self, cx: &Context) -> bool {
        let is_due = self.pinged_us.is_none_or(|pinged_us| cx.now_us - pinged_us > cx.timing.retry_us);
        self.pinged_us = if is_due { Some(cx.now_us) } else { self.pinged_us };
        is_due
    }
}

impl Complaints {
    /// Records a sign that `node` is alive, and reaches this leader or one of its followers.
    pub fn hear_of(&mut self, node: NodeId, cx: &Context) {
        self.others.iter_mut().flatten().filter(|it| it.node == node).for_each(|it| it.since_us = cx.now_us);
    }

    /// The record of `node`, for whose sake `follower` is in cooldown.
    pub fn complainant_of(&mut self, follower: NodeId, node: NodeId, cx: &Context) -> &mut Complainant {
        let place = &mut self.others[usize::from(follower.replica)];
        let is_recent = |pinged_us| cx.now_us - pinged_us < cx.timing.quorum_us;
        place.take_if(|old| old.node != node || !old.pinged_us.is_some_and(is_recent));
        place.get_or_insert(Complainant::new(node, cx))
    }

    /// Whether the complaint has been coming for long enough.
    pub fn is_upheld(&mut self, complaint: Complaint, cx: &Context) -> bool {
        let election_us = cx.timing.election_us;
        self.open.take_if(|old| old.complaint != complaint && cx.now_us - old.last_us > 2 * election_us);
        let open = self.open.get_or_insert(OpenComplaint { complaint, first_us: cx.now_us, last_us: 0 });
        if open.complaint != complaint {
            return false;
        }
        open.last_us = cx.now_us;
        cx.now_us - open.first_us >= election_us
    }
}
