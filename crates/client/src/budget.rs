//! The retry budget, which keeps retries from feeding an overload.
//!
//! Each shard has a token bucket. An answer earns a tenth of a retry for every shard that the request touched, and a
//! retry is charged to all of them. A refusal does not say which shard caused it, and it need not: a dead shard earns
//! nothing, so its budget runs out. Requests that touch it are then no longer retried, and stop draining the budgets of
//! the healthy shards.

use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::Relaxed;

const ANSWERS_PER_RETRY: i32 = 10;
/// Enough to retry everything that a busy client has in flight during one failover.
const MAX_RETRIES: i32 = 5_000;

/// Counts answers not yet spent. Racing threads may overshoot either limit a little, which does no harm.
#[derive(Debug)]
pub(crate) struct RetryBudget(AtomicI32);

impl RetryBudget {
    pub fn full() -> Self {
        Self(AtomicI32::new(MAX_RETRIES * ANSWERS_PER_RETRY))
    }

    pub fn earn(&self) {
        if self.0.load(Relaxed) < MAX_RETRIES * ANSWERS_PER_RETRY {
            self.0.fetch_add(1, Relaxed);
        }
    }

    /// Takes one retry out of all of `budgets`, or out of none.
    pub fn spend<'a>(budgets: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let affordable = budgets.clone().all(|budget| budget.0.load(Relaxed) >= ANSWERS_PER_RETRY);
        if affordable {
            for budget in budgets {
                budget.0.fetch_sub(ANSWERS_PER_RETRY, Relaxed);
            }
        }
        affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_shard_does_not_drain_a_healthy_one() {
        let (dead, healthy) = (RetryBudget::full(), RetryBudget::full());
        let mut retries = 0;
        for _ in 0..100_000 {
            healthy.earn();
            retries += i32::from(RetryBudget::spend([&healthy, &dead].into_iter()));
        }
        assert_eq!(retries, MAX_RETRIES);
        assert!(RetryBudget::spend([&healthy].into_iter()));
    }
}
