//! How often a node's scripts have lately contended for a key. That tells a popular train from a wallet which two sales share.
//!
//! It only guides the choice of a decider and of lines, so nothing here need be exact.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use parking_lot::Mutex;
use skein_data::Key;

const CELLS: usize = 256;

/// Counts are halved this often.
const HALF_LIFE_US: u64 = 1_000_000;

/// A count is comparable to one that is at most this many times as high.
const COMPARABLE: u32 = 8;

/// No attempt is answered sooner, so a request that comes within this time of one is from another client.
const QUICKEST_US: u64 = 100;

/// So many overlapping attempts make a crowd.
const CROWD: u32 = 8;

pub(crate) fn is_comparable(count: u32, highest: u32) -> bool {
    count.saturating_mul(COMPARABLE) >= highest
}

#[derive(Debug)]
pub(crate) struct Heat([Mutex<Cell>; CELLS]);

/// Each use of another key takes one from the count, and that key gets the cell at 0. So a key keeps it if it has most of the uses.
#[derive(Debug, Default)]
struct Cell {
    hash: u64,
    attempts: u32,
    /// Those whose requests were under way when another attempt was made, and when the last was.
    overlaps: u32,
    last_us: u64,
    starved: u32,
    period: u64,
    /// The scripts that have been new in this period.
    scripts: [Option<[u8; 20]>; 4],
}

impl Default for Heat {
    fn default() -> Self {
        Self(std::array::from_fn(|_| Mutex::default()))
    }
}

impl Heat {
    fn with<T>(&self, key: &Key, now_us: u64, action: impl FnOnce(&mut Cell, u64) -> T) -> T {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(key);
        let cell = &mut *self.0[hash as usize % CELLS].lock();
        let halvings = (now_us / HALF_LIFE_US).saturating_sub(cell.period);
        let halve = |count: u32| count.unbounded_shr(halvings.min(32) as u32);
        [cell.attempts, cell.overlaps, cell.starved] =
            [cell.attempts, cell.overlaps, cell.starved].map(halve);
        if halvings > 0 {
            (cell.period, cell.scripts) = (cell.period + halvings, Default::default());
        }
        action(cell, hash)
    }

    /// Counts an attempt that depends on the key, of a request that came at `began_us`. Returns whether the key [is crowded](Self::is_crowded).
    pub fn note_attempt(&self, key: &Key, [began_us, now_us]: [u64; 2]) -> bool {
        self.with(key, now_us, |cell, hash| {
            match cell.attempts {
                _ if cell.hash == hash => {
                    cell.attempts = cell.attempts.saturating_add(1);
                    cell.overlaps =
                        cell.overlaps.saturating_add((began_us < cell.last_us + QUICKEST_US).into());
                    cell.last_us = now_us;
                }
                0 => {
                    *cell =
                        Cell { hash, attempts: 1, last_us: now_us, period: cell.period, ..Cell::default() }
                }
                _ => cell.attempts -= 1,
            }
            cell.hash == hash && cell.overlaps >= CROWD
        })
    }

    /// Returns true about once a second for each of the first few scripts at a key.
    pub fn is_new_script(&self, key: &Key, sha1: [u8; 20], now_us: u64) -> bool {
        self.with(key, now_us, |cell, _| {
            let place = cell.scripts.iter_mut().find(|other| other.is_none_or(|other| other == sha1));
            place.is_some_and(|place| place.replace(sha1).is_none())
        })
    }

    pub fn attempts(&self, key: &Key, now_us: u64) -> u32 {
        self.with(key, now_us, |cell, hash| if cell.hash == hash { cell.attempts } else { 0 })
    }

    /// Whether several requests at once have lately wanted the key. That shows before any of them has lost a conflict.
    pub fn is_crowded(&self, key: &Key, now_us: u64) -> bool {
        self.with(key, now_us, |cell, hash| cell.hash == hash && cell.overlaps >= CROWD)
    }

    /// Counts a request that has starved at the key. Returns whether that is common there.
    pub fn note_starved(&self, key: &Key, now_us: u64) -> bool {
        self.with(key, now_us, |cell, hash| {
            cell.starved = cell.starved.saturating_add((cell.hash == hash).into());
            cell.hash != hash || is_comparable(cell.starved, cell.attempts)
        })
    }
}

#[test]
fn a_popular_key_stands_out_among_many_others_and_then_cools() {
    let (heat, train) = (Heat::default(), Key::data("train"));
    let wallets = Vec::from_iter((0..10_000).map(|rider| Key::data(format!("wallet{rider}"))));
    wallets.iter().flat_map(|wallet| [wallet, &train]).for_each(|key| _ = heat.note_attempt(key, [0, 1]));
    let attempts = heat.attempts(&train, 0);
    assert!(attempts > 9_000 && wallets.iter().all(|wallet| heat.attempts(wallet, 0) <= 1));
    assert!(heat.is_crowded(&train, 1) && !heat.note_starved(&train, 1));
    assert_eq!(heat.attempts(&train, 2 * HALF_LIFE_US), attempts / 4);
    assert!(heat.note_starved(&train, 100 * HALF_LIFE_US));
}
