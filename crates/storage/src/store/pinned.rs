//! A checkpoint that is held still, for copying out of a store that goes on.

use std::ops::{ControlFlow, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use skein_data::{Due, Key, Record, Space, slot_of};
use skein_env::fs;
use skein_protocol::Checkpoint;

use super::cursors::Cursors;
use super::encoding::{self, Place};
use super::layout::{Layout, SPACES};
use super::{Reader, Store};
use crate::error::{At, Error};

/// The store as of one durable checkpoint. It costs nothing to take, and then the room of the tables that are merged away
/// while it lives.
pub struct Pinned {
    layout: Arc<Layout>,
    store: Arc<Store>,
}

impl Reader {
    /// Holds the last durable checkpoint still.
    pub fn pin(&self) -> Pinned {
        Pinned { layout: self.store.catalog.layout(), store: self.store.clone() }
    }
}

impl Pinned {
    /// Where in the log it stands.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.layout.checkpoint
    }

    /// Makes a store of it in an empty `folder` on the same file system, durably, by hard links.
    pub fn link_into(&self, folder: &Path) -> Result<(), Error> {
        for path in self.layout.tables().map(|table| &table.file.path) {
            let link = folder.join(path.file_name().expect("a table has a name"));
            fs::hard_link(path, &link).at(&link)?;
        }
        self.layout.save(folder, self.store.shelf.label.get())
    }

    /// Shows `visit` all that belongs to these slots, until it breaks: keys, tokens, pages, elements and deadlines. Keys come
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
            .map(|slot| Place(slot << Place::BITS_IN_SLOT));
        for space in SPACES {
            // The timetable is in the order of time, so all of it is read.
            let [from, end] =
                if space == Space::Deadline { [Place::default(), Place::END] } else { in_slots };
            let mut cursors = Cursors::new(self.layout.runs(space).to_vec(), space, from)?;
            while let Some(row) = cursors.row().filter(|row| row.place < end) {
                if (space != Space::Deadline || slots.contains(&slot_of(Due::in_entry(row.name()).1)))
                    && let Some(record) = encoding::decode_record(row.value(), self.store.shelf.folder())?
                    && visit(Key { space, name: row.name().into() }, record).is_break()
                {
                    return Ok(ControlFlow::Break(()));
                }
                cursors.advance()?;
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}
