//! Fields' deadlines, beside a model that is a map.

use std::collections::BTreeMap;

use proptest::prelude::*;
use skein_data::{
    Answer, Blob, Deadline, Due, ExpireIf, ExpiryOp, HashOp, Key, Op, Output, RetryReason, Space,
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

    fn index(&self) -> Vec<u64> {
        let entries = self.records.keys().filter(|key| key.space == Space::Deadline);
        entries.map(|key| Due::in_entry(&key.name).0).collect()
    }
}

proptest! {
    /// All times are whole seconds, so no field is late for being in a crowd.
    #[test]
    fn fields_and_their_key_end_at_their_own_deadlines(
        script in prop::collection::vec((0..12_u8, 0..60_usize, 1..9_u64), 1..300),
    ) {
        let (mut database, mut fields, mut own_ms) = (Database::default(), BTreeMap::<Blob, Option<u64>>::new(), None);
        for (kind, number, seconds) in script {
            // Some names lie apart from their pages and nodes.
            let name = Blob::from(format!("{}{number}", "n".repeat([0, 20, 200, 600][number % 4])));
            let (now_ms, lifetime_ms) = (database.window.now_ms, 1_000 * seconds);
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
                6 if number < 20 => { database.window.now_ms += 1_000; Op::Exists }
                _ => { fields.insert(name.clone(), Some(now_ms + lifetime_ms)); hold(&name, lifetime_ms) }
            };
            let now_ms = database.window.now_ms;
            fields.retain(|_, deadline_ms| [*deadline_ms, own_ms].into_iter().flatten().all(|ms| ms > now_ms));
            own_ms.take_if(|_| fields.is_empty());
            database.settle(&[op]);

            let left = |deadline_ms: Option<Option<u64>>| {
                Output::Integer(deadline_ms.map_or(-2, |ms| ms.map_or(-1, |ms| (ms - now_ms) as i64)))
            };
            let reads = [HashOp::Length.into(), ExpiryOp::Pttl.into(), ExpiryOp::Pttl.on_field(name.clone())];
            let length = Output::Integer(fields.len() as i64);
            let expected = [length, left((!fields.is_empty()).then_some(own_ms)), left(fields.get(&name).copied())];
            prop_assert_eq!(database.settle(&reads).0, expected);
            let first_ms = fields.values().flatten().copied().chain(own_ms).min();
            prop_assert_eq!(database.index(), Vec::from_iter(first_ms));
            let last_ms = fields.values().map(|ms| ms.unwrap_or(u64::MAX)).max().filter(|&ms| ms < u64::MAX);
            let end_ms = database.records.get(&Key::data("a")).and_then(|record| record.end_ms());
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
    assert_eq!(database.settle(&[HashOp::Length.into()]), (vec![Output::Integer(1)], 2));
    assert_eq!(database.index(), []);
}

#[test]
fn a_crowd_of_fields_goes_together_within_a_tenth_of_a_second_and_none_goes_early() {
    let mut database = Database::default();
    database.settle(&Vec::from_iter((1..=1_000).map(|ms| hold(&ms.to_string().into(), ms))));
    let mut postponements = 0;
    for now_ms in 0..=1_000 {
        database.window.now_ms = now_ms;
        let (outputs, count) = database.settle(&[HashOp::Length.into()]);
        let (Output::Integer(length), alive) = (&outputs[0], 1_000 - now_ms as i64) else { panic!() };
        assert!((alive..alive + 100).contains(length) && (alive > 0 || *length == 0), "{length} at {now_ms}");
        postponements += count;
    }
    assert!(postponements <= 12, "{postponements}");
}
