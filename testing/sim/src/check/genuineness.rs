//! Only a transaction's destinations and its delegate hear of it.
//!
//! A message that names a transaction is held to exactly that. One that names none, such as an ack, may pass
//! between two shards only if some request has involved both its sender and its receiver. The search for a leader
//! may also reach the peers of such a request's delegate.
//!
//! Once slots move, this checker cannot tell where a request has gone, and every node hears of the new owners.

use skein_data::{Control, Key, Map, ShardId, SlotMap, Space, Transaction};
use skein_protocol::{Evidence, Message, NodeId, Notice, Request, Routing, Ticket, TxnId};

use super::{CheckResult, Invariant, ensure};

pub(crate) struct Genuineness {
    slots: SlotMap,
    /// By ticket.
    requests: Vec<Participants>,
    /// Those that were sent before any slot was to move, and controls.
    attempts: Map<TxnId, Participants>,
    has_moves: bool,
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
        Self { slots, requests: Vec::new(), attempts: Map::default(), has_moves: false }
    }

    pub fn on_move_ordered(&mut self) {
        self.has_moves = true;
    }

    pub fn has_moves(&self) -> bool {
        self.has_moves
    }

    pub fn on_controlling(&mut self, id: TxnId, control: &Control) {
        let shards = control.shards().into_iter().fold(0, |shards, shard| shards | 1 << shard);
        self.attempts.insert(id, Participants { delegate: id.delegate, shards });
    }

    pub fn destinations(&self, id: TxnId) -> impl Iterator<Item = ShardId> {
        let shards = self.attempts.get(&id).map_or(0, |participants| participants.shards);
        (0..self.slots.shards()).filter(move |shard| shards >> shard & 1 == 1)
    }

    fn participants(&self, delegate: NodeId, transaction: &Transaction) -> Participants {
        let bit = |shard: ShardId| 1 << shard;
        let bits = |key: &Key| match key.space {
            Space::All => bit(self.slots.shards()) - 1,
            _ => bit(self.slots.shard_of(&key.name)),
        };
        let keys =
            transaction.steps.iter().map(|step| &step.key).chain(transaction.token.iter().map(|t| &t.key));
        Participants { delegate, shards: keys.fold(0, |shards, key| shards | bits(key)) }
    }

    pub fn on_request(&mut self, delegate: NodeId, transaction: &Transaction) {
        self.requests.push(self.participants(delegate, transaction));
    }

    pub fn on_expiring(&mut self, id: TxnId, transaction: &Transaction) {
        if !self.has_moves {
            self.attempts.insert(id, self.participants(id.delegate, transaction));
        }
    }

    pub fn on_multicast(&mut self, id: TxnId, ticket: Ticket) {
        if !self.has_moves {
            self.attempts.insert(id, self.requests[ticket as usize]);
        }
    }

    pub fn on_send(&self, from: NodeId, to: NodeId, message: &Message) -> CheckResult {
        let named = named_in(message);
        let allowed = match named {
            _ if self.has_moves => true,
            [] if from.shard == to.shard => true,
            [] if is_search(message) => {
                self.requests.iter().any(|participants| participants.widened().holds([from, to]))
            }
            [] => self.requests.iter().any(|participants| participants.holds([from, to])),
            ids => ids
                .iter()
                .all(|id| self.attempts.get(id).is_some_and(|participants| participants.holds([from, to]))),
        };
        ensure!(allowed, Invariant::Genuineness, "{from:?} has no business sending {to:?} {message:?}");
        Ok(())
    }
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
        Message::Evidence(Evidence::Outcome(id, _) | Evidence::Locked(id, ..))
        | Message::ReadReply(id, _)
        | Message::Notice(Notice::AskRelease(id) | Notice::ExceedsMargin(id) | Notice::Outdated(id))
        | Message::Notice(Notice::LargeReply(id, _) | Notice::Contended(id, _) | Notice::Moved(id, _)) => id,
        Message::Request(Request::Part { id, .. } | Request::Read(id, _)) => id,
        Message::Request(Request::QueryStatus(id) | Request::TooOld(id) | Request::Arriving(id)) => id,
        Message::Request(Request::KeepKeys(id, _)) => id,
        Message::Request(Request::AskEnded(ids) | Request::Ended(ids)) => return ids,
        _ => return &[],
    })
}
