//! Copying a peer's store, over a connection of its own so that the shard's messages do not queue behind it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_env::thread;
use skein_env::time::{Duration, Instant};
use skein_protocol::{History, NodeId, Origin, Position};
use skein_storage::{Error, Reader, StagedSnapshot};

use crate::history;
use crate::host::{Host, Stream, Transfer};

/// Fast enough to rebuild a replica in minutes, and slow enough to leave the disks to the log.
pub(super) const BYTES_PER_S: u64 = 200 << 20;

/// A transfer that has broken is tried again at this interval, and is given up after this part, as a divisor, of the time that it has
/// taken. For 33 GB that lets its sender reboot.
const RESUME_AFTER: Duration = Duration::from_millis(100);
const PATIENCE_SHARE: u32 = 8;

/// The fields of an [`Effect::FetchSnapshot`](skein_protocol::Effect::FetchSnapshot).
pub(super) struct Request {
    pub from: NodeId,
    pub origin: Option<Origin>,
    pub beyond: Position,
    pub goal: History,
    pub tail: Position,
    pub is_complete: bool,
}

/// Another peer has other tables, so a transfer that breaks is resumed with the same one for a while.
pub(super) fn stage(
    node: &Arc<dyn Host>,
    reader: &Reader,
    from: NodeId,
    origin: Option<Origin>,
) -> Result<StagedSnapshot, Error> {
    let (mut local_tables, began, mut last_table_at) = (reader.local_tables(), Instant::now(), None);
    loop {
        let staged = ask(node, from, origin, local_tables.checksums()).and_then(|stream| {
            reader.stage_into(stream, &mut local_tables, || last_table_at = Some(Instant::now()))
        });
        let is_worth_waiting =
            |at: Instant| at.elapsed() < RESUME_AFTER + at.duration_since(began) / PATIENCE_SHARE;
        match staged {
            Err(error @ Error::Transfer(_)) if last_table_at.is_some_and(is_worth_waiting) => {
                tracing::debug!("goes on with the snapshot after this: {error}");
                thread::sleep(RESUME_AFTER);
            }
            staged => return staged,
        }
    }
}

/// Asks a peer for its snapshot, without the tables that are `already_held`.
pub(super) fn ask(
    node: &Arc<dyn Host>,
    from: NodeId,
    origin: Option<Origin>,
    already_held: HashSet<u128>,
) -> Result<Box<dyn Stream>, Error> {
    let mut stream = history::dial(node, from, Transfer::Snapshot(origin)).map_err(Error::Transfer)?;
    write_local_tables(&mut stream, already_held).map_err(Error::Transfer)?;
    Ok(stream)
}

/// Whether `peer` has committed another block than a snapshot with this `history`. It is asked as if this node had that snapshot, and
/// wanted a later one. A peer that names no block of its own disputes nothing.
pub(super) fn is_disputed_by(
    node: &Arc<dyn Host>,
    peer: NodeId,
    origin: Option<Origin>,
    history: &History,
) -> bool {
    let Ok(mut stream) = node.clone().dial(peer, Transfer::Snapshot(origin)) else { return false };
    let Ok(theirs) = history::exchange(history.end(), &mut stream) else { return false };
    if theirs.index <= history.end().index {
        return history.contradicts(theirs);
    }
    write_local_tables(&mut stream, HashSet::new()).and_then(|()| stream.read_exact(&mut [0])).is_err()
}

/// Sends this node's last checkpoint to a peer that asked for it, if their disks have the same `origin`.
pub(crate) fn send(node: Arc<dyn Host>, reader: Reader, origin: Option<Origin>, mut stream: Box<dyn Stream>) {
    if node.status().is_none_or(|status| status.origin != origin) {
        return;
    }
    node.clone().spawn_blocking(Box::new(move || {
        let export = || {
            history::compare(&node, &mut stream).map_err(Error::Transfer)?;
            let already_held = read_local_tables(&mut stream).map_err(Error::Transfer)?;
            reader.export(stream, already_held, BYTES_PER_S)
        };
        match export() {
            Ok(checkpoint) => {
                tracing::info!(index = checkpoint.position.index, "sent a snapshot");
                node.state().space.snapshot_sent.store(true, Relaxed);
            }
            Err(error @ Error::Transfer(_)) => tracing::warn!("{error}"),
            // The repair thread reports each damaged table once, however often a peer asks for it.
            Err(Error::Damaged { .. }) => node.state().repair.wake(),
            Err(error) => node.end(error),
        }
    }));
}

/// The receiver begins by naming the tables that it has.
fn write_local_tables(stream: &mut impl Write, checksums: HashSet<u128>) -> io::Result<()> {
    let count = u16::try_from(checksums.len()).unwrap_or(u16::MAX);
    let checksums = checksums.into_iter().take(count.into()).flat_map(u128::to_le_bytes);
    stream.write_all(&count.to_le_bytes().into_iter().chain(checksums).collect::<Vec<_>>())
}

fn read_local_tables(stream: &mut impl Read) -> io::Result<HashSet<u128>> {
    let mut count = [0; 2];
    stream.read_exact(&mut count)?;
    let mut checksums = vec![[0; 16]; u16::from_le_bytes(count).into()];
    stream.read_exact(checksums.as_flattened_mut())?;
    Ok(checksums.into_iter().map(u128::from_le_bytes).collect())
}
