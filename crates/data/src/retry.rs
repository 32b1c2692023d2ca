//! Why an attempt at a transaction must be repeated.

use serde::{Deserialize, Serialize};

use crate::{Due, Guess};

/// Why an attempt could not be certified, and must be retried.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RetryReason {
    /// These keys must be expired first.
    Due(Vec<Due>),
    /// The outputs fit the limit, but not the parts' quotas. These, one for each part, would do.
    OutputQuotas(Vec<u32>),
    /// Some guesses were wrong, in a transaction of version 0.1.0 whose delegate is gone.
    Guesses(Vec<Guess>),
    /// A shard does not serve some of its keys or tokens.
    Moved,
}
