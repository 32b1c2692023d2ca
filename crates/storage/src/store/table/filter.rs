//! A table's Bloom filter, which rules out most keys in a quarter of the hash index's memory. This is a stored format.
//!
//! ```text
//! filter = a word for each bucket of the hash index | checksum
//! ```
//!
//! A word has the bits of its bucket's tags, and says whether the bucket is full. So the filter follows from the hash index alone, and a
//! table that was written without one needs no rewriting. It takes 12 bits a key, and lets about one lookup in a hundred read a bucket in vain.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::hash_index::{self, Bucket};
use crate::store::burst::Burst;

pub(super) const WORD_BYTES: usize = size_of::<Word>();
const CHECKSUM_BYTES: usize = 8;
/// The bit of a word's first half that no tag has.
const FULL: u64 = 1;

/// It has no words while it is not in memory, and then rules nothing out.
#[derive(Clone, Default)]
pub(in crate::store) struct Filter(Arc<[Word]>);

#[derive(Clone, Copy)]
#[repr(align(16))]
struct Word([u64; 2]);

impl Filter {
    pub(super) fn of(buckets: &[Bucket]) -> Self {
        Self(buckets.iter().map(Word::of).collect())
    }

    #[inline]
    pub fn is_loaded(&self) -> bool {
        !self.0.is_empty()
    }

    #[inline]
    pub fn prefetch(&self, hash: u64, burst: &mut Burst) {
        burst.add(&self.0, hash_index::home(hash, self.0.len() as u32) as usize);
    }

    /// Whether the table may have the key with this hash.
    #[inline]
    pub fn passes(&self, hash: u64) -> bool {
        for word in hash_index::path(hash, self.0.len() as u32).map(|number| self.0[number as usize]) {
            match word.may_have(hash) {
                true => return true,
                false if word.is_full() => {}
                false => return false,
            }
        }
        true
    }
}

impl Word {
    fn of(bucket: &Bucket) -> Self {
        let add = |[low, high]: [u64; 2], bits: [u64; 2]| [low | bits[0], high | bits[1]];
        Self(bucket.tags().map(bits_of).fold([if bucket.is_full() { FULL } else { 0 }, 0], add))
    }

    /// Whether its bucket may have the key with this hash.
    #[inline]
    fn may_have(self, hash: u64) -> bool {
        let ([low, high], bits) = (self.0, bits_of(hash_index::tag(hash)));
        bits[0] & !low | bits[1] & !high == 0
    }

    /// Whether a search goes on in the next bucket.
    fn is_full(self) -> bool {
        self.0[0] & FULL != 0
    }
}

/// Three in each half.
#[inline]
fn bits_of(tag: [u8; 2]) -> [u64; 2] {
    let spread = u64::from(u16::from_le_bytes(tag)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (spread ^ spread >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let bit = |field: u32| 1 << (mixed >> (58 - 6 * field) & 63);
    [(bit(0) | bit(1) | bit(2)) & !FULL, bit(3) | bit(4) | bit(5)]
}

/// The size of the stored filter for this many buckets.
pub(super) fn stored_bytes(buckets: u32) -> usize {
    buckets as usize * WORD_BYTES + CHECKSUM_BYTES
}

/// The filter for these buckets, as it is stored.
pub(super) fn seal(salt: u64, buckets: &[Bucket]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(stored_bytes(buckets.len() as u32));
    for Word(halves) in buckets.iter().map(Word::of) {
        bytes.extend_from_slice([halves[0].to_le_bytes(), halves[1].to_le_bytes()].as_flattened());
    }
    bytes.extend(xxh3_64_with_seed(&bytes, salt).to_le_bytes());
    bytes
}

/// Undoes [`seal`], unless the bytes have changed.
pub(super) fn unseal(salt: u64, bytes: &[u8]) -> Option<Filter> {
    let (words, checksum) = bytes.split_last_chunk::<CHECKSUM_BYTES>()?;
    let is_intact = *checksum == xxh3_64_with_seed(words, salt).to_le_bytes();
    let words = words.as_chunks().0.as_chunks().0.iter();
    is_intact.then(|| {
        Filter(words.map(|[low, high]| Word([u64::from_le_bytes(*low), u64::from_le_bytes(*high)])).collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_passes_every_key_and_one_other_in_a_hundred() {
        let mut rng = fastrand::Rng::with_seed(1);
        let keys = Vec::from_iter((0..100_000).map(|_| (rng.u64(..), 0)));
        let filter = unseal(7, &seal(7, &hash_index::build(7, &keys))).unwrap();
        assert!(keys.iter().all(|&(hash, _)| filter.passes(hash)));
        let in_vain = (0..100_000).filter(|_| filter.passes(rng.u64(..))).count();
        assert!(in_vain < 1_200, "{in_vain}");
    }

    #[test]
    fn any_flipped_bit_is_noticed_and_so_is_the_filter_of_another_table() {
        let bytes = seal(7, &hash_index::build(7, &[(1, 0), (u64::MAX, 0)]));
        assert!(unseal(7, &bytes).is_some() && unseal(8, &bytes).is_none());
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(unseal(7, &flipped).is_none());
        }
    }

    #[test]
    fn the_format_does_not_change() {
        let keys = Vec::from_iter((1..=1_000_u64).map(|key| (xxh3_64_with_seed(&[], key), 0)));
        let bytes = seal(7, &hash_index::build(7, &keys));
        assert_eq!((bytes.len(), xxh3_64_with_seed(&bytes, 0)), (1_464, 2_853_121_262_143_386_596));
    }
}
