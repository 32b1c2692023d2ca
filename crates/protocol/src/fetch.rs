//! What a leader has its host read from the disk, so that it need not wait for that itself.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::limits::{CHEAP_COST_BYTES, MAX_COST_BYTES};
use skein_data::{Cost, Key, Record};

use crate::{Ballot, PreparedPart, TxnId};

/// The records that a request or a transaction waits for.
#[derive(Clone, Debug)]
pub struct Fetch {
    /// That of the leader which asks.
    pub ballot: Ballot,
    /// Who waits.
    pub id: TxnId,
    /// Its part.
    pub part: Arc<PreparedPart>,
    /// The first is needed, and the others are likely to be.
    pub keys: Vec<Key>,
    /// Whether to read as much as a part may, or only what is [cheap](CHEAP_COST_BYTES).
    pub is_expensive: bool,
}

/// What a [`Fetch`] has found.
#[derive(Clone, Debug)]
pub struct Fetched {
    /// What was asked for.
    pub fetch: Fetch,
    /// The records of its first keys, up to one that costs too much or is damaged.
    pub records: Vec<Option<Record>>,
    /// The other keys that the part is likely to read, such as those of pages.
    pub further: Vec<Key>,
}

impl Fetch {
    /// Carries it out. `get` waits for the disk. It gives up on damage, and may on a large record unless the fetch is expensive.
    pub fn carry_out(self, get: impl Fn(&Key) -> Option<Option<Record>>) -> Fetched {
        let limit_bytes = if self.is_expensive { MAX_COST_BYTES } else { CHEAP_COST_BYTES };
        let mut cost = Cost::default();
        let mut read = |key: &Key| {
            let record = (cost.total_bytes() <= limit_bytes).then(|| get(key))??;
            cost += Cost::of(key, record.as_ref());
            Some(record)
        };
        let records = Vec::from_iter(self.keys.iter().map_while(&mut read));
        let mut further = Vec::new();
        if records.len() == self.keys.len() {
            let known = BTreeMap::from_iter(self.keys.iter().zip(&records));
            let mut look = |key: &Key| match known.get(key) {
                Some(&record) => Some(record.clone()),
                None => read(key).inspect(|_| further.push(key.clone())),
            };
            _ = self.part.prefetch_deletions(&mut look) && self.part.prefetch_pages(limit_bytes, &mut look);
        }
        Fetched { fetch: self, records, further }
    }
}
