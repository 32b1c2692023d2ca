//! No client can make a session hold more than its limits, and one that asks too much is told so.

use std::sync::Arc;

use skein_commands::limits::{
    MAX_ASYNC_MAPS, MAX_ASYNC_UNITS, MAX_COMMANDS_BEFORE_LOGIN, MAX_INLINE_BYTES, MAX_MERGED_COMMANDS,
    MAX_PENDING_BYTES, MAX_REQUEST_BYTES_BEFORE_LOGIN, MAX_UNREAD_OUTPUT_BYTES, MAX_WORDS,
    PAUSE_OUTPUT_BYTES,
};
use skein_commands::{Request, Session};
use skein_data::limits::{MAX_KEY_BYTES, MAX_STEPS, MAX_VALUE_BYTES};

use crate::memory::Memory;
use crate::pipelines::encode;

const READ_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Client {
    memory: Memory,
    most_buffered_bytes: usize,
}

impl Client {
    /// Sends `input` on a new connection, and returns the lines of the replies.
    fn ask(&mut self, input: &[u8]) -> Vec<String> {
        let mut session = Session::new(1);
        for chunk in input.chunks(READ_BYTES) {
            session.receive(chunk);
            self.memory.serve(&mut session);
            self.most_buffered_bytes = self.most_buffered_bytes.max(session.buffered_bytes());
        }
        String::from_utf8_lossy(session.output()).lines().map(String::from).collect()
    }

    /// A database in which `big` has the largest value.
    fn with_big_value() -> Self {
        let mut client = Self::default();
        assert_eq!(client.ask(&set("big", MAX_VALUE_BYTES)), ["+OK"]);
        client
    }
}

fn set(key: &str, value_bytes: usize) -> Vec<u8> {
    encode(&["SET", key, &"x".repeat(value_bytes)])
}

fn with_keys(command: &str, keys: std::ops::Range<usize>) -> Vec<u8> {
    encode(&std::iter::once(command.into()).chain(keys.map(|key| key.to_string())).collect::<Vec<String>>())
}

#[track_caller]
fn assert_begin(lines: &[String], beginnings: &[&str]) {
    let alike = lines.len() == beginnings.len()
        && lines.iter().zip(beginnings).all(|(line, start)| line.starts_with(start));
    assert!(alike, "{lines:?} do not begin with {beginnings:?}");
}

/// Sends `request` for as long as the session wants input, answering nothing. Returns the requests made.
fn flood(session: &mut Session, request: &[u8]) -> usize {
    let (memory, mut requests) = (Memory::default(), 0);
    while session.wants_input() {
        session.receive(request);
        requests += std::iter::from_fn(|| session.poll_request(&memory)).count();
        assert!(session.buffered_bytes() < MAX_PENDING_BYTES + 2 * request.len());
    }
    requests
}

#[test]
fn an_oversized_value_is_skipped_unkept_and_the_connection_lives() {
    let mut client = Client::default();
    let input =
        [&encode(&["MSET", "a", &"x".repeat(MAX_VALUE_BYTES + 1), "b", "1"])[..], b"EXISTS a b\n"].concat();
    assert_begin(&client.ask(&input), &["-ERR value is too large", ":0"]);
    assert!(client.most_buffered_bytes < 2 * READ_BYTES);
}

#[test]
fn an_oversized_command_undoes_its_block() {
    let input = [b"MULTI\nSET a 1\n", &set("b", MAX_VALUE_BYTES + 1)[..], b"EXEC\nEXISTS a\n"].concat();
    assert_begin(&Client::default().ask(&input), &["+OK", "+QUEUED", "-ERR value is", "-EXECABORT", ":0"]);
}

#[test]
fn keys_and_steps_are_accepted_up_to_their_limits() {
    let mut client = Client::default();
    assert_begin(&client.ask(&set(&"k".repeat(MAX_KEY_BYTES), 1)), &["+OK"]);
    assert_begin(&client.ask(&set(&"k".repeat(MAX_KEY_BYTES + 1), 1)), &["-ERR key is too large"]);
    assert_begin(&client.ask(&with_keys("DEL", 0..MAX_STEPS)), &[":0"]);
    assert_begin(&client.ask(&with_keys("DEL", 0..MAX_STEPS + 1)), &["-ERR transaction is too large"]);
    let input = [&with_keys("DEL", 0..2 * MAX_WORDS)[..], b"PING\n"].concat();
    assert_begin(&client.ask(&input), &["-ERR request is too large", "+PONG"]);
}

#[test]
fn a_block_that_passes_the_limit_stops_growing() {
    let mut client = Client::default();
    let replies = client.ask(&[b"MULTI\n", &set("a", MAX_VALUE_BYTES).repeat(20)[..], b"EXEC\n"].concat());
    assert_begin(
        &replies[21..],
        &["-EXECABORT Transaction discarded because of: command 7 failed: transaction is"],
    );
    let replies = client.ask(&[b"MULTI\n", &b"PING\n".repeat(MAX_STEPS + 1)[..], b"EXEC\n"].concat());
    assert_begin(&replies[MAX_STEPS + 2..], &["-EXECABORT"]);
}

#[test]
fn a_watch_that_is_too_large_never_lets_exec_run_unguarded() {
    let too_long = |bytes: usize| encode(&["WATCH", &"k".repeat(bytes + 1)]);
    let too_many = [with_keys("WATCH", 0..MAX_STEPS), with_keys("WATCH", MAX_STEPS..MAX_STEPS + 1)].concat();
    for watch in
        [too_long(MAX_KEY_BYTES), too_long(MAX_VALUE_BYTES), with_keys("WATCH", 0..MAX_STEPS), too_many]
    {
        let replies = Client::default().ask(&[&watch[..], b"MULTI\nSET a 1\nEXEC\nEXISTS a\n"].concat());
        assert_begin(&replies[replies.len() - 2..], &["-EXECABORT", ":0"]);
    }
}

#[test]
fn a_session_does_no_more_at_a_time_than_its_budget_allows() {
    let long_key =
        encode(&[vec!["HMGET".into(), "k".repeat(MAX_KEY_BYTES)], vec!["f".into(); 3_000]].concat());
    let deferred = [&b"MULTI\nSCRIPT EXISTS x\n"[..], &b"COMMAND\n".repeat(100), b"EXEC\n"].concat();
    for input in [
        b"COMMAND\n".repeat(1_000),
        b"MULTI\nCOMMAND\nDISCARD\n".repeat(1_000),
        deferred,
        long_key.repeat(20),
    ] {
        let (memory, mut session, mut turns) = (Memory::default(), Session::new(1), 0);
        session.receive(&input);
        let mut budget_bytes = 0;
        while budget_bytes <= 0 {
            (budget_bytes, turns) = (64 << 10, turns + 1);
            assert_eq!(session.poll_request_within(&memory, &mut budget_bytes), None);
        }
        assert!(turns >= 20, "it took only {turns} turns");
        assert_eq!(
            String::from_utf8_lossy(session.output()).lines().collect::<Vec<_>>(),
            Client::default().ask(&input)
        );
    }
}

#[test]
fn waiting_scans_and_maps_count_toward_the_limits() {
    let scan = [b"ASYNC 1\n", &encode(&["SCAN", "0", "TYPE", &"x".repeat(MAX_VALUE_BYTES)])[..]].concat();
    assert!(flood(&mut Session::new(1), &scan) <= MAX_PENDING_BYTES / MAX_VALUE_BYTES);
    assert_eq!(flood(&mut Session::new(1), b"ASYNC 1\nCLUSTER NODES\n"), MAX_ASYNC_MAPS);
}

#[test]
fn reads_that_are_too_large_only_when_merged_are_all_answered() {
    let mut client = Client::with_big_value();
    let replies = client.ask(&b"GET big\n".repeat(20));
    assert_eq!(replies.iter().filter(|line| line.len() == MAX_VALUE_BYTES).count(), 20);
    assert_begin(&client.ask(format!("MGET{}\n", " big".repeat(9)).as_bytes()), &["-ERR reply is too large"]);
}

#[test]
fn a_long_pipeline_takes_few_transactions() {
    let mut client = Client::default();
    let commands = 8 * MAX_MERGED_COMMANDS;
    let sums: Vec<_> = (1..=commands).map(|sum| format!(":{sum}")).collect();
    assert_eq!(client.ask(&b"INCR a\n".repeat(commands)), sums);
    assert_eq!(client.memory.transactions, 4);
}

#[test]
fn an_endless_line_ends_the_connection() {
    let replies = Client::default().ask(&vec![b'x'; 2 * MAX_INLINE_BYTES]);
    assert_eq!(replies, ["-ERR Protocol error: too big inline request"]);
}

#[test]
fn reading_pauses_while_too_much_is_pending() {
    assert_eq!(flood(&mut Session::new(1), b"ASYNC 1\nGET a\n"), MAX_ASYNC_UNITS);
    assert_eq!(flood(&mut Session::new(1), b"GET a\n"), 1);
    assert_eq!(flood(&mut Session::new(1), &set("a", MAX_VALUE_BYTES)), 1);
    let large = [b"ASYNC 1\n", &set("a", MAX_VALUE_BYTES)[..]].concat();
    assert_eq!(flood(&mut Session::new(1), &large), MAX_PENDING_BYTES / MAX_VALUE_BYTES);
}

#[test]
fn a_client_that_does_not_read_is_paused_and_then_resumed() {
    let (mut memory, mut session) = (Client::with_big_value().memory, Session::new(1));
    session.receive(&b"GET big\n".repeat(100));
    let mut read_bytes = 0;
    memory.serve(&mut session);
    assert!(!session.wants_input());
    while !session.output().is_empty() {
        assert!(session.output().len() < 2 * PAUSE_OUTPUT_BYTES);
        read_bytes += session.output().len();
        session.consume(session.output().len());
        memory.serve(&mut session);
    }
    assert_eq!(read_bytes / MAX_VALUE_BYTES, 100);
    assert!(session.wants_input());
}

#[test]
fn a_client_that_lets_async_replies_pile_up_is_dropped() {
    let (mut memory, mut session) = (Client::with_big_value().memory, Session::new(1));
    session.receive(&b"ASYNC 1\nGET big\n".repeat(200));
    let requests: Vec<_> = std::iter::from_fn(|| session.poll_request(&memory)).collect();
    for (id, request) in requests {
        memory.answer(&mut session, id, request);
        assert!(session.output().len() <= MAX_UNREAD_OUTPUT_BYTES);
    }
    assert!(session.is_closing() && session.buffered_bytes() == 0);
}

#[test]
fn a_stranger_can_make_the_node_hold_little() {
    let value =
        format!("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$900000\r\n{}", "v".repeat(MAX_REQUEST_BYTES_BEFORE_LOGIN));
    for input in [value, "RESET\r\nAUTH admin guess\r\n".repeat(MAX_COMMANDS_BEFORE_LOGIN)] {
        for (login, closes) in [("", true), ("AUTH admin secret\r\n", input.starts_with("RESET"))] {
            let mut session = Session::locked(1);
            session.receive([login, &input].concat().as_bytes());
            assert_eq!(session.poll_request(&Memory::default()), None);
            assert_eq!(session.is_closing(), closes);
            assert_eq!(session.output().ends_with(b"too much was sent before AUTH\r\n"), closes);
        }
    }
}

#[test]
fn an_open_block_counts_as_buffered() {
    let mut session = Session::new(1);
    session
        .receive(format!("MULTI\r\n{}", format!("SET k {}\r\n", "v".repeat(10_000)).repeat(100)).as_bytes());
    assert_eq!(session.poll_request(&Memory::default()), None);
    assert!(session.buffered_bytes() > 1_000_000);
}

#[test]
fn a_small_budget_runs_only_quick_scripts() {
    const SMALL_BYTES: isize = 16 << 10;
    let (memory, mut session) = (Memory::default(), Session::new(1));
    let scripts = ["return 1", "for i = 1, 100000 do end return 2"];
    for (script, quick_output) in scripts.into_iter().zip([":1\r\n", ""]) {
        session.receive(&encode(&["EVAL", script, "0"]));
        let mut budget_bytes = SMALL_BYTES;
        assert_eq!(session.poll_request_within(&memory, &mut budget_bytes), None);
        assert_eq!(session.output(), quick_output.as_bytes());
        assert_eq!(budget_bytes > 0, !quick_output.is_empty());
        assert!(budget_bytes > -SMALL_BYTES, "it has overdrawn its budget by {budget_bytes}");
        session.consume(quick_output.len());
    }
    assert_eq!(session.poll_request_within(&memory, &mut (512 << 10)), None);
    assert_eq!(session.output(), b":2\r\n");
}

#[test]
fn a_script_pays_for_each_read_of_the_same_value() {
    let mut client = Client::default();
    client.ask(&encode(&["SET", "large", &"x".repeat(MAX_VALUE_BYTES)]));
    let script = "for i = 1, ARGV[1] do redis.call('GET', 'large') end return redis.call('INCR', 'n')";
    assert_eq!(client.ask(&encode(&["EVAL", script, "0", "7"])), [":1"]);
    let reply = client.ask(&encode(&["EVAL", script, "0", "100"]));
    assert!(reply[0].starts_with("-ERR script"), "{reply:?}");
}

#[test]
fn scripts_pay_for_their_time_however_few_their_steps() {
    let memory = Memory { cpu_tick_us: 5_000, ..Memory::default() };
    for command in [&["EVAL", "return 1", "0"][..], &["SCRIPT", "LOAD", "return 1"]] {
        let mut session = Session::new(1);
        session.receive(&[encode(&["ASYNC", "1"]), encode(command)].concat().repeat(10));
        assert_eq!(session.poll_request_within(&memory, &mut (512 << 10)), None);
        assert_eq!(session.output().iter().filter(|&&byte| byte == b'*').count(), 1);
    }
}

#[test]
fn the_scripts_of_a_block_share_their_time() {
    let memory = Memory { cpu_tick_us: 1_000_000, ..Memory::default() };
    let block = [encode(&["MULTI"]), encode(&["EVAL", "return 1", "0"]).repeat(10), encode(&["EXEC"])];
    let reply = Client { memory, ..Client::default() }.ask(&block.concat()).pop().unwrap();
    assert!(reply.contains("command 2 failed: script ran for too long"), "{reply}");
}

#[test]
fn a_long_script_is_not_loaded_on_a_small_budget() {
    let (memory, mut session) = (Memory::default(), Session::new(1));
    session.receive(&[encode(&["SCRIPT", "LOAD", &"x = 1 ".repeat(1_000)]), encode(&["PING"])].concat());
    let mut budget_bytes = 16 << 10;
    assert_eq!(session.poll_request_within(&memory, &mut budget_bytes), None);
    assert!(session.output().is_empty() && budget_bytes == 0);
    assert_eq!(session.poll_request_within(&memory, &mut (512 << 10)), None);
    assert!(session.output().starts_with(b"$40\r\n") && session.output().ends_with(b"+PONG\r\n"));
}

#[test]
fn a_script_is_not_too_expensive_for_values_that_only_a_lagging_store_still_has() {
    let mut client = Client::default();
    (1..=20).for_each(|key| _ = client.ask(&set(&key.to_string(), MAX_VALUE_BYTES)));
    client.memory.guesses = Some(client.memory.records.clone());
    (1..=20).for_each(|key| _ = client.ask(&set(&key.to_string(), 1)));
    let script = "for i = 1, 20 do redis.call('EXISTS', i) end return redis.call('INCR', 'n')";
    assert_eq!(client.ask(&encode(&["EVAL", script, "0"])), [":1"]);
}

#[test]
fn a_large_result_of_a_slow_script_keeps_its_seat_until_the_session_takes_it() {
    let (memory, mut session, seats) = (Memory::default(), Session::new(1), Arc::new(()));
    session.receive(&encode(&["EVAL", "for i = 1, 4000 do redis.call('SET', i, i) end", "0"]));
    let Some((id, Request::RunSlow(mut script))) = session.poll_request(&memory) else {
        panic!("it is slow")
    };
    script.run(&memory);
    script.take_permit(&seats);
    session.slow_script_ran(id, *script);
    assert_eq!(Arc::strong_count(&seats), 2);
    assert!(matches!(session.poll_request(&memory), Some((_, Request::Run(_)))));
    assert_eq!(Arc::strong_count(&seats), 1);
}

#[test]
fn work_on_bits_and_floats_counts_as_cost() {
    for commands in
        ["BITCOUNT big\n", "BITPOS big 0\n", "SETBIT new 8388607 1\nDEL new\n", "INCRBYFLOAT n 1e-4900\n"]
    {
        let exec = |repeats| {
            let block = format!("MULTI\n{}EXEC\n", commands.repeat(repeats));
            Client::with_big_value().ask(block.as_bytes()).iter().any(|line| line.contains("too expensive"))
        };
        assert!(!exec(10) && exec(100), "{commands}");
    }
    let beyond = "SETBIT a 8388608 1\nSETRANGE a 1048576 x\nSETRANGE a 9223372036854775807 x\nBITFIELD a SET u2 8388607 1\n";
    assert_begin(&Client::default().ask(beyond.as_bytes()), &["-ERR value is too large"; 4]);
}

#[test]
fn the_reply_to_keys_is_limited_by_what_matches() {
    let mut client = Client::default();
    for number in 0..2_100 {
        client.ask(&set(&format!("{number:0MAX_KEY_BYTES$}"), 1));
    }
    assert_begin(&client.ask(b"KEYS *\n"), &["-ERR reply is too large"]);
    assert_eq!(client.ask(b"KEYS *77\n")[0], "*21");
}

#[test]
fn a_request_of_any_size_gets_an_error_and_the_connection_goes_on() {
    let (words, megabytes) = (1_100_000, 513);
    let many_words =
        (format!("*{}\r\n$3\r\nDEL\r\n", words + 1), "$1\r\nk\r\n".repeat(1_000), words / 1_000, "");
    let long_word =
        (format!("*2\r\n$3\r\nGET\r\n${}\r\n", megabytes << 20), "x".repeat(1 << 20), megabytes, "\r\n");
    for (head, piece, pieces, tail) in [many_words, long_word] {
        let (mut memory, mut session) = (Memory::default(), Session::new(1));
        for input in
            [&head[..]].into_iter().chain(std::iter::repeat_n(&piece[..], pieces)).chain([tail, "PING\r\n"])
        {
            session.receive(input.as_bytes());
            memory.serve(&mut session);
            assert!(session.buffered_bytes() < 2 << 20);
        }
        let replies = String::from_utf8_lossy(session.output());
        assert!(replies.contains("limit") && replies.ends_with("+PONG\r\n"), "{replies}");
    }
}
