//! The two ways in which a part is charged. Votes depend on every number here, so none may change.

use crate::{Budget, Cost, Key, Space};

/// Under the usual tariff, a record larger than this is read from the view, and paid for, only once.
const REREAD_BYTES: u64 = 512;

/// As many as a part without the large tariff can have.
const MAX_STALE_KEYS: usize = 10_000;

/// What a part pays for its work, and how much it may spend.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tariff {
    /// Every read and write of a record has a fixed cost besides its size, and a search pays for the size of all that it passes.
    #[default]
    Usual,
    /// For a part with an [`Op::Large`](crate::Op::Large), which may cost twice as much. Writes cost more, so it can write no more than any other.
    ///
    /// It pays for each record once. Reading a key has no fixed cost, since the [limit on operations](crate::limits::MAX_SCRIPT_OPERATIONS) bounds that.
    Large,
}

impl Tariff {
    /// The budget in place of a usual one.
    #[inline]
    pub fn budget(self, usual: Budget) -> Budget {
        match self {
            Self::Usual => usual,
            Self::Large => Budget { limit_bytes: usual.limit_bytes.saturating_mul(2), ..usual },
        }
    }

    /// Whether a validation stops once it has found this many stale keys. A stale key costs
    /// a leader several times as much as any other, so the rest wait for the next attempt.
    #[inline]
    pub(crate) fn has_enough_stale(self, keys: usize) -> bool {
        self == Self::Large && keys > MAX_STALE_KEYS
    }

    /// The charge for reading a record of this cost, and whether to remember it so that no further read is charged.
    #[inline]
    pub(crate) fn of_read(self, key: &Key, cost: Cost) -> (Cost, bool) {
        match self {
            Self::Usual => (cost, cost.bytes > REREAD_BYTES),
            // Remembering a missing key or a counter would take about as long as looking again.
            Self::Large if key.space == Space::Data => {
                (Cost { records: 0, ..cost }, cost.bytes > key.name.len() as u64)
            }
            Self::Large => (cost, true),
        }
    }

    /// The charge for writing records of this cost.
    #[inline]
    pub(crate) fn of_writes(self, cost: Cost) -> Cost {
        match self {
            Self::Usual => cost,
            Self::Large => Cost { records: 4 * cost.records, bytes: 2 * cost.bytes },
        }
    }

    /// The charge for each time that a page is loaded or stored, besides half the length of the key. A transaction pays for a page's
    /// size only once, but one step can use the page thousands of times, and must find it by its name each time.
    #[inline]
    pub(crate) fn of_page_access(self) -> u64 {
        match self {
            Self::Usual => 96,
            Self::Large => 72,
        }
    }

    /// The charge for a search that passes this many elements of a list, whose size is given.
    #[inline]
    pub(crate) fn of_glances(self, elements: usize, size_bytes: impl FnOnce() -> usize) -> u64 {
        match self {
            Self::Usual => size_bytes() as u64,
            Self::Large => elements.div_ceil(2) as u64,
        }
    }

    /// The further charge for those that a glance does not tell from the element sought, and for those of them that it decodes.
    #[inline]
    pub(crate) fn of_comparisons(self, compared: usize, decoded: usize) -> u64 {
        match self {
            Self::Usual => 0,
            Self::Large => (4 * compared + 12 * decoded) as u64,
        }
    }
}
