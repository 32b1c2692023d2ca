//! What the replicas of one shard say to each other.

use serde::{Deserialize, Serialize};

use crate::ids::Epoch;
use crate::{Ballot, Block, BootId, Complaint, HardState, History, Index, NodeId, Position};

/// Replication, election and recovery.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupMessage {
    /// From the leader: new blocks, or a heartbeat.
    Append(Box<Append>),
    /// Asks for the blocks after the first of these positions that the receiver's log holds.
    Fetch {
        /// The end of the sender's log, and a position that it expects the receiver to share.
        after: [Position; 2],
        /// The sender takes no log that lacks one of these, for they are committed.
        required: Vec<Position>,
        /// Set by a replica that recovers or has no leader, which may ask any peer and is answered with `Blocks`.
        nonce: Option<u64>,
    },
    /// From a learner to its predecessor, which answers as it would a recovering replica's `Fetch`.
    FetchAsLearner {
        /// The end of the learner's log.
        after: Position,
        /// The learner has been promoted, so the predecessor should transfer leadership and drain its clients.
        drain: bool,
    },
    /// The answer to a `Fetch` with a nonce.
    Blocks {
        /// The nonce of the `Fetch`.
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
    /// The answer to a `Fetch` from a replica whose log is more recent than a required block, and does not have it.
    Lacks {
        /// The nonce of the `Fetch`.
        nonce: Option<u64>,
        /// That block.
        lacked: Position,
        /// The last block that the sender knows to be committed.
        committed: Position,
    },
    /// The blocks asked for are gone.
    TooFarBehind {
        /// Where the log begins. A replica whose own log does not hold this needs a snapshot that reaches this far.
        base: Position,
        /// The sender's log as far as it knows it to be committed. The snapshot must not contradict that.
        committed: History,
    },
    /// The sender is about to ask for a snapshot, which must reach this index.
    NeedCheckpoint(Index),
    /// Asks whether the receiver would vote for the sender. It changes no state, so a replica that was cut off cannot
    /// depose a leader. From the receiver's leader, it also says that this has stepped down.
    PreVote {
        /// The end of the sender's log.
        tail: Position,
    },
    /// The positive answer to `PreVote`.
    PreVoteGranted {
        /// What the sender has promised.
        promised: Ballot,
    },
    /// A candidate asks for a promise.
    Prepare {
        /// Its ballot.
        ballot: Ballot,
        /// The end of its log.
        tail: Position,
        /// Numbers this request, so that an answer can be matched with it.
        call: u64,
    },
    /// The answer to `Prepare`.
    Promise(Promise),
    /// The leader asks whether it still leads, before it answers reads.
    ReadIndex {
        /// Its ballot.
        ballot: Ballot,
        /// The number of this round.
        number: u64,
    },
    /// The answer to `ReadIndex`: the sender has promised no higher ballot.
    ReadIndexAck {
        /// Copied from the request.
        ballot: Ballot,
        /// Copied from the request.
        number: u64,
    },
    /// From a follower of an idle leader to all its peers: the leader should send a heartbeat now, and the followers
    /// should expect it.
    WakeUp,
    /// The receiver's ballot is out of date: the sender has promised this higher one.
    Stale(Ballot),
    /// The answer to a message from a process whose epoch is not its replica's highest. The header has that one.
    Superseded,
    /// The leader of this ballot transfers its leadership: the receiver should campaign at once.
    TimeoutNow(Ballot),
    /// A recovering replica asks the receiver to promise at least `fence`, and then to report its state.
    Recover(Recover),
    /// The answer to `Recover`.
    RecoverReply {
        /// The nonce of the `Recover`.
        nonce: u64,
        /// The sender's state.
        state: Box<PeerState>,
        /// The sender's log as far as it knows it to be committed.
        history: History,
    },
    /// The sender's acks or promises wait for a slow disk.
    Saving {
        /// What the sender has promised, which may not be saved yet.
        ballot: Ballot,
        /// How long its save has taken so far, or its last one if that was slower.
        wait_us: u64,
    },
    /// One step of a search for replicas that the owner of this ballot cannot reach itself.
    Search(Ballot, Search),
}

/// How a leader or candidate learns whom its followers reach, in the order of the steps. See `group/slow_disks.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Search {
    /// To a follower, which should call the other peers.
    Ask,
    /// From that follower to each of them.
    Call,
    /// The answer, which does not wait for the disk.
    Answer,
    /// From the follower: this replica has answered.
    Found(u8),
}

impl GroupMessage {
    /// The sender's committed log, if this is a question or an answer of a recovery.
    pub fn recovery_history(&self) -> Option<&History> {
        match self {
            Self::Recover(Recover { committed: history, .. }) | Self::RecoverReply { history, .. } => {
                Some(history)
            }
            _ => None,
        }
    }
}

/// A promise to take part in no lower ballot. This is Paxos's phase 1b, or a vote in Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    /// The candidate's ballot.
    pub ballot: Ballot,
    /// The sender's clock.
    pub clock: u64,
    /// The end of the sender's log.
    pub tail: Position,
    /// The `call` of the `Prepare`.
    pub call: u64,
    /// The sender's process.
    pub boot_id: BootId,
}

/// What a recovering replica asks its peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Recover {
    /// Ties the answer to this question.
    pub nonce: u64,
    /// `None` in the first round, which asks for no promise.
    pub fence: Option<Ballot>,
    /// The sender's disk is not complete, so it is about to [fill](HardState::filled) it. This is its epoch.
    pub filler: Option<Epoch>,
    /// The sender's log as far as it knows it to be committed.
    pub committed: History,
}

/// What a replica tells a peer that is recovering, once all of it is on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PeerState {
    /// Its hard state. The epochs are those that it had saved when it was asked, or none if its disk could pass for another.
    #[serde(
        serialize_with = "HardState::serialize_whole",
        deserialize_with = "HardState::deserialize_whole"
    )]
    pub hard: HardState,
    /// The end of its log.
    pub tail: Position,
    /// The last block that it knows to be committed.
    pub committed: Position,
    /// It is recovering, and has found that a peer's committed log contradicts its own.
    pub is_contradicted: bool,
    /// Its process.
    pub boot_id: BootId,
    /// How far its disk can be relied on, if that is complete.
    pub trust: Trust,
    /// The epoch that the asker's own displaced, if the sender has been running since before that.
    pub displaced_epoch: Option<Epoch>,
}

/// How sure it is that a complete disk has forgotten nothing, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Trust {
    /// A peer has shown that it is an old copy.
    RolledBack,
    /// Its replica has restarted, so it could be an old copy.
    Unverified,
    /// An operator has stated that it is not, and that no copy of it has run.
    Confirmed,
    /// A seal in its machine's memory shows that it has the last save of a process that had recovered, whose epoch goes on.
    Resumed,
    /// Its replica has recovered, so it lacks nothing that counts, whatever it started with.
    Recovered,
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
    /// The commit index.
    pub commit: Index,
    /// The next heartbeat may come as late as `idle_heartbeat_us` after this one.
    pub is_idle: bool,
    /// How much of the log every replica holds.
    pub everyone_holds: Index,
    /// Whether the leader has lately had an answer from the receiver.
    pub is_heard: bool,
    /// The leader has long waited for the disks of its majority, so it should be sent no more writes.
    pub is_muted: bool,
    /// The leader's own save is overdue, so it looks for a follower with a quicker disk.
    pub log_hangs: bool,
    /// How many leaders in a row have lately been replaced while they were busy. This one gets longer for each.
    pub busy_leaders: u8,
    /// The follower raises its clock to this.
    pub clock: u64,
    /// The number of the replication round, which the ack repeats.
    pub round: u64,
    /// The nodes of other shards that are to get the ack too.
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
    /// How fit it is to become leader.
    pub fitness: Fitness,
    /// How long its saves take, by which its leader judges whether it would lead better.
    pub save_us: u32,
    /// How much longer they took when it last led, if that may have been an accident.
    pub surcharge_us: u32,
    /// Its setting, because a steady leader gets no [`GroupHeader`](crate::GroupHeader) from its followers.
    pub keep_tokens_ms: u64,
}

/// News for the sender's own shard, which counts whatever the sender's epoch or origin.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Health {
    /// From a follower to its leader: a complaint, the end of the follower's log, and the node whose complaint has put
    /// the follower in cooldown, if any.
    PassedOn(Complaint, Position, Option<NodeId>),
    /// The sender's disk is full.
    DiskFull,
    /// The sender's disk is small, and so the margin of its reserve has only this many bytes.
    SmallMargin(u64),
    /// From a leader to the follower that may soon succeed it: the ballots of the other shards' leaders that it works with.
    StandBy(Vec<(skein_data::ShardId, Ballot)>),
    /// About a seal that outlasts a reboot.
    Custody(Custody),
    /// The sender's disk is full, but most of its reserve is left.
    HasSlack,
    /// Whether the sender's full disk has little more left than it takes to give space back.
    Depleted(bool),
    /// Tries the link between two followers, for their leader. It needs [level 4](skein_data::Level::DATABASES).
    Tour {
        /// The replicas that it has yet to reach, the last first.
        rest: Vec<u8>,
        /// The follower that may become the leader, and the other.
        link: [u8; 2],
    },
}

/// How a replica leaves its seal with a peer and gets it back, in the order of the steps. See `group/deposits.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Custody {
    /// The sender is about to stop.
    Ask,
    /// The sender would keep the seal, under this ticket.
    Offer(u64),
    /// The sender has made its last save, and has erased its own seal.
    Hand(crate::Deposit),
    /// The sender keeps the deposit of this name.
    Taken(u64),
    /// This process has started on a disk that names this deposit.
    Claim(crate::Deposit, BootId),
    /// The seal is now this process's.
    Returned(BootId),
    /// The sender has none for this process.
    Denied(BootId),
}

/// How good a leader a follower would make. See `group/condition.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fitness {
    /// Its log or its store makes no progress, or it is about to stop.
    #[default]
    Unfit,
    /// Its store makes progress, but has much to catch up on before it could serve.
    Behind,
    /// It can replace a leader that cannot go on, but is no better than one that can.
    Able,
    /// Its process has not been held up lately, its store keeps up, and its disk has room.
    Ready,
}
