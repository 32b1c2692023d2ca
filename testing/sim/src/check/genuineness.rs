//! Only a transaction's destinations and its delegate hear of it.
//!
//! A message that names a transaction is held to exactly that. One that names none, such as an ack, may pass
//! between two shards only if some request has involved both its sender and its receiver. The search for a leader
//! may also reach the peers of such a request's delegate. A node that is not ready, and has clients that wait, may search all shards.
//!
//! A node's map of slots may be old, so a request may involve any shard that has been offered one of its slots. Each attempt is still held
//! to the destinations that it names. Only the news of moves and of shards, and a shard's time, may reach every node.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use skein_data::{Control, InSlot, Key, Map, ShardId, SlotMap, Space, Transaction};
use skein_protocol::{
    Evidence, Message, MoveOrder, NodeId, Notice, Parcel, Proposal, Request, Routing, Ticket, TxnId,
};

use super::{CheckResult, Invariant, ensure};

pub(crate) struct Genuineness {
    slots: SlotMap,
    /// The founding map, if that lacks shards which are to be added.
    pub smaller: Option<SlotMap>,
    orders: Vec<MoveOrder>,
    /// The source and the target of each of those.
    routes: Vec<(ShardId, ShardId)>,
    /// The nodes with subscribers, and the slots of their channels.
    listeners: Vec<(NodeId, RangeInclusive<u16>)>,
    /// The nodes that have been told to [check all shards](skein_protocol::Command::CheckShards).
    pub checking: BTreeSet<NodeId>,
    /// Who has sent whom a tick. Like any request, that may get a `NotLeader`.
    ticks: BTreeSet<[NodeId; 2]>,
    /// Who has asked whom for a leader. One that waits for slow disks answers that with `NotLeader`.
    searches: BTreeSet<[NodeId; 2]>,
    /// Those that no ping has followed yet, and those that one has.
    unpinged: BTreeSet<[NodeId; 2]>,
    pinged: BTreeSet<[NodeId; 2]>,
    /// By ticket, with their keys.
    requests: Vec<(Participants, Vec<Key>)>,
    attempts: Map<TxnId, Attempt>,
}

#[derive(Clone, Copy)]
struct Attempt {
    participants: Participants,
    /// All those shards are destinations. Otherwise no message has said yet which are.
    is_exact: bool,
}

/// The nodes that may hear of a request.
#[derive(Clone, Copy)]
struct Participants {
    delegate: NodeId,
    /// A bit for each shard.
    shards: u64,
}

impl Participants {
    fn holds(self, nodes: [NodeId; 2]) -> bool {
        nodes.iter().all(|&node| node == self.delegate || self.shards >> node.shard & 1 == 1)
    }

    /// With the delegate's whole shard.
    fn widened(self) -> Self {
        Self { shards: self.shards | 1 << self.delegate.shard, ..self }
    }
}

impl Genuineness {
    pub fn new(slots: SlotMap) -> Self {
        Self {
            slots,
            orders: Vec::new(),
            routes: Vec::new(),
            listeners: Vec::new(),
            smaller: None,
            checking: BTreeSet::new(),
            ticks: BTreeSet::new(),
            searches: BTreeSet::new(),
            unpinged: BTreeSet::new(),
            pinged: BTreeSet::new(),
            requests: Vec::new(),
            attempts: Map::default(),
        }
    }

    pub fn on_move_ordered(&mut self, source: ShardId, order: MoveOrder) {
        self.routes.push((source, order.to));
        self.orders.push(order);
        for (participants, keys) in &mut self.requests {
            participants.shards |= u64::from(keys.iter().any(|key| offers(&order, key))) << order.to;
        }
    }

    pub fn has_moves(&self) -> bool {
        !self.orders.is_empty()
    }

    pub fn on_controlling(&mut self, id: TxnId, control: &Control) {
        let participants = Participants { delegate: id.delegate, shards: bits(control.shards()) };
        self.attempts.insert(id, Attempt { participants, is_exact: true });
    }

    pub fn destinations(&self, id: TxnId) -> impl Iterator<Item = ShardId> {
        let exact = self.attempts.get(&id).filter(|attempt| attempt.is_exact);
        let shards = exact.map_or(0, |attempt| attempt.participants.shards);
        (0..self.slots.shards()).filter(move |shard| shards >> shard & 1 == 1)
    }

    fn attempt(&self, delegate: NodeId, keys: &[Key]) -> Attempt {
        let founders = keys.iter().fold(0, |shards, key| match key.space {
            Space::All if key.database.is_zero() => bits(0..self.slots.shards()),
            _ => shards | bits([self.smaller.as_ref().unwrap_or(&self.slots).shard_of(key)]),
        });
        let orders = self.orders.iter().filter(|order| keys.iter().any(|key| offers(order, key)));
        let targets = bits(orders.map(|order| order.to));
        Attempt {
            participants: Participants { delegate, shards: founders | targets },
            is_exact: targets == 0 && self.smaller.is_none(),
        }
    }

    pub fn on_listen(&mut self, node: NodeId, slots: &[RangeInclusive<u16>]) {
        self.listeners.extend(slots.iter().map(|slots| (node, slots.clone())));
    }

    pub fn forget_listeners(&mut self) {
        self.listeners.clear();
    }

    /// A node listens to whole ranges, and follows each of their slots.
    fn listeners(&self) -> impl Iterator<Item = Participants> {
        self.listeners.iter().flat_map(move |(delegate, slots)| {
            self.slots.ranges_in(slots.clone()).iter().map(move |range| {
                let orders =
                    self.orders.iter().filter(|order| range.within(order.first..=order.last).is_some());
                Participants {
                    delegate: *delegate,
                    shards: bits(orders.map(|order| order.to).chain([range.owner])),
                }
            })
        })
    }

    pub fn on_request(&mut self, delegate: NodeId, transaction: &Transaction) {
        let keys = keys_of(transaction);
        self.requests.push((self.attempt(delegate, &keys).participants, keys));
    }

    pub fn on_expiring(&mut self, id: TxnId, transaction: &Transaction) {
        self.attempts.insert(id, self.attempt(id.delegate, &keys_of(transaction)));
    }

    /// From now on the request concerns only this one of its keys, so its other shards may hear of no further attempt.
    pub fn on_failing(&mut self, ticket: Ticket, key: &Key) -> CheckResult {
        let keys = &mut self.requests[ticket as usize].1;
        keys.retain(|it| it.name == key.name);
        ensure!(
            !keys.is_empty(),
            Invariant::Genuineness,
            "#{ticket} fails at {key:?}, which it does not use"
        );
        Ok(())
    }

    pub fn on_multicast(&mut self, id: TxnId, ticket: Ticket) {
        let (participants, keys) = &self.requests[ticket as usize];
        self.attempts.insert(id, self.attempt(participants.delegate, keys));
    }

    /// A parcel stays within its two shards, and its carriers too may only hear of their own shards' transactions.
    fn on_parcel(&mut self, hop: [NodeId; 2], parcel: &Parcel) -> CheckResult {
        let ends = [parcel.from.shard, parcel.to.shard];
        let is_within = hop.iter().all(|node| ends.contains(&node.shard));
        ensure!(is_within, Invariant::Genuineness, "{parcel:?} strays to {hop:?}");
        parcel.messages().try_for_each(|message| {
            let [from, to] = if named_in(&message).is_empty() { [parcel.from, parcel.to] } else { hop };
            self.on_send(from, to, &message)
        })
    }

    pub fn on_send(&mut self, from: NodeId, to: NodeId, message: &Message) -> CheckResult {
        if let Message::Parcel(parcel) = message {
            return self.on_parcel([from, to], parcel);
        }
        if let Message::Request(Request::Part { id, destinations, .. })
        | Message::Evidence(Evidence::Proposal(Proposal { id, destinations, .. })) = message
            && let Some(attempt) = self.attempts.get_mut(id).filter(|attempt| !attempt.is_exact)
        {
            attempt.participants.shards &= bits(destinations.iter().copied());
            attempt.is_exact = true;
        }
        if matches!(message, Message::Routing(Routing::WhoLeads | Routing::Missing(_))) {
            self.searches.insert([from, to]);
            self.unpinged.insert([from, to]);
        }
        let requests = self.requests.iter().map(|(participants, _)| *participants);
        let mut all = requests.chain(self.attempts.values().map(|attempt| attempt.participants));
        let is_to_target = || self.orders.iter().any(|order| order.to == to.shard);
        let allowed = match named_in(message) {
            [] if from.shard == to.shard => true,
            [] if matches!(message, Message::Routing(Routing::Bridging(_))) => true,
            [] if is_search(message) && [from, to].iter().any(|node| self.checking.contains(node)) => true,
            // A change of the roster looks for the leaders of all shards, and may be given up before it is sent.
            [] if is_search(message) && self.smaller.is_some() => true,
            [] if matches!(message, Message::Routing(Routing::Gossip(map)) if !map.moved.is_empty() || map.roster_version > 0) => {
                true
            }
            [] if matches!(message, Message::Routing(Routing::AskRoster(_) | Routing::Roster(_))) => {
                self.smaller.is_some()
            }
            // A source has its target record changes, just ahead of the move's first control.
            [] if matches!(message, Message::Request(Request::Tick(_))) => {
                self.ticks.insert([from, to]);
                self.routes.contains(&(from.shard, to.shard))
            }
            [] if matches!(message, Message::Routing(Routing::NotLeader(_)))
                && self.ticks.contains(&[to, from]) =>
            {
                true
            }
            [] if is_for_listener(message) && self.listeners().any(|listener| listener.holds([from, to])) => {
                true
            }
            [] if message.kind() == "channels" => false,
            [] if matches!(message, Message::Routing(Routing::NotLeader(None)))
                && self.searches.contains(&[to, from]) =>
            {
                true
            }
            // A search also measures the distance, with one ping at most.
            [] if matches!(message, Message::Ping(_)) && self.unpinged.remove(&[from, to]) => {
                self.pinged.insert([from, to]);
                true
            }
            [] if matches!(message, Message::Pong { .. }) && self.pinged.contains(&[to, from]) => true,
            [] if is_search(message) => {
                all.chain(self.listeners()).any(|participants| participants.widened().holds([from, to]))
            }
            [] => all.any(|participants| participants.holds([from, to])),
            // A walk goes on with the new owners of its slots, although they have not taken its snapshots.
            [id] if is_to_target() && matches!(message, Message::Request(Request::KeepKeys(..))) => {
                from == id.delegate && all.any(|participants| participants.holds([from, to]))
            }
            ids => ids.iter().all(|id| {
                self.attempts.get(id).is_some_and(|attempt| attempt.participants.holds([from, to]))
            }),
        };
        ensure!(allowed, Invariant::Genuineness, "{from:?} has no business sending {to:?} {message:?}");
        Ok(())
    }
}

fn bits(shards: impl IntoIterator<Item = ShardId>) -> u64 {
    shards.into_iter().fold(0, |bits, shard| bits | 1 << shard)
}

fn keys_of(transaction: &Transaction) -> Vec<Key> {
    let token = transaction.token.iter().map(|token| &token.key);
    transaction.steps.iter().map(|step| &step.key).chain(token).cloned().collect()
}

fn offers(order: &MoveOrder, key: &Key) -> bool {
    key.section() == Space::All.into() || (order.first..=order.last).contains(&key.slot())
}

fn is_for_listener(message: &Message) -> bool {
    message.kind() == "channels" || matches!(message, Message::Routing(Routing::NotLeader(_)))
}

fn is_search(message: &Message) -> bool {
    matches!(
        message,
        Message::Routing(
            Routing::WhoLeads
                | Routing::Leading(..)
                | Routing::ShardTime(_)
                | Routing::AskHolds(_)
                | Routing::Holds(..)
                | Routing::Missing(_)
                | Routing::Following(_)
                | Routing::HandedOver(..)
                | Routing::HigherBallot(_)
        )
    )
}

fn named_in(message: &Message) -> &[TxnId] {
    std::slice::from_ref(match message {
        Message::Evidence(Evidence::Proposal(proposal)) => &proposal.id,
        Message::Evidence(Evidence::Vote(vote)) => &vote.id,
        Message::Evidence(Evidence::Loan(loan)) => &loan.id,
        Message::Evidence(Evidence::Outcome(id, _) | Evidence::Locked(id, ..) | Evidence::Fate(id, _))
        | Message::ReadReply(id, _)
        | Message::Notice(Notice::AskRelease(id) | Notice::ExceedsMargin(id) | Notice::Outdated(id))
        | Message::Notice(Notice::LargeReply(id, _) | Notice::Contended(id, _) | Notice::Moved(id, _)) => id,
        Message::Request(Request::Part { id, .. } | Request::Read(id, _)) => id,
        Message::Request(Request::QueryStatus(id) | Request::TooOld(id) | Request::Arriving(id)) => id,
        Message::Request(Request::OptimisticRead(id, ..)) | Message::Notice(Notice::Changed { id, .. }) => id,
        Message::Request(Request::AskMoves(id) | Request::Moves(id, _)) => id,
        Message::Request(Request::KeepKeys(id, _)) | Message::Notice(Notice::Released(id)) => id,
        Message::Request(Request::AskEnded(ids) | Request::Ended(ids)) => return ids,
        _ => return &[],
    })
}
