//! All who know a transaction's final stamp or its outcome know the same, and no two share a stamp.

use skein_data::{Map, Stamp};
use skein_protocol::{NodeId, Outcome, TxnId};

use super::{Invariant, Verdict, ensure};

/// The first that anybody knew of each.
#[derive(Default)]
pub(crate) struct Agreement {
    stamps: Map<TxnId, Stamp>,
    owners: Map<Stamp, TxnId>,
    outcomes: Map<TxnId, Outcome>,
}

impl Agreement {
    pub fn on_final(&mut self, node: NodeId, id: TxnId, stamp: Stamp) -> Verdict {
        let first = *self.stamps.entry(id).or_insert(stamp);
        ensure!(
            first == stamp,
            Invariant::Agreement,
            "{id:?} was final at {first:?}, but {node:?} has {stamp:?}"
        );
        let owner = *self.owners.entry(stamp).or_insert(id);
        ensure!(owner == id, Invariant::Agreement, "{stamp:?} is final for both {owner:?} and {id:?}");
        Ok(())
    }

    /// Returns whether `node` is the first to know.
    pub fn on_outcome(&mut self, node: NodeId, id: TxnId, outcome: &Outcome) -> Verdict<bool> {
        if let Outcome::Decided(decision) = outcome {
            self.on_final(node, id, decision.stamp)?;
        }
        let Some(first) = self.outcomes.get(&id) else {
            self.outcomes.insert(id, outcome.clone());
            return Ok(true);
        };
        ensure!(first == outcome, Invariant::Agreement, "{id:?} was {first:?}, but {node:?} has {outcome:?}");
        Ok(false)
    }

    pub fn decided(&self) -> impl Iterator<Item = TxnId> {
        self.outcomes.iter().filter(|(_, outcome)| **outcome != Outcome::Refused).map(|(id, _)| *id)
    }
}
