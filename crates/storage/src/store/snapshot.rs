//! Snapshots: a copy of the store at a checkpoint, for a replica that the log can no longer bring up to date.
//!
//! ```text
//! magic | format | the listing's length | the listing, with its checksum | for each table: 0, or 1 and its file
//! ```
//!
//! The listing says which cluster, shard and origin it is of, and only a replica of the same takes it. It has each file's size and checksum. Both ends check them: the sender learns that its disk is
//! damaged, and the receiver that the transfer was. Received files go straight into the store's folder, where
//! they are strays until one replacement of the layout makes them the store.
//!
//! Tables never change, so one that the receiver has in [`Stock`] is not sent. That matters when a copy takes so long that
//! the log after it is gone, and the replica needs another. The second shares nearly all its tables with the first, so it
//! is quick, and needs little room.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use skein_env::fs::File;
use skein_env::thread;
use skein_env::time::{Duration, Instant};
use skein_protocol::Checkpoint;
use xxhash_rust::xxh3::Xxh3Default;

use super::Reader;
use super::layout::{Layout, Listing};
use super::table::{Facts, Shelf, Table};
use crate::data_dir::FORMAT;
use crate::error::{At, Error};
use crate::files::{self, BURST_BYTES};

const MAGIC: [u8; 8] = *b"skeinsnp";
const MAX_LISTING_BYTES: u64 = 1 << 30;

/// What stands in the stream for each table.
const IN_STOCK: u8 = 0;
const FOLLOWS: u8 = 1;

/// The tables that a store has, by their checksums. They are kept for as long as this is.
#[derive(Default)]
pub struct Stock(HashMap<u128, Arc<Table>>);

impl Stock {
    /// What the sender of a snapshot is told to leave out.
    pub fn checksums(&self) -> HashSet<u128> {
        self.0.keys().copied().collect()
    }
}

/// A snapshot that has arrived whole. Dropping it removes its files.
pub struct Staged {
    layout: Box<Layout>,
    shelf: Arc<Shelf>,
}

impl Staged {
    /// The checkpoint that the snapshot stands for.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.layout.checkpoint
    }

    /// Reads its tables back from the disk.
    pub fn verify(&self) -> Result<(), Error> {
        self.layout.tables().try_for_each(|table| table.verify(|_| ()))
    }

    pub(super) fn into_layout(self, shelf: &Arc<Shelf>) -> Layout {
        assert!(Arc::ptr_eq(&self.shelf, shelf), "a snapshot is installed in the store that staged it");
        *self.layout
    }
}

impl Reader {
    /// The tables of the last durable checkpoint, but for damaged ones.
    pub fn stock(&self) -> Stock {
        let layout = self.store.catalog.layout();
        let sound = layout.tables().filter(|table| table.damage().is_none());
        Stock(sound.map(|table| (table.facts.checksum, table.clone())).collect())
    }

    /// Sends the store as of its last durable checkpoint, which it returns, at no more than `bytes_per_s`.
    /// Tables that the receiver has `in_stock` are left out. Writes and merges go on meanwhile.
    pub fn export(
        &self,
        mut sink: impl Write,
        mut in_stock: HashSet<u128>,
        bytes_per_s: u64,
    ) -> Result<Checkpoint, Error> {
        let layout = self.store.catalog.layout();
        let listing = files::seal(&layout.listing(self.store.shelf.label.get()));
        let head = [&MAGIC[..], &FORMAT.to_le_bytes(), &(listing.len() as u64).to_le_bytes(), &listing];
        sink.write_all(&head.concat()).map_err(Error::Transfer)?;

        // Each table is let go once it is sent, so that one that has been merged away can be removed.
        let (checkpoint, tables) = (layout.checkpoint.clone(), layout.tables().cloned().collect::<Vec<_>>());
        drop(layout);
        let mut due = Instant::now();
        for table in tables {
            // A file can stand for one table only, should two be alike.
            let is_in_stock = in_stock.remove(&table.facts.checksum);
            sink.write_all(&[if is_in_stock { IN_STOCK } else { FOLLOWS }]).map_err(Error::Transfer)?;
            if is_in_stock {
                continue;
            }
            let send = |chunk: &[u8]| {
                thread::sleep(due.duration_since(Instant::now()));
                due =
                    Instant::now() + Duration::from_secs_f64(chunk.len() as f64 / bytes_per_s.max(1) as f64);
                sink.write_all(chunk).map_err(Error::Transfer)
            };
            table.read_file(send)?;
        }
        sink.flush().map_err(Error::Transfer)?;
        Ok(checkpoint)
    }

    /// Makes a snapshot the store that the next start opens. Until then readers see the old store, and nothing more can be
    /// saved. False, with nothing changed, if the snapshot is older than the last checkpoint.
    pub fn replace_at_next_start(&self, staged: Staged) -> Result<bool, Error> {
        self.store.catalog.replace_at_next_start(&staged.into_layout(&self.store.shelf))
    }

    /// Receives a snapshot beside the live store, for [`Writer::install`](super::Writer::install). Reads
    /// nothing past the snapshot's end.
    pub fn stage(&self, mut source: impl Read, mut stock: Stock) -> Result<Staged, Error> {
        let shelf = self.store.shelf.clone();
        let listing = self.receive_listing(&mut source)?;
        let missing = || Error::Transfer(garbled("a table is missing"));
        let layout = Layout::from_listing(listing, &shelf, |_, facts| {
            match read_array(&mut source).map_err(Error::Transfer)? {
                [FOLLOWS] => {}
                [IN_STOCK] => return stock.0.remove(&facts.checksum).ok_or_else(missing),
                _ => return Err(missing()),
            }
            let table = shelf.new_file();
            let path = &table.path;
            let mut file = File::create_new(path).at(path)?;
            let receive = |chunk: &mut [u8]| source.read_exact(chunk).map_err(Error::Transfer);
            if !copy(&facts, receive, |chunk| file.write_all(chunk).and_then(|()| file.sync_data()).at(path))?
            {
                return Err(Error::Transfer(garbled("a table is garbled")));
            }
            Table::open_new(table, facts)
        })?;
        layout.load_filters(|| true);
        Ok(Staged { layout: layout.into(), shelf })
    }

    /// Reads only the head of a snapshot, and returns the checkpoint that it stands for.
    pub fn peek(&self, mut source: impl Read) -> Result<Checkpoint, Error> {
        self.receive_listing(&mut source).map(|listing| listing.checkpoint)
    }

    fn receive_listing(&self, source: &mut impl Read) -> Result<Listing, Error> {
        let listing = read_listing(source).map_err(Error::Transfer)?;
        let listing: Listing =
            files::unseal(&listing).ok_or_else(|| Error::Transfer(garbled("its listing is garbled")))?;
        let own = self.store.shelf.label.get();
        if !listing.label.is_peer_of(&own) {
            return Err(Error::Transfer(garbled(&format!(
                "it comes from {}, and this is {own}",
                listing.label
            ))));
        }
        Ok(listing)
    }
}

fn read_listing(source: &mut impl Read) -> io::Result<Vec<u8>> {
    if read_array(source)? != MAGIC || read_array(source)? != FORMAT.to_le_bytes() {
        return Err(garbled("it is not in this version's format; run the same version on every node"));
    }
    let bytes = u64::from_le_bytes(read_array(source)?);
    if bytes > MAX_LISTING_BYTES {
        return Err(garbled("its listing is too long"));
    }
    let mut listing = Vec::new();
    source.take(bytes).read_to_end(&mut listing)?;
    Ok(listing)
}

fn read_array<const N: usize>(source: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    source.read_exact(&mut bytes).map(|()| bytes)
}

/// Moves a table's file a chunk at a time. Returns whether its checksum was right.
fn copy(
    facts: &Facts,
    mut read: impl FnMut(&mut [u8]) -> Result<(), Error>,
    mut write: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<bool, Error> {
    let mut buffer = vec![0; facts.bytes.min(BURST_BYTES as u64) as usize];
    let (mut left_bytes, mut hasher) = (facts.bytes, Xxh3Default::new());
    while left_bytes > 0 {
        let chunk = &mut buffer[..left_bytes.min(BURST_BYTES as u64) as usize];
        read(chunk)?;
        hasher.update(chunk);
        write(chunk)?;
        left_bytes -= chunk.len() as u64;
    }
    Ok(hasher.digest128() == facts.checksum)
}

fn garbled(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
