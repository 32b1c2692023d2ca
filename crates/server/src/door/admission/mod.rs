//! Where clients' requests wait for the event loop, or are refused.
//!
//! The event loop serves other nodes first, and takes only so many new requests in a turn. So when it has too much
//! to do, the excess gathers here, where it has cost almost nothing yet, and what was admitted finishes at full speed.
//!
//! Each shard has a [`line`](mod@line) of its own, and the lines take turns. So it is the work for a hot shard that waits and is
//! refused, and not whatever else comes through the same node. A request that touches the node's own shard stands in that
//! shard's line, since it costs the most there; any other in that of its first shard.

mod line;

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use skein_data::ShardId;
use skein_protocol::{Prepared, Ticket};

use self::line::{Line, Room};

/// The most requests, and about the most bytes, that the event loop takes in one turn: a few milliseconds' work.
const TURN_REQUESTS: usize = 128;
const TURN_BYTES: usize = 1 << 20;

/// The lines never hold more than this together, and none gets more while it has more than is free.
const MAX_BYTES: usize = 256 << 20;

pub(crate) struct Admission {
    own: ShardId,
    lines: Mutex<Lines>,
}

#[derive(Default)]
struct Lines {
    by_shard: BTreeMap<ShardId, Line>,
    /// The lines that are not empty, in the order of their turns.
    turns: VecDeque<ShardId>,
    bytes: usize,
}

impl Admission {
    pub fn new(own: ShardId) -> Self {
        Self { own, lines: Mutex::default() }
    }

    fn shard_of(&self, request: &Prepared) -> ShardId {
        request.shards().next().filter(|_| request.share(self.own).is_none()).unwrap_or(self.own)
    }

    /// Takes out the requests for which there is no room.
    pub fn refuse(&self, requests: &mut Vec<(Ticket, Prepared)>, now_us: u64) -> Vec<(Ticket, Prepared)> {
        let Lines { by_shard, bytes, .. } = &mut *self.lines.lock();
        let is_refused = |(_, request): &mut (_, Prepared)| {
            let line = by_shard.entry(self.shard_of(request)).or_default();
            match line.room(now_us) {
                _ if *bytes + line.bytes > MAX_BYTES => true,
                Room::Everything => false,
                Room::Writes => !request.writes(),
                Room::Nothing => true,
            }
        };
        requests.extract_if(.., is_refused).collect()
    }

    pub fn push(&self, requests: Vec<(Ticket, Prepared)>, now_us: u64) {
        let Lines { by_shard, turns, bytes } = &mut *self.lines.lock();
        for (ticket, request) in requests {
            let shard = self.shard_of(&request);
            let line = by_shard.entry(shard).or_default();
            turns.extend(line.is_empty().then_some(shard));
            *bytes += request.size_bytes();
            line.push(ticket, request, now_us);
        }
    }

    /// Gives up one turn's requests, and returns whether more are waiting.
    pub fn take(&self, mut take: impl FnMut(Ticket, Prepared)) -> bool {
        let Lines { by_shard, turns, bytes } = &mut *self.lines.lock();
        let floor_bytes = bytes.saturating_sub(TURN_BYTES);
        for _ in 0..TURN_REQUESTS {
            let Some(shard) = turns.pop_front() else { break };
            let line = by_shard.get_mut(&shard).expect("only a line has turns");
            let (ticket, request) = line.pop().expect("an empty line has no turn");
            turns.extend((!line.is_empty()).then_some(shard));
            *bytes -= request.size_bytes();
            take(ticket, request);
            if *bytes < floor_bytes {
                break;
            }
        }
        !turns.is_empty()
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
    fn work_for_other_shards_passes_a_hot_shards_standing_line() {
        for (own, hot, sound) in [(1, &[0, 1][..], &[0, 2][..]), (0, &[1], &[2]), (0, &[1], &[0])] {
            let (admission, now_us) = (Admission::new(own), 10_000_000);
            admission.push(requests(0, hot, 100 * TURN_REQUESTS), 0);
            let mut more = [requests(0, hot, 1), requests(1, sound, 1)].concat();
            let refused = admission.refuse(&mut more, now_us);
            assert!(refused.iter().map(|(ticket, _)| *ticket).eq([0]));

            admission.push(more, now_us);
            let mut taken = Vec::new();
            assert!(admission.take(|ticket, _| taken.push(ticket)));
            assert_eq!((&taken[..3], taken.len()), (&[0, 1, 0][..], TURN_REQUESTS));
        }
    }
}
