//! The learner computes each transaction's final timestamp and outcome from proposals, acks and votes. A node has
//! one, which it uses both as leader and as delegate.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::{Map, ShardId, Timestamp};
use smallvec::SmallVec;

use super::quorum::Quorum;
use crate::context::Context;
use crate::routing::LogWatch;
use crate::{
    Ack, Ballot, Dating, Decision, Event, Evidence, NodeId, Outcome, Proposal, QuorumAck, TxnId, Vote,
};

/// Evidence that has not changed for this long is dropped. A leader that still needs it gets it again with a status
/// query.
const KEEP_EVIDENCE_US: u64 = 4_000_000;

/// A conclusion about one transaction.
#[derive(Clone, Debug)]
pub(crate) enum Learned {
    /// Every destination has proposed, and this is the largest timestamp. A new leader may yet change it.
    Tentative {
        timestamp: Timestamp,
        /// A destination other than this node's shard has a small disk.
        meets_small_disk: bool,
    },
    /// The timestamp can no longer change.
    Final(Timestamp),
    /// It holds its locks on all shards for its final timestamp, and some have yet to vote. This is the greatest that the
    /// other shards have said.
    LockedEverywhere(Dating),
    Outcome(Outcome),
}

#[derive(Clone, Debug)]
pub(crate) struct Learner {
    transactions: Map<TxnId, TxnEvidence>,
    shards: Vec<ShardAcks>,
    learned: VecDeque<(TxnId, Learned)>,
    pub logs: LogWatch,
}

#[derive(Clone, Debug, Default)]
struct ShardAcks {
    quorum: Quorum,
    /// The transactions that wait for this shard's majority, and what it must hold. So an ack costs nothing
    /// for transactions that are stuck on another shard.
    waiting: Vec<(TxnId, QuorumAck)>,
}

/// The evidence received so far about one transaction.
#[derive(Clone, Debug, Default)]
struct TxnEvidence {
    /// One for each destination shard that has sent evidence, in shard order.
    sides: SmallVec<[ShardEvidence; 2]>,
    /// The number of destinations, once any proposal has said it.
    destinations: usize,
    meets_small_disk: bool,
    is_final: bool,
    is_waiting: bool,
    touched_us: u64,
}

#[derive(Clone, Debug)]
struct ShardEvidence {
    shard: ShardId,
    /// The proposal with the highest ballot, and the block that a majority must ack for it. The clock is filled in
    /// later.
    proposal: Option<(Timestamp, QuorumAck)>,
    vote: Option<Vote>,
    /// From [`Evidence::Locked`].
    locked: Option<(Ballot, Timestamp, Dating)>,
}

impl TxnEvidence {
    fn side(&mut self, shard: ShardId) -> &mut ShardEvidence {
        let at = self.sides.binary_search_by_key(&shard, |side| side.shard).unwrap_or_else(|at| {
            self.sides.insert(at, ShardEvidence { shard, proposal: None, vote: None, locked: None });
            at
        });
        &mut self.sides[at]
    }

    /// The largest proposal, if every destination has made one. This becomes the final timestamp.
    fn timestamp(&self) -> Option<Timestamp> {
        let timestamps = || self.sides.iter().filter_map(|side| Some(side.proposal?.0));
        timestamps().max().filter(|_| timestamps().count() == self.destinations)
    }

    fn all_votes_count(&self, timestamp: Timestamp) -> bool {
        self.sides.iter().all(|side| match (&side.vote, side.proposal) {
            (Some(vote), Some((_, needed))) => vote.ballot == needed.ballot && vote.timestamp == timestamp,
            _ => false,
        })
    }

    /// A lock counts by the same rule as a vote, and a vote shows a lock.
    fn locked_everywhere(&self, timestamp: Timestamp, own: ShardId) -> Option<Dating> {
        self.sides.iter().try_fold(Dating::Unneeded, |others, side| {
            let needed = (side.proposal?.1.ballot, timestamp);
            let dating = match side.vote.as_ref().filter(|vote| (vote.ballot, vote.timestamp) == needed) {
                Some(vote) if vote.is_dated => Dating::Done,
                Some(_) => Dating::Unneeded,
                None => side.locked.filter(|&(ballot, timestamp, _)| (ballot, timestamp) == needed)?.2,
            };
            Some(if side.shard == own { others } else { others.max(dating) })
        })
    }
}

impl Learner {
    pub fn new(shards: u16) -> Self {
        Self {
            transactions: Map::default(),
            shards: vec![ShardAcks::default(); shards.into()],
            learned: VecDeque::new(),
            logs: LogWatch::new(shards),
        }
    }

    pub fn poll(&mut self) -> Option<(TxnId, Learned)> {
        self.learned.pop_front()
    }

    /// The log position and clock that a majority of `shard` is known to have saved.
    pub fn held(&self, shard: ShardId) -> QuorumAck {
        self.shards[usize::from(shard)].quorum.held()
    }

    pub fn hear(&mut self, from: ShardId, evidence: Evidence, cx: &mut Context) {
        match evidence {
            Evidence::Proposal(proposal) => self.hear_proposal(&proposal, cx),
            Evidence::Vote(vote) => self.hear_vote(from, vote, cx),
            Evidence::Locked(id, ballot, timestamp, dating) => {
                self.hear_locked(from, id, (ballot, timestamp, dating), cx)
            }
            Evidence::Outcome(id, outcome) => self.close(id, outcome, cx),
            Evidence::QuorumAck(held) => {
                self.logs.check(from, held.ballot, cx);
                if self.shards[usize::from(from)].quorum.add_held(held) {
                    self.wake(from, cx);
                }
            }
        }
    }

    pub fn hear_ack(&mut self, from: NodeId, ack: Ack, cx: &mut Context) {
        self.logs.check(from.shard, ack.ballot, cx);
        if self.shards[usize::from(from.shard)].quorum.add_ack(from.replica, ack, cx) {
            self.wake(from.shard, cx);
        }
    }

    fn hear_proposal(&mut self, proposal: &Proposal, cx: &mut Context) {
        let &Proposal { id, ballot, index, timestamp, .. } = proposal;
        let txn = self.transactions.entry(id).or_default();
        (txn.destinations, txn.touched_us) = (proposal.destinations.len(), cx.now_us);
        txn.meets_small_disk |= proposal.has_small_disk && timestamp.shard != cx.me.shard;
        let side = txn.side(timestamp.shard);
        if side.proposal.is_some_and(|(_, needed)| needed.ballot >= ballot) {
            return;
        }
        side.proposal = Some((timestamp, QuorumAck { ballot, index, clock: 0 }));
        (txn.is_final, txn.is_waiting) = (false, false);
        if let Some(timestamp) = txn.timestamp() {
            self.learned
                .push_back((id, Learned::Tentative { timestamp, meets_small_disk: txn.meets_small_disk }));
            self.conclude(id, cx);
        }
    }

    fn hear_vote(&mut self, from: ShardId, vote: Vote, cx: &mut Context) {
        let id = vote.id;
        let txn = self.transactions.entry(id).or_default();
        txn.touched_us = cx.now_us;
        let timestamp = txn.timestamp();
        let side = txn.side(from);
        // Of two votes under one ballot, keep the one that can count.
        let rank = |vote: &Vote| (vote.ballot, Some(vote.timestamp) == timestamp);
        if side.vote.as_ref().is_none_or(|old| rank(&vote) >= rank(old)) {
            side.vote = Some(vote);
            self.conclude(id, cx);
        }
    }

    fn hear_locked(
        &mut self,
        from: ShardId,
        id: TxnId,
        locked: (Ballot, Timestamp, Dating),
        cx: &mut Context,
    ) {
        let txn = self.transactions.entry(id).or_default();
        txn.touched_us = cx.now_us;
        let latest = txn.timestamp();
        let rank = |(ballot, timestamp, _)| (ballot, Some(timestamp) == latest);
        let side = txn.side(from);
        if side.locked.is_none_or(|old| rank(locked) >= rank(old)) {
            side.locked = Some(locked);
            self.conclude(id, cx);
        }
    }

    /// Rechecks the transactions that were waiting for the acks which a majority of `shard` has now sent.
    fn wake(&mut self, shard: ShardId, cx: &mut Context) {
        let ShardAcks { quorum, waiting } = &mut self.shards[usize::from(shard)];
        cx.count_steps(waiting.len());
        cx.count_steps(waiting.len());
        let held = quorum.held();
        self.logs.on_committed(shard, held, cx);
        let over = |(_, needed): &mut (TxnId, QuorumAck)| held.covers(*needed) || needed.ballot < held.ballot;
        for (id, _) in waiting.extract_if(.., over).collect::<Vec<_>>() {
            if let Some(txn) = self.transactions.get_mut(&id) {
                txn.is_waiting = false;
                self.conclude(id, cx);
            }
        }
    }

    /// Makes the largest proposal the final timestamp, once a majority of every destination has acked its shard's proposal
    /// and a clock at least that high. Then decides the outcome, if every destination has voted for that timestamp.
    fn conclude(&mut self, id: TxnId, cx: &mut Context) {
        let Some(txn) = self.transactions.get_mut(&id).filter(|txn| !txn.is_waiting) else { return };
        let Some(timestamp) = txn.timestamp() else { return };
        if !txn.is_final {
            for side in &txn.sides {
                let Some((_, needed)) = side.proposal else { return };
                let needed = QuorumAck { clock: timestamp.counter, ..needed };
                let shard = &mut self.shards[usize::from(side.shard)];
                if !shard.quorum.held().covers(needed) {
                    txn.is_waiting = true;
                    return shard.waiting.push((id, needed));
                }
            }
            txn.is_final = true;
            cx.trace(|| Event::Final(id, timestamp));
            self.learned.push_back((id, Learned::Final(timestamp)));
        }
        if txn.all_votes_count(timestamp) {
            assert!(txn.is_final, "a transaction is decided before its timestamp is final");
            assert_eq!(
                txn.sides.len(),
                txn.destinations,
                "a transaction is decided without every shard's vote"
            );
            let spans_origins = txn.sides.iter().flat_map(|side| &side.vote).any(|vote| vote.spans_origins);
            let verdicts =
                txn.sides.iter_mut().filter_map(|side| side.vote.take()).map(|vote| vote.verdict).collect();
            self.close(id, Outcome::Decided(Arc::new(Decision { timestamp, verdicts, spans_origins })), cx);
        } else if let Some(others) = txn.locked_everywhere(timestamp, cx.me.shard) {
            self.learned.push_back((id, Learned::LockedEverywhere(others)));
        }
    }

    fn close(&mut self, id: TxnId, outcome: Outcome, cx: &mut Context) {
        self.transactions.remove(&id);
        cx.trace(|| Event::Learned(id, outcome.clone()));
        self.learned.push_back((id, Learned::Outcome(outcome)));
    }

    /// Drops old evidence: late duplicates, and that of transactions whose outcome never reached this node.
    pub fn tidy(&mut self, cx: &Context) {
        self.transactions.retain(|_, txn| cx.now_us - txn.touched_us < KEEP_EVIDENCE_US);
        for shard in &mut self.shards {
            shard.waiting.retain(|(id, _)| self.transactions.contains_key(id));
        }
    }
}
