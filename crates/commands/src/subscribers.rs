//! Which of a node's connections have subscribed to what.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use skein_data::{Blob, Glob, Map, SLOTS, slot_of};

/// The work of trying a pattern, besides reading the channel's name.
const MATCH_BYTES: usize = 32;

/// The three families of subscriptions, whose names have nothing to do with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Channel,
    Pattern,
    Sharded,
}

impl Kind {
    /// The slots of the channels that `name` stands for.
    pub fn slots(self, name: &[u8]) -> RangeInclusive<u16> {
        if self == Self::Pattern { 0..=SLOTS - 1 } else { slot_of(name)..=slot_of(name) }
    }
}

/// All subscriptions on one node. Clones share them.
#[derive(Clone, Default)]
pub struct Subscribers(Arc<RwLock<Tables>>);

#[derive(Default)]
struct Tables {
    /// For each [`Kind`], the clients by name.
    by_name: [BTreeMap<Blob, BTreeSet<u64>>; 3],
    /// The same patterns as in `by_name`, compiled.
    globs: BTreeMap<Blob, Box<Glob>>,
    by_client: Map<u64, BTreeSet<(Kind, Blob)>>,
}

impl Tables {
    fn forget(&mut self, client: u64, kind: Kind, name: &Blob) {
        let names = &mut self.by_name[kind as usize];
        if names.get_mut(name).is_some_and(|clients| clients.remove(&client) && clients.is_empty()) {
            names.remove(name);
            if kind == Kind::Pattern {
                self.globs.remove(name);
            }
        }
    }
}

impl Subscribers {
    fn read(&self) -> RwLockReadGuard<'_, Tables> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, Tables> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether no client has a subscription, or waits for one.
    pub fn is_empty(&self) -> bool {
        self.read().by_client.is_empty()
    }

    /// The clients that get a message on this channel, once for each subscription, and with its pattern if it has one.
    pub fn receivers(&self, channel: &Blob, is_sharded: bool) -> Vec<(u64, Option<Blob>)> {
        let tables = self.read();
        let named =
            tables.by_name[if is_sharded { Kind::Sharded } else { Kind::Channel } as usize].get(channel);
        let mut receivers = Vec::from_iter(named.into_iter().flatten().map(|&client| (client, None)));
        let patterns = tables.by_name[Kind::Pattern as usize].iter().zip(tables.globs.values());
        for ((pattern, clients), glob) in patterns.take_while(|_| !is_sharded) {
            if glob.matches(channel) {
                receivers.extend(clients.iter().map(|&client| (client, Some(pattern.clone()))));
            }
        }
        receivers
    }

    /// Finding those takes about as long as writing this much.
    pub fn matching_bytes(&self, channel: &[u8]) -> usize {
        self.read().globs.len() * (MATCH_BYTES + channel.len())
    }

    /// Whether the client could get a message on a channel in these slots.
    pub fn hears(&self, client: u64, slots: &RangeInclusive<u16>) -> bool {
        let overlaps = |own: RangeInclusive<u16>| own.start() <= slots.end() && slots.start() <= own.end();
        self.read()
            .by_client
            .get(&client)
            .into_iter()
            .flatten()
            .any(|(kind, name)| overlaps(kind.slots(name)))
    }

    /// Whether the client has subscriptions, and all their channels are in these slots, which must not overlap.
    pub fn hears_only(&self, client: u64, slots: &[RangeInclusive<u16>]) -> bool {
        let is_covered = |own: RangeInclusive<u16>| {
            let shared = slots
                .iter()
                .map(|slots| (*slots.start().max(own.start())..=*slots.end().min(own.end())).len());
            shared.sum::<usize>() == own.len()
        };
        let tables = self.read();
        let own = tables.by_client.get(&client).filter(|own| !own.is_empty());
        own.is_some_and(|own| own.iter().all(|(kind, name)| is_covered(kind.slots(name))))
    }

    pub(crate) fn names(&self, kind: Kind) -> Vec<Blob> {
        self.read().by_name[kind as usize].keys().cloned().collect()
    }

    pub(crate) fn count(&self, kind: Kind, name: &[u8]) -> usize {
        self.read().by_name[kind as usize].get(&Blob::new(name)).map_or(0, BTreeSet::len)
    }

    pub(crate) fn enter(&self, client: u64) -> Subscriber {
        self.write().by_client.insert(client, BTreeSet::new());
        Subscriber { all: self.clone(), client }
    }
}

/// One connection's subscriptions, which end when this is dropped.
pub(crate) struct Subscriber {
    all: Subscribers,
    client: u64,
}

impl Subscriber {
    pub fn add(&self, kind: Kind, names: &[Blob]) {
        let mut tables = self.all.write();
        for name in names {
            if kind == Kind::Pattern {
                tables.globs.entry(name.clone()).or_insert_with(|| Box::new(Glob::new(name)));
            }
            tables.by_name[kind as usize].entry(name.clone()).or_default().insert(self.client);
            tables.by_client.entry(self.client).or_default().insert((kind, name.clone()));
        }
    }

    pub fn remove(&self, kind: Kind, names: &[Blob]) {
        let mut tables = self.all.write();
        for name in names {
            tables.forget(self.client, kind, name);
            tables.by_client.entry(self.client).or_default().remove(&(kind, name.clone()));
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let mut tables = self.all.write();
        for (kind, name) in tables.by_client.remove(&self.client).unwrap_or_default() {
            tables.forget(self.client, kind, &name);
        }
    }
}
