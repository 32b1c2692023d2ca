//! The secret with which a hash table hashes its names. See `journal/secret-seeds.md`.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use siphasher::sip::SipHasher13;

/// The key of a hash function. Without it nobody can find names that collide, and no number of cursors reveals it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableSeed([u8; 8]);

impl From<u64> for TableSeed {
    fn from(secret: u64) -> Self {
        Self(secret.to_le_bytes())
    }
}

impl From<TableSeed> for u64 {
    fn from(TableSeed(bytes): TableSeed) -> Self {
        Self::from_le_bytes(bytes)
    }
}

impl TableSeed {
    /// This is a stored format.
    #[inline]
    pub(crate) fn hash(self, name: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.into(), 0).hash(name)
    }
}

/// How a table's fields are spread over its pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Spread {
    /// At index `i`, the number of pages whose fields, rounded up to a power of two, are 2<sup>i</sup>. The last is not 0.
    pub pages_by_size: Vec<u32>,
    /// A table that was made below level 5 has none.
    pub seed: Option<TableSeed>,
}

/// It is stored as the list of sizes. With a seed, that goes on with the seed's two halves, and a 0.
impl Serialize for Spread {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let secret = self.seed.map(u64::from);
        let tail = secret.map(|secret| [secret as u32, (secret >> 32) as u32, 0]);
        serializer.collect_seq(self.pages_by_size.iter().chain(tail.as_ref().map_or(&[][..], |tail| tail)))
    }
}

impl<'de> Deserialize<'de> for Spread {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let numbers = smallvec::SmallVec::<[u32; 16]>::deserialize(deserializer)?;
        let (sizes, seed) = match numbers[..] {
            [ref sizes @ .., low, high, 0] => (sizes, Some((u64::from(high) << 32 | u64::from(low)).into())),
            ref sizes => (sizes, None),
        };
        Ok(Self { pages_by_size: sizes.to_vec(), seed })
    }
}
