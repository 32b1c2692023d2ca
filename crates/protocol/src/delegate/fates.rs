//! A [loose](skein_data::Sharing::Loose) transaction is answered once it is decided, and each shard has said whether it keeps its part.

use skein_data::{Answer, Part, ShardId, Verdict};

use super::{Attempt, Delegate};
use crate::TxnId;
use crate::context::Context;

impl Attempt {
    /// Whether it is decided, and has yet to hear the fate of its part for `shard`.
    pub(super) fn awaits_fate(&self, shard: ShardId) -> bool {
        let at = self.job.shards().position(|other| other == shard);
        self.decision.is_some() && at.is_some_and(|at| self.replies.get(at).is_none_or(Option::is_none))
    }
}

impl Delegate {
    /// Any `fate` but a yes says that the part is withdrawn.
    pub(super) fn on_fate(&mut self, id: TxnId, shard: ShardId, fate: Verdict, cx: &mut Context) {
        let Some(Attempt { job, replies, .. }) = self.attempt_mut(id, cx) else { return };
        let Some(at) = job.shards().position(|other| other == shard) else { return };
        replies.resize(job.parts.len(), None);
        replies[at] = Some(fate);
        self.conclude_loose(id, cx);
    }

    pub(super) fn conclude_loose(&mut self, id: TxnId, cx: &mut Context) {
        let Some(attempt) = self.attempt_mut(id, cx) else { return };
        let has_all = !attempt.job.shards().any(|shard| attempt.awaits_fate(shard));
        let Some(decision) = attempt.decision.take_if(|_| has_all) else { return };
        let parts = attempt.job.parts.iter().zip(&attempt.replies);
        let withdrawn =
            parts.filter(|(_, fate)| fate.as_ref().is_some_and(|it| !matches!(it, Verdict::Yes(_))));
        let answer =
            Answer::of(&decision.verdicts).without(withdrawn.map(|((_, part), _)| -> &Part { part }));
        self.conclude_decided(id, &decision, answer, cx);
    }
}
