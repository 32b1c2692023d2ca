//! Sequences of faults that random faults would hardly ever line up, or that go beyond one bad disk.
//!
//! Halfway through a round the nemesis pauses, and each shard runs these scenarios on its own thread while the clients
//! continue. A scenario begins and ends with a healthy shard on sound disks. It fails only if the shard stays down when
//! it should serve. The checkers decide whether the replies were right.

mod bad_disks;
mod outage;
mod runner;

use std::time::{Duration, Instant};

pub use self::runner::{ScenarioLog, Scenarios};
use crate::error::Halt;

impl Scenarios<'_> {
    /// Takes turns with the scenarios, and begins none after `duration`. Between them the shards go through each at least once.
    pub fn run(&mut self, duration: Duration) -> Result<(), Halt> {
        let (started, config) = (Instant::now(), self.cluster.config());
        let least = if config.shards.len() == 1 { 2 } else { 1 };
        for turn in (0..).take_while(|&turn| turn < least || started.elapsed() < duration) {
            if (turn + usize::from(self.shard)) % 2 == 1 && config.replicas() > 1 {
                self.outage()?;
            } else {
                [2, config.replicas(), 2].into_iter().try_for_each(|least| self.bad_disks(least))?;
            }
        }
        Ok(())
    }
}
