//! A pinned checkpoint: a consistent read-only view, for copying data out of a live store.

use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use skein_data::{Due, Key, Record, Space, slot_of};
use skein_env::fs;
use skein_format::Checkpoint;

use super::encoding::{self, SPACES, SortPrefix};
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

    /// Calls `visit` with all that belongs to these slots, until it breaks: keys, tokens, pages, elements, deadlines and deletions. Keys come
    /// before what they own.
    ///
    /// To import the slots is to [write](super::Writer::write) these records to another store, and to remove them is to
    /// write `None` under these keys. Both must go through the log, as every write must.
    pub fn export_slots(
        &self,
        slots: RangeInclusive<u16>,
        mut visit: impl FnMut(Key, Record) -> ControlFlow<()>,
    ) -> Result<ControlFlow<()>, Error> {
        let in_slots = [u64::from(*slots.start()), u64::from(*slots.end()) + 1]
            .map(|slot| SortPrefix(slot << SortPrefix::BITS_IN_SLOT));
        for space in SPACES {
            // The expiry index is in the order of time, so all of it is read.
            let [from, end] =
                if space == Space::Deadline { [SortPrefix::default(), SortPrefix::END] } else { in_slots };
            let mut cursor = MergingCursor::new(self.manifest.runs(space).to_vec(), space, from)?;
            while let Some(row) = cursor.row().filter(|row| row.prefix < end) {
                if (space != Space::Deadline || slots.contains(&slot_of(Due::in_entry(row.name()).1)))
                    && let Some(record) =
                        encoding::decode_record(row.value(), self.store.file_manager.folder())?
                    && visit(Key { space, name: row.name().into() }, record).is_break()
                {
                    return Ok(ControlFlow::Break(()));
                }
                cursor.advance()?;
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
