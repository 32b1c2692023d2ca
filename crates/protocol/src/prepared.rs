//! A transaction made ready for a replica. Cutting and encoding need no replica, so a host can do them on another
//! thread than the one that limits a busy shard.

use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use skein_data::{Blob, Part, ShardId, SlotMap, Transaction};
use smallvec::SmallVec;

/// A transaction, cut into a share for each shard that it touches.
#[derive(Clone, Debug)]
pub struct Prepared {
    pub(crate) shares: SmallVec<[(ShardId, Arc<Share>); 2]>,
    pub(crate) writes: bool,
    pub(crate) bytes: usize,
}

impl Prepared {
    /// Prepares `transaction` for a cluster with these slots.
    pub fn new(transaction: Transaction, slots: &SlotMap) -> Self {
        let (writes, bytes) = (transaction.writes(), transaction.size_bytes());
        let shares = transaction.cut(slots).into_iter().map(|(shard, part)| (shard, Arc::new(part.into())));
        Self { shares: shares.collect(), writes, bytes }
    }

    /// What `shard` is to do, if anything.
    pub fn part(&self, shard: ShardId) -> Option<&Part> {
        self.shares.iter().find(|(other, _)| *other == shard).map(|(_, share)| &share.part)
    }

    /// Roughly the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        self.bytes
    }
}

/// A part together with its encoding, which is made once, and then serves for messages and for the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Share {
    part: Part,
    packed: Packed,
}

/// A part as the log holds it. Only whoever runs it unpacks it, which on a follower is not the thread that acks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Packed(Blob);

impl Packed {
    /// The part.
    pub fn unpack(&self) -> Part {
        postcard::from_bytes(&self.0).expect("a checksummed block holds whole parts")
    }
}

impl Share {
    pub(crate) fn packed(&self) -> &Packed {
        &self.packed
    }
}

impl From<Part> for Share {
    fn from(part: Part) -> Self {
        let packed = match postcard::to_slice(&part, &mut [0; 1024]) {
            Ok(bytes) => Blob::new(bytes),
            Err(_) => postcard::to_stdvec(&part).expect("a part can be encoded").into(),
        };
        Self { part, packed: Packed(packed) }
    }
}

impl From<&Packed> for Share {
    fn from(packed: &Packed) -> Self {
        Self { part: packed.unpack(), packed: packed.clone() }
    }
}

impl Deref for Share {
    type Target = Part;

    fn deref(&self) -> &Part {
        &self.part
    }
}

impl Serialize for Share {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.packed.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Share {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let packed = Packed::deserialize(deserializer)?;
        Ok(Self { part: postcard::from_bytes(&packed.0).map_err(de::Error::custom)?, packed })
    }
}
