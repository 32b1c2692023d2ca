//! Why changes cannot be read.

use skein_changes::NewOrigin;
use skein_data::ShardId;

/// Why a feed cannot start or go on. It retries whatever may pass, such as a failover, and never skips a change.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedError {
    /// No replica of this shard has all the changes after the cursor.
    #[error(
        "shard {0} no longer has all changes since this cursor: it is older than `keep_changes`, or disks were short of room or \
         replaced; copy the data anew, and start without a cursor"
    )]
    Gap(ShardId),
    /// A shard has been recovered by force, restored or rolled back since the cursor was made, and may have lost transactions that were read.
    #[error(
        "since this cursor the cluster was restored or rolled back, or a shard was recovered by force and may have lost commits; copy the data anew, and start without a cursor"
    )]
    NewOrigin,
    /// The cursor is another cluster's. A restored cluster is another one too.
    #[error("the cursor is from another cluster; start without one")]
    OtherCluster,
    /// The user may not read changes, or the reader's name is not allowed.
    #[error("{0}")]
    Refused(String),
    /// While it was starting, no node answered, or no replica of some shard.
    #[error("cannot start to read changes: {0}")]
    Unreachable(String),
    /// No node has answered for half a minute. The cluster is down or cut off, or has only servers that the reader never heard of.
    #[error(
        "no node of the cluster answers any more; once it is up, start again with its present addresses: {0}"
    )]
    Lost(String),
}

impl From<NewOrigin> for FeedError {
    fn from(_: NewOrigin) -> Self {
        Self::NewOrigin
    }
}
