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
    /// The lowest that this release runs, which is that of 0.3.0. A folder below it is raised when its node starts.
    pub const OLDEST: Self = Self(3);
    /// Numbered databases, and all else that nodes of 0.3.0 would not understand, or would not repeat.
    pub const DATABASES: Self = Self(4);
    /// The fixes that nodes of 0.4.0 would not understand, or would not repeat.
    pub const FIXES: Self = Self(5);
    /// The highest that this release can read.
    pub const NEWEST: Self = Self::FIXES;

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

/// Where one node stands. Always `active <= bound <= newest`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    /// The level that it uses. Every node was bound to that before any began to.
    pub active: Level,
    /// The level that its folder names. It talks to no node, and runs under no program, that cannot read that.
    pub bound: Level,
    /// The highest that its program can read.
    pub newest: Level,
}

impl Levels {
    /// Whether it can read all that `other` may send or have stored.
    pub fn can_read(self, other: Self) -> bool {
        self.newest >= other.bound.max(other.active)
    }
}
