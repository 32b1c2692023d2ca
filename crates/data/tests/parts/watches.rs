//! `WATCH` notices every write, also of a key that ends up as it was.

use proptest::prelude::*;
use skein_data::{
    Answer, Condition, Contents, Deadline, Due, ExpiryOp, HashOp, KEPT_PERIODS, Key, Op, Output, Rejection,
    Space, Step, StepError, Timestamp, Transaction, Watched, deletion_floor,
};

use crate::{Database, any_database, any_transaction, set, transaction};

const PASSES: Answer = Answer::Committed(Vec::new());
const CONFLICT: Answer = Answer::Rejected(Rejection::Conflict);
const TOO_OLD: Answer = Answer::Rejected(Rejection::Failed { position: 0, error: StepError::WatchTooOld });

impl Database {
    /// Watches `a`, and returns a transaction that has only its guard.
    fn watch(&mut self) -> Transaction {
        let Answer::Committed(outputs) = self.run(transaction([("a", Op::Version)])) else { panic!() };
        let [(_, Output::Version(watched))] = outputs[..] else { panic!() };
        transaction([("a", Op::Guard(Condition::Unchanged(watched)))])
    }

    fn run_each(&mut self, name: &'static str, ops: impl IntoIterator<Item = Op>) {
        ops.into_iter().for_each(|op| _ = self.run(transaction([(name, op)])));
    }

    /// Drops what a store may drop.
    fn compact(&mut self) {
        let floor = Some(deletion_floor(self.window.period));
        self.records.retain(|key, record| key.space != Space::Deletion || record.deadline_ms >= floor);
    }
}

#[test]
fn a_key_that_comes_and_goes_has_changed() {
    let visits: [fn(&mut Database); 5] = [
        |database| database.run_each("a", [set(1), Op::Delete]),
        |database| _ = database.run(transaction([("a", set(1)), ("a", Op::Delete)])),
        |database| {
            database.run_each(
                "a",
                [HashOp::Set("f".into(), "v".into()), HashOp::Delete("f".into())].map(Op::from),
            );
        },
        |database| {
            database.run_each("a", [set(1), ExpiryOp::Limit(Deadline::In(1), Default::default()).into()]);
            database.window.now_ms += 1;
            database.run(Due::expire([Due {
                deadline_ms: database.window.now_ms,
                key: skein_data::Key::data("a"),
            }]));
        },
        |database| {
            database.run_each("a", [set(1)]);
            let steps = vec![Step { position: 0, key: Key::all(), op: Op::Flush }];
            database.run_on(1, Transaction { steps, token: None });
        },
    ];
    for (first, second) in visits.iter().flat_map(|first| visits.map(|second| (*first, second))) {
        let mut database = Database::default();
        for visit in [first, second] {
            let guard = database.watch();
            database.run_each("a", [Op::Delete, Contents::Set(Vec::new()).into()]);
            database.run_each("", [set(1), Op::Delete]);
            assert_eq!(database.run(guard.clone()), PASSES);
            visit(&mut database);
            assert_eq!(database.record("a"), None);
            assert_eq!(database.run(guard), CONFLICT);
        }
    }
}

#[test]
fn a_counter_made_anew_does_not_repeat_its_version() {
    for again in [5, 7] {
        let mut database = Database::default();
        database.run_each("a", [Op::Add(5)]);
        let guard = database.watch();
        database.run(transaction([("a", Op::Delete), ("a", Op::Add(again))]));
        assert_eq!(database.run(guard), CONFLICT);
    }
}

#[test]
fn a_watch_fails_once_a_later_deletion_may_have_been_forgotten() {
    for is_compacted in [false, true] {
        let mut database = Database::default();
        database.window.period = 10;
        let guard = database.watch();
        // These were proposed before the watch.
        database.window.period = 9;
        database.run_each("a", [set(1), Op::Delete]);
        for (period, expected) in [(9 + KEPT_PERIODS, CONFLICT), (10 + KEPT_PERIODS, TOO_OLD)] {
            database.window.period = period;
            if is_compacted {
                database.compact();
            }
            assert_eq!(database.run(guard.clone()), expected);
        }
    }
}

#[test]
fn forgetting_an_earlier_deletion_is_no_change_and_a_key_that_exists_has_no_time_limit() {
    let mut database = Database::default();
    database.run_each("a", [set(1), Op::Delete]);
    database.window.period = KEPT_PERIODS;
    let guard = database.watch();
    database.window.period += 1;
    database.compact();
    assert!(database.records.is_empty());
    assert_eq!(database.run(guard), PASSES);

    database.run_each("a", [Op::Add(1)]);
    let guard = database.watch();
    database.window.period += 10 * KEPT_PERIODS;
    assert_eq!(database.run(guard), PASSES);
}

/// Timestamps can fall after an unsafe recovery.
#[test]
fn a_deletion_is_a_change_although_the_watch_names_a_later_one() {
    for (deleted, watched, guarded) in [(5, 5, 5), (0, 0, 0), (4, 5, 4 + KEPT_PERIODS)] {
        let mut database = Database::default();
        database.window.period = deleted;
        database.run_each("a", [set(1), Op::Delete]);
        database.window.period = guarded;
        let later = Timestamp { counter: u64::MAX, shard: 0 };
        let lost = Watched::Missing { deleted: Some(later), period: watched };
        let answer = database.run(transaction([("a", Op::Guard(Condition::Unchanged(lost)))]));
        assert_eq!(answer, CONFLICT, "deleted in period {deleted}");
    }
}

/// The slot moves after the watch. Its new owner has been idle, and so still has a record that the former has forgotten.
#[test]
#[should_panic(expected = "Conflict")]
fn a_deletion_from_long_before_the_watch_is_no_change_at_a_new_owner() {
    let [mut source, mut target] = [(); 2].map(|()| Database::default());
    [&mut source, &mut target].into_iter().for_each(|shard| shard.run_each("a", [set(1), Op::Delete]));
    source.window.period = KEPT_PERIODS + 2;
    assert_eq!(target.run(source.watch()), PASSES);
}

proptest! {
    #[test]
    fn a_guard_fails_if_the_key_was_ever_different(
        mut database in any_database(),
        history in prop::collection::vec(any_transaction(), 1..8),
    ) {
        let (guard, mut has_differed) = (database.watch(), false);
        let value = |database: &Database| database.record("a").map(|record| record.value.clone());
        let watched = value(&database);
        for transaction in history {
            database.run(transaction);
            has_differed |= value(&database) != watched;
        }
        prop_assert!(!has_differed || database.run(guard) == CONFLICT);
    }
}
