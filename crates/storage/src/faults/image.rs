//! What a disk is sure to hold, and what it may or may not.
//!
//! It promises as little as POSIX does. A file's contents last only once the file is synced, and until then each sector of
//! each write may arrive or not. A name lasts only once its folder is synced, and until then each change of names may
//! last or not, whatever became of the others. A rename is atomic.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs;
use std::path::{Component, Path};

use fastrand::Rng;

pub const SECTOR_BYTES: usize = 512;

/// A file or a folder. The root is 0.
pub type Inode = usize;
/// A folder, and a name in it.
pub type Name = (Inode, OsString);

pub enum Change {
    Write(usize, Vec<u8>),
    SetLength(usize),
}

#[derive(Default)]
pub struct Contents {
    is_folder: bool,
    pub synced: Vec<u8>,
    pub unsynced: Vec<Change>,
}

/// A creation, a rename or a removal.
struct Move {
    inode: Inode,
    from: Option<Name>,
    to: Option<Name>,
    is_synced: bool,
}

pub struct Image {
    pub inodes: Vec<Contents>,
    /// As a running program sees them.
    names: BTreeMap<Name, Inode>,
    moves: Vec<Move>,
}

impl Change {
    /// Makes the change to `bytes`, as far as its sectors `arrive`.
    fn apply(&self, bytes: &mut Vec<u8>, mut arrives: impl FnMut() -> bool) {
        match self {
            Self::SetLength(length) if arrives() => bytes.resize(*length, 0),
            Self::SetLength(_) => {}
            Self::Write(offset, written) => {
                let (mut at, end) = (*offset, offset + written.len());
                if end > bytes.len() && arrives() {
                    bytes.resize(end, 0);
                }
                while at < end.min(bytes.len()) {
                    let next = end.min((at + 1).next_multiple_of(SECTOR_BYTES)).min(bytes.len());
                    if arrives() {
                        bytes[at..next].copy_from_slice(&written[at - offset..next - offset]);
                    }
                    at = next;
                }
            }
        }
    }
}

impl Move {
    fn apply(&self, names: &mut BTreeMap<Name, Inode>) {
        names.retain(|_, inode| *inode != self.inode);
        names.extend(self.to.clone().map(|name| (name, self.inode)));
    }
}

impl Image {
    pub fn new() -> Self {
        Self {
            inodes: vec![Contents { is_folder: true, ..Contents::default() }],
            names: BTreeMap::new(),
            moves: Vec::new(),
        }
    }

    /// `path` is relative to the root.
    pub fn find(&self, path: &Path) -> Option<Inode> {
        let mut trail = vec![0];
        for part in path.components() {
            match part {
                Component::ParentDir => _ = trail.pop(),
                part => trail.push(*self.names.get(&(*trail.last()?, part.as_os_str().into()))?),
            }
        }
        trail.pop()
    }

    fn name(&self, path: &Path) -> Name {
        (self.find(path.parent().unwrap()).unwrap(), path.file_name().unwrap().into())
    }

    pub fn create(&mut self, path: &Path, is_folder: bool) -> Inode {
        self.inodes.push(Contents { is_folder, ..Contents::default() });
        let inode = self.inodes.len() - 1;
        self.record(Move { inode, from: None, to: Some(self.name(path)), is_synced: false });
        inode
    }

    /// Renames or removes.
    pub fn relink(&mut self, from: &Path, to: Option<&Path>) {
        let (inode, to) = (self.find(from).unwrap(), to.map(|to| self.name(to)));
        self.record(Move { inode, from: Some(self.name(from)), to, is_synced: false });
    }

    fn record(&mut self, change: Move) {
        change.apply(&mut self.names);
        self.moves.push(change);
    }

    pub fn sync(&mut self, inode: Inode) {
        let Contents { synced, unsynced, .. } = &mut self.inodes[inode];
        unsynced.drain(..).for_each(|change| change.apply(synced, || true));
        for Move { from, to, is_synced, .. } in &mut self.moves {
            *is_synced |= from.iter().chain(&*to).any(|(folder, _)| *folder == inode);
        }
    }

    /// Decides the fate of all that is not synced, and fills the empty folder `root` with what is left. Returns how many
    /// writes were torn.
    pub fn cut_power(&mut self, root: &Path, rng: &mut Rng) -> u64 {
        let chance = |rng: &mut Rng| rng.choice([0.0, 0.5, 0.9, 1.0]).unwrap();
        let (lasts, mut torn) = (chance(rng), 0);
        self.moves.retain_mut(|change| std::mem::replace(&mut change.is_synced, true) || rng.f64() < lasts);
        self.names.clear();
        self.moves.iter().for_each(|change| change.apply(&mut self.names));
        for Contents { synced, unsynced, .. } in &mut self.inodes {
            for change in unsynced.drain(..) {
                let arrives = chance(rng);
                torn += u64::from(0.0 < arrives && arrives < 1.0 && matches!(change, Change::Write(..)));
                change.apply(synced, || rng.f64() < arrives);
            }
        }
        self.restore(0, root);
        torn
    }

    fn restore(&self, folder: Inode, path: &Path) {
        for ((_, name), &inode) in self.names.iter().filter(|((parent, _), _)| *parent == folder) {
            let path = path.join(name);
            if self.inodes[inode].is_folder {
                fs::create_dir(&path).unwrap();
                self.restore(inode, &path);
            } else {
                fs::write(path, &self.inodes[inode].synced).unwrap();
            }
        }
    }
}
