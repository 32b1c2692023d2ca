//! Reading what a cluster has changed, for the feed and for backups. Nothing here does I/O, so the simulator runs it too.
//!
//! While somebody reads, every replica writes its shard's [`Change`](skein_data::Change)s to a **change log**, in [`Frame`]s. They are in the
//! order of delivery, which is not that of their timestamps. Each frame says below which timestamp no more will come.
//!
//! A [`Merge`] takes frames of all shards, from any of their replicas, and gives out [`Commit`]s in the order of their timestamps. That is a
//! serial order: conflicting transactions take effect in it, except for adds, which commute. It need not be the order of real time between
//! transactions that do not conflict. A [`Cursor`] names a place in it.

mod cursor;
mod frame;
mod lineage;
mod merge;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use skein_data::ShardId;
pub use skein_format::{Edge, OriginTag, Stretch};

pub use self::cursor::{BadCursor, Cursor};
pub use self::frame::{Frame, Head, Want, restrict};
pub use self::lineage::Lineage;
pub use self::merge::{Commit, Merge, NewOrigin, Reach, Sign};

/// A replica's answer ends with the frame that takes it to this size.
pub const ENOUGH_BYTES: u64 = 1 << 20;

/// A request with this header takes what a restricted user may read. Without it such a user is refused, so no backup can lack keys.
pub const ACCEPTS_PART: &str = "skein-accepts-part";

/// The name of a reader that was given none.
pub const UNNAMED: &str = "unnamed";

/// Whether a reader may be called this.
pub fn is_reader_name(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c))
}

/// What a node tells a reader about its cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    /// The cluster's id.
    pub cluster: u64,
    /// How many shards it has ever had.
    pub shards: ShardId,
    /// The HTTP addresses of each shard's replicas, unless it has been removed.
    pub nodes: BTreeMap<ShardId, Vec<String>>,
    /// The shards that own slots, or are being given some by this node's shard.
    pub owners: BTreeSet<ShardId>,
}

impl Directory {
    /// Whether the shard has been removed.
    pub fn is_removed(&self, shard: ShardId) -> bool {
        shard < self.shards && !self.nodes.contains_key(&shard)
    }

    /// The nodes that hold the shard's changes. Those of removed shards are with the first that is left.
    pub fn holders(&self, shard: ShardId) -> &[String] {
        let heirs = self.nodes.values().next().filter(|_| self.is_removed(shard));
        self.nodes.get(&shard).or(heirs).map_or(&[], Vec::as_slice)
    }
}
