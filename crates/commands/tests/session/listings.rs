//! `KEYS` in scripts. The simulator tests what leaders do for it.

use skein_commands::{Request, Session};
use skein_data::script::Listing;
use skein_data::{Answer, Op};

use crate::fetching::{ask, ask_while, eval};
use crate::memory::Memory;
use crate::pipelines::encode;

fn listing(first: &str, pattern: &str) -> String {
    format!("{first} return {{ok = table.concat(redis.call('KEYS', '{pattern}'), ' ')}}")
}

#[test]
fn a_script_lists_the_keys_as_its_own_writes_have_left_them() {
    let memory = &mut Memory::default();
    ask(memory, &["MSET", "{a}1", "", "{a}2", "", "{b}1", "", "{c}1", ""]);
    for (first, pattern, names) in [
        ("", "*1", "+{a}1 {b}1 {c}1"),
        ("", "{a}*", "+{a}1 {a}2"),
        ("redis.call('KEYS', '{b}*') redis.call('PUBLISH', 'none', 1)", "none*", "+"),
        ("redis.call('DEL', '{b}1') redis.call('RPUSH', 'l1', 1)", "*1", "+l1 {a}1 {c}1"),
        ("redis.call('KEYS', '{a}*') redis.call('RENAME', '{a}1', '{a}3')", "{a}*", "+{a}2 {a}3"),
        ("redis.call('FLUSHALL') redis.call('ADD', 'n', 1)", "*", "+n"),
    ] {
        assert_eq!(eval(memory, &listing(first, pattern)), names);
    }
}

#[test]
fn a_pattern_with_a_tag_needs_only_its_shard() {
    let memory = &mut Memory { down: [0, 1].into(), ..Memory::default() };
    assert_eq!(eval(memory, &listing("", "{a}*")), "+");
    assert!(eval(memory, &listing("", "*")).starts_with("-REFUSED"));
}

#[test]
fn a_key_that_goes_after_the_walk_is_not_listed() {
    let (memory, mut requests) = (&mut Memory::default(), 0);
    ask(memory, &["MSET", "{a}1", "", "{b}1", ""]);
    let reply = ask_while(memory, &["EVAL", &listing("", "*"), "0"], |memory| {
        requests += 1;
        if requests == 4 {
            ask(memory, &["DEL", "{a}1"]);
        }
    });
    assert_eq!(reply, "+{b}1");
}

#[test]
fn a_failed_check_starts_a_new_search_until_the_script_is_refused() {
    for (failures, reply) in [(2, "+0 1\r\n"), (999, "-REFUSED")] {
        let (mut memory, mut session, mut names) = (Memory::default(), Session::new(1), 0..failures);
        session.receive(&encode(&["EVAL", &listing("", "*"), "0"]));
        while let Some((id, request)) = session.poll_request(&memory) {
            memory.window.now_ms += 10;
            if let Request::Run(attempt) = &request
                && matches!(&attempt.transaction.steps[0].op, Op::Listing(it) if matches!(**it, Listing::Check { .. }))
                && let Some(name) = names.next()
            {
                ask(&mut memory, &["SET", &name.to_string(), ""]);
                session.complete(id, Ok::<_, &str>(Answer::Stale(Box::default())));
            } else {
                memory.answer(&mut session, id, request);
            }
        }
        assert!(session.output().starts_with(reply.as_bytes()), "{}", session.output().escape_ascii());
    }
}

#[test]
fn scripts_of_a_pipeline_list_each_others_keys() {
    let (mut session, script) =
        (Session::new(1), "redis.call('SET', ARGV[1], 1) return #redis.pcall('KEYS', '*')");
    ["a", "b", "c"].iter().for_each(|name| session.receive(&encode(&["EVAL", script, "0", name])));
    Memory::default().serve(&mut session);
    assert_eq!(session.output(), b":1\r\n:2\r\n:3\r\n");
}

#[test]
fn more_names_than_a_transaction_holds_are_an_error() {
    let memory = &mut Memory::default();
    for (names, reply) in
        [(0..500, ":500"), (500..1_500, "-ERR transaction is too"), (1_500..2_500, "-ERR reply is too")]
    {
        names.for_each(|name| _ = ask(memory, &["SET", &format!("{name:04000}"), ""]));
        let found = eval(memory, "return #redis.call('KEYS', '*')");
        assert!(found.starts_with(reply), "{found}");
    }
}

#[test]
fn no_search_is_made_for_a_call_that_only_a_wrong_guess_has_led_to() {
    for guesses in [None, Some(Default::default())] {
        let memory = &mut Memory { down: [0].into(), guesses, ..Memory::default() };
        ask(memory, &["SET", "{a}", "1"]);
        let first = "redis.call('ADD', '{c}', 1) if redis.call('GET', '{a}') then return 7 end";
        assert_eq!(eval(memory, &listing(first, "*")), ":7");
        memory.down.clear();
        ask(memory, &["DEL", "{a}"]);
        assert_eq!(eval(memory, &listing(first, "*")), "+{c}");
        assert_eq!(ask(memory, &["INCRBY", "{c}", "0"]), ":2");
    }
}

#[test]
fn a_resend_gets_its_saved_answer_without_a_search() {
    let mut memory = Memory::default();
    for _ in 0..2 {
        let mut session = Session::new(1);
        session
            .receive(b"MULTI\r\nONCE {a} SENT 0\r\nEVAL \"return #redis.call('KEYS', '*')\" 0\r\nEXEC\r\n");
        memory.serve(&mut session);
        assert!(session.output().ends_with(b":0\r\n"));
        memory.down.insert(0);
    }
}

#[test]
fn keys_are_listed_however_large_their_values_are() {
    for guesses in [None, Some(Default::default())] {
        let (memory, value) = (&mut Memory { guesses, ..Memory::default() }, "v".repeat(1 << 20));
        (10..90).for_each(|name| _ = ask(memory, &["SET", &format!("k{name}"), &value]));
        let count =
            |first| format!("{first} local all = redis.call('KEYS', 'k*') return {{ok = #all .. all[1]}}");
        for (first, reply) in [
            ("", "+80k10"),
            ("redis.call('DEL', 'k10')", "+79k11"),
            ("redis.call('SET', 'k0', 1) redis.call('SET', 'k11', 1)", "+80k0"),
            ("for n = 10, 89 do redis.call('KEYS', 'k' .. n) end", "+80k0"),
            ("redis.call('KEYS', '*') redis.call('FLUSHALL') redis.call('SET', 'k20', 1)", "+1k20"),
        ] {
            assert_eq!(eval(memory, &count(first)), reply, "{first}");
        }
    }
}

#[test]
fn a_call_that_only_a_guessed_list_has_led_to_does_not_fail_a_script() {
    let (mut full, mut partial) = (Memory::default(), Memory { down: [1].into(), ..Memory::default() });
    (0..2_500).for_each(|name| _ = ask(&mut full, &["SET", &format!("{name:04000}"), ""]));
    let unless_found = |pattern| format!("if redis.call('KEYS', '{pattern}')[1] then return 1 end");
    let many_tags = "if #redis.call('KEYS', '{a}1*') == 0 then for n = 1, 99 do redis.call('KEYS', '{' .. n .. '}*') end end return 1";
    for memory in [&mut full, &mut partial] {
        ask(memory, &["SET", "{a}1", "{a}"]);
        for guesses in [None, Some(Default::default())] {
            memory.guesses = guesses;
            for script in [
                &listing(&unless_found("{a}1*"), "*"),
                "redis.call('KEYS', '{a}2*') return #redis.call('KEYS', (redis.call('GET', '{a}1') or '') .. '*')",
                "return #redis.call('KEYS', '{a}*') + #redis.call('KEYS', '{b}*')",
                many_tags,
            ] {
                assert_eq!(eval(memory, script), ":1", "{script}");
            }
        }
    }
    assert_eq!(eval(&mut full, &listing(&unless_found("?a?1"), "*")), ":1");
    assert!(eval(&mut full, &listing(&unless_found("none"), "*")).starts_with("-ERR reply is too"));
    assert!(eval(&mut partial, &listing(&unless_found("{a}2*"), "*")).starts_with("-REFUSED"));
}

#[test]
fn patterns_of_several_tags_share_one_search() {
    let requests = |tags| {
        let memory = &mut Memory::default();
        eval(memory, &format!("for n = 1, {tags} do redis.call('KEYS', '{{' .. n .. '}}*') end"));
        memory.transactions
    };
    assert_eq!([2, 16, 17].map(requests), [requests(1); 3]);
}

/// Each page is a request, and a write without a token has only 2 s for all of them.
#[test]
fn a_search_skips_the_keys_that_no_tag_can_match() {
    let memory = &mut Memory { slots_per_page: Some(40), ..Memory::default() };
    ask(memory, &["MSET", "{a}1", "", "{b}1", "", "{c}1", "", "old:1", ""]);
    let fallback = |first| format!("keys('{first}') if #all == 0 then keys('old:*') keys('{{b}}*') end");
    for (calls, names, walks_all) in [
        ("keys('{a}*') keys('{b}*') keys('{c}*')".into(), "+{a}1 {b}1 {c}1", false),
        (fallback("{a}1*"), "+{a}1", false),
        (fallback("{a}2*"), "+old:1 {b}1", true),
        ("keys('old:*') keys('{a}*')".into(), "+old:1 {a}1", true),
    ] {
        let script = format!(
            "local all = {{}} \
             local function keys(it) for _, name in ipairs(redis.call('KEYS', it)) do all[#all + 1] = name end end \
             {calls} redis.call('SET', 'done', 1) return {{ok = table.concat(all, ' ')}}"
        );
        memory.transactions = 0;
        assert_eq!(eval(memory, &script), names);
        assert_eq!(memory.transactions > 10, walks_all, "{calls}: {}", memory.transactions);
    }
}

#[test]
fn lists_are_whole_wherever_the_pages_end() {
    let tags = "local found = 0 for n = 1, 300 do found = found + #redis.call('KEYS', '{' .. n .. '}*') end";
    for slots_per_page in [Some(1), Some(7), Some(500), Some(2_048), Some(9_000), None] {
        let memory = &mut Memory { slots_per_page, ..Memory::default() };
        (1..=300).for_each(|tag| _ = ask(memory, &["SET", &format!("{{{tag}}}x"), ""]));
        assert_eq!(eval(memory, &format!("{tags} return found")), ":300");
        assert_eq!(eval(memory, &format!("{tags} return found + #redis.call('KEYS', '*x')")), ":600");
    }
}

#[test]
fn tagged_and_other_patterns_share_one_search_in_a_small_database() {
    let requests = |first| {
        let memory = &mut Memory { slots_per_page: Some(4_000), ..Memory::default() };
        eval(memory, &format!("redis.call('KEYS', '{first}') redis.call('KEYS', 'old:*')"));
        memory.transactions
    };
    assert_eq!(requests("{a}*"), requests("new:*"));
}
