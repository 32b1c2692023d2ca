//! Why the mover has not done what an operator has asked.

use std::fmt;

use crate::Refusal;

/// Why an order has failed. Its slots stay where they are, unless its flip was on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveError {
    /// It names no slots, or no other shard.
    Invalid,
    /// This replica does not lead, or no longer.
    NotLeader,
    /// This shard does not own all the slots.
    NotOwner,
    /// One of the shards takes part in another move, or the target still deletes what an earlier one has left.
    Busy,
    /// A flush or the target has ended the move.
    Cancelled,
    /// A step has taken too long, or the slots are written faster than they can be copied.
    TooSlow,
    /// A change of the list of shards does not fit the list that this node has.
    OtherRoster,
    /// The cluster was made for a restore, which has not begun.
    AwaitsRestore,
    /// A step was refused.
    Refused(Refusal),
}

impl MoveError {
    /// Whether the same order may succeed soon, without an operator's help.
    pub fn is_passing(self) -> bool {
        !matches!(
            self,
            Self::Invalid
                | Self::AwaitsRestore
                | Self::Refused(Refusal::DiskFull(_) | Refusal::DiskTooSmall(_))
        )
    }
}

impl fmt::Display for MoveError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Invalid => "the order names no slots, or no other shard that takes any",
            Self::NotLeader => "the source's leader has changed",
            Self::NotOwner => "the source no longer owns these slots",
            Self::Busy => "one of the two shards takes part in another move, or still clears up after one",
            Self::Cancelled => "a FLUSHALL or the target has cancelled the move",
            Self::TooSlow => "a shard is too slow, or the slots are written faster than they can be copied",
            Self::OtherRoster => "the list of shards has changed meanwhile",
            Self::AwaitsRestore => "slots and shards cannot change until `skein restore` has finished",
            Self::Refused(refusal) => return refusal.fmt(f),
        })
    }
}
