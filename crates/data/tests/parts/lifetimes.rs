//! Which verdicts depend on the time.

use skein_data::{Budget, Condition, Deadline, ExpiryOp, Op, Timestamp, run_within};

use super::{Database, set, transaction};

fn hold(deadline: Deadline) -> Op {
    ExpiryOp::Set { value: "1".into(), condition: None, deadline: Some(deadline) }.into()
}

/// At `now_ms`, where `a` ends at 1,000, `b` ends at 2,000, and `c` has no deadline.
fn depends_on_time(now_ms: u64, ops: impl IntoIterator<Item = (&'static str, Op)>) -> bool {
    let mut database = Database::default();
    database.run(transaction([
        ("a", hold(Deadline::In(1_000))),
        ("b", hold(Deadline::In(2_000))),
        ("c", set(1)),
    ]));
    database.window.now_ms = now_ms;
    let part = transaction(ops).into();
    let run = run_within(Budget::FULL, &part, database.window, Timestamp::default(), &database.records);
    run.expect("it has the full allowance").depends_on_time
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

#[test]
fn a_deadline_that_the_part_has_given_does_only_if_it_is_a_unix_time() {
    let left = |deadline| depends_on_time(0, [("c", hold(deadline)), ("c", ExpiryOp::Left.into())]);
    assert_eq!([Deadline::In(5), Deadline::At(5)].map(left), [false, true]);
}
