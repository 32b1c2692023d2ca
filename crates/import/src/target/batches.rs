//! Gathers small keys into batches of one shard each, so that no transaction spans shards.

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
    let (mut entries, mut open) =
        (entries.fuse(), Vec::from_iter((0..map.shards()).map(|_| Batch::default())));
    std::iter::from_fn(move || {
        for entry in entries.by_ref() {
            let entry = match entry {
                Ok(small) if !small.is_large() => small,
                other => return Some(other.map(|large| vec![large])),
            };
            let batch = &mut open[usize::from(map.shard_of(&entry.name))];
            batch.weight += entry.weight();
            batch.elements += entry.count;
            batch.entries.push(entry);
            if batch.weight >= MAX_WEIGHT || batch.elements >= max_elements {
                return Some(Ok(std::mem::take(batch).entries));
            }
        }
        open.iter_mut().find(|batch| batch.elements > 0).map(|batch| Ok(std::mem::take(batch).entries))
    })
}
