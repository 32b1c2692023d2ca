//! Fetching a request's records before the event loop sees it, so that it holds no lock while it waits for a table.
//!
//! A few small records that the system has cached take microseconds, and are fetched on the spot. Requests that need the
//! disk take a detour through a pool of threads, and the others overtake them. Requests that read many or large records
//! have threads of their own, so that they hold up neither the caller nor that pool. So have those that wait for a repair.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skein_data::limits::{CHEAP_COST_BYTES, MAX_COST_BYTES, RECORD_COST_BYTES};
use skein_data::{Budget, Cost, Key, Record, Space, Step, View};
use skein_env::mpsc;
use skein_env::sync::Mutex;
use skein_env::thread;
use skein_protocol::{Message, NodeId, Prepared, PreparedPart, Refusal, Ticket};
use skein_storage::Skipped;

use crate::host::{Event, Host};
use crate::store::{PREFETCHED_KEYS, PREFETCHED_PARTS, Store};

/// Requests that one thread fetches for in a row. Fewer cost more wake-ups; more make each wait for the others.
const TASK_REQUESTS: usize = 4;

/// With this many tasks queued the disk is the bottleneck, and more threads or a longer queue would not help. Further
/// requests are passed on without fetching, to the leader's flow control.
const MAX_TASKS: usize = 4096;

/// The most steps of a request that is not expensive for their number alone.
const MAX_CHEAP_STEPS: usize = (CHEAP_COST_BYTES / RECORD_COST_BYTES) as usize;

/// Doors and links fetch for thousands of requests in a turn, so they stop well short of what a leader calls cheap.
const MAX_CHEAP_BYTES: u64 = CHEAP_COST_BYTES / 4;

/// And once they have read this much in one turn, the rest of its requests count as expensive too. Sparse ones may go on
/// to twice as much.
const TURN_BYTES: u64 = 1 << 20;

const BULK_THREADS: usize = 2;

/// An expensive request that has waited this long for those threads is passed on without fetching. There are then more
/// than the leader can run, and it will refuse most of them unread.
const BULK_WAIT_US: u64 = 100_000;

/// One that has waited this long for a repair is refused, or dropped if it is a peer's. The leader itself must not wait.
const REPAIR_WAIT_US: u64 = 5_000_000;

/// Fetches the records that requests need, on their way to the event loop.
#[derive(Clone)]
pub struct Prefetcher {
    store: Store,
    tasks: Arc<AtomicUsize>,
    /// The expensive requests, each with the time at which it came.
    bulk: mpsc::Sender<(u64, Bulk)>,
    /// The requests that wait for damaged records to be repaired, with their arrival times.
    damaged: mpsc::Sender<(u64, Bulk)>,
}

enum Bulk {
    Client(Ticket, Prepared),
    Peer(NodeId, Message),
}

impl Prefetcher {
    pub(super) fn start(store: Store) -> io::Result<Self> {
        let start = |name: &str, threads, wait_us| {
            let (sender, queue) = mpsc::channel();
            let queue = Arc::new(Mutex::new(queue));
            for _ in 0..threads {
                let (store, queue) = (store.clone(), queue.clone());
                thread::Builder::new().name(name.into()).spawn(move || run_bulk(&store, &queue, wait_us))?;
            }
            io::Result::Ok(sender)
        };
        let bulk = start("bulk-prefetcher", BULK_THREADS, BULK_WAIT_US)?;
        let damaged = start("repair-prefetcher", 1, u64::MAX)?;
        Ok(Self { store, tasks: Arc::default(), bulk, damaged })
    }

    /// Passes clients' requests on to the event loop.
    pub fn pass_requests(&self, mut requests: Vec<(Ticket, Prepared)>) {
        let shard = self.store.node.me().shard;
        // Another replica's requests go to the leader, which fetches for itself.
        if self.store.node.leads() {
            let mut read_bytes = 0;
            let mut skipped = Vec::with_capacity(requests.len());
            for some in requests.chunks(PREFETCHED_PARTS) {
                let shares = || some.iter().map(|(_, request)| request.part(shard));
                let keys = shares().flatten().flat_map(|share| share.lookups()).map(|(_, key)| key);
                self.store.reader.prefetch(keys, std::iter::empty());
                skipped.extend(shares().map(|share| self.fetch_cached(share?, &mut read_bytes).err()));
            }
            let mut reasons = skipped.iter();
            let detoured = requests.extract_if(.., |_| reasons.next().is_some_and(Option::is_some));
            let mut cold = Vec::new();
            for ((ticket, request), reason) in detoured.zip(skipped.iter().flatten()) {
                match reason {
                    Skipped::Uncached => cold.push((ticket, request)),
                    &reason => self.divert(Bulk::Client(ticket, request), reason),
                }
            }
            while !cold.is_empty() && self.has_room() {
                let task = cold.split_off(cold.len().saturating_sub(TASK_REQUESTS));
                self.run_task(move |prefetcher| prefetcher.fetch_and_admit(task));
            }
            requests.append(&mut cold);
        }
        admit(&self.store.node, requests);
    }

    fn fetch_and_admit(&self, requests: Vec<(Ticket, Prepared)>) {
        let (shard, mut fetched) = (self.store.node.me().shard, Vec::new());
        for (ticket, request) in requests {
            match request.part(shard).map(|share| self.fetch_uncached(share)) {
                Some(Err(reason)) => self.divert(Bulk::Client(ticket, request), reason),
                _ => fetched.push((ticket, request)),
            }
        }
        admit(&self.store.node, fetched);
    }

    /// Prefetches a peer request's keys. Returns the message if they were cached; otherwise it arrives later as an
    /// [`Event::Prefetched`]. `read_bytes` adds up what was read in this turn.
    pub fn pass_message(&self, from: NodeId, message: Message, read_bytes: &mut u64) -> Option<Message> {
        match share_in(&message).map(|share| self.fetch_cached(share, read_bytes)) {
            None | Some(Ok(())) => return Some(message),
            Some(Err(reason @ (Skipped::Large | Skipped::Damaged))) => {
                self.divert(Bulk::Peer(from, message), reason)
            }
            Some(Err(Skipped::Uncached)) if !self.has_room() => return Some(message),
            Some(Err(Skipped::Uncached)) => self.run_task(move |prefetcher| {
                if let Some(Err(reason)) = share_in(&message).map(|share| prefetcher.fetch_uncached(share)) {
                    prefetcher.divert(Bulk::Peer(from, message), reason);
                } else {
                    prefetcher.store.node.post(Event::Prefetched(from, message));
                }
            }),
        }
        None
    }

    fn divert(&self, request: Bulk, reason: Skipped) {
        let now_us = self.store.node.now_us();
        let queue = if reason == Skipped::Damaged { &self.damaged } else { &self.bulk };
        queue.send((now_us, request)).expect("the bulk prefetchers outlive every sender");
    }

    fn has_room(&self) -> bool {
        self.tasks.load(Relaxed) < MAX_TASKS
    }

    fn run_task(&self, task: impl FnOnce(&Self) + Send + 'static) {
        self.tasks.fetch_add(1, Relaxed);
        let prefetcher = self.clone();
        self.store.node.spawn_blocking(Box::new(move || {
            task(&prefetcher);
            prefetcher.tasks.fetch_sub(1, Relaxed);
        }));
    }

    fn fetch_cached(&self, share: &PreparedPart, read_bytes: &mut u64) -> Result<(), Skipped> {
        if *read_bytes > if share.is_sparse() { 2 * TURN_BYTES } else { TURN_BYTES } {
            return Err(Skipped::Large);
        }
        self.fetch_cheap(share, |key| {
            let record = self.store.get_if_cached(key)?;
            *read_bytes += record.as_ref().map_or(0, Record::size_bytes) as u64;
            Ok(record)
        })
    }

    fn fetch_uncached(&self, share: &PreparedPart) -> Result<(), Skipped> {
        self.fetch_cheap(share, |key| self.store.get_if_intact(key))
    }

    /// Fetches what the share needs, unless that is expensive or `get` skips some of it.
    fn fetch_cheap(
        &self,
        share: &PreparedPart,
        mut get: impl FnMut(&Key) -> Result<Option<Record>, Skipped>,
    ) -> Result<(), Skipped> {
        if share.steps.len() > MAX_CHEAP_STEPS {
            return share.lookups().next().map_or(Ok(()), |_| Err(Skipped::Large));
        }
        let (mut cost, mut reason) = (Cost::default(), Skipped::Large);
        let mut look = |key: &Key| {
            let record = get(key).map_err(|skipped| reason = skipped).ok()?;
            cost += Cost::of(key, record.as_ref());
            (cost.total_bytes() <= CHEAP_COST_BYTES && cost.bytes <= MAX_CHEAP_BYTES).then_some(record)
        };
        let is_done = share.fetch(self.store.applied(), &mut look)
            && share.prefetch_deletions(&mut look)
            && share.prefetch_pages(CHEAP_COST_BYTES, &mut look);
        if is_done { Ok(()) } else { Err(reason) }
    }
}

fn run_bulk(store: &Store, queue: &Mutex<mpsc::Receiver<(u64, Bulk)>>, wait_us: u64) {
    let node = &store.node;
    for (came_us, request) in std::iter::from_fn(|| queue.lock().recv().ok()) {
        let share = match &request {
            Bulk::Client(_, request) => request.part(node.me().shard),
            Bulk::Peer(_, message) => share_in(message),
        };
        let share = share.filter(|_| node.now_us() < came_us.saturating_add(wait_us));
        let is_intact = share.is_none_or(|share| fetch_expensive(store, share, came_us + REPAIR_WAIT_US));
        match request {
            Bulk::Client(ticket, _) if !is_intact => node.refuse(ticket, Refusal::Damaged(node.me().shard)),
            Bulk::Peer(..) if !is_intact => {}
            Bulk::Client(ticket, request) => admit(node, vec![(ticket, request)]),
            Bulk::Peer(from, message) => node.post(Event::Prefetched(from, message)),
        }
    }
}

/// Loads what the share will read into the page cache, up to the cost limit. Returns false if some of it is still
/// damaged at `until_us`.
fn fetch_expensive(store: &Store, share: &PreparedPart, until_us: u64) -> bool {
    let (mut cost, mut seen, mut is_intact) = (Cost::default(), HashMap::<Key, Option<Record>>::new(), true);
    let limit_bytes = share.tariff().budget(Budget::FULL).limit_bytes;
    let mut look = |key: &Key| {
        cost.records += 1;
        let mut read = || {
            let record = store.get_if_intact(key).unwrap_or_else(|_| {
                let bytes = store.warm(key, until_us);
                is_intact &= bytes.is_some();
                cost.bytes += bytes? as u64;
                store.get_if_intact(key).ok()?
            });
            cost.bytes += Cost::of(key, record.as_ref()).bytes;
            record
        };
        // The dry run keeps large pages itself, and must copy one that it changes if it is kept here too.
        let record = match key.space {
            Space::Page => read(),
            _ => seen.entry(key.clone()).or_insert_with(read).clone(),
        };
        (is_intact && cost.total_bytes() <= limit_bytes).then_some(record)
    };
    let looks_up = |steps: &[Step]| {
        store.prefetch(&mut steps.iter().filter_map(Step::lookup));
        steps.iter().filter_map(Step::lookup).all(|key| look(key).is_some())
    };
    if share.steps.chunks(PREFETCHED_KEYS).all(looks_up)
        && share.token.iter().all(|token| look(&token.key).is_some())
        && share.prefetch_deletions(&mut look)
    {
        share.prefetch_pages(MAX_COST_BYTES, &mut look);
    }
    is_intact
}

fn share_in(message: &Message) -> Option<&PreparedPart> {
    match message {
        Message::Request(request) => request.part().map(|part| &**part),
        _ => None,
    }
}

fn admit(node: &Arc<dyn Host>, requests: Vec<(Ticket, Prepared)>) {
    if !requests.is_empty() {
        node.admit(requests);
    }
}
