//! The line in which clients' requests wait for the event loop, and the rule for refusing them.
//!
//! The event loop serves other nodes first, and takes only so many new requests in a turn. So when it has too much
//! to do, the excess gathers here, where it has cost almost nothing yet, and what was admitted finishes at full speed.
//!
//! A long line is no reason to refuse: it may be a burst, such as all that gathered during a failover, and those
//! clients would rather wait. A line that grows *too* long, or never clears, is. From then until it has cleared it is
//! kept short. Reads are refused first, because a read usually begins a piece of work and a write usually ends one.

use std::collections::VecDeque;

use parking_lot::Mutex;
use skein_data::Transaction;
use skein_protocol::{Prepared, Ticket};

/// The most requests, and about the most bytes, that the event loop takes in one turn: a few milliseconds' work.
const TURN_REQUESTS: usize = 128;
const TURN_BYTES: usize = 1 << 20;

/// A line in which requests wait this long, or that has not been empty for this long, is no burst.
const BURST_WAIT_US: u64 = 500_000;
const BURST_US: u64 = 4_000_000;
const CLEARED_US: u64 = 200_000;

/// How long a standing line may be before reads are refused, and before all requests are.
const READS_WAIT_US: u64 = 6_000;
const WRITES_WAIT_US: u64 = 20_000;

/// A line that a few turns would clear is never too long, however slowly the machine runs.
const SHORT_REQUESTS: usize = 4 * TURN_REQUESTS;

/// The line is never longer than this, standing or not.
const MOST_BYTES: usize = 128 << 20;

#[derive(Default)]
pub(crate) struct Admission(Mutex<Line>);

#[derive(Default)]
struct Line {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    /// When it was last empty.
    since_us: u64,
    /// It has been found to be no burst since then.
    standing: bool,
    refused_us: u64,
}

struct Waiting {
    ticket: Ticket,
    transaction: Prepared,
    bytes: usize,
    came_us: u64,
}

/// What there is room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    Everything,
    Writes,
    Nothing,
}

impl Room {
    pub fn admits(self, transaction: &Transaction) -> bool {
        self == Self::Everything || (self == Self::Writes && transaction.writes())
    }
}

impl Admission {
    pub fn room(&self, now_us: u64) -> Room {
        let mut line = self.0.lock();
        let wait_us = line.waiting.front().map_or(0, |first| now_us.saturating_sub(first.came_us));
        let is_long = line.waiting.len() > SHORT_REQUESTS;
        line.standing |=
            is_long && (wait_us > BURST_WAIT_US || now_us.saturating_sub(line.since_us) > BURST_US);
        let standing = is_long && line.standing;
        if standing && wait_us > READS_WAIT_US {
            line.refused_us = now_us;
        }
        match wait_us {
            _ if line.bytes > MOST_BYTES => Room::Nothing,
            wait_us if standing && wait_us > WRITES_WAIT_US => Room::Nothing,
            wait_us if standing && wait_us > READS_WAIT_US => Room::Writes,
            _ => Room::Everything,
        }
    }

    pub fn push(&self, requests: Vec<(Ticket, Prepared)>, now_us: u64) {
        let waiting = |(ticket, transaction): (Ticket, Prepared)| Waiting {
            ticket,
            bytes: transaction.size_bytes(),
            transaction,
            came_us: now_us,
        };
        let requests: Vec<_> = requests.into_iter().map(waiting).collect();
        let mut line = self.0.lock();
        if line.waiting.is_empty() {
            // Refusing empties the line too, so it has cleared only if nothing was refused for a while.
            line.standing &= now_us.saturating_sub(line.refused_us) < CLEARED_US;
            line.since_us = now_us;
        }
        line.bytes += requests.iter().map(|request| request.bytes).sum::<usize>();
        line.waiting.extend(requests);
    }

    /// Gives up one turn's requests, and returns whether more are waiting.
    pub fn take(&self, mut take: impl FnMut(Ticket, Prepared)) -> bool {
        let mut line = self.0.lock();
        let floor_bytes = line.bytes.saturating_sub(TURN_BYTES);
        for _ in 0..TURN_REQUESTS {
            let Some(request) = line.waiting.pop_front() else { break };
            line.bytes -= request.bytes;
            take(request.ticket, request.transaction);
            if line.bytes < floor_bytes {
                break;
            }
        }
        !line.waiting.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn burst(count: usize) -> Vec<(Ticket, Prepared)> {
        vec![(0, Prepared::new(Transaction::default(), &skein_data::SlotMap::even(1))); count]
    }

    #[test]
    fn a_burst_is_admitted_but_a_standing_line_sheds_reads_and_then_writes() {
        let admission = Admission::default();
        admission.push(burst(TURN_REQUESTS), 0);
        admission.push(burst(10 * TURN_REQUESTS), BURST_WAIT_US);
        assert_eq!(admission.room(BURST_WAIT_US), Room::Everything);
        assert_eq!(admission.room(BURST_WAIT_US + 1), Room::Nothing);

        assert!(admission.take(|_, _| ()));
        assert_eq!(admission.room(BURST_WAIT_US + READS_WAIT_US), Room::Everything);
        assert_eq!(admission.room(BURST_WAIT_US + READS_WAIT_US + 1), Room::Writes);

        // Once it has cleared, it gets the benefit of the doubt again.
        while admission.take(|_, _| ()) {}
        admission.push(burst(10 * TURN_REQUESTS), BURST_US);
        assert_eq!(admission.room(BURST_US + BURST_WAIT_US), Room::Everything);
    }

    /// Keeps the line long but moving, so that nobody in it has waited for more than 30 ms. Returns the room at the end.
    fn keep_busy(admission: &Admission, from_us: u64, to_us: u64) -> Room {
        for now_us in (from_us..to_us).step_by(30_000) {
            let old = admission.0.lock().waiting.len();
            admission.push(burst(2 * SHORT_REQUESTS), now_us);
            (0..old / TURN_REQUESTS).for_each(|_| assert!(admission.take(|_, _| ())));
        }
        admission.room(to_us)
    }

    #[test]
    fn a_line_that_moves_but_never_clears_is_shed_after_four_seconds() {
        assert_eq!(keep_busy(&Admission::default(), 0, 3_990_000), Room::Everything);
        assert_eq!(keep_busy(&Admission::default(), 0, 4_020_000), Room::Nothing);
    }

    #[test]
    fn a_line_that_was_emptied_by_refusing_has_cleared_only_after_a_fifth_of_a_second() {
        for (calm_us, room) in [(199_000, Room::Nothing), (200_000, Room::Everything)] {
            let (admission, refused_us) = (Admission::default(), 4_020_000);
            assert_eq!(keep_busy(&admission, 0, refused_us), Room::Nothing);
            while admission.take(|_, _| ()) {}
            assert_eq!(keep_busy(&admission, refused_us + calm_us, refused_us + calm_us + 30_000), room);
        }
    }

    #[test]
    fn a_short_line_is_never_shed() {
        let admission = Admission::default();
        admission.push(burst(SHORT_REQUESTS), 0);
        assert_eq!(admission.room(100 * BURST_US), Room::Everything);
    }
}
