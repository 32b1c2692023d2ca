//! How nodes find the leaders of other shards, and keep an eye on them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{MapChanges, SlotRange};

use crate::{Ballot, Index, NodeId, OriginTag, Position, TimeReading};

/// A question about a shard's leader, or news of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Routing {
    /// Asks for [`Self::Leading`], which only a leader sends.
    WhoLeads,
    /// The sender leads its shard under this ballot, in the history with this origin.
    Leading(Ballot, OriginTag),
    /// The sender does not lead. It follows the leader of this ballot, if any.
    NotLeader(Option<Ballot>),
    /// To a leader that keeps acting under a lower ballot than this one, which the sender has seen in that leader's shard.
    HigherBallot(Ballot),
    /// From a leader to a delegate whose part named no origin, or another. Unlike `Leading`, it makes nobody send anything again.
    Origin(OriginTag),
    /// From a leader to a delegate: the shard's time, for the [`TimeLimit`](crate::TimeLimit) of its parts.
    ShardTime(TimeReading),
    /// A [`Self::WhoLeads`] from a node that has long suspected the leader. Followers answer it too.
    Missing(Option<Complaint>),
    /// A follower's answer to `Missing`: it hears the leader of this ballot, and could succeed it.
    Following(Ballot),
    /// Asks the leader of a later ballot whether its log has this block, which the sender has seen committed.
    AskHolds(Position),
    /// The answer to `AskHolds`. If the log lacks the block, this names one at which it has gone another way.
    Holds(Position, Option<Index>),
    /// Who leads every shard, for the slot map.
    Gossip(Arc<LeaderMap>),
    /// Asks for [`Self::Roster`], if the receiver has a later version than this.
    AskRoster(u32),
    /// The sender's list of shards, with its owners of the slots.
    Roster(Arc<MapChanges>),
    /// The sender has led under this ballot, and has just given way to this replica, which takes requests from now on.
    HandedOver(Ballot, u8),
    /// About a shard's time, which nodes of other shards count on through its outages. Since level 5.
    Bridging(Bridging),
}

/// Between a shard and the keepers of its time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Bridging {
    /// From its leader: the time, in the history with this origin.
    Keep(OriginTag, TimeReading),
    /// From a candidate: asks for [`Self::Kept`].
    Ask,
    /// The last that the keeper was given, counted on until now.
    Kept(Option<(OriginTag, TimeReading)>),
}

/// A report from a node that can reach a follower of this shard, but not its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Complaint {
    /// The leader's ballot.
    pub ballot: Ballot,
    /// The node.
    pub by: NodeId,
    /// When the node first suspected the leader, by its own clock. This only distinguishes one complaint from the
    /// next.
    pub since_us: u64,
}

/// The gossiped state: who leads each shard, and who owns which slots.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaderMap {
    /// The wave of gossip that it belongs to.
    pub wave: u64,
    /// For each shard, the highest ballot that is known to have had a leader.
    pub ballots: Vec<Ballot>,
    /// The ranges of slots that are known to have moved.
    pub moved: Vec<SlotRange>,
    /// The version of the sender's roster, which is too large to be sent unasked.
    pub roster_version: u32,
}
