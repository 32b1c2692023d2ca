//! A TTL starts between its request and its reply, and a suspended machine shortens neither that nor the life of a token.

use skein_data::{Answer, Deadline, ExpiryOp, Key, Op, Output, Step, Token, TokenUse, Transaction};
use skein_protocol::{Prepared, Settings, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::unchecked::{UncheckedCluster, key, nodes};

const DAY_MS: u64 = 86_400_000;

fn submit(cluster: &mut UncheckedCluster, key: Key, op: Op, token: Option<Token>) -> u64 {
    let transaction = Transaction { steps: vec![Step { position: 0, key, op }], token };
    cluster.submit(nodes(1, "a")[0], Prepared::new(transaction, &settings(2).slots))
}

#[test]
fn a_sleep_that_a_wrong_clock_has_measured_ends_no_lifetime_and_no_token() {
    for (replicas, sleepers) in [(3, "a"), (3, "bc"), (3, "abc"), (1, "a")] {
        let mut cluster = UncheckedCluster::new(Settings::new(settings(2).slots, replicas));
        let (delegate, seat) = (nodes(1, "a")[0], key(&settings(2).slots, 0));
        let count = |cluster: &mut UncheckedCluster| {
            let purpose = TokenUse::Once { fingerprint: 1 };
            let token = Token { key: Key::token(seat.name.clone()), sent_ms: Some(1_000), purpose };
            let counter = Key::data([b"{", &seat.name[..], b"}n"].concat());
            let ticket = submit(cluster, counter, Op::Increment(1), Some(token));
            cluster.answer(ticket, 1_000)
        };
        let hold =
            ExpiryOp::Set { value: "ann".into(), condition: None, deadline: Some(Deadline::In(9_000)) };
        let counted = count(&mut cluster);
        assert!(counted.is_some());
        cluster.ask(delegate, &[0], hold.into(), 1_000);
        for _ in 0..3 {
            cluster.wall_us += DAY_MS * 1_000;
            cluster.suspend(&nodes(0, sleepers), 10, DAY_MS);
            cluster.run(1_000);
            if sleepers == "bc" {
                cluster.isolated.extend(nodes(0, "a"));
                cluster.run(1_000);
            }
            assert_eq!(count(&mut cluster), counted, "{sleepers}");
        }
        for found in [Output::String("ann".into()), Output::Nil] {
            let answer = cluster.ask(delegate, &[0], Op::Get, 1_000);
            assert_eq!(answer, Some(Answer::Committed(vec![(0, found)])), "{sleepers}");
            cluster.run(6_100);
        }
    }
}

#[test]
fn a_write_that_has_waited_for_suspended_machines_does_not_look_new() {
    for (replicas, sleepers) in [(3, "abc"), (1, "a")] {
        let mut cluster = UncheckedCluster::new(Settings::new(settings(2).slots, replicas));
        assert!(cluster.set(nodes(1, "a")[0], &[0], "kept", 1_000));
        submit(&mut cluster, key(&settings(2).slots, 0), Op::Set("late".into()), None);
        cluster.suspend(&nodes(0, sleepers), 4_000, 0);
        cluster.run(1_000);
        assert_eq!(cluster.reads(nodes(0, "a")[0], "kept"), Some(true), "{sleepers}");
    }
}

const TTL_MS: u64 = 2_000;

/// `send` gives `seat0` its TTL, and makes that request wait for at least `waits_ms`. The key must end [`TTL_MS`] after a moment between
/// the request and the reply. It is read every millisecond from before the first such end to after the last.
fn check_ttl_starts_in_between(
    waits_ms: u64,
    send: impl Fn(&mut TestCluster) -> TestResult<Ticket>,
) -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set old0 a for 900000, set old1 a for 900000")?;
    let ticket = send(&mut cluster)?;
    cluster.wait_for(ticket)?;
    let (took_us, answered_us) = (cluster.committed_after_us(ticket)?, cluster.world.now_us());
    let asked = cluster.lines.iter().find(|line| line.text.starts_with(&format!("is asked #{ticket}:")));
    let asked_us = asked.ok_or("it was never asked")?.at_us;
    ensure(took_us >= waits_ms * 1_000, ("it has not waited", took_us))?;
    cluster.run(asked_us + TTL_MS * 1_000 - 10 * DELAY_US - answered_us)?;
    // A change of leader adds a message delay, and the shard counts whole milliseconds.
    let (first_us, last_us) = (asked_us + TTL_MS * 1_000, asked_us + took_us + TTL_MS * 1_000 + 2 * DELAY_US);
    let mut reads = Vec::new();
    while cluster.world.now_us() < last_us + 10 * DELAY_US {
        reads.push((cluster.world.now_us(), cluster.ask("s1c", "get seat0")?));
        cluster.run(DELAY_US)?;
    }
    for (sent_us, read) in reads {
        let is_gone = cluster.wait_for(read)? == [Output::Nil];
        ensure(
            !is_gone || sent_us + cluster.committed_after_us(read)? >= first_us,
            ("it has ended early", sent_us),
        )?;
        ensure(is_gone || sent_us <= last_us, ("it has ended late", sent_us))?;
    }
    Ok(())
}

fn hold(cluster: &mut TestCluster, from: &[&str], to: &str) -> TestResult {
    for from in from {
        cluster.world.hold(node(from)?, node(to)?, 60 * DELAY_US);
    }
    Ok(())
}

#[test]
fn a_ttl_starts_between_request_and_reply_if_its_block_waits_for_another_shard() -> TestResult {
    for held in [["s0a", "s0b"], ["s0a", "s0c"]] {
        for rest in ["", " for 500", " for 500, get old0, get old1"] {
            check_ttl_starts_in_between(55, |cluster| {
                hold(cluster, &held, "s1a")?;
                cluster.ask("s0b", &format!("set seat0 ann for {TTL_MS}, set sold1 a{rest}"))
            })?;
        }
    }
    Ok(())
}

#[test]
fn and_if_its_script_waits_for_its_decider() -> TestResult {
    let source =
        format!("redis.call('SET', KEYS[1], 'ann', 'PX', {TTL_MS}) return redis.call('INCR', KEYS[2])");
    check_ttl_starts_in_between(55, |cluster| {
        hold(cluster, &["s0a", "s0b", "s0c"], "s1a")?;
        cluster.eval("s1b", &source, &["seat0", "sold1"].map(String::from))
    })
}

#[test]
fn and_if_its_write_waits_for_a_lock() -> TestResult {
    check_ttl_starts_in_between(20, |cluster| {
        cluster.ask("s0b", "get seat0, set sold1 a")?;
        cluster.run(3 * DELAY_US / 2)?;
        hold(cluster, &["s1a", "s1b", "s1c"], "s0a")?;
        cluster.ask("s0c", &format!("set seat0 ann for {TTL_MS}"))
    })
}

#[test]
fn and_if_its_leader_dies() -> TestResult {
    for (steps, after_us) in ["", ", set sold1 a"].into_iter().flat_map(|it| [(it, 500), (it, 1_500)]) {
        check_ttl_starts_in_between(0, |cluster| {
            let ticket = cluster.ask("s1b", &format!("set seat0 ann for {TTL_MS}{steps}"))?;
            cluster.run(after_us)?;
            cluster.world.crash(node("s0a")?, 0);
            Ok(ticket)
        })?;
    }
    Ok(())
}
