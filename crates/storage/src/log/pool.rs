//! Preallocates and recycles WAL segments, so that a save seldom waits for a file to be created or removed.
//!
//! The pool starts with one small segment, and doubles the size of each new one. The file `segments` lists those that
//! exist. A segment is added to the list before it is used, and taken off before it is removed. Likewise a segment
//! that grows is listed with its new size before a frame goes there. So a listed segment that is missing or truncated means
//! corruption.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skein_env::fs;
use skein_env::thread::{self, JoinHandle};
use skein_env::time::{Duration, Instant};

use super::fill::PacedFill;
use super::segment::Segment;
use crate::error::At;
use crate::folder::OwnFolder;
use crate::label::{Label, OwnLabel, Owner};
use crate::{Error, files};

const LIST: &str = "segments";
const FIRST_SEGMENT_BYTES: u64 = 256 << 10;
const MAX_SEGMENT_BYTES: u64 = 16 << 20;
/// The part of the free space, as a divisor, that a new segment may take. One that did not fit would leave the log to grow its
/// current segment, of which no trimming gives anything back.
const SEGMENT_SHARE: u64 = 8;
/// Spares beyond this are removed. It is more than a checkpoint frees, so a steady load removes none.
const MAX_SPARE_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 128 << 20 };
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct List {
    label: Label,
    salt: u64,
    /// The number of each segment, and its size.
    sizes: BTreeMap<u64, u64>,
}

/// The salt of the log in `folder`, which is not open.
pub(super) fn salt_in(folder: &Path) -> Result<u64, Error> {
    files::read_sealed(&folder.join(LIST)).map(|list: List| list.salt)
}

/// The label of the log in `folder`, which is not open, unless its list is damaged.
pub(crate) fn label_in(folder: &Path) -> Option<Label> {
    files::read_sealed(&folder.join(LIST)).ok().map(|list: List| list.label)
}

/// The segments in `folder` that have a label and are not on its list, unless that is damaged.
pub(crate) fn unlisted_in(folder: &Path) -> Result<Vec<(PathBuf, Label)>, Error> {
    let Ok(List { sizes, .. }) = files::read_sealed(&folder.join(LIST)) else { return Ok(Vec::new()) };
    let unlisted = files::numbers(folder)?.into_iter().filter(|number| !sizes.contains_key(number));
    let with_label = |path: PathBuf| Segment::read_file(&path).ok()?.0.map(|(label, _)| (path, label));
    Ok(unlisted.map(|number| Segment::path(folder, number)).filter_map(with_label).collect())
}

/// Replaces a segment by a copy if it has a second link. That is somebody's backup, and segments are overwritten in place.
fn unshare(folder: &OwnFolder, number: u64) -> Result<(), Error> {
    let path = Segment::path(folder.path(), number);
    if fs::metadata(&path).at(&path)?.nlink() <= 1 {
        return Ok(());
    }
    // By way of the list's draft, so that the next save of the list clears up after a failure.
    let (draft, _) = files::write_draft(folder.index_path(), &fs::read(&path).at(&path)?)?;
    files::rename(&draft, &path)
}

/// How the log stands after a save.
pub(super) struct Demand {
    pub saved_bytes: u64,
    /// Of its current segment.
    pub used_bytes: u64,
    pub left_bytes: u64,
    /// It needs earlier segments too.
    pub is_long: bool,
}

/// The segments that are not in use.
pub(super) struct Pool {
    pub folder: Arc<OwnFolder>,
    list: List,
    pub label: OwnLabel,
    next_number: u64,
    spares: Vec<Segment>,
    /// The numbers and sizes of former spares that are yet to be removed. A full disk may have no room for the new list.
    surplus: BTreeMap<u64, u64>,
    /// The one change to the list that is under way. It yields the segment that it made, if any.
    job: Option<JoinHandle<Result<Option<Segment>, Error>>>,
    paced_fill: PacedFill,
    failed_at: Option<Instant>,
    /// Spares have been released since the last save, so the disk is full.
    is_frugal: bool,
}

impl Pool {
    /// Starts a pool in an empty folder. Returns the log's salt and its first segment.
    pub fn create(folder: &Path, label: &Label) -> Result<(u64, Segment), Error> {
        let (segment, salt) = (Segment::create(folder, 0, label)?, skein_env::random_u64());
        segment.erase(0..FIRST_SEGMENT_BYTES, salt)?;
        let list = List { label: label.clone(), salt, sizes: [(0, FIRST_SEGMENT_BYTES)].into() };
        files::replace(folder, LIST, &files::seal(&list))?;
        Ok((salt, segment))
    }

    /// Opens the pool, with all its segments handed out.
    pub fn open(folder: &Path, owner: &Owner) -> Result<(Self, Vec<Segment>), Error> {
        let own_folder = OwnFolder::open(folder, LIST)?;
        let list: List = own_folder.read_index()?;
        list.label.check_owner(own_folder.index_path(), owner)?;
        // The list that we read may be newer than the one that a power cut would leave.
        files::sync_folder(folder)?;
        list.sizes.keys().try_for_each(|&number| unshare(&own_folder, number))?;
        let open = |(&number, &bytes)| Segment::open(folder, number, bytes);
        let segments = list.sizes.iter().map(open).collect::<Result<_, _>>()?;
        let pool = Self {
            folder: own_folder,
            next_number: list.sizes.keys().max().map_or(0, |number| number + 1),
            label: OwnLabel::new(list.label.clone()),
            list,
            spares: Vec::new(),
            surplus: BTreeMap::new(),
            job: None,
            paced_fill: PacedFill::default(),
            failed_at: None,
            is_frugal: false,
        };
        Ok((pool, segments))
    }

    /// The segments that exist and are not listed, as a crash may leave them. They must be removed before the first save.
    pub fn orphans(&self) -> Result<Vec<PathBuf>, Error> {
        let numbers = files::numbers(self.folder.path())?.into_iter();
        let orphans = numbers.filter(|number| !self.list.sizes.contains_key(number));
        Ok(orphans
            .map(|number| Segment::path(self.folder.path(), number))
            .filter(|path| fs::metadata(path).is_ok())
            .collect())
    }

    pub fn salt(&self) -> u64 {
        self.list.salt
    }

    pub fn disk_bytes(&self) -> u64 {
        self.list.sizes.values().chain(self.surplus.values()).sum()
    }

    /// A spare, if there is one or one is being made.
    pub fn take(&mut self) -> Option<Segment> {
        self.finish_job();
        if self.spares.is_empty() {
            self.settle();
        }
        self.spares.pop()
    }

    /// Grows `segment` to `bytes`, durably. After [`Error::DiskFull`] it has its old size, and the call may be repeated.
    pub fn extend(&mut self, segment: &mut Segment, bytes: u64) -> Result<(), Error> {
        // The job saves its own copy of the list, which would undo this.
        self.settle();
        self.folder.check()?;
        let mut list = self.list_to_save();
        list.sizes.insert(segment.number(), bytes);
        let grown =
            segment.erase(segment.bytes..bytes, self.salt()).and_then(|()| self.folder.save_index(&list));
        if let Err(Error::DiskFull { .. }) = grown {
            // Without a free page no spare could be removed, and no checkpoint saved.
            segment.cut_back();
        }
        grown?;
        (self.list, segment.bytes) = (list, bytes);
        Ok(())
    }

    /// Takes back a segment whose frames are no longer needed.
    pub fn give_back(&mut self, segment: Segment) {
        self.spares.push(segment);
    }

    /// Starts making a spare if the log will soon need one, or removing some if there are too many.
    pub fn expect_demand(&mut self, Demand { saved_bytes, used_bytes, left_bytes, is_long }: Demand) {
        let is_frugal = std::mem::take(&mut self.is_frugal);
        self.paced_fill.pay(saved_bytes);
        self.finish_job();
        if self.job.is_some() || self.failed_at.is_some_and(|at| at.elapsed() < PAUSE_AFTER_FAILURE) {
            return;
        }
        self.spares.sort_unstable_by_key(|spare| spare.bytes);
        let room_bytes = left_bytes + self.spares.iter().map(|spare| spare.bytes).sum::<u64>();
        let is_due = if self.spares.is_empty() {
            3 * used_bytes > left_bytes
        } else {
            // The first segments are small. While only those are spare, a large one must already be filling.
            is_long
                && !is_frugal
                && room_bytes < self.wanted_bytes() / 2
                && room_bytes < self.next_bytes() / 2
        };
        if is_due {
            self.grow();
        } else if self.spares.iter().skip(1).map(|spare| spare.bytes).sum::<u64>() >= MAX_SPARE_BYTES {
            self.shrink(1);
        }
    }

    /// Starts removing all spares but the smallest, and that too if it has grown beyond the usual size.
    pub fn release_spares(&mut self) {
        self.is_frugal = true;
        self.finish_job();
        let keeps_one = self.spares.iter().any(|spare| spare.bytes <= MAX_SEGMENT_BYTES);
        let count = self.spares.len() - usize::from(keeps_one);
        if count == 0 && self.surplus.is_empty() {
            return;
        }
        if self.job.is_some() {
            // A segment is being filled in step with the log, which may now all but stand still.
            self.paced_fill.unthrottle();
        } else {
            self.spares.sort_unstable_by_key(|spare| std::cmp::Reverse(spare.bytes));
            self.shrink(count);
        }
    }

    /// Lets the job run at full speed, and waits for it.
    pub fn settle(&mut self) {
        self.paced_fill.unthrottle();
        let Some(thread) = self.job.take() else { return };
        match thread.join().expect("a job does not panic") {
            Ok(None) => self.surplus.clear(),
            Ok(Some(segment)) => {
                self.list.sizes.insert(segment.number(), segment.bytes);
                self.spares.push(segment);
            }
            Err(error) => self.fail(&error),
        }
    }

    fn list_to_save(&self) -> List {
        List { label: self.label.get(), ..self.list.clone() }
    }

    /// The size of the next segment, on a disk with room.
    fn wanted_bytes(&self) -> u64 {
        (FIRST_SEGMENT_BYTES << self.list.sizes.len().min(16)).min(MAX_SEGMENT_BYTES)
    }

    /// The same on this disk.
    fn next_bytes(&self) -> u64 {
        let share_bytes = files::free_bytes(self.folder.path()).unwrap_or(u64::MAX) / SEGMENT_SHARE;
        (share_bytes - share_bytes % FIRST_SEGMENT_BYTES).clamp(FIRST_SEGMENT_BYTES, self.wanted_bytes())
    }

    /// The number of spares, and whether a job is under way.
    #[cfg(test)]
    pub fn outlook(&self) -> (usize, bool) {
        (self.spares.len(), self.job.is_some())
    }

    /// Starts to make a spare. If a file has been moved in under its name, that fails, and the next attempt takes another.
    fn grow(&mut self) {
        let (number, bytes, mut list) = (self.next_number, self.next_bytes(), self.list_to_save());
        self.next_number += 1;
        self.paced_fill = PacedFill::default();
        let paced_fill = self.paced_fill.clone();
        self.start_job(move |folder| {
            list.sizes.insert(number, bytes);
            folder.check()?;
            let made = Segment::create(folder.path(), number, &list.label).and_then(|mut segment| {
                paced_fill.fill(&mut segment, bytes, list.salt)?;
                files::sync_folder(folder.path())?;
                folder.save_index(&list).map(|()| Some(segment))
            });
            if let Err(Error::DiskFull { .. }) = made {
                folder.remove(&Segment::path(folder.path(), number));
            }
            made
        });
    }

    /// Removes the first `count` spares, and those that could not be removed before.
    fn shrink(&mut self, count: usize) {
        self.surplus.extend(self.spares.drain(..count).map(|spare| (spare.number(), spare.bytes)));
        let numbers = Vec::from_iter(self.surplus.keys().copied());
        self.list.sizes.retain(|listed, _| !numbers.contains(listed));
        let list = self.list_to_save();
        self.start_job(move |folder| {
            folder.save_index(&list)?;
            numbers.into_iter().for_each(|number| folder.remove(&Segment::path(folder.path(), number)));
            Ok(None)
        });
    }

    fn start_job(&mut self, job: impl FnOnce(&OwnFolder) -> Result<Option<Segment>, Error> + Send + 'static) {
        let folder = self.folder.clone();
        match thread::Builder::new().name("log-pool".into()).spawn(move || job(&folder)) {
            Ok(thread) => self.job = Some(thread),
            Err(source) => self.fail(&Error::Io { path: self.folder.path().to_owned(), source }),
        }
    }

    fn finish_job(&mut self) {
        if self.job.as_ref().is_some_and(JoinHandle::is_finished) {
            self.settle();
        }
    }

    /// Nothing saved depends on a job. If the disk is really full or broken, a save will find out.
    fn fail(&mut self, error: &Error) {
        if self.failed_at.replace(Instant::now()).is_none() {
            tracing::warn!(%error, "cannot prepare the log's next segment; saves will be slower");
        }
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.paced_fill.unthrottle();
        // Whoever opens the folder next must have it alone.
        if let Some(thread) = self.job.take() {
            drop(thread.join());
        }
    }
}
