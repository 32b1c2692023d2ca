//! When the steps of a script's later run may replace those that a shard has certified, because they are sure to get the same verdict.
//!
//! A write whose reply is dropped need only succeed. For some writes that does not depend on what they store, which is then
//! **open**: a drawn seat can go to the rider's list, whichever seat it is. Keys, amounts and all that the script has seen are never open.

use std::collections::BTreeSet;

use crate::expected::Expected;
use crate::{
    Blob, CollectionOp, ExpiryOp, HashOp, Level, ListOp, NewId, Op, Part, Rejection, SetOp, SortedSetOp,
    Step, StreamOp, Transaction, Verdict,
};

impl Transaction {
    /// Whether the shard that decides its scripts last may give the other shards new steps. Release 0.4.0 stops at a revised part that
    /// counts subscribers.
    pub fn may_be_revised(&self) -> bool {
        let counts = || (0..self.steps.len()).any(|at| Step::question(&self.steps[at..]).is_some());
        let level = self.scripts().map(|eval| eval.level).min().unwrap_or(Level::NEWEST);
        !self.is_batch() && level >= Level::DATABASES && (level >= Level::FIXES || !counts())
    }
}

impl Verdict {
    /// Whether it shows that every open write would succeed, or that no step runs.
    pub fn is_independent_of_values(&self) -> bool {
        matches!(self, Self::Yes(_) | Self::DecidedByToken(_)) || self.is_decline()
    }

    /// Whether a requirement was false, on a part that has none of its script's endings. One with a name counts as the script's failure.
    pub fn is_decline(&self) -> bool {
        matches!(self, Self::No(Rejection::Declined { .. }) | Self::ScriptFailed(_))
    }
}

impl Op {
    /// The operation without its open values, if it is a write whose success depends on no value.
    pub fn without_values(&self) -> Option<Self> {
        let none = Blob::default;
        Some(match self {
            Self::Set(_) => Self::Set(none()),
            Self::Expiry(op) => match **op {
                ExpiryOp::Set { condition: None, deadline, .. } => {
                    ExpiryOp::Set { value: none(), condition: None, deadline }.into()
                }
                _ => return None,
            },
            Self::Collection(op) => match **op {
                // Whether a trim leaves the list in being depends on the number of elements.
                CollectionOp::List(ListOp::Push { end, creates, ref elements }) => {
                    ListOp::Push { end, creates, elements: vec![none(); elements.len()] }.into()
                }
                CollectionOp::List(ListOp::Trim(..)) => self.clone(),
                CollectionOp::Stream(StreamOp::Add {
                    id: NewId::Auto | NewId::Pinned(_),
                    creates,
                    trim,
                    ..
                }) => StreamOp::Add { id: NewId::Auto, words: Vec::new(), creates, trim }.into(),
                CollectionOp::Hash(HashOp::Set(..)) => HashOp::Set(none(), none()).into(),
                CollectionOp::Set(SetOp::Add(ref members)) => SetOp::Add(vec![none(); members.len()]).into(),
                CollectionOp::SortedSet(SortedSetOp::Add { ref members, only, counts_updates }) => {
                    let members = vec![Default::default(); members.len()];
                    SortedSetOp::Add { members, only, counts_updates }.into()
                }
                _ => return None,
            },
            _ => return None,
        })
    }

    /// Whether it uses a hash table, in which the names of fields can crowd a page.
    pub fn uses_table(&self) -> bool {
        use CollectionOp::{Hash, Set, SortedSet};
        matches!(self, Self::Collection(op) if matches!(**op, Hash(_) | Set(_) | SortedSet(_)))
    }
}

/// Whether the step at this index is a write with open values, whose output nobody gets.
pub(super) fn is_open(steps: &[Step], at: usize) -> bool {
    let is_dropped = steps.get(at + 1).is_some_and(|next| next.op == Op::Expect(Expected::Success));
    (is_dropped || !steps[at].op.traits().is_observed) && steps[at].op.without_values().is_some()
}

impl Part {
    /// Whether a decider may replace its steps. A leader writes the answer to a headcount into its own copy of the part.
    pub fn may_be_revised(&self) -> bool {
        !self.is_batch() && self.steps.iter().all(|step| step.op.traits().may_be_revised)
    }
}

/// Whether the steps `new` get `verdict` wherever the steps `old` do. Fields and members are open only if the tables `have_room`.
///
/// A step's position counts its script's calls, so a longer search for a free seat renumbers the later steps. And a run that finds none
/// ends early. Both fit a verdict that names no step.
pub fn fits(old: &[Step], new: &[Step], verdict: &Verdict, have_room: bool) -> bool {
    let names_no_step = match verdict {
        Verdict::Yes(outputs) => outputs.is_empty(),
        _ if verdict.is_independent_of_values() => false,
        _ => return old == new,
    };
    let Some((kept, dropped)) = old.split_at_checked(new.len()) else { return false };
    if dropped.first().is_some_and(|step| !names_no_step || matches!(step.op, Op::Expect(_))) {
        return false;
    }
    let mut read_later = BTreeSet::new();
    kept.iter().zip(new).enumerate().rev().all(|(at, (was, step))| {
        let is_open = is_open(new, at);
        let stays_open = is_open && !read_later.contains(&step.key) && (have_room || !step.op.uses_table());
        if !is_open
            && step.op.uses_key()
            && !matches!(&step.op, Op::Expiry(op) if matches!(**op, ExpiryOp::Limit(..)))
        {
            read_later.insert(&step.key);
        }
        was.key == step.key
            && (was.position == step.position || names_no_step)
            && (was.op == step.op || (stays_open && was.op.without_values() == step.op.without_values()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deadline, End, ExpireIf, Key};

    fn steps(first_position: u32, ops: &[Op]) -> Vec<Step> {
        let step = |(position, op): (u32, &Op)| Step { position, key: Key::data("k"), op: op.clone() };
        (first_position..).zip(ops).map(step).collect()
    }

    #[test]
    fn only_values_that_nothing_depends_on_are_open() {
        let push =
            |seat: &str| ListOp::Push { end: End::Last, elements: vec![seat.into()], creates: true }.into();
        let (dropped, yes) = (Op::Expect(Expected::Success), Verdict::Yes(Vec::new()));
        let fit = |write: &dyn Fn(&str) -> Op, after: &[Op], have_room| {
            let [old, new] = ["17", "18"].map(|seat| steps(0, &[&[write(seat)], after].concat()));
            fits(&old, &new, &yes, have_room)
        };
        let limit = ExpiryOp::Limit(Deadline::In(9), ExpireIf::default()).into();
        assert!(fit(&push, &[dropped.clone(), limit], false));
        assert!(!fit(&push, &[], false));
        assert!(!fit(&push, &[dropped.clone(), ListOp::Range(0, -1).into()], false));
        let dropped = &[dropped];
        assert!(!fit(&|seat| Op::Append(seat.into()), dropped, true));
        let set_field = |seat: &str| HashOp::Set(seat.into(), seat.into()).into();
        assert!(fit(&set_field, dropped, true) && !fit(&set_field, dropped, false));
    }

    #[test]
    fn steps_are_dropped_or_renumbered_only_under_a_verdict_that_names_none() {
        let ops = [Op::Add(1), Op::Get, Op::Expect(Expected::Success)];
        let (old, declined) = (steps(0, &ops), Verdict::No(Rejection::Declined { position: 0 }));
        for new in [steps(4, &ops), steps(0, &ops[..1]), Vec::new()] {
            assert!(fits(&old, &new, &Verdict::Yes(Vec::new()), false));
            assert!(!fits(&old, &new, &declined, false) && !fits(&old, &new, &Verdict::Moved, false));
        }
        assert!(!fits(&old, &old[..2], &Verdict::Yes(Vec::new()), false));
    }
}
