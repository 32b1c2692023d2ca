//! Who leads when a replica's log or store makes no progress.

use skein_protocol::{Settings, Stall};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;

const SECOND_US: u64 = 1_000_000;
const FOR_EVER_US: u64 = 1_000 * SECOND_US;

/// Commits ten writes a second through `s0b`, and fails if one is lost or refused.
fn write(cluster: &mut TestCluster, for_s: u64) -> TestResult {
    for _ in 0..10 * for_s {
        let ticket = cluster.ask("s0b", "set x0 a")?;
        cluster.run(SECOND_US / 10)?;
        cluster.committed_after_us(ticket)?;
    }
    Ok(())
}

fn stall(cluster: &mut TestCluster, names: &[&str], device: Device) -> TestResult {
    names.iter().try_for_each(|name| node(name).map(|node| cluster.world.stall(node, device, FOR_EVER_US)))
}

fn stall_of(cluster: &TestCluster, name: &str) -> TestResult<Option<Stall>> {
    Ok(cluster.world.status(node(name)?).ok_or("it is down")?.stall)
}

fn restart(cluster: &mut TestCluster, name: &str) -> TestResult {
    cluster.world.crash(node(name)?, 0);
    cluster.world.start(node(name)?);
    Ok(())
}

#[track_caller]
fn ensure_leads(cluster: &TestCluster, name: &str) -> TestResult {
    ensure(cluster.world.leader(0) == Some(node(name)?), cluster.world.leader(0))
}

fn elections(cluster: &TestCluster) -> usize {
    cluster.lines.iter().filter(|line| line.text.contains("elected")).count()
}

#[test]
fn a_leader_that_cannot_apply_gives_way_to_a_follower_that_can_and_stays_away() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    stall(&mut cluster, &["s0a", "s0c"], Device::Applier)?;
    write(&mut cluster, 100)?;
    ensure_leads(&cluster, "s0b")?;
    ensure(elections(&cluster) == 1, elections(&cluster))?;
    assert_eq!([stall_of(&cluster, "s0a")?, stall_of(&cluster, "s0b")?], [Some(Stall::Store), None]);
    Ok(())
}

#[test]
fn one_that_is_elected_again_before_it_has_noticed_gives_way_within_two_seconds() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    stall(&mut cluster, &["s0a"], Device::Applier)?;
    cluster.ask("s0b", "set x0 a")?;
    cluster.run(10 * DELAY_US)?;
    restart(&mut cluster, "s0c")?;
    cluster.run(2 * SECOND_US)?;
    write(&mut cluster, 1)
}

#[test]
fn one_that_cannot_apply_but_has_the_only_winning_log_passes_that_on() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    stall(&mut cluster, &["s0c"], Device::Applier)?;
    cluster.world.cut(node("s0a")?, node("s0b")?, FOR_EVER_US);
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(2 * SECOND_US)?;
    cluster.world.crash(node("s0a")?, 0);
    cluster.run(2 * SECOND_US)?;
    ensure_leads(&cluster, "s0b")?;
    write(&mut cluster, 1)
}

#[test]
fn one_that_is_elected_far_behind_gives_way_although_its_store_goes_on() -> TestResult {
    let mut settings = settings(1);
    settings.limits.block_bytes = 16;
    let mut cluster = TestCluster::new(settings)?;
    let crawl = |cluster: &mut TestCluster| -> TestResult {
        cluster.world.stall(node("s0c")?, Device::Applier, SECOND_US / 2);
        let (slow, until_us) = (node("s0c")?, cluster.world.now_us() + SECOND_US);
        let applied = |cluster: &TestCluster| cluster.world.status(slow).map(|status| status.applied_index);
        let before = applied(cluster);
        while applied(cluster) == before && cluster.world.step(until_us)? {}
        Ok(())
    };
    cluster.world.stall(node("s0c")?, Device::Applier, SECOND_US * 3 / 4);
    for _ in 0..100 {
        cluster.ask("s0a", "set x0 a")?;
        cluster.run(5 * DELAY_US)?;
    }
    // Only the slow replica has the last write.
    cluster.world.cut(node("s0a")?, node("s0b")?, FOR_EVER_US);
    cluster.ask("s0a", "set x0 b")?;
    crawl(&mut cluster)?;
    cluster.world.crash(node("s0a")?, 0);
    (0..4).try_for_each(|_| crawl(&mut cluster))?;
    cluster.world.stall(node("s0c")?, Device::Applier, SECOND_US / 2);
    cluster.run(DELAY_US)?;
    ensure(elections(&cluster) == 2, elections(&cluster))?;
    ensure_leads(&cluster, "s0b")?;
    write(&mut cluster, 1)
}

#[test]
fn the_lead_stays_while_no_replica_can_apply() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    stall(&mut cluster, &["s0a", "s0b", "s0c"], Device::Applier)?;
    write(&mut cluster, 20)?;
    ensure(elections(&cluster) == 0, elections(&cluster))
}

#[test]
fn the_lead_stays_with_a_store_that_is_slow_but_goes_on() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    for _ in 0..10 {
        cluster.world.stall(node("s0a")?, Device::Applier, 2 * SECOND_US + SECOND_US / 2);
        write(&mut cluster, 3)?;
    }
    ensure(elections(&cluster) == 0, elections(&cluster))
}

#[test]
fn a_full_shard_is_led_by_a_replica_that_can_checkpoint_and_else_keeps_its_leader() -> TestResult {
    for (stuck, leader, changes) in [(&["s0a", "s0b"][..], "s0c", 1), (&["s0a", "s0b", "s0c"], "s0a", 0)] {
        let mut settings = settings(1);
        settings.limits.checkpoint_bytes = 1;
        let mut cluster = TestCluster::new(settings)?;
        for name in ["s0a", "s0b", "s0c"] {
            cluster.world.fill_disk(node(name)?, FOR_EVER_US);
        }
        stall(&mut cluster, stuck, Device::Checkpointer)?;
        for steps in ["delete x0", "get x0"].repeat(40) {
            let ticket = cluster.ask("s0b", steps)?;
            cluster.run(SECOND_US)?;
            cluster.committed_after_us(ticket)?;
        }
        ensure_leads(&cluster, leader)?;
        ensure(elections(&cluster) == changes, elections(&cluster))?;
    }
    Ok(())
}

#[test]
fn a_log_that_hangs_on_an_idle_shard_is_noticed() -> TestResult {
    for hung in ["s0a", "s0c"] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.run(5 * SECOND_US)?;
        stall(&mut cluster, &[hung], Device::Log)?;
        cluster.run(12 * SECOND_US)?;
        assert_eq!(stall_of(&cluster, hung)?, Some(Stall::Log));
    }
    Ok(())
}

#[test]
fn a_restart_beside_a_peer_whose_log_hangs_waits_for_a_confirmation() -> TestResult {
    for (hung, restarted) in [("s0a", &["s0b"][..]), ("s0c", &["s0a"]), ("s0c", &["s0a", "s0b", "s0c"])] {
        let mut shard = Shard::new(3)?;
        write(&mut shard.0, 1)?;
        stall(&mut shard.0, &[hung], Device::Log)?;
        restarted.iter().try_for_each(|name| shard.restart(name, false))?;
        shard.confirm_without(&[hung], restarted[0])?;
        shard.read_the_write("s0b")?;
        write(&mut shard.0, 1)?;
    }
    Ok(())
}

/// The peer still answers the first round, which needs no save.
#[test]
fn it_says_so_in_whichever_round_the_peer_falls_silent() -> TestResult {
    let mut shard = Shard::new(3)?;
    stall(&mut shard.0, &["s0c"], Device::Log)?;
    shard.restart("s0b", false)?;
    shard.0.run_until("s0b", "from s0c: promised")?;
    (0..20).try_for_each(|_| {
        shard.run(500)?;
        let waiting = shard.status("s0b")?.waiting.ok_or("it does not wait")?;
        ensure(waiting.confirmable() == [node("s0c")?], waiting)
    })
}

/// An answer waits for two saves, which may be long although neither is long enough to count as hung.
#[test]
fn a_restart_beside_a_peer_whose_log_is_slow_ends_by_itself() -> TestResult {
    for (slow, restarted) in [("s0a", "s0b"), ("s0c", "s0a"), ("s0c", "s0b")] {
        for save_ms in (100..1_600).step_by(50) {
            let mut cluster = TestCluster::new(settings(1))?;
            cluster.world.slow_down(node(slow)?, save_ms * 1_000);
            cluster.ask("s0b", "set x0 a")?;
            cluster.run(3 * SECOND_US)?;
            restart(&mut cluster, restarted)?;
            cluster.run(5 * SECOND_US)?;
            write(&mut cluster, 1).map_err(|error| format!("{slow} takes {save_ms} ms to save: {error}"))?;
        }
    }
    Ok(())
}

/// The recovery takes three saves. Starting over would take seven.
#[test]
fn and_it_wastes_no_round_beside_saves_of_three_seconds() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.world.slow_down(node("s0c")?, 3 * SECOND_US);
    cluster.ask("s0b", "set x0 a")?;
    cluster.run(3 * SECOND_US + SECOND_US / 2)?;
    restart(&mut cluster, "s0b")?;
    let (began_us, restarted) = (cluster.world.now_us(), node("s0b")?);
    for _ in 0..300 {
        cluster.run(SECOND_US / 10)?;
        if cluster.world.status(restarted).is_some_and(|status| status.waiting.is_none()) {
            break;
        }
    }
    let took_us = cluster.world.now_us() - began_us;
    ensure(took_us < 10 * SECOND_US, took_us)
}

/// If two saves outlast a round, the three rounds are made again with more time.
#[test]
fn and_so_does_one_beside_saves_that_outlast_a_round() -> TestResult {
    for save_us in [2_500_000, 5_000_000, 12_000_000] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.world.slow_down(node("s0c")?, save_us);
        cluster.ask("s0b", "set x0 a")?;
        cluster.run(3 * SECOND_US)?;
        restart(&mut cluster, "s0b")?;
        cluster.run(15 * save_us)?;
        write(&mut cluster, 1).map_err(|error| format!("a save takes {save_us} us: {error}"))?;
    }
    Ok(())
}

/// Otherwise only its own disk would keep its next incarnation above this one.
#[test]
fn a_restart_waits_until_a_majority_has_saved_its_fence() -> TestResult {
    let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
    stall(&mut cluster, &["s0c", "s0d", "s0e"], Device::Log)?;
    restart(&mut cluster, "s0b")?;
    cluster.run(20 * SECOND_US)?;
    let status = cluster.world.status(node("s0b")?).ok_or("it is down")?;
    ensure(status.waiting.is_some(), status)
}

/// Until the third replica is back, every election needs a promise from a slow disk.
#[test]
fn elections_end_although_saves_take_most_of_a_second() -> TestResult {
    for slow in [&["s0b"][..], &["s0a", "s0b", "s0c"]] {
        for save_ms in (400..1_000).step_by(100) {
            let mut cluster = TestCluster::new(settings(1))?;
            for name in slow {
                cluster.world.slow_down(node(name)?, save_ms * 1_000);
            }
            cluster.world.crash(node("s0a")?, 0);
            cluster.run(20 * SECOND_US)?;
            cluster.world.start(node("s0a")?);
            cluster.run(15 * SECOND_US)?;
            let ticket = cluster.ask("s0c", "set x0 a")?;
            cluster.run(5 * SECOND_US)?;
            cluster.committed_after_us(ticket).map_err(|error| format!("{slow:?}, {save_ms} ms: {error}"))?;
        }
    }
    Ok(())
}

/// Each new leader's first block commits slowly, which gives the stuck replica time to fetch all that it has missed.
#[test]
fn elections_do_not_let_the_log_of_a_stuck_store_grow_without_bound() -> TestResult {
    let mut settings = settings(1);
    let limits = &mut settings.limits;
    (limits.checkpoint_bytes, limits.backlog_bytes, limits.block_bytes, limits.open) = (200, 1_000, 300, 2);
    (limits.retained_bytes, limits.retained_checkpoints) = (4_000, 1_000);
    let mut cluster = TestCluster::new(settings)?;
    stall(&mut cluster, &["s0b"], Device::Checkpointer)?;
    for name in ["s0a", "s0c"] {
        cluster.world.slow_down(node(name)?, 30 * DELAY_US);
    }
    let mut log_bytes_after = |elections| -> TestResult<u64> {
        for _ in 0..elections {
            for _ in 0..8 {
                let ticket = cluster.ask("s0a", "set x0 a")?;
                cluster.run(SECOND_US / 4)?;
                cluster.committed_after_us(ticket)?;
            }
            cluster.world.transfer_leadership(cluster.world.leader(0).ok_or("nobody leads")?);
            cluster.run(SECOND_US / 2)?;
        }
        Ok(cluster.world.status(node("s0b")?).ok_or("it is down")?.log_bytes)
    };
    let (early, late) = (log_bytes_after(10)?, log_bytes_after(20)?);
    ensure(late == early, (early, late))
}

/// A refusal is logged too. Once its store is far enough behind, a leader must turn requests away without logging anything.
#[test]
fn refusals_do_not_grow_the_log_of_a_leader_whose_store_is_stuck() -> TestResult {
    let mut settings = Settings { replicas: 1, ..settings(2) };
    (settings.limits.checkpoint_bytes, settings.limits.backlog_bytes) = (200, 1_000);
    let mut cluster = TestCluster::new(settings)?;
    stall(&mut cluster, &["s0a"], Device::Checkpointer)?;
    let mut log_bytes_after = |writes| -> TestResult<u64> {
        for _ in 0..writes {
            cluster.ask("s1a", "set x0 a, set x1 a")?;
            cluster.run(SECOND_US / 50)?;
        }
        Ok(cluster.world.status(node("s0a")?).ok_or("it is down")?.log_bytes)
    };
    let (early, late) = (log_bytes_after(100)?, log_bytes_after(200)?);
    ensure(late == early, (early, late))
}

/// The worst case of the checker's bound on a log: first the store stops, and then, just before the log is full, the disk.
#[test]
fn refusals_add_at_most_three_backlogs_to_the_log_that_awaits_a_checkpoint() -> TestResult {
    const BACKLOG_BYTES: u64 = 1_000;
    const UNFLUSHED_BYTES: u64 = 4 * 200 + 2 * BACKLOG_BYTES;
    let mut settings = Settings { replicas: 1, ..settings(2) };
    (settings.limits.checkpoint_bytes, settings.limits.backlog_bytes) = (200, BACKLOG_BYTES);
    let mut cluster = TestCluster::new(settings)?;
    stall(&mut cluster, &["s0a"], Device::Checkpointer)?;
    let mut log_bytes = 0;
    for _ in 0..900 {
        if log_bytes > UNFLUSHED_BYTES + BACKLOG_BYTES - 200 {
            stall(&mut cluster, &["s0a"], Device::Log)?;
        }
        cluster.ask("s1a", "set x0 a")?;
        cluster.run(DELAY_US)?;
        log_bytes = cluster.world.status(node("s0a")?).ok_or("it is down")?.log_bytes;
    }
    ensure(log_bytes.abs_diff(UNFLUSHED_BYTES + 3 * BACKLOG_BYTES) <= 200, log_bytes)
}
