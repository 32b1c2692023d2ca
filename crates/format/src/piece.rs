//! What a node sends to a backup: a **piece**, which is all rows of some neighbouring slots, from one checkpoint.

use serde::{Deserialize, Serialize};
use skein_data::{Rows, ShardId, Timestamp};

use crate::{Index, encode};

/// Where a piece stands among the changes to its slots. This is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceSource {
    /// The slots' owner.
    pub shard: ShardId,
    /// Since when. The piece has all changes of earlier owners.
    pub epoch: Timestamp,
    /// It has this owner's changes up to this block.
    pub index: Index,
    /// It has no change with a larger counter.
    pub highest: u64,
    /// A deadline in it, less this, is a Unix time.
    pub offset_ms: i64,
    /// It may lack the tokens that were sent before this.
    pub token_floor_ms: u64,
}

/// A piece travels as these, in this order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PieceFrame {
    /// Any number of these, slot by slot. In each slot, keys come first.
    Rows(Rows),
    /// All have been sent.
    End {
        /// The piece's last slot.
        last: u16,
        /// Its checkpoint.
        source: PieceSource,
    },
}

impl PieceFrame {
    /// Its length, and then itself.
    pub fn to_bytes(&self) -> Vec<u8> {
        const LENGTH_BYTES: usize = size_of::<u32>();
        let mut bytes = vec![0; LENGTH_BYTES];
        encode(self, &mut bytes);
        let length = (bytes.len() - LENGTH_BYTES) as u32;
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes
    }

    /// Takes the first frame out of `received`, unless it has not all come.
    pub fn take(received: &mut Vec<u8>) -> Option<postcard::Result<Self>> {
        let (length, rest) = received.split_first_chunk()?;
        let encoded = rest.get(..u32::from_le_bytes(*length) as usize)?;
        let (frame, bytes) = (postcard::from_bytes(encoded), length.len() + encoded.len());
        received.drain(..bytes);
        Some(frame)
    }
}
