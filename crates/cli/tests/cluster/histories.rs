//! A shard has two histories of one origin, and neither destroys or infects the other.

use std::fs;

use skein_check::disk;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::disks::{ARCHIVE_KEYS, archive_value};
use crate::harness::{Cluster, eventually, ok, skein, succeeds, text};
use crate::quarantine::{Damage, archive_on};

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
    IDS[1..].iter().for_each(|id| cluster.fault(Fault::Restart, id));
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
    IDS[1..].iter().for_each(|id| cluster.fault(Fault::Restart, id));
    assert_eq!(cluster.ask("s0b", &["SET seat resold"]), ok());
    cluster.fault(Fault::Restart, "s0a");
    eventually("the reason", || status_says(&cluster, "two histories"));

    fs::write(folder.join("rebuild"), "").unwrap();
    cluster.fault(Fault::Restart, "s0a");
    cluster.wait_until(ClusterStatus::is_healthy);
    eventually("the verdict on the copy", || !folder.join("quarantine/1").exists());
    assert!(folder.join("quarantine/1.keep").exists());
}

#[test]
fn an_abandoned_folder_waits_and_repairs_no_table() {
    let cluster = Cluster::start(1);
    let copy_all = |name: &str| {
        IDS.into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
        IDS.map(|id| {
            let copy = cluster.scratch.path().join(format!("{id}.{name}"));
            disk::copy(&cluster.local.data_dir(id), &copy).map(|()| copy).unwrap()
        })
    };
    let restart_all = || IDS.into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    let backup = copy_all("backup");
    restart_all();
    let write = |cluster: &Cluster, value: &str, times: u64| {
        (0..times).for_each(|number| {
            assert_eq!(cluster.ask("s0c", &[format!("SET other:{number} {value}")]), ok())
        });
    };
    // Its store ends after the archive's writes and before the restored shard's last one, as that of a peer that can help does.
    write(&cluster, &archive_value(0), 2 * ARCHIVE_KEYS);
    let [.., abandoned] = copy_all("abandoned");
    IDS.iter().zip(backup).for_each(|(id, copy)| disk::copy(&copy, &cluster.local.data_dir(id)).unwrap());
    restart_all();
    let cluster = archive_on(cluster);
    write(&cluster, "small", 2 * ARCHIVE_KEYS);

    cluster.fault(Fault::Kill, "s0c");
    disk::copy(&abandoned, &cluster.local.data_dir("s0c")).unwrap();
    cluster.fault(Fault::Restart, "s0c");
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
