//! A node's folder is its own, and is whole or empty.

use std::fs;
use std::path::Path;

use skein_protocol::{HardState, Position, Save, Stored};
use skein_storage::{DataDir, Error, Loaded};
use tempfile::TempDir;

fn open(path: &Path) -> DataDir {
    DataDir::open(path, "c1", "s0a").expect("the folder is this node's")
}

fn load(dir: &DataDir) -> Result<Loaded, Error> {
    dir.load(1 << 20, drop)
}

fn refusal(path: &Path, cluster: &str, node: &str) -> String {
    match DataDir::open(path, cluster, node) {
        Err(Error::Refused { why, .. }) => why,
        other => panic!("not refused: {other:?}"),
    }
}

fn save_base(dir: &DataDir, index: u64) {
    let (hard, base) =
        (HardState { clock: 7, ..HardState::default() }, Position { index, ..Position::default() });
    let save = Save::new(hard, base, base, Vec::new(), true);
    load(dir).and_then(|mut loaded| loaded.log.save(&save)).expect("the folder is sound");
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

#[test]
fn half_a_folder_is_damaged() {
    for lost in ["log", "store"] {
        let folder = TempDir::new().unwrap();
        let dir = open(folder.path());
        save_base(&dir, 0);
        fs::remove_dir_all(folder.path().join(lost)).unwrap();
        assert!(matches!(load(&dir), Err(Error::Corrupt { .. })));
        dir.discard_damaged().unwrap();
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
