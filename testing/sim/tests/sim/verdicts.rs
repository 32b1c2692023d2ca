//! Verdicts. Votes are not logged, so a new leader must arrive at its predecessor's. And a stale run of a script must not commit.

use skein_data::{Answer, Rejection, StepError};
use skein_sim::world::{Device, TraceLine};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Only the delegate hears the first vote, and answers its client. An add then creates the counter, and the leader dies.
#[test]
fn a_new_leader_repeats_a_vote_at_the_cost_limit_although_an_add_has_passed() -> TestResult {
    let (counter, mut were_too_expensive) = (format!("{:0600}", 0), Vec::new());
    for max_cost_bytes in (1_000..4_000).step_by(500) {
        let mut settings = settings(2);
        settings.limits.max_cost_bytes = max_cost_bytes;
        let mut cluster = TestCluster::new(settings)?;
        let ticket = cluster.ask("s1b", &format!("require {counter} >= 0, add {counter} 1, set x1 sold"))?;
        cluster.run(DELAY_US * 5 / 2)?;
        let [one, other] = [node("s0a")?, node("s1a")?];
        cluster.world.cut(one, other, 20 * DELAY_US);
        cluster.world.cut(other, one, 20 * DELAY_US);
        cluster.run(3 * DELAY_US)?;
        let answer = cluster.world.reply(ticket).cloned().ok_or("the first vote has not counted")?;
        cluster.ask("s0a", &format!("add {counter} 1"))?;
        cluster.run(5 * DELAY_US)?;
        cluster.world.crash(one, 0);
        cluster.run(1_000 * DELAY_US)?;
        let is_vote = |line: &&TraceLine| {
            line.node == other && line.text.contains("vote") && line.text.starts_with("from s0")
        };
        ensure(
            cluster.lines.iter().filter(is_vote).any(|line| !line.text.starts_with("from s0a")),
            "no second vote",
        )?;
        cluster.world.check_history()?;
        were_too_expensive.push(matches!(
            answer,
            Ok(Answer::Rejected(Rejection::Failed { error: StepError::TooExpensive, .. }))
        ));
    }
    ensure(were_too_expensive.contains(&true) && were_too_expensive.contains(&false), were_too_expensive)
}

/// The script's first run is on a follower whose store lags, and sees a sorted set of the right size with the wrong member.
#[test]
fn a_script_is_run_again_if_only_the_elements_of_an_array_differ() -> TestResult {
    let (mut cluster, keys) = (TestCluster::new(settings(1))?, ["z0".to_owned(), "x0".to_owned()]);
    let run = |cluster: &mut TestCluster, delegate, source| {
        let ticket = cluster.eval(delegate, source, &keys)?;
        cluster.run(100 * DELAY_US)?;
        cluster.committed_after_us(ticket)
    };
    run(&mut cluster, "s0a", "return redis.call('ZADD', KEYS[1], 1, 'old')")?;
    cluster.world.stall(node("s0b")?, Device::Applier, 1_000 * DELAY_US);
    run(&mut cluster, "s0a", "return redis.call('ZADD', KEYS[1], 0, 'new')")?;
    run(&mut cluster, "s0b", "return redis.call('APPEND', KEYS[2], redis.call('ZRANGE', KEYS[1], 0, 0)[1])")?;
    Ok(cluster.world.check_history()?)
}
