//! A [loose](skein_data::Sharing::is_loose) transaction is answered once it is decided, and each shard has told its fate.

use skein_data::{Answer, ShardId};

use super::{Attempt, Delegate};
use crate::context::Context;
use crate::{Fate, TxnId};

impl Attempt {
    /// Whether it is decided, and has yet to hear the fate of its part for `shard`.
    pub(super) fn awaits_fate(&self, shard: ShardId) -> bool {
        self.decision.is_some() && !self.fates.contains_key(&shard)
    }
}

impl Delegate {
    pub fn on_fate(&mut self, id: TxnId, shard: ShardId, fate: Fate, cx: &mut Context) {
        let Some(attempt) = self.attempt_mut(id, cx) else { return };
        attempt.fates.entry(shard).or_insert(fate.healthy);
        self.conclude_loose(id, cx);
    }

    pub(super) fn conclude_loose(&mut self, id: TxnId, cx: &mut Context) {
        let Some(attempt) = self.attempt_mut(id, cx) else { return };
        let has_all = !attempt.job.shards().any(|shard| attempt.awaits_fate(shard));
        let Some(decision) = attempt.decision.take_if(|_| has_all) else { return };
        let mut answer = Answer::of(&decision.verdicts);
        if attempt.fates.values().any(|healthy| !healthy.is_empty()) {
            let mut dropped = Vec::new();
            for (_, part) in &attempt.job.parts {
                let mut sharing = part.sharing().expect("it is loose").clone();
                sharing.fates.clone_from(&attempt.fates);
                dropped.extend(part.steps.iter().filter(|step| sharing.drops(step) == Some(true)));
            }
            answer = answer.without(dropped.into_iter());
        }
        self.conclude_decided(id, &decision, answer, cx);
    }
}
