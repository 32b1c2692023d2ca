//! The **reserve**: disk space that a node sets aside, so that it can still delete data when its disk is full.
//!
//! Deleting takes space before it gives any back. The deletes are logged, the store saves what it holds in memory, and
//! tables are rewritten without the dead rows. So the node keeps that much allocated in a file, where no other program
//! can take it. When little else is left it removes the file and counts as **full**, until it can afford the file again.
//!
//! ```text
//!              free + reserve < wanted + margin
//!   has room  ──────────────────────────────────▶  full
//!             ◀──────────────────────────────────
//!                 free ≥ wanted + 2 × margin
//! ```
//!
//! A node that is nearly empty has little to delete, so its file starts small and grows with the data. The thresholds
//! above do not depend on the file's size, which matters only when another program fills the disk.
//!
//! The reserve depends on the store only through the size that the store asks for. The file has allocated blocks but no
//! length, so copies of the folder do not grow by it.

use std::io;
use std::path::{Path, PathBuf};

use skein_env::fs::{self, File};
use skein_env::time::{Duration, Instant};

use crate::error::{At, Error};

pub(crate) const FILE: &str = "reserve";

/// The margin has room to log the largest transaction and to flush its writes. It is at most a sixteenth of the disk.
const MARGIN_BYTES: u64 = 64 << 20;

/// The log may write this much between two checkpoints however little is free.
const LEAST_LOG_ALLOWANCE_BYTES: u64 = 1 << 20;

/// An empty node's file has this size.
const EMPTY_BYTES: u64 = 3 << 20;

/// The file may grow by this many bytes for each byte of data, so a few megabytes of data get the whole reserve.
const BYTES_PER_DATA_BYTE: u64 = 16;

/// A reserve shrinks once it has been twice as large as wanted for this long.
const SHRINK_AFTER: Duration = Duration::from_secs(60);

/// After the system has refused space that seemed to be free, as under a quota, it is left alone for this long.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// A node's reserve.
pub struct Reserve {
    folder: PathBuf,
    /// For the log of a full node, and for the writes that are under way when it becomes full.
    margin_bytes: u64,
    free_bytes: u64,
    is_full: bool,
    refused_at: Option<Instant>,
    needed_at: Instant,
    /// False on a file system that cannot allocate ahead. The node then only leaves as much free.
    can_allocate: bool,
}

impl Reserve {
    /// Removes the reserve of an earlier process, because starting may need the space.
    pub(crate) fn new(folder: &Path) -> Self {
        crate::files::remove(&folder.join(FILE));
        let disk = fs::space(folder).map(|disk| disk.total_bytes);
        Self {
            folder: folder.to_owned(),
            margin_bytes: MARGIN_BYTES.min(disk.unwrap_or(u64::MAX) / 16),
            free_bytes: u64::MAX,
            is_full: false,
            refused_at: None,
            needed_at: Instant::now(),
            can_allocate: true,
        }
    }

    /// The margin, if the disk is too small for the usual one. Leaders must then refuse what it cannot hold.
    pub fn small_margin_bytes(&self) -> Option<u64> {
        (self.margin_bytes < MARGIN_BYTES).then_some(self.margin_bytes)
    }

    /// How much the log may write between two checkpoints. The less is free, the less may be tied up in the log and in
    /// the reserve for what is not saved yet.
    pub fn log_allowance_bytes(&self) -> u64 {
        let least_bytes = LEAST_LOG_ALLOWANCE_BYTES.min(self.margin_bytes / 4);
        least_bytes.max(if self.is_full { 0 } else { self.free_bytes / 32 })
    }

    /// The room that the [change log](crate::ChangeLog) has even on a full disk, for no backup can do without one. It is part of
    /// the reserve.
    pub fn least_change_log_bytes(&self) -> u64 {
        self.margin_bytes / 8
    }

    /// How much the disk can spare for the change log. That has shrunk to nothing before the disk is full.
    pub fn change_log_bytes(&self) -> u64 {
        if self.is_full { 0 } else { self.free_bytes.saturating_sub(3 * self.margin_bytes) / 4 }
    }

    /// Whether the disk is full, and still has its margin besides the `reclaim_bytes` that deleting needs.
    pub fn has_slack(&self, reclaim_bytes: u64) -> bool {
        let is_refused = self.refused_at.is_some_and(|at| at.elapsed() < RETRY_AFTER);
        self.is_full && !is_refused && self.free_bytes >= reclaim_bytes + self.margin_bytes
    }

    /// Whether the disk is full, and has less than half its margin left besides those.
    pub fn is_depleted(&self, reclaim_bytes: u64) -> bool {
        self.is_full && self.free_bytes < reclaim_bytes + self.margin_bytes / 2
    }

    /// Takes, resizes or gives up the reserve, and returns whether the disk is full. `data_bytes` is the size of the store,
    /// `reclaim_bytes` is what it needs to reclaim space, and `write_failed` says that a write has found no room since the
    /// last call.
    pub fn review(&mut self, data_bytes: u64, reclaim_bytes: u64, write_failed: bool) -> Result<bool, Error> {
        let (path, margin_bytes) = (self.folder.join(FILE), self.margin_bytes);
        let wanted_bytes = margin_bytes + self.least_change_log_bytes() + reclaim_bytes;
        // Rounded, so that the file need not grow at every call.
        let most_bytes = EMPTY_BYTES + BYTES_PER_DATA_BYTE * data_bytes.next_power_of_two();
        let held_bytes = fs::metadata(&path).map_or(0, |file| file.used_bytes());
        let free_bytes = crate::files::free_bytes(&self.folder).at(&self.folder)?;
        self.free_bytes = free_bytes;
        let spare_bytes = if self.is_full { 2 * margin_bytes } else { margin_bytes };
        if write_failed {
            self.refused_at = Some(Instant::now());
        }
        self.is_full = free_bytes + held_bytes < wanted_bytes + spare_bytes
            || self.refused_at.is_some_and(|at| at.elapsed() < RETRY_AFTER);
        if held_bytes <= 2 * wanted_bytes.min(most_bytes) {
            self.needed_at = Instant::now();
        }
        let is_oversized = self.needed_at.elapsed() > SHRINK_AFTER
            || (held_bytes > wanted_bytes + margin_bytes / 2 && free_bytes < margin_bytes / 2);
        if self.is_full || is_oversized {
            remove(&path)?;
        }
        if !self.is_full && self.can_allocate && (held_bytes < wanted_bytes.min(most_bytes) || is_oversized) {
            // A little more, so that it need not grow at every call.
            match allocate(&path, most_bytes.min(wanted_bytes + margin_bytes / 4)).at(&path) {
                Ok(()) => {}
                Err(Error::DiskFull { .. }) => return self.review(data_bytes, reclaim_bytes, true),
                Err(error) => {
                    self.can_allocate = false;
                    tracing::warn!(
                        "cannot reserve disk space, so let no other program fill this disk: {error}"
                    );
                }
            }
        }
        Ok(self.is_full)
    }
}

fn remove(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.at(path),
    }
}

fn allocate(path: &Path, bytes: u64) -> io::Result<()> {
    File::options().write(true).create(true).open(path)?.allocate(bytes)
}

#[cfg(test)]
mod tests {
    use skein_data::limits::MAX_COST_BYTES;
    use skein_env::sim::{Disk, Fill};

    use super::*;

    #[test]
    fn a_disk_is_full_while_the_largest_transaction_still_fits() {
        let disk = Disk::new("/largest", 0);
        disk.mount();
        let mut reserve = Reserve::new(disk.root());
        // Once in the log and once in a table.
        disk.set_fill(Some(Fill::Leaving(2 * MAX_COST_BYTES)));
        assert!(reserve.review(0, 0, false).unwrap());
    }

    #[test]
    fn the_file_grows_with_the_data_and_is_released_when_another_program_fills_the_disk() {
        let disk = Disk::new("/reserve", 0);
        disk.mount();
        let mut reserve = Reserve::new(disk.root());
        let margin_bytes = reserve.margin_bytes;
        let mut review = |data_bytes| {
            let is_full = reserve.review(data_bytes, data_bytes, false).unwrap();
            (is_full, fs::metadata(disk.root().join(FILE)).map_or(0, |file| file.used_bytes()))
        };
        assert!(matches!(review(0), (false, bytes) if (EMPTY_BYTES..4 << 20).contains(&bytes)));
        assert!(matches!(review(100 << 10), (false, bytes) if bytes >= 4 << 20));
        assert!(matches!(review(5 << 20), (false, bytes) if bytes >= margin_bytes + (5 << 20)));
        disk.set_fill(Some(Fill::Leaving(0)));
        assert_eq!(review(5 << 20), (true, 0));
    }
}
