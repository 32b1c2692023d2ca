//! A shard has two histories of one origin, and neither destroys or infects the other.

use std::fs;
use std::path::{Path, PathBuf};

use skein_check::{disk, unix_ms};
use skein_cluster::{ClusterStatus, Fault, LocalCluster, RemoteCluster, Spec};

use crate::disks::{ARCHIVE_KEYS, archive_value};
use crate::harness::{Cluster, SKEIN, TIMEOUT, eventually, ok, skein, succeeds, text};
use crate::quarantine::{Damage, archive, archive_on};

const IDS: [&str; 3] = ["s0a", "s0b", "s0c"];

fn status_says(cluster: &Cluster, words: &str) -> bool {
    succeeds(&mut skein(cluster.local.dir(), "status")).contains(words)
}

#[test]
fn a_follower_keeps_the_last_copy_of_a_commit_in_quarantine() {
    let cluster = Cluster::start_like(Spec { rollback_tolerance: Some(0), ..Spec::default() }, 1);
    let (copy, sold) = (cluster.back_up("s0b"), &archive_value(0)[..64]);
    cluster.fault(Fault::Kill, "s0c");
    assert_eq!(cluster.ask("s0a", &[format!("SET seat {sold}")]), ok());
    // The reply to this shows that it knows the first to be committed.
    assert_eq!(cluster.ask("s0a", &["SET other 1"]), ok());
    cluster.fault(Fault::Cut, "s0a");

    cluster.fault(Fault::Kill, "s0b");
    disk::copy(&copy, &cluster.local.data_dir("s0b")).unwrap();
    IDS[1..].iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    assert_eq!(cluster.ask("s0b", &["SET seat resold"]), ok());
    cluster.fault(Fault::Heal, "s0a");

    let kept = cluster.local.data_dir("s0a").join("quarantine/1.foreign");
    eventually("the quarantine", || kept.exists());
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("resold"));
    let has_it = |file: &_| {
        let bytes = fs::read(file).unwrap();
        sold.as_bytes().chunks(16).any(|piece| bytes.windows(16).any(|window| window == piece))
    };
    assert!(disk::files(&kept).unwrap().iter().any(has_it));
    cluster.wait_until_logged("s0a", &["knows to be committed"]);
    assert!(!cluster.log("s0a").contains("panicked"));
}

#[test]
fn a_rebuild_keeps_the_last_copy_of_a_commit() {
    let cluster = Cluster::start_like(Spec { rollback_tolerance: Some(0), ..Spec::default() }, 1);
    let (copy, folder) = (cluster.back_up("s0b"), cluster.local.data_dir("s0a"));
    eventually("the note", || folder.join("origin.note").exists());
    cluster.fault(Fault::Kill, "s0c");
    // The third is saved once the second is known to be committed.
    for command in ["SET seat sold", "SET other 1", "SET other 2"] {
        assert_eq!(cluster.ask("s0a", &[command]), ok());
    }
    IDS[..2].iter().for_each(|id| cluster.fault(Fault::Kill, id));
    disk::copy(&copy, &cluster.local.data_dir("s0b")).unwrap();
    IDS[1..].iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    assert_eq!(cluster.ask("s0b", &["SET seat resold"]), ok());
    cluster.fault(Fault::Reboot, "s0a");
    eventually("the reason", || status_says(&cluster, "two histories"));

    fs::write(folder.join("rebuild"), "").unwrap();
    cluster.fault(Fault::Reboot, "s0a");
    cluster.wait_until(ClusterStatus::is_healthy);
    eventually("the verdict on the copy", || !folder.join("quarantine/1").exists());
    assert!(folder.join("quarantine/1.keep").exists());
}

#[test]
fn an_abandoned_folder_waits_and_repairs_no_table() {
    let cluster = Cluster::start(1);
    let restart_all = || IDS.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    let backup = cold_copies(&cluster, "backup");
    restart_all();
    let write = |cluster: &Cluster, value: &str, times: u64| {
        (0..times).for_each(|number| {
            assert_eq!(cluster.ask("s0c", &[format!("SET other:{number} {value}")]), ok())
        });
    };
    // Its store ends after the archive's writes and before the restored shard's last one, as that of a peer that can help does.
    write(&cluster, &archive_value(0), 2 * ARCHIVE_KEYS);
    let [.., abandoned] = cold_copies(&cluster, "abandoned");
    IDS.iter().zip(backup).for_each(|(id, copy)| disk::copy(&copy, &cluster.local.data_dir(id)).unwrap());
    restart_all();
    let cluster = archive_on(cluster);
    write(&cluster, "small", 2 * ARCHIVE_KEYS);

    cluster.fault(Fault::Kill, "s0c");
    disk::copy(&abandoned, &cluster.local.data_dir("s0c")).unwrap();
    cluster.fault(Fault::Reboot, "s0c");
    eventually("the reason", || status_says(&cluster, "two histories"));
    assert!(!status_says(&cluster, "unsafe-recover"));

    // Neither may repair the other meanwhile.
    IDS[..2].iter().for_each(|id| cluster.fault(Fault::Pause, id));
    IDS[..2].iter().for_each(|id| drop(Damage::new(&cluster, id, 1, |_, value| vec![value])));
    IDS[..2].iter().for_each(|id| cluster.fault(Fault::Resume, id));
    let repaired = || cluster.metric("s0a", "skein_tables_repaired_total", |_| true);
    eventually("a repair or a stall", || repaired() > 0 || status_says(&cluster, "s0a cannot repair"));
    assert_eq!(repaired(), 0);
}

/// `s0b` lags behind the fork. The abandoned folder does not hear `s0c`, and so knows of no other history.
#[test]
fn an_abandoned_folder_does_not_replace_the_damaged_store_of_a_replica_that_lags() {
    let cluster = archive();
    let overwrite = |times| {
        IDS.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
        cluster.wait_until(ClusterStatus::is_healthy);
        // After this no peer can supply a patch.
        assert_eq!(cluster.ask("s0c", &["FLUSHALL"]), ok());
        for at in 0..times * ARCHIVE_KEYS {
            let command = format!("SET past:{} {}", at % ARCHIVE_KEYS, archive_value(at + 1));
            assert_eq!(cluster.ask("s0c", &[command]), ok());
        }
    };
    let backup = cold_copies(&cluster, "backup");
    overwrite(2);
    let [abandoned, ..] = cold_copies(&cluster, "abandoned");
    IDS.iter().zip(&backup).for_each(|(id, copy)| disk::copy(copy, &cluster.local.data_dir(id)).unwrap());
    overwrite(3);

    IDS.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    IDS.iter()
        .zip([&abandoned, &backup[1]])
        .for_each(|(id, copy)| disk::copy(copy, &cluster.local.data_dir(id)).unwrap());
    drop(Damage::new(&cluster, "s0b", 1, |_, value| vec![value]));
    let _apart = cluster.start_apart(["s0a", "s0c"]);
    cluster.fault(Fault::Reboot, "s0b");
    eventually("the snapshot to be turned down", || {
        let log = cluster.log("s0b");
        assert!(!log.contains("has been replaced"), "it has taken a side");
        log.contains("keeps its store")
    });
}

/// Stops every node, and returns copies of their folders.
pub fn cold_copies(cluster: &Cluster, name: &str) -> [PathBuf; 3] {
    cold_copies_of(cluster, IDS, name)
}

fn cold_copies_of<const N: usize>(cluster: &Cluster, ids: [&str; N], name: &str) -> [PathBuf; N] {
    ids.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    ids.map(|id| {
        let copy = cluster.scratch.path().join(format!("{id}.{name}"));
        disk::copy(&cluster.local.data_dir(id), &copy).map(|()| copy).unwrap()
    })
}

fn start_on(cluster: &Cluster, id: &str, copy: &Path) {
    cluster.fault(Fault::Kill, id);
    disk::copy(copy, &cluster.local.data_dir(id)).unwrap();
    cluster.fault(Fault::Reboot, id);
}

/// `s0a` is replaced, and a cluster of two shards goes back to a backup from before that. Returns the abandoned `cluster.toml`, and the
/// abandoned folders of `s0c` and `s1c`.
fn go_back_on_a_replacement(cluster: &Cluster) -> (String, [PathBuf; 2]) {
    let ids = ["s0a", "s0b", "s0c", "s1a", "s1b", "s1c"];
    let read_config = || fs::read_to_string(cluster.local.config_path()).unwrap();
    let (config, backup) = (read_config(), cold_copies_of(cluster, ids, "backup"));
    ids.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    let replaced = cluster.local.replace("s0a", None).unwrap();
    replaced.wait_until(TIMEOUT, ClusterStatus::is_healthy).unwrap();
    for (shard, id) in [(0, "s0c"), (1, "s1c")] {
        eventually("the note", || cluster.local.data_dir(id).join("successors.note").exists());
        // The second is saved once the first is known to be committed.
        for _ in 0..2 {
            assert_eq!(cluster.ask(id, &[format!("SET {} mistake", cluster.key(shard, "seat"))]), ok());
        }
    }
    replaced.fault(Fault::Kill, &replaced.config().shards[0].nodes[0].id).unwrap();
    let [_, _, s0c, _, _, s1c] = cold_copies_of(cluster, ids, "abandoned");
    let abandoned = (read_config(), [s0c, s1c]);

    fs::write(cluster.local.config_path(), config).unwrap();
    ids.iter().zip(backup).for_each(|(id, copy)| start_on(cluster, id, &copy));
    cluster.wait_until(ClusterStatus::is_healthy);
    abandoned
}

#[test]
fn an_abandoned_folder_keeps_its_replacements_to_itself() {
    let cluster = Cluster::start(2);
    let (_, folders) = go_back_on_a_replacement(&cluster);
    let seat = cluster.key(0, "seat");
    assert_eq!(cluster.ask("s0a", &[format!("SET {seat} sold")]), ok());
    for (id, folder) in ["s0c", "s1c"].into_iter().zip(folders) {
        start_on(&cluster, id, &folder);
        // It has had an answer, and so has shaken hands.
        cluster.wait_until_logged(id, &["two histories"]);
    }
    for id in ["s0a", "s0b", "s1a", "s1b"] {
        let known = RemoteCluster::discover(&cluster.node(id).client, None, TIMEOUT).unwrap().config;
        assert_eq!(known.shards, cluster.local.config().shards, "{id} has heard of a successor");
    }
    assert_eq!(cluster.ask("s0a", &[format!("GET {seat}")]), text("sold"));
}

/// The successor is down, so only the folders of its peers know of it.
#[test]
fn a_node_that_has_recovered_tells_of_the_replacements_in_its_folder() {
    let cluster = Cluster::start(2);
    let stale_config = fs::read(cluster.local.config_path()).unwrap();
    ["s0a", "s1c"].into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    let replaced = cluster.local.replace("s0a", None).unwrap();
    let successor = &replaced.config().shards[0].nodes[0].id;
    for id in ["s1a", "s1b"] {
        eventually("the note", || cluster.local.data_dir(id).join("successors.note").exists());
    }
    replaced.stop().unwrap();

    fs::write(cluster.local.config_path(), stale_config).unwrap();
    ["s1a", "s1b", "s1c"].into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    eventually("the news", || {
        let found = RemoteCluster::discover(&cluster.node("s1c").client, None, TIMEOUT);
        found.is_ok_and(|found| found.config.find(successor).is_ok())
    });
}

/// The manual's way out of `journal/bugs/abandoned-folder-spreads-its-replacements.md`.
#[test]
fn a_higher_generation_brings_back_a_server_that_an_abandoned_folder_has_shut_out() {
    let mut cluster = Cluster::start_like(Spec { locked: true, ..Spec::default() }, 2);
    let (dir, seat) = (cluster.local.dir().to_owned(), cluster.key(0, "seat"));
    let config = fs::read_to_string(cluster.local.config_path()).unwrap();
    let (abandoned_config, [abandoned, _]) = go_back_on_a_replacement(&cluster);
    cluster.fault(Fault::Kill, "s0b");
    assert_eq!(cluster.ask("s0a", &[format!("SET {seat} sold")]), ok());
    // Now only `s0a` has that. A node believes its `cluster.toml` at once.
    fs::write(cluster.local.config_path(), abandoned_config).unwrap();
    start_on(&cluster, "s0c", &abandoned);
    eventually("its end", || cluster.local.pid("s0a").is_none());
    fs::write(cluster.local.config_path(), &config).unwrap();
    cluster.fault(Fault::Reboot, "s0b");
    IDS[..2].iter().for_each(|id| cluster.wait_until_logged(id, &["has been replaced"]));

    [Fault::Kill, Fault::Wipe, Fault::Reboot].into_iter().for_each(|fault| cluster.fault(fault, "s0c"));
    let raised = format!("id = \"s0a\"\ngeneration = \"{}\"", (unix_ms() / 1_000 + 1) << 28);
    fs::write(cluster.local.config_path(), config.replace("id = \"s0a\"", &raised)).unwrap();
    succeeds(&mut skein(&dir, "issue-cert s0a"));
    cluster.local = LocalCluster::open(&dir).unwrap().with_program(SKEIN);
    cluster.fault(Fault::Reboot, "s0a");
    cluster.confirm_without("s0c");
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s1a", &[format!("GET {seat}")]), text("sold"));
}

/// `s0b` has given up its disk on the word of an abandoned folder, and has restarted. That folder is emptied, and the other two are down.
fn outdate_a_disk() -> Cluster {
    let cluster = Cluster::start(1);
    let backup = cold_copies(&cluster, "backup");
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    [Fault::Kill, Fault::Wipe, Fault::Reboot].into_iter().for_each(|fault| cluster.fault(fault, "s0b"));
    cluster.wait_until(ClusterStatus::is_healthy);
    let [.., abandoned] = cold_copies(&cluster, "abandoned");

    IDS.iter().zip(backup).for_each(|(id, copy)| disk::copy(&copy, &cluster.local.data_dir(id)).unwrap());
    ["s0a", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.confirm_without("s0b");
    assert_eq!(cluster.ask("s0a", &["SET seat sold"]), ok());
    cluster.fault(Fault::Kill, "s0a");
    let is_complete = |status: &ClusterStatus| {
        status.shards[0].nodes[1].status.as_ref().filter(|it| it.has_started()).map(|it| it.complete)
    };
    cluster.fault(Fault::Reboot, "s0b");
    eventually("`s0b` to save that its disk is lost", || {
        start_on(&cluster, "s0c", &abandoned);
        cluster.wait_until(|status| is_complete(status) == Some(false));
        eventually("its note", || cluster.local.data_dir("s0b").join("witnesses.note").exists());
        [("s0c", Fault::Kill), ("s0b", Fault::Kill), ("s0b", Fault::Reboot)]
            .into_iter()
            .for_each(|(id, fault)| cluster.fault(fault, id));
        is_complete(&cluster.wait_until(|status| is_complete(status).is_some())) == Some(false)
    });
    cluster.fault(Fault::Wipe, "s0c");
    cluster
}

#[test]
fn a_disk_that_only_an_abandoned_folder_has_outdated_counts_again_after_a_restart() {
    let cluster = outdate_a_disk();
    ["s0a", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.confirm_without("s0c");
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("sold"));
}

#[test]
fn an_unsafe_recovery_loses_nothing_if_only_an_abandoned_folder_has_outdated_a_disk() {
    let cluster = outdate_a_disk();
    fs::remove_file(cluster.local.data_dir("s0b").join("witnesses.note")).unwrap();
    ["s0b", "s0a", "s0c"].into_iter().for_each(|id| cluster.fault(Fault::Reboot, id));
    cluster.wait_until(|status| {
        status.nodes().all(|node| node.problem.as_ref().is_some_and(|it| it.contains("disks were lost")))
    });

    succeeds(&mut skein(cluster.local.dir(), "unsafe-recover s0a --accept-data-loss"));
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0b", &["GET seat"]), text("sold"));
}
