//! One shard's line of requests, and the rule for refusing them.
//!
//! A long line is no reason to refuse: it may be a burst, such as all that gathered during a failover, and those
//! clients would rather wait. A line that grows *too* long, or never clears, is. From then until it has cleared it is
//! kept short. Reads are refused first, because a read usually begins a piece of work and a write usually ends one.

use std::collections::VecDeque;

use crate::{Prepared, Ticket};

/// A line in which requests wait this long, or that has not been empty for this long, is no burst.
const BURST_WAIT_US: u64 = 500_000;
const BURST_US: u64 = 4_000_000;
const CLEARED_US: u64 = 200_000;

/// How long a standing line may be before reads are refused, and before all requests are.
const READS_WAIT_US: u64 = 6_000;
const WRITES_WAIT_US: u64 = 20_000;

/// A line that a few turns would clear is never too long, however slowly the machine runs.
const SHORT_TURNS: usize = 4;

/// However small its requests are, each takes a kilobyte or so.
const MAX_REQUESTS: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Line {
    short_requests: usize,
    waiting: VecDeque<Waiting>,
    pub bytes: usize,
    /// When it was last empty.
    since_us: u64,
    /// It has been found to be no burst since then.
    standing: bool,
    refused_us: u64,
}

struct Waiting {
    ticket: Ticket,
    transaction: Prepared,
    came_us: u64,
}

/// What there is room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Room {
    Everything,
    Writes,
    Nothing,
}

impl Line {
    pub fn new(turn_requests: usize) -> Self {
        Self { short_requests: SHORT_TURNS * turn_requests, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn first(&self) -> Option<&Prepared> {
        self.waiting.front().map(|waiting| &waiting.transaction)
    }

    pub fn is_overdue(&self, now_us: u64) -> bool {
        self.waiting.front().is_some_and(|waiting| now_us.saturating_sub(waiting.came_us) > BURST_WAIT_US)
    }

    pub fn room(&mut self, now_us: u64) -> Room {
        if self.waiting.len() <= self.short_requests {
            return Room::Everything;
        }
        if self.waiting.len() >= MAX_REQUESTS {
            return Room::Nothing;
        }
        let wait_us = now_us.saturating_sub(self.waiting[0].came_us);
        self.standing |= wait_us > BURST_WAIT_US || now_us.saturating_sub(self.since_us) > BURST_US;
        if !self.standing || wait_us <= READS_WAIT_US {
            return Room::Everything;
        }
        self.refused_us = now_us;
        if wait_us > WRITES_WAIT_US { Room::Nothing } else { Room::Writes }
    }

    pub fn push(&mut self, ticket: Ticket, transaction: Prepared, now_us: u64) {
        if self.is_empty() {
            // Refusing empties the line too, so it has cleared only if nothing was refused for a while.
            self.standing &= now_us.saturating_sub(self.refused_us) < CLEARED_US;
            self.since_us = now_us;
        }
        self.bytes += transaction.size_bytes();
        self.waiting.push_back(Waiting { ticket, transaction, came_us: now_us });
    }

    pub fn pop(&mut self) -> Option<(Ticket, Prepared)> {
        let Waiting { ticket, transaction, .. } = self.waiting.pop_front()?;
        self.bytes -= transaction.size_bytes();
        Some((ticket, transaction))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TURN_REQUESTS;

    const SHORT_REQUESTS: usize = SHORT_TURNS * TURN_REQUESTS;

    fn burst(line: &mut Line, count: usize, now_us: u64) {
        let request = Prepared::new(skein_data::Transaction::default(), &skein_data::SlotMap::even(1));
        (0..count).for_each(|_| line.push(0, request.clone(), now_us));
    }

    /// Gives up one turn's requests, and returns whether more are waiting.
    fn turn(line: &mut Line) -> bool {
        (0..TURN_REQUESTS).for_each(|_| drop(line.pop()));
        !line.is_empty()
    }

    #[test]
    fn a_burst_is_admitted_but_a_standing_line_sheds_reads_and_then_writes() {
        let line = &mut Line::new(TURN_REQUESTS);
        burst(line, TURN_REQUESTS, 0);
        burst(line, 10 * TURN_REQUESTS, BURST_WAIT_US);
        assert_eq!(line.room(BURST_WAIT_US), Room::Everything);
        assert_eq!(line.room(BURST_WAIT_US + 1), Room::Nothing);

        assert!(turn(line));
        assert_eq!(line.room(BURST_WAIT_US + READS_WAIT_US), Room::Everything);
        assert_eq!(line.room(BURST_WAIT_US + READS_WAIT_US + 1), Room::Writes);

        // Once it has cleared, it gets the benefit of the doubt again.
        while turn(line) {}
        burst(line, 10 * TURN_REQUESTS, BURST_US);
        assert_eq!(line.room(BURST_US + BURST_WAIT_US), Room::Everything);
    }

    /// Keeps the line long but moving, so that nobody in it has waited for more than 30 ms. Returns the room at the end.
    fn keep_busy(line: &mut Line, from_us: u64, to_us: u64) -> Room {
        for now_us in (from_us..to_us).step_by(30_000) {
            let old = line.waiting.len();
            burst(line, 2 * SHORT_REQUESTS, now_us);
            (0..old / TURN_REQUESTS).for_each(|_| assert!(turn(line)));
        }
        line.room(to_us)
    }

    #[test]
    fn a_line_that_moves_but_never_clears_is_shed_after_four_seconds() {
        assert_eq!(keep_busy(&mut Line::new(TURN_REQUESTS), 0, 3_990_000), Room::Everything);
        assert_eq!(keep_busy(&mut Line::new(TURN_REQUESTS), 0, 4_020_000), Room::Nothing);
    }

    #[test]
    fn a_line_that_was_emptied_by_refusing_has_cleared_only_after_a_fifth_of_a_second() {
        for (calm_us, room) in [(199_000, Room::Nothing), (200_000, Room::Everything)] {
            let (line, refused_us) = (&mut Line::new(TURN_REQUESTS), 4_020_000);
            assert_eq!(keep_busy(line, 0, refused_us), Room::Nothing);
            while turn(line) {}
            assert_eq!(keep_busy(line, refused_us + calm_us, refused_us + calm_us + 30_000), room);
        }
    }

    #[test]
    fn a_short_line_is_never_shed() {
        let line = &mut Line::new(TURN_REQUESTS);
        burst(line, SHORT_REQUESTS, 0);
        assert_eq!(line.room(100 * BURST_US), Room::Everything);
    }
}
