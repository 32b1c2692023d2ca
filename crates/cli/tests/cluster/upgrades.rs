//! The data folders, backups, exports and cursors of earlier releases open whole. `testing/upgrade` has them, and says what is in them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use skein_client::feed::Source;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, LocalCluster, Spec};
use skein_upgrade::{
    Answered, BACKUPS, Dump, EXPORT, Expected, LAST_KEY, Transfer, all_keys, archives, strings, unpack,
};

use crate::harness::{Cluster, TIMEOUT, eventually, ok, preloading, skein, succeeds};
use crate::limits::restart_all;

const YEAR_S: i64 = 365 * 86_400;

/// At most this long passed between the reading of a lifetime and the end of its cluster.
const AGED_BEFORE_MS: i64 = 120_000;
/// A `TTL` may rise by this much when all replicas have rebooted.
const RISE_MS: i64 = 2_000;

#[test]
fn a_cluster_that_was_stopped_opens_whole() {
    upgrade("stopped", 0);
}

#[test]
fn a_cluster_that_was_killed_under_load_opens_whole() {
    upgrade("killed", 0);
}

#[test]
fn a_cluster_that_was_killed_under_load_opens_whole_in_twenty_years() {
    upgrade("killed", 20 * YEAR_S);
}

#[test]
fn a_flush_that_was_acknowledged_just_before_the_kill_takes_effect() {
    upgrade("flushed", 0);
}

#[test]
fn a_cluster_that_was_killed_under_load_can_gain_and_lose_a_shard() {
    with_each_release("killed", |archive| {
        let mut upgraded = Upgraded::open(archive, 0);
        upgraded.cluster.resize("add-shard");
        upgraded.cluster.resize("remove-shard 1");
        restart_all(&upgraded.cluster);
        upgraded.check();
    });
}

#[test]
fn tables_get_their_parity_without_any_write() {
    let mut upgraded = Upgraded::open(&archives("stopped").unwrap()[0], 0);
    let cluster = &upgraded.cluster;
    // How many of its tables lack it, and how many have it.
    let count = |id| {
        let paths =
            fs::read_dir(cluster.local.data_dir(id).join("store")).unwrap().flatten().map(|it| it.path());
        let mut counts = [0; 2];
        for file in paths.filter(|path| path.extension() == Some("table".as_ref())).flat_map(fs::read) {
            counts[usize::from(skein_storage::parity_counterpart(&file, 0).is_some())] += 1;
        }
        counts
    };
    // The old files stay as spares for half a minute.
    for id in cluster.ids() {
        eventually("parity in some table", || count(id)[1] > 0);
        eventually("parity in every table", || count(id)[0] == 0);
    }
    restart_all(cluster);
    upgraded.check();
}

#[test]
fn each_backup_is_restored_whole_and_the_export_imported() {
    with_each_release("backed-up", |archive| {
        let dir = tempfile::tempdir().unwrap();
        let expected = unpack(archive, dir.path()).unwrap();
        let [full, incremental, (_, followed)] = &expected.moments[..] else { panic!("{archive:?}") };
        for (moment_ms, keys) in [full, incremental] {
            check_copy(&restore(dir.path(), &format!("restore --until {moment_ms}")), keys);
        }
        let latest = restore(dir.path(), "restore");
        check_copy(&latest, followed);
        expected.answered.iter().for_each(|answered| check_token(&latest, answered));
        let imported = Cluster::start(1);
        succeeds(skein(imported.local.dir(), "import").arg(dir.path().join(EXPORT)));
        check_copy(&imported, followed);
    });
}

#[test]
fn a_feed_and_a_backup_go_on_from_where_the_release_left_them() {
    with_each_release("backed-up", |archive| {
        let Upgraded { cluster, expected, .. } = Upgraded::open(archive, 20 * YEAR_S);
        let first_edit = tokio::runtime::Runtime::new().unwrap().block_on(async {
            let source = Source::at([&cluster.node("s0a").http], None).await.unwrap();
            let mut reader = source.read(expected.cursor.parse().unwrap());
            loop {
                let commits = reader.next().await.unwrap().commits;
                if let Some(edit) = commits.into_iter().flat_map(|commit| commit.into_edits()).next() {
                    break edit;
                }
            }
        });
        assert_eq!(&first_edit.key[..], LAST_KEY.as_bytes());
        let dir = cluster.local.dir();
        let said = succeeds(skein(dir, "backup").arg("--to").arg(dir.join(BACKUPS)));
        assert!(!said.contains("cannot be incremental"), "{said}");
        check_copy(&restore(dir, "restore"), &expected.keys);
    });
}

/// The second shard goes back to its folders from before the upgrade, and serves before it has met any other shard.
#[test]
fn a_feed_shows_no_half_of_a_transaction_after_a_rollback_to_the_folders_of_the_release() {
    with_each_release("backed-up", |archive| {
        let Upgraded { cluster, expected, .. } = Upgraded::open(archive, 0);
        let [seat, wallet] = [0, 1].map(|shard| cluster.key(shard, "torn"));
        assert_eq!(cluster.ask("s0a", &[format!("MSET {seat} 1 {wallet} 1")]), ok());
        // This waits until the first shard has committed its part.
        assert_eq!(cluster.ask("s0a", &[format!("SET {seat} 2")]), ok());
        cluster.local.stop().unwrap();
        let copies = tempfile::tempdir_in(cluster.local.dir()).unwrap();
        unpack(archive, copies.path()).unwrap();
        for id in ["s1a", "s1b", "s1c"] {
            fs::remove_dir_all(cluster.local.data_dir(id)).unwrap();
            fs::rename(copies.path().join(id), cluster.local.data_dir(id)).unwrap();
            cluster.fault(Fault::Restart, id);
        }
        cluster.wait_until(|status| status.shards[1].nodes.iter().all(|node| node.is_active()));
        assert_eq!(cluster.ask("s1a", &[format!("SET {wallet} 3")]), ok());
        cluster.local.start().unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);

        let feed = async {
            let source = Source::at([&cluster.node("s0a").http], None).await.unwrap();
            let mut reader = source.read(expected.cursor.parse().unwrap());
            loop {
                let commits = match reader.next().await {
                    Ok(batch) => batch.commits,
                    Err(error) => break error.to_string(),
                };
                let mut edits = commits.into_iter().flat_map(|commit| commit.into_edits());
                assert!(edits.all(|edit| edit.key[..] != *seat.as_bytes()), "half came out of {archive:?}");
            }
        };
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let error = runtime.block_on(async { tokio::time::timeout(TIMEOUT, feed).await }).unwrap();
        assert!(error.contains("rolled back"), "{error}");
    });
}

/// Runs `test` on every release's archive of that name, side by side, since each mostly waits for its nodes.
fn with_each_release(name: &str, test: impl Fn(&Path) + Sync) {
    let archives = archives(name).unwrap();
    assert!(!archives.is_empty());
    thread::scope(|scope| {
        for archive in &archives {
            let named = thread::Builder::new().name(archive.display().to_string());
            named.spawn_scoped(scope, || test(archive)).unwrap();
        }
    });
}

/// A new cluster, which `words` have filled from the backups in `dir`.
fn restore(dir: &Path, words: &str) -> Cluster {
    let cluster = Cluster::start(1);
    succeeds(skein(cluster.local.dir(), words).arg("--from").arg(dir.join(BACKUPS)));
    cluster
}

fn check_copy(cluster: &Cluster, keys: &BTreeMap<String, Dump>) {
    let ask = |commands: &[String]| Ok(cluster.ask("s0a", commands));
    assert!(all_keys(ask).unwrap().iter().eq(keys.keys()));
    for (key, dump) in keys {
        let found = Dump::of(key, ask).unwrap();
        assert_eq!((&found.value, found.left_ms > 0), (&dump.value, dump.left_ms > 0), "{key}");
        assert!(found.fields_left_ms.keys().eq(dump.fields_left_ms.keys()), "{key}");
    }
}

fn check_token(cluster: &Cluster, Answered { token, commands, reply }: &Answered) {
    let outcome = if matches!(reply, Reply::Array(_)) { "COMMITTED" } else { "ABORTED" };
    let select = commands.iter().take_while(|command| command.starts_with("SELECT")).cloned();
    assert_eq!(
        cluster.ask("s0a", &Vec::from_iter(select.chain([format!("OUTCOME {token}")]))),
        Reply::Status(outcome.into()),
        "{commands:?}"
    );
    let resent = cluster.ask("s0b", commands);
    // A release need not accept a block that shows the exact times of two shards.
    let is_unsupported = commands.iter().filter(|command| command.starts_with("PTTL")).count() > 1
        && matches!(&resent, Reply::Error(advice) if advice.contains("PEXPIRETIME"));
    assert!(resent == *reply || is_unsupported, "{commands:?} got {reply:?}, and now {resent:?}");
}

fn upgrade(name: &str, clock_offset_s: i64) {
    with_each_release(name, |archive| {
        let mut upgraded = Upgraded::open(archive, clock_offset_s);
        upgraded.check();
        let cluster = &upgraded.cluster;
        let level = cluster.local.config().founding_level.max(skein_data::Level::OLDEST);
        assert!(cluster.local.status().unwrap().levels().all(|levels| levels.bound == level));
        assert_eq!(cluster.local.remote().finalize().unwrap(), skein_data::Level::NEWEST);
        let keys = [0, 1, 2].map(|shard| cluster.key(shard, "upgraded")).join(" ");
        let adds = keys.split(' ').map(|key| format!("ADD {key} 1"));
        let block = Vec::from_iter(["MULTI".into()].into_iter().chain(adds).chain(["EXEC".into()]));
        assert!(matches!(cluster.ask("s1b", &block), Reply::Array(_)));
        restart_all(cluster);
        assert_eq!(cluster.ask("s2c", &[format!("DEL {keys}")]), Reply::Integer(3));
        upgraded.check();
        let cluster = &upgraded.cluster;
        // The load's tokens are dated by this process's clock.
        if clock_offset_s == 0 {
            cluster.audit(cluster.load());
        }
        for id in cluster.ids() {
            assert!(cluster.local.pid(id).is_some() && !cluster.log(id).contains("verdict mismatch"), "{id}");
            // Its peers would have hidden that, by filling it again.
            assert!(!cluster.log(id).contains("quarantine"), "{id} could not read its folder");
        }
    });
}

struct Upgraded {
    cluster: Cluster,
    expected: Expected,
    opened: Instant,
}

impl Upgraded {
    fn open(archive: &Path, clock_offset_s: i64) -> Self {
        let (mut expected, opened) = (Expected::default(), Instant::now());
        let cluster = Cluster::start_after(Spec::default(), 3, |fresh, scratch| {
            // Of the new cluster only the ports are used, and the folder that its guard watches.
            let port = Some(fresh.config().shards[0].nodes[0].client.port);
            fs::remove_dir_all(fresh.dir()).unwrap();
            expected = unpack(archive, fresh.dir()).unwrap();
            let offset = scratch.join("offset");
            fs::write(&offset, clock_offset_s.to_ne_bytes()).unwrap();
            let program = preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &offset, scratch);
            LocalCluster::create(fresh.dir(), &Spec { port, delay: Some(Duration::ZERO), ..Spec::default() })
                .unwrap()
                .with_program(program)
        });
        Self { cluster, expected, opened }
    }

    fn ask(&self, command: String) -> Reply {
        self.cluster.ask("s2a", &[command])
    }

    fn check(&mut self) {
        let commits = Vec::from_iter(self.expected.transfers.iter().map(|it| self.check_transfer(it)));
        // What has been seen once must stay.
        self.expected.transfers.iter_mut().zip(commits).for_each(|(it, commits)| it.commits = Some(commits));
        let Expected { keys, expiring, answered, transfers, .. } = &self.expected;
        answered.iter().for_each(|answered| check_token(&self.cluster, answered));
        let ask = |commands: &[String]| Ok(self.cluster.ask("s2a", commands));
        for (key, dump) in keys {
            let found = Dump::of(key, ask).unwrap();
            assert_eq!(found.value, dump.value, "{key}");
            self.check_lifetime(key, dump.left_ms, found.left_ms);
            assert!(found.fields_left_ms.keys().eq(dump.fields_left_ms.keys()), "{key}");
            for (field, &had_ms) in &dump.fields_left_ms {
                self.check_lifetime(&format!("{key} {field}"), had_ms, found.fields_left_ms[field]);
            }
        }
        for key in expiring {
            eventually("a key to expire", || self.ask(format!("EXISTS {key}")) == Reply::Integer(0));
        }
        let known = BTreeSet::from_iter(keys.keys().chain(transfers.iter().flat_map(|it| &it.keys)).cloned());
        assert_eq!(all_keys(ask).unwrap(), known);
    }

    /// Returns whether it has committed.
    fn check_transfer(&self, transfer: &Transfer) -> bool {
        let found = strings(self.ask(format!("MGET {}", transfer.keys.join(" ")))).unwrap();
        let commits = found == transfer.after;
        assert!(commits || found == transfer.before, "{transfer:?} left {found:?}");
        assert!(transfer.commits.is_none_or(|told| told == commits), "{transfer:?} left {found:?}");
        for key in &transfer.keys {
            let Reply::Integer(left_ms) = self.ask(format!("PTTL {key}")) else {
                panic!("{key} has no PTTL")
            };
            self.check_lifetime(key, transfer.left_ms, left_ms);
        }
        if let Some(token) = &transfer.token {
            // What is said of a token that was never saved depends on today's date.
            let outcome = self.ask(format!("OUTCOME {token}"));
            assert_eq!(outcome == Reply::Status("COMMITTED".into()), commits, "{transfer:?} is {outcome:?}");
        }
        commits
    }

    /// The shard's time stood still while the folders were packed.
    fn check_lifetime(&self, key: &str, had_ms: i64, left_ms: i64) {
        let aged_ms = AGED_BEFORE_MS + self.opened.elapsed().as_millis() as i64;
        let allowed = if had_ms < 0 { had_ms..=had_ms } else { had_ms - aged_ms..=had_ms + RISE_MS };
        assert!(allowed.contains(&left_ms), "{key} had {had_ms} ms left, and has {left_ms}");
    }
}
