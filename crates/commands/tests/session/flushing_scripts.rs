//! A script's flush is a blind write, whatever the script does with its reply. [`Memory`] checks the shape of every part.

use crate::fetching::{ask, eval};
use crate::memory::Memory;

/// Each flush in each database, as a statement and with its reply used.
fn flushes() -> impl Iterator<Item = (String, String)> {
    let calls = ["FLUSHDB", "FLUSHALL"].into_iter().flat_map(|flush| {
        [format!("redis.call('{flush}')"), format!("assert(redis.call('{flush}').ok == 'OK')")]
    });
    calls.flat_map(|call| [0, 1].map(|database| (format!("redis.call('SELECT', {database})"), call.clone())))
}

#[test]
fn a_write_before_a_flush_is_gone_after_it() {
    for (select, flush) in flushes() {
        let script = format!("{select} redis.call('SET', 'k', 1) {flush} return redis.call('INCR', 'k')");
        assert_eq!(eval(&mut Memory::default(), &script), ":1", "{script}");
    }
}

#[test]
fn a_flush_is_not_among_the_keys_that_a_question_about_subscribers_fetches() {
    let questions = [
        "redis.call('PUBLISH', '{a}news', 1)",
        "redis.call('PUBSUB', 'NUMPAT')",
        "#redis.call('PUBSUB', 'CHANNELS')",
    ];
    for ((select, flush), question) in flushes().flat_map(|flush| questions.map(|it| (flush.clone(), it))) {
        let ask_about = format!("local heard = {question}");
        for calls in [[&flush, &ask_about], [&ask_about, &flush]].map(|[one, next]| format!("{one} {next}")) {
            let mut memory = Memory::default();
            eval(&mut memory, &format!("{select} redis.call('MSET', '{{b}}', 1, '{{c}}', 2)"));
            let script = format!(
                "{select} local n = redis.call('MGET', '{{b}}', '{{c}}')[2] {calls} return heard + n"
            );
            assert_eq!(eval(&mut memory, &script), ":2", "{script}");
            let left = format!("{select} return redis.call('EXISTS', '{{b}}', '{{c}}')");
            assert_eq!(ask(&mut memory, &["EVAL", &left, "0"]), ":0", "{script}");
        }
    }
}
