//! Everything that one replica says to another.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{ShardId, Stamp, Verdict};
use smallvec::SmallVec;

use crate::{Ballot, Block, Generations, HardState, Index, Life, NodeId, Position, Share, TxnId};

/// The shards that a transaction touches, in ascending order.
pub type Destinations = SmallVec<[ShardId; 4]>;

/// A message, sorted by who acts on it. Any message may be lost, delayed, reordered or repeated.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Between the replicas of one shard, with the generations of them all as the sender knows them.
    Group(Generations, GroupMessage),
    /// A replica has saved its leader's log and clock this far. For its leader, and for whoever else waits.
    Ack(Ack),
    /// For the leaders of a transaction's destinations and for its delegate.
    Evidence(Evidence),
    /// For a shard's leader. Any other replica answers [`Message::NotLeader`].
    Request(Request),
    /// The answer to [`Request::Read`].
    ReadReply(TxnId, Verdict),
    /// Asks for [`Message::Leading`], which only a leader sends.
    WhoLeads,
    /// The sender leads its shard under this ballot.
    Leading(Ballot),
    /// The sender does not lead. It follows the leader of this ballot, if any.
    NotLeader(Option<Ballot>),
    /// Asks a delegate for a [`Request::Release`].
    AskRelease,
    /// A [`Message::WhoLeads`] from a node that has long missed the leader, and which followers answer too.
    Missing(Option<Complaint>),
    /// That answer: the sender hears the leader of this ballot, and could succeed it.
    Following(Ballot),
    /// From a follower to its leader: a complaint, and the end of the follower's log.
    PassedOn(Complaint, Position),
}

/// A node gets answers from a follower, and none from its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Complaint {
    /// The leader's ballot.
    pub ballot: Ballot,
    /// The node.
    pub by: NodeId,
    /// Since when, by the node's own clock. It only tells one complaint from the next.
    pub since_us: u64,
}

/// Replication, election and recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupMessage {
    /// From the leader: new blocks, or a heartbeat.
    Append(Append),
    /// Asks for the blocks after the first of these positions that the receiver's log holds.
    Fetch {
        /// The end of the sender's log, and a position that it expects the receiver to share.
        after: [Position; 2],
        /// Set by a recovering replica, which may ask any peer and is answered with `Blocks`.
        nonce: Option<u64>,
    },
    /// The answer to a recovering replica's `Fetch`.
    Blocks {
        /// That of the `Fetch`.
        nonce: u64,
        /// The position before the first block.
        after: Position,
        /// Some or all of the blocks after it.
        blocks: Vec<Block>,
        /// The end of the sender's log.
        tail: Position,
        /// How much of it the sender knows a majority to hold.
        commit: Index,
    },
    /// The blocks asked for are gone: only a snapshot can help.
    TooFarBehind,
    /// "Would you elect me?" It changes nothing, so a replica that was cut off unseats nobody.
    Canvass {
        /// The end of the sender's log.
        tail: Position,
    },
    /// "I would."
    Support {
        /// What the sender has promised.
        promised: Ballot,
    },
    /// A candidate asks for a promise.
    Prepare {
        /// Its ballot.
        ballot: Ballot,
        /// The end of its log.
        tail: Position,
        /// Ties the answer to this asking.
        call: u64,
    },
    /// The answer to `Prepare`.
    Promise(Promise),
    /// The leader of this ballot asks whether it still leads, for the sake of reads.
    Poll {
        /// Its ballot.
        ballot: Ballot,
        /// Counts its polls.
        number: u64,
    },
    /// The answer to `Poll`: the sender has promised no higher ballot.
    Loyal {
        /// That of the poll.
        ballot: Ballot,
        /// That of the poll.
        number: u64,
    },
    /// The receiver's ballot is superseded by this one.
    Stale(Ballot),
    /// The leader of this ballot asks the receiver to succeed it.
    TakeOver(Ballot),
    /// A recovering replica asks how the receiver stands, once it has promised at least `fence`.
    Recover {
        /// Ties the answer to this question.
        nonce: u64,
        /// `None` in the first round, which only looks.
        fence: Option<Ballot>,
    },
    /// The answer to `Recover`.
    Standing {
        /// That of the question.
        nonce: u64,
        /// How the sender stands.
        standing: Standing,
    },
}

/// Its sender will take part in no lower ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    /// The candidate's ballot.
    pub ballot: Ballot,
    /// The sender's clock.
    pub clock: u64,
    /// The end of the sender's log.
    pub tail: Position,
    /// That of the `Prepare`.
    pub call: u64,
    /// The sender's process.
    pub life: Life,
}

/// What a replica tells a peer that is recovering.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    /// Its hard state.
    pub hard: HardState,
    /// The end of its log.
    pub tail: Position,
    /// Its process.
    pub life: Life,
    /// It is not recovering itself, so it has forgotten nothing that counts, whatever disk it started from.
    pub recovered: bool,
}

/// The Paxos accept, which is also the heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Append {
    /// The leader's ballot.
    pub ballot: Ballot,
    /// The position before the first block.
    pub after: Position,
    /// The blocks.
    pub blocks: Vec<Block>,
    /// How far the leader has sent its log.
    pub tail: Index,
    /// How much of it a majority holds.
    pub commit: Index,
    /// How much of it every replica holds.
    pub everyone_holds: Index,
    /// The follower raises its clock to this.
    pub clock: u64,
    /// Counts the leader's messages. The ack repeats it.
    pub round: u64,
    /// Who else waits for the ack.
    pub listeners: Vec<NodeId>,
}

/// What one replica has on its disk. Each ack covers all earlier ones of its ballot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    /// The ballot that it has promised.
    pub ballot: Ballot,
    /// Its log matches that leader's up to here, which is at or past the leader's start.
    pub index: Index,
    /// Its clock.
    pub clock: u64,
    /// The latest round that it has seen.
    pub round: u64,
    /// It could well take over: its process has not been stalled lately, and its store keeps up.
    pub brisk: bool,
    /// How long its saves take, by which its leader judges whether it would lead better.
    pub save_us: u64,
}

/// What a shard's leader is asked to do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Request {
    /// From the delegate: order, certify and apply this part; or say again how far it has got.
    Part {
        /// The transaction.
        id: TxnId,
        /// All its shards.
        destinations: Destinations,
        /// The receiver's share.
        part: Arc<Share>,
    },
    /// From the delegate: evaluate a part that writes nothing.
    Read(TxnId, Arc<Share>),
    /// From another destination: say how far this transaction has got, or refuse it.
    Chase(TxnId),
    /// An answer to `Chase`: the sender has no record of the transaction, and will never propose it.
    TooOld(TxnId),
    /// From a delegate: it will not ask about these transactions again.
    Release(Horizon),
    /// From another destination: which of these transactions has your majority seen end?
    AskEnded(Vec<TxnId>),
    /// The answer to `AskEnded`.
    Ended(Vec<TxnId>),
}

/// The facts from which a final stamp and an outcome follow.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Evidence {
    /// A leader's proposal.
    Proposal(Proposal),
    /// A leader's vote.
    Vote(Vote),
    /// A leader's summary of the acks that it has.
    Held(Held),
    /// The end of the matter, from anybody who knows it.
    Outcome(TxnId, Outcome),
}

impl Evidence {
    /// The ballot under which its sender leads, if it says.
    pub(crate) fn ballot(&self) -> Option<Ballot> {
        match self {
            Self::Proposal(Proposal { ballot, .. }) | Self::Vote(Vote { ballot, .. }) => Some(*ballot),
            Self::Held(Held { ballot, .. }) => Some(*ballot),
            Self::Outcome(..) => None,
        }
    }
}

/// One shard's bid for a transaction's place in the order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// The transaction.
    pub id: TxnId,
    /// All its shards.
    pub destinations: Destinations,
    /// The ballot of the leader that stands by the bid.
    pub ballot: Ballot,
    /// A prefix of that leader's log that contains the bid.
    pub index: Index,
    /// The bid, which names the shard.
    pub stamp: Stamp,
}

/// One shard's verdict on a transaction, supposing that `stamp` turns out final.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The transaction.
    pub id: TxnId,
    /// The voter's ballot.
    pub ballot: Ballot,
    /// The largest of the proposals that the voter held.
    pub stamp: Stamp,
    /// The verdict.
    pub verdict: Verdict,
}

/// What a majority of a shard has acked under one ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Held {
    /// The ballot.
    pub ballot: Ballot,
    /// A majority holds the log up to here.
    pub index: Index,
    /// A majority has saved a clock of at least this.
    pub clock: u64,
}

/// How a transaction ended. All who know it know the same.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    /// A destination abandoned it. It has no place in the order, and changes nothing.
    Refused,
    /// Every destination voted.
    Decided(Arc<Decision>),
}

/// A transaction's place in the order, and what its shards made of it there.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Decision {
    /// The final stamp.
    pub stamp: Stamp,
    /// One verdict for each destination, in their order.
    pub verdicts: SmallVec<[Verdict; 2]>,
}

/// The transactions that a delegate is done with: all before `next`, but for the few that it still awaits.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Horizon {
    /// The id that the delegate will use next.
    pub next: TxnId,
    /// The sequence numbers that it still awaits in the same incarnation, in ascending order.
    pub awaited: Vec<u64>,
}

impl Horizon {
    /// Whether the delegate is done with `id`, which must be one of its own.
    pub(crate) fn covers(&self, id: TxnId) -> bool {
        let awaited =
            id.incarnation == self.next.incarnation && self.awaited.binary_search(&id.sequence).is_ok();
        id < self.next && !awaited
    }

    /// Whether the delegate sent this after `other`. A later horizon covers all that an earlier one does.
    pub(crate) fn is_after(&self, other: &Self) -> bool {
        (self.next, other.awaited.len()) > (other.next, self.awaited.len())
    }
}

impl Message {
    /// A short name for the kind of message, for metrics.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Group(_, GroupMessage::Append(_)) => "append",
            Self::Group(_, GroupMessage::Poll { .. } | GroupMessage::Loyal { .. }) => "poll",
            Self::Group(..) => "group",
            Self::Ack(_) => "ack",
            Self::Evidence(Evidence::Proposal(_)) => "proposal",
            Self::Evidence(Evidence::Vote(_)) => "vote",
            Self::Evidence(Evidence::Held(_)) => "held",
            Self::Evidence(Evidence::Outcome(..)) => "outcome",
            Self::Request(Request::Part { .. }) => "part",
            Self::Request(Request::Read(..)) | Self::ReadReply(..) => "read",
            Self::Request(Request::Chase(_) | Request::TooOld(_)) => "chase",
            Self::Request(Request::Release(_) | Request::AskEnded(_) | Request::Ended(_))
            | Self::AskRelease => "forget",
            Self::WhoLeads | Self::Leading(_) | Self::NotLeader(_) => "directory",
            Self::Missing(_) | Self::Following(_) | Self::PassedOn(..) => "complaint",
        }
    }
}

impl From<GroupMessage> for Message {
    fn from(message: GroupMessage) -> Self {
        Self::Group(Generations::default(), message)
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
