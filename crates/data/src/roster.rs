//! Which shards a cluster has.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// How the list of shards has changed since the cluster was founded. A shard's number is never used again. This is a stored format.
///
/// Each change is a transaction of all active shards, and fits only the version that it was made from. So the rosters of a cluster form one sequence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// For each shard after the founding ones, its servers, in the host's own notation. That of a removed one is empty.
    pub added: Vec<Arc<str>>,
    /// The shards that have no slots and will get none, and that no new transaction may name.
    pub leaving: Vec<ShardId>,
    /// Those that have left, in order.
    pub removed: Vec<ShardId>,
}

/// What an operator can do to a [`Roster`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Adds shards with these servers, if this is the next number.
    Add(ShardId, Vec<Arc<str>>),
    /// An active shard begins to leave.
    Leave(ShardId),
    /// A leaving shard is forgotten.
    Remove(ShardId),
    /// Shards that cannot take part begin to leave. If they all are leaving, they are forgotten.
    Evict(Vec<ShardId>),
}

impl Roster {
    /// Every change raises it.
    pub fn version(&self) -> u32 {
        (self.added.len() + self.leaving.len() + 2 * self.removed.len()) as u32
    }

    /// How many shards are leaving, or have left.
    pub fn closed(&self) -> u16 {
        (self.leaving.len() + self.removed.len()) as u16
    }

    /// Whether the shard has left.
    #[inline]
    pub fn is_removed(&self, shard: ShardId) -> bool {
        self.removed.binary_search(&shard).is_ok()
    }

    /// Whether it is leaving, or has left.
    #[inline]
    pub fn is_closed(&self, shard: ShardId) -> bool {
        self.leaving.contains(&shard) || self.is_removed(shard)
    }
}

/// A value for every shard, including those that are yet to be heard of.
#[derive(Clone, Debug, Default)]
pub struct PerShard<T> {
    changed: Vec<T>,
    initial: T,
}

impl<T> PerShard<T> {
    /// Every shard begins with this value.
    pub fn new(initial: T) -> Self {
        Self { changed: Vec::new(), initial }
    }

    /// The values from shard 0 on, up to the last that may have been changed.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.changed.iter()
    }

    /// The same values, to be changed.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.changed.iter_mut()
    }
}

impl<T> Index<usize> for PerShard<T> {
    type Output = T;

    #[inline]
    fn index(&self, shard: usize) -> &T {
        self.changed.get(shard).unwrap_or(&self.initial)
    }
}

impl<T: Clone> IndexMut<usize> for PerShard<T> {
    #[inline]
    fn index_mut(&mut self, shard: usize) -> &mut T {
        if shard >= self.changed.len() {
            self.changed.resize(shard + 1, self.initial.clone());
        }
        &mut self.changed[shard]
    }
}
