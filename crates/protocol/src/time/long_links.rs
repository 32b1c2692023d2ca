//! Links that are too long for a write without a token.
//!
//! Its [deadline](skein_data::WriteDeadline) follows no distance. A delegate's idea of a shard's time is behind by the way from its leader, and the
//! part then takes the way back. So if a round trip is as long as the write may take, every such write is refused, and the operator must be told.

use skein_data::{MAX_AGE_US, Map};

use crate::NodeId;

/// A link is reported at most this often.
const REPORT_US: u64 = 60_000_000;

/// For each node whose last answer was too slow: a ping that is sent from this time on may confirm that.
#[derive(Clone, Debug, Default)]
pub(crate) struct LongLinks(Map<NodeId, u64>);

impl LongLinks {
    /// Returns whether to report the link. A pause delays only the pings that were sent before its end, and so is never reported.
    pub fn on_pong(&mut self, from: NodeId, sent_us: u64, now_us: u64) -> bool {
        if now_us.saturating_sub(sent_us) < MAX_AGE_US {
            self.0.remove(&from);
            return false;
        }
        let from_us = self.0.entry(from).or_insert(now_us);
        let is_confirmed = sent_us >= *from_us;
        if is_confirmed {
            *from_us = now_us + REPORT_US;
        }
        is_confirmed
    }
}
