//! A real replica with an instant disk and store, as a value that a model checker can hash and copy for nothing.
//!
//! The cluster's states are many, but each node's own are few. So every state of a node is made once and kept for
//! good, and remembers where each input took it.

use std::collections::{BTreeMap, HashMap};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Mutex, MutexGuard, RwLock};

use skein_data::script::Snapshot;
use skein_data::{Answer, Key, Map, Record, Transaction};
use skein_protocol::{Effect, Event, Message, NodeId, Now, Refusal, Replica, Settings, Stored, Term, Ticket};

use crate::scripts::attempt;

/// A value that lives forever, and is compared by a hash made once.
#[derive(Debug)]
pub struct Kept<T: 'static> {
    fingerprint: u64,
    value: &'static T,
}

impl<T> Clone for Kept<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Kept<T> {}

impl<T> PartialEq for Kept<T> {
    fn eq(&self, other: &Self) -> bool {
        self.fingerprint == other.fingerprint
    }
}

impl<T> Hash for Kept<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u64(self.fingerprint);
    }
}

impl<T> std::ops::Deref for Kept<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.value
    }
}

impl<T: Hash> Kept<T> {
    pub fn new(value: T) -> Self {
        Self { fingerprint: fingerprint(&value), value: Box::leak(Box::new(value)) }
    }
}

pub fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Debug, Hash)]
pub enum Input {
    Message(NodeId, Message),
    /// With what its last attempt has brought, if that was stale.
    Request(Ticket, Transaction, Box<[Snapshot]>),
    WitnessedRead(Transaction),
    PeerLost(NodeId),
    /// This many microseconds pass.
    Wait(u64),
}

pub struct Node {
    pub id: NodeId,
    /// Locked only because a replica is not `Sync`.
    replica: Mutex<Replica>,
    pub testimony: Option<skein_protocol::Testimony>,
    store: BTreeMap<Key, Record>,
    now: Now,
    reactions: RwLock<Map<u64, &'static Reaction>>,
}

impl Node {
    /// Each of the two transactions adds one byte to a key.
    pub fn stores_a_guess(&self) -> bool {
        self.store.values().any(|record| record.string().is_some_and(|value| value.len() > 2))
    }

    pub fn replica(&self) -> MutexGuard<'_, Replica> {
        self.replica.lock().expect("no thread has panicked")
    }
}

impl std::fmt::Debug for Node {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:?} {:?}", self.id, self.replica().status())
    }
}

/// All that a node does with one input.
pub struct Reaction {
    pub node: Kept<Node>,
    pub sends: Vec<(NodeId, Kept<Input>)>,
    pub events: Vec<Event>,
    pub replies: Vec<(Ticket, Result<Answer, Refusal>)>,
    pub unconfirmed: Option<(Answer, Term)>,
}

/// Every state that any node has been in.
#[derive(Default)]
pub struct Nodes {
    known: Mutex<HashMap<u64, Kept<Node>>>,
    inputs: Mutex<HashMap<u64, Kept<Input>>>,
}

impl Nodes {
    pub fn count(&self) -> usize {
        self.known.lock().expect("no thread has panicked").len()
    }

    /// Keeps an input that may come up again and again.
    pub fn input(&self, input: Input) -> Kept<Input> {
        let mut inputs = self.inputs.lock().expect("no thread has panicked");
        *inputs.entry(fingerprint(&input)).or_insert_with(|| Kept::new(input))
    }

    pub fn start(
        &self,
        id: NodeId,
        settings: Settings,
        wall_us: u64,
        store: BTreeMap<Key, Record>,
    ) -> Kept<Node> {
        let now = Now { monotonic_us: 0, wall_us };
        let mut replica = Replica::new(id, settings, Stored::default(), None, 0, now);
        replica.initialize(1);
        self.keep(id, replica, store, now)
    }

    /// Two replicas are taken to be the same if they print the same, which is with all their fields.
    fn keep(&self, id: NodeId, replica: Replica, store: BTreeMap<Key, Record>, now: Now) -> Kept<Node> {
        let fingerprint = fingerprint(&(format!("{replica:?}{now:?}"), &store));
        *self.known.lock().expect("no thread has panicked").entry(fingerprint).or_insert_with(|| {
            let testimony = replica.clone().testimony();
            let node = Node {
                id,
                testimony,
                replica: Mutex::new(replica),
                store,
                now,
                reactions: RwLock::default(),
            };
            Kept { fingerprint, value: Box::leak(Box::new(node)) }
        })
    }

    pub fn react(&self, node: Kept<Node>, input: Kept<Input>) -> &'static Reaction {
        let known = node.reactions.read().expect("no thread has panicked").get(&input.fingerprint).copied();
        known.unwrap_or_else(|| {
            let reaction = &*Box::leak(Box::new(self.run(&node, &input)));
            node.reactions.write().expect("no thread has panicked").insert(input.fingerprint, reaction);
            reaction
        })
    }

    fn run(&self, node: &Node, input: &Input) -> Reaction {
        let (mut replica, mut store, mut now) = (node.replica().clone(), node.store.clone(), node.now);
        match input {
            Input::Message(from, message) => {
                replica.handle(skein_protocol::Input::Message(*from, message.clone()))
            }
            Input::Request(ticket, transaction, snapshots) => replica.handle(skein_protocol::Input::Submit(
                *ticket,
                attempt(transaction, snapshots, &replica.settings().slots),
            )),
            Input::WitnessedRead(transaction) => {
                let mut read = attempt(transaction, &[], &replica.settings().slots);
                read.mark_witnessed();
                replica.handle(skein_protocol::Input::Submit(Ticket::MAX, read))
            }
            Input::PeerLost(peer) => replica.handle(skein_protocol::Input::PeerLost(*peer)),
            Input::Wait(us) => now = Now { monotonic_us: now.monotonic_us + us, wall_us: now.wall_us + us },
        }
        let (mut sends, mut events, mut replies) = (Vec::new(), Vec::new(), Vec::new());
        let (mut has_news, mut unconfirmed) = (true, None);
        while std::mem::take(&mut has_news) {
            replica.advance(now, &store);
            while let Some(effect) = replica.poll_effect() {
                has_news |= matches!(effect, Effect::Save(_) | Effect::Apply { .. } | Effect::FindDue { .. });
                match effect {
                    Effect::Send(to, message) => {
                        sends.push((to, Kept::new(Input::Message(node.id, message))))
                    }
                    Effect::Save(save) => replica.handle(skein_protocol::Input::Saved(save.done())),
                    Effect::Apply { index, deliveries, .. } => {
                        for delivery in deliveries {
                            let writes = delivery.apply(&store).expect("the verdict stands").into_iter();
                            store.extend(
                                writes.map(|(key, record)| (key, record.expect("nothing is deleted"))),
                            );
                        }
                        replica.handle_applied(index);
                    }
                    Effect::FindDue { .. } => replica.handle_due(Vec::new(), false),
                    Effect::Reply(ticket, reply) => replies.push((ticket, reply)),
                    Effect::ReplyUnconfirmed(_, answer, term) => unconfirmed = Some((answer, term)),
                    Effect::Report(event) => events.push(event),
                    Effect::Seal(_) | Effect::KeepSeal(..) | Effect::ClaimSeal(_) => {}
                    other => panic!("the logs are too short for {other:?}"),
                }
            }
        }
        Reaction { node: self.keep(node.id, replica, store, now), sends, events, replies, unconfirmed }
    }
}
