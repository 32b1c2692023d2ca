//! A part that depends on the time may lack a date only if its leader offered its verdict, and that was still true when the
//! decider ran. This goes by the true time, which no node has.

use skein_data::{Map, ShardId};
use skein_protocol::{Event, TxnId};

#[derive(Default)]
pub(crate) struct Offers {
    /// The shard's time at its last offer, and the true time then.
    offered: Map<(TxnId, ShardId), (u64, u64)>,
    /// When a transaction with an offer was decided without a vote.
    decided_us: Map<TxnId, Option<u64>>,
}

impl Offers {
    pub fn on_event(&mut self, shard: ShardId, event: &Event, true_us: u64) {
        match *event {
            Event::Offered(id, now_ms) => {
                self.offered.insert((id, shard), (now_ms, true_us));
                self.decided_us.entry(id).or_default();
            }
            Event::RanAhead(id, _) => {
                _ = self.decided_us.entry(id).and_modify(|at_us| *at_us = Some(true_us))
            }
            _ => {}
        }
    }

    /// Whether `id` was decided on an offer of `shard`, before that shard's time reached `until_ms`.
    pub fn was_taken_before(&self, id: TxnId, shard: ShardId, until_ms: u64) -> bool {
        let times = self.offered.get(&(id, shard)).zip(self.decided_us.get(&id).copied().flatten());
        times.is_some_and(|(&(now_ms, offered_us), decided_us)| {
            now_ms * 1_000 + decided_us < until_ms.saturating_mul(1_000).saturating_add(offered_us)
        })
    }
}
