//! The rate limit.

use std::cell::Cell;
use std::num::NonZeroU64;
use std::time::Duration;

use skein_rdb::Element;
use tokio::time::Instant;

pub(super) struct Pace {
    per_second: Option<f64>,
    free_at: Cell<Instant>,
}

impl Pace {
    /// Allows `factor` times the rate.
    pub fn new(rate: Option<NonZeroU64>, factor: f64) -> Self {
        Self { per_second: rate.map(|rate| factor * rate.get() as f64), free_at: Cell::new(Instant::now()) }
    }

    /// Waits until all earlier elements have had their time. Time that went unused is not made up for.
    pub async fn admit(&self, elements: impl IntoIterator<Item = &Element>) {
        let Some(per_second) = self.per_second else { return };
        let count: usize = elements.into_iter().map(|element| 1 + element.size_bytes() / 1_024).sum();
        let start = self.free_at.get().max(Instant::now());
        self.free_at.set(start + Duration::from_secs_f64(count as f64 / per_second));
        tokio::time::sleep_until(start).await;
    }
}
