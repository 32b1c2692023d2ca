//! The ended transactions that a shard still remembers.
//!
//! A busy shard adds tens of thousands a second, and drops them in batches. Each delegate's come nearly in the order of
//! their ids, so they are kept in **chunks** of neighbouring ids. A chunk is a short sorted list and one buffer, which holds
//! the outcomes as every checkpoint needs them: encoded.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use skein_data::{Blob, Map, ShardId};

use crate::{Destinations, Outcome, TxnId, encode};

/// How many sequence numbers share a chunk.
const CHUNK_IDS: u64 = 1_024;

/// What a shard remembers of an ended transaction.
#[derive(Clone, Copy, Debug)]
pub struct Ended<'a> {
    outcome: &'a [u8],
    others: &'a [[u8; 2]],
}

impl Ended<'_> {
    /// The size of the encoded outcome.
    pub fn size_bytes(self) -> u64 {
        self.outcome.len() as u64
    }

    /// How it ended.
    pub fn outcome(self) -> Outcome {
        postcard::from_bytes(self.outcome).expect("it was encoded here")
    }

    /// This shard's [fate](crate::Fate::healthy). It follows the outcome only if the shard had withdrawn.
    pub fn fate(self) -> Destinations {
        postcard::from_bytes(self.outcome).map(|(_, fate): (Outcome, _)| fate).unwrap_or_default()
    }

    /// The other destinations, until all are known to have committed the transaction's end.
    pub fn others(self) -> impl ExactSizeIterator<Item = ShardId> {
        self.others.iter().copied().map(ShardId::from_le_bytes)
    }

    /// Whether there are none.
    pub fn is_ended_everywhere(self) -> bool {
        self.others.is_empty()
    }
}

/// Stored as one list, in the order of the ids. No chunk is empty.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<(TxnId, StoredEnded)>")]
pub struct EndedTxns {
    /// Each under the first id that it could hold.
    chunks: Map<TxnId, Chunk>,
}

/// An [`Ended`] in a checkpoint.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Ended")]
struct StoredEnded {
    outcome: Blob,
    others: Destinations,
}

#[derive(Clone, Debug, Default)]
struct Chunk {
    /// Sorted by offset.
    slots: Vec<Slot>,
    /// For each slot, its outcome and then its other destinations.
    bytes: Vec<u8>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    /// How far its id is from the chunk's first.
    offset: u16,
    others: u16,
    outcome_bytes: u32,
    start: usize,
}

/// The key of the chunk for `id`, and the offset there.
fn place_of(id: TxnId) -> (TxnId, u16) {
    (TxnId { sequence: id.sequence / CHUNK_IDS * CHUNK_IDS, ..id }, (id.sequence % CHUNK_IDS) as u16)
}

impl Slot {
    fn id(self, first: TxnId) -> TxnId {
        TxnId { sequence: first.sequence + u64::from(self.offset), ..first }
    }

    fn size_bytes(self) -> usize {
        self.outcome_bytes as usize + size_of::<ShardId>() * usize::from(self.others)
    }

    fn read(self, bytes: &[u8]) -> Ended<'_> {
        let (outcome, others) =
            bytes[self.start..][..self.size_bytes()].split_at(self.outcome_bytes as usize);
        Ended { outcome, others: others.as_chunks().0 }
    }
}

impl Chunk {
    /// Where `offset` is, or else where it would go.
    fn search(&self, offset: u16) -> Result<usize, usize> {
        match self.slots.last() {
            Some(last) if last.offset >= offset => {
                self.slots.binary_search_by_key(&offset, |slot| slot.offset)
            }
            _ => Err(self.slots.len()),
        }
    }

    /// Frees the bytes of dropped slots, if those are most.
    fn compact(&mut self) {
        let used_bytes = self.slots.iter().map(|slot| slot.size_bytes()).sum();
        if used_bytes < self.bytes.len() / 2 {
            let old = std::mem::replace(&mut self.bytes, Vec::with_capacity(used_bytes));
            for slot in &mut self.slots {
                let start = std::mem::replace(&mut slot.start, self.bytes.len());
                self.bytes.extend_from_slice(&old[start..][..slot.size_bytes()]);
            }
        }
    }
}

impl EndedTxns {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.chunks.values().map(|chunk| chunk.slots.len()).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// The record of `id`.
    #[inline]
    pub fn get(&self, id: TxnId) -> Option<Ended<'_>> {
        let (first, offset) = place_of(id);
        let chunk = self.chunks.get(&first)?;
        Some(chunk.slots[chunk.search(offset).ok()?].read(&chunk.bytes))
    }

    /// Notes that all other destinations of `id` have committed its end.
    pub fn clear_others(&mut self, id: TxnId) {
        let (first, offset) = place_of(id);
        if let Some(chunk) = self.chunks.get_mut(&first)
            && let Ok(at) = chunk.search(offset)
        {
            chunk.slots[at].others = 0;
        }
    }

    /// Adds a transaction, which must not have ended before.
    pub fn insert(&mut self, id: TxnId, outcome: &Outcome, others: impl Iterator<Item = ShardId>) {
        self.insert_with(id, |bytes| encode(outcome, bytes), others);
    }

    /// The same for one whose part this shard [had withdrawn](Ended::fate).
    pub fn insert_withdrawn(
        &mut self,
        id: TxnId,
        outcome: &Outcome,
        fate: &[ShardId],
        others: impl Iterator<Item = ShardId>,
    ) {
        self.insert_with(id, |bytes| encode(&(outcome, fate), bytes), others);
    }

    fn insert_with(
        &mut self,
        id: TxnId,
        write_outcome: impl FnOnce(&mut Vec<u8>),
        others: impl Iterator<Item = ShardId>,
    ) {
        let (first, offset) = place_of(id);
        let chunk = self.chunks.entry(first).or_default();
        let Err(at) = chunk.search(offset) else { panic!("{id:?} ended twice") };
        let start = chunk.bytes.len();
        write_outcome(&mut chunk.bytes);
        let outcome_bytes = (chunk.bytes.len() - start).try_into().expect("outputs are limited");
        let mut slot = Slot { offset, others: 0, outcome_bytes, start };
        for shard in others {
            chunk.bytes.extend_from_slice(&shard.to_le_bytes());
            slot.others += 1;
        }
        chunk.slots.insert(at, slot);
    }

    /// All of them, in the order of their ids.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (TxnId, Ended<'_>)> {
        let mut chunks = Vec::from_iter(&self.chunks);
        chunks.sort_unstable_by_key(|(first, _)| **first);
        chunks.into_iter().flat_map(|(&first, Chunk { slots, bytes })| {
            slots.iter().map(move |slot| (slot.id(first), slot.read(bytes)))
        })
    }

    /// Drops those for which the test is false. `test_for` gives that for all ids that share an issuer with its argument.
    pub fn retain<T: Fn(TxnId, Ended) -> bool>(&mut self, test_for: impl Fn(TxnId) -> T) {
        self.chunks.retain(|&first, chunk| {
            let (keeps, count) = (test_for(first), chunk.slots.len());
            chunk.slots.retain(|slot| keeps(slot.id(first), slot.read(&chunk.bytes)));
            if chunk.slots.len() < count {
                chunk.compact();
            }
            !chunk.slots.is_empty()
        });
    }
}

impl From<Vec<(TxnId, StoredEnded)>> for EndedTxns {
    fn from(all: Vec<(TxnId, StoredEnded)>) -> Self {
        let mut ends = Self::default();
        for (id, StoredEnded { outcome, others }) in all {
            ends.insert_with(id, |bytes| bytes.extend_from_slice(&outcome), others.into_iter());
        }
        ends
    }
}

impl Serialize for EndedTxns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len()))?;
        for (id, ended) in self.iter() {
            let stored = StoredEnded { outcome: Blob::new(ended.outcome), others: ended.others().collect() };
            list.serialize_element(&(id, stored))?;
        }
        list.end()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use skein_data::{Timestamp, Verdict};

    use super::*;
    use crate::{Decision, NodeId};

    #[test]
    fn records_survive_any_order_dropping_and_a_checkpoint() {
        let (mut ends, mut model) = (EndedTxns::default(), BTreeMap::new());
        for number in (0..5_000).map(|at| at * 7 % 5_000) {
            let delegate = NodeId { shard: number % 2, replica: 0 };
            let id = TxnId { delegate, origin: Default::default(), incarnation: 1, sequence: number.into() };
            let timestamp = Timestamp { counter: id.sequence.pow(3), shard: 0 };
            let verdicts = (0..number % 3).map(|_| Verdict::Yes(Vec::new())).collect();
            let outcome = Outcome::Decided(Arc::new(Decision::new(timestamp, verdicts)));
            let others = Vec::from_iter(number..number + number % 7);
            ends.insert(id, &outcome, others.iter().copied());
            model.insert(id, (outcome, others));
        }
        for divisor in [2, 5, 7] {
            ends.retain(|_| |id: TxnId, _: Ended| (id.sequence / 2).is_multiple_of(divisor));
            model.retain(|id, _| (id.sequence / 2).is_multiple_of(divisor));
            let mut last = model.last_entry().unwrap();
            ends.clear_others(*last.key());
            last.get_mut().1.clear();
            let restored: EndedTxns = postcard::from_bytes(&postcard::to_stdvec(&ends).unwrap()).unwrap();
            for ends in [&ends, &restored] {
                let read = |ended: Ended| (ended.outcome(), Vec::from_iter(ended.others()));
                assert!(ends.iter().map(|(id, ended)| (id, read(ended))).eq(model.clone()));
                assert!(model.iter().all(|(&id, kept)| ends.get(id).map(read).as_ref() == Some(kept)));
            }
        }
    }
}
