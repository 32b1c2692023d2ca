//! A wall clock that is wrong for a moment takes no key from a copy.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use skein_check::unix_ms;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use super::{Place, export};
use crate::harness::{Cluster, ok, preloading, succeeds, text};

/// Two shards with a session each, and a way to move the clock of the second.
fn start() -> (Cluster, [String; 2], impl Fn(i64)) {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 2);
    let path = cluster.scratch.path().join("offset");
    fs::write(&path, 0_i64.to_ne_bytes()).unwrap();
    let program = preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &path, cluster.scratch.path());
    cluster.local.clone().with_program(program).fault(Fault::Restart, "s1a").unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    let sessions = [0, 1].map(|shard| cluster.key(shard, "session"));
    sessions.iter().for_each(|key| assert_eq!(cluster.ask("s0a", &[format!("SET {key} ann EX 3600")]), ok()));
    let offset = File::options().write(true).open(path).unwrap();
    (cluster, sessions, move |offset_s| offset.write_all_at(&offset_s.to_ne_bytes(), 0).unwrap())
}

#[test]
fn an_export_has_the_keys_that_live_at_its_moment() {
    let (cluster, sessions, set_clock) = start();
    (0..20).for_each(|n| assert_eq!(cluster.ask("s0a", &[format!("SET {n} {}", "x".repeat(400_000))]), ok()));
    let keys = std::thread::scope(|scope| {
        let slow = scope.spawn(|| export(&cluster, "--rate 1MB"));
        sleep(Duration::from_secs(2));
        set_clock(7_200);
        assert_eq!(cluster.ask("s0a", &[format!("SET {} 1", cluster.key(1, "seat"))]), ok());
        set_clock(0);
        slow.join().unwrap()
    });
    assert!(sessions.iter().all(|key| keys.contains_key(key)), "{:?}", keys.keys());
}

#[test]
fn a_restore_has_the_lifetimes_of_keys_that_have_moved_meanwhile() {
    let ((cluster, sessions, set_clock), place) = (start(), Place::folder());
    succeeds(&mut place.backup(&cluster, ""));
    for (offset_s, to) in [(7_200, 1), (1_800, 0), (-900, 1)] {
        set_clock(offset_s);
        cluster.move_slots("0-16383", to);
        set_clock(0);
        assert!(!succeeds(&mut place.backup(&cluster, "")).contains("cannot be incremental"));
        let restored = place.restore(1, "");
        for key in &sessions {
            let left = restored.ask("s0a", &[format!("TTL {key}")]);
            assert!(matches!(left, Reply::Integer(3_000..3_660)), "{key} has {left:?} after {offset_s}");
        }
    }
}

#[test]
fn a_backup_after_a_rollback_is_the_latest_although_its_timestamps_are_lower() {
    let ((cluster, [_, session], set_clock), place) = (start(), Place::folder());
    let wrong = cluster.local.clone().with_program(cluster.scratch.path().join("skein"));
    cluster.roll_back_after(|| {
        wrong.fault(Fault::Restart, "s1a").unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
        set_clock(7_200);
        assert_eq!(cluster.ask("s0a", &[format!("SET {session} undone")]), ok());
        set_clock(0);
        succeeds(&mut place.backup(&cluster, ""));
    });
    for (value, options) in [("bob", "--full"), ("cy", "")] {
        assert_eq!(cluster.ask("s0a", &[format!("SET {session} {value}")]), ok());
        assert!(!succeeds(&mut place.backup(&cluster, options)).contains("cannot be incremental"));
        succeeds(&mut place.command("prune-backup --keep 0s --from"));
        assert_eq!(place.restore(1, "").ask("s0a", &[format!("GET {session}")]), text(value));
    }
}

#[test]
fn a_restore_until_a_time_has_all_earlier_writes_while_timestamps_are_ahead() {
    let ((cluster, [quiet, _], set_clock), place) = (start(), Place::folder());
    let increment = [format!("INCR {}", cluster.key(1, "count"))];
    succeeds(&mut place.backup(&cluster, ""));
    set_clock(7_200);
    succeeds(&mut place.backup(&cluster, ""));
    set_clock(0);
    (1..=20).for_each(|count| assert_eq!(cluster.ask("s0a", &increment), Reply::Integer(count)));
    sleep(Duration::from_millis(100));
    let until_ms = unix_ms();
    sleep(Duration::from_millis(100));
    assert_eq!(cluster.ask("s0a", &[format!("SET {quiet} mistake")]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    let restored = place.restore(1, &format!("--until {until_ms}"));
    assert_eq!(restored.ask("s0a", &increment), Reply::Integer(21));
    assert_eq!(restored.ask("s0a", &[format!("GET {quiet}")]), text("ann"));
}
