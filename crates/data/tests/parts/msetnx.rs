//! Commands that set all of their keys or none, among other steps, as the logs of version 0.1.0 have them.

use proptest::prelude::*;
use proptest::sample::select;
use skein_data::{Answer, MsetnxOp, Op, SlotMap, Transaction};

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
