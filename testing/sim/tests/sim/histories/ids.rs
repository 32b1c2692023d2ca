//! Another shard sees both histories, and the wall clock keeps neither their ballots nor their ids apart.

use skein_data::{Op, RosterChange, SLOTS};
use skein_protocol::{Event, MoveOrder};

use super::{A, ALL, B, HOUR_US, WITNESS, start_all_on, write};
use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, nodes};

/// `B` has written to the other shard. Then its own went back to copies, and the wall clock to `back_us` before that start.
fn roll_back_a_delegate(back_us: u64, rest_ms: u64) -> UncheckedCluster {
    let mut cluster = UncheckedCluster::new(settings(2));
    write(&mut cluster, A, "free", 1);
    let backup = ALL.map(|node| cluster.disk(node));
    cluster.wall_us += HOUR_US;
    start_all_on(&mut cluster, backup.clone());
    assert!(cluster.set(B, &[1], "undone", 1_000));
    cluster.run(rest_ms);
    cluster.wall_us -= back_us;
    start_all_on(&mut cluster, backup);
    cluster
}

#[test]
fn a_write_is_not_answered_with_the_outcome_of_one_from_before_a_rollback() {
    let mut cluster = roll_back_a_delegate(0, 0);
    assert!((0..2).any(|_| cluster.set(B, &[1], "sold", 1_000)));
    assert_eq!(cluster.reads(WITNESS, "sold"), Some(true));
}

#[test]
fn a_horizon_from_before_a_rollback_does_not_hang_later_writes() {
    let mut cluster = roll_back_a_delegate(HOUR_US, 5_000);
    assert!(!cluster.set(B, &[1], "ignored", 1_000));
    assert!(cluster.events(B).iter().any(|event| matches!(event, Event::Unanswerable(_))));
    assert!(cluster.set(B, &[1], "sold", 1_000));
    assert_eq!(cluster.reads(WITNESS, "sold"), Some(true));
    assert!((0..5).any(|_| cluster.set(B, &[0, 1], "both", 3_000)));
    cluster.run(20_000);
    assert_eq!([A, WITNESS].map(|node| cluster.status(node).remembered_transactions), [0, 0]);
}

/// The shard starts again empty at each step of a transaction, and elects the same replica in the same round.
#[test]
fn no_transaction_is_stuck_between_two_histories_of_one_round() {
    for milliseconds in 0..8 {
        let mut cluster = UncheckedCluster::new(settings(2));
        (0..50).for_each(|_| assert!(cluster.set(WITNESS, &[0, 1], "old", 1_000)));
        let old = cluster.status(A).ballot;
        cluster.ask(WITNESS, &[0, 1], Op::Set("caught".into()), milliseconds);
        cluster.initialize(0, 2);
        assert_eq!(cluster.status(A).ballot.number(), old.number());
        assert!((0..5).any(|_| cluster.set(WITNESS, &[0, 1], "new", 3_000)), "after {milliseconds} ms");
        cluster.run(3_000);
        assert!(
            nodes(1, "abc").into_iter().chain(ALL).all(|node| cluster.status(node).open_transactions == 0)
        );
    }
}

/// Until then the forced shard could not be removed.
#[test]
fn transactions_that_a_forced_shard_has_lost_are_forgotten_by_the_others() {
    let mut cluster = UncheckedCluster::new(settings(2));
    (0..3).for_each(|_| assert!(cluster.set(B, &[0, 1], "old", 1_000)));
    cluster.initialize(0, 2);
    cluster.run(20_000);
    assert_eq!(cluster.status(WITNESS).remembered_transactions, 0);
}

#[test]
fn a_forced_shard_is_removed_while_a_delegate_is_down() {
    let mut cluster = UncheckedCluster::new(settings(2));
    (0..3).for_each(|_| assert!(cluster.set(WITNESS, &[0, 1], "old", 1_000)));
    cluster.isolated.insert(WITNESS);
    cluster.initialize(0, 2);
    let order = MoveOrder { first: 0, last: SLOTS / 2 - 1, to: 1, bytes_per_s: u64::MAX };
    cluster.replica(A).move_slots(order).unwrap();
    for change in [RosterChange::Leave(0), RosterChange::Remove(0)] {
        cluster.run(10_000);
        cluster.replica(A).change_roster(&change).unwrap();
    }
    cluster.run(10_000);
    assert!(cluster.replica(nodes(1, "a")[0]).slot_map().roster().is_removed(0));
}
