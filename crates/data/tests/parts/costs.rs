//! What a part may cost, and that it costs no more than it must.

use std::cell::Cell;

use proptest::prelude::*;
use skein_data::limits::{MAX_COST_BYTES, MAX_STEPS, MAX_VALUE_BYTES};
use skein_data::{
    Answer, Blob, Budget, Condition, Contents, Cost, Deadline, Due, ExpiryOp, HashOp, Key, MapStore, Op,
    Part, Record, Records, Rejection, SetOp, Space, Step, StepError, Timestamp, Transaction, Verdict, View,
    apply_alone, certify, replay, run_within,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Database, any_database, any_transaction, transaction};

/// Adds up what a real store would have copied.
struct Counting<'a>(&'a Records, Cell<usize>);

impl View for Counting<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        let record = self.0.get(key).cloned();
        self.1.update(|bytes| bytes + record.as_ref().map_or(0, Record::size_bytes));
        record
    }
}

fn large(bytes: usize) -> Blob {
    vec![b'7'; bytes].into()
}

fn on_keys(count: u32, op: &Op) -> Transaction {
    let step = |position| Step { position, key: Key::data(format!("k{position}")), op: op.clone() };
    Transaction { steps: (0..count).map(step).collect(), token: None }
}

impl Database {
    /// The bytes that a transaction would read from the store, and those that it would write.
    fn traffic(&self, transaction: Transaction) -> (usize, u64) {
        let view = Counting(&self.records, Cell::new(0));
        let writes = apply_alone(&transaction.into(), self.window, Timestamp::default(), &view).writes;
        (view.1.get(), writes.iter().map(|(key, record)| Cost::of(key, record.as_ref()).bytes).sum())
    }

    fn with_large_keys(count: u32, op: &Op) -> Self {
        let mut database = Self::default();
        for step in on_keys(count, op).steps {
            database.run(Transaction { steps: vec![step], token: None });
        }
        database
    }
}

#[test]
fn a_small_allowance_does_not_cover_a_small_record_that_is_output_many_times() {
    let database = Database::with_large_keys(1, &Op::Set(large(5_000)));
    let run = |count, allowance_bytes| {
        let (part, budget) =
            (transaction(vec![("k0", Op::Get); count]).into(), Budget { allowance_bytes, ..Budget::FULL });
        run_within(budget, &part, database.window, Timestamp::default(), &database.records)
    };
    assert!(run(3, 16_000).is_some() && run(4, 16_000).is_none());
    assert_eq!(run(60, u64::MAX).unwrap().output_bytes, 300_000);
}

#[test]
fn a_part_fails_at_the_step_that_passes_the_limit_and_reads_no_further() {
    let mut database = Database::with_large_keys(100, &Op::Set(large(MAX_VALUE_BYTES)));
    let touch = ExpiryOp::Limit(Deadline::In(5), Default::default()).into();
    for (op, position) in
        [(Op::Exists, 31), (Op::Require(Condition::Exists), 31), (Op::Delete, 31), (touch, 15)]
    {
        let failure = Rejection::Failed { position, error: StepError::TooExpensive };
        assert_eq!(database.run_on(1, on_keys(100, &op)), Answer::Rejected(failure));
        assert!(database.traffic(on_keys(100, &op)).0 as u64 <= MAX_COST_BYTES);
        assert!(matches!(database.clone().run_on(1, on_keys(position, &op)), Answer::Committed(_)));
    }
}

#[test]
fn a_large_record_is_read_and_written_once_however_many_steps_use_it() {
    let mut database = Database::default();
    database.run(transaction([("a", Op::Set(large(MAX_VALUE_BYTES - MAX_STEPS)))]));
    for op in [Op::Length, Op::Require(Condition::Exists), Op::Append("x".into())] {
        let steps = || transaction(std::iter::repeat_n(("a", op.clone()), MAX_STEPS));
        let (read, written) = database.traffic(steps());
        assert!(read <= MAX_VALUE_BYTES && written <= MAX_VALUE_BYTES as u64);
        assert!(matches!(database.run(steps()), Answer::Committed(_)));
    }
    let value = database.record("a").unwrap().string().unwrap();
    assert!(value.len() == MAX_VALUE_BYTES && value.ends_with(&[b'x'; MAX_STEPS]));
}

/// Names that all land in the first page of the hash `a`, until it has 4,096 pages.
fn colliding_names() -> impl Iterator<Item = Blob> {
    let names = (0..).map(|number: u64| Blob::from(number.to_string()));
    names.filter(|name| xxh3_64_with_seed(name, xxh3_64(b"a")).is_multiple_of(4_096))
}

#[test]
fn a_small_field_costs_nothing_for_its_large_neighbours() {
    let (mut database, mut names) = (Database::default(), colliding_names());
    for name in names.by_ref().take(60) {
        database.run(transaction([("a", HashOp::Set(name, large(MAX_VALUE_BYTES)).into())]));
    }
    let (read, written) =
        database.traffic(transaction([("a", HashOp::Increment(names.next().unwrap(), 1).into())]));
    assert!(read < 4_000 && written < 4_000, "{read} bytes read, {written} written");
}

#[test]
fn a_lookup_pays_for_names_that_collide_beyond_the_limit() {
    // XXH3 multiplies the second word of such a name by 0.
    let first = xxh3_64(b"a").wrapping_add(0xbe4b_a423_396c_feb8);
    let name = |number: u64| Blob::from([first, number, 0, 0].map(u64::to_le_bytes).concat());
    let fields = Contents::Hash((0..1_000).map(|number| (name(number), Blob::default())).collect());
    let failure = |error| Answer::Rejected(Rejection::Failed { position: 0, error });
    let mut database = Database::default();
    assert_eq!(database.run(transaction([("a", fields.clone().into())])), failure(StepError::FieldsCollide));
    let copy = Op::Collection(skein_data::CollectionOp::Copy(fields).into());
    assert!(matches!(database.run(transaction([("a", copy)])), Answer::Committed(_)));
    let lookups = (0..2_000).map(|_| ("a", HashOp::Get(name(1_000)).into()));
    let error = database.run(transaction(lookups));
    assert!(matches!(error, Answer::Rejected(Rejection::Failed { error: StepError::TooExpensive, .. })));
}

#[test]
fn a_page_cannot_be_made_to_grow_without_end() {
    let (mut database, mut names) = (Database::default(), colliding_names());
    // Each field takes 544 bytes of its page.
    let field = |name: Blob| HashOp::Set(name.clone(), large(512 - name.len())).into();
    let mut add = || database.run(transaction([("a", field(names.next().unwrap()))]));
    let refusal =
        (0..5_000).map(|_| add()).enumerate().find(|(_, answer)| !matches!(answer, Answer::Committed(_)));
    let failure = Rejection::Failed { position: 0, error: StepError::FieldsCollide };
    assert_eq!(refusal, Some((MAX_VALUE_BYTES.div_ceil(544), Answer::Rejected(failure))));
}

#[test]
fn a_page_cannot_be_made_to_grow_by_longer_values() {
    let (mut database, names) = (Database::default(), Vec::from_iter(colliding_names().take(2_500)));
    let mut set = |name: &Blob, bytes| {
        database.run(transaction([("a", HashOp::Set(name.clone(), large(bytes)).into())]))
    };
    let is_committed = |answer| matches!(answer, Answer::Committed(_));
    assert!(names.iter().all(|name| is_committed(set(name, 0))));
    let last = names.iter().find(|name| !is_committed(set(name, 500))).expect("the page has no limit");
    let failure = Rejection::Failed { position: 0, error: StepError::FieldsCollide };
    assert_eq!(set(last, 500), Answer::Rejected(failure));
    // These take no more room in the page.
    assert!(is_committed(set(&names[0], 500)) && is_committed(set(last, 5_000)));
}

#[test]
fn a_change_pays_for_the_fields_that_it_shifts_in_its_page() {
    let (mut database, mut names) = (Database::default(), Vec::from_iter(colliding_names().take(5_000)));
    names.sort_by_cached_key(|name| (xxh3_64_with_seed(name, xxh3_64(b"a")) as u32).reverse_bits());
    database.run(transaction([("a", Contents::Set(names.clone()).into())]));
    let mut churn = |name: &Blob| {
        let ops = [SetOp::Remove(vec![name.clone()]), SetOp::Add(vec![name.clone()])];
        database.run(transaction(ops.iter().cycle().take(MAX_STEPS).map(|op| ("a", op.clone().into()))))
    };
    assert!(matches!(churn(&names[4_999]), Answer::Committed(_)));
    assert!(matches!(
        churn(&names[0]),
        Answer::Rejected(Rejection::Failed { error: StepError::TooExpensive, .. })
    ));
}

#[test]
fn expiring_more_than_the_limit_allows_still_makes_progress() {
    let value = large(MAX_VALUE_BYTES);
    let set = ExpiryOp::Set { value, condition: None, deadline: Some(Deadline::In(1)) };
    let mut database = Database::with_large_keys(100, &set.into());
    database.window.now_ms += 1;
    for _ in 0..7 {
        database.run_on(1, Due::expire(database.records.due(database.window.time())));
    }
    assert!(database.records.keys().all(|key| key.space == Space::Deletion));
}

#[test]
fn adds_that_pass_each_other_do_not_change_each_others_cost() {
    let (mut database, part) = (Database::default(), Part::from(transaction([("a", Op::Add(1))])));
    let costs = [0, 1, i64::MIN].map(|n| {
        let cost = apply_alone(&part, database.window, Timestamp::default(), &database.records).cost;
        database.run(transaction([("a", Op::Add(n))]));
        cost
    });
    let last = apply_alone(&part, database.window, Timestamp::default(), &database.records).cost;
    assert_eq!(costs, [last; 3]);
}

/// As if the meter had changed since the vote.
#[test]
fn a_replay_keeps_to_the_vote_whatever_the_part_costs_now() {
    let value = large(MAX_VALUE_BYTES);
    let set = ExpiryOp::Set { value, condition: None, deadline: Some(Deadline::In(1)) };
    let Database { records, window, .. } = Database::with_large_keys(40, &set.into());
    let (timestamp, later) = (Timestamp::default(), skein_data::TokenWindow { now_ms: 1, ..window });
    let deletes = |count| on_keys(count, &Op::Delete);
    // The last two are cut short by the limit, and yet are not too expensive.
    let parts = [
        (deletes(20), window),
        (deletes(40), window),
        (deletes(40), later),
        (Due::expire(records.due(skein_data::ShardTime::at(1))), later),
    ];
    for ((transaction, window), limit_bytes) in
        parts.into_iter().zip([1, 4, 1, 1].map(|n| n * MAX_COST_BYTES / 2))
    {
        let part = Part::from(transaction);
        let voted =
            run_within(Budget { limit_bytes, ..Budget::FULL }, &part, window, timestamp, &records).unwrap();
        assert!(voted.verdict != certify(&part, window, &records));
        let view = Counting(&records, Cell::new(0));
        let replayed = replay(u64::MAX, &voted.verdict, &part, window, timestamp, &view).unwrap();
        assert!(replayed.verdict == voted.verdict && replayed.writes == voted.writes);
        assert!(matches!(voted.verdict, Verdict::Yes(_)) || view.1.get() == 0);
    }
}

#[test]
fn a_replay_on_other_data_says_so_and_ignores_conditions_but_not_failures() {
    let sale = transaction([("a", Op::Require(Condition::Absent)), ("b", Op::Add(1)), ("a", Op::Add(1))]);
    for (found, keys_written) in [("7", 2), ("no number", 0)] {
        let (mut database, voted) = (Database::default(), Verdict::Yes(Vec::new()));
        database.run(transaction([("a", Op::Set(found.into()))]));
        let Database { records, window, .. } = database;
        let replayed =
            replay(u64::MAX, &voted, &sale.clone().into(), window, Timestamp::default(), &records).unwrap();
        assert_eq!(replayed.verdict, Verdict::No(Rejection::Declined { position: 0 }));
        assert_eq!(replayed.writes.len(), keys_written);
    }
}

proptest! {
    /// A new leader votes again, and adds may have passed the part since the first vote.
    #[test]
    fn no_add_changes_a_verdict_at_any_limit(
        name_bytes in prop::sample::select(&[1, 490, 512, 513, 4_000]),
        ops in prop::collection::vec(prop::sample::select(&[Op::Add(1), Op::Require(Condition::AtLeast(i64::MIN))]), 1..5),
        added in prop::sample::select(&[0, 1, -1, i64::MIN + 5, i64::MAX - 5]),
    ) {
        let on_counter = |ops: Vec<Op>| {
            let step = |(op, position)| Step { position, key: Key::data(large(name_bytes)), op };
            Transaction { steps: ops.into_iter().zip(0..).map(step).collect(), token: None }
        };
        let (part, before, mut after) = (Part::from(on_counter(ops)), Database::default(), Database::default());
        after.run(on_counter(vec![Op::Add(added)]));
        for limit_bytes in (0..25_000).step_by(250) {
            let [first, second] = [&before, &after].map(|Database { records, window, .. }| {
                run_within(Budget { limit_bytes, ..Budget::FULL }, &part, *window, Timestamp::default(), records).unwrap()
            });
            prop_assert_eq!((first.verdict, first.cost), (second.verdict, second.cost));
        }
    }

    #[test]
    fn an_allowance_decides_only_whether_there_is_a_result(
        database in any_database(), transaction in any_transaction(), allowance_bytes in 0..3_000_u64,
    ) {
        let part = Part::from(transaction);
        let run = |bytes| run_within(Budget { allowance_bytes: bytes, ..Budget::FULL }, &part, database.window, Timestamp::default(), &database.records);
        let full = run(MAX_COST_BYTES).unwrap();
        match run(allowance_bytes) {
            Some(applied) => prop_assert_eq!((applied.verdict, applied.writes), (full.verdict, full.writes)),
            // A hash is taken to cost its whole size before it is read, and a later write may replace a larger one.
            None => prop_assert!(full.cost.total_bytes() + 200 > allowance_bytes),
        }
    }
}
