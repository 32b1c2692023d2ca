//! A key is refused only while a transaction in doubt holds it.

use skein_protocol::{Refusal, Ticket};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Shard 0 has voted on a write of `x0`, and hears nothing of its other shard for so long.
fn with_x0_in_doubt(for_ms: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s2a", "set x0 a, set x1 a")?;
    cluster.ask("s2a", "set x0 b, set x1 b")?;
    cluster.run(DELAY_US)?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.pause(node(name)?, for_ms * DELAY_US);
    }
    cluster.run(30 * DELAY_US)?;
    Ok(cluster)
}

fn is_blocked(cluster: &TestCluster, ticket: Ticket) -> bool {
    cluster.world.reply(ticket) == Some(&Err(Refusal::Blocked))
}

fn all_commit(cluster: &mut TestCluster, tickets: &[Ticket]) -> TestResult {
    cluster.run(1_000 * DELAY_US)?;
    tickets.iter().try_for_each(|&ticket| cluster.committed_after_us(ticket).map(drop))
}

#[test]
fn a_key_is_refused_quickly_during_a_long_doubt_and_not_after_it() -> TestResult {
    for steps in ["get x0", "append x0 c", "append x0 c, append x2 c"] {
        let mut cluster = with_x0_in_doubt(700)?;
        for within_ms in [470, 150] {
            let ticket = cluster.ask("s0b", steps)?;
            cluster.run(within_ms * DELAY_US)?;
            ensure(is_blocked(&cluster, ticket), (steps, cluster.world.reply(ticket)))?;
        }
        cluster.run(350 * DELAY_US)?;
        let tickets = [cluster.ask("s0b", steps)?, cluster.ask("s0b", steps)?];
        all_commit(&mut cluster, &tickets)?;
    }
    Ok(())
}

#[test]
fn a_short_doubt_does_not_pass_for_a_long_one_while_the_next_attempt_is_slow() -> TestResult {
    let mut cluster = with_x0_in_doubt(100)?;
    let tickets = [cluster.ask("s0b", "append x0 c")?, cluster.ask("s0b", "append x0 d")?];
    cluster.run(70 * DELAY_US)?;
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.stall(node(name)?, Device::Log, 350 * DELAY_US);
    }
    all_commit(&mut cluster, &tickets)
}

/// A debit of 6 is in doubt at a balance of 10. So a debit of 5 must wait for its outcome, but no other here depends on that.
#[test]
fn adds_that_a_doubt_cannot_affect_do_not_wait_behind_one_that_it_can() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    let debit =
        |amount: i64, to: &str| format!("require n0 >= {amount}, add n0 {}, add {to} {amount}", -amount);
    cluster.call("s2a", "add n0 10, add n1 0")?;
    cluster.ask("s2a", &debit(6, "n1"))?;
    cluster.run(DELAY_US)?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.pause(node(name)?, 2_000 * DELAY_US);
    }
    cluster.run(30 * DELAY_US)?;
    let dependent = cluster.ask("s2b", &debit(5, "n2"))?;
    for _ in 0..8 {
        cluster.run(11 * DELAY_US)?;
        for steps in [debit(2, "n2"), "add n0 2, add n2 -2".into()] {
            let ticket = cluster.ask("s2b", &steps)?;
            cluster.wait_for(ticket)?;
            let took_us = cluster.committed_after_us(ticket)?;
            ensure(took_us <= 4 * DELAY_US, (steps, took_us))?;
        }
    }
    ensure(cluster.outputs(dependent).is_none(), "that it has not waited")
}
