//! A checksum in every sector, which tells a torn write from damage.
//!
//! ```text
//! sector = 504 bytes of a frame | checksum
//! ```
//!
//! A frame's own checksums fail in both cases. But a disk writes a sector whole or not at all, so a power cut leaves each
//! sector as it was or as it was meant to be. Free space is filled with [`blank`] sectors before it is used, so both have a
//! right checksum. Any other sector has been damaged, even one of zeros.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::PAGE_BYTES;

const SECTOR_BYTES: usize = 512;
const CONTENT_BYTES: usize = SECTOR_BYTES - 8;

/// The room that this much content takes, in whole pages.
pub(super) fn room_for(content_bytes: usize) -> usize {
    (content_bytes.div_ceil(CONTENT_BYTES) * SECTOR_BYTES).next_multiple_of(PAGE_BYTES)
}

/// Spreads the first `content_bytes` of `pages` over its sectors, padded with zeros.
pub(super) fn seal(pages: &mut [u8], content_bytes: usize, salt: u64) {
    pages[content_bytes..].fill(0);
    for number in (0..pages.len() / SECTOR_BYTES).rev() {
        let (from, to) = (number * CONTENT_BYTES, number * SECTOR_BYTES);
        pages.copy_within(from..from + CONTENT_BYTES, to);
        let (content, end) = pages[to..to + SECTOR_BYTES].split_at_mut(CONTENT_BYTES);
        end.copy_from_slice(&checksum(content, salt));
    }
}

/// Fills `pages` with sectors that hold nothing.
pub(super) fn blank(pages: &mut [u8], salt: u64) -> &[u8] {
    let mut sector = [0; SECTOR_BYTES];
    seal(&mut sector, 0, salt);
    pages.as_chunks_mut().0.fill(sector);
    pages
}

/// The first `content_bytes` that were sealed into `pages`, or as many as there are. Nothing is checked.
pub(super) fn content(pages: &[u8], content_bytes: usize) -> Vec<u8> {
    let mut content = Vec::with_capacity(content_bytes.min(pages.len()));
    for sector in pages.as_chunks::<SECTOR_BYTES>().0.iter().take(content_bytes.div_ceil(CONTENT_BYTES)) {
        content.extend_from_slice(&sector[..CONTENT_BYTES.min(content_bytes - content.len())]);
    }
    content
}

/// Whether any sector that holds the first `content_bytes` of `pages` is as no write could have left it.
pub(super) fn is_damaged(pages: &[u8], content_bytes: usize, salt: u64) -> bool {
    let mut sectors = pages.as_chunks::<SECTOR_BYTES>().0.iter().take(content_bytes.div_ceil(CONTENT_BYTES));
    sectors.any(|sector| {
        let (content, end) = sector.split_at(CONTENT_BYTES);
        end != checksum(content, salt)
    })
}

fn checksum(content: &[u8], salt: u64) -> [u8; 8] {
    xxh3_64_with_seed(content, salt).to_le_bytes()
}
