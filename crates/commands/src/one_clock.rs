//! Keeps a transaction from reading the clocks of two shards too closely.
//!
//! No protocol can read two clocks at one instant. So only one shard of a transaction can show its exact time, and the others must
//! prove that their answers have not changed meanwhile. A `PTTL` changes too often for that. A `TTL` mostly passes, but each
//! one makes another attempt more likely.

use skein_data::{Key, Op, Precision, ShardId, SlotMap, Step, Transaction};

use crate::error::Error;

/// Admits steps as long as those that show the time closely are all on one shard.
pub(crate) struct OneClock {
    slots: SlotMap,
    /// The least precision that counts.
    precision: Precision,
    shard: Option<ShardId>,
}

impl OneClock {
    /// For a block or a script, which cannot be split.
    pub fn for_unit(slots: SlotMap) -> Self {
        Self { slots, precision: Precision::Millis, shard: None }
    }

    /// For the units of a pipeline, which need not share a transaction.
    pub fn for_pipeline(slots: SlotMap) -> Self {
        Self { slots, precision: Precision::Seconds, shard: None }
    }

    pub fn admits(&mut self, steps: &[Step]) -> bool {
        steps.iter().filter(|step| step.shows_time() >= Some(self.precision)).all(|step| {
            let shard = self.slots.shard_of(&step.key.name);
            *self.shard.get_or_insert(shard) == shard
        })
    }
}

/// Turns a block without scripts that has `PTTL`s of two shards into one that only fails. It is still sent, because its token
/// may have saved another answer.
pub(crate) fn fail_if_two_clocks(block: &mut Transaction, slots: SlotMap) {
    let mut clock = OneClock::for_unit(slots);
    if let Some(step) = block.steps.iter().find(|&step| !clock.admits(std::slice::from_ref(step))) {
        let key = Key::data(block.token.as_ref().map_or(&step.key, |token| &token.key).name.clone());
        let op = Op::Fail(Error::PttlOfTwoShards.to_string().into());
        block.steps = vec![Step { position: step.position, key, op }];
    }
}
