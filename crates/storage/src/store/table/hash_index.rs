//! The hash index: a hash table from each of a table's keys to the block that holds it.
//!
//! It stores no keys, only a 16-bit tag of each, so it takes about six bytes a key and sends about one lookup
//! in 6,000 to a block in vain. A bucket is one cache line. A key lies in the first bucket from its home on
//! that had room, so a search ends at the first bucket that is not full. Each bucket has its own checksum,
//! and can be read from the file alone.

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const BUCKET_BYTES: usize = 64;
const ENTRIES: usize = 15;
/// About one bucket in six is then full.
const MEAN_ENTRIES: usize = 11;
const CHECKED_BYTES: usize = 4 * ENTRIES;
const NO_TAG: [u8; 2] = [0; 2];

/// Fifteen tags, fifteen block numbers, and a checksum.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Bucket(pub [u8; BUCKET_BYTES]);

impl Bucket {
    pub fn unseal(salt: u64, number: u32, bytes: [u8; BUCKET_BYTES]) -> Option<Self> {
        Some(Self(bytes)).filter(|bucket| bucket.checksum(salt, number) == bytes[CHECKED_BYTES..])
    }

    pub fn is_full(&self) -> bool {
        self.pairs()[ENTRIES - 1] != NO_TAG
    }

    pub fn tags(&self) -> impl Iterator<Item = [u8; 2]> {
        self.pairs()[..ENTRIES].iter().copied().filter(|&tag| tag != NO_TAG)
    }

    /// The blocks that may hold the key with this hash.
    pub fn blocks_for(&self, hash: u64) -> impl Iterator<Item = u16> {
        let (tag, pairs) = (tag(hash), self.pairs());
        // Nearly always none matches. Sixteen numbers are compared all at once, and the one too many does no harm.
        let number = u16::from_le_bytes;
        let any =
            pairs[..=ENTRIES].iter().fold(0, |any, pair| any | u16::from(number(*pair) == number(tag))) != 0;
        (0..if any { ENTRIES } else { 0 })
            .filter(move |&at| pairs[at] == tag)
            .map(|at| u16::from_le_bytes(pairs[ENTRIES + at]))
    }

    fn pairs(&self) -> &[[u8; 2]] {
        self.0.as_chunks().0
    }

    fn checksum(&self, salt: u64, number: u32) -> [u8; 4] {
        (xxh3_64_with_seed(&self.0[..CHECKED_BYTES], salt ^ u64::from(number)) as u32).to_le_bytes()
    }
}

/// Makes the hash index for keys with these hashes and blocks.
pub(super) fn build(salt: u64, keys: &[(u64, u16)]) -> Vec<Bucket> {
    let count = keys.len() / MEAN_ENTRIES + 1;
    let (mut buckets, mut used) = (vec![Bucket([0; BUCKET_BYTES]); count], vec![0_u8; count]);
    for &(hash, block) in keys {
        let has_room = |&number: &u32| usize::from(used[number as usize]) < ENTRIES;
        let number = path(hash, count as u32).find(has_room).expect("there is room to spare") as usize;
        let (pairs, at) = (buckets[number].0.as_chunks_mut().0, usize::from(used[number]));
        (pairs[at], pairs[ENTRIES + at]) = (tag(hash), block.to_le_bytes());
        used[number] += 1;
    }
    for (bucket, number) in buckets.iter_mut().zip(0..) {
        let checksum = bucket.checksum(salt, number);
        bucket.0[CHECKED_BYTES..].copy_from_slice(&checksum);
    }
    buckets
}

/// The bucket, of `count`, at which the search for a hash begins.
pub(super) fn home(hash: u64, count: u32) -> u32 {
    (((hash >> 32) * u64::from(count)) >> 32) as u32
}

/// The buckets to search, in order.
pub(super) fn path(hash: u64, count: u32) -> impl Iterator<Item = u32> {
    let home = home(hash, count);
    (home..count).chain(0..home)
}

#[inline]
pub(super) fn tag(hash: u64) -> [u8; 2] {
    (hash as u16).max(1).to_le_bytes()
}
