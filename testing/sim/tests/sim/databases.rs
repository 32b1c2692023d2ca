//! Numbered databases, with real frontends. Databases 1, 2 and 3 lie on shards 1, 0 and 2, and database 6 beside database 1.

use std::num::NonZeroUsize;

use skein_data::{Blob, Change, Database, Edit, EditOp, Handover, Timestamp};
use skein_protocol::{MoveOrder, NodeId};
use skein_sim::sessions::{Connection, Sessions};
use skein_sim::world::Device;
use skein_sim::{Run, seed_with_databases, seed_with_moves};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

impl Stage {
    fn new() -> TestResult<Self> {
        Ok(Self { cluster: TestCluster::with_delay(settings(3), 1_000)?, sessions: Sessions::default() })
    }

    fn run(&mut self, ms: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, ms * 1_000)?)
    }

    fn open(&mut self, commands: &str) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node("s0b")?);
        self.send(connection, commands).map(|()| connection)
    }

    fn send(&mut self, connection: Connection, commands: &str) -> TestResult {
        self.sessions.send(connection, &format!("{}\r\n", commands.replace("; ", "\r\n")));
        self.run(250)
    }

    /// Leaves out the replies that only agree.
    fn expect(&self, connection: Connection, expected: &str) -> TestResult {
        let texts = self.sessions.replies(connection).iter().map(|reply| &reply.text[..]);
        let found = Vec::from_iter(texts.filter(|text| !["+OK", "+QUEUED"].contains(text))).join("; ");
        ensure(found == expected, found)
    }

    fn ask(&mut self, commands: &str, expected: &str) -> TestResult {
        let connection = self.open(commands)?;
        self.expect(connection, expected)
    }

    fn order_move(&mut self, database: usize, (from, to): (&str, u16), bytes_per_s: u64) -> TestResult {
        let slot = Database::ALL[database].slot().ok_or("it has no slot")?;
        self.cluster.world.move_slots(node(from)?, MoveOrder { first: slot, last: slot, to, bytes_per_s });
        Ok(())
    }
}

#[test]
fn a_name_is_another_key_in_each_database() -> TestResult {
    let stage = &mut Stage::new()?;
    stage.ask("SET c 0; SELECT 1; SET c 1; SELECT 6; SET c 6; COPY c d", ":1")?;
    stage
        .ask("MGET c d; SELECT 1; MGET c d; SELECT 6; MGET c d", "*2 $1 0 $-1; *2 $1 1 $-1; *2 $1 6 $1 6")?;
    stage.ask(
        "KEYS *; SELECT 1; KEYS *; SELECT 6; DBSIZE; SELECT 2; RANDOMKEY",
        "*1 $1 c; *1 $1 c; :2; $-1",
    )?;
    let script = "EVAL \"return {redis.call('GET', 'c'), #redis.call('KEYS', '*')}\" 0";
    stage.ask(&format!("{script}; SELECT 6; {script}"), "*2 $1 0 :1; *2 $1 6 :2")?;
    let once = format!("MULTI; ONCE t SENT {}; INCR c; EXEC", stage.cluster.world.now_us() / 1_000);
    stage.ask(&format!("SELECT 1; {once}; SELECT 6; {once}; {once}"), "*2 +OK :2; *2 +OK :7; *2 +OK :7")
}

#[test]
fn a_flush_takes_only_its_own_database() -> TestResult {
    let stage = &mut Stage::new()?;
    let (fill, read) =
        ("SET c 0; SELECT 1; SET c 1; SELECT 6; SET c 6", "GET c; SELECT 1; GET c; SELECT 6; GET c");
    let cases = [
        ("FLUSHDB", "$-1; $1 1; $1 6"),
        ("SELECT 1; FLUSHDB", "$1 0; $-1; $1 6"),
        ("FLUSHALL", "$-1; $-1; $-1"),
    ];
    for (flush, left) in cases {
        stage.ask(fill, "")?;
        // The leaders answer first from their overlays, and then from their stores.
        for it in stage.cluster.world.nodes() {
            stage.cluster.world.stall(it, Device::Applier, 200_000);
        }
        stage.ask(&format!("{flush}; SELECT 0; {read}"), left)?;
        stage.ask(read, left)?;
    }
    stage.ask(fill, "")?;
    stage.ask(
        "MULTI; SELECT 1; SET d 1; SELECT 6; FLUSHDB; GET c; SELECT 1; MGET c d; EXEC",
        "*7 +OK +OK +OK +OK $-1 +OK *2 $1 1 $1 1",
    )
}

#[test]
fn a_watch_on_a_missing_key_sees_the_flush_of_its_own_database_only() -> TestResult {
    let stage = &mut Stage::new()?;
    for (others, reply) in
        [("SET k 0; FLUSHDB; SELECT 6; FLUSHDB", "*1 :0"), ("SELECT 1; SET k 1; FLUSHDB", "*-1")]
    {
        let watcher = stage.open("SELECT 1; WATCH k")?;
        stage.ask(others, "")?;
        stage.send(watcher, "MULTI; EXISTS k; EXEC")?;
        stage.expect(watcher, reply)?;
    }
    Ok(())
}

#[test]
fn a_blocks_select_lasts_only_if_that_commits() -> TestResult {
    let stage = &mut Stage::new()?;
    stage.ask("SET k 0; MULTI; SELECT 1; SET k 1; EXEC; GET k", "*2 +OK +OK; $1 1")?;
    stage.ask("MULTI; SELECT 1; EXEC NX k; GET k", "*-1; $1 0")
}

#[test]
fn a_resend_on_the_same_connection_finds_the_token_of_a_block_that_selects() -> TestResult {
    let stage = &mut Stage::new()?;
    let sent = stage.cluster.world.now_us() / 1_000;
    for (selected, sum) in [(6, "$-1; $-1"), (1, "$1 1; $-1")] {
        let block = format!("MULTI; ONCE t{selected} SENT {sent}; SELECT {selected}; INCR n{selected}; EXEC");
        stage.open(&format!("SELECT 1; {block}; {block}"))?;
        stage.ask(&format!("SELECT 1; GET n{selected}; SELECT 6; GET n{selected}"), sum)?;
    }
    Ok(())
}

/// The keys of the edits in an encoded change, as release 0.3.0 reads them. It knows no databases, and only the first four operations.
fn keys_read_by_old_release(bytes: &[u8]) -> Option<Vec<Blob>> {
    type Head = (Timestamp, u64, u64, i64, bool, Option<Handover>, bool);
    let ((_, count), mut rest) = postcard::take_from_bytes::<(Head, usize)>(bytes).ok()?;
    let mut keys = Vec::new();
    for _ in 0..count {
        let ((_, _, key), op) = postcard::take_from_bytes::<(u16, u32, Blob)>(rest).ok()?;
        op.first().filter(|&&tag| tag < 4)?;
        rest = postcard::take_from_bytes::<EditOp>(op).ok()?.1;
        keys.push(key);
    }
    Some(keys)
}

#[test]
fn a_reader_of_the_previous_release_reads_only_changes_of_database_0() -> TestResult {
    for numbers in [[0, 0], [0, 1], [1, 0], [15, 15], [1, 6]] {
        let mut change = Change::default();
        change.edits.extend(numbers.map(|number| Edit {
            member: 0,
            position: 0,
            database: Database::ALL[number],
            key: "k".into(),
            op: EditOp::Add(1),
        }));
        let bytes = postcard::to_stdvec(&change)?;
        ensure(postcard::from_bytes(&bytes) == Ok(change), numbers)?;
        let keys = keys_read_by_old_release(&bytes);
        ensure(keys == (numbers == [0, 0]).then(|| vec!["k".into(); 2]), (numbers, &keys))?;
    }
    Ok(())
}

#[test]
fn a_blocked_command_and_a_lifetime_keep_to_their_database_and_follow_it() -> TestResult {
    let stage = &mut Stage::new()?;
    let waiters = [stage.open("BLPOP c 0")?, stage.open("SELECT 1; BLPOP c 0")?];
    stage.ask("SET k 0; SELECT 6; RPUSH c 6; SELECT 1; SET k 1 PX 900", ":1")?;
    stage.order_move(1, ("s1a", 2), 1 << 30)?;
    stage.run(300)?;
    ensure(matches!(stage.cluster.world.move_results(), [Ok(_)]), stage.cluster.world.move_results())?;
    stage.ask("SELECT 1; GET k; RPUSH c 1", "$1 1; :1")?;
    stage.expect(waiters[0], "")?;
    stage.expect(waiters[1], "*2 $1 c $1 1")?;
    stage.run(1_500)?;
    stage.ask("GET k; SELECT 1; GET k", "$1 0; $-1")
}

#[test]
fn a_flush_during_its_databases_move_leaves_no_key_on_the_target() -> TestResult {
    let stage = &mut Stage::new()?;
    for wait_ms in (0..120).step_by(6) {
        stage.ask("SELECT 1; SET k 1", "")?;
        let from = stage.cluster.world.latest_map().shard_of(&Database::ALL[1].key(""));
        let flusher = stage.open("SELECT 1")?;
        stage.order_move(1, (&format!("s{from}a"), (from + 1) % 3), 1 << 30)?;
        stage.run(wait_ms)?;
        stage.send(flusher, "FLUSHDB")?;
        stage.run(3_000)?;
        stage.expect(flusher, "")?;
        stage.ask("SELECT 1; EXISTS k", ":0")?;
    }
    Ok(())
}

#[test]
fn a_flush_from_a_node_with_an_old_map_follows_its_database() -> TestResult {
    let stage = &mut Stage::new()?;
    let flusher = stage.open("SELECT 1; SET k 1")?;
    let has_moved = |stage: &Stage| stage.cluster.world.latest_map().shard_of(&Database::ALL[1].key("")) == 2;
    stage.order_move(1, ("s1a", 2), 1 << 30)?;
    let mut ms_left = 10_000;
    while !has_moved(stage) {
        ms_left -= 1;
        ensure(ms_left > 0, "no move")?;
        stage.run(1)?;
    }
    for other in stage.cluster.world.nodes() {
        stage.cluster.world.hold(other, node("s0b")?, 50_000);
    }
    stage.send(flusher, "FLUSHDB")?;
    stage.expect(flusher, "")?;
    stage.ask("SELECT 1; EXISTS k", ":0")
}

#[test]
fn a_database_needs_only_its_own_shard() -> TestResult {
    let stage = &mut Stage::new()?;
    stage.ask("SELECT 2; SET a 2", "")?;
    for others in stage.cluster.world.nodes().filter(|it| it.shard != 0) {
        (0..3).for_each(|replica| stage.cluster.world.cut(NodeId { shard: 0, replica }, others, 60_000_000));
    }
    let once = format!("MULTI; ONCE a SENT {}; GET a; EXEC", stage.cluster.world.now_us() / 1_000);
    let script = "EVAL \"return redis.call('KEYS', '*')\" 0";
    stage.ask(
        &format!("SELECT 2; KEYS *; DBSIZE; SCAN 0; RANDOMKEY; {once}; {script}; FLUSHDB; DBSIZE"),
        "*1 $1 a; :1; *2 $1 0 *1 $1 a; $1 a; *2 +OK $1 2; *1 $1 a; :0",
    )
}

#[test]
fn no_seed_with_databases_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let sweeps = [
        (600, skein_sim::run as fn(u64) -> Run),
        (300, |seed| skein_sim::run(seed_with_databases(seed_with_moves(seed - seed_with_databases(0))))),
        (300, |seed| skein_sim::run_lifetimes(seed, false)),
        (40, skein_sim::run_storage),
        (10, skein_sim::run_sessions),
    ];
    for (seeds, run) in sweeps {
        let seeds = seed_with_databases(0)..seed_with_databases(seeds);
        assert_eq!(skein_sim::sweep(seeds, NonZeroUsize::new(jobs).unwrap(), run, |_| {}).failures, []);
    }
}
