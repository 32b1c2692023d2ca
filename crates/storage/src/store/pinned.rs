//! A pinned checkpoint: a consistent read-only view, for copying data out of a live store.

use std::cmp::Ordering;
use std::path::Path;
use std::sync::Arc;

use skein_data::{Export, Exported, Key, Section, Space, Write};
use skein_env::fs;
use skein_format::Checkpoint;

use super::encoding::{self, SortPrefix, TOMBSTONE};
use super::manifest::Manifest;
use super::merging_cursor::MergingCursor;
use super::reader::Reader;
use super::shared::Store;
use crate::error::{At, Error};

/// The store as of one durable checkpoint. It costs nothing to take, and then the room of the tables that are compacted away
/// while it lives.
pub struct Pinned {
    manifest: Arc<Manifest>,
    store: Arc<Store>,
}

impl Reader {
    /// Pins the last durable checkpoint, so that its tables are not deleted.
    pub fn pin(&self) -> Pinned {
        Pinned { manifest: self.store.versions.manifest(), store: self.store.clone() }
    }
}

impl Pinned {
    /// Where in the log it stands.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.manifest.checkpoint
    }

    /// Makes a store of it in an empty `folder` on the same file system, durably, by hard links.
    pub fn link_into(&self, folder: &Path) -> Result<(), Error> {
        for path in self.manifest.tables().map(|table| &table.file.path) {
            let link = folder.join(path.file_name().expect("a table has a name"));
            fs::hard_link(path, &link).at(&link)?;
        }
        self.manifest.save_first(folder, self.store.file_manager.label.get())
    }

    /// The next rows of some slots. A later checkpoint can go on where this one has stopped.
    pub fn export(&self, export: &Export) -> Result<Exported, Error> {
        let (first, end) = (start_of(*export.slots.start()), start_of(*export.slots.end() + 1));
        let after = export.after.as_ref().map(|key| (key, SortPrefix::of(key.section(), &key.name)));
        let mut cursors = Vec::new();
        for section in self.manifest.used_sections().filter(|section| section.space != Space::Deadline) {
            let from = after.map_or(first, |(key, prefix)| match section.cmp(&key.section()) {
                Ordering::Less => start_of(slot_in(prefix) + 1),
                Ordering::Equal => prefix,
                Ordering::Greater => start_of(slot_in(prefix)),
            });
            let mut cursor = MergingCursor::new(self.manifest.runs(section).to_vec(), section, from)?;
            while let Some(((key, prefix), row)) = after.zip(cursor.row())
                && (section, row.prefix) == (key.section(), prefix)
                && *row.name() <= *key.name
            {
                cursor.advance()?;
            }
            cursors.push((section, cursor));
        }
        let last_flush = self.manifest.record(&Key::all().deletion(), self.store.file_manager.folder())?;
        export.collect(
            std::iter::from_fn(|| self.next_row(&mut cursors, end, export.has_records).transpose()),
            last_flush.filter(|record| record.deadline_ms >= Some(self.checkpoint().floor(Space::Deletion))),
        )
    }

    /// The first row that counts in the lowest slot of any cursor.
    fn next_row(
        &self,
        cursors: &mut [(Section, MergingCursor)],
        end: SortPrefix,
        has_record: bool,
    ) -> Result<Option<Write>, Error> {
        loop {
            let slot_of = |cursor: &MergingCursor| cursor.row().map_or(u16::MAX, |row| slot_in(row.prefix));
            let Some((section, cursor)) = cursors.iter_mut().min_by_key(|(_, cursor)| slot_of(cursor)) else {
                return Ok(None);
            };
            let Some(row) = cursor.row().filter(|row| row.prefix < end) else { return Ok(None) };
            let is_last_flush = *section == Space::Deletion.into() && row.name().is_empty();
            let is_forgotten = encoding::deadline_ms(row.value()) < self.checkpoint().floor(section.space);
            let mut write = None;
            if row.value() != TOMBSTONE && !is_forgotten && !is_last_flush {
                let value = if has_record { row.value() } else { TOMBSTONE };
                let record = encoding::decode_record(value, self.store.file_manager.folder())?;
                write = Some((section.key(row.name()), record));
            }
            cursor.advance()?;
            if write.is_some() {
                return Ok(write);
            }
        }
    }
}

fn start_of(slot: u16) -> SortPrefix {
    SortPrefix(u64::from(slot) << SortPrefix::BITS_IN_SLOT)
}

fn slot_in(prefix: SortPrefix) -> u16 {
    (prefix.0 >> SortPrefix::BITS_IN_SLOT) as u16
}
