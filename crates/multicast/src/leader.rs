//! What one shard's leader may propose, vote for and abandon. The numbers of the rules are those of the crate's introduction.

use skein_data::{ShardId, Timestamp};
use skein_format::{Ballot, Index, QuorumAck};

use crate::Proposal;

/// One shard's leader, for the duration of one ballot.
#[derive(Clone, Debug)]
pub struct Leader {
    shard: ShardId,
    ballot: Ballot,
    /// The Lamport clock. The next proposal is above it, and so above every timestamp voted for.
    clock: u64,
    reservation: u64,
}

/// How far a transaction has come at one leader. `V` is a vote, and `D` is what the caller makes of all the votes.
#[derive(Clone, Debug)]
pub struct Progress<V, D> {
    phase: Phase<D>,
    proposal: Proposal,
    /// The clock that the replicas were told to save for it.
    reserved: u64,
    is_inherited: bool,
    /// This leader's last vote, and the timestamp that it was for.
    vote: Option<(Timestamp, V)>,
}

/// The phases of a transaction at a leader, in order. It may skip any, but never goes back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Phase<D> {
    /// Some destination's proposal is missing.
    Proposed,
    /// This is the largest proposal. A new leader of some destination may yet change it.
    Tentative(Timestamp),
    /// This is its place in the order.
    Final(Timestamp),
    /// Every destination's vote counts.
    Decided(Timestamp, D),
    /// Some destination has abandoned it.
    Refused,
    /// This leader has logged an end that a successor need not repeat. It keeps its lock until that is committed.
    Ending,
}

/// What a leader must do at once about a timestamp that it has learned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    /// Have the replicas save this clock, and ack it to all who learn the transaction.
    SaveClock(u64),
    /// Move the transaction's lock to this place in its queues.
    MoveLock(Timestamp),
}

/// What a leader does next with a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step<D> {
    /// Nothing, until it has all proposals or its end is committed.
    Wait,
    /// Vote, once no conflicting lock is at or below this timestamp (rule 2).
    Vote(Timestamp),
    /// Keep its lock until the outcome is known (rule 3).
    AwaitOutcome,
    /// Deliver it, once no conflicting lock is at or below this timestamp. The vote that counted may be another leader's.
    Deliver(Timestamp, D),
    /// Release its lock, for it is refused.
    Discard,
}

impl Leader {
    /// A new leader. Its `clock` is at least that of every replica that has elected it, and every timestamp in its log. It has
    /// its replicas save clocks that are higher than needed by `reservation`, so that it seldom has to ask twice.
    pub fn new(shard: ShardId, ballot: Ballot, clock: u64, reservation: u64) -> Self {
        Self { shard, ballot, clock, reservation }
    }

    /// The ballot under which it leads.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// No vote of this shard that can count is for a higher timestamp, unless it is a successor's.
    pub fn clock(&self) -> u64 {
        self.clock
    }

    /// A timestamp above all that this shard has proposed or voted for. Following the wall clock keeps the shards'
    /// proposals close together; nothing breaks if it is wrong.
    pub fn next_timestamp(&mut self, wall_us: u64) -> Timestamp {
        self.clock = (self.clock + 1).max(wall_us);
        Timestamp { counter: self.clock, shard: self.shard }
    }

    /// The clock that the replicas should save for `timestamp`.
    pub fn clock_to_save(&self, timestamp: Timestamp) -> u64 {
        timestamp.counter + self.reservation
    }

    /// Begins a transaction that has been logged with `timestamp` in the block `index`. A log has at most one proposal for each.
    /// The caller queues for its lock, has the replicas save what is [needed](Progress::needed), and sends out the proposal.
    pub fn propose<V, D>(&self, timestamp: Timestamp, index: Index) -> Progress<V, D> {
        assert_eq!(timestamp.shard, self.shard, "a leader repeats another shard's proposal");
        assert!(timestamp.counter <= self.clock, "a proposal is above the clock");
        let (proposal, reserved) =
            (Proposal { ballot: self.ballot, index, timestamp }, self.clock_to_save(timestamp));
        Progress { phase: Phase::Proposed, proposal, reserved, is_inherited: false, vote: None }
    }

    /// Repeats an earlier leader's proposal: the same timestamp, under this ballot. `start` is this leader's first block.
    pub fn inherit<V, D>(&self, timestamp: Timestamp, start: Index) -> Progress<V, D> {
        Progress { is_inherited: true, ..self.propose(timestamp, start) }
    }

    /// Moves an [undecided](Progress::is_undecided) transaction to the phase that a learner has found it in.
    #[must_use]
    pub fn learn<V, D>(&mut self, txn: &mut Progress<V, D>, phase: Phase<D>) -> Option<Duty> {
        assert!(txn.is_undecided(), "a transaction goes on after its outcome or its end");
        assert!(!matches!(phase, Phase::Proposed | Phase::Ending), "no learner finds that phase");
        // A new leader elsewhere has repeated its proposal.
        if matches!((&txn.phase, &phase), (Phase::Final(_), Phase::Tentative(_))) {
            return None;
        }
        txn.phase = phase;
        let timestamp = txn.timestamp()?;
        // Rule 1, for this leader.
        self.clock = self.clock.max(timestamp.counter);
        if txn.is_final() {
            // Rule 2: only a final timestamp moves the lock.
            Some(Duty::MoveLock(timestamp))
        } else if timestamp.counter > txn.reserved {
            // Rule 1, for its successors. The clock that was saved with the proposal is usually high enough.
            txn.reserved = self.clock_to_save(timestamp);
            Some(Duty::SaveClock(txn.reserved))
        } else {
            None
        }
    }

    /// Records a vote, which the caller sends out. It must be the [next step](Progress::next_step).
    pub fn vote<V, D>(&self, txn: &mut Progress<V, D>, timestamp: Timestamp, vote: V) {
        assert!(txn.is_undecided(), "a vote comes after the outcome or the end");
        assert!(timestamp.counter <= self.clock, "a vote is above the clock");
        assert!(!txn.has_voted_for(timestamp), "a leader votes twice for one timestamp");
        txn.vote = Some((timestamp, vote));
    }
}

impl<V, D> Progress<V, D> {
    /// What its leader does next.
    pub fn next_step(&self) -> Step<&D> {
        match self.phase {
            Phase::Proposed | Phase::Ending => Step::Wait,
            Phase::Tentative(timestamp) | Phase::Final(timestamp) => {
                if self.has_voted_for(timestamp) {
                    Step::AwaitOutcome
                } else {
                    Step::Vote(timestamp)
                }
            }
            Phase::Decided(timestamp, ref decision) => Step::Deliver(timestamp, decision),
            Phase::Refused => Step::Discard,
        }
    }

    /// Whether it is certain that this shard has never voted on it. Then it cannot have been decided, and may be abandoned.
    pub fn is_unvoted(&self) -> bool {
        !self.is_inherited && self.vote.is_none()
    }

    /// Notes that the leader has logged its end without a decision.
    pub fn end(&mut self) {
        assert!(self.is_undecided(), "a transaction is ended after its outcome or its end");
        self.phase = Phase::Ending;
    }

    /// Its phase.
    pub fn phase(&self) -> &Phase<D> {
        &self.phase
    }

    /// Whether it has neither an outcome nor a logged end.
    pub fn is_undecided(&self) -> bool {
        matches!(self.phase, Phase::Proposed | Phase::Tentative(_) | Phase::Final(_))
    }

    /// Whether it waits for its logged end to be committed.
    pub fn is_ending(&self) -> bool {
        matches!(self.phase, Phase::Ending)
    }

    /// Whether it has its place in the order.
    pub fn is_final(&self) -> bool {
        matches!(self.phase, Phase::Final(_) | Phase::Decided(..))
    }

    /// Whether an earlier leader proposed it, and so may have voted on it.
    pub fn is_inherited(&self) -> bool {
        self.is_inherited
    }

    fn timestamp(&self) -> Option<Timestamp> {
        match self.phase {
            Phase::Tentative(timestamp) | Phase::Final(timestamp) | Phase::Decided(timestamp, _) => {
                Some(timestamp)
            }
            Phase::Proposed | Phase::Refused | Phase::Ending => None,
        }
    }

    /// This leader's proposal.
    pub fn proposal(&self) -> Proposal {
        self.proposal
    }

    /// What this shard's replicas have been asked to save for it.
    pub fn needed(&self) -> QuorumAck {
        self.proposal.with_clock(self.reserved)
    }

    /// This leader's last vote.
    pub fn vote(&self) -> Option<&V> {
        self.vote.as_ref().map(|(_, vote)| vote)
    }

    /// Whether that was for `timestamp`. Then rule 2 holds for it, and rule 1 keeps that so.
    pub fn has_voted_for(&self, timestamp: Timestamp) -> bool {
        self.vote.as_ref().is_some_and(|(voted, _)| *voted == timestamp)
    }
}
