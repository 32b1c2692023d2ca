//! No protocol can read two clocks at one instant, so a transaction with `PTTL`s of two shards fails.

use crate::{Op, Precision, SlotMap, Step, Transaction};

/// What its client is told.
pub const PTTL_OF_TWO_SHARDS: &str = "ERR PTTL can read only one shard in a block or script; use TTL or PEXPIRETIME, \
    or put the keys on one shard with hash tags";

impl Transaction {
    /// The first `PTTL` of a second shard.
    pub fn second_clock(&self, slots: &SlotMap) -> Option<&Step> {
        let mut pttls = self.steps.iter().filter(|step| step.shows_time() == Some(Precision::Millis));
        let shard = slots.shard_of(&pttls.next()?.key);
        pttls.find(|step| slots.shard_of(&step.key) != shard)
    }

    /// Turns such a block without scripts into one that only fails. It is still sent, because its token may have saved another answer.
    pub fn fail_if_two_clocks(&mut self, slots: &SlotMap) {
        if let Some(step) = self.second_clock(slots) {
            self.fail_at(step.clone(), PTTL_OF_TWO_SHARDS);
        }
    }

    /// Turns it into a transaction of one shard that only fails with `error`, in the place of `step`.
    pub fn fail_at(&mut self, step: Step, error: &'static str) {
        let key = self.token.as_ref().map_or(&step.key, |token| &token.key).to_data();
        self.steps = vec![Step { position: step.position, key, op: Op::Fail(error.into()) }];
    }
}
