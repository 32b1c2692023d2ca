//! The table's footer: the offsets of its blocks, and its label.
//!
//! Without that list none of the table can be read, so it is stored twice. The second copy begins a page, so that no
//! sector holds a part of both.

use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use skein_env::fs::File;
use xxhash_rust::xxh3::xxh3_64;

use super::{TableFile, TableMetadata};
use crate::error::{At, Error};
use crate::files::{self, PAGE_BYTES};
use crate::label::Label;

/// What the manifest records about a table's footer.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Location {
    offsets: [u64; 2],
    bytes: usize,
    /// Covers the table's salt, so that no other table's footer passes.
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
    let mut footer: Vec<_> = ends.iter().flat_map(|end| end.to_le_bytes()).collect();
    footer.extend(files::seal_with_length(&(label, salt)));
    let first = buffer_offset + buffer.len();
    let second = (first + footer.len()).next_multiple_of(PAGE_BYTES);
    buffer.extend_from_slice(&footer);
    buffer.resize(second - buffer_offset, 0);
    buffer.extend_from_slice(&footer);
    Location { offsets: [first as u64, second as u64], bytes: footer.len(), checksum: xxh3_64(&footer) }
}

/// Where each block ends, if the file is the table that `metadata` describe.
pub(super) fn read_ends(
    handle: &File,
    file: &TableFile,
    metadata: &TableMetadata,
) -> Result<Box<[u32]>, Error> {
    let Location { offsets, bytes, checksum } = metadata.footer;
    let (file_bytes, mut footer) = (handle.metadata().at(&file.path)?.len(), vec![0; bytes]);
    let mut read = Ok(());
    let is_intact = |offset| match handle.read_exact_at(&mut footer, offset) {
        Ok(()) => xxh3_64(&footer) == checksum,
        error => {
            read = error;
            false
        }
    };
    let defect = if file_bytes != metadata.bytes {
        "its size is wrong"
    } else if offsets.into_iter().any(is_intact) {
        return Ok(footer.as_chunks().0[..metadata.blocks as usize]
            .iter()
            .copied()
            .map(u32::from_le_bytes)
            .collect());
    } else {
        // The error may pass, and damage here would have the whole store quarantined.
        read.at(&file.path)?;
        "its list of blocks fails its checksum"
    };
    let own = file.file_manager.label.get();
    Err(match read_label(handle, file_bytes) {
        Some((label, salt)) if salt != metadata.salt && label != own => label.foreign(&file.path, own),
        _ => Error::corrupt(&file.path, defect),
    })
}

/// The label of the table at `path`, if it has been written to its end.
pub(in crate::store) fn label_of(path: &Path) -> Option<Label> {
    let handle = File::open(path).ok()?;
    read_label(&handle, handle.metadata().ok()?.len()).map(|(label, _)| label)
}

/// The label and the salt that a file ends with.
fn read_label(handle: &File, file_bytes: u64) -> Option<(Label, u64)> {
    let offset = file_bytes.saturating_sub(PAGE_BYTES as u64);
    let mut end = vec![0; (file_bytes - offset) as usize];
    handle.read_exact_at(&mut end, offset).ok()?;
    files::unseal_end(&end)
}
