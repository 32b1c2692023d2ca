//! A script gets an error for its lifetimes only if those outdate its attempts. For any other cause it may be sent again.

use skein_data::{Key, Token, TokenUse};
use skein_protocol::Refusal;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, settings};

/// Runs `source` in a block whose every attempt is outdated at shard 1, by the `TTL`s of many other keys.
fn is_only_refused(source: &str, key: &str, link_ms: u64) -> TestResult {
    is_only_refused_under(None, source, key, link_ms)
}

fn is_only_refused_under(token: Option<Token>, source: &str, key: &str, link_ms: u64) -> TestResult {
    let (mut settings, patience_us) = (settings(2), 200 * link_ms * DELAY_US);
    settings.timing.refuse_us = patience_us;
    let mut cluster = TestCluster::with_delay(settings, link_ms * DELAY_US)?;
    let of_all = |step: fn(u64) -> String| Vec::from_iter((0..200).map(step)).join(", ");
    cluster.run(patience_us)?;
    let filled = cluster.ask("s1a", &of_all(|at| format!("set seat{at}-1 a for {}", 900_000 + 5 * at)))?;
    cluster.run(patience_us)?;
    cluster.committed_after_us(filled)?;
    let steps = format!("set x0 a for 900000, pttl x0, {}", of_all(|at| format!("ttl seat{at}-1")));
    cluster.script_token = token;
    let block = cluster.eval_before("s0b", source, &[key.into()], &steps)?;
    cluster.run(3 * patience_us)?;
    let reply = cluster.world.reply(block);
    ensure(reply == Some(&Err(Refusal::Outdated)), reply)
}

#[test]
fn a_lifetime_is_not_blamed_for_a_ttl_that_was_read_before_it() -> TestResult {
    is_only_refused(
        "local old = redis.call('TTL', KEYS[1]) redis.call('SET', KEYS[1], old, 'PX', 1500)",
        "new1",
        10,
    )
}

#[test]
fn nor_for_what_another_shard_finds() -> TestResult {
    is_only_refused("redis.call('SET', KEYS[1], 1, 'PX', 1500) return redis.call('TTL', KEYS[1])", "new0", 10)
}

#[test]
fn nor_if_it_has_whole_seconds() -> TestResult {
    let source = "redis.call('SET', KEYS[1], 1, 'PX', 15000) return redis.call('TTL', KEYS[1])";
    // Without a token, its deadline ends it after a few such attempts.
    let token = Token { key: Key::token("t"), sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
    [None, Some(token)].into_iter().try_for_each(|token| is_only_refused_under(token, source, "new1", 100))
}

/// The same for a script that makes these `calls` between giving a lifetime and reading its key's `TTL`.
fn is_only_refused_after(calls: &[&str]) -> TestResult {
    let calls = String::from_iter(calls.iter().map(|call| format!("redis.call({call}) ")));
    let source =
        format!("local k = KEYS[1] redis.call('SET', k, 1, 'PX', 1500) {calls}return redis.call('TTL', k)");
    is_only_refused(&source, "new1", 10)
}

#[test]
fn nor_if_another_has_replaced_it() -> TestResult {
    let calls = [
        "'EXPIRE', k, 15",
        "'EXPIRE', k, 15, 'XX'",
        "'SET', k, 2, 'EX', 15",
        "'SET', k, 2",
        "'PERSIST', k",
        "'DEL', k",
    ];
    calls.into_iter().try_for_each(|call| is_only_refused_after(&[call]))
}

#[test]
fn one_that_a_ttl_has_shown_is_blamed_whatever_else_the_script_does() -> TestResult {
    let cases: [&[&str]; 6] = [
        &["'TTL', k", "'EXPIRE', k, 15"],
        &["'EXPIRE', k, 15, 'NX'"],
        &["'EXPIRE', k, 15, 'LT'"],
        &["'SET', k, 2, 'NX', 'EX', 15"],
        &["'SET', k, 2, 'KEEPTTL'"],
        &["'INCR', k"],
    ];
    cases.into_iter().try_for_each(|calls| {
        let ended = format!("{:?}", is_only_refused_after(calls));
        ensure(ended.contains("give whole seconds"), (calls, &ended))
    })
}

#[test]
#[should_panic(expected = "give whole seconds")]
fn nor_if_a_conditional_one_has_replaced_it() {
    is_only_refused_after(&["'EXPIRE', k, 15, 'GT'"]).unwrap();
}
