//! The end of a table: the list of its blocks, and whose it is.
//!
//! Without that list none of the table can be read, so it is stored twice. The second copy begins a page, so that no
//! sector holds a part of both.

use std::os::unix::fs::FileExt;

use serde::{Deserialize, Serialize};
use skein_env::fs::File;
use xxhash_rust::xxh3::xxh3_64;

use super::{Facts, TableFile};
use crate::error::{At, Error};
use crate::files::{self, PAGE_BYTES};
use crate::label::Label;

/// What the layout records about a table's trailer.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Location {
    offsets: [u64; 2],
    bytes: usize,
    /// Covers the table's salt, so that no other table's trailer passes.
    checksum: u64,
}

impl Location {
    pub fn start(&self) -> u64 {
        self.offsets[0]
    }
}

/// Adds both copies to `buffer`, which lies at `buffer_offset` in the file.
pub(super) fn append(
    buffer: &mut Vec<u8>,
    buffer_offset: usize,
    ends: &[u32],
    label: &Label,
    salt: u64,
) -> Location {
    let mut trailer: Vec<_> = ends.iter().flat_map(|end| end.to_le_bytes()).collect();
    trailer.extend(files::seal_with_length(&(label, salt)));
    let first = buffer_offset + buffer.len();
    let second = (first + trailer.len()).next_multiple_of(PAGE_BYTES);
    buffer.extend_from_slice(&trailer);
    buffer.resize(second - buffer_offset, 0);
    buffer.extend_from_slice(&trailer);
    Location { offsets: [first as u64, second as u64], bytes: trailer.len(), checksum: xxh3_64(&trailer) }
}

/// Where each block ends, if the file is the table that `facts` describe.
pub(super) fn read_ends(handle: &File, file: &TableFile, facts: &Facts) -> Result<Box<[u32]>, Error> {
    let Location { offsets, bytes, checksum } = facts.trailer;
    let (file_bytes, mut trailer) = (handle.metadata().at(&file.path)?.len(), vec![0; bytes]);
    let is_sound =
        |offset| handle.read_exact_at(&mut trailer, offset).is_ok() && xxh3_64(&trailer) == checksum;
    let flaw = if file_bytes != facts.bytes {
        "its size is wrong"
    } else if offsets.into_iter().any(is_sound) {
        return Ok(trailer.as_chunks().0[..facts.blocks as usize]
            .iter()
            .copied()
            .map(u32::from_le_bytes)
            .collect());
    } else {
        "its list of blocks cannot be read, or fails its checksum"
    };
    let own = file.shelf.label.get();
    Err(match read_label(handle, file_bytes) {
        Some((label, salt)) if salt != facts.salt && label != own => label.foreign(&file.path, own),
        _ => Error::corrupt(&file.path, flaw),
    })
}

/// The label and the salt that a file ends with.
fn read_label(handle: &File, file_bytes: u64) -> Option<(Label, u64)> {
    let offset = file_bytes.saturating_sub(PAGE_BYTES as u64);
    let mut end = vec![0; (file_bytes - offset) as usize];
    handle.read_exact_at(&mut end, offset).ok()?;
    files::unseal_end(&end)
}
