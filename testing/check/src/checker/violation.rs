//! A broken promise.

use std::fmt;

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
