//! Adding and removing shards.

mod fragments;
mod rivals;

use skein_data::{
    Answer, Condition, Control, ControlOp, Handover, MapChanges, Op, Output, Ownership, Rejection, Roster,
    RosterChange, SLOTS, Verdict, Walk, Watched,
};
use skein_protocol::{MoveError, MoveOrder, Settings};
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

#[test]
fn a_watch_notices_a_flush_from_before_its_keys_shard_was_added() -> TestResult {
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1], ..settings(1) })?;
    let [Output::Version(watched)] = cluster.call("s0a", "watch x0")?[..] else {
        return Err("no watch".into());
    };
    cluster.call("s0a", "set x0 a")?;
    cluster.call("s0a", "flush")?;
    cluster.world.change_roster(node("s0a")?, RosterChange::Add(1, vec!["s1".into()]));
    cluster.run(500 * DELAY_US)?;
    cluster
        .world
        .move_slots(node("s0a")?, MoveOrder { first: 0, last: SLOTS - 1, to: 1, bytes_per_s: u64::MAX });
    cluster.run_until("s0a", "ends its order: Ok")?;
    expect_conflict(&mut cluster, watched, 100)
}

#[test]
fn a_watch_notices_a_flush_whatever_befalls_the_first_move_to_its_keys_shard() -> TestResult {
    for (fault, delays) in
        ["flush", "crash", "cut", "rival"].into_iter().flat_map(|it| (0..40).map(move |n| (it, n)))
    {
        let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1, 2], ..settings(2) })?;
        let (source, target) = (node("s0a")?, node("s2a")?);
        cluster.call("s0a", "flush")?;
        let [Output::Version(watched)] = cluster.call("s0a", "watch x0")?[..] else {
            return Err("no watch".into());
        };
        cluster.call("s0a", "set x0 a")?;
        if fault != "flush" {
            cluster.call("s0a", "flush")?;
        }
        cluster.world.change_roster(source, RosterChange::Add(2, vec!["s2".into()]));
        cluster.run(500 * DELAY_US)?;
        let order = MoveOrder { first: 0, last: SLOTS / 2 - 1, to: 2, bytes_per_s: u64::MAX };
        cluster.world.move_slots(source, order);
        cluster.run(delays * DELAY_US)?;
        match fault {
            "flush" => _ = cluster.call("s1b", "flush")?,
            "crash" => cluster.world.crash(target, 100),
            "cut" => cluster.world.cut(source, target, 4 * DELAY_US),
            _ => cluster
                .world
                .move_slots(node("s1a")?, MoveOrder { first: SLOTS / 2, last: SLOTS - 1, ..order }),
        }
        while cluster.world.latest_map().slots(0).next().is_some() {
            ensure(cluster.world.now_us() < 20_000_000, (fault, delays, cluster.world.move_results()))?;
            cluster.run(500_000)?;
            cluster.world.move_slots(source, order);
        }
        expect_conflict(&mut cluster, watched, 1_000)
            .map_err(|error| format!("{fault} after {delays}: {error}"))?;
    }
    Ok(())
}

fn expect_conflict(cluster: &mut TestCluster, watched: Watched, delays: u64) -> TestResult {
    let mut guarded = cluster.transaction(None, "get x0, set y0 b")?;
    guarded.steps[0].op = Op::Guard(Condition::Unchanged(watched));
    let ticket = cluster.world.submit(node("s0b")?, guarded).ok_or("it is down")?;
    cluster.run(delays * DELAY_US)?;
    let reply = cluster.world.reply(ticket);
    ensure(matches!(reply, Some(Ok(Answer::Rejected(Rejection::Conflict)))), reply)
}

#[test]
fn of_two_operators_additions_only_the_first_commits() -> TestResult {
    let map = settings(2).slots;
    let [first, second] = ["one", "other"].map(|servers| {
        let roster = map.roster_after(&RosterChange::Add(2, vec![servers.into()])).unwrap().into();
        let action = ControlOp::Resize(MapChanges { roster, moved: Vec::new() }.into(), vec![0, 1]);
        Control { handover: Handover { first: 0, last: 0, from: 0, to: 0 }, action }
    });
    let fits = |shard: &Ownership| {
        matches!(shard.certify(&second, Default::default(), Default::default()), Verdict::Yes(_))
    };
    let mut shard = Ownership::new(0, &map, Default::default());
    ensure(fits(&shard), "it fails even alone")?;
    shard.apply(&first, Default::default());
    ensure(!fits(&shard), "both commit")
}

#[test]
fn a_walk_over_an_old_share_is_refused_once_its_leader_has_proposed_a_shards_leaving() -> TestResult {
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1, 2], ..settings(2) })?;
    cluster.world.move_slots(
        node("s1a")?,
        MoveOrder { first: SLOTS / 2, last: SLOTS - 1, to: 0, bytes_per_s: u64::MAX },
    );
    cluster.run_until("s1a", "ends its order: Ok")?;
    cluster.run(5_000 * DELAY_US)?;
    let share = Walk { visible: Some([0..=SLOTS - 1].into()), ..Walk::all(Some(10)) };
    for leaves in [false, true] {
        if leaves {
            cluster.world.change_roster(node("s1a")?, RosterChange::Leave(1));
            cluster.run_until("s1a", "Resize")?;
        }
        let ticket = cluster
            .world
            .submit(node("s0a")?, Walk { end: 1, ..share.clone() }.request())
            .ok_or("it is down")?;
        cluster.run(5 * DELAY_US)?;
        let reply = cluster.world.reply(ticket);
        ensure(reply.map(Result::is_err) == Some(leaves), (leaves, reply))?;
    }
    Ok(())
}

#[test]
fn a_leaving_shard_that_is_down_keeps_no_other_from_being_removed() -> TestResult {
    const SECOND_US: u64 = 1_000_000;
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1, 2, 3], ..settings(3) })?;
    for (shard, leader) in [(1, "s1a"), (2, "s2a")] {
        let (first, last) = settings(3).slots.slots(shard).next().ok_or("no slots")?.into_inner();
        cluster.world.move_slots(node(leader)?, MoveOrder { first, last, to: 0, bytes_per_s: u64::MAX });
        cluster.run_until(leader, "ends its order: Ok")?;
        cluster.run(5 * SECOND_US)?;
    }
    cluster.world.change_roster(node("s2a")?, RosterChange::Leave(2));
    cluster.run(100 * DELAY_US)?;
    let down = [node("s2a")?, node("s2b")?, node("s2c")?];
    down.into_iter().for_each(|node| cluster.world.crash(node, 100));
    for change in [RosterChange::Leave(1), RosterChange::Remove(1)] {
        cluster.run(5 * SECOND_US)?;
        cluster.world.change_roster(node("s1a")?, change);
    }
    cluster.run(SECOND_US)?;
    let map = cluster.world.latest_map();
    ensure(map.roster().is_closed(2) && map.roster().is_removed(1), map.roster())?;

    // Only this leader has heard the removed shard's confirmation.
    cluster.world.take_away(1);
    cluster.world.crash(node("s0a")?, 100);
    down.into_iter().for_each(|node| cluster.world.start(node));
    cluster.run(15 * SECOND_US)?;
    let remembered = cluster.world.status(node("s0b")?).map(|status| status.remembered_transactions);
    ensure(remembered == Some(0), remembered)
}

#[test]
fn a_shard_is_removed_only_once_it_has_confirmed_the_end_of_its_transactions() -> TestResult {
    // A sweep asks for the confirmations, and the first comes long after the first request for removal.
    const SWEEP_US: u64 = 20_000_000;
    let mut settings = Settings { listed_shards: vec![0, 1, 2], ..settings(2) };
    settings.timing.forget_us = SWEEP_US;
    let (mut cluster, leader) = (TestCluster::new(settings)?, node("s1a")?);
    cluster.call("s0a", "set x0 a, set x1 b")?;
    let order = MoveOrder { first: SLOTS / 2, last: SLOTS - 1, to: 0, bytes_per_s: u64::MAX };
    cluster.world.move_slots(leader, order);
    cluster.run_until("s1a", "ends its order: Ok")?;
    for (wait_us, change, is_removed) in [
        (SWEEP_US / 4, RosterChange::Leave(1), false),
        (0, RosterChange::Remove(1), false),
        (SWEEP_US, RosterChange::Remove(1), true),
    ] {
        cluster.run(wait_us)?;
        cluster.world.change_roster(leader, change);
        cluster.run(500 * DELAY_US)?;
        let map = cluster.world.latest_map();
        ensure(
            map.roster().is_closed(1) && map.roster().is_removed(1) == is_removed,
            (wait_us, map.roster()),
        )?;
    }
    Ok(())
}

#[test]
fn no_seed_with_resizing_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let run = |number| skein_sim::run(skein_sim::seed_with_resizing(number));
    assert_eq!(skein_sim::sweep(0..2_000, jobs.try_into().unwrap(), run, |_| {}).failures, []);

    // Those runs did add a shard and remove one.
    for number in (0..2_000).step_by(199) {
        let mut trace = Vec::new();
        assert_eq!(skein_sim::trace(skein_sim::seed_with_resizing(number), &mut trace).unwrap(), run(number));
        let trace = String::from_utf8_lossy(&trace);
        assert!(trace.contains("gets Add(") && trace.contains("gets Remove("), "{number} does not resize");
    }
}

#[test]
fn a_move_waits_for_a_slow_follower_of_its_target_and_not_for_a_dead_one() -> TestResult {
    let mut settings = settings(2);
    let limits = &mut settings.limits;
    (limits.block_bytes, limits.checkpoint_bytes, limits.backlog_bytes) = (16 << 10, 1 << 20, 1 << 20);
    for is_dead in [false, true] {
        let mut cluster = TestCluster::new(settings.clone())?;
        for number in 0..500 {
            cluster.call("s0a", &format!("set k{number}x0 {}", "v".repeat(10_000)))?;
        }
        let (leader, follower) = (node("s1a")?, node("s1c")?);
        cluster.world.limit_speed(leader, follower, 2);
        if is_dead {
            cluster.world.crash(follower, 100);
        }
        let order = MoveOrder { first: 0, last: SLOTS / 2 - 1, to: 1, bytes_per_s: u64::MAX };
        cluster.world.move_slots(node("s0a")?, order);
        while cluster.world.move_results().is_empty() {
            cluster.run(DELAY_US)?;
        }
        ensure(cluster.world.move_results()[0].is_ok_and(|it| it.rows >= 500), cluster.world.move_results())?;
        let index = |cluster: &TestCluster, node| cluster.world.status(node).map(|status| status.log_index);
        let moved_at = index(&cluster, leader);
        // Its link carries a fifth of the rows in this time.
        cluster.run(500_000)?;
        ensure(is_dead || index(&cluster, follower) >= moved_at, (index(&cluster, follower), moved_at))?;
    }
    Ok(())
}

#[test]
fn a_move_slows_down_while_its_loads_are_late() -> TestResult {
    let mut settings = settings(2);
    settings.limits.block_bytes = 100_000;
    for (lateness_us, expected_ms) in [(0, 400..700), (25_000, 1_200..2_800)] {
        let mut cluster = TestCluster::new(settings.clone())?;
        for number in 0..50 {
            cluster.call("s0a", &format!("set k{number}x0 {}", "v".repeat(10_000)))?;
        }
        for follower in ["s1b", "s1c"] {
            cluster.world.lengthen(node("s1a")?, node(follower)?, lateness_us);
        }
        let began_us = cluster.world.now_us();
        cluster.world.move_slots(
            node("s0a")?,
            MoveOrder { first: 0, last: SLOTS / 2 - 1, to: 1, bytes_per_s: 1_000_000 },
        );
        cluster.run_until("s0a", "ends its order: Ok")?;
        let took_ms = (cluster.world.now_us() - began_us) / 1_000;
        ensure(expected_ms.contains(&took_ms), (lateness_us, took_ms))?;
    }
    Ok(())
}

#[test]
fn a_move_ends_once_its_target_has_been_removed() -> TestResult {
    const SECOND_US: u64 = 1_000_000;
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1], ..settings(1) })?;
    let (source, target) = (node("s0a")?, node("s1a")?);
    cluster.call("s0a", &format!("set x0 {}", "a".repeat(200_000)))?;
    cluster.world.change_roster(source, RosterChange::Add(1, vec!["s1".into()]));
    cluster.run(500 * DELAY_US)?;
    // The rows never arrive, so the target cancels its side.
    cluster.world.hold_bulk(source, target, 600 * SECOND_US);
    cluster.world.move_slots(source, MoveOrder { first: 0, last: SLOTS - 1, to: 1, bytes_per_s: u64::MAX });
    for change in [RosterChange::Leave(1), RosterChange::Remove(1)] {
        cluster.run(4 * SECOND_US)?;
        cluster.world.change_roster(target, change);
    }
    cluster.run(SECOND_US)?;
    ensure(cluster.world.latest_map().roster().is_removed(1), "it stays")?;
    cluster.world.take_away(1);
    cluster.run(2 * SECOND_US)?;
    ensure(cluster.world.move_results() == [Err(MoveError::Cancelled)], cluster.world.move_results())
}

#[test]
fn due_keys_on_their_way_in_hold_up_neither_writers_nor_expiry() -> TestResult {
    let mut settings = settings(2);
    (settings.limits.expired_at_once, settings.limits.block_bytes) = (1, 16 << 10);
    let (mut cluster, target) =
        (TestCluster::under(settings, Conditions::exact(DELAY_US).with_disk_latency(200))?, node("s1a")?);
    for number in 0..200 {
        cluster.call("s0a", &format!("set due{number}x0 v for 6000"))?;
        cluster.call("s0a", &format!("set later{number}x0 {}", "v".repeat(1_000)))?;
    }
    let order = MoveOrder { first: 0, last: SLOTS / 2 - 1, to: 1, bytes_per_s: 20_000 };
    cluster.world.move_slots(node("s0a")?, order);
    cluster.run(6_500_000)?;
    let arrived = cluster.world.stored_deadlines(target);
    ensure(arrived == 200, arrived)?;
    for _ in 0..250 {
        cluster.call("s1a", "set x1 a for 100")?;
    }
    cluster.run(1_000_000)?;
    ensure(cluster.world.move_results().is_empty(), "the move has ended")?;
    ensure(cluster.world.stored_deadlines(target) == arrived, "its own key stays")
}

#[test]
fn a_shard_that_has_lost_a_removal_takes_the_slots_and_frees_the_keys_that_waited() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set x0 old, set x1 old")?;
    cluster.ask("s0b", "set x0 new, set x1 new")?;
    cluster.world.take_away(1);
    cluster.run(10 * DELAY_US)?;
    let roster = Roster { removed: vec![1], ..Roster::default() }.into();
    cluster.world.require_moves(settings(2).slots.with_roster(&roster).without_orphans().changes());
    // The next leader inherits the transaction, and cannot know that it has had no vote.
    let nodes = [node("s0a")?, node("s0b")?, node("s0c")?];
    nodes.into_iter().for_each(|node| cluster.world.crash(node, 100));
    nodes.into_iter().for_each(|node| cluster.world.start(node));
    cluster.run(5_000_000)?;
    cluster.call("s0c", "set x0 later, set x1 later").map(drop)
}

/// An added shard dies at each step of a move or a flush, and an operator tries to evict it. Unless that succeeds, it comes back.
#[test]
fn a_dead_shard_is_evicted_only_if_no_slot_and_no_transaction_needs_it() -> TestResult {
    const SECOND_US: u64 = 1_000_000;
    for (moves, steps) in [(true, 0..70), (false, 0..8)] {
        let mut outcomes = std::collections::BTreeSet::new();
        for delays in steps {
            let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1], ..settings(1) })?;
            let (leader, dead) = (node("s0a")?, [node("s1a")?, node("s1b")?, node("s1c")?]);
            cluster.call("s0a", "set x0 a")?;
            cluster.world.change_roster(leader, RosterChange::Add(1, vec!["s1".into()]));
            cluster.run(500 * DELAY_US)?;
            if moves {
                cluster.world.move_slots(
                    leader,
                    MoveOrder { first: 0, last: SLOTS - 1, to: 1, bytes_per_s: u64::MAX },
                );
            } else {
                cluster.ask("s0b", "flush")?;
            }
            cluster.run(delays * DELAY_US)?;
            dead.into_iter().for_each(|node| cluster.world.crash(node, 100));
            for _ in 0..4 {
                cluster.world.change_roster(leader, RosterChange::Evict(vec![1]));
                cluster.run(3 * SECOND_US)?;
            }
            let is_removed = cluster.world.latest_map().roster().is_removed(1);
            match is_removed {
                true => cluster.world.take_away(1),
                false => dead.into_iter().for_each(|node| cluster.world.start(node)),
            }
            cluster.run(10 * SECOND_US)?;
            let read = cluster.call("s0c", "get x0")?;
            ensure(!moves || read == [Output::String("a".into())], (delays, read))?;
            cluster.call("s0c", "flush")?;
            outcomes.insert(is_removed);
        }
        ensure(outcomes.len() == 2, (moves, outcomes))?;
    }
    Ok(())
}

#[test]
fn an_eviction_fits_no_later_roster_and_no_move_to_its_shards() -> TestResult {
    let changed =
        |map: &skein_data::SlotMap, change| map.with_roster(&map.roster_after(&change).unwrap().into());
    let control = |action| Control { handover: Handover { first: 0, last: 0, from: 0, to: 1 }, action };
    let map = changed(&settings(1).slots, RosterChange::Add(1, vec!["s1".into(), "s2".into()]));
    let next = changed(&map, RosterChange::Evict(vec![1, 2])).changes().into();
    let eviction = control(ControlOp::Evict { next, shards: vec![0], after: map.roster().version() });
    let rival = ControlOp::Resize(
        changed(&map, RosterChange::Add(3, vec!["s3".into()])).changes().into(),
        Vec::new(),
    );
    for (before, fits) in [(ControlOp::Mark(Vec::new()), true), (rival, false), (ControlOp::Begin, false)] {
        let mut shard = Ownership::new(0, &settings(1).slots, Default::default());
        shard.apply(&control(ControlOp::AdoptRoster(map.changes().into())), Default::default());
        shard.apply(&control(before), Default::default());
        let verdict = shard.certify(&eviction, Default::default(), Default::default());
        ensure(matches!(verdict, Verdict::Yes(_)) == fits, shard)?;
    }
    Ok(())
}

/// Of two shards.
fn remove_shard_1(cluster: &mut TestCluster) -> TestResult {
    let leader = node("s1a")?;
    cluster
        .world
        .move_slots(leader, MoveOrder { first: SLOTS / 2, last: SLOTS - 1, to: 0, bytes_per_s: u64::MAX });
    cluster.run_until("s1a", "ends its order: Ok")?;
    for change in [RosterChange::Leave(1), RosterChange::Remove(1)] {
        cluster.run(5_000 * DELAY_US)?;
        cluster.world.change_roster(leader, change);
    }
    cluster.run(5_000 * DELAY_US)?;
    let map = cluster.world.latest_map();
    ensure(map.roster().is_removed(1), map.roster())
}

#[test]
fn the_writes_of_a_dead_delegate_are_forgotten_once_its_shard_is_removed() -> TestResult {
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1, 2], ..settings(2) })?;
    cluster.call("s1b", "set x0 a")?;
    cluster.world.crash(node("s1b")?, 100);
    remove_shard_1(&mut cluster)?;
    let remembered = cluster.world.status(node("s0a")?).map(|status| status.remembered_transactions);
    ensure(remembered == Some(0), remembered)
}

#[test]
fn a_node_hangs_up_on_a_write_that_is_in_doubt_at_a_removed_shard() -> TestResult {
    let mut cluster = TestCluster::new(Settings { listed_shards: vec![0, 1, 2], ..settings(2) })?;
    cluster.call("s0b", "set x1 a")?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.cut(node(name)?, node("s0b")?, 100_000 * DELAY_US);
    }
    let ticket = cluster.ask("s0b", "set x1 b")?;
    cluster.run(10 * DELAY_US)?;
    remove_shard_1(&mut cluster)?;
    let has_hung_up = cluster.lines.iter().any(|line| line.text == format!("hangs up on #{ticket}"));
    ensure(has_hung_up && cluster.world.reply(ticket).is_none(), cluster.world.reply(ticket))
}
