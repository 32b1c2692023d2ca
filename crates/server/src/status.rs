//! What a node says about itself at `GET /status`.

use std::fmt;

use serde::{Deserialize, Serialize};
use skein_data::ShardId;

use crate::ClusterId;

/// The part that a replica plays in its shard, as far as it knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It leads, unless a higher ballot exists that it has not heard of.
    Leader,
    /// It follows a leader, or is looking for one.
    Follower,
    /// It has just started, and takes no part until its peers have told it what its disk may have missed.
    #[default]
    Recovering,
}

impl Role {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Leader => "leader",
            Self::Follower => "follower",
            Self::Recovering => "recovering",
        }
    }
}

impl From<&skein_protocol::Role> for Role {
    fn from(role: &skein_protocol::Role) -> Self {
        match role {
            skein_protocol::Role::Leader => Self::Leader,
            skein_protocol::Role::Follower => Self::Follower,
            skein_protocol::Role::Recovering(_) => Self::Recovering,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

/// One node's view of itself. Missing fields take their defaults, so that tools and nodes of different
/// versions understand each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// Its name in the config.
    pub id: String,
    /// The shard that it is a replica of.
    pub shard: ShardId,
    /// The part that it plays there.
    pub role: Role,
    /// The ballot that it has promised. Of two nodes that claim to lead a shard, the higher one is right.
    pub ballot: u64,
    /// Why it is still recovering, in words for an operator.
    pub waiting: Option<String>,
    /// The index of the last entry in its log.
    pub log_index: u64,
    /// The index of the last entry that it has applied.
    pub applied_index: u64,
    /// Transactions in its log that have not ended yet.
    pub open_transactions: u64,
    /// Elections that it has stood in since it started.
    pub elections: u64,
    /// Processor time that the process has used so far.
    pub cpu_us: u64,
    /// The process's resident memory.
    pub rss_bytes: u64,
    /// How long a sync of the log has taken recently.
    pub save_us: u64,
    /// The cores of its machine.
    pub cores: u64,
    /// The memory of its machine.
    pub memory_bytes: u64,
}
