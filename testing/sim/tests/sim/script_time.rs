//! A script takes effect within about a second of the `TIME` that it has read.
//!
//! A request reads `TIME` and the `PTTL` of a seat, which is true when it takes effect. Their sum must be the seat's deadline.

use skein_data::{Key, Output, Step, Token, TokenUse};
use skein_protocol::{NodeId, Settings, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::dating::slow;

const SECOND_US: u64 = 1_000_000;
const STALL_US: u64 = 3 * SECOND_US;

/// A second, and a few round trips.
const MAX_AGE_MS: u64 = 1_020;

const NOW: &str = "local time = redis.call('TIME') local now = time[1] * 1000 + math.floor(time[2] / 1000)";
const ORDER: &str = "redis.call('SET', KEYS[1], 'a') return now";

impl TestCluster {
    /// Submits a block at `s2b`: `steps`, and then a script with this key. A token, on the key's shard, lifts the limit that any
    /// other write has.
    fn send_block(&mut self, steps: &str, source: &str, key: &str, has_token: bool) -> TestResult<Ticket> {
        let key = self.key(key)?;
        let purpose = TokenUse::Once { fingerprint: 1 };
        let token = has_token.then(|| Token { key: Key::token(key.name.clone()), sent_ms: None, purpose });
        let mut block = self.transaction(token, steps)?;
        let op = skein_sim::eval(source, &[key], &[], has_token);
        block.steps.push(Step { position: block.steps.len() as u32, key: Key::data(""), op });
        Ok(self.world.submit(node("s2b")?, block).ok_or("it is down")?)
    }

    /// The sum of a committed request's numbers.
    fn sum(&self, ticket: Ticket) -> Option<i64> {
        let number = |output: &Output| match output {
            Output::String(reply) => str::from_utf8(&reply[1..]).ok()?.trim().parse().ok(),
            Output::Integer(number) => Some(*number),
            _ => None,
        };
        Some(self.outputs(ticket)?.iter().filter_map(number).sum())
    }

    fn pause_shard(&mut self, shard: u16, for_us: u64) {
        (0..3).for_each(|replica| self.world.pause(NodeId { shard, replica }, for_us));
    }
}

const FAULTS: [fn(&mut TestCluster, u16); 4] = [
    |cluster, shard| cluster.pause_shard(shard, STALL_US),
    |cluster, shard| {
        cluster.world.crash(NodeId { shard, replica: 0 }, 0);
        cluster.pause_shard(shard, STALL_US);
    },
    |cluster, shard| {
        let nodes = Vec::from_iter(cluster.world.nodes());
        let links = nodes.iter().flat_map(|&from| nodes.iter().map(move |&to| (from, to)));
        for (from, to) in links.filter(|(from, to)| from.shard != shard && to.shard == shard) {
            cluster.world.hold(from, to, STALL_US);
        }
    },
    |cluster, _| cluster.world.pause(NodeId { shard: 2, replica: 1 }, STALL_US),
];

fn stall_at_each_step(steps: &str, source: &str, key: &str, has_token: bool) -> TestResult {
    stall_under(&settings(3), steps, source, key, has_token)
}

/// Sends a request behind a block that locks `order0`, and stalls a shard or the request's node at each step.
fn stall_under(settings: &Settings, steps: &str, source: &str, key: &str, has_token: bool) -> TestResult {
    let mut late_commits = 0;
    for (fault, shard) in (0..FAULTS.len()).flat_map(|fault| [(fault, 0), (fault, 1)]) {
        for half_delays in 0..14 {
            let mut cluster = TestCluster::new(settings.clone())?;
            let set = cluster
                .ask("s2b", "set seat0 a for 90000, set seat1 a for 90000, set open0 a, pexpiretime seat0")?;
            cluster.run(20 * DELAY_US)?;
            let deadline_ms = cluster.sum(set).ok_or("no deadline")?;
            cluster.ask("s2b", "get order0, get open0, set x1 a")?;
            let request = cluster.send_block(steps, source, key, has_token)?;
            cluster.run(half_delays * DELAY_US / 2)?;
            FAULTS[fault](&mut cluster, shard);
            cluster.run(STALL_US + 2 * SECOND_US)?;
            let age_ms = cluster.sum(request).map(|sum_ms| sum_ms.abs_diff(deadline_ms));
            let is_refused = matches!(cluster.world.reply(request), Some(Err(_)));
            ensure(
                is_refused || age_ms.is_some_and(|ms| ms <= MAX_AGE_MS),
                (source, fault, shard, half_delays, age_ms),
            )?;
            late_commits += u32::from(cluster.committed_after_us(request).is_ok_and(|us| us > STALL_US));
        }
    }
    ensure(late_commits > 0, "only refusals")
}

#[test]
fn a_script_of_two_shards_does_not_commit_with_an_old_time() -> TestResult {
    let source = format!("{NOW} {ORDER}");
    [true, false].into_iter().try_for_each(|token| stall_at_each_step("pttl seat1", &source, "order0", token))
}

#[test]
fn a_script_of_one_shard_does_not_commit_with_an_old_time() -> TestResult {
    let source = format!("{NOW} {ORDER}");
    stall_at_each_step("pttl seat0", &source, "order0", true)?;
    stall_at_each_step("pttl seat0", &slow(&source), "order0", true)
}

/// Its node guesses that the key is absent.
#[test]
fn a_script_that_reads_the_time_only_when_a_leader_runs_it_does_not_either() -> TestResult {
    let source = format!("if redis.call('GET', KEYS[1]) then {NOW} {ORDER} end");
    stall_at_each_step("pttl seat0", &source, "open0", true)?;
    // A later run needs a key that the script has not locked.
    stall_at_each_step(
        "pttl seat0",
        &source.replace("KEYS[1], ", "KEYS[1], 1) redis.call('SET', KEYS[1] .. now, "),
        "open0",
        true,
    )?;
    // A run after the stall would need other shards, so the earlier one stands.
    let is_late = "redis.call('PEXPIRETIME', (KEYS[1]:gsub('open', 'seat'))) - now < 88500";
    let roams = format!("if {is_late} then for i = 1, 8 do redis.call('GET', 'far' .. i) end end {ORDER}");
    let source = source.replace(ORDER, &roams);
    stall_at_each_step("pttl seat0", &source, "open0", true)?;
    // A deadline grows with distance. This one outlasts the stall, so only the limit on `TIME` can stop the earlier run.
    let mut patient = settings(3);
    patient.timing.refuse_us = STALL_US + SECOND_US;
    stall_under(&patient, "pttl seat0", &source, "open0", true)
}

#[test]
fn a_script_that_only_reads_is_not_answered_with_a_time_far_from_its_data() -> TestResult {
    stall_at_each_step("", &format!("{NOW} return now + redis.call('PTTL', KEYS[1])"), "seat0", false)?;
    // It needs a second fetch, and keeps its time for that.
    let seat = "(KEYS[1]:gsub('open', 'seat'))";
    let source = format!("{NOW} return redis.call('GET', KEYS[1]) and now + redis.call('PTTL', {seat})");
    stall_at_each_step("", &source, "open0", false)
}

#[test]
fn a_script_whose_time_has_become_too_old_runs_again() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s2b", "set x0 a, set x1 a")?;
    let request = cluster.send_block("set x1 b", &format!("{NOW} {ORDER}"), "order0", true)?;
    cluster.run(DELAY_US / 2)?;
    (0..3).for_each(|shard| cluster.pause_shard(shard, STALL_US));
    cluster.run(STALL_US + SECOND_US)?;
    cluster.committed_after_us(request).map(drop)
}

/// The name of its key follows from the time, so it must fetch that and commit on one reading.
#[test]
fn a_script_that_reads_the_time_commits_over_slow_links_and_beside_a_distant_shard() -> TestResult {
    let source = format!("{NOW} return redis.call('INCR', KEYS[1] .. now)");
    for (link_ms, far_ms) in [(100, 0), (300, 0), (1, 100)] {
        let mut cluster = TestCluster::with_delay(settings(3), link_ms * DELAY_US)?;
        cluster.separate_shards(|from, to| if from == 0 || to == 0 { far_ms } else { 0 });
        cluster.run(20 * SECOND_US)?;
        cluster.ask("s2b", "set x0 a, set x1 a")?;
        cluster.run(5 * SECOND_US)?;
        let request = cluster.send_block("set x1 b", &source, "order0", true)?;
        cluster.run(20 * SECOND_US)?;
        cluster.committed_after_us(request).map_err(|error| format!("{link_ms}, {far_ms}: {error}"))?;
    }
    Ok(())
}
