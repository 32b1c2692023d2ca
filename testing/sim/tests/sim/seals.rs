//! A process that is killed leaves its seal, so the next one needs nobody. No copy of a disk gains anything by that.

use skein_protocol::{NodeId, Settings};
use skein_sim::world::{Conditions, Device, World};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::{Shard, TEN_SECONDS};

pub const A: NodeId = NodeId { shard: 0, replica: 0 };
pub const B: NodeId = NodeId { shard: 0, replica: 1 };
pub const C: NodeId = NodeId { shard: 0, replica: 2 };

/// Plays on the model of a disk, and on the real log and store.
pub fn on_both_disks(play: impl Fn(Shard) -> TestResult) -> TestResult {
    play(Shard::new(3)?)?;
    let mut shard = Shard::new(3)?;
    shard.0 = TestCluster::with_storage(Settings { replicas: 3, ..settings(1) }, 0)?;
    shard.run(1_000)?;
    play(shard)
}

pub fn restart_process(world: &mut World, node: NodeId) {
    world.kill(node, 0);
    world.start(node);
}

/// The read must be refused, and every one of `names` that runs must still be recovering.
pub fn ensure_waits(shard: &mut Shard, names: &[&str], delegate: &str) -> TestResult {
    shard.run(TEN_SECONDS)?;
    shard.read_nothing_stale(delegate)?;
    names.iter().try_for_each(|name| ensure(shard.is_recovering(name)?, format!("{name} has gone on")))
}

#[test]
fn beside_a_dead_peer_each_process_restarts_and_then_both() -> TestResult {
    on_both_disks(|mut shard| {
        shard.lose(&["s0c"])?;
        shard.write("s0a")?;
        for killed in [&[A][..], &[B], &[A, B], &[A]] {
            killed.iter().for_each(|&node| restart_process(&mut shard.0.world, node));
            shard.run(900)?;
            shard.read_the_write("s0a")?;
        }
        Ok(())
    })
}

#[test]
fn three_of_five_restart_beside_two_dead_peers() -> TestResult {
    let mut shard = Shard::new(5)?;
    shard.lose(&["s0d", "s0e"])?;
    shard.write("s0a")?;
    [A, B, C].into_iter().for_each(|node| restart_process(&mut shard.0.world, node));
    shard.run(900)?;
    shard.read_the_write("s0c")
}

#[test]
fn a_leader_is_killed_while_one_follower_is_wiped_and_the_other_lags() -> TestResult {
    on_both_disks(|mut shard| {
        shard.connect(&["ab"])?;
        shard.write("s0a")?;
        shard.restart("s0b", true)?;
        restart_process(&mut shard.0.world, A);
        shard.find_the_write()
    })
}

/// The frame may or may not have reached the disk, and the process may still be recovering from the last time.
#[test]
fn a_process_resumes_at_whatever_instant_it_is_killed() -> TestResult {
    on_both_disks(|mut shard| {
        shard.0.world.set_conditions(Conditions::exact(DELAY_US).with_disk_latency(DELAY_US));
        shard.lose(&["s0c"])?;
        for after_us in (0..40 * DELAY_US).step_by(170) {
            shard.0.ask("s0a", "add n0 1")?;
            shard.0.run(after_us)?;
            restart_process(&mut shard.0.world, B);
        }
        shard.run(2_000)?;
        shard.write("s0b").map(drop)
    })
}

/// The former process has the same epoch, so its peers accept what it has sent. As leader it sent blocks that it never saved.
#[test]
fn late_messages_of_the_former_process_do_no_harm() -> TestResult {
    for (killed, late_for) in [(A, B), (A, C), (B, A)] {
        for late_us in (0..60).map(|delays| delays * DELAY_US) {
            let mut shard = Shard::new(3)?;
            let world = &mut shard.0.world;
            world.stall(killed, Device::Log, 4 * DELAY_US);
            world.lengthen(killed, late_for, late_us);
            shard.connect(&[if late_for == C { "ac" } else { "ab" }])?;
            shard.0.ask("s0a", "add n0 1")?;
            shard.run(3)?;
            shard.0.world.lengthen(killed, late_for, 0);
            restart_process(&mut shard.0.world, killed);
            shard.run(900)?;
            shard.write("s0a")?;
            shard.find_the_write()?;
            shard.0.world.check_history()?;
        }
    }
    Ok(())
}

#[test]
fn a_reboot_erases_the_seal() -> TestResult {
    on_both_disks(|mut shard| {
        shard.lose(&["s0c"])?;
        shard.write("s0a")?;
        shard.restart("s0b", false)?;
        shard.confirm_without(&["s0c"], "s0b")?;
        // The recovery has earned a new one.
        restart_process(&mut shard.0.world, B);
        shard.run(900)?;
        shard.read_the_write("s0b")
    })
}

/// Only a has the write, and is down. The copy is the very disk that b's last process started on.
fn restore_b_beneath_its_seal(shard: &mut Shard) -> TestResult {
    // So c knows of no ack that the copy lacks.
    shard.connect(&["ab"])?;
    shard.0.world.kill(B, 0);
    let copy = shard.back_up("s0b")?;
    shard.0.world.start(B);
    shard.run(900)?;
    shard.write("s0a")?;
    shard.0.world.kill(A, 0);
    shard.0.world.restore_in_place(B, copy);
    shard.0.world.start(B);
    shard.connect(&["abc"])
}

#[test]
fn an_old_copy_does_not_fit_the_seal() -> TestResult {
    on_both_disks(|mut shard| {
        restore_b_beneath_its_seal(&mut shard)?;
        ensure_waits(&mut shard, &["s0b"], "s0c")?;
        // A process that resumes is no bad disk, so the tolerance is all b's.
        shard.0.world.start(A);
        shard.find_the_write()
    })
}

#[test]
fn a_process_that_has_not_recovered_leaves_no_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    restore_b_beneath_its_seal(&mut shard)?;
    shard.run(TEN_SECONDS)?;
    restart_process(&mut shard.0.world, B);
    ensure_waits(&mut shard, &["s0b"], "s0c")
}

/// A clone of a recovers on another machine, and commits a write with c alone. Then both die.
fn commit_with_a_clone(shard: &mut Shard, recover: impl Fn(&mut Shard) -> TestResult) -> TestResult {
    shard.0.world.pause(A, 100_000 * DELAY_US);
    let clone = shard.back_up("s0a")?;
    shard.0.world.duplicate(A, [0, 0]);
    shard.restart_from("s0a", clone)?;
    recover(shard)?;
    shard.connect(&["ac"])?;
    shard.run(1_000)?;
    shard.write("s0c")?;
    shard.lose(&["s0a", "s0c"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.connect(&["abc"])
}

fn find_the_clones_write(shard: &mut Shard) -> TestResult {
    shard.0.world.crash(node("s0z")?, 0);
    shard.0.world.reroute(0, [0, 0]);
    [A, C].into_iter().for_each(|node| shard.0.world.start(node));
    shard.find_the_write()
}

#[test]
fn a_clone_shuts_out_a_process_that_resumes() -> TestResult {
    let mut shard = Shard::new(3)?;
    commit_with_a_clone(&mut shard, |shard| shard.0.run_until("s0a", "has recovered"))?;
    for _ in 0..2 {
        shard.0.world.resume_spare(0);
        ensure_waits(&mut shard, &["s0z"], "s0b")?;
    }
    find_the_clones_write(&mut shard)
}

/// The statement was true, for the volume itself had moved. An exact copy then turns up on the first machine, and b knows of neither.
#[test]
fn a_volume_that_has_left_its_machine_voids_the_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ac"])?;
    commit_with_a_clone(&mut shard, |shard| shard.confirm_without(&["s0b"], "s0a"))?;
    shard.0.world.reattach_volume(node("s0z")?);
    shard.0.world.resume_spare(0);
    ensure_waits(&mut shard, &["s0z"], "s0b")?;
    find_the_clones_write(&mut shard)
}

#[test]
fn a_process_that_is_superseded_erases_its_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.0.world.duplicate(A, [0, 0]);
    shard.0.world.start(A);
    shard.0.run_until("s0a", "has recovered")?;
    shard.0.world.reroute(0, [50, 0]);
    shard.run(2_000)?;
    ensure(!shard.0.world.has_seal(node("s0z")?), "a seal of a process that has been superseded")
}

#[test]
fn a_server_that_retires_erases_its_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.0.world.start_learner(B);
    shard.run(1_000)?;
    shard.0.world.promote_learner(B, [0, 0]);
    shard.run(3_000)?;
    let seals = [node("s0z")?, B].map(|node| shard.0.world.has_seal(node));
    ensure(seals == [false, true], seals)
}

/// That excuses a recovery on the strength of a new epoch.
#[test]
fn an_unsafe_recovery_begins_without_the_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write("s0a")?;
    shard.lose(&["s0c"])?;
    shard.restart("s0b", true)?;
    restart_process(&mut shard.0.world, A);
    shard.run(1_000)?;
    shard.0.world.unsafe_recover(0, [C.replica].into_iter().collect());
    shard.run(1)?;
    ensure(!shard.0.world.has_seal(A), "a seal")?;
    shard.run(3_000)?;
    shard.read_the_write("s0b")?;
    ensure(shard.0.world.has_seal(A), "no seal once the shard serves")
}

/// A paused process would still know the epoch, so one that resumes must too.
#[test]
fn the_seal_waits_for_an_epoch_that_is_heard_late_in_the_recovery() -> TestResult {
    let mut staged = 0;
    for after in 0..60 {
        let mut shard = Shard::new(3)?;
        shard.kill("s0b")?;
        shard.write("s0a")?;
        shard.0.world.set_conditions(Conditions::exact(DELAY_US).with_disk_latency(5 * DELAY_US));
        let former = shard.0.world.saved_epoch(B, C);
        shard.0.world.start(B);
        shard.run(after)?;
        shard.restart("s0c", false)?;
        shard.run(2)?;
        if !shard.is_recovering("s0b")? {
            continue;
        }
        staged += 1;
        run_until_sealed(&mut shard, B)?;
        ensure(shard.0.world.saved_epoch(B, C) > former, format!("an unsaved epoch after {after} delays"))?;
    }
    ensure((10..60).contains(&staged), staged)
}

fn run_until_sealed(shard: &mut Shard, node: NodeId) -> TestResult {
    for _ in 0..4 * TEN_SECONDS {
        if shard.0.world.has_seal(node) {
            return Ok(());
        }
        shard.0.run(DELAY_US / 4)?;
    }
    Err("it never has a seal".into())
}

/// The shard goes back to a backup. An abandoned folder knows of no higher epoch of a, but of acks that a's disk lacks.
#[test]
fn a_disk_that_is_found_old_loses_its_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    let backup = [A, B, C].map(|node| shard.0.world.disk(node));
    (0..5).try_for_each(|_| shard.write("s0a").map(drop))?;
    shard.run(3_000)?;
    let abandoned = shard.back_up("s0b")?;
    ["s0a", "s0b", "s0c"]
        .into_iter()
        .zip(backup)
        .try_for_each(|(name, disk)| shard.restart_from(name, disk))?;
    // It has no block of the new history yet, so it cannot tell that the other has been abandoned.
    run_until_sealed(&mut shard, A)?;
    shard.kill("s0c")?;
    shard.restart_from("s0b", abandoned)?;
    // The same bytes, but the checker now allows for an old disk.
    shard.0.world.kill(A, 0);
    let own = shard.back_up("s0a")?;
    shard.0.world.restore_in_place(A, own);
    shard.0.world.start(A);
    ensure(shard.0.world.has_seal(A), "it has not resumed")?;
    shard.run(100)?;
    ensure(shard.status("s0a")?.disk_loss.is_some(), shard.status("s0a")?)?;
    ensure(!shard.0.world.has_seal(A), "a seal on a disk that has been found old")
}

/// The other server of a takes over, while the first and b are killed at every instant of that. Then the first is left with b.
#[test]
fn a_process_that_resumes_during_a_takeover_misses_no_write() -> TestResult {
    let take_overs: [fn(&mut World); 3] = [
        |world| world.promote_learner(A, [50, 0]),
        |world| world.replace(A, [50, 0]),
        |world| {
            let clone = world.disk(A);
            world.duplicate(A, [50, 0]);
            world.swap_disk(A, clone);
        },
    ];
    for (take_over, after) in take_overs.into_iter().flat_map(|it| (0..40).map(move |after| (it, after))) {
        let mut shard = Shard::new(3)?;
        shard.0.world.start_learner(A);
        shard.run(1_000)?;
        take_over(&mut shard.0.world);
        shard.0.world.start(A);
        shard.run(after)?;
        shard.0.world.resume_spare(0);
        restart_process(&mut shard.0.world, B);
        shard.run(20)?;
        shard.0.world.kill(node("s0z")?, 0);
        // A promotion that ends meanwhile changes the routes again.
        for _ in 0..2 {
            shard.0.world.reroute(0, [0, 0]);
            shard.run(2_000)?;
        }
        shard.connect(&["ac"])?;
        shard.run(1_000)?;
        shard.write("s0c")?;
        ["s0a", "s0c"].into_iter().try_for_each(|name| shard.kill(name))?;
        shard.0.world.reroute(0, [100, 100]);
        shard.connect(&["abc"])?;
        shard.0.world.resume_spare(0);
        restart_process(&mut shard.0.world, B);
        shard.run(2_000)?;
        shard.read_nothing_stale("s0b")?;
        find_the_clones_write(&mut shard)?;
    }
    Ok(())
}
