//! The contents of a simulated disk: what is durable, and what a power cut may lose.
//!
//! It promises as little as POSIX does. A file's contents last only once the file is synced, and until then each sector of
//! each write may arrive or not. A name lasts only once its folder is synced, and until then each change of names may
//! last or not, whatever became of the others. A rename is atomic.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::io::{self, ErrorKind};
use std::path::{Component, Path};

use fastrand::Rng;

pub const SECTOR_BYTES: usize = 512;
/// The unit in which files take room.
pub const PAGE_BYTES: usize = 4096;

/// A file or a folder. The root is 0.
pub type Inode = usize;
/// A folder, and a name in it.
pub type Name = (Inode, OsString);

#[derive(Clone)]
pub enum Change {
    Write(usize, Vec<u8>),
    SetLength(usize),
}

#[derive(Clone, Default)]
pub struct Contents {
    pub is_folder: bool,
    /// As a running program sees them.
    pub current: Vec<u8>,
    pub synced: Vec<u8>,
    unsynced: Vec<Change>,
    /// A sync has failed, and `current` shows changes that will never be written.
    has_lost_changes: bool,
    /// The room that it has been given ahead of its length.
    pub allocated_bytes: u64,
}

impl Contents {
    pub fn used_bytes(&self) -> u64 {
        let bytes = if self.is_folder { PAGE_BYTES } else { self.current.len().next_multiple_of(PAGE_BYTES) };
        self.allocated_bytes.max(bytes as u64)
    }
}

/// A creation, a rename or a removal.
#[derive(Clone)]
struct Move {
    inode: Inode,
    from: Option<Name>,
    to: Option<Name>,
    is_synced: bool,
}

#[derive(Clone)]
pub struct Image {
    pub inodes: Vec<Contents>,
    /// As a running program sees them.
    names: BTreeMap<Name, Inode>,
    moves: Vec<Move>,
}

impl Change {
    fn apply(&self, bytes: &mut Vec<u8>) {
        match self {
            Self::SetLength(length) => bytes.resize(*length, 0),
            Self::Write(offset, written) => {
                bytes.resize(bytes.len().max(*offset), 0);
                let (over, beyond) = written.split_at(written.len().min(bytes.len() - offset));
                bytes[*offset..][..over.len()].copy_from_slice(over);
                bytes.extend_from_slice(beyond);
            }
        }
    }

    /// Makes the change to `bytes`, as far as its sectors `arrive`.
    fn apply_in_part(&self, bytes: &mut Vec<u8>, mut arrives: impl FnMut() -> bool) {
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

    /// The names in a folder, in order.
    pub fn entries(&self, folder: Inode) -> impl Iterator<Item = (&OsStr, Inode)> {
        let names = self.names.range((folder, OsString::new())..(folder + 1, OsString::new()));
        names.map(|((_, name), &inode)| (name.as_os_str(), inode))
    }

    /// Fails if `path` is a folder with anything in it.
    pub fn check_empty(&self, path: &Path) -> io::Result<()> {
        let entry = self.find(path).and_then(|folder| self.entries(folder).next());
        entry.map_or(Ok(()), |_| Err(ErrorKind::DirectoryNotEmpty.into()))
    }

    /// The room that all files and folders take.
    pub fn used_bytes(&self) -> u64 {
        self.used_bytes_under(0)
    }

    fn used_bytes_under(&self, folder: Inode) -> u64 {
        let used_bytes = |(_, inode): (_, Inode)| {
            let contents = &self.inodes[inode];
            contents.used_bytes() + if contents.is_folder { self.used_bytes_under(inode) } else { 0 }
        };
        self.entries(folder).map(used_bytes).sum()
    }

    fn name(&self, path: &Path) -> io::Result<Name> {
        let folder = path.parent().and_then(|parent| self.find(parent));
        Ok(folder.zip(path.file_name().map(OsString::from)).ok_or(ErrorKind::NotFound)?)
    }

    pub fn create(&mut self, path: &Path, is_folder: bool) -> io::Result<Inode> {
        let (inode, to) = (self.inodes.len(), Some(self.name(path)?));
        self.inodes.push(Contents { is_folder, ..Contents::default() });
        self.record(Move { inode, from: None, to, is_synced: false });
        Ok(inode)
    }

    /// Renames or removes.
    pub fn relink(&mut self, from: &Path, to: Option<&Path>) -> io::Result<()> {
        let (inode, to) =
            (self.find(from).ok_or(ErrorKind::NotFound)?, to.map(|to| self.name(to)).transpose()?);
        self.record(Move { inode, from: Some(self.name(from)?), to, is_synced: false });
        Ok(())
    }

    pub fn change(&mut self, inode: Inode, change: Change) {
        change.apply(&mut self.inodes[inode].current);
        self.inodes[inode].unsynced.push(change);
    }

    fn record(&mut self, change: Move) {
        change.apply(&mut self.names);
        self.moves.push(change);
    }

    pub fn sync(&mut self, inode: Inode) {
        let Contents { is_folder, synced, unsynced, .. } = &mut self.inodes[inode];
        if !*is_folder {
            return unsynced.drain(..).for_each(|change| change.apply(synced));
        }
        for Move { from, to, is_synced, .. } in &mut self.moves {
            *is_synced |= from.iter().chain(&*to).any(|(folder, _)| *folder == inode);
        }
    }

    /// Simulates a failed sync on Linux: the file's pages count as clean, and stay in the page cache.
    pub fn lose_changes(&mut self, inode: Inode) {
        self.inodes[inode].unsynced.clear();
        self.inodes[inode].has_lost_changes = true;
    }

    /// Drops the file's clean pages from the page cache.
    pub fn evict(&mut self, inode: Inode) {
        let Contents { current, synced, unsynced, has_lost_changes, .. } = &mut self.inodes[inode];
        if std::mem::take(has_lost_changes) {
            current.clone_from(synced);
            unsynced.iter().for_each(|change| change.apply(current));
        }
    }

    /// Simulates a power cut: each unsynced change is kept, lost or torn at random. Returns how many writes were torn.
    pub fn cut_power(&mut self, rng: &mut Rng) -> u64 {
        let chance = |rng: &mut Rng| [0.0, 0.5, 0.9, 1.0][usize::from(rng.u8(..4))];
        let (lasts, mut torn) = (chance(rng), 0);
        self.moves.retain_mut(|change| std::mem::replace(&mut change.is_synced, true) || rng.f64() < lasts);
        self.names.clear();
        self.moves.iter().for_each(|change| change.apply(&mut self.names));
        (0..self.inodes.len()).for_each(|inode| self.evict(inode));
        for Contents { current, synced, unsynced, .. } in &mut self.inodes {
            if unsynced.is_empty() {
                continue;
            }
            for change in unsynced.drain(..) {
                let arrives = chance(rng);
                torn += u64::from(0.0 < arrives && arrives < 1.0 && matches!(change, Change::Write(..)));
                change.apply_in_part(synced, || rng.f64() < arrives);
            }
            current.clone_from(synced);
        }
        torn
    }
}
