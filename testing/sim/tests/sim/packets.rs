//! What busy leaders send each other, and when.

use std::collections::BTreeSet;

use skein_sim::world::Weather;

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

/// Keeps both shards busy with transactions of their own for so many delays.
fn bustle(stage: &mut Stage, delays: u64) -> Outcome {
    for _ in 0..delays {
        for n in 0..3 {
            stage.ask("s0a", &format!("set k{n}x0 a"))?;
            stage.ask("s1a", &format!("set k{n}x1 a"))?;
        }
        stage.run(DELAY_US)?;
    }
    Ok(())
}

fn busy_stage() -> Outcome<Stage> {
    let mut settings = settings(2);
    settings.timing.pace_us = DELAY_US;
    let mut stage = Stage::new(settings)?;
    // Leaders that meet for the first time have more to say.
    stage.ask("s0a", "set x0 a, set x1 a")?;
    bustle(&mut stage, 30)?;
    stage.lines.clear();
    Ok(stage)
}

pub fn two_busy_leaders_commit_with_three_packets() -> Outcome {
    let mut stage = busy_stage()?;
    let ticket = stage.ask("s0a", "append x0 a, append x1 a")?;
    bustle(&mut stage, 40)?;
    let mut packets = BTreeSet::new();
    for (leader, other) in [(node("s0a")?, "from s1"), (node("s1a")?, "from s0")] {
        let heard = stage.lines.iter().filter(|line| line.node == leader && line.text.starts_with(other));
        packets.extend(heard.map(|line| (line.at_us, line.node)));
    }
    // Four delays, and up to one more in which the part waits for its round.
    let waits_us = [stage.committed_after_us(ticket)?, stage.delivered_after_us(ticket, "s1a")? - DELAY_US];
    let is_quick = waits_us.iter().all(|&wait_us| wait_us <= 5 * DELAY_US);
    ensure(packets.len() == 3 && is_quick, (packets, waits_us))
}

pub fn a_vote_that_comes_after_the_summary_goes_at_once() -> Outcome {
    let mut stage = busy_stage()?;
    stage.ask("s0a", "append x0 a, append x1 a")?;
    let second = stage.ask("s0a", "append x0 b, append x1 b")?;
    bustle(&mut stage, 40)?;
    let wait_us = stage.committed_after_us(second)?;
    ensure(wait_us <= 7 * DELAY_US, wait_us)
}

#[test]
fn on_slow_links_busy_leaders_commit_in_three_delays() -> Outcome {
    const SLOW_DELAY_US: u64 = 5 * DELAY_US;
    let mut stage = busy_stage()?;
    stage.world.set_weather(Weather::exact(SLOW_DELAY_US));
    // The least round trip is remembered for a while.
    stage.run(11_000_000)?;
    // After so long a silence, a leader is first asked whether it still leads.
    stage.ask("s0a", "set x0 a, set x1 a")?;
    bustle(&mut stage, 50)?;
    let ticket = stage.ask("s0a", "append x0 a, append x1 a")?;
    bustle(&mut stage, 50)?;
    // Each leader's entry may wait for its round.
    let wait_us = stage.committed_after_us(ticket)?;
    ensure(wait_us <= 3 * SLOW_DELAY_US + 2 * DELAY_US, wait_us)
}

#[test]
fn votes_travel_with_summaries() -> Outcome {
    two_busy_leaders_commit_with_three_packets()?;
    a_vote_that_comes_after_the_summary_goes_at_once()
}
