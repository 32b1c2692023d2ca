//! What a decider makes of the other shards' votes and loans: their verdicts, and their [revised](super::revising) parts.

use std::sync::Arc;

use skein_data::script::{Usage, fits};
use skein_data::{Applied, Key, Part, ShardId, Step, Verdict, Write};
use smallvec::SmallVec;

use crate::{LentKey, Loan, OtherParts, Packed, PreparedPart};

/// How a transaction ends on the shards other than its decider.
#[derive(Clone, Default)]
pub(super) struct Settled {
    /// In the order of the shards, like the next.
    pub verdicts: SmallVec<[Verdict; 2]>,
    /// The [loans](super::lending) that those verdicts come from.
    loans: SmallVec<[Option<Arc<Loan>>; 2]>,
    pub revisions: Vec<(ShardId, Packed)>,
    /// The records of the lent keys before the transaction, and its writes to them if it commits.
    pub lent_records: Vec<Write>,
    pub lent_writes: Vec<Write>,
}

impl Settled {
    /// `records` gives those of a loan's keys.
    pub fn of(
        said: SmallVec<[(Verdict, Option<Arc<Loan>>); 2]>,
        records: impl Fn(&Loan) -> Vec<Write>,
    ) -> Self {
        let (verdicts, loans): (_, SmallVec<[Option<Arc<Loan>>; 2]>) = said.into_iter().unzip();
        let lent_records = loans.iter().flatten().flat_map(|loan| records(loan)).collect();
        Self { verdicts, loans, lent_records, ..Self::default() }
    }

    pub fn lent_keys(&self) -> impl Iterator<Item = &LentKey> {
        self.loans.iter().flatten().flat_map(|loan| &loan.keys)
    }

    /// Whether some steps on other shards are left for the decider to certify.
    pub fn has_lent_reads(&self) -> bool {
        self.lent_keys().any(|lent| lent.usage == Usage::Reads)
    }

    pub fn reads(&self, key: &Key) -> bool {
        self.loans.iter().flatten().any(|loan| loan.reads(key))
    }

    /// The same for the `new` parts of a later run, if they fit. That run may have ended before it came to some shard.
    pub fn revised(
        &self,
        others: &OtherParts,
        mut new: SmallVec<[(ShardId, Part); 2]>,
        run_lent: impl Fn(&[Step], Vec<Step>) -> Option<Applied>,
    ) -> Option<Self> {
        let mut revised = self.clone();
        for (((shard, packed), verdict), loan) in
            others.parts.iter().zip(&mut revised.verdicts).zip(&self.loans)
        {
            let old = PreparedPart::decode(packed.clone()).ok()?;
            let part =
                new.iter().position(|(it, _)| it == shard).map(|at| new.remove(at).1).unwrap_or_default();
            let is_lent = |step: &Step| loan.as_ref().is_some_and(|loan| loan.reads(&step.key));
            let [(old_lent, old_rest), (new_lent, new_rest)] =
                [&old.steps, &part.steps].map(|steps| steps.iter().cloned().partition::<Vec<_>, _>(is_lent));
            if part.token != old.token || !fits(&old_rest, &new_rest, verdict, loan.is_some()) {
                return None;
            }
            if !new_lent.is_empty() {
                let run = run_lent(&old_lent, new_lent)?;
                match (&*verdict, run.verdict) {
                    (_, Verdict::Yes(outputs)) if outputs.is_empty() => {
                        revised.lent_writes.extend(run.writes)
                    }
                    (Verdict::Yes(_), declined) if declined.is_decline() => *verdict = declined,
                    _ => return None,
                }
            }
            if part.steps != old.steps {
                (old.may_be_revised() && part.may_be_revised() && !old.is_loose()).then_some(())?;
                revised.revisions.push((*shard, in_place_of(&old, part).packed().clone()));
            }
        }
        new.is_empty().then_some(revised)
    }

    /// For a script that is stale on some other shard, and so is not run again. Its lenders get the steps that they have certified.
    pub fn drop_lent_reads(&mut self, others: &OtherParts) -> Option<()> {
        for ((shard, packed), loan) in others.parts.iter().zip(&self.loans) {
            let Some(loan) = loan else { continue };
            let old = PreparedPart::decode(packed.clone()).ok()?;
            let mut rest = Part::clone(&old);
            rest.steps.retain(|step| !loan.reads(&step.key));
            self.revisions.push((*shard, in_place_of(&old, rest).packed().clone()));
        }
        Some(())
    }

    /// A revision tells a lender that its part has no [date](super::dating). Without one it would wait for a commit, at each script of a chain.
    pub fn rule_out_dates(&mut self, others: &OtherParts) {
        let is_timed = |loan: &Loan| loan.validity.is_some() && !loan.keys.is_empty();
        let timed =
            others.parts.iter().zip(&self.loans).find(|(_, loan)| loan.as_deref().is_some_and(is_timed));
        if let Some((part, _)) = timed.filter(|_| self.revisions.is_empty()) {
            self.revisions.push(part.clone());
        }
    }
}

/// A part of a later run. It stays one of a write with all the old shards, whatever is left of that.
pub(super) fn in_place_of(old: &PreparedPart, Part { steps, token, .. }: Part) -> PreparedPart {
    let Part { output_quota_bytes, is_cross_shard_read, .. } = **old;
    old.with_steps_of(Part { steps, token, output_quota_bytes, is_cross_shard_read })
}
