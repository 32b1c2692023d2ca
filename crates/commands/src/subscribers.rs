//! Which of a node's connections have subscribed to what.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use serde::{Deserialize, Serialize};
use skein_data::{Acl, Blob, Glob, KEY_EVENT_PREFIX, Map, Publication, SLOTS, Topic, slot_of};

/// The work of trying a pattern, besides reading the channel's name.
pub(crate) const MATCH_BYTES: usize = 32;

/// Closed connections add to the changes that wait to be taken only up to this number.
const FORGOTTEN_AT_ONCE: usize = 1 << 10;

/// The three families of subscriptions, whose names have nothing to do with each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Channel,
    Pattern,
    Sharded,
}

impl Kind {
    fn asks_for_key_events(self, name: &[u8]) -> bool {
        self != Self::Sharded && name.starts_with(KEY_EVENT_PREFIX)
    }

    /// The slots of the channels that `name` stands for.
    pub fn slots(self, name: &[u8]) -> RangeInclusive<u16> {
        if self == Self::Pattern || self.asks_for_key_events(name) {
            0..=SLOTS - 1
        } else {
            slot_of(name)..=slot_of(name)
        }
    }
}

/// All subscriptions on one node. Clones share them.
#[derive(Clone, Default)]
pub struct Subscribers {
    tables: Arc<RwLock<Tables>>,
    has_news: Arc<AtomicBool>,
}

#[derive(Default)]
struct Tables {
    /// For each [`Kind`], the clients by name.
    by_name: [BTreeMap<Blob, BTreeSet<u64>>; 3],
    /// The same patterns as in `by_name`, compiled.
    globs: BTreeMap<Blob, Box<Glob>>,
    by_client: Map<u64, BTreeSet<(Kind, Blob)>>,
    changed: BTreeSet<(Kind, Blob)>,
    /// What connections that have closed still have in `by_name`.
    closed: Vec<(u64, BTreeSet<(Kind, Blob)>)>,
}

impl Tables {
    fn forget(&mut self, client: u64, kind: Kind, name: &Blob) {
        self.changed.insert((kind, name.clone()));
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
        self.tables.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write(&self) -> RwLockWriteGuard<'_, Tables> {
        self.tables.write().unwrap_or_else(PoisonError::into_inner)
    }

    fn change(&self) -> RwLockWriteGuard<'_, Tables> {
        let tables = self.write();
        self.has_news.store(true, Relaxed);
        tables
    }

    /// Whether there has been a change since the last call. The caller must then see to [`take_changes`](Self::take_changes).
    pub fn take_news(&self) -> bool {
        self.has_news.load(Relaxed) && self.has_news.swap(false, Relaxed)
    }

    /// Forgets some subscriptions of connections that have closed. Returns whether any are left, for which the caller must call again.
    pub fn forget_closed(&self) -> bool {
        if self.read().closed.is_empty() {
            return false;
        }
        let mut tables = self.change();
        for _ in tables.changed.len()..FORGOTTEN_AT_ONCE {
            let Some((client, names)) = tables.closed.last_mut() else { break };
            match (*client, names.pop_first()) {
                (client, Some((kind, name))) => tables.forget(client, kind, &name),
                (_, None) => drop(tables.closed.pop()),
            }
        }
        !tables.closed.is_empty()
    }

    /// The topics whose subscribers have changed since the last call, and how many they have now.
    pub fn take_changes(&self) -> Vec<(Topic, u32)> {
        let mut tables = self.write();
        let key_events =
            tables.changed.iter().any(|(kind, name)| kind.asks_for_key_events(name)).then(|| {
                let is_asked = |kind: Kind| {
                    let first = tables.by_name[kind as usize].range(Blob::new(KEY_EVENT_PREFIX)..).next();
                    first.is_some_and(|(name, _)| kind.asks_for_key_events(name))
                };
                (Topic::key_events(), u32::from(is_asked(Kind::Channel) || is_asked(Kind::Pattern)))
            });
        Vec::from_iter(
            std::mem::take(&mut tables.changed)
                .into_iter()
                .map(|(kind, name)| {
                    let count = tables.by_name[kind as usize].get(&name).map_or(0, BTreeSet::len) as u32;
                    match kind {
                        Kind::Pattern => (Topic::pattern(name), count),
                        _ => (Topic::channel(name, kind == Kind::Sharded), count),
                    }
                })
                .chain(key_events),
        )
    }

    /// Whether no client has a subscription, or waits for one.
    pub fn is_empty(&self) -> bool {
        self.read().by_client.is_empty()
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

    /// Whether any of the client's subscriptions asks for keyspace events.
    pub fn asks_for_key_events(&self, client: u64) -> bool {
        let tables = self.read();
        let first = |kind| tables.by_client.get(&client)?.range((kind, Blob::new(KEY_EVENT_PREFIX))..).next();
        [Kind::Channel, Kind::Pattern]
            .into_iter()
            .filter_map(first)
            .any(|(kind, name)| kind.asks_for_key_events(name))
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

    pub(crate) fn patterns(&self) -> usize {
        self.read().globs.len()
    }

    pub(crate) fn count(&self, kind: Kind, name: &[u8]) -> usize {
        self.read().by_name[kind as usize].get(&Blob::new(name)).map_or(0, BTreeSet::len)
    }

    pub(crate) fn enter(&self, client: u64) -> Subscriber {
        self.write().by_client.insert(client, BTreeSet::new());
        Subscriber { all: self.clone(), client, acl: None }
    }
}

/// A channel's name, and whether it is a shard channel.
type Channel<'a> = (&'a Blob, bool);

/// A search for the subscriptions that one channel matches. There can be too many patterns or subscribers for one go. So each call
/// takes its work from a budget, stops when that is used up, and the next goes on from there.
#[derive(Default)]
pub struct Search {
    /// The pattern to go on with. `None` stands for the channel's own name, which comes first.
    pattern: Option<Blob>,
    /// The first of its subscribers that is left.
    client: u64,
    is_done: bool,
}

impl Search {
    /// Whether it has found all.
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// How many more subscriptions it finds.
    pub(crate) fn count(&mut self, all: &Subscribers, channel: Channel, budget_bytes: &mut isize) -> u32 {
        let mut count = 0;
        self.visit(all, channel, budget_bytes, |_, clients, _, _| {
            count += clients.len() as u32;
            None
        });
        count
    }

    /// More clients that get a message, once for each subscription, and with its pattern if it has one. Each costs `each_bytes`.
    pub fn receivers(
        &mut self,
        all: &Subscribers,
        channel: Channel,
        each_bytes: impl Fn(u64) -> usize,
        budget_bytes: &mut isize,
    ) -> Vec<(u64, Option<Blob>)> {
        let mut receivers = Vec::new();
        self.visit(all, channel, budget_bytes, |pattern, clients, first, budget_bytes| {
            for &client in clients.range(first..) {
                if *budget_bytes <= 0 {
                    return Some(client);
                }
                *budget_bytes -= each_bytes(client) as isize;
                receivers.push((client, pattern.cloned()));
            }
            None
        });
        receivers
    }

    /// Gives `take` each matching pattern, its clients, and the first of those that is left. That returns the first that it leaves.
    fn visit(
        &mut self,
        all: &Subscribers,
        (name, is_sharded): Channel,
        budget_bytes: &mut isize,
        mut take: impl FnMut(Option<&Blob>, &BTreeSet<u64>, u64, &mut isize) -> Option<u64>,
    ) {
        let (tables, from) = (all.read(), self.pattern.take());
        let kind = if is_sharded { Kind::Sharded } else { Kind::Channel };
        let named = from.is_none().then_some((kind, name, None));
        let globs = tables.globs.range(from.clone().unwrap_or_default()..).take_while(|_| !is_sharded);
        for (kind, text, glob) in
            named.into_iter().chain(globs.map(|(text, glob)| (Kind::Pattern, text, Some(glob))))
        {
            let pattern = glob.map(|_| text);
            let first = if pattern == from.as_ref() { self.client } else { 0 };
            let left = if *budget_bytes <= 0 {
                Some(first)
            } else {
                let is_match = glob.is_none_or(|glob| glob.matches(name));
                let clients = is_match.then(|| tables.by_name[kind as usize].get(text)).flatten();
                let left = clients.and_then(|clients| take(pattern, clients, first, budget_bytes));
                *budget_bytes -= (MATCH_BYTES + name.len()) as isize;
                left
            };
            if let Some(client) = left {
                (self.pattern, self.client) = (pattern.cloned(), client);
                return;
            }
        }
        self.is_done = true;
    }
}

/// An excerpt has at most so many names, and so many bytes in them.
const EXCERPT_NAMES: usize = 64;
const EXCERPT_BYTES: usize = 768;

/// All the subscriptions that can match a channel whose name has a certain prefix.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Excerpt {
    prefix: Blob,
    is_sharded: bool,
    /// Each name, whether it is a pattern, and how many clients it has.
    names: Vec<(Blob, bool, u32)>,
}

impl Excerpt {
    pub fn covers(&self, (name, is_sharded): Channel) -> bool {
        is_sharded == self.is_sharded && name.starts_with(&self.prefix)
    }

    pub fn count(&self, channel @ (name, _): Channel, budget_bytes: &mut isize) -> Option<u32> {
        (self.covers(channel) && *budget_bytes > 0).then(|| {
            let patterns = self.names.iter().filter(|(_, is_pattern, _)| *is_pattern).count();
            *budget_bytes -= (self.names.len() + patterns * (MATCH_BYTES + name.len())) as isize;
            let is_match =
                |text, is_pattern| if is_pattern { Glob::new(text).matches(name) } else { *text == name[..] };
            self.names
                .iter()
                .filter(|(text, is_pattern, _)| is_match(text, *is_pattern))
                .map(|(.., count)| count)
                .sum()
        })
    }
}

impl Subscribers {
    /// The excerpt for the shortest prefix of `channel` that has few enough subscriptions.
    pub(crate) fn excerpt(&self, (channel, is_sharded): Channel) -> Option<Excerpt> {
        let tables = self.read();
        let named = &tables.by_name[if is_sharded { Kind::Sharded } else { Kind::Channel } as usize];
        let before = named.range::<Blob, _>(..channel).rev().take(EXCERPT_NAMES + 1);
        let nearest = before.chain(named.range::<Blob, _>(channel..).take(EXCERPT_NAMES + 1));
        let patterns = tables.by_name[Kind::Pattern as usize].iter().take_while(|_| !is_sharded);
        // The length of the longest prefix to whose excerpt a subscription belongs.
        let reach = |name: &Blob, is_pattern: bool| {
            let shared = name.iter().zip(channel.iter()).take_while(|(own, other)| own == other).count();
            let has_wildcard = is_pattern && name.iter().take(shared + 1).any(|byte| b"*?[\\".contains(byte));
            if has_wildcard { channel.len() } else { shared }
        };
        let all = nearest.map(|it| (it, false)).chain(patterns.map(|it| (it, true)));
        let mut all = Vec::from_iter(all.map(|((name, clients), is_pattern)| {
            (Reverse(reach(name, is_pattern)), name, is_pattern, clients.len() as u32)
        }));
        all.sort_unstable_by_key(|&(reach, ..)| reach);
        let (mut excerpt, mut bytes) = (Excerpt { is_sharded, ..Excerpt::default() }, 0);
        for equals in all.chunk_by(|one, other| one.0 == other.0) {
            bytes += equals.iter().map(|(_, name, ..)| name.len()).sum::<usize>();
            if bytes > EXCERPT_BYTES || excerpt.names.len() + equals.len() > EXCERPT_NAMES {
                excerpt.prefix = Blob::new(channel.get(..=equals[0].0.0)?);
                break;
            }
            excerpt
                .names
                .extend(equals.iter().map(|&(_, name, is_pattern, count)| (name.clone(), is_pattern, count)));
        }
        Some(excerpt)
    }
}

/// One connection's subscriptions. Once this is dropped, they are [forgotten](Subscribers::forget_closed) little by little.
pub(crate) struct Subscriber {
    all: Subscribers,
    client: u64,
    /// `None` unless its user is restricted.
    acl: Option<Arc<Acl>>,
}

impl Subscriber {
    pub fn restrict(&mut self, acl: Option<&Arc<Acl>>) {
        self.acl = acl.cloned();
    }

    /// A keyspace event names a key, which its user must be allowed to read.
    pub fn may_hear(&self, publication: &Publication) -> bool {
        self.acl.as_ref().is_none_or(|acl| publication.concerned_key().is_none_or(|key| acl.shows_row(&key)))
    }

    pub fn add(&self, kind: Kind, names: &[Blob]) {
        let mut tables = self.all.change();
        for name in names {
            if kind == Kind::Pattern {
                tables.globs.entry(name.clone()).or_insert_with(|| Box::new(Glob::new(name)));
            }
            tables.by_name[kind as usize].entry(name.clone()).or_default().insert(self.client);
            tables.changed.insert((kind, name.clone()));
            tables.by_client.entry(self.client).or_default().insert((kind, name.clone()));
        }
    }

    pub fn remove(&self, kind: Kind, names: &[Blob]) {
        let mut tables = self.all.change();
        for name in names {
            tables.forget(self.client, kind, name);
            tables.by_client.entry(self.client).or_default().remove(&(kind, name.clone()));
        }
    }

    /// Ends all at once, for a connection that stays.
    pub fn leave(self) {
        let mut tables = self.all.change();
        for (kind, name) in tables.by_client.remove(&self.client).unwrap_or_default() {
            tables.forget(self.client, kind, &name);
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        let mut tables = self.all.change();
        let names = tables.by_client.remove(&self.client);
        tables.closed.extend(names.map(|names| (self.client, names)));
    }
}

#[test]
fn a_closed_connections_subscriptions_are_handed_over_a_few_at_a_time() {
    let (all, names) = (Subscribers::default(), Vec::from_iter((0..5_000).map(|it| it.to_string().into())));
    let subscriber = all.enter(1);
    subscriber.add(Kind::Channel, &names);
    all.take_changes();
    drop(subscriber);
    let (mut is_behind, mut ended) = (true, 0);
    while is_behind {
        // A frontend may take several turns before the replica has one.
        is_behind = [(); 3].map(|()| all.forget_closed())[2];
        let changes = all.take_changes();
        assert!(changes.len() <= FORGOTTEN_AT_ONCE && changes.iter().all(|(_, count)| *count == 0));
        ended += changes.len();
    }
    assert_eq!(ended, names.len());
}
