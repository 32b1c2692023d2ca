//! Counts the branches, faults and outcomes that runs have reached, so that a sweep can report what it never tested.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::AddAssign;

use skein_data::{Answer, Rejection};
use skein_env::sim::Tally;
use skein_protocol::{Mark, Refusal};

use crate::enum_with_all::enum_with_all;
use crate::fault::{DiskFault, Fault, FollowUp, PersistentFault};

enum_with_all! {
    /// Something that happened to a request, a message or a disk.
    pub(crate) enum Observation {
        Committed,
        Conflict,
        Declined,
        Failed,
        TooExpensive,
        ScriptStale,
        ScriptFailed,
        AnsweredFromSnapshot,
        BatchAnswered,
        TokenMisused,
        TokenExpired,
        SentInFuture,
        RefusedRecovering,
        RefusedOverloaded,
        RefusedUnreachable,
        RefusedBlocked,
        RefusedDiskFull,
        AnswerLost,
        MessageLost,
        MessageRepeated,
        MessageGivenBack,
        SaveLost,
        CheckpointLost,
        SnapshotFailed,
        LogTrimmed,
        TokenDropped,
        PageDropped,
    }
}

enum_with_all! {
    /// How a node dealt with a fault of its real log or store.
    pub(crate) enum StorageOutcome {
        ReserveReleased,
        SnapshotInstalled,
        TableRepaired,
        /// A replica that is stuck has replayed its backlog in memory, for a peer's patch.
        BacklogReplayed,
        /// A shard with overlapping holes on all its replicas had to heal by itself, and has.
        OverlappingHolesHealed,
        StoreReplaced,
        StoreDiscarded,
        Quarantined,
        StoppedByItself,
        FailedToStart,
        ReplacedByOperator,
        /// A shard has answered every request while a minority of its disks stayed bad.
        ServedThroughout,
    }
}

/// A reason for which the promises allow a shard to be unavailable. A sweep need not reach these.
#[derive(Clone, Copy, Debug)]
pub(crate) enum AllowedWait {
    /// A replica has restarted beside one that is silent or has lost its disk. A true statement ends this.
    Confirmation,
    /// One replica is dead, and another has a disk that it cannot mend without it. The dead one's return ends this.
    DeadPeer,
}

/// What the simulated file systems must count in a sweep of storage runs.
const FILE_SYSTEM_FAULTS: [&str; 11] = [
    "power cut",
    "kill",
    "torn write",
    "failed sync",
    "full disk",
    "hung call",
    "lost write",
    "misdirected write",
    "flipped bit",
    "bad sector",
    "read error",
];
const FAULTS: &str = "Faults";
const FILE_SYSTEMS: &str = "Faults in the file systems";

/// A list of things that only a storage run counts.
pub(crate) trait Counted: fmt::Debug + Copy {
    const TITLE: &str;
}

impl Counted for DiskFault {
    const TITLE: &str = "Faults of disks";
}

impl Counted for PersistentFault {
    const TITLE: &str = "Persistent disk faults";
}

impl Counted for FollowUp {
    const TITLE: &str = "Follow-up actions";
}

impl Counted for StorageOutcome {
    const TITLE: &str = "What came of them";
}

impl Counted for AllowedWait {
    const TITLE: &str = "Waits that the promises allow";
}

impl Observation {
    pub fn of(reply: &Result<Answer, Refusal>) -> Self {
        match reply {
            Ok(Answer::Committed(_)) => Self::Committed,
            Ok(Answer::Rejected(Rejection::Conflict)) => Self::Conflict,
            Ok(Answer::Rejected(Rejection::Declined { .. })) => Self::Declined,
            Ok(Answer::Rejected(Rejection::Failed {
                error: skein_data::StepError::TooExpensive, ..
            })) => Self::TooExpensive,
            Ok(Answer::Rejected(Rejection::Failed { .. })) => Self::Failed,
            Ok(Answer::ScriptFailed(_)) => Self::ScriptFailed,
            Ok(Answer::Stale(_)) => Self::ScriptStale,
            Ok(Answer::WithLayout(saved)) => Self::of(&Ok(saved.1.clone())),
            Ok(Answer::Batch(_) | Answer::Partial(_)) => Self::BatchAnswered,
            Ok(Answer::TokenMisused) => Self::TokenMisused,
            Ok(Answer::TokenExpired) => Self::TokenExpired,
            Ok(Answer::SentInFuture) => Self::SentInFuture,
            Ok(Answer::Postponed(retry_reason)) => {
                panic!("a client is told of a retry_reason: {retry_reason:?}")
            }

            Err(Refusal::Recovering) => Self::RefusedRecovering,
            Err(Refusal::Overloaded) => Self::RefusedOverloaded,
            Err(Refusal::Unreachable(_)) => Self::RefusedUnreachable,
            Err(Refusal::DiskFull(_) | Refusal::DiskTooSmall(_)) => Self::RefusedDiskFull,
            Err(
                Refusal::Blocked
                | Refusal::NoSnapshot
                | Refusal::Outdated
                | Refusal::Malformed
                | Refusal::Late
                | Refusal::Damaged(_)
                | Refusal::OutcomeLost,
            ) => Self::RefusedBlocked,
        }
    }
}

/// How often each rare branch of the protocol, each fault and each kind of answer came up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    pub(crate) marks: [u64; Mark::ALL.len()],
    pub(crate) faults: [u64; Fault::ALL.len()],
    pub(crate) observations: [u64; Observation::ALL.len()],
    /// By title and name. Empty but in a storage run.
    storage: BTreeMap<&'static str, BTreeMap<String, u64>>,
    /// The pairs that mixed runs must cross, each with how often they did. Empty in any other.
    pub(crate) pairs: BTreeMap<(&'static str, &'static str), u64>,
}

impl Default for Coverage {
    fn default() -> Self {
        Self {
            marks: [0; _],
            faults: [0; _],
            observations: [0; _],
            storage: BTreeMap::new(),
            pairs: BTreeMap::new(),
        }
    }
}

impl Coverage {
    /// How often a branch of the protocol was taken.
    pub fn times(&self, mark: Mark) -> u64 {
        self.marks[mark as usize]
    }

    pub(crate) fn observe(&mut self, observation: Observation) {
        self.observations[observation as usize] += 1;
    }

    /// An empty coverage that also lists what a storage run must reach.
    pub(crate) fn with_storage() -> Self {
        let mut coverage = Self::default();
        DiskFault::ALL.iter().for_each(|&fault| coverage.count(fault, 0));
        PersistentFault::ALL.iter().for_each(|&fault| coverage.count(fault, 0));
        FollowUp::ALL.iter().for_each(|&follow_up| coverage.count(follow_up, 0));
        StorageOutcome::ALL.iter().for_each(|&outcome| coverage.count(outcome, 0));
        coverage.add_tally(FILE_SYSTEM_FAULTS.map(|name| (name, 0)).into());
        coverage
    }

    pub(crate) fn count<T: Counted>(&mut self, what: T, times: u64) {
        self.add(T::TITLE, format!("{what:?}"), times);
    }

    pub(crate) fn add_tally(&mut self, tally: Tally) {
        tally.into_iter().for_each(|(name, times)| self.add(FILE_SYSTEMS, name.into(), times));
    }

    fn add(&mut self, title: &'static str, name: String, times: u64) {
        *self.storage.entry(title).or_default().entry(name).or_default() += times;
    }

    fn groups(&self) -> impl Iterator<Item = (&'static str, Vec<(String, u64)>)> {
        fn named(names: &[impl fmt::Debug], counts: &[u64]) -> Vec<(String, u64)> {
            names.iter().map(|name| format!("{name:?}")).zip(counts.iter().copied()).collect()
        }
        let storage = self.storage.iter().map(|(&title, counts)| (title, Vec::from_iter(counts.clone())));
        [
            ("Branches of the protocol", named(Mark::ALL, &self.marks)),
            (FAULTS, named(Fault::ALL, &self.faults)),
            ("Answers and mishaps", named(Observation::ALL, &self.observations)),
        ]
        .into_iter()
        .chain(storage)
    }

    /// The names of all that never came up. Storage runs answer only for the faults, and for what they alone count. Mixed runs
    /// answer only for their pairs.
    pub fn unreached(&self) -> Vec<String> {
        if !self.pairs.is_empty() {
            let unreached = self.pairs.iter().filter(|(_, times)| **times == 0);
            return unreached.map(|((what, how), _)| format!("{what} {how}")).collect();
        }
        let is_owed = |title| self.storage.is_empty() || title == FAULTS || self.storage.contains_key(title);
        let all = self.groups().filter(|&(title, _)| is_owed(title)).flat_map(|(_, counts)| counts);
        // A run that gets there has broken an invariant.
        let forbidden = format!("{:?}", Mark::LeaderContradicted);
        all.filter(|(name, count)| *count == 0 && *name != forbidden).map(|(name, _)| name).collect()
    }
}

impl AddAssign<&Self> for Coverage {
    fn add_assign(&mut self, other: &Self) {
        let own = self.marks.iter_mut().chain(&mut self.faults).chain(&mut self.observations);
        own.zip(other.marks.iter().chain(&other.faults).chain(&other.observations))
            .for_each(|(sum, n)| *sum += n);
        other.pairs.iter().for_each(|(&pair, times)| *self.pairs.entry(pair).or_default() += times);
        for (title, counts) in &other.storage {
            counts.iter().for_each(|(name, &times)| self.add(title, name.clone(), times));
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (title, counts) in self.groups() {
            writeln!(f, "{title}")?;
            for row in counts.chunks(3) {
                let cells: String =
                    row.iter().map(|(name, count)| format!("{count:>12} {name:<21}")).collect();
                writeln!(f, "{}", cells.trim_end())?;
            }
        }
        let mut rarest = Vec::from_iter(&self.pairs);
        rarest.sort_by_key(|(_, times)| **times);
        if !rarest.is_empty() {
            writeln!(f, "The rarest of {} pairs, with how often they came up", rarest.len())?;
        }
        rarest.iter().take(400).try_for_each(|((what, how), times)| writeln!(f, "{times:>12} {what} {how}"))
    }
}
