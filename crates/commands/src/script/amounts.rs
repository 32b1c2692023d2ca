//! A hot value may choose an amount on another shard, as when the fare rises with the seats sold. That shard's vote holds for one amount only.
//!
//! So such a script's part asks for those keys, as if it had guessed them. Their shard then lends them to the decider, which
//! certifies the new amounts. That is the way of any script which has read a key there and is stale, so shards know nothing of this.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use skein_data::script::Expected;
use skein_data::{Key, Op, Step};

use super::run::Run;

/// Hashes of a run's amounts at keys that are not hot, and of all else that must stay the same for loans to help.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Amounts {
    amounts: u64,
    rest: u64,
}

pub(super) fn hash_of(items: impl Iterator<Item = impl Hash>) -> u64 {
    let mut hasher = DefaultHasher::new();
    items.for_each(|item| item.hash(&mut hasher));
    hasher.finish()
}

impl Amounts {
    /// `None` if a key with an amount has a step on its lifetime, and so cannot be lent.
    pub fn of(run: &Run, is_hot: impl Fn(&Key) -> bool) -> Option<Self> {
        let used = || run.steps.iter().filter(|step| step.op.uses_key());
        let amounts = || used().filter(|step| step.op.traits().has_amount && !is_hot(&step.key));
        let keys = BTreeSet::from_iter(amounts().map(|step| &step.key));
        if used().any(|step| step.expiry_op().is_some() && keys.contains(&step.key)) {
            return None;
        }
        let is_read = |op: &&Op| !op.writes() && !op.traits().has_amount && !matches!(op, Op::Expect(_));
        let rest = hash_of(used().map(|step| (&step.key, Some(&step.op).filter(is_read))));
        Some(Self { amounts: hash_of(amounts().map(|step| &step.op)), rest })
    }

    pub fn are_all_that_differs(self, other: Self) -> bool {
        self.rest == other.rest && self.amounts != other.amounts
    }
}

/// Makes the run stale on each key with an amount that `is_elsewhere`. Returns those keys.
pub(super) fn ask_for_amounts(run: &mut Run, is_elsewhere: impl Fn(&Key) -> bool) -> BTreeSet<Key> {
    let mut keys = BTreeSet::new();
    for step in std::mem::take(&mut run.steps) {
        if step.op.traits().has_amount && is_elsewhere(&step.key) && keys.insert(step.key.clone()) {
            let ask = [Op::Exists, Op::Expect(Expected::Unknown)];
            run.steps.extend(ask.map(|op| Step { op, key: step.key.clone(), ..step }));
        }
        run.steps.push(step);
    }
    keys
}
