//! Shard 0 gives its slots to shard 1, and later fails. Shard 2 has missed that move, or forgotten it.

use std::cell::Cell;

use skein_data::{Answer, Op, Output, Step, Transaction};
use skein_protocol::{Input, Message, MoveOrder, Prepared, Routing};

use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, key, nodes};

fn move_slots(cluster: &mut UncheckedCluster) {
    let leader = nodes(0, "a")[0];
    assert!(cluster.set(leader, &[0], "sold", 3_000));
    let last = cluster.replica(leader).slot_map().range_of(0).last;
    let order = MoveOrder { first: 0, last, to: 1, bytes_per_s: u64::MAX };
    cluster.replica(leader).move_slots(order).expect("it leads");
    cluster.run(10_000);
    assert_eq!(cluster.replica(leader).slot_map().range_of(0).owner, 1);
}

fn lose_the_links_of_shard_2(cluster: &mut UncheckedCluster) {
    for node in [nodes(0, "abc"), nodes(1, "abc")].concat() {
        nodes(2, "abc").into_iter().for_each(|peer| cluster.replica(node).handle(Input::PeerLost(peer)));
    }
}

#[track_caller]
fn assert_shard_2_does_without_the_former_owner(mut cluster: UncheckedCluster) {
    cluster.run(3_000);
    cluster.isolated.extend(nodes(0, "abc"));
    for delegate in nodes(2, "abc") {
        let read = Step { position: 0, key: key(&settings(3).slots, 0), op: Op::Get };
        let read = Prepared::new(
            Transaction { steps: vec![read], token: None },
            cluster.replica(delegate).slot_map(),
        );
        let ticket = cluster.submit(delegate, read);
        let answer = cluster.answer(ticket, 3_000);
        assert_eq!(answer, Some(Answer::Committed(vec![(0, Output::String("sold".into()))])));
    }
}

#[test]
fn a_shard_that_was_cut_off_hears_of_a_move() {
    let mut cluster = UncheckedCluster::new(settings(3));
    cluster.isolated.extend(nodes(2, "abc"));
    move_slots(&mut cluster);
    cluster.isolated.clear();
    assert_shard_2_does_without_the_former_owner(cluster);
}

#[test]
fn a_shard_that_has_restarted_hears_of_a_move_again() {
    let mut cluster = UncheckedCluster::new(settings(3));
    cluster.run(1_000);
    // It has heard of the move, but loses that before it is in its log.
    let disks = Vec::from_iter(nodes(2, "abc").into_iter().map(|node| (node, cluster.disk(node))));
    move_slots(&mut cluster);
    disks.into_iter().for_each(|(node, disk)| cluster.start_on(node, disk));
    lose_the_links_of_shard_2(&mut cluster);
    assert_shard_2_does_without_the_former_owner(cluster);
}

#[test]
fn the_reminders_end_once_every_node_has_the_news() {
    thread_local!(static GOSSIP: Cell<usize> = const { Cell::new(0) });
    let mut cluster = UncheckedCluster::new(settings(3));
    move_slots(&mut cluster);
    // Those who are reminded now have had the news all along.
    lose_the_links_of_shard_2(&mut cluster);
    cluster.run(3_000);
    cluster.loses = |message| {
        GOSSIP.set(GOSSIP.get() + usize::from(matches!(message, Message::Routing(Routing::Gossip(_)))));
        false
    };
    cluster.run(10_000);
    assert_eq!(GOSSIP.get(), 0);
}
