//! One node's counts of subscribers at one shard, as the node and each replica keep them.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};

use skein_data::Topic;

#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    /// None is 0.
    counts: BTreeMap<Topic, u32>,
    checksum: u64,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.counts.is_empty()
    }

    pub fn checksum(&self) -> u64 {
        self.checksum
    }

    pub fn get(&self, topic: &Topic) -> u32 {
        self.counts.get(topic).copied().unwrap_or(0)
    }

    /// Returns the former count.
    pub fn set(&mut self, topic: &Topic, count: u32) -> u32 {
        let old =
            if count == 0 { self.counts.remove(topic) } else { self.counts.insert(topic.clone(), count) };
        let old = old.unwrap_or(0);
        self.checksum = self.checksum.wrapping_sub(topic.checksum(old)).wrapping_add(topic.checksum(count));
        old
    }

    /// Its topics after `topic`, or from the first.
    pub fn after(&self, topic: Option<&Topic>) -> impl Iterator<Item = (&Topic, u32)> {
        self.counts
            .range((topic.map_or(Unbounded, Excluded), Unbounded))
            .map(|(topic, count)| (topic, *count))
    }

    /// Its topics from the slot `first` to the slot `last`.
    pub fn in_slots(&self, first: u16, last: u16) -> impl Iterator<Item = &Topic> {
        let from_first = self.counts.range((Included(Topic::start_of(first)), Unbounded));
        from_first.map(|(topic, _)| topic).take_while(move |topic| topic.slot <= last)
    }
}
