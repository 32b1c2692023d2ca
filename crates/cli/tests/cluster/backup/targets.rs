//! The clusters that a restore fills, and those that it leaves alone.

use rustix::process::{Pid, Signal, kill_process};
use skein_check::unix_ms;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Address, Fault, LocalCluster, Ports, Spec};
use skein_data::RestoreStage;

use super::moments::reach_ms;
use super::{Place, Running, export};
use crate::deployment::Deployment;
use crate::harness::{Cluster, TIMEOUT, dated, eventually, fails_saying, ok, skein, succeeds, text};

#[test]
fn a_cluster_serves_nothing_until_a_restore_has_finished_whatever_is_killed() {
    let (source, target, place) = (Cluster::start(1), Cluster::start(2), Place::folder());
    (0..200).for_each(|n| {
        assert_eq!(source.ask("s0a", &[format!("SET past:{n} {}", "x".repeat(100_000))]), ok())
    });
    succeeds(&mut place.backup(&source, ""));
    let (other, of_target) = (Place::folder(), Place::folder());
    succeeds(&mut other.backup(&source, ""));
    succeeds(&mut of_target.backup(&target, ""));
    for command in ["SET probe 1", "DEL probe"] {
        assert!(!matches!(target.ask("s0a", &[command]), Reply::Error(_)));
    }

    let slow = Running(place.restore_into(target.local.dir(), "--rate 1MB").spawn().unwrap());
    target.wait_until(|status| {
        status.nodes().flat_map(|it| &it.status).all(|it| matches!(it.restore, RestoreStage::Filling(_)))
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop(slow);
    std::thread::scope(|scope| {
        for command in [
            "GET past:1",
            "SET past:1 y",
            "DBSIZE",
            "SCAN 0",
            "FLUSHALL",
            "EVAL return(redis.call('GET','past:2')) 0",
        ] {
            let mut client = target.connect("s0a");
            scope.spawn(move || {
                let reply = client.call(command).unwrap();
                assert!(reply.is_error("REFUSED"), "{command}: {reply:?}");
            });
        }
    });
    eventually("a warning", || {
        succeeds(&mut skein(target.local.dir(), "status")).contains("`skein restore` has finished")
    });
    fails_saying(&mut other.restore_into(target.local.dir(), ""), "a part of another backup");

    assert_eq!(source.ask("s0a", &["DEL past:1"]), Reply::Integer(1));
    succeeds(&mut place.backup(&source, ""));
    let mut again = Running(place.restore_into(target.local.dir(), "--rate 5MB").spawn().unwrap());
    for shard in 0..2 {
        let [leader, ..] = target.replicas(shard);
        target.fault(Fault::Kill, &leader);
        target.fault(Fault::Restart, &leader);
    }
    assert!(again.0.wait().unwrap().success());
    assert_eq!(export(&target, "").len(), 200);
    fails_saying(&mut place.restore_into(target.local.dir(), ""), "has data");
    // No change has the rows of a restore.
    assert!(succeeds(&mut of_target.backup(&target, "")).contains("cannot be incremental"));
}

#[test]
fn a_cluster_with_a_key_or_only_a_token_is_left_as_it_is() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    fails_saying(&mut place.restore_into(cluster.local.dir(), ""), "has data");
    fails_saying(&mut place.restore_into(cluster.local.dir(), "--shards 2"), "a cluster already");
    cluster.ask("s0a", &["MULTI".to_owned(), dated("ONCE cancel"), "DEL seat".to_owned(), "EXEC".to_owned()]);
    fails_saying(&mut place.restore_into(cluster.local.dir(), ""), "has data");
    assert_eq!(cluster.ask("s0a", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn a_cluster_that_uses_only_a_numbered_database_is_never_closed() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    succeeds(&mut place.backup(&cluster, ""));
    let (token, key) = (dated("ONCE cancel"), "SET job 1");
    for commands in [&["SELECT 15", key][..], &["SELECT 15", "MULTI", &token, "DEL job", "EXEC"]] {
        assert!(!matches!(cluster.ask("s0a", commands), Reply::Error(_)));
        fails_saying(&mut place.restore_into(cluster.local.dir(), ""), "has data");
        let status = cluster.wait_until(|_| true);
        assert!(status.nodes().flat_map(|it| &it.status).all(|it| it.restore == RestoreStage::Never));
    }
}

#[test]
fn a_folder_from_before_a_restore_does_not_start() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    assert_eq!(cluster.ask("s0a", &["SET seat bob"]), ok());
    cluster.local.stop().unwrap();
    let restored = place.restore(1, "");
    restored.fault(Fault::Kill, "s0c");
    std::fs::remove_dir_all(restored.local.data_dir("s0c")).unwrap();
    std::fs::rename(cluster.local.data_dir("s0c"), restored.local.data_dir("s0c")).unwrap();
    let refusal = restored.local.start().unwrap_err().to_string();
    assert!(refusal.contains(&cluster.local.config().cluster.to_string()), "{refusal}");
    assert_eq!(restored.ask("s0a", &["GET seat"]), text("ada"));
}

#[test]
fn a_locked_cluster_gives_its_rows_only_to_the_backup_role() {
    let (cluster, place) =
        (Cluster::start_like(Spec { locked: true, ..Spec::default() }, 1), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    let backup_as = |user: &str| {
        let mut command = place.command(&format!("backup --connect {} --to", cluster.node("s0a").client));
        command.arg("--credentials").arg(cluster.local.dir().join(format!("credentials/{user}.toml")));
        command
    };
    fails_saying(&mut backup_as("app"), "backup or admin role");
    succeeds(&mut backup_as("backup"));
    assert_eq!(place.restore(2, "--locked").ask("s1a", &["GET seat"]), text("ada"));
}

#[test]
fn a_restore_that_was_killed_just_after_its_cluster_opened_can_be_run_again() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    let restored = place.restore(1, "");
    // This is what such a kill leaves.
    std::fs::write(restored.local.dir().join("run/restoring"), "").unwrap();
    restored.local.stop().unwrap();
    succeeds(&mut place.restore_into(restored.local.dir(), "--shards 1"));
    assert_eq!(restored.ask("s0a", &["GET seat"]), text("ada"));
    fails_saying(&mut place.restore_into(restored.local.dir(), ""), "a restore of this backup has finished");
}

#[test]
fn a_restore_that_another_overtakes_succeeds_and_overwrites_nothing() {
    let (source, target, place) = (Cluster::start(1), Cluster::start(2), Place::folder());
    (0..50).for_each(|n| assert_eq!(source.ask("s0a", &[format!("SET {n} {}", "x".repeat(100_000))]), ok()));
    succeeds(&mut place.backup(&source, ""));
    let mut slow = Running(place.restore_into(target.local.dir(), "--rate 1MB").spawn().unwrap());
    target.wait_until(|status| {
        status.nodes().flat_map(|it| &it.status).any(|it| matches!(it.restore, RestoreStage::Filling(_)))
    });
    kill_process(Pid::from_child(&slow.0), Signal::STOP).unwrap();
    succeeds(&mut place.restore_into(target.local.dir(), ""));
    assert_eq!(target.ask("s0a", &["DBSIZE"]), Reply::Integer(50));
    assert_eq!(target.ask("s0a", &["FLUSHALL"]), ok());
    kill_process(Pid::from_child(&slow.0), Signal::CONT).unwrap();
    assert!(slow.0.wait().unwrap().success());
    assert_eq!(target.ask("s0a", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn a_client_that_waits_for_a_restores_new_cluster_never_sees_it_empty() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    let (scratch, ports) = (tempfile::tempdir().unwrap(), Ports::reserve(6).unwrap());
    let (dir, address) = (scratch.path().join("restored"), Address::loopback(ports.first()));
    let mut restoring =
        Running(place.restore_into(&dir, &format!("--shards 1 --port {}", address.port)).spawn().unwrap());
    let mut replies = Vec::new();
    while restoring.0.try_wait().unwrap().is_none() {
        replies.extend(Connection::open(&address, TIMEOUT).and_then(|mut client| client.call("GET seat")));
    }
    let mut restored = Cluster::adopt(LocalCluster::open(dir).unwrap(), ports, scratch);
    replies.retain(|reply| *reply != text("ada") && !reply.is_error("REFUSED"));
    assert_eq!((replies, restored.local.config().awaits_restore), (vec![], false));

    restored.resize("add-shard");
    restored.move_slots("0-16383", 1);
    assert_eq!(restored.ask("s1a", &["GET seat"]), text("ada"));
}

#[test]
fn a_deployment_that_is_made_for_a_restore_refuses_its_clients_until_it_has_the_data() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    let charge = ["MULTI".to_owned(), dated("ONCE charge"), "INCR sold".to_owned(), "EXEC".to_owned()];
    assert_eq!(cluster.ask("s0a", &["SET sold 7"]), ok());
    let answer = cluster.ask("s0a", &charge);
    succeeds(&mut place.backup(&cluster, ""));

    let mut new = Deployment::new("--for-restore");
    new.start(&["s0a", "s0b", "s0c"]);
    let remote = new.remote();
    eventually("a leader", || new.status().is_serving());
    let resend = || {
        let client =
            Connection::open_as(&remote.config.first_node().client, remote.credentials.as_ref(), TIMEOUT);
        client.unwrap().pipeline(&charge).unwrap().pop().unwrap()
    };
    assert!(resend().is_error("REFUSED"));
    eventually("a warning", || {
        succeeds(&mut new.skein("status --dir prod")).contains("`skein restore` has finished")
    });
    let mut restoring = Running(place.restore_into(&new.path("prod"), "").spawn().unwrap());
    eventually("the saved answer", || {
        let reply = resend();
        assert!(reply == answer || reply.is_error("REFUSED"), "{reply:?}");
        reply == answer
    });
    assert!(restoring.0.wait().unwrap().success() && !new.remote().config.awaits_restore);
    assert_eq!(new.ask("s0b", "GET sold"), text(8));
}

const UNFINISHED: &str = "until `skein restore` has finished";

#[test]
fn no_backup_or_export_has_a_moment_of_an_unfinished_restore() {
    let (source, target) = (Cluster::start(1), Cluster::start(2));
    let [place, followed, refused] = [(); 3].map(|()| Place::folder());
    (0..50).for_each(|n| assert_eq!(source.ask("s0a", &[format!("SET {n} {}", "x".repeat(400_000))]), ok()));
    succeeds(&mut place.backup(&source, ""));
    let _following = followed.follow(&target);
    let slow = Running(place.restore_into(target.local.dir(), "--rate 1MB").spawn().unwrap());
    target.wait_until(|status| {
        status.nodes().flat_map(|it| &it.status).all(|it| matches!(it.restore, RestoreStage::Filling(_)))
    });
    drop(slow);
    let closed_ms = unix_ms();

    fails_saying(&mut skein(target.local.dir(), "export"), UNFINISHED);
    fails_saying(&mut refused.backup(&target, ""), UNFINISHED);
    assert!(reach_ms(&followed) <= closed_ms);

    succeeds(&mut place.restore_into(target.local.dir(), ""));
    eventually("a new base", || reach_ms(&followed) > closed_ms);
    assert_eq!(followed.restore(1, "").ask("s0a", &["DBSIZE"]), Reply::Integer(50));
}

#[test]
fn a_followed_cluster_that_is_lost_during_a_restore_leaves_none_of_its_rows() {
    let (source, target) = (Cluster::start(1), Cluster::start(1));
    let [place, followed] = [(); 2].map(|()| Place::folder());
    (0..50).for_each(|n| assert_eq!(source.ask("s0a", &[format!("SET {n} {}", "x".repeat(400_000))]), ok()));
    succeeds(&mut place.backup(&source, ""));
    let following = followed.follow(&target);
    let slow = Running(place.restore_into(target.local.dir(), "--rate 1MB").spawn().unwrap());
    target.wait_until(|status| {
        status.nodes().flat_map(|it| &it.status).all(|it| matches!(it.restore, RestoreStage::Filling(_)))
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop((target, slow));
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(following);
    assert_eq!(followed.restore(1, "").ask("s0a", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn a_cluster_that_awaits_its_restore_is_neither_resized_nor_copied() {
    let (source, place) = (Cluster::start(1), Place::folder());
    assert_eq!(source.ask("s0a", &["SET seat ada"]), ok());
    succeeds(&mut place.backup(&source, ""));
    let target = Cluster::start_like(Spec { awaits_restore: true, ..Spec::default() }, 2);
    for command in ["move --slots 0-16383 --to 1", "add-shard", "remove-shard 1", "export"] {
        fails_saying(&mut skein(target.local.dir(), command), UNFINISHED);
    }
    fails_saying(&mut Place::folder().backup(&target, ""), UNFINISHED);

    succeeds(&mut place.restore_into(target.local.dir(), ""));
    succeeds(&mut skein(target.local.dir(), "move --slots 0-16383 --to 1"));
    assert_eq!(export(&target, "")["seat"]["value"], "ada");
}
