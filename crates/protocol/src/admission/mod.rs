//! Admission control: the queues in which clients' requests wait for the event loop, or are refused.
//!
//! The event loop serves other nodes first, and takes a limited number of new requests in each turn. Under overload the
//! excess therefore waits here, where it has cost almost nothing, and admitted work finishes at full speed.
//!
//! Each shard has its own queue, and the queues are served round-robin, so an overloaded shard does not
//! delay requests for others. A request that touches the node's own shard joins that shard's queue, since it costs the
//! most there. Any other joins that of its first shard.
//!
//! [Sparse](Prepared::mark_sparse) requests have separate queues. The other queues pause while the replica has enough
//! in flight at a shard that they need, so a client that floods a node delays only itself.
//!
//! So have reads. A write often rests on a read, which goes stale while the write waits. In one queue a backlog would thus
//! make clients begin again, and so keep itself alive. With a turn of their own such writes never pile up, for no more of them
//! come than reads were answered. The excess is then all reads, which have cost nobody anything yet. Once those are halfway to
//! their deadline and still come far faster than they are served, their queue is kept short, and leaves no backlog behind.

use std::collections::{BTreeMap, VecDeque};

use skein_data::ShardId;

use crate::settings::DEADLINE_US;
use crate::time::RecentCount;
use crate::{Prepared, Ticket};

/// The most requests, and about the most bytes, that the event loop takes in one turn: a few milliseconds' work.
pub const TURN_REQUESTS: usize = 128;
const TURN_BYTES: usize = 1 << 20;
const TURN_REFUSALS: usize = 16 * TURN_REQUESTS;

/// The queues never hold more than this together, and none gets more while it has more than is free.
const MAX_BYTES: usize = 128 << 20;

/// A queue of sparse requests may always hold this much, because a flood can overshoot the limit above.
const SPARSE_BYTES: usize = 64 << 10;

/// The longest that the first read may have waited for another to join it, while reads are being shed.
const SHORT_WAIT_US: u64 = 20_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct QueueId {
    shard: ShardId,
    is_sparse: bool,
    writes: bool,
}

/// However small its requests are, each takes a kilobyte or so.
const MAX_REQUESTS: usize = 32 << 10;

/// A long queue may be a burst after a failover, so it is full only for want of memory, or once it misses deadlines.
#[derive(Default)]
struct Queue {
    /// Each request, with the time of its arrival.
    waiting: VecDeque<(Ticket, Prepared, u64)>,
    bytes: usize,
    /// How many requests have lately come for it, and how many have left it in time.
    offered: RecentCount,
    served: RecentCount,
    /// It is kept short until then.
    sheds_until_us: u64,
}

impl Queue {
    fn waited_us(&self, now_us: u64) -> u64 {
        self.waiting.front().map_or(0, |&(.., arrived_us)| now_us.saturating_sub(arrived_us))
    }

    fn is_overdue(&self, now_us: u64) -> bool {
        self.waited_us(now_us) > DEADLINE_US
    }

    /// A request has come. Returns whether the queue is too long for it.
    fn turns_away(&mut self, writes: bool, now_us: u64) -> bool {
        self.offered.add(now_us, DEADLINE_US);
        let (waited_us, is_full) = (self.waited_us(now_us), self.waiting.len() >= MAX_REQUESTS);
        let sheds = now_us < self.sheds_until_us;
        let is_long = is_full || waited_us > if sheds { SHORT_WAIT_US } else { DEADLINE_US / 2 };
        // A fixed set of clients sends only one request for each answer, however long its queue is.
        let [offered, served] = [self.offered, self.served].map(|count| count.get(now_us, DEADLINE_US));
        if is_long && !writes && 2 * offered > 3 * served {
            self.sheds_until_us = now_us + DEADLINE_US;
        }
        (is_long && now_us < self.sheds_until_us) || is_full || waited_us > DEADLINE_US
    }

    fn may_move(&self, is_saturated: impl Fn(ShardId) -> bool) -> bool {
        self.waiting
            .front()
            .is_some_and(|(_, first, _)| first.is_sparse() || !first.shards().any(is_saturated))
    }

    fn pop(&mut self, all_bytes: &mut usize, now_us: u64) -> (Ticket, Prepared) {
        if !self.is_overdue(now_us) {
            self.served.add(now_us, DEADLINE_US);
        }
        let (ticket, request, arrived_us) = self.waiting.pop_front().expect("an empty queue has no turn");
        (self.bytes, *all_bytes) = (self.bytes - request.size_bytes(), *all_bytes - request.size_bytes());
        (ticket, Prepared { waited_us: now_us.saturating_sub(arrived_us), ..request })
    }
}

/// One node's queues. Its host keeps them beside the replica, so that other threads can fill them.
pub struct Admission {
    own: ShardId,
    turn_requests: usize,
    by_shard: BTreeMap<QueueId, Queue>,
    /// The queues that are not empty, in the order of their turns.
    turns: VecDeque<QueueId>,
    bytes: usize,
}

impl Admission {
    /// For a node of the shard `own`. Only a slower processor needs other `turn_requests` than [`TURN_REQUESTS`].
    pub fn new(own: ShardId, turn_requests: usize) -> Self {
        Self { own, turn_requests, by_shard: BTreeMap::new(), turns: VecDeque::new(), bytes: 0 }
    }

    fn queue_of(own: ShardId, request: &Prepared) -> QueueId {
        let shard = request.shards().next().filter(|_| request.part(own).is_none()).unwrap_or(own);
        QueueId { shard, is_sparse: request.is_sparse(), writes: request.writes }
    }

    /// Takes out the requests for which there is no room.
    pub fn refuse(&mut self, requests: &mut Vec<(Ticket, Prepared)>, now_us: u64) -> Vec<(Ticket, Prepared)> {
        let is_refused = |(_, request): &mut (_, Prepared)| {
            let queue = self.by_shard.entry(Self::queue_of(self.own, request)).or_default();
            let is_reserved = request.is_sparse() && queue.bytes < SPARSE_BYTES;
            queue.turns_away(request.writes, now_us) || (self.bytes + queue.bytes > MAX_BYTES && !is_reserved)
        };
        requests.extract_if(.., is_refused).collect()
    }

    /// Puts requests in their queues.
    pub fn push(&mut self, requests: Vec<(Ticket, Prepared)>, now_us: u64) {
        for (ticket, request) in requests {
            let id = Self::queue_of(self.own, &request);
            let queue = self.by_shard.entry(id).or_default();
            self.turns.extend(queue.waiting.is_empty().then_some(id));
            self.bytes += request.size_bytes();
            queue.bytes += request.size_bytes();
            queue.waiting.push_back((ticket, request, now_us));
        }
    }

    /// Passes one turn's requests to `take`. One that was queued after `now_us` waits for the next turn, since at this turn's time it could
    /// find a key alive that had ended before it was sent.
    pub(crate) fn take(
        &mut self,
        now_us: u64,
        is_saturated: impl Fn(ShardId) -> bool,
        mut take: impl FnMut(Ticket, Prepared),
    ) {
        let Self { by_shard, turns, bytes, .. } = self;
        let (floor_bytes, mut taken, mut skipped) = (bytes.saturating_sub(TURN_BYTES), 0, 0);
        while taken < self.turn_requests && *bytes >= floor_bytes && skipped < turns.len() {
            let id = turns.pop_front().expect("some queue has not been skipped");
            let queue = by_shard.get_mut(&id).expect("only a queue has turns");
            let has_arrived = queue.waiting.front().is_some_and(|&(.., arrived_us)| arrived_us <= now_us);
            if has_arrived && queue.may_move(&is_saturated) {
                let (ticket, request) = queue.pop(bytes, now_us);
                (taken, skipped) = (taken + 1, 0);
                take(ticket, request);
            } else {
                skipped += 1;
            }
            turns.extend((!queue.waiting.is_empty()).then_some(id));
        }
    }

    /// Removes a bounded number of overdue requests from the queues that are paused.
    pub(crate) fn expire(&mut self, is_saturated: impl Fn(ShardId) -> bool, now_us: u64) -> Vec<Ticket> {
        let Self { by_shard, turns, bytes, .. } = self;
        let mut expired = Vec::new();
        turns.retain(|id| {
            let queue = by_shard.get_mut(id).expect("only a queue has turns");
            while expired.len() < TURN_REFUSALS && queue.is_overdue(now_us) && !queue.may_move(&is_saturated)
            {
                expired.push(queue.pop(bytes, now_us).0);
            }
            !queue.waiting.is_empty()
        });
        expired
    }

    /// Whether [`take`](Self::take) would return any request.
    pub(crate) fn has_more(&self, is_saturated: impl Fn(ShardId) -> bool) -> bool {
        self.turns.iter().any(|id| self.by_shard[id].may_move(&is_saturated))
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Key, Op, SlotMap, Step, Transaction};

    use super::*;

    /// Requests with this ticket for these shards, of three.
    fn requests(ticket: Ticket, shards: &[ShardId], count: usize) -> Vec<(Ticket, Prepared)> {
        let slots = SlotMap::even(3);
        let step = |&shard| {
            let name = (0..).map(|n| format!("{n}")).find(|name| slots.shard_of(name.as_bytes()) == shard);
            Step { position: 0, key: Key::data(name.unwrap()), op: Op::Get }
        };
        let transaction = Transaction { steps: shards.iter().map(step).collect(), token: None };
        vec![(ticket, Prepared::new(transaction, &slots)); count]
    }

    #[test]
    fn only_sparse_requests_go_to_a_saturated_shard() {
        let (admission, mut sparse, mut taken) =
            (&mut Admission::new(0, TURN_REQUESTS), requests(1, &[1], 1), Vec::new());
        sparse[0].1.mark_sparse(true);
        admission
            .push([requests(0, &[1], 3), requests(0, &[0, 1], 3), sparse, requests(2, &[2], 1)].concat(), 0);
        admission.take(0, |shard| shard == 1, |ticket, _| taken.push(ticket));
        assert_eq!(taken, [1, 2]);
        assert!(!admission.has_more(|shard| shard == 1) && admission.has_more(|_| false));

        assert!(admission.expire(|shard| shard == 1, 1_000).is_empty());
        assert_eq!(admission.expire(|shard| shard == 1, 1_000_000), [0; 6]);
        assert!(!admission.has_more(|_| false));
    }

    #[test]
    fn a_flood_that_has_taken_all_the_memory_leaves_room_for_sparse_requests() {
        let (admission, mut large) = (&mut Admission::new(0, TURN_REQUESTS), requests(0, &[0], 1));
        large[0].1.bytes = MAX_BYTES + 1;
        admission.push(large, 0);
        let mut more = [requests(0, &[0], 1), requests(1, &[0], 1)].concat();
        more[1].1.mark_sparse(true);
        assert!(admission.refuse(&mut more, 0).iter().map(|(ticket, _)| *ticket).eq([0]));
    }

    #[test]
    fn work_for_other_shards_passes_a_hot_shards_overdue_queue() {
        for (own, hot, sound) in [(1, &[0, 1][..], &[0, 2][..]), (0, &[1], &[2]), (0, &[1], &[0])] {
            let (admission, now_us) = (&mut Admission::new(own, TURN_REQUESTS), 10_000_000);
            admission.push(requests(0, hot, 100 * TURN_REQUESTS), 0);
            let mut more = [requests(0, hot, 1), requests(1, sound, 1)].concat();
            let refused = admission.refuse(&mut more, now_us);
            assert!(refused.iter().map(|(ticket, _)| *ticket).eq([0]));

            admission.push(more, now_us);
            let mut taken = Vec::new();
            admission.take(now_us, |_| false, |ticket, _| taken.push(ticket));
            assert!(admission.has_more(|_| false));
            assert_eq!((&taken[..3], taken.len()), (&[0, 1, 0][..], TURN_REQUESTS));
        }
    }
}
