//! A leader that has failed is replaced soon, and one that is only busy, or on a noisy machine, is not.

use skein_data::Answer;
use skein_protocol::{NodeId, Settings};
use skein_sim::world::World;

use crate::stage::{Outcome, Stage, ensure, node, settings};

const MS: u64 = 1_000;

/// Two shards with the usual timers, which have been quiet for long enough to know it.
fn quiet() -> Outcome<Stage> {
    let mut stage = Stage::new(Settings::new(settings(2).slots, 3))?;
    stage.run(6_000 * MS)?;
    stage.lines.clear();
    Ok(stage)
}

fn elections(stage: &Stage) -> usize {
    stage.lines.iter().filter(|line| line.text == "(Campaigned)").count()
}

/// Something that befalls a leader for a second. No connection closes.
type Failure = fn(&mut World, NodeId);

const FAILURES: [Failure; 3] = [
    |world, leader| world.crash(leader, 0),
    |world, leader| world.pause(leader, 1_000 * MS),
    |world, leader| {
        for peer in world.nodes() {
            world.cut(leader, peer, 1_000 * MS);
            world.cut(peer, leader, 1_000 * MS);
        }
    },
];

/// From the failure of shard 0's leader to the answer to a write that another shard's node is then given.
fn failover_us(stage: &mut Stage, fail: Failure) -> Outcome<u64> {
    stage.ask("s1b", "set x0 a, set x1 a")?;
    stage.run(10 * MS)?;
    let leader = stage.world.leader(0).ok_or("shard 0 has no leader")?;
    fail(&mut stage.world, leader);
    let ticket = stage.ask("s1b", "set x0 b, set x1 b")?;
    stage.run(2_500 * MS)?;
    stage.committed_after_us(ticket)
}

/// Whatever the phase of the heartbeats, and again soon after an outage.
#[test]
pub fn a_shard_commits_again_within_100_ms() -> Outcome {
    for (fail, phase_ms) in FAILURES.into_iter().flat_map(|fail| (0..25).step_by(3).map(move |ms| (fail, ms)))
    {
        let mut stage = quiet()?;
        for fail in [FAILURES[1], fail] {
            stage.run(phase_ms * MS)?;
            let took_us = failover_us(&mut stage, fail)?;
            ensure(took_us < 100 * MS, (phase_ms, took_us))?;
        }
    }
    Ok(())
}

#[test]
pub fn a_leader_whose_process_answers_gets_longer() -> Outcome {
    for (busy_ms, is_replaced) in [(60, false), (140, false), (250, false), (400, true)] {
        let mut stage = quiet()?;
        stage.world.keep_busy(node("s0a")?, busy_ms * MS);
        let ticket = stage.ask("s0b", "set x0 a")?;
        stage.run(500 * MS)?;
        ensure(matches!(stage.world.reply(ticket), Some(Ok(Answer::Committed(_)))), busy_ms)?;
        ensure((elections(&stage) > 0) == is_replaced, (busy_ms, elections(&stage)))?;
    }
    Ok(())
}

/// The leader's whole process is stopped every few seconds, for longer and longer. At last a quiet machine's followers
/// would have replaced it each time.
#[test]
pub fn a_noisy_machine_gets_a_slower_failover_and_not_more_elections() -> Outcome {
    let mut stage = quiet()?;
    for stall_ms in [25, 30, 35, 40, 50, 60, 80, 100, 120].into_iter().flat_map(|ms| [ms; 8]) {
        stage.world.pause(node("s0a")?, stall_ms * MS);
        stage.run(2_007 * MS)?;
    }
    ensure(elections(&stage) == 0, elections(&stage))?;
    let noisy_us = failover_us(&mut stage, FAILURES[1])?;
    ensure((100 * MS..200 * MS).contains(&noisy_us), noisy_us)?;

    stage.run(300_000 * MS)?;
    let quiet_again_us = failover_us(&mut stage, FAILURES[1])?;
    ensure(quiet_again_us < 100 * MS, quiet_again_us)
}

/// The first stall comes unannounced. The leader that it unseats answers in the end, and so shows what it was.
#[test]
fn a_needless_election_is_not_repeated() -> Outcome {
    let mut stage = quiet()?;
    for stall in 0..10 {
        let leader = stage.world.leader(0).ok_or("shard 0 has no leader")?;
        stage.world.pause(leader, 100 * MS);
        stage.run(2_007 * MS)?;
        ensure((elections(&stage) > 0) == (stall == 0), (stall, elections(&stage)))?;
        stage.lines.clear();
    }
    Ok(())
}

#[test]
fn a_machine_that_stops_all_replicas_at_once_causes_no_election() -> Outcome {
    for stall_ms in [40, 60, 100, 200, 5_000] {
        let mut stage = quiet()?;
        // The leader is the last to get a core again.
        stage.world.nodes().for_each(|node| stage.world.pause(node, stall_ms * MS));
        stage.world.pause(node("s0a")?, (stall_ms + 10) * MS);
        stage.run((stall_ms + 500) * MS)?;
        ensure(elections(&stage) == 0, stall_ms)?;
    }
    Ok(())
}
