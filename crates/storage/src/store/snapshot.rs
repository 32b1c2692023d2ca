//! Snapshots: a copy of the store at a checkpoint, for a replica that the log can no longer bring up to date.
//!
//! ```text
//! magic | format | the saved manifest's length | the saved manifest, with its checksum | for each table: 0, or 1 and its file
//! ```
//!
//! The saved manifest says which cluster, shard and origin it is of, and only a replica of the same takes it. It has each file's size and checksum. Both ends check them: the sender learns that its disk is
//! damaged, and the receiver that the transfer was. Received files go straight into the store's folder, where
//! they are orphans until one replacement of the manifest makes them the store.
//!
//! Tables never change, so one that the receiver has in [`LocalTables`] is not sent. That matters when a transfer breaks, or the log after it
//! has been lost, and the replica needs another. The second shares nearly all its tables with the first, so it
//! is quick, and needs little room.

use std::collections::{BTreeMap, HashSet};
use std::io::{self, Read, Write};
use std::sync::Arc;

use skein_env::fs::File;
use skein_env::thread;
use skein_env::time::{Duration, Instant};
use skein_format::Checkpoint;
use xxhash_rust::xxh3::Xxh3Default;

use super::filter_files::FilterFiles;
use super::manifest::{Manifest, SavedManifest};
use super::reader::Reader;
use super::table::{FileManager, Table, TableMetadata};
use crate::error::{At, Error};
use crate::files::{self, BURST_BYTES};
use crate::label::FORMAT;

const MAGIC: [u8; 8] = *b"skeinsnp";
const MAX_SAVED_MANIFEST_BYTES: u64 = 1 << 30;

/// A message of the shard may queue behind this much, which is 2 ms of a gigabit link.
const PIECE_BYTES: usize = 256 << 10;

/// The tag that precedes each table in the stream.
const ALREADY_HELD: u8 = 0;
const FOLLOWS: u8 = 1;

/// The tables that the receiver of a snapshot has already, by checksum. Holding this keeps them from being deleted.
/// They are released in a fixed order, so that the simulator reuses their files in one too.
#[derive(Default)]
pub struct LocalTables(pub(super) BTreeMap<u128, Arc<Table>>);

impl LocalTables {
    /// What the sender of a snapshot is told to leave out.
    pub fn checksums(&self) -> HashSet<u128> {
        self.0.keys().copied().collect()
    }

    /// Adds the tables of a snapshot that came too late to be used.
    pub fn extend(&mut self, staged: &StagedSnapshot) {
        self.0.extend(staged.manifest.tables().map(|table| (table.metadata.checksum, table.clone())));
    }
}

/// A snapshot that has arrived whole. Dropping it removes its files.
pub struct StagedSnapshot {
    manifest: Box<Manifest>,
    file_manager: Arc<FileManager>,
}

impl StagedSnapshot {
    /// The checkpoint that the snapshot stands for.
    pub fn checkpoint(&self) -> &Checkpoint {
        &self.manifest.checkpoint
    }

    /// Reads its tables back from the disk, but for those that it shares with a snapshot that has been `verified`.
    pub fn verify(&self, verified: Option<&Self>) -> Result<(), Error> {
        let tables = verified.iter().flat_map(|verified| verified.manifest.tables());
        let numbers: HashSet<_> = tables.map(|table| table.file.number).collect();
        let mut others = self.manifest.tables().filter(|table| !numbers.contains(&table.file.number));
        others.try_for_each(|table| table.verify(|_| ()))
    }

    pub(super) fn manifest(&self, file_manager: &Arc<FileManager>) -> &Manifest {
        assert!(
            Arc::ptr_eq(&self.file_manager, file_manager),
            "a snapshot is installed in the store that staged it"
        );
        &self.manifest
    }
}

impl Reader {
    /// The tables of the last durable checkpoint, but for damaged ones.
    pub fn local_tables(&self) -> LocalTables {
        let manifest = self.store.versions.manifest();
        let intact = manifest.tables().filter(|table| table.damage().is_none());
        LocalTables(intact.map(|table| (table.metadata.checksum, table.clone())).collect())
    }

    /// Sends the store as of its last durable checkpoint, which it returns, at no more than `bytes_per_s`, and more slowly while it is busy.
    /// Tables that the receiver has `already_held` are left out. Writes and compactions go on meanwhile.
    pub fn export(
        &self,
        mut sink: impl Write,
        mut already_held: HashSet<u128>,
        bytes_per_s: u64,
    ) -> Result<Checkpoint, Error> {
        let manifest = self.store.versions.manifest();
        let saved_manifest =
            files::seal(&manifest.saved_manifest(self.store.file_manager.label.get()).whole());
        let head = [
            &MAGIC[..],
            &FORMAT.to_le_bytes(),
            &(saved_manifest.len() as u64).to_le_bytes(),
            &saved_manifest,
        ];
        sink.write_all(&head.concat()).map_err(Error::Transfer)?;

        // Each table is let go once it is sent, so that one that has been compacted away can be removed.
        let (checkpoint, tables) =
            (manifest.checkpoint.clone(), manifest.tables().cloned().collect::<Vec<_>>());
        drop(manifest);
        let mut due = Instant::now();
        for table in tables {
            // A file can stand for one table only, should two be alike.
            let is_already_held = already_held.remove(&table.metadata.checksum);
            sink.write_all(&[if is_already_held { ALREADY_HELD } else { FOLLOWS }])
                .map_err(Error::Transfer)?;
            if is_already_held {
                continue;
            }
            let send = |chunk: &[u8]| {
                let allowed =
                    self.store.file_manager.rate_limiter.copy_bytes_per_s().min(bytes_per_s.max(1) as f64);
                chunk.chunks(PIECE_BYTES).try_for_each(|piece| {
                    thread::sleep(due.duration_since(Instant::now()));
                    // It makes up for the reading of a chunk, and for no longer pause.
                    let time = Duration::from_secs_f64(piece.len() as f64 / allowed);
                    due = (due + time).max(Instant::now());
                    sink.write_all(piece).map_err(Error::Transfer)
                })
            };
            table.read_file(send)?;
        }
        sink.flush().map_err(Error::Transfer)?;
        Ok(checkpoint)
    }

    /// Makes a snapshot the store that the next start opens. Until then readers see the old store, and nothing more can be
    /// saved. False, with nothing changed, if the snapshot is older than the last checkpoint.
    pub fn replace_at_next_start(&self, staged: &StagedSnapshot) -> Result<bool, Error> {
        self.store.versions.replace_at_next_start(staged.manifest(&self.store.file_manager))
    }

    /// Receives a snapshot beside the live store, for [`Writer::install`](super::Writer::install). Reads
    /// nothing past the snapshot's end.
    pub fn stage(&self, source: impl Read, mut local_tables: LocalTables) -> Result<StagedSnapshot, Error> {
        self.stage_into(source, &mut local_tables, || ())
    }

    /// The same, but each table that arrives joins the `local_tables` and is `noted`, so that a transfer that breaks can go on.
    /// Those that the snapshot lacks are let go.
    pub fn stage_into(
        &self,
        mut source: impl Read,
        local_tables: &mut LocalTables,
        mut noted: impl FnMut(),
    ) -> Result<StagedSnapshot, Error> {
        let file_manager = self.store.file_manager.clone();
        let saved_manifest = self.receive_saved_manifest(&mut source)?;
        let listed: HashSet<_> = saved_manifest.tables().map(|(_, metadata)| metadata.checksum).collect();
        local_tables.0.retain(|checksum, _| listed.contains(checksum));
        let mut unused = local_tables.0.clone();
        let none = &mut FilterFiles::default();
        let missing = || Error::Transfer(garbled("a table is missing"));
        let manifest = Manifest::from_saved_manifest(saved_manifest, &file_manager, none, |_, metadata| {
            match read_array(&mut source).map_err(Error::Transfer)? {
                [FOLLOWS] => {}
                [ALREADY_HELD] => return unused.remove(&metadata.checksum).ok_or_else(missing),
                _ => return Err(missing()),
            }
            file_manager.own_folder.check()?;
            let table = file_manager.new_file();
            let path = &table.path;
            let mut file = File::create_new(path).at(path)?;
            let receive = |chunk: &mut [u8]| source.read_exact(chunk).map_err(Error::Transfer);
            if !copy(&metadata, receive, |chunk| {
                file.write_all(chunk).and_then(|()| file.sync_data()).at(path)
            })? {
                return Err(Error::Transfer(garbled("a table is garbled")));
            }
            let table = Table::open_new(table, metadata)?;
            local_tables.0.insert(table.metadata.checksum, table.clone());
            noted();
            Ok(table)
        })?;
        manifest.load_filters(|| true);
        Ok(StagedSnapshot { manifest: manifest.into(), file_manager })
    }

    /// Reads only the head of a snapshot, and returns the checkpoint that it stands for and the size of its tables.
    pub fn peek(&self, mut source: impl Read) -> Result<(Checkpoint, u64), Error> {
        let saved_manifest = self.receive_saved_manifest(&mut source)?;
        let bytes = saved_manifest.table_bytes();
        Ok((saved_manifest.checkpoint, bytes))
    }

    fn receive_saved_manifest(&self, source: &mut impl Read) -> Result<SavedManifest, Error> {
        let saved_manifest = read_saved_manifest(source).map_err(Error::Transfer)?;
        let saved_manifest = SavedManifest::unseal(&saved_manifest)
            .ok_or_else(|| Error::Transfer(garbled("its saved manifest is garbled")))?;
        let own = self.store.file_manager.label.get();
        if !saved_manifest.label.is_peer_of(&own) {
            return Err(Error::Transfer(garbled(&format!(
                "it comes from {}, and this is {own}",
                saved_manifest.label
            ))));
        }
        Ok(saved_manifest)
    }
}

fn read_saved_manifest(source: &mut impl Read) -> io::Result<Vec<u8>> {
    if read_array(source)? != MAGIC || read_array(source)? != FORMAT.to_le_bytes() {
        return Err(garbled("it is not in this version's format; run the same version on every node"));
    }
    let bytes = u64::from_le_bytes(read_array(source)?);
    if bytes > MAX_SAVED_MANIFEST_BYTES {
        return Err(garbled("its saved manifest is too long"));
    }
    let mut saved_manifest = Vec::new();
    source.take(bytes).read_to_end(&mut saved_manifest)?;
    Ok(saved_manifest)
}

fn read_array<const N: usize>(source: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    source.read_exact(&mut bytes).map(|()| bytes)
}

/// Moves a table's file a chunk at a time. Returns whether its checksum was right.
fn copy(
    metadata: &TableMetadata,
    mut read: impl FnMut(&mut [u8]) -> Result<(), Error>,
    mut write: impl FnMut(&[u8]) -> Result<(), Error>,
) -> Result<bool, Error> {
    let mut buffer = vec![0; metadata.bytes.min(BURST_BYTES as u64) as usize];
    let (mut left_bytes, mut hasher) = (metadata.bytes, Xxh3Default::new());
    while left_bytes > 0 {
        let chunk = &mut buffer[..left_bytes.min(BURST_BYTES as u64) as usize];
        read(chunk)?;
        hasher.update(chunk);
        write(chunk)?;
        left_bytes -= chunk.len() as u64;
    }
    Ok(hasher.digest128() == metadata.checksum)
}

fn garbled(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
