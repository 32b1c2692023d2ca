//! The unit of a change log, on disk and on the way to a reader.
//!
//! ```text
//! length of the head (1 byte) | head | its checksum (8 bytes) | changes
//! ```

use serde::{Deserialize, Serialize};
use skein_data::{Acl, Change};
use skein_format::{Edge, Index, Stretch, encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Seeds the checksum of a head. Raise it with any change to this format: older frames then count as a gap.
const VERSION: u64 = 1;

/// It ends the head of a stretch that [has its receipts](Stretch::has_receipts). Readers of 0.2.0 do not look there.
const HAS_RECEIPTS: u8 = 1;

/// The changes that a stretch of a shard's log has delivered.
#[derive(Clone, Debug, PartialEq)]
pub struct Frame {
    /// The stretch.
    pub stretch: Stretch,
    /// All its changes in the order of delivery, each with its encoded size.
    pub changes: Vec<(Change, usize)>,
}

/// What precedes a frame's changes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Head {
    /// The frame's stretch.
    pub stretch: Stretch,
    body_bytes: u64,
    body_checksum: u64,
}

impl Head {
    /// No head is longer, with its length and its checksum.
    pub const MAX_BYTES: usize = 1 + u8::MAX as usize + size_of::<u64>();

    /// What to put before `body`, which is the changes [encoded](encode) one after another.
    pub fn encode(stretch: Stretch, body: &[u8]) -> Vec<u8> {
        let mut bytes = vec![0];
        encode(&Self { stretch, body_bytes: body.len() as u64, body_checksum: xxh3_64(body) }, &mut bytes);
        bytes.extend(stretch.has_receipts.then_some(HAS_RECEIPTS));
        bytes[0] = u8::try_from(bytes.len() - 1).expect("a head has only a few numbers");
        bytes.extend(xxh3_64_with_seed(&bytes[1..], VERSION).to_le_bytes());
        bytes
    }

    /// The head with which `bytes` begin and the size of its whole frame, unless it is torn or damaged.
    pub fn decode(bytes: &[u8]) -> Option<(Self, u64)> {
        let (&length, rest) = bytes.split_first()?;
        let (encoded, rest) = rest.split_at_checked(length.into())?;
        let is_intact = *rest.first_chunk()? == xxh3_64_with_seed(encoded, VERSION).to_le_bytes();
        let (mut head, added) = postcard::take_from_bytes::<Self>(encoded).ok().filter(|_| is_intact)?;
        head.stretch.has_receipts = added.first() == Some(&HAS_RECEIPTS);
        Some((head, head.body_bytes.checked_add((1 + encoded.len() + size_of::<u64>()) as u64)?))
    }
}

impl Frame {
    /// Takes the first frame off `bytes`, unless it is torn or damaged.
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (head, frame_bytes) = Head::decode(bytes)?;
        let (frame, rest) = bytes.split_at_checked(frame_bytes.try_into().ok()?)?;
        let mut body = &frame[frame.len() - head.body_bytes as usize..];
        if xxh3_64(body) != head.body_checksum {
            return None;
        }
        let mut changes = Vec::new();
        while !body.is_empty() {
            let (change, left) = postcard::take_from_bytes(body).ok()?;
            changes.push((change, body.len() - left.len()));
            body = left;
        }
        *bytes = rest;
        Some(Self { stretch: head.stretch, changes })
    }
}

/// These frames with only what a restricted user may read. They end before a damaged one, as a reader would.
pub fn restrict(mut frames: &[u8], acl: &Acl) -> Vec<u8> {
    let mut restricted = Vec::new();
    while let Some(Frame { stretch, changes }) = Frame::take(&mut frames) {
        let mut body = Vec::new();
        for (mut change, _) in changes {
            change.restrict_to(acl);
            encode(&change, &mut body);
        }
        restricted.extend([Head::encode(stretch, &body), body].concat());
    }
    restricted
}

/// Which of a shard's changes a reader lacks: those that are beyond both bounds. It means the same to every replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Want {
    /// A counter of timestamps.
    pub above: u64,
    /// A block of the log.
    pub after: Index,
}

impl Want {
    /// Whether the reader lacks nothing before this place in the log.
    pub fn is_past(self, edge: Edge) -> bool {
        edge.index <= self.after || edge.highest <= self.above
    }
}
