//! Neither a suspended machine nor a wait for its turn shortens what a transaction has given a key or a token.

use skein_data::{Answer, Deadline, ExpiryOp, Key, Op, Output, Step, Token, TokenUse, Transaction};
use skein_protocol::{Prepared, Settings};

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

/// Holds back one link of a block that gives a lifetime, and reads `unwritten` late in that wait.
fn check_lifetime_counts_from_turn(
    sold_for: &str,
    held: [&str; 2],
    (reader, unwritten): (&str, &str),
) -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set old0 a for 900000, set old1 a for 900000")?;
    for from in held {
        cluster.world.hold(node(from)?, node("s1a")?, 60 * DELAY_US);
    }
    let block = cluster.ask("s0b", &format!("set seat0 ann for 50, set sold1 a{sold_for}"))?;
    cluster.run(55 * DELAY_US)?;
    assert_eq!(cluster.call(reader, &format!("get {unwritten}"))?, [Output::Nil]);
    cluster.wait_for(block)?;
    ensure(cluster.left_ms("s0a", "seat0")? > 35, "a lifetime that began before its block took effect")
}

#[test]
fn a_lifetime_does_not_run_while_its_block_waits_for_another_shards_proposal() -> TestResult {
    check_lifetime_counts_from_turn("", ["s0a", "s0b"], ("s0a", "seat0"))
}

#[test]
fn a_lifetime_does_not_run_while_only_another_shard_waits() -> TestResult {
    check_lifetime_counts_from_turn("", ["s0a", "s0c"], ("s1a", "sold1"))
}

/// Both leaders want to vote last.
#[test]
fn a_lifetime_does_not_run_while_another_shard_waits_that_gives_one_too() -> TestResult {
    check_lifetime_counts_from_turn(" for 500", ["s0a", "s0c"], ("s1a", "sold1"))
}

/// Without a further round, each would be dated at the start of its span.
#[test]
fn nor_if_both_renew_a_lifetime() -> TestResult {
    check_lifetime_counts_from_turn(" for 500, get old0, get old1", ["s0a", "s0c"], ("s1a", "sold1"))
}

/// The shard that it has read may decide it last, and needs the other's vote for that.
#[test]
#[should_panic(expected = "a lifetime that began before")]
fn a_scripts_lifetime_does_not_run_while_its_decider_waits() {
    let left_ms = || {
        let mut cluster = TestCluster::new(settings(2))?;
        let source = "redis.call('SET', KEYS[1], 'ann', 'PX', 50) return redis.call('INCR', KEYS[2])";
        for from in ["s0a", "s0b", "s0c"] {
            cluster.world.hold(node(from)?, node("s1a")?, 30 * DELAY_US);
        }
        let script = cluster.eval("s1b", source, &["seat0", "sold1"].map(String::from))?;
        cluster.run(25 * DELAY_US)?;
        assert_eq!(cluster.call("s1a", "get sold1")?, [Output::Nil]);
        cluster.wait_for(script)?;
        cluster.left_ms("s0a", "seat0")
    };
    assert!(left_ms().unwrap() > 35, "a lifetime that began before its script took effect");
}

#[test]
fn a_lifetime_does_not_run_while_its_write_waits_for_a_lock() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0b", "set seat0 bob, set sold1 a")?;
    cluster.run(3 * DELAY_US / 2)?;
    for from in ["s1a", "s1b", "s1c"] {
        cluster.world.hold(node(from)?, node("s0a")?, 40 * DELAY_US);
    }
    cluster.call("s0c", "set seat0 ann for 30")?;
    let left_ms = cluster.left_ms("s0a", "seat0")?;
    ensure(left_ms > 20, left_ms)
}
