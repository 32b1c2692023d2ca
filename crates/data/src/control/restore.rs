//! How far a shard is in being filled from a backup.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// One state of a cluster that a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Moment {
    /// The run of `skein backup` that has archived it.
    pub run: u64,
    /// It has the transactions up to this one. If it has passed over some, this is above all timestamps, and stands for those that it has.
    pub last: Timestamp,
}

/// All shards go from one stage to the next in one transaction, and never back, so no late request can undo anything.
/// This is a stored format: add variants only at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestoreStage {
    /// No restore has been tried.
    #[default]
    Never,
    /// Nothing is served, so a check that the shard is empty stays true.
    Closed,
    /// Nothing is served, and the shard has some rows of this moment.
    Filling(Moment),
    /// It had all of them, and serves.
    Restored(Moment),
    /// The cluster was not empty, and serves as before.
    Declined,
}

impl RestoreStage {
    /// Whether the shard serves nothing.
    pub fn is_closed(self) -> bool {
        matches!(self, Self::Closed | Self::Filling(_))
    }

    pub(crate) fn leads_to(self, next: Self) -> bool {
        match next {
            Self::Never => false,
            Self::Closed => matches!(self, Self::Never | Self::Closed),
            Self::Filling(_) | Self::Declined => self == Self::Closed,
            Self::Restored(moment) => self == Self::Filling(moment),
        }
    }
}
