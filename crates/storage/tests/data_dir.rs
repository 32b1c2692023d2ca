//! A node's folder is its own, and is whole or empty.

#![allow(clippy::unwrap_used, reason = "a test may panic")]

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;

use skein_data::{Key, Record, Value, Version};
use skein_env::sim::Disk;
use skein_format::{Ballot, Block, Checkpoint, HardState, Position, Save, Stored};
use skein_storage::{DataDir, Error, Loaded};
use tempfile::TempDir;

fn open(path: &Path) -> DataDir {
    DataDir::open(path, "c1", 0, "s0a").expect("the folder is this node's")
}

fn load(dir: &DataDir) -> Result<Loaded, Error> {
    dir.load(1 << 20, drop)
}

fn refusal(path: &Path, cluster: &str, node: &str) -> String {
    match DataDir::open(path, cluster, 0, node) {
        Err(Error::Refused { why, .. }) => why,
        other => panic!("not refused: {other:?}"),
    }
}

fn save_base(dir: &DataDir, index: u64) {
    let (hard, base) =
        (HardState { clock: 7, ..HardState::default() }, Position { index, ..Position::default() });
    let save = Save::new(hard, base, base, Vec::new(), true);
    load(dir).and_then(|mut loaded| loaded.log.save(&save)).expect("the folder is intact");
}

#[test]
fn only_its_owner_may_use_a_folder() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("new/s0a");
    let dir = open(&path);
    load(&dir).unwrap();
    assert!(refusal(&path, "c1", "s0a").contains("another process"));
    drop(dir);
    assert!(refusal(&path, "c2", "s0a").contains("cluster c1, not c2"));
    assert!(refusal(&path, "c1", "s0b").contains("node s0a, not s0b"));
    fs::write(path.join("identity"), "format 99\n").unwrap();
    assert!(refusal(&path, "c1", "s0a").contains("format 99"));
    fs::remove_file(path.join("identity")).unwrap();
    assert!(refusal(&path, "c1", "s0a").contains("no `identity`"));
}

/// Version 0.1.0 opens any folder of format 10, and quarantines a log that it cannot read.
#[test]
fn a_folder_of_the_first_release_is_closed_to_that_once_it_is_loaded() {
    let folder = TempDir::new().unwrap();
    let identity = folder.path().join("identity");
    let text = |format: u32| format!("format {format}\ncluster c1\nshard 0\nnode s0a\n");
    save_base(&open(folder.path()), 0);
    assert_eq!(fs::read_to_string(&identity).unwrap(), text(11) + "bound 3\nactive 3\n");
    for (format, node, why) in [(9, "s0a", "format 9"), (12, "s0a", "format 12"), (10, "s0b", "not s0b")] {
        fs::write(&identity, text(format)).unwrap();
        assert!(refusal(folder.path(), "c1", node).contains(why));
        assert_eq!(fs::read_to_string(&identity).unwrap(), text(format));
    }
    assert_eq!(load(&open(folder.path())).unwrap().stored.hard.clock, 7);
    assert_eq!(fs::read_to_string(&identity).unwrap(), text(11));
}

#[test]
fn a_folder_with_other_files_is_not_claimed() {
    for name in ["draft/timetable", "reserve", "rebuild", ".profile", "time.note"] {
        let folder = TempDir::new().unwrap();
        let file = folder.path().join(name);
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(&file, "the only copy").unwrap();
        assert!(refusal(folder.path(), "c1", "s0a").contains("is not empty"));
        assert_eq!(fs::read_to_string(file).unwrap(), "the only copy");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
    }
}

#[test]
fn a_new_volume_is_claimed_even_after_a_crash_in_the_first_start() {
    let folder = TempDir::new().unwrap();
    fs::create_dir(folder.path().join("lost+found")).unwrap();
    fs::write(folder.path().join("rebuild"), "").unwrap();
    fs::write(folder.path().join("identity.new"), "form").unwrap();
    load(&open(folder.path())).unwrap();
}

#[test]
fn a_folder_that_was_emptied_under_its_running_node_is_claimed_by_that_node_alone() {
    let folder = TempDir::new().unwrap();
    let dir = open(folder.path());
    let mut reserve = dir.reserve();
    fs::read_dir(folder.path()).unwrap().for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
    reserve.review(0, 0, false).unwrap();
    dir.keep_note("time", "5").unwrap();
    fs::write(folder.path().join("time.note.new"), "cut sh").unwrap();
    drop(dir);
    assert!(refusal(folder.path(), "c1", "s0b").contains("time.note"));
    assert_eq!(load(&open(folder.path())).unwrap().stored, Stored::default());
}

#[test]
fn half_a_folder_is_damaged() {
    for lost in ["log", "store"] {
        let folder = TempDir::new().unwrap();
        let dir = open(folder.path());
        save_base(&dir, 0);
        fs::remove_dir_all(folder.path().join(lost)).unwrap();
        assert!(matches!(load(&dir), Err(Error::Corrupt { .. })));
        dir.mark_damaged().unwrap();
        assert_eq!(load(&dir).unwrap().stored, Stored::default());
    }
}

#[test]
fn a_gap_between_the_store_and_the_log_is_damage() {
    let folder = TempDir::new().unwrap();
    let dir = open(folder.path());
    save_base(&dir, 1);
    assert!(matches!(load(&dir), Err(Error::Corrupt { .. })));
}

#[test]
fn a_folder_marked_as_damaged_is_emptied_once() {
    let folder = TempDir::new().unwrap();
    save_base(&open(folder.path()), 0);
    open(folder.path()).mark_damaged().unwrap();
    assert_eq!(load(&open(folder.path())).unwrap().stored, Stored::default());
    save_base(&open(folder.path()), 0);
    assert_eq!(load(&open(folder.path())).unwrap().stored.hard.clock, 7);
}

/// Every file under `folder`, with its contents.
#[test]
fn an_obsolete_folder_keeps_its_hard_state_even_if_a_crash_interrupts_the_discarding() {
    for lost in [None, Some("store/manifest"), Some("store")] {
        let folder = TempDir::new().unwrap();
        let dir = open(folder.path());
        save_base(&dir, 5);
        dir.mark_obsolete().unwrap();
        if let Some(path) = lost.map(|lost| folder.path().join(lost)) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
        let hard = HardState { clock: 7, ..HardState::default() };
        assert_eq!(load(&dir).unwrap().stored, Stored { hard, ..Stored::default() });
        assert!(copies(&dir).is_empty());
        // Only once.
        save_base(&dir, 1);
        assert!(matches!(load(&dir), Err(Error::Corrupt { .. })));
    }
}

/// The snapshot needs that room, and the replica may not save again before it has one.
#[test]
fn discarding_gives_back_the_room_of_the_log_too() {
    let folder = TempDir::new().unwrap();
    let dir = open(folder.path());
    let segments = || fs::read_dir(folder.path().join("log")).unwrap().count() - 1;
    let (mut log, base) = (load(&dir).unwrap().log, Position::default());
    for index in 0..100 {
        let payload = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(50_000)).into();
        let blocks = vec![Block { ballot: Ballot::default(), payload }];
        log.save(&Save::new(HardState::default(), base, Position { index, ..base }, blocks, false)).unwrap();
    }
    drop(log);
    assert!(segments() > 2);
    dir.mark_obsolete().unwrap();
    assert_eq!(load(&dir).unwrap().stored, Stored::default());
    assert!(segments() <= 2, "{} segments are left", segments());
}

fn contents(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let mut files = Vec::new();
    for part in ["log", "store"] {
        for entry in fs::read_dir(folder.join(part)).unwrap().map(Result::unwrap) {
            files.push((Path::new(part).join(entry.file_name()), fs::read(entry.path()).unwrap()));
        }
    }
    files.sort();
    files
}

fn copies(dir: &DataDir) -> Vec<String> {
    let copies = dir.quarantine().copies().unwrap();
    copies.iter().map(|copy| copy.path.file_name().unwrap().to_string_lossy().into_owned()).collect()
}

#[test]
fn each_damaged_copy_is_quarantined_untouched_beside_the_earlier_ones() {
    let folder = TempDir::new().unwrap();
    let (dir, mut damaged) = (open(folder.path()), Vec::new());
    for _ in 0..3 {
        save_base(&dir, 1);
        // As if the manifest were an old one, which does not list the newest table. With this note, that would pass for a stray.
        fs::remove_file(folder.path().join("tables.note")).unwrap();
        fs::write(folder.path().join("store/00000099.table"), "rows").unwrap();
        damaged.push(contents(folder.path()));
        assert!(matches!(load(&dir), Err(Error::Corrupt { .. })));
        dir.mark_damaged().unwrap();
        assert_eq!(load(&dir).unwrap().stored, Stored::default());
    }
    let quarantined = dir.quarantine().copies().unwrap();
    assert!(quarantined.iter().map(|copy| contents(&copy.path)).eq(damaged));
}

/// Each state that a crash can leave a swap in, as the renames that lead there. `next` is the new log and store.
const SWAP: [(&str, &str); 6] = [
    ("log", "quarantine/partial/log"),
    ("store", "quarantine/partial/store"),
    ("quarantine/partial", "quarantine/1"),
    ("next", "incoming"),
    ("incoming/log", "log"),
    ("incoming/store", "store"),
];

#[test]
fn a_swap_that_a_crash_interrupts_anywhere_is_finished() {
    for (next, clock) in [("draft", 0), ("restore", 7)] {
        for steps in 0..=SWAP.len() {
            let (folder, other) = (TempDir::new().unwrap(), TempDir::new().unwrap());
            let path = |name: &str| folder.path().join(if name == "next" { next } else { name });
            let dir = open(folder.path());
            save_base(&dir, 0);
            let old = contents(folder.path());
            if clock > 0 {
                save_base(&open(other.path()), 0)
            } else {
                drop(load(&open(other.path())))
            }
            ["identity", "tables.note"]
                .iter()
                .for_each(|name| fs::remove_file(other.path().join(name)).unwrap());
            fs::rename(other.path(), path("next")).unwrap();

            dir.mark_damaged().unwrap();
            fs::create_dir_all(path("quarantine/partial")).unwrap();
            SWAP[..steps].iter().for_each(|(from, to)| fs::rename(path(from), path(to)).unwrap());
            if steps > 4 {
                fs::remove_file(path("rebuild")).unwrap();
            }
            for _ in 0..2 {
                assert_eq!(load(&dir).unwrap().stored.hard.clock, clock, "{next}, after {steps} steps");
                let [copy] = &dir.quarantine().copies().unwrap()[..] else { panic!("{:?}", copies(&dir)) };
                assert!(contents(&copy.path) == old, "{next}, after {steps} steps");
            }
        }
    }
}

#[test]
fn a_copy_that_is_put_back_releases_no_other() {
    let folder = TempDir::new().unwrap();
    let dir = open(folder.path());
    let quarantine_anew = || dir.mark_damaged().and_then(|()| load(&dir)).map(drop).unwrap();
    save_base(&dir, 0);
    (0..2).for_each(|_| quarantine_anew());

    let (quarantine, restore) = (folder.path().join("quarantine"), folder.path().join("restore"));
    fs::rename(&quarantine, &restore).unwrap();
    assert!(matches!(load(&dir), Err(Error::Refused { .. })));
    fs::rename(&restore, &quarantine).unwrap();

    fs::rename(quarantine.join("1"), &restore).unwrap();
    assert_eq!(load(&dir).unwrap().stored.hard.clock, 7);
    quarantine_anew();
    assert_eq!(copies(&dir), ["2.keep", "3.keep", "4"]);
    dir.quarantine().release(&Default::default()).unwrap();
    assert_eq!(copies(&dir), ["2.keep", "3.keep"]);
    assert_eq!(fs::read_dir(quarantine).unwrap().count(), 2);
}

#[test]
fn a_copy_is_kept_if_it_has_a_commit_that_the_shard_lacks() {
    let ballot = |round| Ballot { round, ..Ballot::default() };
    // The copy has the blocks of rounds 1, 2 and 3, and knows that the second is committed.
    for (shard, left) in [(&[1, 2, 4][..], &[][..]), (&[1, 4, 4], &["1.keep"]), (&[1], &["1.keep"])] {
        let folder = TempDir::new().unwrap();
        let dir = DataDir::open(folder.path(), "c", 0, "n").unwrap();
        let (hard, start) = (HardState { commit: 2, ..HardState::default() }, Position::default());
        let blocks = [1, 2, 3].map(|round| Block { ballot: ballot(round), payload: Default::default() });
        load(&dir).unwrap().log.save(&Save::new(hard, start, start, blocks.into(), false)).unwrap();
        dir.mark_damaged().unwrap();
        load(&dir).unwrap();
        dir.quarantine().release(&shard.iter().map(|&round| ballot(round)).collect()).unwrap();
        assert_eq!(copies(&dir), left);
    }
}

/// Copies as `cp` does, with no sync. The files may be on a simulated disk.
fn copy_unsynced(from: &Path, to: &Path) {
    use skein_env::fs;
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.metadata().unwrap().is_dir() {
            true => copy_unsynced(&entry.path(), &to.join(entry.file_name())),
            false => fs::write(to.join(entry.file_name()), fs::read(entry.path()).unwrap()).unwrap(),
        }
    }
}

#[test]
fn a_backup_that_has_just_been_put_back_survives_a_power_cut() {
    let disk = Disk::new("/restored", 0);
    disk.mount();
    let (backup, data) = (disk.root().join("backup"), disk.root().join("data"));
    let record =
        Record { value: Value::String("sold".into()), version: Version::default(), deadline_ms: None };
    let (key, (report, reports)) = (Key::data("seat"), mpsc::channel());
    let mut loaded = open(&backup).load(0, move |saved| drop(report.send(saved))).unwrap();
    loaded.writer.write(vec![(key.clone(), Some(record.clone()))]);
    loaded.writer.checkpoint(Checkpoint::default());
    reports.recv().unwrap().unwrap();
    drop(loaded);

    copy_unsynced(&backup, &data);
    save_base(&open(&data), 0);
    // Each cut keeps another part of what was not synced. A thread of its own sees only that disk.
    for _ in 0..30 {
        let (after_cut, data, key) = (disk.copy(), data.clone(), key.clone());
        let read = thread::spawn(move || {
            after_cut.mount();
            let loaded = load(&open(&data)).unwrap();
            (loaded.stored.hard.clock, loaded.reader.get(&key).unwrap())
        });
        assert_eq!(read.join().unwrap(), (7, Some(record.clone())));
    }
}

/// Puts back a backup that has a table, and has the next sync of the first file whose name has this ending fail.
fn restore_with_failing_sync(disk: &Arc<Disk>, ending: &str) -> (PathBuf, PathBuf) {
    disk.mount();
    let (backup, data) = (disk.root().join("backup"), disk.root().join("data"));
    let record =
        Record { value: Value::String("sold".into()), version: Version::default(), deadline_ms: None };
    let (report, reports) = mpsc::channel();
    let mut loaded = open(&backup).load(0, move |saved| drop(report.send(saved))).unwrap();
    loaded.writer.write(vec![(Key::data("seat"), Some(record))]);
    loaded.writer.checkpoint(Checkpoint::default());
    reports.recv().unwrap().unwrap();
    drop(loaded);

    copy_unsynced(&backup, &data);
    let mut files = ["", "log", "store"].into_iter().flat_map(|part| disk.files_in(&data.join(part)));
    let file = files.find(|file| file.to_string_lossy().ends_with(ending)).expect("the backup has it");
    disk.fail_next_sync(&file, ErrorKind::StorageFull).unwrap();
    (data, file)
}

fn start(data: &Path) -> Result<(), Error> {
    load(&DataDir::open(data, "c1", 0, "s0a")?).map(drop)
}

#[test]
fn a_restart_does_not_go_on_from_a_restored_file_whose_sync_failed() {
    for ending in ["identity", "segments", ".segment", "manifest", ".table"] {
        let disk = Disk::new(format!("/failed-{ending}"), 0);
        let (data, file) = restore_with_failing_sync(&disk, ending);
        assert!(matches!(start(&data), Err(Error::Io { path, .. }) if path == file), "{ending}");
        let restart = start(&data);
        assert!(
            matches!(restart, Err(Error::Corrupt { .. } | Error::Refused { .. })),
            "{ending}: {restart:?}"
        );

        copy_unsynced(&disk.root().join("backup"), &data);
        start(&data).unwrap();
    }
}

/// Linux reports a failed write only once, and that may be to a process that is killed during its sync.
#[test]
fn a_start_does_not_go_on_from_a_list_whose_sync_failed_in_another_process() {
    for ending in ["segments", "manifest"] {
        let disk = Disk::new(format!("/unreported-{ending}"), 0);
        let (data, file) = restore_with_failing_sync(&disk, ending);
        skein_env::fs::File::open(file).unwrap().sync_all().unwrap_err();
        let started = start(&data);
        assert!(matches!(started, Err(Error::Corrupt { .. })), "{ending}: {started:?}");
    }
}
