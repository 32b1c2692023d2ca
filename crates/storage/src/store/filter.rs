//! One Bloom filter for many runs, which says in one cache line which of them may have a key.
//!
//! A lookup that asks each run's hash index gets dearer with every flush, and compactions must rewrite the data only to keep the
//! runs few. But flushes that follow each other can share a filter, and then cost a lookup about as much as one run.
//!
//! A key picks one line, and in it a few words and a rotation for each. Each member has one bit, which it sets in those
//! words, so rotated. Undoing the rotations and intersecting the words leaves the bits of the members that may have the key.
//! The rotations spread each member over the whole line, so members need not be of one size.
//!
//! Bits are never cleared, and no member's bit is given out twice, so a filter is right for
//! every manifest that refers to it, however old. A start finds most of them [on disk](super::filter_files).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use serde::{Deserialize, Serialize};
use skein_env::sync::Mutex;

use super::burst::Burst;

/// Tests have few flushes.
pub(super) const MEMBERS: u32 = if cfg!(test) { 3 } else { u32::BITS };
/// Two bytes a key. A full filter then names some member in vain for about one lookup in sixteen.
const KEYS_PER_LINE: u64 = 32;
const PROBES: u32 = 5;

#[derive(Default)]
#[repr(align(64))]
struct Line([AtomicU32; 16]);

struct Filter {
    lines: Box<[Line]>,
    /// How many members have joined, and with how many keys.
    members: AtomicU32,
    keys: AtomicU64,
    /// The members that have entered all their keys. Any other may have any key.
    complete: AtomicU32,
    /// Held while bits are set, which costs less than setting each atomically.
    entering: Mutex<()>,
}

impl Filter {
    fn new(lines: Box<[Line]>, Fill(members, keys): Fill) -> Arc<Self> {
        let (members, keys, complete) = (members.into(), keys.into(), 0.into());
        Arc::new(Self { lines, members, keys, complete, entering: Mutex::default() })
    }

    fn line_at(&self, hash: u64) -> usize {
        (((hash >> 32) * self.lines.len() as u64) >> 32) as usize
    }

    #[inline]
    fn prefetch(&self, hash: u64, burst: &mut Burst) {
        burst.add(&self.lines, self.line_at(hash));
    }

    /// The key's words, each with its rotation.
    fn probes(&self, hash: u64) -> impl Iterator<Item = (&AtomicU32, u32)> {
        let Line(words) = &self.lines[self.line_at(hash)];
        let fields = (0..PROBES).map(move |probe| (hash >> (9 * probe)) as u32);
        fields.map(|field| (&words[field as usize % 16], field / 16 % 32))
    }

    fn members_with(&self, hash: u64) -> u32 {
        let incomplete = !self.complete.load(Acquire);
        let words = self.probes(hash).map(|(word, rotation)| word.load(Relaxed).rotate_right(rotation));
        words.fold(u32::MAX, |members, word| members & word) | incomplete
    }

    /// A new member's bit, if there is room for one with this many keys. Later members get lower bits.
    fn admit(&self, keys: u64) -> Option<u32> {
        let one_more = |members| (members < MEMBERS).then_some(members + 1);
        let earlier = self.members.fetch_update(Relaxed, Relaxed, one_more).ok()?;
        let fits = self.keys.fetch_add(keys, Relaxed) + keys <= self.lines.len() as u64 * KEYS_PER_LINE;
        fits.then_some(1 << (MEMBERS - 1 - earlier))
    }
}

/// How many members have joined a filter, and with how many keys.
#[derive(Serialize, Deserialize)]
pub(super) struct Fill(u32, u64);

/// A run's part in a filter.
#[derive(Clone)]
pub(super) struct Member {
    filter: Arc<Filter>,
    bit: u32,
}

impl Member {
    /// For a run of this many keys: a part in the filter of the run `below` it, or else in a new one that is made for runs
    /// of its size. `None` if it would not fit in `most_bytes` even alone.
    pub fn above(below: Option<&Self>, keys: u64, most_bytes: u64) -> Option<Self> {
        let join = |filter: Arc<Filter>| Some(Self { bit: filter.admit(keys)?, filter });
        below.and_then(|below| join(below.filter.clone())).or_else(|| {
            let lines = (keys * u64::from(MEMBERS)).div_ceil(KEYS_PER_LINE);
            let lines =
                (0..lines.min(most_bytes / size_of::<Line>() as u64)).map(|_| Line::default()).collect();
            join(Filter::new(lines, Fill(0, 0)))
        })
    }

    /// No part yet, in a filter that has these [words](Self::words) and no complete member.
    pub fn from_words(words: &[u8], fill: Fill) -> Self {
        let lines = words.as_chunks().0.as_chunks().0.iter();
        let lines = lines.map(|line: &[[u8; 4]; 16]| Line(line.map(|word| u32::from_le_bytes(word).into())));
        Self { filter: Filter::new(lines.collect(), fill), bit: 0 }
    }

    /// The contents of its filter.
    pub fn words(&self) -> (Vec<u8>, Fill) {
        let (Filter { lines, members, keys, .. }, mut words) =
            (&*self.filter, Vec::with_capacity(self.filter_bytes() as usize));
        for Line(line) in lines {
            words.extend_from_slice(
                line.each_ref().map(|word| word.load(Relaxed).to_le_bytes()).as_flattened(),
            );
        }
        (words, Fill(members.load(Relaxed), keys.load(Relaxed)))
    }

    /// The part with this bit in the same filter.
    pub fn with_bit(&self, bit: u32) -> Self {
        Self { filter: self.filter.clone(), bit }
    }

    pub fn bit(&self) -> u32 {
        self.bit
    }

    pub fn shares_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.filter, &other.filter)
    }

    pub fn filter_bytes(&self) -> u64 {
        size_of_val(&*self.filter.lines) as u64
    }

    pub fn is_complete(&self) -> bool {
        self.filter.complete.load(Acquire) & self.bit != 0
    }

    /// Prefetches the lines that these key hashes are to [enter](Self::enter).
    pub fn prefetch(&self, hashes: &[u64], burst: &mut Burst) {
        hashes.iter().for_each(|&hash| self.filter.prefetch(hash, burst));
    }

    /// Enters keys by their key hashes.
    pub fn enter(&self, hashes: &[u64]) {
        let _entering = self.filter.entering.lock();
        for &hash in hashes {
            for (word, rotation) in self.filter.probes(hash) {
                word.store(word.load(Relaxed) | self.bit.rotate_left(rotation), Relaxed);
            }
        }
    }

    /// Declares that all the run's keys have been entered.
    pub fn complete(&self) {
        self.filter.complete.fetch_or(self.bit, Release);
    }
}

/// What a lookup asks at once: neighbouring runs that share a filter, or one run that has none.
#[derive(Clone)]
pub(super) struct Group {
    pub runs: Range<usize>,
    filter: Option<Arc<Filter>>,
    /// The runs' bits. The newest has the lowest.
    members: u32,
}

impl Group {
    /// The groups among `runs`. Both go from the newest to the oldest.
    pub fn all_in<Run>(runs: &[Run], member_of: impl Fn(&Run) -> Option<&Member>) -> Vec<Self> {
        let share = |newer: &Run, older: &Run| match (member_of(newer), member_of(older)) {
            (Some(newer), Some(older)) => newer.shares_with(older) && newer.bit < older.bit,
            _ => false,
        };
        let mut end = 0;
        let group = |runs: &[Run]| {
            end += runs.len();
            Self {
                runs: end - runs.len()..end,
                filter: member_of(&runs[0]).map(|member| member.filter.clone()),
                members: runs.iter().map(|run| member_of(run).map_or(1, |member| member.bit)).sum(),
            }
        };
        runs.chunk_by(share).map(group).collect()
    }

    pub fn has_filter(&self) -> bool {
        self.filter.is_some()
    }

    /// Whether its [candidates](Self::candidates) have passed a filter that has all their keys.
    #[inline]
    pub fn is_selective(&self) -> bool {
        self.filter.as_ref().is_some_and(|filter| self.members & !filter.complete.load(Relaxed) == 0)
    }

    pub fn filter_bytes(&self) -> u64 {
        self.filter.as_ref().map_or(0, |filter| size_of_val(&*filter.lines) as u64)
    }

    /// Prefetches the cache line that [`candidates`](Self::candidates) will read.
    #[inline]
    pub fn prefetch(&self, hash: u64, burst: &mut Burst) {
        self.filter.iter().for_each(|filter| filter.prefetch(hash, burst));
    }

    /// Those of its runs that may have the key with this key hash, from the newest to the oldest.
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = usize> {
        let mut left =
            self.members & self.filter.as_ref().map_or(u32::MAX, |filter| filter.members_with(hash));
        std::iter::from_fn(move || {
            let below = left.checked_sub(1)? & !left;
            left &= left - 1;
            Some(self.runs.start + (self.members & below).count_ones() as usize)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::run::Run;

    /// Runs of these sizes from the newest to the oldest, and the hashes that each has entered.
    fn runs(sizes: &[u64], most_bytes: u64) -> (Vec<Run>, Vec<Vec<u64>>) {
        let (mut rng, mut runs, mut hashes) = (fastrand::Rng::with_seed(1), Vec::new(), Vec::new());
        for &keys in sizes.iter().rev() {
            let member = Member::above(runs.first().and_then(Run::member), keys, most_bytes);
            hashes.insert(0, Vec::from_iter((0..keys).map(|_| rng.u64(..))));
            member.iter().for_each(|member| member.enter(&hashes[0]));
            runs.insert(0, Run { member, ..Run::new(Vec::new()) });
        }
        (runs, hashes)
    }

    fn candidates(runs: &[Run], hash: u64) -> Vec<usize> {
        Group::all_in(runs, Run::member).iter().flat_map(|group| group.candidates(hash)).collect()
    }

    #[test]
    fn a_key_is_looked_for_in_its_run_and_seldom_in_another() {
        let (mut runs, mut hashes) = runs(&[900, 50, 1_000, 7, 1_500, 1_200], u64::MAX);
        runs.iter().flat_map(|run| &run.member).for_each(Member::complete);
        // A purge can take a run out of the middle.
        drop((runs.remove(4), hashes.remove(4)));
        let mut in_vain = 0;
        for (at, hash) in
            hashes.iter().enumerate().flat_map(|(at, all)| all.iter().map(move |hash| (at, hash)))
        {
            let found = candidates(&runs, *hash);
            assert!(found.contains(&at) && found.is_sorted());
            in_vain += found.len() - 1;
        }
        assert!(in_vain < 40, "{in_vain}");
    }

    /// Otherwise saved filters would hide keys. They need another name then.
    #[test]
    fn the_place_of_a_keys_bits_does_not_change() {
        let member = Member::from_words(&[0; 7 * 64], Fill(0, 0)).with_bit(1 << 5);
        member.enter(&Vec::from_iter((0..50).map(|key| super::super::encoding::key_hash(&[key], 7))));
        assert_eq!(xxhash_rust::xxh3::xxh3_64(&member.words().0), 4_009_760_217_810_512_265);
    }

    #[test]
    fn a_run_that_has_not_entered_all_its_keys_is_always_asked() {
        let (runs, _) = runs(&[100; 3], u64::MAX);
        runs[1].member.as_ref().unwrap().complete();
        assert_eq!(candidates(&runs, 7), [0, 2]);
    }

    #[test]
    fn a_filter_takes_no_more_than_it_has_room_for() {
        let groups = |sizes, most_bytes| {
            let groups = Group::all_in(&runs(sizes, most_bytes).0, Run::member);
            Vec::from_iter(groups.iter().map(|group| (group.runs.len(), group.has_filter())))
        };
        assert_eq!(groups(&[64; 7], u64::MAX), [(1, true), (3, true), (3, true)]);
        assert_eq!(groups(&[100, 100, 64], u64::MAX), [(1, true), (2, true)]);
        assert_eq!(groups(&[64, 64, 64, 129], 256), [(1, true), (2, true), (1, false)]);
    }
}
