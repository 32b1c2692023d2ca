//! Which data a restore or an export has.

use std::collections::BTreeMap;
use std::fs;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use serde_json::{Value, json};
use skein_check::unix_ms;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Fault, LocalCluster, Spec};

use super::{Place, Running, export, exported, is_in};
use crate::harness::{Cluster, TIMEOUT, dated, eventually, ok, skein, succeeds, text};

const DEADLINE_MS: i64 = 4_102_444_800_000;

fn write_every_type(cluster: &Cluster, from: u32) {
    let many = |each: &dyn Fn(u32) -> String| (from..from + 2_000).map(each).collect::<Vec<_>>().join(" ");
    let writes = [
        format!("SET string:{from} text"),
        format!("SET hold:{from} ada PXAT {DEADLINE_MS}"),
        "ADD sum 7".to_owned(),
        format!("HSET hash {}", many(&|n| format!("field{n} {n:050}"))),
        format!("SADD set {}", many(&|n| format!("{n:050}"))),
        format!("ZADD sorted {}", many(&|n| format!("{n}.5 {n:050}"))),
        format!("RPUSH list {}", many(&|n| format!("{n:050}"))),
        format!("PEXPIREAT list {DEADLINE_MS}"),
    ];
    let entries = (from + 1..from + 200).map(|n| format!("XADD stream {n}-1 seat {n:050}"));
    let large = (0..5).map(|n| format!("RPUSH large {}", n.to_string().repeat(1_000_000)));
    let group =
        [format!("XGROUP CREATE stream g{from} 0"), format!("XREADGROUP GROUP g{from} ada STREAMS stream >")];
    for write in writes.into_iter().chain(entries).chain(group).chain(large) {
        assert!(!matches!(cluster.ask("s0a", &[write]), Reply::Error(_)));
    }
}

/// A leader reads its two clocks one after the other, so a deadline can shift a little.
fn without_jitter(mut keys: BTreeMap<String, Value>) -> BTreeMap<String, Value> {
    for deadline in keys.values_mut().filter_map(|line| line.get_mut("expires_at_ms")) {
        assert!(deadline.as_i64().unwrap().abs_diff(DEADLINE_MS) < 500, "{deadline}");
        *deadline = DEADLINE_MS.into();
    }
    keys
}

fn keeping_changes_for_5_s() -> Cluster {
    Cluster::start_after(Spec::default(), 1, |local, _| {
        let config = fs::read_to_string(local.config_path()).unwrap();
        fs::write(local.config_path(), format!("keep_changes = \"5s\"\n{config}")).unwrap();
        local
    })
}

/// The last moment that the place can restore.
pub(super) fn reach_ms(place: &Place) -> u64 {
    let said = succeeds(&mut place.command("verify-backup --from"));
    said.split(['(', ')']).filter_map(|ms| ms.parse().ok()).max().unwrap()
}

#[test]
fn every_type_comes_back_from_a_restore_and_from_an_export() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    // The shards' time stands still meanwhile, and so differs from Unix time.
    assert_eq!(cluster.ask("s0a", &["SET gone 1"]), ok());
    cluster.local.stop().unwrap();
    cluster.ids().iter().for_each(|id| _ = fs::remove_file(cluster.local.data_dir(id).join("time.note")));
    sleep(Duration::from_secs(2));
    cluster.local.start().unwrap();

    write_every_type(&cluster, 0);
    succeeds(&mut place.backup(&cluster, ""));
    let rows = || place.files().into_iter().filter(|file| file.parent().unwrap().ends_with("rows")).count();
    let base = rows();
    write_every_type(&cluster, 2_000);
    cluster.ask("s0a", &["DEL gone", "LTRIM list 1500 -1", "SET brief 1 PX 1500"]);
    succeeds(&mut place.backup(&cluster, ""));
    assert_eq!(rows(), base);
    assert!(
        cluster
            .ids()
            .iter()
            .any(|id| cluster.metric(id, "skein_backup_timestamp_seconds", |_| true)
                == reach_ms(&place) / 1_000)
    );

    let restored = place.restore(3, "");
    for cluster in [&cluster, &restored] {
        eventually("a key to expire", || cluster.ask("s0a", &["GET brief"]) == Reply::Null);
    }
    for read in [
        "HGETALL hash",
        "SMEMBERS set",
        "ZRANGE sorted 0 -1 WITHSCORES",
        "LRANGE list 0 -1",
        "XRANGE stream - +",
        "XINFO STREAM stream FULL COUNT 0",
        "DBSIZE",
    ] {
        assert_eq!(restored.ask("s2a", &[read]), cluster.ask("s0a", &[read]), "{read}");
    }
    let keys = without_jitter(export(&cluster, ""));
    assert_eq!(
        keys["hold:0"],
        json!({"key": "hold:0", "type": "string", "value": "ada", "expires_at_ms": DEADLINE_MS})
    );
    assert_eq!(keys["sum"], json!({"key": "sum", "type": "string", "value": "14"}));
    let sizes =
        ["hash", "set", "sorted", "list", "large"].map(|key| keys[key]["value"].as_array().unwrap().len());
    assert_eq!(sizes, [4_000, 4_000, 4_000, 2_500, 10]);
    assert!(without_jitter(export(&restored, "")) == keys);
    assert!(export(&cluster, "--match s[et]?").keys().eq(["set"]));

    let (imported, file) = (Cluster::start(1), cluster.scratch.path().join("keys.json"));
    fs::write(&file, exported(&cluster, "")).unwrap();
    succeeds(skein(imported.local.dir(), "import").arg(file));
    // A hash or a set lists its elements by its secret seed, which a restore keeps and an import does not.
    let [copied, original] = [without_jitter(export(&imported, "")), keys].map(|mut keys| {
        for line in keys.values_mut().filter(|line| line["type"] == "hash" || line["type"] == "set") {
            line["value"].as_array_mut().unwrap().sort_by_cached_key(ToString::to_string);
        }
        keys
    });
    assert!(copied == original);
    assert_eq!(imported.ask("s0a", &["XRANGE stream - +"]), cluster.ask("s0a", &["XRANGE stream - +"]));
}

#[test]
fn a_following_backup_restores_the_second_before_a_flush_and_outlasts_its_cluster() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    let early_ms = unix_ms();
    let mut following = place.follow(&cluster);
    let charge = |token| {
        ["MULTI".to_owned(), dated(format!("ONCE {token}")), "INCR sold".to_owned(), "EXEC".to_owned()]
    };
    let (first, second) = (charge("first"), charge("second"));
    let answer = cluster.ask("s0a", &first);
    sleep(Duration::from_secs(1));
    let before_ms = unix_ms();
    sleep(Duration::from_secs(1));
    cluster.ask("s0a", &second);
    assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
    assert_eq!(cluster.ask("s0a", &["SET after 1"]), ok());
    let after_ms = unix_ms();
    eventually("the archive", || reach_ms(&place) > after_ms + 1_000);
    cluster.ids().iter().for_each(|id| cluster.fault(Fault::Kill, id));
    kill_process(Pid::from_child(&following.0), Signal::TERM).unwrap();
    assert!(following.0.wait().unwrap().success());

    let before = place.restore(1, &format!("--until {before_ms}"));
    assert_eq!(before.ask("s0a", &first), answer);
    assert_eq!(before.ask("s0a", &["MGET sold after"]), Reply::Array(vec![text(1), Reply::Null]));
    assert!(before.ask("s0a", &second).is_error("EXPIRED"));
    before.ask("s0a", &charge("third"));
    assert_eq!(before.ask("s0a", &["GET sold"]), text(2));

    let latest = place.restore(1, "");
    assert_eq!(latest.ask("s0a", &first), answer);
    assert!(export(&latest, "").keys().eq(["after"]));
    for outside_ms in [early_ms - 1_000, after_ms + 3_600_000] {
        place.restores_nothing(&format!("--until {outside_ms}"), "--until can restore any moment from");
    }
}

#[test]
fn a_token_that_was_forgotten_before_the_backup_does_not_run_again_where_tokens_are_kept_longer() {
    let cluster =
        Cluster::start_like(Spec { keep_tokens: Some(Duration::from_secs(2)), ..Spec::default() }, 1);
    let charge = |token, key| {
        ["MULTI".to_owned(), dated(format!("ONCE t{token}")), format!("INCR {key}"), "EXEC".to_owned()]
    };
    let (old, mut tokens) = (charge(0, "sold"), 1..);
    cluster.ask("s0a", &old);
    eventually("the token to be forgotten", || {
        cluster.ask("s0a", &charge(tokens.next().unwrap(), "other"));
        let sent_ms: u64 = old[1].rsplit_once(' ').unwrap().1.parse().unwrap();
        unix_ms() > sent_ms + 5_000
    });
    let (place, target) = (Place::folder(), Cluster::start(1));
    succeeds(&mut place.backup(&cluster, ""));
    succeeds(&mut place.restore_into(target.local.dir(), ""));
    target.ask("s0a", &old);
    assert_eq!(target.ask("s0a", &["GET sold"]), cluster.ask("s0a", &["GET sold"]));
}

#[test]
fn a_following_backup_outlasts_the_shards_that_it_began_with() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    assert_eq!(cluster.ask("s0a", &["MSET a 1 b 1"]), ok());
    let _following = place.follow(&cluster);
    cluster.ask("s0a", &["ADD a 1"]);
    succeeds(&mut skein(cluster.local.dir(), "add-shard"));
    succeeds(&mut skein(cluster.local.dir(), "remove-shard 0"));
    let address = LocalCluster::open(cluster.local.dir()).unwrap().config().first_node().client.clone();
    let reply = Connection::open(&address, TIMEOUT).unwrap().call("ADD a 1").unwrap();
    assert!(!matches!(reply, Reply::Error(_)), "{reply:?}");
    let written_ms = unix_ms();
    eventually("the archive", || reach_ms(&place) > written_ms + 1_000);
    assert_eq!(place.restore(2, "").ask("s0a", &["MGET a b"]), Reply::Array(vec![text(3), text(1)]));
    assert_eq!(export(&cluster, "")["a"]["value"], "3");
}

#[test]
fn a_following_backup_that_has_missed_changes_takes_a_new_base_and_restores_no_moment_in_between() {
    let cluster = keeping_changes_for_5_s();
    let place = Place::folder();
    let following = place.follow(&cluster);
    kill_process(Pid::from_child(&following.0), Signal::STOP).unwrap();
    let is_recording = |id: &&str| cluster.metric(id, "skein_change_log_bytes", |_| true) > 0;
    eventually("the recording to end", || {
        cluster.ask("s0a", &["SET a 1"]) == ok() && !cluster.ids().iter().any(is_recording)
    });
    assert_eq!(cluster.ask("s0a", &["SET missed 1"]), ok());
    let missed_ms = unix_ms();
    kill_process(Pid::from_child(&following.0), Signal::CONT).unwrap();
    eventually("a new base", || reach_ms(&place) > missed_ms);
    place.restores_nothing(&format!("--until {missed_ms}"), "has no backup of");
    assert_eq!(place.restore(1, "").ask("s0a", &["GET missed"]), text(1));
}

#[test]
fn a_backup_after_all_folders_were_rolled_back_has_nothing_that_was_undone() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET wallet 100"]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    cluster.roll_back_after(|| {
        assert!(!matches!(cluster.ask("s0a", &["ADD wallet -30"]), Reply::Error(_)));
        succeeds(&mut place.backup(&cluster, ""));
    });
    cluster.ask("s0a", &["ADD wallet -1"]);
    succeeds(&mut place.backup(&cluster, ""));
    assert_eq!(place.restore(1, "").ask("s0a", &["GET wallet"]), text(99));
}

#[test]
fn pruning_spares_a_stalled_backup_that_can_still_go_on() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    let mut following = place.follow(&cluster);
    let (pid, prune) =
        (Pid::from_child(&following.0), || succeeds(&mut place.command("prune-backup --keep 0s --from")));
    kill_process(pid, Signal::STOP).unwrap();
    succeeds(&mut place.backup(&cluster, "--full"));
    assert!(prune().contains("Deleted 0"));
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    sleep(Duration::from_secs(1));
    let stalled_ms = unix_ms();
    kill_process(pid, Signal::CONT).unwrap();
    eventually("the archive", || reach_ms(&place) > stalled_ms);
    assert_eq!(place.restore(1, &format!("--until {stalled_ms}")).ask("s0a", &["GET seat"]), text("ann"));

    kill_process(pid, Signal::TERM).unwrap();
    assert!(following.0.wait().unwrap().success());
    succeeds(&mut place.backup(&cluster, "--full"));
    assert!(prune().contains("Deleted 2"));
}

#[test]
fn what_a_stalled_backup_adds_to_a_pruned_base_hides_no_other_backup() {
    let (cluster, place) = (keeping_changes_for_5_s(), Place::folder());
    let following = place.follow(&cluster);
    kill_process(Pid::from_child(&following.0), Signal::STOP).unwrap();
    let head = place.files().into_iter().find(|file| is_in(file, "heads")).unwrap();
    let late_upload = fs::read(&head).unwrap();
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    succeeds(&mut place.backup(&cluster, "--full"));
    eventually("its time to be up", || {
        succeeds(&mut place.command("prune-backup --keep 0s --from")).contains("Deleted 1")
    });
    fs::create_dir_all(head.parent().unwrap()).and_then(|()| fs::write(&head, late_upload)).unwrap();
    let pruned_ms = unix_ms();
    assert!(reach_ms(&place) < pruned_ms);
    kill_process(Pid::from_child(&following.0), Signal::CONT).unwrap();
    eventually("a new base", || reach_ms(&place) > pruned_ms);
    assert_eq!(place.restore(1, "").ask("s0a", &["GET seat"]), text("ann"));
}

#[test]
fn a_backup_whose_rows_were_pruned_as_abandoned_does_not_succeed() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    succeeds(&mut place.backup(&cluster, ""));
    let earlier = place.files();
    for number in 0..8 {
        assert_eq!(cluster.ask("s0a", &[format!("SET past:{number} {}", "x".repeat(1_000_000))]), ok());
    }
    let mut slow = Running(place.backup(&cluster, "--full --rate 1MB").spawn().unwrap());
    let own_files = || place.files().into_iter().filter(|file| !earlier.contains(file));
    let pid = Pid::from_child(&slow.0);
    // An upload that is under way would fail by itself. Its file has a `#` in its name.
    eventually("a stall between two uploads", || {
        kill_process(pid, Signal::CONT).unwrap();
        sleep(Duration::from_millis(100));
        kill_process(pid, Signal::STOP).unwrap();
        waitpid(Some(pid), WaitOptions::UNTRACED).unwrap();
        own_files().any(|file| file.parent().unwrap().ends_with("rows"))
            && !own_files().any(|file| file.to_string_lossy().contains('#'))
    });
    own_files().for_each(|file| fs::File::open(file).unwrap().set_modified(UNIX_EPOCH).unwrap());
    assert!(succeeds(&mut place.command("prune-backup --keep 1h --from")).contains("Deleted 1"));
    kill_process(pid, Signal::CONT).unwrap();
    let has_succeeded = slow.0.wait().unwrap().success();
    let verified = place.command("verify-backup --from").output().unwrap();
    assert!(!has_succeeded && verified.status.success(), "{has_succeeded} {verified:?}");
}

/// The mark's last steps then wait for the silent follower, while the writes go on.
#[test]
fn a_backup_and_an_export_beside_a_paused_follower_are_dated_by_their_cut() {
    const LEASE_MS: u64 = 1_000;
    let (cluster, place) = (Cluster::start(1), Place::folder());
    cluster.fault(Fault::Pause, "s0c");
    // When each write was answered.
    let mut answered_ms = Vec::new();
    let mut write = || {
        let lease = format!("SET lease ann PX {LEASE_MS}");
        assert!(!matches!(cluster.ask("s0a", &["MULTI", "INCR count", &lease, "EXEC"]), Reply::Error(_)));
        answered_ms.push(unix_ms());
    };
    (0..2).for_each(|_| write());
    let keys = std::thread::scope(|scope| {
        let commands = scope.spawn(|| (succeeds(&mut place.backup(&cluster, "")), export(&cluster, "")).1);
        eventually("the commands", || (write(), commands.is_finished()).1);
        commands.join().unwrap()
    });
    write();

    let moment_ms = reach_ms(&place);
    let count_in =
        |keys: &BTreeMap<String, Value>| keys["count"]["value"].as_str().unwrap().parse::<usize>().unwrap();
    let first_lacking_ms =
        answered_ms[count_in(&export(&place.restore(1, &format!("--until {moment_ms}")), ""))];
    assert!(first_lacking_ms + 100 >= moment_ms, "{moment_ms} lacks a write of {first_lacking_ms}");

    // Only a machine that stalls the writer lets the lease end.
    let count = count_in(&keys);
    assert!(keys.contains_key("lease") || answered_ms[count] - answered_ms[count - 2] >= LEASE_MS - 100);
}

/// A store may get any upload again, however long after its command has repeated it and gone on.
#[test]
fn no_upload_that_arrives_again_takes_back_a_backup() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    let mut first_uploads = BTreeMap::new();
    let mut watch = || {
        let files = place.files().into_iter().filter(|file| !file.to_string_lossy().contains('#'));
        for (bytes, file) in files.filter_map(|file| Some((fs::read(&file).ok()?, file))) {
            first_uploads.entry(file).or_insert(bytes);
        }
        first_uploads.clone()
    };
    for (round, options) in ["", "", "--full", "--follow"].into_iter().enumerate() {
        let is_following = options == "--follow";
        let mut backup = match is_following {
            true => place.follow(&cluster),
            false => Running(place.backup(&cluster, options).spawn().unwrap()),
        };
        watch();
        assert_eq!(cluster.ask("s0a", &[format!("SET round {round}")]), ok());
        if is_following {
            kill_process(Pid::from_child(&backup.0), Signal::TERM).unwrap();
        }
        eventually("the backup", || (watch(), backup.0.try_wait().unwrap()).1.is_some());
        assert!(backup.0.wait().unwrap().success());
    }
    let (uploads, reached_ms) = (watch(), reach_ms(&place));
    assert!(succeeds(&mut place.command("prune-backup --keep 0s --from")).contains("Deleted 2"));
    for (file, bytes) in uploads {
        fs::create_dir_all(file.parent().unwrap()).and_then(|()| fs::write(&file, bytes)).unwrap();
        assert_eq!(reach_ms(&place), reached_ms, "{file:?}");
    }
    assert_eq!(place.restore(1, "").ask("s0a", &["GET round"]), text(3));
}

#[test]
fn a_deadline_that_a_reboot_has_put_off_is_restored_so_even_if_its_slot_has_moved() {
    let (cluster, place) = (Cluster::start(2), Place::folder());
    let keys = [cluster.key(0, "hold"), cluster.key(1, "hold")];
    keys.iter().for_each(|key| assert_eq!(cluster.ask("s0a", &[format!("SET {key} ann EX 9999")]), ok()));
    succeeds(&mut place.backup(&cluster, ""));
    // Only the time of shard 0 stands still.
    cluster.local.stop().unwrap();
    cluster.ids()[..3]
        .iter()
        .for_each(|id| _ = fs::remove_file(cluster.local.data_dir(id).join("time.note")));
    sleep(Duration::from_secs(3));
    cluster.local.start().unwrap();
    let check = || {
        assert!(!succeeds(&mut place.backup(&cluster, "")).contains("cannot be incremental"));
        // That is as of a base of its own.
        let deadlines = export(&cluster, "");
        for (key, line) in export(&place.restore(1, ""), "") {
            let [found, wanted] = [&line, &deadlines[&key]].map(|it| it["expires_at_ms"].as_i64().unwrap());
            assert!(found.abs_diff(wanted) < 1_500, "{key} ends at {found}, and not at {wanted}");
        }
    };
    check();
    cluster.move_slots("0-16383", 1);
    check();
}

#[test]
fn a_following_backup_that_is_restarted_saves_while_it_checks_the_earlier_ones() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    succeeds(&mut place.backup(&cluster, ""));
    // Reading a pipe never ends.
    let rows = place.files().into_iter().find(|file| is_in(file, "rows")).unwrap();
    fs::remove_file(&rows).unwrap();
    succeeds(std::process::Command::new("mkfifo").arg(rows));
    let _following = Running(place.backup(&cluster, "--follow").spawn().unwrap());
    eventually("saves", || place.files().iter().filter(|file| is_in(file, "heads")).count() > 3);
    assert_eq!(place.files().iter().filter(|file| file.ends_with("base")).count(), 1);
}
