//! Transaction timestamps, and the key versions that `WATCH` compares.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::ShardId;

/// A place in the one agreed order. The shard makes timestamps from different shards distinct.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    /// The proposing shard's clock.
    pub counter: u64,
    /// The proposing shard.
    pub shard: ShardId,
}

impl fmt::Debug for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.counter, self.shard)
    }
}

/// What `WATCH` compares. It changes with every write.
///
/// Adds are counted, not named, because they commute: a new leader may deliver them in another order and
/// must still arrive at the same version. Overwrites are named, so that they need not read the old record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// The final timestamp of the last transaction that did anything but add to the key.
    pub overwritten: Timestamp,
    /// The adds since then.
    pub adds: u64,
    /// Their sum, wrapping. A key that is deleted and then made anew by adds has no overwrite to name it, and
    /// can reach its old count again; with the sum, an equal version still means an equal value.
    pub added: i64,
}
