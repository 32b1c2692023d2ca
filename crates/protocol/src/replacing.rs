//! Whether a later run of a request's scripts may replace an earlier one. Every leader that runs a script again asks [`may_replace`].
//!
//! By then each shard may have come to rely on its part of the earlier run. The caller says how far, and the runs are compared on all shards.

use std::collections::BTreeSet;
use std::ops::Deref;

use skein_data::script::{fits, has_read_time, run_on_lent};
use skein_data::{Budget, Part, ShardId, Sharing, Step, Timestamp, TokenWindow, Transaction, Verdict, Write};
use smallvec::SmallVec;

use crate::{Loan, Packed, PreparedPart};

/// A run's parts, in the order of their shards.
pub(crate) type Parts = SmallVec<[(ShardId, Part); 2]>;

/// One shard's part of the earlier run.
pub(crate) struct Earlier<'a> {
    pub shard: ShardId,
    pub part: &'a PreparedPart,
    pub reliance: Reliance<'a>,
}

/// What rests on such a part.
#[derive(Clone, Copy)]
pub(crate) enum Reliance<'a> {
    /// It has not been sent. Only the request's route and its time limit are fixed.
    Nothing,
    /// This leader has not voted on it, and sees to the new steps' locks and time itself.
    Turn,
    /// This leader will vote on it under the locks and the time limit that it has.
    Locks,
    /// Its shard may vote on it at any time, and will not hear of the new run.
    Steps,
    /// This verdict on it counts, from a vote or from that loan. The decision may carry other steps.
    Verdict(&'a Verdict, Option<&'a Loan>, &'a Terms<'a>),
}

/// What a decider knows when it runs a script last.
pub(crate) struct Terms<'a> {
    pub program: &'a Transaction,
    pub lent_records: &'a [Write],
    pub moment: (TokenWindow, Timestamp),
    pub budget: Budget,
    /// Every shard logs the revisions, and one with small disks has no room for more than this.
    pub most_bytes: u64,
}

/// What follows if the later run takes the earlier one's place.
#[derive(Default)]
pub(crate) struct Replacement {
    /// The new parts of the shards that have given no verdict, and can still be told.
    pub parts: Parts,
    pub revisions: Revisions,
    /// The lenders on whose records the new steps decline, with their new verdicts.
    pub declines: Vec<(ShardId, Verdict)>,
    /// What the new steps write to the lent keys.
    pub lent_writes: Vec<Write>,
}

/// The parts that a decision carries for other shards. Only this module can make one.
#[derive(Clone, Default)]
pub(crate) struct Revisions(Vec<(ShardId, Packed)>);

/// `None` unless the `new` parts bear out all that rests on the `old` ones.
pub(crate) fn may_replace(old: &[Earlier], mut new: Parts) -> Option<Replacement> {
    if !keeps_spans(old, &new) {
        return None;
    }
    let mut replacement = Replacement::default();
    for &Earlier { shard, part: was, reliance } in old {
        // A run may have ended before it came to some shard.
        let part = new.iter().position(|(it, _)| *it == shard).map(|at| new.remove(at).1);
        match reliance {
            Reliance::Nothing => {
                // The limit for `TIME` comes with the request.
                let has_limit = || old.iter().any(|it| has_read_time(&it.part.steps));
                let keeps_route =
                    |it: &Part| !it.is_cross_shard_read && (!has_read_time(&it.steps) || has_limit());
                replacement.parts.push((shard, part.filter(keeps_route)?));
            }
            Reliance::Turn => replacement.parts.push((shard, part?)),
            Reliance::Locks => replacement.parts.push((shard, part.filter(|it| use_alike(was, it))?)),
            Reliance::Steps => part.filter(|it| *it == **was).map(drop)?,
            Reliance::Verdict(verdict, loan, terms) => {
                replacement.settle((shard, was), part.unwrap_or_default(), (verdict, loan), terms)?
            }
        }
    }
    new.is_empty().then_some(replacement)
}

/// Whether every shard may still withdraw by the spans that it was sent.
fn keeps_spans(old: &[Earlier], new: &Parts) -> bool {
    if !old.iter().any(|it| it.part.is_loose() && !matches!(it.reliance, Reliance::Nothing)) {
        return true;
    }
    let all = Vec::from_iter(old.iter().map(|it| it.part.sharing().cloned().unwrap_or_default()));
    !new.is_empty()
        && Sharing::hold_for(&all, &Vec::from_iter(new.iter().map(|(shard, part)| (*shard, part))))
}

/// Whether they use the same keys in the same way, and `TIME` too.
fn use_alike(old: &Part, new: &Part) -> bool {
    let [old_uses, new_uses] = [old, new]
        .map(|part| BTreeSet::from_iter(part.steps.iter().map(|step| (&step.key, step.op.writes()))));
    old_uses == new_uses && has_read_time(&old.steps) == has_read_time(&new.steps)
}

impl Replacement {
    /// Makes the `verdict` on an `old` part hold for the `new` one.
    fn settle(
        &mut self,
        (shard, old): (ShardId, &PreparedPart),
        new: Part,
        (verdict, loan): (&Verdict, Option<&Loan>),
        terms: &Terms,
    ) -> Option<()> {
        let is_lent = |step: &Step| loan.is_some_and(|loan| loan.reads(&step.key));
        if new == **old && !old.steps.iter().any(is_lent) {
            return Some(());
        }
        let [(old_lent, old_rest), (new_lent, new_rest)] =
            [&old.steps, &new.steps].map(|steps| steps.iter().cloned().partition::<Vec<_>, _>(is_lent));
        if !is_revisable(old, terms.program)
            || !new.may_be_revised()
            || new.token != old.token
            || !fits(&old_rest, &new_rest, verdict, loan.is_some())
        {
            return None;
        }
        if !new_lent.is_empty() {
            let run = run_on_lent((&old_lent, new_lent), terms.lent_records, terms.moment, terms.budget)?;
            match (verdict, run.verdict) {
                (_, Verdict::Yes(outputs)) if outputs.is_empty() => self.lent_writes.extend(run.writes),
                (Verdict::Yes(_), declined) if declined.is_decline() => self.declines.push((shard, declined)),
                _ => return None,
            }
        }
        if new.steps != old.steps {
            self.revisions.0.push((shard, in_place_of(old, new).packed().clone()));
        }
        (self.revisions.iter().map(|(_, part)| part.len() as u64).sum::<u64>() <= terms.most_bytes)
            .then_some(())
    }
}

/// Its shard keeps the [counts of subscribers](crate::Proposed::revised_part) that it has written into its own copy.
fn is_revisable(old: &PreparedPart, program: &Transaction) -> bool {
    program.may_be_revised() && old.may_be_revised() && !old.is_loose()
}

impl Revisions {
    /// One that changes no step, if the part may have any.
    pub fn restating(shard: ShardId, old: &PreparedPart, program: &Transaction) -> Self {
        Self(Vec::from_iter(is_revisable(old, program).then(|| (shard, old.packed().clone()))))
    }
}

impl Deref for Revisions {
    type Target = [(ShardId, Packed)];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl From<Revisions> for Box<[(ShardId, Packed)]> {
    fn from(revisions: Revisions) -> Self {
        revisions.0.into()
    }
}

/// A part of a later run. It stays one of a write with all the old shards, whatever is left of that.
pub(crate) fn in_place_of(old: &PreparedPart, Part { steps, token, .. }: Part) -> PreparedPart {
    let Part { output_quota_bytes, is_cross_shard_read, .. } = **old;
    old.with_steps_of(Part { steps, token, output_quota_bytes, is_cross_shard_read })
}

#[cfg(test)]
mod tests {
    use skein_data::script::Eval;
    use skein_data::{Key, Level, Op, Publish};

    use super::*;

    fn part(ops: &[(&'static str, Op)]) -> Part {
        let step = |(position, (key, op)): (u32, &(&'static str, Op))| Step {
            position,
            key: Key::data(*key),
            op: op.clone(),
        };
        Part { steps: (0..).zip(ops).map(step).collect(), ..Part::default() }
    }

    fn set(key: &'static str, value: &'static str) -> (&'static str, Op) {
        (key, Op::Set(value.into()))
    }

    #[test]
    fn each_reliance_allows_its_own_changes() {
        let (program, yes) = (Transaction { steps: Vec::new(), token: None }, Verdict::Yes(Vec::new()));
        let (moment, budget) = (Default::default(), Budget::FULL);
        let terms = Terms { program: &program, lent_records: &[], moment, budget, most_bytes: 999 };
        let old = PreparedPart::from(part(&[set("a", "1")]));
        let same = || (0, part(&[set("a", "1")]));
        let runs = [
            vec![same()],
            vec![(0, part(&[set("a", "2")]))],
            vec![(0, part(&[set("b", "1")]))],
            vec![(0, part(&[set("a", "1"), ("a", Op::ReadTime)]))],
            vec![],
            vec![same(), (1, part(&[set("b", "1")]))],
        ];
        for (reliance, expected) in [
            (Reliance::Nothing, [true, true, true, false, false, false]),
            (Reliance::Turn, [true, true, true, true, false, false]),
            (Reliance::Locks, [true, true, false, false, false, false]),
            (Reliance::Steps, [true, false, false, false, false, false]),
            (Reliance::Verdict(&yes, None, &terms), [true, true, false, false, true, false]),
        ] {
            let old = [Earlier { shard: 0, part: &old, reliance }];
            assert_eq!(runs.clone().map(|run| may_replace(&old, run.into()).is_some()), expected);
        }
    }

    /// A node of release 0.4.0 may have allowed loans all the same.
    #[test]
    fn a_request_that_may_not_be_revised_gets_no_revision_that_changes_nothing() {
        let publish = Op::Publish(Publish { message: "sold".into(), is_sharded: false, receivers: 0 }.into());
        let old = PreparedPart::from(part(&[("news", publish)]));
        for (level, revisions) in [(Level::DATABASES, 0), (Level::FIXES, 1)] {
            let script = Op::Eval(Eval { level, ..Eval::procedure("rename", Vec::new(), true) }.into());
            let steps = [&part(&[("", script)]).steps[..], &old.steps].concat();
            assert_eq!(Revisions::restating(0, &old, &Transaction { steps, token: None }).len(), revisions);
        }
    }
}
