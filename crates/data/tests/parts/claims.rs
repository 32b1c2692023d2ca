//! A claim must cover all that a part does, or transactions would pass each other that do not commute.

use proptest::prelude::*;
use skein_data::{Claim, Condition, EscrowBounds, Key, Op, Part, Token, TokenUse, Transaction};

use crate::{Database, any_database, any_transaction, set, transaction};

fn claims(transaction: Transaction) -> Vec<(Key, Claim)> {
    Part::from(transaction).claims()
}

fn claim(ops: &[Op]) -> Claim {
    let mut claims = claims(transaction(ops.iter().map(|op| ("a", op.clone()))));
    assert_eq!(claims.len(), 1);
    claims.remove(0).1
}

fn counter_ops() -> impl Strategy<Value = Vec<Op>> {
    let op = prop_oneof![
        (-3..4_i64).prop_map(Op::Add),
        (-9..10_i64).prop_map(|bound| Op::Require(Condition::AtLeast(bound))),
        (-9..10_i64).prop_map(|bound| Op::Require(Condition::AtMost(bound))),
    ];
    prop::collection::vec(op, 1..4)
}

#[test]
fn only_adds_and_bounds_make_a_counter_claim() {
    let at_least = Op::Require(Condition::AtLeast(5));
    let bounds = EscrowBounds { down: -5, up: 2, thresholds: [5].into() };
    assert_eq!(claim(&[at_least.clone(), Op::Add(-5), Op::Add(2)]), Claim::Count(bounds));
    assert_eq!(claim(&[Op::Get, Op::Require(Condition::Exists), Op::Version]), Claim::Read);
    for ops in
        [[Op::Add(1), Op::Get], [Op::Exists, at_least], [Op::Increment(1), Op::Add(1)], [set(1), Op::Get]]
    {
        assert_eq!(claim(&ops), Claim::Write);
    }
}

#[test]
fn a_threshold_allows_for_the_adds_before_it_among_any_number_of_steps() {
    for others in 0..200 {
        let mut steps = Vec::from_iter((0..others).map(|number| (["c", "a", "b"][number % 3], Op::Add(1))));
        steps.insert(others / 2, ("a", Op::Require(Condition::AtLeast(0))));
        let added = steps[..others / 2].iter().filter(|(key, _)| *key == "a").count() as i128;
        let Claim::Count(bounds) = claims(transaction(steps)).remove(0).1 else { panic!() };
        assert_eq!(bounds.thresholds[..], [-added]);
    }
}

#[test]
fn a_token_is_claimed_apart_from_the_key_of_its_name() {
    let token = Some(Token { key: Key::token("a"), sent_ms: None, purpose: TokenUse::Outcome });
    let claims = claims(Transaction { token, ..transaction([("a", Op::Get)]) });
    assert_eq!(claims, [(Key::data("a"), Claim::Read), (Key::token("a"), Claim::Write)]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn what_is_only_claimed_for_reading_is_not_changed(before in any_database(), part in any_transaction()) {
        let mut after = before.clone();
        after.run(part.clone());
        let claims = claims(part);
        for key in ["a", "b", "c"].map(Key::data) {
            let may_change = claims.iter().any(|(claimed, claim)| *claimed == key && *claim != Claim::Read);
            prop_assert!(may_change || before.records.get(&key) == after.records.get(&key));
        }
    }

    /// Versions are compared too: a new leader may deliver the two in the other order.
    #[test]
    fn counter_claims_commute_when_no_threshold_is_within_reach(
        start in prop::option::of(-9..10_i64),
        ops in [counter_ops(), counter_ops()],
    ) {
        let all_bounds = ops.each_ref().map(|ops| match claim(ops) {
            Claim::Count(bounds) => bounds,
            other => panic!("{ops:?} claim {other:?}"),
        });
        let now = i128::from(start.unwrap_or(0));
        let (low, high) = all_bounds.iter().fold((now, now), |(low, high), bounds| (low + bounds.down, high + bounds.up));
        if all_bounds.iter().flat_map(|bounds| &bounds.thresholds).any(|&at| low < at && at <= high) {
            return Ok(());
        }
        let mut forward = Database::default();
        forward.run(transaction(start.map(|start| ("a", set(start)))));
        let mut backward = forward.clone();
        let [x, y] = ops.map(|ops| transaction(ops.into_iter().map(|op| ("a", op))));
        let answers = (forward.run(x.clone()), forward.run(y.clone()));
        // Each keeps its timestamp.
        backward.clock += 1;
        prop_assert_eq!(answers.1, backward.run(y));
        backward.clock -= 2;
        prop_assert_eq!(answers.0, backward.run(x));
        prop_assert_eq!(forward.records, backward.records);
    }
}

#[test]
fn a_test_after_an_earlier_members_add_is_not_left_to_escrow() {
    let [add, test] = [Op::Add(2), Op::Require(Condition::AtLeast(1))].map(|op| transaction([("a", op)]));
    let claim = |members| Part::from(Transaction::batch(members)).claims().remove(0).1;
    assert_eq!(claim([&add, &test]), Claim::Write);
    assert!(
        matches!(claim([&test, &add]), Claim::Count(_)) && matches!(claim([&add, &add]), Claim::Count(_))
    );
}
