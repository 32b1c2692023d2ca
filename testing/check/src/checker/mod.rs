//! Holds a record against the promises. Each judge is a pure function of it.

mod answers;
mod bookings;
mod hashes;
mod holds;
mod lists;
mod logs;
#[cfg(test)]
mod tests;

use std::fmt;

use crate::history::Operation;
pub use lists::elle_history;
pub use logs::check_log;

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

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    [answers::check, lists::check, bookings::check, holds::check, hashes::check]
        .iter()
        .flat_map(|check| check(operations))
        .collect()
}
