//! A node is started a second time while its first process is out of reach, and that one comes back.

use skein_protocol::Waiting;
use skein_sim::Disk;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;
use crate::unchecked::nodes;

/// Starts a second s0a with an empty disk while the first, which leads, is paused. Then it commits a write with only `holders`.
fn commit_with_a_twin(shard: &mut Shard, holders: &str) -> TestResult {
    shard.0.world.pause(node("s0a")?, 2_000 * DELAY_US);
    shard.0.world.duplicate(node("s0a")?, [0, 0]);
    shard.0.world.start(node("s0a")?);
    shard.0.run_until("s0a", "has recovered")?;
    shard.connect(&[holders])?;
    shard.run(400)?;
    shard.write("s0c").map(drop)
}

/// The first process wakes, and makes up a majority with peers that have missed the write.
fn the_first_process_returns(replicas: u8, holders: &str, others: &str) -> TestResult {
    let mut shard = Shard::new(replicas)?;
    // Of five, e never hears the second process.
    shard.connect(&["abcd"])?;
    commit_with_a_twin(&mut shard, holders)?;
    shard.0.world.crash(node("s0a")?, 0);
    shard.0.world.reroute(0, [100, 100]);
    shard.connect(&[others])?;
    shard.run(4_000)?;
    let ticket = shard.0.ask("s0b", "get x0")?;
    shard.run(1_000)?;
    ensure(shard.0.committed_after_us(ticket).is_err(), shard.0.world.reply(ticket))?;
    shard.0.world.reroute(0, [0, 0]);
    shard.0.world.start(node("s0a")?);
    shard.find_the_write()
}

/// The write's other holder loses its disk, and is answered by the first process. Only b's disk tells of the second process.
fn be_answered_by_the_first_process(tolerance: u8) -> TestResult {
    let mut shard = Shard::tolerating(3, tolerance)?;
    commit_with_a_twin(&mut shard, "ac")?;
    shard.0.world.crash(node("s0a")?, 0);
    shard.connect(&[])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.run(2_000)?;
    shard.connect(&["ac"])?;
    shard.restart("s0b", false)?;
    shard.restart("s0c", true)?;
    shard.0.run_until("s0c", "from s0a: promised")?;
    shard.connect(&["ac", "bc"])?;
    // At a tolerance of 1 it may wait for b's sake alone.
    shard.confirm()?;
    ensure(shard.is_recovering("s0c")?, "a recovery without the write")?;
    shard.0.world.reroute(0, [0, 0]);
    shard.0.world.start(node("s0a")?);
    shard.connect(&["abc"])?;
    if tolerance > 0 {
        shard.confirm_without(&["s0c"], "s0b")?;
    }
    shard.find_the_write()
}

#[test]
fn a_former_process_cannot_complete_a_recovery() -> TestResult {
    [1, 0].into_iter().try_for_each(be_answered_by_the_first_process)
}

#[test]
fn a_former_process_makes_no_majority_of_three() -> TestResult {
    the_first_process_returns(3, "ac", "ab")
}

#[test]
fn a_former_process_makes_no_majority_of_five() -> TestResult {
    the_first_process_returns(5, "acd", "abe")
}

#[test]
fn an_empty_disk_and_a_clock_that_is_behind_do_not_stop_a_restart() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.0.world.set_clock(node("s0b")?, 3_600_000_000);
    for _ in 0..2 {
        shard.restart("s0b", true)?;
        shard.0.run_until("s0b", "has recovered")?;
        shard.0.world.set_clock(node("s0b")?, 0);
    }
    shard.write("s0b")?;
    ensure(shard.0.lines.iter().all(|line| line.text != "is superseded"), "a process that had to stop")
}

/// They know nothing of generations, and would take its ack and the leader's for a majority.
#[test]
fn a_replaced_server_acks_nothing_to_other_shards() -> TestResult {
    let (mut cluster, replaced) = (TestCluster::new(settings(2))?, node("s0c")?);
    cluster.world.replace(replaced, [0, 0]);
    cluster.world.start(replaced);
    // The leader has heard of the successor, but no fence, so the old server has missed no block.
    cluster.run_until("s0a", "from s0c: how do you stand")?;
    cluster.world.crash(replaced, 0);
    cluster.world.reroute(0, [100, 100]);
    cluster.world.crash(node("s0b")?, 0);
    let write = cluster.ask("s1a", "set x0 a, set x1 a")?;
    cluster.run(400 * DELAY_US)?;
    ensure(cluster.committed_after_us(write).is_err(), cluster.world.reply(write))
}

/// The links last for the round trip that a statement needs, and not for a recovery. The command then repeats it.
fn confirm_and_cut(shard: &mut Shard) -> TestResult {
    shard.0.world.confirm_not_restored(0);
    shard.run(3)?;
    shard.connect(&[])?;
    shard.0.world.confirm_not_restored(0);
    Ok(())
}

/// `a` restarts, and is truly confirmed, but cannot recover. Later a clone of its disk commits a write with `c`. Then the first
/// process reaches only `b`. At first it is heard by `b` or by nobody. If `b` restarts, it has not saved that epoch.
fn clone_a_confirmed_disk(clock_ahead_us: i64, is_heard: bool, b_restarts: bool) -> TestResult {
    let (mut shard, a) = (Shard::new(3)?, node("s0a")?);
    shard.connect(&[if is_heard { "ab" } else { "bc" }])?;
    let copy = shard.back_up("s0a")?;
    shard.0.world.set_clock(a, clock_ahead_us);
    shard.restart("s0a", false)?;
    // Its peer saves the epoch when it next probes its disk.
    shard.run(if b_restarts { 10 } else { 1_200 })?;
    confirm_and_cut(&mut shard)?;
    if b_restarts {
        shard.restart("s0b", false)?;
    }
    shard.run(6_000)?;
    let_a_clone_write(&mut shard, copy)
}

/// A clone of `a` commits a write with `c`. Then the first process reaches only `b`.
fn let_a_clone_write(shard: &mut Shard, copy: Disk) -> TestResult {
    let a = node("s0a")?;
    shard.0.world.duplicate(a, [0, 0]);
    shard.0.world.pause(node("s0z")?, 3_000 * DELAY_US);
    shard.run(10)?;
    shard.0.world.set_clock(a, 0);
    shard.restart_from("s0a", copy)?;
    shard.connect(&["abc"])?;
    shard.0.run_until("s0a", "has recovered")?;
    for peer in ["s0b", "s0c"] {
        if shard.is_recovering(peer)? {
            shard.0.run_until(peer, "has recovered")?;
        }
    }
    shard.connect(&["ac"])?;
    shard.run(1_000)?;
    shard.write("s0c")?;

    shard.kill("s0a")?;
    shard.connect(&["ab"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.run(8_000)?;
    shard.read_nothing_stale("s0b")?;
    shard.find_the_write()
}

#[test]
fn a_confirmation_does_not_cover_a_clone_that_runs_later() -> TestResult {
    clone_a_confirmed_disk(0, false, false).and_then(|()| clone_a_confirmed_disk(0, true, false))
}

#[test]
fn nor_one_whose_epoch_is_lower() -> TestResult {
    clone_a_confirmed_disk(3_600_000_000, false, false)
}

#[test]
fn nor_one_that_recovers_from_a_peer_which_has_forgotten_the_confirmed_process() -> TestResult {
    clone_a_confirmed_disk(3_600_000_000, true, true)
}

/// As above, but `c` is the one that has heard the first process. Its own clock was ahead too, so `b` knows no later epoch of it.
#[test]
fn nor_one_that_recovers_from_a_peer_whose_restart_goes_unnoticed() -> TestResult {
    let (mut shard, a, c) = (Shard::new(3)?, node("s0a")?, node("s0c")?);
    shard.connect(&["ac"])?;
    let copy = shard.back_up("s0a")?;
    for (name, node) in [("s0a", a), ("s0c", c)] {
        shard.0.world.set_clock(node, 3_600_000_000);
        shard.restart(name, false)?;
    }
    shard.run(200)?;
    confirm_and_cut(&mut shard)?;
    shard.0.world.set_clock(c, 0);
    shard.restart("s0c", false)?;
    shard.run(6_000)?;
    let_a_clone_write(&mut shard, copy)
}

/// To the first process, all this happens within seconds of the statement, as if its machine had been frozen with its clocks.
#[test]
fn nor_one_that_runs_while_no_time_passes_for_the_first_process() -> TestResult {
    let (mut shard, a) = (Shard::new(3)?, node("s0a")?);
    shard.connect(&["bc"])?;
    let copy = shard.back_up("s0a")?;
    shard.0.world.set_clock(a, 3_600_000_000);
    shard.restart("s0a", false)?;
    shard.run(10)?;
    shard.0.world.confirm_not_restored(0);
    shard.run(10)?;
    let_a_clone_write(&mut shard, copy)
}

/// `b` saves the epoch in an empty folder or on an old copy, and then gets its volume back, which lacks no commit.
fn be_heard_on_another_disk(is_empty: bool) -> TestResult {
    let (mut shard, a, b) = (Shard::new(3)?, node("s0a")?, node("s0b")?);
    shard.connect(&["ab"])?;
    let (copy, volume) = (shard.back_up("s0a")?, shard.back_up("s0b")?);
    shard.restart_from("s0b", if is_empty { Disk::default() } else { volume.clone() })?;
    shard.0.world.set_clock(a, 3_600_000_000);
    shard.restart("s0a", false)?;
    shard.run(1_200)?;
    // The statement is about the nodes that run.
    if !is_empty {
        shard.kill("s0b")?;
    }
    shard.confirm()?;
    shard.connect(&[])?;
    shard.0.world.return_disk(b, volume);
    shard.restart("s0b", false)?;
    shard.run(6_000)?;
    let_a_clone_write(&mut shard, copy)
}

#[test]
fn nor_one_that_recovers_from_a_volume_which_was_mounted_late() -> TestResult {
    be_heard_on_another_disk(true)
}

#[test]
fn nor_one_that_recovers_from_a_disk_whose_copy_had_saved_the_epoch() -> TestResult {
    be_heard_on_another_disk(false)
}

/// Of five, `b` saves the epoch, and forgets it with its disk before `c` saves it. So no majority ever has it.
#[test]
fn nor_one_that_recovers_from_a_peer_which_was_rebuilt_before_the_statement() -> TestResult {
    let (mut shard, a) = (Shard::new(5)?, node("s0a")?);
    shard.connect(&["ab", "cde"])?;
    let copy = shard.back_up("s0a")?;
    shard.0.world.set_clock(a, 3_600_000_000);
    shard.restart("s0a", false)?;
    shard.run(1_200)?;
    shard.connect(&["bcde"])?;
    shard.restart("s0b", true)?;
    shard.0.run_until("s0b", "has recovered")?;
    shard.connect(&["ac", "bde"])?;
    shard.run(1_200)?;
    shard.confirm()?;
    shard.run(6_000)?;

    shard.0.world.duplicate(a, [0, 0]);
    shard.0.world.pause(node("s0z")?, 3_000 * DELAY_US);
    shard.connect(&["abde"])?;
    shard.run(10)?;
    shard.0.world.set_clock(a, 0);
    shard.restart_from("s0a", copy)?;
    shard.0.run_until("s0a", "has recovered")?;
    shard.connect(&["ade"])?;
    shard.run(1_000)?;
    shard.write("s0d")?;

    shard.kill("s0a")?;
    shard.connect(&["abc"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.run(8_000)?;
    shard.read_nothing_stale("s0b")?;
    shard.find_the_write()
}

/// A full disk is not probed, so nothing else would save the epoch.
#[test]
fn a_node_is_confirmed_beside_a_peer_whose_disk_is_full() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.0.world.fill_disk(node("s0b")?, 100_000 * DELAY_US);
    shard.lose(&["s0c"])?;
    shard.restart("s0a", false)?;
    shard.run(3_000)?;
    shard.confirm()?;
    ensure(!shard.is_recovering("s0a")?, "a statement that is never taken")
}

/// For a while, all that shard 0 sends to s1b goes to that node's first process. Returns whether a write at the second is answered.
fn is_answered_beside_a_twin(has_new_origin: bool, delays: u64) -> TestResult<bool> {
    let (mut cluster, twice) = (TestCluster::new(settings(2))?, node("s1b")?);
    cluster.world.duplicate(twice, [0, 0]);
    cluster.world.start(twice);
    cluster.run_until("s1b", "has recovered")?;
    if has_new_origin {
        nodes(1, "abc").into_iter().for_each(|node| cluster.world.crash(node, 0));
        cluster.world.unsafe_recover(1, Default::default());
        nodes(1, "abc").into_iter().for_each(|node| cluster.world.start(node));
    }
    cluster.run(3_000 * DELAY_US)?;
    let first = cluster.ask("s1b", "set x0 1")?;
    cluster.run(20 * DELAY_US)?;
    cluster.committed_after_us(first)?;

    let second = cluster.ask("s1b", "set x0 2")?;
    cluster.world.reroute(1, [0, 100]);
    cluster.run(delays * DELAY_US)?;
    cluster.world.reroute(1, [0, 0]);
    cluster.world.crash(node("s1z")?, 0);
    cluster.run(60_000 * DELAY_US)?;
    Ok(cluster.world.reply(second).is_some())
}

#[test]
fn a_write_is_answered_although_a_twin_got_its_outcome() -> TestResult {
    ensure(is_answered_beside_a_twin(false, 5_000)?, "no answer")
}

#[test]
fn a_write_is_answered_although_a_twin_from_before_an_unsafe_recovery_got_its_outcome() -> TestResult {
    [5_000, 20_000]
        .into_iter()
        .try_for_each(|delays| ensure(is_answered_beside_a_twin(true, delays)?, delays))
}

/// `c` is cut off while it copies `b`'s log after an unsafe recovery without `a`. Later `a` and a second `c` commit a write.
fn start_a_twin_during_an_unsafe_recovery(is_clone: bool) -> TestResult {
    let (mut shard, c) = (Shard::new(3)?, node("s0c")?);
    shard.connect(&["ab"])?;
    shard.0.ask("s0a", "set y0 a")?;
    shard.run(400)?;
    shard.kill("s0a")?;
    shard.restart("s0b", false)?;
    shard.restart("s0c", false)?;
    shard.connect(&["bc"])?;
    shard.run(100)?;
    shard.0.world.unsafe_recover(0, [0].into_iter().collect());
    shard.0.run_until("s0b", "has recovered")?;
    shard.connect(&["ab", "ac"])?;
    shard.restart("s0a", true)?;
    shard.0.world.confirm_not_restored(0);
    shard.0.run_until("s0a", "has recovered")?;
    shard.connect(&["ab"])?;
    shard.run(8_000)?;
    ensure(shard.is_recovering("s0c")?, "a first process that has recovered")?;

    let disk = if is_clone { shard.back_up("s0c")? } else { Disk::default() };
    shard.0.world.duplicate(c, [0, 0]);
    shard.0.world.pause(node("s0z")?, 3_000 * DELAY_US);
    shard.restart_from("s0c", disk)?;
    shard.connect(&["abc"])?;
    shard.0.run_until("s0c", "has recovered")?;
    shard.connect(&["ac"])?;
    shard.run(1_000)?;
    shard.write("s0a")?;

    shard.kill("s0c")?;
    shard.connect(&["bc"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.run(8_000)?;
    shard.read_nothing_stale("s0b")?;
    shard.connect(&["abc"])?;
    shard.run(3_000)?;
    shard.read_the_write("s0b")
}

#[test]
fn an_unsafe_recovery_does_not_cover_a_twin_that_runs_later() -> TestResult {
    [false, true].into_iter().try_for_each(start_a_twin_during_an_unsafe_recovery)
}

/// Nobody is left out. A clone of `c` commits a write with `b`, which then loses its disk, and has only begun to fill another.
fn write_to_no_disk_that_answers(is_copying: bool) -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    shard.restart("s0c", false)?;
    shard.run(100)?;
    shard.0.world.unsafe_recover(0, Default::default());
    shard.run(100)?;

    let copy = shard.back_up("s0c")?;
    shard.0.world.duplicate(node("s0c")?, [0, 0]);
    shard.0.world.pause(node("s0z")?, 3_000 * DELAY_US);
    shard.restart_from("s0c", copy)?;
    shard.connect(&["abc"])?;
    shard.0.run_until("s0c", "has recovered")?;
    shard.connect(&["bc"])?;
    shard.run(1_000)?;
    shard.write("s0b")?;

    // The first process must wake before `b` gives up the copy.
    shard.run(if is_copying { 1_500 } else { 0 })?;
    shard.connect(&["ab", "bc"])?;
    shard.restart("s0b", true)?;
    shard.run(if is_copying { 6 } else { 3 })?;
    let waiting = shard.status("s0b")?.waiting;
    ensure((waiting == Some(Waiting::Log(node("s0c")?))) == is_copying, waiting)?;
    shard.kill("s0c")?;
    shard.connect(&["abc"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.run(8_000)?;
    shard.read_nothing_stale("s0a")
}

/// The clone dies after the first round of that fill, or after the last.
#[test]
fn nor_a_clone_whose_write_is_on_no_disk_that_answers() -> TestResult {
    [false, true].into_iter().try_for_each(write_to_no_disk_that_answers)
}

/// No peer has heard `c`, whose clock is ahead, when an unsafe recovery begins. A second `c` commits a write with `a`, whose disk is then rolled back.
#[test]
fn nor_a_twin_whose_epoch_is_lower() -> TestResult {
    let mut shard = Shard::new(3)?;
    begin_an_unsafe_recovery_apart(&mut shard, false)?;
    let_an_empty_twin_write(&mut shard)
}

fn begin_an_unsafe_recovery_apart(shard: &mut Shard, is_c_empty: bool) -> TestResult {
    shard.connect(&["ab"])?;
    shard.0.world.set_clock(node("s0c")?, 3_600_000_000);
    ["s0a", "s0b"].into_iter().try_for_each(|name| shard.restart(name, false))?;
    shard.restart("s0c", is_c_empty)?;
    shard.run(100)?;
    shard.0.world.unsafe_recover(0, Default::default());
    Ok(())
}

fn let_an_empty_twin_write(shard: &mut Shard) -> TestResult {
    let c = node("s0c")?;
    shard.confirm()?;
    shard.run(6_000)?;
    let copy = shard.back_up("s0a")?;

    shard.0.world.duplicate(c, [0, 0]);
    shard.0.world.pause(node("s0z")?, 3_000 * DELAY_US);
    shard.run(10)?;
    shard.0.world.set_clock(c, 0);
    shard.0.world.start(c);
    shard.connect(&["abc"])?;
    shard.0.run_until("s0c", "has recovered")?;
    shard.connect(&["ac"])?;
    shard.run(1_000)?;
    shard.write("s0a")?;

    shard.kill("s0c")?;
    shard.restart_from("s0a", copy)?;
    shard.connect(&["abc"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.run(8_000)?;
    shard.read_nothing_stale("s0b")
}

/// As above, but `c` is empty, and hears both peers just before they restart. A fence that it raised then would be above the twin's.
fn hear_an_empty_node_briefly(have_peers_recovered: bool) -> TestResult {
    let mut shard = Shard::new(3)?;
    begin_an_unsafe_recovery_apart(&mut shard, true)?;
    shard.run(100)?;
    ["s0a", "s0b"].into_iter().try_for_each(|name| shard.restart(name, false))?;
    if have_peers_recovered {
        shard.confirm()?
    } else {
        shard.run(100)?
    }
    shard.connect(&["abc"])?;
    shard.0.run_until("s0b", "from s0c")?;
    shard.cut("c", "ab")?;
    shard.run(5)?;
    shard.connect(&["ab"])?;
    ["s0a", "s0b"].into_iter().try_for_each(|name| shard.restart(name, false))?;
    let_an_empty_twin_write(&mut shard)
}

#[test]
fn nor_a_twin_whose_fence_is_lower_too() -> TestResult {
    hear_an_empty_node_briefly(false)
}

/// Here `c` needs no exception to raise its fence.
#[test]
fn nor_such_a_twin_after_the_peers_have_recovered() -> TestResult {
    hear_an_empty_node_briefly(true)
}

/// Of five, nobody hears `c` during an unsafe recovery. Returns the disks of `a`, `b` and `d` just after that.
fn recover_five_without_hearing_c(shard: &mut Shard, left_out: Option<u8>) -> TestResult<[Disk; 3]> {
    shard.connect(&[])?;
    shard.0.world.set_clock(node("s0c")?, 3_600_000_000);
    shard.restart("s0c", true)?;
    shard.run(2_000)?;
    shard.0.world.unsafe_recover(0, left_out.into_iter().collect());
    shard.run(100)?;
    shard.connect(&["abde"])?;
    Ok([shard.back_up("s0a")?, shard.back_up("s0b")?, shard.back_up("s0d")?])
}

/// A second `c` recovers through `a`, `b` and `d`. The first is paused until two seconds after this returns.
fn let_a_twin_of_five_fill(shard: &mut Shard) -> TestResult {
    let c = node("s0c")?;
    shard.0.world.duplicate(c, [0, 0]);
    shard.0.world.pause(node("s0z")?, 3_000 * DELAY_US);
    shard.run(10)?;
    shard.0.world.set_clock(c, 0);
    shard.0.world.start(c);
    shard.connect(&["abcd"])?;
    shard.run(990)?;
    ensure(!shard.is_recovering("s0c")?, "a twin that has not recovered")
}

/// The twin commits a write with `b` and `d`, which are then rolled back. From now on the first process gets all messages.
fn write_and_roll_back(shard: &mut Shard, b: Disk, d: Disk) -> TestResult {
    shard.write("s0b")?;
    shard.kill("s0c")?;
    shard.0.world.reroute(0, [100, 100]);
    shard.restart_from("s0b", b)?;
    shard.restart_from("s0d", d)
}

fn heal_and_read_nothing_stale(shard: &mut Shard) -> TestResult {
    shard.connect(&["abcde"])?;
    shard.run(5_000)?;
    shard.read_nothing_stale("s0e")
}

#[test]
fn nor_a_twin_that_only_a_replica_remembers_which_was_left_out() -> TestResult {
    let mut shard = Shard::new(5)?;
    let [_, b, d] = recover_five_without_hearing_c(&mut shard, Some(0))?;
    shard.restart("s0a", true)?;
    shard.0.run_until("s0a", "has recovered")?;
    let_a_twin_of_five_fill(&mut shard)?;
    shard.connect(&["bcd"])?;
    shard.run(1_550)?;
    write_and_roll_back(&mut shard, b, d)?;
    shard.connect(&["bcde"])?;
    shard.run(3_000)?;
    heal_and_read_nothing_stale(&mut shard)
}

/// `a` answers the first process from the volume that it had before it was rebuilt.
#[test]
fn nor_a_twin_that_only_a_disk_remembers_which_is_not_mounted() -> TestResult {
    let mut shard = Shard::new(5)?;
    let [outdated, b, d] = recover_five_without_hearing_c(&mut shard, None)?;
    shard.restart("s0a", true)?;
    shard.0.run_until("s0a", "has recovered")?;
    let_a_twin_of_five_fill(&mut shard)?;
    shard.connect(&["bcd"])?;
    shard.run(1_550)?;
    write_and_roll_back(&mut shard, b, d)?;
    let latest = shard.back_up("s0a")?;
    shard.restart_from("s0a", outdated)?;
    shard.connect(&["abcde"])?;
    shard.run(3_000)?;
    shard.restart_from("s0a", latest)?;
    heal_and_read_nothing_stale(&mut shard)
}

/// `a` loses its disk, and has yet to copy the log of `e` when it answers the first process.
#[test]
fn nor_a_twin_that_only_a_replica_knew_which_is_being_rebuilt() -> TestResult {
    let mut shard = Shard::new(5)?;
    let [_, b, d] = recover_five_without_hearing_c(&mut shard, None)?;
    let_a_twin_of_five_fill(&mut shard)?;
    shard.connect(&["abce", "bcde"])?;
    shard.run(1_450)?;
    shard.restart("s0a", true)?;
    // That is four round trips.
    shard.run(8)?;
    shard.connect(&["bcd"])?;
    shard.run(100)?;
    let waiting = shard.status("s0a")?.waiting;
    ensure(waiting == Some(Waiting::Log(node("s0e")?)), waiting)?;
    write_and_roll_back(&mut shard, b, d)?;
    shard.connect(&["abcd", "bcde"])?;
    shard.run(1_300)?;
    heal_and_read_nothing_stale(&mut shard)
}

/// `a` begins to fill a folder, but no peer hears its fence. So it fills the next under the same one. It answers the first process from the former.
fn answer_from_an_abandoned_folder(left_out: Option<u8>) -> TestResult {
    let mut shard = Shard::new(5)?;
    let [_, b, d] = recover_five_without_hearing_c(&mut shard, left_out)?;
    shard.confirm()?;
    shard.restart("s0a", true)?;
    shard.run(3)?;
    shard.cut("a", "bde")?;
    shard.run(10)?;
    let folder = shard.back_up("s0a")?;
    shard.restart("s0a", true)?;
    shard.connect(&["abde"])?;
    shard.0.run_until("s0a", "has recovered")?;
    let_a_twin_of_five_fill(&mut shard)?;
    shard.connect(&["bcd"])?;
    shard.run(1_550)?;
    write_and_roll_back(&mut shard, b, d)?;
    let latest = shard.back_up("s0a")?;
    shard.restart_from("s0a", folder)?;
    shard.connect(&["abcde"])?;
    shard.run(3_000)?;
    shard.restart_from("s0a", latest)?;
    heal_and_read_nothing_stale(&mut shard)
}

#[test]
fn nor_a_twin_that_only_a_disk_remembers_whose_fence_an_abandoned_folder_has_too() -> TestResult {
    answer_from_an_abandoned_folder(None)
}

#[test]
fn nor_such_a_twin_if_that_replica_was_left_out() -> TestResult {
    answer_from_an_abandoned_folder(Some(0))
}

/// The peer has saved the new origin before it hears of this process, and is not probed.
#[test]
fn an_unsafe_recovery_ends_beside_a_peer_whose_disk_is_full() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.0.world.fill_disk(node("s0b")?, 100_000 * DELAY_US);
    shard.lose(&["s0a"])?;
    shard.connect(&[])?;
    shard.restart("s0c", true)?;
    shard.run(100)?;
    shard.0.world.unsafe_recover(0, [0].into_iter().collect());
    shard.run(100)?;
    shard.connect(&["bc"])?;
    shard.0.run_until("s0c", "has recovered")
}
