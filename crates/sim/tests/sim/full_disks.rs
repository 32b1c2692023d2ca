//! A shard without room on a majority of its disks deletes and reads, and refuses the rest.

use skein_protocol::Refusal;

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

/// Whether the steps are refused for shard 0's disks, rather than committed.
fn is_refused(stage: &mut Stage, delegate: &str, steps: &str) -> Outcome<bool> {
    let ticket = stage.ask(delegate, steps)?;
    stage.run(30 * DELAY_US)?;
    match stage.world.reply(ticket) {
        Some(Err(Refusal::DiskFull(0))) => Ok(true),
        _ => stage.committed_after_us(ticket).map(|_| false),
    }
}

#[test]
pub fn a_shard_grows_only_while_a_majority_has_room() -> Outcome {
    let cases: [(&[&str], &[&str], bool); 5] = [
        (&["s0a"], &[], false),
        (&["s0b"], &[], false),
        (&["s0b"], &["s0c"], true),
        (&["s0b", "s0c"], &[], true),
        (&["s0a", "s0b", "s0c"], &[], true),
    ];
    for (full, down, refuses) in cases {
        let mut stage = Stage::new(settings(2))?;
        for name in full {
            stage.world.fill_disk(node(name)?, 3_000 * DELAY_US);
        }
        for name in down {
            stage.world.crash(node(name)?, 0);
        }
        stage.run(1_100 * DELAY_US)?;
        for (delegate, steps, grows) in [
            ("s0a", "set x0 a", true),
            ("s1a", "set x1 a, add n0 1", true),
            ("s1a", "set x1 a, delete x0", false),
            ("s0a", "get x0, get x1", false),
            ("s0a", "flush", false),
        ] {
            ensure(is_refused(&mut stage, delegate, steps)? == (refuses && grows), (full, down, steps))?;
        }
        stage.run(3_000 * DELAY_US)?;
        ensure(!is_refused(&mut stage, "s1a", "set x0 a")?, "that it stays full")?;
    }
    Ok(())
}
