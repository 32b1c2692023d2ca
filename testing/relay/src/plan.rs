//! What all nodes of a run agree on: who is who, the variants, and the order of their turns.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

pub const REPLICAS: usize = 3;
/// The most shards that a booking has.
pub const WIDEST: usize = 3;
/// The shard that is home to the most bookings.
pub const BUSIEST_SHARD: usize = 0;
/// The bookings that are due this early in a run are also reported by themselves.
pub const OPENING: Duration = Duration::from_secs(5);

/// The nodes are numbered: each shard's replicas in turn, and then the generators.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub shards: usize,
    pub nodes: usize,
}

impl Layout {
    pub fn new(shards: usize, nodes: usize) -> Result<Self> {
        ensure!(shards > 0, "there must be a shard");
        let servers = shards * REPLICAS;
        ensure!(nodes > servers, "{shards} shards need {servers} servers and a generator, not {nodes} nodes");
        Ok(Self { shards, nodes })
    }

    pub fn servers(self) -> usize {
        self.shards * REPLICAS
    }

    pub fn generators(self) -> usize {
        self.nodes - self.servers()
    }

    /// The generator that also starts the run and gathers the records.
    pub fn coordinator(self) -> usize {
        self.nodes - 1
    }

    /// `None` for a generator.
    pub fn shard_of(self, node: usize) -> Option<usize> {
        (node < self.servers()).then_some(node / REPLICAS)
    }
}

/// The other two replicas of a server's shard.
pub fn fellows(server: usize) -> [usize; 2] {
    [1, 2].map(|step| server - server % REPLICAS + (server + step) % REPLICAS)
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "kebab-case")]
pub enum Topology {
    Mesh,
    Star,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "kebab-case")]
pub enum Read {
    Witnessed,
    Leader,
    None,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq)]
#[serde(rename_all = "kebab-case")]
pub enum Leading {
    BySaves,
    Fixed,
}

/// One design to measure. `plan.toml` explains the fields.
#[derive(Debug, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "kebab-case")]
pub struct Variant {
    pub topology: Topology,
    pub load: f64,
    pub read: Read,
    pub leaders: Leading,
    pub restarts: f64,
    pub leader_work_us: u16,
    pub follower_work_us: u16,
    pub round_gap_us: u16,
    pub server_nap_us: u16,
    pub generator_nap_us: u16,
}

impl Default for Variant {
    fn default() -> Self {
        Self {
            topology: Topology::Mesh,
            load: 1.0,
            read: Read::Witnessed,
            leaders: Leading::BySaves,
            restarts: 0.004,
            leader_work_us: 0,
            follower_work_us: 0,
            round_gap_us: 2000,
            server_nap_us: 250,
            generator_nap_us: 0,
        }
    }
}

pub fn micros(count: u16) -> Duration {
    Duration::from_micros(count.into())
}

#[derive(Debug)]
pub struct Plan {
    pub layout: Layout,
    pub names: Vec<String>,
    pub variants: Vec<Variant>,
    /// The variant of each slice.
    pub schedule: Vec<usize>,
    pub slice: Duration,
    pub rate: u32,
    pub seed: u64,
    /// How long the links lie unused before the first booking.
    pub idle: Duration,
}

impl Plan {
    pub fn new(
        text: &str,
        layout: Layout,
        rate: u32,
        slice: Duration,
        turns: u16,
        seed: u64,
    ) -> Result<Self> {
        let named: BTreeMap<String, Variant> = toml::from_str(text).context("the plan is not valid")?;
        ensure!(!named.is_empty(), "the plan has no variant");
        ensure!(rate > 0 && turns > 0, "--rate and --turns must be above 0");
        ensure!((0.01..=3600.0).contains(&slice.as_secs_f64()), "--slice must be from 10ms to 1h");
        for (name, variant) in &named {
            ensure!((0.001..=1000.0).contains(&variant.load), "{name}: load must be from 0.001 to 1000");
            ensure!((0.0..=0.5).contains(&variant.restarts), "{name}: restarts must be from 0 to 0.5");
        }
        let (names, variants): (Vec<_>, Vec<_>) = named.into_iter().unzip();
        // Every variant has a turn before any has its next, so a noisy minute falls on all alike.
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut order: Vec<usize> = (0..variants.len()).collect();
        let mut schedule = Vec::new();
        for _ in 0..turns {
            rng.shuffle(&mut order);
            schedule.extend(&order);
        }
        Ok(Self { layout, names, variants, schedule, slice, rate, seed, idle: Duration::ZERO })
    }

    /// Differs between nodes that were started with different options.
    pub fn fingerprint(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(format!("{self:?}").as_bytes())
    }

    pub fn start_of(&self, slice: usize) -> Duration {
        self.slice.mul_f64(slice as f64)
    }

    pub fn duration(&self) -> Duration {
        self.start_of(self.schedule.len())
    }

    /// Whether the wait of a booking that is due so far into its slice is reported. Early ones meet the previous
    /// variant's queues, and late ones the next variant's traffic.
    pub fn is_measured(&self, into_slice: Duration) -> bool {
        (0.15..0.95).contains(&into_slice.div_duration_f64(self.slice))
    }
}
