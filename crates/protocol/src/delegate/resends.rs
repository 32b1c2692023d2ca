//! Letting new requests pass the resends that an outage or an overload has left behind.
//!
//! If both are served alike, new ones are late or refused until all resends are gone, and so become resends themselves. So after a shard
//! has caused refusals, resends **yield**: they get only the [spare room](super::shard_windows) in its window.
//!
//! A resend is known by the age of its token's `SENT`, and so a client with a slow clock can pass for one. That is why ages count from the
//! least recent one, and why a refusal that is due to yielding does not prolong it.

use skein_data::{PerShard, ShardId};

use crate::context::Context;

/// A request is a resend if it is this much older than the youngest.
const RESENT_US: u64 = 150_000;

/// Resends yield for this long after a refusal.
const YIELD_US: u64 = 2_000_000;

/// The least age is taken over one to two such periods.
const PERIOD_US: u64 = 30_000_000;

#[derive(Clone, Debug)]
pub(super) struct Resends {
    /// In this period and the last.
    least_ages_us: [u64; 2],
    period: u64,
    yield_until_us: PerShard<u64>,
}

impl Default for Resends {
    fn default() -> Self {
        Self { least_ages_us: [u64::MAX; 2], period: 0, yield_until_us: PerShard::new(0) }
    }
}

impl Resends {
    /// Takes the age of a new request, and returns whether it is a resend.
    pub fn is_resent(&mut self, age_us: u64, cx: &Context) -> bool {
        let [present, last] = &mut self.least_ages_us;
        if std::mem::replace(&mut self.period, cx.now_us / PERIOD_US) != self.period {
            (*last, *present) = (*present, u64::MAX);
        }
        *present = age_us.min(*present);
        age_us.saturating_sub(*present.min(last)) > RESENT_US
    }

    pub fn on_refused(&mut self, shard: ShardId, cx: &Context) {
        self.yield_until_us[usize::from(shard)] = cx.now_us + YIELD_US;
    }

    pub fn must_yield(&self, shard: ShardId, cx: &Context) -> bool {
        cx.now_us < self.yield_until_us[usize::from(shard)]
    }
}

#[cfg(test)]
mod tests {
    use skein_data::SlotMap;

    use super::*;
    use crate::{NodeId, Now, Settings};

    #[test]
    fn a_lag_that_all_clients_share_makes_no_resends() {
        let settings = Settings::new(SlotMap::even(2), 3);
        let cx = Context::new(NodeId { shard: 0, replica: 0 }, settings, Now::default());
        let mut resends = Resends::default();
        let found = [9_000, 9_100, 8_990, 9_500].map(|age_ms| resends.is_resent(age_ms * 1_000, &cx));
        assert_eq!(found, [false, false, false, true]);
    }
}
