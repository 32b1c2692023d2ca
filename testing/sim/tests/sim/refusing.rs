//! A write is sent only to a shard that is known to have a leader, so that it can be refused otherwise.

use skein_data::{Key, Token, TokenUse};
use skein_protocol::Refusal;
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, logging_reads, node, settings};

#[test]
fn a_shard_has_long_had_no_majority() -> TestResult {
    for (survivor, dead) in [("s0a", ["s0b", "s0c"]), ("s0c", ["s0a", "s0b"])] {
        let mut cluster = TestCluster::new(settings(2))?;
        for name in dead {
            cluster.world.crash(node(name)?, 0);
        }
        cluster.run(3_100 * DELAY_US)?;
        let asked = [(survivor, "set x0 a"), ("s1a", "set x0 a, set x1 a"), ("s1b", "set x0 a")];
        for (delegate, steps) in asked {
            let ticket = cluster.ask(delegate, steps)?;
            cluster.run(1_000 * DELAY_US)?;
            let reply = cluster.world.reply(ticket);
            ensure(reply == Some(&Err(Refusal::Unreachable(0))), (delegate, reply))?;
        }
    }
    Ok(())
}

#[test]
fn the_first_read_of_a_shard_without_a_majority_is_refused_within_half_a_second() -> TestResult {
    for (dead, is_paused) in [(["s0b", "s0c"], false), (["s0a", "s0b"], false), (["s0a", "s0b"], true)] {
        let mut cluster = TestCluster::new(settings(2))?;
        for name in dead {
            match is_paused {
                true => cluster.world.pause(node(name)?, 10_000 * DELAY_US),
                false => cluster.world.crash(node(name)?, 0),
            }
        }
        cluster.run(5_000 * DELAY_US)?;
        for (delegate, steps) in [("s1a", "get x0"), ("s1b", "get x0, get x1")] {
            let ticket = cluster.ask(delegate, steps)?;
            cluster.run(500 * DELAY_US)?;
            let reply = cluster.world.reply(ticket);
            ensure(reply == Some(&Err(Refusal::Unreachable(0))), (dead, delegate, reply))?;
        }
    }
    Ok(())
}

#[test]
fn a_read_is_refused_within_half_a_second_of_the_death_of_both_followers() -> TestResult {
    for (delegate, steps) in [("s1a", "get x0"), ("s0a", "get x0"), ("s1b", "get x0, get x1")] {
        for (is_paused, has_writer, after) in [
            (false, false, 0),
            (true, false, 0),
            (false, true, 0),
            (true, true, 300),
            (false, false, 550),
            (false, false, 800),
        ] {
            let mut cluster = TestCluster::new(settings(2))?;
            for name in ["s0b", "s0c"] {
                match is_paused {
                    true => cluster.world.pause(node(name)?, 10_000 * DELAY_US),
                    false => cluster.world.crash(node(name)?, 0),
                }
            }
            cluster.run(after * DELAY_US)?;
            let ticket = cluster.ask(delegate, steps)?;
            for n in 0..100 {
                if has_writer {
                    cluster.ask(delegate, &format!("set k{n}n0 a"))?;
                }
                cluster.run(5 * DELAY_US)?;
            }
            let reply = cluster.world.reply(ticket);
            ensure(
                reply == Some(&Err(Refusal::Unreachable(0))),
                (delegate, is_paused, has_writer, after, reply),
            )?;
        }
    }
    Ok(())
}

#[test]
fn a_read_outwaits_followers_that_stall_for_less_than_a_failover() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for name in ["s0b", "s0c"] {
        cluster.world.pause(node(name)?, 380 * DELAY_US);
    }
    cluster.call("s1a", "get x0").map(drop)
}

#[test]
fn only_the_first_write_after_a_silence_pays_a_round_trip() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.run(5_000 * DELAY_US)?;
    for (delegate, delays) in [("s1a", 5), ("s1a", 3), ("s0a", 2)] {
        let ticket = cluster.ask(delegate, "set x0 a")?;
        cluster.run(1_500 * DELAY_US)?;
        assert_eq!(cluster.committed_after_us(ticket)?, delays * DELAY_US);
    }
    Ok(())
}

/// A stall of all links between two shards looks like distance at first.
#[test]
fn a_stall_before_a_failure_delays_no_refusal() -> TestResult {
    let (failing, requests) = (["s0a", "s0b", "s0c"], ["get x0", "get x0, get x1", "set x0 a, set x1 a"]);
    for (stall, calm) in [(0, 0), (200, 0), (200, 3), (200, 20), (200, 1_200)] {
        for (steps, has_token) in
            requests.map(|steps| (steps, false)).into_iter().chain([(requests[2], true)])
        {
            let mut cluster = TestCluster::new(settings(2))?;
            cluster.run(1_000 * DELAY_US)?;
            let nodes = failing.map(node).into_iter().collect::<TestResult<Vec<_>>>()?;
            nodes.iter().for_each(|&node| cluster.world.pause(node, stall * DELAY_US));
            cluster.call("s1a", "set x0 a, set x1 a")?;
            cluster.run(calm * DELAY_US)?;
            nodes.iter().for_each(|&node| cluster.world.crash(node, 0));
            let token = has_token.then(|| token(&cluster)).transpose()?;
            let ticket = cluster.ask_under(token, "s1a", steps)?;
            cluster.run(500 * DELAY_US)?;
            let reply = cluster.world.reply(ticket);
            ensure(reply == Some(&Err(Refusal::Unreachable(0))), (stall, calm, steps, has_token, reply))?;
        }
    }
    Ok(())
}

fn token(cluster: &TestCluster) -> TestResult<Token> {
    Ok(Token {
        key: Key::token(cluster.key("token1")?.name),
        sent_ms: None,
        purpose: TokenUse::Once { fingerprint: 1 },
    })
}

/// Here the shard that has stalled goes on answering, and only its disks hang. The other leader then gives the flush up.
#[test]
fn a_stall_lengthens_no_deadline() -> TestResult {
    let stalls = [("s1a", 250), ("s1b", 170), ("s1b", 250), ("s1c", 330)];
    for ((delegate, stall), steps) in
        stalls.into_iter().flat_map(|it| [(it, "flush"), (it, "get x0, get x1")])
    {
        let mut cluster = TestCluster::new(logging_reads(2))?;
        cluster.run(1_000 * DELAY_US)?;
        let nodes = ["s0a", "s0b", "s0c"].map(node).into_iter().collect::<TestResult<Vec<_>>>()?;
        nodes.iter().for_each(|&node| cluster.world.pause(node, stall * DELAY_US));
        let write = cluster.ask(delegate, "set x0 a, set x1 a")?;
        cluster.run((stall + 20) * DELAY_US)?;
        cluster.committed_after_us(write)?;
        nodes.iter().for_each(|&node| cluster.world.stall(node, Device::Log, 10_000 * DELAY_US));
        let token = (steps == "flush").then(|| token(&cluster)).transpose()?;
        let ticket = cluster.ask_under(token, delegate, steps)?;
        cluster.run(800 * DELAY_US)?;
        let reply = cluster.world.reply(ticket);
        ensure(matches!(reply, Some(Err(_))), (delegate, stall, steps, reply))?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/full-shard-refuses-removals.md`.
#[test]
#[should_panic(expected = "DiskFull")]
fn a_full_shard_gives_a_large_value_to_a_block_that_writes_elsewhere() {
    let mut cluster = TestCluster::new(settings(2)).unwrap();
    cluster.call("s0a", &format!("set x0 {}", "v".repeat(25_000))).unwrap();
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.fill_disk(node(name).unwrap(), 100_000 * DELAY_US);
    }
    cluster.run(1_100 * DELAY_US).unwrap();
    cluster.call("s1a", "get x0, set n1 a").unwrap();
}

#[test]
fn a_deposed_leader_refuses_a_read_instead_of_giving_an_old_value() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s1a", "set x0 old")?;
    for behind in ["s0a", "s1a", "s1b", "s1c"] {
        for ahead in ["s0b", "s0c"] {
            cluster.world.cut(node(behind)?, node(ahead)?, 10_000 * DELAY_US);
            cluster.world.cut(node(ahead)?, node(behind)?, 10_000 * DELAY_US);
        }
    }
    cluster.call("s0b", "set x0 new")?;
    let reads = [cluster.ask("s0a", "get x0")?, cluster.ask("s1a", "get x0")?];
    cluster.run(1_000 * DELAY_US)?;
    let replies = reads.map(|read| cluster.world.reply(read));
    ensure(matches!(replies, [Some(Err(_)), Some(Err(_))]), replies)
}
