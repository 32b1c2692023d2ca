//! A node trusts no file that another wrote, nor one from another history of its own.

#![allow(clippy::unwrap_used, reason = "a test may panic")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;

use skein_data::{Key, Record, ShardId, Value};
use skein_format::{Ballot, Block, Checkpoint, HardState, Origin, Position, Save};
use skein_storage::{DataDir, Error, Loaded};
use tempfile::TempDir;

/// A cluster, a shard, a node and an origin.
type Who = (&'static str, ShardId, &'static str, Origin);

const OWN: Who = ("c1", 0, "s0a", 1);
const SIBLING: Who = ("c1", 0, "s0b", 1);
const STRANGERS: [Who; 3] = [("c2", 0, "s0a", 1), ("c1", 1, "s0a", 1), ("c1", 0, "s0a", 2)];

struct Node {
    dir: DataDir,
    folder: TempDir,
}

fn position(round: u32, index: u64) -> Position {
    Position { ballot: Ballot { round, ..Ballot::default() }, index }
}

impl Node {
    /// All have the same blocks and rows, so that nothing but their labels tells their files apart.
    fn new(who: Who) -> Self {
        let node = Self::open(TempDir::new().unwrap(), who);
        node.commit(who.3, position(1, 1));
        node
    }

    fn open(folder: TempDir, (cluster, shard, node, _): Who) -> Self {
        Self { dir: DataDir::open(folder.path(), cluster, shard, node).unwrap(), folder }
    }

    fn load(&self) -> Result<Loaded, Error> {
        self.dir.load(1 << 20, drop)
    }

    /// Saves the next block, and then a checkpoint there.
    fn commit(&self, origin: Origin, at: Position) {
        self.append(HardState { origin: Some(origin), ..HardState::default() }, at);
        let (report, reports) = mpsc::channel();
        let Loaded { mut writer, .. } =
            self.dir.load(1 << 20, move |saved| drop(report.send(saved))).unwrap();
        let record =
            Record { value: Value::String("ada".into()), version: Default::default(), deadline_ms: None };
        writer.write(vec![(Key::data("seat"), Some(record))]);
        let history = (1..at.index).map(|index| position(1, index)).chain([at]).map(|at| at.ballot).collect();
        writer.checkpoint(Checkpoint { position: at, history, ..Checkpoint::default() });
        reports.recv().unwrap().unwrap();
    }

    fn append(&self, hard: HardState, at: Position) {
        let blocks = vec![Block { ballot: at.ballot, payload: "entries".into() }];
        let save = Save::new(hard, Position::default(), position(0, at.index - 1), blocks, false);
        self.load().unwrap().log.save(&save).unwrap();
    }

    /// A path in its folder. Table numbers differ from one store to the next, so `table` means the only one.
    fn path(&self, name: &str) -> PathBuf {
        let is_table = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "table");
        let files =
            || fs::read_dir(self.folder.path().join("store")).unwrap().map(|file| file.unwrap().path());
        if name == "table" { files().find(is_table).unwrap() } else { self.folder.path().join(name) }
    }

    fn take(&self, name: &str, from: &Self) {
        let to = self.path(name);
        if to.is_dir() {
            fs::remove_dir_all(&to).unwrap();
        }
        copy(&from.path(name), &to);
    }

    fn duplicate(&self) -> Self {
        let folder = TempDir::new().unwrap();
        copy(&self.folder.path().join("."), folder.path());
        Self::open(folder, OWN)
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-R").args([from, to]).status().unwrap().success());
}

#[test]
fn any_file_of_anybody_else_is_caught_and_kept() {
    let singles = ["store", "store/manifest", "table", "log", "log/segments", "log/00000000.segment"];
    // The last is a copy that this very node once had.
    for who in STRANGERS.into_iter().chain([SIBLING, OWN]) {
        let other = Node::new(who);
        let whole = (who.0, who.1, who.2) != (OWN.0, OWN.1, OWN.2);
        for names in singles.chunks(1).chain(whole.then_some(&["log", "store"][..])) {
            let node = Node::new(OWN);
            names.iter().for_each(|name| node.take(name, &other));
            let error = node.load().err();
            assert!(matches!(error, Some(Error::Foreign { .. })), "{names:?} of {who:?}: {error:?}");

            node.dir.mark_foreign().unwrap();
            assert_eq!(node.load().unwrap().checkpoint, Checkpoint::default());
            node.dir.quarantine().release(&Default::default()).unwrap();
            assert!(node.path("quarantine/1.foreign/store/manifest").exists());
        }
    }
}

#[test]
fn a_store_is_caught_that_contradicts_a_committed_block_of_its_log() {
    for (commit, is_caught) in [(1, false), (2, true)] {
        let node = Node::new(OWN);
        let abandoned = node.duplicate();
        abandoned.commit(OWN.3, position(9, 2));
        node.append(HardState { origin: Some(OWN.3), commit, ..HardState::default() }, position(2, 2));
        node.take("store", &abandoned);
        assert_eq!(matches!(node.load(), Err(Error::Foreign { .. })), is_caught);
    }
}

#[test]
fn a_foreign_store_is_caught_beside_a_damaged_log() {
    let node = Node::new(OWN);
    node.take("store", &Node::new(SIBLING));
    fs::write(node.path("log/segments"), "garbage").unwrap();
    assert!(matches!(node.load(), Err(Error::Foreign { .. })));
}

#[test]
fn a_store_goes_with_its_log_across_an_unsafe_recovery_but_not_across_a_fork() {
    let old = Node::new(OWN);
    let (new, recovered) = (old.duplicate(), old.duplicate());
    recovered.append(HardState { origin: Some(2), ..HardState::default() }, position(3, 2));
    assert_eq!(recovered.load().unwrap().checkpoint.position, position(1, 1));

    old.commit(1, position(2, 2));
    new.commit(2, position(3, 2));
    for (log, store) in [(&old, &new), (&new, &old)] {
        let mixed = log.duplicate();
        mixed.take("store", store);
        assert!(matches!(mixed.load(), Err(Error::Foreign { .. })));
    }
}

#[test]
fn a_snapshot_is_taken_only_from_a_replica_of_the_same_history() {
    let node = Node::new(OWN);
    let copy_from = |who| {
        let (other, mut bytes) = (Node::new(who), Vec::new());
        other.load().unwrap().reader.export(&mut bytes, Default::default(), u64::MAX).unwrap();
        let Loaded { reader, mut writer, .. } = node.load().unwrap();
        writer.install(reader.stage(&bytes[..], Default::default())?)
    };
    STRANGERS
        .into_iter()
        .for_each(|who| assert!(matches!(copy_from(who), Err(Error::Transfer(_))), "{who:?}"));
    copy_from(SIBLING).unwrap();
    assert!(node.load().unwrap().reader.get(&Key::data("seat")).unwrap().is_some());
}

#[test]
fn a_note_of_another_node_is_ignored() {
    let (node, other) = (Node::new(OWN), Node::new(STRANGERS[0]));
    other.dir.keep_note("successors", "s0a has been replaced").unwrap();
    node.take("successors.note", &other);
    assert_eq!([&node, &other].map(|node| node.dir.note("successors").is_some()), [false, true]);
}

#[test]
fn a_file_that_is_not_listed_is_kept_unless_a_crash_may_have_left_it() {
    let strangers = STRANGERS.into_iter().map(|who| (who, true));
    for (who, is_of_old_release) in strangers.chain([(SIBLING, true), (SIBLING, false)]) {
        let (node, other) = (Node::new(OWN), Node::new(who));
        if is_of_old_release {
            fs::remove_file(node.path("tables.note")).unwrap();
        }
        for (from, name) in [(&other, "00009000"), (&node, "00009001")] {
            copy(&from.path("log/00000000.segment"), &node.path(&format!("log/{name}.segment")));
        }
        for (table, name) in [(other.path("table"), "00009000"), (node.path("table"), "00009001")] {
            copy(&table, &node.path(&format!("store/{name}.table")));
        }
        assert_eq!(node.load().unwrap().checkpoint.position, position(1, 1));
        node.dir.quarantine().release(&Default::default()).unwrap();
        let kept = ["00009000.segment", "00009000.table", "00009001.segment", "00009001.table"]
            .map(|name| node.path("quarantine/1.foreign").join(name).exists());
        assert_eq!(kept, [true, who != SIBLING || !is_of_old_release, false, false], "{who:?}");
    }
}

#[test]
fn a_table_is_deleted_only_if_the_node_has_made_it() {
    let (Node { dir, folder }, peer) = (Node::new(OWN), Node::new(SIBLING));
    fs::remove_file(folder.path().join("tables.note")).unwrap();
    drop(dir);
    let node = Node::open(folder, OWN);
    let names = |folder| {
        let entries = fs::read_dir(node.path(folder)).into_iter().flatten();
        BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()))
    };
    let listed = names("store");
    fs::write(node.path("store/00000007.table"), "as a crash of 0.2.0 leaves it").unwrap();
    let mut snapshot = Vec::new();
    peer.load().unwrap().reader.export(&mut snapshot, Default::default(), u64::MAX).unwrap();
    let loaded = node.load().unwrap();
    let staged = loaded.reader.stage(&snapshot[..], Default::default()).unwrap();
    let received = names("store");
    drop((staged, loaded));
    // A crash would have left them.
    for name in received.difference(&listed) {
        fs::copy(peer.path("table"), node.path("store").join(name)).unwrap();
    }

    let (table, unlabelled) = (peer.path("table"), "00009000.table");
    let peers = table.file_name().unwrap().to_str().unwrap();
    fs::rename(&table, node.path("store").join(peers)).unwrap();
    fs::write(node.path("store").join(unlabelled), "rows").unwrap();
    drop(node.load().unwrap());
    assert_eq!(names("quarantine/1.foreign"), [peers, unlabelled].map(String::from).into());
    assert_eq!(names("store"), listed);
}
