//! A script's failure, which aborts its transaction.

use serde::{Deserialize, Serialize};

use crate::{Blob, Rejection};

/// A script has undone its transaction.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScriptFailure {
    /// The script's step.
    pub position: u32,
    /// What happened.
    pub cause: Cause,
}

/// Why a script has undone its transaction. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Cause {
    /// It raised this error, or passed a limit.
    Error(Blob),
    /// One of its calls that are checked only at the commit was rejected. The position counts its calls.
    Rejected(Rejection),
    /// The node does not have it. No shard says this, so it is never saved under a token.
    NoSuchScript,
    /// A requirement with this [name](crate::Op::Name) was false.
    Declined(Blob),
}

impl ScriptFailure {
    pub(crate) fn size_bytes(&self) -> usize {
        if let Cause::Error(text) | Cause::Declined(text) = &self.cause { text.len() } else { 0 }
    }

    /// The rejection that it stands for, if it is a decline with a name.
    pub(crate) fn named_decline(&self) -> Option<Rejection> {
        matches!(self.cause, Cause::Declined(_)).then_some(Rejection::Declined { position: self.position })
    }
}
