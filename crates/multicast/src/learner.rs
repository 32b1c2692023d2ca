//! Drawing final timestamps and decisions from proposals, acks and votes. These may come in any order, and more than once.

use std::collections::VecDeque;

use skein_data::{Map, PerShard, ShardId, Timestamp, Warm};
use skein_format::{Ballot, Index, NodeId, QuorumAck, TxnId};
use smallvec::SmallVec;

use crate::quorum::Quorum;

/// The timestamp that one shard's leader proposes for a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proposal {
    /// That leader's ballot.
    pub ballot: Ballot,
    /// A prefix of its log that contains the proposal.
    pub index: Index,
    /// The timestamp, which includes the shard's number.
    pub timestamp: Timestamp,
}

impl Proposal {
    /// The ack of this proposal, and of `clock`.
    pub fn with_clock(self, clock: u64) -> QuorumAck {
        QuorumAck { ballot: self.ballot, index: self.index, clock }
    }
}

/// A leader's word that it has granted a transaction its lock. Every vote says so. A leader that cannot vote before the transaction
/// is [locked everywhere](Learned::LockedEverywhere) says it ahead of its vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant<N> {
    /// That leader's ballot.
    pub ballot: Ballot,
    /// The largest of the proposals that it had.
    pub timestamp: Timestamp,
    /// Anything that it wants the other leaders to know then.
    pub note: N,
}

/// A conclusion about one transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Learned<V, N> {
    /// Every destination has proposed, and this is the largest timestamp. A new leader may yet change it.
    Tentative(Timestamp),
    /// The timestamp can no longer change.
    Final(Timestamp),
    /// Every destination's grant counts, but some have yet to vote. This is the greatest of the other shards' notes.
    LockedEverywhere(Option<N>),
    /// Every other destination's grant or loan counts, and the learner's own shard has given none; see [`Learner::others_votes`].
    OwnIsLast,
    /// Every destination's vote counts. They are in the order of their shards.
    Decided(Timestamp, SmallVec<[V; 2]>),
}

/// Collects the evidence that reaches one node. `V` is a vote, `N` is the note in a [`Grant`], `O` is what comes with a grant
/// that is ahead of its vote, and `L` is a [loan](Self::hear_loan).
#[derive(Clone, Debug)]
pub struct Learner<V, N, O = (), L = ()> {
    own: ShardId,
    transactions: Map<TxnId, Evidence<V, N, O, L>>,
    shards: PerShard<ShardAcks>,
    learned: VecDeque<(TxnId, Learned<V, N>)>,
}

#[derive(Clone, Debug)]
struct ShardAcks {
    quorum: Quorum,
    /// The transactions that wait for this shard's majority, and what it must hold. So an ack costs nothing
    /// for transactions that are stuck on another shard.
    waiting: Vec<(TxnId, QuorumAck)>,
}

/// What has been heard of one transaction.
#[derive(Clone, Debug)]
struct Evidence<V, N, O, L> {
    /// One for each destination that has been heard, in the order of the shards.
    sides: Vec<Side<V, N, O, L>>,
    /// The number of destinations, once any proposal has said it.
    destinations: usize,
    /// The largest proposal. It is `None` until every destination has made one.
    largest: Option<Timestamp>,
    acks: Acks,
    /// Another shard may be waiting for the vote of the learner's own.
    is_awaited: bool,
    heard_us: u64,
}

/// Whether every destination has acked the present proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Acks {
    Unchecked,
    /// The transaction is on the waiting list of a shard that has not.
    Awaited,
    Complete,
}

#[derive(Clone, Debug)]
struct Side<V, N, O, L> {
    shard: ShardId,
    /// The one with the highest ballot.
    proposal: Option<Proposal>,
    grant: Option<(Grant<N>, O)>,
    vote: Option<(Grant<N>, V)>,
    loan: Option<Box<(Grant<N>, L)>>,
}

/// What counts of all that another destination has said.
#[derive(Clone, Copy, Debug)]
pub struct Said<'a, V, O, L> {
    /// Its vote.
    pub vote: Option<&'a V>,
    /// What came with its grant.
    pub offer: Option<&'a O>,
    /// Its last loan.
    pub loan: Option<&'a L>,
}

impl<V, N: Copy + Ord, O, L> Learner<V, N, O, L> {
    /// For a node of the shard `own`, in a cluster whose shards have `replicas` each.
    pub fn new(own: ShardId, replicas: u8) -> Self {
        let shards = PerShard::new(ShardAcks { quorum: Quorum::new(replicas), waiting: Vec::new() });
        Self { own, transactions: Map::default(), shards, learned: VecDeque::new() }
    }

    /// The next conclusion. One may come again if its evidence does.
    pub fn poll(&mut self) -> Option<(TxnId, Learned<V, N>)> {
        self.learned.pop_front()
    }

    /// Takes the proposal of one of a transaction's `destinations`.
    pub fn hear_proposal(&mut self, id: TxnId, destinations: usize, proposal: Proposal, now_us: u64) {
        let txn = self.evidence(id, now_us);
        txn.destinations = destinations;
        let side = txn.side(proposal.timestamp.shard);
        if side.proposal.is_some_and(|old| old.ballot >= proposal.ballot) {
            return;
        }
        side.proposal = Some(proposal);
        (txn.acks, txn.largest) = (Acks::Unchecked, txn.largest_proposal());
        if let Some(timestamp) = txn.largest {
            self.learned.push_back((id, Learned::Tentative(timestamp)));
            self.conclude(id);
        }
    }

    /// Takes the vote of a leader of the shard `from`.
    pub fn hear_vote(&mut self, id: TxnId, from: ShardId, grant: Grant<N>, vote: V, now_us: u64) {
        let txn = self.evidence(id, now_us);
        let (largest, side) = (txn.largest, txn.side(from));
        if side.vote.as_ref().is_none_or(|(old, _)| grant.replaces(old, largest)) {
            side.vote = Some((grant, vote));
            self.conclude(id);
        }
    }

    /// Takes a grant that comes ahead of its vote.
    pub fn hear_grant(&mut self, id: TxnId, from: ShardId, grant: Grant<N>, offer: O, now_us: u64) {
        let txn = self.evidence(id, now_us);
        let (largest, side) = (txn.largest, txn.side(from));
        if side.grant.as_ref().is_none_or(|(old, _)| grant.replaces(old, largest)) {
            side.grant = Some((grant, offer));
            self.conclude(id);
        }
    }

    /// Takes a leader's word to this learner's shard alone, which may decide on it. That leader may not have granted the lock, so nothing
    /// else follows from it.
    pub fn hear_loan(&mut self, id: TxnId, from: ShardId, grant: Grant<N>, loan: L, now_us: u64) {
        let txn = self.evidence(id, now_us);
        let (largest, side) = (txn.largest, txn.side(from));
        if side.loan.as_deref().is_none_or(|(old, _)| grant.replaces(old, largest)) {
            side.loan = Some(Box::new((grant, loan)));
            self.conclude(id);
        }
    }

    /// Takes what one replica has saved. Returns as [`hear_held`](Self::hear_held) does.
    pub fn hear_ack(&mut self, from: NodeId, saved: QuorumAck) -> Option<usize> {
        let held = self.shards[usize::from(from.shard)].quorum.count(from.replica, saved)?;
        self.hear_held(from.shard, held)
    }

    /// Takes what a majority of `shard` has saved. If that is news, returns how many waiting transactions were looked at.
    pub fn hear_held(&mut self, shard: ShardId, held: QuorumAck) -> Option<usize> {
        let ShardAcks { quorum, waiting } = &mut self.shards[usize::from(shard)];
        let (held, count) = (quorum.raise(held)?, waiting.len());
        let over = |(_, needed): &mut (TxnId, QuorumAck)| held.covers(*needed) || needed.ballot < held.ballot;
        let due: Vec<_> = waiting.extract_if(.., over).map(|(id, _)| id).collect();
        due.iter().for_each(|&id| self.warm(id));
        for id in due {
            if let Some(txn) = self.transactions.get_mut(&id) {
                if txn.acks == Acks::Awaited {
                    txn.acks = Acks::Unchecked;
                }
                self.conclude(id);
            }
        }
        Some(count)
    }

    /// [Warms](Warm) what has been heard of a transaction.
    pub fn warm(&self, id: TxnId) {
        self.transactions.get(&id).into_iter().for_each(|txn| Warm::ToWrite.value(&txn.sides[..]));
    }

    /// The log position and clock that a majority of `shard` is known to have saved.
    pub fn held(&self, shard: ShardId) -> QuorumAck {
        self.shards[usize::from(shard)].quorum.held()
    }

    /// Makes the largest proposal the final timestamp, once a majority of every destination has acked its shard's proposal
    /// and a clock at least that high. Then decides the transaction, if every destination's vote counts.
    fn conclude(&mut self, id: TxnId) {
        let Some(txn) = self.transactions.get_mut(&id).filter(|txn| txn.acks != Acks::Awaited) else {
            return;
        };
        let Some(timestamp) = txn.largest else { return };
        if txn.acks == Acks::Unchecked {
            for side in &txn.sides {
                let Some(proposal) = side.proposal else { return };
                let (needed, shard) =
                    (proposal.with_clock(timestamp.counter), &mut self.shards[usize::from(side.shard)]);
                if !shard.quorum.held().covers(needed) {
                    txn.acks = Acks::Awaited;
                    return shard.waiting.push((id, needed));
                }
            }
            txn.acks = Acks::Complete;
            self.learned.push_back((id, Learned::Final(timestamp)));
        }
        if txn
            .sides
            .iter()
            .all(|side| side.vote.as_ref().is_some_and(|(grant, _)| side.counts(grant, timestamp)))
        {
            assert_eq!(
                txn.sides.len(),
                txn.destinations,
                "a transaction is decided without every shard's vote"
            );
            let votes =
                txn.sides.iter_mut().filter_map(|side| side.vote.take()).map(|(_, vote)| vote).collect();
            self.learned.push_back((id, Learned::Decided(timestamp, votes)));
            self.forget(id);
        } else if txn.sides.iter().all(|side| side.note(timestamp).is_some()) {
            let notes = txn
                .sides
                .iter()
                .filter(|side| side.shard != self.own)
                .filter_map(|side| side.note(timestamp));
            self.learned.push_back((id, Learned::LockedEverywhere(notes.max())));
        } else if txn.sides.len() > 1 && txn.others_have_granted(self.own, timestamp) {
            self.learned.push_back((id, Learned::OwnIsLast));
        }
    }

    /// What the other destinations have said. It is `None` unless `timestamp` is final, and a grant or a loan of each counts.
    /// A leader that has never voted may then decide in its log.
    pub fn others_votes(
        &self,
        id: TxnId,
        timestamp: Timestamp,
    ) -> Option<impl Iterator<Item = Said<'_, V, O, L>>> {
        let txn = self.transactions.get(&id).filter(|txn| txn.acks == Acks::Complete)?;
        let votes = txn.sides.iter().filter(|side| side.shard != self.own).map(move |side| Said {
            vote: side.vote.as_ref().filter(|(grant, _)| side.counts(grant, timestamp)).map(|(_, vote)| vote),
            offer: side
                .grant
                .as_ref()
                .filter(|(lock, _)| side.counts(lock, timestamp))
                .map(|(_, offer)| offer),
            loan: side.loan(timestamp),
        });
        txn.others_have_granted(self.own, timestamp).then_some(votes)
    }

    /// Takes word that the leader of `from` may wait for the other destinations' votes. That must come with its proposal.
    pub fn hear_of_waiting(&mut self, id: TxnId, from: ShardId, now_us: u64) {
        self.evidence(id, now_us).is_awaited |= from != self.own;
    }

    /// Whether some other destination has yet to grant its lock for `timestamp`, and none waits for this one to go first.
    pub fn expects_grants(&self, id: TxnId, timestamp: Timestamp) -> bool {
        self.transactions
            .get(&id)
            .is_some_and(|txn| !txn.is_awaited && !txn.others_have_granted(self.own, timestamp))
    }

    /// The latest vote of each other destination, whether or not it counts.
    pub fn heard_votes(&self, id: TxnId) -> impl Iterator<Item = &V> {
        let sides = self.transactions.get(&id).into_iter().flat_map(|txn| &txn.sides);
        sides.filter(|side| side.shard != self.own).filter_map(|side| Some(&side.vote.as_ref()?.1))
    }

    /// The latest proposal of `shard` that it has heard.
    pub fn proposal(&self, id: TxnId, shard: ShardId) -> Option<Proposal> {
        self.transactions.get(&id)?.sides.iter().find(|side| side.shard == shard)?.proposal
    }

    fn evidence(&mut self, id: TxnId, now_us: u64) -> &mut Evidence<V, N, O, L> {
        let nothing = || Evidence {
            sides: Vec::with_capacity(3),
            destinations: 0,
            largest: None,
            acks: Acks::Unchecked,
            is_awaited: false,
            heard_us: 0,
        };
        let txn = self.transactions.entry(id).or_insert_with(nothing);
        txn.heard_us = now_us;
        txn
    }

    /// Drops the evidence of a transaction whose outcome is known.
    pub fn forget(&mut self, id: TxnId) {
        self.transactions.remove(&id);
    }

    /// Drops that of all transactions of which nothing has been heard for `age_us`. That is always safe, for leaders can repeat it.
    pub fn forget_old(&mut self, age_us: u64, now_us: u64) {
        self.transactions.retain(|_, txn| now_us - txn.heard_us < age_us);
        for shard in self.shards.iter_mut() {
            shard.waiting.retain(|(id, _)| self.transactions.contains_key(id));
        }
    }
}

impl<V, N: Copy, O, L> Evidence<V, N, O, L> {
    fn others_have_granted(&self, own: ShardId, timestamp: Timestamp) -> bool {
        self.sides
            .iter()
            .all(|side| side.shard == own || side.note(timestamp).is_some() || side.loan(timestamp).is_some())
    }

    fn side(&mut self, shard: ShardId) -> &mut Side<V, N, O, L> {
        let at = self.sides.binary_search_by_key(&shard, |side| side.shard).unwrap_or_else(|at| {
            self.sides.insert(at, Side { shard, proposal: None, grant: None, vote: None, loan: None });
            at
        });
        &mut self.sides[at]
    }

    fn largest_proposal(&self) -> Option<Timestamp> {
        let timestamps = || self.sides.iter().filter_map(|side| Some(side.proposal?.timestamp));
        timestamps().max().filter(|_| timestamps().count() == self.destinations)
    }
}

impl<V, N: Copy, O, L> Side<V, N, O, L> {
    /// A vote or a grant counts if it is for the final timestamp, and from the leader whose proposal a majority has acked.
    fn counts(&self, grant: &Grant<N>, timestamp: Timestamp) -> bool {
        self.proposal.is_some_and(|proposal| grant.ballot == proposal.ballot) && grant.timestamp == timestamp
    }

    fn loan(&self, timestamp: Timestamp) -> Option<&L> {
        self.loan.as_deref().filter(|(lent, _)| self.counts(lent, timestamp)).map(|(_, loan)| loan)
    }

    /// The note of its vote or else of its grant, if either counts.
    fn note(&self, timestamp: Timestamp) -> Option<N> {
        let mut grants =
            self.vote.iter().map(|(grant, _)| grant).chain(self.grant.iter().map(|(grant, _)| grant));
        grants.find(|grant| self.counts(grant, timestamp)).map(|grant| grant.note)
    }
}

impl<N> Grant<N> {
    /// The higher ballot wins. Of two under one ballot, the one that can count does.
    fn replaces(&self, old: &Self, largest: Option<Timestamp>) -> bool {
        let rank = |grant: &Self| (grant.ballot, Some(grant.timestamp) == largest);
        rank(self) >= rank(old)
    }
}
