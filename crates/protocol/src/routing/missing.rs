//! Complaints about another shard's leader that this node cannot reach, although it reaches the followers.
//!
//! A node that suspects a leader is probing that shard anyway. After a while it asks the followers to answer too. If
//! one keeps answering while the leader never does, the fault is neither this node's nor the whole shard's, and the
//! probes to that follower become complaints. The shard acts on them in `group/leadership/complaints.rs`.

use std::collections::BTreeMap;

use skein_data::ShardId;

use crate::context::Context;
use crate::{Ballot, Complaint, MAX_REPLICAS, NodeId, Routing};

/// A follower that leaves this many probes in a row unanswered starts a new streak.
const MAX_UNANSWERED: u8 = 4;

/// The longest that a connection may take to work again after a partition ends, in units of `quorum_us`. TCP backs
/// off, and a host drops a connection that is silent for two seconds.
const MENDING_QUORUMS: u64 = 3;

/// A node that misses most leaders complains only of those that it still needs this many `quorum_us` after their followers
/// began to answer.
const SELF_BLAME_QUORUMS: u64 = 3;

/// The shards whose leader is suspected, and of which some follower has answered.
#[derive(Clone, Debug, Default)]
pub(super) struct MissingLeaders(BTreeMap<ShardId, MissingLeader>);

#[derive(Clone, Debug)]
struct MissingLeader {
    /// When the leader was first suspected.
    since_us: u64,
    /// When a request or a transaction last waited for it.
    needed_us: u64,
    followers: [Option<Streak>; MAX_REPLICAS],
}

/// A run of answers from one follower without a long gap.
#[derive(Clone, Copy, Debug)]
struct Streak {
    first_us: u64,
    last_us: u64,
    unanswered: u8,
}

impl MissingLeaders {
    /// Records an answer from a follower of the leader that has been suspected since `since_us`.
    pub fn hear(&mut self, from: NodeId, since_us: u64, cx: &Context) {
        let missing = self.0.entry(from.shard).or_insert(MissingLeader {
            since_us,
            needed_us: 0,
            followers: [None; MAX_REPLICAS],
        });
        let streak = &mut missing.followers[usize::from(from.replica)];
        let first_us = streak.map_or(cx.now_us, |streak| streak.first_us);
        *streak = Some(Streak { first_us, last_us: cx.now_us, unanswered: 0 });
    }

    pub fn contains(&self, shard: ShardId) -> bool {
        self.0.contains_key(&shard)
    }

    pub fn on_needed(&mut self, shard: ShardId, cx: &Context) {
        if let Some(missing) = self.0.get_mut(&shard) {
            missing.needed_us = cx.now_us;
        }
    }

    /// Drops the shards whose leader is no longer suspected, or whose followers have stopped answering too.
    pub fn retain(&mut self, suspected_since_us: impl Fn(ShardId) -> Option<u64>) {
        self.0.retain(|&shard, missing| {
            suspected_since_us(shard) == Some(missing.since_us)
                && missing.followers.iter().any(Option::is_some)
        });
    }

    /// The probe for a replica whose leader, that of `ballot`, has been suspected since `since_us`.
    pub fn probe(&mut self, to: NodeId, ballot: Ballot, since_us: u64, cx: &Context) -> Routing {
        let timing = &cx.timing;
        // A leader whose large message is arriving is in reach. Its answers are only slowed by that message.
        let is_in_reach = cx.is_arriving(NodeId { replica: ballot.owner.unwrap_or(0), ..to });
        if to.shard == cx.me.shard || cx.now_us - since_us < timing.retry_us || is_in_reach {
            return Routing::WhoLeads;
        }
        let missed_leaders = self.0.len() as u64;
        let Some(missing) = self.0.get_mut(&to.shard) else { return Routing::Missing(None) };
        let place = &mut missing.followers[usize::from(to.replica)];
        *place = place.filter(|streak| streak.unanswered < MAX_UNANSWERED);
        let Some(streak) = place else { return Routing::Missing(None) };
        streak.unanswered += 1;

        // After a partition, one connection may recover well before another.
        let mending_us = (streak.first_us - missing.since_us).min(MENDING_QUORUMS * timing.quorum_us);
        // The more leaders a node cannot reach, the likelier the fault is its own. If it leads, it waits long enough
        // for the complaints about itself to take effect first.
        let is_to_blame = 2 * missed_leaders > cx.settings.slots.present().count() as u64
            && missing.needed_us < streak.first_us + SELF_BLAME_QUORUMS * timing.quorum_us;
        let is_proven =
            streak.last_us - streak.first_us >= mending_us.max(missed_leaders * timing.election_us);
        Routing::Missing((is_proven && !is_to_blame).then_some(Complaint { ballot, by: cx.me, since_us }))
    }
}
