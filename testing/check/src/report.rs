//! What a round found.

use crate::{Stats, Violation};

/// What a round found.
pub struct RoundReport {
    /// The promises broken; none, if all is well.
    pub violations: Vec<Violation>,
    /// How much was tried.
    pub stats: Stats,
    /// Faults and waits over time, as a self-contained HTML page.
    pub timeline: String,
}
