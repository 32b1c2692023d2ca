//! The threads that look for damage in the store's tables, and [repair](skein_storage::Reader::repair) it from peers.
//!
//! Whoever runs into damage waits for a patch, and that may be the event loop, the applier or the whole pool of readers, on
//! this node and on its peers at once. So fetching a patch and sending one depend on none of them.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_env::thread;
use skein_env::time::{Duration, Instant};
use skein_protocol::{NodeId, Origin};
use skein_storage::{DataDir, Error, MAX_PATCH_BYTES, Reader, StagedSnapshot};

use crate::host::{Event, Host, Stream, Transfer};
use crate::replace::{Failure, can_restart, replace_store};
use crate::state::RepairState;
use crate::{history, look_ahead};

/// The most that a scrub reads, as it does after a start. Later it reads far less on average.
const SCRUB_BYTES_PER_S: u64 = 16 << 20;
/// A node that has just started has more urgent things to read.
const SCRUB_PAUSE: Duration = Duration::from_secs(5);
/// The note that keeps the scrub's position across restarts.
const SCRUB_NOTE: &str = "scrub";
const SCRUB_NOTE_EVERY_BYTES: u64 = 256 << 20;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(100);
const POLL_EVERY: Duration = Duration::from_millis(2);

/// A replica that lags may come to be one that its peers can help. After this long its store is better
/// [replaced](crate::replace).
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// The same while no read needs the range. It doubles with each failure, since a copy may fill the disk.
const UNNEEDED_GIVE_UP_AFTER: Duration = Duration::from_secs(10);
const MAX_DOUBLINGS: usize = 7;

/// A repair that has lacked a patch for this long is reported as stalled, and asks less often.
const STALLED_AFTER: Duration = Duration::from_secs(5);

/// A request names two keys, and a reply adds lengths to its rows.
const MAX_REQUEST_BYTES: usize = 4 << 20;
const MAX_REPLY_BYTES: usize = 8 * MAX_PATCH_BYTES;

pub(super) fn start(node: &Arc<dyn Host>, dir: &DataDir, reader: &Reader) -> io::Result<()> {
    let shared = (node.clone(), reader.clone());
    let ((node, reader), dir) = (shared.clone(), dir.clone());
    thread::Builder::new().name("repair".into()).spawn(move || repair(&shared.0, &shared.1))?;
    thread::Builder::new().name("scrub".into()).spawn(move || scrub(&node, &dir, &reader)).map(drop)
}

/// Reads from the store, and retries once any damage has been repaired. If repair is impossible, the node restarts with
/// another store.
pub(super) fn retry_on_damage<T>(node: &Arc<dyn Host>, read: impl Fn() -> Result<T, Error>) -> T {
    retry_on_damage_until(node, u64::MAX, read).expect("that time never comes")
}

/// Like [`retry_on_damage`], but gives up if the damage is still there at `until_us`.
pub(super) fn retry_on_damage_until<T>(
    node: &Arc<dyn Host>,
    until_us: u64,
    read: impl Fn() -> Result<T, Error>,
) -> Option<T> {
    loop {
        match read() {
            Ok(found) => return Some(found),
            Err(Error::Damaged { .. }) => {
                node.state().repair.is_awaited.store(true, Relaxed);
                node.state().repair.wake();
                if node.now_us() >= until_us {
                    return None;
                }
                thread::sleep(POLL_EVERY);
            }
            Err(error) => node.halt(error),
        }
    }
}

fn scrub(node: &Arc<dyn Host>, dir: &DataDir, reader: &Reader) {
    let mut unnoted_bytes = 0;
    reader.resume_scrub(dir.note(SCRUB_NOTE).and_then(|note| note.parse().ok()).unwrap_or(0));
    loop {
        thread::sleep(SCRUB_PAUSE);
        while let Some(bytes) = reader.scrub(SCRUB_BYTES_PER_S) {
            node.state().repair.scrubbed_bytes.fetch_add(bytes, Relaxed);
            unnoted_bytes += bytes;
            // A failure costs only the reading of some tables twice.
            if unnoted_bytes >= SCRUB_NOTE_EVERY_BYTES {
                drop(dir.keep_note(SCRUB_NOTE, &reader.scrub_position().to_string()));
                unnoted_bytes = 0;
            }
        }
    }
}

fn repair(node: &Arc<dyn Host>, reader: &Reader) {
    let RepairState { repaired_tables, fetched_bytes, stalled_ranges, is_awaited, thread, .. } =
        &node.state().repair;
    thread.get_or_init(thread::current);
    let peers = node.peers();
    let (mut told, mut first_peer, mut missing_since) = (Vec::new(), 0, None);
    let mut replacement = Replacement::default();
    loop {
        let damage: Vec<_> = reader.damage().iter().map(Error::to_string).collect();
        damage.iter().filter(|line| !told.contains(*line)).for_each(|line| tracing::error!("{line}"));
        told = damage;
        if told.is_empty() {
            (missing_since, replacement) = (None, Replacement::default());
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
            node.post(Event::CheckpointWanted);
        }
        missing_since = (repairs.missing_ranges > 0).then(|| missing_since.unwrap_or_else(Instant::now));
        let is_stalled = missing_since.is_some_and(|since| since.elapsed() > STALLED_AFTER);
        stalled_ranges.store(if is_stalled { repairs.missing_ranges } else { 0 }, Relaxed);
        let unable = repairs.unable_peers.iter().map(|at| peers[(first + at) % peers.len()]);
        let is_needed = is_awaited.swap(false, Relaxed);
        if is_needed && repairs.is_hopeless && replacement.is_overtaken_while_needed && can_restart(node) {
            rebuild(node, reader);
        }
        replacement.consider(node, reader, unable.collect(), is_needed);
        thread::sleep(RETRY_AFTER);
        if is_stalled {
            // A read that waits for a patch cuts this short.
            thread::park_timeout(LOOK_EVERY);
        }
    }
}

/// The attempts to [replace](crate::replace) a store with a range that some peer will never supply.
#[derive(Default)]
struct Replacement {
    unable_since: Option<Instant>,
    /// When a read first waited during that time.
    needed_since: Option<Instant>,
    failures: usize,
    overtaken: Option<(NodeId, StagedSnapshot)>,
    /// The last round has copied a snapshot in vain, although a read had waited for it.
    is_overtaken_while_needed: bool,
}

impl Replacement {
    /// Makes an attempt with one of the `unable` peers, if it is time.
    fn consider(&mut self, node: &Arc<dyn Host>, reader: &Reader, mut unable: Vec<NodeId>, is_needed: bool) {
        self.is_overtaken_while_needed = false;
        if unable.is_empty() {
            return *self = Self { failures: self.failures, ..Self::default() };
        }
        self.needed_since = self.needed_since.or(is_needed.then(Instant::now));
        let patience = UNNEEDED_GIVE_UP_AFTER * (1 << self.failures.min(MAX_DOUBLINGS));
        let is_time = self.needed_since.is_some_and(|since| since.elapsed() > GIVE_UP_AFTER)
            || self.unable_since.get_or_insert_with(Instant::now).elapsed() > patience;
        if !is_time || !can_restart(node) {
            return;
        }
        unable.sort();
        let (source, overtaken) = self.overtaken.take().unzip();
        let source = source.unwrap_or(unable[self.failures % unable.len()]);
        match replace_store(node, reader, source, overtaken) {
            Failure::NotNow => self.failures += 1,
            Failure::Overtaken(staged) => {
                self.overtaken = Some((source, staged));
                self.is_overtaken_while_needed = self.needed_since.is_some();
            }
        }
        (self.unable_since, self.needed_since) = (None, None);
        // The next round must see only reads that still wait.
        node.state().repair.is_awaited.store(false, Relaxed);
    }
}

/// The last resort, where a read waits for a range that no peer can supply, and a peer's sound snapshot does not fit the log:
/// the node starts again empty.
fn rebuild(node: &Arc<dyn Host>, reader: &Reader) {
    if let Some(Error::Damaged { path, what }) = reader.damage().pop() {
        node.halt(Error::Corrupt { path, what: format!("{what}, and no peer can repair that") });
    }
}

fn origin(node: &Arc<dyn Host>) -> Option<Origin> {
    node.status()?.origin
}

fn ask(node: &Arc<dyn Host>, peer: NodeId, request: &[u8]) -> io::Result<Vec<u8>> {
    let origin = origin(node).ok_or(io::ErrorKind::NotConnected)?;
    let mut stream = history::dial(node, peer, Transfer::Repair(origin))?;
    write_frame(&mut stream, request)?;
    let reply = read_frame(&mut stream, MAX_REPLY_BYTES)?;
    if self::origin(node) == Some(origin) { Ok(reply) } else { Err(io::ErrorKind::NotConnected.into()) }
}

/// Sends a range of keys to a replica of this shard, if their disks have the same origin.
pub(crate) fn answer(
    node: Arc<dyn Host>,
    reader: Reader,
    from: NodeId,
    theirs: Origin,
    mut stream: Box<dyn Stream>,
) -> io::Result<()> {
    let has_same_origin =
        move |node: &Arc<dyn Host>| from.shard == node.me().shard && origin(node) == Some(theirs);
    let answer = move || {
        history::compare(&node, &mut stream)?;
        let request = read_frame(&mut stream, MAX_REQUEST_BYTES)?;
        // An operator may give a running node a new origin.
        match has_same_origin(&node)
            .then(|| look_ahead::answer(&node, &reader, &request))
            .filter(|_| has_same_origin(&node))
        {
            Some(reply) => write_frame(&mut stream, &reply),
            None => Ok(()),
        }
    };
    thread::Builder::new().name("repair-peer".into()).spawn(answer).map(drop)
}

/// A length of four bytes, and then that many bytes.
fn write_frame(stream: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat())
}

fn read_frame(stream: &mut impl Read, most_bytes: usize) -> io::Result<Vec<u8>> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    stream.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    stream.take(length.min(most_bytes) as u64).read_to_end(&mut bytes)?;
    if bytes.len() == length { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}
