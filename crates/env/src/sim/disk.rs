//! A file system in memory, in which calls go wrong by a seed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};

use super::image::{Change, Image, Inode, PAGE_BYTES, SECTOR_BYTES};
use super::scheduler::{self, Key};

const CAPACITY_BYTES: u64 = 1 << 36;

/// How often each thing has happened.
pub type Tally = BTreeMap<&'static str, u64>;

/// The probability of each fault, per call that it can affect.
#[derive(Clone, Copy, Debug, Default)]
pub struct FaultRates {
    /// The process is killed, the power fails or a sync does.
    pub crash: f64,
    /// The next few calls find no room.
    pub full: f64,
    /// A write to a table is reported done, but is lost or lands elsewhere.
    pub misdirected_in_tables: f64,
    /// The same for the other files of the log and the store.
    pub misdirected_elsewhere: f64,
    /// A read fails once.
    pub read_error: f64,
    /// What is read is not in the page cache.
    pub uncached: f64,
}

/// Which calls do not return. They go on when that ends. Only a simulated thread can be made to wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hang {
    /// Those that change anything, as on a frozen file system.
    Writes,
    /// Reads too, because nothing is in the page cache.
    All,
}

/// How another program fills the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fill {
    /// It takes all that is free but this many bytes, and then stops.
    Leaving(u64),
    /// It also takes whatever is freed.
    Greedy,
}

/// A simulated disk, with its file system.
pub struct Disk {
    root: PathBuf,
    state: Mutex<State>,
}

pub(crate) struct State {
    pub image: Image,
    chances: FaultRates,
    tally: Tally,
    /// Once the process has crashed, nothing more reaches the disk.
    has_crashed: bool,
    has_failed_sync: bool,
    /// The file whose next sync fails, and how.
    failing_sync: Option<(Inode, ErrorKind)>,
    has_lost_log_writes: bool,
    /// How many more calls find no room.
    full_for: u32,
    /// What its files may take, while another program has the rest.
    quota_bytes: Option<u64>,
    hang: Option<Hang>,
    /// The most that a sync, or a read past the cache, takes.
    latency_us: u64,
    bad_sectors: BTreeSet<(Inode, usize)>,
    rng: Rng,
}

impl Disk {
    /// An empty disk, whose files are under `root`.
    pub fn new(root: impl Into<PathBuf>, seed: u64) -> Arc<Self> {
        let state = State {
            image: Image::new(),
            chances: FaultRates::default(),
            tally: Tally::new(),
            has_crashed: false,
            has_failed_sync: false,
            failing_sync: None,
            has_lost_log_writes: false,
            full_for: 0,
            quota_bytes: None,
            hang: None,
            latency_us: 0,
            bad_sectors: BTreeSet::new(),
            rng: Rng::with_seed(seed),
        };
        Arc::new(Self { root: root.into(), state: Mutex::new(state) })
    }

    /// Another disk, with what this one would hold if its power failed now.
    pub fn copy(&self) -> Arc<Self> {
        let mut state = self.state();
        let copy = Self::new(&self.root, state.rng.u64(..));
        let mut copied = copy.state();
        (copied.image, copied.bad_sectors) = (state.image.clone(), state.bad_sectors.clone());
        copied.image.cut_power(&mut state.rng);
        drop(copied);
        copy
    }

    /// The folder under which its files are.
    pub fn root(&self) -> &Path {
        &self.root
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Gets ready for the next process, once the last has closed its files. If it was only killed, what it did not sync
    /// is still there, and still at risk.
    pub fn restart(&self) {
        let state = &mut *self.state();
        (state.has_crashed, state.has_failed_sync) = (false, false);
        if state.rng.u8(..3) == 0 {
            return state.count("kill", 1);
        }
        let torn = state.image.cut_power(&mut state.rng);
        state.count("power cut", 1);
        state.count("torn write", torn);
    }

    /// The disk's fault rates.
    pub fn fault_rates(&self) -> FaultRates {
        self.state().chances
    }

    /// Sets the fault rates. Damage already done stays.
    pub fn set_fault_rates(&self, chances: FaultRates) {
        let state = &mut *self.state();
        (state.chances, state.full_for) = (chances, 0);
    }

    /// Sets the maximum simulated latency of a sync or an uncached read.
    pub fn set_latency(&self, latency_us: u64) {
        self.state().latency_us = latency_us;
    }

    /// Begins or ends a hang.
    pub fn set_hang(&self, hang: Option<Hang>) {
        self.state().hang = hang;
        scheduler::wake(Key::of(self));
    }

    /// Simulates another program filling the disk, or freeing that space again.
    pub fn set_fill(&self, fill: Option<Fill>) {
        let state = &mut *self.state();
        state.quota_bytes = fill.map(|fill| match fill {
            Fill::Leaving(free_bytes) => state.image.used_bytes() + free_bytes,
            Fill::Greedy => 0,
        });
    }

    /// The paths of the files in `folder`, in order.
    pub fn files_in(&self, folder: &Path) -> Vec<PathBuf> {
        let image = &self.state().image;
        let entries = folder.strip_prefix(self.root()).ok().and_then(|inner| image.find(inner));
        let entries = entries.into_iter().flat_map(|folder| image.entries(folder));
        entries
            .filter(|&(_, inode)| !image.inodes[inode].is_folder)
            .map(|(name, _)| folder.join(name))
            .collect()
    }

    /// Flips a bit of a file, or makes a sector of it unreadable. Given the contents and that place, `also` may name a second.
    pub fn rot(&self, path: &Path, also: impl FnOnce(&[u8], usize) -> Option<usize>) -> Option<()> {
        let state = &mut *self.state();
        let inode = state.image.find(path.strip_prefix(self.root()).ok()?)?;
        let contents = &mut state.image.inodes[inode];
        // Most of a new segment is blank: each sector has only zeros before its checksum.
        let is_data = |(at, &byte): (usize, &u8)| byte != 0 && at % SECTOR_BYTES < SECTOR_BYTES - 8;
        let at = state.rng.usize(..=contents.current.iter().enumerate().rposition(is_data)?);
        let places = [at].into_iter().chain(also(&contents.current, at));
        if state.rng.u8(..4) == 0 {
            state.bad_sectors.extend(places.map(|at| (inode, at / SECTOR_BYTES)));
            state.count("bad sector", 1);
            return Some(());
        }
        let bit = 1 << state.rng.u8(..8);
        contents.synced.get(places.clone().max()?)?;
        for at in places {
            contents.synced[at] ^= bit;
            contents.current[at] ^= bit;
        }
        state.count("flipped bit", 1);
        Some(())
    }

    /// What a file holds.
    pub fn contents(&self, path: &Path) -> Option<Vec<u8>> {
        let state = self.state();
        let inode = state.image.find(path.strip_prefix(self.root()).ok()?)?;
        Some(state.image.inodes[inode].current.clone())
    }

    /// Flips the lowest bit of the byte at `offset`, for a test that needs damage in a known place.
    pub fn flip_bit(&self, path: &Path, offset: usize) -> Option<()> {
        let state = &mut *self.state();
        let inode = state.image.find(path.strip_prefix(self.root()).ok()?)?;
        let contents = &mut state.image.inodes[inode];
        *contents.synced.get_mut(offset)? ^= 1;
        contents.current[offset] ^= 1;
        Some(())
    }

    /// Has the next sync of a file fail. What it should have written can still be read from the page cache, and later syncs
    /// succeed without it.
    pub fn fail_next_sync(&self, path: &Path, kind: ErrorKind) -> Option<()> {
        let state = &mut *self.state();
        state.failing_sync = Some((state.image.find(path.strip_prefix(self.root()).ok()?)?, kind));
        Some(())
    }

    /// Whether a change or a sync has failed since the last [`restart`](Self::restart).
    pub fn has_failed(&self) -> bool {
        let state = self.state();
        state.has_crashed || state.has_failed_sync
    }

    /// Whether a write to the log has been lost or misdirected.
    pub fn has_lost_log_writes(&self) -> bool {
        self.state().has_lost_log_writes
    }

    /// Adds to its tally.
    pub fn count(&self, what: &'static str, times: u64) {
        self.state().count(what, times);
    }

    /// What has happened since the tally was last taken.
    pub fn take_tally(&self) -> Tally {
        std::mem::take(&mut self.state().tally)
    }

    /// Every call that changes anything begins with this.
    pub(crate) fn begin_change(&self) -> io::Result<MutexGuard<'_, State>> {
        self.wait_while_hung(Hang::Writes);
        let mut state = self.state();
        state.has_crashed |= state.rng.f64() < state.chances.crash;
        if state.has_crashed { Err(io::Error::other("the process has crashed")) } else { Ok(state) }
    }

    /// And every read with this, unless it does not wait for the disk.
    pub(crate) fn begin_read(&self) -> MutexGuard<'_, State> {
        if !self.state().is_cached() {
            self.take_time();
            self.wait_while_hung(Hang::All);
        }
        self.state()
    }

    pub(crate) fn sync(&self, inode: Inode) -> io::Result<()> {
        self.take_time();
        let mut state = self.begin_change()?;
        if let Some((_, kind)) = state.failing_sync.take_if(|(failing, _)| *failing == inode) {
            state.image.lose_changes(inode);
            state.has_failed_sync = true;
            return Err(kind.into());
        }
        if state.rng.f64() < state.chances.crash / 2.0 {
            state.count("failed sync", 1);
            state.has_failed_sync = true;
            return Err(io::Error::other("the sync has failed"));
        }
        state.image.sync(inode);
        drop(state);
        // A crash may come between the sync and its return.
        self.take_time();
        Ok(())
    }

    fn take_time(&self) {
        if super::is_active() {
            let mut state = self.state();
            let half_us = state.latency_us / 2;
            let time = Duration::from_micros(state.rng.u64(..=half_us));
            drop(state);
            scheduler::sleep(time);
        }
    }

    fn wait_while_hung(&self, least: Hang) {
        while self.state().hang >= Some(least) {
            self.count("hung call", 1);
            scheduler::wait(Key::of(self), Duration::MAX);
        }
    }
}

impl State {
    fn count(&mut self, what: &'static str, times: u64) {
        if times > 0 {
            *self.tally.entry(what).or_default() += times;
        }
    }

    /// Its size, and how much of that is free.
    pub fn space(&self) -> (u64, u64) {
        (CAPACITY_BYTES, self.quota_bytes.unwrap_or(CAPACITY_BYTES).saturating_sub(self.image.used_bytes()))
    }

    pub fn is_cached(&mut self) -> bool {
        self.hang != Some(Hang::All) && self.rng.f64() >= self.chances.uncached
    }

    /// Every call that may take room goes through this, with the room that it takes.
    pub fn allocate(&mut self, bytes: u64) -> io::Result<()> {
        if self.rng.f64() < self.chances.full {
            self.full_for = self.rng.u32(1..8);
        }
        if self.full_for == 0 && (bytes == 0 || self.quota_bytes.is_none() || bytes <= self.space().1) {
            return Ok(());
        }
        self.full_for = self.full_for.saturating_sub(1);
        self.count("full disk", 1);
        Err(ErrorKind::StorageFull.into())
    }

    /// `path` is where the file was when it was opened.
    pub fn write(&mut self, inode: Inode, path: &Path, bytes: &[u8], offset: usize) -> io::Result<()> {
        let contents = &self.image.inodes[inode];
        let (length, used_bytes) = (contents.current.len().max(offset + bytes.len()), contents.used_bytes());
        if let Err(error) =
            self.allocate((length.next_multiple_of(PAGE_BYTES) as u64).saturating_sub(used_bytes))
        {
            let room = self
                .quota_bytes
                .map_or(u64::MAX, |_| (used_bytes + self.space().1).saturating_sub(offset as u64));
            let most = room.min(bytes.len().saturating_sub(1) as u64) as usize;
            let fitted = self.rng.usize(..=most / PAGE_BYTES) * PAGE_BYTES;
            self.put(inode, &bytes[..fitted], offset);
            return Err(error);
        }
        let is_in = |part: &str| path.iter().any(|name| name == part);
        let chance = match path.extension() {
            Some(extension) if extension == "table" => self.chances.misdirected_in_tables,
            _ if is_in("log") || is_in("store") => self.chances.misdirected_elsewhere,
            _ => 0.0,
        };
        if self.rng.f64() >= chance {
            self.put(inode, bytes, offset);
            return Ok(());
        }
        self.has_lost_log_writes |= is_in("log");
        self.image.change(inode, Change::SetLength(length));
        if self.rng.bool() {
            self.count("lost write", 1);
            return Ok(());
        }
        self.count("misdirected write", 1);
        let grain = if is_in("log") { PAGE_BYTES } else { SECTOR_BYTES };
        // Near enough to hit something.
        let astray = self.rng.usize(..=(length - 1).min(offset + 8 * grain) / grain) * grain;
        self.put(inode, &bytes[..bytes.len().min(length - astray)], astray);
        Ok(())
    }

    fn put(&mut self, inode: Inode, bytes: &[u8], offset: usize) {
        let sectors = sectors(offset, bytes.len());
        self.bad_sectors.retain(|(bad, sector)| *bad != inode || !sectors.contains(sector));
        if !bytes.is_empty() {
            self.image.change(inode, Change::Write(offset, bytes.to_vec()));
        }
    }

    /// Returns how many bytes the file has there.
    pub fn read(&mut self, inode: Inode, bytes: &mut [u8], offset: usize) -> io::Result<usize> {
        let found = self.image.inodes[inode].current.get(offset..).unwrap_or_default();
        let count = found.len().min(bytes.len());
        bytes[..count].copy_from_slice(&found[..count]);
        let sectors = sectors(offset, count);
        let is_bad = self.bad_sectors.range((inode, sectors.start)..(inode, sectors.end)).next().is_some();
        if !is_bad && self.rng.f64() >= self.chances.read_error {
            return Ok(count);
        }
        self.count("read error", 1);
        Err(io::Error::other("the sector cannot be read"))
    }
}

fn sectors(offset: usize, bytes: usize) -> std::ops::Range<usize> {
    offset / SECTOR_BYTES..(offset + bytes).div_ceil(SECTOR_BYTES)
}
