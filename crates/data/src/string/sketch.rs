//! HyperLogLogs, which are strings in Redis's own format. So they can be imported and exported, and give the same counts.
//!
//! A **register** stands for one class of hashes. Its **rank** is the furthest place at which one of those has had its lowest set bit.
//! A *dense* string has all registers, and a *sparse* one has runs of equal ones. See `journal/hyperloglog.md`.

use serde::{Deserialize, Serialize};

use crate::{Blob, StepError};

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
/// The most that a register can come to hold: the other bits of a hash, and one.
const MAX_RANK: usize = 64 - INDEX_BITS as usize + 1;

/// The fifth byte says whether it is sparse. The last marks the count that Redis keeps there as outdated.
const HEADER: [u8; 16] = *b"HYLL\0\0\0\0\0\0\0\0\0\0\0\x80";
/// Each register has six bits.
const DENSE_BYTES: usize = REGISTERS * 6 / 8;
const MAX_SPARSE_BYTES: usize = 3_000;
const MAX_SPARSE_RANK: u8 = 32;

/// The registers that are not 0, in order, each with its rank. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sketch(Vec<(u16, u8)>);

/// MurmurHash64A, with Redis's seed.
fn hash(element: &[u8]) -> u64 {
    const FACTOR: u64 = 0xc6a4_a793_5bd1_e995;
    let mix = |word: u64| word ^ (word >> 47);
    let (words, tail) = element.as_chunks();
    let mut hash = 0xadc8_3b19 ^ (element.len() as u64).wrapping_mul(FACTOR);
    for &word in words {
        let word = mix(u64::from_le_bytes(word).wrapping_mul(FACTOR)).wrapping_mul(FACTOR);
        hash = (hash ^ word).wrapping_mul(FACTOR);
    }
    if !tail.is_empty() {
        hash = (hash ^ tail.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte))).wrapping_mul(FACTOR);
    }
    mix(mix(hash).wrapping_mul(FACTOR))
}

/// Whether it is dense, and what follows its header.
fn open(string: &[u8]) -> Result<(bool, &[u8]), StepError> {
    match string.split_at_checked(HEADER.len()) {
        Some(([b'H', b'Y', b'L', b'L', 0, ..], body)) if body.len() == DENSE_BYTES => Ok((true, body)),
        Some(([b'H', b'Y', b'L', b'L', 1, ..], body)) => Ok((false, body)),
        _ => Err(StepError::NoHyperLogLog),
    }
}

/// The bits of four registers.
fn quartet([low, middle, high]: [u8; 3]) -> u32 {
    u32::from_le_bytes([low, middle, high, 0])
}

/// Calls `visit` with each register that is not 0, and its rank.
fn visit(string: &[u8], mut visit: impl FnMut(u16, u8)) -> Result<(), StepError> {
    let ((is_dense, mut body), mut next) = (open(string)?, 0);
    if is_dense {
        for (&bytes, first) in body.as_chunks().0.iter().zip((0..).step_by(4)) {
            let ranks = (0..4).map(|at| (first + at, (quartet(bytes) >> (6 * at) & 63) as u8));
            ranks.filter(|(_, rank)| *rank > 0).for_each(|(register, rank)| visit(register, rank));
        }
        return Ok(());
    }
    while !body.is_empty() && next < REGISTERS as u16 {
        let (rank, more);
        (rank, more, body) = match body {
            [byte @ 0x80..=0xff, rest @ ..] => (1 + (byte >> 2 & 31), u16::from(byte & 3), rest),
            [byte @ 0..0x40, rest @ ..] => (0, u16::from(*byte), rest),
            [byte, low, rest @ ..] => (0, u16::from_be_bytes([byte & 63, *low]), rest),
            _ => break,
        };
        if rank > 0 {
            (next..=next + more).for_each(|register| visit(register, rank));
        }
        next += more + 1;
    }
    if body.is_empty() && next == REGISTERS as u16 { Ok(()) } else { Err(StepError::CorruptHyperLogLog) }
}

/// How many elements a string has seen, and the work of finding that out, as a [cost](crate::Cost).
pub(super) fn count(string: &[u8]) -> Result<(i64, u64), StepError> {
    let mut counts = [0; 64];
    visit(string, |_, rank| counts[usize::from(rank)] += 1)?;
    Ok((estimate(counts), 4 * string.len() as u64))
}

/// Ertl's estimator, "New cardinality estimation algorithms for HyperLogLog sketches" (2017), as Redis works it out. It takes how many
/// registers have each rank above 0. Its operations are all rounded exactly, so every replica gets the same.
fn estimate(counts: [u32; 64]) -> i64 {
    let (all, used) = (REGISTERS as f64, f64::from(counts.iter().sum::<u32>()));
    let full = all * tau((all - f64::from(counts[MAX_RANK])) / all);
    let sum = counts[1..MAX_RANK].iter().rfold(full, |sum, &count| (sum + f64::from(count)) * 0.5);
    (0.5 / std::f64::consts::LN_2 * all * all / (sum + all * sigma((all - used) / all))).round() as i64
}

impl Sketch {
    /// That of these elements.
    pub fn of<'a>(elements: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let rank = |hash: u64| 1 + (hash >> INDEX_BITS | 1 << (MAX_RANK - 1)).trailing_zeros() as u8;
        let ranks = elements.into_iter().map(hash).map(|hash| ((hash % REGISTERS as u64) as u16, rank(hash)));
        Self::default().with(ranks)
    }

    /// The union of the strings that `next` gives until it has no more. Its work grows only with their sizes.
    pub fn union<E: From<StepError>>(mut next: impl FnMut() -> Result<Option<Blob>, E>) -> Result<Self, E> {
        let mut ranks = vec![0; REGISTERS];
        while let Some(string) = next()? {
            // A corrupt string can run past the last register.
            visit(&string, |register, rank| {
                ranks.get_mut(usize::from(register)).into_iter().for_each(|old| *old = rank.max(*old));
            })?;
        }
        Ok(Self((0..).zip(ranks).filter(|(_, rank)| *rank > 0).collect()))
    }

    /// The union with what this string holds.
    pub fn with_string(self, string: &[u8]) -> Result<Self, StepError> {
        let mut ranks = Vec::new();
        visit(string, |register, rank| ranks.push((register, rank)))?;
        Ok(self.with(ranks))
    }

    fn with(mut self, ranks: impl IntoIterator<Item = (u16, u8)>) -> Self {
        self.0.extend(ranks);
        // This sort merges what is in order already.
        self.0.sort_by_key(|&(register, rank)| (register, std::cmp::Reverse(rank)));
        self.0.dedup_by_key(|(register, _)| *register);
        self
    }

    /// How many elements it has seen.
    pub fn count(&self) -> i64 {
        let mut counts = [0; 64];
        self.ranks().for_each(|(_, rank)| counts[usize::from(rank)] += 1);
        estimate(counts)
    }

    /// The number of its registers that are not 0.
    pub fn size(&self) -> usize {
        self.0.len()
    }

    /// One that has come from a peer may hold anything.
    fn ranks(&self) -> impl Iterator<Item = (u16, u8)> {
        self.0.iter().copied().filter(|&(at, rank)| usize::from(at) < REGISTERS && (1..64).contains(&rank))
    }

    /// The string with this added, unless that is the same. And the work that it has taken.
    pub(super) fn added_to(&self, string: Option<&[u8]>) -> Result<(Option<Blob>, u64), StepError> {
        let own_bytes = 16 * self.size() as u64;
        if let Some(string) = string.filter(|string| open(string).is_ok_and(|(is_dense, _)| is_dense)) {
            let (new, has_changed) = self.added_to_dense(string.to_vec());
            return Ok((has_changed.then_some(new), own_bytes + DENSE_BYTES as u64 / 8));
        }
        let old = string.map(|string| Self::default().with_string(string)).transpose()?;
        let new = old.clone().unwrap_or_default().with(self.ranks());
        let dense = || new.added_to_dense([&HEADER[..], &[0; DENSE_BYTES]].concat()).0;
        let string_bytes = string.map_or(0, <[u8]>::len) as u64;
        let encoded = (old.as_ref() != Some(&new)).then(|| new.sparse().unwrap_or_else(dense));
        Ok((encoded, own_bytes + string_bytes + 16 * new.size() as u64))
    }

    fn added_to_dense(&self, mut string: Vec<u8>) -> (Blob, bool) {
        let mut has_changed = false;
        // Redis may have left its count there.
        string[HEADER.len() - 1] |= 0x80;
        for (register, rank) in self.ranks() {
            let bytes = &mut string[HEADER.len()..].as_chunks_mut().0[usize::from(register / 4)];
            let (bits, shift) = (quartet(*bytes), 6 * (register % 4));
            if bits >> shift & 63 < rank.into() {
                let [new @ .., _] = (bits & !(63 << shift) | u32::from(rank) << shift).to_le_bytes();
                (*bytes, has_changed) = (new, true);
            }
        }
        (string.into(), has_changed)
    }

    /// `None` if that is too long, or cannot hold a rank.
    fn sparse(&self) -> Option<Blob> {
        let (mut string, mut next) = (HEADER.to_vec(), 0);
        string[4] = 1;
        let runs = self.0.chunk_by(|one, other| (one.0 + 1, one.1) == *other).flat_map(|run| run.chunks(4));
        // The last stands for the end.
        for (first, rank, length) in
            runs.map(|it| (it[0].0, it[0].1, it.len())).chain([(REGISTERS as u16, 0, 0)])
        {
            match first - next {
                0 => {}
                zeros @ ..=64 => string.push(zeros as u8 - 1),
                zeros => string.extend((0x4000 | (zeros - 1)).to_be_bytes()),
            }
            if rank > MAX_SPARSE_RANK || string.len() > MAX_SPARSE_BYTES {
                return None;
            }
            string.extend((length > 0).then(|| 0x80 | (rank - 1) << 2 | (length as u8 - 1)));
            next = first + length as u16;
        }
        Some(string.into())
    }
}

/// Adds terms to `sum` until they no longer change it.
fn converge(mut sum: f64, mut term: impl FnMut() -> f64) -> f64 {
    loop {
        let next = sum + term();
        if std::mem::replace(&mut sum, next) == next {
            return sum;
        }
    }
}

/// The correction for the share of the registers that are empty.
fn sigma(mut share: f64) -> f64 {
    if share == 1.0 {
        return f64::INFINITY;
    }
    let mut weight = 0.5;
    converge(share, || {
        (share, weight) = (share * share, 2.0 * weight);
        share * weight
    })
}

/// The same for the share that are not full.
fn tau(mut share: f64) -> f64 {
    if share == 0.0 || share == 1.0 {
        return 0.0;
    }
    let mut weight = 1.0;
    let sum = converge(1.0 - share, || {
        (share, weight) = (share.sqrt(), 0.5 * weight);
        -(1.0 - share) * (1.0 - share) * weight
    });
    sum / 3.0
}

#[test]
fn any_string_behind_a_header_is_counted_or_refused() {
    let dense = |byte| [&HEADER[..], &[byte; DENSE_BYTES]].concat();
    let sparse = |[one, two]: [u8; 2]| [&b"HYLL\x01"[..], &[0; 11], &[0x7f, 0xfd, one, two]].concat();
    let odd = Sketch(vec![(u16::MAX, 1), (7, 0), (9, 200), (16_383, 63), (3, 33)]);
    for string in (0..=255).map(dense).chain((0..=u16::MAX).map(|it| sparse(it.to_be_bytes()))) {
        let (counted, added) = (count(&string), odd.added_to(Some(&string)));
        assert_eq!(counted.is_ok(), added.is_ok());
        if let Ok(sketch) = Sketch::default().with_string(&string) {
            let copy = sketch.added_to(None).unwrap().0.unwrap();
            assert_eq!(counted.unwrap().0, sketch.count());
            assert_eq!(Sketch::default().with_string(&copy), Ok(sketch));
        }
    }
}
