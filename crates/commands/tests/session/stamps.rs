//! The stamps of commands, and what becomes of scripts that take long.

use skein_commands::{Request, Session};

use crate::memory::Memory;
use crate::pipelines::encode;

const SECOND_US: u64 = 1_000_000;

/// Serves the session, and returns the stamp of each of its requests, in seconds.
fn stamps(memory: &mut Memory, session: &mut Session) -> Vec<u64> {
    let mut stamps = Vec::new();
    while let Some((id, request)) = session.poll_request(memory) {
        stamps.push(session.stamp_us(id) / SECOND_US);
        memory.answer(session, id, request);
    }
    stamps
}

/// The first piece is stamped at 1 s, the second at 2 s, and so on.
fn receiving(pieces: &[&str]) -> Session {
    let mut session = Session::new(1);
    for (piece, seconds) in pieces.iter().zip(1..) {
        session.set_stamp(seconds * SECOND_US);
        session.receive(piece.as_bytes());
    }
    session
}

#[test]
fn a_request_has_the_stamp_of_the_last_byte_of_its_oldest_command() {
    let set = "EVAL \"redis.call('SET', 'k', redis.call('GET', 'j') or 1)\" 0\r\n";
    let cases: [(&[&str], &[u64]); 5] = [
        (&["SET k", " 1\r", "\nUNWATCH\r\nSET k 2\r\n", "UNWATCH\r\nSET k 3\r\n"], &[3, 3, 4]),
        (&["SET k 1\r\n", "SET k 2\r\n"], &[1]),
        (&["MULTI\r\nSET k 1\r\n", "EXEC\r\n", "PING\r\n"], &[2]),
        (&["SET k 1\r\n", "ASYNC 1\r\nSET j 1\r\n", "PING\r\n"], &[2, 1]),
        // These are merged, fail together, and then run alone.
        (&[set, "EVAL \"redis.call('SET', 'k', 2) error()\" 0\r\n"], &[1, 1, 2]),
    ];
    for (pieces, expected) in cases {
        let mut memory = Memory { guesses: Some(Default::default()), ..Memory::default() };
        assert_eq!(stamps(&mut memory, &mut receiving(pieces)), expected, "{pieces:?}");
    }
}

/// Each key names the next, so a script needs a round for each.
fn linked() -> Memory {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    (0..100).for_each(|n| session.receive(format!("SET {n} {}\r\n", n + 1).as_bytes()));
    memory.serve(&mut session);
    memory
}

/// The replies to a script that follows `links` and then writes too late, and to a read behind it.
fn late_replies(mut memory: Memory, links: u32, work: &str, round_ms: impl Fn(u32) -> u64) -> String {
    let script = format!(
        "{work} local key = 0 for _ = 1, {links} do key = redis.call('GET', key) end redis.call('SET', 'end', key)"
    );
    let (mut session, mut rounds) = (Session::new(1), 0);
    session.receive(&[encode(&["EVAL", &script, "0"]), encode(&["GET", "end"])].concat());
    while let Some((id, mut request)) = session.poll_request(&memory) {
        let writes = matches!(&request, Request::Run(attempt) if attempt.transaction.writes());
        if writes && memory.window.now_ms >= 2_000 {
            session.on_late(id);
            session.complete(id, Err("late"));
        } else {
            memory.window.now_ms += round_ms(rounds);
            rounds += 1;
            if let Request::RunSlow(slow) = &mut request
                && slow.run_briefly(&memory)
            {
                session.slow_script_ran(id, (**slow).clone());
            } else {
                memory.answer(&mut session, id, request);
            }
        }
    }
    String::from_utf8_lossy(session.output()).into()
}

#[test]
fn a_script_that_stalls_have_made_late_is_told_to_come_again() {
    let stalls: [fn(u32) -> u64; 3] =
        [|round| if round == 0 { 3_000 } else { 1 }, |round| if round < 2 { 1_500 } else { 1 }, |_| 1_500];
    for round_ms in stalls {
        let replies = late_replies(Memory { round_trip_us: 30_000, ..linked() }, 10, "", round_ms);
        assert!(replies.starts_with("-REFUSED") && !replies.contains("-ERR"), "{replies}");
    }
}

#[test]
fn a_script_that_is_late_by_its_own_rounds_or_work_is_not_told_to_come_again() {
    let far = Memory { round_trip_us: 100_000, ..linked() };
    let slow = Memory { cpu_tick_us: 400_000, ..linked() };
    for replies in
        [late_replies(far, 30, "", |_| 100), late_replies(slow, 3, "for _ = 1, 1e7 do end", |_| 800)]
    {
        assert!(replies.starts_with("-ERR script took") && replies.matches("-ERR").count() == 1, "{replies}");
    }
}

#[test]
fn nor_is_one_that_is_late_by_many_brief_runs() {
    let replies =
        late_replies(Memory { cpu_tick_us: 25_000, ..linked() }, 40, "for _ = 1, 3e5 do end", |_| 80);
    assert!(replies.starts_with("-ERR script took"), "{replies}");
}

#[test]
fn a_round_trip_that_was_measured_in_a_stall_gives_no_script_an_error() {
    let misled = Memory { round_trip_us: 175_000, ..linked() };
    let replies = late_replies(misled, 30, "", |round| if round == 0 { 3_000 } else { 1 });
    assert!(replies.starts_with("-REFUSED"), "{replies}");
}

#[test]
fn at_level_4_a_script_is_bound_by_its_cost_and_not_by_a_count_of_operations() {
    let script = "for n = 1, ARGV[1] do redis.call('HSET', 'job' .. n % 1000, n % 9, 1) end return 1";
    for (calls, start) in [("25000", ":1"), ("40000", "-ERR trans")] {
        let mut session = Session::new(1);
        session.receive(&encode(&["EVAL", script, "0", calls]));
        Memory { level: Some(skein_data::Level::DATABASES), ..Memory::default() }.serve(&mut session);
        let reply = String::from_utf8_lossy(session.output());
        assert!(reply.starts_with(start), "{calls} calls: {reply}");
    }
}

#[test]
fn merged_scripts_that_need_many_rounds_are_split_so_that_replies_keep_coming() {
    let (mut memory, mut session) = (linked(), Session::new(1));
    let script = "return redis.call('INCR', 'count' .. redis.call('GET', ARGV[1]))";
    (0..100).for_each(|n| session.receive(&encode(&["EVAL", script, "0", &n.to_string()])));
    let (mut replied_bytes, mut replied_ms) = (0, 0);
    while let Some((id, request)) = session.poll_request(&memory) {
        memory.window.now_ms += 60;
        memory.answer(&mut session, id, request);
        if std::mem::replace(&mut replied_bytes, session.output().len()) < replied_bytes {
            replied_ms = memory.window.now_ms;
        }
        assert!(memory.window.now_ms < replied_ms + 1_000);
    }
    assert_eq!(String::from_utf8_lossy(session.output()), ":1\r\n".repeat(100));
}

#[test]
fn merged_scripts_that_need_a_long_run_are_split() {
    let script = "EVAL \"for i = 1, 1e7 do end return redis.call('INCR', 'k')\" 0\r\n";
    let (mut memory, mut session) = (Memory::default(), receiving(&[script, script]));
    let Some((id, Request::RunSlow(mut slow))) = session.poll_request(&memory) else { panic!("it is slow") };
    assert!(slow.run_briefly(&memory));
    session.slow_script_ran(id, *slow);
    assert!(stamps(&mut memory, &mut session).contains(&2));
    assert_eq!(session.output(), b":1\r\n:2\r\n");
}

#[test]
fn a_proxy_announces_itself_only_in_the_first_line() {
    let header = "PROXY TCP4 10.0.0.1 10.0.0.2 50000 6379\r\n";
    for (pieces, is_skipped) in [([header, "PING\r\n"], true), (["PING\r\n", header], false)] {
        let mut session = receiving(&pieces);
        Memory::default().serve(&mut session);
        assert_eq!(session.output() == b"+PONG\r\n", is_skipped);
    }
}
