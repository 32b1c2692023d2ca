//! A key of the source, cut into **pieces** that each fit in a transaction.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use skein_data::limits::{ELEMENT_OVERHEAD_BYTES, MAX_COST_BYTES};
use skein_data::{Blob, Database, ValueType};
use skein_rdb::Element;

use crate::report::quoted;

/// A piece or a batch of keys is full at this *weight*: its bytes, and an allowance for the records that it changes.
///
/// That is far below every limit of a transaction, whatever the sizes of the key and of the collection. It takes a leader
/// some milliseconds, for which its other clients wait.
pub(crate) const MAX_WEIGHT: usize = 256 << 10;

/// The name of the key that an import keeps in a database while it writes there. It is never imported.
pub(crate) const GATE: &str = "skein-import:running";

/// Making a consumer group reads and writes the list of all the stream's groups. This is what one name in that list adds to the weight
/// of each later group. A full piece of them then has a quarter of the cost that a transaction may have.
pub(crate) fn weight_of_listing(group: &[u8]) -> usize {
    (ELEMENT_OVERHEAD_BYTES + 4 * group.len()).div_ceil(MAX_COST_BYTES as usize / 4 / MAX_WEIGHT)
}

/// When the last of some elements ends, as a Unix time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct End(i64);

impl End {
    pub fn with(self, element: &Element) -> Self {
        Self(if let Element::TimedField(.., deadline_ms) = *element {
            self.0.max(deadline_ms)
        } else {
            i64::MAX
        })
    }

    /// `None` if one of them lasts.
    pub fn deadline_ms(self) -> Option<i64> {
        (self.0 != i64::MAX).then_some(self.0)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// The number of its database in the cluster.
    database: u8,
    pub name: Blob,
    pub expires_at_ms: Option<i64>,
    /// The source has given it a field with a deadline, which may have passed.
    pub has_timed_fields: bool,
    /// When the last of its elements ends.
    pub last_end: End,
    /// The number of elements, which is at least 1.
    pub count: u64,
    /// The [weight](MAX_WEIGHT) of the last piece.
    pub last_weight: usize,
    /// Where the spool has all pieces but the last. Only a *large* collection has any.
    pub earlier_pieces: Vec<Range<u64>>,
    pub last_piece: Vec<Element>,
    /// Where the spool has the entry itself.
    #[serde(skip)]
    pub offset: u64,
}

impl Entry {
    pub fn new(name: &[u8]) -> Self {
        Self { name: name.into(), ..Self::default() }
    }

    pub fn database(&self) -> Database {
        Database::new(self.database).expect("it was set from a database")
    }

    pub fn set_database(&mut self, database: Database) {
        self.database = database.number();
    }

    /// Its name, short and safe to print.
    pub fn quoted(&self) -> String {
        if self.database == 0 {
            quoted(&self.name)
        } else {
            format!("{} in database {}", quoted(&self.name), self.database)
        }
    }

    pub fn value_type(&self) -> ValueType {
        self.last_piece[0].value_type()
    }

    /// When nothing is left of it, by its own deadline or by those of all its fields.
    pub fn ends_at_ms(&self) -> Option<i64> {
        self.expires_at_ms.into_iter().chain(self.last_end.deadline_ms()).min()
    }

    pub fn is_large(&self) -> bool {
        !self.earlier_pieces.is_empty()
    }

    /// Whether its elements must be written in their order.
    pub fn is_ordered(&self) -> bool {
        matches!(self.value_type(), ValueType::List | ValueType::Stream)
    }

    /// The numbers of its pieces, in the order in which they are written.
    ///
    /// Another Skein gives members in the order of their hashes. Written in that order they would crowd into a few pages, and
    /// overfill them. So unless order matters, each piece is taken from far away from the last.
    pub fn piece_order(&self) -> Vec<usize> {
        let mut order = Vec::from_iter(0..=self.earlier_pieces.len());
        if !self.is_ordered() {
            order.sort_unstable_by_key(|number| number.reverse_bits());
        }
        order
    }

    /// What one of its elements adds to the [weight](MAX_WEIGHT) of a piece.
    pub fn weight_of(&self, element: &Element) -> usize {
        let allowance = match element {
            Element::String(_) => 0,
            Element::Item(_) => 48,
            Element::Member(_) | Element::Field(..) => 128,
            Element::Scored(..) | Element::Counters(_) | Element::Group(..) => 256,
            Element::TimedField(..) => 512,
            Element::Entry(_, words) => 64 + 32 * words.len(),
        };
        // The name of every page has the key in it.
        element.size_bytes() + allowance + self.name.len() / 8
    }

    /// What it adds to the weight of a batch, unless it is large.
    pub fn weight(&self) -> usize {
        256 + self.name.len() + self.last_weight
    }
}
