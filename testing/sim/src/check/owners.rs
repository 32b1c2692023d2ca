//! Which shards may have served a key to a request. This follows the flips alone, and shares no code with the product's ownership.

use std::ops::RangeInclusive;

use skein_data::{Answer, Control, InSlot, Key, ShardId, SlotMap, Timestamp};
use skein_protocol::{Delivery, Ticket, TxnId};

#[derive(Default)]
pub(crate) struct Owners {
    flips: Vec<Flip>,
}

struct Flip {
    id: TxnId,
    runs: Vec<RangeInclusive<u16>>,
    to: ShardId,
    /// The first request that was asked after its first delivery, and its timestamp if it committed.
    end: Option<(Ticket, Option<Timestamp>)>,
}

impl Owners {
    pub fn on_controlling(&mut self, id: TxnId, control: &Control) {
        if control.action.flipped().is_some() {
            self.flips.push(Flip { id, runs: control.runs(), to: control.handover.to, end: None });
        }
    }

    pub fn on_delivery(&mut self, Delivery { id, decision, .. }: &Delivery, next: Ticket) {
        for flip in self.flips.iter_mut().filter(|flip| flip.id == *id) {
            let has_committed = matches!(Answer::of(&decision.verdicts), Answer::Committed(_));
            flip.end.get_or_insert((next, has_committed.then_some(decision.timestamp)));
        }
    }

    /// The key's owner when `ticket` was asked, and the targets of the flips that had not ended by then.
    pub fn since(&self, ticket: Ticket, key: &Key, founding: &SlotMap) -> Vec<ShardId> {
        let (mut latest, mut owners) = ((None, founding.shard_of(key)), Vec::new());
        for flip in self.flips.iter().filter(|flip| flip.runs.iter().any(|run| run.contains(&key.slot()))) {
            match flip.end {
                Some((_, None)) => {}
                Some((next, timestamp)) if next <= ticket => latest = latest.max((timestamp, flip.to)),
                _ => owners.push(flip.to),
            }
        }
        owners.push(latest.1);
        owners
    }
}
