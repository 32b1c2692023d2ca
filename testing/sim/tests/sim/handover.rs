//! A planned replacement: the successor copies as a learner, and takes its predecessor's place afterwards.

use skein_data::Level;
use skein_protocol::{LearnerState, NodeId, Role, Waiting};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestResult, ensure, node};
use crate::shard::Shard;

/// Where the learner runs until it is promoted, and its predecessor afterwards.
const SPARE: NodeId = NodeId { shard: 0, replica: b'z' - b'a' };

/// The usual `drain_us`, in message delays.
const DRAIN: u64 = 2_000;

fn start_learner(shard: &mut Shard, name: &str) -> TestResult {
    shard.0.world.start_learner(node(name)?);
    shard.run(200)?;
    let waiting = shard.0.world.status(SPARE).and_then(|status| status.waiting);
    ensure(waiting == Some(Waiting::Learner(LearnerState::CaughtUp)), waiting)
}

/// Kills whichever server leads, except the successor of `replaced`. If it dies silently, no connection breaks.
fn kill_leader(shard: &mut Shard, replaced: NodeId, is_silent: bool) {
    let world = &mut shard.0.world;
    let old_server_leads = world.status(SPARE).is_some_and(|status| status.role == Role::Leader);
    let other = NodeId { replica: replaced.replica ^ 1, ..replaced };
    let leader = world.leader(0).filter(|&leader| leader != replaced).unwrap_or(other);
    world.crash(if old_server_leads { SPARE } else { leader }, 100);
    for peer in world.nodes().chain([SPARE]).filter(|&peer| peer != leader && !is_silent).collect::<Vec<_>>()
    {
        world.hint_lost(peer, if old_server_leads { replaced } else { leader }, DELAY_US);
    }
}

#[test]
fn a_leader_killed_at_any_moment_of_the_handover_costs_only_a_failover() -> TestResult {
    kill_leader_at_every_moment(false)
}

#[test]
fn so_does_one_that_falls_silent() -> TestResult {
    kill_leader_at_every_moment(true)
}

fn kill_leader_at_every_moment(is_silent: bool) -> TestResult {
    for (replaced, rollback_tolerance) in [("s0a", 1), ("s0b", 1), ("s0b", 0)] {
        for kill_after in (0..12).chain(DRAIN - 4..DRAIN + 40) {
            let mut shard = Shard::tolerating(3, rollback_tolerance)?;
            shard.write("s0c")?;
            start_learner(&mut shard, replaced)?;
            shard.0.world.promote_learner(node(replaced)?, [0, 0]);
            shard.run(kill_after)?;
            kill_leader(&mut shard, node(replaced)?, is_silent);
            // One write at the time of the kill, and one once the successor has to stand in for the dead leader.
            for wait in [0, DRAIN] {
                shard.run(wait)?;
                let is_up = |name: &&str| node(name).is_ok_and(|node| shard.0.world.status(node).is_some());
                let delegate = ["s0c", "s0b", "s0a"].into_iter().filter(|&name| name != replaced).find(is_up);
                shard
                    .write(delegate.ok_or("no delegate")?)
                    .map_err(|why| format!("{replaced}, {kill_after}: {why}"))?;
            }
            ensure(!shard.is_recovering(replaced)?, (replaced, kill_after))?;
        }
    }
    Ok(())
}

#[test]
fn a_learner_that_is_never_promoted_changes_nothing() -> TestResult {
    let mut shard = Shard::new(3)?;
    start_learner(&mut shard, "s0b")?;
    shard.0.world.crash(node("s0a")?, 0);
    shard.run(400)?;
    shard.write("s0c")?;
    shard.0.world.crash(SPARE, 0);
    shard.restart("s0a", true)?;
    shard.find_the_write()?;
    shard.restart("s0b", false)?;
    shard.0.run_until("s0b", "has recovered")
}

#[test]
fn a_successor_recovers_without_a_predecessor_that_has_died() -> TestResult {
    let mut shard = Shard::new(3)?;
    start_learner(&mut shard, "s0b")?;
    shard.0.world.crash(node("s0b")?, 0);
    shard.write("s0c")?;
    shard.0.world.promote_learner(node("s0b")?, [0, 0]);
    shard.run(DRAIN + 100)?;
    shard.0.world.crash(node("s0a")?, 0);
    shard.run(400)?;
    shard.read_the_write("s0b")
}

/// The predecessor has missed a write that a second process of its replica acked. It and b must not pass for a majority.
#[test]
fn a_predecessor_that_was_not_the_last_process_does_not_count() -> TestResult {
    let mut shard = Shard::new(3)?;
    let a = node("s0a")?;
    shard.0.world.pause(a, 1_500 * DELAY_US);
    shard.0.world.duplicate(a, [0, 0]);
    shard.0.world.start(a);
    shard.0.run_until("s0a", "has recovered")?;
    shard.connect(&["ac"])?;
    shard.run(400)?;
    shard.write("s0c")?;
    shard.0.world.crash(a, 100);
    shard.connect(&["a"])?;
    shard.0.world.swap_with_spare(a);
    shard.run(1_500)?;

    start_learner(&mut shard, "s0a")?;
    shard.0.world.promote_learner(a, [0, 0]);
    shard.0.run_until("s0a", "takes over")?;
    shard.connect(&["ab"])?;
    shard.run(2_000)?;
    ensure(shard.0.lines.iter().any(|line| line.text == "retires"), "a predecessor that did not answer")?;
    let ticket = shard.0.ask("s0b", "set y0 b")?;
    shard.run(1_000)?;
    ensure(shard.0.committed_after_us(ticket).is_err(), "a commit on a log that lacks the write")?;
    shard.find_the_write()
}

/// Only c has heard of the successor. Were the old server to go on acking, a and it would commit a write that the others lack.
#[test]
fn a_predecessor_that_has_answered_acks_no_more() -> TestResult {
    // At this setting the old server could restart with a's answer alone.
    let mut shard = Shard::tolerating(3, 0)?;
    start_learner(&mut shard, "s0b")?;
    shard.0.world.promote_learner(node("s0b")?, [0, 0]);
    shard.run(DRAIN - 20)?;
    shard.connect(&["bc"])?;
    shard.0.run_until("s0b", "has recovered")?;
    shard.0.world.crash(node("s0b")?, 100);
    shard.0.world.reroute(0, [100, 100]);
    shard.connect(&["ab"])?;
    for restart in [false, true] {
        if restart {
            shard.0.world.restart_spare(0);
        }
        shard.run(1_500)?;
        let ticket = shard.0.ask("s0a", "set x0 a")?;
        shard.run(1_000)?;
        ensure(shard.0.committed_after_us(ticket).is_err(), "a commit with the old server's ack")?;
    }
    Ok(())
}

/// The predecessor alone can tell the successor that the `a` which answers is a former process, and has missed the write.
#[test]
fn a_successor_ignores_the_processes_that_its_predecessor_ignored() -> TestResult {
    let mut shard = Shard::new(3)?;
    let a = node("s0a")?;
    shard.0.world.pause(a, 1_500 * DELAY_US);
    shard.0.world.duplicate(a, [0, 0]);
    shard.0.world.start(a);
    shard.0.run_until("s0a", "has recovered")?;
    shard.connect(&["ac"])?;
    shard.run(400)?;
    shard.write("s0c")?;
    shard.0.world.crash(a, 100);
    shard.connect(&["b"])?;
    shard.0.world.swap_with_spare(a);
    shard.run(1_500)?;

    start_learner(&mut shard, "s0b")?;
    shard.0.world.promote_learner(node("s0b")?, [0, 0]);
    shard.0.run_until("s0b", "takes over")?;
    shard.connect(&["ab"])?;
    shard.run(2_000)?;
    shard.read_nothing_stale("s0b")?;
    ensure(shard.is_recovering("s0b")?, "a recovery from a former process")?;
    shard.find_the_write()
}

/// It has all the data in memory, but would be of no use in its predecessor's place.
#[test]
fn a_learner_whose_log_hangs_has_not_caught_up() -> TestResult {
    let mut shard = Shard::new(3)?;
    start_learner(&mut shard, "s0b")?;
    shard.0.world.stall(SPARE, Device::Log, 5_000 * DELAY_US);
    shard.write("s0a")?;
    for expected in [LearnerState::BadDisk, LearnerState::CaughtUp] {
        shard.run(3_000)?;
        let waiting = shard.0.world.status(SPARE).and_then(|status| status.waiting);
        ensure(waiting == Some(Waiting::Learner(expected)), waiting)?;
    }
    Ok(())
}

/// Only `c` has the write. Its learner has lost its disk too, and takes its place before the others have copied the log.
#[test]
fn an_unsafe_recovery_does_not_take_an_empty_learner_for_the_best_log() -> TestResult {
    [Level::OLDEST, Level::NEWEST].into_iter().try_for_each(promote_an_empty_learner_in_an_unsafe_recovery)
}

fn promote_an_empty_learner_in_an_unsafe_recovery(level: Level) -> TestResult {
    let (mut shard, c) = (Shard::at(level)?, node("s0c")?);
    let old = shard.back_up("s0b")?;
    shard.write("s0a")?;
    shard.connect(&["c"])?;
    shard.restart("s0a", true)?;
    shard.restart_from("s0b", old)?;
    shard.restart("s0c", false)?;
    shard.run(100)?;
    shard.0.world.unsafe_recover(0, Default::default());
    shard.run(100)?;

    shard.0.world.start_learner(c);
    shard.run(100)?;
    let origin = shard.0.world.status(SPARE).map(|learner| learner.origin);
    ensure(origin == Some(None), ("the learner's origin", origin))?;
    shard.0.world.promote_learner(c, [0, 0]);
    shard.run(3_000)?;
    shard.connect(&["abc"])?;
    shard.run(8_000)?;
    ensure(shard.is_recovering("s0b")?, "a recovery without the write")
}

/// An operator takes `a` and `b` for lost, but they serve on. The learner must join them, and not the history that never began.
#[test]
fn a_learner_replaces_a_replica_whose_unsafe_recovery_never_ended() -> TestResult {
    let (mut shard, c) = (Shard::new(3)?, node("s0c")?);
    shard.write("s0a")?;
    shard.connect(&["ab", "c"])?;
    shard.restart("s0c", false)?;
    shard.run(100)?;
    shard.0.world.unsafe_recover(0, [0, 1].into_iter().collect());
    shard.run(100)?;

    shard.0.world.start_learner(c);
    shard.run(100)?;
    shard.0.world.promote_learner(c, [0, 0]);
    shard.run(3_000)?;
    shard.connect(&["abc"])?;
    shard.run(8_000)?;
    ensure(!shard.is_recovering("s0c")?, shard.status("s0c")?.waiting)?;
    shard.read_the_write("s0c")
}
