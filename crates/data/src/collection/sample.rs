//! Random choices that every replica makes alike, because the seed is part of the logged step.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A request for random elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sample {
    /// How many. Without repeats, fewer if the collection has fewer.
    pub count: u64,
    /// Whether an element may be chosen more than once.
    pub repeats: bool,
    /// Chosen by the node that received the command.
    pub seed: u64,
}

impl Sample {
    /// How many elements it takes from a collection of `len`.
    pub(super) fn size(self, len: u64) -> u64 {
        if self.repeats && len > 0 { self.count } else { self.count.min(len) }
    }

    /// Returns a generator of numbers below a given bound. A change to it changes the wire and disk formats.
    pub(super) fn generator(self) -> impl FnMut(u64) -> u64 {
        let mut counter = 0_u64;
        move |bound| {
            counter += 1;
            ((u128::from(xxh3_64_with_seed(&counter.to_le_bytes(), self.seed)) * u128::from(bound)) >> 64)
                as u64
        }
    }

    /// The ranks of the chosen elements in a collection of `len`. Without repeats, this is the beginning of a Fisher-Yates
    /// shuffle that stores only the positions that it has changed.
    pub(super) fn ranks(self, len: u64) -> impl Iterator<Item = u64> {
        let (mut below, mut moved) = (self.generator(), BTreeMap::new());
        (0..self.size(len)).map(move |first| {
            if self.repeats {
                return below(len);
            }
            let (chosen, displaced) = (first + below(len - first), moved.remove(&first).unwrap_or(first));
            if chosen == first { displaced } else { moved.insert(chosen, displaced).unwrap_or(chosen) }
        })
    }
}
