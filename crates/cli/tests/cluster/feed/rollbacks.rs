//! Shards go back to copies that were made after a cursor, so the cursor itself shows nothing wrong.

use rustix::process::{Pid, Signal, kill_process};

use super::*;

const FIRST: [&str; 3] = ["s0a", "s0b", "s0c"];
const SECOND: [&str; 3] = ["s1a", "s1b", "s1c"];

/// How long a feed usually waits for a shard without slots.
const PASSES_AFTER: std::time::Duration = std::time::Duration::from_secs(5);

/// The feed from `cursor` must show just these transactions, and then end with the error of a rollback.
#[track_caller]
fn until_it_fails(cluster: &Cluster, cursor: &str, whole: &[Value]) {
    let (mut feed, began, mut shown) = (Lines::resume(cluster, cursor), Instant::now(), Vec::new());
    while let Ok(line) = feed.lines.recv_timeout(TIMEOUT) {
        let line: Value = serde_json::from_str(&line).unwrap();
        line["cursor"].as_str().unwrap().clone_into(&mut feed.cursor);
        shown.extend(Some(line["changes"].clone()).filter(|changes| *changes != json!([])));
        assert!(whole.starts_with(&shown), "the feed should have ended, but shows {shown:?}");
        assert!(began.elapsed() < TIMEOUT, "the feed goes on");
    }
    assert_eq!(shown, whole);
    fails_saying(&mut from(cluster, &feed.cursor), "rolled back");
}

#[track_caller]
fn shows_nothing(feed: &Lines) {
    let end = Instant::now() + 3 * PASSES_AFTER;
    while let Ok(line) = feed.lines.recv_timeout(end.saturating_duration_since(Instant::now())) {
        assert!(line.contains(r#""changes":[]"#), "the feed should wait, but shows {line}");
    }
}

/// Once this returns, the key's shard has committed whatever it did to the key before.
fn overwrite(cluster: &Cluster, key: &str) {
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} last")]), ok());
}

#[test]
fn the_feed_ends_before_a_transaction_that_one_of_its_shards_has_lost() {
    let cluster = Cluster::start(2);
    let (cursor, [seat, wallet]) =
        (Lines::start(&cluster).stop(), [0, 1].map(|shard| cluster.key(shard, "n")));
    let write =
        |value| assert_eq!(cluster.ask("s0a", &[format!("MSET {seat} {value} {wallet} {value}")]), ok());
    write("kept");
    // This one changes nothing on the second shard, which is no loss.
    cluster.ask("s0a", &["MULTI", &format!("GET {wallet}"), &format!("SET {seat} read"), "EXEC"]);
    cluster.roll_back_some_after(&SECOND, || (write("torn"), overwrite(&cluster, &seat)));
    let whole = [json!([set(&seat, "kept"), set(&wallet, "kept")]), json!([set(&seat, "read")])];
    until_it_fails(&cluster, &cursor, &whole);

    let mut anew = Lines::start(&cluster);
    write("later");
    assert_eq!(anew.transaction(), json!([set(&seat, "later"), set(&wallet, "later")]));
}

#[test]
fn the_feed_ends_at_a_move_that_its_source_has_lost() {
    let cluster = Cluster::start(2);
    let (cursor, wallet) = (Lines::start(&cluster).stop(), cluster.key(1, "n"));
    cluster.roll_back_some_after(&SECOND, || {
        (cluster.move_slots("8192-16383", 0), overwrite(&cluster, &wallet))
    });
    until_it_fails(&cluster, &cursor, &[]);
}

/// Gives the second key to a new shard, does `work`, and has the former owner go back to before that. Returns an earlier cursor too.
fn lose_a_move_to_a_new_shard(work: impl FnOnce(&Cluster, &[String; 2])) -> (Cluster, String) {
    let mut cluster = Cluster::start(2);
    let (cursor, keys) = (Lines::start(&cluster).stop(), [0, 1].map(|shard| cluster.key(shard, "n")));
    cluster.resize("add-shard");
    cluster.roll_back_some_after(&SECOND, || {
        cluster.move_slots("8192-16383", 2);
        work(&cluster, &keys);
        overwrite(&cluster, &keys[0]);
    });
    (cluster, cursor)
}

#[test]
fn the_feed_ends_before_a_transaction_with_a_new_shard_whose_source_has_lost_the_move() {
    let (cluster, cursor) = lose_a_move_to_a_new_shard(|cluster, [seat, wallet]| {
        assert_eq!(cluster.ask("s0a", &[format!("MSET {seat} moved {wallet} moved")]), ok());
    });
    until_it_fails(&cluster, &cursor, &[]);
}

#[test]
fn the_feed_ends_once_a_source_hears_of_a_move_to_a_new_shard_that_it_has_lost() {
    let (cluster, cursor) = lose_a_move_to_a_new_shard(|cluster, [_, wallet]| overwrite(cluster, wallet));
    let mut feed = Lines::resume(&cluster, &cursor);
    eventually("the feed to fail", || {
        (feed.lines.try_iter().count(), feed.process.try_wait().unwrap()).1.is_some()
    });
    fails_saying(&mut from(&cluster, &cursor), "rolled back");
}

#[test]
fn the_feed_passes_over_no_write_to_a_new_shard_whose_source_has_lost_the_move() {
    let (cluster, cursor) = lose_a_move_to_a_new_shard(|cluster, [_, wallet]| overwrite(cluster, wallet));
    until_it_fails(&cluster, &cursor, &[]);
}

#[test]
fn the_feed_passes_over_no_write_to_a_new_shard_that_has_passed_the_slots_of_a_lost_move_on() {
    let (cluster, cursor) = lose_a_move_to_a_new_shard(|cluster, [seat, wallet]| {
        [wallet, seat].into_iter().for_each(|key| overwrite(cluster, key));
        cluster.move_slots("8192-16383", 0);
    });
    until_it_fails(&cluster, &cursor, &[]);
}

#[test]
fn the_feed_passes_over_no_write_to_the_target_of_a_lost_move_that_is_down() {
    let mut cluster = Cluster::start(1);
    let cursor = Lines::start(&cluster).stop();
    cluster.resize("add-shard");
    cluster.local.stop().unwrap();
    let scratch = tempfile::tempdir().unwrap();
    let copy = |id| scratch.path().join(id);
    FIRST.into_iter().for_each(|id| skein_check::disk::copy(&cluster.local.data_dir(id), &copy(id)).unwrap());
    cluster.local.start().unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.move_slots("0-16383", 1);
    overwrite(&cluster, "wallet");
    cluster.local.stop().unwrap();
    for id in FIRST {
        std::fs::remove_dir_all(cluster.local.data_dir(id)).unwrap();
        std::fs::rename(copy(id), cluster.local.data_dir(id)).unwrap();
    }
    FIRST.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    eventually("a write", || cluster.ask("s0a", &["SET seat later"]) == ok());
    // A feed from now on has no need of the target.
    let mut anew = Lines::start(&cluster);
    overwrite(&cluster, "seat");
    assert_eq!(anew.transaction(), json!([set("seat", "last")]));

    // The doubt outlasts restarts that are beyond any.
    let has_note = |id: &&str| cluster.local.data_dir(id).join("readers.note").exists();
    eventually("a majority's notes", || FIRST.into_iter().filter(has_note).count() >= 2);
    for id in FIRST {
        [Fault::Kill, Fault::Restart].into_iter().for_each(|fault| cluster.fault(fault, id));
        eventually("a write", || cluster.ask(id, &["SET seat later"]) == ok());
    }
    shows_nothing(&Lines::resume(&cluster, &cursor));
    SECOND.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    until_it_fails(&cluster, &cursor, &[]);
}

#[test]
fn the_feed_goes_on_while_a_shard_without_slots_is_down_and_follows_it_afterwards() {
    const ADDED: [&str; 3] = ["s1a", "s1b", "s1c"];
    let mut cluster = Cluster::start(1);
    let mut feed = Lines::start(&cluster);
    cluster.resize("add-shard");
    ADDED.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    overwrite(&cluster, "seat");
    assert_eq!(feed.transaction(), json!([set("seat", "last")]));
    ADDED.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.move_slots("0-16383", 1);
    overwrite(&cluster, "wallet");
    assert_eq!(feed.transaction(), json!([set("wallet", "last")]));
}

#[test]
fn a_running_feed_waits_for_the_target_of_a_lost_move_that_it_has_heard_beyond_the_copies() {
    let mut cluster = Cluster::start(1);
    cluster.resize("add-shard");
    let (feed, scratch) = (Lines::start(&cluster), tempfile::tempdir().unwrap());
    let (copy, pid) = (|id| scratch.path().join(id), Pid::from_child(&feed.process));
    FIRST.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    FIRST.into_iter().for_each(|id| skein_check::disk::copy(&cluster.local.data_dir(id), &copy(id)).unwrap());
    // Meanwhile the feed hears only the empty shard.
    std::thread::sleep(PASSES_AFTER);
    kill_process(pid, Signal::STOP).unwrap();
    FIRST.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.move_slots("0-16383", 1);
    eventually("a write", || cluster.ask("s0a", &["SET wallet lost"]) == ok());
    cluster.local.stop().unwrap();
    for id in FIRST {
        std::fs::remove_dir_all(cluster.local.data_dir(id)).unwrap();
        std::fs::rename(copy(id), cluster.local.data_dir(id)).unwrap();
    }
    FIRST.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    eventually("a write", || cluster.ask("s0a", &["SET seat later"]) == ok());
    kill_process(pid, Signal::CONT).unwrap();
    shows_nothing(&feed);
}
