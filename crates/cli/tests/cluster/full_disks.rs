//! Shards on small file systems of their own, which really fill up.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use skein_check::disk;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, NodeReport, Spec};

use crate::deployment::move_to_volume;
use crate::feed::Lines;
use crate::harness::{Cluster, as_root, dated, eventually, fails_saying, ok, skein, succeeds, text};

const VALUE_BYTES: usize = 32 << 10;

/// A shard whose replicas' data folders lie on these file systems. They go before the folders on which they are mounted.
struct Shard {
    disks: Vec<Disk>,
    cluster: Cluster,
}

struct Disk(PathBuf);

impl Disk {
    fn mount(path: &Path, mib: usize) -> Option<Self> {
        fs::create_dir_all(path).unwrap();
        let mounted =
            as_root("mount").args(["-t", "tmpfs", "-o", &format!("size={mib}m"), "tmpfs"]).arg(path).output();
        mounted.is_ok_and(|output| output.status.success()).then(|| Self(path.to_owned()))
    }

    fn grow_to(&self, mib: usize) {
        succeeds(as_root("mount").args(["-o", &format!("remount,size={mib}m")]).arg(&self.0));
    }

    /// Takes all that is free, as another program might.
    fn fill(&self) {
        let mut file = File::options().create(true).append(true).open(self.0.join("ballast")).unwrap();
        // One write, for the node is about to give up its reserve, and that must be left to it.
        let free = rustix::fs::statvfs(&self.0).map(|disk| disk.f_bavail * disk.f_frsize).unwrap();
        drop(file.write_all(&vec![0; free as usize]));
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        drop(as_root("umount").arg("--lazy").arg(&self.0).output());
    }
}

fn value(number: usize) -> String {
    let mut rng = fastrand::Rng::with_seed(number as u64);
    (0..VALUE_BYTES).map(|_| rng.alphanumeric()).collect()
}

fn is_full(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(error) if error.starts_with("REFUSED the disks of shard 0 are full"))
}

impl Shard {
    /// With one disk for each replica, or one for them all. `None` if this machine lets nothing be mounted.
    fn start(disks: usize, mib: usize) -> Option<Self> {
        if Disk::mount(tempfile::tempdir().unwrap().path(), 1).is_none() {
            eprintln!("\nSKIPPED: a test of full disks; run it as root, or with sudo allowed\n");
            return None;
        }
        let mut mounted = Vec::new();
        let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
            mounted
                .extend((0..disks).map(|at| Disk::mount(&scratch.join(format!("disk{at}")), mib).unwrap()));
            for (id, disk) in ["s0a", "s0b", "s0c"].into_iter().zip(mounted.iter().cycle()) {
                move_to_volume(&local.data_dir(id), &disk.0.join(id));
            }
            local
        });
        Some(Self { disks: mounted, cluster })
    }

    /// Sends commands until the last is either answered, or refused for the disks.
    fn ask_once(&self, id: &str, commands: &[impl AsRef<str>]) -> Reply {
        let (mut client, mut reply) = (self.cluster.connect(id), Reply::Null);
        eventually("an answer", || {
            reply = client.pipeline(commands).unwrap().pop().unwrap();
            is_full(&reply) || !reply.is_error("REFUSED")
        });
        reply
    }

    /// Writes keys from `next` on, until the shard has refused for some seconds. Returns the first that is missing.
    fn write_until_full(&self, mut next: usize) -> usize {
        let mut refusals = 0;
        while refusals < 40 {
            let reply = self.ask_once("s0b", &[format!("SET key:{next} {}", value(next))]);
            if is_full(&reply) {
                refusals += 1;
                std::thread::sleep(std::time::Duration::from_millis(100));
            } else {
                assert_eq!(reply, ok());
                (next, refusals) = (next + 1, 0);
            }
            assert!(next < 10_000, "the disks never fill");
        }
        next
    }

    fn check(&self, numbers: impl Iterator<Item = usize>) {
        for number in numbers {
            assert!(
                self.cluster.ask("s0c", &[format!("GET key:{number}")]) == text(value(number)),
                "key:{number}"
            );
        }
    }

    /// Deletes all keys before `end` but each third, and then writes half as much anew.
    fn delete_and_refill(&self, end: usize) {
        for number in (0..end).filter(|number| number % 3 != 0) {
            assert_eq!(self.cluster.ask("s0a", &[format!("DEL key:{number}")]), Reply::Integer(1));
        }
        for number in end..end + end / 3 {
            assert_eq!(self.cluster.ask("s0a", &[format!("SET key:{number} {}", value(number))]), ok());
        }
        self.restart_all();
        self.check((0..end).step_by(3).chain(end..end + end / 3));
        assert_eq!(self.cluster.ask("s0a", &["DBSIZE"]), Reply::Integer((end.div_ceil(3) + end / 3) as i64));
    }

    /// A node goes on refusing new data for a while after this has ended.
    fn uses_its_reserves(&self) -> bool {
        let keeps_one = |id: &&str| self.cluster.local.data_dir(id).join("reserve").exists();
        self.cluster.ids().into_iter().filter(keeps_one).count() < 2
    }

    fn restart_all(&self) {
        self.cluster.ids().into_iter().for_each(|id| self.cluster.fault(Fault::Kill, id));
        self.cluster.local.start().unwrap();
    }
}

#[test]
fn a_plan_that_would_fill_a_targets_disk_moves_nothing() {
    let Some(mut shard) = Shard::start(3, 48) else { return };
    let cluster = &mut shard.cluster;
    succeeds(&mut skein(cluster.local.dir(), "add-shard"));
    succeeds(&mut skein(cluster.local.dir(), "move --slots 0-16383 --to 1"));
    cluster.local = skein_cluster::LocalCluster::open(cluster.local.dir()).unwrap();
    for first in (0..2_000).step_by(20) {
        let pairs = String::from_iter((first..first + 20).map(|at| format!(" key:{at} {}", value(at))));
        assert_eq!(cluster.ask("s1a", &[format!("MSET{pairs}")]), ok());
    }
    cluster.wait_until(|status| {
        status.nodes().flat_map(|node| &node.status).any(|it| it.store_bytes > 48 << 20)
    });
    fails_saying(&mut skein(cluster.local.dir(), "remove-shard 1"), "has only");
    assert!(cluster.local.status().unwrap().shards[0].slots.is_empty());
}

#[test]
fn a_shard_that_has_filled_its_disks_refuses_new_data_until_keys_are_deleted() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let cluster = &shard.cluster;
    assert_eq!(cluster.ask("s0a", &["HSET hash a 1 b 2", "MSET one 1 two 2 three 3"]), ok());
    let end = shard.write_until_full(0);
    assert!(end * VALUE_BYTES > 32 << 20, "only {end} keys fit");

    // A restart must neither need room nor forget that there is none.
    shard.restart_all();
    let end = shard.write_until_full(end);
    for id in cluster.ids() {
        for command in ["INCR one", "APPEND one x", "HSET hash c 3", "MSETNX new 1"] {
            assert!(is_full(&shard.ask_once(id, &[command])), "{command}");
        }
    }
    assert_eq!(shard.ask_once("s0b", &["UNLINK hash"]), Reply::Integer(1));
    assert_eq!(shard.ask_once("s0c", &["DEL one two three"]), Reply::Integer(3));
    eventually("a warning", || cluster.ids().iter().any(|id| cluster.log(id).contains("has a full disk")));
    shard.delete_and_refill(end);
}

#[test]
fn nothing_that_a_full_shard_accepts_uses_up_its_reserve() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let [known_token, new_token] = ["known", "new"].map(dated);
    let known = ["MULTI", &format!("ONCE {known_token}"), "HSET hash a 1 b 2", "EXEC"];
    let first = shard.ask_once("s0a", &known);
    assert_eq!(shard.ask_once("s0a", &["SET hold ann EX 100000"]), ok());
    let end = shard.write_until_full(0);
    for id in shard.cluster.ids() {
        let script = "EVAL_RO return(redis.call('TTL',KEYS[1])>0) 1 hold";
        let reply = shard.ask_once(id, &["MULTI", script, "GET hold", "EXEC"]);
        assert_eq!(reply, Reply::Array(vec![Reply::Integer(1), text("ann")]));
        for command in ["EXPIRE key:0 100000", "GETDEL key:0"] {
            assert!(is_full(&shard.ask_once(id, &[command])), "{command}");
        }
        for command in ["GET key:0", "SET new a"] {
            let block = ["MULTI", &format!("ONCE {new_token}"), command, "EXEC"];
            assert!(is_full(&shard.ask_once(id, &block)), "{command}");
        }
        assert_eq!(shard.ask_once(id, &known), first);
        assert_eq!(
            shard.ask_once(id, &[&format!("OUTCOME {known_token}")]),
            Reply::Status("COMMITTED".into())
        );
    }
    // Tokens are saved until the slack is gone.
    let (mut tokens, mut refusals) = (0.., 0);
    while refusals < 25 {
        let number = tokens.next().unwrap();
        assert!(number < 10_000, "the slack never ends");
        let is_refused =
            is_full(&shard.ask_once("s0a", &[format!("OUTCOME {}", dated(&value(number)[..3_900]))]));
        refusals = if is_refused { refusals + 1 } else { 0 };
        std::thread::sleep(std::time::Duration::from_millis(100) * is_refused.into());
    }
    for id in shard.cluster.ids() {
        assert!(is_full(&shard.ask_once(id, &["SET new a"])));
    }
    // More than a whole disk of deletes, which free nothing. Each pipeline of them can take seconds.
    let missing = Vec::from_iter((0..1_000).map(|number| format!("DEL {}", &value(number)[..4_000])));
    for _ in 0..30 {
        assert_eq!(shard.ask_once("s0a", &missing), Reply::Integer(0));
    }
    assert_eq!(shard.cluster.ask("s0a", &["DEL hash hold"]), Reply::Integer(2));
    shard.delete_and_refill(end);
}

#[test]
fn floods_of_removals_under_new_tokens_do_not_use_up_the_reserve() {
    let Some(shard) = Shard::start(3, 96) else { return };
    for first in (0..10_000).step_by(500) {
        let fields = String::from_iter((first..first + 500).map(|at| format!(" token:{at} a plain:{at} a")));
        assert_eq!(shard.cluster.ask("s0a", &[format!("HSET hash{fields}")]), Reply::Integer(1_000));
    }
    let end = shard.write_until_full(0);
    let (mut numbers, mut refusals, mut taken_when_full, mut mib) = (0.., 0, [false; 2], 96);
    while refusals < 26 {
        let number = numbers.next().unwrap();
        assert!(number < 10_000, "the slack never ends");
        let once = format!("ONCE {}", dated(&value(number)[..3_900]));
        let removal = [format!("HDEL hash token:{number}"), format!("DEL missing:{number}")];
        let was_full = !taken_when_full[number % 2] && is_full(&shard.ask_once("s0a", &["HSET hash new a"]));
        let reply = shard.ask_once("s0a", &["MULTI", &once, &removal[number % 2], "EXEC"]);
        assert!(is_full(&reply) || matches!(reply, Reply::Array(_)), "{reply:?}");
        refusals = if is_full(&reply) { refusals + 1 } else { 0 };
        taken_when_full[number % 2] |= was_full && !is_full(&reply) && shard.uses_its_reserves();
        // Each stores a page again.
        let plain = shard.ask_once("s0b", &[format!("HDEL hash plain:{number}")]);
        assert!(is_full(&plain) || plain == Reply::Integer(1), "{plain:?}");
        std::thread::sleep(std::time::Duration::from_millis(100) * is_full(&reply).into());
        if refusals == 26 && taken_when_full != [true; 2] {
            // Now and then the filling leaves no slack. A disk gets some long before it stops being full.
            (mib, refusals) = (mib + 2, 0);
            assert!(mib <= 128, "of HDEL and DEL, the full shard took {taken_when_full:?}");
            shard.disks.iter().for_each(|disk| disk.grow_to(mib));
        }
    }
    assert_eq!(shard.cluster.ask("s0a", &["DEL hash"]), Reply::Integer(1));
    shard.delete_and_refill(end);
}

#[test]
fn deletes_of_long_names_leave_room_to_followers_that_have_less_than_their_leader() {
    let Some(shard) = Shard::start(3, 96) else { return };
    for disk in &shard.disks[1..] {
        fs::write(disk.0.join("ballast"), vec![0; 32 << 20]).unwrap();
    }
    let batch = |number: u64, command: &str, value: &str| {
        let mut rng = fastrand::Rng::with_seed(number);
        let mut name = || String::from_iter((0..1_000).map(|_| rng.alphanumeric()));
        let arguments = String::from_iter((0..50).map(|_| format!(" {}{value}", name())));
        shard.ask_once("s0a", &[format!("{command}{arguments}")])
    };
    assert_eq!(shard.ask_once("s0a", &[format!("SET key:0 {}", value(0))]), ok());
    let end =
        (0..10_000).find(|&number| is_full(&batch(number, "MSET", " a"))).expect("the disks never fill");
    shard.write_until_full(1);

    // Another program takes most of their reserves.
    for disk in &shard.disks[1..] {
        let free = rustix::fs::statvfs(&disk.0).map(|disk| disk.f_bavail * disk.f_frsize).unwrap() as usize;
        drop(fs::write(disk.0.join("more"), vec![0; free.saturating_sub(6 << 20)]));
    }
    // After a refusal for the disks, room may take minutes to come back.
    let deleted = (0..end).take_while(|&number| batch(number, "DEL", "") == Reply::Integer(50)).count();
    assert!(deleted > 0);
    shard.check(0..1);
    assert_eq!(shard.cluster.ask("s0a", &["DEL key:0"]), Reply::Integer(1));
    assert_eq!(shard.cluster.ask("s0a", &["FLUSHALL"]), ok());
    assert_eq!(shard.cluster.ask("s0a", &["SET new a"]), ok());
    shard.cluster.wait_until(ClusterStatus::is_healthy);
}

#[test]
fn a_list_that_has_filled_the_disks_can_be_read_and_deleting_it_frees_them() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let push = |number| shard.ask_once("s0b", &[format!("RPUSH list {}", value(number))]);
    assert_eq!(shard.ask_once("s0a", &["SADD set a b"]), Reply::Integer(2));
    let len = (0..10_000).find(|&number| is_full(&push(number))).expect("the disks never fill");
    shard.write_until_full(0);
    for command in ["LPOP list", "LMOVE list other LEFT LEFT", "RENAME set other", "SUNIONSTORE other set"] {
        assert!(is_full(&shard.ask_once("s0c", &[command])), "{command}");
    }
    assert!(shard.ask_once("s0c", &["LINDEX list -1"]) == text(value(len - 1)));
    assert_eq!(shard.ask_once("s0c", &["SINTERCARD 2 set set"]), Reply::Integer(2));
    // A block that is refused must not take along the one that shares its batch.
    let once = format!("ONCE {}", dated("new"));
    let blocks = ["MULTI", &once, "SADD set c", "EXEC", "MULTI", "REQUIRE list EXISTS", "DEL list", "EXEC"];
    assert_eq!(shard.ask_once("s0c", &blocks), Reply::Array(vec![ok(), Reply::Integer(1)]));
    for number in 0..len / 2 {
        eventually("room", || push(number) == Reply::Integer(number as i64 + 1));
    }
    assert_eq!(shard.ask_once("s0a", &["SCARD set"]), Reply::Integer(2));
}

/// Leaves `s0c` dead, and so far behind that it needs a snapshot, for which it has no room beside its own store.
/// Returns the first key that is missing.
fn leave_a_full_replica_behind(shard: &Shard) -> usize {
    let end = shard.write_until_full(0);
    shard.cluster.fault(Fault::Kill, "s0c");
    for number in (0..end).filter(|number| number % 3 == 1) {
        assert_eq!(shard.cluster.ask("s0a", &[format!("DEL key:{number}")]), Reply::Integer(1));
    }
    // The shard takes these only once it has rewritten its tables, so it has few in common with the dead replica.
    shard.write_until_full(end)
}

#[test]
fn a_replica_without_room_for_a_snapshot_discards_its_store() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let end = leave_a_full_replica_behind(&shard);
    shard.cluster.fault(Fault::Reboot, "s0c");
    check_the_discarding(&shard, end);
}

#[test]
fn a_store_is_not_discarded_while_only_one_peer_has_a_better_one() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let cluster = &shard.cluster;
    let end = leave_a_full_replica_behind(&shard);
    // The other follower loses its disk, and gets one that is too small.
    cluster.fault(Fault::Kill, "s0b");
    cluster.fault(Fault::Wipe, "s0b");
    let ballast = shard.disks[1].0.join("ballast");
    fs::write(&ballast, vec![0; 64 << 20]).unwrap();
    let behind = ["s0b", "s0c"];
    behind.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.wait_until_asked("s0b", "confirm-not-restored 0");
    succeeds(&mut skein(cluster.local.dir(), "confirm-not-restored 0"));
    for id in behind {
        eventually("many copies that do not fit", || cluster.log(id).contains("attempt=16"));
        assert!(!cluster.log(id).contains("obsolete"), "{id}");
    }
    fs::remove_file(ballast).unwrap();
    check_the_discarding(&shard, end);
}

fn check_the_discarding(shard: &Shard, end: usize) {
    let cluster = &shard.cluster;
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.wait_until_logged("s0c", &["discarding its obsolete store"]);
    assert!(!cluster.local.data_dir("s0c").join("quarantine").exists());
    shard.check([0, end - 1].into_iter());
}

/// `s0c` has less room than its peers, and uses all of it up. Then all keys are deleted.
#[test]
fn a_replica_whose_disk_is_full_of_deleted_keys_catches_up() {
    let Some(shard) = Shard::start(3, 256) else { return };
    let cluster = &shard.cluster;
    cluster.make_leader("s0a");
    let set = |number| assert_eq!(cluster.ask("s0a", &[format!("SET key:{number} {}", value(number))]), ok());
    (0..600).for_each(set);
    cluster.wait_until(ClusterStatus::is_healthy);
    eventually("a checkpoint", || {
        cluster.local.status().unwrap().shards[0].nodes[2]
            .status
            .as_ref()
            .is_some_and(|node| node.store_bytes > 8 << 20)
    });
    let mut numbers = 600..;
    eventually("a log without room", || {
        shard.disks[2].fill();
        set(numbers.next().unwrap() % 1_200);
        cluster.log("s0c").lines().any(|line| line.contains("ERROR") && line.contains("log/"))
    });
    assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
    assert_eq!(cluster.ask("s0a", &["SET seat ann"]), ok());
    let applied = |status: &ClusterStatus, at: usize| {
        status.shards[0].nodes[at].status.as_ref().map(|node| node.applied_index)
    };
    cluster.wait_until(|status| status.is_healthy() && applied(status, 2) >= applied(status, 0));
    cluster.fault(Fault::Kill, "s0b");
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ann"));
}

/// `s0c` can save no checkpoint, so its log takes all the room. Its peers' stores are no smaller than its own.
#[test]
fn a_replica_whose_disk_is_full_of_its_log_catches_up() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let cluster = &shard.cluster;
    cluster.make_leader("s0a");
    let set = |number| assert_eq!(cluster.ask("s0a", &[format!("SET key:{number} {}", value(number))]), ok());
    (0..200).for_each(set);
    let node = |status: &ClusterStatus, at: usize| status.shards[0].nodes[at].status.clone();
    cluster.wait_until(|status| node(status, 2).is_some_and(|node| node.store_bytes > 2 << 20));
    let logged = |status: &ClusterStatus, at| node(status, at).map(|node| node.log_index);
    let is_full = || cluster.log("s0c").lines().any(|line| line.contains("ERROR") && line.contains("log/"));
    // If it fell behind it would ask for a snapshot, and discard its store for that.
    let keep_up = || cluster.wait_until(|status| logged(status, 2) >= logged(status, 0) || is_full());
    keep_up();
    let draft = cluster.local.data_dir("s0c").join("store/manifest.new");
    eventually("no other draft", || std::os::unix::fs::symlink("/dev/full", &draft).is_ok());
    for round in (0..).take_while(|_| !is_full()) {
        let first = if round < 10 { 200 + 20 * round } else { 0 };
        (first..first + 20).for_each(set);
        keep_up();
        assert!(round < 1_000, "the log never runs out of room");
    }
    // The log finds some room again whenever an attempt of the store has failed.
    eventually("a discarding", || {
        (0..20).for_each(set);
        cluster.log("s0c").contains("discarding its obsolete store")
    });
    let applied = |status: &ClusterStatus, at| node(status, at).map(|node| node.applied_index);
    cluster.wait_until(|status| status.is_healthy() && applied(status, 2) >= applied(status, 0));
    cluster.fault(Fault::Kill, "s0b");
    shard.check([0, 399].into_iter());
}

/// The snapshot of an empty store has no table, so only its manifest does not fit.
#[test]
fn a_replica_without_room_to_install_a_snapshot_discards_its_store() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let cluster = &shard.cluster;
    leave_a_full_replica_behind(&shard);
    assert_eq!(cluster.ask("s0a", &["FLUSHALL"]), ok());
    let is_empty = |node: &NodeReport| node.status.as_ref().is_some_and(|node| node.store_bytes < 1 << 20);
    cluster.wait_until(|status| status.shards[0].nodes[..2].iter().all(is_empty));
    drop(fs::remove_file(cluster.local.data_dir("s0c").join("reserve")));
    shard.disks[2].fill();
    cluster.fault(Fault::Reboot, "s0c");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0c", &["DBSIZE"]), Reply::Integer(0));
}

#[test]
fn replicas_that_share_a_disk_get_their_room_back_too() {
    let Some(shard) = Shard::start(1, 256) else { return };
    shard.delete_and_refill(shard.write_until_full(0));
    let end = shard.write_until_full(5_000);
    assert_eq!(shard.ask_once("s0b", &["FLUSHALL"]), ok());
    for number in 5_000..end {
        assert_eq!(shard.cluster.ask("s0a", &[format!("SET key:{number} {}", value(number))]), ok());
    }
}

#[test]
fn keys_can_be_deleted_after_another_program_has_filled_the_disks() {
    let Some(shard) = Shard::start(3, 128) else { return };
    let cluster = &shard.cluster;
    for number in 0..1_200 {
        assert_eq!(cluster.ask("s0a", &[format!("SET key:{number} {}", value(number))]), ok());
    }
    let fill = |at: usize| {
        shard.disks[at].fill();
        eventually("the node to notice", || cluster.log(cluster.ids()[at]).contains("has a full disk"));
    };
    fill(2);
    assert_eq!(shard.ask_once("s0a", &["SET key:0 ".to_owned() + &value(0)]), ok(), "a majority has room");
    (0..2).for_each(fill);
    shard.delete_and_refill(shard.write_until_full(1_200));
}

/// Fills the leader's disk after `values` large writes, and restarts a healthy follower.
fn a_full_replica_does_not_keep_the_lead(values: usize, complaint: &str) {
    let Some(shard) = Shard::start(3, 128) else { return };
    let cluster = &shard.cluster;
    if !complaint.contains("log") {
        // On the full disk the log would have only what is left of its segments, which may be next to nothing.
        let (log, roomy) = (cluster.local.data_dir("s0a").join("log"), cluster.scratch.path().join("log"));
        cluster.fault(Fault::Kill, "s0a");
        disk::copy(&log, &roomy).unwrap();
        fs::remove_dir_all(&log).unwrap();
        std::os::unix::fs::symlink(roomy, log).unwrap();
        cluster.fault(Fault::Reboot, "s0a");
        cluster.wait_until(ClusterStatus::is_healthy);
    }
    for number in 0..values {
        assert_eq!(cluster.ask("s0a", &[format!("SET old:{number} {}", value(number))]), ok());
    }
    cluster.make_leader("s0a");
    shard.disks[0].fill();
    eventually("the node to notice", || cluster.log("s0a").contains("has a full disk"));
    // The other program takes the reserve too.
    shard.disks[0].fill();
    for number in 0..60 {
        assert_eq!(cluster.ask("s0b", &[format!("SET key:{number} {number}")]), ok());
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    if complaint.contains("log") {
        cluster.wait_until_stalled("s0a", complaint);
        cluster.fault(Fault::Reboot, "s0c");
        cluster.confirm_without("s0a");
    } else {
        cluster.fault(Fault::Reboot, "s0c");
    }
    cluster.wait_until(|status| status.leader(0).is_some_and(|leader| leader.id != "s0a"));
    assert_eq!(cluster.ask("s0b", &["GETSET key:59 new"]), text(59));
    cluster.wait_until_stalled("s0a", complaint);

    fs::remove_file(shard.disks[0].0.join("ballast")).unwrap();
    cluster.make_leader("s0a");
    assert_eq!(cluster.ask("s0a", &["GET key:59"]), text("new"));
}

#[test]
fn a_replica_that_has_no_room_to_save_does_not_keep_the_lead() {
    a_full_replica_does_not_keep_the_lead(0, "its log has stalled");
}

#[test]
fn a_replica_that_has_no_room_to_apply_does_not_keep_the_lead() {
    a_full_replica_does_not_keep_the_lead(600, "its store has stalled");
}

#[test]
fn changes_that_nobody_reads_do_not_fill_the_disks() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let cursor = Lines::start(&shard.cluster).stop();
    let write = [format!("SET key {}", value(0))];
    (0..(128 << 20) / VALUE_BYTES).for_each(|_| assert_eq!(shard.ask_once("s0a", &write), ok()));
    let mut resumed = skein(shard.cluster.local.dir(), &format!("feed --from {cursor}"));
    fails_saying(&mut resumed, "no longer has all changes");
}

#[test]
fn a_full_shard_is_backed_up_and_exported() {
    let Some(shard) = Shard::start(3, 96) else { return };
    let (dir, place) = (shard.cluster.local.dir(), shard.cluster.scratch.path().join("backups"));
    let end = shard.write_until_full(0);
    succeeds(skein(dir, "backup").arg("--to").arg(&place));
    assert_eq!(shard.cluster.ask("s0a", &["DEL key:0"]), Reply::Integer(1));
    succeeds(skein(dir, "backup").arg("--to").arg(&place));
    assert_eq!(succeeds(&mut skein(dir, "export")).matches("\"key:").count(), end - 1);
}

#[test]
fn a_full_shard_takes_small_removals_deadlines_and_tokens() {
    let Some(shard) = Shard::start(3, 96) else { return };
    for number in 0..50 {
        let words = Vec::from_iter((0..100).map(|at| format!("{:0>100}", 100 * number + at))).join(" ");
        shard.cluster.ask("s0a", &[format!("RPUSH list {words}"), format!("HSET hash {words}")]);
    }
    shard.write_until_full(0);
    let word = |number: usize| format!("{number:0>100}");
    for (at, id) in shard.cluster.ids().into_iter().enumerate() {
        let ask = |commands: &[&str]| shard.cluster.ask(id, commands);
        assert_eq!(ask(&["LPOP list"]), text(word(2 * at)));
        assert_eq!(ask(&["BLPOP list 5"]), Reply::Array(vec![text("list"), text(word(2 * at + 1))]));
        assert_eq!(ask(&[&format!("HDEL hash {}", word(2 * at))]), Reply::Integer(1));
        assert_eq!(ask(&["EXPIRE hash 100000"]), Reply::Integer(1));
        assert_eq!(ask(&[&format!("OUTCOME {}", dated(id))]), Reply::Status("ABORTED".into()));
    }
}
