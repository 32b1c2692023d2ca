//! Upgrades across a change of level.

use std::io::{Read, Write};

use super::refusals::{WatchedLoad, refuses_nobody};
use super::*;

fn is_at_newest(cluster: &Cluster, id: &str) -> bool {
    cluster.identity(id).ends_with(&format!("bound {0}\nactive {0}\n", Level::NEWEST))
}

fn post(cluster: &Cluster, id: &str, path: &str) -> String {
    let (mut http, mut response) =
        (std::net::TcpStream::connect(cluster.node(id).http.to_string()).unwrap(), String::new());
    write!(http, "POST {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    http.read_to_string(&mut response).unwrap();
    response
}

#[test]
#[ignore = "any refusal fails it, so `.ci/run` gives it the machine to itself"]
fn an_upgrade_rolls_forward_back_and_forward_under_load_and_nobody_is_refused() {
    let (cluster, old) = of_previous_release(Spec::default(), 3);
    refuses_nobody(&cluster, || roll_back_and_forth(&cluster, &old, || {}));
}

#[test]
fn an_upgrade_rolls_forward_back_and_forward_under_contending_clients_that_wait() {
    roll_under_contention(true);
}

#[test]
fn an_upgrade_rolls_forward_back_and_forward_under_contending_clients_that_time_out() {
    roll_under_contention(false);
}

/// The previous release also runs the level before its own, until it is finalized.
#[test]
fn an_upgrade_rolls_from_a_previous_release_that_was_never_finalized() {
    let (cluster, old) = of_previous_release(Spec { level: Some(Level::OLDEST), ..Spec::default() }, 3);
    let watched = WatchedLoad::start(&cluster, true);
    roll_back_and_forth(&cluster, &old, || commit_on(&watched.load));
    watched.audit();
}

fn roll_under_contention(is_patient: bool) {
    let (cluster, old) = of_previous_release(Spec::default(), 3);
    let watched = WatchedLoad::start(&cluster, is_patient);
    roll_back_and_forth(&cluster, &old, || commit_on(&watched.load));
    watched.audit();
}

fn roll_back_and_forth(cluster: &Cluster, old: &Path, after_each_step: impl Fn()) {
    let (identity, level) = (cluster.identity("s0a"), cluster.local.config().founding_level);
    for (program, newest) in
        [(Path::new(SKEIN), Level::NEWEST), (old, PREVIOUS), (Path::new(SKEIN), Level::NEWEST)]
    {
        assert!(succeeds(cluster.tool("restart").arg("--binary").arg(program)).contains("Restarted 9 of 9"));
        assert_eq!(cluster.of_each(|it| (it.levels.bound, it.levels.newest)), [(level, newest); 9]);
        assert_eq!(cluster.identity("s0a"), identity);
        after_each_step();
    }
    assert!(succeeds(&mut cluster.tool("upgrade")).contains("can still be rolled back"));
    for _ in 0..2 {
        succeeds(&mut cluster.tool("upgrade --finalize"));
        assert_eq!(cluster.of_each(|it| it.levels.active), [Level::NEWEST; 9]);
    }
    fails_saying(cluster.tool("restart").arg("--binary").arg(old), "is too old");
    after_each_step();
    let active = cluster.metric("s2c", "skein_level", |labels| labels.contains("\"active\""));
    assert_eq!(active, u64::from(Level::NEWEST.0));
}

#[test]
fn finalizing_needs_every_node_and_changes_nothing_without() {
    let (cluster, _) = of_previous_release(Spec::default(), 1);
    let identity = cluster.identity("s0a");
    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    eventually("a warning", || succeeds(&mut cluster.tool("status")).contains("differ in version: s0c has"));
    fails_saying(&mut cluster.tool("upgrade --finalize"), "the program of s0c cannot read");
    cluster.fault(Fault::Kill, "s0c");
    fails_saying(&mut cluster.tool("upgrade --finalize"), "s0c does not");
    assert!(post(&cluster, "s0a", &format!("/level/activate/{}", Level::NEWEST)).contains("not bound"));
    assert!(post(&cluster, "s0a", "/level/bind/999").contains("cannot read"));
    assert_eq!(cluster.identity("s0a"), identity);
}

#[test]
fn binding_cuts_off_an_old_node_that_is_connected_and_finalizing_can_be_repeated() {
    let (cluster, _) = of_previous_release(Spec::default(), 1);
    ["s0a", "s0b"].into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    for id in ["s0a", "s0b"] {
        assert!(post(&cluster, id, &format!("/level/bind/{}", Level::NEWEST)).contains("200 OK"));
    }
    cluster.wait_until_logged("s0c", &["is too old", "turn it away"]);
    let before = cluster.of_each(|it| it.applied_index)[2];
    (0..20).for_each(|_| assert_eq!(cluster.ask("s0a", &["SET key 1"]), ok()));
    eventually("a warning", || succeeds(&mut cluster.tool("status")).contains("is not active everywhere"));
    assert_eq!(cluster.of_each(|it| it.applied_index)[2], before);

    succeeds(&mut cluster.tool("restart"));
    assert!(succeeds(&mut cluster.tool("upgrade")).contains("do not roll back"));
    succeeds(&mut cluster.tool("upgrade --finalize"));
    assert!(cluster.ids().iter().all(|id| is_at_newest(&cluster, id)));
}

#[test]
fn a_node_that_is_only_bound_does_not_abort_a_block_that_may_have_committed_elsewhere() {
    let cluster = Cluster::start_like(Spec { level: Some(Level::OLDEST), ..Spec::default() }, 1);
    assert!(post(&cluster, "s0a", &format!("/level/bind/{}", Level::NEWEST)).contains("200 OK"));
    let reply = cluster.connect("s0a").pipeline(&["MULTI", "MOVE seat 1", "EXEC"]).unwrap().pop().unwrap();
    assert!(reply.is_error("REFUSED"), "{reply:?}");
}

#[test]
fn a_bound_shard_refuses_a_flush_of_level_3_and_takes_those_of_level_4() {
    let cluster = Cluster::start_like(Spec { level: Some(Level::OLDEST), ..Spec::default() }, 2);
    assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
    for id in ["s1a", "s1b", "s1c"] {
        assert!(post(&cluster, id, &format!("/level/bind/{}", Level::NEWEST)).contains("200 OK"));
    }
    let reply = cluster.connect("s0a").call("FLUSHALL").unwrap();
    assert!(reply.is_error("REFUSED"), "{reply:?}");

    succeeds(&mut cluster.tool("upgrade --finalize"));
    for flush in ["FLUSHALL", "FLUSHDB", "EVAL return(redis.call('FLUSHALL')) 0"] {
        assert_eq!(cluster.ask("s0a", &["SELECT 1", "SET key 1"]), ok());
        assert_eq!(cluster.ask("s0a", &["SELECT 1", flush]), ok());
        assert_eq!(cluster.ask("s0a", &["SELECT 1", "SET key 2 NX"]), ok(), "{flush}");
    }
}

#[test]
fn a_node_of_an_added_shard_does_not_deny_a_new_command_before_it_has_heard_the_level() {
    let mut cluster = Cluster::start_like(Spec { level: Some(Level::OLDEST), ..Spec::default() }, 1);
    succeeds(&mut cluster.tool("upgrade --finalize"));
    cluster.resize("add-shard");
    let (old, new) = (["s0a", "s0b", "s0c"], ["s1a", "s1b", "s1c"]);
    let start_empty = || {
        for fault in [Fault::Kill, Fault::Wipe, Fault::Restart] {
            new.into_iter().for_each(|id| cluster.fault(fault, id));
        }
        eventually("its port", || {
            std::net::TcpStream::connect(cluster.node("s1c").client.to_string()).is_ok()
        });
        cluster.connect("s1c")
    };
    let command = "MOVE seat 1";

    // It hears only nodes that are at the founding level too.
    old.into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    let reply = start_empty().call(command).unwrap();
    assert!(reply.is_error("REFUSED"), "{reply:?}");

    // Its first clients wait for a second.
    let began = std::time::Instant::now();
    let mut client = start_empty();
    let queuing = std::thread::spawn(move || client.pipeline(&["MULTI", command]).unwrap().pop().unwrap());
    old.into_iter().for_each(|id| cluster.fault(Fault::Resume, id));
    let reply = queuing.join().unwrap();
    let has_given_up = reply.is_error("REFUSED") && began.elapsed() > Duration::from_secs(1);
    assert!(!matches!(reply, skein_cluster::resp::Reply::Error(_)) || has_given_up, "{reply:?}");
}

#[test]
fn after_finalizing_the_old_program_is_turned_away_and_old_or_empty_disks_are_bound() {
    let (cluster, old) = of_previous_release(Spec::default(), 1);
    let (copy, data) = (cluster.back_up("s0c"), cluster.local.data_dir("s0c"));
    succeeds(&mut cluster.tool("restart"));
    succeeds(&mut cluster.tool("upgrade --finalize"));
    cluster.write_to_every_replica(0);

    let with_old = cluster.local.clone().with_program(old);
    with_old.fault(Fault::Restart, "s0c").ok();
    cluster.wait_until_logged("s0c", &["this program is too old", "no way back"]);
    for is_restored in [false, true] {
        cluster.fault(Fault::Kill, "s0c");
        fs::remove_dir_all(&data).unwrap();
        if is_restored {
            skein_check::disk::copy(&copy, &data).unwrap();
        }
        let index =
            cluster.local.status().unwrap().nodes().flat_map(|it| &it.status).map(|it| it.log_index).max();
        with_old.fault(Fault::Restart, "s0c").unwrap();
        eventually("a warning", || succeeds(&mut cluster.tool("status")).contains("! s0c is too old"));
        cluster.wait_until_waiting("s0c");
        assert!(Some(cluster.of_each(|it| it.log_index)[2]) < index && !is_at_newest(&cluster, "s0c"));

        cluster.fault(Fault::Restart, "s0c");
        cluster.wait_until(ClusterStatus::is_healthy);
        assert!(is_at_newest(&cluster, "s0c"));
    }
}

#[test]
fn added_shards_and_successors_take_the_clusters_level() {
    let (mut cluster, _) = of_previous_release(Spec::default(), 1);
    cluster.resize("add-shard");
    assert_eq!(cluster.of_each(|it| it.levels.bound), [PREVIOUS; 6]);
    cluster.resize("remove-shard 0");
    succeeds(&mut cluster.tool("upgrade --finalize"));

    cluster.fault(Fault::Kill, "s1c");
    cluster.local = cluster.local.replace("s1c", Some(cluster.node("s1c").client.port)).unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert!(cluster.ids().iter().all(|id| is_at_newest(&cluster, id)));

    let mut cluster = Cluster::start_like(Spec { level: Some(PREVIOUS), ..Spec::default() }, 1);
    succeeds(&mut cluster.tool("upgrade --finalize"));
    cluster.resize("add-shard");
    assert_eq!(cluster.of_each(|it| it.levels.active), [Level::NEWEST; 6]);
}

#[test]
fn a_new_cluster_is_at_the_newest_level_and_a_restore_needs_that() {
    let new = Cluster::start(1);
    assert!(new.ids().iter().all(|id| is_at_newest(&new, id)));
    assert_eq!(new.ask("s0a", &["SET key 1"]), ok());
    let place = new.scratch.path().join("backup");
    succeeds(new.tool("backup").arg("--to").arg(&place));
    new.fault(Fault::Kill, "s0c");
    new.fault(Fault::Wipe, "s0c");
    new.local
        .clone()
        .with_program(earlier_program(PREVIOUS, new.scratch.path()))
        .fault(Fault::Restart, "s0c")
        .ok();
    new.wait_until_logged("s0c", &["was founded at level", "too old"]);

    let target = Cluster::start_like(Spec { level: Some(PREVIOUS), ..Spec::default() }, 1);
    fails_saying(target.tool("restore").arg("--from").arg(&place), "skein upgrade --finalize");
    succeeds(&mut target.tool("upgrade --finalize"));
    succeeds(target.tool("restore").arg("--from").arg(&place));
    assert_eq!(target.ask("s0a", &["GET key"]), crate::harness::text(1));
}
