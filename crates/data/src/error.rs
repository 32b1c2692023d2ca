//! Why a step fails, and why a transaction is rejected.

use serde::{Deserialize, Serialize};

/// Why a step could not run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum StepError {
    /// The key holds another type of value.
    WrongType,
    /// The value does not spell a 64-bit integer.
    NotAnInteger,
    /// The sum does not fit in 64 bits.
    Overflow,
    /// The value would grow past [`MAX_VALUE_BYTES`](crate::limits::MAX_VALUE_BYTES).
    ValueTooLarge,
    /// The outputs would pass [`MAX_OUTPUT_BYTES`].
    OutputTooLarge,
    /// The field does not spell a 64-bit integer.
    FieldNotAnInteger,
    /// The part would cost more than [`MAX_COST_BYTES`](crate::limits::MAX_COST_BYTES).
    TooExpensive,
    /// A hash table has too many fields whose names were chosen to hash alike.
    FieldsCollide,
    /// The node that runs a script lacks a page of a collection. Shards never report this.
    PageUnknown,
    /// The value or the increment does not spell a floating-point number.
    NotAFloat,
    /// The sum is infinite, or not a number.
    NotFinite,
    /// A collection has used all of its slots.
    CollectionFull,
    /// The sum of two scores is NaN.
    ScoreIsNan,
    /// The step needs a key that exists.
    NoSuchKey,
    /// The list has no element at that index.
    IndexOutOfRange,
    /// The field does not spell a floating-point number.
    FieldNotAFloat,
    /// The increment for a field is infinite.
    IncrementNotFinite,
    /// A missing key has been watched for longer than its shard remembers deletions.
    WatchTooOld,
    /// The id for a new entry is not above its stream's last.
    StreamIdNotNew,
    /// The stream's last id is the greatest that there is.
    StreamIdsExhausted,
    /// The stream's last id would be below that of one of its entries.
    LastIdBelowEntry,
    /// The stream's last id would be below that of an entry which was deleted.
    LastIdBelowDeleted,
    /// The stream would have more entries than were ever added.
    TooFewEntriesAdded,
    /// The stream has no consumer group of that name, or the key is missing.
    NoSuchGroup,
    /// The stream has a consumer group of that name already.
    GroupExists,
    /// The string lacks the header of a HyperLogLog. This and the next come only from operations of level 4.
    NoHyperLogLog,
    /// It has that, but not the right number of registers.
    CorruptHyperLogLog,
}

impl StepError {
    /// Whether the step may have been left half done. A script must not continue after such an error.
    pub fn is_fatal(self) -> bool {
        matches!(self, Self::TooExpensive | Self::FieldsCollide | Self::PageUnknown | Self::CollectionFull)
    }
}

/// Why a transaction changed nothing. If there are several reasons, the client is told the first in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Rejection {
    /// A guard was false, or the token had been closed.
    Conflict,
    /// A requirement was false.
    Declined {
        /// The requirement's step.
        position: u32,
    },
    /// A step could not run.
    Failed {
        /// The step.
        position: u32,
        /// What was wrong.
        error: StepError,
    },
}
