//! The part of a range that a peer with damage of its own cannot vouch for in a [repair](super::repair).

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use skein_data::{Key, Section, Space};

use super::encoding::{self, Bounds, SortKey, SortPrefix};

/// The keys of one section about which a patch says nothing, whatever rows it has for them.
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

    pub fn contains(&self, section: Section, key: &SortKey) -> bool {
        let is_listed = |owner| self.owners.contains(&owner);
        self.ranges.iter().any(|range| range.contains(key))
            || section.key(key.name.clone()).owning_key().is_some_and(is_listed)
    }

    /// Gaps that contain every key which is in both.
    pub fn shared_with(&self, other: &Self, section: Section) -> Self {
        let pairs = self.ranges.iter().flat_map(|a| other.ranges.iter().map(move |b| (a, b)));
        let owners = self.owners.union(&other.owners);
        let is_in_both = |owner: &&Key| self.may_lack(section, owner) && other.may_lack(section, owner);
        Self {
            ranges: pairs.filter_map(|(a, b)| encoding::overlap(a, b)).collect(),
            owners: owners.filter(is_in_both).cloned().collect(),
        }
    }

    fn may_lack(&self, section: Section, owner: &Key) -> bool {
        self.owners.contains(owner) || self.ranges.iter().any(|range| may_cover(section, range, owner))
    }
}

/// Whether the range may have a record that belongs to this key.
pub(super) fn may_cover(section: Section, bounds: &Bounds, owner: &Key) -> bool {
    let contains = |key: &Key| bounds.contains(&SortKey::of(key.section(), &key.name));
    match section.space {
        _ if owner.database != section.database => false,
        Space::Data => contains(owner),
        Space::Deletion => contains(&owner.deletion()),
        Space::Token => false,
        Space::Page | Space::Element => {
            let slot = |key: &SortKey| key.prefix.0 >> SortPrefix::BITS_IN_SLOT;
            let [start, end] = [&bounds.0, &bounds.1].map(|bound| match bound {
                Included(key) | Excluded(key) => Included(slot(key)),
                Unbounded => Unbounded,
            });
            (start, end).contains(&slot(&SortKey::of(owner.section(), &owner.name)))
        }
        Space::Deadline | Space::All => true,
    }
}
