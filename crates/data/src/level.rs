//! Levels, by which two releases of Skein serve in one cluster.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One number for all that nodes write to their disks, send to each other and mean by it.
///
/// A release that adds to any of those defines a new level, and uses the additions only once that is **active**.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Level(pub u16);

impl Level {
    /// Folders and configs that name no level are at this one.
    pub const FIRST: Self = Self(1);
    /// Streams have consumer groups.
    pub const GROUPS: Self = Self(2);
    /// The highest that this release can read.
    pub const NEWEST: Self = Self::GROUPS;

    /// Whether it is [`FIRST`](Self::FIRST).
    pub fn is_first(&self) -> bool {
        *self == Self::FIRST
    }
}

impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
