//! More disks go back than the shard tolerates, or it is forced to start.

use skein_protocol::{Event, Message, Role, Routing, Settings, Waiting};

use super::{A, ALL, B, C, HOUR_US, WITNESS, blocks, start_all_on, trim, write};
use crate::cluster::settings;
use crate::unchecked::{Disk, UncheckedCluster, nodes};

/// `A` is cut off, and alone has a commit. `B` has just started on one old disk more than the shard tolerates.
fn forget_a_commit() -> UncheckedCluster {
    let mut cluster = UncheckedCluster::new(Settings { rollback_tolerance: 0, ..settings(1) });
    write(&mut cluster, A, "free", 1);
    cluster.run(10);
    let old = cluster.disk(B);
    cluster.isolated.insert(C);
    write(&mut cluster, A, "sold", 1);
    cluster.isolated = [A].into();
    cluster.start_on(B, old);
    cluster
}

/// The other two have gone on without it.
fn lose_a_commit(is_trimmed: bool) -> UncheckedCluster {
    let mut cluster = forget_a_commit();
    cluster.run(3_000);
    write(&mut cluster, B, "resold", 5);
    if is_trimmed {
        for _ in 0..2 * settings(1).limits.retained_checkpoints {
            write(&mut cluster, B, "resold", 1);
            [B, C].into_iter().for_each(|node| cluster.replica(node).request_checkpoint());
        }
        trim(&mut cluster, &[B, C]);
    }
    cluster
}

#[test]
fn a_follower_keeps_a_commit_that_its_leader_lacks_and_tells_its_host() {
    for is_trimmed in [false, true] {
        let mut cluster = lose_a_commit(is_trimmed);
        let (before, committed) = (blocks(&cluster, A), cluster.status(A).commit_index);
        cluster.isolated.clear();
        cluster.run(3_000);
        assert!(cluster.events(A).contains(&Event::Diverged(committed)), "{:?}", cluster.events(A));
        assert_eq!(blocks(&cluster, A), before);
    }
}

/// That block follows one which the follower has, so no fetch comes before it.
#[test]
fn a_new_leaders_first_block_does_not_replace_a_commit() {
    let mut cluster = forget_a_commit();
    let is_elected = |event: &Event| matches!(event, Event::Elected(_));
    while ![B, C].iter().any(|&node| cluster.events(node).iter().any(is_elected)) {
        cluster.run(1);
    }
    let before = blocks(&cluster, A);
    cluster.isolated.clear();
    cluster.run(3_000);
    assert_eq!(blocks(&cluster, A), before);
}

#[test]
fn a_restarted_replica_keeps_a_commit_that_its_peers_lack_and_waits() {
    let mut cluster = lose_a_commit(false);
    let before = blocks(&cluster, A);
    cluster.isolated.clear();
    cluster.restart(A);
    cluster.run(5_000);
    assert_eq!(cluster.status(A).waiting, Some(Waiting::Diverged(vec![B, C])));
    assert_eq!(blocks(&cluster, A), before);
}

/// `A` has the highest ballots, and so wins an election. The others must not give way to a leader that no majority follows.
#[test]
fn the_history_that_a_majority_has_committed_goes_on_whoever_is_elected() {
    let mut cluster = UncheckedCluster::new(Settings { rollback_tolerance: 0, ..settings(1) });
    write(&mut cluster, A, "free", 1);
    cluster.run(10);
    let old = [B, C].map(|node| (node, cluster.disk(node)));
    cluster.isolated.insert(C);
    cluster.wall_us += HOUR_US;
    cluster.restart(B);
    cluster.run(3_000);
    write(&mut cluster, A, "sold", 1);
    cluster.isolated = [A].into();
    // Their epochs stay above those that `A` knows, but their rounds do not.
    let epochs = cluster.disk(B).log.hard.epochs;
    cluster.wall_us -= HOUR_US;
    for (node, mut disk) in old {
        disk.log.hard.epochs = epochs;
        cluster.start_on(node, disk);
    }
    cluster.run(3_000);
    write(&mut cluster, B, "resold", 5);

    let leader = [B, C].into_iter().find(|&node| cluster.status(node).role == Role::Leader).unwrap();
    let elections = |cluster: &UncheckedCluster| {
        cluster.events(A).iter().filter(|event| matches!(event, Event::Elected(_))).count()
    };
    let before = elections(&cluster);
    cluster.isolated = [leader].into();
    while elections(&cluster) == before {
        cluster.run(1);
    }
    cluster.isolated.clear();
    cluster.run(5_000);
    let has_diverged = |node| cluster.events(node).iter().any(|event| matches!(event, Event::Diverged(_)));
    assert_eq!(ALL.map(has_diverged), [true, false, false]);
    assert_eq!(cluster.reads(B, "resold"), Some(true));
}

/// By the time that the witness uses the shard again, the new log has passed the lost commits, and has had another leader.
#[test]
fn lost_commits_are_reported_however_the_shard_has_gone_on() {
    for (is_restored, clock_goes_back) in [(true, false), (true, true), (false, false)] {
        let mut cluster = UncheckedCluster::new(settings(2));
        let backup = ALL.map(|node| cluster.disk(node));
        cluster.wall_us += HOUR_US;
        cluster.restart(B);
        write(&mut cluster, WITNESS, "lost", 30);
        cluster.isolated.extend(nodes(1, "abc"));
        cluster.wall_us = if clock_goes_back { cluster.wall_us - HOUR_US } else { cluster.wall_us + HOUR_US };
        let disks = if is_restored { backup } else { ALL.map(|node| cluster.disk(node)) };
        start_all_on(&mut cluster, disks);
        write(&mut cluster, A, "later", 60);
        ALL.into_iter().for_each(|node| cluster.restart(node));
        write(&mut cluster, A, "later", 1);

        cluster.isolated.clear();
        // A leader with a lower ballot may only be deposed. It is asked once it has been told to take a higher one.
        for _ in 0..if clock_goes_back { 5 } else { 1 } {
            write(&mut cluster, WITNESS, "again", 1);
            cluster.run(1_000);
        }
        assert_eq!(cluster.status(WITNESS).regression_count, is_restored.into());
    }
}

/// The witness uses the shard only once more. By the time that its question could be answered, the shard has another leader.
#[test]
fn and_although_the_question_or_its_answer_is_lost() {
    let losses: [fn(&Message) -> bool; 2] = [
        |message| matches!(message, Message::Routing(Routing::AskHolds(_))),
        |message| matches!(message, Message::Routing(Routing::Holds(..))),
    ];
    for (loses, is_restored) in losses.into_iter().flat_map(|loses| [(loses, true), (loses, false)]) {
        let mut cluster = UncheckedCluster::new(settings(2));
        let backup = ALL.map(|node| cluster.disk(node));
        write(&mut cluster, WITNESS, "lost", 30);
        (cluster.wall_us, cluster.loses) = (cluster.wall_us + HOUR_US, loses);
        let disks = if is_restored { backup } else { ALL.map(|node| cluster.disk(node)) };
        start_all_on(&mut cluster, disks);
        write(&mut cluster, WITNESS, "again", 1);
        cluster.run(5_000);
        assert!(ALL.into_iter().any(|node| cluster.replica(node).transfer_leadership()));
        cluster.run(1_000);

        cluster.loses = |_| false;
        cluster.run(5_000);
        assert_eq!(cluster.status(WITNESS).regression_count, is_restored.into());
    }
}

/// A twin of `C` may have committed with `B` and the fourth, whose disks may be old. Only `A` would know, and its successor has just the origin.
#[test]
fn a_promoted_successor_does_not_vouch_for_a_process_that_an_unsafe_recovery_has_left_behind() {
    let mut cluster =
        UncheckedCluster::new(Settings { replicas: 5, rollback_tolerance: 2, generation: 1, ..settings(1) });
    write(&mut cluster, A, "free", 1);
    cluster.isolated.extend(nodes(0, "abcde"));
    cluster.start_on(C, Disk::default());
    nodes(0, "abde").into_iter().for_each(|node| cluster.restart(node));
    let command = |cluster: &mut UncheckedCluster, origin| {
        nodes(0, "abcde")
            .into_iter()
            .for_each(|node| cluster.replica(node).unsafe_recover(origin, Default::default()));
        cluster.run(3_000);
    };
    command(&mut cluster, 2);
    let mut promoted = Disk::default();
    promoted.log.hard.origin = Some(2);
    cluster.start_on(A, promoted);
    nodes(0, "bd").into_iter().for_each(|node| cluster.restart(node));
    cluster.isolated.clear();
    cluster.run(5_000);
    assert_eq!(cluster.status(C).role, Role::Recovering, "it recovers too early");
    command(&mut cluster, 3);
    assert_eq!(cluster.reads(C, "free"), Some(true));
}
