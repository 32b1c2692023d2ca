//! Which transactions have waited for long, and for what.

use serde::{Deserialize, Serialize};
use skein_data::ShardId;
use skein_protocol::Inspection;
use tokio::sync::oneshot;

use super::observer::Observer;
use crate::replica_handle::Mail;
use crate::stats::hot_keys;

/// A transaction is listed once it has waited this long.
const LISTED_US: u64 = 100_000;

/// A transaction that has waited for long at one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StuckTransaction {
    /// The same on every node that has it.
    pub id: String,
    /// For how long this node has had it.
    pub age_us: u64,
    /// Its shards.
    pub shards: Vec<ShardId>,
    /// Those of them that do not answer this node.
    pub silent: Vec<ShardId>,
    /// One of its keys.
    pub key: Option<String>,
    /// What it waits for.
    pub awaits: String,
}

/// Has the event loop look for transactions that have waited for over `patience_us`.
pub(super) fn inspect(node: &Observer, patience_us: u64) -> oneshot::Receiver<Inspection> {
    let (reply, inspection) = oneshot::channel();
    node.event_loop.post(Mail::Inspect { patience_us, reply });
    inspection
}

/// The oldest, oldest first.
pub(crate) async fn list(node: &Observer) -> Vec<StuckTransaction> {
    let inspection = inspect(node, LISTED_US + 5 * node.stats.round_trip_us()).await.unwrap_or_default();
    let listed = inspection.stuck.into_iter().map(|stuck| StuckTransaction {
        id: format!("{:?}", stuck.id),
        age_us: stuck.age_us,
        shards: stuck.shards.to_vec(),
        silent: stuck.silent,
        key: stuck.key.as_ref().map(hot_keys::show),
        awaits: stuck.wait_reason.to_string(),
    });
    listed.collect()
}
