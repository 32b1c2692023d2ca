//! How much log is kept for a replica that has fallen behind, and that it is enough to catch up from.

use skein_protocol::{Role, Settings};
use skein_sim::world::Device;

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
