//! What a node remembers of the keys that change under its scripts.
//!
//! A request would have to fetch such a key in vain, since its leader runs the script again anyway. So it guesses from the last
//! records that any request has fetched. Nothing here need be true.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use skein_data::{Cost, Key, Record, Version};

use crate::heat::Heat;
use crate::waiting_scripts::WaitingScripts;

/// Keys that share a slot push each other out, unless the first is hot.
const SLOTS: usize = 128;

/// A key with more is not remembered.
const MAX_BYTES: u64 = 48 << 10;

/// A key stays hot for this long after it has last changed under a request, or been used by two at once.
const HOT_US: u64 = 1_000_000;

/// After this long a batch tries to do without its line. No more lines than that are remembered.
const LINE_US: u64 = 2_000_000;
const MAX_LINES: usize = 16;

/// A key's record and some of its pages, all from one instant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct KeyRecords {
    pub record: Option<Record>,
    pub pages: BTreeMap<Key, Option<Record>>,
}

impl KeyRecords {
    fn version(&self) -> Option<Version> {
        self.record.as_ref().map(|record| record.version)
    }

    pub fn all<'a>(&'a self, key: &'a Key) -> impl Iterator<Item = (&'a Key, &'a Option<Record>)> {
        [(key, &self.record)].into_iter().chain(&self.pages)
    }

    pub fn size_bytes(&self, key: &Key) -> u64 {
        self.all(key).map(|(key, record)| Cost::of(key, record.as_ref()).bytes).sum()
    }
}

/// One node's hot keys, which all its connections share.
#[derive(Debug)]
pub struct HotKeys {
    slots: [Mutex<Option<Slot>>; SLOTS],
    /// No key is hot after this time.
    until_us: AtomicU64,
    /// No line that was [opened](Self::open_line) lasts beyond this time.
    lines_until_us: AtomicU64,
    /// How many requests have taken turns.
    turns: AtomicU64,
    /// Contended scripts wait in line, and no shard decides them. Set it under total order: they would hold up all other requests there.
    /// Elsewhere a decider is far quicker. See `journal/hot-sales.md`.
    pub prefers_lines: bool,
    pub(crate) heat: Heat,
    pub(crate) batch_lines: BatchLines,
    /// The scripts that wait for a joint batch.
    pub waiting: WaitingScripts,
}

#[derive(Debug)]
struct Slot {
    key: Key,
    /// What it had when it was last fetched, and when that was.
    version: Option<Version>,
    fetched_us: u64,
    /// Its records, and until when it is hot.
    hot: Option<(Arc<KeyRecords>, u64)>,
    /// The script that has had to take a turn for it, and until when its other requests do so at once.
    turns: Option<([u8; 20], u64)>,
    /// The script that has last lost a conflict over it, and until when that counts.
    loss: Option<([u8; 20], u64)>,
    /// The script whose amounts on other shards depend on it.
    amounts: Option<[u8; 20]>,
}

impl Slot {
    fn new(key: &Key, version: Option<Version>, fetched_us: u64) -> Self {
        Self { key: key.clone(), version, fetched_us, hot: None, turns: None, loss: None, amounts: None }
    }
}

impl Default for HotKeys {
    fn default() -> Self {
        let slots = std::array::from_fn(|_| Mutex::default());
        let (until_us, lines_until_us, turns, heat, batch_lines, waiting) = Default::default();
        Self { slots, until_us, lines_until_us, turns, prefers_lines: false, heat, batch_lines, waiting }
    }
}

impl HotKeys {
    fn slot(&self, key: &Key) -> &Mutex<Option<Slot>> {
        &self.slots[BuildHasherDefault::<DefaultHasher>::new().hash_one(key) as usize % SLOTS]
    }

    fn with<T>(&self, key: &Key, action: impl FnOnce(&mut Slot) -> Option<T>) -> Option<T> {
        self.slot(key).lock().as_mut().filter(|slot| slot.key == *key).and_then(action)
    }

    fn prolong(&self, now_us: u64) -> u64 {
        self.until_us.fetch_max(now_us + HOT_US, Ordering::Relaxed);
        now_us + HOT_US
    }

    /// Notes what a request has just fetched. The key is hot if it was found to be otherwise since that request began.
    pub(crate) fn note(&self, key: &Key, fetched: &KeyRecords, [began_us, now_us]: [u64; 2]) {
        let mut guard = self.slot(key).lock();
        let is_hot = |slot: &Slot| slot.hot.as_ref().is_some_and(|(_, until_us)| now_us < *until_us);
        match &mut *guard {
            Some(slot) if slot.key == *key => {
                let has_changed = slot.version != fetched.version() && slot.fetched_us >= began_us;
                let until_us =
                    if has_changed { Some(self.prolong(now_us)) } else { slot.hot.take().map(|it| it.1) };
                let until_us = until_us.filter(|&it| now_us < it && fetched.size_bytes(key) <= MAX_BYTES);
                slot.hot = until_us.map(|until_us| (Arc::new(fetched.clone()), until_us));
                (slot.version, slot.fetched_us) = (fetched.version(), now_us);
            }
            Some(slot)
                if is_hot(slot) || (self.has_lines(now_us) && slot.turns.is_some_and(|it| now_us < it.1)) => {
            }
            other => *other = Some(Slot::new(key, fetched.version(), now_us)),
        }
    }

    /// The records of a hot key. A request keeps them for as long as its attempt lasts.
    pub(crate) fn recall(&self, key: &Key, now_us: u64) -> Option<Arc<KeyRecords>> {
        if now_us >= self.until_us.load(Ordering::Relaxed) {
            return None;
        }
        self.with(key, |slot| {
            let (records, until_us) = slot.hot.as_mut().filter(|(_, until_us)| now_us < *until_us)?;
            if Arc::strong_count(records) > 1 {
                *until_us = self.prolong(now_us);
            }
            Some(records.clone())
        })
    }

    /// A number for a request that takes a turn.
    pub(crate) fn next_turn(&self) -> u64 {
        self.turns.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn note_turn(&self, key: &Key, sha1: [u8; 20], now_us: u64) {
        self.with(key, |slot| slot.turns.replace((sha1, now_us + HOT_US)));
    }

    /// The same for a key that need not be hot yet, and for requests that have not seen it change.
    pub(crate) fn open_line(&self, key: &Key, sha1: [u8; 20], now_us: u64) {
        let mut slot = self.slot(key).lock();
        slot.take_if(|other| other.key != *key);
        slot.get_or_insert_with(|| Slot::new(key, None, 0)).turns = Some((sha1, now_us + HOT_US));
        self.lines_until_us.fetch_max(now_us + 2 * HOT_US, Ordering::Relaxed);
    }

    pub(crate) fn has_lines(&self, now_us: u64) -> bool {
        now_us < self.lines_until_us.load(Ordering::Relaxed)
    }

    pub(crate) fn note_loss(&self, key: &Key, sha1: [u8; 20], now_us: u64) {
        self.with(key, |slot| slot.loss.replace((sha1, now_us + HOT_US)));
    }

    pub(crate) fn note_amounts(&self, key: &Key, sha1: [u8; 20]) {
        self.with(key, |slot| slot.amounts.replace(sha1));
    }

    pub(crate) fn chooses_amounts(&self, key: &Key, sha1: [u8; 20]) -> bool {
        self.with(key, |slot| slot.amounts) == Some(sha1)
    }

    /// At how many keys this script has lately lost a conflict.
    pub(crate) fn keys_lost_at(&self, sha1: [u8; 20], now_us: u64) -> usize {
        let losses = self.slots.iter().filter_map(|slot| slot.lock().as_ref()?.loss);
        losses.filter(|&(other, until_us)| other == sha1 && now_us < until_us).count()
    }

    /// Whether this script has lately had to take a turn for the key.
    pub(crate) fn needs_turn(&self, key: &Key, sha1: [u8; 20], now_us: u64) -> bool {
        self.with(key, |slot| slot.turns).is_some_and(|(other, until_us)| other == sha1 && now_us < until_us)
    }
}

/// The keys at which batches of scripts have lately had to wait in line. The node's other batches then do so at once.
#[derive(Debug, Default)]
pub(crate) struct BatchLines {
    /// Each with the time until which it counts, the earliest first.
    keys: Mutex<Vec<(Key, u64)>>,
    until_us: AtomicU64,
}

impl BatchLines {
    pub fn has_any(&self, now_us: u64) -> bool {
        now_us < self.until_us.load(Ordering::Relaxed)
    }

    /// Whether a batch should line up at `key`. It should if it `has_failed` without, or another lately has.
    pub fn is_due(&self, key: &Key, has_failed: bool, now_us: u64) -> bool {
        let mut keys = self.keys.lock();
        keys.retain(|(other, until_us)| now_us < *until_us && !(has_failed && other == key));
        if has_failed {
            let excess = keys.len().saturating_sub(MAX_LINES - 1);
            keys.drain(..excess);
            keys.push((key.clone(), now_us + LINE_US));
            self.until_us.store(now_us + LINE_US, Ordering::Relaxed);
        }
        keys.iter().any(|(other, _)| other == key)
    }
}
