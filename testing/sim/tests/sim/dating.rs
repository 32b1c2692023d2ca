//! The time that a transaction sees agrees with its place in the order, whoever leads.

use skein_data::{Answer, Key, Op, Output, Rejection, Step, Token, TokenUse, Transaction};
use skein_protocol::NodeId;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;

/// Appends to its second key, and returns what is left of the first one's lifetime, times 1,000, plus the new length.
pub const SCRIPT: &str = "return redis.call('PTTL', KEYS[1]) * 1000 + redis.call('APPEND', KEYS[2], 'a')";

/// A script that is too slow for a leader to run.
pub fn slow(source: &str) -> String {
    format!("for i = 1, 200000 do end {source}")
}

/// The mark is set only once `late0` has been seen gone, and `early0` ends before that.
#[test]
fn a_block_that_has_waited_does_not_find_a_key_alive_after_a_later_one_was_seen_gone() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set early0 ann for 30, set late0 bob for 32")?;
    cluster.run(28 * DELAY_US)?;
    cluster.world.hold(node("s0b")?, node("s1a")?, 16 * DELAY_US);
    let block = cluster.ask("s0b", "require early0 = ann, require mark0 = a, set sold1 1")?;
    cluster.run(5 * DELAY_US)?;
    assert_eq!(cluster.call("s0a", "get late0")?, [Output::Nil]);
    cluster.ask("s0a", "set mark0 a")?;
    cluster.run(SECOND_US)?;
    let reply = cluster.world.reply(block);
    ensure(reply == Some(&Ok(Answer::Rejected(Rejection::Declined { position: 0 }))), reply)
}

/// Shard 0 has the block's timestamp, and nothing in its way. Shard 1 does not know yet how late that is, and lets the mark pass.
#[test]
fn a_block_is_dated_only_when_it_holds_its_keys_on_the_other_shards_too() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.set_clock(node("s0a")?, 50 * DELAY_US as i64);
    cluster.call("s0a", "set seat0 ann for 1000")?;
    cluster.world.hold(node("s0a")?, node("s1a")?, 12 * DELAY_US);
    let block = cluster.ask("s0b", "pttl seat0, get mark1")?;
    cluster.run(6 * DELAY_US)?;
    let earlier = cluster.ask("s0a", "pttl seat0")?;
    cluster.wait_for(earlier)?;
    cluster.ask("s1a", "set mark1 a")?;
    let outputs = cluster.wait_for(block)?;
    ensure(outputs[1] != Output::Nil, "another order")?;
    ensure(cluster.number(block) <= cluster.number(earlier), (outputs, cluster.number(earlier)))
}

/// Shard 0 dates the block once shard 1 has granted its lock. Shard 1 hears late that it can date it too.
#[test]
fn a_read_waits_for_a_writer_that_another_shard_may_have_dated() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set seat0 ann for 1000, set mark1 a for 9000")?;
    let block = cluster.ask("s0b", "pttl seat0, append mark1 b")?;
    cluster.run(5 * DELAY_US / 2)?;
    cluster.world.hold(node("s0a")?, node("s1a")?, 12 * DELAY_US);
    cluster.run(4 * DELAY_US)?;
    let later = cluster.ask("s0a", "pttl seat0")?;
    cluster.wait_for(later)?;
    let mark = cluster.call("s1a", "get mark1")?;
    cluster.wait_for(block)?;
    ensure(cluster.number(block) > cluster.number(later), "another order")?;
    ensure(mark == [Output::String("ab".into())], mark)
}

/// A request of one shard waits for a block that writes its mark.
#[test]
fn a_block_or_script_of_one_shard_counts_from_its_turn() -> TestResult {
    for is_script in [false, true] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000")?;
        cluster.world.hold(node("s0b")?, node("s1a")?, 12 * DELAY_US);
        // It only reads, so the script's run stays valid.
        cluster.ask("s0b", "get log0, set x1 a")?;
        cluster.run(2 * DELAY_US)?;
        let waiting = match is_script {
            true => cluster.eval("s0c", SCRIPT, &["seat0".into(), "log0".into()])?,
            false => cluster.ask("s0c", "pttl seat0, append log0 a")?,
        };
        cluster.run(6 * DELAY_US)?;
        let earlier = cluster.ask("s0a", "pttl seat0")?;
        cluster.wait_for(earlier)?;
        cluster.wait_for(waiting)?;
        let left_ms = cluster.number(waiting).map(|number| if is_script { number / 1_000 } else { number });
        ensure(left_ms < cluster.number(earlier), (is_script, left_ms, cluster.number(earlier)))?;
    }
    Ok(())
}

/// It waits for a block that reads its source, and perhaps for a new leader.
#[test]
fn a_rename_of_one_shard_that_has_waited_keeps_the_deadline() -> TestResult {
    for crashes in [false, true] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set old0 ann for 9000, set twin0 ann for 9000")?;
        cluster.world.hold(node("s0b")?, node("s1a")?, 12 * DELAY_US);
        cluster.ask("s0b", "get old0, set x1 a")?;
        cluster.run(2 * DELAY_US)?;
        let mut op = skein_sim::eval("rename", &[cluster.key("old0")?, cluster.key("new0")?], &[], false);
        if let Op::Eval(eval) = &mut op {
            (eval.is_procedure, eval.keys) = (true, 0);
        }
        let steps = vec![Step { position: 0, key: Key::data(""), op }];
        let rename =
            cluster.world.submit(node("s0c")?, Transaction { steps, token: None }).ok_or("it is down")?;
        cluster.run(5 * DELAY_US)?;
        if crashes {
            cluster.world.crash(node("s0a")?, 0);
        }
        cluster.wait_for(rename)?;
        let left = cluster.call("s0c", "pttl new0, pttl twin0")?;
        ensure(left[0] == left[1], (crashes, left))?;
    }
    Ok(())
}

/// The simulator checks that all who learn an outcome learn the same, and that every replica finds the voted verdict.
#[test]
fn a_leader_may_fail_at_any_step_and_a_resend_gets_the_same_answer() -> TestResult {
    let faults: [fn(&mut TestCluster, NodeId); 3] = [
        |cluster, leader| cluster.world.crash(leader, 0),
        |cluster, leader| cluster.world.pause(leader, SECOND_US / 2),
        |cluster, leader| {
            [1, 2]
                .into_iter()
                .for_each(|replica| cluster.world.cut(leader, NodeId { replica, ..leader }, SECOND_US))
        },
    ];
    let cases = [
        ("pttl seat0, append x0 a", "s0a"),
        ("pttl seat0, append x0 a, append x1 a", "s0a"),
        ("pttl seat0, append x0 a, append x1 a", "s1a"),
        ("pttl seat0, append x0 a, get seat1", "s0a"),
        ("pttl seat0, append x0 a, get seat1", "s1a"),
        ("pttl seat0, append x0 a, ttl seat1", "s0a"),
        ("pttl seat0, append x0 a, ttl seat1", "s1a"),
        ("ttl seat0, append x0 a, ttl seat1", "s0a"),
    ];
    for ((steps, leader), fault) in cases.into_iter().flat_map(|case| faults.map(|fault| (case, fault))) {
        for delays in 0..12 {
            let mut cluster = TestCluster::new(settings(3))?;
            cluster.call("s0a", "set seat0 ann for 9000, set seat1 ann for 9000")?;
            let key = Key::token(cluster.key("order0")?.name);
            let token = Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
            cluster.ask("s2b", "get x0, set x2 a")?;
            let first = cluster.ask_under(Some(token.clone()), "s2b", steps)?;
            cluster.run(delays * DELAY_US)?;
            fault(&mut cluster, node(leader)?);
            cluster.run(2 * SECOND_US)?;
            let resent = cluster.ask_under(Some(token), "s2c", steps)?;
            let outputs = (cluster.wait_for(first)?, cluster.wait_for(resent)?);
            ensure(outputs.0 == outputs.1 && outputs.0[1] == Output::Integer(1), (steps, delays, outputs))?;
        }
    }
    Ok(())
}

/// `s0a` is cut off and replaced, and then hears from shard 1 how the renewal has ended. It does not know its successor's date,
/// and by the time of the proposal the new lifetime would be over for the sale. The sale's delegate hears only `s0a`.
fn sell_at_a_deposed_leader(renewal: fn(&mut TestCluster) -> TestResult<Transaction>) -> TestResult {
    let (mut cluster, old) = (TestCluster::new(settings(3))?, node("s0a")?);
    cluster.call("s0a", "set seat0 ann for 9000")?;
    let renewal = renewal(&mut cluster)?;
    cluster.world.hold(old, node("s1a")?, 200 * DELAY_US);
    let renewal = cluster.world.submit(node("s1b")?, renewal).ok_or("it is down")?;
    cluster.run(9 * DELAY_US)?;
    cluster.world.hold(node("s2a")?, old, 220 * DELAY_US);
    let sale = cluster.ask("s2b", "get seat0, append sold2 a")?;
    cluster.run(4 * DELAY_US)?;
    for follower in [node("s0b")?, node("s0c")?] {
        cluster.world.cut(old, follower, SECOND_US);
        cluster.world.cut(follower, old, SECOND_US);
        cluster.world.cut(follower, node("s2b")?, SECOND_US);
    }
    cluster.run(2 * SECOND_US)?;
    let reply = cluster.world.reply(renewal);
    ensure(matches!(reply, Some(Ok(Answer::Committed(_) | Answer::Batch(_)))), reply)?;
    let outputs = (cluster.wait_for(sale)?, cluster.call("s2a", "get sold2")?);
    ensure(outputs.1 == [Output::String("a".into())], outputs)
}

#[test]
fn a_deposed_leader_does_not_vote_on_writes_whose_date_it_lacks() -> TestResult {
    sell_at_a_deposed_leader(|cluster| {
        cluster.transaction(None, "require seat0 = ann, set seat0 bob for 8, set x1 a")
    })
}

/// Only the member that is declined looks at a deadline, and a delivery does not run that one.
#[test]
fn a_deposed_leader_lacks_the_date_of_a_batch_that_only_a_rejected_member_needs() -> TestResult {
    sell_at_a_deposed_leader(|cluster| {
        cluster.call("s0a", "set seat0 ann for 8, set other0 ann for 9000")?;
        let declined = cluster.transaction(None, "require other0 = bob, set y0 a")?;
        let renewal = cluster.transaction(None, "set seat0 bob for 8, set x1 a")?;
        Ok(Transaction::batch([&declined, &renewal]))
    })
}

/// The flush is dated and delivered, but that never commits. By its successor's date the key has ended.
#[test]
fn a_dated_flush_keeps_all_keys_until_its_delivery_has_committed() -> TestResult {
    let (mut cluster, old) = (TestCluster::new(settings(1))?, node("s0a")?);
    cluster.call("s0a", "set seat0 ann for 50, set log0 a")?;
    let flush = cluster.ask("s0b", "require seat0 = ann, flush")?;
    cluster.run(3 * DELAY_US / 2)?;
    let append = cluster.ask("s0a", "append log0 b")?;
    cluster.run(DELAY_US)?;
    [node("s0b")?, node("s0c")?].into_iter().for_each(|to| cluster.world.cut(old, to, SECOND_US));
    cluster.run(2 * SECOND_US)?;
    let reply = cluster.world.reply(flush);
    ensure(reply == Some(&Ok(Answer::Rejected(Rejection::Declined { position: 0 }))), reply)?;
    let outputs = cluster.wait_for(append)?;
    ensure(outputs == [Output::Integer(2)], outputs)
}

/// One of its messages is late, at any step. A read that comes before its write must not see less of the lifetime.
#[test]
fn a_script_that_no_leader_can_run_sees_no_more_of_a_lifetime_than_a_read_before_its_write() -> TestResult {
    let write = "redis.call('SET', KEYS[2], 'a') return redis.call('PTTL', KEYS[1])";
    for (source, mark, leader) in [(write.to_owned(), "mark1", "s1a"), (slow(write), "mark0", "s0a")] {
        for delays in 0..12 {
            let mut cluster = TestCluster::new(settings(2))?;
            cluster.call("s0a", "set seat0 ann for 1000")?;
            let script = cluster.eval("s0b", &source, &["seat0".into(), mark.into()])?;
            cluster.run(delays * DELAY_US)?;
            cluster.world.hold(node("s0b")?, node(leader)?, 12 * DELAY_US);
            let mut least_ms = Some(1_000);
            while cluster.world.reply(script).is_none() {
                let read = cluster.ask("s0a", "pttl seat0")?;
                cluster.wait_for(read)?;
                if cluster.call(leader, &format!("get {mark}"))? == [Output::Nil] {
                    least_ms = cluster.number(read);
                }
            }
            let seen_ms = cluster.number(script);
            ensure(seen_ms.is_some() && seen_ms <= least_ms, (mark, delays, least_ms, seen_ms))?;
        }
    }
    Ok(())
}

/// The commands beside it are certified, so it cannot be answered from the records that it has fetched.
#[test]
fn a_script_that_only_reads_sees_the_same_lifetime_as_its_block() -> TestResult {
    let read = "return redis.call('PTTL', KEYS[1])";
    for (source, steps) in [(read.to_owned(), "pttl seat0, get x1"), (slow(read), "pttl seat0")] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000")?;
        let block = cluster.eval_before("s0b", &source, &["seat0".into()], steps)?;
        let outputs = cluster.wait_for(block)?;
        ensure(cluster.number(block).map(Output::Integer).as_ref() == outputs.get(1), outputs)?;
    }
    Ok(())
}

/// Its time is far from the first guess, and all the while others change the key that it reads and read the one that it writes.
#[test]
fn a_script_finds_its_time_on_busy_keys() -> TestResult {
    for (source, log) in [(SCRIPT.to_owned(), "log1"), (slow(SCRIPT), "log0")] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 9000")?;
        let script = cluster.eval("s0b", &source, &["seat0".into(), log.into()])?;
        for _ in 0..100 {
            cluster.ask("s0c", "append seat0 a")?;
            cluster.ask("s1c", &format!("get {log}"))?;
            cluster.run(DELAY_US)?;
        }
        cluster.committed_after_us(script)?;
    }
    Ok(())
}

/// Shard 0 hears late that shard 1 has granted the lock. By then `early1` has ended, as the end of `late1` shows.
#[test]
fn a_key_that_a_block_finds_alive_is_so_at_the_time_that_it_shows_of_another_shard() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set seat0 ann for 1000, set early1 ann for 14, set late1 ann for 15")?;
    let block = cluster.ask("s0b", "pttl seat0, get early1")?;
    cluster.run(5 * DELAY_US / 2)?;
    cluster.world.hold(node("s1a")?, node("s0a")?, 30 * DELAY_US);
    cluster.run(14 * DELAY_US)?;
    assert_eq!(cluster.call("s1a", "get late1")?, [Output::Nil]);
    let after = cluster.ask("s0a", "pttl seat0")?;
    cluster.wait_for(after)?;
    let outputs = cluster.wait_for(block)?;
    ensure(cluster.number(block) < cluster.number(after), "another order")?;
    ensure(outputs[1] == Output::Nil, outputs)
}

/// From some step on, the other leaders hear nothing of `s0a`, which then dies. So its vote may count for the delegate alone.
#[test]
fn a_new_leader_abandons_no_block_that_its_predecessor_has_voted_on() -> TestResult {
    // Shard 0 needs a date, or none, or finds a key that ends at about that time.
    let looks = ["# seat0", "# none0", "require n0 >= 1, # seat0", "# brief0", "get seat0"];
    let verbs = [("pttl", "get"), ("pttl", "ttl"), ("ttl", "pttl"), ("ttl", "ttl")];
    for (look, other) in
        looks.into_iter().flat_map(|look| verbs.map(|(own, other)| (look.replace('#', own), other)))
    {
        for (cut, death) in (0..10).flat_map(|cut| (0..5).map(move |death| (cut, death))) {
            let mut cluster = TestCluster::new(settings(3))?;
            cluster.call("s0a", "set seat0 a for 9000, set seat1 a for 9000, set brief0 a for 10")?;
            let block = cluster.ask("s2b", &format!("{look}, {other} seat1, append x0 a, append x1 a"))?;
            cluster.run(cut * DELAY_US)?;
            cluster.world.cut(node("s0a")?, node("s1a")?, SECOND_US);
            cluster.run(death * DELAY_US)?;
            cluster.world.crash(node("s0a")?, 0);
            cluster.run(SECOND_US)?;
            let written = cluster.call("s2b", "get x0, get x1")?;
            let (reply, is_declined) = (cluster.world.reply(block), look.starts_with("require"));
            let expected = if is_declined { Output::Nil } else { Output::String("a".into()) };
            let is_right = written == [expected.clone(), expected]
                && matches!(reply, Some(Ok(_)))
                && cluster.outputs(block).is_none() == is_declined;
            ensure(is_right, (&look, other, cut, death, reply, written))?;
        }
    }
    Ok(())
}

impl TestCluster {
    /// What was left of `seat0` when the second that `new0` lives began.
    fn left_ms_at_start(&mut self) -> TestResult<i64> {
        match self.call("s0a", "pttl seat0, pttl new0")?[..] {
            [Output::Integer(seat_ms), Output::Integer(new_ms)] => Ok(seat_ms + 1_000 - new_ms),
            _ => Err("no lifetimes".into()),
        }
    }
}

/// The block takes effect at its date on shard 1, and shard 0 hears late of that. Both reads come after it.
#[test]
fn a_lifetime_that_is_given_by_the_part_dated_last_begins_before_a_later_read() {
    let race = |lifetime_ms: i64| -> TestResult<_> {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000, set seat1 ann for 1000")?;
        let block = cluster.ask("s1b", &format!("pttl seat1, get seat0, set new0 bob for {lifetime_ms}"))?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s1a")?, node("s0a")?, 12 * DELAY_US);
        cluster.run(4 * DELAY_US)?;
        let between = cluster.left_ms("s1a", "seat1")?;
        let shown = cluster.left_ms("s0a", "seat0")?;
        cluster.wait_for(block)?;
        Ok((Some(between) < cluster.number(block), shown, cluster.left_ms_at_start()? + lifetime_ms - 1_000))
    };
    // With the shorter one, its leader votes last.
    for lifetime_ms in [1_000, 3_600_000] {
        let (is_later, shown, at_start) = race(lifetime_ms).unwrap();
        assert!(
            !is_later || shown <= at_start,
            "the lifetime began after a later time was shown: {shown}, {at_start}"
        );
    }
}

/// Shard 0 has granted the block its lock, and then dates another. Shard 1 hears late of the block's timestamp, and lets the mark pass.
#[test]
fn a_block_does_not_show_a_time_from_before_a_write_that_it_sees() -> TestResult {
    for steps in ["pttl seat0, get mark1", "pttl seat0, get mark1, ttl seat1"] {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.call("s0a", "set seat0 a for 9000, set seat1 a for 9000, set seat2 a for 9000")?;
        let set_us = cluster.world.now_us();
        cluster.world.set_clock(node("s0a")?, 50 * DELAY_US as i64);
        cluster.world.hold(node("s0a")?, node("s1a")?, 20 * DELAY_US);
        let block = cluster.ask("s0b", steps)?;
        cluster.ask("s2b", "pttl seat0, ttl seat2")?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s0a")?, node("s2a")?, 30 * DELAY_US);
        cluster.run(15 * DELAY_US)?;
        let most_ms = 9_000 - (cluster.world.now_us() - set_us) as i64 / 1_000;
        cluster.ask("s1a", "set mark1 a")?;
        let outputs = cluster.wait_for(block)?;
        ensure(outputs[1] != Output::Nil, "another order")?;
        ensure(cluster.number(block) <= Some(most_ms), (steps, outputs, most_ms))?;
    }
    Ok(())
}

/// Shard 1 stalls for 400 ms. Until then a read finds no `new0`, so the request takes effect later.
#[test]
fn a_lifetime_that_a_request_gives_and_shows_is_true_when_it_takes_effect() -> TestResult {
    let cases = [("pttl", false), ("ttl", false), ("pexpiretime", false), ("pttl", true), ("ttl", true)];
    // The longer lifetime would get no date for its wait alone.
    for ((verb, is_script), given_ms) in cases.into_iter().flat_map(|case| [(case, 3_000), (case, 3_000_000)])
    {
        let mut cluster = TestCluster::new(settings(2))?;
        let source = format!(
            "redis.call('SET', KEYS[1], 'a', 'PX', {given_ms}) redis.call('ADD', KEYS[2], 1) return redis.call('{verb}', KEYS[1])"
        );
        let request = match is_script {
            true => cluster.eval("s0b", &source, &["new0".into(), "n1".into()])?,
            false => cluster.ask("s0b", &format!("set new0 a for {given_ms}, add n1 1, {verb} new0"))?,
        };
        (0..3).for_each(|replica| cluster.world.pause(NodeId { shard: 1, replica }, 400 * DELAY_US));
        cluster.run(390 * DELAY_US)?;
        ensure(cluster.call("s0a", "get new0")? == [Output::Nil], ("another order", verb, is_script))?;
        cluster.wait_for(request)?;
        let left_ms = cluster.left_ms("s0a", "new0")?;
        ensure(left_ms > given_ms - 50, (verb, is_script, left_ms))?;
    }
    Ok(())
}
