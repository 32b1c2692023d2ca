//! A part gets the verdict that its shard voted, wherever it is certified in the order of the log.
//!
//! Replicas take a rejection from the log, and ignore the cost limit. This checker does neither, because a new leader that
//! votes again has no logged verdict to go by.

use skein_data::limits::MAX_COST_BYTES;
use skein_data::{
    Answer, Applied, Budget, Database, Databases, Ownership, Part, Rejection, SlotMap, StepError, Timestamp,
    TokenWindow, Transaction, View, Write,
};
use skein_protocol::{Delivery, NodeId, Settings};

use super::offers::Offers;
use super::{CheckResult, Invariant, Violation, deletions, ensure};
use crate::disk::StoreImage;

pub(crate) struct Verdicts {
    pub slots: SlotMap,
    pub offers: Offers,
    budget: Budget,
}

impl Verdicts {
    pub fn new(settings: &Settings) -> Self {
        Self {
            slots: settings.slots.clone(),
            offers: Offers::default(),
            budget: settings.limits.budget(u64::MAX),
        }
    }

    /// `timestamp` goes into the versions that a batch's members write, which its later members may compare.
    fn certify(&self, part: &Part, window: TokenWindow, timestamp: Timestamp, store: &impl View) -> Applied {
        let applied = skein_data::run_within(self.budget, part, window, timestamp, store);
        applied.expect("a part with the full allowance has a verdict")
    }

    /// The writes that `node` makes for a delivery. What it changes of the shard's slots goes into `image`.
    pub fn apply(
        &self,
        node: NodeId,
        delivery: &Delivery,
        image: &mut StoreImage,
    ) -> CheckResult<Vec<Write>> {
        let Delivery { id, proposed, decision, .. } = delivery;
        let (part, voted) = (proposed.part.unpack(), proposed.own_verdict(decision));
        let (store, shard) = (&image.data, proposed.timestamp.shard);
        let mut ownership = Ownership::new(shard, &self.slots, image.shard_state.clone());
        let run = match part.control() {
            Some(control) => Applied::of(ownership.certify(control, proposed.window, decision.timestamp)),
            None if ownership.unserved(&part, proposed.timestamp.counter).next().is_some()
                || (part.flushed().contains(Database::ZERO)
                    && ownership.has_shards_beyond(&proposed.destinations)) =>
            {
                Applied::of(skein_data::Verdict::Moved)
            }
            None => self.certify(&part, proposed.window, decision.timestamp, store),
        };
        let (depends_on_time, found) = (run.depends_on_time(), run.verdict);
        // A vote on a read of several shards may give only the sizes of its outputs.
        let withheld = match &found {
            skein_data::Verdict::Yes(outputs) if part.is_cross_shard_read => {
                Some(skein_data::Verdict::sizes_of(outputs))
            }
            _ => None,
        };
        ensure!(
            found == *voted || withheld.as_ref() == Some(voted),
            Invariant::StableVerdicts,
            "{id:?} was voted {voted:?}, but {node:?} finds {found:?}"
        );
        ensure!(
            proposed.is_dated
                || proposed.destinations.len() == 1
                || !depends_on_time
                || (part.shows_time() <= Some(skein_data::Precision::Bound)
                    && self.offers.was_taken_before(*id, shard, run.true_until_ms)),
            Invariant::StableVerdicts,
            "{id:?} depends on the time, but has no date"
        );
        let writes = delivery.apply(store).map_err(|mismatch| Violation {
            invariant: Invariant::StableVerdicts,
            evidence: format!("{node:?} stops at {id:?}, which it replays as {:?}", mismatch.found),
        })?;
        if let Some(control) =
            part.control().filter(|_| matches!(Answer::of(&decision.verdicts), Answer::Committed(_)))
        {
            ownership.apply(control, decision.timestamp);
        } else if ownership.is_move_flushed(Databases::flushed_by(&writes)) {
            ownership.end_move();
        }
        image.shard_state = ownership.state().clone();
        Ok(writes)
    }

    /// The verdicts on a transaction's parts, if one of them is too expensive for a lowered limit.
    pub fn if_too_expensive(
        &self,
        transaction: &Transaction,
        data: &impl View,
    ) -> Option<Vec<skein_data::Verdict>> {
        let parts =
            (self.budget.limit_bytes < MAX_COST_BYTES).then(|| transaction.clone().split(&self.slots))?;
        let verdicts: Vec<_> = parts
            .iter()
            .map(|(_, part)| self.certify(part, deletions::window(), Timestamp::default(), data).verdict)
            .collect();
        let is_too_expensive = |verdict: &_| {
            matches!(
                verdict,
                skein_data::Verdict::No(Rejection::Failed { error: StepError::TooExpensive, .. })
            )
        };
        verdicts.iter().any(is_too_expensive).then_some(verdicts)
    }
}
