//! When a frontend hands connections to another, and which.
//!
//! Every frontend in use costs its own wake-ups, so clients stay at the first for as long as it copes. That frontend's thread is
//! also the event loop's, so when it is busy they all leave. Any other busy frontend gives half of the difference to one that
//! has clearly less to do, and two frontends that could be one become one.
//! Loads are processor time, not time on the clock: on a machine that has no core to spare, more threads do not help.
//!
//! Floods have frontends apart. Those run at a lower priority and are always behind, so they are no place for other clients.

use std::cmp::Reverse;

/// The frontend for the clients that a flood displaces, and the first of those for floods.
pub(super) const QUIET_FRONTEND: usize = 1;
pub(super) const FLOOD_FRONTEND: usize = 2;

/// Above this load a frontend's requests begin to queue at every hiccup.
pub(super) const BUSY_PERCENT: u64 = 50;
/// A smaller difference is not worth a move.
const UNEVEN_PERCENT: u64 = 20;
/// Far enough below [`BUSY_PERCENT`] that a steady load does not part and join frontends by turns.
const JOIN_PERCENT: u64 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Move {
    pub to: usize,
    /// How much of its work the frontend gives away.
    pub percent: u64,
}

/// What frontend `me` should do, given the share of a core that each has used of late.
pub(super) fn plan(me: usize, is_flooded: bool, loads_percent: &[u64]) -> Option<Move> {
    let own = loads_percent[me];
    let first = if is_flooded { FLOOD_FRONTEND } else { 0 };
    let mut frontends = loads_percent.iter().copied().enumerate().skip(first);
    if own > BUSY_PERCENT {
        if me == 0 {
            return Some(Move { to: QUIET_FRONTEND, percent: 100 });
        }
        let (to, load) =
            frontends.find(|&(to, load)| to > 0 && load + UNEVEN_PERCENT < own && load < BUSY_PERCENT)?;
        return Some(Move { to, percent: 50 * (own - load) / own });
    }
    frontends
        .find(|&(to, load)| to < me && own + load < JOIN_PERCENT)
        .map(|(to, _)| Move { to, percent: 100 })
}

/// The connections, each given with its recent work, that come closest to `percent` of `all`.
pub(super) fn pick(mut connections: Vec<(usize, u64)>, all: u64, percent: u64) -> Vec<usize> {
    if percent < 100 {
        // A little too much will do, or one of two like connections would never go.
        let mut left = all * percent / 100;
        let slack = left / 4;
        // One that does far less than the others is not worth moving, perhaps into a flood.
        let least = all / (4 * connections.len().max(1) as u64);
        connections.sort_unstable_by_key(|&(_, work)| Reverse(work));
        connections.retain(|&(_, work)| {
            let goes = work > least && left > 0 && work <= left + slack;
            left = left.saturating_sub(if goes { work } else { 0 });
            goes
        });
    }
    connections.into_iter().map(|(key, _)| key).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frontends_part_only_when_busy_and_join_when_quiet() {
        assert_eq!(plan(0, false, &[50, 0, 0]), None);
        assert_eq!(plan(0, false, &[80, 0, 0]), Some(Move { to: 1, percent: 100 }));
        assert_eq!(plan(1, false, &[0, 80, 0, 0]), Some(Move { to: 2, percent: 50 }));
        assert_eq!(plan(1, false, &[0, 80, 40, 0]), Some(Move { to: 2, percent: 25 }));
        assert_eq!(plan(1, false, &[0, 80, 55, 0]), Some(Move { to: 3, percent: 50 }));
        assert_eq!(plan(1, false, &[0, 100]), None);
        assert_eq!(plan(1, false, &[20, 20, 0]), None);
        assert_eq!(plan(2, false, &[40, 10, 10]), Some(Move { to: 1, percent: 100 }));
        assert_eq!(plan(0, false, &[1, 1, 1]), None);
    }

    #[test]
    fn a_flood_stays_away_from_the_calm_frontends() {
        assert_eq!(plan(2, true, &[0, 0, 80, 0]), Some(Move { to: 3, percent: 50 }));
        assert_eq!(plan(3, true, &[0, 0, 10, 10]), Some(Move { to: 2, percent: 100 }));
        assert_eq!(plan(2, true, &[0, 0, 10, 0]), None);
    }

    #[test]
    fn a_connection_that_is_nearly_all_of_the_load_stays() {
        assert_eq!(pick(vec![(0, 100)], 100, 50), [0; 0]);
        assert_eq!(pick(vec![(0, 90), (1, 10), (2, 0)], 100, 50), [1]);
        assert_eq!(pick(vec![(0, 99), (1, 1)], 100, 50), [0; 0]);
        assert_eq!(pick(vec![(0, 51), (1, 49)], 100, 50), [0]);
        assert_eq!(pick((0..100).map(|key| (key, 1)).collect(), 100, 25).len(), 25);
        assert_eq!(pick(vec![(0, 100), (1, 0)], 100, 100), [0, 1]);
    }
}
