//! Fields' deadlines, beside a model that is a map.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use skein_data::{
    Answer, Blob, Deadline, Due, ExpireIf, ExpiryOp, HashOp, Key, Op, Output, RetryReason, Sample, Space,
};

use super::{Database, transaction};

fn hold(name: &Blob, lifetime_ms: u64) -> Op {
    let deadline = Some(Deadline::In(lifetime_ms));
    ExpiryOp::Set { value: "held".into(), condition: None, deadline }.on_field(name.clone())
}

impl Database {
    /// Runs it as a delegate would. Also returns how often it was postponed.
    fn settle(&mut self, ops: &[Op]) -> (Vec<Output>, usize) {
        for postponements in 0.. {
            match self.run(transaction(ops.iter().map(|op| ("a", op.clone())))) {
                Answer::Committed(outputs) => {
                    return (outputs.into_iter().map(|it| it.1).collect(), postponements);
                }
                Answer::Postponed(reason) => {
                    let RetryReason::Due(due) = *reason else { panic!("{reason:?}") };
                    self.run(Due::expire(due.iter().cloned()));
                }
                other => panic!("{other:?}"),
            }
        }
        unreachable!()
    }

    /// One step of the search for due keys.
    fn sweep(&mut self) {
        let due = self.index().into_iter().map(|deadline_ms| Due { deadline_ms, key: Key::data("a") });
        if due.len() > 0 {
            self.run(Due::expire(due));
        }
    }

    fn index(&self) -> Vec<u64> {
        let entries = self.records.keys().filter(|key| key.space == Space::Deadline);
        entries.map(|key| Due::in_entry(&key.name).0).collect()
    }
}

proptest! {
    /// Unless it `sweeps`, due fields stay stored until a write meets one.
    #[test]
    fn fields_and_their_key_end_at_their_own_deadlines(
        script in prop::collection::vec((0..12_u8, 0..60_usize, 1..9_u64), 1..300),
        unit_ms in prop::sample::select(&[1, 1_000][..]),
        sweeps: bool,
    ) {
        let (mut database, mut fields, mut own_ms) = (Database::default(), BTreeMap::<Blob, Option<u64>>::new(), None);
        for (kind, number, units) in script {
            // Some names lie apart from their pages and nodes.
            let name = Blob::from(format!("{}{number}", "n".repeat([0, 20, 200, 600][number % 4])));
            let (now_ms, lifetime_ms) = (database.window.now_ms, unit_ms * units);
            let limit = ExpiryOp::Limit(Deadline::In(lifetime_ms), ExpireIf::default());
            let mut change = |deadline_ms| fields.get_mut(&name).into_iter().for_each(|it| *it = deadline_ms);
            let op = match kind {
                0 => { change(Some(now_ms + lifetime_ms)); limit.on_field(name.clone()) }
                1 => { change(None); ExpiryOp::Persist.on_field(name.clone()) }
                2 => { fields.insert(name.clone(), None); HashOp::Set(name.clone(), "set".into()).into() }
                3 => { fields.remove(&name); HashOp::Delete(name.clone()).into() }
                4 => { fields.entry(name.clone()).or_default(); HashOp::SetIfAbsent(name.clone(), "new".into()).into() }
                5 if number < 10 => { own_ms = Some(now_ms + lifetime_ms); limit.into() }
                5 => { own_ms = None; ExpiryOp::Persist.into() }
                6 if number < 20 => { database.window.now_ms += unit_ms; Op::Exists }
                _ => { fields.insert(name.clone(), Some(now_ms + lifetime_ms)); hold(&name, lifetime_ms) }
            };
            let now_ms = database.window.now_ms;
            fields.retain(|_, deadline_ms| [*deadline_ms, own_ms].into_iter().flatten().all(|ms| ms > now_ms));
            own_ms.take_if(|_| fields.is_empty());
            database.settle(&[op]);
            if sweeps {
                database.sweep();
            }

            let left = |deadline_ms: Option<Option<u64>>| {
                Output::Integer(deadline_ms.map_or(-2, |ms| ms.map_or(-1, |ms| (ms - now_ms) as i64)))
            };
            let reads = [HashOp::Length.into(), ExpiryOp::Pttl.into(), ExpiryOp::Pttl.on_field(name.clone())];
            let length = Output::Integer(fields.len() as i64);
            let expected = [length, left((!fields.is_empty()).then_some(own_ms)), left(fields.get(&name).copied())];
            prop_assert_eq!(database.settle(&reads).0, expected);
            let sample = |count, repeats| HashOp::Random { sample: Sample { count, repeats, seed: now_ms }, with_values: false };
            let reads = [HashOp::All, HashOp::TimedNames, sample(99, false), sample(3, true), HashOp::Exists(name.clone())];
            let (outputs, postponements) = database.settle(&reads.map(Op::from));
            let [Output::Fields { fields: all, .. }, timed, distinct, repeated, exists] = &outputs[..] else { panic!() };
            let names = |output: &Output| BTreeSet::from_iter(output.clone().elements());
            let alive = BTreeSet::from_iter(fields.keys().cloned());
            prop_assert!(all.iter().map(|(name, _)| name).eq(&alive) && names(distinct) == alive && postponements == 0);
            prop_assert!(names(timed).iter().eq(alive.iter().filter(|&name| fields[name].is_some())));
            prop_assert!(names(repeated).is_subset(&alive) && (alive.is_empty() || repeated.clone().elements().len() == 3));
            prop_assert_eq!(exists, &Output::flag(alive.contains(&name)));
            if !sweeps && database.index().first().is_some_and(|&due_ms| due_ms <= now_ms) {
                continue;
            }
            let first_ms = fields.values().flatten().copied().chain(own_ms).min();
            prop_assert_eq!(database.index(), Vec::from_iter(first_ms));
            let last_ms = fields.values().map(|ms| ms.unwrap_or(u64::MAX)).max().filter(|&ms| ms < u64::MAX);
            let end_ms = database.records.get(&Key::data("a")).and_then(|record| record.end_ms(Default::default()));
            prop_assert_eq!(end_ms, last_ms.into_iter().chain(own_ms).min());
        }
    }
}

#[test]
fn many_fields_with_one_deadline_go_in_several_steps() {
    let mut database = Database::default();
    database.settle(&[HashOp::Set("stays".into(), "1".into()).into()]);
    for first in (0..5_000).step_by(500) {
        database
            .settle(&Vec::from_iter((first..first + 500).map(|number| hold(&number.to_string().into(), 9))));
    }
    database.window.now_ms = 9;
    database.run(Due::expire([Due { deadline_ms: 9, key: Key::data("a") }]));
    assert_eq!(database.index(), [9]);
    assert_eq!(database.settle(&[HashOp::Length.into()]), (vec![Output::Integer(1)], 0));
    let all = Output::Fields { next: 0, fields: vec![("stays".into(), "1".into())] };
    assert_eq!(database.settle(&[HashOp::All.into()]), (vec![all], 1));
    database.sweep();
    assert_eq!(database.index(), []);
}

#[test]
fn each_field_of_a_crowd_ends_on_time_and_no_read_waits_for_it() {
    let mut database = Database::default();
    database.settle(&Vec::from_iter((1..=1_000).map(|ms| hold(&ms.to_string().into(), ms))));
    for now_ms in 0..=1_000 {
        database.window.now_ms = now_ms;
        let expected = (vec![Output::Integer(1_000 - now_ms as i64)], usize::from(now_ms == 1_000));
        assert_eq!(database.settle(&[HashOp::Length.into()]), expected);
    }
}
