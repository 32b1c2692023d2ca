//! Power cuts on one machine. Each node has an ext4 of its own on a loop device, and a cut really loses what was not synced.
//!
//! ```sh
//! POWER_CUTS=200 cargo test --test cluster power_cuts    # 9 without POWER_CUTS
//! ```
//!
//! A loop device has no cache of its own, so a direct write that lacks its flush is not noticed.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;

use skein_cluster::{ClusterStatus, Fault, Spec};
use tempfile::TempDir;

use crate::deployment::move_to_volume;
use crate::harness::{Cluster, as_root, commit_on, eventually, ok, succeeds, text};

const SHARDS: u16 = 2;
const PHOTOS: usize = 20;

/// These leave to the program all that ext4 would otherwise sync by itself.
const MOUNT_OPTIONS: &str = "commit=600,noauto_da_alloc";

struct Disk {
    device: String,
    folder: PathBuf,
    shut_down: PathBuf,
}

fn output_of(command: &mut Command) -> Option<String> {
    let output = command.output().ok().filter(|output| output.status.success())?;
    Some(String::from_utf8_lossy(&output.stdout).trim().to_owned())
}

impl Disk {
    /// `None` if this machine cannot make, mount or shut down such a disk.
    fn new(folder: PathBuf, shut_down: &Path) -> Option<Self> {
        let image = folder.with_extension("img");
        fs::create_dir(&folder).unwrap();
        File::create(&image).unwrap().set_len(1 << 30).unwrap();
        output_of(as_root("mkfs.ext4").args(["-q", "-E", "lazy_journal_init=1,nodiscard"]).arg(&image))?;
        let device = output_of(as_root("losetup").args(["--find", "--show"]).arg(&image))?;
        let disk = Self { device, folder, shut_down: shut_down.to_owned() };
        disk.mount()?;
        output_of(as_root("chmod").arg("777").arg(&disk.folder))?;
        fs::create_dir(disk.folder.join("data")).unwrap();
        File::open(&disk.folder).unwrap().sync_all().unwrap();
        disk.cut().map(|_| disk)
    }

    fn mount(&self) -> Option<String> {
        output_of(as_root("mount").args(["-t", "ext4", "-o", MOUNT_OPTIONS, &self.device]).arg(&self.folder))
    }

    /// Cuts the power and brings it back. Returns whether that lost a write that was not synced.
    fn cut(&self) -> Option<bool> {
        let (canary, song) = (self.folder.join("canary"), fastrand::u64(..).to_string());
        fs::write(&canary, &song).unwrap();
        output_of(as_root(&self.shut_down).arg(&self.folder))?;
        eventually("the disk to be free", || output_of(as_root("umount").arg(&self.folder)).is_some());
        // Another program's mount namespace may have copied the mount. That would keep the dead file system alive, and `mount`
        // would return it. Removing a mount point unmounts it in every namespace.
        fs::remove_dir(&self.folder).unwrap();
        fs::create_dir(&self.folder).unwrap();
        self.mount()?;
        Some(fs::read_to_string(canary).ok() != Some(song))
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        output_of(as_root("umount").arg("--lazy").arg(&self.folder));
        output_of(as_root("losetup").args(["--detach", &self.device]));
    }
}

/// `None` if this machine cannot make them.
fn make_disks(count: u16, scratch: &Path) -> Option<Vec<Disk>> {
    let (source, program) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/cluster/shut_down.c"), scratch.join("shut_down"));
    succeeds(Command::new("cc").arg(source).arg("-o").arg(&program));
    let disks = (0..count).map(|at| Disk::new(scratch.join(format!("disk{at}")), &program));
    let Some(disks) = disks.collect::<Option<Vec<_>>>() else {
        eprintln!("\nSKIPPED: a test of power cuts; it needs loop devices, ext4, and root or sudo\n");
        return None;
    };
    Some(disks)
}

#[test]
fn what_the_tools_have_reported_as_written_survives_a_power_cut() {
    let scratch = TempDir::new().unwrap();
    let Some(disks) = make_disks(1, scratch.path()) else { return };
    let dir = disks[0].folder.join("new/prod");
    let survives = || {
        let read =
            || ["cluster.toml", "nodes.txt", "skein@.service"].map(|name| fs::read(dir.join(name)).unwrap());
        let before = read();
        disks[0].cut().unwrap();
        assert!(read() == before);
    };
    fs::write(scratch.path().join("hosts"), "127.0.0.2\n127.0.0.3\n127.0.0.4\n").unwrap();
    crate::deployment::init(scratch.path(), "--out disk0/new/prod --insecure");
    survives();
    let host = skein_cluster::Host { name: "127.0.0.5".into(), zone: None };
    skein_cluster::add_successor(&dir, "s0b", &host, None, skein_cluster::Start::InPlace).unwrap();
    survives();
}

/// A cluster in which each node has such a disk.
fn start(shards: u16, scratch: &Path) -> Option<(Cluster, Vec<Disk>)> {
    let disks = make_disks(3 * shards, scratch)?;
    let cluster = Cluster::start_after(Spec::default(), shards, |local, _| {
        for ((_, node), disk) in local.config().nodes().zip(&disks) {
            move_to_volume(&local.data_dir(&node.id), &disk.folder.join("data"));
        }
        local
    });
    Some((cluster, disks))
}

/// Cuts the power of the nodes that are `chosen`, and starts them again. Returns how many disks lost their canaries.
fn cut(cluster: &Cluster, disks: &[Disk], chosen: impl Fn(&str) -> bool) -> usize {
    let nodes = Vec::from_iter(cluster.ids().into_iter().zip(disks).filter(|(id, _)| chosen(id)));
    // A killed process syncs nothing, so the disks may go after it.
    thread::scope(|scope| {
        nodes.iter().for_each(|(id, _)| drop(scope.spawn(|| cluster.fault(Fault::Kill, id))));
    });
    let lost = nodes.iter().filter(|(_, disk)| disk.cut().unwrap()).count();
    nodes.iter().for_each(|(id, _)| cluster.fault(Fault::Reboot, id));
    lost
}

/// Large enough that a round of them causes checkpoints and new segments.
fn photo(round: usize, number: usize) -> String {
    let mut rng = fastrand::Rng::with_seed((round * PHOTOS + number) as u64);
    (0..200_000).map(|_| rng.alphanumeric()).collect()
}

#[test]
fn power_cuts_under_load_lose_and_double_nothing() {
    let scratch = TempDir::new().unwrap();
    let Some((cluster, disks)) = &start(SHARDS, scratch.path()) else { return };
    let (load, mut lost_canaries) = (cluster.load(), 0);
    let key = |number: usize| cluster.key(number as u16 % SHARDS, &format!("photo{number}"));
    for round in 0..std::env::var("POWER_CUTS").map_or(9, |cuts| cuts.parse().unwrap()) {
        let leader = &cluster.replicas(round as u16 % SHARDS)[0];
        for number in 0..PHOTOS {
            assert_eq!(cluster.ask(leader, &[format!("SET {} {}", key(number), photo(round, number))]), ok());
        }
        // The leader's machine has one replica of each shard.
        lost_canaries += cut(cluster, disks, |id| round % 3 > 0 || id[2..] == leader[2..]);
        if round % 3 == 2 {
            // Again, while the nodes replay their logs and recover.
            lost_canaries += cut(cluster, disks, |_| true);
        }
        cluster.wait_until(ClusterStatus::is_healthy);
        commit_on(&load);
        for number in 0..PHOTOS {
            let found = cluster.ask(leader, &[format!("GET {}", key(number))]);
            assert!(found == text(photo(round, number)), "photo {number} of round {round} is lost");
        }
    }
    cluster.audit(load);
    assert!(lost_canaries > 0, "the cuts lose nothing, and so test nothing");
    for id in cluster.ids() {
        assert!(!cluster.log(id).contains("quarantine"), "{id} takes a power cut for damage");
        let tables = fs::read_dir(cluster.local.data_dir(id).join("store")).unwrap().count() - 1;
        assert!(tables > 0, "{id} has saved no checkpoint");
    }
}

#[test]
fn a_power_cut_just_after_a_restore_loses_no_write() {
    let scratch = TempDir::new().unwrap();
    let Some((cluster, disks)) = &start(1, scratch.path()) else { return };
    for number in 0..PHOTOS {
        assert_eq!(cluster.ask("s0a", &[format!("SET photo{number} {}", photo(0, number))]), ok());
    }
    cluster.local.stop().unwrap();
    for disk in disks {
        let (data, backup) = (disk.folder.join("data"), disk.folder.with_extension("backup"));
        succeeds(Command::new("cp").arg("-a").args([&data, &backup]));
        fs::remove_dir_all(&data).unwrap();
        succeeds(Command::new("cp").arg("-a").args([&backup, &data]));
    }
    cluster.local.start().unwrap();
    assert_eq!(cluster.ask("s0a", &["SET seat sold"]), ok());

    cut(cluster, disks, |_| true);
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(cluster.ask("s0a", &["GET seat"]), text("sold"));
    assert!(cluster.ask("s0a", &["GET photo0"]) == text(photo(0, 0)));
}
