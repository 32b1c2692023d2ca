//! When adds to one counter may pass each other.
//!
//! Take some undelivered transactions that only add to a key and test its bounds. Whichever of them commit,
//! in whatever order, the counter stays between its value plus all their negative adds and its value plus all
//! their positive ones. If no test changes its answer within that range, and nothing overflows, then no
//! verdict depends on their order, and none need wait for another.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use skein_data::planted::{Bug, planted};
use skein_data::{Record, Swing};

/// The sum of some swings.
#[derive(Clone, Debug, Default)]
pub(super) struct Reach {
    down: i128,
    up: i128,
    /// Each with the number of swings that have it.
    thresholds: BTreeMap<i128, u32>,
}

impl Reach {
    pub fn add(&mut self, swing: &Swing) {
        self.down += swing.down;
        self.up += swing.up;
        for &threshold in &swing.thresholds {
            *self.thresholds.entry(threshold).or_default() += 1;
        }
    }

    pub fn remove(&mut self, swing: &Swing) {
        self.down -= swing.down;
        self.up -= swing.up;
        for &threshold in &swing.thresholds {
            let Entry::Occupied(mut count) = self.thresholds.entry(threshold) else {
                panic!("the swing was added")
            };
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    /// Whether every verdict is the same in every order, starting from `record`. `own` is among the swings.
    pub fn is_settled(&self, record: Option<&Record>, own: &Swing) -> bool {
        // If it is no integer, all of them fail and it stays as it is.
        let Some(value) = record.map_or(Some(0), Record::integer) else { return true };
        let (low, high) = (i128::from(value) + self.down, i128::from(value) + self.up);
        let crosses = |threshold: &i128| low < *threshold && *threshold <= high;
        let crossed = if planted(Bug::CounterOwnConditionsOnly) {
            own.thresholds.iter().any(crosses)
        } else {
            self.thresholds.range(low + 1..).next().is_some_and(|(threshold, _)| crosses(threshold))
        };
        let fits = low >= i64::MIN.into() && high <= i64::MAX.into();
        !crossed && (fits || planted(Bug::CounterIgnoresOverflow))
    }
}

impl<'a> FromIterator<&'a Swing> for Reach {
    fn from_iter<I: IntoIterator<Item = &'a Swing>>(swings: I) -> Self {
        let mut reach = Self::default();
        swings.into_iter().for_each(|swing| reach.add(swing));
        reach
    }
}
