//! Damage to tables is found and repaired with no operator, and no replica is rebuilt for it.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::disks::{archive_value, check_archive, snapshots_installed};
use crate::harness::{Cluster, SKEIN, eventually, script, skein, succeeds, text};
use crate::quarantine::{Damage, archive, wait_for_compactions};

const IDS: [&str; 3] = ["s0a", "s0b", "s0c"];

/// Flips a bit of `past:1` on the first replica, of `past:2` on the second, and of `past:3` on the third.
fn damage_all(cluster: &Cluster) {
    IDS.into_iter()
        .zip(1..)
        .for_each(|(id, key)| drop(Damage::new(cluster, id, key, |_, value| vec![value])));
}

fn metric(cluster: &Cluster, id: &str, name: &str) -> u64 {
    cluster.metric(id, name, |_| true)
}

fn wait_for_repair(cluster: &Cluster, id: &str) {
    eventually("the repair", || {
        metric(cluster, id, "skein_tables_repaired_total") > 0
            && metric(cluster, id, "skein_damaged_tables") == 0
    });
    // The store has sixteen times as much.
    assert!((1..1 << 20).contains(&metric(cluster, id, "skein_repair_fetched_bytes_total")));
    assert_eq!(snapshots_installed(cluster, id), 0);
    assert!(!cluster.local.data_dir(id).join("quarantine").exists());
}

#[test]
fn the_scrub_finds_a_flipped_bit_on_every_replica_before_any_client_does() {
    let cluster = archive();
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    damage_all(&cluster);
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    IDS.into_iter().for_each(|id| wait_for_repair(&cluster, id));
    for id in IDS {
        cluster.make_leader(id);
        check_archive(&cluster, id);
    }
}

#[test]
fn keys_that_are_damaged_on_running_replicas_can_be_changed_under_load() {
    let cluster = archive();
    damage_all(&cluster);
    let load = cluster.load();
    // Each replica must read the old value to apply this, by which time its peers may have overwritten theirs.
    for key in 1..=3 {
        cluster.ask("s0a", &[format!("APPEND past:{key} !")]);
    }
    IDS.into_iter().for_each(|id| wait_for_repair(&cluster, id));
    for id in IDS {
        cluster.make_leader(id);
        for key in 1..=3 {
            assert!(
                cluster.ask(id, &[format!("GET past:{key}")]) == text(archive_value(key) + "!"),
                "past:{key} on {id}"
            );
        }
    }
    cluster.audit(load);
}

#[test]
fn damage_that_waits_for_a_peer_shows_in_the_status() {
    let cluster = archive();
    IDS[1..].iter().for_each(|id| cluster.fault(Fault::Pause, id));
    Damage::new(&cluster, "s0a", 1, |_, value| vec![value]);
    eventually("a line in the status", || {
        succeeds(&mut skein(cluster.local.dir(), "status")).contains("s0a has damaged tables")
    });
    assert!(metric(&cluster, "s0a", "skein_damaged_tables") > 0);
    cluster.fault(Fault::Resume, "s0c");
    wait_for_repair(&cluster, "s0a");
}

#[test]
fn a_key_that_is_damaged_on_every_live_replica_is_refused_until_a_sound_one_is_back() {
    let cluster = archive();
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    IDS[..2].iter().for_each(|id| drop(Damage::new(&cluster, id, 1, |_, value| vec![value])));
    // The third votes, so that the others may serve, but its copy of the key must stay out of their reach.
    let sound = Damage::new(&cluster, "s0c", 1, |_, value| vec![value]);
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.make_leader("s0a");
    cluster.fault(Fault::Kill, "s0c");
    for id in &IDS[..2] {
        assert!(cluster.connect(id).pipeline(&["GET past:1"]).unwrap()[0].is_error("REFUSED"));
    }
    sound.undo();
    cluster.fault(Fault::Restart, "s0c");
    check_archive(&cluster, "s0a");
}

#[test]
fn a_range_that_is_damaged_everywhere_is_reported_as_beyond_repair() {
    let cluster = archive();
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    IDS.into_iter().for_each(|id| drop(Damage::new(&cluster, id, 1, |_, value| vec![value])));
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    eventually("a line in the status for each replica", || {
        let status = succeeds(&mut skein(cluster.local.dir(), "status"));
        status.matches("cannot repair its tables").count() == IDS.len()
    });
    assert!(IDS.iter().all(|id| !cluster.local.data_dir(id).join("quarantine").exists()));
}

#[test]
fn a_page_that_is_lost_on_every_replica_is_mended_without_peers() {
    let (cluster, value) = (archive(), archive_value(1));
    for id in IDS {
        cluster.fault(Fault::Kill, id);
        for path in disk::files(&cluster.local.data_dir(id).join("store")).unwrap() {
            let found = fs::read(&path).unwrap().windows(32).position(|it| it == &value.as_bytes()[..32]);
            let file = fs::File::options().write(true).open(path).unwrap();
            found.into_iter().for_each(|at| file.write_all_at(&[0; 4096], at as u64 / 4096 * 4096).unwrap());
        }
    }
    IDS.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    for id in IDS {
        cluster.make_leader(id);
        check_archive(&cluster, id);
        eventually("the repair", || metric(&cluster, id, "skein_tables_repaired_total") > 0);
        assert_eq!(metric(&cluster, id, "skein_repair_fetched_bytes_total"), 0);
    }
}

/// Puts a new copy of the program in `scratch`, as an upgrade does.
fn install(scratch: &Path) -> PathBuf {
    let (draft, program) = (scratch.join("draft"), scratch.join("skein"));
    succeeds(Command::new("cp").arg(SKEIN).arg(&draft));
    fs::rename(draft, &program).unwrap();
    program
}

#[test]
fn a_store_with_a_range_too_large_for_a_patch_is_replaced_although_nobody_reads_it() {
    let cluster =
        Cluster::start_after(Spec::default(), 1, |local, scratch| local.with_program(install(scratch)));
    // The node must restart by itself although the file that it runs from is gone.
    have_a_store_replaced(&cluster, || _ = install(cluster.scratch.path()));
}

/// Its other threads run until the new program does, and name their files relative to the data folder.
#[test]
fn a_node_that_restarts_by_itself_stays_in_its_folder_until_then_and_may_have_relative_paths() {
    let mut installed = PathBuf::new();
    let cluster = Cluster::start_after(Spec::default(), 1, |local, scratch| {
        fs::create_dir(scratch.join("bin")).unwrap();
        installed = install(&scratch.join("bin"));
        let relative = "node --config cluster/cluster.toml --id $5 --data cluster/$5";
        let guard = format!("[ $1 = node ] || exec {SKEIN:?} \"$@\"");
        local
            .with_program(script(&format!("{guard}\ncd {scratch:?}\nexec {installed:?} {relative}"), scratch))
    });
    let (new, note) = (cluster.scratch.path().join("new"), cluster.scratch.path().join("folder"));
    have_a_store_replaced(&cluster, || {
        fs::create_dir(&new).unwrap();
        fs::rename(script(&format!("pwd -P > {note:?}\nexec {SKEIN:?} \"$@\""), &new), &installed).unwrap();
    });
    let folder = fs::read_to_string(note).unwrap();
    assert_eq!(Path::new(folder.trim_end()), cluster.local.data_dir("s0b").canonicalize().unwrap());
}

/// Damages a range of s0b's store that is too large for a patch, and checks all values after the restart that this causes.
fn have_a_store_replaced(cluster: &Cluster, before_the_damage: impl FnOnce()) {
    let bytes = |file: &PathBuf| file.metadata().map_or(0, |metadata| metadata.len());
    let largest = || {
        let files = disk::files(&cluster.local.data_dir("s0b").join("store")).unwrap_or_default();
        files.into_iter().max_by_key(bytes).unwrap_or_default()
    };
    // Each value takes 1 MiB, and 4 KiB in a table. Sooner or later a compaction puts 80 of them in one.
    let mut keys = 0;
    while bytes(&largest()) < 80 * 4_200 {
        cluster.ask("s0a", &[format!("SETRANGE wide:{keys} {} x", (1 << 20) - 1)]);
        keys += 1;
    }
    // The restart leaves no dead table.
    wait_for_compactions(cluster, "s0b");
    cluster.fault(Fault::Restart, "s0b");
    cluster.wait_until(ClusterStatus::is_healthy);
    wait_for_compactions(cluster, "s0b");
    before_the_damage();
    let table = largest();
    let zeros = vec![0; bytes(&table) as usize * 9 / 10];
    fs::File::options().write(true).open(&table).unwrap().write_all_at(&zeros, 0).unwrap();

    eventually("the replacement", || cluster.log("s0b").contains("copying a snapshot to replace it"));
    eventually("the table to go", || !fs::read(&table).is_ok_and(|bytes| bytes.starts_with(&zeros)));
    cluster.wait_until(ClusterStatus::is_healthy);
    cluster.make_leader("s0b");
    for key in 0..keys {
        assert_eq!(cluster.ask("s0b", &[format!("GETRANGE wide:{key} -1 -1")]), text("x"));
    }
    assert_eq!(metric(cluster, "s0b", "skein_damaged_tables"), 0);
    assert!(!cluster.local.data_dir("s0b").join("quarantine").exists());
}
