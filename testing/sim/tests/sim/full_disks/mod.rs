//! A shard without room on a majority of its disks deletes and reads, and refuses the rest.

mod inherited;

use skein_data::{Answer, Key, Op, Output, Space, Token, TokenUse, Walk};
use skein_protocol::Refusal;
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, logging_reads, node, settings};

/// Whether the steps are refused for shard 0's disks, rather than committed.
fn is_refused(cluster: &mut TestCluster, delegate: &str, steps: &str) -> TestResult<bool> {
    let ticket = cluster.ask(delegate, steps)?;
    cluster.run(30 * DELAY_US)?;
    match cluster.world.reply(ticket) {
        Some(Err(Refusal::DiskFull(0))) => Ok(true),
        _ => cluster.committed_after_us(ticket).map(|_| false),
    }
}

#[test]
fn a_shard_grows_only_while_a_majority_has_room() -> TestResult {
    let cases: [(&[&str], &[&str], bool); 5] = [
        (&["s0a"], &[], false),
        (&["s0b"], &[], false),
        (&["s0b"], &["s0c"], true),
        (&["s0b", "s0c"], &[], true),
        (&["s0a", "s0b", "s0c"], &[], true),
    ];
    for (full, down, refuses) in cases {
        let mut cluster = TestCluster::new(settings(2))?;
        for name in full {
            cluster.world.fill_disk(node(name)?, 3_000 * DELAY_US);
        }
        for name in down {
            cluster.world.crash(node(name)?, 0);
        }
        cluster.run(1_100 * DELAY_US)?;
        for (delegate, steps, grows) in [
            ("s0a", "set x0 a", true),
            ("s1a", "set x1 a, add n0 1", true),
            ("s1a", "set x1 a, delete x0", false),
            ("s0a", "get x0", false),
            ("s0a", "get x0, get x1", false),
            ("s1a", "get x1, delete x0", true),
            ("s0a", "flush", false),
        ] {
            ensure(is_refused(&mut cluster, delegate, steps)? == (refuses && grows), (full, down, steps))?;
        }
        cluster.run(3_000 * DELAY_US)?;
        ensure(!is_refused(&mut cluster, "s1a", "set x0 a")?, "that it stays full")?;
    }
    Ok(())
}

fn fill_all(cluster: &mut TestCluster) -> TestResult {
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.fill_disk(node(name)?, 100_000 * DELAY_US);
    }
    cluster.run(1_100 * DELAY_US)
}

/// Most of these log a date, and some hold the time.
#[test]
fn a_full_shard_reads_and_deletes_keys_with_lifetimes() -> TestResult {
    for delegate in ["s0a", "s0b", "s1a"] {
        let mut cluster = TestCluster::with_storage(settings(2), 0)?;
        cluster.run(1_000 * DELAY_US)?;
        for name in ["x0", "y0", "z0", "x1", "y1"] {
            cluster.ask("s0a", &format!("set {name} a for 90000"))?;
        }
        cluster.ask("s0a", "set due0 a for 500")?;
        cluster.run(100 * DELAY_US)?;
        fill_all(&mut cluster)?;
        for (steps, is_allowed) in [
            ("get x0, pttl y0, get due0", true),
            ("pttl x0, ttl x1", true),
            ("pttl x0, watch x1", true),
            ("get x0, get x1", true),
            ("delete y0, delete y1, pttl x0, ttl x1", true),
            ("delete z0", true),
        ] {
            ensure(is_refused(&mut cluster, delegate, steps)? != is_allowed, (delegate, steps))?;
        }
        for loops in [0, 200_000] {
            let source = format!("for i = 1, {loops} do end return redis.call('PTTL', KEYS[1])");
            let script = cluster.eval(delegate, &source, &["x0".into()])?;
            cluster.run(300 * DELAY_US)?;
            cluster.committed_after_us(script)?;
        }
        let walk = cluster.world.submit(node(delegate)?, Walk::all(None).at_one_instant().request());
        cluster.run(300 * DELAY_US)?;
        match cluster.world.reply(walk.ok_or("it is down")?) {
            Some(Ok(Answer::Committed(outputs))) if let [(_, Output::Walked(walked))] = &outputs[..] => {
                ensure(walked.count == 2, walked)?;
            }
            other => ensure(false, other)?,
        }
    }
    Ok(())
}

/// Sends a full shard a block of `steps`, of which the last is replaced by a script.
fn block_with_script(delegate: &str, steps: &str, source: &str) -> TestResult<Result<Answer, Refusal>> {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set x0 a for 90000, set y0 b for 90000")?;
    cluster.run(100 * DELAY_US)?;
    fill_all(&mut cluster)?;
    let mut block = cluster.transaction(None, steps)?;
    let Op::Eval(mut eval) = skein_sim::eval(source, &[cluster.key("x0")?], &[], false) else {
        return Err("it is no script".into());
    };
    eval.is_read_only = true;
    let last = block.steps.last_mut().ok_or("no steps")?;
    (last.key, last.op) = (Key::data(""), Op::Eval(eval));
    let ticket = cluster.world.submit(node(delegate)?, block).ok_or("it is down")?;
    cluster.run(300 * DELAY_US)?;
    Ok(cluster.world.reply(ticket).ok_or("no answer")?.clone())
}

const PTTL: &str = "return redis.call('PTTL', KEYS[1])";

#[test]
fn a_full_shard_answers_a_block_of_reads_with_a_script() -> TestResult {
    let slow = format!("for i = 1, 200000 do end {PTTL}");
    for delegate in ["s0a", "s0b", "s1a"] {
        for source in ["return redis.call('GET', KEYS[1])", PTTL, &slow] {
            let reply = block_with_script(delegate, "get x0, pttl y0, get x0", source)?;
            let Ok(Answer::Committed(outputs)) = &reply else {
                return ensure(false, (delegate, source, reply));
            };
            let [(0, Output::String(value)), (1, Output::Integer(left_ms)), (2, Output::String(shown))] =
                &outputs[..]
            else {
                return ensure(false, outputs);
            };
            let expected =
                if source.contains("PTTL") { format!(":{left_ms}\r\n") } else { "$1\r\na\r\n".into() };
            ensure(value[..] == *b"a" && shown[..] == *expected.as_bytes(), (delegate, source, outputs))?;
        }
    }
    Ok(())
}

#[test]
fn a_full_shard_answers_a_script_that_must_wait_in_the_log_for_its_time() -> TestResult {
    ["s0a", "s0b", "s1a"].into_iter().try_for_each(|delegate| {
        let reply = block_with_script(delegate, "require y0 = b, get x0", PTTL)?;
        ensure(matches!(reply, Ok(Answer::Committed(_))), reply)
    })
}

#[test]
fn a_full_shard_reads_for_other_shards_unless_it_would_log_large_values() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", &format!("set x0 {0}, set x1 {0}", "v".repeat(25_000)))?;
    cluster.run(300 * DELAY_US)?;
    fill_all(&mut cluster)?;
    let before_bytes = log_bytes(&cluster)?;
    for (steps, logs_much) in [
        ("get x0, get x1", false),
        ("get x0, set n1 a", true),
        ("get n0, get x1, set n1 a", true),
        ("get n0, set n1 a", false),
        ("get x0, get x1", false),
    ] {
        ensure(is_refused(&mut cluster, "s1a", steps)? == logs_much, steps)?;
    }
    ensure(log_bytes(&cluster)? < before_bytes + 25_000, "a value in the log")
}

#[test]
fn a_full_shard_answers_for_the_tokens_that_it_knows_and_saves_no_more() -> TestResult {
    let ask = |cluster: &mut TestCluster, name: &str, purpose, steps: &str| -> TestResult<_> {
        let key = Key { space: Space::Token, ..Key::data(name.to_owned()) };
        let ticket = cluster.ask_under(Some(Token { key, sent_ms: None, purpose }), "s0b", steps)?;
        cluster.run(30 * DELAY_US)?;
        Ok(cluster.world.reply(ticket).cloned().ok_or("no reply")?)
    };
    let once = |fingerprint| TokenUse::Once { fingerprint };
    let mut cluster = TestCluster::new(settings(1))?;
    let first = Ok(Answer::Committed(vec![(0, Output::Integer(1))]));
    assert_eq!(ask(&mut cluster, "known", once(1), "append x0 a")?, first);
    fill_all(&mut cluster)?;
    assert_eq!(ask(&mut cluster, "known", once(1), "append x0 a")?, first);
    assert_eq!(ask(&mut cluster, "known", TokenUse::Outcome, "")?, first);
    assert_eq!(ask(&mut cluster, "known", once(2), "delete x0")?, Ok(Answer::TokenMisused));
    assert_eq!(ask(&mut cluster, "new", once(2), "delete x0")?, Err(Refusal::DiskFull(0)));
    assert_eq!(ask(&mut cluster, "new", TokenUse::Outcome, "")?, Err(Refusal::DiskFull(0)));
    Ok(())
}

#[test]
fn a_full_shard_logs_deletes_no_faster_than_its_store_saves_them() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    fill_all(&mut cluster)?;
    cluster.world.stall(node("s0a")?, Device::Checkpointer, 2_000 * DELAY_US);
    let delete = format!("delete {}0", "x".repeat(4_000));
    let commits = |cluster: &mut TestCluster| -> TestResult<usize> {
        let mut tickets = Vec::new();
        for _ in 0..500 {
            tickets.push(cluster.ask("s0a", &delete)?);
            cluster.run(3 * DELAY_US)?;
        }
        cluster.run(100 * DELAY_US)?;
        Ok(tickets.into_iter().filter(|&ticket| cluster.committed_after_us(ticket).is_ok()).count())
    };
    let while_stalled = commits(&mut cluster)?;
    ensure(while_stalled * delete.len() < 1 << 20, while_stalled)?;
    ensure(!is_refused(&mut cluster, "s0b", "get x0")?, "that reads wait too")?;
    cluster.run(3_000 * DELAY_US)?;
    let afterwards = commits(&mut cluster)?;
    ensure(afterwards == 500, afterwards)
}

#[test]
fn a_full_shard_keeps_no_long_log_for_a_replica_that_is_away() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    fill_all(&mut cluster)?;
    cluster.world.crash(node("s0c")?, 0);
    let delete = format!("delete {}0", "x".repeat(4_000));
    for _ in 0..1_500 {
        cluster.ask("s0a", &delete)?;
        cluster.run(3 * DELAY_US)?;
        let log_bytes = cluster.world.status(node("s0a")?).ok_or("it is down")?.log_bytes;
        ensure(log_bytes < 3 << 19, log_bytes)?;
    }
    Ok(())
}

const MARGIN_BYTES: u64 = 64_000;

/// The shards have keys of 25 kB. Shard 0 has a follower whose margin holds the writing of two.
fn small_disk() -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(logging_reads(3))?;
    cluster.world.shrink_disk(node("s0b")?, MARGIN_BYTES);
    for name in ["x0", "y0", "z0", "x1", "y1", "z1", "x2"] {
        let ticket = cluster.ask("s0a", &format!("set {name} {}", "v".repeat(25_000)))?;
        cluster.run(300 * DELAY_US)?;
        cluster.committed_after_us(ticket)?;
    }
    Ok(cluster)
}

#[test]
fn a_transaction_that_the_smallest_margin_cannot_hold_is_refused() -> TestResult {
    let mut cluster = small_disk()?;
    let appends = "append x0 a, append y0 a, append z0 a";
    let (value, across) = (format!("set x0 {}", "v".repeat(40_000)), format!("{appends}, set x1 a"));
    let (script, names) = (
        "for _, key in ipairs(KEYS) do redis.call('APPEND', key, 'a') end",
        ["x0", "y0", "z0"].map(String::from),
    );
    for delegate in ["s0a", "s0c", "s1a"] {
        for steps in [Some(&*value), Some(appends), Some(&across), None] {
            let ticket = match steps {
                Some(steps) => cluster.ask(delegate, steps)?,
                None => cluster.eval(delegate, script, &names)?,
            };
            cluster.run(300 * DELAY_US)?;
            let is_refused = cluster.world.reply(ticket) == Some(&Err(Refusal::DiskTooSmall(0)));
            ensure(is_refused, (delegate, steps.map(str::len)))?;
        }
    }
    for steps in
        ["append x0 a, append y0 a", "get x0, get y0, get z0, get x1", "delete x0, delete y0, delete z0"]
    {
        let ticket = cluster.ask("s1a", steps)?;
        cluster.run(500 * DELAY_US)?;
        cluster.committed_after_us(ticket)?;
    }
    Ok(())
}

#[test]
fn large_writes_that_came_together_stop_once_small_disks_are_full() -> TestResult {
    let mut cluster = small_disk()?;
    let tickets: Vec<_> =
        (0..20).map(|_| cluster.ask("s1a", "append x0 a, append y0 a")).collect::<TestResult<_>>()?;
    // The nodes take this long to notice.
    cluster.run(100 * DELAY_US)?;
    fill_all(&mut cluster)?;
    let committed = tickets.into_iter().filter(|&ticket| cluster.committed_after_us(ticket).is_ok()).count();
    ensure(committed == 1, committed)
}

#[test]
fn the_replies_of_writes_count_against_a_small_margin() -> TestResult {
    let mut cluster = small_disk()?;
    let ticket = cluster.ask("s1a", "set n0 a, get x0, get y0")?;
    cluster.run(300 * DELAY_US)?;
    ensure(cluster.world.reply(ticket) == Some(&Err(Refusal::DiskTooSmall(0))), "that it is not refused")?;

    let steps = (0..20).map(|n| format!("set k{n}n0 a, get x0"));
    let tickets: Vec<_> = steps.map(|steps| cluster.ask("s1a", &steps)).collect::<TestResult<_>>()?;
    cluster.run(100 * DELAY_US)?;
    let committed = tickets.into_iter().filter(|&ticket| cluster.committed_after_us(ticket).is_ok()).count();
    ensure(committed == 1, committed)
}

#[test]
fn a_full_shard_logs_replies_only_as_far_as_its_ration_goes() -> TestResult {
    let mut cluster = small_disk()?;
    fill_all(&mut cluster)?;
    for _ in 0..2 {
        ensure(!is_refused(&mut cluster, "s1a", "get n0, get n1")?, "the first is refused")?;
        ensure(is_refused(&mut cluster, "s1a", "get n0, get n1")?, "the second is not refused")?;
        cluster.run(1_000 * DELAY_US)?;
    }
    Ok(())
}

fn log_bytes(cluster: &TestCluster) -> TestResult<u64> {
    Ok(cluster.world.status(node("s0b")?).ok_or("it is down")?.log_bytes)
}

#[test]
fn the_replies_of_other_shards_count_against_a_small_margin() -> TestResult {
    for (reads, fits) in [("get x1", true), ("get x1, get y1, get z1", false), ("get x1, get x2", false)] {
        let mut cluster = small_disk()?;
        let before_bytes = log_bytes(&cluster)?;
        let steps = (0..3).map(|n| format!("set k{n}n0 a, {reads}"));
        let tickets: Vec<_> = steps.map(|steps| cluster.ask("s1a", &steps)).collect::<TestResult<_>>()?;
        // The nodes take this long to look at their disks.
        cluster.run(100 * DELAY_US)?;
        let logged_bytes = log_bytes(&cluster)? - before_bytes;
        ensure(2 * logged_bytes <= MARGIN_BYTES, (reads, logged_bytes))?;
        cluster.run(1_000 * DELAY_US)?;
        for ticket in tickets {
            match fits {
                true => cluster.committed_after_us(ticket).map(drop)?,
                false => ensure(cluster.world.reply(ticket) == Some(&Err(Refusal::DiskTooSmall(0))), reads)?,
            }
        }
    }
    Ok(())
}

#[test]
fn a_small_disk_awaits_no_more_replies_than_its_margin_holds() -> TestResult {
    let mut cluster = small_disk()?;
    let before_bytes = log_bytes(&cluster)?;
    // Shard 1's large votes, and only those, reach shard 0 late and together.
    cluster.world.hold_bulk(node("s1a")?, node("s0a")?, 600 * DELAY_US);
    for n in 0..4 {
        cluster.ask("s2a", &format!("set k{n}n0 a, get x1"))?;
    }
    cluster.run(599 * DELAY_US)?;
    fill_all(&mut cluster)?;
    let logged_bytes = log_bytes(&cluster)? - before_bytes;
    ensure((25_000..=MARGIN_BYTES / 2).contains(&logged_bytes), logged_bytes)
}

/// A checkpoint is written beside the last.
#[test]
fn the_replies_in_a_checkpoint_fit_in_a_small_margin() -> TestResult {
    for reads in ["get x1", "get x0", "get x0, get n1"] {
        let mut cluster = small_disk()?;
        for n in 0..10 {
            let ticket = cluster.ask("s1a", &format!("set k{n}n0 a, {reads}"))?;
            cluster.run(150 * DELAY_US)?;
            cluster.committed_after_us(ticket)?;
            let bytes = checkpoint_bytes(&mut cluster)?;
            ensure(2 * bytes <= MARGIN_BYTES, (reads, bytes))?;
        }
    }
    Ok(())
}

fn checkpoint_bytes(cluster: &mut TestCluster) -> TestResult<u64> {
    cluster.world.request_checkpoint(node("s0b")?);
    cluster.run(20 * DELAY_US)?;
    Ok(cluster.world.disk(node("s0b")?).txn_table_bytes())
}

#[test]
fn replies_that_a_dead_delegate_never_releases_hold_up_no_others() -> TestResult {
    let mut cluster = small_disk()?;
    cluster.ask("s2b", "set n0 a, get x1")?;
    cluster.run_until("s0a", "delivers")?;
    cluster.world.crash(node("s2b")?, 0);
    cluster.run(1_100 * DELAY_US)?;
    ensure(checkpoint_bytes(&mut cluster)? > 25_000, "that it is forgotten")?;
    for n in 0..5 {
        let ticket = cluster.ask("s1a", &format!("set k{n}n0 a, get x1"))?;
        cluster.run(170 * DELAY_US)?;
        cluster.committed_after_us(ticket)?;
    }
    Ok(())
}

#[test]
fn two_shards_with_small_disks_exchange_large_replies() -> TestResult {
    let mut cluster = small_disk()?;
    for name in ["s0b", "s1b"] {
        cluster.world.shrink_disk(node(name)?, 2 * MARGIN_BYTES);
    }
    cluster.run(1_000 * DELAY_US)?;
    let ticket = cluster.ask("s2a", "set n0 a, get x0, get x1")?;
    cluster.run(500 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

#[test]
fn small_replies_and_large_disks_need_no_second_attempt() -> TestResult {
    for steps in
        ["set n0 a, get n1", "set n1 a, get x0", "set n2 a, get x1, get y1", "get n0, get x1, get y1"]
    {
        let mut cluster = small_disk()?;
        let ticket = cluster.ask("s1a", steps)?;
        cluster.run(100 * DELAY_US)?;
        cluster.committed_after_us(ticket)?;
        ensure(!cluster.lines.iter().any(|line| line.text.starts_with("(Abandoned")), steps)?;
    }
    Ok(())
}

/// The vote on it has only sizes, but those are more than a write's could be unannounced.
#[test]
fn a_small_disk_takes_part_in_a_read_of_thousands_of_keys() -> TestResult {
    let mut cluster = small_disk()?;
    let reads = Vec::from_iter((0..3_000).map(|n| format!("get k{n}n1")));
    let ticket = cluster.ask("s2a", &format!("get n0, {}", reads.join(", ")))?;
    cluster.run(1_000 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

/// A script that only reads fetches its values in verdicts, which are logged too.
#[test]
fn what_a_script_fetches_counts_against_a_small_margin() -> TestResult {
    let script =
        "local n = 0 for _, key in ipairs(KEYS) do n = n + #(redis.call('GET', key) or '') end return n";
    for names in [["n0", "x1", "y1", "z1"], ["n1", "x0", "y0", "z0"]] {
        let mut cluster = small_disk()?;
        let before_bytes = log_bytes(&cluster)?;
        let ticket = cluster.eval("s2a", script, &names.map(String::from))?;
        cluster.run(1_000 * DELAY_US)?;
        let logged_bytes = log_bytes(&cluster)? - before_bytes;
        ensure(2 * logged_bytes <= MARGIN_BYTES, (names, logged_bytes))?;
        ensure(cluster.world.reply(ticket).is_some(), "no reply")?;
    }
    Ok(())
}

/// A resend's verdicts need not fit, although those of the first attempt did.
#[test]
fn a_shard_with_a_small_disk_answers_for_the_tokens_that_it_knows() -> TestResult {
    let ask = |cluster: &mut TestCluster, name: &'static str, purpose, steps: &str| -> TestResult<_> {
        let token = Token { key: Key::token(name), sent_ms: None, purpose };
        let ticket = cluster.ask_under(Some(token), "s1b", steps)?;
        cluster.run(500 * DELAY_US)?;
        Ok(cluster.world.reply(ticket).cloned().ok_or("no reply")?)
    };
    let (once, steps) = (|| TokenUse::Once { fingerprint: 1 }, "get x0, get w0, set n1 a");
    // These tokens are on shards 0, 1 and 2.
    for name in ["{b}", "{c}", "{a}"] {
        for shrinks in [false, true] {
            let mut cluster = small_disk()?;
            cluster.world.shrink_disk(node("s0b")?, 3 * MARGIN_BYTES / 2);
            cluster.run(1_000 * DELAY_US)?;
            let first = ask(&mut cluster, name, once(), steps)?;
            ensure(matches!(first, Ok(Answer::Committed(_))), (name, first.as_ref().err()))?;
            match shrinks {
                true => cluster.world.shrink_disk(node("s0b")?, MARGIN_BYTES / 2),
                false => _ = cluster.ask("s0a", &format!("set w0 {}", "v".repeat(30_000)))?,
            }
            cluster.run(1_000 * DELAY_US)?;
            for (purpose, steps) in [(once(), steps), (TokenUse::Outcome, "")] {
                let again = ask(&mut cluster, name, purpose.clone(), steps)?;
                ensure(again == first, (name, shrinks, purpose, again.err()))?;
            }
            assert_eq!(ask(&mut cluster, "{a}new", once(), steps)?, Err(Refusal::DiskTooSmall(0)));
        }
    }
    Ok(())
}

/// A leader that hears of the refusal before its turn to vote tells no size, so an attempt may find only one.
#[test]
fn replies_that_are_announced_one_by_one_do_not_use_up_the_deadline() -> TestResult {
    let mut cluster = TestCluster::new(settings(8))?;
    cluster.world.shrink_disk(node("s0b")?, 1 << 20);
    for shard in 1..8 {
        cluster.ask("s0b", &format!("set x{shard} {}", "v".repeat(5_000)))?;
    }
    cluster.run(1_000 * DELAY_US)?;
    let reads = Vec::from_iter((1..8).map(|shard| format!("get x{shard}")));
    let ticket = cluster.ask("s0b", &format!("set n0 a, {}", reads.join(", ")))?;
    while cluster.world.reply(ticket).is_none() {
        let found = cluster.lines.iter().filter(|line| line.text.starts_with("(AbandonedDiskFull")).count();
        for shard in found + 2..8 {
            cluster.world.hold(node("s0a")?, node(&format!("s{shard}a"))?, 8 * DELAY_US);
        }
        cluster.run(DELAY_US)?;
    }
    let after_us = cluster.committed_after_us(ticket)?;
    ensure(after_us < 200 * DELAY_US, after_us)
}

#[test]
fn deletes_that_free_little_wait_while_the_disk_is_depleted() -> TestResult {
    delete_long_names_beside(&["s0a"])
}

#[test]
fn deletes_that_free_little_wait_while_both_followers_are_depleted() -> TestResult {
    delete_long_names_beside(&["s0b", "s0c"])
}

#[test]
fn one_depleted_follower_holds_up_deletes_only_while_the_shard_needs_it() -> TestResult {
    let (mut cluster, name) = (TestCluster::new(settings(1))?, "k".repeat(4_000));
    (0..120).try_for_each(|n| cluster.call("s0a", &format!("set {name}{n}-0 a")).map(drop))?;
    fill_all(&mut cluster)?;
    cluster.world.deplete_disk(node("s0b")?, true);
    (0..60).try_for_each(|n| cluster.call("s0a", &format!("delete {name}{n}-0")).map(drop))?;
    cluster.world.crash(node("s0c")?, 0);
    cluster.run(1_100 * DELAY_US)?;
    let refused = (60..120).find(|n| cluster.call("s0a", &format!("delete {name}{n}-0")).is_err());
    ensure(refused > Some(60), refused)
}

fn delete_long_names_beside(depleted: &[&str]) -> TestResult {
    let depleted: Vec<_> = depleted.iter().map(|name| node(name)).collect::<TestResult<_>>()?;
    let (mut cluster, name) = (TestCluster::new(settings(1))?, "k".repeat(4_000));
    (0..60).try_for_each(|n| cluster.call("s0a", &format!("set {name}{n}-0 a")).map(drop))?;
    cluster.call("s0a", &format!("set x0 {}", "v".repeat(25_000)))?;
    fill_all(&mut cluster)?;
    depleted.iter().for_each(|&node| cluster.world.deplete_disk(node, true));
    let refused = (0..60).find(|n| cluster.call("s0a", &format!("delete {name}{n}-0")).is_err());
    ensure(refused.ok_or("found that no delete waits")? > 0, "that the first one waits")?;
    cluster.call("s0a", "delete x0")?;
    depleted.iter().for_each(|&node| cluster.world.deplete_disk(node, false));
    cluster.call("s0a", &format!("delete {name}59-0")).map(drop)
}
