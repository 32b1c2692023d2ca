//! The ended transactions that a shard still remembers.
//!
//! A busy shard adds tens of thousands a second, and drops them in batches. Each delegate's come nearly in the order of
//! their ids, so a sorted list for each is much cheaper than one tree for all. The lists are cut into chunks by id, so that
//! one that comes far out of order does not move all the later ones.

use std::collections::BTreeMap;

use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use skein_data::Blob;

use crate::{Destinations, Outcome, TxnId};

/// What a shard remembers of an ended transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    /// Kept encoded, and so nearly always inline, because every checkpoint copies all of them.
    outcome: Blob,
    /// The other destinations, until all are known to have committed the transaction's end.
    pub others: Destinations,
}

impl Ended {
    /// The record of `outcome`.
    pub fn new(outcome: &Outcome, others: Destinations) -> Self {
        let outcome = match postcard::to_slice(outcome, &mut [0; 64]) {
            Ok(bytes) => Blob::new(bytes),
            Err(_) => postcard::to_stdvec(outcome).expect("an outcome can be encoded").into(),
        };
        Self { outcome, others }
    }

    /// The size of the encoded outcome.
    pub fn size_bytes(&self) -> u64 {
        self.outcome.len() as u64
    }

    /// How it ended.
    pub fn outcome(&self) -> Outcome {
        postcard::from_bytes(&self.outcome).expect("it was encoded here")
    }
}

/// Stored as one list. No chunk is empty.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<(TxnId, Ended)>")]
pub struct EndedTxns(BTreeMap<TxnId, Vec<(TxnId, Ended)>>);

/// The first id that the chunk for `id` could hold.
fn chunk_of(id: TxnId) -> TxnId {
    TxnId { sequence: id.sequence / 1_024 * 1_024, ..id }
}

/// Where `id` is in a sorted list, or else where it would go.
fn search(list: &[(TxnId, Ended)], id: TxnId) -> Result<usize, usize> {
    match list.last() {
        Some((last, _)) if *last >= id => list.binary_search_by_key(&id, |(other, _)| *other),
        _ => Err(list.len()),
    }
}

impl EndedTxns {
    /// How many there are.
    pub fn len(&self) -> usize {
        self.0.values().map(Vec::len).sum()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The record of `id`.
    pub fn get(&self, id: TxnId) -> Option<&Ended> {
        let list = self.0.get(&chunk_of(id))?;
        Some(&list[search(list, id).ok()?].1)
    }

    /// The record of `id`.
    pub fn get_mut(&mut self, id: TxnId) -> Option<&mut Ended> {
        let list = self.0.get_mut(&chunk_of(id))?;
        search(list, id).ok().map(|at| &mut list[at].1)
    }

    /// Adds a transaction, which must not have ended before.
    pub fn insert(&mut self, id: TxnId, ended: Ended) {
        let list = self.0.entry(chunk_of(id)).or_default();
        let Err(at) = search(list, id) else { panic!("{id:?} ended twice") };
        list.insert(at, (id, ended));
    }

    /// All of them, in the order of their ids.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &(TxnId, Ended)> {
        self.0.values().flatten()
    }

    /// Drops those for which `keeps` is false.
    pub fn retain(&mut self, mut keeps: impl FnMut(TxnId, &Ended) -> bool) {
        self.0.retain(|_, list| {
            list.retain(|(id, ended)| keeps(*id, ended));
            !list.is_empty()
        });
    }
}

impl From<Vec<(TxnId, Ended)>> for EndedTxns {
    fn from(all: Vec<(TxnId, Ended)>) -> Self {
        let mut ends = Self::default();
        all.into_iter().for_each(|(id, ended)| ends.insert(id, ended));
        ends
    }
}

impl Serialize for EndedTxns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|end| list.serialize_element(end))?;
        list.end()
    }
}
