//! See `journal/bugs/checker-counts-a-superseded-twin.md`.

use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestResult, node};
use crate::shard::Shard;

/// The first process waits for the last save of its recovery, while a second one recovers and then helps to commit.
fn recover_late(stalled_after_us: u64) -> TestResult {
    let (mut shard, twin) = (Shard::new(3)?, node("s0c")?);
    shard.0.world.crash(twin, 0);
    shard.0.world.duplicate(twin, [0, 0]);
    shard.0.world.start(twin);
    shard.0.run(stalled_after_us)?;
    shard.0.world.stall(twin, Device::Log, 1_000 * DELAY_US);
    shard.run(10)?;
    shard.0.world.duplicate(twin, [0, 0]);
    shard.0.world.start(twin);
    shard.run(1_200)?;
    shard.connect(&["ac"])?;
    shard.0.ask("s0a", "set x0 a")?;
    shard.run(100)
}

#[test]
#[should_panic(expected = "could be elected")]
fn a_superseded_twin_that_recovers_late_raises_no_alarm() {
    (0..30).try_for_each(|delays| recover_late(delays * DELAY_US + DELAY_US / 2)).unwrap();
}
