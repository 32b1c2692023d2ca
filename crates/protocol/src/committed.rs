//! A committed part, in the form in which a replica hands it to its store.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_data::{Part, Scratch, Timestamp, TokenWindow, Verdict, View, Write, replay};

use crate::{Decision, Destinations, OriginTag, Packed, TxnId};

/// A part, and what its shard's leader fixed for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposed {
    /// The timestamp that this shard proposed.
    pub timestamp: Timestamp,
    /// All the transaction's shards.
    pub destinations: Destinations,
    /// This shard's part, encoded.
    pub part: Packed,
    /// The time that the part sees.
    pub window: TokenWindow,
    /// That time was read while the transaction held all its locks, and is no longer the proposal's.
    pub is_dated: bool,
    /// The shard's origin at the time.
    pub origin: OriginTag,
}

impl Proposed {
    pub(crate) fn date(&mut self, now_ms: u64) {
        (self.window.now_ms, self.is_dated) = (now_ms, true);
    }

    /// What this shard voted.
    pub fn own_verdict<'a>(&self, decision: &'a Decision) -> &'a Verdict {
        let own = self.destinations.iter().position(|&shard| shard == self.timestamp.shard);
        &decision.verdicts[own.expect("only a destination proposes")]
    }
}

/// A committed delivery, for the store.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// The transaction.
    pub id: TxnId,
    /// What was proposed for it here, but with the token clock of its delivery.
    pub proposed: Proposed,
    /// What was decided.
    pub decision: Arc<Decision>,
    /// About how much applying it reads and writes.
    pub cost_bytes: u64,
}

/// A shard has voted yes on a transaction, and this replica's data gives another verdict.
#[derive(Clone, Debug)]
pub struct VerdictMismatch {
    /// The verdict that this replica finds.
    pub found: Verdict,
    /// What it writes if an operator has it apply the transaction all the same; see [`replay`].
    pub forced_writes: Vec<Write>,
}

impl Delivery {
    /// [Replays](replay) the part against a store that has all earlier deliveries, and returns its writes.
    pub fn apply(&self, store: &impl View) -> Result<Vec<Write>, VerdictMismatch> {
        self.try_apply(&self.proposed.part.unpack(), store).expect("this store gives up no read")
    }

    /// Replays the part [in memory](Scratch::replay), on top of a store that may give up.
    pub fn apply_to_scratch(&self, scratch: &mut Scratch, store: &impl View) -> Option<()> {
        let Self { proposed, decision, .. } = self;
        let (voted, part) = (proposed.own_verdict(decision), proposed.part.unpack());
        scratch.replay(voted, &decision.verdicts, &part, proposed.window, decision.timestamp, store)
    }

    /// As [`apply`](Self::apply), for a host that has unpacked the part already, and whose store may
    /// [give up](View::try_get). If it does, this returns `None` or a meaningless result.
    pub fn try_apply(&self, part: &Part, store: &impl View) -> Option<Result<Vec<Write>, VerdictMismatch>> {
        let Self { proposed, decision, .. } = self;
        let voted = proposed.own_verdict(decision);
        let mut applied = replay(u64::MAX, voted, part, proposed.window, decision.timestamp, store)?;
        applied.settle(part, proposed.window, &decision.verdicts);
        if applied.verdict != *voted {
            return Some(Err(VerdictMismatch { found: applied.verdict, forced_writes: applied.writes }));
        }
        Some(Ok(applied.writes))
    }
}
