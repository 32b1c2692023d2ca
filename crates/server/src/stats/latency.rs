//! A histogram of request latency, as the frontends measure it.

use serde::{Deserialize, Serialize};

/// The upper bounds of all buckets but the last, which has none.
const BOUNDS_US: [u64; 15] = [
    250, 500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 25_000, 50_000, 100_000, 250_000, 1_000_000,
    5_000_000,
];

/// A histogram. Unlike percentiles, these can be added up over nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatencyHistogram {
    counts: [u64; BOUNDS_US.len() + 1],
    sum_us: u64,
}

impl LatencyHistogram {
    pub(crate) fn record(&mut self, wait_us: u64) {
        self.counts[BOUNDS_US.partition_point(|&bound_us| bound_us < wait_us)] += 1;
        self.sum_us += wait_us;
    }

    /// What was recorded after `earlier` was copied.
    pub(crate) fn since(&self, earlier: &Self) -> Self {
        let counts = std::array::from_fn(|at| self.counts[at] - earlier.counts[at]);
        Self { counts, sum_us: self.sum_us - earlier.sum_us }
    }

    pub(crate) fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    pub(crate) fn sum_s(&self) -> f64 {
        self.sum_us as f64 / 1e6
    }

    /// Each bucket's bound in seconds, and its own count.
    pub(crate) fn buckets(&self) -> Vec<(f64, u64)> {
        let bounds_s = BOUNDS_US.iter().map(|&bound_us| bound_us as f64 / 1e6).chain([f64::INFINITY]);
        bounds_s.zip(self.counts).collect()
    }

    /// The latency at this quantile, interpolated linearly within its bucket.
    pub fn quantile_us(&self, share: f64) -> Option<u64> {
        let (mut rank, mut low_us) = (share * self.count() as f64, 0);
        for (&count, high_us) in self.counts.iter().zip(BOUNDS_US) {
            if count > 0 && rank <= count as f64 {
                return Some(low_us + ((high_us - low_us) as f64 * rank / count as f64) as u64);
            }
            (rank, low_us) = (rank - count as f64, high_us);
        }
        (self.count() > 0).then_some(low_us)
    }
}

impl std::iter::Sum for LatencyHistogram {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, more| Self {
            counts: std::array::from_fn(|at| sum.counts[at] + more.counts[at]),
            sum_us: sum.sum_us + more.sum_us,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_lie_in_the_right_buckets() {
        let mut latency = LatencyHistogram::default();
        assert_eq!(latency.quantile_us(0.5), None);
        (0..98).for_each(|_| latency.record(4_000));
        let earlier = latency;
        (0..2).for_each(|_| latency.record(60_000));
        assert!((3_000..5_000).contains(&latency.quantile_us(0.5).unwrap()));
        assert_eq!(latency.quantile_us(0.99), Some(75_000));
        assert_eq!([earlier, latency.since(&earlier)].into_iter().sum::<LatencyHistogram>(), latency);
        latency.record(u32::MAX.into());
        assert_eq!(latency.quantile_us(1.0), Some(5_000_000));
    }
}
