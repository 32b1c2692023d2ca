//! One end of a move is forced to start, while the other has the flip in doubt.

use std::cell::Cell;

use skein_data::{Answer, Op, Output, SLOTS};
use skein_protocol::{Message, MoveOrder, Routing};

use super::{A, write};
use crate::cluster::settings;
use crate::unchecked::{Disk, UncheckedCluster, nodes};

thread_local! {
    /// Whether any node has been sent the moves, other than by gossip.
    static IS_TOLD: Cell<bool> = const { Cell::new(false) };
}

/// Shard 0 gives its slots to shard 1. The only node of the `sound` shard that has heard of the flip's end goes away. The other shard loses
/// its disks, and is told of the move. No gossip gets through until the flip has ended.
fn lose_a_flip(sound: u16) -> UncheckedCluster {
    let (mut cluster, leader) = (UncheckedCluster::new(settings(2)), nodes(sound, "a")[0]);
    write(&mut cluster, A, "sold", 1);
    cluster.loses = |message| {
        IS_TOLD.set(IS_TOLD.get() || matches!(message, Message::Routing(Routing::Roster(_))));
        matches!(message, Message::Routing(Routing::Gossip(_)))
    };
    let order = MoveOrder { first: 0, last: SLOTS / 2 - 1, to: 1, bytes_per_s: u64::MAX };
    cluster.replica(A).move_slots(order).expect("it leads");
    assert!((0..10_000).any(|_| {
        cluster.run(1);
        cluster.replica(leader).slot_map().range_of(0).owner == 1
    }));
    let moves = cluster.replica(leader).slot_map().changes();
    cluster.isolated.insert(leader);
    for node in nodes(1 - sound, "abc") {
        cluster.start_on(node, Disk::default());
        cluster.replica(node).require_moves(moves.clone());
        cluster.replica(node).initialize(2);
    }
    cluster.run(20_000);
    cluster
}

#[test]
fn a_target_keeps_its_rows_if_the_source_has_lost_the_flip() {
    let mut cluster = lose_a_flip(1);
    assert!(IS_TOLD.get(), "the target depends on gossip");
    cluster.loses = |_| false;
    cluster.run(10_000);
    let answer = cluster.ask(A, &[0], Op::Get, 3_000);
    assert_eq!(answer, Some(Answer::Committed(vec![(0, Output::String("sold".into()))])));
}

#[test]
fn a_source_does_not_serve_again_if_the_target_has_lost_the_flip() {
    let (mut cluster, delegate) = (lose_a_flip(0), nodes(0, "b")[0]);
    write(&mut cluster, delegate, "resold", 1);
    cluster.loses = |_| false;
    cluster.run(10_000);
    assert_eq!(cluster.reads(delegate, "resold"), Some(true));
}
