//! Lists the transactions that have waited for long, and what they wait for.

use skein_monitoring::StuckTransaction;
use skein_protocol::Inspection;
use tokio::sync::oneshot;

use super::observer::Observer;
use crate::replica_handle::Mail;
use crate::stats::hot_keys;

/// A transaction is listed once it has waited this long.
const LISTED_US: u64 = 100_000;

/// Asks the event loop for the transactions that have waited for over `patience_us`.
pub(crate) fn inspect(node: &Observer, patience_us: u64) -> oneshot::Receiver<Inspection> {
    let (reply, inspection) = oneshot::channel();
    node.event_loop.post(Mail::Inspect { patience_us, reply });
    inspection
}

/// The longest-waiting transactions, the oldest first.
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
