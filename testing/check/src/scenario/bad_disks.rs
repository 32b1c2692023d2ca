//! Several of a shard's disks go bad at once, up to all of them, in ways that a node can detect.
//!
//! The shard may then be unavailable, and must never be wrong. It is healed as an operator would, one node at a time, by
//! putting back real folders and quarantined copies. After that it must serve with every commit, at the latest once it is
//! told that no disk is an old copy.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use skein_cluster::Fault;

use super::runner::Scenarios;
use crate::error::Halt;
use crate::{FaultKind, disk};

/// What a node logs, and what it keeps in its folder. The manual names most of them too.
const CAUGHT_UP: &str = "caught up with its peers";
const CUT_OFF: &str = "cut off by an injected fault";
const QUARANTINED: &str = "to quarantine";
const QUARANTINE: &str = "quarantine";
const RESTORE: &str = "restore";
const SWAP_UNDER_WAY: [&str; 2] = ["rebuild", "incoming"];

const LOG_TIMEOUT: Duration = Duration::from_secs(10);

struct BadDisk {
    id: String,
    cause: Cause,
    /// The length of the node's log file when the disk went bad.
    logged_bytes: usize,
    /// Its newest quarantined copy at that time.
    earlier_copy: Option<PathBuf>,
}

enum Cause {
    /// For good.
    Wiped,
    MovedTo(PathBuf),
    Damaged(Vec<Flip>),
}

/// A flipped bit, which can be flipped back for as long as the node has not written over it.
struct Flip {
    /// Within the data folder.
    file: PathBuf,
    sector_at: usize,
    sound: Vec<u8>,
    damaged: Vec<u8>,
}

impl Scenarios<'_> {
    pub(super) fn bad_disks(&mut self, least: usize) -> Result<(), Halt> {
        let mut victims = self.shuffled_nodes();
        let minority = victims.len() / 2;
        let spared = victims.split_off(self.rng.usize(victims.len().min(least)..=victims.len()));
        // A shard that trusted the disks that are left would then lose commits.
        let laggards = &spared[..if self.rng.bool() { spared.len().min(minority) } else { 0 }];
        self.fault_all(Fault::Cut, laggards)?;
        laggards.iter().for_each(|id| self.note(id, FaultKind::Cut, "before its peers lose their disks"));
        self.wait_until_serving(laggards, "a minority was cut off")?;
        self.pause(100..=500)?;

        self.fault_all(Fault::Kill, &victims)?;
        let mut disks = Vec::new();
        for id in &victims {
            let wiped = disks.iter().filter(|disk: &&BadDisk| matches!(disk.cause, Cause::Wiped)).count();
            disks.push(self.damage(id, wiped < minority)?);
        }
        self.fault_all(Fault::Restart, &victims)?;
        self.fault_all(Fault::Heal, laggards)?;
        laggards.iter().for_each(|id| self.note_healed(id));
        self.pause(1_000..=2_000)?;
        let lost = self.status()?.nodes.iter().filter(|node| node.has_lost_disk()).count();
        self.log.lost_majorities += usize::from(lost > minority);

        self.rng.shuffle(&mut disks);
        for disk in &disks {
            self.heal(disk)?;
            self.note_healed(&disk.id);
            self.pause(0..=600)?;
        }
        self.confirm_until_serving(&[], &format!("the disks of {} were mended", victims.join(", ")))
    }

    fn damage(&mut self, id: &str, may_wipe: bool) -> Result<BadDisk, Halt> {
        let (data, aside) = (self.cluster.data_dir(id), self.spare_dir.join(id));
        let cause = match self.rng.u8(..5) {
            0 if may_wipe => {
                self.cluster.fault(Fault::Wipe, id)?;
                self.note(id, FaultKind::Wipe, "among several");
                Cause::Wiped
            }
            0..3 => {
                disk::move_folder(&data, &aside)?;
                self.note(id, FaultKind::MoveAside, "among several");
                Cause::MovedTo(aside)
            }
            kind => {
                let part = if kind == 3 { "log" } else { "store" };
                let mut files = disk::files(&data.join(part))?;
                // One bit may well lie unread. One in every file is found at the start.
                if self.rng.bool() {
                    files = self.rng.choice(files).into_iter().collect();
                }
                self.note(
                    id,
                    FaultKind::Corrupt,
                    &format!("among several, {} files of its {part}", files.len()),
                );
                let flips = files.iter().map(|file| Flip::make(&data, file, &mut self.rng));
                Cause::Damaged(flips.collect::<Result<Vec<_>, _>>()?.into_iter().flatten().collect())
            }
        };
        let (logged_bytes, earlier_copy) =
            (fs::read(self.cluster.log_path(id))?.len(), newest_quarantined(&data));
        Ok(BadDisk { id: id.to_owned(), cause, logged_bytes, earlier_copy })
    }

    /// A node writes its log in the background, so a kill loses the last lines. It is therefore cut off first. Once
    /// that is in the log, so is all that its peers can know of it.
    fn kill_once_logged(&self, id: &str) -> Result<(), Halt> {
        let path = self.cluster.log_path(id);
        let (earlier, began) = (fs::read(&path)?.len(), Instant::now());
        let is_logged = |log: Vec<u8>| String::from_utf8_lossy(&log[earlier..]).contains(CUT_OFF);
        // A node that has ended has written its log.
        if self.cluster.fault(Fault::Cut, id).is_ok() {
            while !is_logged(fs::read(&path)?) && began.elapsed() < LOG_TIMEOUT {
                self.tick()?;
            }
        }
        Ok(self.cluster.fault(Fault::Kill, id)?)
    }

    /// Puts back what the node had, unless it has caught up without: then that would be an old disk.
    fn heal(&mut self, BadDisk { id, cause, logged_bytes, earlier_copy }: &BadDisk) -> Result<(), Halt> {
        let data = self.cluster.data_dir(id);
        self.kill_once_logged(id)?;
        while SWAP_UNDER_WAY.iter().any(|name| data.join(name).exists()) {
            self.cluster.fault(Fault::Restart, id)?;
            self.pause(100..=100)?;
            self.kill_once_logged(id)?;
        }
        let log = fs::read(self.cluster.log_path(id))?;
        let log = String::from_utf8_lossy(&log[*logged_bytes..]);
        let has_caught_up = log.rsplit(QUARANTINED).next().is_some_and(|since| since.contains(CAUGHT_UP));
        let is_new = |copy: &PathBuf| log.contains(QUARANTINED) || Some(copy) != earlier_copy.as_ref();
        match cause {
            Cause::MovedTo(aside) if !has_caught_up => disk::move_folder(aside, &data)?,
            Cause::Damaged(flips) => match newest_quarantined(&data) {
                Some(copy) if is_new(&copy) && !has_caught_up => {
                    flips.iter().try_for_each(|flip| flip.undo(&copy))?;
                    fs::rename(copy, data.join(RESTORE))?;
                }
                _ => flips.iter().try_for_each(|flip| flip.undo(&data))?,
            },
            Cause::MovedTo(_) | Cause::Wiped => {}
        }
        Ok(self.cluster.fault(Fault::Restart, id)?)
    }
}

fn newest_quarantined(data: &Path) -> Option<PathBuf> {
    let copies = fs::read_dir(data.join(QUARANTINE)).ok()?.flatten().map(|entry| entry.path());
    let numbered = copies.filter_map(|path| Some((path.file_stem()?.to_str()?.parse::<u64>().ok()?, path)));
    numbered.max().map(|(_, path)| path)
}

impl Flip {
    const SECTOR_BYTES: usize = 512;

    fn make(data: &Path, path: &Path, rng: &mut fastrand::Rng) -> std::io::Result<Vec<Self>> {
        let before = fs::read(path)?;
        let offsets = disk::flip_beyond_parity(path, rng)?;
        let (after, file) = (fs::read(path)?, path.strip_prefix(data).map_err(std::io::Error::other)?);
        let flip = |offset: usize| {
            let sector_at = offset / Self::SECTOR_BYTES * Self::SECTOR_BYTES;
            let sector =
                |bytes: &[u8]| bytes[sector_at..bytes.len().min(sector_at + Self::SECTOR_BYTES)].to_vec();
            Self { file: file.to_owned(), sector_at, sound: sector(&before), damaged: sector(&after) }
        };
        Ok(offsets.into_iter().map(flip).collect())
    }

    fn undo(&self, copy: &Path) -> std::io::Result<()> {
        let path = copy.join(&self.file);
        let mut bytes = fs::read(&path).unwrap_or_default();
        match bytes.get_mut(self.sector_at..self.sector_at + self.damaged.len()) {
            Some(sector) if *sector == self.damaged => sector.copy_from_slice(&self.sound),
            _ => return Ok(()),
        }
        fs::write(path, bytes)
    }
}
