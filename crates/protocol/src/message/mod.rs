//! The messages between nodes.

mod evidence;
mod group;
mod request;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::Verdict;

pub use self::evidence::{
    Dating, Decision, Destinations, Evidence, Hold, Outcome, Proposal, QuorumAck, Vote,
};
pub use self::group::{
    Ack, Append, Complaint, Fitness, GroupMessage, PeerState, Promise, Recover, Search, Trust,
};
pub use self::request::{Contention, Horizon, Request};
use crate::{Ballot, Epochs, Index, NodeId, Origin, OriginTag, Position, TimeReading, TxnId};

/// A message, grouped by who acts on it. Any message may be lost, delayed, reordered or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Between the replicas of one shard.
    Group(GroupHeader, GroupMessage),
    /// A replica has saved its leader's log and clock this far. For its leader, and for whoever else waits.
    Ack(Ack),
    /// For the leaders of a transaction's destinations and for its delegate.
    Evidence(Evidence),
    /// For a shard's leader. Any other replica answers [`Message::NotLeader`].
    Request(Request),
    /// The answer to [`Request::Read`], or one shard's part of the answer to a read of several.
    ReadReply(TxnId, Verdict),
    /// From a leader to a delegate: a key is congested. This refuses a read, but is only a warning for a transaction.
    Contended(TxnId, Contention),
    /// Asks for [`Message::Leading`], which only a leader sends.
    WhoLeads,
    /// The sender leads its shard under this ballot, in the history with this origin.
    Leading(Ballot, OriginTag),
    /// Asks the leader of a later ballot whether its log has this block, which the sender has seen committed.
    AskHolds(Position),
    /// The answer to `AskHolds`. If the log lacks the block, this names one at which it has gone another way.
    Holds(Position, Option<Index>),
    /// From a leader to a delegate whose part named no origin, or another. Unlike `Leading`, it makes nobody send anything again.
    Origin(OriginTag),
    /// From a leader to a delegate: the shard's time, for the [`TimeLimit`](crate::TimeLimit) of its parts.
    ShardTime(TimeReading),
    /// The sender does not lead. It follows the leader of this ballot, if any.
    NotLeader(Option<Ballot>),
    /// To a leader that keeps acting under a lower ballot than this one, which the sender has seen in that leader's shard.
    HigherBallot(Ballot),
    /// Asks a delegate for a [`Request::Release`]. This is the latest of its transactions that the sender remembers.
    AskRelease(TxnId),
    /// A [`Message::WhoLeads`] from a node that has long suspected the leader. Followers answer it too.
    Missing(Option<Complaint>),
    /// A follower's answer to `Missing`: it hears the leader of this ballot, and could succeed it.
    Following(Ballot),
    /// From a follower to its leader: a complaint, the end of the follower's log, and the node whose complaint has put
    /// the follower in cooldown, if any.
    PassedOn(Complaint, Position, Option<NodeId>),
    /// Who leads every shard, for the slot map.
    Gossip(Arc<LeaderMap>),
    /// To the sender's own shard: its disk is full.
    DiskFull,
    /// To the sender's own shard: its disk is small, and so the margin of its reserve has only this many bytes.
    SmallMargin(u64),
    /// From a leader to a delegate: the shard takes no more data for now.
    ShardFull,
    /// From a leader to a delegate: it abandons this transaction, which writes too much for the shard's small disks.
    ExceedsMargin(TxnId),
    /// From a leader to a delegate: it abandons this transaction, whose next attempt must announce a verdict of this size.
    LargeReply(TxnId, u32),
    /// Asks for a [`Message::Pong`], to measure the round trip. It carries the time by the sender's own clock.
    Ping(u64),
    /// The answer to `Ping`.
    Pong {
        /// The time in the ping.
        sent_us: u64,
        /// The sender's wall time.
        wall_us: u64,
    },
}

/// The header of every message between the replicas of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupHeader {
    /// The replicas' epochs, as the sender knows them. They are behind a pointer to keep [`Message`] small.
    pub epochs: Arc<Epochs>,
    /// The origin of the sender's disk.
    pub origin: Option<Origin>,
    /// The shard's time, as the sender knows it.
    pub time: Option<TimeReading>,
    /// The sender's [`Settings::keep_tokens_ms`](crate::Settings).
    pub keep_tokens_ms: u64,
}

/// The gossiped state: who leads each shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LeaderMap {
    pub(crate) wave: u64,
    /// For each shard, the highest ballot that is known to have had a leader.
    pub(crate) ballots: Vec<Ballot>,
}

impl Message {
    /// The approximate size of the request or reply that it carries, if any. Only its own transaction, or the
    /// replica that has asked for blocks, waits for a large one, so a host may let other messages overtake it.
    pub fn payload_bytes(&self) -> u64 {
        match self {
            Self::Request(Request::Part { part, .. } | Request::Read(_, part)) => part.packed().len() as u64,
            Self::ReadReply(_, verdict) | Self::Evidence(Evidence::Vote(Vote { verdict, .. })) => {
                verdict.size_bytes() as u64
            }
            Self::Evidence(Evidence::Outcome(_, outcome)) => outcome.size_bytes(),
            Self::Group(_, GroupMessage::Blocks { blocks, .. }) => {
                blocks.iter().map(|block| block.payload.len() as u64).sum()
            }
            _ => 0,
        }
    }

    /// If these are the first bytes of an encoded [`Message::ReadReply`], the read that it answers.
    pub fn answered_read(start: &[u8]) -> Option<TxnId> {
        let ((variant, id), _) = postcard::take_from_bytes::<(u8, TxnId)>(start).ok()?;
        let reply = postcard::to_stdvec(&Self::ReadReply(id, Verdict::Yes(Vec::new()))).ok()?;
        (variant == reply[0]).then_some(id)
    }

    /// A short name for the kind of message, for metrics.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Group(_, GroupMessage::Append(_)) => "append",
            Self::Group(_, GroupMessage::ReadIndex { .. } | GroupMessage::ReadIndexAck { .. }) => {
                "read_index"
            }
            Self::Group(..) => "group",
            Self::Ack(_) => "ack",
            Self::Evidence(Evidence::Proposal(_)) => "proposal",
            Self::Evidence(Evidence::Vote(_) | Evidence::Locked(..)) => "vote",
            Self::Evidence(Evidence::QuorumAck(_)) => "held",
            Self::Evidence(Evidence::Outcome(..)) => "outcome",
            Self::Request(Request::Part { .. }) => "part",
            Self::Request(Request::Read(..) | Request::KeepKeys(..)) | Self::ReadReply(..) => "read",
            Self::Contended(..) => "contention",
            Self::Request(Request::QueryStatus(_) | Request::TooOld(_) | Request::Arriving(_)) => "status",
            Self::Request(Request::Release(_) | Request::AskEnded(_) | Request::Ended(_))
            | Self::AskRelease(_) => "forget",
            Self::WhoLeads
            | Self::Leading(..)
            | Self::AskHolds(_)
            | Self::Holds(..)
            | Self::Origin(_)
            | Self::ShardTime(_)
            | Self::NotLeader(_)
            | Self::HigherBallot(_) => "directory",
            Self::Missing(_) | Self::Following(_) | Self::PassedOn(..) => "complaint",
            Self::Gossip(_) => "gossip",
            Self::DiskFull
            | Self::SmallMargin(_)
            | Self::ShardFull
            | Self::ExceedsMargin(_)
            | Self::LargeReply(..) => "full",
            Self::Ping(_) | Self::Pong { .. } => "ping",
        }
    }
}

impl From<GroupMessage> for Message {
    fn from(message: GroupMessage) -> Self {
        Self::Group(GroupHeader::default(), message)
    }
}

impl From<Evidence> for Message {
    fn from(evidence: Evidence) -> Self {
        Self::Evidence(evidence)
    }
}

impl From<Request> for Message {
    fn from(request: Request) -> Self {
        Self::Request(request)
    }
}
