//! Who leads when a replica's log or store makes no progress.

use skein_protocol::{Settings, Stall, Status};
use skein_sim::world::Device;

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;
const FOR_EVER_US: u64 = 1_000 * SECOND_US;

/// Commits ten writes a second through `s0b`, and fails if one is lost or refused.
fn write(stage: &mut Stage, for_s: u64) -> Outcome {
    for _ in 0..10 * for_s {
        let ticket = stage.ask("s0b", "set x0 a")?;
        stage.run(SECOND_US / 10)?;
        stage.committed_after_us(ticket)?;
    }
    Ok(())
}

fn stall(stage: &mut Stage, names: &[&str], device: Device) -> Outcome {
    names.iter().try_for_each(|name| node(name).map(|node| stage.world.stall(node, device, FOR_EVER_US)))
}

fn stall_of(stage: &Stage, name: &str) -> Outcome<Option<Stall>> {
    Ok(stage.world.status(node(name)?).ok_or("it is down")?.stall)
}

fn restart(stage: &mut Stage, name: &str) -> Outcome {
    stage.world.crash(node(name)?, 0);
    stage.world.start(node(name)?);
    Ok(())
}

#[track_caller]
fn ensure_leads(stage: &Stage, name: &str) -> Outcome {
    ensure(stage.world.leader(0) == Some(node(name)?), stage.world.leader(0))
}

fn elections(stage: &Stage) -> usize {
    stage.lines.iter().filter(|line| line.text.contains("elected")).count()
}

#[test]
fn a_leader_that_cannot_apply_gives_way_to_a_follower_that_can_and_stays_away() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    stall(&mut stage, &["s0a", "s0c"], Device::Applier)?;
    write(&mut stage, 100)?;
    ensure_leads(&stage, "s0b")?;
    ensure(elections(&stage) == 1, elections(&stage))?;
    assert_eq!([stall_of(&stage, "s0a")?, stall_of(&stage, "s0b")?], [Some(Stall::Store), None]);
    Ok(())
}

#[test]
fn one_that_is_elected_again_before_it_has_noticed_gives_way_within_two_seconds() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    stall(&mut stage, &["s0a"], Device::Applier)?;
    stage.ask("s0b", "set x0 a")?;
    stage.run(10 * DELAY_US)?;
    restart(&mut stage, "s0c")?;
    stage.run(2 * SECOND_US)?;
    write(&mut stage, 1)
}

#[test]
fn one_that_cannot_apply_but_has_the_only_winning_log_passes_that_on() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    stall(&mut stage, &["s0c"], Device::Applier)?;
    stage.world.cut(node("s0a")?, node("s0b")?, FOR_EVER_US);
    stage.ask("s0a", "set x0 a")?;
    stage.run(2 * SECOND_US)?;
    stage.world.crash(node("s0a")?, 0);
    stage.run(2 * SECOND_US)?;
    ensure_leads(&stage, "s0b")?;
    write(&mut stage, 1)
}

#[test]
fn the_lead_stays_while_no_replica_can_apply() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    stall(&mut stage, &["s0a", "s0b", "s0c"], Device::Applier)?;
    write(&mut stage, 20)?;
    ensure(elections(&stage) == 0, elections(&stage))
}

#[test]
fn the_lead_stays_with_a_store_that_is_slow_but_goes_on() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    for _ in 0..10 {
        stage.world.stall(node("s0a")?, Device::Applier, 2 * SECOND_US + SECOND_US / 2);
        write(&mut stage, 3)?;
    }
    ensure(elections(&stage) == 0, elections(&stage))
}

#[test]
fn a_full_shard_is_led_by_a_replica_that_can_checkpoint_and_else_keeps_its_leader() -> Outcome {
    for (stuck, leader, changes) in [(&["s0a", "s0b"][..], "s0c", 1), (&["s0a", "s0b", "s0c"], "s0a", 0)] {
        let mut settings = settings(1);
        settings.limits.checkpoint_bytes = 1;
        let mut stage = Stage::new(settings)?;
        for name in ["s0a", "s0b", "s0c"] {
            stage.world.fill_disk(node(name)?, FOR_EVER_US);
        }
        stall(&mut stage, stuck, Device::Checkpointer)?;
        for steps in ["delete x0", "get x0"].repeat(40) {
            let ticket = stage.ask("s0b", steps)?;
            stage.run(SECOND_US)?;
            stage.committed_after_us(ticket)?;
        }
        ensure_leads(&stage, leader)?;
        ensure(elections(&stage) == changes, elections(&stage))?;
    }
    Ok(())
}

#[test]
fn a_log_that_hangs_on_an_idle_shard_is_noticed_and_excluded() -> Outcome {
    for hung in ["s0a", "s0c"] {
        let mut stage = Stage::new(settings(1))?;
        stage.run(5 * SECOND_US)?;
        stall(&mut stage, &[hung], Device::Log)?;
        stage.run(12 * SECOND_US)?;
        assert_eq!(stall_of(&stage, hung)?, Some(Stall::Log));
        let excluded = stage.world.status(node("s0b")?).ok_or("it is down")?.excluded;
        ensure(excluded.contains(node(hung)?.replica), excluded)?;
    }
    Ok(())
}

#[test]
fn a_restart_does_not_wait_for_a_peer_whose_log_hangs() -> Outcome {
    for (hung, restarted) in [("s0a", &["s0b"][..]), ("s0c", &["s0a"]), ("s0c", &["s0a", "s0b", "s0c"])] {
        let mut stage = Stage::new(settings(1))?;
        write(&mut stage, 1)?;
        stall(&mut stage, &[hung], Device::Log)?;
        restarted.iter().try_for_each(|name| restart(&mut stage, name))?;
        stage.run(3 * SECOND_US)?;
        write(&mut stage, 1)?;
    }
    Ok(())
}

/// An answer waits for two saves, which may be too long although neither is long enough to count as hung.
#[test]
fn nor_for_one_whose_log_is_slow() -> Outcome {
    for (slow, restarted) in [("s0a", "s0b"), ("s0c", "s0a"), ("s0c", "s0b")] {
        for save_ms in (100..1_600).step_by(50) {
            let mut stage = Stage::new(settings(1))?;
            stage.world.slow_down(node(slow)?, save_ms * 1_000);
            stage.ask("s0b", "set x0 a")?;
            stage.run(3 * SECOND_US)?;
            restart(&mut stage, restarted)?;
            stage.run(5 * SECOND_US)?;
            write(&mut stage, 1).map_err(|error| format!("{slow} takes {save_ms} ms to save: {error}"))?;
        }
    }
    Ok(())
}

/// Otherwise only its own disk would keep its next incarnation above this one.
#[test]
fn but_it_waits_until_a_majority_has_saved_its_fence() -> Outcome {
    let mut stage = Stage::new(Settings { replicas: 5, ..settings(1) })?;
    stall(&mut stage, &["s0c", "s0d", "s0e"], Device::Log)?;
    restart(&mut stage, "s0b")?;
    stage.run(20 * SECOND_US)?;
    let status = stage.world.status(node("s0b")?).ok_or("it is down")?;
    ensure(status.waiting.is_some(), status)
}

/// Until the third replica is readmitted, every election needs a promise from a slow disk.
#[test]
fn elections_end_although_saves_take_most_of_a_second() -> Outcome {
    for slow in [&["s0b"][..], &["s0a", "s0b", "s0c"]] {
        for save_ms in (400..1_000).step_by(100) {
            let mut stage = Stage::new(settings(1))?;
            for name in slow {
                stage.world.slow_down(node(name)?, save_ms * 1_000);
            }
            stage.world.crash(node("s0a")?, 0);
            stage.run(20 * SECOND_US)?;
            stage.world.start(node("s0a")?);
            stage.run(15 * SECOND_US)?;
            let ticket = stage.ask("s0c", "set x0 a")?;
            stage.run(5 * SECOND_US)?;
            stage.committed_after_us(ticket).map_err(|error| format!("{slow:?}, {save_ms} ms: {error}"))?;
        }
    }
    Ok(())
}

/// Until then it could not restart, which it must to replace a damaged store.
#[test]
fn a_replica_that_takes_no_more_blocks_still_helps_to_exclude_a_dead_peer() -> Outcome {
    let mut settings = settings(1);
    (settings.limits.checkpoint_bytes, settings.limits.backlog_bytes) = (200, 500);
    let mut stage = Stage::new(settings)?;
    stall(&mut stage, &["s0b"], Device::Applier)?;
    stage.world.crash(node("s0c")?, 0);
    let write_for = |stage: &mut Stage, for_s: u64| -> Outcome<Status> {
        for _ in 0..50 * for_s {
            stage.ask("s0a", "set x0 a")?;
            stage.run(SECOND_US / 50)?;
        }
        Ok(stage.world.status(node("s0b")?).ok_or("it is down")?)
    };
    let stuck = write_for(&mut stage, 3)?;
    assert_eq!(write_for(&mut stage, 1)?.log_index, stuck.log_index);
    let helped = write_for(&mut stage, 12)?;
    ensure(helped.excluded.contains(node("s0c")?.replica), &helped)?;
    // After that its log is bounded again.
    assert_eq!(write_for(&mut stage, 20)?.log_index, helped.log_index);
    Ok(())
}

/// A leader excludes nobody before a majority has acked under its ballot, and a new one has no such ack yet.
#[test]
fn it_does_so_although_it_lags_and_the_dead_peer_was_the_leader() -> Outcome {
    for (dead, sound) in [("s0c", "s0a"), ("s0a", "s0c")] {
        let mut settings = settings(1);
        (settings.limits.checkpoint_bytes, settings.limits.backlog_bytes) = (1_000, 4_000);
        settings.limits.retained_checkpoints = 1_000;
        let mut stage = Stage::new(settings)?;
        let status =
            |stage: &Stage, name| -> Outcome<_> { Ok(stage.world.status(node(name)?).ok_or("down")?) };
        let offer_writes = |stage: &mut Stage, for_s| -> Outcome {
            (0..10 * for_s).try_for_each(|_| {
                stage.ask(sound, "set x0 a")?;
                stage.run(SECOND_US / 10)
            })
        };
        stall(&mut stage, &["s0b"], Device::Applier)?;
        offer_writes(&mut stage, 20)?;
        let (stuck, ahead) = (status(&stage, "s0b")?.log_index, status(&stage, sound)?.log_index);
        ensure(stuck + 10 < ahead, (stuck, ahead))?;

        stage.world.crash(node(dead)?, 0);
        offer_writes(&mut stage, 12)?;
        let before = status(&stage, "s0b")?;
        ensure(before.excluded.contains(node(dead)?.replica), &before)?;
        offer_writes(&mut stage, 20)?;
        assert_eq!(status(&stage, "s0b")?.log_index, before.log_index);

        restart(&mut stage, "s0b")?;
        stage.run(3 * SECOND_US)?;
        ensure(status(&stage, "s0b")?.waiting.is_none(), status(&stage, "s0b")?)?;
    }
    Ok(())
}
