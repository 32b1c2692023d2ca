//! What job queues send after a backlog, which their users cannot split, and the limits that are left.

use skein_commands::Session;
use skein_data::Level;
use skein_data::limits::MAX_SCRIPT_OPERATIONS;
use skein_data::script::Recorder;

use crate::fetching::{ask, eval};
use crate::memory::Memory;
use crate::pipelines::encode;

fn at(level: Level) -> Memory {
    Memory { level: Some(level), ..Memory::default() }
}

/// Runs `body` for each `id` from 1 to `jobs`, in small scripts.
fn for_each_job(memory: &mut Memory, jobs: u32, body: &str) {
    for first in (1..=jobs).step_by(500) {
        let script = format!("for id = {first}, {} do {body} end return 1", jobs.min(first + 499));
        assert_eq!(eval(memory, &script), ":1");
    }
}

/// As BullMQ stores a job.
const ADD_JOB: &str =
    "redis.call('HSET', '{q}:' .. id, 'name', 'mail', 'data', '{}', 'opts', '{\"attempts\":0}',
    'timestamp', 1800000000000, 'delay', 0, 'priority', 0, 'processedOn', 1800000000000, 'ats', 1)";

#[test]
fn one_script_recovers_thousands_of_stalled_jobs() {
    let recover = "local stalled = redis.call('SMEMBERS', '{q}:stalled')
        for _, id in ipairs(stalled) do
            if redis.call('EXISTS', '{q}:' .. id .. ':lock') == 0 and redis.call('LREM', '{q}:active', 1, id) > 0 then
                local count, origin = redis.call('HINCRBY', '{q}:' .. id, 'stc', 1), redis.call('HGET', '{q}:' .. id, 'rjk')
                local settings = redis.call('HMGET', '{q}:meta', 'paused', 'concurrency')
                redis.call('RPUSH', '{q}:wait', id)
                redis.call('ZADD', '{q}:marker', 0, 0)
                redis.call('XADD', '{q}:events', '*', 'event', 'waiting', 'jobId', id, 'prev', 'active')
                redis.call('XADD', '{q}:events', '*', 'event', 'stalled', 'jobId', id)
            end
        end
        return redis.call('LLEN', '{q}:wait')";
    let take =
        format!("{ADD_JOB} redis.call('LPUSH', '{{q}}:active', id) redis.call('SADD', '{{q}}:stalled', id)");
    for (level, jobs, start) in
        [(Level::FIXES, 5_000, ":5000"), (Level::DATABASES, 2_000, "-ERR script is too")]
    {
        let memory = &mut at(level);
        for_each_job(memory, jobs, &take);
        let reply = eval(memory, recover);
        assert!(reply.starts_with(start), "{jobs}: {reply}");
    }
}

fn remove_finished_jobs(jobs: u32) {
    let clean = "local function remove(job)
            local parent, twin = redis.call('HGET', job, 'parentKey'), redis.call('HGET', job, 'deid')
            return redis.call('DEL', job, job .. ':logs', job .. ':dependencies', job .. ':processed', job .. ':failed',
                job .. ':unsuccessful')
        end
        for _, id in ipairs(redis.call('ZREVRANGE', '{q}:completed', 0, -1)) do remove('{q}:' .. id) end
        return redis.call('ZREMRANGEBYRANK', '{q}:completed', 0, -1)";
    let memory = &mut Memory::default();
    for_each_job(memory, jobs, &format!("{ADD_JOB} redis.call('ZADD', '{{q}}:completed', id, id)"));
    let before = memory.transactions;
    assert_eq!(eval(memory, clean), format!(":{jobs}"));
    assert!(memory.transactions - before <= 6, "{} rounds", memory.transactions - before);
    assert_eq!(ask(memory, &["EXISTS", "{q}:1", "{q}:3000", "{q}:completed"]), ":0");
}

#[test]
fn one_script_removes_a_backlog_of_finished_jobs() {
    remove_finished_jobs(8_700);
}

/// See `journal/bugs/bullmq-backlog-passes-a-scripts-limits.md`.
#[test]
#[should_panic(expected = "transaction is too large")]
fn one_script_removes_as_many_jobs_as_redis_does_in_a_quarter_of_a_second() {
    remove_finished_jobs(25_000);
}

#[test]
fn each_shard_of_a_large_script_may_spend_more() {
    let memory = &mut Memory::default();
    for_each_job(memory, 6_000, "redis.call('RPUSH', '{a}', id) redis.call('RPUSH', '{b}', id)");
    let script =
        "for id = 6000, 5601, -1 do redis.call('LREM', '{a}', 1, id) redis.call('LREM', '{b}', 1, id) end
        return redis.call('LLEN', '{a}') + redis.call('LLEN', '{b}')";
    assert_eq!(eval(memory, script), ":11200");
}

#[test]
fn the_limits_on_a_scripts_keys_and_operations_are_exact() {
    let large = format!("{MAX_SCRIPT_OPERATIONS} operations");
    for (level, most, names, limits) in [
        (Level::DATABASES, 10_000, 100_000, "10000 keys"),
        (Level::FIXES, MAX_SCRIPT_OPERATIONS, 100_000, &large),
    ] {
        let reads = |calls| {
            eval(
                &mut at(level),
                &format!("for n = 1, {calls} do redis.call('GET', '{{a}}' .. n % {names}) end return 1"),
            )
        };
        assert_eq!(reads(most), ":1");
        let (reply, start) =
            (reads(most + 1), format!("-ERR transaction is too large: a script may have {limits}"));
        assert!(reply.starts_with(&start), "{reply}");
    }
}

#[test]
fn a_script_that_costs_too_much_is_told_the_limit() {
    let memory = &mut Memory::default();
    for_each_job(memory, 20_000, "redis.call('RPUSH', 'list', id)");
    let reply = eval(memory, "for id = 20000, 1, -1 do redis.call('LREM', 'list', 1, id) end");
    let start = format!(
        "-ERR script is too expensive: the limit is a cost of {} bytes",
        Recorder::MAX_LARGE_COST_BYTES
    );
    assert!(reply.starts_with(&start), "{reply}");
    assert_eq!(ask(memory, &["LLEN", "list"]), ":20000");
}

#[test]
fn a_years_hyperloglogs_are_counted_and_merged() {
    let memory = &mut Memory::default();
    for_each_job(
        memory,
        30,
        "local seen = {} for n = 1, 1000 do seen[n] = id .. ':' .. n end redis.call('PFADD', '{v}', unpack(seen))",
    );
    let days = Vec::from_iter((1..=650).map(|day| format!("day{day}")));
    days.iter().for_each(|day| assert_eq!(ask(memory, &["COPY", "{v}", day]), ":1"));
    let on_days =
        |words: &[&'static str]| Vec::from_iter(words.iter().copied().chain(days.iter().map(String::as_str)));
    let count = ask(memory, &["PFCOUNT", "{v}"]);
    assert_eq!(ask(memory, &on_days(&["PFCOUNT"])), count);
    assert_eq!(ask(memory, &on_days(&["PFMERGE", "all"])), "+OK");
    assert_eq!(ask(memory, &["PFCOUNT", "all"]), count);
}

/// The reply to `EXEC`, after `first` and as many jobs with this many fields, as RQ's scheduler queues them.
fn queue_jobs(first: &[&str], jobs: usize, fields: usize) -> String {
    let (mut memory, mut session) = (at(Level::DATABASES), Session::new(1));
    let names = Vec::from_iter((0..2 * fields).map(|word| word.to_string()));
    session.receive(&[encode(&["MULTI"]), encode(first)].concat());
    for id in (0..jobs).map(|id| format!("job:{id}")) {
        session.receive(&encode(&Vec::from_iter(
            ["HSET", &id].into_iter().chain(names.iter().map(String::as_str)),
        )));
        session.receive(&encode(&["RPUSH", "queue", &id]));
    }
    session.receive(&encode(&["EXEC"]));
    memory.serve(&mut session);
    String::from_utf8_lossy(session.output()).replace("+QUEUED\r\n", "").replacen("+OK\r\n", "", 1)
}

#[test]
fn a_block_queues_a_thousand_jobs_with_many_fields() {
    let reply = queue_jobs(&["ONCE", "token", "SENT", "0"], 1_000, 49);
    assert!(
        reply.starts_with("*2001\r\n+OK\r\n:49\r\n:1\r\n") && reply.ends_with(":49\r\n:1000\r\n"),
        "{reply}"
    );
    let reply = queue_jobs(&["GET", "k"], 1_000, 49);
    assert!(reply.starts_with("-EXECABORT") && reply.contains("50000"), "{reply}");
    // The positions of a script's calls leave no room for more.
    assert!(queue_jobs(&["EVAL", "return 1", "0"], 1_000, 9).starts_with("-EXECABORT"));
    assert!(queue_jobs(&["EVAL", "return 1", "0"], 1_000, 8).starts_with("*2001\r\n:1\r\n:8\r\n"));
}

/// See `journal/bugs/large-range-cannot-be-removed.md`.
#[test]
#[should_panic(expected = "transaction is too expensive")]
fn half_of_a_large_sorted_set_is_removed() {
    let memory = &mut Memory::default();
    for_each_job(memory, 110_000, "redis.call('ZADD', 'finished', id, ('%036d'):format(id))");
    assert_eq!(ask(memory, &["ZREMRANGEBYSCORE", "finished", "0", "60000"]), ":60000");
}
