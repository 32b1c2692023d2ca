//! Sending proposals, votes and outcomes to the nodes that learn a transaction's outcome.
//!
//! A busy leader has three things to tell each of them: its proposal, its vote, and a summary of its replicas' acks.
//! A learner needs all three, so they share packets wherever that does not delay the client. Only the proposals for
//! leaders other than the delegate are sent alone, because the votes that the delegate needs depend on them.

use skein_data::ShardId;
use smallvec::SmallVec;

use super::{Env, Open};
use crate::{Evidence, Index, NodeId, Proposal, QuorumAck, TxnId};

impl Env<'_> {
    /// The other nodes that learn a transaction's outcome: its delegate, and the leaders of its other shards.
    pub(super) fn audience(&self, id: TxnId, destinations: &[ShardId]) -> SmallVec<[NodeId; 4]> {
        let others = destinations.iter().filter(|&&shard| shard != self.cx.me.shard);
        let mut audience: SmallVec<_> = others.map(|&shard| self.directory.leader(shard)).collect();
        if id.delegate != self.cx.me && !audience.contains(&id.delegate) {
            audience.push(id.delegate);
        }
        audience
    }

    /// This shard's proposal, as a message.
    pub(super) fn proposal(&self, id: TxnId, open: &Open) -> Evidence {
        let skein_multicast::Proposal { ballot, index, timestamp } = open.progress.proposal();
        let destinations = open.proposed.destinations.clone();
        let has_small_disk = self.group.is_short_of_room(self.cx);
        Evidence::Proposal(Proposal {
            id,
            destinations,
            ballot,
            index,
            timestamp,
            has_small_disk,
            votes_last: open.votes_last,
        })
    }

    /// Gives evidence to the audience, and to this node's own learner.
    pub(super) fn publish(&mut self, audience: &[NodeId], evidence: Evidence) {
        audience.iter().for_each(|&to| self.group.send_as_leader(to, evidence.clone(), self.cx));
        self.learner.hear(self.cx.me.shard, evidence, self.cx);
    }

    /// Publishes evidence about the block at `index`. Nodes that `can_wait` receive it together with that block's
    /// summary.
    pub(super) fn publish_with_summary(
        &mut self,
        audience: &[NodeId],
        evidence: Evidence,
        index: Index,
        can_wait: impl Fn(NodeId) -> bool,
    ) {
        for &to in audience {
            let sends_summaries = self.group.is_busy() && !self.group.awaits_slow_disks();
            if sends_summaries && can_wait(to) && self.group.owes(to, index) {
                self.cx.send_with_next(to, evidence.clone());
            } else {
                self.group.send_as_leader(to, evidence.clone(), self.cx);
            }
        }
        self.publish(&[], evidence);
    }

    /// Sends `audience` the summary that was withheld, now or as soon as a majority has acked `needed`.
    pub(super) fn release_summary(&mut self, needed: QuorumAck, audience: &[NodeId]) {
        self.group.leader().promise_summary(needed, audience);
        self.group.relay(self.learner.held(self.cx.me.shard), self.cx);
    }
}
