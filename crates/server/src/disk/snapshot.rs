//! Copying a peer's store, over a connection of its own so that the shard's messages do not queue behind it.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use skein_protocol::{Index, NodeId, Origin};
use skein_storage::{Error, Reader, Staged};
use skein_trust::Channel;
use tokio::task::spawn_blocking;

use super::{Job, Store};
use crate::mail::Mail;
use crate::net::handshake::{self, Purpose};
use crate::node::Node;

/// Fast enough to rebuild a replica in minutes, and slow enough to leave the disks to the log.
pub(super) const BYTES_PER_S: u64 = 200 << 20;

/// A transfer that stands still for this long is given up, and begun again with whichever peer leads by then.
const SILENCE: Duration = Duration::from_secs(5);

const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(200);

/// After this many failures in a row the cause is a lasting one, such as damage that the peer cannot repair.
const QUICK_RETRIES: u32 = 8;
const LONG_PAUSE: Duration = Duration::from_secs(3);
const FORGET_FAILURES_AFTER: Duration = Duration::from_secs(30);

/// The peer that was last asked for a snapshot, when that ended, and how many transfers from it have failed in a row.
#[derive(Default)]
pub(super) struct Failures(Mutex<Option<(NodeId, Instant, u32)>>);

impl Failures {
    fn of(&self, peer: NodeId) -> u32 {
        match *self.0.lock() {
            Some((last, at, count)) if last == peer && at.elapsed() < FORGET_FAILURES_AFTER => count,
            _ => 0,
        }
    }

    fn set(&self, peer: NodeId, count: u32) {
        *self.0.lock() = Some((peer, Instant::now(), count));
    }
}

pub(super) async fn fetch(
    store: Store,
    from: NodeId,
    origin: Option<Origin>,
    beyond: Index,
    jobs: mpsc::Sender<Job>,
    failures: Arc<Failures>,
) {
    let node = store.node.clone();
    let peer = node.config_of(from).id;
    let attempt = failures.of(from).saturating_add(1);
    // Of a long series of failures, ever fewer are logged.
    let is_logged = attempt.is_power_of_two();
    if is_logged {
        tracing::info!(peer, attempt, "too far behind for the log; copying a snapshot");
    }
    let staged = stage(store, from, origin).await;
    failures.set(from, if staged.is_ok() { 0 } else { attempt });
    match staged {
        Ok(staged) if staged.checkpoint().position.index > beyond => {
            tracing::info!(peer, index = staged.checkpoint().position.index, "copied a snapshot");
            return drop(jobs.send(Job::Install(staged)));
        }
        Ok(_) => {}
        Err(error @ (Error::Transfer(_) | Error::DiskFull { .. })) => {
            if is_logged {
                tracing::warn!(peer, attempt, "{error}");
            }
        }
        Err(error) => return node.end(Err(error.into())),
    }
    tokio::time::sleep(if failures.of(from) < QUICK_RETRIES { PAUSE_AFTER_FAILURE } else { LONG_PAUSE })
        .await;
    node.mailbox.post(Mail::Snapshot(None));
}

async fn stage(store: Store, from: NodeId, origin: Option<Origin>) -> Result<Staged, Error> {
    let stream =
        handshake::dial(&store.node, from, Purpose::Snapshot(origin)).await.map_err(Error::Transfer)?;
    let mut transfer = Transfer::new(store.node, stream).map_err(Error::Transfer)?;
    let stage = move || {
        let stock = store.reader.stock();
        transfer.write_stock(stock.checksums()).map_err(Error::Transfer)?;
        store.reader.stage(transfer, stock)
    };
    spawn_blocking(stage).await.map_err(|error| Error::Transfer(error.into()))?
}

/// Sends this node's last checkpoint to a peer that asked for it, if their disks have the same `origin`.
pub(crate) fn lend(node: Arc<Node>, reader: Reader, origin: Option<Origin>, stream: Channel) {
    if node.insight.readings.lock().status.as_ref().is_none_or(|status| status.origin != origin) {
        return;
    }
    spawn_blocking(move || {
        let export = || {
            let mut transfer = Transfer::new(node.clone(), stream).map_err(Error::Transfer)?;
            let in_stock = transfer.read_stock().map_err(Error::Transfer)?;
            reader.export(transfer, in_stock, BYTES_PER_S)
        };
        match export() {
            Ok(checkpoint) => tracing::info!(index = checkpoint.position.index, "sent a snapshot"),
            Err(error @ Error::Transfer(_)) => tracing::warn!("{error}"),
            // The repair thread reports each damaged table once, however often a peer asks for it.
            Err(Error::Damaged { .. }) => node.repairing.wake(),
            Err(error) => node.end(Err(error.into())),
        }
    });
}

/// A blocking stream that fails when the peer falls silent or this node is cut off.
pub(super) struct Transfer {
    node: Arc<Node>,
    stream: Channel,
}

impl Transfer {
    pub fn new(node: Arc<Node>, stream: Channel) -> io::Result<Self> {
        stream.tcp.set_nonblocking(false)?;
        stream.tcp.set_read_timeout(Some(SILENCE))?;
        stream.tcp.set_write_timeout(Some(SILENCE))?;
        Ok(Self { node, stream })
    }

    /// The receiver begins by naming the tables that it has.
    fn write_stock(&mut self, checksums: HashSet<u128>) -> io::Result<()> {
        let count = u16::try_from(checksums.len()).unwrap_or(u16::MAX);
        let checksums = checksums.into_iter().take(count.into()).flat_map(u128::to_le_bytes);
        self.write_all(&count.to_le_bytes().into_iter().chain(checksums).collect::<Vec<_>>())
    }

    fn read_stock(&mut self) -> io::Result<HashSet<u128>> {
        let mut count = [0; 2];
        self.read_exact(&mut count)?;
        let mut checksums = vec![[0; 16]; u16::from_le_bytes(count).into()];
        self.read_exact(checksums.as_flattened_mut())?;
        Ok(checksums.into_iter().map(u128::from_le_bytes).collect())
    }

    fn stream(&mut self) -> io::Result<&mut Channel> {
        if self.node.is_cut() { Err(io::ErrorKind::NetworkUnreachable.into()) } else { Ok(&mut self.stream) }
    }
}

impl Read for Transfer {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream()?.read(buffer)
    }
}

impl Write for Transfer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream()?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
