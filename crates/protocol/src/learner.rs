//! Passes the evidence in messages to the multicast's learner, and turns the votes that count into outcomes. A node has one
//! learner, which it uses both as leader and as delegate.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::{ShardId, Timestamp, Verdict};
use skein_multicast::{self as multicast, Grant, Said};
use smallvec::SmallVec;

use crate::context::Context;
use crate::routing::LogWatch;
use crate::warming::pop_rewinding;
use crate::{
    Ack, Ballot, Dating, Decision, Event, Evidence, Fate, Loan, NodeId, Offer, Outcome, Proposal, QuorumAck,
    TxnId, Validity, Vote,
};

/// Evidence that has not changed for this long is dropped. A leader that still needs it gets it again with a status
/// query.
const KEEP_EVIDENCE_US: u64 = 4_000_000;

/// A conclusion about one transaction; see [`multicast::Learned`].
#[derive(Clone, Debug)]
pub(crate) enum Learned {
    Tentative(Timestamp),
    Final(Timestamp),
    LockedEverywhere(Dating),
    OwnIsLast,
    Outcome(Outcome),
    Fate(ShardId, Box<Fate>),
}

/// What all the other shards have said of a transaction.
pub(crate) enum Others {
    /// Their votes, offers or loans count. These are their verdicts, each with the loan that it comes from.
    Voted(SmallVec<[(Verdict, Option<Arc<Loan>>); 2]>),
    /// The outcome must come from votes: one shard waits for this one's lock, or has been through an unsafe recovery.
    NeedVote,
}

#[derive(Clone, Debug)]
pub(crate) struct Learner {
    /// A vote is a verdict, and whether it [spans origins](Vote::spans_origins).
    multicast: multicast::Learner<(Verdict, bool), Dating, Option<Box<Offer>>, Arc<Loan>>,
    learned: VecDeque<(TxnId, Learned)>,
    pub logs: LogWatch,
}

impl Learner {
    pub fn new(cx: &Context) -> Self {
        let multicast = multicast::Learner::new(cx.me.shard, cx.settings.replicas);
        Self { multicast, learned: VecDeque::new(), logs: LogWatch::default() }
    }

    pub fn poll(&mut self) -> Option<(TxnId, Learned)> {
        pop_rewinding(&mut self.learned)
    }

    /// What [`poll`](Self::poll) will return.
    pub fn unpolled(&self) -> impl ExactSizeIterator<Item = &(TxnId, Learned)> {
        self.learned.iter()
    }

    /// [Warms](skein_data::Warm) what hearing `evidence` will touch.
    pub fn warm(&self, evidence: &Evidence) {
        if let &Evidence::Proposal(Proposal { id, .. }) | &Evidence::Vote(Vote { id, .. }) = evidence {
            self.multicast.warm(id);
        }
    }

    /// The log position and clock that a majority of `shard` is known to have saved.
    pub fn held(&self, shard: ShardId) -> QuorumAck {
        self.multicast.held(shard)
    }

    /// `None` until `timestamp` is final, and every other shard has granted its lock for that, or has made a loan that `can_be_taken`.
    pub fn others(
        &self,
        id: TxnId,
        timestamp: Timestamp,
        mut is_valid: impl FnMut(Validity) -> bool,
        mut can_be_taken: impl FnMut(&Loan) -> bool,
    ) -> Option<Others> {
        let (mut verdicts, mut is_whole) = (SmallVec::new(), true);
        for Said { vote, offer, loan } in self.multicast.others_votes(id, timestamp)? {
            let loan = loan.filter(|loan| loan.validity.is_none_or(&mut is_valid) && can_be_taken(loan));
            match (loan, vote, offer) {
                (Some(loan), ..) => verdicts.push((loan.verdict.clone(), Some(loan.clone()))),
                (_, Some((verdict, false)), _) => verdicts.push((verdict.clone(), None)),
                (_, None, Some(Some(offer))) if is_valid(offer.validity) => {
                    verdicts.push((offer.verdict.clone(), None))
                }
                (_, None, None) => is_whole = false,
                _ => return Some(Others::NeedVote),
            }
        }
        is_whole.then_some(Others::Voted(verdicts))
    }

    /// See [`multicast::Learner::expects_grants`].
    pub fn expects_grants(&self, id: TxnId, timestamp: Timestamp) -> bool {
        self.multicast.expects_grants(id, timestamp)
    }

    /// The size of the other shards' votes that it has heard.
    pub fn others_votes_bytes(&self, id: TxnId) -> u64 {
        self.multicast.heard_votes(id).map(|(verdict, _)| verdict.size_bytes() as u64).sum()
    }

    /// The ballot of the latest proposal of `shard` that it has heard.
    pub fn proposer(&self, id: TxnId, shard: ShardId) -> Option<Ballot> {
        Some(self.multicast.proposal(id, shard)?.ballot)
    }

    pub fn hear(&mut self, from: ShardId, evidence: Evidence, cx: &mut Context) {
        cx.tracer.on_evidence(from, &evidence, cx.monotonic_us);
        match evidence {
            Evidence::Proposal(Proposal {
                id, destinations, ballot, index, timestamp, votes_last, ..
            }) => {
                if votes_last {
                    self.multicast.hear_of_waiting(id, from, cx.now_us);
                }
                let proposal = multicast::Proposal { ballot, index, timestamp };
                self.multicast.hear_proposal(id, destinations.len(), proposal, cx.now_us);
            }
            Evidence::Vote(Vote { id, ballot, timestamp, verdict, spans_origins, is_dated }) => {
                let note = if is_dated { Dating::Done } else { Dating::Unneeded };
                let grant = Grant { ballot, timestamp, note };
                self.multicast.hear_vote(id, from, grant, (verdict, spans_origins), cx.now_us);
            }
            Evidence::Locked(id, ballot, timestamp, note, offer) => {
                self.multicast.hear_grant(id, from, Grant { ballot, timestamp, note }, offer, cx.now_us);
            }
            Evidence::Loan(loan) => {
                let grant = Grant { ballot: loan.ballot, timestamp: loan.timestamp, note: Dating::Unneeded };
                self.multicast.hear_loan(loan.id, from, grant, loan, cx.now_us);
            }
            Evidence::QuorumAck(held) => {
                let rechecked = self.multicast.hear_held(from, held);
                self.watch_log(from, held.ballot, rechecked, cx);
            }
            Evidence::Fate(id, fate) => self.learn(id, Learned::Fate(from, fate), cx),
            Evidence::Outcome(id, outcome) => {
                self.multicast.forget(id);
                self.learn(id, Learned::Outcome(outcome), cx);
            }
        }
        self.conclude(cx);
    }

    pub fn hear_ack(&mut self, from: NodeId, Ack { ballot, index, clock, .. }: Ack, cx: &mut Context) {
        let rechecked = self.multicast.hear_ack(from, QuorumAck { ballot, index, clock });
        self.watch_log(from.shard, ballot, rechecked, cx);
        self.conclude(cx);
    }

    /// Drops old evidence: late duplicates, and that of transactions whose outcome never reached this node.
    pub fn tidy(&mut self, cx: &Context) {
        self.multicast.forget_old(KEEP_EVIDENCE_US, cx.now_us);
    }

    fn watch_log(&mut self, shard: ShardId, ballot: Ballot, rechecked: Option<usize>, cx: &mut Context) {
        self.logs.check(shard, ballot, cx);
        if let Some(transactions) = rechecked {
            cx.count_steps(2 * transactions);
            cx.tracer.on_held(shard, self.held(shard), cx.monotonic_us);
            self.logs.on_committed(shard, self.held(shard), cx);
        }
    }

    fn conclude(&mut self, cx: &mut Context) {
        while let Some((id, learned)) = self.multicast.poll() {
            let learned = match learned {
                multicast::Learned::Tentative(timestamp) => Learned::Tentative(timestamp),
                multicast::Learned::Final(timestamp) => Learned::Final(timestamp),
                multicast::Learned::LockedEverywhere(others) => {
                    Learned::LockedEverywhere(others.unwrap_or(Dating::Unneeded))
                }
                multicast::Learned::OwnIsLast => Learned::OwnIsLast,
                multicast::Learned::Decided(timestamp, votes) => {
                    let spans_origins = votes.iter().any(|&(_, spans_origins)| spans_origins);
                    let verdicts = votes.into_iter().map(|(verdict, _)| verdict).collect();
                    let decision = Decision { spans_origins, ..Decision::new(timestamp, verdicts) };
                    Learned::Outcome(Outcome::Decided(Arc::new(decision)))
                }
            };
            self.learn(id, learned, cx);
        }
    }

    fn learn(&mut self, id: TxnId, learned: Learned, cx: &mut Context) {
        match &learned {
            Learned::Final(timestamp) => cx.trace(|| Event::Final(id, *timestamp)),
            Learned::Outcome(outcome) => cx.trace(|| Event::Learned(id, outcome.clone())),
            Learned::Tentative(_) | Learned::LockedEverywhere(_) | Learned::OwnIsLast | Learned::Fate(..) => {
            }
        }
        self.learned.push_back((id, learned));
    }
}
