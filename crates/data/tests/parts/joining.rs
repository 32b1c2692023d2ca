//! A transaction that is rerouted is joined and split again, perhaps several times.

use proptest::prelude::*;
use proptest::sample::select;
use skein_data::{Key, Op, SlotMap, Step, Token, TokenUse, Transaction};

use crate::{any_database, any_transaction};

fn any_with_token() -> impl Strategy<Value = Transaction> {
    let token =
        |name| Token { key: Key::token(name), sent_ms: Some(0), purpose: TokenUse::Once { fingerprint: 0 } };
    let tokens = prop::option::of(select(&["a", "b", "c"]).prop_map(token));
    (any_transaction(), tokens).prop_map(|(transaction, token)| Transaction { token, ..transaction })
}

fn rerouted(request: Transaction, shards: u16) -> Transaction {
    Transaction::join(request.split(&SlotMap::even(shards)).into_iter().map(|(_, part)| part))
}

proptest! {
    #[test]
    fn a_block_is_joined_exactly(
        mut request in any_with_token(),
        flushes in prop::collection::vec(any::<prop::sample::Index>(), 0..3),
        shards in 1..5_u16,
    ) {
        for at in flushes {
            let step = at.get_mut(&mut request.steps);
            *step = Step { position: step.position, key: Key::all(), op: Op::Flush };
        }
        prop_assert_eq!(rerouted(request.clone(), shards), request);
    }

    /// Its tokens change places with other steps.
    #[test]
    fn reroutings_change_neither_the_answers_nor_the_writes_of_a_batch(
        mut database in any_database(),
        members in prop::collection::vec(
            any_with_token().prop_filter("it watches", |it| it.steps.iter().all(|step| step.op != Op::Version)),
            1..4,
        ),
        earlier_shards in prop::collection::vec(1..5_u16, 1..4),
        shards in 1..5_u16,
    ) {
        let (batch, mut expected) = (Transaction::batch(&members), database.clone());
        let joined = earlier_shards.into_iter().fold(batch.clone(), rerouted);
        prop_assert_eq!(database.run_on(shards, joined), expected.run_on(shards, batch));
        prop_assert_eq!(database.records, expected.records);
    }
}
