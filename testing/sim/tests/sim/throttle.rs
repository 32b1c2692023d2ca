//! Expensive work waits, and must not make cheap work wait with it.

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

/// The appends are cheap to take in, and wait to be run. The flush is expensive, and has to wait too.
#[test]
fn a_flush_does_not_keep_everybody_waiting_for_throttled_transactions() -> Outcome {
    let mut settings = settings(1);
    (settings.limits.expensive_bytes_per_us, settings.limits.block_bytes) = (32, 50_000);
    let (mut stage, large) = (Stage::new(settings)?, "v".repeat(50_000));
    for n in 0..50 {
        stage.ask("s0b", &format!("set k{n}x0 {large}"))?;
        stage.run(20 * DELAY_US)?;
    }
    let ask = |n| stage.ask("s0b", &format!("append k{n}x0 a"));
    let appends = (0..50).map(ask).collect::<Outcome<Vec<_>>>()?;
    stage.run(2 * DELAY_US)?;
    let flush = stage.ask("s0c", "flush")?;
    stage.run(600 * DELAY_US)?;
    let flush_us = stage.committed_after_us(flush)?;
    ensure(flush_us < 80 * DELAY_US, flush_us)?;
    appends.into_iter().try_for_each(|ticket| stage.committed_after_us(ticket).map(drop))?;
    Ok(stage.world.check_history()?)
}

#[test]
fn a_leader_has_time_to_move_a_large_request_but_not_for_ever() -> Outcome {
    for (value_bytes, silent_us, is_replaced) in
        [(1_000, 250_000, true), (1_000_000, 250_000, false), (1_000_000, 500_000, true)]
    {
        let (mut stage, leader, value) = (Stage::new(settings(1))?, node("s0a")?, "v".repeat(value_bytes));
        let steps: Vec<_> = (0..7).map(|n| format!("set k{n}x0 {value}")).collect();
        stage.ask("s0b", &steps.join(", "))?;
        stage.run(3 * DELAY_US)?;
        stage.world.pause(leader, silent_us);
        stage.run(600 * DELAY_US)?;
        ensure((stage.world.leader(0) != Some(leader)) == is_replaced, (value_bytes, silent_us))?;
    }
    Ok(())
}
