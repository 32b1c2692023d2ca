//! When adds to one counter may pass each other: the escrow method.
//!
//! Take some undelivered transactions that only add to a key and test its bounds. Whichever of them commit, in whatever
//! order, each one finds the counter between its value plus all the others' negative adds and its value plus all the
//! others' positive ones. If no test changes its answer within its range, and nothing overflows, then no verdict depends
//! on their order, and none need wait for another. Such a set of adds is **settled**.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use skein_data::{EscrowBounds, Record};

/// Checks incrementally whether a set of adds to a counter is settled.
pub(super) struct Escrow {
    /// `None` if the value is not an integer. All adds then fail, and it does not change.
    value: Option<i128>,
    /// The values after all negative adds, and after all positive ones.
    low: i128,
    high: i128,
    /// The range that `low` and `high` must stay within.
    least: i128,
    most: i128,
}

impl Escrow {
    pub fn new(record: Option<&Record>) -> Self {
        let value = record.map_or(Some(0), Record::integer).map(i128::from);
        let (least, most) = (i64::MIN.into(), i64::MAX.into());
        Self { value, low: value.unwrap_or(0), high: value.unwrap_or(0), least, most }
    }

    /// Takes in one more transaction's adds and tests, and returns whether the set is still settled.
    pub fn admit(&mut self, bounds: &EscrowBounds) -> bool {
        let Some(value) = self.value else { return true };
        (self.low, self.high) = (self.low + bounds.down, self.high + bounds.up);
        // A threshold is about the counter as its transaction finds it, before its own adds.
        for &threshold in &bounds.thresholds {
            if threshold <= value {
                self.least = self.least.max(threshold + bounds.down);
            } else {
                self.most = self.most.min(threshold - 1 + bounds.up);
            }
        }
        self.least <= self.low && self.high <= self.most
    }
}

/// The totals of all pending adds to a counter. Far from any bound they prove in constant time that the set is settled.
#[derive(Clone, Debug, Default)]
pub(super) struct EscrowTotals {
    down: i128,
    up: i128,
    /// Each threshold, with the number of adds that test it.
    thresholds: BTreeMap<i128, u32>,
}

impl EscrowTotals {
    pub fn add(&mut self, bounds: &EscrowBounds) {
        self.down += bounds.down;
        self.up += bounds.up;
        for &threshold in &bounds.thresholds {
            *self.thresholds.entry(threshold).or_default() += 1;
        }
    }

    pub fn remove(&mut self, bounds: &EscrowBounds) {
        self.down -= bounds.down;
        self.up -= bounds.up;
        for &threshold in &bounds.thresholds {
            let Entry::Occupied(mut count) = self.thresholds.entry(threshold) else {
                panic!("the bounds was added")
            };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    pub fn has_thresholds(&self) -> bool {
        !self.thresholds.is_empty()
    }

    /// Whether the whole range holds no threshold, starting from `record`.
    pub fn is_clear(&self, record: Option<&Record>) -> bool {
        self.is_clear_with(None, record)
    }

    /// The same, if `more` were added.
    pub fn is_clear_with(&self, more: Option<&EscrowBounds>, record: Option<&Record>) -> bool {
        let Escrow { value, least, most, .. } = Escrow::new(record);
        let Some(value) = value else { return true };
        let (down, up, tests) = more.map_or((0, 0, &[][..]), |more| (more.down, more.up, &more.thresholds));
        let (low, high) = (value + self.down + down, value + self.up + up);
        let next = self.thresholds.range(low + 1..).next();
        least <= low
            && high <= most
            && tests.iter().all(|&test| test <= low || high < test)
            && next.is_none_or(|(&threshold, _)| high < threshold)
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Value, Version};

    use super::*;

    /// Each transaction is an add, and a threshold or none.
    type Transaction = (i128, Option<i128>);

    fn is_settled(value: i64, all: &[Transaction]) -> bool {
        let record = Record {
            value: Value::String(value.to_string().into()),
            version: Version::default(),
            deadline_ms: None,
        };
        let mut escrow = Escrow::new(Some(&record));
        all.iter().all(|&(add, threshold)| {
            escrow.admit(&EscrowBounds {
                down: add.min(0),
                up: add.max(0),
                thresholds: threshold.into_iter().collect(),
            })
        })
    }

    fn no_order_matters(value: i128, all: &[Transaction]) -> bool {
        all.iter().enumerate().all(|(own, &(_, threshold))| {
            (0..1 << all.len()).all(|before| {
                let others = all.iter().enumerate().filter(|&(at, _)| at != own && before >> at & 1 == 1);
                let seen = value + others.map(|(_, (add, _))| add).sum::<i128>();
                threshold.is_none_or(|threshold| (seen >= threshold) == (value >= threshold))
            })
        })
    }

    #[test]
    fn a_set_is_settled_exactly_if_no_order_changes_a_test() {
        let thresholds = || [None, Some(1), Some(3)].into_iter();
        let kinds: Vec<Transaction> =
            (-3..=2).flat_map(|add| thresholds().map(move |at| (add, at))).collect();
        for number in 0..kinds.len().pow(3) {
            let all = [0, 1, 2].map(|digit| kinds[number / kinds.len().pow(digit) % kinds.len()]);
            for value in -3..10 {
                assert_eq!(is_settled(value, &all), no_order_matters(value.into(), &all), "{value} {all:?}");
            }
        }
    }
}
