//! A map of many small ranges costs a walk or a move no more round trips than one of few.

use skein_data::{
    Control, ControlOp, Handover, Key, Level, Op, Output, Ownership, SLOTS, ShardId, Step, Timestamp,
    Transaction, Verdict, Walk, slot_of,
};
use skein_protocol::{MoveOrder, Settings};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000 * DELAY_US;

/// Shard 0's first slots are cut into so many pieces of this size.
const PIECES: u16 = 30;
const PIECE_SLOTS: u16 = 100;

/// A key in each piece.
fn keys() -> Vec<Key> {
    let names = || (0..).map(|number| format!("key{number}"));
    let in_piece = |piece| names().find(|name| slot_of(name.as_bytes()) / PIECE_SLOTS == piece);
    (0..PIECES).filter_map(in_piece).map(Key::data).collect()
}

fn submit(cluster: &mut TestCluster, delegate: &str, keys: Vec<Key>, op: Op) -> TestResult<u64> {
    let steps = (0..).zip(keys).map(|(position, key)| Step { position, key, op: op.clone() }).collect();
    Ok(cluster.world.submit(node(delegate)?, Transaction { steps, token: None }).ok_or("it is down")?)
}

fn order(cluster: &mut TestCluster, (first, last): (u16, u16), to: ShardId) -> TestResult {
    let leader = cluster.world.leader(0).ok_or("no leader")?;
    cluster.world.move_slots(leader, MoveOrder { first, last, to, bytes_per_s: u64::MAX });
    Ok(())
}

/// The pieces belong to shards 0, 1 and 2 in turn, unless `is_whole`. Each one's key holds `a`.
fn cluster(settings: Settings, is_whole: bool) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings)?;
    let ticket = submit(&mut cluster, "s0a", keys(), Op::Set("a".into()))?;
    cluster.wait_for(ticket)?;
    for piece in (0..PIECES).filter(|piece| piece % 3 > 0 && !is_whole) {
        order(&mut cluster, (piece * PIECE_SLOTS, (piece + 1) * PIECE_SLOTS - 1), piece % 3)?;
        cluster.run_until("s0a", "ends its order: Ok")?;
    }
    cluster.run(10 * SECOND_US)?;
    Ok(cluster)
}

fn fragmented() -> TestResult<TestCluster> {
    cluster(settings(3), false)
}

fn expect_values(cluster: &mut TestCluster, keys: Vec<Key>, value: &str) -> TestResult {
    let ticket = submit(cluster, "s2b", keys, Op::Get)?;
    let found = cluster.wait_for(ticket)?;
    ensure(found.iter().all(|it| *it == Output::String(value.to_owned().into())), found)
}

/// How long a walk takes, which must find all keys.
fn walk_us(cluster: &mut TestCluster, walk: Walk) -> TestResult<u64> {
    let ticket = cluster.walk("s1b", walk.clone())?;
    let [Output::Walked(walked)] = &cluster.wait_for(ticket)?[..] else { return Err("no walk".into()) };
    let has_names = keys().iter().all(|key| walked.keys.iter().any(|(name, _)| *name == key.name));
    ensure(walked.count == PIECES.into() && has_names == walk.names_wanted.is_some(), walked)?;
    cluster.committed_after_us(ticket)
}

#[test]
fn a_walk_asks_each_shard_once_however_many_ranges_it_has() -> TestResult {
    let (mut whole, mut fragmented) = (cluster(settings(3), true)?, fragmented()?);
    for walk in
        [Walk::all(None).at_one_instant(), Walk::all(Some(1_000)).at_one_instant(), Walk::all(Some(1_000))]
    {
        let took_us = [walk_us(&mut whole, walk.clone())?, walk_us(&mut fragmented, walk.clone())?];
        ensure(took_us[1] <= took_us[0], (walk, took_us))?;
    }
    Ok(())
}

#[test]
fn a_walk_misses_no_key_of_a_range_that_leaves_while_it_is_read_ahead() -> TestResult {
    // The walk asks shard 2 before it gets to the range, and shard 2's leg replaces the stale one. It does not ask shard 3.
    for target in [2, 3] {
        // A repeated request would overtake the slow one.
        let mut settings = settings(target + 1);
        (settings.timing.retry_us, settings.timing.refuse_us) = (500 * DELAY_US, 7_000 * DELAY_US);
        let mut cluster = cluster(settings, false)?;
        cluster.world.delay_walks(300 * DELAY_US);
        let ticket = cluster.walk("s1b", Walk::all(Some(1_000)))?;
        cluster.run(10 * DELAY_US)?;
        cluster.world.delay_walks(0);
        order(&mut cluster, (3 * PIECE_SLOTS, 4 * PIECE_SLOTS - 1), target)?;
        cluster.run(280 * DELAY_US)?;
        ensure(!cluster.world.has_stored(node("s0a")?, &keys()[3]), "the key at the source")?;
        ensure(cluster.world.reply(ticket).is_none(), "an early reply")?;
        cluster.wait_for(ticket)?;
        let names = cluster.names(ticket);
        ensure(names == Some(keys().into_iter().map(|key| key.name).collect()), (target, names))?;
    }
    Ok(())
}

#[test]
fn one_order_moves_all_of_a_shards_ranges_and_no_others() -> TestResult {
    let mut cluster = fragmented()?;
    let before = cluster.world.latest_map();
    order(&mut cluster, (0, SLOTS - 1), 1)?;
    cluster.run_until("s0a", "ends its order: Ok")?;
    cluster.run(10 * SECOND_US)?;
    let after = cluster.world.latest_map();
    ensure((0..SLOTS).all(|slot| after.owner(slot) == before.owner(slot).max(1)), after)?;
    ensure(!keys().iter().any(|key| cluster.world.has_stored(node("s0a").unwrap(), key)), "leftovers")?;
    expect_values(&mut cluster, keys(), "a")
}

#[test]
fn the_target_keeps_its_unapplied_writes_between_the_ranges_that_arrive() -> TestResult {
    let mut cluster = fragmented()?;
    let own = Vec::from_iter(keys().into_iter().skip(1).step_by(3));
    order(&mut cluster, (0, SLOTS - 1), 1)?;
    cluster.run_until("s0a", "action: FlipRuns")?;
    cluster.world.stall(node("s1a")?, Device::Applier, 50 * DELAY_US);
    let ticket = submit(&mut cluster, "s1a", own.clone(), Op::Set("b".into()))?;
    cluster.run_until("s0a", "ends its order: Ok")?;
    cluster.wait_for(ticket)?;
    expect_values(&mut cluster, own, "b")
}

#[test]
fn a_target_deletes_only_what_it_has_loaded_when_such_a_move_fails() -> TestResult {
    let mut cluster = fragmented()?;
    order(&mut cluster, (0, SLOTS - 1), 1)?;
    cluster.run_until("s0a", "action: Seal")?;
    let (source, target) = (node("s0a")?, node("s1a")?);
    ensure(cluster.world.has_stored(target, &keys()[0]), "nothing is loaded")?;
    cluster.world.crash(source, 100);
    cluster.run(20 * SECOND_US)?;
    let stored = Vec::from_iter(keys().iter().map(|key| cluster.world.has_stored(target, key)));
    ensure(stored.iter().copied().eq((0..PIECES).map(|piece| piece % 3 == 1)), stored)?;
    expect_values(&mut cluster, keys(), "a")
}

/// Those rows would overwrite what their new owner has written since.
#[test]
fn a_source_with_leftovers_between_its_ranges_does_not_begin() {
    let mut source = Ownership::new(0, &settings(2).slots, Default::default());
    let control =
        |first, last, action| Control { handover: Handover { first, last, from: 0, to: 1 }, action };
    let at = |counter| Timestamp { counter, shard: 0 };
    let fits = |source: &Ownership, runs| {
        let begin = control(0, 29, ControlOp::BeginRuns(runs));
        matches!(source.certify(&begin, Default::default(), at(9)), Verdict::Yes(_))
    };
    let flip = ControlOp::Flip { id: 1, chunks: 0, not_before_ms: 0, token_floor_ms: 0 };
    for (counter, action) in (1..).zip([ControlOp::Begin, ControlOp::Seal(1), flip]) {
        source.apply(&control(10, 19, action), at(counter));
    }
    assert!(!fits(&source, vec![0..=9, 20..=29]));
    source.apply(&control(10, 19, ControlOp::Drop { rows: Default::default(), ends: Some(1) }), at(4));
    assert!(fits(&source, vec![0..=9, 20..=29]) && !fits(&source, vec![0..=10, 20..=29]));
}

#[test]
fn before_level_4_a_walk_and_a_move_take_one_range_at_a_time() -> TestResult {
    let mut cluster = cluster(Settings { level: Level::OLDEST, ..settings(3) }, false)?;
    let took_us = walk_us(&mut cluster, Walk::all(None).at_one_instant())?;
    ensure(took_us > u64::from(PIECES) * DELAY_US, took_us)?;
    let before = cluster.world.latest_map();
    order(&mut cluster, (0, SLOTS - 1), 1)?;
    cluster.run(SECOND_US)?;
    ensure(cluster.world.latest_map() == before, cluster.world.move_results().last())
}
