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

/// The version of a key that exists. It changes with every write, and a key never has the same one twice.
///
/// Adds commute, so a new leader may deliver them in another order and must still arrive at the same version. A maximum and
/// a count allow that. An overwrite follows all earlier writes in the order of timestamps, so it need not read the old record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Version {
    /// The largest final timestamp of the transactions that have written the key.
    pub latest: Timestamp,
    /// The adds since the key was created or overwritten.
    pub adds: u64,
}

/// What `WATCH` saw of a key, and `EXEC` compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Watched {
    /// The key existed.
    Present(Version),
    /// The key was missing.
    Missing {
        /// The final timestamp of its last deletion, if the shard still remembered that.
        deleted: Option<Timestamp>,
        /// The shard's [period](crate::TokenWindow::period) at the time.
        period: u64,
    },
}

impl Watched {
    /// What is seen of any key on a new shard.
    pub const NEVER_WRITTEN: Self = Self::Missing { deleted: None, period: 0 };
}
