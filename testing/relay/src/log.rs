//! A thread that writes and syncs as many bytes as a real log would. Nothing reads them back.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Instant;
use std::{io, iter, thread};

use anyhow::{Context, Result};
use mio::Waker;
use rustix::fs::{OFlags, fcntl_setfl};

const BLOCK: usize = 4096;
const LARGEST_WRITE: usize = 64 * BLOCK;
const FILE_BYTES: usize = 16 * LARGEST_WRITE;

/// A round that is to be made durable.
pub struct Save {
    pub leader: usize,
    pub round: u64,
    pub bytes: usize,
    pub asked: Instant,
}

pub struct Log {
    requests: Sender<Save>,
    synced: Receiver<io::Result<Vec<Save>>>,
}

impl Log {
    /// Wakes `waker` after each sync. The thread ends when the log is dropped.
    pub fn start(dir: &Path, waker: Waker) -> Result<Self> {
        let mut ring = Ring::create(dir).with_context(|| format!("cannot write in {}", dir.display()))?;
        let (requests, requested) = channel::<Save>();
        let (done, synced) = channel();
        thread::spawn(move || {
            while let Ok(first) = requested.recv() {
                let saves: Vec<Save> = iter::once(first).chain(requested.try_iter()).collect();
                let result = ring.save(saves.iter().map(|save| save.bytes).sum());
                if done.send(result.map(|()| saves)).is_err() || waker.wake().is_err() {
                    return;
                }
            }
        });
        Ok(Self { requests, synced })
    }

    pub fn request(&self, save: Save) -> Result<()> {
        self.requests.send(save).ok().context("the log's thread has ended")
    }

    /// The saves of the next finished sync.
    pub fn next_synced(&self) -> Result<Option<Vec<Save>>> {
        self.synced.try_recv().ok().transpose().context("cannot save")
    }
}

/// A nameless file that is overwritten in a circle, so that a sync has no metadata to write.
struct Ring {
    file: File,
    position: usize,
    filler: Vec<u8>,
}

impl Ring {
    fn create(dir: &Path) -> io::Result<Self> {
        let file = tempfile::tempfile_in(dir)?;
        // A file system without direct I/O refuses this, and the sync then does the writing.
        let _ = fcntl_setfl(&file, OFlags::DIRECT);
        let filler = iter::repeat_with(|| fastrand::u8(..)).take(LARGEST_WRITE + BLOCK).collect();
        let mut ring = Self { file, position: 0, filler };
        ring.save(FILE_BYTES)?;
        Ok(ring)
    }

    fn save(&mut self, bytes: usize) -> io::Result<()> {
        let aligned = &self.filler[self.filler.as_ptr().align_offset(BLOCK)..];
        let mut left = bytes.next_multiple_of(BLOCK);
        while left > 0 {
            let length = left.min(LARGEST_WRITE).min(FILE_BYTES - self.position);
            self.file.write_all_at(&aligned[..length], self.position as u64)?;
            self.position = (self.position + length) % FILE_BYTES;
            left -= length;
        }
        self.file.sync_data()
    }
}
