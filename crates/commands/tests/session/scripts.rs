//! The times, deadlines and random numbers that scripts see, and the length of their runs.

use std::collections::BTreeSet;

use skein_commands::{Request, Session};

use crate::fetching::{ask, ask_while, eval};
use crate::memory::Memory;
use crate::pipelines::encode;

/// Sends the commands at once, and returns the integers among the replies. `meanwhile` is called before each request is
/// answered.
fn integers(memory: &mut Memory, commands: &[&[&str]], mut meanwhile: impl FnMut(&mut Memory)) -> Vec<i64> {
    let mut session = Session::new(1);
    commands.iter().for_each(|words| session.receive(&encode(words)));
    while let Some((id, request)) = session.poll_request(memory) {
        meanwhile(memory);
        memory.answer(&mut session, id, request);
    }
    let replies = String::from_utf8_lossy(session.output());
    replies.lines().filter_map(|line| line.strip_prefix(':')?.parse().ok()).collect()
}

#[test]
fn a_script_sees_the_lifetime_that_its_block_has_really_given() {
    let block: [&[&str]; 5] = [
        &["MULTI"],
        &["SET", "k", "v", "NX", "EX", "10"],
        &["EXPIRE", "k", "5000", "NX"],
        &["EVAL", "return redis.call('TTL', 'k')", "0"],
        &["EXEC"],
    ];
    let mut requests = 0;
    let replies = integers(&mut Memory::default(), &block, |memory| {
        requests += 1;
        if requests == 2 {
            ask(memory, &["SET", "k", "other"]);
        }
    });
    assert_eq!(replies, [1, 5000]);
}

#[test]
fn the_deadline_that_a_script_sets_is_the_one_that_it_reads() {
    let script = "redis.call('SET', '{a}', 1, 'PX', ARGV[1]) redis.call('SET', '{b}', 1)
        return redis.call('PEXPIRETIME', '{a}')";
    let ask_slowly = |memory: &mut Memory, lifetime_ms| {
        ask_while(memory, &["EVAL", script, "0", lifetime_ms], |memory| memory.window.now_ms += 20)
    };
    let mut memory = Memory::default();
    let seen = ask_slowly(&mut memory, "1000");
    assert_eq!(seen, ask(&mut memory, &["PEXPIRETIME", "{a}"]));
    // This lifetime is over by the commit.
    assert_eq!(ask_slowly(&mut memory, "5"), ":65");
    assert_eq!(ask(&mut memory, &["EXISTS", "{a}"]), ":0");
}

#[test]
fn a_script_that_reads_its_deadline_does_not_shorten_a_lifetime_by_gt() {
    let script = "redis.call('PEXPIRE', 'lease', 999, 'GT') redis.call('PEXPIRE', 'lease', 1000, 'GT')
        return redis.call('PEXPIRETIME', 'lease')";
    let (mut memory, mut requests) = (Memory::default(), 0);
    ask(&mut memory, &["SET", "lease", "1", "PX", "500"]);
    let seen = ask_while(&mut memory, &["EVAL", script, "0"], |memory| {
        requests += 1;
        // Between the script's fetch and its commit, another client renews the lease until 1,050.
        if requests == 2 {
            memory.window.now_ms += 20;
            ask(memory, &["PEXPIREAT", "lease", "1050"]);
            memory.window.now_ms += 20;
        }
        memory.window.now_ms += 20;
    });
    assert_eq!([seen, ask(&mut memory, &["PEXPIRETIME", "lease"])], [":1080", ":1080"]);
}

/// Its fetch is slow, and its commit is not. Before that, another client may shorten the lease itself.
#[test]
fn a_script_that_reads_its_deadline_does_not_lengthen_a_lifetime_by_lt() {
    let script = "redis.call('PTTL', 'lease')
        return redis.call('PEXPIRE', 'lease', 850, 'LT') * redis.call('PEXPIRETIME', 'lease')";
    for limit_ms in [1_000, 970] {
        let (mut memory, mut requests) = (Memory::default(), 0);
        ask(&mut memory, &["SET", "lease", "1", "PX", "1000"]);
        let seen = ask_while(&mut memory, &["EVAL", script, "0"], |memory| {
            requests += 1;
            match requests {
                1 => memory.window.now_ms += 100,
                2 => _ = ask(memory, &["PEXPIREAT", "lease", &limit_ms.to_string()]),
                _ => {}
            }
        });
        assert_eq!(seen, ask(&mut memory, &["PEXPIRETIME", "lease"]));
        assert!(
            seen[1..].parse().is_ok_and(|deadline_ms: u64| (850..limit_ms).contains(&deadline_ms)),
            "{seen}"
        );
    }
}

/// The destination is fetched before the source, and so has the earlier time.
#[test]
fn a_script_that_reads_the_deadline_of_a_renamed_key_does_not_bring_that_forward() {
    let script = "redis.call('SET', '{c}', 1)
        if redis.call('GET', '{a}') then redis.call('RENAME', '{b}', '{a}') end
        local seen = redis.call('PEXPIRETIME', '{a}')
        return seen == redis.call('PEXPIRETIME', '{a}') and seen";
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", "{a}", "old"]);
    ask(&mut memory, &["SET", "{b}", "hold", "PX", "1000"]);
    let seen = ask_while(&mut memory, &["EVAL", script, "0"], |memory| memory.window.now_ms += 20);
    assert_eq!(seen, ask(&mut memory, &["PEXPIRETIME", "{a}"]));
    assert!(seen[1..].parse().is_ok_and(|deadline_ms: u64| (1_000..1_100).contains(&deadline_ms)), "{seen}");
}

#[test]
fn neither_a_pause_nor_a_wall_clock_brings_the_deadline_of_a_renamed_key_forward() {
    let script = "redis.call('SET', '{c}', 1)
        if redis.call('GET', '{a}') then redis.call('RENAME', '{b}', '{a}') end
        return redis.call('PEXPIRETIME', '{a}')";
    let deadlines = [(60_000, 0), (500, 500)].map(|(pause_ms, set_back_ms)| {
        let mut memory = Memory::default();
        ask(&mut memory, &["SET", "{a}", "old"]);
        ask(&mut memory, &["SET", "{b}", "hold", "PX", "1000000"]);
        let seen = ask_while(&mut memory, &["EVAL", script, "0"], |memory| {
            memory.window.now_ms += pause_ms;
            memory.wall_lag_ms += set_back_ms;
        });
        seen[1..].parse::<u64>().unwrap()
    });
    assert!(deadlines.iter().all(|&deadline_ms| deadline_ms >= 1_000_000), "{deadlines:?}");
}

#[test]
fn scripts_that_run_at_one_time_draw_different_numbers() {
    let mut memory = Memory::default();
    eval(&mut memory, "for i = 1, 1000 do redis.call('SADD', 'set', i) end");
    for draw in ["math.random(1000)", "redis.call('SRANDMEMBER', 'set')"] {
        let script = format!("local n = 0 for i = 1, 5 do n = 1000 * n + {draw} - 1 end return n");
        assert_eq!(BTreeSet::from_iter((0..10).map(|_| eval(&mut memory, &script))).len(), 10);
    }
}

/// Otherwise the draws that get a script run again would come up less often than the others.
#[test]
fn every_run_of_a_script_draws_the_same_numbers() {
    let (mut memory, mut session) = (Memory::default(), Session::new(1));
    let script = "redis.call('SET', '{a}' .. math.random(1e9), redis.call('GET', '{a}hot') or 0)";
    session.receive(&encode(&["EVAL", script, "0"]));
    let mut written = Vec::new();
    while let Some((id, Request::Run(attempt))) = session.poll_request(&memory) {
        let writes = attempt.transaction.steps.iter().filter(|step| step.op.writes());
        written.extend(writes.map(|step| step.key.clone()));
        if written.len() < 4 {
            ask(&mut memory, &["INCR", "{a}hot"]);
        }
        memory.window.now_ms += 1;
        memory.answer(&mut session, id, Request::Run(attempt));
    }
    assert_eq!(written, vec![written[0].clone(); 4]);
}

#[test]
fn merged_scripts_see_different_times() {
    let script: &[&str] = &["EVAL", "redis.call('INCR', 'n') return tonumber(redis.call('TIME')[2])", "0"];
    let mut memory = Memory::default();
    assert_eq!(integers(&mut memory, &[script; 3], |_| {}), [0, 1, 2]);
    assert_eq!(memory.transactions, 1);
}

#[test]
fn only_a_script_that_runs_long_needs_a_long_run_and_marks_its_connection() {
    let (memory, mut session) = (Memory::default(), Session::new(1));
    let mut run = |script| {
        session.receive(&encode(&["EVAL", script, "0"]));
        let Some((id, Request::RunSlow(mut slow))) = session.poll_request(&memory) else {
            panic!("it is slow")
        };
        let (follows_long_run, is_brief) = (slow.follows_long_run(), slow.run_briefly(&memory));
        if !is_brief {
            slow.run(&memory);
        }
        session.slow_script_ran(id, *slow);
        assert_eq!(session.poll_request(&memory), None);
        (follows_long_run, is_brief)
    };
    let (brief, long) = ("for i = 1, 3e5 do end", "for i = 1, 1e7 do end");
    let runs = [brief, long, brief, brief].map(&mut run);
    assert_eq!(runs, [(false, true), (false, false), (true, true), (false, true)]);
}

#[test]
fn a_long_script_names_the_first_call_that_is_at_fault() {
    let memory = &mut Memory::default();
    ask(memory, &["SET", "{a}", "x"]);
    ask(memory, &["RPUSH", "{b}", "x"]);
    for (before, calls) in [(0, 16_381), (0, 16_382), (0, 16_383), (4_200, 17_000), (9_000, 40_000)] {
        for (last, error) in [
            ("redis.call('REQUIRE', 'none', 'EXISTS')", "DECLINED"),
            ("redis.call('ADD', '{a}', 1)", "not an integer"),
            ("redis.call('ADD', '{a}', 1) redis.call('ADD', '{b}', 1)", "not an integer"),
            ("redis.call('ADD', '{b}', 1) redis.call('ADD', '{a}', 1)", "WRONGTYPE"),
        ] {
            let mut session = Session::new(1);
            let script = format!("for i = 1, {calls} do redis.call('PING') end {last}");
            session.receive(format!("MULTI\r\n{}", "SET k 1\r\n".repeat(before)).as_bytes());
            session.receive(&encode(&["EVAL", &script, "0"]));
            session.receive(b"ADD {b} 1\r\nEXEC\r\n");
            memory.serve(&mut session);
            let reply = String::from_utf8_lossy(session.output()).lines().last().unwrap().to_owned();
            let parts = [error, &format!("call {calls} "), &format!(" {before}")];
            assert!(parts.iter().all(|part| reply.contains(part)), "{before}, {calls}: {reply}");
        }
    }
}

#[test]
fn at_level_4_a_script_has_no_more_keys_than_a_block() {
    for (keys, start) in
        [(9_900, ":1"), (10_100, "-ERR transaction is too large: a script may have 10000 keys")]
    {
        let script =
            format!("for n = 1, 20000 do redis.call('EXPIRE', '{{a}}' .. n % {keys}, 9) end return 1");
        let reply =
            eval(&mut Memory { level: Some(skein_data::Level::DATABASES), ..Memory::default() }, &script);
        assert!(reply.starts_with(start), "{reply}");
    }
}
