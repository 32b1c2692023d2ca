//! A replica that runs, but cannot save or apply, says so and does not hold up its shard.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, LearnerState, LocalCluster, Spec};

use crate::disks::{ARCHIVE_KEYS, archive_value, check_archive};
use crate::harness::{Cluster, dated, eventually, fails_saying, ok, preloading, skein, succeeds, text};
use crate::learners::{check_that_every_write_is_answered, two_ms_apart};
use crate::quarantine::{Damage, archive, archive_on};

/// One shard whose disks can be made to hang.
pub fn start() -> Cluster {
    Cluster::start_after(Spec::default(), 1, |local, scratch| {
        local.with_program(preloading("hung_disk.c", "HUNG_DISKS", scratch, scratch))
    })
}

/// Until this is dropped, a node's writes and syncs wait.
pub struct Hang(PathBuf);

impl Hang {
    /// Those of one thread, or of all if its name is empty.
    pub fn new(cluster: &Cluster, id: &str, thread: &str) -> Self {
        Self::named(cluster, id, "", thread)
    }

    /// One thread's reads wait instead.
    fn of_reads(cluster: &Cluster, id: &str, thread: &str) -> Self {
        Self::named(cluster, id, ".reads", thread)
    }

    fn named(cluster: &Cluster, id: &str, suffix: &str, thread: &str) -> Self {
        let path = cluster.scratch.path().join(format!("{}{suffix}", cluster.local.pid(id).unwrap()));
        fs::write(path.with_extension("new"), thread).unwrap();
        fs::rename(path.with_extension("new"), &path).unwrap();
        Self(path)
    }
}

impl Drop for Hang {
    fn drop(&mut self) {
        drop(fs::remove_file(&self.0));
    }
}

#[test]
fn a_hung_disk_is_noticed_on_a_shard_that_is_only_read() {
    let cluster = start();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    cluster.make_leader("s0a");
    // Until the write has been forgotten, there is still something to log.
    sleep(Duration::from_secs(4));
    let hang = Hang::new(&cluster, "s0a", "");
    cluster.wait_until(|status| status.leader(0).is_some_and(|leader| leader.id != "s0a"));
    cluster.wait_until_stalled("s0a", "its log has stalled");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("ada"));
    drop(hang);
    cluster.wait_until(ClusterStatus::is_healthy);
}

/// A write with a token is one that a node which is not ready hangs up on.
#[test]
fn a_stall_that_no_other_replica_is_spared_delays_a_write_and_closes_no_connection() {
    let cluster = Cluster::start_after(Spec { replicas: Some(1), ..Spec::default() }, 1, |local, scratch| {
        local.with_program(preloading("hung_disk.c", "HUNG_DISKS", scratch, scratch))
    });
    assert_eq!(cluster.ask("s0a", &["SET seat free"]), ok());
    let (mut client, once) = (cluster.connect("s0a"), format!("ONCE {}", dated("order")));
    let hang = Hang::new(&cluster, "s0a", "log-writer");
    client.send(&["MULTI", &once, "SET seat ada", "EXEC"]).unwrap();
    eventually("the stall", || cluster.metric("s0a", "skein_disk_stalled", |_| true) == 1);
    sleep(Duration::from_millis(500));
    drop(hang);
    let reply = (0..4).map(|_| client.receive().unwrap()).last().unwrap();
    assert!(matches!(reply, Reply::Array(_)) || reply.is_error("REFUSED"), "{reply:?}");
}

#[test]
fn an_election_while_all_stores_lag_closes_no_connection() {
    let cluster = archive_on(start());
    cluster.make_leader("s0a");
    let hangs = ["s0b", "s0c"].map(|id| Hang::of_reads(&cluster, id, "applier"));
    assert!(matches!(cluster.ask("s0a", &["APPEND past:0 x"]), Reply::Integer(_)));
    ["s0b", "s0c"].into_iter().for_each(|id| cluster.wait_until_stalled(id, "its store has stalled"));
    cluster.fault(Fault::Kill, "s0a");

    // A node that has had no leader for a second does hang up, and on a busy machine an election can take that long.
    eventually("connections that outlast their refusals", || {
        let mut clients = ["s0b", "s0c"].map(|id| cluster.connect(id));
        (0..8).all(|at| {
            sleep(Duration::from_millis(250));
            clients[at % 2].pipeline(&["GET past:0"]).is_ok_and(|replies| replies[0].is_error("REFUSED"))
        })
    });
    drop(hangs);
    assert!(cluster.ask("s0b", &["GET past:0"]) == text(archive_value(0) + "x"));
}

#[test]
fn a_node_whose_reads_hang_sends_away_a_client_that_waits_for_them() {
    let cluster = archive_on(start());
    cluster.make_leader("s0a");
    let keys: Vec<_> = (0..ARCHIVE_KEYS).map(|number| format!("past:{number}")).collect();
    let _hang = Hang::of_reads(&cluster, "s0a", "bulk-prefetcher");
    // It is answered if another node has come to lead meanwhile.
    if let Err(end) = cluster.connect("s0a").pipeline(&[format!("EXISTS {}", keys.join(" "))]) {
        assert!(matches!(end.kind(), ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset), "{end}");
    }
}

#[test]
fn a_node_answers_and_says_so_while_its_file_system_hangs() {
    let cluster = start();
    let hangs = ["", ".folders"].map(|calls| Hang::named(&cluster, "s0c", calls, ""));
    eventually("the warning", || cluster.get("s0c", "/status").1.contains("folder_hangs"));
    cluster.wait_until_stalled("s0c", "its log has stalled");
    assert_eq!(cluster.get("s0c", "/live").0, 200);
    drop(hangs);
    cluster.wait_until(ClusterStatus::is_healthy);
}

#[test]
fn a_leader_whose_reads_hang_gives_way_although_it_can_save() {
    let cluster = archive_on(start());
    cluster.make_leader("s0a");
    // So many keys are fetched by this thread, whatever the system has cached.
    let keys: Vec<_> = (0..ARCHIVE_KEYS).map(|number| format!("past:{number}")).collect();
    let hang = Hang::of_reads(&cluster, "s0a", "bulk-prefetcher");
    let reply = cluster.ask("s0b", &[format!("EXISTS {}", keys.join(" "))]);
    assert_eq!(reply, Reply::Integer(ARCHIVE_KEYS as i64));
    cluster.wait_until_stalled("s0a", "its store has stalled");
    drop(hang);
    cluster.wait_until(ClusterStatus::is_healthy);
}

#[test]
fn a_leader_whose_walk_over_the_keys_hangs_gives_way() {
    let cluster = archive_on(start());
    cluster.make_leader("s0a");
    let hang = Hang::of_reads(&cluster, "s0a", "scanner");
    assert!(matches!(cluster.ask("s0b", &["DBSIZE"]), Reply::Integer(_)));
    cluster.wait_until_stalled("s0a", "its store has stalled");
    drop(hang);
    cluster.wait_until(ClusterStatus::is_healthy);
}

/// No request waits for the search for expired keys, but the same thread reads for walks.
#[test]
fn a_leader_whose_read_of_the_expiry_index_hangs_gives_way() {
    let cluster = start();
    assert_eq!(cluster.ask("s0a", &["SET hold ada EX 100000"]), ok());
    let cluster = archive_on(cluster);
    cluster.make_leader("s0a");
    let hang = Hang::of_reads(&cluster, "s0a", "scanner");
    // The search for this key also comes upon the table that has the later deadline.
    assert_eq!(cluster.ask("s0a", &["SET short bob PX 100"]), ok());
    cluster.wait_until_stalled("s0a", "its store has stalled");
    assert!(matches!(cluster.ask("s0b", &["DBSIZE"]), Reply::Integer(_)));
    drop(hang);
    cluster.wait_until(ClusterStatus::is_healthy);
}

/// That thread also reads the keys that it has found. Here the index is sound, and only the key's own block hangs.
#[test]
fn a_leader_whose_read_of_a_due_key_hangs_gives_way() {
    // The key must be in a table before it is due, however long that takes on this machine.
    let (mut cluster, mut lifetime) = (start(), Duration::from_secs(15));
    let (hang, left) = loop {
        let (set, began) =
            (format!("SET hold {} EX {}", archive_value(0), lifetime.as_secs()), Instant::now());
        assert_eq!(cluster.ask("s0a", &[set]), ok());
        cluster = archive_on(cluster);
        cluster.make_leader("s0a");
        let hang = Hang::named(&cluster, "s0a", ".large", "scanner");
        match lifetime.checked_sub(began.elapsed()) {
            Some(left) => break (hang, left),
            None => lifetime = 2 * began.elapsed(),
        }
    };
    sleep(left);
    cluster.wait_until_stalled("s0a", "its store has stalled");
    assert!(matches!(cluster.ask("s0b", &["DBSIZE"]), Reply::Integer(_)));
    drop(hang);
    cluster.wait_until(ClusterStatus::is_healthy);
}

/// Those that are served from memory say nothing of the disk.
#[test]
fn reads_count_as_hung_although_other_requests_go_on() {
    let cluster = archive_on(start());
    cluster.make_leader("s0a");
    let keys: Vec<_> = (0..ARCHIVE_KEYS).map(|number| format!("past:{number}")).collect();
    let load = cluster.load();
    let hang = Hang::of_reads(&cluster, "s0a", "bulk-prefetcher");
    let reply = cluster.ask("s0b", &[format!("EXISTS {}", keys.join(" "))]);
    assert_eq!(reply, Reply::Integer(ARCHIVE_KEYS as i64));
    cluster.wait_until_stalled("s0a", "its store has stalled");
    drop(hang);
    cluster.audit(load);
}

#[test]
fn a_healthy_replica_restarts_beside_a_hung_disk_after_a_confirmation() {
    let cluster = start();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let [leader, hung, healthy] = cluster.replicas(0);
    let hang = Hang::new(&cluster, &hung, "");
    cluster.fault(Fault::Reboot, &healthy);
    cluster.confirm_without(&hung);
    assert_eq!(cluster.ask(&leader, &["GET seat"]), text("ada"));
    let load = cluster.load();
    drop(hang);
    cluster.audit(load);
}

/// Runs `skein replace`, whose new node gets a disk that can hang too, and reads the folder again.
fn replace(cluster: &mut Cluster, words: &str) {
    let program = cluster.scratch.path().join("skein");
    let command = skein(cluster.local.dir(), &format!("replace {words}"));
    succeeds(Command::new(&program).args(command.get_args()));
    cluster.local = LocalCluster::open(cluster.local.dir()).unwrap().with_program(program);
}

/// The successor needs the hung node's answer, and that node has a note about the successor to save.
#[test]
fn a_successor_waits_while_a_peers_disk_hangs() {
    let mut cluster = start();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let [leader, hung, dead] = cluster.replicas(0);
    cluster.fault(Fault::Kill, &dead);
    let hang = Hang::new(&cluster, &hung, "");
    cluster.wait_until_stalled(&hung, "its log has stalled");
    fails_saying(&mut skein(cluster.local.dir(), &format!("replace {dead}")), "cannot save");
    replace(&mut cluster, &format!("{dead} --force"));
    let successor = cluster.wait_until_asked(&hung, "unsafe-recover");
    assert!(successor.starts_with(&dead) && cluster.wait_until_waiting(&successor).contains(&hung));
    drop(hang);
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask(&leader, &["GETSET seat bob"]), text("ada"));
}

/// It goes on serving its clients, but takes no more blocks, so its log never has the claim.
#[test]
#[ignore = "on a swamped machine the two other disks stall too, so `.ci/run` runs it alone"]
fn a_server_whose_disk_hangs_answers_every_write_before_it_is_replaced() {
    let mut cluster = Cluster::start_after(two_ms_apart(), 2, |local, scratch| {
        local.with_program(preloading("hung_disk.c", "HUNG_DISKS", scratch, scratch))
    });
    cluster.make_leader("s0a");
    let _hang = Hang::new(&cluster, "s0b", "");
    let padding = format!("SET {} {}", cluster.key(0, "pad"), "x".repeat(1 << 19));
    (0..160).for_each(|_| assert_eq!(cluster.ask("s0a", &[&padding]), ok()));
    cluster.wait_until_stalled("s0b", "has stalled");
    // The command asks to be repeated if the shard, which has no disk to spare, is slow to agree.
    check_that_every_write_is_answered(&mut cluster, &["replace s0b"; 5]);
    assert!(cluster.log("s0b").contains("closes its client ports"));
}

/// `skein replace` promotes a learner that has caught up, and the old server then never rejoins.
#[test]
fn a_learner_whose_disk_hangs_has_not_caught_up() {
    let mut cluster = start();
    replace(&mut cluster, "s0b --no-promote");
    let id = &cluster.local.config().learners[0].node.id;
    let state = |status: &ClusterStatus| status.shards[0].learners[0].status.as_ref()?.learner;
    let hang = Hang::new(&cluster, id, "log-writer");
    let has_stalled = |status: &ClusterStatus| {
        status.shards[0].learners[0].problem.as_ref().is_some_and(|problem| problem.contains("has stalled"))
    };
    assert_ne!(state(&cluster.wait_until(has_stalled)), Some(LearnerState::CaughtUp));
    drop(hang);
    cluster.wait_until(|status| state(status) == Some(LearnerState::CaughtUp));
}

#[test]
fn a_snapshot_is_taken_from_whichever_peer_is_sound() {
    let cluster = archive_on(start());
    // One of the two is the peer whose log is copied.
    for damaged in ["s0b", "s0c"] {
        let hang = Hang::new(&cluster, damaged, "repair");
        Damage::new(&cluster, damaged, 1, |_, value| vec![value]);
        [Fault::Kill, Fault::Wipe, Fault::Reboot].into_iter().for_each(|fault| cluster.fault(fault, "s0a"));
        cluster.wait_until(|status| status.shards[0].nodes[0].is_active());
        drop(hang);
        eventually("the repair", || cluster.metric(damaged, "skein_tables_repaired_total", |_| true) > 0);
    }
    cluster.make_leader("s0a");
    check_archive(&cluster, "s0a");
}

#[test]
fn a_disk_that_cannot_read_back_a_new_table_stops_its_node_and_costs_no_data() {
    let cluster = start();
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let pid = cluster.local.pid("s0c").unwrap();
    fs::write(cluster.scratch.path().join(format!("{pid}.unreadable")), "").unwrap();
    // This makes every replica write a table.
    assert_eq!(
        cluster.ask("s0a", &["MULTI", "FLUSHALL", "SET seat bob", "EXEC"]),
        Reply::Array(vec![ok(), ok()])
    );
    let quarantine = cluster.local.data_dir("s0c").join("quarantine");
    eventually("it to end", || cluster.local.pid("s0c").is_none() || quarantine.exists());
    assert!(!quarantine.exists(), "its log and its store were sound");
    cluster.fault(Fault::Reboot, "s0c");
    cluster.make_leader("s0c");
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("bob"));
    assert!(!quarantine.exists(), "its log and its store were sound");
}

/// Kills `ids`, and leaves them a log that they cannot apply: it reads a key that is damaged there, and of which their
/// peers have kept no trace.
fn damage_beyond_repair(cluster: &Cluster, ids: &[&str], sound: &str) {
    for id in ids {
        cluster.fault(Fault::Kill, id);
        Damage::new(cluster, id, 1, |_, value| vec![value]);
    }
    cluster.ask(sound, &["APPEND past:1 !"]);
    assert_eq!(cluster.ask(sound, &["FLUSHALL"]), ok());
    assert_eq!(cluster.ask(sound, &[format!("SET seat {}", archive_value(0))]), ok());
    for id in cluster.ids().into_iter().filter(|id| !ids.contains(id)) {
        eventually("a checkpoint", || cluster.metric(id, "skein_store_bytes", |_| true) < 1 << 20);
    }
}

fn wait_until_replaced(cluster: &Cluster, id: &str) {
    let place = cluster.local.config().find(id).unwrap().0;
    cluster.wait_until(|status| {
        let node = status.node(place);
        // Both sizes are 0 until it has looked.
        node.is_active()
            && node.status.as_ref().is_some_and(|it| it.disk_free_bytes > 0 && it.store_bytes < 8 << 20)
    });
    assert!(!cluster.local.data_dir(id).join("quarantine").exists(), "its log was sound");
}

/// Leaves `s0a` running on a store that is beyond repair.
fn get_stuck(cluster: &Cluster) {
    damage_beyond_repair(cluster, &["s0a"], "s0b");
    let earlier = cluster.log("s0a").len();
    cluster.fault(Fault::Reboot, "s0a");
    eventually("its start to be logged", || cluster.log("s0a")[earlier..].contains(": started "));
    eventually("it to catch up", || cluster.log("s0a").contains("is damaged"));
    cluster.wait_until(|status| {
        status.shards[0].nodes[0].status.as_ref().is_some_and(|it| it.waiting.is_none())
    });
}

/// The node must not restart for its new store before `mend`, for it would then wait for an operator.
fn is_replaced_only_after(cluster: &Cluster, mend: impl FnOnce()) {
    let starts = || cluster.log("s0a").matches("started").count();
    let before = starts();
    // Twice the time after which it gives up the repair.
    sleep(Duration::from_secs(10));
    assert_eq!(starts(), before);
    mend();
    wait_until_replaced(cluster, "s0a");
    assert!(cluster.ask("s0b", &["GETSET seat bob"]) == text(archive_value(0)));
    cluster.make_leader("s0a");
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("bob"));
}

#[test]
fn a_store_that_is_beyond_repair_is_replaced_once_a_dead_peer_is_back() {
    let cluster = archive();
    get_stuck(&cluster);
    cluster.fault(Fault::Kill, "s0c");
    is_replaced_only_after(&cluster, || cluster.fault(Fault::Reboot, "s0c"));
}

#[test]
fn and_once_a_peer_whose_log_hangs_can_save_again() {
    let cluster = archive_on(start());
    get_stuck(&cluster);
    let hang = Hang::new(&cluster, "s0c", "log-writer");
    is_replaced_only_after(&cluster, || drop(hang));
}

#[test]
fn among_five_it_is_replaced_although_a_peer_is_dead() {
    let cluster = archive_on(Cluster::start_like(Spec { replicas: Some(5), ..Spec::default() }, 1));
    get_stuck(&cluster);
    cluster.fault(Fault::Kill, "s0c");
    wait_until_replaced(&cluster, "s0a");
    assert!(cluster.ask("s0b", &["GET seat"]) == text(archive_value(0)));
}

#[test]
fn two_replicas_that_are_stuck_on_the_same_damage_after_a_crash_are_both_mended() {
    let cluster = archive_on(Cluster::start_like(Spec { replicas: Some(5), ..Spec::default() }, 1));
    damage_beyond_repair(&cluster, &["s0a", "s0b"], "s0c");
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    assert!(cluster.ask("s0c", &["GET seat"]) == text(archive_value(0)));
    let load = cluster.load();
    ["s0a", "s0b"].into_iter().for_each(|id| wait_until_replaced(&cluster, id));
    cluster.audit(load);
}
