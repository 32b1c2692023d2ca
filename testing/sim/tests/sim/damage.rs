//! One replica's store is damaged and a second replica is dead. These tests run the real log and store.

use skein_data::{Answer, Output};
use skein_protocol::Settings;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;
const FOREVER_US: u64 = 1_000_000 * MS;

/// Each test must pass whichever way the disk threads are scheduled.
const SCHEDULES: std::ops::Range<u64> = 0..8;

fn keeping_no_log() -> Settings {
    let mut settings = settings(1);
    settings.limits.retained_bytes = 0;
    settings
}

/// Adds 1 to a counter, which every replica must read from its store to apply that.
fn count(cluster: &mut TestCluster) -> TestResult {
    let ticket = cluster.ask("s0a", "add n0 1")?;
    cluster.run(100 * MS)?;
    cluster.committed_after_us(ticket).map(drop)
}

fn checkpoint(cluster: &mut TestCluster, names: &[&str]) -> TestResult {
    for name in names {
        cluster.world.request_checkpoint(node(name)?);
    }
    cluster.run(200 * MS)
}

/// Reads the counter through `delegate`, retrying for up to `for_s`. `None` if the shard does not answer.
fn read(cluster: &mut TestCluster, delegate: &str, for_s: u64) -> TestResult<Option<Output>> {
    for _ in 0..for_s {
        let ticket = cluster.ask(delegate, "get n0, set x0 a")?;
        cluster.run(1_000 * MS)?;
        if let Some(Ok(Answer::Committed(outputs))) = cluster.world.reply(ticket) {
            return Ok(Some(outputs[0].1.clone()));
        }
    }
    Ok(None)
}

fn expect_count(cluster: &mut TestCluster, delegate: &str, within_s: u64, count: &str) -> TestResult {
    let found = read(cluster, delegate, within_s)?;
    ensure(found == Some(Output::String(count.into())), found)
}

/// Leaves `s0c` with an applier that waits for a record which no peer still has in that version.
fn block_the_applier(cluster: &mut TestCluster) -> TestResult {
    count(cluster)?;
    checkpoint(cluster, &["s0c"])?;
    count(cluster)?;
    checkpoint(cluster, &["s0a", "s0b"])?;
    cluster.world.crash(node("s0c")?, 0);
    cluster.world.damage_tables(node("s0c")?);
    cluster.world.start(node("s0c")?);
    cluster.run_until("s0c", "is damaged (")?;
    // This waits in its queue.
    count(cluster)?;
    let status = cluster.world.status(node("s0c")?).ok_or("it is down")?;
    ensure(status.applied_index < status.commit_index, status)
}

/// Lets the leader drop log that `s0c` lacks, and then kills the only other follower.
fn leave_it_behind_and_kill_its_peer(cluster: &mut TestCluster) -> TestResult {
    cluster.world.cut(node("s0a")?, node("s0c")?, FOREVER_US);
    count(cluster)?;
    checkpoint(cluster, &["s0a", "s0b"])?;
    cluster.world.crash(node("s0b")?, 0);
    cluster.world.heal();
    Ok(())
}

/// The damaged replica cannot restart with a new store while the other is dead.
#[test]
fn a_snapshot_is_installed_past_an_applier_that_waits_for_a_repair() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(keeping_no_log(), seed)?;
        block_the_applier(&mut cluster)?;
        leave_it_behind_and_kill_its_peer(&mut cluster)?;
        expect_count(&mut cluster, "s0a", 2, "4")?;

        // Its new store is right, and its applier works again.
        count(&mut cluster)?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.run_until("s0c", "is elected")?;
        expect_count(&mut cluster, "s0c", 1, "5")?;
    }
    Ok(())
}

/// `s0c` misses two writes, `s0b`'s only copy of them is damaged, and `s0a` dies.
fn damage_the_only_live_replica_that_is_up_to_date(settings: Settings, seed: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::with_storage(settings, seed)?;
    cluster.world.cut(node("s0a")?, node("s0c")?, FOREVER_US);
    count(&mut cluster)?;
    count(&mut cluster)?;
    checkpoint(&mut cluster, &["s0a", "s0b"])?;
    cluster.world.damage_tables(node("s0b")?);
    cluster.world.crash(node("s0a")?, 0);
    cluster.world.heal();
    Ok(cluster)
}

#[test]
fn a_damaged_leader_is_repaired_from_a_follower_that_catches_up_from_its_log() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = damage_the_only_live_replica_that_is_up_to_date(settings(1), seed)?;
        expect_count(&mut cluster, "s0c", 3, "2")?;
    }
    Ok(())
}

/// The writes are then on no live disk. The follower's older data must never stand in for them.
#[test]
fn once_that_log_is_dropped_the_shard_waits_for_the_dead_replica_and_loses_nothing() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = damage_the_only_live_replica_that_is_up_to_date(keeping_no_log(), seed)?;
        let found = read(&mut cluster, "s0c", 30)?;
        ensure(found.is_none(), found)?;
        cluster.world.start(node("s0a")?);
        expect_count(&mut cluster, "s0c", 10, "2")?;
    }
    Ok(())
}

/// The tables of all replicas fail for a minute, while a client asks for the counter.
fn outlast_passing_damage(names: &[&str]) -> TestResult {
    for seed in SCHEDULES {
        let settings = Settings { replicas: names.len() as u8, ..settings(1) };
        let mut cluster = TestCluster::with_storage(settings, seed)?;
        let nodes: Vec<_> = names.iter().map(|name| node(name)).collect::<TestResult<_>>()?;
        count(&mut cluster)?;
        checkpoint(&mut cluster, names)?;
        nodes.iter().for_each(|&node| cluster.world.damage_tables(node));
        let found = read(&mut cluster, "s0a", 60)?;
        ensure(found.is_none(), found)?;
        nodes.iter().for_each(|&node| cluster.world.damage_tables(node));
        expect_count(&mut cluster, "s0a", 5, "1")?;
        cluster.run(3_000 * MS)?;
        ensure(nodes.iter().all(|&node| cluster.world.has_sound_tables(node)), seed)?;
    }
    Ok(())
}

#[test]
fn a_sole_replica_outlasts_damage_that_passes() -> TestResult {
    outlast_passing_damage(&["s0a"])
}

#[test]
fn three_replicas_outlast_damage_that_passes() -> TestResult {
    outlast_passing_damage(&["s0a", "s0b", "s0c"])
}

const NAMES: [&str; 3] = ["s0a", "s0b", "s0c"];
const WALLETS: [&str; 3] = ["p0", "q0", "r0"];

/// It fills a block, and does not compress.
fn wallet(number: usize) -> String {
    let mut state = number as u64 + 1;
    let letter = |_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b'A' + (state >> 33) as u8 % 26)
    };
    (0..1_200).map(letter).collect()
}

/// Every transaction appends to all three wallets. Each replica checkpoints after another one, and after a power cut has a
/// flipped bit in the wallet that `damaged` names. Returns how often they were appended to.
fn cut_power_and_damage(cluster: &mut TestCluster, damaged: [usize; 3]) -> TestResult<usize> {
    let commit = |cluster: &mut TestCluster, step: &dyn Fn(usize) -> String| {
        let ticket = cluster.ask("s0a", &[0, 1, 2].map(step).join(", "))?;
        cluster.run(100 * MS)?;
        cluster.committed_after_us(ticket)
    };
    commit(cluster, &|at| format!("set {} {}", WALLETS[at], wallet(at)))?;
    for name in NAMES.into_iter().map(Some).chain([None]) {
        for _ in 0..3 {
            commit(cluster, &|at| format!("append {} +", WALLETS[at]))?;
        }
        checkpoint(cluster, name.as_slice())?;
    }
    for (name, at) in NAMES.into_iter().zip(damaged) {
        cluster.world.crash(node(name)?, 0);
        ensure(cluster.world.damage_value(node(name)?, &wallet(at).as_bytes()[..8]), name)?;
    }
    NAMES.into_iter().try_for_each(|name| node(name).map(|node| cluster.world.start(node)))?;
    cluster.run(1_000 * MS).map(|()| 12)
}

/// The three wallets, if the shard answers within `for_s`.
fn read_wallets(cluster: &mut TestCluster, for_s: u64) -> TestResult<Option<Vec<Output>>> {
    for _ in 0..for_s {
        // It may be restarting with a new store.
        let ticket = cluster.ask("s0a", "get p0, get q0, get r0").ok();
        cluster.run(1_000 * MS)?;
        if let Some(Ok(Answer::Committed(outputs))) = ticket.and_then(|ticket| cluster.world.reply(ticket)) {
            return Ok(Some(outputs.iter().map(|(_, output)| output.clone()).collect()));
        }
    }
    Ok(None)
}

#[test]
fn replicas_that_each_meet_other_damage_in_their_replay_repair_each_other() -> TestResult {
    for seed in SCHEDULES {
        // With small blocks, a store that is stuck has been given too little of the log.
        let mut settings = settings(1);
        settings.limits.block_bytes = [settings.limits.block_bytes, 16][seed as usize % 2];
        let mut cluster = TestCluster::with_storage(settings, seed)?;
        let tail = "+".repeat(cut_power_and_damage(&mut cluster, [0, 1, 2])?);
        let expected = [0, 1, 2].map(|at| Output::String((wallet(at) + &tail).into()));
        let found = read_wallets(&mut cluster, 60)?;
        ensure(found.as_deref() == Some(&expected[..]), (seed, found))?;
    }
    Ok(())
}

#[test]
fn no_patch_is_worked_out_for_a_key_that_the_replay_cannot_read() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        cut_power_and_damage(&mut cluster, [1; 3])?;
        let found = read_wallets(&mut cluster, 30)?;
        ensure(found.is_none(), (seed, found))?;
    }
    Ok(())
}
