//! Which verdicts depend on the time.

use skein_data::script::Expected;
use skein_data::{
    Applied, Budget, Condition, Deadline, ExpiryOp, Op, Output, Timestamp, Verdict, run_within,
};

use super::{Database, set, transaction};

fn hold(deadline: Deadline) -> Op {
    ExpiryOp::Set { value: "1".into(), condition: None, deadline: Some(deadline) }.into()
}

/// At `now_ms`, where `a` ends at 1,000, `b` ends at 2,000, and `c` has no deadline.
fn run_at(now_ms: u64, ops: impl IntoIterator<Item = (&'static str, Op)>) -> Applied {
    let mut database = Database::default();
    database.run(transaction([
        ("a", hold(Deadline::In(1_000))),
        ("b", hold(Deadline::In(2_000))),
        ("c", set(1)),
    ]));
    database.window.now_ms = now_ms;
    let part = transaction(ops).into();
    let run = run_within(Budget::FULL, &part, database.window, Timestamp::default(), &database.records);
    run.expect("it has the full allowance")
}

fn depends_on_time(now_ms: u64, ops: impl IntoIterator<Item = (&'static str, Op)>) -> bool {
    run_at(now_ms, ops).depends_on_time()
}

#[test]
fn any_look_at_a_key_with_a_deadline_depends_on_the_time() {
    let unmet = Op::Require(Condition::Absent);
    for op in [Op::Get, Op::Version, Op::Delete, Op::Add(1), unmet, ExpiryOp::Left.into()] {
        assert_eq!(
            ["a", "c", "d"].map(|name| depends_on_time(0, [(name, op.clone())])),
            [true, false, false]
        );
    }
}

#[test]
fn a_blind_write_and_a_part_that_is_postponed_do_not() {
    assert!(!depends_on_time(0, [("a", set(2)), ("b", hold(Deadline::In(5)))]));
    assert!(!depends_on_time(1_000, [("a", Op::Get), ("b", Op::Get)]));
}

/// Logs of disk format 10 have such parts, with votes that count and no date.
#[test]
fn a_deadline_that_the_part_has_given_does_only_if_it_is_a_unix_time() {
    let left = |deadline| depends_on_time(0, [("c", hold(deadline)), ("c", ExpiryOp::Left.into())]);
    assert_eq!([Deadline::In(5), Deadline::At(5)].map(left), [false, true]);
}

#[test]
fn showing_a_lifetime_that_the_part_has_given_does() {
    let until_ms =
        |op: ExpiryOp| run_at(7, [("c", hold(Deadline::In(3_000))), ("c", op.into())]).true_until_ms;
    assert_eq!([ExpiryOp::Pttl, ExpiryOp::Ttl, ExpiryOp::ExpireTime].map(until_ms), [8, 508, 3_007]);
}

#[test]
fn a_verdict_is_true_until_the_very_millisecond_at_which_it_changes() {
    for op in [Op::Get, ExpiryOp::Ttl.into(), ExpiryOp::Pttl.into(), ExpiryOp::ExpireTime.into()] {
        let runs = Vec::from_iter((0..=2_000).map(|now_ms| run_at(now_ms, [("b", op.clone())])));
        for (now_ms, run) in runs[..2_000].iter().enumerate() {
            let changes_ms = (now_ms..runs.len()).find(|&at_ms| runs[at_ms].verdict != run.verdict);
            assert_eq!(Some(run.true_until_ms as usize), changes_ms, "{op:?} at {now_ms}");
        }
    }
}

/// A token's saved answer may be from a release whose `TTL` was `Left`, and the same reply is made of both.
#[test]
fn a_ttl_is_output_in_milliseconds() {
    let verdict = run_at(400, [("b", ExpiryOp::Ttl.into())]).verdict;
    assert_eq!(verdict, Verdict::Yes(vec![(0, Output::Integer(2_000))]));
}

/// The run that was sent has overwritten the key before it looked. The next one may look at the record instead.
#[test]
fn a_stale_verdict_is_true_only_as_long_as_its_records() {
    let until_ms =
        |op| run_at(0, [("b", set(2)), ("b", op), ("b", Op::Expect(Expected::Unknown))]).true_until_ms;
    assert_eq!([Op::Get, ExpiryOp::Ttl.into()].map(until_ms), [2_000, 501]);
}
