//! One generator's share of the main job's arrivals. They depend on the seed alone, never on the answers.

use std::time::Duration;

use crate::plan::{BUSIEST_SHARD, Plan, WIDEST};

#[derive(Clone, Copy)]
pub struct Arrival {
    /// The intended start, from the start of the run.
    pub due: Duration,
    pub variant: usize,
    pub is_measured: bool,
    pub width: usize,
    /// The train's shard comes first.
    pub shards: [usize; WIDEST],
}

pub struct Arrivals<'a> {
    plan: &'a Plan,
    /// Which of the generators this is, from 0.
    rank: usize,
    rng: fastrand::Rng,
    slice: usize,
    into_slice: Duration,
}

impl<'a> Arrivals<'a> {
    pub fn new(plan: &'a Plan, rank: usize) -> Self {
        let seed = xxhash_rust::xxh3::xxh3_64_with_seed(&rank.to_le_bytes(), plan.seed);
        Self { plan, rank, rng: fastrand::Rng::with_seed(seed), slice: 0, into_slice: Duration::ZERO }
    }

    /// The shards lie on a line, each as long as its share of the bookings, and every generator has an equal
    /// stretch of it. So a generator talks to few shards.
    fn home(&mut self) -> usize {
        let layout = self.plan.layout;
        let busiest_share = if layout.shards >= 4 { 2.5 } else { 1.0 } / layout.shards as f64;
        let point = (self.rank as f64 + self.rng.f64()) / layout.generators() as f64;
        if point < busiest_share {
            return BUSIEST_SHARD;
        }
        let among_others = (point - busiest_share) / (1.0 - busiest_share) * (layout.shards - 1) as f64;
        (1 + among_others as usize).min(layout.shards - 1)
    }
}

impl Iterator for Arrivals<'_> {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        let plan = self.plan;
        let variant = loop {
            let variant = *plan.schedule.get(self.slice)?;
            let rate = f64::from(plan.rate) * plan.variants[variant].load / plan.layout.generators() as f64;
            self.into_slice += Duration::from_secs_f64((1.0 - self.rng.f64()).ln().abs() / rate);
            if self.into_slice < plan.slice {
                break variant;
            }
            // Poisson arrivals have no memory, so the next slice may begin afresh at its own rate.
            (self.slice, self.into_slice) = (self.slice + 1, Duration::ZERO);
        };
        let width = plan.layout.shards.min(match self.rng.u8(..10) {
            0..7 => 1,
            7..9 => 2,
            _ => 3,
        });
        let mut shards = [self.home(); WIDEST];
        for place in 1..width {
            while shards[..place].contains(&shards[place]) {
                shards[place] = self.rng.usize(..plan.layout.shards);
            }
        }
        let due = plan.start_of(self.slice) + self.into_slice;
        Some(Arrival { due, variant, is_measured: plan.is_measured(self.into_slice), width, shards })
    }
}
