//! Disks that look intact, and hold less than their replica has acked: old copies, and volumes that were mounted late.

use skein_protocol::Waiting;
use skein_sim::Disk;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::seals::on_both_disks;
use crate::shard::Shard;

impl Shard {
    /// Starts a replica without its volume, and stops the clock when it has filled the empty folder. Returns the volume.
    fn unmount(&mut self, name: &str) -> TestResult<Disk> {
        let volume = self.back_up(name)?;
        self.restart(name, true)?;
        self.0.run_until(name, "has recovered")?;
        Ok(volume)
    }

    /// Starts `b` empty, and stops the clock when `c` has answered the first round. The second would record the fill.
    fn begin_to_fill_b(&mut self) -> TestResult {
        self.restart("s0b", true)?;
        self.0.run_until("s0b", "from s0c: promised")
    }

    /// The incarnation in the ids of this delegate, which is the fence of its recovery.
    fn incarnation(&mut self, delegate: &str) -> TestResult<u32> {
        let ticket = self.0.ask(delegate, "set y0 a")?;
        self.run(400)?;
        Ok(self.0.world.last_attempt(ticket).ok_or("never sent")?.incarnation)
    }

    fn mount(&mut self, name: &str, volume: Disk) -> TestResult {
        self.0.world.return_disk(node(name)?, volume);
        self.restart(name, false)
    }

    /// Commits the write on these replicas only.
    fn write_among(&mut self, holders: &str) -> TestResult {
        self.connect(&[holders])?;
        self.run(400)?;
        self.write("s0a").map(drop)
    }
}

/// `c` has seen `b` ack nothing that its volume lacks. No disk is a copy, so the statement is true.
fn mount_late(tolerance: u8, is_c_rebuilt: bool) -> TestResult {
    let mut shard = Shard::tolerating(3, tolerance)?;
    let volume = shard.unmount("s0b")?;
    if is_c_rebuilt {
        shard.unmount("s0c")?;
    }
    shard.write_among("ab")?;
    shard.connect(&["bc"])?;
    shard.mount("s0b", volume)?;
    shard.confirm()?;
    shard.read_nothing_stale("s0c")?;
    shard.find_the_write()?;
    ensure(!shard.is_recovering("s0b")?, "a volume that never catches up")
}

#[test]
fn a_volume_that_is_mounted_late_counts_as_lost() -> TestResult {
    mount_late(0, false).and_then(|()| mount_late(1, false))
}

#[test]
fn a_rebuilt_replica_inherits_what_its_peers_know_of_that() -> TestResult {
    mount_late(0, true)
}

/// Only `a` has saved the fence, so the volume may go on with `c`. It still counts when it next starts beside `a`.
#[test]
fn a_fill_that_only_one_peer_has_heard_of_loses_nothing() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    let volume = shard.back_up("s0b")?;
    shard.begin_to_fill_b()?;
    shard.kill("s0c")?;
    shard.run(100)?;
    shard.connect(&["bc"])?;
    shard.mount("s0b", volume)?;
    shard.restart("s0c", false)?;
    shard.run(4_000)?;
    shard.write("s0b")?;
    shard.connect(&["ab"])?;
    shard.restart("s0b", false)?;
    shard.run(2_000)?;
    ensure(shard.status("s0b")?.complete, "a volume that is given up")?;
    shard.read_the_write("s0a")?;
    shard.find_the_write()?;
    shard.read_the_write("s0b")
}

/// `b` starts empty, and only `a` saves that. Then the volume goes on with `c`.
#[test]
fn a_disk_that_has_recovered_since_a_fill_was_cut_short_still_counts() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    let volume = shard.back_up("s0b")?;
    shard.connect(&["ab", "bc"])?;
    shard.begin_to_fill_b()?;
    shard.kill("s0c")?;
    shard.run(100)?;
    shard.connect(&["bc"])?;
    shard.mount("s0b", volume)?;
    shard.restart("s0c", false)?;
    shard.run(4_000)?;
    shard.write("s0b")?;
    shard.find_the_write()?;

    // One disk is lost, which a shard must bear.
    shard.restart("s0b", false)?;
    shard.restart("s0c", true)?;
    shard.run(4_000)?;
    ensure(!shard.is_recovering("s0c")?, shard.status("s0c")?.waiting)?;
    shard.read_the_write("s0c")
}

/// `a` is away from the fill until the volume's process has long ended, so the two never meet.
#[test]
fn so_it_does_if_the_only_witness_of_the_fill_returns_later() -> TestResult {
    on_both_disks(|mut shard| {
        let volume = shard.back_up("s0b")?;
        shard.connect(&["ab", "bc"])?;
        shard.restart_from("s0b", Disk::default())?;
        shard.0.run_until("s0b", "from s0c: promised")?;
        shard.connect(&["ab"])?;
        shard.run(100)?;
        shard.kill("s0a")?;
        shard.connect(&["abc"])?;
        shard.mount("s0b", volume)?;
        shard.confirm_without(&["s0a"], "s0b")?;
        shard.write("s0b")?;

        shard.restart("s0b", false)?;
        shard.restart_from("s0c", Disk::default())?;
        shard.restart("s0a", false)?;
        shard.confirm_without(&["s0c"], "s0b")?;
        shard.read_the_write("s0c")
    })
}

/// `a` keeps the record of a fill that was cut short, whose fence is far ahead. The next fill begins with a clock that is far behind.
#[test]
fn a_disk_that_was_excused_from_one_fill_is_outdated_by_the_next() -> TestResult {
    let (mut shard, b) = (Shard::tolerating(3, 0)?, node("s0b")?);
    let volume = shard.back_up("s0b")?;
    shard.0.world.set_clock(b, 3_600_000_000);
    shard.connect(&["ab", "bc"])?;
    shard.begin_to_fill_b()?;
    shard.connect(&["ab"])?;
    shard.run(100)?;
    shard.connect(&["bc"])?;
    shard.mount("s0b", volume)?;
    shard.run(4_000)?;
    shard.connect(&["abc"])?;
    shard.restart("s0b", false)?;
    shard.run(2_000)?;
    // So `c` has the record too.
    shard.restart("s0c", false)?;
    shard.run(2_000)?;

    shard.0.world.set_clock(b, 0);
    let volume = shard.unmount("s0b")?;
    shard.write_among("ab")?;
    shard.connect(&["bc"])?;
    shard.mount("s0b", volume)?;
    shard.confirm()?;
    ensure(!shard.status("s0b")?.complete, "a volume that still counts")?;
    shard.read_nothing_stale("s0c")?;
    shard.find_the_write()
}

#[test]
fn a_disk_that_has_just_recovered_is_outdated_by_the_next_fill() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    for _ in 0..3 {
        shard.connect(&["ab"])?;
        shard.restart("s0b", false)?;
        shard.0.run_until("s0b", "has recovered")?;
        shard.run(100)?;
    }
    shard.connect(&["abc"])?;
    let volume = shard.unmount("s0b")?;
    shard.write_among("ab")?;
    shard.connect(&["bc"])?;
    shard.mount("s0b", volume)?;
    shard.confirm()?;
    ensure(!shard.status("s0b")?.complete, "a volume that still counts")?;
    shard.read_nothing_stale("s0c")?;
    shard.find_the_write()
}

/// Only `c` and `d` know the fence of the volume's last recovery. Each answers the fill's first round from an old disk, but `c` has
/// recovered before `d` is rolled back, so only one disk is old at a time.
#[test]
fn a_fill_outdates_it_also_if_its_first_answers_came_from_two_old_disks_in_turn() -> TestResult {
    let mut shard = Shard::tolerating(5, 1)?;
    // From here on the ballots are ahead of the wall clock, which would otherwise order the fences.
    shard.0.world.set_clock(node("s0a")?, 3_600_000_000);
    shard.restart("s0a", false)?;
    shard.run(2_000)?;
    let (old_c, old_d) = (shard.back_up("s0c")?, shard.back_up("s0d")?);
    shard.connect(&["bcd"])?;
    shard.restart("s0b", false)?;
    shard.0.world.confirm_not_restored(0);
    shard.0.run_until("s0b", "has recovered")?;
    shard.run(100)?;
    let (former, volume) = (shard.incarnation("s0b")?, shard.back_up("s0b")?);

    shard.connect(&["ab", "bc", "be"])?;
    shard.restart_from("s0c", old_c)?;
    shard.restart("s0b", true)?;
    shard.run(200)?;
    shard.connect(&["acde"])?;
    shard.0.run_until("s0c", "has recovered")?;
    shard.connect(&["bd"])?;
    shard.restart_from("s0d", old_d)?;
    shard.run(200)?;
    shard.connect(&["abcde"])?;
    shard.0.run_until("s0b", "has recovered")?;
    shard.connect(&["acde"])?;
    shard.run(200)?;

    shard.connect(&["bcd"])?;
    shard.run(2_000)?;
    let latest = shard.write("s0b")?;
    shard.connect(&["abe"])?;
    shard.mount("s0b", volume)?;
    shard.confirm()?;
    shard.read_nothing_stale("s0e")?;
    shard.find_the_write()?;
    ensure(latest > former, (former, latest))
}

/// `b` runs twice, on its volume and on an empty folder. `c` answers the fill's first round, and restarts before it has saved that
/// epoch. So the volume recovers with `c` and `d`. Then `d` answers from an empty disk, so no answer shows the volume's fence.
#[test]
fn a_fill_outdates_a_volume_that_has_recovered_during_its_first_round() -> TestResult {
    // A bare majority must be enough for the volume.
    let (mut shard, b) = (Shard::tolerating(5, 0)?, node("s0b")?);
    // From here on the ballots are ahead of the wall clock, which would otherwise order the fences.
    shard.0.world.set_clock(node("s0a")?, 3_600_000_000);
    shard.restart("s0a", false)?;
    shard.run(2_000)?;
    shard.connect(&[])?;
    shard.restart("s0b", false)?;
    shard.run(20)?;
    shard.0.world.pause(b, 100 * DELAY_US);
    shard.0.world.duplicate(b, [0, 0]);
    shard.connect(&["bc"])?;
    shard.0.world.start(b);
    shard.0.run_until("s0b", "from s0c: promised")?;
    shard.restart("s0c", false)?;

    shard.0.world.pause(b, 3_000 * DELAY_US);
    shard.connect(&[])?;
    shard.run(10)?;
    shard.0.world.reroute(0, [100, 100]);
    shard.connect(&["bcd"])?;
    shard.run(2_500)?;
    let (former, volume) = (shard.incarnation("s0z")?, shard.back_up("s0z")?);
    shard.kill("s0z")?;
    shard.0.world.reroute(0, [0, 0]);

    shard.restart("s0d", true)?;
    shard.connect(&["ab", "bd", "be"])?;
    shard.run(300)?;
    shard.connect(&["ab", "bd", "be", "acde"])?;
    shard.0.run_until("s0b", "has recovered")?;
    shard.connect(&["acde"])?;
    shard.run(200)?;

    shard.connect(&["bcd"])?;
    shard.run(2_000)?;
    let latest = shard.write("s0b")?;
    shard.connect(&["abe"])?;
    shard.mount("s0b", volume)?;
    shard.confirm()?;
    shard.read_nothing_stale("s0e")?;
    shard.find_the_write()?;
    ensure(latest > former, (former, latest))
}

/// The fill is cut short, so only the volume that has been given up has the write.
#[test]
fn an_unsafe_recovery_goes_on_from_the_log_of_a_volume_that_was_given_up() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write_among("ab")?;
    let volume = shard.back_up("s0b")?;
    shard.connect(&["ab", "bc"])?;
    shard.begin_to_fill_b()?;
    shard.run(2)?;
    shard.kill("s0a")?;
    shard.mount("s0b", volume)?;
    shard.confirm()?;
    ensure(!shard.status("s0b")?.complete, "a volume that still counts")?;
    shard.0.world.unsafe_recover(0, [0].into_iter().collect());
    shard.run(3_000)?;
    shard.read_the_write("s0c")?;
    shard.restart("s0b", false)?;
    shard.confirm()?;
    shard.read_the_write("s0b")
}

#[test]
fn a_restart_on_the_same_disk_outdates_nothing() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    shard.unmount("s0b")?;
    shard.write_among("abc")?;
    shard.kill("s0a")?;
    for name in ["s0b", "s0c", "s0b"] {
        shard.restart(name, false)?;
        shard.run(2_000)?;
        shard.read_the_write(name)?;
    }
    Ok(())
}

/// Of five, only `d` knows what is wrong with `b`'s disk, and only `c` hears both.
#[test]
fn a_disk_that_one_peer_knows_to_be_outdated_counts_for_no_other() -> TestResult {
    for is_copy in [false, true] {
        let mut shard = Shard::tolerating(5, 0)?;
        let disk = shard.back_up("s0b")?;
        if is_copy {
            // A leader notes every ack.
            shard.connect(&["bde"])?;
            shard.cut("be", "be")?;
            shard.run(2_000)?;
            shard.write("s0d")?;
        } else {
            shard.connect(&["abde"])?;
            shard.unmount("s0b")?;
        }
        shard.connect(&["bc", "cd"])?;
        shard.restart_from("s0b", disk)?;
        shard.restart("s0c", false)?;
        shard.run(3_000)?;
        ensure(shard.is_recovering("s0c")?, is_copy)?;
    }
    Ok(())
}

/// The disks that answer are exactly those of a shard that never made the write.
#[test]
fn an_old_disk_beside_an_empty_one_waits_although_all_answer() -> TestResult {
    let mut shard = Shard::new(3)?;
    let old = shard.back_up("s0a")?;
    shard.connect(&["ab"])?;
    shard.write("s0a")?;
    let volume = shard.back_up("s0b")?;
    shard.restart_from("s0a", old)?;
    shard.restart("s0b", true)?;
    shard.connect(&["abc"])?;
    shard.run(3_000)?;
    shard.read_nothing_stale("s0c")?;
    shard.mount("s0b", volume)?;
    shard.find_the_write()
}

#[test]
fn so_does_a_sound_one_until_it_is_confirmed() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write("s0a")?;
    shard.restart("s0a", false)?;
    shard.restart("s0b", true)?;
    shard.confirm_without(&["s0b"], "s0a")?;
    shard.read_the_write("s0b")
}

/// `c` has seen `a` ack one write, but only `b` has the next.
#[test]
fn no_confirmation_lets_a_disk_that_is_known_to_be_old_serve_beside_an_empty_one() -> TestResult {
    for tolerance in [0, 1] {
        let mut shard = Shard::tolerating(3, tolerance)?;
        let old = shard.back_up("s0a")?;
        shard.0.ask("s0a", "set y0 a")?;
        shard.run(400)?;
        shard.write_among("ab")?;
        let volume = shard.back_up("s0b")?;
        shard.restart_from("s0a", old)?;
        shard.restart("s0b", true)?;
        shard.connect(&["abc"])?;
        shard.confirm()?;
        let waiting = [shard.status("s0a")?.waiting, shard.status("s0b")?.waiting];
        let expected = Some(Waiting::Operator(vec![node("s0a")?, node("s0b")?]));
        ensure(waiting.iter().all(|it| *it == expected), waiting)?;
        shard.mount("s0b", volume)?;
        shard.confirm()?;
        shard.find_the_write()?;
    }
    Ok(())
}

/// From the instant at which it says so, the shard can afford to lose the only other disk that has the write.
#[test]
fn an_old_disk_has_recovered_only_once_it_has_saved_what_it_copied() -> TestResult {
    let mut shard = Shard::new(3)?;
    let old = shard.back_up("s0b")?;
    shard.write_among("ab")?;
    shard.restart_from("s0b", old)?;
    shard.0.world.slow_down(node("s0b")?, 100 * DELAY_US);
    shard.connect(&["ab", "bc"])?;
    shard.0.run_until("s0b", "has recovered")?;
    let saved = shard.back_up("s0b")?;
    shard.mount("s0b", saved)?;
    shard.restart("s0a", true)?;
    shard.connect(&["abc"])?;
    shard.confirm()?;
    shard.find_the_write()
}

/// This is a limit of the promises. `b` and `c` cannot tell the revert from a pause in which nothing was written, and after that
/// they must serve.
#[test]
fn a_machine_that_is_reverted_with_its_memory_looks_paused_and_loses_a_write() -> TestResult {
    let seen_by_survivors = |is_reverted: bool| -> TestResult<_> {
        let (mut shard, b) = (Shard::new(3)?, node("s0b")?);
        shard.connect(&["ab"])?;
        let image = shard.0.world.machine_image(b).ok_or("it is busy")?;
        if is_reverted {
            shard.write("s0a")?;
            shard.0.world.revert(b, image);
        } else {
            shard.connect(&[])?;
            shard.0.world.pause(b, 400 * DELAY_US);
            shard.run(400)?;
        }
        shard.kill("s0a")?;
        shard.connect(&["bc"])?;
        shard.run(2_000)?;
        let read = shard.0.ask("s0c", "get x0")?;
        shard.run(400)?;
        shard.0.committed_after_us(read)?;
        let logs = [shard.status("s0b")?, shard.status("s0c")?].map(|it| (it.log_ballot, it.log_index));
        Ok((shard.0.world.reply(read).cloned(), logs))
    };
    let (paused, reverted) = (seen_by_survivors(false)?, seen_by_survivors(true)?);
    ensure(paused == reverted, (paused, reverted))
}

/// `a` starts empty with a clock that is ahead, and only `b` saves that. Its volume goes on with `c`, and then the power fails.
fn overlook_a_fill(restarts: usize) -> TestResult<TestCluster> {
    let (mut cluster, a, b, c) = (TestCluster::new(settings(1))?, node("s0a")?, node("s0b")?, node("s0c")?);
    // Each start draws other numbers for the later ones.
    for _ in 0..restarts {
        cluster.world.crash(c, 0);
        cluster.world.start(c);
        cluster.run(500_000)?;
    }
    let volume = cluster.world.swap_disk(a, Default::default());
    cluster.world.set_clock(a, 600_000_000);
    cluster.world.start(a);
    cluster.run_until("s0a", "has saved")?;
    cluster.world.crash(c, 0);
    cluster.run(5_000)?;
    cluster.world.crash(b, 0);
    cluster.world.return_disk(a, volume);
    cluster.world.set_clock(a, 0);
    [a, c].into_iter().for_each(|node| cluster.world.start(node));
    cluster.run(500_000)?;
    cluster.world.confirm_not_restored(0);
    cluster.run(3_000_000)?;
    cluster.call("s0a", "set x0 a")?;
    [a, c].into_iter().for_each(|node| cluster.world.crash(node, 0));
    cluster.lines.clear();
    Ok(cluster)
}

/// Starts all, and returns whether one gives up its disk.
fn is_voided_at_start(cluster: &mut TestCluster) -> TestResult<bool> {
    cluster.world.nodes().for_each(|node| cluster.world.start(node));
    cluster.run(3_000_000)?;
    Ok(cluster.lines.iter().any(|line| line.text.contains("has filled another disk")))
}

/// An open bug: `journal/bugs/overlooked-fill-voids-a-sound-disk.md`.
#[test]
#[should_panic(expected = "a sound disk counts as lost")]
fn a_fill_that_only_an_overlooked_peer_has_heard_of_voids_no_disk() {
    let is_voided = |restarts| is_voided_at_start(&mut overlook_a_fill(restarts)?);
    assert!(!(0..8).any(|restarts| is_voided(restarts).unwrap()), "a sound disk counts as lost");
}

/// The manual's ways out: a confirmation, or an unsafe recovery if the write's other copy is lost too.
#[test]
fn an_operator_ends_the_wait_for_such_a_disk_and_loses_nothing() -> TestResult {
    for is_c_lost in [false, true] {
        let mut voided = 0;
        for restarts in 0..8 {
            let mut cluster = overlook_a_fill(restarts)?;
            if is_c_lost {
                cluster.world.truncate_log(node("s0c")?, 0);
            }
            voided += usize::from(is_voided_at_start(&mut cluster)?);
            match is_c_lost {
                true => cluster.world.unsafe_recover(0, Default::default()),
                false => cluster.world.confirm_not_restored(0),
            }
            cluster.run(3_000_000)?;
            let found = cluster.call("s0b", "get x0")?;
            ensure(found == [skein_data::Output::String("a".into())], (is_c_lost, restarts, found))?;
            ensure(
                cluster.world.status(node("s0a")?).is_some_and(|it| it.complete),
                "a disk that stays lost",
            )?;
        }
        ensure(voided > 0, "that no disk is given up")?;
    }
    Ok(())
}
