//! Drawing conclusions. A node has one learner, which serves it both as leader and as delegate.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::planted::{Bug, planted};
use skein_data::{Map, ShardId, Stamp};
use smallvec::SmallVec;

use super::quorum::Quorum;
use crate::context::Context;
use crate::{Ack, Decision, Event, Evidence, Held, NodeId, Outcome, Proposal, TxnId, Vote};

/// Evidence that nothing has added to for this long is dropped. Whoever still cares sends a status query, and gets it again.
const KEEP_EVIDENCE_US: u64 = 4_000_000;

/// A conclusion about one transaction.
#[derive(Clone, Debug)]
pub(crate) enum Learned {
    /// Every destination has proposed, and this is the largest stamp. A new leader may yet change it.
    Tentative(Stamp),
    /// The stamp can no longer change.
    Final(Stamp),
    Outcome(Outcome),
}

#[derive(Clone, Debug)]
pub(crate) struct Learner {
    cases: Map<TxnId, Case>,
    shards: Vec<Shard>,
    learned: VecDeque<(TxnId, Learned)>,
}

#[derive(Clone, Debug, Default)]
struct Shard {
    quorum: Quorum,
    /// The transactions that wait for this shard's majority, and what it must hold. So an ack costs nothing
    /// for transactions that are stuck on another shard.
    waiting: Vec<(TxnId, Held)>,
}

/// What has been heard about one transaction.
#[derive(Clone, Debug, Default)]
struct Case {
    /// One for each destination heard from, in shard order.
    sides: SmallVec<[Side; 2]>,
    /// The number of destinations, once any proposal has said it.
    destinations: usize,
    is_final: bool,
    is_waiting: bool,
    touched_us: u64,
}

#[derive(Clone, Debug)]
struct Side {
    shard: ShardId,
    /// The stamp proposed under the highest ballot, and what the majority must hold for it, but for the clock.
    proposal: Option<(Stamp, Held)>,
    vote: Option<Vote>,
}

impl Case {
    fn side(&mut self, shard: ShardId) -> &mut Side {
        let at = self.sides.binary_search_by_key(&shard, |side| side.shard).unwrap_or_else(|at| {
            self.sides.insert(at, Side { shard, proposal: None, vote: None });
            at
        });
        &mut self.sides[at]
    }

    /// The largest proposal, if every destination has made one.
    fn stamp(&self) -> Option<Stamp> {
        let stamps = || self.sides.iter().filter_map(|side| Some(side.proposal?.0));
        stamps().max().filter(|_| stamps().count() == self.destinations)
    }

    fn all_votes_count(&self, stamp: Stamp) -> bool {
        self.sides.iter().all(|side| match (&side.vote, side.proposal) {
            (Some(vote), Some((_, needed))) => {
                (vote.ballot == needed.ballot || planted(Bug::VoteCountsForAnyBallot))
                    && (vote.stamp == stamp || planted(Bug::VoteCountsForAnyStamp))
            }
            _ => false,
        })
    }
}

impl Held {
    /// Whether a majority that holds this holds `needed` too.
    pub(crate) fn covers(self, needed: Self) -> bool {
        self.ballot == needed.ballot
            && self.index >= needed.index
            && (self.clock >= needed.clock || planted(Bug::AckClockUnchecked))
    }
}

impl Learner {
    pub fn new(shards: u16) -> Self {
        Self {
            cases: Map::default(),
            shards: vec![Shard::default(); shards.into()],
            learned: VecDeque::new(),
        }
    }

    pub fn poll(&mut self) -> Option<(TxnId, Learned)> {
        self.learned.pop_front()
    }

    pub fn held(&self, shard: ShardId) -> Held {
        self.shards[usize::from(shard)].quorum.held()
    }

    pub fn hear(&mut self, from: ShardId, evidence: Evidence, cx: &mut Context) {
        match evidence {
            Evidence::Proposal(proposal) => self.hear_proposal(&proposal, cx),
            Evidence::Vote(vote) => self.hear_vote(from, vote, cx),
            Evidence::Outcome(id, outcome) => self.close(id, outcome, cx),
            Evidence::Held(held) => {
                if self.shards[usize::from(from)].quorum.add_held(held) {
                    self.wake(from, cx);
                }
            }
        }
    }

    pub fn hear_ack(&mut self, from: NodeId, ack: Ack, cx: &mut Context) {
        if self.shards[usize::from(from.shard)].quorum.add_ack(from.replica, ack, cx) {
            self.wake(from.shard, cx);
        }
    }

    fn hear_proposal(&mut self, proposal: &Proposal, cx: &mut Context) {
        let &Proposal { id, ballot, index, stamp, .. } = proposal;
        let case = self.cases.entry(id).or_default();
        (case.destinations, case.touched_us) = (proposal.destinations.len(), cx.now_us);
        let side = case.side(stamp.shard);
        if side.proposal.is_some_and(|(_, needed)| needed.ballot >= ballot) {
            return;
        }
        side.proposal = Some((stamp, Held { ballot, index, clock: 0 }));
        (case.is_final, case.is_waiting) = (false, false);
        if let Some(stamp) = case.stamp() {
            self.learned.push_back((id, Learned::Tentative(stamp)));
            self.conclude(id, cx);
        }
    }

    fn hear_vote(&mut self, from: ShardId, vote: Vote, cx: &mut Context) {
        let id = vote.id;
        let case = self.cases.entry(id).or_default();
        case.touched_us = cx.now_us;
        let stamp = case.stamp();
        let side = case.side(from);
        // Of two votes under one ballot, keep the one that can count.
        let rank = |vote: &Vote| (vote.ballot, Some(vote.stamp) == stamp);
        if side.vote.as_ref().is_none_or(|old| rank(&vote) >= rank(old)) {
            side.vote = Some(vote);
            self.conclude(id, cx);
        }
    }

    /// Looks again at the transactions that waited for what `shard`'s majority now holds.
    fn wake(&mut self, shard: ShardId, cx: &mut Context) {
        let Shard { quorum, waiting } = &mut self.shards[usize::from(shard)];
        cx.count_steps(waiting.len());
        cx.count_steps(waiting.len());
        let held = quorum.held();
        let over = |(_, needed): &mut (TxnId, Held)| held.covers(*needed) || needed.ballot < held.ballot;
        for (id, _) in waiting.extract_if(.., over).collect::<Vec<_>>() {
            if let Some(case) = self.cases.get_mut(&id) {
                case.is_waiting = false;
                self.conclude(id, cx);
            }
        }
    }

    fn conclude(&mut self, id: TxnId, cx: &mut Context) {
        let Some(case) = self.cases.get_mut(&id).filter(|case| !case.is_waiting) else { return };
        let Some(stamp) = case.stamp() else { return };
        if !case.is_final {
            for side in &case.sides {
                let Some((_, needed)) = side.proposal else { return };
                let needed = Held { clock: stamp.counter, ..needed };
                let shard = &mut self.shards[usize::from(side.shard)];
                if !shard.quorum.held().covers(needed) {
                    case.is_waiting = true;
                    return shard.waiting.push((id, needed));
                }
            }
            case.is_final = true;
            cx.trace(|| Event::Final(id, stamp));
            self.learned.push_back((id, Learned::Final(stamp)));
        }
        if case.all_votes_count(stamp) {
            let spans_origins = case.sides.iter().flat_map(|side| &side.vote).any(|vote| vote.spans_origins);
            let verdicts =
                case.sides.drain(..).filter_map(|side| side.vote).map(|vote| vote.verdict).collect();
            self.close(id, Outcome::Decided(Arc::new(Decision { stamp, verdicts, spans_origins })), cx);
        }
    }

    fn close(&mut self, id: TxnId, outcome: Outcome, cx: &mut Context) {
        self.cases.remove(&id);
        cx.trace(|| Event::Learned(id, outcome.clone()));
        self.learned.push_back((id, Learned::Outcome(outcome)));
    }

    /// Drops what came late, or concerns a transaction that ended without this node hearing of it.
    pub fn tidy(&mut self, cx: &Context) {
        self.cases.retain(|_, case| cx.now_us - case.touched_us < KEEP_EVIDENCE_US);
        for shard in &mut self.shards {
            shard.waiting.retain(|(id, _)| self.cases.contains_key(id));
        }
    }
}
