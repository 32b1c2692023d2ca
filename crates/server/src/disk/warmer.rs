//! Fetching a request's records before the event loop sees it, so that the loop never waits for a table.
//!
//! What the system has cached takes microseconds, and is fetched on
//! the spot. Requests that need the disk take a detour through a pool of threads, and the others overtake them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use skein_data::{Key, Op, Step, View};
use skein_protocol::{Message, NodeId, Prepared, Request, Share, Ticket};

use super::{PREFETCHED_PARTS, Store};
use crate::mail::Mail;
use crate::node::Node;

/// Requests that one thread fetches for in a row. Fewer cost more wake-ups; more make each wait for the others.
const ERRAND_REQUESTS: usize = 4;

/// With this many errands waiting, the disk is the limit, and more threads or a longer line would not help.
const MAX_ERRANDS: usize = 4096;

/// About as many as one request can get through before its outputs are too large.
const MAX_PAGES: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct Warmer {
    store: Store,
    errands: Arc<AtomicUsize>,
}

impl Warmer {
    pub(super) fn new(store: Store) -> Self {
        Self { store, errands: Arc::default() }
    }

    /// Passes clients' requests on to the event loop.
    pub fn pass_requests(&self, mut requests: Vec<(Ticket, Prepared)>) {
        let shard = self.store.node.me.shard;
        // Another replica's requests go to the leader, which fetches for itself.
        if self.store.node.leads.load(Relaxed) {
            let mut are_cold = Vec::with_capacity(requests.len());
            for some in requests.chunks(PREFETCHED_PARTS) {
                let shares = || some.iter().map(|(_, request)| request.share(shard));
                let keys = shares().flatten().flat_map(|share| share.lookups()).map(|(_, key)| key);
                self.store.reader.prefetch(keys, std::iter::empty());
                are_cold.extend(shares().map(|share| share.is_some_and(|share| !self.fetch_cached(share))));
            }
            let mut are_cold = are_cold.into_iter();
            let mut cold: Vec<_> = requests.extract_if(.., |_| are_cold.next() == Some(true)).collect();
            while !cold.is_empty() {
                let errand = cold.split_off(cold.len().saturating_sub(ERRAND_REQUESTS));
                self.run_errand(move |warmer| {
                    errand
                        .iter()
                        .filter_map(|(_, request)| request.share(shard))
                        .for_each(|share| warmer.fetch(share));
                    admit(&warmer.store.node, errand);
                });
            }
        }
        admit(&self.store.node, requests);
    }

    /// Gives a peer's message back, unless it takes the detour and comes later as mail.
    pub fn pass_message(&self, from: NodeId, message: Message) -> Option<Message> {
        let Message::Request(Request::Part { part, .. } | Request::Read(_, part)) = &message else {
            return Some(message);
        };
        if self.fetch_cached(part) {
            return Some(message);
        }
        let part = part.clone();
        self.run_errand(move |warmer| {
            warmer.fetch(&part);
            warmer.store.node.mailbox.post(Mail::Warmed(from, message));
        });
        None
    }

    fn run_errand(&self, errand: impl FnOnce(&Self) + Send + 'static) {
        if self.errands.load(Relaxed) >= MAX_ERRANDS {
            return errand(self);
        }
        self.errands.fetch_add(1, Relaxed);
        let warmer = self.clone();
        self.store.node.runtime.spawn_blocking(move || {
            errand(&warmer);
            warmer.errands.fetch_sub(1, Relaxed);
        });
    }

    /// The pages of hashes that will be looked up. To name one takes the hash's own record.
    fn pages<'a>(&'a self, steps: &'a [Step]) -> impl Iterator<Item = Key> {
        let pages = steps.iter().filter_map(|Step { key, op, .. }| match op {
            Op::Hash(op) => Some(op.pages(key, &self.store.get(key)?)),
            _ => None,
        });
        pages.flatten().take(MAX_PAGES)
    }

    /// Fetches what the share needs, unless some of it would have to wait for the disk.
    fn fetch_cached(&self, share: &Share) -> bool {
        share.fetch(self.store.applied(), |key| self.store.get_if_cached(key))
            && self.pages(&share.steps).all(|page| self.store.reader.cached(&page))
    }

    fn fetch(&self, share: &Share) {
        share.fetch(self.store.applied(), |key| Some(self.store.get(key)));
        self.pages(&share.steps).for_each(|page| drop(self.store.get(&page)));
    }
}

fn admit(node: &Node, requests: Vec<(Ticket, Prepared)>) {
    if !requests.is_empty() {
        node.admission.push(requests, node.clock.monotonic_us());
        node.mailbox.ring();
    }
}
