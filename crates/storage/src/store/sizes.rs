//! Estimating how much data each slot has, from a sample of the tables.

use std::collections::HashSet;

use skein_data::{Key, SLOTS, Space};

use super::encoding::{SECTIONS, TOMBSTONE};
use super::reader::Reader;
use super::rows::Row;
use crate::Error;

/// How many rows are read, whatever the store's size. They lie at even distances, so a range's error is about one for each run.
const SAMPLES: u64 = 4_096;

impl Reader {
    /// Roughly the uncompressed size of each slot's rows. It waits for the disk. Former versions of a row count until they are compacted away.
    pub fn bytes_by_slot(&self) -> Result<Vec<u64>, Error> {
        let (manifest, mut sizes) = (self.store.versions.manifest(), vec![0; SLOTS.into()]);
        let stride = manifest.tables().map(|table| table.blocks_bytes()).sum::<u64>() / SAMPLES + 1;
        let mut add = |key: &Key, bytes| {
            key.moves_with().into_iter().for_each(|slot| sizes[usize::from(slot)] += bytes)
        };
        let (mut offset, mut unsaved) = (stride / 2, HashSet::new());
        self.store.memtable.visit(|Row { section, name, value, .. }| {
            let key = section.key(name);
            if unsaved.insert(key.clone()) && value != TOMBSTONE {
                add(&key, (name.len() + value.len()) as u64);
            }
        });
        for section in SECTIONS.into_iter().filter(|&section| section.space != Space::Deadline) {
            for table in manifest.runs(section).iter().flat_map(|run| &run.tables) {
                while offset < table.blocks_bytes() {
                    let (name, factor) = table.row_near(offset as usize)?;
                    let key = section.key(&name[..]);
                    if !unsaved.contains(&key) && self.get_uncached(&key)?.is_some() {
                        add(&key, (stride as f64 * factor) as u64);
                    }
                    offset += stride;
                }
                offset -= table.blocks_bytes();
            }
        }
        Ok(sizes)
    }
}
