//! Of five replicas, only one that lags reaches a majority.

use skein_protocol::Settings;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;

/// The first leader, `a`, logs blocks that nobody gets. The others go on, and commit the write.
fn leave_a_behind(settings: Settings) -> TestResult<Shard> {
    let mut shard = Shard::new(5)?;
    shard.0 = TestCluster::new(Settings { replicas: 5, ..settings })?;
    shard.connect(&["bcde"])?;
    for delegate in ["s0a", "s0b"] {
        for _ in 0..20 {
            shard.0.ask(delegate, "add n0 1")?;
            shard.run(5)?;
        }
        shard.run(1_000)?;
    }
    shard.write("s0b")?;
    Ok(shard)
}

#[test]
fn it_replaces_its_own_blocks_in_many_steps_or_by_a_snapshot() -> TestResult {
    for needs_snapshot in [false, true] {
        let mut settings = settings(1);
        (settings.limits.block_bytes, settings.limits.retained_bytes) = (16, 0);
        let mut shard = leave_a_behind(settings)?;
        for name in ["s0b", "s0c", "s0d", "s0e"].into_iter().filter(|_| needs_snapshot) {
            shard.0.world.request_checkpoint(node(name)?);
        }
        shard.connect(&[])?;
        shard.run(2_000)?;
        shard.connect(&["ab", "ac"])?;
        shard.run(3_000)?;
        shard.read_the_write("s0a")?;
        let has_installed = shard.0.lines.iter().any(|line| line.text.contains("SnapshotInstalled"));
        ensure(has_installed == needs_snapshot, needs_snapshot)?;
        shard.find_the_write()?;
        shard.0.world.check_history()?;
    }
    Ok(())
}

/// `b` asks for the blocks that only `a` has. They come when `b` has others in their place, with a write that it does not know to be committed.
#[test]
fn a_late_answer_overwrites_no_commit() -> TestResult {
    let (mut shard, [a, b]) = (Shard::new(5)?, [node("s0a")?, node("s0b")?]);
    shard.connect(&[])?;
    shard.0.ask("s0a", "add n0 1")?;
    shard.run(3_000)?;
    shard.connect(&["ab"])?;
    shard.0.run_until("s0b", "LogBorrowed")?;
    shard.0.world.lengthen(a, b, 5_000 * DELAY_US);
    shard.run(3)?;

    // It gets the next leader's blocks by borrowing too, and so learns of no commit.
    shard.connect(&["ab", "cde"])?;
    shard.0.world.lengthen(a, b, 5_000 * DELAY_US);
    shard.run(400)?;
    shard.write("s0c")?;
    let leader = shard.0.world.leader(0).ok_or("no leader")?;
    shard.connect(&["ab", if leader == node("s0c")? { "bd" } else { "bc" }])?;
    shard.0.world.lengthen(a, b, 5_000 * DELAY_US);
    shard.run(3_000)?;
    let borrowed = shard.status("s0b")?.log_ballot;
    ensure(borrowed > shard.status("s0a")?.log_ballot, borrowed)?;
    shard.run(3_000)?;
    ensure(shard.status("s0b")?.log_ballot == borrowed, shard.status("s0b")?)?;
    ensure(!shard.0.lines.iter().any(|line| line.text.contains("LogTruncated")), "a log that was cut")?;
    shard.0.world.lengthen(a, b, 0);
    shard.find_the_write()
}
