//! Where a sample of this node's requests have waited, by stage and node.
//!
//! A delegate hears every proposal, vote and majority that its request needs, so it traces by its own clock, and sends nothing.
//! Each of those **milestones** is charged with the time since the one before it. So the waits add up to the request's
//! latency, and of several things that were awaited at once, the last is charged only with what it added.

use skein_data::ShardId;

use crate::{Ballot, Destinations, Evidence, Index, NodeId, QuorumAck, Span, Stage, Trace, TxnId};

/// One attempt in this many is traced.
const ONE_IN: u64 = 64;

/// The most traces that are under way, and the most that wait for the host.
const MAX_OPEN: usize = 64;
const MAX_ENDED: usize = 1_024;

#[derive(Clone, Debug)]
pub(crate) struct Tracer {
    me: NodeId,
    open: Vec<OpenTrace>,
    pub ended: Vec<Trace>,
}

#[derive(Clone, Debug)]
struct OpenTrace {
    id: TxnId,
    trace: Trace,
    /// The monotonic time of its last milestone.
    reached_us: u64,
    /// The proposals that no majority is known to hold.
    unsaved: Vec<(ShardId, Index)>,
    awaits_round: bool,
}

impl OpenTrace {
    fn reach(&mut self, stage: Stage, node: NodeId, now_us: u64) {
        let wait_us = now_us - std::mem::replace(&mut self.reached_us, now_us);
        self.trace.spans.push(Span { stage, node, wait_us });
    }
}

fn leader(shard: ShardId, ballot: Ballot) -> NodeId {
    NodeId { shard, replica: ballot.owner.unwrap_or(0) }
}

impl Tracer {
    pub fn new(me: NodeId) -> Self {
        Self { me, open: Vec::new(), ended: Vec::new() }
    }

    /// The sequence is hashed, since a client may alternate reads and writes.
    #[inline]
    pub fn samples(&self, id: TxnId) -> bool {
        id.sequence.wrapping_mul(0x9e37_79b9_7f4a_7c15) < u64::MAX / ONE_IN && id.delegate == self.me
    }

    #[inline]
    fn position(&self, id: TxnId) -> Option<usize> {
        if self.samples(id) { self.open.iter().position(|open| open.id == id) } else { None }
    }

    pub fn begin(&mut self, id: TxnId, shards: Destinations, is_read: bool, queued_us: u64, now_us: u64) {
        if self.open.len() == MAX_OPEN {
            // Not the oldest, which is the most telling. Nor the new one, or traces that never end could stop all others.
            self.open.pop();
        }
        let (trace, reached_us) =
            (Trace { shards, is_read, spans: Vec::new() }, now_us.saturating_sub(queued_us));
        let mut open = OpenTrace { id, trace, reached_us, unsaved: Vec::new(), awaits_round: false };
        open.reach(Stage::Queue, self.me, now_us);
        self.open.push(open);
    }

    #[inline]
    pub fn on_evidence(&mut self, from: ShardId, evidence: &Evidence, now_us: u64) {
        let (id, ballot, stage) = match evidence {
            Evidence::Proposal(proposal) => (proposal.id, proposal.ballot, Stage::Proposal),
            Evidence::Vote(vote) => (vote.id, vote.ballot, Stage::Locks),
            _ => return,
        };
        let Some(open) = self.position(id).map(|at| &mut self.open[at]) else { return };
        if let Evidence::Proposal(proposal) = evidence {
            open.unsaved.retain(|&(shard, _)| shard != from);
            open.unsaved.push((from, proposal.index));
            open.awaits_round |= leader(from, ballot) == self.me;
        }
        // A repeated message is no milestone.
        let node = leader(from, ballot);
        if !open.trace.spans.iter().any(|span| (span.stage, span.node) == (stage, node)) {
            open.reach(stage, node, now_us);
        }
    }

    /// This leader has run a request that needs no vote. A write has its entry in the block at `index`.
    #[inline]
    pub fn on_evaluated(&mut self, id: TxnId, index: Option<Index>, now_us: u64) {
        if let Some(at) = self.position(id) {
            self.open[at].reach(Stage::Locks, self.me, now_us);
            self.open[at].awaits_round = true;
            self.open[at].unsaved.extend(index.map(|index| (self.me.shard, index)));
        }
    }

    /// This leader sends a read index, or else a round of replication.
    pub fn on_round(&mut self, is_read: bool, now_us: u64) {
        for open in self.open.iter_mut().filter(|open| open.awaits_round && open.trace.is_read == is_read) {
            open.reach(Stage::Batch, self.me, now_us);
            open.awaits_round = false;
        }
    }

    pub fn on_held(&mut self, shard: ShardId, held: QuorumAck, now_us: u64) {
        for open in &mut self.open {
            if open.unsaved.extract_if(.., |(of, index)| *of == shard && *index <= held.index).count() > 0 {
                open.reach(Stage::Majority, leader(shard, held.ballot), now_us);
            }
        }
    }

    /// An attempt without an answer is dropped, since the next one accounts for it.
    #[inline]
    pub fn end(&mut self, id: TxnId, is_answered: bool, now_us: u64) {
        let Some(mut open) = self.position(id).map(|at| self.open.remove(at)) else { return };
        open.reach(Stage::Answer, self.me, now_us);
        if is_answered && self.ended.len() < MAX_ENDED {
            open.trace.spans.retain(|span| span.wait_us > 0);
            self.ended.push(open.trace);
        }
    }

    #[inline]
    pub fn on_read_reply(&mut self, id: TxnId, from: NodeId, now_us: u64) {
        if let Some(at) = self.position(id) {
            self.open[at].reach(if from == self.me { Stage::Majority } else { Stage::Answer }, from, now_us);
        }
    }
}

#[cfg(test)]
mod tests {
    use skein_data::Timestamp;

    use super::*;
    use crate::{OriginTag, Proposal};

    #[test]
    fn each_wait_goes_to_the_milestone_that_ended_it_and_none_to_a_repeat() {
        let [me, other] = [0, 1].map(|shard| NodeId { shard, replica: 0 });
        let (mut tracer, ballot) = (Tracer::new(me), Ballot::default());
        let ids = (0..6_400).map(|sequence| TxnId {
            delegate: me,
            origin: OriginTag::default(),
            incarnation: 1,
            sequence,
        });
        let sampled: Vec<_> = ids.filter(|&id| tracer.samples(id)).collect();
        assert!((95..105).contains(&sampled.len()));

        let (id, destinations) = (sampled[0], Destinations::from_slice(&[0, 1]));
        tracer.begin(id, destinations.clone(), false, 100, 1_000);
        let timestamp = Timestamp::default();
        let proposal = Evidence::Proposal(Proposal {
            id,
            destinations,
            ballot,
            index: 7,
            timestamp,
            has_small_disk: false,
            votes_last: false,
        });
        tracer.on_evidence(0, &proposal, 1_000);
        tracer.on_round(true, 1_100);
        tracer.on_round(false, 1_200);
        tracer.on_held(0, QuorumAck { ballot, index: 6, clock: 0 }, 1_300);
        tracer.on_held(0, QuorumAck { ballot, index: 7, clock: 0 }, 1_500);
        tracer.on_evidence(0, &proposal, 5_000);
        tracer.on_evidence(1, &proposal, 9_500);
        tracer.end(id, true, 9_500);
        let spans: Vec<_> =
            tracer.ended[0].spans.iter().map(|span| (span.stage, span.node, span.wait_us)).collect();
        assert_eq!(
            spans,
            [
                (Stage::Queue, me, 100),
                (Stage::Batch, me, 200),
                (Stage::Majority, me, 300),
                (Stage::Proposal, other, 8_000)
            ]
        );
    }
}
