//! One end of a move is forced to start, while the other has the flip in doubt.

use std::cell::Cell;

use skein_data::{Answer, Key, MapChanges, Op, Output, SlotMap, Step, Transaction};
use skein_protocol::{Command, Message, MoveOrder, NodeId, Prepared, Role, Routing, Settings};

use super::{A, write};
use crate::cluster::settings;
use crate::unchecked::{Disk, UncheckedCluster, nodes};

thread_local! {
    /// Whether any node has been sent the moves, other than by gossip.
    static IS_TOLD: Cell<bool> = const { Cell::new(false) };
}

fn is_gossip(message: &Message) -> bool {
    IS_TOLD.set(IS_TOLD.get() || matches!(message, Message::Routing(Routing::Roster(_))));
    matches!(message, Message::Routing(Routing::Gossip(_)))
}

/// All that tells of moves unasked.
fn is_news(message: &Message) -> bool {
    matches!(message, Message::Routing(Routing::Gossip(_) | Routing::Roster(_)))
}

/// Has `leader` give the slots up to `last` to the shard `to`, and returns the moves as soon as `witness` has heard of that.
fn move_slots(
    cluster: &mut UncheckedCluster,
    leader: NodeId,
    (last, to): (u16, u16),
    witness: NodeId,
) -> MapChanges {
    cluster
        .replica(leader)
        .move_slots(MoveOrder { first: 0, last, to, bytes_per_s: u64::MAX })
        .expect("it leads");
    assert!((0..10_000).any(|_| {
        cluster.run(1);
        cluster.replica(witness).slot_map().range_of(0).owner == to
    }));
    cluster.replica(witness).slot_map().changes()
}

/// Shard 0 gives its slots to shard 1. The only node of the `sound` shard that has heard of the flip's end goes away.
fn leave_in_doubt(
    settings: Settings,
    sound: u16,
    loses: fn(&Message) -> bool,
) -> (UncheckedCluster, MapChanges) {
    let (mut cluster, leader) = (UncheckedCluster::new(settings), nodes(sound, "a")[0]);
    write(&mut cluster, A, "sold", 1);
    cluster.loses = loses;
    let last = cluster.replica(A).slot_map().range_of(0).last;
    let moves = move_slots(&mut cluster, A, (last, 1), leader);
    cluster.isolated.insert(leader);
    (cluster, moves)
}

/// The shard loses its disks, and is told of the moves.
fn start_empty(cluster: &mut UncheckedCluster, shard: u16, moves: &MapChanges) {
    for node in nodes(shard, "abc") {
        cluster.start_on(node, Disk::default());
        cluster.replica(node).command(Command::RequireMoves(moves.clone()));
        cluster.replica(node).initialize(2);
    }
}

/// No gossip gets through until the flip has ended.
fn lose_a_flip(sound: u16) -> UncheckedCluster {
    let (mut cluster, moves) = leave_in_doubt(settings(2), sound, is_gossip);
    start_empty(&mut cluster, 1 - sound, &moves);
    cluster.run(20_000);
    cluster
}

/// A node that starts has news for its neighbours, whatever they had heard.
fn resume_gossip(cluster: &mut UncheckedCluster) {
    cluster.loses = |_| false;
    cluster.isolated.clear();
    cluster.run(3_000);
    [0, 1].into_iter().for_each(|shard| cluster.restart(nodes(shard, "c")[0]));
    cluster.run(10_000);
}

#[track_caller]
fn assert_is_sold(mut cluster: UncheckedCluster) {
    cluster.run(20_000);
    resume_gossip(&mut cluster);
    let answer = cluster.ask(nodes(0, "b")[0], &[0], Op::Get, 3_000);
    assert_eq!(answer, Some(Answer::Committed(vec![(0, Output::String("sold".into()))])));
}

/// The next leader of shard 0 adds to a counter in each of its first milliseconds, by the founding map. Each that is acknowledged must count.
#[track_caller]
fn assert_no_write_is_lost(mut cluster: UncheckedCluster, shards: u16) {
    let leader = (0..10_000).find_map(|_| {
        cluster.run(1);
        nodes(0, "bc").into_iter().find(|&node| cluster.status(node).role == Role::Leader)
    });
    let founding = SlotMap::even(shards);
    let name = (0..).map(|it| format!("n{it}")).find(|name| founding.shard_of(name.as_bytes()) == 0);
    let step = Step { position: 0, key: Key::data(name.expect("some key is there")), op: Op::Add(1) };
    let add =
        |op| Prepared::new(Transaction { steps: vec![Step { op, ..step.clone() }], token: None }, &founding);
    let tickets = Vec::from_iter((0..1_000).map(|_| {
        cluster.run(1);
        cluster.submit(leader.expect("it has a majority"), add(Op::Add(1)))
    }));
    cluster.run(10_000);
    resume_gossip(&mut cluster);
    let is_acknowledged = |&ticket: &u64| matches!(cluster.answer(ticket, 1), Some(Answer::Committed(_)));
    let acknowledged = tickets.into_iter().filter(is_acknowledged).count();
    let read = cluster.submit(nodes(1, "b")[0], add(Op::Get));
    let count = Output::String(acknowledged.to_string().into());
    assert_eq!(cluster.answer(read, 3_000), Some(Answer::Committed(vec![(0, count)])));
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

#[test]
fn a_target_keeps_its_rows_although_all_news_of_the_flip_is_lost() {
    let (mut cluster, moves) = leave_in_doubt(settings(2), 1, is_news);
    start_empty(&mut cluster, 0, &moves);
    assert_is_sold(cluster);
}

#[test]
fn a_target_hears_of_the_flip_before_its_refusal() {
    let is_lost =
        |it: &Message| is_gossip(it) || matches!(it, Message::Request(skein_protocol::Request::AskMoves(_)));
    let (mut cluster, moves) = leave_in_doubt(settings(2), 1, is_lost);
    start_empty(&mut cluster, 0, &moves);
    cluster.run(20_000);
    assert_eq!(cluster.status(nodes(1, "b")[0]).open_transactions, 0, "the flip is still in doubt");
    assert_is_sold(cluster);
}

#[test]
fn a_target_keeps_its_rows_if_the_sources_leader_has_missed_the_command() {
    let before = UncheckedCluster::new(settings(2));
    let (mut cluster, moves) = leave_in_doubt(settings(2), 1, is_gossip);
    cluster.start_on(A, Disk::default());
    for node in nodes(0, "bc") {
        cluster.start_on(node, before.disk(node));
        cluster.replica(node).command(Command::RequireMoves(moves.clone()));
        cluster.replica(node).unsafe_recover(2, [A.replica].into_iter().collect());
    }
    cluster.run(3_000);
    assert_eq!(cluster.status(A).role, Role::Leader);
    assert_is_sold(cluster);
}

#[test]
fn a_source_takes_no_write_although_all_news_of_the_flip_is_lost() {
    let (mut cluster, moves) = leave_in_doubt(settings(2), 0, is_news);
    start_empty(&mut cluster, 1, &moves);
    assert_no_write_is_lost(cluster, 2);
}

#[test]
fn a_source_takes_no_write_if_its_forced_target_had_passed_the_slots_on() {
    let (mut cluster, _) = leave_in_doubt(settings(3), 1, |_| false);
    cluster.isolated = nodes(0, "abc").into_iter().collect();
    cluster.run(3_000);
    // The source then has two ranges to adopt, one after the other.
    let moves = move_slots(&mut cluster, nodes(1, "a")[0], (0, 2), nodes(2, "b")[0]);
    start_empty(&mut cluster, 1, &moves);
    cluster.run(3_000);
    cluster.isolated = [A].into();
    assert_no_write_is_lost(cluster, 3);
}
