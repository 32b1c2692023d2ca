//! Conflicting transactions take effect in the order of their final timestamps; under total order, all do.

use skein_data::{Claim, Key, Map, ShardId, Timestamp};
use skein_protocol::{Delivery, Settings};

use super::{CheckResult, Invariant, ensure};

pub(crate) struct Order {
    /// Each shard's last timestamp, under total order.
    last: Option<Vec<Timestamp>>,
    keys: Map<(ShardId, Key), Latest>,
}

/// The largest timestamp delivered with each kind of claim on one key.
#[derive(Default)]
struct Latest {
    read: Timestamp,
    count: Timestamp,
    write: Timestamp,
}

impl Order {
    pub fn new(settings: &Settings) -> Self {
        let is_total = settings.order == skein_protocol::Order::Total;
        let last = is_total.then(|| vec![Timestamp::default(); settings.slots.shards().into()]);
        Self { last, keys: Map::default() }
    }

    pub fn on_delivery(&mut self, shard: ShardId, delivery: &Delivery) -> CheckResult {
        let (id, timestamp) = (delivery.id, delivery.decision.timestamp);
        if let Some(last) = &mut self.last {
            let last = std::mem::replace(&mut last[usize::from(shard)], timestamp);
            ensure!(
                last < timestamp,
                Invariant::Order,
                "shard {shard} delivers {id:?} at {timestamp:?}, after {last:?}"
            );
        }
        let part = delivery.proposed.part.unpack();
        // A flush writes what all others read. A control claims the same key as a flush, so another must stand for that.
        let unflushed = [(Key::all().deletion(), if part.flushes() { Claim::Write } else { Claim::Read })];
        for (key, claim) in part.claims().into_iter().chain(unflushed) {
            let Latest { read, count, write } = self.keys.entry((shard, key.clone())).or_default();
            let (rival, own) = match claim {
                Claim::Read => (*write.max(count), read),
                Claim::Count(_) => (*write.max(read), count),
                Claim::Write => (*read.max(count).max(write), write),
            };
            ensure!(
                rival < timestamp,
                Invariant::Order,
                "{id:?} at {timestamp:?} comes after {rival:?} on {key:?}"
            );
            *own = timestamp.max(*own);
        }
        Ok(())
    }
}
