//! A committed part, in the form in which a replica hands it to its store.

use std::sync::Arc;

use skein_data::{Change, ControlOp, Decided, Part, PlainRun, Scratch, Verdict, View, Write, replay};

use crate::{Decision, Index, Proposed, TxnId};

/// A committed delivery, for the store.
#[derive(Clone, Debug)]
pub struct Delivery {
    /// The transaction.
    pub id: TxnId,
    /// The block that has delivered it.
    pub index: Index,
    /// What was proposed for it here, but with the token clock of its delivery.
    pub proposed: Proposed,
    /// What was decided.
    pub decision: Arc<Decision>,
    /// About how much applying it reads and writes.
    pub cost_bytes: u64,
    /// This replica has delivered it as the leader, and its data has borne out the vote.
    pub is_certified: bool,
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

    /// Adds the part to a run, and returns whether it is [plain](PlainRun::push).
    #[inline]
    pub fn join<'a>(&'a self, run: &mut PlainRun<'a>) -> bool {
        let Self { proposed, decision, is_certified, .. } = self;
        let decided = Decided {
            voted: proposed.own_verdict(decision),
            verdicts: &decision.verdicts,
            window: &proposed.window,
            timestamp: decision.timestamp,
            is_certified: *is_certified,
        };
        run.push(proposed.part.bytes(), decided)
    }

    /// [What](Change::of) the unpacked part changes by these writes, which the store must not have yet.
    pub fn change(&self, part: &Part, writes: &[Write], store: &impl View) -> Option<Change> {
        let Self { proposed, decision, index, .. } = self;
        let mut change =
            Change::of(part, (proposed.window, decision.timestamp), &decision.verdicts, writes, store)?;
        change.index = *index;
        change.name_shards(&proposed.destinations);
        Some(change)
    }

    /// What to record if the part has no [change](Self::change): a receipt if another part may have one, or that a lost flip is adopted.
    pub fn trace(&self, part: &Part) -> Option<Change> {
        let (shards, Decision { timestamp, verdicts, .. }) = (&self.proposed.destinations, &*self.decision);
        if part.control().is_some_and(|it| matches!(it.action, ControlOp::Adopt(_)))
            && Verdict::are_applied(verdicts)
        {
            let mut change = Change::default();
            (change.timestamp, change.index, change.restores) = (*timestamp, self.index, true);
            return Some(change);
        }
        (shards.len() > 1 && !part.is_cross_shard_read).then(|| Change::receipt(*timestamp, shards))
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
