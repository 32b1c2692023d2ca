//! How a part uses each of its keys, which determines the transactions that it conflicts with.

use std::collections::BTreeMap;
use std::ptr;

use smallvec::SmallVec;

use crate::{Condition, Key, Op, Part, Step};

/// A leader keeps the thresholds of all pending claims on a key in one sorted list, so a part may add only a few.
const MAX_THRESHOLDS: usize = 4;

/// The lock mode that a part needs on one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    /// It only reads. Reads do not conflict with each other.
    Read,
    /// It only adds and tests bounds. Such claims commute as long as no test's result can change (escrow).
    Count(EscrowBounds),
    /// Anything else. It conflicts with every other claim.
    Write,
}

/// The escrow bounds of a part on one counter: how far it can move the counter, and the values at which its verdict
/// changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EscrowBounds {
    /// The sum of its negative adds.
    pub down: i128,
    /// The sum of its positive adds.
    pub up: i128,
    /// Each `t` at which one of its conditions answers differently if the part finds the counter at `t - 1` and at `t`.
    pub thresholds: SmallVec<[i128; 1]>,
}

impl Claim {
    fn of(op: &Op) -> Self {
        let threshold = |at| {
            Self::Count(EscrowBounds { thresholds: SmallVec::from_buf([at]), ..EscrowBounds::default() })
        };
        match *op {
            Op::Add(n) => Self::Count(EscrowBounds {
                down: n.min(0).into(),
                up: n.max(0).into(),
                ..EscrowBounds::default()
            }),
            Op::Require(Condition::AtLeast(bound)) => threshold(i128::from(bound)),
            Op::Require(Condition::AtMost(bound)) => threshold(i128::from(bound) + 1),
            _ if op.writes() => Self::Write,
            _ => Self::Read,
        }
    }

    /// Takes in the claim of a later step.
    fn widen(&mut self, other: Self) {
        match (&mut *self, other) {
            (Self::Read, Self::Read) => {}
            (Self::Count(bounds), Self::Count(more)) if bounds.thresholds.len() < MAX_THRESHOLDS => {
                let added = bounds.down + bounds.up;
                bounds.thresholds.extend(more.thresholds.iter().map(|threshold| threshold - added));
                bounds.down += more.down;
                bounds.up += more.up;
            }
            _ => *self = Self::Write,
        }
    }
}

impl Part {
    /// The index for [`Part::key`] of a key that is borrowed from this very part. It looks only at the address, so it is far quicker
    /// than a search, and finds no copy of a key.
    #[inline]
    pub fn index_of(&self, key: &Key) -> Option<usize> {
        let at = ptr::from_ref(key).addr().wrapping_sub(self.steps.as_ptr().addr()) / size_of::<Step>();
        match self.steps.get(at) {
            Some(step) => ptr::eq(&step.key, key).then_some(at),
            None => ptr::eq(&self.token.as_ref()?.key, key).then_some(self.steps.len()),
        }
    }

    /// One claim for each key that the part touches, its token included, sorted by key.
    pub fn claims(&self) -> Vec<(Key, Claim)> {
        self.claims_by(|key| Some(key.clone()))
    }

    /// Like [`Part::claims`], with each key mapped by `name`. Keys that map to `None` are left out.
    pub fn claims_by<N: Ord>(&self, mut name: impl FnMut(&Key) -> Option<N>) -> Vec<(N, Claim)> {
        let mut claims = Vec::new();
        for (at, step) in self.steps.iter().enumerate().filter(|(_, step)| step.op.uses_key()) {
            let Some(name) = name(&step.key) else { continue };
            claims.reserve(self.steps.len() + 1 - at);
            claims.push((name, Claim::of(&step.op)));
        }
        claims.extend(self.token.iter().filter_map(|token| Some((name(&token.key)?, Claim::Write))));
        if self.is_batch() {
            claims.extend(self.tested_after_adds().filter_map(|key| Some((name(key)?, Claim::Write))));
        }
        // The steps on each key must stay in their order.
        claims.sort_by(|a, b| a.0.cmp(&b.0));
        claims.dedup_by(|(key, claim), (kept_key, kept)| {
            let same = key == kept_key;
            if same {
                kept.widen(std::mem::replace(claim, Claim::Read));
            }
            same
        });
        claims
    }

    /// The keys that a member of a batch tests after an earlier member has added to them. Escrow does not cover those,
    /// because those adds count only if their member is not rejected.
    #[cold]
    fn tested_after_adds(&self) -> impl Iterator<Item = &Key> {
        let mut first_adders = BTreeMap::new();
        self.steps.iter().filter_map(move |step| match step.op {
            Op::Add(_) => {
                first_adders.entry(&step.key).or_insert(step.member());
                None
            }
            Op::Require(_) => (*first_adders.get(&step.key)? < step.member()).then_some(&step.key),
            _ => None,
        })
    }
}
