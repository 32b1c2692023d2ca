//! Work for a shard that is stuck or slow leaves a node room for the others.

use skein_protocol::Refusal;

use crate::cluster::{DELAY_US, TestCluster, TestResult, node, settings};

/// Asks for more than there is room for, each request across both shards.
fn crowd(cluster: &mut TestCluster, name: &str, requests: usize) -> TestResult {
    let ask = |n| cluster.ask("s0a", &format!("set {name}{n}x0 a, set {name}{n}x1 a"));
    let last = (0..requests).map(ask).last().ok_or("no crowd")??;
    cluster.run(DELAY_US)?;
    let is_refused = cluster.world.reply(last) == Some(&Err(Refusal::Overloaded));
    if is_refused { Ok(()) } else { Err("there is room for the whole crowd".into()) }
}

fn a_bystander_commits_at_once(cluster: &mut TestCluster) -> TestResult {
    let bystander = cluster.ask("s0a", "set y0 a")?;
    cluster.run(1_000 * DELAY_US)?;
    match cluster.committed_after_us(bystander)? {
        wait_us if wait_us == 2 * DELAY_US => Ok(()),
        wait_us => Err(format!("the bystander waited for {wait_us} µs").into()),
    }
}

/// Shard 1's leader goes on proposing, but can commit nothing.
fn stall_shard_1(cluster: &mut TestCluster) -> TestResult {
    ["s1b", "s1c"]
        .into_iter()
        .try_for_each(|follower| node(follower).map(|node| cluster.world.crash(node, 0)))
}

#[test]
fn a_crowd_for_a_stalled_shard_leaves_room() -> TestResult {
    let mut settings = settings(2);
    settings.limits.requests = 20;
    let mut cluster = TestCluster::new(settings)?;
    stall_shard_1(&mut cluster)?;
    crowd(&mut cluster, "k", 30)?;
    a_bystander_commits_at_once(&mut cluster)
}

#[test]
fn a_crowd_that_shuts_a_sound_shards_window_leaves_it_its_own_work() -> TestResult {
    let mut settings = settings(2);
    (settings.limits.least_window, settings.limits.held) = (4, 4);
    let mut cluster = TestCluster::new(settings)?;
    stall_shard_1(&mut cluster)?;
    for n in 0..20 {
        cluster.ask("s0a", &format!("set k{n}x0 a, set k{n}x1 a"))?;
    }
    // Long enough for the windows to narrow, and too short for the crowd to stop counting in them.
    cluster.run(300 * DELAY_US)?;
    crowd(&mut cluster, "m", 10)?;
    a_bystander_commits_at_once(&mut cluster)
}
