//! The threads that look for damage in the store's tables, and [repair](skein_storage::Reader::repair) it from peers.
//!
//! Whoever runs into damage waits for a patch, and that may be the event loop, the applier or the whole pool of readers, on
//! this node and on its peers at once. So fetching a patch and sending one depend on none of them.

use std::io::{self, Read, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use skein_protocol::{NodeId, Origin};
use skein_storage::{Error, MAX_PATCH_BYTES, Reader};
use skein_trust::Channel;

use super::snapshot::Transfer;
use crate::mail::Mail;
use crate::net::handshake::{self, Purpose};
use crate::net::parcels::parcel;
use crate::node::Node;

/// The most that a scrub reads, as it does after a start. Later it reads far less on average.
const SCRUB_BYTES_PER_S: u64 = 16 << 20;
/// A node that has just started has more urgent things to read.
const SCRUB_PAUSE: Duration = Duration::from_secs(5);

const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(2);

/// A replica that lags may come to be one that its peers can help. After this long it is better rebuilt.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);

/// A repair that has lacked a patch for this long is reported as stalled, and asks less often.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// A request names two keys, and a reply adds lengths to its rows.
const MAX_REQUEST_BYTES: usize = 4 << 20;
const MAX_REPLY_BYTES: usize = 8 * MAX_PATCH_BYTES;

/// What these threads and the others tell each other.
#[derive(Default)]
pub(crate) struct Repairing {
    pub scrubbed_bytes: AtomicU64,
    pub repaired_tables: AtomicU64,
    pub fetched_bytes: AtomicU64,
    /// The damaged ranges that no peer supplies, once the repair has stalled.
    pub stalled_ranges: AtomicU64,
    /// Since when there has been damage that no peer can help with.
    hopeless_since: Mutex<Option<Instant>>,
    thread: OnceLock<Thread>,
}

impl Repairing {
    pub(super) fn wake(&self) {
        self.thread.get().into_iter().for_each(Thread::unpark);
    }
}

pub(super) fn start(node: &Arc<Node>, reader: &Reader) -> io::Result<()> {
    for (name, run) in [("repair", repair as fn(&Arc<Node>, &Reader)), ("scrub", scrub)] {
        let (node, reader) = (node.clone(), reader.clone());
        thread::Builder::new().name(name.into()).spawn(move || run(&node, &reader))?;
    }
    Ok(())
}

/// Makes a read of the store, and again if damage has to be repaired first. If that cannot be done the node ends, and is
/// rebuilt at its next start.
pub(super) fn patiently<T>(node: &Node, read: impl Fn() -> Result<T, Error>) -> T {
    patiently_until(node, u64::MAX, read).expect("that time never comes")
}

/// The same, but it gives up if the damage is still there at `until_us`, and a peer may yet help.
pub(super) fn patiently_until<T>(
    node: &Node,
    until_us: u64,
    read: impl Fn() -> Result<T, Error>,
) -> Option<T> {
    loop {
        match read() {
            Ok(found) => return Some(found),
            Err(Error::Damaged { path, what }) => {
                let hopeless_since = *node.repairing.hopeless_since.lock();
                if hopeless_since.is_some_and(|since| since.elapsed() > GIVE_UP_AFTER) {
                    node.halt(Error::Corrupt { path, what: format!("{what}, and no peer can repair that") });
                }
                node.repairing.wake();
                if hopeless_since.is_none() && node.clock.monotonic_us() >= until_us {
                    return None;
                }
                thread::sleep(POLL_EVERY);
            }
            Err(error) => node.halt(error),
        }
    }
}

fn scrub(node: &Arc<Node>, reader: &Reader) {
    loop {
        thread::sleep(SCRUB_PAUSE);
        while let Some(bytes) = reader.scrub(SCRUB_BYTES_PER_S) {
            node.repairing.scrubbed_bytes.fetch_add(bytes, Relaxed);
        }
    }
}

fn repair(node: &Arc<Node>, reader: &Reader) {
    let Repairing { repaired_tables, fetched_bytes, stalled_ranges, hopeless_since, thread, .. } =
        &node.repairing;
    thread.get_or_init(thread::current);
    let replicas = (0..node.config.replicas() as u8).filter(|&replica| replica != node.me.replica);
    let peers: Vec<_> = replicas.map(|replica| NodeId { replica, ..node.me }).collect();
    let (mut told, mut first_peer, mut missing_since) = (Vec::new(), 0, None);
    loop {
        let damage: Vec<_> = reader.damage().iter().map(Error::to_string).collect();
        damage.iter().filter(|line| !told.contains(*line)).for_each(|line| tracing::error!("{line}"));
        told = damage;
        if told.is_empty() {
            *hopeless_since.lock() = None;
            missing_since = None;
            stalled_ranges.store(0, Relaxed);
            thread::park_timeout(LOOK_EVERY);
            continue;
        }
        // A peer that does not answer costs a timeout, so it is asked once in a round, and last in the next.
        let (mut silent, first) = (Vec::new(), first_peer);
        let ask = |at: usize, request: &[u8]| {
            let at = (first + at) % peers.len();
            let reply = (!silent.contains(&at)).then(|| ask(node, peers[at], request).ok())?;
            if reply.is_none() {
                silent.push(at);
                first_peer = at + 1;
            }
            reply
        };
        let repairs = reader.repair(peers.len(), ask).unwrap_or_else(|error| node.halt(error));
        fetched_bytes.fetch_add(repairs.fetched_bytes, Relaxed);
        for path in &repairs.finished {
            tracing::info!(table = %path.display(), "repaired a table");
            repaired_tables.fetch_add(1, Relaxed);
        }
        if repairs.wants_checkpoint {
            node.mailbox.post(Mail::CheckpointWanted);
        }
        let mut since = hopeless_since.lock();
        *since = repairs.is_hopeless.then(|| since.unwrap_or_else(Instant::now));
        drop(since);
        missing_since = (repairs.missing_ranges > 0).then(|| missing_since.unwrap_or_else(Instant::now));
        let is_stalled = missing_since.is_some_and(|since| since.elapsed() > STALLED_AFTER);
        stalled_ranges.store(if is_stalled { repairs.missing_ranges } else { 0 }, Relaxed);
        thread::sleep(RETRY_AFTER);
        if is_stalled {
            // A read that waits for a patch cuts this short.
            thread::park_timeout(LOOK_EVERY);
        }
    }
}

fn origin(node: &Node) -> Option<Origin> {
    node.insight.readings.lock().status.as_ref()?.origin
}

fn ask(node: &Arc<Node>, peer: NodeId, request: &[u8]) -> io::Result<Vec<u8>> {
    let origin = origin(node).ok_or(io::ErrorKind::NotConnected)?;
    let stream = node.runtime.block_on(handshake::dial(node, peer, Purpose::Repair(origin)))?;
    let mut transfer = Transfer::new(node.clone(), stream)?;
    transfer.write_all(&parcel(request))?;
    let reply = read_parcel(&mut transfer, MAX_REPLY_BYTES)?;
    if self::origin(node) == Some(origin) { Ok(reply) } else { Err(io::ErrorKind::NotConnected.into()) }
}

/// Sends a range of keys to a replica of this shard, if their disks have the same origin.
pub(crate) fn answer(
    node: Arc<Node>,
    reader: Reader,
    from: NodeId,
    theirs: Origin,
    stream: Channel,
) -> io::Result<()> {
    let is_kin = move |node: &Node| from.shard == node.me.shard && origin(node) == Some(theirs);
    let answer = move || {
        let mut transfer = Transfer::new(node.clone(), stream)?;
        let request = read_parcel(&mut transfer, MAX_REQUEST_BYTES)?;
        // An operator may give a running node a new origin.
        match is_kin(&node).then(|| reader.answer_repair(&request)).filter(|_| is_kin(&node)) {
            Some(reply) => transfer.write_all(&parcel(&reply)),
            None => Ok(()),
        }
    };
    thread::Builder::new().name("repair-peer".into()).spawn(answer).map(drop)
}

fn read_parcel(transfer: &mut Transfer, most_bytes: usize) -> io::Result<Vec<u8>> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    transfer.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    transfer.take(length.min(most_bytes) as u64).read_to_end(&mut bytes)?;
    if bytes.len() == length { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}
