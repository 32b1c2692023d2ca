//! What the nodes' stores held, and how often they read their files.

use serde::Serialize;
use skein_cluster::StoreStatus;

use super::{Bookings, Observed};

/// One node's store.
#[derive(Clone, Debug, Serialize)]
pub struct StoreReport {
    /// The node's name.
    pub node: String,
    /// Its shard.
    pub shard: u16,
    /// Its size at the end of the run.
    pub bytes: u64,
    /// Its shape by then, but for `read_calls`, which are those made during the run.
    #[serde(flatten)]
    pub status: StoreStatus,
    /// Those, by the committed bookings with a key on its shard.
    pub read_calls_per_booking: f64,
}

/// Of each node that has told of its store, in the order of shards and names.
pub(super) fn of(bookings: Bookings, observed: &Observed) -> Vec<StoreReport> {
    let mut booked = vec![0_u64; bookings.railway.shards().into()];
    let mut touched = Vec::new();
    for row in bookings.rows().filter(|row| row.booked()) {
        touched.extend(row.shards);
        touched.sort_unstable();
        touched.dedup();
        touched.drain(..).for_each(|shard| booked[usize::from(shard)] += 1);
    }
    let stores = observed.nodes.values().filter_map(|node| {
        let read_calls = observed.read_calls.get(&node.id).copied().unwrap_or(0);
        Some(StoreReport {
            node: node.id.clone(),
            shard: node.shard,
            bytes: node.store_bytes,
            status: StoreStatus { read_calls, ..node.store? },
            read_calls_per_booking: read_calls as f64 / (*booked.get(usize::from(node.shard))?).max(1) as f64,
        })
    });
    let mut stores: Vec<_> = stores.collect();
    stores.sort_by(|a, b| (a.shard, &a.node).cmp(&(b.shard, &b.node)));
    stores
}
