//! Gathers small keys into batches of one shard and one database each, so that no transaction writes to several shards.

use std::collections::BTreeMap;
use std::io;

use skein_client::ClusterMap;

use crate::staging::{Entry, MAX_WEIGHT};

#[derive(Default)]
struct Batch {
    entries: Vec<Entry>,
    weight: usize,
    elements: u64,
}

/// A batch is one large collection, or keys that fit in one transaction together. It is full at `max_elements` too.
pub(super) fn batches(
    entries: impl Iterator<Item = io::Result<Entry>>,
    map: &ClusterMap,
    max_elements: u64,
) -> impl Iterator<Item = io::Result<Vec<Entry>>> {
    let (mut entries, mut open) = (entries.fuse(), BTreeMap::<_, Batch>::new());
    std::iter::from_fn(move || {
        for entry in entries.by_ref() {
            let entry = match entry {
                Ok(small) if !small.is_large() => small,
                other => return Some(other.map(|large| vec![large])),
            };
            let shard = entry.database().is_zero().then(|| map.shard_of(&entry.name));
            let batch = open.entry((entry.database(), shard)).or_default();
            batch.weight += entry.weight();
            batch.elements += entry.count;
            batch.entries.push(entry);
            if batch.weight >= MAX_WEIGHT || batch.elements >= max_elements {
                return Some(Ok(std::mem::take(batch).entries));
            }
        }
        open.values_mut().find(|batch| batch.elements > 0).map(|batch| Ok(std::mem::take(batch).entries))
    })
}
