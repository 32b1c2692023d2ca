//! How many steps a run of scripts may leave.

use std::collections::BTreeSet;

use crate::limits::{
    MAX_SCRIPT_COST_BYTES, MAX_SCRIPT_OPERATIONS, MAX_STEPS, MAX_TRANSACTION_BYTES, RECORD_COST_BYTES,
};
use crate::{Key, Step};

/// The limits on a run's steps, besides that on their size. No client can split a script, so it may have more than a block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum StepBound {
    /// As many as a block may have, expectations included.
    #[default]
    Block,
    /// As many as a shard can afford under the usual tariff, on no more keys than a block may have.
    Cost,
    /// [`MAX_SCRIPT_OPERATIONS`], which needs level 5.
    Operations,
}

/// What a run's steps have taken so far.
#[derive(Default)]
pub(crate) struct Room {
    pub bound: StepBound,
    /// How many of them do not count toward a block's limit.
    pub uncounted: usize,
    /// How many use their keys.
    operations: usize,
    bytes: usize,
    /// The keys of the steps before `keyed`. Few runs have enough steps to need them.
    keys: BTreeSet<Key>,
    keyed: usize,
}

fn used_keys(steps: &[Step]) -> impl Iterator<Item = &Key> {
    steps.iter().filter(|step| step.op.uses_key()).map(|step| &step.key)
}

impl Room {
    /// Whether `more` may follow the steps that were `kept`, each with its expectation.
    pub fn fits(&self, kept: &[Step], more: &[Step]) -> bool {
        let bytes = self.bytes + more.iter().map(|step| self.bytes_of(step)).sum::<usize>();
        let count = kept.len() + 2 * more.len();
        let keys = || {
            let new = used_keys(&kept[self.keyed..]).chain(used_keys(more));
            self.keys.len() + BTreeSet::from_iter(new.filter(|key| !self.keys.contains(key))).len()
        };
        let is_affordable = count as u64 * RECORD_COST_BYTES + bytes as u64 <= MAX_SCRIPT_COST_BYTES;
        bytes <= MAX_TRANSACTION_BYTES
            && match self.bound {
                StepBound::Block => count - self.uncounted <= MAX_STEPS,
                StepBound::Cost => {
                    count - self.uncounted <= MAX_STEPS || (is_affordable && keys() <= MAX_STEPS)
                }
                StepBound::Operations => self.operations + used_keys(more).count() <= MAX_SCRIPT_OPERATIONS,
            }
    }

    /// Counts the last of these steps.
    pub fn note_last(&mut self, kept: &[Step]) {
        let last = kept.last().expect("a step has just been kept");
        self.bytes += self.bytes_of(last);
        self.operations += usize::from(last.op.uses_key());
        if self.bound == StepBound::Cost && kept.len() > MAX_STEPS / 2 {
            self.keys.extend(used_keys(&kept[self.keyed..]).cloned());
            self.keyed = kept.len();
        }
    }

    /// An expectation's key is not sent, since it is that of the step before.
    fn bytes_of(&self, step: &Step) -> usize {
        let is_keyless = self.bound == StepBound::Operations && !step.op.uses_key();
        if is_keyless { step.op.payload_bytes() } else { step.payload_bytes() }
    }
}
