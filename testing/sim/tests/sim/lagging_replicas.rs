//! How much log is kept for a replica that has fallen behind, and that it is enough to catch up from.

use skein_protocol::{Role, Settings};
use skein_sim::world::{Conditions, Device};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;

/// Commits a small write every ten delays.
fn write(cluster: &mut TestCluster, writes: u64) -> TestResult {
    (0..writes).try_for_each(|_| cluster.ask("s0a", "set x0 a").and_then(|_| cluster.run(10 * DELAY_US)))
}

fn log_bytes(cluster: &TestCluster) -> TestResult<u64> {
    Ok(cluster.world.status(node("s0a")?).ok_or("the leader is down")?.log_bytes)
}

/// A shard whose follower `s0b` is down.
fn with_dead_follower(settings: Settings) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings)?;
    cluster.world.crash(node("s0b")?, 0);
    Ok(cluster)
}

#[test]
fn the_log_for_a_dead_follower_spans_only_so_many_checkpoints() -> TestResult {
    let mut settings = settings(1);
    settings.limits.checkpoint_bytes = 1_000;
    let checkpoints = settings.limits.retained_checkpoints;
    let mut cluster = with_dead_follower(settings)?;
    write(&mut cluster, 500)?;
    let kept_bytes = log_bytes(&cluster)?;
    assert!((checkpoints * 1_000..2 * checkpoints * 1_000).contains(&kept_bytes), "{kept_bytes} bytes");
    Ok(())
}

#[test]
fn one_snapshot_is_enough_though_the_other_peer_drops_the_log_meanwhile() -> TestResult {
    let mut settings = settings(1);
    // So catching up takes several times as long as the log is kept for a peer that stops asking.
    (settings.limits.block_bytes, settings.timing.quorum_us) = (1, 200 * DELAY_US);
    settings.limits.checkpoint_bytes = 10_000;
    let (mut cluster, laggard) = (with_dead_follower(settings)?, node("s0b")?);
    write(&mut cluster, 2_000)?;
    let (usual_bytes, copying_writes) = (log_bytes(&cluster)?, 1_000);

    cluster.world.start(laggard);
    cluster.world.stall(laggard, Device::SnapshotCopier, copying_writes * 10 * DELAY_US);
    write(&mut cluster, copying_writes)?;
    write(&mut cluster, 1_000)?;

    let installed = cluster.lines.iter().filter(|line| line.text.starts_with("installs a snapshot"));
    assert_eq!(installed.count(), 1);
    assert_eq!(cluster.world.status(laggard).map(|status| status.role), Some(Role::Follower));
    assert!(log_bytes(&cluster)? < usual_bytes / 2, "the log is still kept for it");
    Ok(())
}

/// `s0b` has fallen too far behind, and has spent most of the time that it takes to copy a snapshot. Meanwhile its shard has written
/// many times the log that a replica keeps. It has `restarted`, or else it is a follower that was cut off.
fn during_a_long_copy(has_restarted: bool) -> TestResult<TestCluster> {
    let mut settings = settings(1);
    (settings.limits.checkpoint_bytes, settings.limits.block_bytes) = (1_000, 600);
    let most_bytes = 2 * settings.limits.retained_checkpoints * 1_000;
    let (mut cluster, laggard) = (TestCluster::new(settings)?, node("s0b")?);
    let writes = |cluster: &mut TestCluster, until_us| -> TestResult {
        while cluster.world.now_us() < until_us {
            write(cluster, 1)?;
        }
        Ok(())
    };
    let (began_us, away_us, copy_us) = (cluster.world.now_us(), 5_000 * DELAY_US, 20_000 * DELAY_US);
    cluster.world.stall(laggard, Device::SnapshotCopier, away_us + copy_us);
    if has_restarted {
        cluster.world.crash(laggard, 0);
    } else {
        cluster.world.cut(node("s0a")?, laggard, away_us);
        cluster.world.cut(node("s0c")?, laggard, away_us);
    }
    writes(&mut cluster, began_us + away_us)?;
    if has_restarted {
        cluster.world.start(laggard);
        cluster.world.stall(laggard, Device::SnapshotCopier, copy_us);
    }
    writes(&mut cluster, began_us + away_us + copy_us - 100 * DELAY_US)?;
    ensure(count(&cluster, "installs a snapshot") == 0, "that it is still copying")?;
    ensure(log_bytes(&cluster)? < most_bytes, "that the log in memory stays short")?;
    Ok(cluster)
}

fn count(cluster: &TestCluster, text: &str) -> usize {
    cluster.lines.iter().filter(|line| line.text.starts_with(text)).count()
}

/// Lets `s0b` catch up beside more writes, and returns how many snapshots that has taken.
fn snapshots_to_catch_up(cluster: &mut TestCluster) -> TestResult<usize> {
    write(cluster, 1_000)?;
    cluster.run(1_000 * DELAY_US)?;
    let [own, leaders] = [node("s0b")?, node("s0a")?].map(|node| cluster.world.status(node));
    let (own, leaders) = own.zip(leaders).ok_or("it is down")?;
    ensure(own.role == Role::Follower && own.applied_index + 2 >= leaders.applied_index, own)?;
    Ok(count(cluster, "installs a snapshot"))
}

#[test]
fn one_snapshot_is_enough_however_long_its_copy_takes() -> TestResult {
    for has_restarted in [false, true] {
        let mut cluster = during_a_long_copy(has_restarted)?;
        let snapshots = snapshots_to_catch_up(&mut cluster)?;
        ensure(snapshots == 1 && count(&cluster, "reads its spool") > 0, (has_restarted, snapshots))?;
        cluster.run(5 * settings(1).timing.quorum_us)?;
        for name in ["s0a", "s0c"] {
            ensure(!cluster.world.lose_spool(node(name)?), "that the spool is dropped")?;
        }
    }
    Ok(())
}

#[test]
fn a_lost_spool_costs_another_snapshot() -> TestResult {
    for has_restarted in [false, true] {
        let mut cluster = during_a_long_copy(has_restarted)?;
        let had_one = cluster.world.lose_spool(node("s0a")?) | cluster.world.lose_spool(node("s0c")?);
        let snapshots = snapshots_to_catch_up(&mut cluster)?;
        ensure(had_one && snapshots == 2, (has_restarted, snapshots))?;
    }
    Ok(())
}

/// No connection lasts for more than a few of the store's tables.
#[test]
fn a_copy_that_breaks_goes_on_where_it_was() -> TestResult {
    for seed in 0..4 {
        let mut settings = settings(1);
        settings.limits.retained_bytes = 0;
        let conditions = Conditions::exact(DELAY_US).with_large_caches().with_streams_of(12_000);
        let mut cluster = TestCluster::with_storage_under(settings, conditions, seed)?;
        cluster.world.crash(node("s0b")?, 0);
        for number in 0..5 {
            cluster.ask("s0a", &format!("set k{number}k0 a"))?;
            cluster.run(100 * DELAY_US)?;
            [node("s0a")?, node("s0c")?].into_iter().for_each(|it| cluster.world.request_checkpoint(it));
            cluster.run(200 * DELAY_US)?;
        }
        cluster.world.start(node("s0b")?);
        cluster.run(3_000 * DELAY_US)?;
        let status = cluster.world.status(node("s0b")?).ok_or("it is down")?;
        ensure(status.role == Role::Follower && count(&cluster, "installs a snapshot") == 1, status)?;
    }
    Ok(())
}

#[test]
fn a_slow_leader_stays_while_its_snapshot_is_copied() -> TestResult {
    let mut settings = settings(1);
    (settings.timing, settings.limits.checkpoint_bytes) = (settings.timing.avoiding_slow_leaders(), 4_000);
    let (mut cluster, laggard) = (with_dead_follower(settings)?, node("s0b")?);
    write(&mut cluster, 500)?;
    cluster.world.start(laggard);
    write(&mut cluster, 100)?;
    cluster.world.pause(laggard, 5_000 * DELAY_US);
    cluster.world.cut(node("s0a")?, laggard, 5_000 * DELAY_US);
    cluster.world.stall(laggard, Device::SnapshotCopier, 12_000 * DELAY_US);
    write(&mut cluster, 1_000)?;

    cluster.lines.clear();
    cluster.world.slow_down(node("s0a")?, 5 * DELAY_US);
    write(&mut cluster, 1_000)?;
    let installed = cluster.lines.iter().filter(|line| line.text.starts_with("installs a snapshot")).count();
    ensure(installed == 1 && cluster.world.leader(0) != Some(node("s0a")?), installed)
}

#[test]
fn an_unsafe_recovery_lasts_while_the_log_is_copied() -> TestResult {
    let mut settings = settings(1);
    settings.limits.block_bytes = 1;
    let wait_us = settings.timing.quorum_us;
    let (mut cluster, laggard) = (with_dead_follower(settings)?, node("s0b")?);
    write(&mut cluster, 50)?;
    cluster.world.crash(node("s0c")?, 0);
    cluster.world.start(laggard);
    cluster.world.unsafe_recover(0, [2].into_iter().collect());
    cluster.run(3 * wait_us)?;
    let status = cluster.world.status(laggard).ok_or("it is down")?;
    ensure(status.role != Role::Recovering, status)
}

/// `s0c` holds the block at which the leader's log begins, but does not know that it is committed, and its next block differs.
#[test]
fn a_follower_needs_no_snapshot_if_it_holds_the_start_of_the_leaders_log() -> TestResult {
    for restarts in [false, true] {
        let mut shard = Shard::new(3)?;
        let [a, c] = [node("s0a")?, node("s0c")?];
        let status = |shard: &Shard, node| shard.0.world.status(node).ok_or("it is down");
        shard.0.ask("s0a", "set x0 a")?;
        shard.0.run_until("s0a", "answers #0")?;
        shard.connect(&["bc"])?;
        shard.0.world.request_checkpoint(a);
        // c is elected, and its first block reaches nobody.
        shard.0.run_until("s0c", "is elected")?;
        shard.connect(&["ab"])?;
        shard.run(3_000)?;
        if let Some(other) = shard.0.world.leader(0).filter(|&leader| leader != a) {
            shard.0.world.transfer_leadership(other);
            shard.0.run_until("s0a", "is elected")?;
        }
        shard.write("s0a")?;
        let (own, leaders) = (status(&shard, c)?, status(&shard, a)?);
        ensure(own.commit_index + 2 == own.log_index && leaders.log_ballot > own.log_ballot, &own)?;

        shard.0.world.stall(c, Device::SnapshotCopier, 100_000 * DELAY_US);
        // Only a has the most recent log.
        shard.connect(&[])?;
        shard.0.ask("s0a", "set x0 b")?;
        shard.run(2)?;
        if restarts {
            shard.restart("s0c", false)?;
        }
        shard.connect(&["ac", "bc"])?;
        shard.0.run_until("s0c", "TooFarBehind")?;
        shard.run(200)?;
        let (own, leaders) = (status(&shard, c)?, status(&shard, a)?);
        ensure(own.waiting.is_none() && own.applied_index == leaders.applied_index, own)?;
    }
    Ok(())
}
