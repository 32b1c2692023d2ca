//! Parity, from which a table mends small damage without a peer. This is a stored format.
//!
//! ```text
//! parity = for each stripe: the odd parity of its rows | a checksum of each of its sectors
//! ```
//!
//! All that precedes the table's footer is cut into **stripes**, and those into rows. The sectors at one place in each row form a
//! **column**, and one bad sector in each column can be worked out. That covers any damage that is no longer than a row.
//! The first row of parity lies close behind the data, so it is [rotated](rotation) to continue the columns. A table that is shorter
//! than a row is safe only against the loss of one page.
//!
//! The result is only a guess until a block's own checksum has confirmed it.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use xxhash_rust::xxh3::xxh3_64;

use crate::files::PAGE_BYTES;

pub(super) const SECTOR_BYTES: usize = 512;
const ROW_BYTES: usize = 16 << 10;
const STRIPE_BYTES: usize = 1 << 20;
const COLUMNS: usize = ROW_BYTES / SECTOR_BYTES;
const CHECKSUM_BYTES: usize = 4;

/// The size of the parity for this many bytes.
pub(super) fn bytes_for(covered_bytes: usize) -> usize {
    let of_stripe = |bytes: usize| bytes.min(ROW_BYTES) + bytes.div_ceil(SECTOR_BYTES) * CHECKSUM_BYTES;
    covered_bytes / STRIPE_BYTES * of_stripe(STRIPE_BYTES) + of_stripe(covered_bytes % STRIPE_BYTES)
}

/// How far left the row is rotated for the stripe that has the byte at `offset`.
fn rotation(offset: usize, covered_bytes: usize, parity_offset: usize) -> usize {
    if offset < STRIPE_BYTES && covered_bytes >= ROW_BYTES { parity_offset % ROW_BYTES } else { 0 }
}

/// Makes what an [`Encoder`] has computed fit to lie at `parity_offset`.
pub(super) fn rotate(parity: &mut [u8], covered_bytes: usize, parity_offset: usize) {
    parity[..covered_bytes.min(ROW_BYTES)].rotate_left(rotation(0, covered_bytes, parity_offset));
}

/// Where in the file's parity the byte at `offset` counts.
pub(super) fn place_of(offset: usize, covered_bytes: usize, parity_offset: usize) -> usize {
    let in_row = (offset + ROW_BYTES - rotation(offset, covered_bytes, parity_offset)) % ROW_BYTES;
    parity_offset + bytes_for(offset - offset % STRIPE_BYTES) + in_row
}

fn checksum(sector: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64(sector) as u32).to_le_bytes()
}

fn xor(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
}

/// Computes the parity of what it is given, piece by piece.
#[derive(Default)]
pub(super) struct Encoder {
    /// It ends with the current stripe's row.
    parity: Vec<u8>,
    checksums: Vec<u8>,
    partial_row: Vec<u8>,
}

impl Encoder {
    pub fn update(&mut self, mut bytes: &[u8]) {
        while let Some((head, rest)) = bytes.split_at_checked(ROW_BYTES - self.partial_row.len()) {
            self.partial_row.extend_from_slice(head);
            self.end_row();
            bytes = rest;
        }
        self.partial_row.extend_from_slice(bytes);
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.end_row();
        self.parity.append(&mut self.checksums);
        self.parity
    }

    fn end_row(&mut self) {
        if self.checksums.is_empty() {
            self.parity.extend(self.partial_row.iter().map(|byte| !byte));
        } else {
            let start = self.parity.len() - ROW_BYTES;
            xor(&mut self.parity[start..], &self.partial_row);
        }
        self.checksums.extend(self.partial_row.chunks(SECTOR_BYTES).flat_map(checksum));
        self.partial_row.clear();
        if self.checksums.len() == STRIPE_BYTES / SECTOR_BYTES * CHECKSUM_BYTES {
            self.parity.append(&mut self.checksums);
        }
    }
}

/// Reads a file, and corrects what its parity can.
pub(super) struct Decoder<'a, F> {
    file: &'a F,
    covered_bytes: usize,
    parity_offset: usize,
    /// The stripe that was read last, and where it lies.
    stripe: Vec<u8>,
    span: Range<usize>,
}

impl<'a, F: FileExt> Decoder<'a, F> {
    pub fn new(file: &'a F, covered_bytes: usize, parity_offset: usize) -> Self {
        Self { file, covered_bytes, parity_offset, stripe: Vec::new(), span: 0..0 }
    }

    /// The best guess at these bytes.
    pub fn read(&mut self, mut span: Range<usize>) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(span.len());
        while !span.is_empty() {
            if !self.span.contains(&span.start) {
                self.load_stripe(span.start - span.start % STRIPE_BYTES);
            }
            let end = span.end.min(self.span.end);
            bytes.extend_from_slice(&self.stripe[span.start - self.span.start..end - self.span.start]);
            span.start = end;
        }
        bytes
    }

    fn load_stripe(&mut self, start: usize) {
        self.span = start..self.covered_bytes.min(start + STRIPE_BYTES);
        self.stripe = self.read_or_zeros(start, self.span.len());
        let mut parity =
            self.read_or_zeros(self.parity_offset + bytes_for(start), bytes_for(self.span.len()));
        let (row, checksums) = parity.split_at_mut(self.span.len().min(ROW_BYTES));
        row.rotate_right(rotation(start, self.covered_bytes, self.parity_offset));
        for (column, sum) in row.chunks(SECTOR_BYTES).enumerate() {
            let sectors = self.stripe.chunks_mut(SECTOR_BYTES).zip(checksums.chunks(CHECKSUM_BYTES));
            let (sound, mut bad): (Vec<_>, Vec<_>) = sectors
                .skip(column)
                .step_by(COLUMNS)
                .partition(|(sector, saved)| checksum(sector) == **saved);
            if let [(sector, _)] = &mut bad[..] {
                sector.fill(u8::MAX);
                xor(sector, sum);
                sound.iter().for_each(|(other, _)| xor(sector, other));
            }
        }
    }

    /// Reads a page at a time, so that a bad one costs no other.
    fn read_or_zeros(&self, offset: usize, length: usize) -> Vec<u8> {
        let (mut bytes, mut at) = (vec![0; length], offset);
        let (head, rest) = bytes.split_at_mut(length.min(PAGE_BYTES - offset % PAGE_BYTES));
        for page in [head].into_iter().chain(rest.chunks_mut(PAGE_BYTES)) {
            if self.file.read_exact_at(page, at as u64).is_err() {
                page.fill(0);
            }
            at += page.len();
        }
        bytes
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use super::*;

    struct Disk {
        bytes: Vec<u8>,
        unreadable: Range<usize>,
    }

    impl FileExt for Disk {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            let span = offset as usize..offset as usize + bytes.len();
            if span.start < self.unreadable.end && self.unreadable.start < span.end {
                return Err(io::Error::other("a bad sector"));
            }
            bytes.copy_from_slice(&self.bytes[span]);
            Ok(bytes.len())
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            unreachable!("a decoder only reads")
        }
    }

    fn encode(data: &[u8], piece_bytes: usize) -> Vec<u8> {
        let mut encoder = Encoder::default();
        data.chunks(piece_bytes).for_each(|piece| encoder.update(piece));
        encoder.finish()
    }

    #[test]
    fn four_pages_in_a_row_are_worked_out_whether_they_are_wrong_or_unreadable() {
        let mut rng = fastrand::Rng::with_seed(1);
        let edges = [2, SECTOR_BYTES, ROW_BYTES, 3 * ROW_BYTES, STRIPE_BYTES, 2 * STRIPE_BYTES + 700];
        for length in edges.into_iter().flat_map(|edge| edge - 1..=edge + 1) {
            let mut data = vec![0; length];
            rng.fill(&mut data);
            let (mut parity, offset) =
                (encode(&data, rng.usize(1..50_000)), length.next_multiple_of(PAGE_BYTES));
            assert_eq!(parity.len(), bytes_for(length));
            rotate(&mut parity, length, offset);
            for start in [0, rng.usize(..length), (STRIPE_BYTES - 1).min(length - 1), length - 1] {
                let start = start - start % PAGE_BYTES;
                let spoiled = start..if length < ROW_BYTES { length } else { start + ROW_BYTES };
                for unreadable in [0..0, spoiled.clone()] {
                    let mut bytes = [&data[..], &vec![0; offset - length], &parity].concat();
                    rng.fill(&mut bytes[spoiled.clone()]);
                    let disk = Disk { bytes, unreadable };
                    assert!(
                        Decoder::new(&disk, length, offset).read(0..length) == data,
                        "{start} of {length}"
                    );
                }
            }
        }
    }

    #[test]
    fn each_byte_counts_at_its_place() {
        let (length, offset) = (STRIPE_BYTES + 5_000, STRIPE_BYTES + 2 * PAGE_BYTES);
        for at in [0, 9_000, length - 1] {
            let mut parity = encode(&Vec::from_iter((0..length).map(|other| u8::from(other == at))), length);
            rotate(&mut parity, length, offset);
            assert_eq!(parity[place_of(at, length, offset) - offset], !1);
        }
    }

    #[test]
    fn the_format_does_not_change() {
        assert_eq!(encode(b"a", 1), [!b'a', 0x1f, 0x4e, 0x96, 0x1e]);
        let data = Vec::from_iter((0..STRIPE_BYTES + 20_000).map(|at| (at % 251) as u8));
        let expected = data.chunks(1 << 20).flat_map(|stripe| {
            let row =
                (0..16_384).map(|at| stripe[at..].iter().step_by(16_384).fold(0xff, |sum, byte| sum ^ byte));
            row.chain(stripe.chunks(512).flat_map(checksum))
        });
        assert!(expected.eq(encode(&data, 1_000)));
    }
}
