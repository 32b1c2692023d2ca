//! The on-disk format of a frame, which is the WAL record of one save.
//!
//! ```text
//! magic | six header fields | body length | body checksum | header checksum | body | zeros to a whole page
//! ```
//!
//! The body ends in the frame's [`Stamp`] and the hard state's lineage, unless an earlier release wrote it, and is [compressed](crate::compression).
//! All before it are little-endian `u64`s. The checksums are seeded with a random salt of the log's
//! own, so that no client can store a value that recovery would take for a frame. On disk it is cut into [`sector`]s.

use serde::{Deserialize, Serialize};
use skein_format::{Block, HardState, Position};
use skein_seal::{NO_STAMP, Stamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::sector;
use crate::compression::{self, Buffer, TightPacker};
use crate::files::Pages;

const MAGIC: u64 = u64::from_le_bytes(*b"skeinlg1");
const WORDS: usize = 10;
const HEADER_BYTES: usize = WORDS * 8;

/// About the most that a body takes besides its blocks, and a block besides its payload. A buffer that grew would be copied.
const BODY_BYTES: usize = 1 << 10;
const BLOCK_HEAD_BYTES: usize = 16;

/// The frame's sequence number, and the range of the log that is live after it.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Header {
    /// Counts frames.
    pub number: u64,
    /// Whether the frame changes the blocks. If so it is edit number `end_edit - 1`.
    pub is_edit: bool,
    /// The log's blocks come from the edits `first_edit..end_edit`.
    pub first_edit: u64,
    pub end_edit: u64,
    /// The log's blocks are those after `base_index`, up to and including `last_index`.
    pub base_index: u64,
    pub last_index: u64,
}

/// A frame's payload. It is written from borrowed blocks and read into owned ones.
#[derive(Serialize, Deserialize)]
pub(super) struct Body<Blocks = Vec<Block>> {
    pub hard: HardState,
    pub base: Position,
    pub after_index: u64,
    pub blocks: Blocks,
}

impl Body {
    /// Reads the body of an intact [`Frame`].
    pub fn decode(packed: &[u8]) -> Option<(Self, Stamp)> {
        let mut buffer = Buffer::new();
        let (mut body, rest): (Self, _) =
            postcard::take_from_bytes(compression::unpack(packed, &mut buffer)?).ok()?;
        let (stamp, rest) = rest
            .split_first_chunk()
            .map_or((NO_STAMP, rest), |(stamp, rest)| (Stamp::from_le_bytes(*stamp), rest));
        body.hard.lineage =
            if rest.is_empty() { body.hard.assumed_lineage() } else { postcard::from_bytes(rest).ok()? };
        Some((body, stamp))
    }
}

/// A frame whose header is intact. Its body may not be.
pub(super) struct Frame {
    pub header: Header,
    /// The room that it takes.
    pub bytes: usize,
    pub body: Result<Vec<u8>, DecodeError>,
}

/// Why a header or a body cannot be read.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DecodeError {
    /// It was never written, or only in part, or has been written over.
    Incomplete,
    Damaged,
}

/// The memory that encoding a frame takes.
#[derive(Default)]
pub(super) struct Room {
    pages: Pages,
    packer: TightPacker,
}

/// Lays out a frame in `room`.
pub(super) fn encode<'a>(
    room: &'a mut Room,
    salt: u64,
    header: Header,
    body: &Body<&[Block]>,
    stamp: Stamp,
) -> &'a [u8] {
    let blocks_bytes: usize = body.blocks.iter().map(|block| block.payload.len() + BLOCK_HEAD_BYTES).sum();
    let mut plain = Vec::with_capacity(blocks_bytes + BODY_BYTES);
    skein_data::encode(&(body, stamp.to_le_bytes(), body.hard.lineage), &mut plain);
    let packed = room.packer.pack(&plain);
    let (body_bytes, body_checksum) = (packed.len(), xxh3_64_with_seed(&packed, salt));
    let pages = room.pages.get(sector::room_for(HEADER_BYTES + body_bytes));
    pages[HEADER_BYTES..][..body_bytes].copy_from_slice(&packed);
    let Header { number, is_edit, first_edit, end_edit, base_index, last_index } = header;
    let words = [
        MAGIC,
        number,
        is_edit.into(),
        first_edit,
        end_edit,
        base_index,
        last_index,
        body_bytes as u64,
        body_checksum,
    ];
    let (checked, checksum) = pages[..HEADER_BYTES].split_at_mut(HEADER_BYTES - 8);
    checked.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    checksum.copy_from_slice(&xxh3_64_with_seed(checked, salt).to_le_bytes());
    sector::seal(pages, HEADER_BYTES + body_bytes, salt);
    pages
}

/// The frame that `pages` begin with.
pub(super) fn decode(pages: &[u8], salt: u64) -> Result<Frame, DecodeError> {
    let defect = |bytes| {
        if sector::is_damaged(pages, bytes, salt) { DecodeError::Damaged } else { DecodeError::Incomplete }
    };
    let head = pages.get(..HEADER_BYTES).ok_or(DecodeError::Incomplete)?;
    let words: [u64; WORDS] = std::array::from_fn(|at| u64::from_le_bytes(head.as_chunks().0[at]));
    let [
        magic,
        number,
        is_edit,
        first_edit,
        end_edit,
        base_index,
        last_index,
        length,
        body_checksum,
        checksum,
    ] = words;
    if magic != MAGIC || checksum != xxh3_64_with_seed(&head[..HEADER_BYTES - 8], salt) {
        return Err(defect(HEADER_BYTES));
    }
    let header = Header { number, is_edit: is_edit != 0, first_edit, end_edit, base_index, last_index };
    let content_bytes = HEADER_BYTES + length as usize;
    let mut body = sector::content(pages, content_bytes);
    body.drain(..HEADER_BYTES.min(body.len()));
    let body =
        if xxh3_64_with_seed(&body, salt) == body_checksum { Ok(body) } else { Err(defect(content_bytes)) };
    Ok(Frame { header, bytes: sector::room_for(content_bytes), body })
}
