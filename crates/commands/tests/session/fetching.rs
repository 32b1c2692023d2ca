//! However much a script must fetch, it ends: with its reply, with `REFUSED` if others are to blame, or else with an error.
//!
//! Keys with the tags `{b}`, `{c}` and `{a}` lie on shards 0, 1 and 2.

use skein_commands::Session;
use skein_data::limits::MAX_VALUE_BYTES;
use skein_data::{Op, ValueType};

use crate::guesses::attempts;
use crate::memory::Memory;
use crate::pipelines::encode;

/// Returns the first line of the reply. `meanwhile` is called before each request is answered.
pub fn ask_while(memory: &mut Memory, words: &[&str], mut meanwhile: impl FnMut(&mut Memory)) -> String {
    let mut session = Session::new(1);
    session.receive(&encode(words));
    while let Some((id, request)) = session.poll_request(memory) {
        meanwhile(memory);
        memory.answer(&mut session, id, request);
    }
    String::from_utf8_lossy(session.output()).lines().next().expect("there is a reply").into()
}

pub fn ask(memory: &mut Memory, words: &[&str]) -> String {
    ask_while(memory, words, |_| {})
}

pub fn eval(memory: &mut Memory, script: &str) -> String {
    ask(memory, &["EVAL", script, "0"])
}

fn with_large_fields(count: usize) -> Memory {
    let (mut memory, value) = (Memory::default(), "x".repeat(MAX_VALUE_BYTES - 1_000));
    (1..=count).for_each(|field| _ = ask(&mut memory, &["HSET", "{a}", &field.to_string(), &value]));
    memory
}

#[test]
fn a_key_that_is_larger_than_its_shards_ration_is_fetched_alone() {
    for others in ["redis.call('MSET', '{b}', 1, '{c}', 1)", "redis.call('MGET', '{b}', '{c}')"] {
        let script = format!("{others} return #redis.call('HVALS', '{{a}}')");
        assert_eq!(eval(&mut with_large_fields(4), &script), ":4");
    }
}

#[test]
fn a_fetch_from_one_shard_commits_nothing() {
    let mut memory = with_large_fields(4);
    let script =
        "redis.call('ADD', '{a}n', 1) redis.call('MSET', '{b}', 1, '{c}', 1) redis.call('HVALS', '{a}')";
    eval(&mut memory, script);
    assert_eq!(ask(&mut memory, &["INCRBY", "{a}n", "0"]), ":1");
}

#[test]
fn a_script_can_scan_a_whole_hash() {
    let mut memory = Memory::default();
    for first in (0..20_000).step_by(2_000) {
        eval(&mut memory, &format!("for i = 1, 2000 do redis.call('HSET', 'hash', {first} + i, 1) end"));
    }
    let script = "local cursor, count = '0', 0 repeat
        local page = redis.call('HSCAN', 'hash', cursor) cursor, count = page[1], count + #page[2] / 2
        until cursor == '0' return count";
    assert_eq!(eval(&mut memory, script), ":20000");
}

#[test]
fn what_no_answer_can_hold_is_an_error_after_a_few_rounds() {
    let mut memory = with_large_fields(9);
    let before = memory.transactions;
    let reply = eval(&mut memory, "for i = 1, 9 do redis.call('HEXISTS', '{a}', i) end");
    assert!(reply.starts_with("-ERR script reads too much"), "{reply}");
    assert!(memory.transactions - before < 6);
}

#[test]
fn writes_that_are_too_expensive_are_an_error_and_no_conflict() {
    let (mut memory, value) = (Memory::default(), "x".repeat(MAX_VALUE_BYTES));
    (1..=40).for_each(|key| _ = ask(&mut memory, &["SET", &format!("{{a}}{key}"), &value]));
    let reply = eval(
        &mut memory,
        "for i = 1, 40 do redis.call('SETEX', '{a}' .. i, 9, 1) end redis.call('GET', '{a}')",
    );
    assert!(reply.starts_with("-ERR script"), "{reply}");
}

#[test]
fn lost_conflicts_are_no_error_even_if_the_script_guesses() {
    let rightly_guessed =
        "redis.call('SET', 'copy', redis.call('GET', 'absent') or redis.call('GET', 'hot') or 0)";
    let never_the_same = "return redis.call('GET', redis.call('GET', 'hot') or '')";
    for (script, most_rounds) in [(rightly_guessed, 20), (never_the_same, 2_000)] {
        let (mut memory, mut rounds) = (Memory::default(), 0);
        let reply = ask_while(&mut memory, &["EVAL", script, "0"], |memory| {
            ask(memory, &["INCR", "hot"]);
            memory.window.now_ms += 100;
            rounds += 1;
        });
        assert!(reply.starts_with("-REFUSED") && rounds < most_rounds, "{reply} after {rounds} rounds");
    }
}

#[test]
fn a_value_that_is_too_large_to_rename_is_given_up_within_a_few_rounds() {
    let (mut memory, large) = (Memory::default(), "x".repeat(MAX_VALUE_BYTES - 1_000));
    for number in 0..12 {
        ask(&mut memory, &["RPUSH", "{a}list", &large]);
        ask(&mut memory, &["ZADD", "{a}zset", "0", &format!("{number}{large}")]);
    }
    // A sorted set's header tells its size. A list must be fetched until that makes no progress, even from its shard alone.
    // Runs on a background thread count as rounds here too.
    for (key, most_rounds) in [("{a}zset", 2), ("{a}list", 10)] {
        let mut rounds = 0;
        let reply = ask_while(&mut memory, &["RENAME", key, "{b}"], |_| rounds += 1);
        assert!(
            reply.contains("copy too much") && rounds <= most_rounds,
            "{key}: {reply} after {rounds} rounds"
        );
    }
}

#[test]
fn a_session_is_idle_again_after_a_script_that_a_move_has_made_forget_its_records() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    session.receive(b"SET a 1\r\n");
    memory.serve(&mut session);
    session.receive(b"RENAME a b\r\n");
    let (id, fetch) = session.poll_request(&memory).unwrap();
    memory.answer(&mut session, id, fetch);
    memory.moved = Some(skein_data::SlotMap::even(2));
    memory.serve(&mut session);
    assert_eq!(session.output(), b"+OK\r\n+OK\r\n");
    session.consume(session.output().len());
    assert!(session.is_idle());
}

#[test]
fn each_read_of_a_procedure_counts_as_one_operation() {
    let of_keys = |command: &str, count: usize| {
        let keys = Vec::from_iter((0..count).map(|number| format!("k{number}")));
        ask(
            &mut Memory::default(),
            &Vec::from_iter(command.split(' ').chain(keys.iter().map(String::as_str))),
        )
    };
    assert_eq!(of_keys("SUNION", 4_990), "*0");
    assert_eq!(of_keys("BITOP OR all", 9_990), ":0");
    assert!(of_keys("SUNION", 5_001).contains("10000 operations"));
}

#[test]
fn the_keys_of_a_blocked_command_count_as_its_clients_memory() {
    let mut session = Session::new(1);
    session.receive(&encode(&[&["BLPOP"], &["k"; 1_000][..], &["0"]].concat()));
    assert!(session.poll_request(&Memory::default()).is_some());
    assert!(session.spare_bytes() > 500_000);
}

#[test]
fn a_large_set_that_only_filters_is_never_read_whole() {
    let mut memory = Memory::default();
    for first in (0..20_000).step_by(2_000) {
        eval(&mut memory, &format!("for i = 1, 2000 do redis.call('SADD', '{{a}}large', {first} + i) end"));
    }
    ask(&mut memory, &["SADD", "{b}small", "7", "19999", "none"]);
    let cases: [(&[&str], _); 5] = [
        (&["SINTER", "{b}small", "{a}large"], "*2"),
        (&["SINTER", "{a}large", "{b}small"], "*2"),
        (&["SINTER", "{a}large", "{c}missing"], "*0"),
        (&["SDIFF", "{b}small", "{a}large"], "*1"),
        (&["ZINTERSTORE", "{c}both", "2", "{a}large", "{b}small"], ":2"),
    ];
    for (words, expected) in cases {
        let (reply, attempts) = attempts(&mut memory, words, |_| {});
        assert_eq!(reply, expected, "{words:?}");
        for step in attempts.iter().flat_map(|attempt| &attempt.transaction.steps) {
            let is_whole = step.op == Op::read_all(ValueType::Set);
            assert!(!is_whole || *step.key.name != *b"{a}large", "{words:?}");
        }
    }
}
