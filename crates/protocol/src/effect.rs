//! What a replica asks of its host.

use std::ops::RangeInclusive;
use std::sync::Arc;

use skein_data::{
    Answer, Control, Due, Export, Key, Publication, ShardId, ShardTime, Timestamp, Transaction, WaiterId,
    Walk,
};

use crate::{
    Ballot, Block, Checkpoint, Delivery, Destinations, DiskLoss, Fetch, History, Index, LogRegression,
    Message, MoveError, MoveReport, NodeId, Origin, Outcome, Position, Refusal, Save, Stretch, TxnId,
};

/// The host's name for a client's request.
pub type Ticket = u64;

/// One thing for the host to do. `Apply`, `Checkpoint` and the installing of a snapshot must happen in the
/// order asked; everything else may take its time.
#[derive(Clone, Debug)]
pub enum Effect {
    /// Send a message to another node. One to the replica's own id is for its predecessor or its successor.
    Send(NodeId, Message),
    /// Ask a peer's process whether it runs, in a way that does not need its event loop. If it answers, however late, give it an
    /// [`Input::Alive`](crate::Input::Alive).
    CheckAlive {
        /// The peer.
        peer: NodeId,
        /// Ties the answer to this question.
        asked_us: u64,
    },
    /// Answer a [witnessed](crate::Prepared::mark_witnessed) read, in place of a [`Effect::Reply`]. Its client must have witnesses of this term.
    ReplyUnconfirmed(Ticket, Answer, crate::Term),
    /// Make this durable, then give it an [`Input::Saved`](crate::Input::Saved).
    Save(Box<Save>),
    /// Set the seal with which the next process may [keep this epoch](crate::Settings::sealed_epoch), or erase it. That must be
    /// done before any later effect.
    Seal(Option<crate::Epoch>),
    /// Keep the seal of this peer in the machine's memory, for [the next process](crate::Settings::kept_seals), or forget it. That too must
    /// be done before any later effect.
    KeepSeal(u8, skein_format::KeptSeal),
    /// The same for [the claim](crate::Settings::seal_claim) to its own.
    ClaimSeal(Option<skein_format::SealClaim>),
    /// Apply these to the store in order, then call [`handle_applied`](crate::Replica::handle_applied).
    Apply {
        /// The log up to here is then applied.
        index: Index,
        /// The transactions delivered since the last `Apply`.
        deliveries: Vec<Delivery>,
        /// Present while the shard records its changes. If it is not, the host may delete what it has recorded.
        stretch: Option<Box<Stretch>>,
    },
    /// Save the store as it now is, atomically with this, then call
    /// [`handle_checkpointed`](crate::Replica::handle_checkpointed).
    Checkpoint(Checkpoint),
    /// Copy a peer's last checkpoint and data, and install them if that [is wanted](Checkpoint::is_wanted). Whether
    /// or not that succeeds, call [`handle_snapshot`](crate::Replica::handle_snapshot).
    FetchSnapshot {
        /// The peer.
        from: NodeId,
        /// The copy is of use only if the peer's disk still has this origin.
        origin: Option<Origin>,
        /// The last block that this replica knows to be committed.
        beyond: Position,
        /// The committed part of the log that it is to go on with.
        goal: History,
        /// The end of its log, which does not change until the host is done.
        tail: Position,
        /// Whether its disk is [complete](crate::HardState::complete). If not, no quorum counts on what it holds.
        is_complete: bool,
    },
    /// Work on the **spool**, which holds blocks that have left the log. The host may lose any of them at any time.
    Spool(SpoolJob),
    /// Read the store's expiry index, then call [`handle_due`](crate::Replica::handle_due).
    FindDue {
        /// The last entry of the search that this one continues. It may leave out a few with the same deadline.
        after: Option<Due>,
        /// Only deadlines that have passed at this time are of interest.
        time: ShardTime,
        /// The most entries to return.
        most: usize,
    },
    /// Read records that the store has [missed](skein_data::View::misses), then call [`handle_fetched`](crate::Replica::handle_fetched).
    Fetch(Box<Fetch>),
    /// Scan one chunk of the store's keys, then call [`handle_walked`](crate::Replica::handle_walked). A host that
    /// has too many chunks in progress may drop the request.
    Walk(ScanChunk),
    /// Take a snapshot of the store's keys when applying any of these transactions, and drop the snapshots of all others.
    KeepKeySnapshots(Vec<TxnId>),
    /// Read rows of the last durable checkpoint, then call [`handle_exported`](crate::Replica::handle_exported) with this number.
    /// A host that is too busy may drop the request.
    Export(u64, Export),
    /// Answer a client.
    Reply(Ticket, Result<Answer, Refusal>),
    /// Something to log or to check.
    Report(Event),
}

/// What an [`Effect::Spool`] asks for.
#[derive(Clone, Debug)]
pub enum SpoolJob {
    /// Add these blocks.
    Append {
        /// The block before them. The spool has no later one.
        after: Index,
        /// About as many as fit in a message.
        blocks: Vec<Block>,
    },
    /// Answer with [`Command::Unspooled`](crate::Command::Unspooled).
    Read(SpoolRead),
    /// Drop all its blocks.
    Close,
}

/// A peer's fetch of blocks that are in the spool.
#[derive(Clone, Copy, Debug)]
pub struct SpoolRead {
    /// The block before them.
    pub after: Position,
    pub(crate) peer: NodeId,
    pub(crate) nonce: Option<u64>,
}

/// One bounded chunk of a walk, on this replica's store.
#[derive(Clone, Debug)]
pub struct ScanChunk {
    /// The request to answer.
    pub id: TxnId,
    /// Where to begin, and what to find.
    pub walk: Walk,
    /// The cursor at which this range of the shard's keys ends.
    pub end: u64,
    /// The range's epoch.
    pub epoch: Timestamp,
    /// The shard's further ranges on the walk's way. They are [read ahead](Self::read), so that a walk needs no round trip for each.
    pub ahead: Vec<skein_data::SlotRange>,
    /// No further range is begun once so many keys have been found.
    pub enough_keys: u64,
    /// Keys whose deadlines have passed at this time are reported as due.
    pub time: ShardTime,
    /// The snapshot to read instead of the store, and a time. Keys whose deadlines are not after that are left out.
    pub snapshot: Option<(TxnId, u64)>,
}

/// Something that the host may log or check. Events that name a transaction are reported only with
/// [`Settings::trace`](crate::Settings).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The replica has caught up after its start, and takes part.
    Recovered,
    /// A later process has started as this replica, so its peers ignore this one for good. The host should stop.
    Superseded,
    /// Its shard serves without this block, which it knows to be committed. The host should keep the data for the operator,
    /// and start the replica again with an empty disk.
    Diverged(Index),
    /// It has found that its disk lacks blocks which it had acked.
    DiskLoss(DiskLoss),
    /// It has found that its replica has filled another disk since it last ran on this one, which now counts as lost.
    OtherDiskFilled,
    /// It has found that a shard has lost committed blocks.
    LogRegression(LogRegression),
    /// The learner is taking its predecessor's place. The host should tell the other nodes where this replica now is.
    Promoted,
    /// It has handed its place over. The host should stop once [`Status::has_successor`](crate::Status) is false.
    Retired,
    /// It has won an election.
    Elected(Ballot),
    /// It has asked this follower to take over its leadership.
    Transferred(NodeId, crate::TransferReason),
    /// It has stopped leading under this ballot.
    SteppedDown(Ballot),
    /// Its shard has committed to leaving out its part of a transaction of these shards, because of an unsafe recovery. This is always reported.
    Skipped(TxnId, Destinations),
    /// As leader, it does not deliver its part of a transaction of these shards, because its data contradicts the verdict. These keys stay
    /// locked. This is always reported.
    Held(TxnId, Destinations, Vec<Key>),
    /// As delegate, it has sent out a request under this id.
    Multicast(TxnId, Ticket),
    /// As delegate, it has given up on this request's steps. Its further attempts only save an error, at this key's shard.
    Failing(Ticket, Key),
    /// As delegate, it has sent out this expiry of keys, which no client has asked for.
    Expiring(TxnId, Transaction),
    /// As delegate, it has sent out a step of a move.
    Controlling(TxnId, Box<Control>),
    /// Its [order](crate::Replica::move_slots) has ended. This is always reported.
    Moved(Result<MoveReport, MoveError>),
    /// This request gets no reply, for its outcome has gone with a removed shard. Its client must be disconnected. This is always reported.
    Unanswerable(Ticket),
    /// The mark or [other control](crate::Replica::run_for_tool) with this number has committed at this counter, or has failed. This is always reported.
    Marked(u64, Option<u64>),
    /// A round trip to this node takes so many microseconds, which no write without a token has. This is always reported.
    TooFar(NodeId, u64),
    /// These [waiters](crate::Command::Wait) should try again.
    Woken(Vec<WaiterId>),
    /// This is for its [subscribers](crate::Replica::listen).
    Heard(Heard),
    /// It has learned a final timestamp.
    Final(TxnId, Timestamp),
    /// It has learned an outcome.
    Learned(TxnId, Outcome),
    /// As leader, it has run a single-shard transaction before replicating it. That counts only once a majority holds
    /// the entry.
    RanAhead(TxnId, Timestamp),
    /// As leader, it has made an [`Offer`](crate::Offer) at this time of its shard.
    Offered(TxnId, u64),
    /// As leader, it has amended a script with steps on these further keys.
    TookKeys(TxnId, Vec<Key>),
    /// As leader, it has delivered a transaction.
    Delivered(TxnId, Timestamp),
}

/// What a node's subscribers must be told, in this order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Heard {
    /// These have been published. They may be on any channel.
    Messages(Arc<[Publication]>),
    /// Messages on the channels of these slots may be lost.
    Missed(RangeInclusive<u16>),
    /// Keyspace events may be lost, because a leader has not recorded them.
    MissedKeyEvents,
    /// The shard of these slots has left a check unanswered. This is repeated until it answers.
    Silence(RangeInclusive<u16>),
    /// The shards of these slots, which are in order, have been silent for so long that they count as down.
    Outage(Vec<RangeInclusive<u16>>),
    /// Whatever is published from now on, in the slots that this client has [asked for](crate::Replica::listen), will be heard.
    Joined(u64),
    /// That cannot be promised to this client, because this shard does not answer.
    Refused(u64, ShardId),
    /// The leaders have the [counts](crate::Replica::count_subscribers) that this client has waited for, or have fallen silent.
    Counted {
        /// The client.
        client: u64,
        /// Otherwise a leader has had to leave out some of this node's subscriptions.
        has_room: bool,
    },
}
