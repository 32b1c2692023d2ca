//! What a user may do.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each level includes those with lower numbers, but for [`may_copy`](Self::may_copy). The order of the variants is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rights {
    /// See how the cluster is, but none of its values.
    Monitor = 0,
    /// Read every key.
    ReadOnly = 1,
    /// Write every key.
    ReadWrite = 3,
    /// Do what can lose data wholesale.
    Admin = 4,
    /// Read the feed, and take backups and exports.
    Backup = 2,
}

impl Rights {
    /// From the least to the most.
    pub const ALL: [Self; 5] = [Self::Monitor, Self::ReadOnly, Self::Backup, Self::ReadWrite, Self::Admin];

    /// Whether it covers the feed, backups and exports. They show the answers of tokens and cost every node, so writers have no part in them.
    pub fn may_copy(self) -> bool {
        matches!(self, Self::Backup | Self::Admin)
    }

    /// What operators call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::ReadOnly => "read-only",
            Self::Backup => "backup",
            Self::ReadWrite => "read-write",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Rights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
