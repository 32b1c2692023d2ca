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
}

impl ScriptFailure {
    pub(crate) fn size_bytes(&self) -> usize {
        if let Cause::Error(text) = &self.cause { text.len() } else { 0 }
    }
}
