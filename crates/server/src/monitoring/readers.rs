//! What a node remembers of those who read its changes: how far they have come, and when it last asked for a tick.
//!
//! Named readers and following backups are kept in a note, for a dead one must still raise its alert after a restart. So is the latest doubt about
//! the shard's log, which a reader must hear of however often the node has restarted since.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use skein_changes::UNNAMED;
use skein_protocol::Now;
use skein_storage::DataDir;
use tokio::sync::Notify;

use super::following::{Backups, Standing};

const NOTE: &str = "readers";

/// The least and the most time between two looks at whether the note is outdated. Only a start or a stop cannot wait for the second.
const SAVE_AFTER: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

/// A node that has been down does not recall a reader that is further behind, since that has probably been retired.
const RECALLED_FOR_US: u64 = 24 * 3_600_000_000;

/// A shard that is read ticks this often even if nobody writes, so that cursors advance and replicas go on recording.
const IDLE_TICK_US: u64 = 300_000;

/// A shard whose clock holds a reader back ticks at most this often.
const TICK_US: u64 = 15_000;

/// A reader without a name is taken to have finished after this silence.
const UNNAMED_FOR_US: u64 = 30_000_000;

const MAX_READERS: usize = 64;

#[derive(Default)]
pub(crate) struct Readers {
    /// Each one's position, as the counter of a timestamp, and when it last asked.
    seen: Mutex<BTreeMap<String, (u64, u64)>>,
    /// When a tick was last asked for, and for which clock.
    ticked: Mutex<(u64, u64)>,
    backups: Mutex<Backups>,
    doubted_clock: AtomicU64,
    has_news: Notify,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Note {
    positions: BTreeMap<String, u64>,
    backups: Backups,
    #[serde(default)]
    doubted_clock: u64,
}

impl Readers {
    /// Reads the note, and keeps it up to date.
    pub fn start(dir: &DataDir, keep_changes: Duration) -> Arc<Self> {
        let readers = Arc::new(Self::recall(dir, crate::clock::now()));
        readers.clone().keep_saving(dir.clone(), keep_changes.as_micros() as u64);
        readers
    }

    /// Those of an earlier process. Their silence counts from now.
    fn recall(dir: &DataDir, now: Now) -> Self {
        let note = dir.note(NOTE).and_then(|text| serde_json::from_str(&text).ok());
        let Note { positions, backups, doubted_clock } = note.unwrap_or_default();
        let recent =
            positions.into_iter().filter(|&(_, it)| now.wall_us.saturating_sub(it) < RECALLED_FOR_US);
        let seen = BTreeMap::from_iter(recent.map(|(name, position)| (name, (position, now.monotonic_us))));
        Self {
            seen: seen.into(),
            backups: backups.into(),
            doubted_clock: doubted_clock.into(),
            ..Self::default()
        }
    }

    fn keep_saving(self: Arc<Self>, dir: DataDir, keep_us: u64) {
        let mut saved = self.to_note(keep_us);
        tokio::spawn(async move {
            loop {
                _ = tokio::time::timeout(SAVE_AFTER[1], self.has_news.notified()).await;
                let (note, dir) = (self.to_note(keep_us), dir.clone());
                if note != saved {
                    let text = serde_json::to_string(&note).expect("plain data can be encoded");
                    if let Ok(Ok(())) = tokio::task::spawn_blocking(move || dir.keep_note(NOTE, &text)).await
                    {
                        saved = note;
                    }
                    tokio::time::sleep(SAVE_AFTER[0]).await;
                }
            }
        });
    }

    fn to_note(&self, keep_us: u64) -> Note {
        let mut positions = self.positions(keep_us, crate::clock::monotonic_us());
        positions.remove(UNNAMED);
        Note {
            positions,
            backups: self.backups.lock().clone(),
            doubted_clock: self.doubted_clock.load(Relaxed),
        }
    }

    /// Takes in this process's [doubt](skein_protocol::Status::doubted_clock), and returns the latest of any.
    pub fn note_doubt(&self, clock: u64) -> u64 {
        let earlier = self.doubted_clock.fetch_max(clock, Relaxed);
        if clock > earlier {
            self.has_news.notify_one();
        }
        clock.max(earlier)
    }

    pub fn note_backup(&self, place: &[u8], standing: Standing) {
        if self.backups.lock().note(place, standing) {
            self.has_news.notify_one();
        }
    }

    pub fn backups(&self, now: Now) -> Vec<(String, Standing)> {
        self.backups.lock().at(now.wall_us / 1_000)
    }

    pub fn note(&self, name: String, position: u64, now_us: u64) {
        let mut seen = self.seen.lock();
        let has_name = name != UNNAMED;
        if seen.insert(name, (position, now_us)).is_none() && has_name {
            self.has_news.notify_one();
        }
        if seen.len() > MAX_READERS {
            let oldest_us = seen.values().map(|&(_, at_us)| at_us).min();
            seen.retain(|_, (_, at_us)| Some(*at_us) > oldest_us);
        }
    }

    /// Whether to ask for a tick now, for a reader that has seen a change at `at_least` while this shard's log is at `highest`.
    pub fn needs_tick(&self, at_least: u64, highest: u64, now_us: u64) -> bool {
        let mut ticked = self.ticked.lock();
        let (at_us, clock) = *ticked;
        let is_due = now_us >= at_us + if at_least > highest.max(clock) { TICK_US } else { IDLE_TICK_US };
        if is_due {
            *ticked = (now_us, at_least);
        }
        is_due
    }

    /// How far each is behind, in microseconds. That goes on growing for `keep_us` after it has stopped, or has turned to another replica.
    pub fn lags_us(&self, keep_us: u64, now: Now) -> Vec<(String, u64)> {
        let positions = self.positions(keep_us, now.monotonic_us).into_iter();
        positions.map(|(name, position)| (name, now.wall_us.saturating_sub(position))).collect()
    }

    fn positions(&self, keep_us: u64, now_us: u64) -> BTreeMap<String, u64> {
        let mut seen = self.seen.lock();
        seen.retain(|name, (_, at_us)| {
            now_us.saturating_sub(*at_us) < if name == UNNAMED { UNNAMED_FOR_US } else { keep_us }
        });
        seen.iter().map(|(name, &(position, _))| (name.clone(), position)).collect()
    }
}
