//! `skein feed`, and the same in the Rust client, on real processes.

mod pending;
mod replaced;
mod replay;
mod resized;
mod rollbacks;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::Instant;

use serde_json::{Value, json};
use skein_client::feed::{Cursor, EditOp, Feed, FeedError, Source};
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Authority, ClusterStatus, Credentials, Fault, LocalCluster, Spec};
use skein_data::Rights;

use crate::harness::{Cluster, SKEIN, TIMEOUT, dated, eventually, fails_saying, ok, skein, succeeds};

/// A running `skein feed`, which is killed when this is dropped.
pub struct Lines {
    process: Child,
    lines: mpsc::Receiver<String>,
    /// That of the last line taken.
    cursor: String,
}

impl Lines {
    /// Returns after the first line.
    pub fn start(cluster: &Cluster) -> Self {
        let mut lines = Self::of(&mut skein(cluster.local.dir(), "feed"));
        assert_eq!(lines.next(), [] as [Value; 0]);
        lines
    }

    fn resume(cluster: &Cluster, cursor: &str) -> Self {
        let mut lines = Self::of(&mut from(cluster, cursor));
        lines.cursor = cursor.to_owned();
        lines
    }

    pub fn of(command: &mut Command) -> Self {
        let mut process = command.stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, lines)) =
            (BufReader::new(process.stdout.take().unwrap()), mpsc::sync_channel(100));
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Self { process, lines, cursor: String::new() }
    }

    /// The changes of the next line.
    #[track_caller]
    pub fn next(&mut self) -> Vec<Value> {
        let line: Value = serde_json::from_str(&self.lines.recv_timeout(TIMEOUT).unwrap()).unwrap();
        line["cursor"].as_str().unwrap().clone_into(&mut self.cursor);
        line["changes"].as_array().unwrap().clone()
    }

    /// Those of the next line that has any.
    #[track_caller]
    pub fn transaction(&mut self) -> Value {
        let began = Instant::now();
        let lines = std::iter::repeat_with(|| self.next()).take_while(|_| began.elapsed() < TIMEOUT);
        lines.into_iter().find(|changes| !changes.is_empty()).unwrap().into()
    }

    pub fn stop(self) -> String {
        self.cursor.clone()
    }
}

impl Drop for Lines {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn from(cluster: &Cluster, cursor: &str) -> Command {
    skein(cluster.local.dir(), &format!("feed --from {cursor}"))
}

fn set(key: &str, value: &str) -> Value {
    json!({"key": key, "op": "set", "value": value})
}

fn recorded_files(cluster: &Cluster) -> usize {
    let folders = cluster
        .ids()
        .into_iter()
        .filter_map(|id| fs::read_dir(cluster.local.data_dir(id).join("changes")).ok());
    folders.flatten().count()
}

#[test]
fn each_transaction_that_changes_anything_is_one_line() {
    let cluster = Cluster::start(3);
    assert_eq!(cluster.ask("s0a", &["MSET wallet 500 hold ann"]), ok());
    assert_eq!(recorded_files(&cluster), 0);
    let mut feed = Lines::start(&cluster);
    let start = feed.cursor.clone();

    let once = dated("ONCE order");
    let booking =
        ["MULTI", &once, "REQUIRE seat ABSENT", "SET seat ann", "ADD wallet -120", "DEL hold", "EXEC"];
    let declined = ["MULTI", &dated("ONCE other"), "REQUIRE seat ABSENT", "ADD wallet -120", "EXEC"];
    for commands in
        [&booking[..], &booking, &declined, &["DEL missing"], &["SETNX seat bob"], &["MGET seat wallet"]]
    {
        cluster.ask("s1b", commands);
    }
    for command in ["SETBIT bytes 0 1", "ZADD z 1.5 a", "ZPOPMIN z", "SET brief x PX 50"] {
        cluster.ask("s2a", &[command]);
    }
    let booked =
        json!([set("seat", "ann"), {"key": "wallet", "op": "add", "by": -120}, {"key": "hold", "op": "del"}]);
    // Transactions that share no key can come in any order.
    let mut all = Vec::from_iter((0..6).map(|_| feed.transaction()));
    all.sort_by_key(|changes| changes[0]["key"].to_string());
    let expires_at_ms = all[0][0]["expires_at_ms"].as_u64().unwrap();
    assert!(expires_at_ms.abs_diff(skein_check::unix_ms()) < TIMEOUT.as_millis() as u64);
    let expected = json!([
        [{"key": "brief", "op": "set", "value": "x", "expires_at_ms": expires_at_ms}],
        [{"key": "brief", "op": "del", "expired": true}],
        [{"key": "bytes", "op": "set", "value": {"base64": "gA=="}}],
        booked,
        [{"key": "z", "op": "zadd", "args": ["1.5", "a"]}],
        [{"key": "z", "op": "zrem", "args": ["a"]}, {"key": "z", "op": "del"}],
    ]);
    assert_eq!(Value::from(all), expected);
    cluster.ask("s0a", &["MULTI", "SET lost 1", "FLUSHALL", "SET kept 1", "EXEC"]);
    assert_eq!(feed.transaction(), json!([{"op": "flushall"}, set("kept", "1")]));

    let mut matching = Lines::of(from(&cluster, &start).args(["--match", "w*", "--name", "audit"]));
    assert_eq!(
        [matching.transaction(), matching.transaction()],
        [json!([booked[1]]), json!([{"op": "flushall"}])]
    );
    let has_lag = |id| {
        cluster
            .get(id, "/metrics")
            .1
            .lines()
            .any(|line| line.starts_with("skein_feed_lag_seconds") && line.contains("audit"))
    };
    assert!(cluster.ids().into_iter().any(has_lag));
}

#[test]
fn the_rust_client_resumes_after_any_transaction_of_a_pipeline() {
    let cluster = Cluster::start(2);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let source = runtime.block_on(Source::connect([&cluster.node("s1b").client], None)).unwrap();
    let mut cursor = runtime.block_on(source.now()).unwrap();
    let (one, other) = (cluster.key(0, "n"), cluster.key(1, "n"));
    let writes = Vec::from_iter((0..30).flat_map(|n| {
        ["MULTI".into(), dated(format!("ONCE {n}")), format!("MSET {one} {n} {other} {n}"), "EXEC".into()]
    }));
    let replies = cluster.connect("s0a").pipeline(&writes).unwrap();
    let mark = runtime.block_on(source.mark()).unwrap();
    assert_eq!(cluster.ask("s0a", &[format!("MSET {one} 30 {other} 30")]), ok());

    for n in
        (0..=30).filter(|&n| replies.get(4 * n + 3).is_none_or(|reply: &Reply| !reply.is_error("REFUSED")))
    {
        let mut feed = Feed::new(source.read(cursor.to_string().parse().unwrap()));
        let events = std::iter::repeat_with(|| runtime.block_on(feed.next()).unwrap()).take(300);
        let event = events.flatten().find(|event| !event.edits.is_empty()).unwrap();
        let set = EditOp::Set { value: n.to_string().into(), expires_at_ms: None };
        let edits = Vec::from_iter(event.edits.iter().map(|edit| (&edit.key[..], &edit.op)));
        assert_eq!(edits, [(one.as_bytes(), &set), (other.as_bytes(), &set)]);
        assert_eq!(event.cursor.timestamp() <= mark, n < 30);
        cursor = event.cursor;
    }
}

#[test]
fn a_cursor_outlasts_restarts_lost_disks_and_new_shards_while_nobody_reads() {
    let cluster = Cluster::start(1);
    let (cursor, mut count) = (Lines::start(&cluster).stop(), 0);
    let mut write = || {
        count += 1;
        cluster.wait_until(ClusterStatus::is_healthy);
        assert_eq!(cluster.ask("s0a", &[format!("SET n {count}")]), ok());
    };
    write();
    for fault in [Fault::Kill, Fault::Restart] {
        cluster.ids().into_iter().for_each(|id| cluster.fault(fault, id));
    }
    write();
    cluster.fault(Fault::Kill, "s0c");
    fs::remove_dir_all(cluster.local.data_dir("s0c")).unwrap();
    cluster.fault(Fault::Restart, "s0c");
    write();
    succeeds(&mut skein(cluster.local.dir(), "add-shard"));
    succeeds(&mut skein(cluster.local.dir(), "move --slots 0-16383 --to 1"));
    write();
    for file in fs::read_dir(cluster.local.data_dir("s0b").join("changes")).unwrap() {
        let path = file.unwrap().path();
        _ = fs::read(&path).and_then(|bytes| fs::write(&path, vec![0xa5; bytes.len()]));
    }
    let mut feed = Lines::resume(&cluster, &cursor);
    (1..=count).for_each(|n| assert_eq!(feed.transaction(), json!([set("n", &n.to_string())])));
}

#[test]
fn feeds_and_cursors_outlast_the_removal_of_every_shard_that_they_began_with() {
    let cluster = Cluster::start(2);
    let (mut running, keys) = (Lines::start(&cluster), [0, 1].map(|shard| cluster.key(shard, "n")));
    let (cursor, mut written) = (running.cursor.clone(), Vec::new());
    for step in ["add-shard", "remove-shard 1", "remove-shard 0"] {
        succeeds(&mut skein(cluster.local.dir(), step));
        let now = LocalCluster::open(cluster.local.dir()).unwrap();
        let (node, value) = (now.config().nodes().next().unwrap().1, step.replace(' ', ""));
        let write = format!("MSET {} {value} {} {value}", keys[0], keys[1]);
        eventually("a write", || {
            Connection::open(&node.client, TIMEOUT).unwrap().call(&write).unwrap() == ok()
        });
        written.push(json!([set(&keys[0], &value), set(&keys[1], &value)]));
        assert_eq!(Some(&running.transaction()), written.last());
    }
    let mut resumed = Lines::resume(&cluster, &cursor);
    written.iter().for_each(|changes| assert_eq!(resumed.transaction(), *changes));
    Lines::start(&cluster);
}

#[test]
fn a_cursor_that_cannot_be_resumed_is_an_error() {
    let cluster = Cluster::start_after(Spec::default(), 1, |local, _| {
        let path = local.dir().join("cluster.toml");
        fs::write(&path, format!("keep_changes = \"2s\"\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        LocalCluster::open(local.dir()).unwrap().with_program(SKEIN)
    });
    let cursor = Lines::start(&cluster).stop();
    eventually("the recording to begin", || recorded_files(&cluster) > 0);
    eventually("the recording to end", || {
        cluster.ask("s0a", &["SET seat ann"]) == ok() && recorded_files(&cluster) == 0
    });
    fails_saying(&mut from(&cluster, &cursor), "shard 0 no longer has all changes");
    fails_saying(
        &mut from(&cluster, &format!("\u{feff}{cursor}\t\r\n")),
        "shard 0 no longer has all changes",
    );
    for garbled in [&cursor[..cursor.len() - 2], "now", ""] {
        fails_saying(&mut from(&cluster, garbled), "not a cursor");
    }
    fails_saying(&mut skein(cluster.local.dir(), "feed --name a/b"), "cannot name a reader");

    let other = Cluster::start(1);
    fails_saying(&mut from(&other, &cursor), "another cluster");
    let mut running = Lines::start(&other);
    other.unmount(&["s0a", "s0b"]);
    other.fault(Fault::Reboot, "s0c");
    other.wait_until_waiting("s0c");
    succeeds(&mut skein(other.local.dir(), "unsafe-recover s0c --accept-data-loss"));
    eventually("the feed to end", || {
        running.process.try_wait().unwrap().is_some_and(|status| !status.success())
    });
    fails_saying(&mut from(&other, &running.cursor), "recovered by force");
}

#[test]
fn only_the_backup_and_admin_roles_may_read_the_feed() {
    let cluster = Cluster::start_after(Spec { locked: true, ..Spec::default() }, 1, |local, _| {
        Authority::at(local.dir()).set_user("mailer", Rights::Backup).unwrap();
        local
    });
    let feed_as = |user| {
        let mut command = Command::new(SKEIN);
        command.args(["feed", "--connect", &cluster.node("s0a").client.to_string(), "--credentials"]);
        command.arg(Authority::at(cluster.local.dir()).credentials_path(user));
        command
    };
    for user in ["monitor", "reader", "app"] {
        fails_saying(&mut feed_as(user), "backup or admin role");
    }
    for user in ["mailer", "admin"] {
        let mut feed = Lines::of(&mut feed_as(user));
        feed.next();
        assert_eq!(cluster.ask("s0a", &[format!("SET reader {user}")]), ok());
        assert_eq!(feed.transaction(), json!([set("reader", user)]));
    }
    let mailer = Credentials::load(Authority::at(cluster.local.dir()).credentials_path("mailer")).unwrap();
    let mut connection = Connection::open_as(&cluster.node("s0a").client, Some(&mailer), TIMEOUT).unwrap();
    assert!(connection.call("SET reader mailer").unwrap().is_error("NOPERM"));
}

#[test]
fn no_cursor_from_an_undone_history_can_be_resumed() {
    let cluster = Cluster::start(2);
    let before = Lines::start(&cluster).stop();
    let undone = cluster.roll_back_after(|| {
        let mut feed = Lines::start(&cluster);
        let first = feed.cursor.clone();
        assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
        feed.transaction();
        let of_write = feed.cursor.clone();
        feed.next();
        [first, of_write, feed.stop()]
    });
    assert_eq!(cluster.ask("s0a", &["SET seat bob"]), ok());
    for cursor in undone {
        let mut feed = Lines::resume(&cluster, &cursor);
        eventually("the feed to fail", || feed.process.try_wait().unwrap().is_some());
        assert!(feed.lines.iter().all(|line| line.contains(&cursor)));
        fails_saying(&mut from(&cluster, &cursor), "rolled back");
    }
    assert_eq!(Lines::resume(&cluster, &before).transaction(), json!([set("seat", "bob")]));
}

#[test]
fn a_transactions_cursor_outlasts_failovers_but_not_the_rollback_of_another_shard() {
    let cluster = Cluster::start(2);
    let (start, keys) = (Lines::start(&cluster).stop(), [0, 1].map(|shard| cluster.key(shard, "n")));
    let cursors = || {
        let mut feed = Lines::resume(&cluster, &start);
        [(); 2].map(|()| (feed.transaction(), feed.cursor.clone()))
    };
    let [_, (_, undone)] = cluster.roll_back_some_after(&["s1a", "s1b", "s1c"], || {
        for value in 0..2 {
            assert_eq!(cluster.ask("s0a", &[format!("MSET {} {value} {} {value}", keys[0], keys[1])]), ok());
        }
        let first = cursors();
        for fault in [Fault::Kill, Fault::Restart] {
            cluster.ids().into_iter().for_each(|id| cluster.fault(fault, id));
        }
        assert_eq!(cursors(), first);
        assert_eq!(Lines::resume(&cluster, &first[0].1).transaction(), first[1].0);
        first
    });
    let mut feed = Lines::resume(&cluster, &undone);
    eventually("the feed to fail", || {
        feed.lines.try_iter().for_each(|line| assert!(line.contains(&undone), "it goes on with {line}"));
        feed.process.try_wait().unwrap().is_some()
    });
    fails_saying(&mut from(&cluster, &undone), "rolled back");
}

/// The shard's clock is ahead of the wall clock, as after that was set back. Both histories then count through the same timestamps.
#[test]
fn a_rollback_is_noticed_although_the_timestamps_repeat() {
    let cluster = Cluster::start(1);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (http, id) = (cluster.node("s0a").http.to_string(), cluster.local.config().cluster.0);
    let mut node = TcpStream::connect(&http).unwrap();
    let ahead_us = 1_000 * (skein_check::unix_ms() + 3_600_000);
    write!(node, "POST /changes/{id}/0/tick/{ahead_us} HTTP/1.0\r\nContent-Length: 0\r\n\r\n").unwrap();
    assert!(BufReader::new(node).lines().next().unwrap().unwrap().contains("200"));
    let source = runtime.block_on(Source::at([&http], None)).unwrap();
    let write_and_mark = |writes| {
        (0..writes).for_each(|_| assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok()));
        runtime.block_on(source.now()).unwrap()
    };
    write_and_mark(1);
    // The new log is longer than it was at the first cursor, and shorter than at the second.
    let undone = cluster.roll_back_after(|| [5, 300].map(write_and_mark));
    write_and_mark(50);
    for cursor in undone {
        let mut reader = source.read(cursor.to_string().parse().unwrap());
        eventually("an error", || match runtime.block_on(reader.next()) {
            Ok(batch) => {
                assert_eq!(batch.cursor, cursor);
                false
            }
            Err(error) => error == FeedError::NewOrigin,
        });
    }
}

#[test]
fn a_removed_shard_hands_over_its_only_whole_change_log_although_an_heir_is_down() {
    let cluster = Cluster::start(2);
    let (cursor, key) = (Lines::start(&cluster).stop(), cluster.key(1, "n"));
    assert_eq!(cluster.ask("s1a", &[format!("SET {key} 1")]), ok());
    let later = Lines::start(&cluster).stop().parse::<Cursor>().unwrap().timestamp().counter;
    for id in ["s1a", "s1c"] {
        // This takes a checkpoint, so the restart does not record the write again.
        cluster.get(id, &format!("/backup/{}/piece/0/0/{later}?reads=5", cluster.local.config().cluster.0));
        cluster.fault(Fault::Kill, id);
        fs::remove_dir_all(cluster.local.data_dir(id).join("changes")).unwrap();
        cluster.fault(Fault::Restart, id);
        cluster.wait_until(ClusterStatus::is_healthy);
    }
    cluster.fault(Fault::Kill, "s0b");
    succeeds(&mut skein(cluster.local.dir(), "remove-shard 1"));
    assert_eq!(Lines::resume(&cluster, &cursor).transaction(), json!([set(&key, "1")]));
}
