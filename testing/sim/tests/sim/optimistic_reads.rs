//! Reads of several shards that write nothing to the log. Shard 2 has the reader's node.

use skein_data::{Level, Output, slot_of};
use skein_protocol::{MoveOrder, Settings, Ticket};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000 * DELAY_US;
const BOTH: &str = "get x0, get x1";

/// A cluster in which s2b has watermarks of shards 0 and 1.
fn cluster_with(settings: Settings) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings)?;
    cluster.call("s0a", "set x0 1, set x1 1")?;
    cluster.run(100 * DELAY_US)?;
    cluster.call("s2b", BOTH)?;
    Ok(cluster)
}

/// Nothing is sent again or given up, however long a message is held.
fn patient() -> Settings {
    let mut settings = settings(3);
    let timing = &mut settings.timing;
    (timing.retry_us, timing.refuse_us, timing.quorum_us) = (20 * SECOND_US, 60 * SECOND_US, 60 * SECOND_US);
    settings
}

/// Begins a read that shard 0 answers at once, and that reaches shard 1 after `late_us`.
fn read_with_late_part(cluster: &mut TestCluster, steps: &str, late_us: u64) -> TestResult<Ticket> {
    cluster.world.hold(node("s2b")?, node("s1a")?, late_us);
    let read = cluster.ask("s2b", steps)?;
    cluster.run(5 * DELAY_US)?;
    Ok(read)
}

fn finish(mut cluster: TestCluster, read: Ticket) -> TestResult<Vec<Output>> {
    let outputs = cluster.wait_for(read)?;
    cluster.world.heal();
    cluster.run(SECOND_US)?;
    cluster.world.check_history()?;
    Ok(outputs)
}

fn delays_of(cluster: &mut TestCluster, delegate: &str, steps: &str) -> TestResult<u64> {
    let read = cluster.ask(delegate, steps)?;
    cluster.wait_for(read)?;
    Ok(cluster.committed_after_us(read)? / DELAY_US)
}

#[test]
fn a_read_of_several_shards_needs_no_disk() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    cluster.call("s0a", "set seat0 ann for 900500, set seat1 ann for 900500")?;
    cluster.run(10 * DELAY_US)?;
    cluster.world.nodes().for_each(|it| cluster.world.stall(it, Device::Log, SECOND_US));
    cluster.lines.clear();
    for (delegate, steps, delays) in [
        ("s2b", BOTH, 4),
        // Its last replies have brought watermarks.
        ("s2b", "get seat0, get seat1", 4),
        ("s2b", "ttl seat0, ttl seat1", 4),
        // This node has none yet.
        ("s2c", BOTH, 6),
    ] {
        let took = delays_of(&mut cluster, delegate, steps)?;
        ensure(took == delays, (delegate, steps, took))?;
    }
    ensure(!cluster.lines.iter().any(|line| line.text.contains("propos")), "a proposal")
}

#[test]
fn a_client_reads_its_own_writes_without_the_log() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    for (write, delays) in [("add x0 1, add x1 1", 6), ("add x0 1", 8), ("add y0 1, add y1 1", 4)] {
        cluster.call("s2b", write)?;
        cluster.lines.clear();
        let took = delays_of(&mut cluster, "s2b", BOTH)?;
        ensure(took == delays && !cluster.lines.iter().any(|it| it.text.contains("part of")), (write, took))?;
    }
    Ok(())
}

#[test]
fn a_read_of_hot_keys_does_not_starve() -> TestResult {
    for (write, most) in [("add x0 1, add x1 -1", 9), ("add x1 1", 9)] {
        let (mut cluster, mut reads) = (cluster_with(settings(3))?, Vec::new());
        cluster.lines.clear();
        for at in 0..200 {
            cluster.ask("s2a", write)?;
            if at % 20 == 10 {
                reads.push(cluster.ask("s2b", BOTH)?);
            }
            cluster.run(DELAY_US)?;
        }
        for read in reads {
            let took_us = cluster.committed_after_us(read)?;
            ensure(took_us <= most * DELAY_US, (write, took_us))?;
        }
        // The first, and those at the ends of two pauses.
        let tries = cluster
            .lines
            .iter()
            .filter(|it| it.node.shard == 1 && it.text.contains("optimistic read"))
            .count();
        ensure(tries <= 3, (write, tries))?;
    }
    Ok(())
}

#[test]
fn no_writer_waits_for_a_read_whose_other_shard_is_silent() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    read_with_late_part(&mut cluster, BOTH, SECOND_US)?;
    let took = delays_of(&mut cluster, "s2a", "add x0 1, add y2 1")?;
    ensure(took == 3, took)
}

#[test]
fn a_read_does_not_see_half_of_what_is_written_between_its_parts() -> TestResult {
    for writes in
        [&["add x0 1, add x1 1"][..], &["delete x0, delete x1"], &["flush"], &["add x0 1", "add x1 1"]]
    {
        let mut cluster = cluster_with(settings(3))?;
        let read = read_with_late_part(&mut cluster, BOTH, 40 * DELAY_US)?;
        writes.iter().try_for_each(|write| cluster.call("s0a", write).map(drop))?;
        finish(cluster, read)?;
    }
    Ok(())
}

#[test]
fn a_read_does_not_pass_a_write_that_one_leader_has_yet_to_learn_of() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    for follower in ["s0b", "s0c"] {
        cluster.world.hold(node(follower)?, node("s1a")?, 30 * DELAY_US);
    }
    let write = cluster.ask("s2a", "add x0 1, add x1 1")?;
    cluster.wait_for(write)?;
    ensure(cluster.delivered_after_us(write, "s1a").is_err(), "that both leaders know")?;
    let read = cluster.ask("s2b", BOTH)?;
    finish(cluster, read).map(drop)
}

/// The scripts form a chain of loans, and each outcome carries the lender's new steps.
#[test]
fn reads_beside_scripts_fit_one_order_whenever_a_leader_fails() -> TestResult {
    let source = "local a = redis.call('INCRBY', KEYS[1], 1) return a + redis.call('INCRBY', KEYS[2], 1)";
    for (at, victim, dies) in (0..8).flat_map(|at| [(at, "s0a", true), (at, "s1a", true), (at, "s1a", false)])
    {
        let mut cluster = cluster_with(settings(3))?;
        for delays in 0..14 {
            if delays < 3 {
                cluster.eval("s2a", source, &["x0".into(), "x1".into()])?;
            }
            match (delays == at + 2, dies) {
                (true, true) => cluster.world.crash(node(victim)?, 0),
                (true, false) => cluster.world.pause(node(victim)?, 400 * DELAY_US),
                _ => {}
            }
            cluster.ask("s2b", BOTH)?;
            cluster.run(DELAY_US)?;
        }
        cluster.run(2 * SECOND_US)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_part_that_is_sent_again_keeps_its_watermark() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    cluster.world.cut(node("s2b")?, node("s1a")?, 2 * DELAY_US);
    let read = cluster.ask("s2b", BOTH)?;
    cluster.run(5 * DELAY_US)?;
    cluster.call("s0a", "add x0 1, add x1 1")?;
    cluster.run(5 * DELAY_US)?;
    cluster.call("s2b", BOTH)?;
    cluster.world.hold(node("s0a")?, node("s2b")?, 120 * DELAY_US);
    finish(cluster, read).map(drop)
}

#[test]
fn a_watermark_means_nothing_to_another_leader() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    (0..5).try_for_each(|_| cluster.call("s1a", "add y1 1").map(drop))?;
    cluster.call("s2b", BOTH)?;
    for replica in ["s1a", "s1b", "s1c"] {
        cluster.world.hold(node("s2b")?, node(replica)?, 80 * DELAY_US);
    }
    let read = cluster.ask("s2b", BOTH)?;
    cluster.world.transfer_leadership(node("s1a")?);
    cluster.run(20 * DELAY_US)?;
    cluster.call("s0a", "add x0 1, add x1 1")?;
    finish(cluster, read).map(drop)
}

#[test]
fn a_deposed_leader_answers_no_part() -> TestResult {
    let mut cluster = cluster_with(settings(3))?;
    let old = node("s1a")?;
    for follower in [node("s1b")?, node("s1c")?] {
        for other in [old, node("s2b")?] {
            cluster.world.cut(other, follower, 500 * DELAY_US);
            cluster.world.cut(follower, other, 500 * DELAY_US);
        }
        cluster.world.hint_lost(follower, old, 0);
    }
    cluster.run(200 * DELAY_US)?;
    cluster.call("s1b", "add x1 1")?;
    cluster.ask("s2b", BOTH)?;
    cluster.run(2 * SECOND_US)?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_read_does_not_miss_a_write_that_came_while_its_slot_was_away() -> TestResult {
    let mut cluster = cluster_with(patient())?;
    let slot = slot_of(&cluster.key("x1")?.name);
    let read = read_with_late_part(&mut cluster, BOTH, 2 * SECOND_US)?;
    for (from, to) in [("s1a", 0), ("s0a", 1)] {
        cluster
            .world
            .move_slots(node(from)?, MoveOrder { first: slot, last: slot, to, bytes_per_s: u64::MAX });
        cluster.run(800 * DELAY_US)?;
        if to == 0 {
            cluster.call("s0a", "add x0 1, add x1 1")?;
        }
    }
    ensure(matches!(cluster.world.move_results(), [Ok(_), Ok(_)]), cluster.world.move_results())?;
    finish(cluster, read).map(drop)
}

#[test]
fn the_ttls_of_two_shards_are_those_of_one_moment_within_the_read() -> TestResult {
    for (idle_us, late_us) in [(0, 2 * SECOND_US), (5 * SECOND_US, 0)] {
        let mut cluster = cluster_with(patient())?;
        cluster.call("s0a", "set seat0 ann for 90000, set seat1 ann for 90000")?;
        cluster.call("s2b", "ttl seat0, ttl seat1")?;
        cluster.run(idle_us)?;
        let read = read_with_late_part(&mut cluster, "ttl seat0, ttl seat1", late_us)?;
        let outputs = finish(cluster, read)?;
        let left = Output::Integer(90_000 - (idle_us + late_us) as i64 / 1_000);
        ensure(outputs == [left.clone(), left], outputs)?;
    }
    Ok(())
}

#[test]
fn nodes_of_level_3_are_sent_no_optimistic_read() -> TestResult {
    let cluster = cluster_with(Settings { level: Level::OLDEST, ..settings(3) })?;
    ensure(!cluster.lines.iter().any(|line| line.text.contains("optimistic read")), "an optimistic read")
}

#[test]
fn a_failed_attempt_takes_none_of_the_time_that_slow_links_need() -> TestResult {
    for delay_us in [200, 210].map(|delays| delays * DELAY_US) {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 90000, set seat1 ann for 90000")?;
        let nodes = Vec::from_iter(cluster.world.nodes());
        nodes
            .iter()
            .for_each(|&from| nodes.iter().for_each(|&to| cluster.world.lengthen(from, to, delay_us)));
        cluster.run(10 * SECOND_US)?;
        for _ in 0..4 {
            let read = cluster.ask("s0b", "ttl seat0, get seat1")?;
            cluster.run(6_250 * DELAY_US)?;
            cluster.committed_after_us(read)?;
        }
    }
    Ok(())
}

/// The nemesis has so few keys that most of its reads go through the log. Here writes are rare, and links are held at random.
fn race(seed: u64) -> TestResult {
    const WRITES: [&str; 8] = [
        "add x0 1, add x1 1",
        "add x0 1, add y1 1",
        "add y0 1, add x1 1, add y1 1",
        "add x0 1",
        "add x1 1",
        "delete y0, delete y1",
        "set y0 7 for 20, set y1 7 for 30",
        "flush",
    ];
    let (mut cluster, mut rng) = (cluster_with(settings(3))?, fastrand::Rng::with_seed(seed));
    let nodes = Vec::from_iter(cluster.world.nodes());
    for _ in 0..150 {
        let [from, to] = [(); 2].map(|()| nodes[rng.usize(..nodes.len())]);
        let reader = ["s2b", "s2c", "s0b"][rng.usize(..3)];
        let leader = cluster.world.leader(rng.u16(..2)).unwrap_or(to);
        match rng.u8(..100) {
            0..10 => _ = cluster.ask("s2a", WRITES[rng.usize(..WRITES.len())])?,
            10..45 => _ = cluster.ask(reader, [BOTH, "get y0, get y1", "get x0, get y1"][rng.usize(..3)])?,
            45..60 => cluster.world.hold(node(reader)?, leader, rng.u64(..20) * DELAY_US),
            60..75 => cluster.world.hold(from, to, rng.u64(..20) * DELAY_US),
            75 => cluster.world.transfer_leadership(leader),
            76 if seed.is_multiple_of(4) => cluster.world.pause(leader, rng.u64(..200) * DELAY_US),
            _ => {}
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(SECOND_US)?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn reads_that_race_with_rare_writes_fit_one_order() -> TestResult {
    (0..100).try_for_each(|seed| race(seed).map_err(|error| format!("seed {seed}: {error}").into()))
}
