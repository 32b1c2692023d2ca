//! Work for a shard that is stuck or slow leaves a node room for the others.

use skein_protocol::Refusal;

use crate::stage::{DELAY_US, Outcome, Stage, node, settings};

/// Asks for more than there is room for, each request across both shards.
fn crowd(stage: &mut Stage, name: &str, requests: usize) -> Outcome {
    let ask = |n| stage.ask("s0a", &format!("set {name}{n}x0 a, set {name}{n}x1 a"));
    let last = (0..requests).map(ask).last().ok_or("no crowd")??;
    stage.run(DELAY_US)?;
    let is_refused = stage.world.reply(last) == Some(&Err(Refusal::Overloaded));
    if is_refused { Ok(()) } else { Err("there is room for the whole crowd".into()) }
}

fn a_bystander_commits_at_once(stage: &mut Stage) -> Outcome {
    let bystander = stage.ask("s0a", "set y0 a")?;
    stage.run(1_000 * DELAY_US)?;
    match stage.committed_after_us(bystander)? {
        wait_us if wait_us == 2 * DELAY_US => Ok(()),
        wait_us => Err(format!("the bystander waited for {wait_us} µs").into()),
    }
}

/// Shard 1's leader goes on proposing, but can commit nothing.
fn stall_shard_1(stage: &mut Stage) -> Outcome {
    ["s1b", "s1c"].into_iter().try_for_each(|follower| node(follower).map(|node| stage.world.crash(node, 0)))
}

#[test]
pub fn a_crowd_for_a_stalled_shard_leaves_room() -> Outcome {
    let mut settings = settings(2);
    settings.limits.requests = 20;
    let mut stage = Stage::new(settings)?;
    stall_shard_1(&mut stage)?;
    crowd(&mut stage, "k", 30)?;
    a_bystander_commits_at_once(&mut stage)
}

#[test]
pub fn a_crowd_that_shuts_a_sound_shards_window_leaves_it_its_own_work() -> Outcome {
    let mut settings = settings(2);
    (settings.limits.least_window, settings.limits.held) = (4, 4);
    let mut stage = Stage::new(settings)?;
    stall_shard_1(&mut stage)?;
    for n in 0..20 {
        stage.ask("s0a", &format!("set k{n}x0 a, set k{n}x1 a"))?;
    }
    // Long enough for the windows to narrow, and too short for the crowd to stop counting in them.
    stage.run(300 * DELAY_US)?;
    crowd(&mut stage, "m", 10)?;
    a_bystander_commits_at_once(&mut stage)
}
