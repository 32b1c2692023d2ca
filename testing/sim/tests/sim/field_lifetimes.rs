//! Fields of hashes with lifetimes, through real frontends. The tags `b`, `c` and `a` lie on shards 0, 1 and 2.

use skein_data::{Level, slot_of};
use skein_protocol::{MoveOrder, Settings};
use skein_sim::sessions::{Connection, Sessions};
use skein_sim::world::Device;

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

    fn send(&mut self, commands: &str) -> TestResult<Connection> {
        let connection = self.sessions.connect(&self.cluster.world, node("s2c")?);
        self.sessions.send(connection, &format!("{commands} ; ").replace(" ; ", "\r\n"));
        Ok(connection)
    }

    /// Gives each of these hashes a field that ends in every millisecond, for three seconds from now.
    fn crowd(&mut self, hashes: &[&str]) -> TestResult {
        for hash in hashes {
            let hold = |ms| format!("HSETEX {hash} PX {ms} FIELDS 1 {ms} 1 ; ");
            self.ask(&format!("MULTI ; {}EXEC", String::from_iter((1_000..4_000).map(hold))))?;
        }
        self.run(1_000)
    }

    /// The reply to the last command.
    fn ask(&mut self, commands: &str) -> TestResult<String> {
        let connection = self.send(commands)?;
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
    stage.crowd(&["{b}h"])?;
    let began_us = stage.cluster.world.now_us();
    for _ in 0..10 {
        stage.expect_in("HLEN {b}h", 1..=3_000)?;
        stage.expect_in("HINCRBY {b}h count 1", 1..=10)?;
    }
    ensure(stage.cluster.world.now_us() - began_us < 2_000_000, "they were starved")
}

#[test]
fn a_copy_has_just_the_fields_that_have_not_ended() -> TestResult {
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
fn such_hashes_are_counted_in_a_pipeline_beside_a_lifetime_and_among_all_keys() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.crowd(&["{b}h", "{c}h"])?;
    stage.expect("SET {a}wallet 1 EX 99", "+OK")?;
    let began_us = stage.cluster.world.now_us();
    stage.expect_in("HLEN {b}h ; HLEN {c}h ; HLEN {b}h ; HLEN {c}h", 1_000..=3_000)?;
    stage.expect_in("MULTI ; HLEN {b}h ; INCR {a}wallet ; EXEC", 1_000..=3_000)?;
    stage.expect("DBSIZE", ":3")?;
    ensure(stage.cluster.world.now_us() - began_us < 600_000, "they were starved")
}

#[test]
fn a_crowd_has_just_the_fields_that_the_lifetime_of_a_key_beside_it_allows() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    let holds = String::from_iter((1..=900).map(|ms| format!("HSETEX {{b}}h PX {ms} FIELDS 1 {ms} 1 ; ")));
    stage.ask(&format!("MULTI ; {holds}SET {{b}}key 1 PX 900 ; EXEC"))?;
    for _ in 0..20 {
        let reply = stage.ask("MULTI ; HLEN {b}h ; PTTL {b}key ; EXEC")?;
        let words = Vec::from_iter(reply.split(' '));
        ensure(words.len() == 3 && words[1] == words[2], &reply)?;
    }
    Ok(())
}

/// A new leader's time can be as early as the last one in the log.
#[test]
fn nobody_is_told_that_a_field_is_gone_before_the_log_shows_that_time() -> TestResult {
    let script = "EVAL \"return redis.call('EXISTS', '{b}h') == 1 and redis.call('HLEN', '{b}h') - 1\" 0";
    for read in ["HEXISTS {b}h f", script] {
        let mut stage = Stage::at(Level::NEWEST)?;
        stage.expect("HSET {b}h stays 1 ; HSETEX {b}h PX 60 FIELDS 1 f 1", ":1")?;
        for name in ["s0a", "s0b", "s0c"] {
            stage.cluster.world.stall(node(name)?, Device::Log, 150_000);
        }
        stage.run(60)?;
        let [of_ended, of_other] = [stage.send(read)?, stage.send("HEXISTS {b}h stays")?];
        stage.run(60)?;
        let counts = [of_ended, of_other].map(|it| stage.sessions.replies(it).len());
        ensure(counts == [0, 1], (read, counts))?;
        stage.run(100)?;
        ensure(stage.sessions.replies(of_ended).iter().map(|it| &it.text).eq([":0"]), read)?;
    }
    Ok(())
}

#[test]
fn a_read_of_two_shards_does_not_find_a_field_gone_beside_a_key_that_ends_before_it() -> TestResult {
    let (mut stage, read) = (Stage::at(Level::NEWEST)?, "MULTI ; EXISTS {c}key ; HEXISTS {b}h f ; EXEC");
    stage.ask("MULTI ; HSET {b}h stays 1 ; SET {c}key 1 PX 300 ; HSETEX {b}h PX 320 FIELDS 1 f 1 ; EXEC")?;
    stage.expect(read, "*2 :1 :1")?;
    let left_ms: u64 = stage.ask("PTTL {c}key")?[1..].parse()?;
    stage.run(left_ms - 30)?;
    stage.cluster.world.pause(node("s0a")?, 60_000);
    stage.expect(read, "*2 :0 :0")
}

#[test]
fn a_write_finds_an_ended_field_gone_and_its_key_too_if_no_other_is_left() -> TestResult {
    for (commands, expected) in [
        ("HSETNX {b}h f 2", ":1"),
        ("HPERSIST {b}h FIELDS 1 f", "*1 :-2"),
        ("MULTI ; HDEL {b}h stays ; HSET {b}h new 1 ; TTL {b}h ; EXEC", "*3 :1 :1 :-1"),
        ("MULTI ; EXPIRE {b}h 50 ; HDEL {b}h stays ; EXISTS {b}h ; EXEC", "*3 :1 :1 :0"),
    ] {
        let mut stage = Stage::at(Level::NEWEST)?;
        stage.expect("HSET {b}h stays 1 ; HSETEX {b}h PX 1 FIELDS 1 f 1 ; EXPIRE {b}h 99", ":1")?;
        stage.expect(commands, expected)?;
    }
    Ok(())
}

#[test]
fn a_watch_fails_if_a_field_ends_after_it_and_not_if_one_had_ended_before() -> TestResult {
    // After two seconds the field has been removed too.
    for (lifetime_ms, wait_ms, expected) in
        [(80, 80, "*-1"), (80, 2_000, "*-1"), (1, 80, "*1 :1"), (1, 2_000, "*1 :1")]
    {
        let mut stage = Stage::at(Level::NEWEST)?;
        stage.expect(&format!("HSET {{b}}h stays 1 ; HSETEX {{b}}h PX {lifetime_ms} FIELDS 1 f 1"), ":1")?;
        let connection = stage.send("WATCH {b}h")?;
        stage.run(wait_ms)?;
        stage.sessions.send(connection, "MULTI\r\nINCR {b}n\r\nEXEC\r\n");
        stage.run(100)?;
        let replies = stage.sessions.replies(connection);
        ensure(replies.len() == 4 && replies[3].text == expected, replies)?;
    }
    Ok(())
}

#[test]
fn a_deadline_that_a_script_of_several_shards_gives_a_field_is_the_one_that_it_has_seen() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    stage.expect(HOLDS, ":1")?;
    let seen = stage.ask(
        "EVAL \"redis.call('HPEXPIRE', '{b}h', 9000 + redis.call('INCR', '{c}n'), 'FIELDS', 1, 'second') \
         return redis.call('HPEXPIRETIME', '{b}h', 'FIELDS', 1, 'second')[1]\" 0",
    )?;
    let seen_ms: i64 = seen.trim_start_matches(':').parse()?;
    stage.expect_in("HPEXPIRETIME {b}h FIELDS 1 second", seen_ms - 2..=seen_ms + 2)
}

#[test]
fn fields_that_one_step_has_no_room_for_are_removed_without_a_pause() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    let subscriber = stage.send("SUBSCRIBE __keyevent@0__:hexpired")?;
    let fields = |first| String::from_iter((first..first + 2_000).map(|n| format!(" {n} 1")));
    let holds = [0, 2_000, 4_000].map(|n| format!("HSETEX {{b}}h PXAT AT FIELDS 2000{}", fields(n)));
    let at_ms = stage.ask("HSET {b}h stays 1 ; SET {b} 1 PX 2000 ; PEXPIRETIME {b}")?;
    stage.expect(&holds.join(" ; ").replace(" AT ", &format!(" {} ", &at_ms[1..])), ":1")?;
    stage.run(5_000)?;
    let times_us = Vec::from_iter(stage.sessions.replies(subscriber)[1..].iter().map(|reply| reply.at_us));
    ensure(times_us.len() > 2 && times_us[times_us.len() - 1] - times_us[0] < 40_000, times_us)
}

#[test]
fn no_removal_costs_more_than_a_transaction_may() -> TestResult {
    // Each of these takes a record that is named after the key, or is large itself.
    for (key_bytes, name_bytes, value_bytes) in [(4_096, 150, 1), (1, 1, 20_000)] {
        let (mut stage, key) = (Stage::at(Level::NEWEST)?, "h".repeat(key_bytes));
        let at_ms = stage.ask(&format!("HSET {key} stays 1 ; SET k 1 PX 6000 ; PEXPIRETIME k"))?;
        for first in (0..1_800).step_by(50) {
            let words = format!("string.rep('0', {name_bytes}) .. n, string.rep('v', {value_bytes})");
            let hold =
                format!("redis.call('HSETEX', KEYS[1], 'PXAT', '{}', 'FIELDS', 1, {words})", &at_ms[1..]);
            stage.expect(&format!("EVAL \"for n = {first}, {first} + 49 do {hold} end\" 1 {key}"), "$-1")?;
        }
        stage.expect(&format!("HLEN {key}"), ":1801")?;
        stage.run(8_000)?;
        stage.expect(&format!("HSETNX {key} {}999 1", "0".repeat(name_bytes)), ":1")?;
    }
    Ok(())
}

#[test]
fn pipelined_scripts_are_declined_for_a_field_that_has_ended() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    for first in (0..4_000).step_by(500) {
        let sold = String::from_iter((first..first + 500).map(|n| format!(" sold{n} {}", "x".repeat(50))));
        stage.expect(&format!("HSET {{c}}seats{sold}"), ":500")?;
    }
    let sale = |field| {
        format!(
            "EVAL \"local n = redis.call('HGET', KEYS[1], 'sold1') local held = redis.call('HEXISTS', KEYS[1], ARGV[1]) \
            redis.call('REQUIRE', KEYS[1], 'FIELD', ARGV[1], 'EXISTS') redis.call('ADD', KEYS[2], 1) return n\" \
            2 {{c}}seats {{b}}count {field}"
        )
    };
    let block = "MULTI ; REQUIRE {c}seats FIELD f1 ABSENT ; HSET {c}seats sold2 y ; EXEC";
    for _ in 0..5 {
        stage.expect(&format!("HSETEX {{c}}seats PX 1 FIELDS 3 f0 {} f1 1 f2 1", "x".repeat(600)), ":1")?;
        let reply = stage.ask(&format!(
            "{block} ; {}",
            ["f0", "f1", "f2"].repeat(3).into_iter().map(sale).collect::<Vec<_>>().join(" ; ")
        ))?;
        ensure(reply.starts_with("-DECLINED"), reply)?;
    }
    stage.expect("GET {b}count", "$-1")
}

/// Their decider draws another seat than their first runs did.
#[test]
fn hot_sales_are_whole_though_they_write_to_fields_that_may_have_ended() -> TestResult {
    let mut stage = Stage::at(Level::NEWEST)?;
    let sale = "EVAL \"local n = redis.call('INCR', KEYS[1]) redis.call('HSET', KEYS[2], n % 40, n) \
        redis.call('RPUSH', KEYS[3], n) return n\" 3 {b}train {c}seats {c}outbox";
    stage.expect("HSET {c}seats stays 1", ":1")?;
    for round in 0..40 {
        let seats = String::from_iter((0..10).map(|seat| format!(" {} held", 4 * seat + round % 4)));
        stage.send(&format!("HSETEX {{c}}seats PX 5 FIELDS 10{seats}"))?;
        (0..3).try_for_each(|_| stage.send(sale).map(drop))?;
        stage.run(50)?;
    }
    stage.run(4_000)?;
    let sold = stage.ask("INCRBY {b}train 0")?;
    ensure(sold[1..].parse::<u32>()? > 40, &sold)?;
    stage.expect("LLEN {c}outbox", &sold)
}

fn play(seeds: impl Iterator<Item = u64>) -> TestResult {
    for seed in seeds {
        let violation = skein_sim::run_holds(seed).violation;
        ensure(violation.is_none(), (seed, violation))?;
    }
    Ok(())
}

#[test]
fn calm_runs_with_holds_show_real_time() -> TestResult {
    play((0..40).step_by(4))
}

#[test]
fn holds_end_once_through_moves_and_faults() -> TestResult {
    play((0..12).filter(|seed| seed % 4 > 0))
}

#[test]
fn no_field_gets_a_deadline_before_its_level() -> TestResult {
    let mut stage = Stage::at(Level::OLDEST)?;
    let reply = stage.ask("HSET {b}h f 1 ; HEXPIRE {b}h 9 FIELDS 1 f")?;
    ensure(reply.contains("needs level 4"), reply)?;
    stage.expect("COPY {b}h {c}h", ":1")
}
