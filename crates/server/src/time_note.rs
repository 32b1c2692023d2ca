//! A note of the shard's time, by which that runs on while all the shard's processes are down.
//!
//! The note pairs a reading with the machine's raw clock. The next process can add what that clock has counted since, if it
//! is still the same clock: the machine has not rebooted, and no time namespace shifts it differently. The wall clock is of
//! no use here, since one that is ahead would end every lifetime early.

use std::fs;

use serde::{Deserialize, Serialize};
use skein_protocol::{Origin, TimeReading};
use skein_storage::DataDir;
use tokio::sync::watch;

use crate::clock;

const NAME: &str = "time";

/// The note is written again once it would give a time that is this far behind.
const MAX_LAG_US: u64 = 100_000;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Note {
    origin: Origin,
    reading: TimeReading,
    /// Taken no earlier than the reading.
    raw_us: u64,
}

impl Note {
    fn reading_at(&self, raw_us: u64) -> Option<TimeReading> {
        Some(self.reading.after(raw_us.checked_sub(self.raw_us)?))
    }

    fn stands_for(&self, later: &Self) -> bool {
        let is_close = |noted: TimeReading| {
            noted.ballot == later.reading.ballot && later.reading.time_us < noted.time_us + MAX_LAG_US
        };
        self.origin == later.origin && self.reading_at(later.raw_us).is_some_and(is_close)
    }
}

/// What tells this process's raw clock from any other. A kernel without time namespaces has no offsets.
fn clock_id() -> Option<String> {
    let offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()? + &offsets)
}

/// A lower bound on the shard's time now, if an earlier process has left a note by the same clock.
pub(crate) fn read(dir: &DataDir) -> Option<(Origin, TimeReading)> {
    let (id, note): (String, Note) = serde_json::from_str(&dir.note(NAME)?).ok()?;
    Some((note.origin, note.reading_at(clock::raw_us()).filter(|_| clock_id() == Some(id))?))
}

/// The event loop's handle on the task that writes the note.
pub(crate) struct TimeNote(watch::Sender<Option<Note>>);

impl TimeNote {
    pub fn start(dir: DataDir) -> Self {
        let (sender, mut notes) = watch::channel(None::<Note>);
        tokio::spawn(async move {
            while notes.changed().await.is_ok() {
                let (Some(note), dir) = (*notes.borrow_and_update(), dir.clone()) else { continue };
                _ = tokio::task::spawn_blocking(move || write(&dir, note)).await;
            }
        });
        Self(sender)
    }

    /// Takes a reading that was made before this call.
    pub fn update(&self, (origin, reading): (Origin, TimeReading)) {
        let note = Note { origin, reading, raw_us: clock::raw_us() };
        if !self.0.borrow().is_some_and(|last| last.stands_for(&note)) {
            self.0.send_replace(Some(note));
        }
    }
}

/// An older note stays true, so a failure can only make lifetimes end late.
fn write(dir: &DataDir, note: Note) {
    let text = clock_id().and_then(|id| serde_json::to_string(&(id, note)).ok());
    if let Some(Err(error)) = text.map(|text| dir.keep_note(NAME, &text)) {
        tracing::debug!("could not note the shard's time: {error}");
    }
}

#[cfg(test)]
mod tests {
    use skein_protocol::Ballot;

    use super::*;

    #[test]
    fn a_note_counts_only_by_the_clock_that_it_was_made_with() {
        let folder = tempfile::tempdir().unwrap();
        let dir = DataDir::open(folder.path(), "cluster", 0, "s0a").unwrap();
        let reading = TimeReading { ballot: Ballot::default(), time_us: 5 };
        let origin = serde_json::from_str("1").unwrap();
        let note = Note { origin, reading, raw_us: clock::raw_us() - 1_024_000 };
        write(&dir, note);
        assert!(read(&dir).is_some_and(|(_, now)| now.time_us >= 1_023_005));

        write(&dir, Note { raw_us: u64::MAX, ..note });
        assert!(read(&dir).is_none());
        dir.keep_note(NAME, &serde_json::to_string(&("another boot", note)).unwrap()).unwrap();
        assert!(read(&dir).is_none());
    }
}
