//! A loop over unknown keys takes a few rounds, and what was imitated on the way leaves no trace.

use crate::fetching::{ask, eval};
use crate::memory::Memory;

/// `n1` to `n1000` hold their numbers, and so do the fields of `h1` to `h1000`. Each `link` names the next.
fn filled() -> Memory {
    let mut memory = Memory::default();
    let fill = "for i = 1, 1000 do
        redis.call('MSET', 'n' .. i, i, 'link' .. i, 'link' .. i + 1, 'json' .. i, cjson.encode({fare = i}))
        redis.call('HSET', 'h' .. i, 'fare', i) end";
    assert_eq!(eval(&mut memory, fill), "$-1");
    memory
}

/// The reply, and how many transactions it took.
fn count(memory: &mut Memory, script: &str) -> (String, usize) {
    let before = memory.transactions;
    (eval(memory, script), (memory.transactions - before) as usize)
}

#[test]
fn a_sum_over_a_thousand_keys_takes_a_few_rounds() {
    let mut memory = filled();
    for term in [
        "redis.call('GET', 'n' .. i)",
        "redis.call('HGET', 'h' .. i, 'fare')",
        "redis.call('MGET', 'n1', 'n' .. i)[2]",
        "cjson.decode(redis.call('GET', 'json' .. i)).fare",
        "(redis.call('GET', 'n' .. i) + redis.call('HGETALL', 'h' .. i)[2]) / 2",
        "redis.call('GET', 'json' .. redis.call('GET', 'n' .. i)):match('%d+')",
    ] {
        for end in ["", "redis.call('SET', 'sum', sum)"] {
            let script = format!("local sum = 0 for i = 1, 1000 do sum = sum + {term} end {end} return sum");
            let (reply, rounds) = count(&mut memory, &script);
            assert!(reply == ":500500" && rounds <= 7, "{term} {end}: {reply} after {rounds} rounds");
        }
    }
}

#[test]
fn following_links_fetches_nothing_but_the_links() {
    let mut memory = filled();
    let script =
        "local key = 'link1' for _ = 1, 100 do key = redis.call('GET', key) end return key:sub(5) + 0";
    let (reply, attempts) = crate::guesses::attempts(&mut memory, &["EVAL", script, "0"], |_| {});
    assert_eq!((&reply[..], attempts.len()), (":101", 100));
    for (round, attempt) in attempts.iter().enumerate() {
        assert!(attempt.transaction.steps.len() <= 2 * (round + 2), "round {round}");
    }
}

#[test]
fn an_imitation_gives_no_result_no_error_and_no_write() {
    let mut memory = filled();
    ask(&mut memory, &["DEL", "n1000"]);
    let sum = "local sum = 0 for i = 1, 1000 do sum = sum + redis.call('GET', 'n' .. i) end";
    for end in ["return sum", "redis.call('SET', 'sum', sum)"] {
        assert!(eval(&mut memory, &format!("{sum} {end}")).contains("arithmetic on a boolean"));
    }
    // Only an imitation gives the same value twice.
    for then in ["error('the same')", "redis.call('SET', 'sum', 1)", "return 0", "while true do end"] {
        let script = format!(
            "local last for i = 1, 3 do
             local value = redis.call('GET', 'n' .. i) + 0 if value == last then {then} end last = value end return last"
        );
        assert_eq!(eval(&mut memory, &script), ":3");
    }
    assert_eq!(ask(&mut memory, &["EXISTS", "sum"]), ":0");
}

/// On one shard an imitating run is sent whole, with its writes.
#[test]
fn an_imitation_does_not_commit_because_its_key_is_absent() {
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", "{a}1", "7"]);
    let script = "local sum = 0 for i = 1, 2 do sum = sum + redis.call('GET', '{a}' .. i) end redis.call('SET', '{a}sum', sum)";
    assert!(eval(&mut memory, script).contains("arithmetic on a boolean"));
    assert_eq!(ask(&mut memory, &["EXISTS", "{a}sum"]), ":0");
}

#[test]
fn a_script_without_a_loop_still_guesses_that_a_key_is_absent() {
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", "{a}fare", "7"]);
    let script = "local fare = redis.call('GET', '{a}fare') + 0
        if not redis.call('GET', '{a}seat') then redis.call('SET', '{a}seat', fare) end return fare";
    assert_eq!(count(&mut memory, script), (":7".into(), 2));
}
