//! The timers follow the network and the disks, although no replica is told how slow those are.

use skein_data::Answer;
use skein_protocol::{Settings, Ticket};
use skein_sim::world::{Device, Topic, Weather};

use crate::stage::{Outcome, Stage, ensure, node, settings};

const MS: u64 = 1_000;

/// The marks of a replica that has lost patience with another.
const IMPATIENCE: [&str; 6] = ["(Doubted", "(Resent", "(Chased", "(Abandoned", "(Retried", "(Campaigned"];

/// Three shards that have had `settling_ms` to measure a network and disks that are this slow.
fn slowed(delay_us: u64, sync_us: u64, settling_ms: u64) -> Outcome<Stage> {
    let mut stage = Stage::new(Settings::new(settings(3).slots, 3))?;
    stage.world.set_weather(Weather::exact(delay_us));
    stage.world.nodes().for_each(|node| stage.world.slow_down(node, sync_us));
    // Whoever first hears of a leader chases it.
    stage.ask("s2b", "set y0 a, set y1 a")?;
    stage.run(settling_ms * MS)?;
    Ok(stage)
}

/// Plays pairs of conflicting transactions across two shards, which must all commit with nobody losing patience.
fn commit_calmly(stage: &mut Stage, apart_us: u64) -> Outcome {
    stage.lines.clear();
    let mut tickets = Vec::<Ticket>::new();
    for _ in 0..20 {
        tickets.push(stage.ask("s2b", "append x0 a, append x1 a")?);
        tickets.push(stage.ask("s1c", "append x0 b, append x1 b")?);
        tickets.push(stage.ask("s2c", "get x0")?);
        stage.run(apart_us)?;
    }
    let impatient = stage
        .lines
        .iter()
        .find(|line| line.topic == Topic::Mark && IMPATIENCE.iter().any(|mark| line.text.starts_with(mark)));
    ensure(impatient.is_none(), impatient)?;
    let mut replies = tickets.into_iter().map(|ticket| stage.world.reply(ticket));
    replies.try_for_each(|reply| ensure(matches!(reply, Some(Ok(Answer::Committed(_)))), reply))
}

/// The network was quick when the cluster started.
#[test]
pub fn nobody_loses_patience_on_a_slow_network() -> Outcome {
    for delay_us in [1, 3, 5, 20, 40].map(|ms| ms * MS) {
        commit_calmly(&mut slowed(delay_us, 0, 11_000)?, 12 * delay_us)?;
    }
    Ok(())
}

#[test]
pub fn nobody_loses_patience_with_slow_disks() -> Outcome {
    for sync_us in [4, 6, 12, 20].map(|ms| ms * MS) {
        let mut stage = slowed(MS, sync_us, 200)?;
        for _ in 0..20 {
            stage.ask("s0a", "set y0 a")?;
            stage.ask("s1a", "set y1 a")?;
            stage.ask("s2a", "set y2 a")?;
            stage.run(50 * MS)?;
        }
        commit_calmly(&mut stage, 12 * MS + 4 * sync_us)?;
    }
    Ok(())
}

/// How long after sending to a paused leader `s0a` comes to doubt it.
fn doubt_us(stage: &mut Stage) -> Outcome<u64> {
    stage.world.introduce_leaders();
    stage.world.pause(node("s1a")?, 1_000 * MS);
    let asked_us = stage.world.now_us();
    stage.ask("s0a", "get x1")?;
    stage.run_until("s0a", "(Doubted)")?;
    Ok(stage.world.now_us() - asked_us)
}

#[test]
pub fn one_sync_that_hangs_does_not_slow_the_timers() -> Outcome {
    let usual_us = doubt_us(&mut slowed(MS, 0, 1_000)?)?;
    let mut stage = slowed(MS, 0, 1_000)?;
    stage.world.stall(node("s0a")?, Device::Log, 500 * MS);
    stage.ask("s0a", "set x0 a")?;
    stage.run(501 * MS)?;
    let after_us = doubt_us(&mut stage)?;
    ensure(after_us <= usual_us + 3 * MS, (usual_us, after_us))
}

#[test]
fn an_outage_leaves_the_round_trip_as_it_was() -> Outcome {
    for outage_ms in [90, 900, 20_000] {
        let (mut stage, alone) = (slowed(3 * MS, 0, 11_000)?, node("s0c")?);
        stage.world.nodes().for_each(|peer| stage.world.hold(peer, alone, outage_ms * MS));
        for _ in 0..(outage_ms + 2_000) / 50 {
            stage.run(50 * MS)?;
            let round_trip_us = stage.world.status(alone).ok_or("it is down")?.round_trip_us;
            ensure(round_trip_us == 6 * MS, (outage_ms, round_trip_us))?;
        }
    }
    Ok(())
}
