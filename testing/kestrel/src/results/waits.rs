//! Percentiles of waits.

use serde::Serialize;

use crate::clock::Micros;
use crate::record::NEVER;

/// A summary of some waits, from every one of them. A request with no answer counts as having waited
/// [`NO_ANSWER_MS`](Self::NO_ANSWER_MS), a number so that no comparison can mistake it for a short wait.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Waits {
    /// How many there are. With none, the rest is 0.
    pub count: u64,
    /// The median.
    pub p50_ms: f64,
    /// The least wait that 99% of them do not exceed.
    pub p99_ms: f64,
    /// The same for 99.9%.
    pub p999_ms: f64,
    /// The longest.
    pub max_ms: f64,
}

impl Waits {
    /// Longer than any run.
    pub const NO_ANSWER_MS: f64 = NEVER as f64 / 1e3;

    pub(crate) fn of(waits_us: impl IntoIterator<Item = Micros>) -> Self {
        let mut waits_us: Vec<_> = waits_us.into_iter().collect();
        let count = waits_us.len();
        // Each is sought among those that the one before it left above.
        let mut below = 0;
        let quantile = |per_mille: usize| {
            let Some(rank) = (count * per_mille).div_ceil(1_000).checked_sub(1) else { return 0.0 };
            let from = std::mem::replace(&mut below, rank);
            ms(*waits_us[from..].select_nth_unstable(rank - from).1)
        };
        let [p50_ms, p99_ms, p999_ms, max_ms] = [500, 990, 999, 1_000].map(quantile);
        Self { count: count as u64, p50_ms, p99_ms, p999_ms, max_ms }
    }

    /// Says so if more than 1% are over `bound_us`.
    pub(super) fn shortfall(&self, whose: &str, bound_us: Micros) -> Option<String> {
        let (p99, bound) = (wait(self.p99_ms), wait(ms(bound_us)));
        (self.p99_ms > ms(bound_us)).then(|| format!("p99 of {whose} is {p99}, against a bound of {bound}"))
    }
}

/// A wait, to the precision that matters.
pub fn wait(ms: f64) -> String {
    match ms {
        Waits::NO_ANSWER_MS.. => "no answer".into(),
        1_000.0.. => format!("{:.2} s", ms / 1e3),
        100.0.. => format!("{ms:.0} ms"),
        _ => format!("{ms:.1} ms"),
    }
}

pub(crate) fn ms(micros: Micros) -> f64 {
    f64::from(micros) / 1e3
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::BOUND;

    #[test]
    fn percentiles_are_exact() {
        let Waits { p50_ms, p99_ms, p999_ms, max_ms, .. } = Waits::of((1..=2_000).rev().map(|ms| ms * 1_000));
        assert_eq!([p50_ms, p99_ms, p999_ms, max_ms], [1_000.0, 1_980.0, 1_998.0, 2_000.0]);
    }

    #[test]
    fn one_booking_in_a_hundred_may_go_unanswered_and_no_more() {
        let waits = |unanswered| Waits::of((0..1_000).map(|n| if n < unanswered { NEVER } else { BOUND }));
        assert_eq!(waits(10).shortfall("all", BOUND), None);
        assert!(waits(11).shortfall("all", BOUND).is_some());
        assert_eq!(waits(11).p99_ms, Waits::NO_ANSWER_MS);
    }
}
