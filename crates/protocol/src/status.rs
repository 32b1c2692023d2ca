//! What a replica tells an operator about itself.

use std::fmt;

use crate::{Ballot, DiskLoss, History, Index, LearnerState, LogRegression, NodeId, Origin, Role, TxnId};

/// A summary of a replica's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// What it does for its shard.
    pub role: Role,
    /// What it is waiting for. This is `Some` exactly when it is recovering.
    pub waiting: Option<Waiting>,
    /// The disk work that has long made no progress, if any.
    pub stall: Option<Stall>,
    /// Whether it has had no leader that hears it for far longer than a failover takes. It cannot tell whether it is cut off or its shard is down.
    pub is_cut_off: bool,
    /// Whether its disk has stalled in such a way that another node might answer its clients sooner.
    pub holds_up_clients: bool,
    /// The replica that it knows to lead its shard, or to which it has just given way.
    pub next_leader: Option<u8>,
    /// Whether a successor copies from it, or still needs its answers.
    pub has_successor: bool,
    /// Whether a successor is about to take its place, or has.
    pub is_draining: bool,
    /// The ballot that it has promised.
    pub ballot: Ballot,
    /// The history of the shard that its disk belongs to, if any.
    pub origin: Option<Origin>,
    /// The one that it had before an unsafe recovery, if its log has not changed since.
    pub former_origin: Option<Origin>,
    /// Whether its disk has caught up with its peers since it was last empty.
    pub complete: bool,
    /// See [`Settings::rollback_tolerance`](crate::Settings::rollback_tolerance).
    pub rollback_tolerance: u8,
    /// The later of its two clocks when it recovered, if too many of the disks may have been old copies to rule out a rollback of the shard. Otherwise 0.
    pub doubted_clock: u64,
    /// What it has found to be missing from the disk that it started with.
    pub disk_loss: Option<DiskLoss>,
    /// The shards that it has seen lose committed blocks in the last hour.
    pub regressions: Vec<LogRegression>,
    /// How often it has seen that since it started.
    pub regression_count: u64,
    /// The ballot of the last block in its log.
    pub log_ballot: Ballot,
    /// The end of its log.
    pub log_index: Index,
    /// The last block that it has dropped from its log.
    pub log_base_index: Index,
    /// The bytes of log that it keeps.
    pub log_bytes: u64,
    /// How much of the log it knows a majority to hold.
    pub commit_index: Index,
    /// The part of its log that this process or an earlier one has known to be committed.
    pub committed: History,
    /// How much of the log its store reflects.
    pub applied_index: Index,
    /// Transactions proposed in its log that have not ended.
    pub open_transactions: usize,
    /// Those that it [holds](crate::Event::Held) as leader.
    pub held: Vec<TxnId>,
    /// Ended transactions that it has not yet forgotten.
    pub remembered_transactions: usize,
    /// Requests that it works on as a delegate.
    pub requests: usize,
    /// The least round trip to other nodes that it has measured lately.
    pub round_trip_us: u64,
    /// The silence after which it would give up on a leader whose process does not answer.
    pub election_timeout_us: u64,
    /// How far its wall clock is ahead of its peers', if it has measured that lately.
    pub clock_skew_us: Option<i64>,
}

/// Disk work that has long made no progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// A save of the log. The replica is in no quorum meanwhile.
    Log,
    /// Reading, applying the log, or a checkpoint that is urgent. The replica acks until its log is too far ahead.
    Store,
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Log => "cannot save: its log has stalled; check whether its disk is full or hung",
            Self::Store => {
                "cannot read, apply or checkpoint: its store has stalled; check whether its disk is full, hung or damaged"
            }
        })
    }
}

/// What a recovering replica is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// These peers have not answered, and those that have are not enough for this reason.
    Peers(Vec<NodeId>, Shortfall),
    /// All have answered, but the disks of these replicas are lost. The others would be enough if an operator confirmed them.
    Confirmation(Vec<NodeId>),
    /// It is copying the log of a peer.
    Log(NodeId),
    /// It is copying a snapshot.
    Snapshot,
    /// It already acks, but its store is still replaying the log. As leader it would make the shard wait for that.
    Store,
    /// The disks of these replicas, which are most, are empty or known to be old, so commits may be lost. Only an operator can accept that.
    Operator(Vec<NodeId>),
    /// All of the shard's disks are empty. Either it is new, or they were all lost.
    Initialization,
    /// Its disk belongs to another history of the shard than the disks of these peers.
    Foreign(Vec<NodeId>),
    /// The shard has two histories of one origin. These peers have the one, and this replica or another peer has the other.
    Diverged(Vec<NodeId>),
    /// It is a learner, and waits to be promoted.
    Learner(LearnerState),
}

/// Why the peers that have answered a recovering replica are not enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// They are no majority, or the others may yet answer in a moment.
    Answers,
    /// They would be, if an operator confirmed that none of their disks was restored from a copy.
    Confirmation,
    /// Too many of their disks are empty, damaged, foreign or known to be old.
    Disks,
}

/// What an operator states with `skein confirm-not-restored`.
const STATEMENT: &str = "no running node is on a copy of its disk, and no copy of its disk has run";

impl Waiting {
    /// The replicas that it would go on without if an operator confirmed the disks of the others. Empty in any other wait.
    pub fn confirmable(&self) -> &[NodeId] {
        match self {
            Self::Peers(replicas, Shortfall::Confirmation) | Self::Confirmation(replicas) => replicas,
            _ => &[],
        }
    }

    /// This in words for an operator, who knows the nodes by `name`.
    pub fn explain(&self, name: impl Fn(NodeId) -> String) -> String {
        let names = |peers: &[NodeId]| peers.iter().map(|&peer| name(peer)).collect::<Vec<_>>().join(" and ");
        match self {
            Self::Peers(peers, _) if peers.is_empty() => "settling with its peers".into(),
            Self::Peers(peers, Shortfall::Answers) => format!("waiting for {} to answer", names(peers)),
            Self::Peers(peers, Shortfall::Confirmation) => format!(
                "waiting for {} to answer, which may have commits that the others lack if one of their disks was restored \
                 from a copy; bring it back if you can, or if {STATEMENT}, run `skein confirm-not-restored {}`; otherwise \
                 see `skein unsafe-recover`",
                names(peers),
                peers[0].shard
            ),
            Self::Peers(peers, Shortfall::Disks) => format!(
                "waiting for {} to answer, which may have commits that were lost with another disk; if it is gone for \
                 good, see `skein unsafe-recover`",
                names(peers)
            ),
            Self::Confirmation(lost) => format!(
                "waiting for {} to get its data back, which may have had commits that the others lack if one of their disks \
                 was restored from a copy; put it back if you can (is a volume not mounted?), or if {STATEMENT}, run \
                 `skein confirm-not-restored {}`",
                names(lost),
                lost[0].shard
            ),
            Self::Log(peer) => format!("copying the log of {}", name(*peer)),
            Self::Learner(state) => match state {
                LearnerState::NoAnswer => "learner; no answer from the server that it is to replace",
                LearnerState::BadDisk => "learner; its disk is full or hangs, so it is not promoted",
                LearnerState::Copying => "learner; copying from the server that it is to replace",
                LearnerState::CaughtUp => "learner; caught up, and waiting for `skein replace` to promote it",
                LearnerState::Promoted => {
                    "learner; promoted, and waiting for the old server to drain its clients"
                }
            }
            .into(),
            Self::Snapshot => "copying a snapshot".into(),
            Self::Store => "replaying its log".into(),
            Self::Operator(bad) => format!(
                "most of this shard's disks were lost or rolled back ({}), and commits may be with them; put one back, or see \
                 `skein unsafe-recover`",
                names(bad)
            ),
            Self::Initialization => {
                "all of this shard's data folders are empty; stop its nodes and put them back (is a volume not \
                mounted?); a new cluster starts only on the folders whose ids `skein init` was given"
                    .into()
            }
            Self::Diverged(peers) => format!(
                "this shard's folders hold two histories, as after going back to copies: the commits of {} contradict those of \
                 this node or another, and neither will overwrite the other; find out which history you want, and move the \
                 folders of the other aside",
                names(peers)
            ),
            Self::Foreign(peers) => format!(
                "its data comes from another initialization or unsafe recovery of this shard than that of {}, and \
                 neither will overwrite the other; move the folder that you do not want aside",
                names(peers)
            ),
        }
    }
}
