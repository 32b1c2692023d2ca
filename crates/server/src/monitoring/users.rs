//! Each user's recent load.

use std::collections::BTreeMap;

use skein_commands::{USER_COUNTS, UserLoads};
use skein_monitoring::UserRates;

/// The users' counts at the last round, and its time.
#[derive(Default)]
pub(super) struct LastCounts(BTreeMap<String, [u64; USER_COUNTS.len()]>, u64);

impl LastCounts {
    /// Those of the users who have been busy since the last call.
    pub fn rates(&mut self, loads: &UserLoads, now_us: u64) -> UserRates {
        let Self(earlier, then_us) = std::mem::replace(self, Self(loads.totals(), now_us));
        let busy = self.0.iter().filter(|&(user, counts)| earlier.get(user) != Some(counts));
        UserRates::from_iter(busy.map(|(user, counts)| {
            let earlier = earlier.get(user).copied().unwrap_or_default();
            let per_s = |at: usize| (counts[at] - earlier[at]) * 1_000_000 / (now_us - then_us).max(1);
            let rates = USER_COUNTS.iter().enumerate().map(|(at, (name, _))| (name.to_string(), per_s(at)));
            (user.clone(), rates.collect())
        }))
    }
}
