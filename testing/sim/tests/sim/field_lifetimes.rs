//! Fields of hashes with lifetimes, through real frontends. The tags `b`, `c` and `a` lie on shards 0, 1 and 2.

use skein_data::{Level, slot_of};
use skein_protocol::{MoveOrder, Settings};
use skein_sim::sessions::Sessions;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
}

impl Stage {
    fn at(level: Level) -> TestResult<Self> {
        let cluster = TestCluster::with_delay(Settings { level, ..settings(3) }, 4_000)?;
        Ok(Self { cluster, sessions: Sessions::default() })
    }

    fn run(&mut self, ms: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, ms * 1_000)?)
    }

    /// The reply to the last command.
    fn ask(&mut self, commands: &str) -> TestResult<String> {
        let connection = self.sessions.connect(&self.cluster.world, node("s2c")?);
        self.sessions.send(connection, &format!("{commands} ; ").replace(" ; ", "\r\n"));
        for _ in 0..10_000 {
            if let Some(reply) = self.sessions.replies(connection).get(commands.matches(" ; ").count()) {
                return Ok(reply.text.clone());
            }
            self.run(2)?;
        }
        Err(format!("`{commands}` gets no reply").into())
    }

    fn expect(&mut self, commands: &str, expected: &str) -> TestResult {
        let reply = self.ask(commands)?;
        ensure(reply == expected, (commands, reply))
    }

    /// The first integer in the reply must lie in this range.
    fn expect_in(&mut self, commands: &str, expected: std::ops::RangeInclusive<i64>) -> TestResult {
        let reply = self.ask(commands)?;
        let number = reply.split(' ').find_map(|word| word.strip_prefix(':')?.parse().ok());
        ensure(number.is_some_and(|number| expected.contains(&number)), (commands, reply))
    }
}

const HOLDS: &str =
    "HSET {b}h stays 1 ; HSETEX {b}h PX 2000 FIELDS 1 first 1 ; HSETEX {b}h PX 8000 FIELDS 1 second 1";

#[test]
fn fields_end_in_turn_through_a_failover_and_a_move_and_their_key_stays() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.expect(&format!("{HOLDS} ; PEXPIRE {{b}}h 20000"), ":1")?;
    stage.cluster.world.crash(node("s0a")?, 0);
    stage.run(2_200)?;
    stage.expect("HMGET {b}h stays first second", "*3 $1 1 $-1 $1 1")?;
    let (slot, leader) = (slot_of(b"b"), stage.cluster.world.leader(0).ok_or("no leader")?);
    stage
        .cluster
        .world
        .move_slots(leader, MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: u64::MAX });
    stage.run(2_000)?;
    ensure(matches!(stage.cluster.world.move_results(), [Ok(_)]), "no move")?;
    stage.expect_in("HPTTL {b}h FIELDS 1 second", 3_000..=4_200)?;
    stage.expect_in("PTTL {b}h", 15_000..=16_200)?;
    stage.run(4_500)?;
    stage.expect("HKEYS {b}h", "*1 $5 stays")?;
    stage.run(12_000)?;
    stage.expect("EXISTS {b}h", ":0")
}

#[test]
fn a_set_takes_a_fields_deadline_away_and_an_increment_does_not() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.expect(&format!("{HOLDS} ; HSET {{b}}h first 5 ; HINCRBY {{b}}h second 1 ; TTL {{b}}h"), ":-1")?;
    stage.run(9_000)?;
    stage.expect("HMGET {b}h first second", "*2 $1 5 $-1")
}

#[test]
fn copies_on_other_shards_keep_the_fields_lifetimes() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.expect(&format!("{HOLDS} ; COPY {{b}}h {{c}}h ; RENAME {{c}}h {{a}}h"), "+OK")?;
    stage.expect_in("HPTTL {a}h FIELDS 1 second", 7_000..=8_200)?;
    stage.expect("EVAL \"return redis.call('RESTORE', '{c}h', 0, redis.call('DUMP', '{b}h'))\" 0", "+OK")?;
    stage.run(2_500)?;
    stage.expect("MULTI ; HLEN {a}h ; HLEN {c}h ; TTL {a}h ; EXEC", "*3 :2 :2 :-1")
}

#[test]
fn scripts_and_blocks_read_and_give_lifetimes_on_several_shards() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.expect(HOLDS, ":1")?;
    let eval = |source: &str| format!("EVAL \"{source}\" 0");
    let read = |name: &str| format!("redis.call('{name}', '{{b}}h', 'FIELDS', 1, 'second')[1]");
    stage
        .expect_in(&eval(&format!("redis.call('INCR', '{{c}}n') return {}", read("HPTTL"))), 7_000..=8_000)?;
    stage.expect_in(&eval(&format!("redis.call('GET', '{{c}}n') return {}", read("HTTL"))), 7..=8)?;
    let renew = "redis.call('HPEXPIRE', '{b}h', 9500, 'FIELDS', 1, 'second')";
    stage.expect(&eval(&format!("{renew} return {}", read("HPTTL"))), ":9500")?;
    // What a script has seen of the deadline that it gave is that deadline.
    let seen = stage.ask(&eval(&format!("{renew} return {}", read("HPEXPIRETIME"))))?;
    let seen_ms: i64 = seen.trim_start_matches(':').parse()?;
    stage.expect_in("HPEXPIRETIME {b}h FIELDS 1 second", seen_ms - 2..=seen_ms + 2)?;
    let both = "HSETEX {b}x PX 1 FIELDS 1 f 1 ; HSETEX {c}x PX 1 FIELDS 1 f 1 ; HLEN {b}x ; HLEN {c}x";
    stage.expect(&format!("MULTI ; {both} ; EXEC"), "*4 :1 :1 :1 :1")?;
    stage.expect("HSETEX {b}h FNX PX 9 FIELDS 2 new 1 stays 2 ; HMGET {b}h new stays", "*2 $-1 $1 1")
}

#[test]
fn a_hash_in_which_a_field_ends_every_millisecond_is_still_served() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    let holds =
        String::from_iter((1_000..4_000).map(|ms| format!("HSETEX {{b}}h PX {ms} FIELDS 1 {ms} 1 ; ")));
    stage.ask(&format!("MULTI ; {holds}EXEC"))?;
    stage.run(1_000)?;
    let began_us = stage.cluster.world.now_us();
    for _ in 0..10 {
        stage.expect_in("HLEN {b}h", 1..=3_000)?;
        stage.expect_in("HINCRBY {b}h count 1", 1..=10)?;
    }
    ensure(stage.cluster.world.now_us() - began_us < 2_000_000, "they were starved")
}

#[test]
fn a_copy_has_the_fields_that_wait_for_their_crowd() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    let hold = |field| format!("HSETEX {{b}}h PX {} FIELDS 1 {field} 1 ; ", 100 + 15 * field);
    stage.ask(&format!("MULTI ; HSET {{b}}h stays 1 ; {}EXEC", String::from_iter((0..40).map(hold))))?;
    for _ in 0..40 {
        let reply = stage.ask("MULTI ; HLEN {b}h ; COPY {b}h {b}c REPLACE ; HLEN {b}c ; EXEC")?;
        let ends = Vec::from_iter(reply.rsplit(' '));
        ensure(ends.len() > 3 && ends[0] == ends[2], "the copy has another size")?;
    }
    Ok(())
}

#[test]
fn no_field_gets_a_deadline_before_its_level() -> TestResult {
    let mut stage = Stage::at(Level::OLDEST)?;
    let reply = stage.ask("HSET {b}h f 1 ; HEXPIRE {b}h 9 FIELDS 1 f")?;
    ensure(reply.contains("needs level 4"), reply)?;
    stage.expect("COPY {b}h {c}h", ":1")
}
