//! Blocking commands, with real frontends. The keys `b`, `c` and `a` lie on shards 0, 1 and 2.

use std::num::NonZeroUsize;

use skein_data::slot_of;
use skein_protocol::{MoveOrder, NodeId};
use skein_sim::sessions::{Connection, Leaving, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

/// Enough for a push, a wake-up and a pop. It is far less than any timer that makes up for a lost wake-up.
const SOON_MS: u64 = 60;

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

    fn send(&mut self, to: &str, command: &str) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node(to)?);
        self.sessions.send(connection, &format!("{command}\r\n"));
        self.run(SOON_MS).map(|()| connection)
    }

    fn expect(&self, connection: Connection, texts: &[&str]) -> TestResult {
        let replies = self.sessions.replies(connection);
        ensure(replies.iter().map(|reply| &reply.text).eq(texts), replies)
    }

    fn move_key(&mut self) -> TestResult {
        let order = MoveOrder { first: slot_of(b"b"), last: slot_of(b"b"), to: 1, bytes_per_s: 1 << 30 };
        self.cluster.world.move_slots(node("s0a")?, order);
        self.run(300)?;
        ensure(matches!(self.cluster.world.move_results(), [Ok(_)]), self.cluster.world.move_results())
    }

    /// Moves a key of shard 0 to shard 1, and returns before `s2b` has heard of that.
    fn move_unseen(&mut self, key: &[u8]) -> TestResult {
        let order = MoveOrder { first: slot_of(key), last: slot_of(key), to: 1, bytes_per_s: 1 << 30 };
        let moves = self.cluster.world.move_results().len();
        self.cluster.world.move_slots(node("s0a")?, order);
        while self.cluster.world.move_results().len() == moves {
            self.run(1)?;
        }
        let known = self.cluster.world.slot_map(node("s2b")?);
        ensure([key, b"f"].map(|key| known.shard_of(key)) == [0, 0], known)
    }

    fn deafen_shard(&mut self, shard: u16, for_us: u64) {
        self.cluster.world.nodes().filter(|it| it.shard != shard).for_each(|from| {
            (0..3).for_each(|replica| self.cluster.world.cut(from, NodeId { shard, replica }, for_us));
        });
    }

    fn push_reaches(&mut self, worker: Connection, extra_ms: u64) -> TestResult {
        self.send("s1c", "RPUSH b x")?;
        self.run(extra_ms)?;
        self.expect(worker, &["*2 $1 b $1 x"])
    }
}

#[test]
fn no_queue_seed_fails_and_they_replay() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = skein_sim::sweep(0..60, NonZeroUsize::new(jobs).unwrap(), skein_sim::run_queues, |_| {});
    assert_eq!(summary.failures, []);
    let traced = std::thread::spawn(|| skein_sim::trace_queues(1, &mut Vec::new()).unwrap());
    assert_eq!(skein_sim::run_queues(1), traced.join().unwrap());
}

#[test]
fn waiters_of_all_nodes_are_served_in_their_order_and_the_others_sleep_on() -> TestResult {
    let mut stage = Stage::new()?;
    let far = stage.send("s2b", "BLPOP a b 0")?;
    let near = stage.send("s0a", "BLPOP b 0")?;
    stage.run(10_000)?;
    stage.push_reaches(far, 0)?;
    stage.push_reaches(near, 0)
}

#[test]
fn a_push_between_the_attempt_and_the_wait_is_not_missed() -> TestResult {
    for after_ms in (0..12).step_by(2) {
        let mut stage = Stage::new()?;
        let (worker, producer) = (stage.send("s2b", "DEL b")?, stage.send("s0a", "DEL b")?);
        stage.sessions.send(worker, "BLPOP b 0\r\n");
        stage.run(after_ms)?;
        stage.sessions.send(producer, "RPUSH b x\r\n");
        stage.run(SOON_MS)?;
        stage.expect(worker, &[":0", "*2 $1 b $1 x"])?;
    }
    Ok(())
}

#[test]
fn a_wake_up_that_is_not_used_goes_to_the_next_waiter() -> TestResult {
    let mut stage = Stage::new()?;
    let (first, second) = (stage.send("s2b", "BLPOP a b 0")?, stage.send("s1b", "BLPOP b 0")?);
    stage.send("s1c", "MULTI\r\nRPUSH a y\r\nRPUSH b x\r\nEXEC")?;
    stage.expect(first, &["*2 $1 a $1 y"])?;
    stage.expect(second, &["*2 $1 b $1 x"])
}

#[test]
fn a_client_that_has_gone_takes_nothing_and_runs_nothing_more() -> TestResult {
    for leaving in [Leaving::Closes, Leaving::HalfCloses, Leaving::ClosesTls] {
        let mut stage = Stage::new()?;
        let (gone, next) = (stage.send("s2b", "BLPOP b 0\r\nRPUSH b y")?, stage.send("s1b", "BLPOP b 0")?);
        stage.sessions.leave(gone, leaving);
        stage.push_reaches(next, 0)?;
        stage.expect(gone, &[])?;
        ensure(leaving == Leaving::Closes || stage.sessions.has_ended(gone), leaving)?;
    }
    Ok(())
}

#[test]
fn a_client_that_leaves_between_its_look_and_its_pop_takes_nothing() -> TestResult {
    let mut stage = Stage::new()?;
    let gone = stage.send("s1b", "BLPOP a b 0")?;
    stage.cluster.world.hold(node("s2a")?, node("s1b")?, 80_000);
    stage.send("s1c", "RPUSH b x")?;
    stage.sessions.leave(gone, Leaving::HalfCloses);
    stage.run(500)?;
    let reader = stage.send("s1c", "LLEN b")?;
    stage.expect(reader, &[":1"])
}

#[test]
fn a_client_that_leaves_during_a_fault_takes_nothing_that_comes_later() -> TestResult {
    for (wait, give, take) in [
        ("BLPOP b 0", "RPUSH b job", "LPOP b"),
        ("BLPOP a b 0", "RPUSH b job", "LPOP b"),
        ("BZPOPMIN b 0", "ZADD b 1 job", "ZPOPMIN b"),
        ("BLMOVE b f LEFT LEFT 0", "RPUSH b job", "LPOP b"),
        (
            "XREADGROUP GROUP g gone BLOCK 0 NOACK STREAMS {b}s >",
            "XADD {b}s 1 job 1",
            "XREADGROUP GROUP g next STREAMS {b}s >",
        ),
    ] {
        let mut stage = Stage::new()?;
        let gone = stage.send("s2b", "XGROUP CREATE {b}s g $ MKSTREAM")?;
        stage.cluster.world.hold(node("s2b")?, node("s0a")?, 50_000);
        stage.sessions.send(gone, &format!("{wait}\r\n"));
        stage.run(10)?;
        stage.sessions.leave(gone, Leaving::Closes);
        stage.run(10)?;
        stage.send("s0a", give)?;
        stage.run(500)?;
        let next = stage.send("s0a", take)?;
        let replies = stage.sessions.replies(next);
        ensure(matches!(replies, [reply] if reply.text.contains("job")), (wait, replies))?;
    }
    Ok(())
}

#[test]
fn a_waiter_passes_over_a_key_that_has_become_another_type() -> TestResult {
    for (wait, give, reply) in [
        ("BLPOP a c b 0", "RPUSH b x", "*2 $1 b $1 x"),
        ("BZPOPMIN a b c 0", "ZADD b 1 x", "*3 $1 b $1 x $1 1"),
        ("XREAD BLOCK 0 STREAMS a b c $ $ $", "XADD b 5 f v", "*1 *2 $1 b *1 *2 $3 5-0 *2 $1 f $1 v"),
    ] {
        let mut stage = Stage::new()?;
        let worker = stage.send("s2b", wait)?;
        stage.send("s1c", "MSET a 1 c 1")?;
        stage.send("s1c", give)?;
        stage.expect(worker, &[reply])?;
        let late = stage.send("s2b", wait)?;
        stage.expect(late, &["-WRONGTYPE Operation against a key holding the wrong kind of value"])?;
    }
    Ok(())
}

fn push_reaches_the_waiter_behind_a_failed_shard(links_close: bool) -> TestResult {
    let (mut stage, failing) = (Stage::new()?, ["s2a", "s2b", "s2c"]);
    failing.iter().try_for_each(|name| stage.send(name, "BLPOP b 0").map(drop))?;
    let alive = stage.send("s1b", "BLPOP b 0")?;
    for name in failing {
        stage.cluster.world.crash(node(name)?, 0);
        if links_close {
            stage.cluster.world.hint_lost(node("s0a")?, node(name)?, 1_000);
        }
    }
    let pushed_us = stage.cluster.world.now_us();
    stage.push_reaches(alive, 0)?;
    let took_us = stage.sessions.replies(alive)[0].at_us - pushed_us;
    ensure(!links_close || took_us < 25_000, took_us)
}

#[test]
fn the_waiters_of_a_killed_shard_hold_up_nobody() -> TestResult {
    push_reaches_the_waiter_behind_a_failed_shard(true)
}

#[test]
fn the_waiters_of_a_silent_shard_hold_up_nobody() -> TestResult {
    push_reaches_the_waiter_behind_a_failed_shard(false)
}

#[test]
fn the_waiters_of_a_node_that_stalls_keep_their_places() -> TestResult {
    let mut stage = Stage::new()?;
    let stalled = [stage.send("s2b", "BLPOP b 0")?, stage.send("s2b", "BLPOP b 0")?];
    let others = [stage.send("s1b", "BLPOP b 0")?, stage.send("s1b", "BLPOP b 0")?];
    stage.cluster.world.pause(node("s2b")?, 100_000);
    stage.push_reaches(others[0], 0)?;
    stage.run(100)?;
    [stalled[0], stalled[1], others[1]].into_iter().try_for_each(|worker| stage.push_reaches(worker, 0))
}

#[test]
fn the_waiters_of_a_dead_node_hold_up_the_others_only_once() -> TestResult {
    let mut stage = Stage::new()?;
    (0..5).try_for_each(|_| stage.send("s2b", "BLPOP b 0").map(drop))?;
    let alive = stage.send("s1b", "BLPOP b 0")?;
    stage.cluster.world.crash(node("s2b")?, 0);
    stage.push_reaches(alive, 300)
}

#[test]
fn so_do_those_of_a_stuck_frontend_whose_node_answers_pings() -> TestResult {
    let mut stage = Stage::new()?;
    (0..5).try_for_each(|_| stage.send("s2b", "BLPOP b 0").map(drop))?;
    let _stuck = std::mem::take(&mut stage.sessions);
    let alive = stage.send("s1b", "BLPOP b 0")?;
    stage.push_reaches(alive, 300)
}

#[test]
fn a_new_leader_is_told_of_the_waiters_at_once() -> TestResult {
    let mut stage = Stage::new()?;
    let worker = stage.send("s2b", "BLPOP b 0")?;
    stage.cluster.world.kill(node("s0a")?, 0);
    stage.cluster.world.hint_lost(node("s2b")?, node("s0a")?, 1_000);
    stage.send("s1c", "LLEN b")?;
    stage.run(600)?;
    stage.push_reaches(worker, 0)
}

#[test]
fn a_leader_that_falls_silent_is_noticed() -> TestResult {
    let mut stage = Stage::new()?;
    let worker = stage.send("s2b", "BLPOP b 0")?;
    stage.cluster.world.pause(node("s0a")?, 60_000_000);
    stage.send("s1c", "LLEN b")?;
    stage.run(3_000)?;
    stage.push_reaches(worker, 0)
}

#[test]
fn a_lost_wake_up_is_made_up_for_within_a_second() -> TestResult {
    let mut stage = Stage::new()?;
    let worker = stage.send("s2b", "BLPOP b 0")?;
    stage.cluster.world.cut(node("s0a")?, node("s2b")?, 100_000);
    stage.push_reaches(worker, 1_000)
}

#[test]
fn a_waiter_follows_its_key_to_another_shard_at_once() -> TestResult {
    let mut stage = Stage::new()?;
    let worker = stage.send("s2b", "BLPOP b 0")?;
    stage.move_key()?;
    stage.push_reaches(worker, 0)
}

#[test]
fn a_waiter_whose_node_has_missed_a_move_is_sent_on() -> TestResult {
    let mut stage = Stage::new()?;
    let worker = stage.send("s2b", "BLPOP b 0")?;
    stage.deafen_shard(2, 5_000_000);
    // Its neighbours in the gossip would repeat the news.
    for (shard, replica) in [0, 1].into_iter().flat_map(|shard| (0..3).map(move |replica| (shard, replica))) {
        stage.cluster.world.cut(NodeId { shard, replica }, NodeId { shard: 2, replica }, 20_000_000);
    }
    stage.move_key()?;
    stage.run(7_000)?;
    stage.push_reaches(worker, 0)
}

#[test]
fn a_waiter_is_woken_although_its_slot_has_been_away_unseen() -> TestResult {
    let mut stage = Stage::new()?;
    let worker = stage.send("s2b", "BLPOP b 0")?;
    stage.deafen_shard(2, 2_000_000);
    stage.move_key()?;
    let producer = stage.send("s1c", "RPUSH b x")?;
    stage.expect(producer, &[":1"])?;
    let back = MoveOrder { first: slot_of(b"b"), last: slot_of(b"b"), to: 0, bytes_per_s: 1 << 30 };
    stage.cluster.world.move_slots(node("s1a")?, back);
    stage.run(1_000)?;
    let moves = stage.cluster.world.move_results();
    ensure(matches!(moves, [Ok(_), Ok(_)]), moves)?;
    stage.run(3_000)?;
    stage.expect(worker, &["*2 $1 b $1 x"])
}

/// `b` and `f` begin on one shard.
#[test]
fn a_move_that_separates_the_pttls_of_a_pipeline_changes_no_answer() -> TestResult {
    const BLOCK: &str = "MULTI\r\nONCE {a}t SENT 100\r\nINCR a\r\nEXEC";
    for (after_ms, first) in (0..40).zip([BLOCK, "OUTCOME {a}t SENT 100"].iter().cycle()) {
        let mut stage = Stage::new()?;
        stage.send("s2b", BLOCK)?;
        let pipeline = format!("{first}\r\nPTTL b\r\nPTTL f\r\n").repeat(4);
        let client = stage.send("s2b", &pipeline)?;
        let texts = Vec::from_iter(stage.sessions.replies(client).iter().map(|reply| reply.text.clone()));
        ensure(texts.iter().all(|text| !text.starts_with('-')), &texts)?;
        let order = MoveOrder { first: slot_of(b"b"), last: slot_of(b"b"), to: 1, bytes_per_s: 1 << 30 };
        stage.cluster.world.move_slots(node("s0a")?, order);
        stage.run(after_ms)?;
        stage.sessions.send(client, &pipeline);
        stage.run(500)?;
        stage.expect(client, &Vec::from_iter(texts.iter().chain(&texts).map(String::as_str)))?;
    }
    Ok(())
}

#[test]
fn a_script_that_fails_changes_nothing_however_often_it_is_rerouted() -> TestResult {
    let pays = "redis.call('ADD', 'b', -1) redis.call('ADD', 'f', 1)";
    let checks = "redis.call('REQUIRE', 'a', 'GE', -1) redis.call('REQUIRE', 'b', 'GE', -1)";
    for (calls, after_ms) in (0..8).map(|after_ms| (pays, after_ms)).chain([(checks, 0)]) {
        let mut stage = Stage::new()?;
        let client = stage.send("s2b", "DEL a b c")?;
        stage.move_unseen(b"b")?;
        stage.sessions.send(client, &format!("EVAL \"{calls} error('no')\" 0\r\n"));
        stage.run(after_ms)?;
        stage.cluster.world.hold(node("s2b")?, node("s0a")?, 100_000);
        let order = MoveOrder { first: slot_of(b"f"), last: slot_of(b"f"), to: 1, bytes_per_s: 1 << 30 };
        stage.cluster.world.move_slots(node("s0a")?, order);
        stage.run(500)?;
        let reader = stage.send("s1c", "EXISTS b f")?;
        stage.expect(reader, &[":0"])?;
        let replies = stage.sessions.replies(client);
        ensure(matches!(replies, [_, reply] if reply.text.starts_with("-ERR")), replies)?;
    }
    Ok(())
}

#[test]
fn a_timeout_waits_for_the_attempt_that_is_under_way() -> TestResult {
    let mut stage = Stage::new()?;
    stage.send("s2b", "RPUSH b x")?;
    ["s0a", "s0b", "s0c"].iter().try_for_each(|from| {
        stage.cluster.world.hold(node(from)?, node("s2b")?, 40_000);
        TestResult::Ok(())
    })?;
    let worker = stage.send("s2b", "BLPOP b 0.001\r\nBLPOP b 0.2")?;
    stage.run(150)?;
    stage.expect(worker, &["*2 $1 b $1 x"])?;
    stage.run(SOON_MS)?;
    stage.expect(worker, &["*2 $1 b $1 x", "*-1"])
}

#[test]
fn an_entry_wakes_every_reader_that_it_is_new_to() -> TestResult {
    let mut stage = Stage::new()?;
    let readers = [
        stage.send("s2b", "XREAD BLOCK 0 STREAMS b $")?,
        stage.send("s1b", "XREAD BLOCK 0 STREAMS a b 0 4")?,
    ];
    let later = stage.send("s1b", "XREAD BLOCK 0 STREAMS b 5")?;
    stage.send("s1c", "XADD b 5 f v")?;
    readers.iter().try_for_each(|&it| stage.expect(it, &["*1 *2 $1 b *1 *2 $3 5-0 *2 $1 f $1 v"]))?;
    stage.expect(later, &[])
}

#[test]
fn a_node_that_is_cut_off_lets_its_waiters_go() -> TestResult {
    let (mut stage, lonely) = (Stage::new()?, node("s2b")?);
    let worker = stage.send("s2b", "BLPOP b 0")?;
    for other in stage.cluster.world.nodes().filter(|&other| other != lonely) {
        stage.cluster.world.cut(lonely, other, 60_000_000);
        stage.cluster.world.cut(other, lonely, 60_000_000);
    }
    stage.run(8_000)?;
    stage.expect(worker, &[])?;
    ensure(stage.sessions.has_ended(worker), "it is still connected")
}

impl Stage {
    /// The consumers of a new group of the stream `b`, which wait at these nodes.
    fn consumers<const N: usize>(&mut self, group: &str, nodes: [&str; N]) -> TestResult<Vec<Connection>> {
        self.send("s1c", &format!("XGROUP CREATE b {group} $ MKSTREAM"))?;
        let wait =
            |node| self.send(node, &format!("XREADGROUP GROUP {group} {node} COUNT 1 BLOCK 0 STREAMS b >"));
        nodes.into_iter().map(wait).collect()
    }

    fn expect_entry(&self, consumer: Connection, key: &str, ms: u8) -> TestResult {
        self.expect(consumer, &[&format!("*1 *2 $1 {key} *1 *2 $3 {ms}-0 *2 $1 f $1 v")])
    }
}

#[test]
fn an_entry_wakes_the_oldest_consumer_of_each_group() -> TestResult {
    let mut stage = Stage::new()?;
    let (first, second) = (stage.consumers("g", ["s2b", "s0a"])?, stage.consumers("h", ["s1b"])?);
    stage.send("s1c", "XADD b 1 f v")?;
    stage.expect_entry(first[0], "b", 1)?;
    stage.expect_entry(second[0], "b", 1)?;
    stage.expect(first[1], &[])?;
    stage.send("s1c", "XGROUP SETID b g 0")?;
    stage.expect_entry(first[1], "b", 1)
}

#[test]
fn the_end_of_a_group_ends_the_waits_of_its_consumers() -> TestResult {
    for end in ["XGROUP DESTROY b g", "DEL b", "RENAME b a", "PEXPIRE b 1", "FLUSHALL"] {
        let mut stage = Stage::new()?;
        let consumers = stage.consumers("g", ["s2b", "s0a"])?;
        stage.send("s1c", end)?;
        stage.run(500)?;
        let error = "-NOGROUP No such key 'b' or consumer group 'g' in XREADGROUP with GROUP option";
        consumers.into_iter().try_for_each(|consumer| stage.expect(consumer, &[error]))?;
    }
    Ok(())
}

#[test]
fn a_consumer_follows_its_group_to_another_shard() -> TestResult {
    let mut stage = Stage::new()?;
    let consumers = stage.consumers("g", ["s2b", "s0a"])?;
    stage.send("s1c", "XADD b 1 f v")?;
    stage.move_key()?;
    stage.send("s1c", "XADD b 2 f v")?;
    stage.expect_entry(consumers[1], "b", 2)?;
    let acknowledged = stage.send("s1c", "XACK b g 1 2")?;
    stage.expect(acknowledged, &[":2"])
}
