//! Holds a record against the promises. Each judge is a pure function of it.

mod answers;
mod bookings;
mod holds;
mod lists;
mod logs;
mod rolls;
#[cfg(test)]
mod tests;

use std::fmt;

use crate::record::Operation;
pub use lists::elle_history;
pub use logs::judge_log;

/// A broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// What sort of thing went wrong.
    pub kind: String,
    /// What shows it. Operations are named by their ids in the record.
    pub evidence: String,
}

impl Violation {
    pub(crate) fn new(kind: &str, evidence: String) -> Self {
        Self { kind: kind.to_owned(), evidence }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.kind, self.evidence)
    }
}

pub fn judge(operations: &[Operation]) -> Vec<Violation> {
    [answers::judge, lists::judge, bookings::judge, holds::judge, rolls::judge]
        .iter()
        .flat_map(|judge| judge(operations))
        .collect()
}
