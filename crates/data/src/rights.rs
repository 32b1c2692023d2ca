//! What a user may do.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rights {
    /// See how the cluster is, but none of its values.
    Monitor,
    /// Read every key.
    ReadOnly,
    /// Write every key.
    ReadWrite,
    /// Do what can lose data wholesale.
    Admin,
}

impl Rights {
    /// From the least to the most.
    pub const ALL: [Self; 4] = [Self::Monitor, Self::ReadOnly, Self::ReadWrite, Self::Admin];

    /// What operators call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Monitor => "monitor",
            Self::ReadOnly => "read-only",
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
