//! What a node measures, and sends to the coordinator at the end.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::plan::WIDEST;

/// The main job's bound on a wait.
pub const BOUND_MS: f64 = 50.0;
const BUCKET_RATIO: f64 = 1.01;
const ENDLESS: i32 = i32::MAX;

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Record {
    pub variants: Vec<Figures>,
    pub handovers: u64,
    /// The bookings, or a server's parts of them, that the node gave up on.
    pub unfinished: usize,
}

impl Record {
    pub fn new(variants: usize) -> Self {
        Self { variants: vec![Figures::default(); variants], ..Self::default() }
    }
}

/// One variant at one node. Counts are of whole slices, and waits of their middles.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Figures {
    pub answered: u64,
    /// For bookings of one, two and three shards.
    pub attempts: [u64; WIDEST],
    /// The messages received from other shards, for the same.
    pub between_shards: [u64; WIDEST],
    pub all: Waits,
    pub cross_shard: Waits,
    /// Of cross-shard bookings whose train is on the busiest shard.
    pub at_busiest: Waits,
    /// Of all cross-shard bookings that are due in the run's opening, wherever in their slices.
    pub opening: Waits,
    /// From a booking's intended start to its real one.
    pub lateness: Waits,
    pub usage: Vec<Usage>,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Role {
    BusiestLeader,
    Leader,
    Follower,
    Generator,
}

/// What a machine used in one slice.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Usage {
    pub role: Role,
    pub seconds: f64,
    /// The node's reads and writes that carried bytes.
    pub packets: f64,
    /// The machine's TCP segments in and out, acks included.
    pub segments: f64,
    pub busy_seconds: f64,
    pub stolen_seconds: f64,
}

/// A histogram whose buckets are 1% wide. Bucket 0 ends exactly at the bound.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Waits(BTreeMap<i32, u64>);

impl Waits {
    /// `Duration::MAX` stands for no answer.
    pub fn add(&mut self, wait: Duration) {
        let ms = (wait.as_secs_f64() * 1e3).max(0.001);
        let bucket = (ms / BOUND_MS).log(BUCKET_RATIO).ceil() as i32;
        *self.0.entry(if wait == Duration::MAX { ENDLESS } else { bucket }).or_default() += 1;
    }

    pub fn merged<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for (&bucket, count) in parts.into_iter().flat_map(|part| &part.0) {
            *all.0.entry(bucket).or_default() += count;
        }
        all
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn over_bound(&self) -> u64 {
        self.0.range(1..).map(|(_, count)| count).sum()
    }

    /// In milliseconds, rounded up to a bucket's end. It is NaN if there are no waits.
    pub fn quantile(&self, share: f64) -> f64 {
        let rank = (self.count() as f64 * share).ceil() as u64;
        let mut seen = 0;
        let found = self.0.iter().find(|&(_, count)| {
            seen += count;
            seen >= rank
        });
        found.map_or(f64::NAN, |(&bucket, _)| BOUND_MS * BUCKET_RATIO.powi(bucket))
    }
}
