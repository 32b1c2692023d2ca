//! A log and a store that are moved in under a running node are left as they are, and so is a backup.

#![allow(clippy::unwrap_used, reason = "a test may panic")]

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use skein_data::{Key, Record, Value, Version};
use skein_format::{Ballot, Block, Checkpoint, HardState, Position, Save};
use skein_storage::{DataDir, Error, Loaded};
use tempfile::TempDir;

struct Node {
    loaded: Loaded,
    reports: mpsc::Receiver<Result<u64, Error>>,
    dir: DataDir,
}

fn position(index: u64) -> Position {
    Position { index, ..Position::default() }
}

fn random_bytes() -> Vec<u8> {
    std::iter::repeat_with(|| fastrand::u8(..)).take(100_000).collect()
}

impl Node {
    fn start(folder: &Path) -> Self {
        let (dir, (report, reports)) = (DataDir::open(folder, "c", 0, "n").unwrap(), mpsc::channel());
        Self { loaded: dir.load(0, move |saved| drop(report.send(saved))).unwrap(), reports, dir }
    }

    /// Enough for new segments.
    fn fill_log(&mut self) -> Result<(), Error> {
        (0..10).try_for_each(|after| {
            let blocks = vec![Block { ballot: Ballot::default(), payload: random_bytes().into() }];
            self.loaded.log.save(&Save::new(
                HardState::default(),
                position(0),
                position(after),
                blocks,
                false,
            ))
        })
    }

    fn save_table(&mut self, index: u64) -> Result<u64, Error> {
        let value = Value::String(random_bytes().into());
        let record = Record { value, version: Version::default(), deadline_ms: None };
        self.loaded.writer.write(vec![(Key::data(index.to_string()), Some(record))]);
        self.loaded.writer.checkpoint(Checkpoint { position: position(index), ..Checkpoint::default() });
        self.reports.recv().unwrap()
    }
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

fn move_folder(from: &Path, to: &Path) {
    fs::remove_dir_all(to).unwrap();
    fs::rename(from, to).unwrap();
}

fn move_files(from: &Path, to: &Path) {
    contents(from).keys().for_each(|path| fs::rename(path, to.join(path.file_name().unwrap())).unwrap());
}

/// Writes over the files that are there, which keep their inodes.
fn copy_files(from: &Path, to: &Path) {
    contents(from)
        .iter()
        .for_each(|(path, bytes)| fs::write(to.join(path.file_name().unwrap()), bytes).unwrap());
}

/// Puts the real `part` in the place of a running node's. Its `work` must then fail, and change nothing.
fn check(part: &str, put: fn(&Path, &Path), work: impl Fn(&mut Node) -> Result<(), Error>) {
    let (real, stand_in) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut node = Node::start(real.path());
    node.fill_log().and_then(|()| node.save_table(1)).unwrap();
    drop(node);

    let (mut node, place) = (Node::start(stand_in.path()), stand_in.path().join(part));
    put(&real.path().join(part), &place);
    // Tables are numbered through the whole process here. In another process the next numbers may be taken.
    (0..200).for_each(|number| fs::write(place.join(format!("{number:08}.table")), "rows").unwrap());
    let before = contents(&place);
    let outcome = work(&mut node);
    drop(node);
    assert!(contents(&place) == before, "the real {part} has changed");
    assert!(matches!(outcome, Err(Error::Io { .. })), "{outcome:?}");
}

#[test]
fn a_log_is_not_written_to() {
    [move_folder, move_files, copy_files].into_iter().for_each(|put| check("log", put, Node::fill_log));
}

#[test]
fn a_store_is_not_written_to() {
    for put in [move_folder, move_files, copy_files] {
        check("store", put, |node| node.save_table(2).map(drop));
    }
}

#[test]
fn single_files_are_not_written_over() {
    let folder = TempDir::new().unwrap();
    let mut node = Node::start(folder.path());
    let names = (1..200).flat_map(|at| [format!("log/{at:08}.segment"), format!("store/{at:08}.table")]);
    let paths = Vec::from_iter(names.map(|name| folder.path().join(name)));
    paths.iter().for_each(|path| fs::write(path, "rows").unwrap());
    node.fill_log().and_then(|()| node.save_table(1)).unwrap();
    drop(node);
    paths.iter().for_each(|path| assert!(fs::read(path).unwrap() == b"rows", "{path:?} has changed"));
}

#[test]
fn neither_is_marked_for_quarantine_or_deletion() {
    check("log", move_folder, |node| node.dir.mark_damaged());
    check("store", move_folder, |node| node.dir.mark_obsolete());
}

/// The node has stopped in order to discard its own, and the real ones are put in before it starts again.
#[test]
fn neither_is_discarded_by_a_marker_that_was_meant_for_another() {
    let (real, stand_in) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let mut node = Node::start(real.path());
    node.fill_log().and_then(|()| node.save_table(1)).unwrap();
    drop(node);
    Node::start(stand_in.path()).dir.mark_obsolete().unwrap();
    for part in ["log", "store"] {
        move_folder(&real.path().join(part), &stand_in.path().join(part));
    }
    let Loaded { stored, checkpoint, .. } = Node::start(stand_in.path()).loaded;
    assert_eq!((stored.blocks.len(), checkpoint.position), (10, position(1)));
}

#[test]
fn a_backup_by_hard_links_stays_as_it_was() {
    let (folder, backup) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let parts = ["log", "store"];
    Node::start(folder.path()).save_table(0).unwrap();
    for part in parts {
        fs::create_dir(backup.path().join(part)).unwrap();
        for path in contents(&folder.path().join(part)).keys() {
            fs::hard_link(path, backup.path().join(part).join(path.file_name().unwrap())).unwrap();
        }
    }
    let backed_up = || parts.map(|part| contents(&backup.path().join(part)));
    let before = backed_up();

    let mut node = Node::start(folder.path());
    node.fill_log().unwrap();
    node.save_table(1).unwrap();
    drop(node);
    assert!(backed_up() == before, "the backup has changed");
    assert_eq!(Node::start(folder.path()).loaded.stored.blocks.len(), 10);
}

/// The draft that a crash has left is in the backup too, and becomes the node's file at its next save.
#[test]
fn a_draft_with_a_second_link_is_not_written_in_place() {
    let (folder, backup) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    drop(Node::start(folder.path()));
    let others_file = backup.path().join("manifest");
    fs::write(&others_file, "the only copy").unwrap();
    fs::hard_link(&others_file, folder.path().join("store/manifest.new")).unwrap();
    Node::start(folder.path()).save_table(0).unwrap();
    assert!(fs::read(others_file).unwrap() == b"the only copy", "the backup has changed");
}
