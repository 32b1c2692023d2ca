//! Copying a peer's store, over a connection of its own so that the shard's messages do not queue behind it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::sync::Arc;

use skein_env::mpsc;
use skein_env::sync::Mutex;
use skein_env::thread;
use skein_env::time::{Duration, Instant};
use skein_protocol::{Index, NodeId, Origin, Position};
use skein_storage::{DataDir, Error, Reader, StagedSnapshot};

use super::{Job, Store};
use crate::{Event, Host, Stream, Transfer, discard};

/// Fast enough to rebuild a replica in minutes, and slow enough to leave the disks to the log.
pub(super) const BYTES_PER_S: u64 = 200 << 20;

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// After this many failures in a row the cause is a lasting one, such as damage that no peer can repair.
const QUICK_RETRIES: u32 = 8;
const LONG_PAUSE: Duration = Duration::from_secs(3);
const FORGET_FAILURES_AFTER: Duration = Duration::from_secs(30);

/// A disk may be full only for a moment, so a store is not [discarded](discard) before this attempt.
const DISCARD_FROM_ATTEMPT: u32 = 4;

/// The fields of an [`Effect::FetchSnapshot`](skein_protocol::Effect::FetchSnapshot).
#[derive(Clone, Copy)]
pub(super) struct Request {
    pub from: NodeId,
    pub origin: Option<Origin>,
    pub beyond: Index,
    pub tail: Position,
    pub is_complete: bool,
}

/// When the last transfer ended, and how many have failed in a row.
#[derive(Default)]
pub(super) struct Failures(Mutex<Option<(Instant, u32)>>);

impl Failures {
    fn count(&self) -> u32 {
        self.0.lock().filter(|(at, _)| at.elapsed() < FORGET_FAILURES_AFTER).map_or(0, |(_, count)| count)
    }

    fn set(&self, count: u32) {
        *self.0.lock() = Some((Instant::now(), count));
    }
}

pub(super) fn fetch(
    store: Store,
    dir: &DataDir,
    request: Request,
    jobs: mpsc::Sender<Job>,
    failures: Arc<Failures>,
) {
    let (node, Request { from, origin, beyond, .. }) = (store.node.clone(), request);
    let peer = node.name_of(from);
    let attempt = failures.count().saturating_add(1);
    // Of a long series of failures, ever fewer are logged.
    let is_logged = attempt.is_power_of_two();
    if is_logged {
        tracing::info!(peer, attempt, "too far behind for the log; copying a snapshot");
    }
    let staged = stage(&node, &store.reader, from, origin);
    let is_of_use = staged.as_ref().is_ok_and(|staged| staged.checkpoint().position.index > beyond);
    failures.set(if is_of_use { 0 } else { attempt });
    match staged {
        Ok(staged) if is_of_use => {
            tracing::info!(peer, index = staged.checkpoint().position.index, "copied a snapshot");
            return drop(jobs.send(Job::Install(staged)));
        }
        Ok(_) => {}
        Err(error @ (Error::Transfer(_) | Error::DiskFull { .. })) => {
            if is_logged {
                tracing::warn!(peer, attempt, "{error}");
            }
            if matches!(error, Error::DiskFull { .. })
                && attempt >= DISCARD_FROM_ATTEMPT
                && discard::is_obsolete(&node, &store.reader, request)
            {
                // The replica is not answered, so its log stays as it is.
                return node.end(discard::at_next_start(dir));
            }
        }
        Err(error) => return node.end(error),
    }
    thread::sleep(if failures.count() < QUICK_RETRIES { PAUSE_AFTER_FAILURE } else { LONG_PAUSE });
    node.post(Event::Snapshot(None));
}

pub(super) fn stage(
    node: &Arc<dyn Host>,
    reader: &Reader,
    from: NodeId,
    origin: Option<Origin>,
) -> Result<StagedSnapshot, Error> {
    let local_tables = reader.local_tables();
    reader.stage(ask(node, from, origin, local_tables.checksums())?, local_tables)
}

/// Asks a peer for its snapshot, without the tables that are `already_held`.
pub(super) fn ask(
    node: &Arc<dyn Host>,
    from: NodeId,
    origin: Option<Origin>,
    already_held: HashSet<u128>,
) -> Result<Box<dyn Stream>, Error> {
    let mut stream = node.clone().dial(from, Transfer::Snapshot(origin)).map_err(Error::Transfer)?;
    write_local_tables(&mut stream, already_held).map_err(Error::Transfer)?;
    Ok(stream)
}

/// Sends this node's last checkpoint to a peer that asked for it, if their disks have the same `origin`.
pub(crate) fn send(node: Arc<dyn Host>, reader: Reader, origin: Option<Origin>, mut stream: Box<dyn Stream>) {
    if node.status().is_none_or(|status| status.origin != origin) {
        return;
    }
    node.clone().spawn_blocking(Box::new(move || {
        let export = || {
            let already_held = read_local_tables(&mut stream).map_err(Error::Transfer)?;
            reader.export(stream, already_held, BYTES_PER_S)
        };
        match export() {
            Ok(checkpoint) => tracing::info!(index = checkpoint.position.index, "sent a snapshot"),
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
