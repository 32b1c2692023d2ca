//! The step that gives a part the large [`Tariff`].

use std::collections::BTreeSet;

use crate::tariff::Tariff;
use crate::{Op, Part, SlotMap, Space, Step, Transaction};

impl Part {
    /// How it is charged.
    #[inline]
    pub fn tariff(&self) -> Tariff {
        if self.steps.iter().any(|step| matches!(step.op, Op::Large)) { Tariff::Large } else { Tariff::Usual }
    }
}

impl Transaction {
    /// Gives the [large tariff](Tariff::Large) to each of its parts that has a key. That needs level 5.
    pub fn mark_large(&mut self, slots: &SlotMap) {
        let (mut shards, mut firsts) = (BTreeSet::new(), Vec::new());
        for (at, Step { key, op, .. }) in self.steps.iter().enumerate() {
            // Listings must stay in front.
            let is_usable = key.space == Space::Data && op.uses_key() && !matches!(op, Op::Listing(_));
            firsts.extend((is_usable && shards.insert(slots.shard_of(key))).then_some(at));
        }
        let mut firsts = firsts.into_iter().peekable();
        let mut marked = Vec::with_capacity(self.steps.len() + shards.len());
        for (at, step) in self.steps.drain(..).enumerate() {
            let mark = |_| Step { position: step.position, key: step.key.clone(), op: Op::Large };
            marked.extend(firsts.next_if_eq(&at).map(mark));
            marked.push(step);
        }
        self.steps = marked;
    }
}
