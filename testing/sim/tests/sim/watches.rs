//! Watches on missing keys, through restarts and for longer than deletions are remembered.

use skein_data::{
    Answer, Condition, Key, Op, Output, Rejection, Step, StepError, Token, TokenUse, Transaction, Watched,
};
use skein_protocol::{Prepared, Ticket};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};
use crate::unchecked::{UncheckedCluster, key, nodes};

const SECOND_US: u64 = 1_000_000;
const CONFLICT: Answer = Answer::Rejected(Rejection::Conflict);
const TOO_OLD: Answer = Answer::Rejected(Rejection::Failed { position: 0, error: StepError::WatchTooOld });

impl TestCluster {
    /// Returns a transaction that has only the guard.
    fn watch(&mut self, name: &str) -> TestResult<Transaction> {
        let ticket = self.ask("s0b", &format!("watch {name}"))?;
        self.run(SECOND_US / 10)?;
        self.guard_of(ticket, name)
    }

    fn guard_of(&self, ticket: Ticket, name: &str) -> TestResult<Transaction> {
        let Some(Ok(Answer::Committed(outputs))) = self.world.reply(ticket) else {
            Err(format!("{:?}", self.world.reply(ticket)))?
        };
        let [(_, Output::Version(watched))] = outputs[..] else { Err("no version")? };
        let guard = Step { position: 0, key: self.key(name)?, op: Op::Guard(Condition::Unchanged(watched)) };
        Ok(Transaction { steps: vec![guard], token: None })
    }

    fn expect_guard(&mut self, guard: &Transaction, expected: Answer) -> TestResult {
        let ticket = self.world.submit(node("s0b")?, guard.clone()).ok_or("it is down")?;
        self.run(SECOND_US / 10)?;
        ensure(self.world.reply(ticket) == Some(&Ok(expected)), self.world.reply(ticket))
    }

    fn keep_busy(&mut self, seconds: u64) -> TestResult {
        (0..seconds / 2).try_for_each(|_| {
            self.ask("s0b", "set other0 1, delete other0")?;
            self.lines.clear();
            self.run(2 * SECOND_US)
        })
    }
}

#[test]
fn a_deletion_is_remembered_through_restarts_for_five_minutes_and_then_the_watch_fails() -> TestResult {
    let mut settings = settings(1);
    settings.limits.checkpoint_bytes = 1_000;
    let mut cluster = TestCluster::new(settings)?;
    let (visited, untouched) = (cluster.watch("x0")?, cluster.watch("y0")?);
    for text in ["set x0 1", "delete x0"] {
        cluster.ask("s0a", text)?;
        cluster.keep_busy(10)?;
    }
    cluster.world.nodes().for_each(|node| cluster.world.crash(node, 0));
    cluster.world.nodes().for_each(|node| cluster.world.start(node));
    cluster.keep_busy(280)?;
    cluster.expect_guard(&visited, CONFLICT)?;
    cluster.expect_guard(&untouched, Answer::Committed(Vec::new()))?;

    cluster.keep_busy(70)?;
    cluster.expect_guard(&visited, TOO_OLD)?;
    let fresh = cluster.watch("x0")?;
    cluster.expect_guard(&fresh, Answer::Committed(Vec::new()))?;
    cluster.expect_guard(&untouched, TOO_OLD)?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_counter_that_adds_have_rebuilt_has_changed() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.ask("s0a", "add n0 1")?;
    cluster.run(SECOND_US / 10)?;
    let guard = cluster.watch("n0")?;
    cluster.ask("s0a", "delete n0, add n0 1")?;
    cluster.run(SECOND_US / 10)?;
    cluster.expect_guard(&guard, CONFLICT)
}

/// The deletion is dated by its proposal. If periods went on meanwhile, it would be forgotten as soon as it was made.
#[test]
fn a_deletion_that_was_long_in_doubt_is_remembered() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let guard = cluster.watch("x0")?;
    let followers = [node("s1b")?, node("s1c")?];
    followers.iter().for_each(|&follower| cluster.world.pause(follower, 360 * SECOND_US));
    let ticket = cluster.ask("s0a", "set x0 1, delete x0, set z1 1")?;
    cluster.keep_busy(370)?;
    ensure(
        matches!(cluster.world.reply(ticket), Some(Ok(Answer::Committed(_)))),
        cluster.world.reply(ticket),
    )?;
    cluster.expect_guard(&guard, CONFLICT)?;
    Ok(cluster.world.check_history()?)
}

/// A deletion is proposed just before a period ends, and ordered after a flush that is proposed just after.
#[test]
fn a_flush_does_not_outlast_a_later_deletion() -> TestResult {
    let mut settings = settings(2);
    settings.timing.forget_us = 10_000;
    let mut cluster = TestCluster::new(settings)?;
    cluster.keep_busy(4)?;
    cluster.run(10 * SECOND_US - cluster.world.now_us() - 70_000)?;
    cluster.ask("s0a", "set other0 1, set z1 1")?;
    cluster.run(20_000)?;
    let steps = vec![Step { position: 0, key: Key::all(), op: Op::Flush }];
    cluster.world.submit(node("s1a")?, Transaction { steps, token: None });
    cluster.run(500)?;
    for (from, to, for_us) in [(1, 0, 100_000), (0, 1, 150_000)] {
        for from in nodes(from, "abc") {
            nodes(to, "abc").into_iter().for_each(|to| cluster.world.hold(from, to, for_us));
        }
    }
    cluster.ask("s0a", "set x0 1, delete x0, set z1 1")?;
    cluster.keep_busy(304)?;
    let mut names = Vec::new();
    for _ in 0..6 {
        let guard = cluster.watch("x0")?;
        cluster.keep_busy(10)?;
        cluster.expect_guard(&guard, Answer::Committed(Vec::new()))?;
        if let Op::Guard(Condition::Unchanged(Watched::Missing { deleted, .. })) = guard.steps[0].op {
            names.push(deleted);
        }
    }
    names.dedup();
    ensure(matches!(names[..], [Some(_), None]), &names)?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_watch_that_waited_for_longer_than_a_deletion_is_remembered_guards_from_when_it_ran() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.world.pause(node("s0c")?, 360 * SECOND_US);
    let ticket = cluster.ask("s0c", "watch x0")?;
    cluster.ask("s0a", "set x0 1, delete x0")?;
    cluster.keep_busy(364)?;
    let guard = cluster.guard_of(ticket, "x0")?;
    cluster.expect_guard(&guard, Answer::Committed(Vec::new()))?;
    Ok(cluster.world.check_history()?)
}

/// The wall clock stands still, as it seems to once a fast one has pushed the timestamps ahead. Both histories then count on from
/// the same clock.
#[test]
fn a_write_after_an_unsafe_recovery_does_not_pass_for_a_watched_one_that_was_lost() -> TestResult {
    let (mut cluster, shard, client) = (UncheckedCluster::new(settings(2)), nodes(0, "abc"), node("s1a")?);
    let write =
        |cluster: &mut UncheckedCluster, value| (0..5).any(|_| cluster.set(client, &[0], value, 3_000));
    ensure(write(&mut cluster, "1 seat"), "no first write")?;
    cluster.run(100);
    let old = Vec::from_iter(shard.iter().map(|&node| (node, cluster.disk(node))));
    shard.iter().for_each(|&node| cluster.restart(node));
    cluster.run(3_000);
    ensure(write(&mut cluster, "9 seats"), "no second write")?;
    let Some(Answer::Committed(outputs)) = cluster.ask(client, &[0], Op::Version, 3_000) else {
        Err("no answer")?
    };
    let [(_, Output::Version(watched))] = outputs[..] else { Err("no version")? };

    for (node, disk) in old {
        cluster.start_on(node, disk);
        cluster.replica(node).unsafe_recover(2, Default::default());
    }
    cluster.run(3_000);
    ensure(write(&mut cluster, "no seats"), "no third write")?;
    let answer = cluster.ask(client, &[0], Op::Guard(Condition::Unchanged(watched)), 3_000);
    ensure(answer == Some(CONFLICT), answer)
}

/// A guard on shard 0's key, which is missing, and the time at which a session would let it lapse.
fn watch_missing(cluster: &mut UncheckedCluster) -> TestResult<(Step, u64)> {
    let lapse_us = cluster.now().monotonic_us + 308 * SECOND_US;
    let Some(Answer::Committed(outputs)) = cluster.ask(node("s1a")?, &[0], Op::Version, 3_000) else {
        Err("no answer")?
    };
    let [(_, Output::Version(watched))] = outputs[..] else { Err("no version")? };
    let key = key(&settings(2).slots, 0);
    Ok((Step { position: 0, key, op: Op::Guard(Condition::Unchanged(watched)) }, lapse_us))
}

/// The shard goes back by some periods, so it cannot tell that the watch has outlived the deletion's record.
#[test]
fn a_guarded_write_that_is_held_up_after_a_restore_does_not_miss_a_key_that_came_and_went() -> TestResult {
    let (mut cluster, shard, client) = (UncheckedCluster::new(settings(2)), nodes(0, "abc"), node("s1a")?);
    let (slots, other) = (settings(2).slots, node("s1b")?);
    let keep_busy = |cluster: &mut UncheckedCluster, periods| {
        for _ in 0..periods {
            cluster.ask(other, &[0, 1], Op::Get, 1_000);
            cluster.run(10_000);
        }
    };
    let old = Vec::from_iter(shard.iter().map(|&node| (node, cluster.disk(node))));
    keep_busy(&mut cluster, 8);
    let (guard, lapse_us) = watch_missing(&mut cluster)?;
    for (node, disk) in old {
        cluster.start_on(node, disk);
        cluster.replica(node).unsafe_recover(2, Default::default());
    }
    cluster.run(3_000);
    ensure((0..5).any(|_| cluster.set(client, &[0], "taken", 3_000)), "no write")?;
    ensure(cluster.ask(client, &[0], Op::Delete, 3_000).is_some(), "no deletion")?;

    let write = Step { position: 1, key: guard.key.clone(), op: Op::Set("mine".into()) };
    let mut names = (0..).map(|number| Key::token(format!("t{number}")));
    let name = names.find(|key| slots.shard_of(key) == 0).ok_or("no token")?;
    let token = Token { key: name, sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
    let mut request = Prepared::new(Transaction { steps: vec![guard, write], token: Some(token) }, &slots);
    request.set_guards_lapse(Some(lapse_us));
    cluster.isolated.insert(client);
    let ticket = cluster.submit(client, request);
    keep_busy(&mut cluster, 36);
    cluster.isolated.clear();
    cluster.run(20_000);
    ensure(cluster.is_refused(ticket), cluster.answer(ticket, 1))?;
    let value = cluster.ask(other, &[0], Op::Get, 3_000);
    ensure(value == Some(Answer::Committed(vec![(0, Output::Nil)])), value)
}

#[test]
fn a_guarded_request_is_refused_only_if_its_watch_lapses_on_the_way() -> TestResult {
    let (mut cluster, slots) = (UncheckedCluster::new(settings(2)), settings(2).slots);
    let (guard, _) = watch_missing(&mut cluster)?;
    for (shard, op) in [(0, Op::Get), (1, Op::Get), (1, Op::Delete)] {
        for (left_us, is_refused) in [(0, true), (1_500, true), (3 * SECOND_US, false)] {
            let steps = vec![guard.clone(), Step { position: 1, key: key(&slots, shard), op: op.clone() }];
            let mut request = Prepared::new(Transaction { steps, token: None }, &slots);
            // It is sent in the next millisecond.
            request.set_guards_lapse(Some(cluster.now().monotonic_us + left_us));
            let ticket = cluster.submit(node("s1a")?, request);
            cluster.run(1_000);
            let seen = (cluster.is_refused(ticket), cluster.answer(ticket, 1).is_some());
            ensure(seen == (is_refused, !is_refused), (shard, &op, left_us))?;
        }
    }
    Ok(())
}
