//! What a decider makes of the other shards' votes and loans: their verdicts, and their [revised](super::revising) parts.

use std::sync::Arc;

use skein_data::script::Usage;
use skein_data::{Key, Part, ShardId, Verdict, Write};
use smallvec::SmallVec;

use crate::replacing::{Earlier, Parts, Reliance, Replacement, Revisions, Terms, may_replace};
use crate::{LentKey, Loan, PreparedPart};

/// How a transaction ends on the shards other than its decider.
#[derive(Clone, Default)]
pub(super) struct Settled {
    /// In the order of the shards, like the next.
    pub verdicts: SmallVec<[Verdict; 2]>,
    /// The [loans](super::lending) that those verdicts come from.
    loans: SmallVec<[Option<Arc<Loan>>; 2]>,
    pub revisions: Revisions,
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

    /// The same for the `new` parts of a later run, if they may replace those of the decider's `own` part and the others. That part's new steps come first.
    pub fn replaced(&self, own: (ShardId, &PreparedPart), new: Parts, terms: &Terms) -> Option<(Part, Self)> {
        let others = decoded(own.1)?;
        let said = others.iter().zip(&self.verdicts).zip(&self.loans);
        let mut old = SmallVec::<[_; 4]>::from_iter(said.map(|(((shard, part), verdict), loan)| Earlier {
            shard: *shard,
            part,
            reliance: Reliance::Verdict(verdict, loan.as_deref(), terms),
        }));
        let at = old.partition_point(|it| it.shard < own.0);
        old.insert(at, Earlier { shard: own.0, part: own.1, reliance: Reliance::Turn });
        let Replacement { mut parts, revisions, declines, lent_writes } = may_replace(&old, new)?;
        let mut settled = Self { revisions, lent_writes, ..self.clone() };
        for (shard, declined) in declines {
            settled.verdicts[others.partition_point(|(it, _)| *it < shard)] = declined;
        }
        Some((parts.pop()?.1, settled))
    }

    /// For a script that is stale on some other shard, and so is not run again. Its lenders get the steps that they have certified.
    pub fn without_lent_reads(&self, own: (ShardId, &PreparedPart), terms: &Terms) -> Option<Self> {
        let rest = decoded(own.1)?.into_iter().map(|(shard, old)| {
            let mut rest = Part::clone(&old);
            rest.steps.retain(|step| !self.reads(&step.key));
            (shard, rest)
        });
        let mut new = Parts::from_iter(rest);
        new.insert(new.partition_point(|(it, _)| *it < own.0), (own.0, Part::clone(own.1)));
        Some(self.replaced(own, new, terms)?.1)
    }

    /// A revision tells a lender that its part has no [date](super::dating). Without one it would wait for a commit, at each script of a chain.
    pub fn rule_out_dates(&mut self, own: &PreparedPart) {
        let (others, program) = own.others.as_ref().zip(own.program()).expect("a decider has the script");
        let is_timed = |loan: &Loan| loan.validity.is_some() && !loan.keys.is_empty();
        let timed =
            others.parts.iter().zip(&self.loans).find(|(_, loan)| loan.as_deref().is_some_and(is_timed));
        if let Some(((shard, packed), _)) = timed.filter(|_| self.revisions.is_empty())
            && let Ok(old) = PreparedPart::decode(packed.clone())
        {
            self.revisions = Revisions::restating(*shard, &old, program);
        }
    }
}

/// The other parts that have come with a decider's own.
fn decoded(own: &PreparedPart) -> Option<SmallVec<[(ShardId, PreparedPart); 2]>> {
    let others = own.others.as_ref().expect("a decider is told the other parts");
    others
        .parts
        .iter()
        .map(|(shard, packed)| Some((*shard, PreparedPart::decode(packed.clone()).ok()?)))
        .collect()
}
