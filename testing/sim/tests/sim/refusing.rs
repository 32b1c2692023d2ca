//! A write is sent only to a shard that is known to have a leader, so that it can be refused otherwise.

use skein_protocol::Refusal;

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

#[test]
pub fn a_shard_has_long_had_no_majority() -> Outcome {
    for (survivor, dead) in [("s0a", ["s0b", "s0c"]), ("s0c", ["s0a", "s0b"])] {
        let mut stage = Stage::new(settings(2))?;
        for name in dead {
            stage.world.crash(node(name)?, 0);
        }
        stage.run(3_100 * DELAY_US)?;
        let asked = [(survivor, "set x0 a"), ("s1a", "set x0 a, set x1 a"), ("s1b", "set x0 a")];
        for (delegate, steps) in asked {
            let ticket = stage.ask(delegate, steps)?;
            stage.run(1_000 * DELAY_US)?;
            let reply = stage.world.reply(ticket);
            ensure(reply == Some(&Err(Refusal::Unreachable(0))), (delegate, reply))?;
        }
    }
    Ok(())
}

#[test]
fn only_the_first_write_after_a_silence_pays_a_round_trip() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    stage.run(5_000 * DELAY_US)?;
    for (delegate, delays) in [("s1a", 5), ("s1a", 3), ("s0a", 2)] {
        let ticket = stage.ask(delegate, "set x0 a")?;
        stage.run(1_500 * DELAY_US)?;
        assert_eq!(stage.committed_after_us(ticket)?, delays * DELAY_US);
    }
    Ok(())
}
