//! The messages between nodes.

mod channels;
mod evidence;
mod group;
mod notice;
mod parcel;
mod request;
mod routing;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::Verdict;

pub use self::channels::{Bookmark, Counting, Detour, Leaving, Poll, Polled, Published, Report, ReportId};
pub use self::evidence::{
    Dating, Decision, Destinations, Evidence, Fate, LentKey, Loan, Offer, Outcome, Proposal, QuorumAck,
    Validity, Vote,
};
pub use self::group::{
    Ack, Append, Custody, Fitness, GroupMessage, Health, PeerState, Promise, Recover, Search, Trust,
};
pub use self::notice::{Contention, Notice};
pub use self::parcel::{Carriers, Parcel, Trip};
pub use self::request::{Horizon, Request, TurnStep, Wait, Watermark};
pub use self::routing::{Bridging, Complaint, LeaderMap, Routing};
use crate::{Epochs, Origin, TimeReading, TxnId};

/// Nodes with different versions of this do not connect. Additions take a new [level](skein_data::Level) instead.
pub const PEER_PROTOCOL: u8 = 18;

/// A message, grouped by who acts on it. Any message may be lost, delayed, reordered or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Between the replicas of one shard.
    Group(Box<GroupHeader>, GroupMessage),
    /// Between those too, about their disks and their leader.
    Health(Health),
    /// A replica has saved its leader's log and clock this far. For its leader, and for whoever else waits.
    Ack(Ack),
    /// For the leaders of a transaction's destinations and for its delegate.
    Evidence(Evidence),
    /// For a shard's leader. Any other replica answers [`Routing::NotLeader`].
    Request(Request),
    /// The answer to [`Request::Read`], or one shard's part of the answer to a read of several.
    ReadReply(TxnId, Verdict),
    /// From a leader to a delegate.
    Notice(Notice),
    /// About who leads a shard.
    Routing(Routing),
    /// Asks for a [`Message::Pong`], to measure the round trip. It carries the time by the sender's own clock.
    Ping(u64),
    /// The answer to `Ping`.
    Pong {
        /// The time in the ping.
        sent_us: u64,
        /// The sender's wall time.
        wall_us: u64,
    },
    /// About messages that a subscriber waits for.
    Detour(Detour),
    /// About how many subscribers there are.
    Counting(Counting),
    /// Messages that followers carry. Since level 4.
    Parcel(Parcel),
    /// Which followers those are. Since level 4.
    Carriers(Carriers),
}

// Every message is moved half a dozen times. Up to this size that takes a few instructions, and no call.
const _: () = assert!(size_of::<Message>() <= 104, "put what is large and rare in a box");

/// The header of every message between the replicas of one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupHeader {
    /// The replicas' epochs, as the sender knows them.
    pub epochs: Arc<Epochs>,
    /// The origin of the sender's disk.
    pub origin: Option<Origin>,
    /// The shard's time, as the sender knows it.
    pub time: Option<TimeReading>,
    /// The sender's setting for how long tokens are kept.
    pub keep_tokens_ms: u64,
}

impl Message {
    /// The approximate size of the request or reply that it carries, if any. Only its own transaction, or the
    /// replica that has asked for blocks, waits for a large one, so a host may let other messages overtake it.
    pub fn payload_bytes(&self) -> u64 {
        match self {
            Self::Request(request) => request.part().map_or(0, |part| part.packed().len() as u64),
            Self::ReadReply(_, verdict) | Self::Evidence(Evidence::Vote(Vote { verdict, .. })) => {
                verdict.size_bytes() as u64
            }
            Self::Notice(Notice::Polled(polled) | Notice::PolledPastGap(polled)) => {
                polled.size_bytes() as u64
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
            Self::Group(..) | Self::Health(Health::Custody(_)) => "group",
            Self::Ack(_) => "ack",
            Self::Evidence(Evidence::Proposal(_)) => "proposal",
            Self::Evidence(Evidence::Vote(_) | Evidence::Locked(..) | Evidence::Loan(_)) => "vote",
            Self::Evidence(Evidence::QuorumAck(_)) => "held",
            Self::Evidence(Evidence::Outcome(..) | Evidence::Fate(..))
            | Self::Notice(Notice::Outdated(_) | Notice::Moved(..)) => "outcome",
            Self::Request(Request::Part { .. }) => "part",
            Self::Request(Request::Poll(_) | Request::Check(_))
            | Self::Notice(Notice::Polled(_) | Notice::PolledPastGap(_))
            | Self::Detour(_)
            | Self::Counting(_) => "channels",
            Self::Request(Request::Tick(_)) => "tick",
            Self::Request(Request::Read(..) | Request::OptimisticRead(..) | Request::KeepKeys(..))
            | Self::Notice(Notice::Watermark(_) | Notice::Changed { .. })
            | Self::ReadReply(..) => "read",
            Self::Notice(Notice::Contended(..) | Notice::Turn(..)) | Self::Request(Request::Turn(..)) => {
                "contention"
            }
            Self::Request(Request::QueryStatus(_) | Request::TooOld(_) | Request::Arriving(_)) => "status",
            Self::Request(Request::AskMoves(_) | Request::Moves(..)) => "status",
            Self::Request(Request::Release(_) | Request::AskEnded(_) | Request::Ended(_))
            | Self::Notice(Notice::AskRelease(_) | Notice::Released(_)) => "forget",
            Self::Routing(Routing::Missing(_) | Routing::Following(_))
            | Self::Health(Health::PassedOn(..)) => "complaint",
            Self::Request(Request::Await(_)) | Self::Notice(Notice::Ready(_)) => "wait",
            Self::Routing(Routing::Gossip(_)) => "gossip",
            Self::Routing(Routing::Bridging(_)) => "time",
            Self::Routing(_) | Self::Health(Health::StandBy(_)) | Self::Notice(Notice::NoMajority) => {
                "directory"
            }
            Self::Health(Health::DiskFull | Health::SmallMargin(_) | Health::HasSlack)
            | Self::Health(Health::Depleted(_))
            | Self::Notice(Notice::ShardFull | Notice::ExceedsMargin(_) | Notice::LargeReply(..)) => "full",
            Self::Ping(_) | Self::Pong { .. } | Self::Health(Health::Tour { .. }) => "ping",
            Self::Parcel(_) => "parcel",
            Self::Carriers(_) => "carriers",
        }
    }
}

impl From<GroupMessage> for Message {
    fn from(message: GroupMessage) -> Self {
        Self::Group(Box::default(), message)
    }
}

macro_rules! into_message {
    ($($kind:ident),*) => {$(
        impl From<$kind> for Message {
            fn from(message: $kind) -> Self {
                Self::$kind(message)
            }
        }
    )*};
}

into_message!(Health, Evidence, Request, Notice, Routing, Detour, Counting, Parcel, Carriers);
