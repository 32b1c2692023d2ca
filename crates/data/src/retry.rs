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
    /// Some guesses were wrong, and these are better. They are sorted, and no two are for one command.
    Guesses(Vec<Guess>),
}
