//! Idle shards, which send fewer heartbeats.
//!
//! Frequent heartbeats buy a quick failover, which is worth nothing while nobody waits. So a leader that nobody has needed
//! for `idle_after_us` says so in its heartbeats, and sends them only every `idle_heartbeat_us`. Its followers wait that
//! much longer for the next. The heartbeats never stop, so a lagging, restarted or dead replica needs no special case, and
//! a lost message delays a failover by one idle interval at most.
//!
//! A follower that sees a sign that somebody needs its idle leader sends [`WakeUp`](GroupMessage::WakeUp) to its peers.
//! The leader then stops being idle, and each follower expects its heartbeat within a round trip. If that does not come,
//! the [failure detector](super::detector) goes on as after any missed heartbeat. Each follower thus still finds out for
//! itself, and one that alone cannot hear the leader cannot depose it.
//!
//! | Who needs the leader | The sign |
//! | --- | --- |
//! | A node of another shard | It asks all replicas who leads. It does so before a write unless it has heard the leader in the last 2 s, and in that case the shard is not idle yet |
//! | A follower's own client | Its delegate waits for the leader |
//! | A replica that has been cut off | It holds pre-votes |
//! | A client that gets no answer from the leader | It asks the followers for their role |

use super::{Group, Phase};
use crate::context::Context;
use crate::{GroupMessage, Mark};

impl Group {
    /// Somebody needs this shard's leader. A leader stops being idle, and a follower of an idle one asks for a heartbeat.
    pub fn on_leader_needed(&mut self, cx: &mut Context) {
        match &mut self.phase {
            Phase::Leader(leader) => leader.heartbeats.on_needed(cx),
            Phase::Follower(follower) => {
                if follower.expect_heartbeat_now(cx) {
                    cx.mark(Mark::WokeIdleShard);
                    cx.peers().for_each(|peer| cx.send(peer, GroupMessage::WakeUp));
                }
            }
            Phase::Recovering(_) | Phase::Candidate(_) => {}
        }
    }
}
