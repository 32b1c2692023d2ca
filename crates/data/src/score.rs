//! The score of a sorted set's member.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};

/// A 64-bit float that is not NaN. Zero and negative zero are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Score(f64);

impl Score {
    /// `None` for NaN.
    pub fn new(number: f64) -> Option<Self> {
        (!number.is_nan()).then_some(Self(number))
    }

    /// The number.
    pub fn get(self) -> f64 {
        self.0
    }

    /// Reads a score as a sorted set's hash table stores it.
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::new(f64::from_le_bytes(bytes.try_into().ok()?))
    }

    pub(crate) fn to_bytes(self) -> [u8; 8] {
        self.0.to_le_bytes()
    }

    /// Turns negative zero into zero.
    pub(crate) fn normalized(self) -> Self {
        Self(self.0 + 0.0)
    }
}

impl Eq for Score {}

impl Ord for Score {
    fn cmp(&self, other: &Self) -> Ordering {
        self.normalized().0.total_cmp(&other.normalized().0)
    }
}

impl PartialOrd for Score {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Score {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.normalized().to_bytes().hash(state);
    }
}
