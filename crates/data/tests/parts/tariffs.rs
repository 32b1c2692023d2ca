//! What a part pays with and without an `Op::Large`.

use proptest::prelude::*;
use proptest::sample::select;
use skein_data::limits::{MAX_COST_BYTES, MAX_VALUE_BYTES};
use skein_data::script::Expected;
use skein_data::{
    Answer, Blob, End, HashOp, ListOp, Op, Output, Rejection, Search, StepError, Timestamp, Verdict,
    apply_alone,
};

use crate::{Database, transaction};

fn with_list(elements: Vec<Blob>) -> Database {
    let mut database = Database::default();
    database.run(transaction([("a", ListOp::Push { end: End::Last, elements, creates: true }.into())]));
    database
}

fn marked(is_large: bool, ops: Vec<(&'static str, Op)>) -> Vec<(&'static str, Op)> {
    ops.into_iter().chain(is_large.then_some(("a", Op::Large))).collect()
}

fn cost(database: &Database, is_large: bool, op: impl Into<Op>, times: usize) -> u64 {
    let part = transaction(marked(is_large, vec![("a", op.into()); times])).into();
    apply_alone(&part, database.window, Timestamp::default(), &database.records).cost.total_bytes()
}

#[test]
fn a_search_pays_for_the_size_of_what_it_passes_unless_its_part_is_large() {
    let database = with_list((0..2_000).map(|id| id.to_string().into()).collect());
    let find = || ListOp::Find(Search::new("none".into(), End::First, 1));
    assert_eq!(cost(&database, false, find(), 3), cost(&database, false, ListOp::Range(0, -1), 3));
    let again = |is_large| cost(&database, is_large, find(), 2) - cost(&database, is_large, find(), 1);
    assert!(again(false) > 20 * 2_000 && again(true) < 3 * 2_000, "{} and {}", again(false), again(true));
}

#[test]
fn a_large_part_pays_for_each_element_that_it_decodes() {
    let database = with_list(vec!["same".into(); 2_000]);
    let again =
        |is_large, op: ListOp| cost(&database, is_large, op.clone(), 2) - cost(&database, is_large, op, 1);
    let skipping = Search { skip: 2_000, ..Search::new("same".into(), End::First, 1) };
    assert!(again(true, ListOp::Find(skipping)) > 16 * 2_000);
}

/// The number of records in the answer to a large part that has guessed wrongly of all these keys, and how many it has read.
fn fetched_and_read(keys: usize, value_bytes: usize) -> (usize, u64) {
    let names = Vec::from_iter((0..keys).map(|n| &*format!("{{a}}{n}").leak()));
    let mut database = Database::default();
    database.run(transaction(names.iter().map(|&name| (name, Op::Set(vec![0; value_bytes].into())))));
    let guesses = names.iter().flat_map(|&name| [(name, Op::Exists), (name, Op::Expect(Expected::Unknown))]);
    let part = transaction(marked(true, guesses.collect())).into();
    let run = apply_alone(&part, database.window, Timestamp::default(), &database.records);
    let Verdict::Stale(snapshot) = run.verdict else { panic!("it is not stale") };
    (snapshot.records.len(), run.cost.bytes / value_bytes as u64)
}

#[test]
fn a_stale_large_part_collects_only_so_many_records_in_one_turn() {
    assert_eq!(fetched_and_read(30_000, 100).0, 10_001);
    // Each is read for the validation, and again only if the answer has room for it.
    let (fetched, read) = fetched_and_read(2_000, 10_000);
    assert!(fetched > 800 && read <= 2_000 + fetched as u64 + 1, "{fetched} of {read}");
}

#[test]
fn a_large_part_pays_for_a_small_record_once() {
    let mut database = Database::default();
    database.run(transaction([("a", HashOp::Set("field".into(), "value".into()).into())]));
    let costs = |is_large| [1, 100].map(|times| cost(&database, is_large, HashOp::Length, times));
    assert_eq!((costs(false)[1], costs(true)[1]), (100 * costs(false)[0], costs(true)[0]));
}

#[test]
fn a_large_part_may_read_twice_as_much_and_write_no_more() {
    let names = Vec::from_iter((0..70).map(|n| &*format!("{{a}}{n}").leak()));
    let (mut database, set) = (Database::default(), Op::Set(vec![0; MAX_VALUE_BYTES].into()));
    names.iter().for_each(|&name| _ = database.run(transaction([(name, set.clone())])));
    let values = MAX_COST_BYTES as usize / MAX_VALUE_BYTES;
    for (is_large, op, most) in
        [(false, &Op::Length, values), (true, &Op::Length, 2 * values), (true, &set, values)]
    {
        let mut run = |count| {
            database.run(transaction(marked(
                is_large,
                names[..count].iter().map(|&it| (it, op.clone())).collect(),
            )))
        };
        assert!(matches!(run(most - 1), Answer::Committed(_)));
        assert!(matches!(
            run(most + 1),
            Answer::Rejected(Rejection::Failed { error: StepError::TooExpensive, .. })
        ));
    }
}

/// Around the sizes at which a node keeps only a prefix, and with the bytes that follow an element there.
fn any_element() -> impl Strategy<Value = Blob> {
    (select(&[0, 1, 2, 31, 32, 33, 128, 129, 130][..]), 0..2_u8, 0..2_u8).prop_map(|(bytes, first, last)| {
        Vec::from_iter((1..=bytes).map(|at| if at < bytes { first } else { last })).into()
    })
}

proptest! {
    #[test]
    fn a_search_finds_just_the_equal_elements(elements in prop::collection::vec(any_element(), 1..200), sought in any_element()) {
        let equal = (0..).zip(&elements).filter(|(_, element)| **element == sought).map(|(at, _)| Output::Integer(at));
        let expected = Answer::Committed(vec![(0, Output::Array(equal.collect()))]);
        let find = ListOp::Find(Search::new(sought, End::First, u64::MAX));
        prop_assert_eq!(with_list(elements).run(transaction([("a", find.into())])), expected);
    }
}
