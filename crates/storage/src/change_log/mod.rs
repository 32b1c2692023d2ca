//! A replica's change log: [frames](skein_changes::Frame) in numbered files, which are deleted from the oldest on.
//!
//! No commit depends on it. It is synced only before a checkpoint is saved, since a restart applies the log from there and so writes
//! the rest again, to a new file. Any failure leaves a gap, and readers then turn to another replica.

mod inherited;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use skein_changes::{ENOUGH_BYTES, Head, Want};
use skein_data::ShardId;
use skein_env::fs::{self, File};
use skein_env::sync::Mutex;
use skein_format::{Edge, Stretch};

use crate::files;

pub(crate) const FOLDER: &str = "changes";

const SEGMENT_BYTES: u64 = 16 << 20;

/// A file takes at most this part of the time or the room that the log has, since files are deleted whole.
const SEGMENT_SHARE: u64 = 16;

/// One replica's recorded changes. Its lock is never held during a call to the file system.
pub struct ChangeLog {
    folder: PathBuf,
    state: Mutex<State>,
    /// Only the writer uses it.
    open_file: Mutex<Option<(u64, File)>>,
    inherited: Mutex<BTreeMap<ShardId, inherited::Inherited>>,
}

/// The change log lacks some of what a reader wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap;

#[derive(Default)]
struct State {
    segments: VecDeque<Segment>,
    /// The files that are yet to be deleted.
    obsolete: Vec<u64>,
    /// Those that have been written since they were last synced.
    unsynced: Vec<u64>,
    next_number: u64,
    /// The last stretch that this process was given, even if it could not write it.
    reached: Option<Stretch>,
    room_bytes: u64,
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

impl State {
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
            Self { folder, state: state.into(), open_file: None.into(), inherited: BTreeMap::new().into() };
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

    /// Adds a frame with these encoded changes, or leaves a gap.
    pub fn append(&self, stretch: Stretch, body: &[u8]) {
        let (head, mut open_file) = (Head::encode(stretch, body), self.open_file.lock());
        let frame_bytes = (head.len() + body.len()) as u64;
        let mut state = self.state.lock();
        let follows =
            state.reached.is_some_and(|last| (last.origin, last.to) == (stretch.origin, stretch.from));
        let continued = state.segments.back().filter(|last| {
            follows
                && open_file.as_ref().is_some_and(|(number, _)| *number == last.number)
                && last.bytes < SEGMENT_BYTES.min(state.room_bytes / SEGMENT_SHARE)
                && stretch.now_ms.saturating_sub(last.first.now_ms) <= state.keep_ms / SEGMENT_SHARE
        });
        let (number, offset) = continued.map_or((state.next_number, 0), |last| (last.number, last.bytes));
        let file = open_file.take().filter(|_| offset > 0).map(|(_, file)| file);
        state.next_number = number + 1;
        let has_room = frame_bytes <= state.room_bytes;
        drop(state);

        let written = has_room.then(|| self.write(file, number, offset, [&head, body])).and_then(|result| {
            result.inspect_err(|error| tracing::debug!(%error, "leaves a gap in its change log")).ok()
        });
        let mut state = self.state.lock();
        state.reached = Some(stretch);
        let Some(file) = written else {
            return state.obsolete.extend((offset == 0 && has_room).then_some(number));
        };
        *open_file = Some((number, file));
        if offset == 0 {
            state.discard(|segment| segment.first.origin != stretch.origin);
            state.segments.push_back(Segment { number, first: stretch, bytes: 0, ends: Some(Vec::new()) });
        }
        if let Some(segment) = state.segments.back_mut().filter(|last| last.number == number) {
            segment.bytes += frame_bytes;
            segment.ends.get_or_insert_default().push((stretch.to, segment.bytes));
        }
        if state.unsynced.last() != Some(&number) {
            state.unsynced.push(number);
        }
    }

    fn write(
        &self,
        file: Option<File>,
        number: u64,
        offset: u64,
        [head, body]: [&[u8]; 2],
    ) -> io::Result<File> {
        let create = || fs::create_dir_all(&self.folder).and_then(|()| File::create(self.path(number)));
        let file = file.map_or_else(create, Ok)?;
        file.write_all_at(head, offset)?;
        file.write_all_at(body, offset + head.len() as u64).map(|()| file)
    }

    /// Forgets all frames, because the shard records no more.
    pub fn clear(&self) {
        *self.open_file.lock() = None;
        let mut state = self.state.lock();
        state.reached = None;
        state.discard(|_| true);
    }

    /// Makes the frames so far durable, as far as it can.
    pub fn sync(&self) {
        let unsynced = std::mem::take(&mut self.state.lock().unsynced);
        for &number in &unsynced {
            _ = File::open(self.path(number)).and_then(|file| file.sync_data());
        }
        for folder in self.folder.ancestors().take(2).filter(|_| !unsynced.is_empty()) {
            _ = files::sync_folder(folder);
        }
    }

    /// Deletes the files that are older than `keep_ms` in the shard's time, and as many more as it takes to fit in `room_bytes`.
    pub fn trim(&self, keep_ms: u64, room_bytes: u64) {
        let mut state = self.state.lock();
        (state.keep_ms, state.room_bytes) = (keep_ms, room_bytes);
        let (oldest_ms, mut bytes) =
            (state.reached.map_or(0, |last| last.now_ms.saturating_sub(keep_ms)), state.bytes());
        while (bytes > room_bytes || state.segments.get(1).is_some_and(|next| next.first.now_ms < oldest_ms))
            && let Some(oldest) = state.segments.pop_front()
        {
            bytes -= oldest.bytes;
            state.obsolete.push(oldest.number);
        }
        let obsolete = std::mem::take(&mut state.obsolete);
        drop(state);
        obsolete.into_iter().for_each(|number| files::remove(&self.path(number)));
        self.trim_inherited(if room_bytes == 0 { 0 } else { keep_ms });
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
        // After a restart two files overlap, and the end of the earlier one may be torn.
        let segment = state.segments.iter().rfind(|segment| want.is_past(segment.first.from));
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
        let mut frames = vec![0; (end - start) as usize];
        File::open(self.path(number)).and_then(|file| file.read_exact_at(&mut frames, start)).or(Err(Gap))?;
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
