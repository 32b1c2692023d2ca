//! Puts the log together from its frames, and tells a torn tail from damage.
//!
//! Every page of every segment is looked at. The intact frame with the highest number is the log's end.
//! Saves happen one at a time, so only the frame right after it can have been torn by a crash; that one was
//! never acknowledged, and is ignored. A trace of any later frame, or the lack of any edit that the end
//! depends on, is damage. So is a damaged [`sector`](super::sector) where that next frame is or would begin, for it may
//! have been complete, and acknowledged.
//!
//! What lies beyond a segment's listed size is an extension that did not finish, and may hold anything but a frame.
//!
//! Last frames that vanish without a trace, as when a disk drops a write, look like a crash that came earlier. No disk
//! can rule that out, which is why a restarted replica asks its peers before it takes part.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::path::Path;

use skein_format::{Origin, Position, Stored};
use skein_seal::Stamp;

use super::frame::{self, Body, DecodeError, Frame, Header};
use super::pool;
use super::segment::Segment;
use crate::Error;
use crate::files::{self, PAGE_BYTES};
use crate::label::Label;

/// The state of a log that has been read.
pub(super) struct Recovered {
    pub stored: Stored,
    pub newest: Header,
    pub stamp: Stamp,
    /// The index at which each needed edit left the log's end.
    pub edits: VecDeque<u64>,
    /// Which of the segments holds the newest frame, and where that frame ends.
    pub segment_at: usize,
    pub end_offset: u64,
    /// The segment and the offset of each torn frame after it.
    pub torn: Vec<(usize, u64)>,
}

/// An intact frame.
struct Found {
    header: Header,
    body: Body,
    stamp: Stamp,
    segment_at: usize,
    end_offset: u64,
}

/// The frames found so far.
#[derive(Default)]
struct FrameScan {
    /// By their numbers.
    intact: BTreeMap<u64, Found>,
    /// The highest number in any header, whatever the state of its body.
    highest_number: u64,
    /// The furthest end of any frame in the segment that was scanned last.
    reach: u64,
    /// The numbers of the frames whose bodies are damaged.
    damaged_bodies: BTreeSet<u64>,
    /// The segment and the offset of each page that is damaged where a header would be.
    damaged_headers: Vec<(usize, u64)>,
    /// The number, segment and offset of each frame whose body is incomplete.
    incomplete: Vec<(u64, (usize, u64))>,
}

/// Reads the log, and tells each segment which edits it holds.
pub(super) fn recover(
    folder: &Path,
    label: &Label,
    salt: u64,
    segments: &mut [Segment],
) -> Result<Recovered, Error> {
    let mut found_frames = FrameScan::default();
    for (at, segment) in segments.iter_mut().enumerate() {
        let path = Segment::path(folder, segment.number());
        let bytes = segment.read(label)?;
        segment.end_edit = found_frames.scan(&bytes, salt, at).map_err(|what| Error::corrupt(&path, what))?;
        if found_frames.reach > segment.bytes {
            return Err(Error::corrupt(&path, "it is in use beyond its size on the list of segments"));
        }
        found_frames.damaged_headers.retain(|&(other, offset)| other != at || offset < segment.bytes);
    }
    found_frames.replay().map_err(|what| Error::corrupt(folder, what))
}

/// Fails if a segment that the pool does not list holds a frame after the log's end. Then the list is an old one.
pub(super) fn check_orphan(path: &Path, salt: u64, newest: Header) -> Result<(), Error> {
    let mut found_frames = FrameScan::default();
    found_frames.scan(&Segment::read_file(path)?.1, salt, 0).map_err(|what| Error::corrupt(path, what))?;
    if found_frames.highest_number > newest.number {
        return Err(Error::corrupt(path, "it is in use, and not on the list of segments"));
    }
    Ok(())
}

/// The origin in the newest frame that can still be read, of a log that is not open and may be damaged.
pub(crate) fn last_origin(folder: &Path) -> Option<Origin> {
    let salt = pool::salt_in(folder).ok()?;
    let newest_in = |number| {
        let mut found_frames = FrameScan::default();
        drop(found_frames.scan(&Segment::read_file(&Segment::path(folder, number)).ok()?.1, salt, 0));
        found_frames.intact.pop_last().map(|(number, found)| (number, found.body.hard.origin))
    };
    files::numbers(folder).ok()?.into_iter().filter_map(newest_in).max_by_key(|&(number, _)| number)?.1
}

/// The last block that a log knows to be committed, as far as its frames can still be read. It is not open.
pub(crate) fn last_committed(folder: &Path) -> Option<Position> {
    let (salt, mut found_frames) = (pool::salt_in(folder).ok()?, FrameScan::default());
    for number in files::numbers(folder).ok()? {
        if let Ok((_, bytes)) = Segment::read_file(&Segment::path(folder, number)) {
            drop(found_frames.scan(&bytes, salt, 0));
        }
    }
    // The ballots that the frames have given to their blocks, since the last edit that is lost and may have replaced them.
    let (mut ballots, mut end_edit, mut committed) = (BTreeMap::new(), 0, Position::default());
    for Found { header, body, .. } in found_frames.intact.into_values() {
        if std::mem::replace(&mut end_edit, header.end_edit) + u64::from(header.is_edit) != header.end_edit {
            ballots.clear();
        }
        ballots.split_off(&(body.after_index + 1));
        ballots.extend((body.after_index + 1..).zip(body.blocks.iter().map(|block| block.ballot)));
        ballots.insert(body.base.index, body.base.ballot);
        let last = ballots.range(..=body.hard.commit.max(body.base.index)).next_back();
        committed = last.map_or(committed, |(&index, &ballot)| committed.max(Position { ballot, index }));
    }
    Some(committed)
}

impl FrameScan {
    /// Collects a segment's frames. Returns a number above that of all its edits.
    fn scan(&mut self, bytes: &[u8], salt: u64, segment_at: usize) -> Result<u64, String> {
        let (mut offset, mut end_edit) = (0, 0);
        self.reach = 0;
        while offset < bytes.len() {
            let Some((header, frame_bytes, body)) = self.read(bytes, salt, segment_at, offset) else {
                offset += PAGE_BYTES;
                continue;
            };
            offset += frame_bytes;
            if header.is_edit {
                end_edit = end_edit.max(header.end_edit);
            }
            let number = header.number;
            let (body, stamp) =
                Body::decode(&body).ok_or_else(|| format!("frame {number} cannot be decoded"))?;
            let found = Found { header, body, stamp, segment_at, end_offset: offset as u64 };
            if self.intact.insert(number, found).is_some() {
                return Err(format!("frame {number} is there twice"));
            }
        }
        Ok(end_edit)
    }

    /// The header, the size and the body of the frame at `offset`, if it is intact. Otherwise it notes what is there.
    fn read(
        &mut self,
        bytes: &[u8],
        salt: u64,
        segment_at: usize,
        offset: usize,
    ) -> Option<(Header, usize, Vec<u8>)> {
        let frame = frame::decode(&bytes[offset..], salt);
        if matches!(frame, Err(DecodeError::Damaged)) {
            self.damaged_headers.push((segment_at, offset as u64));
        }
        let Frame { header, bytes, body } = frame.ok()?;
        self.highest_number = self.highest_number.max(header.number);
        self.reach = self.reach.max((offset + bytes) as u64);
        if body == Err(DecodeError::Damaged) {
            self.damaged_bodies.insert(header.number);
        }
        if body == Err(DecodeError::Incomplete) {
            self.incomplete.push((header.number, (segment_at, offset as u64)));
        }
        Some((header, bytes, body.ok()?))
    }

    fn replay(self) -> Result<Recovered, String> {
        let (_, end) = self.intact.last_key_value().ok_or("it has no intact frame")?;
        let (newest, stamp, segment_at, end_offset) = (end.header, end.stamp, end.segment_at, end.end_offset);
        if self.highest_number > newest.number + 1 {
            return Err(format!("frame {} is lost, and was not the last", newest.number + 1));
        }
        // A frame follows the one before it, or else begins a segment.
        let may_be_next =
            |&(at, offset): &(usize, u64)| offset == 0 || (at, offset) == (segment_at, end_offset);
        if self.damaged_bodies.contains(&(newest.number + 1)) || self.damaged_headers.iter().any(may_be_next)
        {
            return Err(format!("a sector fails its checksum where frame {} may be", newest.number + 1));
        }
        let mut stored = Stored { hard: end.body.hard, base: end.body.base, blocks: Vec::new() };
        let mut edits = VecDeque::new();
        let needed = |found: &Found| found.header.is_edit && found.header.end_edit > newest.first_edit;
        for Found { header, body, .. } in self.intact.into_values().filter(needed) {
            edits.push_back(header.last_index);
            if header.end_edit != newest.first_edit + edits.len() as u64 {
                return Err(format!("a frame before frame {} is lost", header.number));
            }
            stored.blocks.truncate(body.after_index.saturating_sub(newest.base_index) as usize);
            let dropped = newest.base_index.saturating_sub(body.after_index) as usize;
            stored.blocks.extend(body.blocks.into_iter().skip(dropped));
        }
        if newest.first_edit + edits.len() as u64 != newest.end_edit {
            return Err(format!("a frame before frame {} is lost", newest.number));
        }
        if newest.base_index + stored.blocks.len() as u64 != newest.last_index {
            return Err(format!("its blocks do not end at {}", newest.last_index));
        }
        let torn = self
            .incomplete
            .into_iter()
            .filter(|(number, _)| *number > newest.number)
            .map(|(_, at)| at)
            .collect();
        Ok(Recovered { stored, newest, stamp, edits, segment_at, end_offset, torn })
    }
}
