//! Blocks with scripts, and scripts beside other commands, share transactions. No client can tell.

use proptest::prelude::*;
use proptest::sample::select;
use skein_commands::{Request, Session};
use skein_data::Level;

use crate::memory::{Memory, assert_arrival_does_not_matter};
use crate::pipelines::encode;
use crate::turns::{ask, send};

/// Each gets two keys and a value.
const SCRIPTS: &[&str] = &[
    "return redis.call('INCR', KEYS[1])",
    "return redis.call('GET', KEYS[1])",
    "redis.call('SET', KEYS[1], redis.call('GET', KEYS[2]) or ARGV[1])",
    "local n = redis.call('INCR', KEYS[1]) redis.call('REQUIRE', KEYS[2], 'GE', 1) redis.call('ADD', KEYS[2], -1) return n",
    "redis.call('REQUIRE', KEYS[2], 'ABSENT', 'ELSE', 'taken') return redis.call('APPEND', KEYS[1], ARGV[1])",
    "redis.call('DEL', KEYS[2]) redis.call('REQUIRE', KEYS[2], 'ABSENT') return redis.call('INCR', KEYS[1])",
    "redis.call('REQUIRE', KEYS[2], 'FIELD', 'f', 'EQ', ARGV[1]) return redis.call('INCR', KEYS[1])",
    "redis.call('HSET', KEYS[1], 'f', ARGV[1]) return redis.pcall('HGETALL', KEYS[2])",
    "redis.call('RPUSH', KEYS[1], string.rep(ARGV[1], 900)) return redis.pcall('LPOP', KEYS[2])",
    "redis.call('INCR', KEYS[1]) redis.call('DEL', KEYS[2]) error('no')",
    "redis.call('PEXPIRE', KEYS[1], 5000) return {redis.call('PTTL', KEYS[1]), redis.call('TTL', KEYS[2])}",
    "return redis.call('PTTL', KEYS[1])",
    "return redis.call('KEYS', '*')",
    "return redis.call('PUBLISH', KEYS[1], ARGV[1])",
    "return redis.call('FLUSHALL')",
    "for _ = 1, 3e5 do end return redis.call('INCR', KEYS[1])",
    "return ARGV[1]",
];

/// `S` stands for a script, `T` for a token, `K` for a key and `V` for a value.
const UNITS: &str = "S, S, MULTI; ONCE T SENT 0; S; EXEC, MULTI; ONCE T SENT 0; S; EXEC, MULTI; INCR K; S; GET K; S; EXEC, \
    MULTI; ONCE T SENT 0; REQUIRE K EXISTS; S; EXEC XX K, MULTI; ONCE T SENT 0; REQUIRE K GE V; ADD K V; INCR K; EXEC, \
    GET K, SET K V, ADD K V, INCR K, DEL K, RENAME K K, MSETNX K V K V, SETEX K 9 V, WATCH K, OUTCOME T SENT 0 WITHREPLY, PING, \
    EVALSHA ffffffffffffffffffffffffffffffffffffffff 0";

fn unit() -> impl Strategy<Value = Vec<u8>> {
    let keys = prop::collection::vec(select(&["a", "b", "c", "{a}2"]), 8);
    let values = prop::collection::vec(select(&["1", "3", "-2", "x"]), 4);
    let (units, scripts) =
        (select(Vec::from_iter(UNITS.split(", "))), prop::collection::vec(select(SCRIPTS), 2));
    (units, scripts, keys, values, 0..40_u8).prop_map(|(unit, mut scripts, mut keys, mut values, token)| {
        let token = token.to_string();
        let mut fill = |word| match word {
            "S" => vec!["EVAL", scripts.remove(0), "2", keys.remove(0), keys.remove(0), values.remove(0)],
            "K" => vec![keys.remove(0)],
            "V" => vec![values.remove(0)],
            "T" => vec![&token[..]],
            word => vec![word],
        };
        unit.split("; ")
            .flat_map(|line| encode(&Vec::from_iter(line.split(' ').flat_map(&mut fill))))
            .collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1_000))]

    #[test]
    fn scripts_in_a_pipeline_mean_what_they_mean_one_at_a_time(
        units in prop::collection::vec(unit(), 1..40),
        chunk_bytes in prop_oneof![200..2_000_usize, Just(usize::MAX)],
    ) {
        assert_arrival_does_not_matter(&units.concat(), chunk_bytes, None);
    }
}

/// The train is on another shard than `wallet:{b}`.
fn sale(order: u32, wallet: &str) -> String {
    let script = "local seat = redis.call('INCR', KEYS[1]) redis.call('REQUIRE', ARGV[1], 'GE', 1) \
        redis.call('ADD', ARGV[1], -1) redis.call('HSET', KEYS[1] .. ':seats', seat, ARGV[2]) return seat";
    format!("MULTI ; ONCE {{a}}{order} SENT 0 ; EVAL \"{script}\" 1 train:{{a}} {wallet} {order} ; EXEC")
}

/// The replies to `EXEC`, and how many transactions they have taken.
fn sell(
    memory: &mut Memory,
    session: &mut Session,
    sales: impl Iterator<Item = String>,
) -> (Vec<String>, u64) {
    let before = memory.transactions;
    let replies = ask(memory, session, &Vec::from_iter(sales).join(" ; "));
    let replies = replies.split("+OK +QUEUED +QUEUED ").skip(1).map(|reply| reply.trim().into());
    (replies.collect(), memory.transactions - before)
}

fn funded(level: Level) -> Memory {
    let mut memory = Memory { level: Some(level), ..Memory::default() };
    ask(&mut memory, &mut Session::new(9), "MSET wallet:{b} 100000 train:{a} 0");
    memory
}

fn sold(seat: u32) -> String {
    format!("*2 +OK :{seat}")
}

#[test]
fn sales_with_tokens_share_transactions_from_level_4_on() {
    for (level, expected) in [(Level::OLDEST, 1_200), (Level::DATABASES, 4)] {
        let sales = (1..=600).map(|order| sale(order, "wallet:{b}"));
        let (replies, transactions) = sell(&mut funded(level), &mut Session::new(1), sales);
        assert_eq!((replies, transactions), (Vec::from_iter((1..=600).map(sold)), expected));
    }
}

#[test]
fn a_token_that_a_member_has_saved_answers_a_resend_that_travels_alone() {
    let (memory, wallets) = (&mut funded(Level::NEWEST), ["wallet:{b}", "empty:{b}", "wallet:{b}"]);
    let sales = || (1..).zip(wallets).map(|(order, wallet)| sale(order, wallet));
    let together = sell(memory, &mut Session::new(1), sales()).0;
    assert!(together[1].starts_with("-DECLINED 1 the requirement in call 1 "), "{together:?}");
    let singly = sales().flat_map(|sale| sell(memory, &mut Session::new(2), [sale].into_iter()).0);
    assert_eq!(Vec::from_iter(singly), together);
}

#[test]
fn declines_on_another_shard_end_only_a_connections_first_batch() {
    let (memory, session) = (&mut funded(Level::NEWEST), &mut Session::new(1));
    let sales = (0..1_000).map(|order| sale(order, if order % 5 == 2 { "empty:{b}" } else { "wallet:{b}" }));
    let (mut replies, transactions) = sell(memory, session, sales);
    replies.retain(|reply| !reply.starts_with("-DECLINED 1 the requirement in call 1 "));
    assert_eq!(replies, Vec::from_iter((1..=800).map(sold)));
    assert!(transactions < 30, "{transactions}");
}

#[test]
fn a_decline_that_was_foreseen_is_checked() {
    let (memory, session) = (&mut funded(Level::NEWEST), &mut Session::new(1));
    sell(memory, session, [sale(1, "wallet:{b}"), sale(2, "empty:{b}")].into_iter());
    send(session, &[sale(3, "wallet:{b}"), sale(4, "empty:{b}"), sale(5, "wallet:{b}")].join(" ; "));
    let (id, fetch) = session.poll_request(memory).unwrap();
    memory.answer(session, id, fetch);
    ask(memory, &mut Session::new(2), "SET empty:{b} 1");
    let replies = ask(memory, session, "PING");
    assert!([2, 3, 4].iter().all(|&seat| replies.contains(&sold(seat))), "{replies}");
}

#[test]
fn scripts_and_commands_share_transactions_in_any_order() {
    let pairs = (0..100)
        .map(|n| format!("SET k{n} {n} ; EVAL \"return redis.call('INCR', KEYS[1])\" 1 k{n} ; GET k{n}"));
    let (memory, pipeline) = (&mut Memory::default(), Vec::from_iter(pairs).join(" ; "));
    assert!(ask(memory, &mut Session::new(1), &pipeline).ends_with("+OK :100 $3 100"));
    assert!(memory.transactions <= 3, "{}", memory.transactions);
}

/// Such a write must not start once its client may have given up.
#[test]
fn a_batch_writes_without_a_token_if_any_member_does() {
    for (first, is_tokenless) in [("INCR train:{a}".into(), true), (sale(1, "wallet:{a}"), false)] {
        let (memory, session) = (&mut funded(Level::NEWEST), &mut Session::new(1));
        let reader =
            "MULTI ; ONCE {a}2 SENT 0 ; EVAL \"return redis.call('TTL', KEYS[1])\" 1 timed:{a} ; EXEC";
        ask(memory, &mut Session::new(2), "SET timed:{a} 1 EX 100");
        memory.guesses = Some(memory.records.clone());
        send(session, &format!("{first} ; {reader}"));
        let Some((_, Request::Run(attempt))) = session.poll_request(memory) else { panic!() };
        let both = [&attempt.transaction, attempt.program.as_ref().unwrap()];
        assert_eq!(both.map(|it| (it.is_batch(), it.writes_without_token())), [(true, is_tokenless); 2]);
    }
}

#[test]
fn members_that_must_run_alone_seldom_try_to_share() {
    let block = "MULTI ; EVAL \"redis.call('INCR', 'a') redis.call('GET', 'b') return redis.call('INCR', 'c')\" 0 ; EXEC";
    let (mut memory, mut session, mut batches) = (Memory::default(), Session::new(1), 0);
    send(&mut session, &[block; 300].join(" ; "));
    while let Some((id, request)) = session.poll_request(&memory) {
        // Another client spoils every batch.
        if matches!(&request, Request::Run(attempt) if attempt.transaction.is_batch()) {
            batches += 1;
            ask(&mut memory, &mut Session::new(2), "INCR a ; INCR b");
        }
        memory.answer(&mut session, id, request);
    }
    assert!(session.output().ends_with(b":300\r\n") && batches < 30, "{batches}");
}

#[test]
fn a_batch_must_take_effect_soon_if_any_member_has_read_the_time() {
    let (memory, session) = (&Memory::default(), &mut Session::new(1));
    send(session, "EVAL \"redis.call('SET', 'a', redis.call('TIME')[1])\" 0 ; INCR a ; INCR a ; INCR a");
    let Some((_, Request::Run(attempt))) = session.poll_request(memory) else { panic!() };
    assert!(attempt.transaction.is_batch() && attempt.lapse_us.is_some());
}
