//! A following backup goes on saving, whatever befalls the nodes, and offers only the moments that it has.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use skein_check::unix_ms;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use super::moments::reach_ms;
use super::{Place, Running};
use crate::harness::{Cluster, eventually, ok, succeeds, text};

#[test]
fn a_silent_leader_holds_up_no_save() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    let _following = place.follow(&cluster);
    // A backup that waits for the silent node saves nothing for over 2 s, so it fails every attempt.
    eventually("a save soon after a failover", || {
        cluster.wait_until(ClusterStatus::is_healthy);
        cluster.make_leader("s0a");
        let led_ms = unix_ms();
        eventually("a save under that leader", || reach_ms(&place) > led_ms);
        cluster.fault(Fault::Pause, "s0a");
        let paused_ms = unix_ms();
        assert_eq!(cluster.ask("s0b", &["SET seat ann"]), ok());
        eventually("a save under the next", || reach_ms(&place) > paused_ms);
        let took_ms = unix_ms() - paused_ms;
        cluster.fault(Fault::Resume, "s0a");
        took_ms < 2_000
    });
}

#[test]
fn late_news_of_an_old_restore_does_not_end_the_saving() {
    const FOUNDERS: [&str; 3] = ["s0a", "s0b", "s0c"];
    const ADDED: [&str; 3] = ["s1a", "s1b", "s1c"];
    let [old, place] = [(); 2].map(|()| Place::folder());
    succeeds(&mut old.backup(&Cluster::start(1), ""));
    let mut cluster = Cluster::start(1);
    succeeds(&mut old.restore_into(cluster.local.dir(), ""));
    cluster.resize("add-shard");
    cluster.move_slots("0-16383", 1);
    sleep(Duration::from_secs(1));
    FOUNDERS.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let _following = place.follow(&cluster);
    FOUNDERS.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);

    // Now it has to ask the founders.
    ADDED.into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    sleep(Duration::from_secs(4));
    ADDED.into_iter().for_each(|id| cluster.fault(Fault::Resume, id));
    assert_eq!(cluster.ask("s1a", &["SET seat ann"]), ok());
    let written_ms = unix_ms();
    eventually("a later save", || reach_ms(&place) > written_ms);
}

#[test]
fn no_moment_behind_a_transaction_in_doubt_is_offered() {
    let (cluster, place) =
        (Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 3), Place::folder());
    let [count, seat, wallet] = [0, 1, 2].map(|shard| cluster.key(shard, "key"));
    let following = place.follow(&cluster);
    let signal = |signal| kill_process(Pid::from_child(&following.0), signal).unwrap();
    // Its cursor is to move once more, long after the fault.
    signal(Signal::STOP);
    let mut answered_ms = Vec::new();
    let mut write = || {
        for (node, key) in
            [("s1a", &cluster.key(1, "other")), ("s2a", &cluster.key(2, "other")), ("s0a", &count)]
        {
            assert!(matches!(cluster.ask(node, &[format!("INCR {key}")]), Reply::Integer(_)));
        }
        answered_ms.push(unix_ms());
        sleep(Duration::from_millis(100));
    };
    (0..3).for_each(|_| write());
    // This links the two shards.
    assert_eq!(cluster.ask("s1a", &[format!("MSET {seat} free {wallet} 9")]), ok());
    let mut booking = cluster.connect("s1a");
    cluster.fault(Fault::Pause, "s2a");
    std::thread::spawn(move || booking.call(&format!("MSET {seat} ann {wallet} 0")));
    sleep(Duration::from_millis(50));
    cluster.fault(Fault::CutCrossShard, "s1a");
    cluster.fault(Fault::Resume, "s2a");
    (0..30).for_each(|_| write());
    let before_ms = reach_ms(&place);
    signal(Signal::CONT);
    eventually("another save", || (write(), reach_ms(&place) > before_ms).1);
    (0..20).for_each(|_| write());
    drop(following);
    write();

    let moment_ms = reach_ms(&place);
    let restored = place.restore(1, &format!("--until {moment_ms}"));
    let Reply::Integer(has) = restored.ask("s0a", &[format!("INCRBY {count} 0")]) else { panic!() };
    let lacking_ms = answered_ms[has as usize];
    assert!(lacking_ms + 100 >= moment_ms, "{moment_ms} lacks a write of {lacking_ms}");
}

#[test]
fn it_ends_with_an_error_once_its_place_cannot_be_read() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    let mut following = place.follow(&cluster);
    std::fs::remove_file(format!("{}/skein-backup", place.name)).unwrap();
    eventually("its end", || following.0.try_wait().unwrap().is_some_and(|status| !status.success()));
}

#[test]
fn a_second_gap_during_its_new_base_does_not_end_it() {
    let cluster = Cluster::start_after(Spec::default(), 1, |local, _| {
        let config = std::fs::read_to_string(local.config_path()).unwrap();
        std::fs::write(local.config_path(), format!("keep_changes = \"3s\"\n{config}")).unwrap();
        local
    });
    (0..12).for_each(|n| _ = cluster.ask("s0a", &[format!("SETRANGE pad{n} 500000 x")]));
    let (place, (output, pipe)) = (Place::folder(), std::io::pipe().unwrap());
    let mut command = place.backup(&cluster, "--follow --rate 2MB");
    let following =
        Running(command.stdin(Stdio::null()).stdout(pipe.try_clone().unwrap()).stderr(pipe).spawn().unwrap());
    drop(command);
    let signal = |signal| kill_process(Pid::from_child(&following.0), signal).unwrap();
    let mut lines = BufReader::new(output).lines().map(Result::unwrap);
    for stage in ["following", "Copying all data"] {
        assert!(lines.any(|line| line.contains(stage)));
        signal(Signal::STOP);
        let is_empty =
            |id| cluster.local.data_dir(id).join("changes").read_dir().is_ok_and(|files| files.count() == 0);
        eventually("the changes to go", || {
            cluster.ask("s0a", &["INCR n"]);
            cluster.ids().into_iter().all(is_empty)
        });
        signal(Signal::CONT);
    }
    let resumed_ms = unix_ms();
    eventually("a later save", || reach_ms(&place) > resumed_ms);
}

#[test]
fn it_adds_no_half_of_a_transaction_that_one_shard_has_lost() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    let [seat, wallet] = [0, 1].map(|shard| cluster.key(shard, "n"));
    let write =
        |value| assert_eq!(cluster.ask("s0a", &[format!("MSET {seat} {value} {wallet} {value}")]), ok());
    write("kept");
    succeeds(&mut place.backup(&cluster, ""));
    let kept_ms = reach_ms(&place);
    let torn_ms = cluster.roll_back_some_after(&["s1a", "s1b", "s1c"], || {
        write("torn");
        // The first shard has then committed its half.
        assert_eq!(cluster.ask("s0a", &[format!("SET {seat} torn")]), ok());
        unix_ms()
    });
    write("later");
    drop(place.follow(&cluster));

    place.restores_nothing(&format!("--until {}", torn_ms + 10), "has no backup of");
    for (options, value) in [(format!("--until {kept_ms}"), "kept"), (String::new(), "later")] {
        let restored = place.restore(1, &options);
        assert_eq!(
            [&seat, &wallet].map(|key| restored.ask("s0a", &[format!("GET {key}")])),
            [text(value), text(value)]
        );
    }
}

#[test]
fn it_ends_with_an_error_when_a_shard_is_rolled_back() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    let [seat, wallet] = [0, 1].map(|shard| cluster.key(shard, "n"));
    let write =
        |value| assert_eq!(cluster.ask("s0a", &[format!("MSET {seat} {value} {wallet} {value}")]), ok());
    write("kept");
    let mut following = place.follow(&cluster);
    let pid = Pid::from_child(&following.0);
    kill_process(pid, Signal::STOP).unwrap();
    cluster.roll_back_some_after(&["s1a", "s1b", "s1c"], || {
        write("torn");
        // The first shard has then committed its half.
        assert_eq!(cluster.ask("s0a", &[format!("SET {seat} torn")]), ok());
    });
    kill_process(pid, Signal::CONT).unwrap();

    eventually("its end", || following.0.try_wait().unwrap().is_some_and(|status| !status.success()));
    let restored = place.restore(1, "");
    let values = [&seat, &wallet].map(|key| restored.ask("s0a", &[format!("GET {key}")]));
    assert_eq!(values, [text("kept"), text("kept")]);
}
