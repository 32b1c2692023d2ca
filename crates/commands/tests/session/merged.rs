//! A burst of scripts on one connection takes few rounds, for its last ones are refused if they have to wait for long.

use skein_commands::{Request, Session};

use crate::fetching::ask;
use crate::memory::Memory;
use crate::pipelines::encode;

const GROUPS: u64 = 10;
const CALLS: u64 = GROUPS * skein_commands::limits::MAX_MERGED_SCRIPTS as u64;

/// The rounds of a burst of a script whose calls return 1, 2 and so on.
fn rounds(memory: &mut Memory, script: &str, mut meanwhile: impl FnMut(&mut Memory)) -> u64 {
    let (mut session, mut rounds) = (Session::new(1), 0);
    let sha1 = String::from_iter(skein_lua::sha1(script.as_bytes()).map(|byte| format!("{byte:02x}")));
    ask(memory, &["SCRIPT", "LOAD", script]);
    (1..=CALLS).for_each(|n| session.receive(&encode(&["EVALSHA", &sha1, "0", &n.to_string()])));
    while let Some((id, request)) = session.poll_request(memory) {
        if let Request::RunSlow(mut run) = request {
            assert!(run.run_briefly(memory));
            session.slow_script_ran(id, *run);
        } else {
            rounds += 1;
            meanwhile(memory);
            memory.answer(&mut session, id, request);
        }
    }
    assert!(session.output() == String::from_iter((1..=CALLS).map(|n| format!(":{n}\r\n"))).as_bytes());
    rounds
}

const ADD: &str = "redis.call('INCR', '{q}id') return redis.call('LPUSH', '{q}wait', string.rep('x', 100))";

#[test]
fn merged_scripts_start_from_what_those_before_them_have_left() {
    assert_eq!(rounds(&mut Memory::default(), ADD, |_| {}), GROUPS);
}

#[test]
fn what_they_have_left_is_only_a_guess() {
    let script = "local n = redis.call('LPUSH', '{q}wait', string.rep('x', 100))
        return n - (redis.call('GET', '{q}others') or 0)";
    let mut round = 0;
    rounds(&mut Memory::default(), script, |memory| {
        round += 1;
        if round % 4 == 0 {
            ask(memory, &["LPUSH", "{q}wait", &"y".repeat(5_000)]);
            ask(memory, &["INCR", "{q}others"]);
        }
    });
}

#[test]
fn a_long_source_does_not_split_merged_scripts() {
    let script = format!("--{}\nredis.call('SET', '{{q}}', 1) return 0 + ARGV[1]", "x".repeat(40_000));
    assert_eq!(rounds(&mut Memory::default(), &script, |_| {}), GROUPS);
}

#[test]
fn a_script_that_fails_on_a_guess_does_not_hide_what_later_ones_need() {
    let (memory, element) = (&mut Memory::default(), "x".repeat(5_000));
    (1..=CALLS).for_each(|n| _ = ask(memory, &["RPUSH", &format!("{{q}}{n}"), &element, &element]));
    let script = "return #redis.call('LINDEX', '{q}' .. ARGV[1], 0) - 5000 + ARGV[1]";
    let script = format!("if redis.call('EXISTS', '{{q}}' .. ARGV[1]) == 1 then {script} end");
    assert_eq!(rounds(memory, &script, |_| {}), 2 * GROUPS);
}

#[test]
fn merged_pops_fetch_all_their_pages_at_once() {
    let memory = &mut Memory::default();
    (1..=CALLS).for_each(|n| _ = ask(memory, &["LPUSH", "{q}wait", &format!("{n:0500}")]));
    let rounds = rounds(memory, "return 0 + (redis.call('RPOPLPUSH', '{q}wait', '{q}active') or 0)", |_| {});
    assert!(rounds <= 3 * GROUPS, "{rounds}");
}
