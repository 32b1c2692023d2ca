//! A ballot has one leader, and a shard's replicas apply the same deliveries in the same order, each once.

use std::collections::BTreeSet;

use skein_data::{Map, ShardId};
use skein_protocol::{Ballot, NodeId, TxnId};

use super::{CheckResult, Invariant, ensure};

pub(crate) struct Replication {
    elected: BTreeSet<(ShardId, u64)>,
    /// For each shard, what the first replica to get so far applied.
    deliveries: Vec<Vec<TxnId>>,
    delivered: Map<(ShardId, TxnId), ()>,
}

impl Replication {
    pub fn new(shards: u16) -> Self {
        Self {
            elected: BTreeSet::new(),
            delivered: Map::default(),
            deliveries: vec![Vec::new(); shards.into()],
        }
    }

    pub fn deliveries(&self, shard: ShardId) -> &[TxnId] {
        &self.deliveries[usize::from(shard)]
    }

    pub fn has_delivered(&self, shard: ShardId, id: TxnId) -> bool {
        self.delivered.contains_key(&(shard, id))
    }

    pub fn on_elected(&mut self, node: NodeId, ballot: Ballot) -> CheckResult {
        let is_new = self.elected.insert((node.shard, ballot.number()));
        ensure!(is_new, Invariant::Replication, "{node:?} is elected under {ballot:?} for the second time");
        Ok(())
    }

    /// Returns whether `node` is the first to apply it.
    pub fn on_applied(&mut self, node: NodeId, earlier: usize, id: TxnId) -> CheckResult<bool> {
        let deliveries = &mut self.deliveries[usize::from(node.shard)];
        if let Some(&first) = deliveries.get(earlier) {
            ensure!(
                first == id,
                Invariant::Replication,
                "{node:?} applies {id:?} where a peer applied {first:?}"
            );
            return Ok(false);
        }
        let is_new = self.delivered.insert((node.shard, id), ()).is_none();
        ensure!(is_new, Invariant::Replication, "{node:?} applies {id:?} twice");
        deliveries.push(id);
        Ok(true)
    }
}
