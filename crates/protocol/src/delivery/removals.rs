//! Lets a stream's woken readers go before a part that would remove their entries.
//!
//! An `XREADGROUP` writes, and an `XREAD` of several streams reads them at one instant. So neither can be answered [from the past](super::missed_entries).
//! The part waits before it is proposed, as it might in the network, so no outcome depends on this. The wait is short, and all waits
//! together take a small share of the leader's time.

use std::collections::BTreeMap;

use skein_data::{CollectionOp, Keep, Key, Op, Part, StreamId, StreamOp};

use super::proposing::Arrival;
use super::{AwaitedKeys, Queues, StallTimeout, late_writes};
use crate::context::Context;
use crate::{OriginTag, Request, TxnId};

/// A woken reader has sent its last attempt after this many round trips.
const READERS_ROUND_TRIPS: u64 = 5;

/// Parts wait for one in so many microseconds at most, on average over this long.
const SHARE: u64 = 10;
const PERIOD_US: u64 = 5_000_000;

/// No more parts wait at once, and each for no more streams.
const MAX_PARTS: usize = 16;
const MAX_STREAMS: usize = 64;

#[derive(Clone, Debug, Default)]
pub(super) struct Removals {
    held: BTreeMap<TxnId, Held>,
    /// The last part whose wait has ended.
    released: Option<TxnId>,
    /// When the waits up to `charged_us` will have been made up for.
    repaid_us: u64,
    charged_us: u64,
}

#[derive(Clone, Debug)]
struct Held {
    request: Request,
    streams: Vec<Key>,
    until_us: u64,
}

/// Whether `op` can remove a stream's entry `last_id`. Counts the entries that its part has `added` behind that.
fn removes_last(op: &Op, last_id: StreamId, added: &mut u64, now_ms: u64) -> bool {
    let trim = match op {
        Op::Collection(op) if let CollectionOp::Stream(op) = &**op => match op {
            StreamOp::Add { trim, .. } => {
                *added += 1;
                *trim
            }
            StreamOp::Trim(trim) => Some(*trim),
            StreamOp::Delete(ids) => return ids.iter().any(|&id| id >= last_id),
            _ => None,
        },
        op => return op.discards_value(now_ms),
    };
    trim.is_some_and(|trim| match trim.keep {
        Keep::Newest(kept) => kept <= *added,
        Keep::From(first_id) => first_id > last_id,
    })
}

fn endangered_streams(part: &Part, awaited: &AwaitedKeys, queues: Queues, cx: &mut Context) -> Vec<Key> {
    let (mut added, now_ms) = (BTreeMap::new(), cx.wall_us / 1_000);
    let steps = part.steps.iter().filter(|step| {
        let last_id = awaited.last_id(&step.key);
        last_id.is_some_and(|id| removes_last(&step.op, id, added.entry(&step.key).or_default(), now_ms))
    });
    let is_flushed =
        |key: &&Key| part.steps.iter().any(|step| step.op.flushes() && step.key.database == key.database);
    let all = part.flushes().then(|| awaited.keys()).into_iter().flatten().inspect(|_| cx.count_steps(1));
    let is_owed = |stream: &&Key| awaited.owes_entries(stream, queues);
    let streams = steps.map(|step| &step.key).filter(is_owed);
    streams
        .chain(all.filter(is_owed).take(MAX_STREAMS).filter(is_flushed))
        .take(MAX_STREAMS)
        .cloned()
        .collect()
}

impl Removals {
    pub fn ids(&self) -> impl Iterator<Item = TxnId> {
        self.held.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    fn charge(&mut self, now_us: u64) {
        let waited_us = if self.is_empty() { 0 } else { now_us - self.charged_us };
        (self.repaid_us, self.charged_us) = (self.repaid_us.max(now_us) + SHARE * waited_us, now_us);
    }

    /// Keeps a part until the readers have had their entries, or else gives it back.
    #[inline]
    pub fn screen(
        &mut self,
        (arrival, origin): (Arrival, Option<OriginTag>),
        (awaited, queues): (&AwaitedKeys, Queues),
        stall_timeout: &StallTimeout,
        cx: &mut Context,
    ) -> Option<Arrival> {
        if self.held.contains_key(&arrival.id) {
            return None;
        } else if awaited.is_empty() || arrival.part.is_urgent || self.released == Some(arrival.id) {
            return Some(arrival);
        }
        self.charge(cx.now_us);
        if self.repaid_us > cx.now_us + PERIOD_US || self.held.len() >= MAX_PARTS {
            return Some(arrival);
        }
        let streams = endangered_streams(&arrival.part, awaited, queues, cx);
        if streams.is_empty() {
            return Some(arrival);
        }
        let Arrival { id, destinations, part, limit } = arrival;
        // Its other shards keep their keys locked meanwhile.
        let stall_us = stall_timeout.us(cx);
        let wait_us = match destinations.len() {
            1 => (2 * stall_us).max(READERS_ROUND_TRIPS * cx.round_trip_us()),
            _ => stall_us,
        };
        let left_us = limit.map_or(u64::MAX, |limit| late_writes::left_us(limit, cx));
        let until_us = cx.now_us + wait_us.min(cx.timing.refuse_us.min(left_us) / 4);
        let request = Request::Part { id, destinations, part, origin, limit };
        self.held.insert(id, Held { request, streams, until_us });
        None
    }

    /// The next part whose wait is over.
    #[inline]
    pub fn poll(&mut self, awaited: &AwaitedKeys, queues: Queues, cx: &Context) -> Option<(TxnId, Request)> {
        let is_over = |held: &Held| {
            cx.now_us >= held.until_us || !held.streams.iter().any(|it| awaited.owes_entries(it, queues))
        };
        let (&id, _) = self.held.iter().find(|(_, held)| is_over(held))?;
        self.charge(cx.now_us);
        self.released = Some(id);
        self.held.remove(&id).map(|held| (id, held.request))
    }
}
