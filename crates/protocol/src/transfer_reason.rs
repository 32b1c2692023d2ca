//! Why a leader gives up its leadership of its own accord. `group/leadership` decides when.

use crate::Mark;

/// The reason for a leadership transfer, as the log and the metrics name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferReason {
    /// The node is being stopped or replaced.
    Leaving,
    /// A save of its log is overdue.
    HungLog,
    /// Its store makes no progress.
    StuckStore,
    /// Its process keeps stalling, while a follower's does not.
    ProcessStalls,
    /// Its wall clock disagrees with its followers'.
    ClockSkew,
    /// A follower's machine is much faster.
    SlowMachine,
    /// The preferred leader is well again.
    PreferredLeader,
    /// Another shard reaches a follower, but not the leader.
    Unreachable,
    /// Its data contradicts a verdict.
    Contradicted,
}

impl TransferReason {
    /// Every reason, in order, with the mark that counts it.
    pub const MARKS: [(Self, Mark); 9] = [
        (Self::Leaving, Mark::LeaderLeft),
        (Self::HungLog, Mark::LeaderLogHung),
        (Self::StuckStore, Mark::LeaderStoreStuck),
        (Self::ProcessStalls, Mark::LeaderKeptStalling),
        (Self::ClockSkew, Mark::LeaderClockSkewed),
        (Self::SlowMachine, Mark::Starved),
        (Self::PreferredLeader, Mark::ReturnedLead),
        (Self::Unreachable, Mark::GaveWayToComplaint),
        (Self::Contradicted, Mark::LeaderContradicted),
    ];
}
