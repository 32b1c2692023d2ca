//! Each slot's changes, in one temporary file.

use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use skein_data::{Key, Row, SLOTS};

use crate::big_map::trouble;

/// A slot's changes go to the file in extents of this size.
const EXTENT_BYTES: usize = 8 << 10;

pub(super) struct Spill {
    file: File,
    file_bytes: u64,
    slots: Vec<Slot>,
}

#[derive(Clone, Default)]
struct Slot {
    /// Offsets and lengths.
    extents: Vec<(u64, usize)>,
    tail: Vec<u8>,
}

impl Spill {
    pub fn new() -> Result<Self> {
        let file = tempfile::tempfile().with_context(trouble)?;
        Ok(Self { file, file_bytes: 0, slots: vec![Slot::default(); SLOTS.into()] })
    }

    pub fn push(&mut self, slot: u16, key: &Key, row: &Row) -> Result<()> {
        let Slot { extents, tail } = &mut self.slots[usize::from(slot)];
        skein_format::encode(&(key, row), tail);
        if tail.len() >= EXTENT_BYTES {
            self.file.write_all_at(tail, self.file_bytes).with_context(trouble)?;
            extents.push((self.file_bytes, tail.len()));
            self.file_bytes += std::mem::take(tail).len() as u64;
        }
        Ok(())
    }

    /// Passes on a slot's changes, in the order in which they were pushed.
    pub fn read(&self, slot: u16, mut take: impl FnMut(Key, Row) -> Result<()>) -> Result<()> {
        let mut decode = |mut rest: &[u8]| {
            while !rest.is_empty() {
                let (key, row);
                ((key, row), rest) = postcard::take_from_bytes(rest)?;
                take(key, row)?;
            }
            anyhow::Ok(())
        };
        let (Slot { extents, tail }, mut extent) = (&self.slots[usize::from(slot)], Vec::new());
        for &(offset, length) in extents {
            extent.resize(length, 0);
            self.file.read_exact_at(&mut extent, offset).with_context(trouble)?;
            decode(&extent)?;
        }
        decode(tail)
    }
}
