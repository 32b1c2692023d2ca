//! A folder in which calls go wrong, by a seed.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;

use super::Tally;
use super::image::{Change, Image, Inode, SECTOR_BYTES};
use crate::files::PAGE_BYTES;

static DISKS: Mutex<Vec<(PathBuf, Weak<Disk>)>> = Mutex::new(Vec::new());

/// The chance of each fault, at each call that it can strike.
#[derive(Clone, Copy, Default)]
pub struct Chances {
    /// The process is killed, the power fails or a sync does.
    pub crash: f64,
    pub full: f64,
    /// A write to a table is reported done, but is lost or lands elsewhere.
    pub stray_in_tables: f64,
    /// The same for the other files of the log and the store.
    pub stray_elsewhere: f64,
    pub read_error: f64,
}

pub struct Disk {
    root: TempDir,
    state: Mutex<State>,
}

pub struct State {
    pub image: Image,
    chances: Chances,
    pub tally: Tally,
    /// Once the process has crashed, nothing more reaches the disk.
    pub has_crashed: bool,
    /// Whether a write to the log has gone astray.
    pub has_betrayed_log: bool,
    /// How many more calls find no room.
    full_for: u32,
    bad_sectors: BTreeSet<(Inode, usize)>,
    rng: Rng,
}

/// An open file.
pub struct Handle<'a> {
    pub file: &'a fs::File,
    pub inode: Inode,
    /// Where it was when it was opened.
    pub path: &'a Path,
}

impl Disk {
    pub fn new(seed: u64, chances: Chances) -> Arc<Self> {
        let state = State {
            image: Image::new(),
            chances,
            tally: Tally::new(),
            has_crashed: false,
            has_betrayed_log: false,
            full_for: 0,
            bad_sectors: BTreeSet::new(),
            rng: Rng::with_seed(seed),
        };
        let disk = Arc::new(Self { root: TempDir::new().unwrap(), state: Mutex::new(state) });
        let mut disks = DISKS.lock();
        disks.retain(|(_, disk)| disk.strong_count() > 0);
        disks.push((disk.root().to_owned(), Arc::downgrade(&disk)));
        disk
    }

    /// The disk that `path` lies on, if any, and the path from its root.
    pub fn under(path: &Path) -> Option<(Arc<Self>, &Path)> {
        DISKS.lock().iter().find_map(|(root, disk)| {
            Some((path.strip_prefix(root).ok()?, disk)).and_then(|(path, disk)| Some((disk.upgrade()?, path)))
        })
    }

    pub fn root(&self) -> &Path {
        self.root.path()
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Gets ready for the next process, once the last has closed its files. If it was only killed, what it did not sync
    /// is still there, and still at risk.
    pub fn restart(&self) {
        let state = &mut *self.state();
        state.has_crashed = false;
        if state.rng.u8(..3) == 0 {
            return state.count("kill", 1);
        }
        fs::remove_dir_all(self.root()).and_then(|()| fs::create_dir(self.root())).unwrap();
        let torn = state.image.cut_power(self.root(), &mut state.rng);
        state.count("power cut", 1);
        state.count("torn write", torn);
    }

    /// Ends the faults. What they have done stays.
    pub fn calm(&self) {
        let state = &mut *self.state();
        (state.chances, state.full_for) = Default::default();
    }

    /// Flips a bit of a file, or makes a sector of it unreadable.
    pub fn rot(&self, path: &Path) -> Option<()> {
        let state = &mut *self.state();
        let inode = state.image.find(path.strip_prefix(self.root()).ok()?)?;
        let mut bytes = fs::read(path).ok()?;
        // Most of a new segment is zeros.
        let at = state.rng.usize(..=bytes.iter().rposition(|&byte| byte != 0)?);
        if state.rng.u8(..4) == 0 {
            state.bad_sectors.insert((inode, at / SECTOR_BYTES));
            state.count("bad sector", 1);
            return Some(());
        }
        let bit = 1 << state.rng.u8(..8);
        *state.image.inodes[inode].synced.get_mut(at)? ^= bit;
        bytes[at] ^= bit;
        state.count("flipped bit", 1);
        fs::File::options().write(true).open(path).ok()?.write_all_at(&bytes[at..=at], at as u64).ok()
    }
}

impl State {
    pub fn count(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            *self.tally.entry(what).or_default() += times;
        }
    }

    /// Every call that changes anything begins with this.
    pub fn survive(&mut self) -> io::Result<()> {
        self.has_crashed |= self.rng.f64() < self.chances.crash;
        if self.has_crashed { Err(io::Error::other("the process has crashed")) } else { Ok(()) }
    }

    /// Every call that takes room goes on with this.
    pub fn allocate(&mut self) -> io::Result<()> {
        if self.rng.f64() < self.chances.full {
            self.full_for = self.rng.u32(1..8);
        }
        let Some(left) = self.full_for.checked_sub(1) else { return Ok(()) };
        self.full_for = left;
        self.count("full disk", 1);
        Err(ErrorKind::StorageFull.into())
    }

    pub fn sync(&mut self, inode: Inode) -> io::Result<()> {
        self.survive()?;
        if self.rng.f64() < self.chances.crash / 2.0 {
            self.count("failed sync", 1);
            return Err(io::Error::other("the sync has failed"));
        }
        self.image.sync(inode);
        Ok(())
    }

    pub fn set_length(&mut self, handle: &Handle<'_>, length: u64) -> io::Result<()> {
        handle.file.set_len(length)?;
        self.image.inodes[handle.inode].unsynced.push(Change::SetLength(length as usize));
        Ok(())
    }

    pub fn write(&mut self, handle: &Handle<'_>, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.survive()?;
        if let Err(error) = self.allocate() {
            let fitted = self.rng.usize(..=bytes.len().saturating_sub(1) / PAGE_BYTES) * PAGE_BYTES;
            return self.put(handle, &bytes[..fitted], offset).and(Err(error));
        }
        let is_in = |part: &str| handle.path.iter().any(|name| name == part);
        let chance = match handle.path.extension() {
            Some(extension) if extension == "table" => self.chances.stray_in_tables,
            _ if is_in("log") || is_in("store") => self.chances.stray_elsewhere,
            _ => 0.0,
        };
        if self.rng.f64() >= chance {
            return self.put(handle, bytes, offset);
        }
        self.has_betrayed_log |= is_in("log");
        let length = handle.file.metadata()?.len().max(offset + bytes.len() as u64);
        self.set_length(handle, length)?;
        if self.rng.bool() {
            self.count("lost write", 1);
            return Ok(());
        }
        self.count("misdirected write", 1);
        let grain = if is_in("log") { PAGE_BYTES } else { SECTOR_BYTES } as u64;
        // Near enough to hit something.
        let astray = self.rng.u64(..=(length - 1).min(offset + 8 * grain) / grain) * grain;
        self.put(handle, &bytes[..bytes.len().min((length - astray) as usize)], astray)
    }

    fn put(&mut self, handle: &Handle<'_>, bytes: &[u8], offset: u64) -> io::Result<()> {
        handle.file.write_all_at(bytes, offset)?;
        let sectors = sectors(offset, bytes.len());
        self.bad_sectors.retain(|(inode, sector)| *inode != handle.inode || !sectors.contains(sector));
        if !bytes.is_empty() {
            self.image.inodes[handle.inode].unsynced.push(Change::Write(offset as usize, bytes.to_vec()));
        }
        Ok(())
    }

    pub fn check_read(&mut self, inode: Inode, offset: u64, bytes: usize) -> io::Result<()> {
        let sectors = sectors(offset, bytes);
        let is_bad = self.bad_sectors.range((inode, sectors.start)..(inode, sectors.end)).next().is_some();
        if !is_bad && self.rng.f64() >= self.chances.read_error {
            return Ok(());
        }
        self.count("read error", 1);
        Err(io::Error::other("the sector cannot be read"))
    }
}

fn sectors(offset: u64, bytes: usize) -> std::ops::Range<usize> {
    offset as usize / SECTOR_BYTES..(offset as usize + bytes).div_ceil(SECTOR_BYTES)
}
