//! The part of a range that a peer with damage of its own cannot vouch for in a [repair](super::repair).

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use skein_data::{Key, Space};

use super::encoding::{self, Bounds, SortKey, SortPrefix};

/// The keys of one space about which a patch says nothing, whatever rows it has for them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Gaps {
    /// The peer's own holes.
    pub ranges: Vec<Bounds>,
    /// The keys whose writes its replay could not work out. Each stands for all records that it owns.
    pub owners: BTreeSet<Key>,
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.owners.is_empty()
    }

    pub fn contains(&self, space: Space, key: &SortKey) -> bool {
        let is_listed = |owner| self.owners.contains(&owner);
        self.ranges.iter().any(|range| range.contains(key))
            || Key { space, name: key.name.clone() }.owning_key().is_some_and(is_listed)
    }

    /// Gaps that contain every key which is in both.
    pub fn shared_with(&self, other: &Self, space: Space) -> Self {
        let pairs = self.ranges.iter().flat_map(|a| other.ranges.iter().map(move |b| (a, b)));
        let owners = self.owners.union(&other.owners);
        let is_in_both = |owner: &&Key| self.may_lack(space, owner) && other.may_lack(space, owner);
        Self {
            ranges: pairs.filter_map(|(a, b)| encoding::overlap(a, b)).collect(),
            owners: owners.filter(is_in_both).cloned().collect(),
        }
    }

    fn may_lack(&self, space: Space, owner: &Key) -> bool {
        self.owners.contains(owner) || self.ranges.iter().any(|range| may_cover(space, range, owner))
    }
}

/// Whether the range may have a record that belongs to this key.
pub(super) fn may_cover(space: Space, bounds: &Bounds, owner: &Key) -> bool {
    let contains = |key: &Key| bounds.contains(&SortKey::of(key.space, &key.name));
    match space {
        Space::Data => contains(owner),
        Space::Deletion => contains(&owner.deletion()),
        Space::Token => false,
        Space::Page | Space::Element => {
            let slot = |key: &SortKey| key.prefix.0 >> SortPrefix::BITS_IN_SLOT;
            let [start, end] = [&bounds.0, &bounds.1].map(|bound| match bound {
                Included(key) | Excluded(key) => Included(slot(key)),
                Unbounded => Unbounded,
            });
            (start, end).contains(&slot(&SortKey::of(Space::Data, &owner.name)))
        }
        Space::Deadline | Space::All => true,
    }
}
