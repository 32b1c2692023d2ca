//! A large message on a slow link is not taken for a lost one, nor its sender for dead.
//!
//! Most of these tests give the links no speed. They hold back what would be queued, and say that something is arriving.

use skein_data::{Key, Token, TokenUse};
use skein_protocol::{Settings, Ticket, TxnId};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, logging_reads, node, settings};

const MS: u64 = 1_000;

/// Longer than every timer.
const TRANSFER_US: u64 = 3_000 * MS;

fn count(cluster: &TestCluster, text: &str) -> usize {
    cluster.lines.iter().filter(|line| line.text.starts_with(text)).count()
}

/// A token on shard 1 of three. Without one, a small write that is this late is refused.
fn token() -> Option<Token> {
    let purpose = TokenUse::Once { fingerprint: Default::default() };
    Some(Token { key: Key::token("{c}"), sent_ms: None, purpose })
}

/// All that the leader s0a sends to `follower` waits behind a large block.
fn send_block(cluster: &mut TestCluster, follower: &str, for_us: u64) -> TestResult {
    cluster.world.hold(node("s0a")?, node(follower)?, for_us);
    cluster.world.hint_arriving(node("s0a")?, node(follower)?, None, for_us);
    Ok(())
}

/// The bulk link from `from` to `to` is busy with one message, which may answer a `read`.
fn transfer(cluster: &mut TestCluster, from: &str, to: &str, read: Option<TxnId>, for_us: u64) -> TestResult {
    cluster.world.hold_bulk(node(from)?, node(to)?, for_us);
    cluster.world.hint_arriving(node(from)?, node(to)?, read, for_us);
    Ok(())
}

/// A shard whose leader has begun to send a write of 7 MB to its followers.
fn replicating() -> TestResult<(TestCluster, Ticket)> {
    let (mut cluster, value) =
        (TestCluster::new(Settings::new(settings(2).slots, 3))?, "v".repeat(1_000_000));
    let steps = Vec::from_iter((0..7).map(|n| format!("set k{n}x0 {value}")));
    let ticket = cluster.ask("s1b", &steps.join(", "))?;
    for follower in ["s0b", "s0c"] {
        send_block(&mut cluster, follower, TRANSFER_US)?;
    }
    Ok((cluster, ticket))
}

#[test]
fn a_block_that_is_long_on_its_way_causes_no_election() -> TestResult {
    let (mut cluster, _) = replicating()?;
    cluster.run(TRANSFER_US + 500 * MS)?;
    ensure(count(&cluster, "(Campaigned)") + count(&cluster, "(QuorumLost)") == 0, "an election")
}

/// Probes share the link with the large message, and where that has deep buffers they are late.
#[test]
fn a_node_that_exchanges_a_large_message_with_a_leader_does_not_depose_it() -> TestResult {
    let (delegate, leader) = (node("s2b")?, node("s1a")?);
    for (from, to) in [(delegate, leader), (leader, delegate)] {
        for token in [None, token()] {
            let (mut cluster, is_late) = (TestCluster::new(settings(3))?, token.is_none() && to == leader);
            cluster.world.hold(from, to, TRANSFER_US);
            cluster.world.hint_arriving(from, to, None, TRANSFER_US);
            let ticket = cluster.ask_under(token, "s2b", "set x1 a")?;
            cluster.run(TRANSFER_US + 500 * MS)?;
            ensure(count(&cluster, "(Campaigned)") == 0, (from, to))?;
            let reply = cluster.world.reply(ticket);
            match is_late {
                true => ensure(matches!(reply, Some(Err(_))), reply)?,
                false => cluster.committed_after_us(ticket).map(drop)?,
            }
        }
    }
    Ok(())
}

#[test]
fn a_write_is_not_refused_because_its_block_is_long_on_its_way() -> TestResult {
    let (mut cluster, ticket) = replicating()?;
    cluster.run(TRANSFER_US + 500 * MS)?;
    cluster.committed_after_us(ticket).map(drop)
}

#[test]
fn a_leader_that_dies_in_the_middle_of_a_block_is_replaced() -> TestResult {
    let (mut cluster, leader) = (TestCluster::new(settings(1))?, node("s0a")?);
    for (follower, other) in [("s0b", "s0c"), ("s0c", "s0b")] {
        send_block(&mut cluster, follower, 500 * MS)?;
        // What comes from anybody else is no heartbeat.
        cluster.world.hint_arriving(node(other)?, node(follower)?, None, TRANSFER_US);
    }
    cluster.run(500 * MS)?;
    cluster.world.crash(leader, 0);
    cluster.run(500 * MS)?;
    ensure(cluster.world.leader(0).is_some_and(|new| new != leader), cluster.world.leader(0))
}

#[test]
fn a_recovering_replica_waits_for_a_block_that_is_long_on_its_way() -> TestResult {
    let (mut cluster, absent) = (TestCluster::new(settings(1))?, node("s0c")?);
    cluster.world.crash(absent, 0);
    cluster.ask("s0a", &format!("set x0 {}", "v".repeat(1_000_000)))?;
    cluster.run(100 * MS)?;
    cluster.world.start(absent);
    for source in ["s0a", "s0b"] {
        transfer(&mut cluster, source, "s0c", None, TRANSFER_US)?;
    }
    cluster.run(1_000 * MS)?;
    cluster.lines.clear();
    cluster.run(TRANSFER_US)?;
    ensure(count(&cluster, "(RecoveryCopied)") > 0, "that nothing was copied")?;
    ensure(count(&cluster, "from s0c: promise") == 0, "another round, whose block would take as long again")
}

/// Each attempt to copy the block takes 50 s, which is longer than the first waits for it.
#[test]
fn a_recovering_replica_copies_a_block_however_slow_its_link_is() -> TestResult {
    let (mut cluster, absent) = (TestCluster::new(settings(1))?, node("s0c")?);
    cluster.world.crash(absent, 0);
    cluster.ask("s0a", &format!("set x0 {}", "v".repeat(1_000_000)))?;
    cluster.run(100 * MS)?;
    cluster.world.start(absent);
    let mut arrives_us = 0;
    for _ in 0..2_000 {
        // Another round asks for the block anew.
        if arrives_us == 0 || count(&cluster, "from s0c: promise") > 0 {
            arrives_us = cluster.world.now_us() + 50_000 * MS;
            for source in ["s0a", "s0b"] {
                transfer(&mut cluster, source, "s0c", None, 50_000 * MS)?;
            }
        }
        cluster.lines.clear();
        cluster.run(100 * MS)?;
        if count(&cluster, "(RecoveryCopied)") > 0 {
            return ensure(cluster.world.now_us() >= arrives_us, "that the block was not held back");
        }
    }
    Err("the block is never copied".into())
}

/// Submits a write at s2b, with a large part for shard 1.
fn write(cluster: &mut TestCluster) -> TestResult<Ticket> {
    write_under(None, 10_000, cluster)
}

fn write_under(token: Option<Token>, bytes: usize, cluster: &mut TestCluster) -> TestResult<Ticket> {
    cluster.ask_under(token, "s2b", &format!("set x0 a, set x1 {}", "v".repeat(bytes)))
}

#[test]
fn a_transaction_is_not_abandoned_while_its_part_arrives() -> TestResult {
    let cases = [(300 * MS, None, 10_000), (TRANSFER_US, token(), 10_000), (TRANSFER_US, None, 1_000_000)];
    for (for_us, token, bytes) in cases {
        let mut cluster = TestCluster::new(settings(3))?;
        transfer(&mut cluster, "s2b", "s1a", None, for_us)?;
        let ticket = write_under(token, bytes, &mut cluster)?;
        cluster.run(for_us + 100 * MS)?;
        ensure(count(&cluster, "(Abandoned") == 0, for_us)?;
        cluster.committed_after_us(ticket)?;
    }
    Ok(())
}

#[test]
fn a_transaction_is_abandoned_once_its_part_stops_arriving() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    transfer(&mut cluster, "s2b", "s1a", None, 300 * MS)?;
    cluster.world.cut(node("s2b")?, node("s1a")?, TRANSFER_US);
    write(&mut cluster)?;
    cluster.run(300 * MS)?;
    cluster.world.crash(node("s2b")?, 0);
    cluster.run(400 * MS)?;
    ensure(count(&cluster, "(AbandonedUnknown)") == 1, "that it still waits")
}

#[test]
fn a_transaction_of_a_former_process_is_abandoned_whatever_its_successor_sends() -> TestResult {
    let (mut cluster, delegate) = (TestCluster::new(settings(3))?, node("s2b")?);
    cluster.world.cut(delegate, node("s1a")?, 20 * MS);
    cluster.ask("s2b", "set x0 a, set x1 a")?;
    cluster.run(5 * MS)?;
    cluster.world.crash(delegate, 0);
    cluster.world.start(delegate);
    // The next leader inherits the transaction, and so cannot abandon it.
    cluster.world.crash(node("s0a")?, 0);
    cluster.world.hint_arriving(delegate, node("s1a")?, None, 10 * TRANSFER_US);
    cluster.run(TRANSFER_US)?;
    let other = cluster.ask("s0b", "set x0 b")?;
    cluster.run(1_000 * MS)?;
    cluster.committed_after_us(other).map(drop)
}

#[test]
fn a_transaction_whose_part_arrives_holds_up_nobody() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    transfer(&mut cluster, "s2b", "s1a", None, TRANSFER_US)?;
    write(&mut cluster)?;
    cluster.run(200 * MS)?;
    let other = cluster.ask("s0b", "set x0 b")?;
    cluster.run(250 * MS)?;
    cluster.committed_after_us(other).map(drop)
}

fn with_large_value(settings: Settings) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings)?;
    write(&mut cluster)?;
    cluster.run(100 * MS)?;
    // So the next read has its watermarks.
    cluster.call("s2b", "get y0, get y1")?;
    Ok(cluster)
}

/// Submits a read at s2b, and returns its first attempt.
fn read(cluster: &mut TestCluster, steps: &str) -> TestResult<(Ticket, TxnId)> {
    let ticket = cluster.ask("s2b", steps)?;
    cluster.run(DELAY_US / 2)?;
    Ok((ticket, cluster.world.last_attempt(ticket).ok_or("nothing was sent")?))
}

#[test]
fn a_read_is_not_given_up_while_its_reply_arrives() -> TestResult {
    for (settings, steps) in
        [(settings(3), "get x1"), (settings(3), "get x0, get x1"), (logging_reads(3), "get x0, get x1")]
    {
        let mut cluster = with_large_value(settings)?;
        let (ticket, id) = read(&mut cluster, steps)?;
        transfer(&mut cluster, "s1a", "s2b", Some(id), TRANSFER_US)?;
        cluster.run(TRANSFER_US + 100 * MS)?;
        cluster.committed_after_us(ticket)?;
    }
    Ok(())
}

#[test]
fn a_decided_read_is_not_repeated_while_its_reply_may_be_queued() -> TestResult {
    let mut cluster = with_large_value(logging_reads(3))?;
    let (ticket, id) = read(&mut cluster, "get x0, get x1")?;
    transfer(&mut cluster, "s1a", "s2b", None, 400 * MS)?;
    cluster.run(500 * MS)?;
    ensure(cluster.committed_after_us(ticket)? > 400 * MS, "that the reply was not held")?;
    ensure(cluster.world.last_attempt(ticket) == Some(id), "another attempt")
}

#[test]
fn a_read_is_refused_in_time_while_other_replies_arrive() -> TestResult {
    for (settings, steps) in
        [(settings(3), "get x1"), (settings(3), "get x0, get x1"), (logging_reads(3), "get x0, get x1")]
    {
        let mut cluster = with_large_value(settings)?;
        let (ticket, id) = read(&mut cluster, steps)?;
        transfer(&mut cluster, "s1a", "s2b", Some(TxnId { sequence: id.sequence + 100, ..id }), TRANSFER_US)?;
        cluster.run(900 * MS)?;
        ensure(matches!(cluster.world.reply(ticket), Some(Err(_))), cluster.world.reply(ticket))?;
    }
    Ok(())
}

/// Submits `steps` while a write of `bytes` to other keys is replicated at 120 Mbit/s, and returns how long they take.
fn delay_beside_write_us(bytes: usize, steps: &str) -> TestResult<u64> {
    let mut cluster = TestCluster::new(Settings::new(settings(1).slots, 3))?;
    for follower in ["s0b", "s0c"] {
        cluster.world.limit_speed(node("s0a")?, node(follower)?, 15);
    }
    let large = Vec::from_iter((0..7).map(|n| format!("set k{n}x0 {}", "v".repeat(bytes / 7))));
    let large = cluster.ask("s0a", &large.join(", "))?;
    cluster.run(20 * MS)?;
    let small = cluster.ask("s0a", steps)?;
    cluster.run(TRANSFER_US)?;
    ensure(count(&cluster, "(Campaigned)") == 0, "an election")?;
    cluster.committed_after_us(large)?;
    cluster.committed_after_us(small)
}

#[test]
fn a_write_of_a_megabyte_on_a_slow_link_delays_others_little() -> TestResult {
    for steps in ["set y0 a", "get y0"] {
        let delay_us = delay_beside_write_us(1 << 20, steps)?;
        ensure(delay_us < 250 * MS, (steps, delay_us))?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/large-write-on-slow-link-delays-others.md`.
#[test]
#[should_panic(expected = "a small write was delayed")]
fn the_largest_write_on_a_slow_link_delays_small_writes_little() {
    let delay_us = delay_beside_write_us(7 << 20, "set y0 a").unwrap();
    assert!(delay_us < 250 * MS, "a small write was delayed by {delay_us} µs");
}

/// The same bug.
#[test]
#[should_panic(expected = "a read was delayed")]
fn the_largest_write_on_a_slow_link_delays_reads_little() {
    let delay_us = delay_beside_write_us(7 << 20, "get y0").unwrap();
    assert!(delay_us < 250 * MS, "a read was delayed by {delay_us} µs");
}
