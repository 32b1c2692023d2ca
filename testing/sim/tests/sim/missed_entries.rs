//! A blocked reader gets the entries that are removed before it has read them, and no later reader does. One that misses them all the
//! same gets the next.

use skein_data::{Answer, Keep, NewId, Op, Step, StreamId, StreamOp, Transaction, Trim, Want};
use skein_protocol::{Command, Prepared};
use skein_sim::sessions::{Connection, Sessions};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::unchecked::{UncheckedCluster, key, nodes};

fn add(trim: Option<Trim>) -> Op {
    StreamOp::Add { id: NewId::Auto, words: vec!["f".into(), "v".into()], creates: true, trim }.into()
}

const TRIM: Trim = Trim { keep: Keep::Newest(0), lazy_limit: None };

/// A client waits while an entry is added, and removed through `writer`. That takes under 100 ms.
fn after_removal(removal: Op, writer: &str) -> UncheckedCluster {
    let mut cluster = UncheckedCluster::new(settings(2));
    let awaited = (key(&settings(2).slots, 0), Want::EntryAfter(StreamId::MIN));
    cluster.replica(nodes(0, "b")[0]).command(Command::Wait(1, vec![awaited]));
    cluster.run(10);
    for op in [add(None), removal] {
        assert!(matches!(cluster.ask(nodes(0, writer)[0], &[0], op, 40), Some(Answer::Committed(_))));
    }
    cluster.run(10);
    cluster
}

/// What a command finds that has been running for this long.
fn entries(cluster: &mut UncheckedCluster, within_ms: u64) -> usize {
    let (slots, missed) = (settings(2).slots, Op::missed([StreamId::MIN; 2], 9, within_ms * 1_000));
    let steps = [StreamOp::ALL.into(), missed].map(|op| Step { position: 0, key: key(&slots, 0), op }).into();
    let ticket = cluster.submit(nodes(0, "b")[0], Prepared::new(Transaction { steps, token: None }, &slots));
    let Some(Answer::Committed(outputs)) = cluster.answer(ticket, 1_000) else { panic!("no answer") };
    outputs[0].1.items().len()
}

#[test]
fn a_blocked_reader_gets_an_entry_that_is_removed_at_once() {
    for removal in [StreamOp::Trim(TRIM).into(), add(Some(TRIM)), Op::Delete, Op::Set("text".into())] {
        for writer in ["a", "c"] {
            assert_eq!(
                entries(&mut after_removal(removal.clone(), writer), 100),
                1,
                "{removal:?} at {writer}"
            );
        }
    }
}

#[test]
fn a_reader_that_came_after_the_removal_gets_nothing() {
    assert_eq!(entries(&mut after_removal(Op::Delete, "a"), 9), 0);
}

/// Clients of two shards. Shard 0 has `{b}`, with a stream and its group, and shard 1 has `{a}`.
struct Clients {
    cluster: TestCluster,
    sessions: Sessions,
}

const ONE_STREAM: &str = "XREAD BLOCK 0 STREAMS {b} 0";
const TWO_STREAMS: &str = "XREAD BLOCK 0 STREAMS {b}2 {b} 0 0";
const TWO_SHARDS: &str = "XREAD BLOCK 0 STREAMS {a} {b} 0 0";
const IN_GROUP: &str = "XREADGROUP GROUP g c BLOCK 0 STREAMS {b} >";
const ADD: &str = "XADD {b} 1-1 f first";

/// The longest that a removal waits for a silent reader on these links, with the sweep that ends its wait.
const WAIT_MS: u64 = 34;

impl Clients {
    fn new() -> TestResult<Self> {
        let mut clients = Self { cluster: TestCluster::new(settings(2))?, sessions: Sessions::default() };
        clients.send("s0a", &["XGROUP CREATE {b} g 0 MKSTREAM"], 50)?;
        Ok(clients)
    }

    fn send(&mut self, to: &str, commands: &[&str], run_ms: u64) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node(to)?);
        self.sessions.send(connection, &(commands.join("\r\n") + "\r\n"));
        self.sessions.run(&mut self.cluster.world, run_ms * DELAY_US)?;
        Ok(connection)
    }

    /// How long it takes until all these have succeeded.
    fn time_ms(&mut self, commands: &[&str], most_ms: u64) -> TestResult<u64> {
        let (began_us, writer) = (self.cluster.world.now_us(), self.send("s0b", commands, most_ms)?);
        let replies = self.sessions.replies(writer);
        ensure(
            replies.len() == commands.len() && !replies.iter().any(|it| it.text.starts_with('-')),
            replies.last(),
        )?;
        Ok((replies[commands.len() - 1].at_us - began_us) / DELAY_US)
    }
}

fn check_reader_gets_first_entry(read: &str, writes: &[&str]) -> TestResult {
    for [reader_at, writer_at] in [["s1b", "s0a"], ["s1b", "s0b"], ["s0a", "s1c"], ["s0c", "s1a"]] {
        let mut clients = Clients::new()?;
        let reader = clients.send(reader_at, &[read], 30)?;
        clients.send(writer_at, writes, 100 + 10 * writes.len() as u64)?;
        let replies = clients.sessions.replies(reader);
        let has_it = replies.iter().any(|reply| reply.text.contains("first"));
        ensure(has_it, ("the reader has missed it", read, writes.last(), reader_at, writer_at, replies))?;
    }
    Ok(())
}

/// The payload is a set with one member.
const RESTORE: &str = r#"RESTORE {b} 0 "\x02\x01\x01\x6d\x09\x00\x16\x0e\xe7\x9b\xb4\x00\xc6\x01" REPLACE"#;

const REMOVALS: [&str; 16] = [
    "XTRIM {b} MAXLEN 0",
    "XTRIM {b} MINID 2",
    "XDEL {b} 1-1",
    "DEL {b}",
    "SET {b} text EX 9",
    "EXPIRE {b} 0",
    "XADD {b} MAXLEN 1 2-1 f second",
    "XADD {b} MINID 2 2-1 f second",
    "EXPIREAT {b} 1",
    "PEXPIREAT {b} 0",
    "PEXPIRE {b} 1",
    "SET {b} text EXAT 1",
    "SET {b} text XX",
    RESTORE,
    "FLUSHALL",
    "DEL {a} {b}",
];

#[test]
fn every_kind_of_reader_gets_an_entry_that_the_next_command_removes() -> TestResult {
    for read in [ONE_STREAM, TWO_STREAMS, TWO_SHARDS, IN_GROUP] {
        REMOVALS.into_iter().try_for_each(|removal| check_reader_gets_first_entry(read, &[ADD, removal]))?;
    }
    Ok(())
}

/// Whether or not it misses the entry that `harm` adds and removes, a reader gets one reply. That has an entry, or says that its key has changed.
fn check_reader_goes_on(read: &str, harm: impl Fn(&mut Clients) -> TestResult) -> TestResult {
    let mut clients = Clients::new()?;
    let reader = clients.send("s1b", &[read], 30)?;
    harm(&mut clients)?;
    clients.send("s1c", &["TYPE {b}"], 1_200)?;
    let kind = clients.send("s1c", &["TYPE {b}"], 30)?;
    let is_stream = clients.sessions.replies(kind)[0].text == "+stream";
    let renewal = if is_stream { "PING" } else { "DEL {b}" };
    clients.send("s1c", &[renewal, "XADD {b} 3-1 f last"], 100)?;
    let is_right = |text: &str| match text.starts_with('-') {
        true => !is_stream && ["-WRONGTYPE", "-NOGROUP", "-UNBLOCKED"].iter().any(|it| text.starts_with(it)),
        false => ["first", "second", "last"].iter().any(|entry| text.contains(entry)),
    };
    let replies = clients.sessions.replies(reader);
    ensure(matches!(replies, [reply] if is_right(&reply.text)), (read, replies))
}

#[test]
fn a_reader_that_misses_a_removed_entry_gets_the_next() -> TestResult {
    let behind = [&["XADD {b}3 * f v", "XTRIM {b}3 MAXLEN 0"].repeat(60)[..], &[ADD, "DEL {b}"]].concat();
    // The simulator's check of expiry knows no Unix times.
    let removals = REMOVALS.into_iter().filter(|removal| !removal.contains("AT "));
    let mut writes = Vec::from_iter(removals.map(|removal| vec![ADD, removal]));
    writes.extend([
        behind,
        vec![
            "EVAL \"redis.call('XADD', '{b}', '1-1', 'f', 'first')\" 0",
            "EVAL \"redis.call('DEL', '{b}')\" 0",
        ],
        vec![ADD, "XADD {b} 2-1 f second", "XTRIM {b} MAXLEN 1"],
        vec![ADD, "RENAME {b} {b}x"],
        vec!["SADD {b}set m", ADD, "COPY {b}set {b} REPLACE"],
    ]);
    for read in [ONE_STREAM, TWO_STREAMS, TWO_SHARDS, IN_GROUP] {
        for writes in &writes {
            check_reader_goes_on(read, |clients| clients.send("s0b", writes, 0).map(drop))?;
        }
    }
    Ok(())
}

#[test]
fn so_does_one_that_misses_it_through_a_pause_or_a_failover() -> TestResult {
    for read in [ONE_STREAM, TWO_STREAMS, TWO_SHARDS, IN_GROUP] {
        for (writes, most_ms) in [([ADD, "XTRIM {b} MAXLEN 0"], 10 + WAIT_MS), (["PEXPIRE {b} 30", ADD], 20)]
        {
            for fails_over in [false, true] {
                check_reader_goes_on(read, |clients| {
                    clients.cluster.world.pause(node("s1b")?, 100 * DELAY_US);
                    clients.time_ms(&writes, most_ms)?;
                    if fails_over {
                        clients.cluster.world.crash(node("s0a")?, 0);
                    }
                    Ok(())
                })?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_slow_reader_of_one_stream_gets_an_entry_that_is_flushed() -> TestResult {
    let mut clients = Clients::new()?;
    let reader = clients.send("s1b", &[ONE_STREAM], 30)?;
    clients.cluster.world.pause(node("s1b")?, 100 * DELAY_US);
    clients.send("s0b", &[ADD, "FLUSHALL"], 200)?;
    let replies = clients.sessions.replies(reader);
    ensure(replies.iter().any(|reply| reply.text.contains("first")), replies)
}

#[test]
fn a_slow_reader_of_one_stream_gets_an_entry_that_a_contended_script_trims() -> TestResult {
    let script = "EVAL \"local n = redis.call('INCR', '{b}n') redis.call('XADD', '{b}', 'MAXLEN', 1, n, 'f', 'v') \
                  redis.call('SET', KEYS[1], 1)\" 1 {a}";
    // The first adds the entry, and the others contend to trim it.
    for gap_ms in 0..16 {
        let mut clients = Clients::new()?;
        clients.send("s0b", &[script], 50)?;
        let reader = clients.send("s1b", &["XREAD BLOCK 0 STREAMS {b} 1"], 30)?;
        clients.cluster.world.pause(node("s1b")?, 100 * DELAY_US);
        for (writer, run_ms) in [gap_ms, 0, 0, 200].into_iter().enumerate() {
            clients.send("s0b", &[&format!("{script}{writer}")], run_ms)?;
        }
        let replies = clients.sessions.replies(reader);
        ensure(replies.iter().any(|reply| reply.text.contains("2-0")), (gap_ms, replies))?;
    }
    Ok(())
}

#[test]
fn a_paused_reader_delays_only_the_removal_of_its_entry_and_briefly() -> TestResult {
    let others =
        ["XADD {b} MAXLEN 2 2-1 f second", "XDEL {b} 1-0", "EXPIRE {b} 9", "EXPIREAT {b} 9000000000"];
    // One of several shards waits for half as long.
    let removals =
        REMOVALS.map(|it| (it, if matches!(it, "FLUSHALL" | "DEL {a} {b}") { 20 } else { WAIT_MS }));
    for (write, wait_ms) in removals.into_iter().chain(others.map(|it| (it, 0))) {
        let time_ms = |read: &str| {
            let mut clients = Clients::new()?;
            clients.send("s1b", &[read], 30)?;
            clients.cluster.world.pause(node("s1b")?, 1_000 * DELAY_US);
            clients.time_ms(&[ADD, write], 12 + wait_ms)
        };
        let (free_ms, held_ms) = (time_ms("PING")?, time_ms(IN_GROUP)?);
        ensure(held_ms <= free_ms + wait_ms, (write, free_ms, held_ms))?;
    }
    Ok(())
}

#[test]
fn readers_that_keep_coming_take_a_small_share_of_a_writers_time() -> TestResult {
    let time_ms = |kept: u64| {
        let mut clients = Clients::new()?;
        for reader in ["s0a", "s0c", "s1a", "s1b", "s1c"] {
            clients.send(reader, &["XREAD BLOCK 0 STREAMS {b} $"; 1_500], 1)?;
        }
        let writer = clients.sessions.connect(&clients.cluster.world, node("s0b")?);
        for sent in 0..1_500 {
            clients.sessions.send(writer, &format!("XADD {{b}} MAXLEN {kept} * f v\r\n"));
            while clients.sessions.replies(writer).len() == sent {
                clients.sessions.run(&mut clients.cluster.world, DELAY_US)?;
            }
        }
        let replies = clients.sessions.replies(writer);
        TestResult::Ok((replies[1_499].at_us - replies[0].at_us) / DELAY_US)
    };
    let (free_ms, held_ms) = (time_ms(2)?, time_ms(1)?);
    ensure(held_ms < free_ms * 9 / 8 + 600, (free_ms, held_ms))
}

#[test]
#[should_panic(expected = "the reader has missed it")]
fn a_reader_gets_an_entry_from_a_pipeline_that_is_behind() {
    let earlier = ["XADD {b}3 * f v", "XTRIM {b}3 MAXLEN 0"].repeat(60);
    check_reader_gets_first_entry(ONE_STREAM, &[&earlier[..], &[ADD, "DEL {b}"]].concat()).unwrap();
}

#[test]
#[should_panic(expected = "the reader has missed it")]
fn a_reader_gets_an_entry_between_two_pipelined_scripts() {
    let scripts =
        ["EVAL \"redis.call('XADD', '{b}', '*', 'f', 'first')\" 0", "EVAL \"redis.call('DEL', '{b}')\" 0"];
    check_reader_gets_first_entry(ONE_STREAM, &scripts).unwrap();
}

#[test]
#[should_panic(expected = "the reader has missed it")]
fn a_paused_reader_in_a_group_gets_a_removed_entry() {
    let mut clients = Clients::new().unwrap();
    let reader = clients.send("s1b", &[IN_GROUP], 30).unwrap();
    clients.cluster.world.pause(node("s1b").unwrap(), 100 * DELAY_US);
    clients.time_ms(&[ADD, "XTRIM {b} MAXLEN 0"], 200).unwrap();
    assert!(!clients.sessions.replies(reader).is_empty(), "the reader has missed it");
}

#[test]
#[should_panic(expected = "the reader has missed it")]
fn a_reader_in_a_group_gets_a_removed_entry_that_is_not_the_newest() {
    check_reader_gets_first_entry(IN_GROUP, &[ADD, "XADD {b} 2-1 f second", "XTRIM {b} MAXLEN 1"]).unwrap();
}

#[test]
fn a_reader_in_a_group_gets_an_entry_of_a_stream_that_is_renamed() {
    check_reader_gets_first_entry(IN_GROUP, &[ADD, "RENAME {b} {b}x"]).unwrap();
}

#[test]
fn a_reader_of_two_streams_gets_an_entry_that_a_copy_replaces() {
    check_reader_gets_first_entry(TWO_STREAMS, &["SADD {b}set m", ADD, "COPY {b}set {b} REPLACE"]).unwrap();
}

#[test]
#[should_panic(expected = "the reader has missed it")]
fn a_paused_reader_gets_an_entry_of_a_stream_whose_earlier_lifetime_ends() {
    let mut clients = Clients::new().unwrap();
    let reader = clients.send("s1b", &[ONE_STREAM], 30).unwrap();
    clients.cluster.world.pause(node("s1b").unwrap(), 100 * DELAY_US);
    clients.time_ms(&["PEXPIRE {b} 30", ADD], 200).unwrap();
    assert!(!clients.sessions.replies(reader).is_empty(), "the reader has missed it");
}
