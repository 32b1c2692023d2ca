//! A replica counts in every recovery, however long it has been away. The first tests show what that costs. The others are the
//! sequences in which a shard loses a write if a process may start without its knowledge.

use skein_sim::Disk;
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestResult, ensure, node};
use crate::shard::{Shard, TEN_SECONDS};

#[test]
fn a_restart_beside_a_long_dead_peer_waits_for_a_confirmation() -> TestResult {
    for (dead, restarted) in [("s0a", &["s0b"][..]), ("s0c", &["s0a"]), ("s0c", &["s0a", "s0b"])] {
        let mut shard = Shard::new(3)?;
        shard.lose(&[dead])?;
        shard.write("s0b")?;
        restarted.iter().try_for_each(|name| shard.restart(name, false))?;
        shard.confirm_without(&[dead], restarted[0])?;
        shard.read_the_write("s0b")?;
        shard.restart(dead, false)?;
        shard.0.run_until(dead, "has recovered")?;
        shard.read_the_write(dead)?;
    }
    Ok(())
}

#[test]
fn an_old_or_empty_disk_beside_a_long_dead_peer_waits_for_that() -> TestResult {
    for is_empty in [false, true] {
        let mut shard = Shard::new(3)?;
        let disk = if is_empty { Disk::default() } else { shard.back_up("s0b")? };
        shard.lose(&["s0c"])?;
        shard.write("s0a")?;
        shard.restart_from("s0b", disk)?;
        shard.run(TEN_SECONDS)?;
        ensure(shard.is_recovering("s0b")?, "a recovery from one peer")?;
        shard.restart("s0c", false)?;
        shard.confirm()?;
        shard.find_the_write()?;
    }
    Ok(())
}

#[test]
fn five_need_a_confirmation_after_a_power_cut_with_one_or_two_missing() -> TestResult {
    for (dead, alive) in
        [(&["s0a"][..], &["s0b", "s0c", "s0d", "s0e"][..]), (&["s0a", "s0b"], &["s0c", "s0d", "s0e"])]
    {
        let mut shard = Shard::new(5)?;
        shard.lose(dead)?;
        shard.write("s0c")?;
        alive.iter().try_for_each(|name| shard.restart(name, false))?;
        shard.confirm_without(dead, "s0e")?;
        shard.read_the_write("s0e")?;
    }
    Ok(())
}

#[test]
fn a_replica_that_is_back_stands_in_for_the_next_that_fails() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.lose(&["s0c"])?;
    shard.write("s0a")?;
    shard.restart("s0c", false)?;
    shard.run(100)?;
    shard.kill("s0a")?;
    shard.run(400)?;
    shard.read_the_write("s0c")
}

/// `c` has long been cut off, and is back just as `a` is cut off. `b` and `c` commit the write.
fn c_stands_in_for_a() -> TestResult<Shard> {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    shard.run(TEN_SECONDS)?;
    shard.connect(&["bc"])?;
    shard.run(1_000)?;
    shard.write("s0c")?;
    Ok(shard)
}

#[test]
fn one_that_was_long_cut_off_does_so_at_once() -> TestResult {
    c_stands_in_for_a()?.read_the_write("s0b")
}

#[test]
fn and_the_shard_can_then_lose_a_disk() -> TestResult {
    let mut shard = c_stands_in_for_a()?;
    shard.connect(&["ab"])?;
    shard.restart("s0b", true)?;
    shard.run(3_000)?;
    shard.read_nothing_stale("s0a")?;
    shard.find_the_write()
}

#[test]
fn a_replica_that_is_back_beside_a_hung_disk_serves_after_a_confirmation() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.lose(&["s0c"])?;
    shard.write("s0a")?;
    shard.0.world.stall(node("s0b")?, Device::Log, 100_000 * DELAY_US);
    shard.run(2_000)?;
    shard.restart("s0c", false)?;
    shard.confirm_without(&["s0b"], "s0c")?;
    shard.read_the_write("s0c")
}

/// How a second process comes to run as `a`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Second {
    Successor,
    Empty,
    Clone,
}

/// `c` has long been away. `a` leads and is paused, and a second process takes its place, with an answer from `c` only if it needs
/// one or `c_is_back`. It commits the write with `b`, and dies. Then the first wakes. Returns `b`'s disk from before all that.
fn commit_behind_a(shard: &mut Shard, second: Second, c_is_back: bool) -> TestResult<Disk> {
    let a = node("s0a")?;
    shard.connect(&["ab"])?;
    shard.run(TEN_SECONDS)?;
    let (copy, old) = (shard.back_up("s0a")?, shard.back_up("s0b")?);
    shard.0.world.pause(a, 4_000 * DELAY_US);
    match second {
        Second::Successor => shard.0.world.replace(a, [0, 0]),
        Second::Empty | Second::Clone => shard.0.world.duplicate(a, [0, 0]),
    }
    shard.restart_from("s0a", if second == Second::Clone { copy } else { Disk::default() })?;
    shard.run(2_000)?;
    if c_is_back || shard.is_recovering("s0a")? {
        shard.connect(&["abc"])?;
    }
    shard.run(500)?;
    shard.connect(&["ab"])?;
    shard.run(600)?;
    shard.write("s0b")?;
    shard.kill("s0a")?;
    shard.connect(&[])?;
    shard.0.world.reroute(0, [100, 100]);
    Ok(old)
}

/// The first process must not have served, and the write must be there once the second is back.
fn bring_back_the_second(shard: &mut Shard, delegate: &str) -> TestResult {
    shard.run(3_000)?;
    shard.read_nothing_stale(delegate)?;
    shard.0.world.reroute(0, [0, 0]);
    shard.0.world.start(node("s0a")?);
    shard.connect(&["abc"])?;
    shard.0.world.confirm_truthfully(0);
    shard.find_the_write()
}

fn b_forgets(second: Second, c_is_back: bool, is_wiped: bool) -> TestResult {
    let mut shard = Shard::new(3)?;
    let old = commit_behind_a(&mut shard, second, c_is_back)?;
    shard.restart_from("s0b", if is_wiped { Disk::default() } else { old })?;
    shard.connect(&["ab"])?;
    bring_back_the_second(&mut shard, "s0b").map_err(|error| format!("{second:?}: {error}").into())
}

#[test]
fn a_clone_is_not_forgotten_with_one_old_disk() -> TestResult {
    b_forgets(Second::Clone, false, false)
}

#[test]
fn a_second_process_is_not_forgotten_with_one_lost_disk() -> TestResult {
    [Second::Successor, Second::Empty, Second::Clone]
        .into_iter()
        .try_for_each(|it| b_forgets(it, false, true))
}

#[test]
fn a_successor_that_both_peers_have_answered_is_not_forgotten_with_one_old_disk() -> TestResult {
    b_forgets(Second::Successor, true, false)
}

#[test]
fn a_replaced_leader_answers_no_read_with_the_replica_that_was_away() -> TestResult {
    let mut shard = Shard::new(3)?;
    commit_behind_a(&mut shard, Second::Successor, false)?;
    shard.connect(&["ac"])?;
    shard.run(490)?;
    let read = shard.0.ask("s0z", "get x0")?;
    shard.run(1_000)?;
    ensure(shard.0.committed_after_us(read).is_err(), shard.0.world.reply(read))?;
    bring_back_the_second(&mut shard, "s0c")
}

#[test]
fn a_replaced_server_and_the_replica_that_was_away_make_no_confirmed_majority() -> TestResult {
    let mut shard = Shard::new(3)?;
    commit_behind_a(&mut shard, Second::Successor, false)?;
    shard.0.world.reroute(0, [0, 0]);
    shard.0.world.swap_with_spare(node("s0a")?);
    shard.kill("s0b")?;
    shard.connect(&["ac"])?;
    ["s0a", "s0c"].into_iter().try_for_each(|name| shard.restart(name, false))?;
    shard.confirm()?;
    shard.read_nothing_stale("s0c")?;
    shard.kill("s0a")?;
    shard.0.world.swap_with_spare(node("s0a")?);
    shard.restart("s0b", false)?;
    bring_back_the_second(&mut shard, "s0c")
}

/// `b` cannot save that `a` has a successor. If that went on anyway, `b` would forget it in a crash, and recover from the predecessor.
#[test]
fn a_successor_waits_for_a_peer_that_cannot_save() -> TestResult {
    for tolerance in [0, 1] {
        let mut shard = Shard::tolerating(3, tolerance)?;
        shard.0.world.stall(node("s0b")?, Device::Log, 8_000 * DELAY_US);
        shard.write("s0a")?;
        shard.0.world.pause(node("s0a")?, 100_000 * DELAY_US);
        shard.0.world.replace(node("s0a")?, [0, 0]);
        shard.0.world.start(node("s0a")?);
        shard.run(7_000)?;
        ensure(shard.is_recovering("s0a")?, "a recovery that one disk knows of")?;
        shard.find_the_write()?;
        ensure(!shard.is_recovering("s0a")?, "a wait that outlasts its cause")?;
    }
    Ok(())
}
