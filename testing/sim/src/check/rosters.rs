//! The lists of shards that have been decided form one sequence. This goes by their contents, and not by their versions.

use skein_data::{Answer, Roster};
use skein_protocol::{Delivery, TxnId};

use super::{CheckResult, Invariant, ensure};

#[derive(Default)]
pub(crate) struct Rosters {
    /// Each with the transaction that has decided it.
    decided: Vec<(TxnId, Roster)>,
}

/// Whether `later` has undone nothing of `earlier`. A removed shard's entry is empty.
fn keeps(later: &Roster, earlier: &Roster) -> bool {
    earlier.added.len() <= later.added.len()
        && earlier.added.iter().zip(&later.added).all(|(old, new)| old == new || new.is_empty())
        && earlier.leaving.iter().all(|shard| later.leaving.contains(shard) || later.removed.contains(shard))
        && earlier.removed.iter().all(|shard| later.removed.contains(shard))
}

impl Rosters {
    pub fn on_delivery(&mut self, Delivery { id, proposed, decision, .. }: &Delivery) -> CheckResult {
        let part = proposed.part.unpack();
        let Some(next) = part.control().and_then(|it| it.action.next_roster()) else { return Ok(()) };
        let is_new = self.decided.iter().all(|(other, _)| other != id);
        if is_new && matches!(Answer::of(&decision.verdicts), Answer::Committed(_)) {
            let rival = self.decided.iter().find(|(_, other)| keeps(next, other) == keeps(other, next));
            ensure!(rival.is_none(), Invariant::Rosters, "{id:?} decides {next:?} beside {rival:?}");
            self.decided.push((*id, next.clone()));
        }
        Ok(())
    }
}
