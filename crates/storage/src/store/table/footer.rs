//! The table's footer: its [list of blocks](super::blocks), and its label.
//!
//! Without that list none of the table can be read, so it is stored twice. No page holds a part of both copies.
//!
//! The table's [parity](super::parity) lies between them. Up to release 0.2.0 tables had none, and those programs skip it.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use serde::{Deserialize, Serialize};
use skein_env::fs::File;
use xxhash_rust::xxh3::xxh3_64;

use super::blocks::BlockList;
use super::{TableFile, TableMetadata, filter, parity};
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

    /// Where the parity lies. It is empty if the table has none.
    pub fn parity(&self) -> Range<usize> {
        let [first, second] = self.offsets.map(|offset| offset as usize);
        let start = (first + self.bytes).next_multiple_of(PAGE_BYTES);
        start..second.min(start + parity::bytes_for(first))
    }
}

/// Adds both copies and the parity to `buffer`, which lies at `buffer_offset` in the file.
pub(super) fn append(
    buffer: &mut Vec<u8>,
    buffer_offset: usize,
    blocks: &BlockList,
    label: &Label,
    salt: u64,
    parity: &[u8],
) -> Location {
    let mut footer = blocks.encode();
    footer.extend(files::seal_with_length(&(label, salt)));
    let first = buffer_offset + buffer.len();
    let between = (first + footer.len()).next_multiple_of(PAGE_BYTES);
    let second = (between + parity.len()).next_multiple_of(parity::SECTOR_BYTES);
    buffer.extend_from_slice(&footer);
    buffer.resize(between - buffer_offset, 0);
    buffer.extend_from_slice(parity);
    parity::rotate(&mut buffer[between - buffer_offset..], first, between);
    buffer.resize(second - buffer_offset, 0);
    buffer.extend_from_slice(&footer);
    Location { offsets: [first as u64, second as u64], bytes: footer.len(), checksum: xxh3_64(&footer) }
}

/// The list of blocks, if the file is the table that `metadata` describe.
pub(super) fn read_blocks(
    handle: &File,
    file: &TableFile,
    metadata: &TableMetadata,
) -> Result<BlockList, Error> {
    let Location { offsets, bytes, checksum } = metadata.footer;
    let (file_bytes, mut footer) = (handle.metadata().at(&file.path)?.len(), vec![0; bytes]);
    let mut read = Ok(());
    file.file_manager.read_calls.fetch_add(1, Relaxed);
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
        let list =
            files::split_end(&footer).and_then(|(list, _)| BlockList::decode(list, metadata.blocks as usize));
        return list.ok_or_else(|| Error::corrupt(&file.path, "its list of blocks cannot be decoded"));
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

/// For tests that need damage which only a peer can repair: the other byte of a table's `file` that they must change with the one at
/// `offset`. That is a byte of the parity for a byte that it covers, and the reverse.
pub fn parity_counterpart(file: &[u8], offset: usize) -> Option<usize> {
    let (covered_bytes, Range { start, end: second }) = layout_of(file)?;
    let place = |offset| parity::place_of(offset, covered_bytes, start);
    match offset < covered_bytes {
        _ if second == start => None,
        true => Some(place(offset)),
        false => (0..covered_bytes).find(|&other| place(other) == offset),
    }
}

/// For tests: where the last word of the filter lies in a table's `file`.
pub fn last_filter_word(file: &[u8]) -> Option<Range<usize>> {
    let start = layout_of(file)?.0.checked_sub(filter::stored_bytes(1))?;
    Some(start..start + filter::WORD_BYTES)
}

/// Where the first footer begins, and what lies between the two.
fn layout_of(file: &[u8]) -> Option<(usize, Range<usize>)> {
    let sealed = files::seal_with_length(&files::unseal_end::<(Label, u64)>(file)?);
    let first_end = file.windows(sealed.len()).position(|window| window == sealed)? + sealed.len();
    let start = first_end.next_multiple_of(PAGE_BYTES);
    let is_second_copy = |&at: &usize| file[..first_end].ends_with(&file[at..]);
    let second = (start..file.len()).step_by(parity::SECTOR_BYTES).find(is_second_copy)?;
    Some((first_end - (file.len() - second), start..second))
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
