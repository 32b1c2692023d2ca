//! The write-ahead log (WAL), which holds the replicated log and the hard state.
//!
//! Each save becomes one *frame*, written with one system call that returns once the frame is durable.
//! A frame starts on a page of its own, so a write that is torn by a power cut cannot harm an earlier one.
//!
//! Frames go into *segments*: files whose blocks have been written before, first with blank sectors and later with
//! frames that are no longer needed. Overwriting changes no metadata, so the file system has nothing to
//! sync but the frame itself.
//!
//! A frame's position in a segment has no meaning. Frames that change the blocks are *edits*, and are numbered. The
//! newest frame says which edits [`recover`] needs to rebuild the log. A segment that holds none of those is recycled,
//! so a replica that saves nothing but its clock does not fill its disk.

mod fill;
mod frame;
mod pool;
mod recover;
mod sector;
mod segment;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use skein_format::{Epoch, HardState, Origin, Position, Save, Stored};
use skein_seal::{NO_STAMP, Seal, Stamp};

use self::frame::{Body, Header, Room};
use self::pool::{Demand, Pool};
pub(crate) use self::pool::{label_in, unlisted_in};
pub(crate) use self::recover::{last_committed, last_origin};
use self::segment::Segment;
use crate::folder::OwnFolder;
use crate::label::{Label, OwnLabel, Owner};
use crate::{Error, files};

/// A replica's log on disk.
pub struct Log {
    salt: u64,
    /// The header of the newest frame.
    newest: Header,
    /// The stamp of the newest frame when the log was opened.
    found_stamp: Stamp,
    /// A frame's stamp is its number plus this, which is drawn at each opening.
    stamp_offset: u64,
    seal: Seal,
    /// For each edit that recovery would need, oldest first: the index at which it left the log's end.
    edits: VecDeque<u64>,
    /// The segment being written, and where its next frame goes.
    current: Segment,
    offset: u64,
    /// Earlier segments that hold some of `edits`.
    filled: Vec<Segment>,
    pool: Pool,
    buffer: Room,
    health: Health,
    written_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Health {
    Good,
    /// The last write found no room. The next must go to the same place, to cover what it left behind.
    Full,
    Poisoned,
}

impl Log {
    /// Makes a log without blocks in an empty folder.
    pub(crate) fn create(folder: &Path, label: &Label, hard: HardState) -> Result<(), Error> {
        let (salt, segment) = Pool::create(folder, label)?;
        let body = Body { hard, base: Position::default(), after_index: 0, blocks: &[][..] };
        segment.write(0, frame::encode(&mut Room::default(), salt, Header::default(), &body, NO_STAMP))
    }

    /// Reads the log in `folder`.
    pub(crate) fn open(folder: &Path, owner: &Owner) -> Result<(Self, Stored), Error> {
        let (pool, mut segments) = Pool::open(folder, owner)?;
        let found = recover::recover(folder, &pool.label.get(), pool.salt(), &mut segments)?;
        pool.label.set_origin(found.stored.hard.origin);
        let orphans = pool.orphans()?;
        orphans.iter().try_for_each(|orphan| recover::check_orphan(orphan, pool.salt(), found.newest))?;
        orphans.iter().for_each(|orphan| files::remove(orphan));
        // The next save may have the same blocks, and if it is torn too, supply just the sectors that this one lacks.
        for &(at, offset) in &found.torn {
            segments[at].erase(offset..offset + files::PAGE_BYTES as u64, pool.salt())?;
        }
        let current = segments.swap_remove(found.segment_at);
        let mut log = Self {
            salt: pool.salt(),
            newest: found.newest,
            found_stamp: found.stamp,
            stamp_offset: skein_env::random_u64(),
            seal: Seal::default(),
            edits: found.edits,
            current,
            offset: found.end_offset,
            filled: segments,
            pool,
            buffer: Room::default(),
            health: Health::Good,
            written_bytes: 0,
        };
        log.recycle();
        Ok((log, found.stored))
    }

    /// Carries out `save`, and returns once it is durable. A crash leaves all of it or none.
    ///
    /// After [`Error::DiskFull`] the same save may be tried again. After any other error all saves fail.
    pub fn save(&mut self, save: &Save) -> Result<(), Error> {
        if self.health == Health::Poisoned {
            let source = io::Error::other("an earlier write to the log failed");
            return Err(Error::Io { path: self.pool.folder.path().to_owned(), source });
        }
        let header = self.next_header(save);
        let blocks = &save.blocks[..];
        let body = Body { hard: save.hard, base: save.base, after_index: save.after.index, blocks };
        let mut buffer = std::mem::take(&mut self.buffer);
        let stamp = self.stamp_offset.wrapping_add(header.number);
        let frame = frame::encode(&mut buffer, self.salt, header, &body, stamp);
        self.seal.begin_save(stamp);
        let frame_bytes = frame.len() as u64;
        let written = self
            .make_room(frame_bytes)
            .and_then(|()| self.pool.folder.check_not_overwritten())
            .and_then(|()| self.current.write(self.offset, frame));
        self.buffer = buffer;
        self.health = match written {
            Ok(()) => Health::Good,
            Err(Error::DiskFull { .. }) => Health::Full,
            Err(_) => Health::Poisoned,
        };
        written?;
        self.seal.end_save(stamp);
        self.pool.label.set_origin(save.hard.origin);
        self.advance(header, frame_bytes);
        Ok(())
    }

    /// [Checks](Seal::check) the seal against what the log was opened with, and keeps it up to date from the first save on.
    pub fn attach_seal(&mut self, seal: Seal, stored: &Stored) -> Option<Epoch> {
        assert_eq!(self.written_bytes, 0, "a seal is attached before any save");
        self.seal = seal;
        self.seal.check(self.found_stamp, stored.hard.complete)
    }

    /// The seal that has its stamps.
    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// The origin in its last save.
    pub fn origin(&self) -> Option<Origin> {
        self.pool.label.get().origin
    }

    /// The label that this log's store writes into its files.
    pub(crate) fn label(&self) -> OwnLabel {
        self.pool.label.clone()
    }

    pub(crate) fn folder(&self) -> &Arc<OwnFolder> {
        &self.pool.folder
    }

    /// Starts removing all spare segments but one, because the disk is full.
    pub fn release_spares(&mut self) {
        self.pool.release_spares();
    }

    /// The same, and waits until they are gone.
    pub(crate) fn remove_spares(&mut self) {
        self.pool.settle();
        self.pool.release_spares();
        self.pool.settle();
    }

    /// The size of its segments, spares included.
    pub fn disk_bytes(&self) -> u64 {
        self.pool.disk_bytes()
    }

    /// The bytes written since the log was opened, padding included. A small save takes a whole page, so
    /// this, and not the size of the blocks, is what tells when a checkpoint is due.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Moves on to a spare if the next frame does not fit. With none, or one that is too small, the segment grows.
    fn make_room(&mut self, frame_bytes: u64) -> Result<(), Error> {
        let fits = |log: &Self| log.offset + frame_bytes <= log.current.bytes;
        if self.health == Health::Good
            && !fits(self)
            && let Some(spare) = self.pool.take()
        {
            self.filled.push(std::mem::replace(&mut self.current, spare));
            self.offset = 0;
        }
        if fits(self) { Ok(()) } else { self.pool.extend(&mut self.current, self.offset + frame_bytes) }
    }

    fn next_header(&self, save: &Save) -> Header {
        let (old, reset, blocks) = (self.newest, save.reset, save.blocks.len() as u64);
        let (base_index, after_index) = (save.base.index, save.after.index);
        let last_index = after_index + blocks;
        if reset {
            assert_eq!(base_index, after_index, "a log that is reset starts at its base");
        } else {
            assert!(after_index <= old.last_index, "a save leaves no gap");
            assert!(old.base_index <= base_index.min(after_index), "what was dropped stays dropped");
            assert!(base_index <= last_index, "the base lies within the log");
        }
        let is_edit = reset || blocks > 0 || after_index < old.last_index;
        let end_edit = old.end_edit + u64::from(is_edit);
        let first_edit = if last_index == base_index {
            end_edit
        } else if after_index <= base_index {
            old.end_edit
        } else {
            old.first_edit + self.edits.iter().take_while(|&&end| end <= base_index).count() as u64
        };
        Header { number: old.number + 1, is_edit, first_edit, end_edit, base_index, last_index }
    }

    /// Updates the log's position after a frame has become durable.
    fn advance(&mut self, header: Header, frame_bytes: u64) {
        self.offset += frame_bytes;
        self.written_bytes += frame_bytes;
        if header.is_edit {
            self.edits.push_back(header.last_index);
            self.current.end_edit = header.end_edit;
        }
        self.edits.drain(..(header.first_edit - self.newest.first_edit) as usize);
        self.newest = header;
        self.recycle();
        self.pool.expect_demand(Demand {
            saved_bytes: frame_bytes,
            used_bytes: self.offset,
            left_bytes: self.current.bytes - self.offset,
            is_long: !self.filled.is_empty(),
        });
    }

    fn recycle(&mut self) {
        let first_edit = self.newest.first_edit;
        for segment in self.filled.extract_if(.., |segment| segment.end_edit <= first_edit) {
            self.pool.give_back(segment);
        }
    }
}
