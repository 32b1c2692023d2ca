//! A leader whose machine is steadily slow, though it never stalls.

use skein_protocol::{NodeId, Settings};
use skein_sim::world::{Conditions, World};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const WRITES_PER_S: u64 = 100;

/// Writes steadily for `for_s`. Once a second, `slowness_ms` says how slow each replica is to be, given the second and
/// whether that replica leads. Returns each second in which leadership moved, and where to.
fn moves(for_s: u64, slowness_ms: impl Fn(u64, u8, bool) -> u64) -> TestResult<Vec<(u64, u8)>> {
    moves_if(for_s, |world, at_s, node, leads| {
        world.slow_down(node, slowness_ms(at_s, node.replica, leads) * 1_000)
    })
}

/// The same on virtual machines, for each of which `ms_and_steal` gives the threads' waits, and the steal in percent.
fn moves_by_steal(
    for_s: u64,
    ms_and_steal: impl Fn(u64, u8, bool) -> (u64, u16),
) -> TestResult<Vec<(u64, u8)>> {
    moves_if(for_s, |world, at_s, node, leads| {
        let (waits_ms, percent) = ms_and_steal(at_s, node.replica, leads);
        world.slow_down(node, waits_ms * 1_000);
        world.report_steal(node, percent * 10);
    })
}

fn moves_if(for_s: u64, change: impl Fn(&mut World, u64, NodeId, bool)) -> TestResult<Vec<(u64, u8)>> {
    let usual = settings(1);
    let mut cluster = TestCluster::new(Settings { timing: usual.timing.avoiding_slow_leaders(), ..usual })?;
    let (mut leader, mut moves) = (node("s0a")?, Vec::new());
    for at_s in 0..for_s {
        for node in cluster.world.nodes() {
            change(&mut cluster.world, at_s, node, node == leader);
        }
        for _ in 0..WRITES_PER_S {
            cluster.ask("s0b", "set x0 a")?;
            cluster.run(1_000 * DELAY_US / WRITES_PER_S)?;
            if let Some(new @ NodeId { replica, .. }) = cluster.world.leader(0).filter(|&new| new != leader) {
                leader = new;
                moves.push((at_s, replica));
            }
        }
        cluster.lines.clear();
    }
    Ok(moves)
}

#[test]
fn the_lead_leaves_a_slow_machine_until_that_is_quick_again() -> TestResult {
    let moves = moves(80, |at_s, replica, _| [if at_s < 40 { 5 } else { 0 }, 1, 0][usize::from(replica)])?;
    ensure(matches!(moves[..], [(0, 2), (70..=72, 0)]), moves)
}

#[test]
fn the_lead_does_not_go_round_if_leading_is_what_makes_a_replica_slow() -> TestResult {
    let moves = moves(28, |_, _, leads| if leads { 5 } else { 0 })?;
    ensure(moves.len() == 2, moves)
}

#[test]
fn one_that_was_slow_only_for_a_moment_can_soon_take_over_again() -> TestResult {
    let moves = moves(12, |at_s, replica, _| match (at_s, replica) {
        (3..6, 0) | (9.., 1) | (_, 2) => 5,
        _ => 0,
    })?;
    ensure(moves == [(3, 1), (9, 0)], moves)
}

#[test]
fn one_that_gave_way_under_a_burst_takes_over_again_from_worse_machines() -> TestResult {
    let moves = moves(10, |at_s, replica, leads| match (at_s, replica) {
        (0, 0) if leads => 8,
        (4.., 1..) => 5,
        _ => 0,
    })?;
    ensure(matches!(moves[..], [(0, _), (4, 0)]), moves)
}

#[test]
fn one_that_is_slow_whenever_it_leads_gets_only_one_more_chance() -> TestResult {
    let moves = moves(28, |at_s, replica, leads| match (at_s, replica) {
        (_, 0) if leads => 8,
        (4.., 1..) => 3,
        _ => 0,
    })?;
    ensure(moves.len() == 3, moves)
}

#[test]
fn one_that_is_not_much_slower_than_its_followers_stays() -> TestResult {
    let moves = moves(10, |_, replica, _| if replica == 0 { 5 } else { 3 })?;
    ensure(moves.is_empty(), moves)
}

/// Its clients ask for so much that each of its turns takes milliseconds.
#[test]
fn one_that_is_only_busy_stays() -> TestResult {
    let (usual, leader) = (settings(1), node("s0a")?);
    let conditions = Conditions::exact(DELAY_US).with_slow_processors(64).reporting_busy_time();
    let settings = Settings { timing: usual.timing.avoiding_slow_leaders(), ..usual };
    let mut cluster = TestCluster::under(settings, conditions)?;
    for at in 0..2_000 {
        for text in ["set a#x0 a", "get b#x0"] {
            cluster.ask("s0a", &text.replace('#', &at.to_string()))?;
        }
        cluster.run(DELAY_US)?;
        cluster.lines.clear();
        ensure(cluster.world.leader(0) == Some(leader), at)?;
    }
    Ok(())
}

#[test]
fn one_that_is_just_too_slow_gives_way_only_if_that_lasts() -> TestResult {
    let moves =
        moves(16, |at_s, replica, _| if replica == 0 && matches!(at_s, 4 | 8 | 12..) { 7 } else { 3 })?;
    ensure(matches!(moves[..], [(13..=14, _)]), moves)
}

#[test]
fn the_lead_leaves_a_machine_whose_host_withholds_its_time_for_the_calmest() -> TestResult {
    let moves = moves_by_steal(12, |at_s, replica, leads| {
        let percent = match (at_s, replica) {
            (3..6, 0) | (9.., 2) => 35,
            (_, 1) => 12,
            _ => 2,
        };
        (if leads { 3 } else { 0 }, percent)
    })?;
    ensure(moves == [(3, 2), (9, 0)], moves)
}

#[test]
fn it_leaves_the_worst_host_for_a_middling_one() -> TestResult {
    let moves = moves_by_steal(8, |at_s, replica, _| match replica {
        0 if at_s >= 3 => (0, 53),
        1 => (0, 50),
        _ => (0, 22),
    })?;
    ensure(moves == [(3, 2)], moves)
}

#[test]
fn one_whose_threads_wait_behind_its_own_traffic_stays_if_its_host_withholds_little() -> TestResult {
    let moves = moves_by_steal(10, |_, _, leads| if leads { (3, 5) } else { (0, 1) })?;
    ensure(moves.is_empty(), moves)
}

#[test]
fn one_that_another_program_starves_gives_way_although_its_host_withholds_nothing() -> TestResult {
    let moves = moves_by_steal(5, |_, replica, _| (if replica == 0 { 10 } else { 0 }, 0))?;
    ensure(matches!(moves[..], [(0, _)]), moves)
}

#[test]
fn one_stall_of_its_host_does_not_move_the_lead() -> TestResult {
    let usual = settings(1);
    let mut cluster = TestCluster::new(Settings { timing: usual.timing.avoiding_slow_leaders(), ..usual })?;
    let leader = node("s0a")?;
    for at in 0..3 * WRITES_PER_S {
        // A stall of 60 ms fills a quarter of one reading.
        for node in cluster.world.nodes() {
            cluster
                .world
                .report_steal(node, if node == leader && (100..125).contains(&at) { 240 } else { 0 });
        }
        cluster.ask("s0b", "set x0 a")?;
        cluster.run(1_000 * DELAY_US / WRITES_PER_S)?;
        ensure(cluster.world.leader(0) == Some(leader), at)?;
    }
    Ok(())
}
