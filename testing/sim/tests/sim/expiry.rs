//! Expired keys do not pile up, however fast they are written.

use skein_data::{Deadline, ExpiryOp, Key, Step, Transaction};
use skein_sim::sessions::Sessions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const KEYS: usize = 3_000;

/// Writes [`KEYS`] keys that are due at once, with so many requests of so many keys under way. Returns the most that were stored,
/// and how long it took.
fn flood(requests: usize, keys: u32) -> TestResult<(usize, u64)> {
    let mut settings = settings(1);
    settings.timing.active_expiry_us = 4 * DELAY_US;
    settings.limits.expired_at_once = 2;
    let mut cluster = TestCluster::new(settings)?;
    cluster.run(600 * DELAY_US)?;
    let (leader, began_us) = (node("s0a")?, cluster.world.now_us());
    let (mut tickets, mut names, mut most) = (vec![None; requests], 0..KEYS, 0);
    while !names.is_empty() {
        for ticket in &mut tickets {
            if ticket.is_none_or(|ticket| cluster.world.reply(ticket).is_some()) && !names.is_empty() {
                let op =
                    ExpiryOp::Set { value: "1".into(), condition: None, deadline: Some(Deadline::In(1)) };
                let step = |(position, name): (u32, usize)| Step {
                    position,
                    key: Key::data(name.to_string()),
                    op: op.clone().into(),
                };
                let steps = (0..keys).zip(&mut names).map(step).collect();
                *ticket = cluster.world.submit(leader, Transaction { steps, token: None });
            }
        }
        cluster.run(DELAY_US)?;
        cluster.lines.clear();
        most = most.max(cluster.world.stored_deadlines(leader));
    }
    let took_us = cluster.world.now_us() - began_us;
    cluster.call("s0b", "set seat0 ann")?;
    cluster.run(3_000 * DELAY_US)?;
    ensure(cluster.world.stored_deadlines(leader) == 0, "keys are left")?;
    Ok((most, took_us))
}

#[test]
fn expiry_goes_as_fast_as_its_writers() -> TestResult {
    let (most, took_us) = flood(4, 8)?;
    ensure(most < 1_000 && took_us < 200 * DELAY_US, (most, took_us))
}

#[test]
fn writers_that_outrun_expiry_are_slowed() -> TestResult {
    let (most, took_us) = flood(8, 32)?;
    ensure(most < 1_000, (most, took_us))
}

#[test]
fn due_keys_in_doubt_hold_up_neither_writers_nor_expiry() -> TestResult {
    let mut settings = settings(2);
    settings.limits.expired_at_once = 1;
    let mut cluster = TestCluster::new(settings)?;
    let sets = |rest| Vec::from_iter((0..40).map(|number| format!("set due{number}x0 {rest}"))).join(", ");
    cluster.call("s0a", &format!("{}, set x1 a", sets("old for 1000")))?;
    cluster.ask("s0a", &format!("{}, set x1 b", sets("new")))?;
    cluster.run(DELAY_US)?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.pause(node(name)?, 60_000_000);
    }
    cluster.run(2_000_000)?;
    for _ in 0..250 {
        cluster.call("s0a", "set x0 a for 100")?;
    }
    cluster.run(1_000_000)?;
    let left = cluster.world.stored_deadlines(node("s0a")?);
    ensure(left == 40, left)
}

/// The frontend goes on while the event loop has lost its core, and queues a request that was sent after the key's end.
#[test]
fn a_turn_that_is_preempted_does_not_serve_a_later_request_at_its_own_time() -> TestResult {
    let (mut cluster, mut sessions) = (TestCluster::new(settings(1))?, Sessions::default());
    let client = sessions.connect(&cluster.world, node("s0a")?);
    sessions.send(client, "SET hold ann PX 50\r\n");
    sessions.run(&mut cluster.world, 40 * DELAY_US)?;
    cluster.world.preempt(node("s0a")?, 30 * DELAY_US);
    sessions.run(&mut cluster.world, 22 * DELAY_US)?;
    sessions.send(client, "GET hold\r\n");
    sessions.run(&mut cluster.world, 100 * DELAY_US)?;
    let replies = sessions.replies(client);
    ensure(replies.iter().map(|reply| &reply.text).eq(["+OK", "$-1"]), replies)
}
