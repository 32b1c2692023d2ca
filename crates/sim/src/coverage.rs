//! What runs have reached. A test that never gets to a branch says nothing about it.

use std::fmt;
use std::ops::AddAssign;

use skein_data::{Answer, Rejection};
use skein_protocol::{Mark, Refusal};

use crate::fault::Fault;
use crate::listed::listed;

listed! {
    /// Something that befell a request, a message or a disk.
    pub(crate) enum Sight {
        Committed,
        Conflict,
        Declined,
        Failed,
        TooExpensive,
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

impl Sight {
    pub fn of(reply: &Result<Answer, Refusal>) -> Self {
        match reply {
            Ok(Answer::Committed(_)) => Self::Committed,
            Ok(Answer::Rejected(Rejection::Conflict)) => Self::Conflict,
            Ok(Answer::Rejected(Rejection::Declined { .. })) => Self::Declined,
            Ok(Answer::Rejected(Rejection::Failed { fault: skein_data::Fault::TooExpensive, .. })) => {
                Self::TooExpensive
            }
            Ok(Answer::Rejected(Rejection::Failed { .. }) | Answer::ScriptFailed(_)) => Self::Failed,
            Ok(Answer::Stale(_)) => Self::Conflict,
            Ok(Answer::TokenMisused) => Self::TokenMisused,
            Ok(Answer::TokenExpired) => Self::TokenExpired,
            Ok(Answer::SentInFuture) => Self::SentInFuture,
            Ok(Answer::Postponed(hitch)) => panic!("a client is told of a hitch: {hitch:?}"),
            Err(Refusal::Recovering) => Self::RefusedRecovering,
            Err(Refusal::Overloaded) => Self::RefusedOverloaded,
            Err(Refusal::Unreachable(_)) => Self::RefusedUnreachable,
            Err(Refusal::DiskFull(_)) => Self::RefusedDiskFull,
            Err(Refusal::Blocked | Refusal::Damaged(_)) => Self::RefusedBlocked,
        }
    }
}

/// How often each rare branch of the protocol, each fault and each kind of answer came up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coverage {
    pub(crate) marks: [u64; Mark::ALL.len()],
    pub(crate) faults: [u64; Fault::ALL.len()],
    pub(crate) sights: [u64; Sight::ALL.len()],
}

impl Default for Coverage {
    fn default() -> Self {
        Self { marks: [0; _], faults: [0; _], sights: [0; _] }
    }
}

impl Coverage {
    pub(crate) fn see(&mut self, sight: Sight) {
        self.sights[sight as usize] += 1;
    }

    fn groups(&self) -> [(&'static str, Vec<(String, u64)>); 3] {
        fn named(names: &[impl fmt::Debug], counts: &[u64]) -> Vec<(String, u64)> {
            names.iter().map(|name| format!("{name:?}")).zip(counts.iter().copied()).collect()
        }
        [
            ("Branches of the protocol", named(Mark::ALL, &self.marks)),
            ("Faults", named(Fault::ALL, &self.faults)),
            ("Answers and mishaps", named(Sight::ALL, &self.sights)),
        ]
    }

    /// The names of all that never came up.
    pub fn unreached(&self) -> Vec<String> {
        let all = self.groups().into_iter().flat_map(|(_, counts)| counts);
        all.filter(|(_, count)| *count == 0).map(|(name, _)| name).collect()
    }
}

impl AddAssign<&Self> for Coverage {
    fn add_assign(&mut self, other: &Self) {
        let own = self.marks.iter_mut().chain(&mut self.faults).chain(&mut self.sights);
        own.zip(other.marks.iter().chain(&other.faults).chain(&other.sights)).for_each(|(sum, n)| *sum += n);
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
        Ok(())
    }
}
