//! What is left of a lifetime for a transaction whose time is earlier than that of a write before it.

use skein_data::{
    Deadline, ExpiryOp, Key, Op, Output, SlotMap, Space, Timestamp, Verdict, View, certify, replay,
};

use super::{Database, set, transaction};

fn hold(deadline: Option<Deadline>) -> Op {
    ExpiryOp::Set { value: "held".into(), condition: None, deadline }.into()
}

/// The `PTTL` at `now_ms` in a transaction of two shards, after writes at their own times.
fn left(now_ms: u64, writes: impl IntoIterator<Item = (u64, Op)>) -> i64 {
    let mut database = Database::default();
    for (time_ms, op) in writes {
        database.window.now_ms = time_ms;
        database.run(transaction([("a", op)]));
    }
    database.window.now_ms = now_ms;
    let parts = transaction([("a", ExpiryOp::Left.into()), ("b", set(1))]).split(&SlotMap::even(3));
    let (_, part) = parts.iter().find(|(_, part)| part.steps[0].key == Key::data("a")).expect("a part");
    let voted = certify(part, database.window, &database.records);
    // The vote needs nothing that was not prefetched, or a damaged table would stop the leader's event loop.
    let mut fetched = Database::default().records;
    assert!(part.prefetch_lifetimes(|key| {
        let record = View::get(&database.records, key);
        fetched.extend(record.clone().map(|record| (key.clone(), record)));
        Some(record)
    }));
    assert_eq!(certify(part, database.window, &fetched), voted);
    // A replay needs no entry of the expiry index.
    database.records.retain(|key, _| key.space != Space::Deadline);
    let replayed = replay(u64::MAX, &voted, part, database.window, Timestamp::default(), &database.records);
    assert_eq!(replayed.map(|applied| applied.verdict).as_ref(), Some(&voted));
    let Verdict::Yes(outputs) = voted else { panic!("{voted:?}") };
    let [(_, Output::Integer(left_ms))] = outputs[..] else { panic!("{outputs:?}") };
    left_ms
}

#[test]
fn what_is_left_counts_from_the_later_of_the_two_times() {
    let given = || [(500, hold(Some(Deadline::In(1_000))))];
    assert_eq!([0, 500, 700].map(|now_ms| left(now_ms, given())), [1_000, 1_000, 800]);
}

#[test]
fn the_same_deadline_can_be_given_again_by_a_shorter_lifetime() {
    let renew = ExpiryOp::Limit(Deadline::In(900), Default::default()).into();
    for again in [renew, hold(Some(Deadline::In(900)))] {
        assert_eq!(left(0, [(500, hold(Some(Deadline::In(1_000)))), (600, again)]), 900);
    }
}

#[test]
fn a_write_that_keeps_the_deadline_keeps_the_time_when_it_was_given() {
    for keep in [hold(None), Op::Append("x".into())] {
        assert_eq!(left(0, [(500, hold(Some(Deadline::In(1_000)))), (100, keep)]), 1_000);
    }
}
