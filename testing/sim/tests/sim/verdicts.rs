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

/// A leader decides a script last, and is deposed before that commits. Its successor finds that script stale, and commits a second.
/// If the old leader delivered the second behind its own run of the first, the add would fail, and its vote on the append would miss a write.
#[test]
fn a_script_that_a_successor_has_decided_does_not_pass_a_lost_delivery() -> TestResult {
    // The failover ends before the old leader abandons anything.
    const HOP_US: u64 = 200;
    const LONG_US: u64 = 2_000 * DELAY_US;
    let closes = "redis.call('ADD', KEYS[3], 1) local n = redis.call('GET', KEYS[1])
                  redis.call('SET', KEYS[2], 'closed') return 0";
    let counts = "redis.call('ADD', KEYS[3], 1) redis.call('GET', KEYS[1]) redis.call('ADD', KEYS[2], 1)
                  redis.call('SET', KEYS[4], 'bb') return 0";
    let mut cluster = TestCluster::with_delay(settings(4), HOP_US)?;
    let [old, b, c] = [node("s0a")?, node("s0b")?, node("s0c")?];
    // Each script first fetches what it reads, and that takes four hops.
    cluster.eval("s1a", closes, &["n0", "c0", "w1"].map(String::from))?;
    cluster.run(HOP_US / 10)?;
    let script = cluster.eval("s2b", counts, &["z0", "c0", "w2", "y0"].map(String::from))?;
    cluster.run(2 * HOP_US)?;
    cluster.ask("s0a", "set n0 5")?;
    cluster.run(2 * HOP_US + HOP_US / 10)?;
    let append = cluster.ask("s3a", "append y0 a, append y3 a")?;
    // The old leader's proposal and its status query reach shard 2 only after the outcome.
    cluster.world.hold(old, node("s2a")?, 30 * HOP_US);
    cluster.run(3 * HOP_US + HOP_US / 10)?;
    for follower in [b, c] {
        cluster.world.cut(old, follower, LONG_US);
        for other in ["s0a", "s3a", "s3b", "s3c"] {
            cluster.world.cut(follower, node(other)?, LONG_US);
        }
        cluster.world.hint_lost(follower, old, 0);
    }
    cluster.run(300 * DELAY_US)?;
    let has_done = |text: &str| cluster.lines.iter().any(|line| line.node == old && line.text.contains(text));
    ensure(has_done("(DecidedLast)") && has_done("from s2a: outcome of"), "another course of events")?;
    cluster.world.heal();
    [script, append].into_iter().try_for_each(|ticket| cluster.wait_for(ticket).map(drop))?;
    ensure(cluster.number(append) == Some(3), cluster.number(append))?;
    Ok(cluster.world.check_history()?)
}

/// The second key is absent, as the run has guessed. But the script was shown the first one's value for it.
#[test]
fn a_run_with_an_imitated_call_does_not_commit() -> TestResult {
    let source =
        "local sum = 0 for i = 1, 2 do sum = sum + redis.call('GET', KEYS[1] .. string.rep('y', i - 1)) end
                  redis.call('SET', KEYS[2], sum)";
    for sum in ["sum0", "sum1"] {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.call("s0a", "set x0 7")?;
        let script = cluster.eval("s2a", source, &["x0", sum].map(String::from))?;
        cluster.run(50 * DELAY_US)?;
        let reply = cluster.world.reply(script);
        ensure(matches!(reply, Some(Ok(Answer::ScriptFailed(_)))), reply)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

/// The leader dies, or is cut off, at each instant while its blocks cross a slow link one by one. Some successors then have a
/// script's new steps, with a key that it has taken, and not its delivery.
#[test]
fn a_successor_that_has_only_the_new_steps_of_a_script_votes_on_them() -> TestResult {
    let source = "local n = redis.call('INCRBY', KEYS[1], 1) redis.call('APPEND', KEYS[1] .. n % 2, 'x')
                  redis.call('ADD', KEYS[2], -3) return n";
    let mut halves = 0;
    for preparation in ["set n0 0", "set n0 0 for 60000"] {
        for (at_us, dies) in
            (4 * DELAY_US..15 * DELAY_US).step_by(150).flat_map(|at_us| [(at_us, true), (at_us, false)])
        {
            let mut settings = settings(3);
            settings.limits.block_bytes = 16;
            let mut cluster = TestCluster::new(settings)?;
            cluster.call("s0a", preparation)?;
            let (old, followers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
            followers.iter().for_each(|&follower| cluster.world.limit_speed(old, follower, 1));
            let buy = |(delegate, wallet): (&str, &str)| {
                cluster.eval(delegate, source, &["n0".into(), wallet.into()])
            };
            let buyers = [("s1a", "a1"), ("s1b", "b2"), ("s2a", "c1"), ("s2b", "d2")].map(buy);
            cluster.run(at_us)?;
            match dies {
                true => cluster.world.crash(old, 0),
                false => {
                    followers.iter().for_each(|&follower| cluster.world.cut(old, follower, 500 * DELAY_US))
                }
            }
            let mut numbers = Vec::new();
            for ticket in buyers.into_iter().collect::<TestResult<Vec<_>>>()? {
                cluster.wait_for(ticket)?;
                numbers.extend(cluster.number(ticket));
            }
            numbers.sort_unstable();
            ensure(numbers == [1, 2, 3, 4], (at_us, numbers))?;
            cluster.world.check_history()?;
            let is_append = |line: &&TraceLine| {
                line.node == followers[0] && line.text.starts_with("from s0a: append b2a")
            };
            let last = cluster.lines.iter().filter(is_append).rfind(|line| !line.text.contains("[]"));
            halves += usize::from(
                last.is_some_and(|line| line.text.contains("amend") && !line.text.contains("deliver")),
            );
        }
    }
    ensure(halves > 0, halves)
}

/// A replica that has lost a key meets a committed sale that requires it: as a follower, or as a new leader, which first holds it and gives way.
#[test]
fn a_replica_with_other_data_stops_at_a_vote_also_if_it_leads() -> TestResult {
    for takes_over in [false, true] {
        let mut cluster = TestCluster::new(settings(2))?;
        let [leader, damaged, other] = [node("s0a")?, node("s0b")?, node("s0c")?];
        cluster.call("s0a", "set x0 free")?;
        cluster.run(200 * DELAY_US)?;
        cluster.world.lose_key(damaged, &cluster.key("x0")?);
        // So only the damaged replica's log can win an election.
        cluster.world.cut(leader, other, 50 * DELAY_US);
        cluster.ask("s1a", "require x0 = free, set x0 sold, set x1 paid")?;
        cluster.run(DELAY_US * 7 / 2)?;
        if takes_over {
            cluster.world.crash(leader, 10_000 * DELAY_US);
        }
        if takes_over {
            let hold = cluster.run(1_000 * DELAY_US).err().ok_or("nothing is held")?.to_string();
            ensure(hold.contains("s0b holds") && cluster.world.leader(0) == Some(damaged), hold)?;
        }
        let stop = cluster.run(1_000 * DELAY_US).err().ok_or("no replica has stopped")?.to_string();
        ensure(stop.contains("but s0b finds No"), stop)?;
        ensure(
            cluster.world.leader(0) == Some(if takes_over { other } else { leader }),
            cluster.world.leader(0),
        )?;
    }
    Ok(())
}
