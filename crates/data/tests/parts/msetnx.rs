//! Commands that set all of their keys or none, among other steps, as the logs of version 0.1.0 have them.

use proptest::prelude::*;
use proptest::sample::select;
use skein_data::{Answer, MsetnxOp, Op, Output, SlotMap, Transaction};

use crate::{Database, any_database, any_op, transaction};

const MAX_COMMANDS: usize = 6;

pub fn any_block() -> impl Strategy<Value = Transaction> {
    let key = || select(&["a", "b", "c", "d"]);
    let command = prop_oneof![
        (key(), prop_oneof![any_op(), Just(Op::Delete)]).prop_map(Err),
        prop::collection::vec((key(), select(&["1", "x"]).prop_map(Into::into)), 2..4).prop_map(Ok),
    ];
    prop::collection::vec(command, 1..=MAX_COMMANDS).prop_map(|commands| {
        transaction(commands.into_iter().zip(0..).flat_map(|(command, number)| match command {
            Ok(pairs) => MsetnxOp::steps(number, &pairs).map(|(key, op)| (key, op.into())).collect(),
            Err((key, Op::Require(condition))) => vec![(key, Op::RequireBefore(condition))],
            Err(step) => vec![step],
        }))
    })
}

/// `MSETNX a x b x` as a second attempt logged it, after the first had found `b`.
fn second_attempt() -> Transaction {
    transaction(MsetnxOp::steps(0, &[("a", "x".into()), ("b", "x".into())]).map(|(key, op)| {
        let mut bytes = postcard::to_stdvec(&op).expect("a step can be encoded");
        // The guess follows the command's number, and changes from `None` to `Some(1)`.
        bytes.splice(1..2, [1, 1]);
        (key, postcard::from_bytes::<MsetnxOp>(&bytes).expect("its format is pinned").into())
    }))
}

#[test]
fn a_logged_second_attempt_checks_that_its_key_still_exists() {
    let (mut database, parts) = (Database::default(), second_attempt().split(&SlotMap::even(3)));
    assert_eq!(parts.len(), 2);
    assert!(matches!(database.run_parts(&parts), Answer::Postponed(_)));

    database.run(transaction([("b", Op::Set("1".into()))]));
    let Answer::Committed(outputs) = database.run_parts(&parts) else { panic!("the guess is right") };
    assert_eq!(Vec::from_iter(outputs.iter().map(|(_, output)| output)), [&Output::Integer(0); 2]);
    assert!(database.record("a").is_none());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5_000))]

    #[test]
    fn guessing_on_three_shards_ends_as_knowing_on_one(mut cut in any_database(), block in any_block()) {
        let mut whole: Database = cut.clone();
        let (before, answer) = (cut.records.clone(), cut.run_parts(&block.clone().split(&SlotMap::even(3))));
        match (answer, whole.run_on(1, block)) {
            (Answer::Postponed(_), _) => prop_assert_eq!(cut.records, before),
            // Which keys are found due first depends on the guesses.
            (_, Answer::Postponed(_)) => {}
            (answer, expected) => prop_assert_eq!((answer, cut.records), (expected, whole.records)),
        }
    }
}
