//! Merging must be invisible: a pipeline gets the replies that its commands would get one at a time.

use proptest::prelude::*;
use proptest::sample::select;
use skein_commands::limits::MAX_WIDE_PIPELINES;
use skein_commands::{Request, Session};

use crate::memory::{Memory, assert_arrival_does_not_matter};

/// `K` stands for a key and `V` for a value.
const TEMPLATES: &str = "GET K, SET K V, SET K V NX GET, SET K V IFEQ V, DEL K K, INCR K, INCRBY K V, ADD K V, \
    APPEND K V, MGET K K, MSET K V K V, MSETNX K V K V, GETDEL K, EXISTS K K, WATCH K, WATCH K K, UNWATCH, \
    MULTI; EXEC, MULTI; INCR K; GET K; EXEC, MULTI; ONCE K SENT 0; REQUIRE K GE V; ADD K V; EXEC XX K, MULTI, EXEC, \
    MULTI; REQUIRE K ABSENT; APPEND K V; ADD K V; EXEC, MULTI; ONCE K SENT 0; INCR K; INCR K; EXEC, MULTI; MSETNX K V K V; GET K; EXEC, \
    MULTI; ONCE t SENT 0; REQUIRE K LE V; DEL K; HSET K V V; EXEC, MULTI; FLUSHALL; INCR K; EXEC, MULTI; PING; EXEC, KEYS *, \
    HSET K V V, HGETALL K, SETEX K V V, PERSIST K, DBSIZE, FLUSHALL, \
    DISCARD, OUTCOME K SENT 0, PING, NONSENSE, HELLO 3, RESET, CLUSTER SLOTS";

fn command() -> impl Strategy<Value = Vec<u8>> {
    let keys = prop::collection::vec(select(&["a", "b", "c"]), 8);
    let values = prop::collection::vec(select(&["1", "-2", "x", "9223372036854775807"]), 8);
    let templates = select(TEMPLATES.split(", ").collect::<Vec<_>>());
    (templates, keys, values, any::<bool>()).prop_map(|(template, mut keys, mut values, inline)| {
        let mut fill = |word| match word {
            "K" => keys.remove(0),
            "V" => values.remove(0),
            word => word,
        };
        let lines = template.split("; ").map(|line| line.split(' ').map(&mut fill).collect::<Vec<_>>());
        lines
            .flat_map(|words| if inline { (words.join(" ") + "\n").into() } else { encode(&words) })
            .collect()
    })
}

/// One request, as client libraries send it.
pub fn encode(words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    for word in words.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_pipeline_means_what_its_commands_mean_one_at_a_time(
        commands in prop::collection::vec(command(), 1..40),
        chunk_bytes in prop_oneof![2..200_usize, Just(usize::MAX)],
        down in prop::option::weighted(0.2, 0..3_u16),
    ) {
        assert_arrival_does_not_matter(&commands.concat(), chunk_bytes, down);
    }
}

#[test]
fn acknowledgments_wait_for_the_answer_but_answers_wait_for_nothing() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    session.receive(b"MULTI\nINCR a\n");
    assert!(session.poll_request(&memory).is_none() && !session.output_can_wait());
    session.receive(b"EXEC\nMULTI\nEVAL return(1) 0\nFLUSHDB\nEXEC\n");
    let (id, request) = session.poll_request(&memory).unwrap();
    assert!(session.output_can_wait());
    memory.answer(&mut session, id, request);
    assert!(session.poll_request(&memory).is_some() && !session.output_can_wait());
}

#[test]
fn a_local_answer_does_not_wait_for_a_shard() {
    for input in ["PING\nSET a 1\n", "MULTI\nINCR a\nEXEC\nASYNC 1\nPING\n"] {
        let (memory, mut session) = (Memory::default(), Session::new(1));
        session.receive(input.as_bytes());
        while session.poll_request(&memory).is_some() {}
        assert!(session.output().ends_with(b"+PONG\r\n") && !session.output_can_wait(), "{input}");
    }
}

/// The transactions that a pipeline takes, and the steps in them.
fn work_of(memory: &mut Memory, pipeline: &str) -> (u64, usize) {
    let (mut session, before) = (Session::new(1), (memory.transactions, memory.steps));
    session.receive(pipeline.as_bytes());
    memory.serve(&mut session);
    (memory.transactions - before.0, memory.steps - before.1)
}

#[test]
fn only_a_few_pipelines_of_a_node_become_wide() {
    let (mut memory, pipeline) = (Memory::default(), "INCR a\n".repeat(25_600));
    assert_eq!(work_of(&mut memory, &pipeline).0, 11);
    let _others = vec![memory.wide_pipelines.clone(); MAX_WIDE_PIPELINES];
    assert_eq!(work_of(&mut memory, &pipeline).0, 100);
}

#[test]
fn blocks_on_different_keys_share_transactions_whatever_their_outcomes() {
    let block = |n| format!("MULTI\nONCE t{n} SENT 0\nREQUIRE w{n} GE {}\nINCR seat{n}\nEXEC\n", n % 2);
    assert_eq!(work_of(&mut Memory::default(), &(0..1_000).map(block).collect::<String>()), (5, 3_000));
}

#[test]
fn a_pipeline_that_keeps_ending_early_sends_each_step_only_a_few_times() {
    // Each is declined by one shard, after another has let it write what the next one reads.
    let (transactions, steps) =
        work_of(&mut Memory::default(), &"MULTI\nREQUIRE a EXISTS\nINCR b\nEXEC\n".repeat(1_000));
    assert!(transactions == 1_000 && steps < 5 * 2_000, "{transactions} transactions had {steps} steps");
}

/// The most steps in a transaction for 100 copies of `input`, which must each get the `replies`.
fn longest_transaction(input: &str, replies: &str) -> usize {
    let (mut memory, mut session, mut longest) = (Memory::default(), Session::new(1), 0);
    session.receive(input.repeat(100).as_bytes());
    while let Some((id, request)) = session.poll_request(&memory) {
        if let skein_commands::Request::Run(attempt) = &request {
            longest = longest.max(attempt.transaction.steps.len());
        }
        memory.answer(&mut session, id, request);
    }
    assert_eq!(session.output(), replies.repeat(100).as_bytes());
    longest
}

#[test]
fn few_ttls_of_several_shards_share_a_transaction_and_any_number_of_one() {
    let longest = |other| longest_transaction(&format!("TTL a\nTTL {other}\n"), ":-2\r\n:-2\r\n");
    assert_eq!(["b", "{a}2"].map(longest), [100, 200]);
}

#[test]
fn a_given_ttl_that_changes_at_once_shares_no_transaction_with_that_of_another_shard() {
    let longest = |ms| {
        let by_set = format!("SET a 1 PX {ms}\nTTL a\nSET b 1 PX {ms}\nTTL b\n");
        let by_expire = format!("SET a 1\nPEXPIRE a {ms}\nTTL a\nTTL b\n");
        longest_transaction(&by_set, &"+OK\r\n:2\r\n".repeat(2))
            .max(longest_transaction(&by_expire, "+OK\r\n:1\r\n:2\r\n:-2\r\n"))
    };
    let [at_once, soon, later] = [1_500, 1_505, 2_000].map(longest);
    assert!(at_once <= 3 && soon <= 3 && later >= 200, "{at_once}, {soon}, {later}");
}

#[test]
fn a_blocked_reader_can_read_between_a_pipelines_addition_and_its_trim() {
    for removal in ["XTRIM s MAXLEN 0", "XDEL s 1-1", "DEL s", "SET s 1"] {
        let (mut memory, mut reader, mut writer) = (Memory::default(), Session::new(1), Session::new(2));
        reader.receive(b"XREAD BLOCK 0 STREAMS s 0\r\n");
        let (id, attempt) = reader.poll_request(&memory).unwrap();
        memory.answer(&mut reader, id, attempt);
        let (wait, _) = reader.poll_request(&memory).unwrap();
        writer.receive(format!("XADD s 1-1 f v\r\n{removal}\r\n").as_bytes());
        let (id, first) = writer.poll_request(&memory).unwrap();
        memory.answer(&mut writer, id, first);
        reader.end_wait(wait, 0);
        memory.serve(&mut reader);
        assert!(reader.output().ends_with(b"v\r\n"), "{removal}");
    }
}

/// The simulator tests that a leader keeps it.
#[test]
fn a_blocked_reader_gets_an_entry_that_is_trimmed_at_once() {
    use skein_data::{Op, StreamId};

    let (mut memory, mut reader, mut writer) = (Memory::default(), Session::new(1), Session::new(2));
    reader.receive(b"XREAD COUNT 5 BLOCK 0 STREAMS s 0\r\n");
    let (id, attempt) = reader.poll_request(&memory).unwrap();
    memory.answer(&mut reader, id, attempt);
    let (wait, _) = reader.poll_request(&memory).unwrap();
    memory.window.now_ms += 7;
    reader.end_wait(wait, 0);
    let Some((id, skein_commands::Request::Run(mut look))) = reader.poll_request(&memory) else { panic!() };
    assert_eq!(look.transaction.steps.last().unwrap().op, Op::missed([StreamId::MIN; 2], 5, 7_000));
    writer.receive(b"XADD s 1-1 f v\r\n");
    memory.serve(&mut writer);
    look.transaction.steps.truncate(1);
    let kept = memory.run(look.transaction);
    writer.receive(b"XTRIM s MAXLEN 0\r\n");
    memory.serve(&mut writer);
    reader.complete(id, kept);
    assert!(reader.output().ends_with(b"v\r\n"), "the reader has missed it");
}

#[test]
fn the_units_of_healthy_shards_share_transactions_again_after_a_refusal() {
    let mut memory = Memory { down: [2].into(), ..Memory::default() };
    let healthy = "INCR b\nINCR c\n".repeat(50);
    // All, then `b` and `c` alone, the rest of their half, `a`, and the other half.
    assert_eq!(work_of(&mut memory, &format!("{healthy}INCR a\n{healthy}")), (6, 402));
}

/// The shard is healthy, and only one of its keys is refused.
#[test]
fn no_unit_shares_more_than_two_refused_transactions() {
    let (mut memory, mut session, mut shared_refusals) = (Memory::default(), Session::new(1), 0);
    session.receive("INCR {a}free\nINCR {a}locked\n".repeat(50).as_bytes());
    while let Some((id, Request::Run(attempt))) = session.poll_request(&memory) {
        let steps = &attempt.transaction.steps;
        let is_refused = steps.iter().any(|step| step.key.name.ends_with(b"locked"));
        shared_refusals += u32::from(is_refused && steps.len() > 1);
        session.complete(id, if is_refused { Err("it is locked") } else { memory.run(attempt.transaction) });
    }
    let served = String::from_utf8_lossy(session.output()).lines().filter(|it| it.starts_with(':')).count();
    assert_eq!((shared_refusals, served), (2, 50));
}

#[test]
fn a_connection_remembers_whether_its_last_long_run_ran_away() {
    let (mut memory, mut session, mut seen) = (Memory::default(), Session::new(1), Vec::new());
    for source in ["while true do end", "for i = 1, 1e7 do end", "for i = 1, 1e7 do end error('no')"] {
        session.receive(&encode(&["EVAL", source, "0"]));
        while let Some((id, request)) = session.poll_request(&memory) {
            if let Request::RunSlow(mut script) = request {
                let before = script.ran_away();
                script.run(&memory);
                seen.push((before, script.ran_away()));
                session.slow_script_ran(id, *script);
            } else {
                memory.answer(&mut session, id, request);
            }
        }
    }
    assert_eq!(seen, [(false, true), (true, false), (false, false)]);
}
