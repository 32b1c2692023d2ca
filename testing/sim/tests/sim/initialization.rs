//! Only its founders or an operator start a shard, and disks of different origins never overwrite each other.

use skein_data::{Answer, Output};
use skein_format::FolderId;
use skein_protocol::{NodeId, Settings, Waiting};
use skein_sim::Disk;
use skein_sim::world::{Conditions, World};

use crate::cluster::{DELAY_US, START_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;

const A: NodeId = NodeId { shard: 0, replica: 0 };
const B: NodeId = NodeId { shard: 0, replica: 1 };
const C: NodeId = NodeId { shard: 0, replica: 2 };

fn new_shard() -> World {
    World::new(settings(1), Conditions::exact(DELAY_US), 0, 0)
}

/// Wipes the first two replicas, starts all three, and sees that they wait.
fn wipe_two(mut world: World, why: Waiting) -> TestResult {
    ensure(world.status(A).is_some_and(|status| status.commit_index > 0), world.status(A))?;
    [A, B].into_iter().for_each(|node| world.truncate_log(node, 0));
    world.heal();
    [A, B, C].into_iter().for_each(|node| world.start(node));
    world.run_until(world.now_us() + 2_000 * DELAY_US)?;
    let waits = [A, B, C].map(|node| world.status(node).and_then(|status| status.waiting));
    // Some may be in the middle of asking again.
    ensure(waits.iter().all(Option::is_some) && waits.contains(&Some(why)), waits)
}

#[test]
fn a_shard_with_a_successor_is_not_taken_for_new() -> TestResult {
    let mut world = new_shard();
    world.run_until(START_US)?;
    world.crash(C, 0);
    world.replace(C, [0, 0]);
    wipe_two(world, Waiting::Initialization)
}

#[test]
fn a_shard_that_has_had_an_election_is_not_taken_for_new() -> TestResult {
    let mut world = new_shard();
    while world.status(C).is_some_and(|status| status.ballot.owner.is_none()) {
        ensure(world.step(START_US)?, "no election")?;
    }
    [A, B].into_iter().for_each(|node| world.cut(node, C, START_US));
    world.run_until(START_US)?;
    ensure(world.status(C).is_some_and(|status| status.log_index == 0), world.status(C))?;
    world.crash(C, 0);
    wipe_two(world, Waiting::Operator(vec![A, B]))
}

/// The operator takes a shard whose volumes are not mounted for lost, and later mounts them one at a time.
#[test]
fn the_real_disks_come_back_after_a_second_initialization() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    let write = cluster.ask("s0a", "set x0 a")?;
    cluster.run(100 * DELAY_US)?;
    cluster.committed_after_us(write)?;
    let disks = [A, B, C].map(|node| (node, cluster.world.swap_disk(node, Default::default())));
    [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
    cluster.run(3_000 * DELAY_US)?;
    ensure(cluster.world.leader(0).is_none(), "empty disks serve")?;
    cluster.world.initialize_again(0);
    cluster.run(1_000 * DELAY_US)?;
    ensure(cluster.world.leader(0).is_some(), "the operator is not obeyed")?;

    for (node, disk) in disks {
        cluster.world.swap_disk(node, disk);
        cluster.world.start(node);
        cluster.run(1_000 * DELAY_US)?;
    }
    let read = cluster.ask("s0c", "get x0")?;
    cluster.run(100 * DELAY_US)?;
    let found = Ok(Answer::Committed(vec![(0, Output::String("a".into()))]));
    ensure(cluster.world.reply(read) == Some(&found), cluster.world.reply(read))
}

/// Neither holder has saved that the write is committed, so only their origin keeps it from being overwritten.
#[test]
fn so_do_those_that_an_unsafe_recovery_went_on_without() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    let write = shard.0.ask("s0a", "set x0 a")?;
    shard.run(10)?;
    shard.0.committed_after_us(write)?;
    let disks = [A, B].map(|node| (node, shard.0.world.swap_disk(node, Default::default())));
    shard.connect(&["abc"])?;
    ["s0b", "s0c"].into_iter().try_for_each(|name| shard.restart(name, false))?;
    shard.0.world.unsafe_recover(0, [A.replica].into_iter().collect());
    shard.run(3_000)?;
    ensure(shard.0.world.leader(0).is_some(), "the operator is not obeyed")?;

    for (node, disk) in disks {
        shard.0.world.return_disk(node, disk);
        shard.0.world.start(node);
        shard.run(3_000)?;
    }
    shard.confirm()?;
    shard.read_the_write("s0a")
}

/// It has saved the old origin, and none of the log. Were the new shard to get that origin, it would overwrite the real disks.
#[test]
fn a_disk_that_had_begun_to_copy_does_not_pass_on_its_origin() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    let old = cluster.world.status(B).and_then(|status| status.origin);
    cluster.world.truncate_log(A, 0);
    cluster.world.start(A);
    while cluster.world.status(A).is_some_and(|status| status.origin.is_none()) {
        ensure(cluster.world.step(10 * START_US)?, "no origin")?;
    }
    [B, C].into_iter().for_each(|node| cluster.world.truncate_log(node, 0));
    [B, C].into_iter().for_each(|node| cluster.world.start(node));
    cluster.world.initialize_again(0);
    cluster.run(1_000 * DELAY_US)?;
    let origins = [A, B, C].map(|node| cluster.world.status(node).and_then(|status| status.origin));
    ensure(origins == [origins[0]; 3] && origins[0] != old, origins)
}

/// Shard 1 has seen the higher ballots of the shard that stood in meanwhile.
#[test]
fn other_shards_heed_the_real_disks_when_they_are_back() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.run(20_000 * DELAY_US)?;
    let disks = [A, B, C].map(|node| (node, cluster.world.swap_disk(node, Default::default())));
    [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
    cluster.world.initialize_again(0);
    cluster.run(5_000 * DELAY_US)?;
    let stand_in = cluster.world.status(A).map(|status| status.ballot);
    for (node, disk) in disks {
        cluster.world.swap_disk(node, disk);
    }
    [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
    cluster.run(1_000 * DELAY_US)?;
    let real = cluster.world.status(A).map(|status| status.ballot);
    ensure(real > stand_in, (real, stand_in))
}

/// Neither set of disks knows which rounds the other has used, so a delegate can have the same incarnation on both. Were it to
/// use an id again, another shard would answer with the outcome that it remembers, and write nothing.
#[test]
fn the_real_disks_use_no_sequence_number_of_those_that_stood_in() -> TestResult {
    let next_sequence = |cluster: &mut TestCluster| -> TestResult<u64> {
        [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
        cluster.run(5_000 * DELAY_US)?;
        cluster.ask("s0b", "add n1 1")?;
        cluster.run(100 * DELAY_US)?;
        let sent =
            cluster.lines.iter().rfind(|line| line.text.starts_with("multicasts")).ok_or("not sent")?;
        Ok(sent.text.rsplit('/').next().ok_or("no id")?.parse()?)
    };
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.run(20_000 * DELAY_US)?;
    let disks = [A, B, C].map(|node| (node, cluster.world.swap_disk(node, Default::default())));
    [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
    cluster.world.initialize_again(0);
    cluster.run(1_000 * DELAY_US)?;
    let stand_in = next_sequence(&mut cluster)?;
    for (node, disk) in disks {
        cluster.world.swap_disk(node, disk);
    }
    let real = next_sequence(&mut cluster)?;
    ensure(real > stand_in, (real, stand_in))
}

#[test]
fn a_start_with_a_clock_at_its_limit_leaves_rounds_for_elections() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.world.crash(C, 0);
    cluster.world.set_clock(C, i64::from(u32::MAX) * 1_000_000);
    cluster.world.start(C);
    cluster.run(500 * DELAY_US)?;
    ensure(cluster.world.leader(0).is_some(), "no leader")
}

/// The lost history's ballots are ahead of the clock, so the new history's are lower, and `s1b` remembers the old ones.
#[test]
fn a_new_history_outbids_the_ballots_that_other_shards_remember() -> TestResult {
    for moves_leader in [true, false] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.run(20_000 * DELAY_US)?;
        cluster.world.crash(C, 0);
        cluster.world.set_clock(C, 3_600_000_000);
        cluster.world.start(C);
        cluster.run(500 * DELAY_US)?;
        cluster.world.set_clock(C, 0);
        if moves_leader {
            cluster.world.transfer_leadership(A);
        }
        // It hears shard 0's acks for a transaction that shard 1 never sees, so that no commit is lost below.
        let cut_off = node("s1a")?;
        cluster.world.nodes().for_each(|from| cluster.world.cut(from, cut_off, 30 * DELAY_US));
        cluster.ask("s1b", "set x0 a, set x1 a")?;
        cluster.run_until("s1b", "ack b36")?;
        [A, B, C].into_iter().for_each(|node| cluster.world.truncate_log(node, 0));
        cluster.run(100 * DELAY_US)?;
        [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
        cluster.world.initialize_again(0);

        let mut last = 0;
        for _ in 0..8 {
            last = cluster.ask("s1b", "set y0 a, set y1 a")?;
            cluster.run(500 * DELAY_US)?;
        }
        cluster.committed_after_us(last)?;
    }
    Ok(())
}

/// A start with a fast clock has put the lost history's incarnations far ahead, and shard 1 has logged a horizon with one of them.
#[test]
fn the_delegates_of_a_new_history_are_not_behind_the_horizons_of_the_old() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.crash(B, 0);
    cluster.world.set_clock(B, 3_600_000_000);
    cluster.world.start(B);
    cluster.run(500 * DELAY_US)?;
    cluster.world.set_clock(B, 0);
    // It releases the first two of these. The last is left to the process that follows it.
    for delays in [5_000, 20, 20] {
        let write = cluster.ask("s0b", "set x1 a")?;
        cluster.run(delays * DELAY_US)?;
        cluster.committed_after_us(write)?;
    }
    let remembered = |cluster: &TestCluster| {
        cluster.world.status(NodeId { shard: 1, ..A }).map(|status| status.remembered_transactions)
    };
    ensure(remembered(&cluster) == Some(1), remembered(&cluster))?;

    [A, B, C].into_iter().for_each(|node| cluster.world.truncate_log(node, 0));
    [A, B, C].into_iter().for_each(|node| cluster.world.start(node));
    cluster.world.initialize_again(0);
    cluster.run(1_000 * DELAY_US)?;
    let write = cluster.ask("s0b", "set x1 b")?;
    cluster.run(10_000 * DELAY_US)?;
    cluster.committed_after_us(write)?;
    ensure(remembered(&cluster) == Some(0), remembered(&cluster))
}

const NAMES: [&str; 3] = ["s0a", "s0b", "s0c"];

/// A folder that the config does not name.
const OTHER: FolderId = FolderId(99);

/// Three nodes with the real log and store, which are just about to start on their founders.
fn founders(rollback_tolerance: u8, seed: u64) -> TestResult<Shard> {
    let settings = Settings { rollback_tolerance, ..settings(1) };
    let conditions = Conditions::exact(DELAY_US).with_disk_latency(DELAY_US / 2);
    let mut shard = Shard::new(3)?;
    shard.0.world = World::with_storage(settings, conditions, 0, seed);
    Ok(shard)
}

/// `s0a` and `s0b` commit a write. Then only `s0b` runs, on a second folder, and `s0c`, which has heard nothing so far.
fn start_a_second_folder(is_named: bool) -> TestResult {
    let mut shard = founders(0, 0)?;
    shard.kill("s0c")?;
    shard.run(3_000)?;
    shard.write("s0a")?;
    shard.kill("s0a")?;
    shard.restart("s0c", false)?;
    let first = shard.0.world.swap_disk(node("s0b")?, Disk::formatted(OTHER));
    if is_named {
        shard.0.world.edit_founder(node("s0b")?, OTHER);
    }
    shard.restart("s0b", false)?;
    shard.run(3_000)?;
    shard.read_nothing_stale("s0c")?;
    shard.restart_from("s0b", first)?;
    shard.find_the_write()
}

#[test]
fn a_folder_that_the_config_does_not_name_is_an_empty_disk() -> TestResult {
    start_a_second_folder(false)
}

#[test]
fn an_edited_id_founds_another_history() -> TestResult {
    start_a_second_folder(true)
}

/// Two nodes get back their unused folders, and the config that names them.
#[test]
fn unused_founders_do_not_start_beside_a_shard_that_was_forced_to() -> TestResult {
    for tolerance in [0, 1] {
        let mut shard = founders(tolerance, 0)?;
        let unused = [FolderId(50), FolderId(51)];
        [A, B].into_iter().zip(unused).for_each(|(node, folder)| shard.0.world.edit_founder(node, folder));
        NAMES.iter().try_for_each(|name| shard.restart(name, true))?;
        shard.run(1_000)?;
        shard.0.world.initialize_again(0);
        shard.run(3_000)?;
        shard.write("s0a")?;

        let forced = [A, B]
            .map(|node| shard.0.world.swap_disk(node, Disk::formatted(unused[usize::from(node.replica)])));
        [A, B].into_iter().for_each(|node| shard.0.world.start(node));
        shard.run(3_000)?;
        shard.confirm()?;
        shard.read_nothing_stale("s0a")?;
        ensure(shard.status("s0a")?.waiting == Some(Waiting::Foreign(vec![C])), shard.status("s0a")?)?;
        NAMES.iter().zip(forced).try_for_each(|(name, disk)| shard.restart_from(name, disk))?;
        shard.find_the_write()?;
    }
    Ok(())
}

#[test]
fn a_late_founder_counts_as_lost_if_its_node_has_filled_another_folder() -> TestResult {
    let mut shard = founders(0, 0)?;
    let founder = shard.0.world.swap_disk(node("s0b")?, Disk::default());
    shard.restart("s0b", false)?;
    // So `s0c` knows of the fill, and of no ack that the founder would be seen to lack.
    while !shard.status("s0b").is_ok_and(|status| status.complete) {
        ensure(shard.0.world.step(100 * START_US)?, "no fill")?;
    }
    shard.kill("s0c")?;
    shard.run(3_000)?;
    shard.write("s0a")?;

    shard.kill("s0a")?;
    shard.restart_from("s0b", founder)?;
    shard.restart("s0c", false)?;
    shard.run(3_000)?;
    shard.read_nothing_stale("s0c")?;
    shard.restart("s0a", false)?;
    shard.find_the_write()
}

#[test]
fn founders_whose_logs_are_in_quarantine_do_not_found_again() -> TestResult {
    let mut shard = founders(0, 0)?;
    shard.run(3_000)?;
    shard.write("s0a")?;
    for name in NAMES {
        shard.kill(name)?;
        shard.0.world.damage_log(node(name)?);
        shard.restart(name, false)?;
    }
    shard.run(3_000)?;
    let waiting = shard.status("s0a")?.waiting;
    ensure(waiting == Some(Waiting::Initialization), waiting)
}

/// The shard would wait for an operator if any of its folders had become an empty disk.
#[test]
fn power_cuts_at_any_time_do_not_keep_founders_from_founding() -> TestResult {
    let mut have_started = 0;
    for step in 0..200 {
        let mut shard = founders(1, step)?;
        for _ in 0..2 {
            shard.0.run(step * DELAY_US / 10)?;
            have_started += u32::from(shard.status("s0a").is_ok());
            NAMES.into_iter().try_for_each(|name| shard.restart(name, false))?;
        }
        shard.run(1_000)?;
        shard.write("s0a")?;
    }
    ensure((50..350).contains(&have_started), have_started)
}

/// The copy may be formatted still, or have its first log. The model of the disk must allow for both.
#[test]
fn a_copy_from_the_middle_of_a_founders_first_start_may_be_given_to_its_successor() -> TestResult {
    for copied_us in (0..20 * DELAY_US).step_by(500) {
        let conditions = Conditions::exact(DELAY_US).with_disk_latency(DELAY_US);
        let mut world = World::with_storage(settings(1), conditions, 0, 0);
        world.run_until(copied_us)?;
        let copy = world.disk(A);
        world.run_until(5 * START_US)?;
        world.replace(A, [0, 0]);
        world.swap_disk(A, copy);
        world.start(A);
        world.run_until(10 * START_US)?;
    }
    Ok(())
}
