//! A replica's change log: [frames](skein_changes::Frame) in numbered files, which are deleted from the oldest on.
//!
//! No commit depends on it. It is synced only before a checkpoint is saved, since a restart applies the log from there and so writes
//! the rest again, to a new file. A failure that lasts leaves a gap, and readers then turn to another replica.

mod direct;
mod inherited;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use bytes::Bytes;
use skein_changes::{ENOUGH_BYTES, Head, Want};
use skein_data::ShardId;
use skein_env::fs::{self, File};
use skein_env::sync::Mutex;
use skein_format::{Edge, Stretch};

use self::direct::Appender;
use crate::error::At;
use crate::{Error, files};

pub(crate) const FOLDER: &str = "changes";

const SEGMENT_BYTES: u64 = 16 << 20;

/// How much stays in memory after it has been written, for the readers that keep up.
const CACHED_BYTES: usize = 4 << 20;
const CACHED_FRAMES: usize = 256;

/// So much waits in memory for a disk that has no room.
const WAITING_BYTES: usize = 16 << 20;

/// A file takes at most this part of the time or the room that the log has, since files are deleted whole.
const SEGMENT_SHARE: u64 = 16;

/// One replica's recorded changes. The lock of its state is never held during a call to the file system.
pub struct ChangeLog {
    folder: PathBuf,
    state: Mutex<State>,
    /// The last file that was written, and its number. Whoever writes holds this.
    appender: Mutex<Option<(u64, Appender)>>,
    inherited: Mutex<BTreeMap<ShardId, inherited::Inherited>>,
}

/// The change log lacks some of what a reader wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap;

#[derive(Default)]
struct State {
    segments: VecDeque<Segment>,
    /// The latest frames. The last so many of them are in no file yet.
    recent: VecDeque<Recent>,
    unwritten: usize,
    unwritten_bytes: usize,
    /// The files that are yet to be deleted.
    obsolete: Vec<u64>,
    /// Those that have been written since they were last synced.
    unsynced: Vec<u64>,
    next_number: u64,
    /// The last stretch that this process was given, even if it could not write it.
    reached: Option<Stretch>,
    room_bytes: u64,
    least_room_bytes: u64,
    keep_ms: u64,
}

/// A file, whose frames have no gaps between them.
struct Segment {
    number: u64,
    first: Stretch,
    bytes: u64,
    /// Where each frame ends, in the log and in the file. `None` until somebody reads a file of an earlier process.
    ends: Option<Vec<(Edge, u64)>>,
}

/// A frame, and its place in a file.
#[derive(Clone)]
struct Recent {
    number: u64,
    offset: u64,
    frame: Bytes,
}

impl State {
    /// Keeps about `cached_bytes` of the frames that have been written.
    fn forget_written(&mut self, cached_bytes: usize) {
        let (written, mut bytes) = (self.recent.len() - self.unwritten, 0);
        let kept = self.recent.range(..written).rev().take(CACHED_FRAMES).take_while(|recent| {
            bytes += recent.frame.len();
            bytes <= cached_bytes
        });
        let kept = kept.count();
        self.recent.drain(..written - kept);
    }

    fn discard(&mut self, is_obsolete: impl Fn(&Segment) -> bool) {
        self.obsolete.extend(self.segments.iter().filter(|it| is_obsolete(it)).map(|it| it.number));
        self.segments.retain(|segment| !is_obsolete(segment));
    }

    fn bytes(&self) -> u64 {
        self.segments.iter().map(|segment| segment.bytes).sum()
    }
}

fn read_head(file: &File, offset: u64, file_bytes: u64) -> Option<(Head, u64)> {
    let mut bytes = vec![0; Head::MAX_BYTES.min((file_bytes - offset) as usize)];
    file.read_exact_at(&mut bytes, offset).ok()?;
    Head::decode(&bytes).filter(|(_, frame_bytes)| *frame_bytes <= file_bytes - offset)
}

impl ChangeLog {
    /// Finds the files in `folder`. It makes nothing before the first [`append`](Self::append).
    pub(crate) fn open(folder: PathBuf) -> Self {
        let state = State { room_bytes: u64::MAX, keep_ms: u64::MAX, ..State::default() };
        let log =
            Self { folder, state: state.into(), appender: None.into(), inherited: BTreeMap::new().into() };
        log.find_inherited();
        let mut numbers = files::numbers(&log.folder).unwrap_or_default();
        numbers.sort_unstable();
        for number in numbers {
            let segment = File::open(log.path(number)).ok().and_then(|file| {
                let bytes = file.metadata().ok()?.len();
                Some(Segment { number, first: read_head(&file, 0, bytes)?.0.stretch, bytes, ends: None })
            });
            let mut state = log.state.lock();
            state.next_number = number.saturating_add(1);
            match segment {
                Some(segment) => state.segments.push_back(segment),
                None => state.obsolete.push(number),
            }
        }
        log
    }

    fn path(&self, number: u64) -> PathBuf {
        files::numbered(&self.folder, number, FOLDER)
    }

    /// Adds a frame with these encoded changes, in memory, or leaves a gap if the log has no room. Returns how many bytes wait to be
    /// [written](Self::write).
    pub fn append(&self, stretch: Stretch, body: &[u8]) -> usize {
        let frame = Bytes::from([&Head::encode(stretch, body), body].concat());
        let state = &mut *self.state.lock();
        state.reached = Some(stretch);
        if frame.len() as u64 > state.room_bytes {
            return state.unwritten_bytes;
        }
        let continues = state.segments.back().is_some_and(|last| {
            let end = last.ends.iter().flatten().next_back().map(|&(edge, _)| edge);
            state.recent.back().is_some_and(|recent| recent.number == last.number)
                && (last.first.origin, end) == (stretch.origin, Some(stretch.from))
                && last.bytes < SEGMENT_BYTES.min(state.room_bytes / SEGMENT_SHARE)
                && stretch.now_ms.saturating_sub(last.first.now_ms) <= state.keep_ms / SEGMENT_SHARE
        });
        if !continues {
            state.discard(|segment| segment.first.origin != stretch.origin);
            state.segments.push_back(Segment {
                number: state.next_number,
                first: stretch,
                bytes: 0,
                ends: None,
            });
            state.next_number += 1;
        }
        let segment = state.segments.back_mut().expect("there is one now");
        let offset = segment.bytes;
        segment.bytes += frame.len() as u64;
        segment.ends.get_or_insert_default().push((stretch.to, segment.bytes));
        (state.unwritten, state.unwritten_bytes) = (state.unwritten + 1, state.unwritten_bytes + frame.len());
        state.recent.push_back(Recent { number: segment.number, offset, frame });
        state.unwritten_bytes
    }

    /// Writes the frames that are only in memory. A file that cannot be written is given up, unless its frames can wait for room.
    pub fn write(&self) {
        let mut appender = self.appender.lock();
        let state = self.state.lock();
        let frames = Vec::from_iter(state.recent.range(state.recent.len() - state.unwritten..).cloned());
        drop(state);
        for frames in frames.chunk_by(|one, next| one.number == next.number) {
            let number = frames[0].number;
            let result = self.write_to(&mut appender, frames).at(&self.folder).inspect_err(|error| {
                tracing::debug!(%error, "cannot write its change log");
                *appender = None;
            });
            let mut state = self.state.lock();
            let can_wait =
                matches!(result, Err(Error::DiskFull { .. })) && state.unwritten_bytes <= WAITING_BYTES;
            state.discard(|segment| segment.number == number && result.is_err() && !can_wait);
            if !state.segments.iter().any(|segment| segment.number == number) {
                // It may have been deleted before it was made.
                state.obsolete.push(number);
                *appender = None;
            } else if can_wait {
                return;
            } else if state.unsynced.last() != Some(&number) {
                state.unsynced.push(number);
            }
            state.unwritten -= frames.len();
            state.unwritten_bytes -= frames.iter().map(|it| it.frame.len()).sum::<usize>();
            state.forget_written(CACHED_BYTES);
        }
    }

    fn write_to(&self, appender: &mut Option<(u64, Appender)>, frames: &[Recent]) -> io::Result<()> {
        let Recent { number, offset, .. } = frames[0];
        let (_, file) = match appender.take().filter(|(open, _)| *open == number) {
            Some(open) => appender.insert(open),
            None => {
                fs::create_dir_all(&self.folder)?;
                appender.insert((number, Appender::open(&self.path(number), offset)?))
            }
        };
        frames.iter().try_for_each(|recent| file.push(&recent.frame))?;
        file.flush()
    }

    /// Forgets all frames, because the shard records no more.
    pub fn clear(&self) {
        let mut state = self.state.lock();
        state.reached = None;
        state.discard(|_| true);
    }

    /// Makes the frames so far durable, as far as it can.
    pub fn sync(&self) {
        self.write();
        let unsynced = std::mem::take(&mut self.state.lock().unsynced);
        for &number in &unsynced {
            _ = File::open(self.path(number)).and_then(|file| file.sync_data());
        }
        for folder in self.folder.ancestors().take(2).filter(|_| !unsynced.is_empty()) {
            _ = files::sync_folder(folder);
        }
    }

    /// Lets it keep this much of its own shard's changes, however little the disk can spare.
    pub fn set_least_room(&self, bytes: u64) {
        self.state.lock().least_room_bytes = bytes;
    }

    /// Deletes the files that are older than `keep_ms` in the shard's time, and as many more as it takes to fit in `spare_bytes`.
    pub fn trim(&self, keep_ms: u64, spare_bytes: u64) {
        let mut state = self.state.lock();
        let room_bytes = spare_bytes.max(state.least_room_bytes);
        (state.keep_ms, state.room_bytes) = (keep_ms, room_bytes);
        let (oldest_ms, mut bytes) =
            (state.reached.map_or(0, |last| last.now_ms.saturating_sub(keep_ms)), state.bytes());
        while (bytes > room_bytes || state.segments.get(1).is_some_and(|next| next.first.now_ms < oldest_ms))
            && let Some(oldest) = state.segments.pop_front()
        {
            bytes -= oldest.bytes;
            state.obsolete.push(oldest.number);
        }
        if state.segments.is_empty() {
            state.forget_written(0);
            // An open file would keep its blocks.
            self.appender.try_lock().into_iter().for_each(|mut appender| *appender = None);
        }
        let obsolete = std::mem::take(&mut state.obsolete);
        drop(state);
        obsolete.into_iter().for_each(|number| files::remove(&self.path(number)));
        self.trim_inherited(keep_ms, (spare_bytes == 0).then(|| room_bytes - bytes));
    }

    /// The last stretch that this process has applied, while the shard records.
    pub fn reached(&self) -> Option<Stretch> {
        self.state.lock().reached
    }

    /// Its size on disk.
    pub fn bytes(&self) -> u64 {
        self.state.lock().bytes()
    }

    /// The next frames that a reader lacks, as they are stored. There are none if this replica has applied no more.
    pub fn read(&self, want: Want) -> Result<Vec<u8>, Gap> {
        let state = self.state.lock();
        // After a restart two files overlap, and the end of the earlier one may be torn. Inherited ones can be in any order.
        let segment = state.segments.iter().rfind(|segment| {
            want.is_past(segment.first.from)
                && segment
                    .ends
                    .as_ref()
                    .is_none_or(|ends| ends.last().is_some_and(|&(end, _)| !want.is_past(end)))
        });
        if let Some(&Segment { number, bytes, ends: None, .. }) = segment {
            drop(state);
            self.find_frames(number, bytes);
            return self.read(want);
        }
        let span = segment.and_then(|segment| {
            let ends = segment.ends.as_ref()?;
            let (passed, wanted) = ends.split_at(ends.partition_point(|&(edge, _)| want.is_past(edge)));
            let start = passed.last().map_or(0, |&(_, end)| end);
            let &(_, end) = wanted.iter().find(|&&(_, end)| end - start >= ENOUGH_BYTES).or(wanted.last())?;
            Some((segment.number, start, end))
        });
        let Some((number, start, end)) = span else {
            return if state.reached.is_none_or(|last| want.is_past(last.to)) {
                Ok(Vec::new())
            } else {
                Err(Gap)
            };
        };
        drop(state);
        self.frames(number, start, end)
    }

    /// The frames that follow the gap which [`read`](Self::read) has met.
    pub fn read_beyond_gap(&self, want: Want) -> Result<Vec<u8>, Gap> {
        let starts = Vec::from_iter(self.state.lock().segments.iter().map(|segment| segment.first.from));
        let after = starts.into_iter().filter(|&start| !want.is_past(start)).map(|start| start.index).min();
        self.read(Want { after: after.ok_or(Gap)?, ..want })
    }

    /// A file's frames from the offset `start` up to `end`, whether or not they have been written.
    fn frames(&self, number: u64, start: u64, end: u64) -> Result<Vec<u8>, Gap> {
        let state = self.state.lock();
        let cached =
            state.recent.iter().filter(|it| it.number == number && (start..end).contains(&it.offset));
        let cached = Vec::from_iter(cached.cloned());
        drop(state);
        let mut frames = match cached.first().map_or(end, |first| first.offset) {
            stored_end if stored_end > start => {
                direct::read(&self.path(number), start, stored_end).or(Err(Gap))?
            }
            _ => Vec::with_capacity((end - start) as usize),
        };
        cached.iter().for_each(|recent| frames.extend_from_slice(&recent.frame));
        Ok(frames)
    }

    /// Indexes a file, and returns its last stretch.
    fn find_frames(&self, number: u64, bytes: u64) -> Option<Stretch> {
        let mut last = None;
        let (file, mut ends, mut offset) = (File::open(self.path(number)).ok(), Vec::new(), 0);
        while let Some((head, frame_bytes)) = file.as_ref().and_then(|file| read_head(file, offset, bytes)) {
            offset += frame_bytes;
            ends.push((head.stretch.to, offset));
            last = Some(head.stretch);
        }
        if let Some(segment) = self.state.lock().segments.iter_mut().find(|it| it.number == number) {
            segment.ends = Some(ends);
        }
        last
    }
}
