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
