//! What a transfer of leadership costs, counted in message delays, and what happens when it breaks off.

mod busy;

use skein_data::Output;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// The delays that a request takes if it is asked `after` so many from the moment at which `s0a` gives way, if it does.
fn delays(delegate: &str, text: &str, after: Option<i64>) -> TestResult<u64> {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s2a", "set w0 a, set w1 a, set w2 a")?;
    let mut ticket = 0;
    for at in -10..200 {
        if at == 0 && after.is_some() {
            cluster.world.transfer_leadership(node("s0a")?);
        }
        if at == after.unwrap_or(0) {
            ticket = cluster.ask(delegate, text)?;
        }
        cluster.run(DELAY_US)?;
    }
    ensure((cluster.world.leader(0) == Some(node("s0a")?)) == after.is_none(), cluster.world.leader(0))?;
    let attempts =
        cluster.lines.iter().filter(|line| line.text.starts_with(&format!("multicasts #{ticket} ")));
    ensure(attempts.count() <= 1, ("a second attempt", delegate, text, after))?;
    Ok(cluster.committed_after_us(ticket)? / DELAY_US)
}

#[test]
fn no_request_is_dropped_or_waits_long() -> TestResult {
    for delegate in ["s0a", "s0b", "s0c", "s1a", "s2a", "s2b"] {
        for text in ["get x0", "append x0 a", "append x0 a, append x1 a"] {
            let usual = delays(delegate, text, None)?;
            // A read that was almost confirmed begins again. A node that is not told finds out by asking.
            let is_told = ["s0b", "s1a", "s2a"].contains(&delegate);
            let most = usual + if text.starts_with("get") { 3 } else { 2 - u64::from(is_told) };
            for after in -3..4 {
                let found = delays(delegate, text, Some(after))?;
                ensure(found <= most, (delegate, text, after, found))?;
            }
        }
    }
    Ok(())
}

#[test]
fn the_shard_goes_on_if_either_side_dies_at_any_step() -> TestResult {
    for (victim, after) in
        ["s0a", "s0c"].into_iter().flat_map(|victim| (0..5).map(move |after| (victim, after)))
    {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s1a", "append x0 a, append x1 a")?;
        let ticket = cluster.ask("s1a", "append x0 b, append x1 b")?;
        cluster.run(DELAY_US)?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.run(after * DELAY_US / 2)?;
        cluster.world.crash(node(victim)?, 100);
        cluster.run(400 * DELAY_US)?;
        cluster.committed_after_us(ticket)?;
        let found = cluster.call("s1a", "get x0, get x1")?;
        ensure(found == [Output::String("ab".into()), Output::String("ab".into())], (victim, after, found))?;
    }
    Ok(())
}

/// The heir is elected by the third replica, which lacks the last block. The former leader never saves that.
#[test]
fn an_heir_commits_nothing_on_the_promise_of_a_shorter_log() -> TestResult {
    let (mut cluster, former) = (TestCluster::new(settings(1))?, node("s0a")?);
    cluster.call("s0a", "set x0 a")?;
    cluster.run(10 * DELAY_US)?;
    cluster.world.cut(former, node("s0b")?, 1_000 * DELAY_US);
    cluster.world.slow_down(former, 100 * DELAY_US);
    cluster.ask("s0a", "set x0 b")?;
    cluster.run(0)?;
    cluster.world.transfer_leadership(former);
    cluster.run_until("s0c", "is elected")?;
    let status = cluster.world.status(node("s0c")?).ok_or("the heir is down")?;
    ensure(status.commit_index + 1 < status.log_index, status)
}

#[test]
fn an_heir_waits_for_a_part_that_another_shard_asks_about() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s2a", "set w0 a, set w1 a")?;
    for replica in ["s0a", "s0c"] {
        cluster.world.lengthen(node("s2a")?, node(replica)?, 4 * DELAY_US);
    }
    let ticket = cluster.ask("s2a", "set x0 a, set x1 a")?;
    cluster.run(DELAY_US)?;
    let first = cluster.world.last_attempt(ticket);
    cluster.world.transfer_leadership(node("s0a")?);
    cluster.wait_for(ticket)?;
    ensure(cluster.world.last_attempt(ticket) == first, "a second attempt")
}
