//! Damaged copies are kept until they have been replaced, and can be put back.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::disks::{archive_value, check_archive, fill_archive};
use crate::harness::{Cluster, eventually, fails_saying, ok, skein, succeeds, text};

/// The tables in a data folder or a quarantined copy, by name.
fn tables(copy: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = disk::files(&copy.join("store")).unwrap_or_default().into_iter();
    let files = files.filter(|file| file.extension().is_some_and(|extension| extension == "table"));
    files.filter_map(|file| Some((file.strip_prefix(copy).ok()?.into(), fs::read(&file).ok()?))).collect()
}

/// A shard whose stores are at rest, and hold no dead tables.
pub fn archive() -> Cluster {
    archive_on(Cluster::start(1))
}

pub fn archive_on(cluster: Cluster) -> Cluster {
    fill_archive(&cluster);
    for id in cluster.ids() {
        wait_for_compactions(&cluster, id);
        cluster.fault(Fault::Reboot, id);
        cluster.wait_until(ClusterStatus::is_healthy);
    }
    cluster.ids().into_iter().for_each(|id| wait_for_compactions(&cluster, id));
    cluster
}

pub fn wait_for_compactions(cluster: &Cluster, id: &str) {
    eventually("the store to come to rest", || {
        let before = tables(&cluster.local.data_dir(id));
        sleep(Duration::from_millis(500));
        before == tables(&cluster.local.data_dir(id))
    });
}

/// A node's store, and the bits that were flipped in it.
pub struct Damage {
    data: PathBuf,
    tables: BTreeMap<PathBuf, Vec<u8>>,
    flipped: Vec<(PathBuf, usize)>,
}

impl Damage {
    /// Flips a bit in each table that holds the key `past:{number}`, at each offset that `aim` picks, given the table
    /// and the value's offset. The same happens to the parity, so that only a peer can repair it.
    pub fn new(cluster: &Cluster, id: &str, number: u64, aim: fn(&[u8], usize) -> Vec<usize>) -> Self {
        let (data, value) = (cluster.local.data_dir(id), archive_value(number));
        let flipped = tables(&data).into_iter().filter_map(|(name, bytes)| {
            let at = bytes.windows(32).position(|window| window == &value.as_bytes()[..32])?;
            let offsets = aim(&bytes, at)
                .into_iter()
                .flat_map(|at| [Some(at), skein_storage::parity_counterpart(&bytes, at)]);
            Some(Vec::from_iter(offsets.flatten().map(|at| (name.clone(), at))))
        });
        let flipped: Vec<_> = flipped.flatten().collect();
        assert!(!flipped.is_empty(), "past:{number} is in no table of {id}");
        flipped.iter().for_each(|(name, at)| disk::flip_bit_at(&data.join(name), *at, 0).unwrap());
        Self { tables: tables(&data), flipped, data }
    }

    pub fn undo(self) {
        self.flipped.iter().for_each(|(name, at)| disk::flip_bit_at(&self.data.join(name), *at, 0).unwrap());
    }

    fn copy(&self) -> PathBuf {
        self.data.join("quarantine/1")
    }

    /// The damaged tables are in quarantine, every byte of them.
    fn assert_quarantined(&self) {
        eventually("the quarantine", || self.copy().exists());
        let kept = tables(&self.copy());
        assert!(kept.iter().all(|(name, bytes)| self.tables.get(name) == Some(bytes)));
        assert!(self.flipped.iter().any(|(name, _)| kept.contains_key(name)));
    }

    /// Undoes the damage, and follows the manual.
    fn put_back(&self, cluster: &Cluster, id: &str) {
        let kept = tables(&self.copy());
        for (name, at) in self.flipped.iter().filter(|(name, _)| kept.contains_key(name)) {
            disk::flip_bit_at(&self.copy().join(name), *at, 0).unwrap();
        }
        fs::rename(self.copy(), self.data.join("restore")).unwrap();
        cluster.fault(Fault::Reboot, id);
    }
}

/// A table ends with two copies of the list of its blocks. Without either, no start gets far enough for a repair.
fn both_lists(table: &[u8], _value: usize) -> Vec<usize> {
    let (last, tail) = (table.len() - 1, &table[table.len() - 16..]);
    let first = table[..last].windows(tail.len()).rposition(|window| window == tail).unwrap();
    vec![last, first + tail.len() - 1]
}

/// The shard answers nothing, and every way of looking at it says why.
fn assert_waits(cluster: &Cluster, quarantined: &[&str]) {
    for id in quarantined {
        cluster.wait_until_waiting(id);
        let copy = cluster.local.data_dir(id).join("quarantine/1").display().to_string();
        eventually("a line in the status", || {
            succeeds(&mut skein(cluster.local.dir(), "status")).contains(&copy)
        });
        assert_eq!(cluster.metric(id, "skein_quarantined_copies", |_| true), 1);
        cluster.wait_until_logged(id, &[&copy]);
    }
    for id in cluster.ids() {
        let answer = cluster.connect(id).call("GET past:9").unwrap();
        assert!(answer.is_error("REFUSED"), "{id} answered {answer:?}");
    }
    assert!(!cluster.local.status().unwrap().is_serving());
    assert!(succeeds(&mut skein(cluster.local.dir(), "status")).contains("waits for an operator"));
}

#[test]
fn two_replicas_damaged_beyond_repair_keep_their_data() {
    let cluster = archive();
    cluster.make_leader("s0a");
    // The intact replica misses a commit, so that the first to be rebuilt copies from the other damaged one.
    cluster.fault(Fault::Pause, "s0b");
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    ["s0a", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let damages = [("s0a", 1), ("s0c", 2)].map(|(id, key)| Damage::new(&cluster, id, key, both_lists));
    ["s0a", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.fault(Fault::Resume, "s0b");

    damages.iter().for_each(Damage::assert_quarantined);
    assert_waits(&cluster, &["s0a", "s0c"]);
    fails_saying(&mut skein(cluster.local.dir(), "replace s0b"), "may have the last copy");

    damages[1].put_back(&cluster, "s0c");
    cluster.confirm_without("s0a");
    cluster.make_leader("s0a");
    check_archive(&cluster, "s0a");
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("ada"));
    eventually("the replaced copy to go", || {
        cluster.metric("s0a", "skein_quarantined_copies", |_| true) == 0
    });
    assert_eq!(fs::read_dir(damages[0].data.join("quarantine")).unwrap().count(), 0);
}

#[test]
fn an_unreadable_table_on_every_replica_loses_nothing() {
    let cluster = archive();
    let ids = cluster.ids();
    ids.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let damages: Vec<_> = ids.iter().map(|id| Damage::new(&cluster, id, 1, both_lists)).collect();
    let copies: Vec<_> = damages.iter().map(|damage| contents(&damage.data)).collect();
    // The second restart must not take the empty copy for the one to keep.
    (0..2).for_each(|_| ids.iter().for_each(|id| cluster.fault(Fault::Reboot, id)));

    assert_waits(&cluster, &ids);
    assert!(damages.iter().map(|damage| contents(&damage.copy())).eq(copies));

    ids.iter().zip(&damages).take(2).for_each(|(id, damage)| damage.put_back(&cluster, id));
    cluster.confirm_without("s0c");
    cluster.make_leader("s0c");
    check_archive(&cluster, "s0c");
}

/// Every file of a log and a store, by name.
fn contents(copy: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let files = ["log", "store"].into_iter().flat_map(|part| disk::files(&copy.join(part)).unwrap());
    files.map(|file| (file.strip_prefix(copy).unwrap().into(), fs::read(&file).unwrap())).collect()
}

/// Kills `ids` after a last write, flips a bit of that write in their logs, and starts them again.
fn damage_the_last_write(cluster: &Cluster, ids: &[&str]) {
    const VALUE: &str = "the-last-write";
    // The log is compressed, and a match with the bytes around the value may swallow its ends.
    const MIDDLE: &[u8] = b"e-last-wri";
    let find = |id: &str| {
        let files = disk::files(&cluster.local.data_dir(id).join("log")).ok()?;
        files.into_iter().find_map(|file| {
            let bytes = fs::read(&file).ok()?;
            Some((file, bytes.windows(MIDDLE.len()).position(|window| window == MIDDLE)?))
        })
    };
    assert_eq!(cluster.ask("s0a", &[format!("SET seat {VALUE}")]), ok());
    eventually("every replica to save it", || cluster.ids().into_iter().all(|id| find(id).is_some()));
    // Paused first, so that none sees another die, and saves a vote.
    [Fault::Pause, Fault::Kill]
        .into_iter()
        .for_each(|fault| ids.iter().for_each(|id| cluster.fault(fault, id)));
    for id in ids {
        let (file, at) = find(id).unwrap();
        disk::flip_bit_at(&file, at, 0).unwrap();
        cluster.fault(Fault::Reboot, id);
    }
}

#[test]
fn one_bit_in_the_last_write_of_every_log_is_not_taken_for_a_power_cut() {
    let cluster = Cluster::start(1);
    damage_the_last_write(&cluster, &cluster.ids());
    assert_waits(&cluster, &cluster.ids());
}

#[test]
fn a_copy_from_before_an_unsafe_recovery_is_left_to_the_operator() {
    let cluster = Cluster::start(1);
    cluster.wait_for_origin_notes();
    damage_the_last_write(&cluster, &["s0a", "s0b"]);
    assert_waits(&cluster, &["s0a", "s0b"]);
    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0c --accept-data-loss"));
    cluster.wait_until(ClusterStatus::is_healthy);
    for id in ["s0a", "s0b"] {
        eventually("the copy to be kept", || {
            cluster.local.data_dir(id).join("quarantine/1.keep/log").exists()
        });
    }
    eventually("a line in the status", || {
        succeeds(&mut skein(cluster.local.dir(), "status")).contains("stays until you delete it")
    });
}

#[test]
fn a_running_node_that_no_peer_can_repair_keeps_its_copy() {
    let cluster = Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 1);
    fill_archive(&cluster);
    wait_for_compactions(&cluster, "s0a");
    let damage = Damage::new(&cluster, "s0a", 1, |_, value| vec![value]);
    assert!(cluster.connect("s0a").call("GET past:1").unwrap().is_error("REFUSED"));
    eventually("a line in the status", || {
        succeeds(&mut skein(cluster.local.dir(), "status")).contains("cannot repair its tables")
    });
    // By the second refusal a node with peers would have given up its store.
    assert!(cluster.connect("s0a").call("GET past:1").unwrap().is_error("REFUSED"));
    assert!(!damage.copy().exists());
    let kept = tables(&damage.data);
    assert!(damage.flipped.iter().any(|(name, _)| kept.get(name) == damage.tables.get(name)));
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());

    // A compaction may have dropped a table in which the bit was not needed.
    for (name, at) in damage.flipped.iter().filter(|(name, _)| kept.get(name) == damage.tables.get(name)) {
        disk::flip_bit_at(&damage.data.join(name), *at, 0).unwrap();
    }
    check_archive(&cluster, "s0a");
    eventually("the repair", || cluster.metric("s0a", "skein_damaged_tables", |_| true) == 0);
}
