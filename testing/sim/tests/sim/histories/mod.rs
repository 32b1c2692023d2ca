//! One shard has two histories: it was initialized again, went back to copies of its disks, or had too many old ones.

mod flips;
mod hearsay;
mod ids;
mod lost_commits;
mod skips;

use skein_protocol::{Event, Finding, NodeId, Settings, Stored, Waiting};

use crate::cluster::settings;
use crate::unchecked::{Disk, UncheckedCluster, nodes};

const A: NodeId = NodeId { shard: 0, replica: 0 };
const B: NodeId = NodeId { shard: 0, replica: 1 };
const C: NodeId = NodeId { shard: 0, replica: 2 };
const ALL: [NodeId; 3] = [A, B, C];

const HOUR_US: u64 = 3_600_000_000;

/// A node of the other shard.
const WITNESS: NodeId = NodeId { shard: 1, replica: 1 };

/// Both histories elect the same replica in the same round.
#[test]
fn the_acks_of_a_lost_history_do_not_count_for_the_new_one() {
    let mut cluster = UncheckedCluster::new(settings(2));
    (0..50).for_each(|_| assert!(cluster.set(WITNESS, &[0], "old", 1_000)));
    let old = cluster.status(A).ballot;
    cluster.initialize(0, 2);
    assert_eq!(cluster.status(A).ballot.number(), old.number());
    assert!((0..5).any(|_| cluster.set(WITNESS, &[0], "free", 1_000)));
    cluster.run(50);

    cluster.isolated.extend(nodes(0, "bc"));
    assert!(!cluster.set(WITNESS, &[0], "sold", 1_000), "only the leader has saved it");
}

fn start_all_on(cluster: &mut UncheckedCluster, disks: [Disk; 3]) {
    ALL.into_iter().zip(disks).for_each(|(node, disk)| cluster.start_on(node, disk));
}

fn write(cluster: &mut UncheckedCluster, delegate: NodeId, value: &'static str, times: usize) {
    for _ in 0..times {
        assert!((0..5).any(|_| cluster.set(delegate, &[0], value, 3_000)), "`{value}` is never written");
    }
}

/// Has the replicas that take part drop their logs.
fn trim(cluster: &mut UncheckedCluster, replicas: &[NodeId]) {
    replicas.iter().for_each(|&node| cluster.replica(node).request_checkpoint());
    cluster.run(1_500);
    assert!(replicas.iter().all(|&node| cluster.disk(node).log.base.index > 0));
}

/// The blocks on a disk.
fn blocks(cluster: &UncheckedCluster, node: NodeId) -> Stored {
    Stored { hard: Default::default(), ..cluster.disk(node).log }
}

/// The shard has just been started on a backup. Returns `C`'s folder from before that, in which `live` has happened, under far
/// higher ballots than the restored shard will reach.
fn restore(live: impl FnOnce(&mut UncheckedCluster)) -> (UncheckedCluster, Disk) {
    let mut cluster = UncheckedCluster::new(settings(1));
    write(&mut cluster, A, "free", 1);
    cluster.run(1_500);
    let backup = ALL.map(|node| cluster.disk(node));
    cluster.wall_us += HOUR_US;
    ALL.into_iter().for_each(|node| cluster.restart(node));
    live(&mut cluster);
    let abandoned = cluster.disk(C);
    cluster.wall_us -= HOUR_US;
    start_all_on(&mut cluster, backup);
    (cluster, abandoned)
}

/// After a power cut `C` starts on the abandoned folder. Nobody serves or changes a block until that is emptied.
fn survives_power_cut_with(mut cluster: UncheckedCluster, abandoned: Disk) {
    let disks = [cluster.disk(A), cluster.disk(B), abandoned];
    start_all_on(&mut cluster, disks);
    let before = ALL.map(|node| blocks(&cluster, node));
    cluster.run(9_100);
    for (node, before) in ALL.into_iter().zip(before) {
        let waiting = cluster.status(node).waiting;
        assert!(matches!(waiting, Some(Waiting::Diverged(_))), "{node:?}: {waiting:?}");
        assert_eq!(blocks(&cluster, node), before, "{node:?}");
    }

    cluster.start_on(C, Disk::default());
    cluster.confirm(&[A, B]);
    cluster.run(10_000);
    assert_eq!(ALL.map(|node| cluster.reads(node, "sold")), [Some(true); 3]);
}

#[test]
fn an_abandoned_folder_does_not_undo_what_was_written_after_a_restore() {
    for (is_trimmed, writes) in [(false, 1), (false, 60), (true, 1), (true, 60)] {
        let (mut cluster, abandoned) = restore(|cluster| {
            write(cluster, A, "mistake", 30);
            if is_trimmed {
                trim(cluster, &ALL);
            }
        });
        write(&mut cluster, A, "sold", writes);
        survives_power_cut_with(cluster, abandoned);
    }
}

fn sell_without_b(cluster: &mut UncheckedCluster) {
    let lagging = cluster.disk(B);
    while [A, C].iter().any(|node| !cluster.events(*node).contains(&Event::Recovered)) {
        cluster.run(1);
    }
    cluster.isolated.insert(B);
    write(cluster, A, "sold", 1);
    assert_eq!(cluster.disk(B).log.blocks, lagging.log.blocks);
    cluster.isolated.clear();
}

/// `B` has no block of the restored shard, so nothing on its own disk speaks against the abandoned one.
#[test]
fn a_replica_that_lags_does_not_side_with_an_abandoned_folder() {
    // With the later clock, the folder knows of no higher epoch.
    for later_us in [0, 2 * HOUR_US] {
        let (mut cluster, abandoned) = restore(|cluster| write(cluster, A, "mistake", 30));
        sell_without_b(&mut cluster);
        cluster.wall_us += later_us;
        survives_power_cut_with(cluster, abandoned);
    }
}

/// It was stopped as soon as it had a new leader's first block, so it contradicts nothing that it knows to be committed. `B` lags.
#[test]
fn nor_does_an_abandoned_folder_that_has_committed_nothing_of_its_own() {
    let (mut cluster, abandoned) = restore(|cluster| {
        let before = cluster.disk(C).log.blocks.len();
        while cluster.disk(C).log.blocks.len() == before {
            cluster.run(1);
        }
    });
    assert!(abandoned.log.hard.commit < abandoned.log.blocks.len() as u64);
    sell_without_b(&mut cluster);
    survives_power_cut_with(cluster, abandoned);
}

#[test]
fn an_abandoned_folder_names_its_peers_and_leaves_the_shard_alone() {
    let (mut cluster, abandoned) = restore(|cluster| {
        write(cluster, A, "mistake", 30);
        trim(cluster, &ALL);
    });
    write(&mut cluster, A, "sold", 1);
    let ballot = cluster.status(A).ballot;
    cluster.start_on(C, abandoned.clone());
    // Its peers' logs grow past its own, and are trimmed.
    write(&mut cluster, A, "sold", 60);
    [A, B].into_iter().for_each(|node| cluster.replica(node).request_checkpoint());
    cluster.run(10_000);
    assert_eq!(cluster.status(C).waiting, Some(Waiting::Diverged(vec![A, B])));
    assert_eq!(blocks(&cluster, C), Stored { hard: Default::default(), ..abandoned.log });
    assert_eq!(cluster.status(A).ballot, ballot);

    cluster.start_on(C, Disk::default());
    cluster.run(3_000);
    assert_eq!(cluster.reads(C, "sold"), Some(true));
}

fn stopped(cluster: &UncheckedCluster) -> Vec<NodeId> {
    ALL.into_iter().filter(|&node| cluster.events(node).contains(&Event::Superseded)).collect()
}

/// The folder knows of higher epochs for both peers, or for one, which it could then pass on to the other.
#[test]
fn an_abandoned_folder_stops_no_process() {
    for restarted in [&[][..], &[A], &[B]] {
        let (mut cluster, abandoned) = restore(|cluster| write(cluster, A, "mistake", 3));
        write(&mut cluster, A, "sold", 1);
        cluster.wall_us += 2 * HOUR_US;
        restarted.iter().for_each(|&node| cluster.restart(node));
        cluster.run(1_000);
        cluster.start_on(C, abandoned);
        cluster.run(5_000);
        assert_eq!(stopped(&cluster), []);
        assert_eq!(cluster.status(C).waiting, Some(Waiting::Diverged(vec![A, B])));

        // Nor does it when they have no leader.
        for node in [A, B] {
            cluster.isolated = [node].into();
            cluster.run(5_000);
        }
        cluster.isolated.clear();
        write(&mut cluster, B, "resold", 1);
        cluster.start_on(C, Disk::default());
        cluster.run(3_000);
        assert_eq!(cluster.reads(C, "resold"), Some(true));
        assert_eq!(stopped(&cluster), []);
    }
}

/// `B` is copying the log of `C` when that starts on the folder. A fetch and its reply carry no history.
#[test]
fn nor_does_it_stop_one_through_a_peer_that_is_copying() {
    let (mut cluster, abandoned) = restore(|cluster| write(cluster, A, "mistake", 3));
    write(&mut cluster, A, "sold", 3);
    cluster.isolated.insert(B);
    write(&mut cluster, A, "sold", 3);
    cluster.isolated.clear();
    cluster.wall_us += 2 * HOUR_US;
    cluster.restart(B);
    assert!((0..1_000).any(|_| {
        cluster.run(1);
        cluster.status(B).waiting == Some(Waiting::Log(C))
    }));
    cluster.start_on(C, abandoned);
    cluster.run(10_000);
    assert_eq!(stopped(&cluster), []);

    cluster.start_on(C, Disk::default());
    cluster.confirm(&[B]);
    cluster.run(5_000);
    assert_eq!(ALL.map(|node| cluster.reads(node, "sold")), [Some(true); 3]);
}

/// `B` has no block of the restored shard when `C` starts on a folder that knows of higher epochs, and perhaps of a successor of `A`.
fn lag_beside_an_abandoned_folder(is_replaced: bool) -> UncheckedCluster {
    let (mut cluster, abandoned) = restore(|cluster| {
        if is_replaced {
            cluster.run(1_000);
            cluster.replace(A);
        }
        write(cluster, B, "mistake", 3);
    });
    sell_without_b(&mut cluster);
    cluster.start_on(C, abandoned);
    cluster
}

#[test]
fn nor_does_it_stop_one_that_lags_behind_the_fork() {
    let mut cluster = lag_beside_an_abandoned_folder(false);
    cluster.run(5_000);
    assert_eq!(stopped(&cluster), [], "a sound process stops");
}

/// `C` is sound, and the only one to know of the last process of `A`. `B` lags, and would need no more than one answer.
#[test]
fn a_replica_that_lags_recovers_from_a_peer_that_knows_of_a_later_process() {
    let mut cluster = UncheckedCluster::new(Settings { rollback_tolerance: 0, ..settings(1) });
    write(&mut cluster, A, "free", 1);
    let old = cluster.disk(A);
    cluster.isolated.insert(B);
    cluster.wall_us += HOUR_US;
    cluster.restart(A);
    write(&mut cluster, C, "sold", 3);
    cluster.wall_us -= HOUR_US;
    let disks = [old, cluster.disk(B), cluster.disk(C)];
    start_all_on(&mut cluster, disks);
    cluster.isolated = [C].into();
    cluster.run(500);
    cluster.isolated = [A].into();
    cluster.run(5_000);
    assert_eq!(cluster.reads(B, "sold"), Some(true));
}

/// A clone of `A` has run beside `C`, which the tolerance allows for no more than an old disk. `A` and `B` have had no write since,
/// so there is no fork yet. They do not lag, and catch up with nothing.
#[test]
fn a_leader_that_has_a_twin_stops_at_once_on_the_word_of_a_restarted_peer() {
    let [mut cluster, mut beyond_the_cut] = [(); 2].map(|()| {
        let mut cluster = UncheckedCluster::new(Settings { rollback_tolerance: 0, ..settings(1) });
        write(&mut cluster, A, "free", 1);
        cluster.run(1_500);
        cluster
    });
    beyond_the_cut.isolated.insert(B);
    beyond_the_cut.restart(A);
    write(&mut beyond_the_cut, C, "sold", 3);

    cluster.start_on(C, beyond_the_cut.disk(C));
    cluster.run(100);
    assert_eq!(stopped(&cluster), [A], "it goes on serving");
    cluster.isolated.insert(A);
    cluster.run(5_000);
    assert_eq!(cluster.reads(B, "sold"), Some(true));
}

/// As above, but `A` and `B` have just recovered and have no leader yet. A block of theirs would fork the shard.
#[test]
fn so_does_a_process_that_has_a_twin_and_no_commit_since_its_start() {
    let [mut cluster, mut beyond_the_cut] = [(); 2].map(|()| {
        let mut cluster = UncheckedCluster::new(Settings { rollback_tolerance: 0, ..settings(1) });
        write(&mut cluster, A, "free", 1);
        cluster.run(1_500);
        cluster
    });
    beyond_the_cut.isolated.insert(B);
    beyond_the_cut.wall_us += HOUR_US;
    beyond_the_cut.restart(A);
    write(&mut beyond_the_cut, C, "sold", 3);

    cluster.isolated.insert(C);
    [A, B].into_iter().for_each(|node| cluster.restart(node));
    while [A, B].iter().any(|node| !cluster.events(*node).contains(&Event::Recovered)) {
        cluster.run(1);
    }
    cluster.isolated.clear();
    cluster.start_on(C, beyond_the_cut.disk(C));
    cluster.run(5_000);
    assert_ne!(cluster.reads(B, "free"), Some(true), "a stale read");
    assert_eq!(stopped(&cluster), [A]);
    cluster.isolated.insert(A);
    cluster.run(5_000);
    assert_eq!(cluster.reads(B, "sold"), Some(true));
}

/// Each of the other two has heard of the other's process before `B` starts, with a shorter log.
#[test]
fn a_replica_that_lags_does_not_delay_the_start_after_a_power_cut() {
    let mut cluster = UncheckedCluster::new(settings(1));
    cluster.isolated.insert(B);
    write(&mut cluster, A, "sold", 3);
    ALL.into_iter().for_each(|node| cluster.restart(node));
    cluster.run(100);
    cluster.isolated.clear();
    assert!(cluster.set(B, &[0], "resold", 500));
}

#[test]
fn nor_does_it_tell_such_a_replica_of_a_successor() {
    let mut cluster = lag_beside_an_abandoned_folder(true);
    cluster.isolated.insert(A);
    cluster.restart(B);
    cluster.run(5_000);
    cluster.start_on(C, Disk::default());
    cluster.isolated.clear();
    cluster.confirm(&[B]);
    cluster.run(5_000);
    assert!(cluster.reads(A, "sold").expect("a sound server is shut out"));
}

/// The abandoned history has run for a minute longer, and its reading of the shard's time has the higher ballot.
#[test]
fn an_abandoned_folder_does_not_set_the_shards_time() {
    let (mut cluster, abandoned) = restore(|cluster| {
        cluster.run(60_000);
        write(cluster, A, "mistake", 3);
        trim(cluster, &ALL);
    });
    write(&mut cluster, A, "sold", 1);
    let time_us = |cluster: &mut UncheckedCluster| cluster.replica(A).time().unwrap().1.time_us;
    let before_us = time_us(&mut cluster);
    cluster.start_on(C, abandoned);
    cluster.run(100);
    let is_written = cluster.set(B, &[0], "sold", 2_000);

    cluster.start_on(C, Disk::default());
    cluster.run(3_000);
    assert!(time_us(&mut cluster) - before_us < 6_000_000, "keys expire early");
    assert!(is_written);
}

#[test]
fn a_snapshot_must_have_the_committed_blocks_of_its_receiver_and_of_the_log_that_follows() {
    let mut fork = Default::default();
    let (mut cluster, abandoned) = restore(|cluster| {
        fork = cluster.status(C).committed.end();
        write(cluster, A, "mistake", 30);
        trim(cluster, &ALL);
    });
    write(&mut cluster, A, "sold", 1);
    let (sold, (checkpoint, _)) = (cluster.status(A).committed, abandoned.store.unwrap());
    assert!(checkpoint.is_wanted(fork, &checkpoint.history));
    assert!(!checkpoint.is_wanted(sold.end(), &checkpoint.history) && !checkpoint.is_wanted(fork, &sold));
}

/// `B` lags behind the fork, so it agrees with both histories. The abandoned folder does not hear `A`, and so knows of no other.
#[test]
fn a_replica_that_lags_takes_no_snapshot_from_an_abandoned_folder() {
    let (mut cluster, abandoned) = restore(|cluster| {
        write(cluster, A, "mistake", 3);
        trim(cluster, &ALL);
    });
    while [A, B, C].iter().any(|node| !cluster.events(*node).contains(&Event::Recovered)) {
        cluster.run(1);
    }
    cluster.isolated.insert(B);
    for _ in 0..2 * settings(1).limits.retained_checkpoints {
        write(&mut cluster, A, "sold", 1);
        [A, C].into_iter().for_each(|node| cluster.replica(node).request_checkpoint());
    }
    trim(&mut cluster, &[A, C]);
    let ballot = cluster.status(A).ballot;
    assert_eq!(ballot.owner, Some(A.replica));

    cluster.start_on(C, abandoned);
    (cluster.isolated, cluster.failing_snapshots) = ([C].into(), 1);
    cluster.run(5_000);
    assert_eq!(cluster.failing_snapshots, 0);
    assert_eq!(cluster.reads(B, "sold"), Some(true));
}

/// `A` has lost its disk, and has been filled from `C`. No leader has told it since what is committed.
#[test]
fn a_replica_that_copies_a_log_learns_what_is_committed() {
    let (mut cluster, abandoned) = restore(|cluster| write(cluster, A, "mistake", 3));
    sell_without_b(&mut cluster);
    // With a longer log, no disk looks rolled back to the abandoned folder.
    cluster.isolated.insert(B);
    write(&mut cluster, A, "sold", 30);
    cluster.isolated.clear();
    let disks = [Disk::default(), cluster.disk(B), cluster.disk(C)];
    start_all_on(&mut cluster, disks);
    cluster.confirm(&[B, C]);
    while !cluster.events(A).contains(&Event::Recovered) {
        cluster.run(1);
    }
    survives_power_cut_with(cluster, abandoned);
}

/// `B` lags behind the fork, and hears the abandoned folder while `A` is away. In that history it has acked more, or also filled
/// another disk.
fn outdate_b(has_filled: bool) -> UncheckedCluster {
    let (mut cluster, abandoned) = restore(|cluster| {
        if has_filled {
            cluster.run(1_000);
            cluster.start_on(B, Disk::default());
        }
        write(cluster, A, "mistake", 30);
    });
    sell_without_b(&mut cluster);
    let disks = [cluster.disk(A), cluster.disk(B), abandoned];
    start_all_on(&mut cluster, disks);
    cluster.isolated.insert(A);
    cluster.run(2_000);
    let status = cluster.status(B);
    assert!(status.disk_loss.is_some() && status.complete != has_filled);
    cluster
}

fn serves_with_c_emptied(mut cluster: UncheckedCluster) {
    cluster.start_on(C, Disk::default());
    cluster.isolated.clear();
    cluster.run(3_000);
    let waiting = cluster.status(B).waiting;
    assert_eq!(waiting, Some(Waiting::Confirmation(vec![C])), "a sound disk counts as lost or old");
    cluster.confirm(&[A, B]);
    cluster.run(5_000);
    assert_eq!(ALL.map(|node| cluster.reads(node, "sold")), [Some(true); 3]);
}

#[test]
fn what_an_abandoned_folder_has_said_of_a_disk_ends_with_it() {
    [false, true].map(outdate_b).into_iter().for_each(serves_with_c_emptied);

    let mut cluster = outdate_b(true);
    cluster.isolated = [C].into();
    cluster.run(2_000);
    cluster.restart(B);
    serves_with_c_emptied(cluster);
}

fn restart_with(cluster: &mut UncheckedCluster, finding: &Finding) {
    cluster.restart(B);
    cluster.replica(B).resume_finding(finding.clone());
}

#[test]
fn it_also_ends_if_the_replica_restarts_before_it_hears_a_sound_peer() {
    let mut cluster = outdate_b(true);
    let finding = cluster.replica(B).finding().unwrap();
    restart_with(&mut cluster, &finding);
    serves_with_c_emptied(cluster);
}

#[test]
fn a_finding_does_not_bring_back_a_disk_that_has_been_emptied_since() {
    let mut cluster = outdate_b(true);
    let (finding, mut disk) = (cluster.replica(B).finding().unwrap(), Disk::default());
    disk.log.hard = cluster.disk(B).log.hard;
    cluster.start_on(B, disk);
    restart_with(&mut cluster, &finding);
    cluster.start_on(C, Disk::default());
    cluster.isolated.clear();
    cluster.run(3_000);
    assert_eq!(cluster.status(B).waiting, Some(Waiting::Operator(vec![B, C])));
}

/// Only `C` knew that `B`'s disk lacks the write, and nothing shows that it was of another history. The statement is false.
#[test]
fn a_witness_that_nobody_contradicts_is_believed_after_it_has_lost_its_disk() {
    for (has_filled, restarts) in [(false, false), (true, false), (true, true)] {
        let mut cluster = UncheckedCluster::new(settings(1));
        write(&mut cluster, A, "free", 1);
        let old = [A, B].map(|node| cluster.disk(node));
        if has_filled {
            cluster.start_on(B, Disk::default());
        }
        write(&mut cluster, A, "sold", 30);
        let ([a, b], c) = (old, cluster.disk(C));
        start_all_on(&mut cluster, [Disk::default(), b, c]);
        cluster.run(2_000);
        if let Some(finding) = cluster.replica(B).finding().filter(|_| restarts) {
            restart_with(&mut cluster, &finding);
        }
        cluster.start_on(C, Disk::default());
        cluster.start_on(A, a);
        cluster.confirm(&[A, B]);
        cluster.run(5_000);
        assert_eq!(cluster.status(B).waiting, Some(Waiting::Operator(vec![B, C])));
    }
}

/// This covers the epochs. A test on real processes covers the list of servers that nodes exchange.
#[test]
fn an_abandoned_folder_raises_no_generation() {
    // The restored log is the shorter one, or the longer.
    for writes in [1, 30] {
        let (mut cluster, abandoned) = restore(|cluster| {
            cluster.run(1_000);
            cluster.replace(A);
            write(cluster, B, "mistake", 3);
        });
        write(&mut cluster, A, "sold", writes);
        for disk in [abandoned, Disk::default()] {
            cluster.start_on(C, disk);
            cluster.run(3_000);
            assert_eq!(stopped(&cluster), []);
        }
        assert_eq!(ALL.map(|node| cluster.reads(node, "sold")), [Some(true); 3]);
    }
}
