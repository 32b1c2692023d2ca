//! Proposing a stamp, and telling everybody who needs to know how a transaction stands.

use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::{Part, ShardId, Stamp};
use smallvec::SmallVec;

use super::{Entry, Holder, Leader, Open, Packed, Parts, Proposed};
use crate::time::Backoff;
use crate::{Ballot, Destinations, Evidence, Index, Mark, Message, NodeId, Proposal, TxnId};

impl Parts<'_> {
    /// The other nodes that draw conclusions about a transaction: its delegate, and its other leaders.
    pub(super) fn audience(&self, id: TxnId, destinations: &[ShardId]) -> SmallVec<[NodeId; 4]> {
        let others = destinations.iter().filter(|&&shard| shard != self.cx.me.shard);
        let mut audience: SmallVec<_> = others.map(|&shard| self.directory.leader(shard)).collect();
        if planted(Bug::FirstShardHearsAll) && !destinations.contains(&0) {
            audience.push(self.directory.leader(0));
        }
        if id.delegate != self.cx.me && !audience.contains(&id.delegate) {
            audience.push(id.delegate);
        }
        audience
    }

    /// Has the replicas save a clock of at least `stamp` and ack it to the audience. Returns that clock.
    pub(super) fn reserve(&mut self, stamp: Stamp, audience: &[NodeId]) -> u64 {
        let clock = stamp.counter + self.cx.settings.reservation_us;
        self.group.reserve(clock, audience);
        clock
    }

    /// Gives evidence to the audience, and to this node's own learner.
    pub(super) fn publish(&mut self, audience: &[NodeId], evidence: Evidence) {
        audience.iter().for_each(|&to| self.cx.send(to, evidence.clone()));
        self.learner.hear(self.cx.me.shard, evidence, self.cx);
    }
}

impl Open {
    pub(super) fn proposal(&self, id: TxnId, ballot: Ballot) -> Evidence {
        let Proposed { stamp, destinations, .. } = &self.proposed;
        Evidence::Proposal(Proposal {
            id,
            destinations: destinations.clone(),
            ballot,
            index: self.index,
            stamp: *stamp,
        })
    }
}

impl Leader {
    pub(super) fn on_part(
        &mut self,
        id: TxnId,
        destinations: Destinations,
        part: Arc<Part>,
        parts: &mut Parts,
    ) {
        if self.has_record(id, parts) {
            return self.recount(id, id.delegate, parts);
        }
        if self.forgetting.is_released(id, parts.ledger) && !planted(Bug::ProposeBelowHorizon) {
            return parts.cx.mark(Mark::LatePartIgnored);
        }
        if self.is_overloaded(parts) {
            return self.turn_away(id, id.delegate, Mark::AbandonedOverloaded, parts);
        }
        let stamp = self.next_stamp(parts);
        let packed = Packed::new(&part, &mut self.packing_buffer);
        let proposed =
            Proposed { stamp, destinations, part: packed, window: self.forgetting.window(parts.cx) };
        let index = parts.group.append(&Entry::Propose(id, proposed.clone()), parts.cx);
        self.propose(id, proposed, part, index, false, parts);
    }

    /// Stands by an earlier leader's proposal: the same stamp, under this ballot.
    pub(super) fn inherit(&mut self, id: TxnId, proposed: Proposed, start: Index, parts: &mut Parts) {
        if proposed.destinations.len() > 1 {
            parts.cx.mark(Mark::Inherited);
        }
        let part = Arc::new(proposed.part.unpack());
        self.propose(id, proposed, part, start, true, parts);
        // The other destinations may have sent their proposals only to the old leader, or be done already.
        self.chase(id, parts);
    }

    fn propose(
        &mut self,
        id: TxnId,
        proposed: Proposed,
        part: Arc<Part>,
        index: Index,
        inherited: bool,
        parts: &mut Parts,
    ) {
        let audience = parts.audience(id, &proposed.destinations);
        let clock = proposed.stamp.counter;
        let reserved = parts.reserve(proposed.stamp, &audience);
        for &shard in proposed.destinations.iter().filter(|&&shard| shard != proposed.stamp.shard) {
            parts.directory.expect(shard, parts.cx);
            if parts.cx.settings.reservation_us == 0 {
                let leader = parts.directory.leader(shard);
                let listeners: Vec<_> =
                    audience.iter().copied().chain([parts.cx.me]).filter(|&n| n != leader).collect();
                for follower in parts.cx.replicas_of(shard).filter(|&node| node != leader) {
                    parts.cx.send(follower, Message::Raise { clock, listeners: listeners.clone() });
                }
            }
        }

        let claims = part.claims_by(|key| self.overlay.row(key));
        let place = self.conflicts.enter(Holder::Transaction(id), claims, proposed.stamp, &mut self.overlay);
        if inherited && !planted(Bug::ReadIgnoresInherited) {
            self.conflicts.expose(place);
        }
        let now_us = parts.cx.now_us;
        let open = Open {
            proposed,
            part,
            index,
            reserved,
            place,
            inherited,
            stamp: None,
            is_final: false,
            vote: None,
            outcome: None,
            abandoned: false,
            opened_us: now_us,
            progress_us: now_us,
            chase: Backoff::new(now_us, parts.cx.settings.timing.retry_us),
        };
        if audience.is_empty() {
            self.solitary.push_back((index, id, open.proposed.stamp));
        } else {
            parts.publish(&audience, open.proposal(id, self.ballot));
        }
        self.open.insert(id, open);
    }

    /// A stamp above all that this shard has proposed or voted for. Following the wall clock keeps the shards'
    /// proposals close together; nothing breaks if it is wrong.
    pub(super) fn next_stamp(&mut self, parts: &Parts) -> Stamp {
        self.clock = (self.clock + 1).max(parts.cx.wall_us);
        Stamp { counter: self.clock, shard: parts.cx.me.shard }
    }

    pub fn is_overloaded(&self, parts: &Parts) -> bool {
        self.open.len() >= parts.cx.settings.limits.open || parts.group.is_backlogged(parts.cx)
    }

    pub(super) fn has_record(&self, id: TxnId, parts: &Parts) -> bool {
        self.open.contains_key(&id) || self.ending.contains_key(&id) || parts.ledger.ended.contains_key(&id)
    }

    /// Tells `to` all that this shard can say about a transaction.
    pub(super) fn recount(&self, id: TxnId, to: NodeId, parts: &mut Parts) {
        let open = self.open.get(&id);
        let outcome = (open.and_then(|open| open.outcome.as_ref()))
            .or_else(|| self.ending.get(&id)?.as_ref())
            .or_else(|| Some(&parts.ledger.ended.get(&id)?.outcome));
        if let Some(outcome) = outcome {
            parts.cx.send(to, Evidence::Outcome(id, outcome.clone()));
        } else if let Some(open) = open {
            parts.cx.send(to, open.proposal(id, self.ballot));
            parts.cx.send(to, Evidence::Held(parts.learner.held(parts.cx.me.shard)));
            open.vote.iter().for_each(|vote| parts.cx.send(to, Evidence::Vote(vote.clone())));
            if to != parts.cx.me {
                // The acks that are still to come may be addressed to somebody else.
                parts.group.reserve(open.reserved, &[to]);
            }
        }
    }
}
