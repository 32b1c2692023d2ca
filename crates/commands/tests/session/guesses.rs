//! What a script has guessed decides neither its answer nor the shards that it depends on.
//!
//! Keys with the tags `{b}`, `{c}` and `{a}` lie on shards 0, 1 and 2.

use std::collections::BTreeSet;

use skein_commands::script::{Attempt, ScriptHost};
use skein_commands::{Request, Session};
use skein_data::Part;
use skein_data::limits::MAX_VALUE_BYTES;

use crate::fetching::{ask, ask_while, eval};
use crate::memory::Memory;
use crate::pipelines::encode;

/// Returns the first line of the reply, and the attempts. `meanwhile` is called before each is answered.
pub fn attempts(
    memory: &mut Memory,
    words: &[&str],
    mut meanwhile: impl FnMut(&mut Memory),
) -> (String, Vec<Attempt>) {
    let (mut session, mut attempts) = (Session::new(1), Vec::new());
    session.receive(&encode(words));
    while let Some((id, request)) = session.poll_request(memory) {
        if let Request::Run(attempt) = &request {
            attempts.push(attempt.clone());
            meanwhile(memory);
        }
        memory.answer(&mut session, id, request);
    }
    (String::from_utf8_lossy(session.output()).lines().next().expect("there is a reply").into(), attempts)
}

/// Adds members of 1,000 bytes, whose scores count from 0.
fn fill_sorted_set(memory: &mut Memory, key: &str, thousands: usize) {
    for first in (0..thousands).map(|thousand| 1_000 * thousand) {
        let members = (first..first + 1_000).flat_map(|score| [score.to_string(), format!("{score:01000}")]);
        let words: Vec<String> = ["ZADD".into(), key.into()].into_iter().chain(members).collect();
        assert_eq!(ask(memory, &Vec::from_iter(words.iter().map(String::as_str))), ":1000");
    }
}

fn fill_set(memory: &mut Memory, key: &str, thousands: usize) {
    for thousand in 0..thousands {
        eval(memory, &format!("for i = 1, 1000 do redis.call('SADD', '{key}', {thousand}000 + i) end"));
    }
}

const COSTLY_CALL: &str = "local words = {}
    for i = 0, 3899 do words[2 * i + 1], words[2 * i + 2] = i, ('0'):rep(1000 - #tostring(i)) .. i end
    return redis.call('ZADD', ('{a}'):rep(1000), unpack(words))";

#[test]
fn a_first_call_that_is_too_expensive_is_an_error() {
    let mut memory = Memory::default();
    let reply = eval(&mut memory, COSTLY_CALL);
    assert!(reply.starts_with("-ERR script is too expensive"), "{reply}");
    assert!(memory.records.is_empty());
}

#[test]
fn a_call_that_is_too_expensive_only_on_a_guess_is_no_error() {
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", &"{a}".repeat(1000), "a string"]);
    let reply = eval(&mut memory, COSTLY_CALL);
    assert!(reply.starts_with("-WRONGTYPE"), "{reply}");
}

#[test]
fn the_records_of_a_wrong_path_do_not_crowd_out_the_guess_that_led_there() {
    let mut memory = Memory::default();
    fill_sorted_set(&mut memory, "{a}events", 10);
    eval(&mut memory, "for i = 1, 1000 do redis.call('HSET', '{a}positions', i, 9997) end");
    let script = "local position = redis.call('HGET', '{a}positions', 5) or 0
        return #redis.call('ZRANGEBYSCORE', '{a}events', '(' .. position, '+inf')";
    assert_eq!(eval(&mut memory, script), ":2");
}

#[test]
fn no_write_goes_to_a_shard_that_only_a_guess_has_led_to() {
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", "{c}", "0"]);
    for otherwise in ["redis.call('SET', '{a}', 1)", "redis.call('INCR', '{a}')"] {
        let script =
            format!("if redis.call('EXISTS', '{{c}}') == 0 then {otherwise} end redis.call('INCR', '{{c}}')");
        let (reply, attempts) = attempts(&mut memory, &["EVAL", &script, "0"], |_| {});
        let writes = attempts.into_iter().map(|attempt| attempt.transaction).filter(|sent| sent.writes());
        let shards = writes.flat_map(|write| write.split(memory.slot_map())).map(|(shard, _)| shard);
        assert_eq!((&reply[..], shards.collect()), ("$-1", BTreeSet::from([1])));
    }
}

#[test]
fn a_script_is_refused_only_for_a_shard_that_it_needs() {
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", "{c}", "0"]);
    memory.down.insert(2);
    for command in ["EXISTS", "INCR"] {
        let script =
            format!("return redis.call('{command}', redis.call('GET', KEYS[1]) and KEYS[1] or '{{a}}')");
        assert_eq!(ask(&mut memory, &["EVAL", &script, "1", "{c}"]), ":1");
        assert!(ask(&mut memory, &["EVAL", &script, "1", "{c}absent"]).starts_with("-REFUSED"));
    }
}

/// Such a write is refused once its command is two seconds old.
#[test]
fn a_fetch_of_the_pages_for_a_write_is_no_write_without_a_token() {
    let mut memory = Memory::default();
    fill_set(&mut memory, "{a}", 1);
    let script = "redis.call('SET', '{c}', 1) return redis.call('SADD', '{a}', 'new')";
    let (reply, attempts) = attempts(&mut memory, &["EVAL", script, "0"], |_| {});
    let (last, fetches) = attempts.split_last().unwrap();
    assert!(reply == ":1" && last.transaction.writes_without_token());
    assert!(fetches.iter().any(|fetch| fetch.transaction.writes()), "no fetch has kept its writes");
    assert!(!fetches.iter().any(|fetch| fetch.transaction.writes_without_token()));
}

#[test]
fn guesses_on_all_shards_are_checked_in_one_round() {
    let script = "for i = 1, 100 do local _ = redis.call('INCR', i) end";
    let (reply, attempts) = attempts(&mut Memory::default(), &["EVAL", script, "0"], |_| {});
    assert_eq!((&reply[..], attempts.len()), ("$-1", 2));
}

#[test]
fn a_write_whose_reply_is_dropped_is_fetched_only_if_it_fails() {
    let mut memory = Memory::default();
    let mut run = |script| {
        let (reply, attempts) = attempts(&mut memory, &["EVAL", script, "0"], |_| {});
        (reply, attempts.len())
    };
    assert_eq!(run("for i = 1, 100 do redis.call('INCR', i) end"), ("$-1".into(), 1));
    assert!(run("redis.call('INCR', 1) redis.call('RPUSH', 2, 'a')").0.starts_with("-WRONGTYPE"));
    assert_eq!(run("redis.pcall('RPUSH', 2, 'a') redis.call('INCR', 3) return 7").0, ":7");
    assert_eq!(run("return pcall(function() redis.call('RPUSH', 2, 'a') end) and 1 or 0").0, ":0");
    assert_eq!(run("redis.call('INCR', 3) return redis.call('GET', 1) * 10 + redis.call('GET', 3)").0, ":13");
}

#[test]
fn pages_that_exceed_a_shards_share_of_an_answer_are_not_fetched_in_circles() {
    for (on_member, elsewhere) in [("'ZREM'", "'SET', i, 1"), ("'ZSCORE'", "'GET', i")] {
        let mut memory = Memory::default();
        fill_sorted_set(&mut memory, "{a}", 3);
        let script = format!(
            "local due = redis.call('ZRANGE', '{{a}}', 0, 999)
             for i, member in ipairs(due) do redis.call({on_member}, '{{a}}', member) redis.call({elsewhere}) end
             return #due"
        );
        let (reply, attempts) = attempts(&mut memory, &["EVAL", &script, "0"], |_| {});
        assert!(reply == ":1000" && attempts.len() < 10, "{reply} after {} attempts", attempts.len());
    }
}

#[test]
fn a_read_whose_keys_keep_moving_is_offered_to_the_leader_and_ends_in_time() {
    let (mut memory, mut member) = (Memory::default(), 0);
    fill_set(&mut memory, "{a}all", 20);
    let script = "for _, member in ipairs(redis.call('SMEMBERS', '{a}online')) do redis.call('SISMEMBER', '{a}all', member) end";
    let (reply, attempts) = attempts(&mut memory, &["EVAL", script, "0"], |memory| {
        for _ in 0..5 {
            ask(memory, &["SREM", "{a}online", &member.max(5).to_string()]);
            member += 1;
            ask(memory, &["SADD", "{a}online", &(member + 5).to_string()]);
        }
        memory.window.now_ms += 100;
    });
    assert!(reply.starts_with("-REFUSED") && attempts.len() < 15, "{reply} after {}", attempts.len());
    assert!(attempts.last().is_some_and(|attempt| attempt.program.is_some()));
}

/// A shard whose disks are full refuses whatever counts as a write.
#[test]
fn a_read_that_is_refused_as_a_write_is_sent_again_as_a_read() {
    let (mut memory, mut session, mut refusals) = (Memory::default(), Session::new(1), 0);
    let script = "return redis.call('EXISTS', '{a}' .. (redis.call('GET', '{a}next') or 0))";
    session.receive(&encode(&["EVAL", script, "0"]));
    while let Some((id, request)) = session.poll_request(&memory) {
        if matches!(request, Request::Run(Attempt { program: Some(_), .. })) {
            refusals += 1;
            session.complete(id, Err("the disks are full"));
            continue;
        } else if refusals == 0 {
            ask(&mut memory, &["INCR", "{a}next"]);
        }
        memory.answer(&mut session, id, request);
    }
    assert_eq!((refusals, session.output()), (1, &b":0\r\n"[..]));
}

fn is_refused_when_full(Attempt { transaction, program, .. }: &Attempt) -> bool {
    program.is_some() || transaction.writes() || Part::from(transaction.clone()).expected_time_ms().is_some()
}

/// The replies to a block, and how many attempts were refused. A full shard refuses all that count as writes.
fn block_replies(commands: &[&[&str]], is_full: bool, has_store: bool) -> (String, usize) {
    let (mut memory, mut session, mut refusals) = (Memory::default(), Session::new(1), 0);
    ask(&mut memory, &["SET", "{a}seat", "ann", "PX", "900"]);
    ask(&mut memory, &["SET", "{a}large", &"x".repeat(600_000), "PX", "500"]);
    ask(&mut memory, &["HSET", "{a}hash", "a", "1", "b", "2"]);
    fill_sorted_set(&mut memory, "{a}ranks", 1);
    memory.guesses = has_store.then(|| memory.records.clone());
    ask(&mut memory, &["HSET", "{a}hash", "a", "3"]);
    session.receive(&encode(&["MULTI"]));
    commands.iter().for_each(|words| session.receive(&encode(words)));
    session.receive(&encode(&["EXEC"]));
    while let Some((id, request)) = session.poll_request(&memory) {
        if let Request::Run(attempt) = &request
            && is_full
            && is_refused_when_full(attempt)
        {
            refusals += 1;
            session.on_full_shard(id);
            session.complete(id, Err("the disks are full"));
        } else {
            memory.answer(&mut session, id, request);
        }
    }
    (String::from_utf8_lossy(session.output()).into(), refusals)
}

#[test]
fn a_full_shard_gives_a_block_of_reads_the_same_replies_as_any_other() {
    let commands: [&[&str]; 14] = [
        &["EVAL_RO", "return redis.call('PTTL', '{a}seat')", "0"],
        &["EVAL_RO", "return redis.call('HGET', '{a}hash', 'a') + redis.call('TTL', '{a}large')", "0"],
        &["EVAL_RO", "return redis.call('PTTL', '{a}seat') + redis.call('GET', '{a}none')", "0"],
        &["EVAL", "return redis.call('GET', '{a}seat')", "0"],
        &["GET", "{a}seat"],
        &["GET", "{a}hash"],
        &["MGET", "{a}none", "{a}large", "{a}hash", "{a}seat"],
        &["PTTL", "{a}large"],
        &["PEXPIRETIME", "{a}seat"],
        &["HGETALL", "{a}hash"],
        &["ZRANGE", "{a}ranks", "500", "502", "WITHSCORES"],
        &["SINTER", "{a}none", "{a}other"],
        &["EXISTS", "{a}seat", "{a}seat", "{a}none"],
        &["PING"],
    ];
    for script in &commands[..4] {
        for (at, other) in commands.iter().enumerate() {
            for block in [[script, other, commands[4]], [other, commands[7], script]] {
                let (replies, refusals) = block_replies(&block, true, at % 2 == 0);
                assert!(
                    replies == block_replies(&block, false, false).0 && refusals <= 1,
                    "{block:?}: {replies:.200}"
                );
            }
        }
    }
}

#[test]
fn a_full_shard_refuses_a_script_that_turns_out_to_write() {
    let script = "if redis.call('PTTL', '{a}seat') > 0 then redis.call('SET', '{a}sold', 1) end";
    for has_store in [false, true] {
        let (replies, refusals) =
            block_replies(&[&["EVAL", script, "0"], &["GET", "{a}seat"]], true, has_store);
        assert!(replies.contains("-REFUSED") && refusals <= 3, "{replies} after {refusals}");
    }
}

/// The records came with an attempt that read no lifetime, so no leader has seen to their time.
#[test]
fn a_refused_attempt_does_not_vouch_for_the_time_of_earlier_records() {
    let (mut memory, mut session, mut answered) = (Memory::default(), Session::new(1), Vec::new());
    ask(&mut memory, &["SET", "{a}seat", "ann", "PX", "900"]);
    let script = "local next = tonumber(redis.call('GET', '{a}next') or 0)
        redis.call('EXISTS', '{a}seat')
        if next < 4 then return redis.call('EXISTS', '{a}' .. next) end
        return redis.call('PTTL', '{a}seat')";
    session.receive(&encode(&["EVAL", script, "0"]));
    while let Some((id, request)) = session.poll_request(&memory) {
        let is_refused =
            answered.len() == 4 && matches!(request, Request::Run(Attempt { program: Some(_), .. }));
        answered.push(!is_refused);
        if is_refused {
            session.complete(id, Err("the disks are full"));
        } else {
            ask(&mut memory, &["INCR", "{a}next"]);
            memory.answer(&mut session, id, request);
        }
    }
    assert_eq!((&answered[4..], session.output()), (&[false, true][..], &b":900\r\n"[..]));
}

#[test]
fn a_long_fetch_that_advances_is_no_conflict_beside_a_hot_key() {
    let mut memory = Memory::default();
    eval(&mut memory, "for i = 1, 30 do redis.call('SET', '{a}' .. i, i + 1) end");
    let script = "redis.call('GET', '{a}hot') local at = 1
        for i = 1, 30 do at = redis.call('GET', '{a}' .. at) end return tonumber(at)";
    let reply = ask_while(&mut memory, &["EVAL", script, "0"], |memory| {
        ask(memory, &["INCR", "{a}hot"]);
        memory.window.now_ms += 100;
    });
    assert_eq!(reply, ":31");
}

#[test]
fn the_fetch_that_confirms_the_local_store_is_no_conflict() {
    let mut memory = Memory { guesses: Some(Default::default()), ..Memory::default() };
    let script = "return redis.call('EXISTS', table.concat(redis.call('TIME')))";
    assert_eq!(ask_while(&mut memory, &["EVAL", script, "0"], |memory| memory.window.now_ms += 100), ":0");
}

#[test]
fn a_key_past_its_deadline_is_not_shown_by_the_snapshot_of_a_run_that_was_too_expensive() {
    let mut memory = Memory::default();
    ask(&mut memory, &["SET", "{a}seats", &"x".repeat(MAX_VALUE_BYTES)]);
    ask(&mut memory, &["SET", "{a}hold", "ann", "PX", "20"]);
    memory.window.now_ms += 40;
    let script = "for i = 1, 40 do if redis.call('BITCOUNT', '{a}seats') > 0 then break end end
        return redis.call('GET', '{a}hold')";
    assert_eq!(eval(&mut memory, script), "$-1");
}

/// Between any two attempts, the keys change and time passes. The replies must be those of the instant of the last answer.
#[test]
fn a_full_shard_answers_a_block_from_one_instant() {
    let script = "return {redis.call('PTTL', '{a}seat'), redis.call('GET', '{a}n')}";
    let others: [&[&str]; 9] = [
        &["GET", "{a}m"],
        &["HGETALL", "{a}hash"],
        &["ZRANGE", "{a}ranks", "500", "502", "WITHSCORES"],
        &["MGET", "{a}brief", "{a}m", "{a}n"],
        &["PTTL", "{a}brief"],
        &["GET", "{b}m"],
        &["LLEN", "{a}brief"],
        &["REQUIRE", "{a}m", "=", "0"],
        &["EVAL_RO", "return redis.call('GET', '{a}m') + redis.call('GET', '{a}brief')", "0"],
    ];
    let change = |memory: &mut Memory| {
        memory.window.now_ms += 100;
        for key in ["{a}n", "{a}m", "{b}m"] {
            ask(memory, &["INCR", key]);
        }
        ask(memory, &["HINCRBY", "{a}hash", "a", "1"]);
        ask(memory, &["ZADD", "{a}ranks", "-1", &memory.window.now_ms.to_string()]);
    };
    for case in 0..others.len() * others.len() * 4 {
        let (pair, has_store, lifetime_ms) = (case / 4, case % 2 == 0, ["150", "250"][case / 2 % 2]);
        let block = [&["MULTI"], others[pair / 9], &["EVAL_RO", script, "0"], others[pair % 9], &["EXEC"]];
        let (mut memory, mut session, mut sound) = (Memory::default(), Session::new(1), Session::new(2));
        ask(&mut memory, &["SET", "{a}seat", "ann", "PX", "90000"]);
        ask(&mut memory, &["SET", "{a}brief", "1", "PX", lifetime_ms]);
        fill_sorted_set(&mut memory, "{a}ranks", 1);
        memory.guesses = has_store.then(|| memory.records.clone());
        block.iter().for_each(|words| session.receive(&encode(words)));
        while let Some((id, request)) = session.poll_request(&memory) {
            if let Request::Run(attempt) = &request {
                change(&mut memory);
                if is_refused_when_full(attempt) {
                    session.on_full_shard(id);
                    session.complete(id, Err("the disks are full"));
                    continue;
                }
            }
            memory.answer(&mut session, id, request);
        }
        block.iter().for_each(|words| sound.receive(&encode(words)));
        memory.serve(&mut sound);
        let [replies, expected] = [&session, &sound].map(|it| String::from_utf8_lossy(it.output()));
        // Another shard, a condition, or a script that fails before any lifetime is read, and so is certified on changing keys.
        let may_be_refused =
            block.contains(&others[5]) || block.contains(&others[7]) || block[1] == others[8];
        assert!(
            replies == expected || may_be_refused && replies.contains("-REFUSED"),
            "{block:?}: {replies} {expected}"
        );
    }
}
