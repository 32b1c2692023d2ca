//! What steps mean, and that the cut into parts does not change it.

use proptest::prelude::*;
use skein_data::limits::{MAX_OUTPUT_BYTES, MAX_VALUE_BYTES};
use skein_data::{Answer, Condition, Op, Output, Rejection, Step, StepError, Transaction, parse_integer};

use crate::{Database, any_database, any_transaction, set, transaction};

fn failed(position: usize, error: StepError) -> Answer {
    Answer::Rejected(Rejection::Failed { position: position as u32, error })
}

#[test]
fn steps_see_earlier_writes_but_guards_and_old_requirements_do_not() {
    let ops = [
        set(1),
        Op::RequireBefore(Condition::Absent),
        Op::Guard(Condition::Absent),
        Op::Increment(2),
        Op::Get,
    ];
    let answer = Database::default().run(transaction(ops.map(|op| ("a", op))));
    assert_eq!(answer, Answer::Committed(vec![(3, Output::Integer(3)), (4, Output::String("3".into()))]));
}

#[test]
fn a_requirement_sees_the_steps_before_it() {
    let pay = [Op::Require(Condition::AtLeast(120)), Op::Add(-120)];
    let basket = |balance| {
        let mut database = Database::default();
        database.run(transaction([("a", set(balance))]));
        database.run(transaction(pay.iter().chain(&pay).map(|op| ("a", op.clone()))))
    };
    assert_eq!(basket(239), Answer::Rejected(Rejection::Declined { position: 2 }));
    assert_eq!(basket(240), Answer::Committed(Vec::new()));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn the_first_requirement_declines_that_would_if_each_step_ran_alone(
        mut database in any_database(),
        mut whole in any_transaction(),
    ) {
        // Alone, a key could also expire between two steps.
        whole.steps.retain(|step| !matches!(step.op, Op::Guard(_) | Op::Expiry(_)));
        database.records.values_mut().for_each(|record| record.deadline_ms = None);
        let mut singly = database.clone();
        let is_decline = |answer: &Answer| matches!(answer, Answer::Rejected(Rejection::Declined { .. }));
        let alone = |step: &Step| singly.run(Transaction { steps: vec![step.clone()], token: None });
        let first = whole.steps.iter().map(alone).find(is_decline);
        prop_assert_eq!(Some(database.run(whole)).filter(is_decline), first);
    }
}

#[test]
fn a_conflict_outranks_the_first_decline_which_outranks_a_failure() {
    let ops = [
        ("a", set("x")),
        ("a", Op::Add(1)),
        ("a", Op::Require(Condition::Absent)),
        ("b", Op::Require(Condition::Exists)),
        ("c", Op::Guard(Condition::Exists)),
    ];
    let answer = |count| Database::default().run(transaction(ops[..count].to_vec()));
    assert_eq!(answer(2), failed(1, StepError::NotAnInteger));
    assert_eq!(answer(4), Answer::Rejected(Rejection::Declined { position: 2 }));
    assert_eq!(answer(5), Answer::Rejected(Rejection::Conflict));
}

#[test]
fn values_and_outputs_stay_within_their_limits() {
    let mut database = Database::default();
    let largest = set("x".repeat(MAX_VALUE_BYTES));
    database.run(transaction([("a", largest.clone()), ("b", largest)]));
    assert_eq!(
        database.run(transaction([("a", Op::Append("x".into()))])),
        failed(0, StepError::ValueTooLarge)
    );

    // Neither shard passes the limit alone.
    let fitting = MAX_OUTPUT_BYTES / MAX_VALUE_BYTES;
    let reads = |count| ["a", "b"].into_iter().cycle().take(count).map(|name| (name, Op::Get));
    assert!(matches!(database.run(transaction(reads(fitting))), Answer::Committed(_)));
    let too_much = transaction(reads(fitting + 1).chain([("c", set(1))]));
    assert_eq!(database.run(too_much), failed(fitting, StepError::OutputTooLarge));
    assert_eq!(database.record("c"), None);
}

#[test]
fn an_integer_has_one_spelling() {
    for n in [0, 7, -7, i64::MIN, i64::MAX] {
        assert_eq!(parse_integer(n.to_string().as_bytes()), Some(n));
    }
    for text in ["", "-", "-0", "+1", "01", " 1", "1 ", "1.0", "9223372036854775808"] {
        assert_eq!(parse_integer(text.as_bytes()), None, "{text:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn the_number_of_shards_does_not_show(mut whole in any_database(), transaction in any_transaction()) {
        let mut sharded = whole.clone();
        prop_assert_eq!(whole.run_on(1, transaction.clone()), sharded.run(transaction));
        prop_assert_eq!(whole.records, sharded.records);
    }

    #[test]
    fn only_a_commit_changes_anything(before in any_database(), transaction in any_transaction()) {
        let mut after = before.clone();
        if !matches!(after.run(transaction), Answer::Committed(_)) {
            prop_assert_eq!(before.records, after.records);
        }
    }

    #[test]
    fn an_equal_version_means_an_equal_value(
        before in any_database(),
        history in prop::collection::vec(any_transaction(), 1..6),
    ) {
        let mut after = before.clone();
        history.into_iter().for_each(|transaction| _ = after.run(transaction));
        for (key, old) in &before.records {
            let unchanged = after.records.get(key).filter(|new| new.version == old.version);
            prop_assert!(unchanged.is_none_or(|new| new.value == old.value));
        }
    }
}

/// Every transaction's keys pass through these, on a thread that is bound by cache misses.
#[test]
fn what_a_leader_holds_for_each_key_stays_small() {
    assert!(size_of::<Op>() <= 56 && size_of::<skein_data::Record>() <= 88 && size_of::<Output>() <= 48);
    assert!(size_of::<skein_data::Verdict>() <= 24 && size_of::<Answer>() <= 24);
}
