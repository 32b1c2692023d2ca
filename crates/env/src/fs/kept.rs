//! The process's budget for files that stay open only to be read faster.

use std::ops::Deref;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use rustix::process::{Resource, getrlimit};

use super::File;

/// How many more may be kept.
static ROOM: LazyLock<AtomicUsize> = LazyLock::new(|| KeptFile::share_of(open_files_limit()).into());

/// How many files this process may have open.
pub fn open_files_limit() -> usize {
    getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// A file that counts against the budget. A simulated one takes no descriptor, and so none of the budget.
#[derive(Debug)]
pub struct KeptFile(File);

impl KeptFile {
    /// How many there may be under this limit on open files.
    pub fn share_of(limit: usize) -> usize {
        limit / 4
    }

    /// Gives the file back if the budget is used up.
    pub fn new(file: File) -> Result<Self, File> {
        let fits =
            file.is_simulated() || ROOM.fetch_update(Relaxed, Relaxed, |room| room.checked_sub(1)).is_ok();
        if fits { Ok(Self(file)) } else { Err(file) }
    }
}

impl Deref for KeptFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for KeptFile {
    fn drop(&mut self) {
        if !self.0.is_simulated() {
            ROOM.fetch_add(1, Relaxed);
        }
    }
}
