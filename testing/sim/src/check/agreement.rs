//! All nodes that know a transaction's final timestamp or outcome agree on it.

use skein_data::{Map, Timestamp};
use skein_protocol::{NodeId, Outcome, TxnId};

use super::{CheckResult, Invariant, ensure};

/// The first timestamp and outcome that any node reported for each transaction.
#[derive(Default)]
pub(crate) struct Agreement {
    timestamps: Map<TxnId, Timestamp>,
    owners: Map<Timestamp, TxnId>,
    outcomes: Map<TxnId, Outcome>,
    /// Whether a read was answered from this attempt, or else given up by a shard. It is never both.
    reads: Map<TxnId, bool>,
}

impl Agreement {
    pub fn on_final(&mut self, node: NodeId, id: TxnId, timestamp: Timestamp) -> CheckResult {
        let first = *self.timestamps.entry(id).or_insert(timestamp);
        ensure!(
            first == timestamp,
            Invariant::Agreement,
            "{id:?} was final at {first:?}, but {node:?} has {timestamp:?}"
        );
        let owner = *self.owners.entry(timestamp).or_insert(id);
        ensure!(owner == id, Invariant::Agreement, "{timestamp:?} is final for both {owner:?} and {id:?}");
        Ok(())
    }

    /// Returns whether `node` is the first to know.
    pub fn on_outcome(&mut self, node: NodeId, id: TxnId, outcome: &Outcome) -> CheckResult<bool> {
        if let Outcome::Decided(decision) = outcome {
            self.on_final(node, id, decision.timestamp)?;
        }
        let Some(first) = self.outcomes.get(&id) else {
            self.outcomes.insert(id, outcome.clone());
            return Ok(true);
        };
        ensure!(first == outcome, Invariant::Agreement, "{id:?} was {first:?}, but {node:?} has {outcome:?}");
        Ok(false)
    }

    pub fn on_read_answered(&mut self, id: TxnId) -> CheckResult {
        let stands = *self.reads.entry(id).or_insert(true);
        ensure!(stands, Invariant::Agreement, "{id:?} is answered, but a shard has given it up");
        Ok(())
    }

    pub fn on_read_refused(&mut self, node: NodeId, id: TxnId) -> CheckResult {
        let was_answered = *self.reads.entry(id).or_insert(false);
        ensure!(!was_answered, Invariant::Agreement, "{id:?} was answered, but {node:?} has it refused");
        Ok(())
    }

    /// That of its final timestamp.
    pub fn counter(&self, id: TxnId) -> Option<u64> {
        self.timestamps.get(&id).map(|timestamp| timestamp.counter)
    }

    pub fn is_answered_read(&self, id: TxnId) -> bool {
        self.reads.get(&id) == Some(&true)
    }

    pub fn decided(&self) -> impl Iterator<Item = TxnId> {
        self.outcomes.iter().filter(|(_, outcome)| **outcome != Outcome::Refused).map(|(id, _)| *id)
    }
}
