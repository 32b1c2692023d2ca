//! What the crate's interface promises: isolation, determinism, budgets and the handling of the host.

use skein_lua::{Budget, Failure, Host, Invocation, Stop};

use crate::{FakeHost, LARGE, SMALL, outcome, run_on};

/// Reports everything that could depend on a thread's history: addresses, the order of `pairs` over keys
/// that are hashed by address, the collector's progress, settings and the random numbers.
const OBSERVER: &str = "
    local keys, weak, order = {}, setmetatable({}, {__mode = 'v'}), {}
    for i = 1, 900 do keys[i % 2 == 0 and {} or function() return i end] = i weak[i] = {} end
    for _, i in pairs(keys) do order[#order + 1] = i end
    return {order, #weak, tostring({}), tostring(collectgarbage('count')), cjson.encode(1/3), math.random(1e9), false}";

fn observe() -> (Result<Vec<u8>, Failure>, Budget) {
    let mut budget = LARGE;
    (run_on(&mut FakeHost::default(), OBSERVER, &[], &mut budget), budget)
}

#[test]
fn a_run_is_the_same_whatever_ran_before_and_on_any_thread() {
    let first = observe();
    assert!(first.0.is_ok(), "{first:?}");
    for other in [
        "return 1",
        "cjson.encode_number_precision(2) math.randomseed(5) redis.setresp(3) collectgarbage('stop')",
        "local t = {} for i = 1, 1e9 do t[i] = {i .. 'x'} end",
        "local function f() f() end f()",
        "redis.call('STOP')",
        "syntax error",
    ] {
        outcome(other, LARGE);
        assert_eq!(observe(), first, "after {other}");
    }
    // Enough other scripts to evict it.
    (0..1500).for_each(|n| assert_eq!(outcome(&format!("return {n}"), SMALL), format!(":{n}")));
    assert_eq!(observe(), first);
    assert_eq!(std::thread::spawn(observe).join().unwrap(), first);
}

/// Redis 7.0 differs, so these are the arguments of Redis 8.8.
#[test]
fn a_whole_number_is_passed_to_a_command_as_an_integer() {
    struct Echo;
    impl Host for Echo {
        fn call(&mut self, words: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
            reply.extend([b"+", &words.join(&b' ')[..], b"\r\n"].concat());
            Ok(())
        }
    }
    let source = "local fare = '0' return redis.call(-fare, 1e17, -2^62, 1e19, -0.5, -1/0)";
    let reply = run_on(&mut Echo, source, &[], &mut { SMALL }).unwrap();
    assert_eq!(reply, b"+0 100000000000000000 -4611686018427387904 1e+19 -0.5 -inf\r\n");
}

#[test]
fn the_steps_that_a_run_used_are_exactly_enough() {
    let source = "local n = 0 for i = 1, 500 do n = n + #redis.call('PING').ok end return n";
    let mut budget = SMALL;
    run_on(&mut FakeHost::default(), source, &[], &mut budget).unwrap();
    let steps = SMALL.steps - budget.steps;
    assert_eq!(outcome(source, Budget { steps, ..SMALL }), ":1000");
    assert_eq!(outcome(source, Budget { steps: steps - 1, ..SMALL }), "OutOfSteps");
}

/// Running out at any point, even while an error is being raised or handled, must be safe and reported.
#[test]
fn a_run_can_end_at_any_step_and_any_byte() {
    let source = "local t = cjson.decode('{\"a\":[1,2,\"x\"]}') table.sort(t.a, function(a, b) return tostring(a) < tostring(b) end)
        local s = ('ab'):rep(600):gsub('^a', function(a) return select(2, pcall(error, a .. ('x'):rep(2000))) end)
        xpcall(function() return missing end, function(e) return e .. s end)
        return {#s, cmsgpack.unpack(cmsgpack.pack(t.a)), redis.call('PING'), {map = {x = 1}}}";
    let expected = outcome(source, SMALL);
    assert_eq!(expected, "*4 :3200 *3 :1 :2 $1 x +OK %1 $1 x :1");
    for cached in [true, false] {
        let source = |n: usize| if cached { source.to_owned() } else { format!("{source} -- {n}") };
        let ends: Vec<_> =
            (0..15_000).map(|n| outcome(&source(n), Budget { steps: n as u64, ..SMALL })).collect();
        assert!(ends.iter().all(|end| *end == expected || end == "OutOfSteps") && ends.contains(&expected));
        let with_memory = |n| outcome(&source(n), Budget { memory_bytes: n, ..SMALL });
        let ends: Vec<_> = (0..80_000).step_by(16).map(with_memory).collect();
        assert!(ends.iter().all(|end| *end == expected || end == "OutOfMemory") && ends.contains(&expected));
    }
}

#[test]
fn a_table_may_have_as_many_keys_as_can_be_rehashed_in_time() {
    let fill = |keys: usize, budget| {
        outcome(&format!("local t = {{}} for i = 1, {keys} do t[-i] = 1 end return 1"), budget)
    };
    // Enough steps that only the number of keys can end the run.
    let roomy = Budget { steps: 500_000, ..LARGE };
    assert_eq!([fill(4096, roomy), fill(4097, roomy)], [":1", "OutOfSteps"]);
    assert_eq!([fill(65_536, LARGE), fill(65_537, LARGE)], [":1", "OutOfSteps"]);
    assert_eq!(outcome("local t = {} for i = 1, 1e6 do t[i] = 1 end return #t", LARGE), ":1000000");
}

/// A panic in a library function would stop the node.
#[test]
fn no_arguments_make_a_library_function_panic() {
    let mut completed = 0;
    for seed in 0..std::env::var("LUA_SEEDS").map_or(1000, |seeds| seeds.parse().unwrap()) {
        let mut budget = Budget { steps: 1_000_000, ..LARGE };
        let result = run_on(
            &mut FakeHost::default(),
            include_str!("wild_calls.lua"),
            &[&format!("{seed}")],
            &mut budget,
        );
        assert!(!matches!(result, Err(Failure::Error(_))), "seed {seed}: {result:?}");
        completed += usize::from(result.is_ok());
    }
    assert!(completed > 0);
}

#[test]
fn garbage_does_not_count_for_ever() {
    let source = "for i = 1, 2e5 do local _ = {i .. ('x'):rep(i % 2000)} end return 1";
    assert_eq!(outcome(source, Budget { steps: 1 << 30, ..SMALL }), ":1");
}

#[test]
fn no_command_runs_after_a_stop() {
    let mut host = FakeHost::default();
    let source = "pcall(redis.pcall, 'STOP') redis.call('PING')";
    assert_eq!(run_on(&mut host, source, &[], &mut { SMALL }), Err(Failure::Stopped));
    assert_eq!(host.calls, 1);
}

#[test]
fn the_hosts_time_is_not_the_scripts() {
    struct Busy;
    impl Host for Busy {
        fn call(&mut self, _: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
            let start = std::time::Instant::now();
            while start.elapsed().as_millis() < 2 {}
            reply.extend_from_slice(b":1\r\n");
            Ok(())
        }
    }
    assert!(run_on(&mut Busy, "for _ = 1, 100 do redis.call('PING') end", &[], &mut { SMALL }).is_ok());
}

#[test]
fn the_host_is_told_of_exactly_the_calls_whose_replies_are_dropped() {
    struct Kinds(String);
    impl Host for Kinds {
        fn call(&mut self, words: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
            self.0.push(words[0][0].into());
            FakeHost::default().call(words, false, reply)
        }

        fn call_as_statement(&mut self, words: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
            self.call(&[&words[0].to_ascii_uppercase()], false, reply)
        }
    }
    let source = "local call = redis.call
        call('a') redis.pcall('b') local kept = call('c') call('e', call('d').ok) if call('f') then kept = {call('g')} end
        local function tail() return call('h') end
        kept = tail() pcall(function() call('i') end) kept = select(2, pcall(call, 'j')) return call('k')";
    let mut kinds = Kinds(String::new());
    run_on(&mut kinds, source, &[], &mut { SMALL }).unwrap();
    assert_eq!(kinds.0, "ABcdEfghIjk");
}

#[test]
fn a_host_may_run_another_script() {
    struct Nested;
    impl Host for Nested {
        fn call(&mut self, _: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
            reply.extend(run_on(&mut FakeHost::default(), "return 2", &[], &mut { SMALL }).unwrap());
            Ok(())
        }
    }
    assert_eq!(run_on(&mut Nested, "return 1 + redis.call('X')", &[], &mut { SMALL }).unwrap(), b":3\r\n");
}

#[test]
fn a_malformed_reply_from_the_host_is_an_error() {
    for raw in
        ["", "+OK", "$5\\r\\nab\\r\\n", "*9999999999\\r\\n", "?\\r\\n", ":x\\r\\n", &"*1\\r\\n".repeat(999)]
    {
        assert!(outcome(&format!("redis.call('RAW', '{raw}')"), SMALL).contains("malformed"), "{raw}");
    }
}

#[test]
fn a_reply_is_appended_whole_or_not_at_all() {
    let mut reply = b"+before\r\n".to_vec();
    for source in [&b"local t = {1} t[2] = t return t"[..], b"return 1"] {
        let invocation = Invocation::<&[u8]> {
            sha1: &skein_lua::sha1(source),
            source,
            keys: &[],
            args: &[],
            random_seed: 0,
        };
        _ = skein_lua::run(&invocation, &mut FakeHost::default(), &mut { SMALL }, &mut reply);
    }
    assert_eq!(reply, b"+before\r\n:1\r\n");
}

#[test]
fn an_error_is_one_short_line() {
    for source in [
        "error(('a\\r\\n'):rep(1e5))",
        "error({err = ('a\\r\\n'):rep(1e5)})",
        &format!("x [[{}]]y z", "\n".repeat(9)),
    ] {
        let Err(Failure::Error(text)) = run_on(&mut FakeHost::default(), source, &[], &mut { LARGE }) else {
            panic!("{source}")
        };
        assert!(text.len() < 4300 && !text.contains(&b'\r') && !text.contains(&b'\n'), "{source}");
    }
}

#[test]
fn the_seed_decides_the_random_numbers() {
    let source = b"return math.random(1e9)";
    let draw = |random_seed| {
        let invocation =
            Invocation::<&[u8]> { sha1: &skein_lua::sha1(source), source, keys: &[], args: &[], random_seed };
        let mut reply = Vec::new();
        skein_lua::run(&invocation, &mut FakeHost::default(), &mut { SMALL }, &mut reply).map(|()| reply)
    };
    assert_eq!(draw(1), draw(1));
    assert_ne!(draw(1), draw(2));
}

#[test]
fn check_compiles_and_does_not_run() {
    let check = |source: &[u8]| skein_lua::check(&skein_lua::sha1(source), source, &mut { SMALL });
    assert_eq!(check(b"while true do end"), Ok(()));
    assert!(matches!(check(b"while"), Err(Failure::Error(_))));
    assert!(matches!(check(b"#!lua flags=what\n"), Err(Failure::Error(_))));
    assert_eq!(check(&[b' '; 200_000]), Err(Failure::OutOfSteps));
}

#[test]
fn only_the_flag_makes_a_script_read_only() {
    assert!(skein_lua::is_read_only(b"#!lua flags=allow-stale,no-writes\r\nreturn 1"));
    assert!(!skein_lua::is_read_only(b"#!lua flags=allow-stale\nreturn 'no-writes'"));
    assert!(!skein_lua::is_read_only(b"-- #!lua flags=no-writes\n"));
}

#[test]
fn a_hurried_run_ends_soon_however_few_its_steps() {
    // Lua compares strings piece by piece between their zero bytes, so this takes a few milliseconds.
    let source = "local zeros = string.rep('\\0', 2000) local a, b, less = zeros .. 'a', zeros .. 'b'
        for i = 1, 300 do less = a < b end return less";
    assert_eq!(outcome(source, LARGE), ":1");
    assert_eq!(outcome(source, Budget { steps: 4_000, is_hurried: true, ..SMALL }), "OutOfSteps");
}

#[test]
fn a_script_is_not_taken_for_another_with_the_same_sha1() {
    for (source, expected) in [("return 1", ":1\r\n"), ("return 2", ":2\r\n"), ("return 1", ":1\r\n")] {
        let invocation =
            Invocation { sha1: &[0; 20], source: source.as_bytes(), keys: &["k"], args: &[], random_seed: 1 };
        let mut reply = Vec::new();
        skein_lua::run(&invocation, &mut FakeHost::default(), &mut { SMALL }, &mut reply).unwrap();
        assert_eq!(reply, expected.as_bytes());
    }
}

/// Stock Lua would compare each of these with all the others, for minutes.
#[test]
fn strings_that_differ_in_any_few_bytes_fit_the_budget() {
    for (length, at) in [(70, 1), (120, 0), (129, 1), (200, 50), (400, 0)] {
        // The stock hash takes one byte in every few, from the end.
        let step = length / 32 + 1;
        let source = format!(
            "local rows, skipped = {{}}, {{}}
             for i = {at} + 1, {length} do if ({length} - i) % {step} > 0 then skipped[#skipped + 1] = i end end
             local a, b = skipped[1], skipped[2]
             local head, middle, tail = ('x'):rep(a - 1), ('x'):rep(b - a - 1), ('x'):rep({length} - b)
             for i = 0, 49999 do rows[head .. string.char(i % 256) .. middle .. string.char(i / 256) .. tail] = i end
             collectgarbage()
             local count = 0 for row, i in pairs(rows) do assert(rows[row:sub(1, 1) .. row:sub(2)] == i) count = count + 1 end
             return count"
        );
        assert_eq!(outcome(&source, Budget { memory_bytes: 64 << 20, ..LARGE }), ":50000", "{length}");
    }
}
