//! What a shard can lend to a script's decider, so that the script need not wait at its keys.
//!
//! There are two kinds of key. If the script has read one, the decider gets its records and certifies the steps on it. If the script only
//! appends to one, the shard can tell that this will succeed, whichever other such appends come first.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::fitting::is_open;
use crate::expected::Expected;
use crate::{
    Applied, Budget, CollectionOp, Key, Misses, Op, Part, Record, SetOp, ShardTime, SortedSetOp, Step,
    Timestamp, TokenWindow, Traits, Value, ValueType, View, Write, run_within,
};

/// A table that is far from full has room in each page for one part of any size, and for this many names from each of this many more.
const MAX_NAMES_IN_CHAIN: usize = 4;
const MAX_AHEAD_AT_TABLE: usize = 256;

/// How a part uses a key that can be lent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Usage {
    /// Its script has seen the key, and no step on that depends on the shard's time or history.
    Reads,
    /// All its steps there are [open](super::fits) writes of this type.
    Appends(ValueType),
}

impl Part {
    /// The keys that its shard could lend.
    pub fn lendable_keys(&self) -> BTreeMap<&Key, Usage> {
        let mut by_key = BTreeMap::<_, Vec<_>>::new();
        self.steps.iter().enumerate().for_each(|(at, step)| by_key.entry(&step.key).or_default().push(at));
        by_key.into_iter().filter_map(|(key, steps)| Some((key, self.usage(&steps)?))).collect()
    }

    fn usage(&self, steps: &[usize]) -> Option<Usage> {
        let ops = || steps.iter().map(|&at| &self.steps[at].op);
        if ops().any(|op| matches!(op, Op::Expect(expected) if *expected != Expected::Success)) {
            return ops().all(|op| op.traits().needs_only_records).then_some(Usage::Reads);
        }
        let appended = |&at: &usize| match &self.steps[at].op {
            _ if !is_open(&self.steps, at) => None,
            Op::Set(_) => Some(ValueType::String),
            Op::Collection(op) => Some(CollectionOp::value_type(op)),
            _ => None,
        };
        let mut types = steps.iter().filter(|&&at| !matches!(self.steps[at].op, Op::Expect(_))).map(appended);
        let first = types.next()??;
        types.all(|other| other == Some(first)).then_some(Usage::Appends(first))
    }

    /// Whether its collections are far from every limit that other values, or many appends before it, could reach.
    pub fn has_room_for_appends(&self, view: &impl View) -> bool {
        let is_append =
            |step: &&Step| matches!(step.op, Op::Collection(_)) && step.op.without_values().is_some();
        let has_room = |record: Record| match record.value {
            Value::Stream(stream) if stream.state.counters.last_id.ms == u64::MAX => false,
            // Another name could be that of a due field, whose write must wait.
            Value::TimedHash(_) => false,
            value => value.collection().is_none_or(|collection| collection.is_far_from_full()),
        };
        let mut keys = self.steps.iter().filter(is_append).map(|step| &step.key);
        keys.all(|key| view.get_if_cached(key).is_some_and(|record| record.is_none_or(has_room)))
    }

    /// How many such appends may be undelivered ahead of its own at `key`. Whatever names they come to store, no page then outgrows its limit.
    pub fn most_ahead(&self, key: &Key) -> Option<usize> {
        let names = |step: &Step| match &step.op {
            Op::Collection(op) if step.key == *key => match &**op {
                CollectionOp::Hash(_) => 1,
                CollectionOp::Set(SetOp::Add(members)) => members.len(),
                CollectionOp::SortedSet(SortedSetOp::Add { members, .. }) => members.len(),
                _ => 0,
            },
            _ => 0,
        };
        match self.steps.iter().map(names).sum() {
            0 => None,
            1..=MAX_NAMES_IN_CHAIN => Some(MAX_AHEAD_AT_TABLE),
            _ => Some(0),
        }
    }

    /// The records that its steps on `key` read, unless they cost more than `budget`.
    pub fn records_at(
        &self,
        key: &Key,
        time: ShardTime,
        budget: Budget,
        view: &impl View,
    ) -> Option<Vec<Write>> {
        let misses = view.miss_count();
        let (snapshot, (due, _), _) = self.snapshot(&BTreeSet::from([key.clone()]), time, budget, view)?;
        // A loan leaves out its records' deadlines, without which those of fields mean nothing.
        let mut records = snapshot.records.iter().flat_map(|(_, record)| record);
        let has_timed_fields = records.any(|record| matches!(record.value, Value::TimedHash(_)));
        (!has_timed_fields
            && snapshot.truncated_at.is_none()
            && due.is_empty()
            && view.miss_count() == misses)
            .then_some(snapshot.records)
    }
}

/// Certifies the steps `new` on the `records` of lent keys, in place of the steps `old`. `None` if they need other records, or do more
/// to a key than the old ones could. The lender's locks, and the lists of keys that it confirms, go by those.
pub fn run_on_lent(
    (old, new): (&[Step], Vec<Step>),
    records: &[Write],
    (window, timestamp): (TokenWindow, Timestamp),
    budget: Budget,
) -> Option<Applied> {
    let is_covered = |step: &Step| {
        let old_does =
            |does: fn(Traits) -> bool| old.iter().any(|was| was.key == step.key && does(was.op.traits()));
        let effects: [fn(Traits) -> bool; 3] = [|it| it.writes, |it| it.may_create, |it| it.may_remove];
        effects.into_iter().all(|does| !does(step.op.traits()) || old_does(does))
    };
    if !new.iter().all(|step| step.op.traits().needs_only_records && is_covered(step)) {
        return None;
    }
    let view = Lent { records, misses: Misses::default() };
    run_within(budget, &Part { steps: new, ..Part::default() }, window, timestamp, &view)
}

struct Lent<'a> {
    records: &'a [Write],
    misses: Misses,
}

impl View for Lent<'_> {
    fn is_partial(&self) -> bool {
        true
    }

    fn get(&self, key: &Key) -> Option<Record> {
        self.try_get(key).flatten()
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        let found = self.records.iter().find(|(other, _)| other == key).map(|(_, record)| record.clone());
        if found.is_none() {
            self.misses.note(key);
        }
        found
    }

    fn get_if_small(&self, key: &Key) -> Option<Option<Record>> {
        self.try_get(key)
    }

    fn misses(&self) -> Option<&Misses> {
        Some(&self.misses)
    }
}
