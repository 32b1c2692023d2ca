//! What dates cost in message delays and refusals, for their own transactions and for others.

use skein_protocol::{NodeId, Refusal, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, logging_reads, node, settings};
use crate::time_races::TWO_LIFETIMES;

const SECOND_US: u64 = 1_000_000;

#[test]
fn a_date_costs_a_block_of_two_shards_three_delays_and_a_queue_at_one_key_none() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set seat0 ann for 9400, set seat1 ann for 9400")?;
    for (steps, count, delays) in [
        ("append x0 a, set x1 a", 1, 3),
        ("append seat0 a, set x1 a", 1, 6),
        ("get seat0, get seat1, set x1 a", 1, 6),
        ("get seat0, get seat1, set new0 a for 900000, set new1 a for 900000", 1, 6),
        ("get seat0, get seat1, set new0 a for 900, set new1 a for 900", 1, 6),
        ("set new0 a for 900, set new1 a for 900", 1, 3),
        ("ttl seat0, ttl seat1, set x1 a", 1, 6),
        ("set new0 a for 900, pttl new0, set x1 a", 1, 6),
        // The other shard is dated after the reference.
        ("pttl seat0, ttl seat1, set x1 a", 1, 9),
        ("append x0 a", 50, 4),
        ("append seat0 a", 50, 4),
    ] {
        cluster.run(20 * DELAY_US)?;
        let tickets = (0..count).map(|_| cluster.ask("s2b", steps)).collect::<TestResult<Vec<_>>>()?;
        cluster.run(20 * DELAY_US)?;
        let took_us = cluster.committed_after_us(tickets[count - 1])?;
        ensure(took_us == delays * DELAY_US, (steps, took_us))?;
    }
    Ok(())
}

/// Each is decided just before its delegate's timer for a resend, and the replies come after that.
#[test]
fn a_dated_read_of_two_shards_is_answered_over_very_slow_links() -> TestResult {
    for (delay_ms, steps) in [(200, "ttl seat0, ttl seat1"), (250, "get seat0, get x1")] {
        let mut cluster = TestCluster::with_delay(settings(2), delay_ms * DELAY_US)?;
        cluster.run(5 * SECOND_US)?;
        cluster.ask("s0a", "set seat0 ann for 900000, set seat1 ann for 900000")?;
        cluster.run(5 * SECOND_US)?;
        let read = cluster.ask("s0a", steps)?;
        cluster.run(10 * SECOND_US)?;
        cluster.committed_after_us(read)?;
    }
    Ok(())
}

/// Runs `load` for 80 delays, with a request of each of `bystanders` in every one. Returns the longest that each has taken, and the load.
fn longest_delays(load: &[&str], bystanders: &[&str], pause: Option<u64>) -> TestResult<Vec<u64>> {
    let mut cluster = TestCluster::new(settings(3))?;
    let keys = ["seat0", "seat1", "seat2", "own0"].map(|key| format!("set {key} ann for 909000"));
    cluster.call("s0a", &keys.join(", "))?;
    let mut tickets = vec![Vec::new(); bystanders.len() + 1];
    for delays in 0..80 {
        if pause == Some(delays) {
            cluster.world.pause(node("s1a")?, SECOND_US);
        }
        for (at, steps) in load.iter().enumerate() {
            tickets[bystanders.len()].push(cluster.ask(["s0b", "s1b", "s2a"][at % 3], steps)?);
        }
        for (tickets, steps) in tickets.iter_mut().zip(bystanders) {
            tickets.push(cluster.ask("s0c", &steps.replace('#', &delays.to_string()))?);
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    let longest = |tickets: &Vec<Ticket>| {
        tickets
            .iter()
            .try_fold(0, |most, &it| Ok(most.max(cluster.committed_after_us(it)?.div_ceil(DELAY_US))))
    };
    tickets.iter().map(longest).collect()
}

const BYSTANDERS: [&str; 4] = ["get own0", "set new#-0 a for 9000", "append x0 a", "pttl own0"];
const LIFETIMES: [&str; 3] =
    ["ttl seat0, ttl seat1", "ttl seat1, ttl seat2", "ttl seat0, ttl seat1, ttl seat2"];

#[test]
fn blocks_that_read_lifetimes_delay_no_other_request() -> TestResult {
    assert_eq!(longest_delays(&[], &BYSTANDERS, None)?, [4, 2, 3, 4, 0]);
    assert_eq!(longest_delays(&["pttl seat0, get seat1"], &BYSTANDERS, None)?, [4, 2, 3, 4, 10]);
    assert_eq!(longest_delays(&LIFETIMES, &BYSTANDERS, None)?, [4, 2, 3, 4, 6]);
    Ok(())
}

#[test]
fn a_paused_leader_holds_up_no_request_of_another_shard() -> TestResult {
    assert_eq!(longest_delays(&LIFETIMES, &BYSTANDERS, Some(20))?[..4], [4, 2, 3, 4]);
    let delays = longest_delays(&["pttl seat0, ttl seat1", "ttl seat0, pttl seat1"], &BYSTANDERS, Some(20))?;
    ensure(delays[..4].iter().all(|&delays| delays <= 4), delays)
}

/// They come from three nodes, whose guesses cross.
#[test]
fn scripts_that_expect_the_times_of_two_shards_do_not_wait_for_each_other() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set seat0 ann for 9000, set seat1 ann for 9000")?;
    let source = format!("redis.call('SET', KEYS[3], 'a') {TWO_LIFETIMES}");
    let (mut scripts, mut reads) = (Vec::new(), Vec::new());
    for at in 0..60 {
        let keys = ["seat0".into(), "seat1".into(), format!("mark{at}-0")];
        scripts.push(cluster.eval(["s0a", "s1a", "s2b"][at % 3], &source, &keys)?);
        reads.push(cluster.ask("s0c", "pttl seat0")?);
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    let committed = scripts.iter().filter(|&&script| cluster.outputs(script).is_some()).count();
    let reads_us =
        reads.iter().map(|&read| cluster.committed_after_us(read)).collect::<TestResult<Vec<_>>>()?;
    ensure(committed >= 50 && reads_us.iter().all(|&us| us < 15 * DELAY_US), (committed, reads_us))
}

/// Reads the lifetimes of two shards, after links have been made longer by what `extra_us` says. Returns how long that took.
///
/// A `TTL` that changes meanwhile costs another attempt. So this takes the quicker of two runs, whose `TTL`s change half a second apart.
fn read_over_long_links(extra_us: impl Fn(NodeId, NodeId) -> u64) -> TestResult<u64> {
    let read_ttls = |lifetime_ms| time_read("ttl seat0, ttl seat1", lifetime_ms, &extra_us);
    Ok(read_ttls(90_000)?.min(read_ttls(90_500)?))
}

/// The longer of the times with and without optimistic reads.
fn time_read(steps: &str, lifetime_ms: u64, extra_us: impl Fn(NodeId, NodeId) -> u64) -> TestResult<u64> {
    let time = |settings| time_read_in(TestCluster::new(settings)?, steps, lifetime_ms, &extra_us);
    Ok(time(settings(2))?.max(time(logging_reads(2))?))
}

fn time_read_in(
    mut cluster: TestCluster,
    steps: &str,
    lifetime_ms: u64,
    extra_us: impl Fn(NodeId, NodeId) -> u64,
) -> TestResult<u64> {
    cluster.call("s0a", &format!("set seat0 ann for {lifetime_ms}, set seat1 ann for {lifetime_ms}"))?;
    let nodes: Vec<_> = cluster.world.nodes().collect();
    for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
        cluster.world.lengthen(from, to, extra_us(from, to));
    }
    cluster.run(10 * SECOND_US)?;
    cluster.call("s0b", "set x0 a, set x1 a")?;
    cluster.run(SECOND_US)?;
    let block = cluster.ask("s0b", steps)?;
    cluster.run(4 * SECOND_US)?;
    cluster.committed_after_us(block)
}

/// The replicas of each shard are close together, so the measured round trip is short.
#[test]
fn ttls_of_distant_shards_are_answered() -> TestResult {
    for far_us in [20, 30, 45, 60, 80].map(|delays| delays * DELAY_US) {
        let took_us = read_over_long_links(|from, to| if from.shard == to.shard { 0 } else { far_us })?;
        ensure(took_us < 7 * far_us, (far_us, took_us))?;
    }
    Ok(())
}

/// Wherever in the second the `TTL`s change, that costs at most one more attempt.
#[test]
fn a_ttl_that_changes_costs_distant_shards_one_more_attempt() -> TestResult {
    for (far_us, lifetime_ms) in [20, 80]
        .into_iter()
        .flat_map(|delays| (0..10).map(move |tenth| (delays * DELAY_US, 90_000 + 100 * tenth)))
    {
        let extra_us = |from: NodeId, to: NodeId| if from.shard == to.shard { 0 } else { far_us };
        let took_us = time_read("ttl seat0, ttl seat1", lifetime_ms, extra_us)?;
        ensure(took_us < 9 * far_us, (far_us, lifetime_ms, took_us))?;
    }
    Ok(())
}

/// A `PTTL` needs no second attempt, so every run has the limit. From 60 ms on, the distant reply comes over a retry interval after the decision.
#[test]
fn a_pttl_of_a_distant_shard_is_answered_at_the_first_attempt() -> TestResult {
    for far_us in [20, 30, 45, 60, 80].map(|delays| delays * DELAY_US) {
        let extra_us = |from: NodeId, to: NodeId| if from.shard == to.shard { 0 } else { far_us };
        let took_us = time_read("get seat0, pttl seat1", 90_000, extra_us)?;
        ensure(took_us < 7 * far_us, (far_us, took_us))?;
    }
    Ok(())
}

/// One attempt takes longer than the deadline for the delegate's own shard.
#[test]
fn keys_with_lifetimes_are_read_from_the_other_side_of_the_world() -> TestResult {
    for far_us in [120, 150, 180].map(|delays| delays * DELAY_US) {
        for steps in ["get seat0, pttl seat1", "pttl seat0, get seat1", "get seat0, get seat1"] {
            let read = time_read(steps, 90_000, |from, to| if from.shard == to.shard { 0 } else { far_us });
            read.map_err(|error| format!("`{steps}` over {far_us} us: {error}"))?;
        }
    }
    Ok(())
}

/// The delegate's timer for a resend runs out between the decision and the leaders' replies.
#[test]
fn a_read_is_not_given_up_just_after_its_decision() -> TestResult {
    for delay_us in [200, 205, 210, 214].map(|delays| delays * DELAY_US) {
        let took_us = read_over_long_links(|_, _| delay_us - DELAY_US)?;
        ensure(took_us <= 8 * delay_us, (delay_us, took_us))?;
    }
    Ok(())
}

/// Counts the refusals among scripts that come one in each delay. Each has keys of its own, and writes one.
fn refused_scripts(reading: &str) -> TestResult<usize> {
    let mut cluster = TestCluster::new(settings(3))?;
    let keys = |at| {
        [format!("seat{at}-{}", at % 3), format!("seat{at}-{}", (at + 1) % 3), format!("mark{at}-{}", at % 3)]
    };
    for [one, other, _] in (0..300).map(keys) {
        cluster.ask("s0a", &format!("set {one} ann for 9000, set {other} ann for 9000"))?;
    }
    cluster.run(SECOND_US)?;
    let nodes: Vec<_> = cluster.world.nodes().collect();
    let mut rng = fastrand::Rng::with_seed(0);
    let source = format!("redis.call('SET', KEYS[3], 'a') {reading}");
    let mut scripts = Vec::new();
    for at in 0..300 {
        scripts.push(cluster.eval(["s0a", "s1a", "s1b", "s2b"][at % 4], &source, &keys(at))?);
        // Messages are now and then late, as on a busy machine.
        let [from, to] = [(); 2].map(|()| nodes[rng.usize(..nodes.len())]);
        cluster.world.hold(from, to, 3 * DELAY_US);
        cluster.run(DELAY_US)?;
    }
    cluster.run(3 * SECOND_US)?;
    Ok(scripts.iter().filter(|&&script| cluster.outputs(script).is_none()).count())
}

#[test]
fn scripts_that_read_the_lifetimes_of_two_shards_commit_side_by_side() {
    let one_lifetime = "return redis.call('PTTL', KEYS[1]) + redis.call('PEXPIRETIME', KEYS[2])";
    assert_eq!(refused_scripts(one_lifetime).unwrap(), 0);
    let renewal = "return redis.call('PTTL', KEYS[1]) + redis.call('PEXPIRE', KEYS[2], 9000)";
    assert_eq!(refused_scripts(renewal).unwrap(), 0);
    let refused = refused_scripts(TWO_LIFETIMES).unwrap();
    assert!(refused == 0, "{refused} scripts without a common key are refused");
}

/// Counts the refusals in three seconds of eight clients that read the lifetimes of three shards, of which one is `far_ms` away.
fn refusals_beside_a_distant_shard(far_ms: u64, steps: &str) -> TestResult<usize> {
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(0));
    cluster.call("s0a", "set seat0 a for 90000, set seat1 a for 90000, set seat2 a for 90000")?;
    let nodes: Vec<_> = cluster.world.nodes().collect();
    for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
        if (from.shard == 2) != (to.shard == 2) {
            cluster.world.lengthen(from, to, far_ms * 1_000);
        }
    }
    cluster.run(5 * SECOND_US)?;
    let mut reads = Vec::new();
    for _ in 0..3_000 {
        let open = reads.iter().filter(|&&read| cluster.world.reply(read).is_none()).count();
        if open < 8 && rng.u8(..30) == 0 {
            reads.push(cluster.ask(&format!("{:?}", nodes[rng.usize(..nodes.len())]), steps)?);
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    Ok(reads.iter().filter(|&&read| cluster.outputs(read).is_none()).count())
}

/// They are dated like blocks of `TTL`s, but these `TTL`s never change.
#[test]
fn reads_of_lifetimes_do_not_get_each_other_refused_beside_a_distant_shard() -> TestResult {
    let steps = "ttl none0, ttl none1, ttl none2, pexpiretime seat0, pexpiretime seat1, pexpiretime seat2";
    let refused =
        (refusals_beside_a_distant_shard(20, LIFETIMES[2])?, refusals_beside_a_distant_shard(100, steps)?);
    ensure(refused == (0, 0), refused)
}

#[test]
fn ttls_are_not_refused_beside_a_distant_shard() {
    let refused = refusals_beside_a_distant_shard(100, LIFETIMES[2]).unwrap();
    assert!(refused == 0, "{refused} reads of lifetimes are refused");
}

/// The refusals among 20 blocks with this many `TTL`s of two shards, which change at random times.
fn refusals_of_many_ttls(count: usize, link_ms: u64) -> TestResult<Vec<Refusal>> {
    let mut cluster = TestCluster::with_delay(settings(2), link_ms * DELAY_US)?;
    let mut rng = fastrand::Rng::with_seed(0);
    let keys = || (0..count).map(|at| format!("seat{at}-{}", at % 2));
    let sets = Vec::from_iter(keys().map(|key| format!("set {key} a for {}", rng.u64(90_000..91_000))));
    let (ttls, mut refusals) = (Vec::from_iter(keys().map(|key| format!("ttl {key}"))), Vec::new());
    cluster.run(SECOND_US)?;
    cluster.call("s0a", &sets.join(", "))?;
    for _ in 0..20 {
        let block = cluster.ask("s0b", &ttls.join(", "))?;
        cluster.run(SECOND_US + 350 * DELAY_US)?;
        refusals.extend(cluster.world.reply(block).ok_or("no answer")?.clone().err());
    }
    Ok(refusals)
}

#[test]
fn a_block_whose_ttls_change_is_tried_again_at_once_and_told_why_it_is_refused() -> TestResult {
    let (of_some, of_many) = (refusals_of_many_ttls(100, 10)?, refusals_of_many_ttls(1_000, 10)?);
    ensure(of_some.is_empty() && of_many == [Refusal::Outdated; 20], (of_some, of_many))
}

/// Both `TTL`s are 2 only if both lifetimes begin in the same millisecond. So they are 1.
#[test]
fn a_block_that_gives_two_shards_lifetimes_and_reads_both_ttls_is_never_refused() -> TestResult {
    for lifetime_ms in [1, 2, 500, 501, 1_500, 1_501, 1_503, 60_500] {
        let mut cluster = TestCluster::with_delay(settings(2), 4 * DELAY_US)?;
        let steps = format!("set new0 a for {lifetime_ms}, set new1 a for {lifetime_ms}, ttl new0, ttl new1");
        let block = cluster.ask("s0b", &steps)?;
        cluster.run(2 * SECOND_US)?;
        let ttl = skein_data::Output::Integer(lifetime_ms / 1_000 * 1_000);
        let is_right = match cluster.world.reply(block) {
            Some(Ok(skein_data::Answer::ScriptFailed(_))) => lifetime_ms < 500,
            _ => cluster.outputs(block).is_some_and(|outputs| outputs.ends_with(&[ttl.clone(), ttl])),
        };
        ensure(is_right, (lifetime_ms, cluster.world.reply(block)))?;
    }
    Ok(())
}

#[test]
fn a_script_that_does_so_gets_an_error() -> TestResult {
    let mut cluster = TestCluster::with_delay(settings(2), 4 * DELAY_US)?;
    let source = "for _, key in ipairs(KEYS) do redis.call('SET', key, 1, 'PX', 1500) end
        return redis.call('TTL', KEYS[1]) + redis.call('TTL', KEYS[2])";
    let script = cluster.eval("s0b", source, &["new0".into(), "new1".into()])?;
    cluster.run(2 * SECOND_US)?;
    let reply = cluster.world.reply(script);
    ensure(matches!(reply, Some(Ok(skein_data::Answer::ScriptFailed(_)))), reply)?;
    // The entry that forgets its last attempt may be on its way just now.
    cluster.run(3 * SECOND_US)?;
    Ok(skein_sim::check_settled(&cluster.world)?)
}

/// The first request finds its node without any reading of the shards' times.
#[test]
fn a_block_that_only_reads_two_shards_may_have_a_script_that_reads_the_time() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    let source = "return {redis.call('TIME'), redis.call('GET', KEYS[1])}";
    for steps in ["get x1", "get x0, ttl x1", "require x1 >= 0"] {
        let block = cluster.eval_before("s2b", source, &["seat0".into()], steps)?;
        cluster.run(30 * DELAY_US)?;
        cluster.committed_after_us(block)?;
    }
    Ok(())
}
