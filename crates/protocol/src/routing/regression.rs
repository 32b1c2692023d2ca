//! Noticing that a shard has lost commits, as when all its disks are restored from copies.
//!
//! The shard's own replicas cannot tell. But a node that has counted its acks knows a block that a majority held, and every
//! later leader must have that. So when the node hears of a later ballot, it asks that leader, and then all replicas until one answers. This is only reported: the commits
//! are gone either way.

use std::collections::BTreeMap;

use skein_data::{PerShard, ShardId};

use crate::context::Context;
use crate::{Ballot, Event, Index, LogRegression, NodeId, Position, QuorumAck, Routing};

/// For how long a regression stays in the node's status.
const SHOWN_US: u64 = 3_600_000_000;

/// What this node has seen of every shard's log.
#[derive(Clone, Debug, Default)]
pub(crate) struct LogWatch {
    shards: PerShard<Seen>,
    /// Each shard's last regression, and when it was noticed.
    regressions: BTreeMap<ShardId, (LogRegression, u64)>,
    count: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Seen {
    /// The last block that a majority is known to have acked.
    committed: Option<Position>,
    /// Such a block of an earlier ballot, until a later leader has said whether it has it.
    unchecked: Option<Position>,
    /// That question is not repeated before then.
    ask_us: u64,
}

impl LogWatch {
    pub fn on_committed(&mut self, shard: ShardId, held: QuorumAck, cx: &mut Context) {
        if held.index > 0 {
            // The question may have gone out before this leader served, and nothing more may be heard of the shard.
            let seen = &mut self.shards[usize::from(shard)];
            if seen.committed.is_none_or(|committed| committed.ballot < held.ballot) {
                seen.ask_us = 0;
                self.check(shard, held.ballot, cx);
            }
            self.shards[usize::from(shard)].committed =
                Some(Position { ballot: held.ballot, index: held.index });
        }
    }

    /// Asks the leader of `ballot` for the block that was committed before it, if that is still to be done.
    pub fn check(&mut self, shard: ShardId, ballot: Ballot, cx: &mut Context) {
        let Seen { committed, unchecked, ask_us } = &mut self.shards[usize::from(shard)];
        *unchecked = unchecked.or_else(|| committed.take_if(|committed| committed.ballot < ballot));
        if let Some((position, replica)) = unchecked.zip(ballot.owner)
            && position.ballot < ballot
            && cx.now_us >= *ask_us
        {
            *ask_us = cx.now_us + cx.timing.election_us;
            cx.send(NodeId { shard, replica }, Routing::AskHolds(position));
        }
    }

    /// Repeats the open questions, for nothing more may be heard of their shards. Any replica may lead by now.
    pub fn repeat(&self, cx: &mut Context) {
        for (shard, seen) in (0..).zip(self.shards.iter()) {
            if let Some(position) =
                seen.unchecked.filter(|_| cx.now_us >= seen.ask_us && !cx.is_removed(shard))
            {
                cx.replicas_of(shard).for_each(|node| cx.send(node, Routing::AskHolds(position)));
            }
        }
    }

    /// Takes a later leader's answer. If it lacks the block, its log has gone another way at `diverged`, or before.
    pub fn on_answer(&mut self, shard: ShardId, asked: Position, diverged: Option<Index>, cx: &mut Context) {
        let seen = &mut self.shards[usize::from(shard)];
        if seen.unchecked.take_if(|unchecked| *unchecked == asked).is_none() {
            return;
        }
        seen.ask_us = 0;
        if let Some(claimed_index) = diverged {
            let regression = LogRegression { shard, seen_index: asked.index, claimed_index };
            self.regressions.insert(shard, (regression, cx.monotonic_us));
            self.count += 1;
            cx.report(Event::LogRegression(regression));
        }
    }

    pub fn recent(&self, cx: &Context) -> Vec<LogRegression> {
        let recent = self.regressions.values().filter(|(_, at_us)| cx.monotonic_us - at_us < SHOWN_US);
        recent.map(|&(regression, _)| regression).collect()
    }

    pub fn count(&self) -> u64 {
        self.count
    }
}

#[cfg(test)]
mod tests {
    use skein_data::SlotMap;

    use super::*;
    use crate::{Effect, Now, Settings};

    #[test]
    fn a_lost_question_is_repeated_once_the_later_leader_has_committed() {
        let settings = Settings::new(SlotMap::even(2), 3);
        let cx = &mut Context::new(NodeId { shard: 0, replica: 0 }, settings, Now::default());
        let ballot = |round| Ballot { round, owner: Some(0), ..Ballot::default() };
        let held = |round, index| QuorumAck { ballot: ballot(round), index, clock: 0 };
        let is_question = |effect: &Effect| {
            matches!(effect, Effect::Send(_, crate::Message::Routing(Routing::AskHolds(_))))
        };
        let questions =
            |cx: &mut Context| std::iter::from_fn(|| cx.effects.pop()).filter(is_question).count();
        let mut watch = LogWatch::default();
        watch.on_committed(1, held(1, 200), cx);
        watch.check(1, ballot(2), cx);
        assert_eq!(questions(cx), 1);
        for (index, expected) in [(5, 1), (6, 0)] {
            watch.check(1, ballot(3), cx);
            watch.on_committed(1, held(3, index), cx);
            assert_eq!(questions(cx), expected);
        }
    }
}
