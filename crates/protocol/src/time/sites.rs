//! How far away the other [sites](crate::Geography) are.
//!
//! The least round trip to any node says little if some are at other sites. Timers that followed it would take a far leader for a
//! dead one, and its transactions for stalled ones. So they follow the **reach**: the least round trip to the farthest site that this
//! node waits for. Those are the sites of its leader, of the nodes that it has transactions with, and if it leads, of its nearest majority.
//! A far follower that no majority needs thus lengthens nothing.
//!
//! A site has many nodes, and so many samples. The least of them leaves out queues, which that of a single node would not.

use crate::{Geography, NodeId};

/// A minimum over the last one or two periods. A period ends at a sample.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Least {
    periods_us: [Option<u64>; 2],
    period_ends_us: u64,
}

impl Least {
    pub fn add(&mut self, sample_us: u64, now_us: u64, period_us: u64) {
        if now_us >= self.period_ends_us {
            *self = Self { periods_us: [None, self.periods_us[0]], period_ends_us: now_us + period_us };
        }
        self.periods_us[0] = Some(self.periods_us[0].unwrap_or(sample_us).min(sample_us));
    }

    pub fn us(self) -> Option<u64> {
        self.periods_us.into_iter().flatten().min()
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sites(Vec<Site>);

#[derive(Clone, Copy, Debug, Default)]
struct Site {
    round_trip: Least,
    /// Until then it counts as waited for, other than as the site of followers.
    needed_until_us: u64,
}

impl Sites {
    fn at(&mut self, site: u8) -> &mut Site {
        self.0.resize(self.0.len().max(usize::from(site) + 1), Site::default());
        &mut self.0[usize::from(site)]
    }

    pub fn on_pong(&mut self, site: u8, took_us: u64, now_us: u64, period_us: u64) {
        self.at(site).round_trip.add(took_us, now_us, period_us);
    }

    pub fn need(&mut self, site: u8, until_us: u64) {
        self.at(site).needed_until_us = until_us;
    }

    pub fn round_trip_us(&self, site: u8) -> Option<u64> {
        self.0.get(usize::from(site))?.round_trip.us()
    }

    /// The reach of a node that has these followers, of which it waits for the `nearest`.
    pub fn reach_us(
        &self,
        followers: impl Iterator<Item = NodeId>,
        nearest: usize,
        geography: &Geography,
        now_us: u64,
    ) -> u64 {
        let mut trips_us =
            Vec::from_iter(followers.filter_map(|node| self.round_trip_us(geography.of(node).site)));
        trips_us.sort_unstable();
        let needed = self.0.iter().filter(|site| now_us < site.needed_until_us);
        needed
            .filter_map(|site| site.round_trip.us())
            .chain(trips_us.into_iter().take(nearest))
            .max()
            .unwrap_or(0)
    }
}
