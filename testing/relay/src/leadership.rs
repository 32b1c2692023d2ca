//! Who leads each shard, and when a leader hands over.
//!
//! There are no elections. Any replica serves what reaches it, and a server's packets say who leads its shard now.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::plan::{Leading, REPLICAS, fellows};

/// A leader stays at least this long.
const TENURE: Duration = Duration::from_secs(1);
/// A follower that has been silent for longer may be stalled, whatever it last said.
const SILENCE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub struct Term {
    number: u32,
    replica: usize,
}

/// The newest term of each shard that a node has heard of.
pub struct Leaders(Vec<Term>);

impl Leaders {
    pub fn new(shards: usize) -> Self {
        Self(vec![Term::default(); shards])
    }

    pub fn term(&self, shard: usize) -> Term {
        self.0[shard]
    }

    pub fn learn(&mut self, shard: usize, term: Term) {
        self.0[shard] = self.0[shard].max(term);
    }

    pub fn of(&self, shard: usize, leading: Leading) -> usize {
        match leading {
            Leading::BySaves => shard * REPLICAS + self.0[shard].replica,
            Leading::Fixed => shard * REPLICAS,
        }
    }
}

/// Compares a server's saves with its fellows'.
pub struct SaveTimes {
    me: usize,
    /// A moving average.
    pub own: Duration,
    reported: [Option<(Duration, Instant)>; REPLICAS],
    leads_since: Option<Instant>,
}

impl SaveTimes {
    pub fn new(me: usize) -> Self {
        Self { me, own: Duration::ZERO, reported: [None; REPLICAS], leads_since: None }
    }

    pub fn note_own(&mut self, took: Duration) {
        // One long stall is not a slow machine.
        self.own = (self.own * 63 + took.min(Duration::from_millis(20))) / 64;
    }

    pub fn note_fellow(&mut self, fellow: usize, average: Duration, now: Instant) {
        self.reported[fellow % REPLICAS] = Some((average, now));
    }

    /// Hands the shard to the quicker follower, if this server leads it and saves much more slowly.
    pub fn hand_over_if_slow(&mut self, leaders: &mut Leaders, now: Instant) -> bool {
        let shard = self.me / REPLICAS;
        if leaders.of(shard, Leading::BySaves) != self.me
            || now < *self.leads_since.get_or_insert(now) + TENURE
        {
            return false;
        }
        let recent = |fellow: usize| {
            let (average, heard) = self.reported[fellow % REPLICAS]?;
            (now < heard + SILENCE).then_some((average, fellow % REPLICAS))
        };
        let Some((best, replica)) = fellows(self.me).into_iter().filter_map(recent).min() else {
            return false;
        };
        let is_slow = self.own > best + best.max(Duration::from_millis(1));
        if is_slow {
            leaders.learn(shard, Term { number: leaders.term(shard).number + 1, replica });
            self.leads_since = None;
        }
        is_slow
    }
}
