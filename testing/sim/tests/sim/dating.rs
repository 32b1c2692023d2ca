//! The time that a transaction sees agrees with its place in the order, whoever leads.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use skein_data::{Answer, Key, Op, Output, Rejection, Step, Token, TokenUse, Transaction};
use skein_protocol::{NodeId, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;

/// Appends to its second key, and returns what is left of the first one's lifetime, times 1,000, plus the new length.
const SCRIPT: &str = "return redis.call('PTTL', KEYS[1]) * 1000 + redis.call('APPEND', KEYS[2], 'a')";

/// Returns what is left of its first key's lifetime, times 10,000, plus that of its second.
const TWO_LIFETIMES: &str = "return redis.call('PTTL', KEYS[1]) * 10000 + redis.call('PTTL', KEYS[2])";

/// A script that is too slow for a leader to run.
fn slow(source: &str) -> String {
    format!("for i = 1, 200000 do end {source}")
}

impl TestCluster {
    fn outputs(&self, ticket: Ticket) -> Option<Vec<Output>> {
        let Ok(Answer::Committed(outputs)) = self.world.reply(ticket)? else { return None };
        Some(outputs.iter().map(|(_, output)| output.clone()).collect())
    }

    /// The first output, which is a number or a script's reply with one.
    fn number(&self, ticket: Ticket) -> Option<i64> {
        match self.outputs(ticket)?.first()? {
            Output::Integer(number) => Some(*number),
            Output::String(reply) => str::from_utf8(reply).ok()?.strip_prefix(':')?.trim().parse().ok(),
            _ => None,
        }
    }

    fn wait_for(&mut self, ticket: Ticket) -> TestResult<Vec<Output>> {
        for _ in 0..3_000 {
            if self.world.reply(ticket).is_some() {
                break;
            }
            self.run(DELAY_US)?;
        }
        Ok(self.outputs(ticket).ok_or_else(|| format!("#{ticket} has got {:?}", self.world.reply(ticket)))?)
    }

    fn call(&mut self, delegate: &str, text: &str) -> TestResult<Vec<Output>> {
        let ticket = self.ask(delegate, text)?;
        self.wait_for(ticket)
    }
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
        ("pttl seat0, append x0 a, pttl seat1", "s0a"),
        ("pttl seat0, append x0 a, pttl seat1", "s1a"),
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

#[test]
fn a_date_costs_a_block_of_two_shards_three_delays_and_a_queue_at_one_key_none() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set seat0 ann for 1000")?;
    for (steps, count, delays) in [
        ("append x0 a, set x1 a", 1, 3),
        ("append seat0 a, set x1 a", 1, 6),
        ("append x0 a", 50, 4),
        ("append seat0 a", 50, 4),
    ] {
        cluster.run(20 * DELAY_US)?;
        let tickets = (0..count).map(|_| cluster.ask("s2b", steps)).collect::<TestResult<Vec<_>>>()?;
        cluster.run(20 * DELAY_US)?;
        let took_us = cluster.committed_after_us(tickets[count - 1])?;
        ensure(took_us == delays * DELAY_US, (steps, took_us))?;
    }
    Ok(())
}

/// Each is decided just before its delegate's timer for a resend, and the replies come after that.
#[test]
fn a_dated_read_of_two_shards_is_answered_over_very_slow_links() -> TestResult {
    for (delay_ms, steps) in [(200, "pttl seat0, pttl seat1"), (250, "get seat0, get x1")] {
        let mut cluster = TestCluster::with_delay(settings(2), delay_ms * DELAY_US)?;
        cluster.run(5 * SECOND_US)?;
        cluster.ask("s0a", "set seat0 ann for 900000, set seat1 ann for 900000")?;
        cluster.run(5 * SECOND_US)?;
        let read = cluster.ask("s0a", steps)?;
        cluster.run(10 * SECOND_US)?;
        cluster.committed_after_us(read)?;
    }
    Ok(())
}

/// What a committed request shows of its place in the order.
#[derive(Debug)]
struct Seen {
    asked_us: u64,
    answered_us: u64,
    /// For a shard, twice the length of its log after an append, and one more for a read.
    places: Vec<(u8, i64)>,
    /// For a shard, the earliest and the latest time that fit, in milliseconds since its keys were set.
    times: Vec<(u8, i64, i64)>,
}

impl Seen {
    fn precedes(&self, other: &Self) -> bool {
        self.answered_us <= other.asked_us
            || self.places.iter().any(|a| other.places.iter().any(|b| a.0 == b.0 && a.1 < b.1))
            || self.times.iter().any(|a| other.times.iter().any(|b| a.0 == b.0 && a.2 < b.1))
    }

    fn add(&mut self, step: &str, output: &Output) -> TestResult {
        let name = step.split(' ').nth(1).ok_or("no key")?;
        let shard = name[name.len() - 1..].parse()?;
        let lifetime_ms =
            name.strip_prefix("hold").and_then(|rest| rest.split('-').next()?.parse::<i64>().ok());
        match (lifetime_ms, output) {
            (Some(ms), Output::Integer(left_ms @ 0..)) => {
                self.times.push((shard, ms - left_ms, ms - left_ms))
            }
            (Some(ms), Output::String(_)) => self.times.push((shard, 0, ms - 1)),
            (Some(ms), _) => self.times.push((shard, ms, i64::MAX)),
            (None, Output::Integer(length)) => self.places.push((shard, 2 * length)),
            (None, Output::String(log)) => self.places.push((shard, 2 * log.len() as i64 + 1)),
            (None, _) => self.places.push((shard, 1)),
        }
        Ok(())
    }
}

/// Submits a script that reads a lifetime and uses a log. Returns also the steps that it stands for.
fn any_script(
    cluster: &mut TestCluster,
    delegate: &str,
    shard: u8,
    hold: String,
    rng: &mut fastrand::Rng,
) -> TestResult<(Ticket, Vec<String>)> {
    let hold = if rng.bool() { hold } else { format!("hold9000-{shard}") };
    let keys = [hold, format!("log{}", if rng.bool() { shard } else { rng.u8(..3) })];
    let mut steps = vec![format!("pttl {}", keys[0]), format!("append {}", keys[1])];
    let (mut source, mut others) = (SCRIPT.to_owned(), String::new());
    if rng.u8(..4) == 0 {
        steps[1] = format!("get {}", keys[1]);
        (source, others) = ("return redis.call('PTTL', KEYS[1])".into(), steps[1].clone());
    }
    let source = if rng.u8(..4) == 0 { slow(&source) } else { source };
    Ok((cluster.eval_before(delegate, &source, &keys, &others)?, steps))
}

/// The steps of a block: one of nine kinds of look at `holds`, and some at the logs.
fn any_steps(kind: u8, shard: u8, holds: [String; 3], rng: &mut fastrand::Rng) -> Vec<String> {
    let [one, other, far] = holds;
    let lifetimes = |count| (shard..shard + count).map(|at| format!("pttl hold9000-{}", at % 3)).collect();
    let mut steps = match kind {
        0 => vec![],
        1 => vec![format!("pttl hold9000-{shard}")],
        2 => vec![format!("pttl {one}"), format!("get {other}")],
        3 => vec![format!("get {one}"), format!("get {far}")],
        4 => vec![format!("get {one}")],
        5 => lifetimes(2),
        6 => lifetimes(3),
        7 => vec![format!("pttl hold9000-{shard}"), format!("get {far}")],
        _ => vec![format!("pttl {one}"), format!("pttl {far}")],
    };
    for shard in 0..3 {
        match rng.u8(..7) {
            0 => steps.push(format!("append log{shard} a")),
            1 => steps.push(format!("get log{shard}")),
            _ => {}
        }
    }
    steps
}

/// Random requests on keys that end one after another, beside late messages, pauses, wrong clocks and a leader's death.
/// With `jumps`, a leader's wall clock also gets far ahead in each delay, so that no two agree on the common time.
fn race(seed: u64, jumps: bool) -> TestResult<Vec<Seen>> {
    const LIFETIMES_MS: [u64; 8] = [30, 34, 38, 42, 50, 60, 70, 9_000];
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(seed));
    let holds = (0..3).flat_map(|shard| LIFETIMES_MS.map(|ms| format!("set hold{ms}-{shard} a for {ms}")));
    cluster.call("s0a", &Vec::from_iter(holds).join(", "))?;
    let leader = |shard| NodeId { shard, replica: 0 };
    (0..3).for_each(|shard| cluster.world.set_clock(leader(shard), rng.i64(0..30_000)));
    let (death_ms, mut waiting, mut seen) = (rng.u64(10..200), Vec::new(), Vec::new());
    let (doomed, percent) = (leader(rng.u16(..3)), rng.u8(20..100));
    for ms in 0..2_000 {
        let is_busy = ms < 70 || (death_ms < 70 && (100..250).contains(&ms) && ms % 3 == 0);
        if ms == death_ms && is_busy {
            cluster.world.crash(doomed, 0);
        }
        if jumps && ms < 70 {
            cluster.world.set_clock(leader(rng.u16(..3)), 30_000 + 6_000 * ms as i64);
        }
        let any = NodeId { shard: rng.u16(..3), replica: rng.u8(..3) };
        match rng.u8(..20) {
            0..4 if is_busy => cluster.world.hold(any, leader(rng.u16(..3)), rng.u64(..15) * DELAY_US),
            4 if is_busy => cluster.world.pause(any, rng.u64(..10) * DELAY_US),
            _ => {}
        }
        for _ in 0..2 {
            let delegate = NodeId { shard: rng.u16(..3), replica: rng.u8(..3) };
            if !is_busy || rng.u8(..100) >= percent || delegate == doomed {
                continue;
            }
            let (delegate, shard) = (format!("{delegate:?}"), rng.u8(..3));
            let mut hold = |shard| format!("hold{}-{shard}", LIFETIMES_MS[rng.usize(..8)]);
            let [one, other, far] = [shard, shard, (shard + 1) % 3].map(&mut hold);
            let steps = match rng.u8(..12) {
                kind @ 0..9 => any_steps(kind, shard, [one, other, far], &mut rng),
                9 => {
                    let keys = [format!("hold9000-{shard}"), format!("hold9000-{}", (shard + 1) % 3)];
                    let steps = keys.iter().map(|key| format!("pttl {key}")).collect();
                    let script = cluster.eval(&delegate, TWO_LIFETIMES, &keys)?;
                    waiting.push((script, cluster.world.now_us(), steps));
                    continue;
                }
                _ => {
                    let (script, steps) = any_script(&mut cluster, &delegate, shard, one, &mut rng)?;
                    waiting.push((script, cluster.world.now_us(), steps));
                    continue;
                }
            };
            if !steps.is_empty() {
                waiting.push((cluster.ask(&delegate, &steps.join(", "))?, cluster.world.now_us(), steps));
            }
        }
        cluster.world.run_until(cluster.world.now_us() + DELAY_US)?;
        for (ticket, asked_us, steps) in waiting.extract_if(.., |it| cluster.world.reply(it.0).is_some()) {
            let Some(mut outputs) = cluster.outputs(ticket) else { continue };
            match cluster.number(ticket) {
                Some(number) if outputs.len() < steps.len() => {
                    let base = if steps[1].starts_with("pttl") { 10_000 } else { 1_000 };
                    outputs = [number.div_euclid(base), number.rem_euclid(base)].map(Output::Integer).into()
                }
                Some(number) => outputs[0] = Output::Integer(number),
                None => {}
            }
            let (places, times) = Default::default();
            let mut request = Seen { asked_us, answered_us: cluster.world.now_us(), places, times };
            steps.iter().zip(&outputs).try_for_each(|(step, output)| request.add(step, output))?;
            seen.push(request);
        }
    }
    ensure(waiting.is_empty(), (seed, waiting))?;
    Ok(seen)
}

/// The environment variable `RACES` asks for more.
fn find_one_order(jumps: bool) -> TestResult {
    for seed in 0..std::env::var("RACES").map_or(Ok(100), |races| races.parse())? {
        let mut seen = race(seed, jumps).map_err(|error| format!("seed {seed}: {error}"))?;
        ensure(seen.len() >= 5, (seed, &seen))?;
        while let Some(first) = seen.iter().position(|it| !seen.iter().any(|other| other.precedes(it))) {
            seen.remove(first);
        }
        while let Some(last) = seen.iter().position(|it| !seen.iter().any(|other| it.precedes(other))) {
            seen.remove(last);
        }
        ensure(seen.is_empty(), ("a cycle", seed, seen))?;
    }
    Ok(())
}

#[test]
fn one_order_explains_the_values_and_the_times_that_random_requests_see() -> TestResult {
    find_one_order(false)
}

#[test]
fn one_order_explains_random_requests_while_wall_clocks_jump() -> TestResult {
    find_one_order(true)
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

/// Shard 1 hears late that shard 0 has granted the lock.
#[test]
fn a_block_reads_the_lifetimes_of_two_shards_at_one_instant() {
    let race = || -> TestResult<_> {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000, set seat1 ann for 1000")?;
        let block = cluster.ask("s0b", "pttl seat0, pttl seat1")?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s0a")?, node("s1a")?, 12 * DELAY_US);
        cluster.run(4 * DELAY_US)?;
        let lone = [cluster.call("s0a", "pttl seat0")?, cluster.call("s1a", "pttl seat1")?];
        Ok([lone.concat(), cluster.wait_for(block)?].concat())
    };
    let outputs = race().unwrap();
    let [first, second, in_block_0, in_block_1] = [0, 1, 2, 3].map(|at| match outputs[at] {
        Output::Integer(left_ms) => left_ms,
        _ => panic!("{outputs:?}"),
    });
    assert!(
        in_block_0 <= first || in_block_1 >= second,
        "it is both before and after the reads: {outputs:?}"
    );
}

/// The same, but all that shard 1 hears of shard 0's clock is late. So no hold moves, and only waiting keeps the order.
#[test]
fn holds_keep_the_order_when_a_wrong_clock_hides_that_they_began_apart() -> TestResult {
    for steps in ["pttl seat0", "pttl seat0, append x0 a"] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000, set seat1 ann for 1000")?;
        cluster.world.set_clock(node("s1a")?, -50 * DELAY_US as i64);
        let block = cluster.ask("s0b", "pttl seat0, pttl seat1")?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s0a")?, node("s1a")?, 12 * DELAY_US);
        cluster.run(4 * DELAY_US)?;
        let lone = [cluster.call("s0a", steps)?.remove(0), cluster.call("s1a", "pttl seat1")?.remove(0)];
        let outputs = [&lone[..], &cluster.wait_for(block)?].concat();
        let [Output::Integer(first), Output::Integer(second), Output::Integer(in_0), Output::Integer(in_1)] =
            outputs[..]
        else {
            return ensure(false, outputs);
        };
        ensure(in_0 <= first || in_1 >= second, (steps, outputs))?;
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

/// Runs `load` for 80 delays, with a request of each of `bystanders` in every one. Returns the longest that each has taken, and the load.
fn longest_delays(load: &[&str], bystanders: &[&str], pause: Option<u64>) -> TestResult<Vec<u64>> {
    let mut cluster = TestCluster::new(settings(3))?;
    let keys = ["seat0", "seat1", "seat2", "own0"].map(|key| format!("set {key} ann for 9000"));
    cluster.call("s0a", &keys.join(", "))?;
    let mut tickets = vec![Vec::new(); bystanders.len() + 1];
    for delays in 0..80 {
        if pause == Some(delays) {
            cluster.world.pause(node("s1a")?, SECOND_US);
        }
        for (at, steps) in load.iter().enumerate() {
            tickets[bystanders.len()].push(cluster.ask(["s0b", "s1b", "s2a"][at % 3], steps)?);
        }
        for (tickets, steps) in tickets.iter_mut().zip(bystanders) {
            tickets.push(cluster.ask("s0c", &steps.replace('#', &delays.to_string()))?);
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    let longest = |tickets: &Vec<Ticket>| {
        tickets
            .iter()
            .try_fold(0, |most, &it| Ok(most.max(cluster.committed_after_us(it)?.div_ceil(DELAY_US))))
    };
    tickets.iter().map(longest).collect()
}

const BYSTANDERS: [&str; 4] = ["get own0", "set new#-0 a for 9000", "append x0 a", "pttl own0"];
const LIFETIMES: [&str; 3] =
    ["pttl seat0, pttl seat1", "pttl seat1, pttl seat2", "pttl seat0, pttl seat1, pttl seat2"];

#[test]
fn holds_that_overlap_delay_only_what_shows_the_time_and_that_not_for_long() -> TestResult {
    assert_eq!(longest_delays(&[], &BYSTANDERS, None)?, [4, 2, 3, 4, 0]);
    assert_eq!(longest_delays(&["pttl seat0, get seat1"], &BYSTANDERS, None)?, [4, 2, 3, 4, 10]);
    assert_eq!(longest_delays(&LIFETIMES, &BYSTANDERS, None)?, [4, 2, 3, 4, 8]);
    Ok(())
}

#[test]
fn a_paused_leader_holds_up_the_time_of_another_shard_once_and_briefly() -> TestResult {
    let delays = longest_delays(&LIFETIMES, &BYSTANDERS, Some(20))?;
    ensure([delays[0], delays[2]] == [4, 3] && delays[1] < 25 && delays[3] < 25, delays)
}

/// An open bug: see journal/bugs/holds-delay-other-requests.md.
#[test]
#[should_panic(expected = "a write that gives a lifetime waits for another shard")]
fn a_paused_leader_holds_up_no_write_of_another_shard() {
    let delays = longest_delays(&LIFETIMES, &BYSTANDERS, Some(20)).unwrap();
    assert!(delays[..3] == [4, 2, 3], "a write that gives a lifetime waits for another shard: {delays:?}");
}

/// Shard 1 hears of shard 0's hold and votes. Shard 0's leader dies before it hears of shard 1's.
#[test]
fn a_new_leader_gives_no_date_in_place_of_a_time_that_was_held() -> TestResult {
    for half_delays in 4..12 {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.call("s0a", "set seat0 ann for 9000, set seat1 ann for 9000")?;
        let block = cluster.ask("s2b", "pttl seat0, pttl seat1, append x0 a")?;
        cluster.run(half_delays * DELAY_US / 2)?;
        cluster.world.crash(node("s0a")?, 0);
        cluster.run(SECOND_US)?;
        let outputs = cluster.wait_for(block)?;
        let [Output::Integer(first), Output::Integer(second), Output::Integer(1)] = outputs[..] else {
            return ensure(false, outputs);
        };
        ensure(first.abs_diff(second) < 10, (half_delays, outputs))?;
    }
    Ok(())
}

/// They come from three nodes, whose guesses cross.
#[test]
fn scripts_that_expect_the_times_of_two_shards_do_not_wait_for_each_other() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set seat0 ann for 9000, set seat1 ann for 9000")?;
    let source = format!("redis.call('SET', KEYS[3], 'a') {TWO_LIFETIMES}");
    let (mut scripts, mut reads) = (Vec::new(), Vec::new());
    for at in 0..60 {
        let keys = ["seat0".into(), "seat1".into(), format!("mark{at}-0")];
        scripts.push(cluster.eval(["s0a", "s1a", "s2b"][at % 3], &source, &keys)?);
        reads.push(cluster.ask("s0c", "pttl seat0")?);
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    let committed = scripts.iter().filter(|&&script| cluster.outputs(script).is_some()).count();
    let reads_us =
        reads.iter().map(|&read| cluster.committed_after_us(read)).collect::<TestResult<Vec<_>>>()?;
    ensure(committed >= 50 && reads_us.iter().all(|&us| us < 15 * DELAY_US), (committed, reads_us))
}

/// Its first run guesses that the keys are absent, and so reads no lifetime. Shard 1 hears late of shard 0's lock, at any step.
#[test]
fn a_script_is_answered_only_from_times_that_were_held() -> TestResult {
    let source = format!("if redis.call('EXISTS', KEYS[1], KEYS[2]) == 2 then {TWO_LIFETIMES} end");
    for half_delays in 0..8 {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.call("s0a", "set seat0 ann for 9000, set seat1 ann for 9000")?;
        let script = cluster.eval("s2b", &source, &["seat0".into(), "seat1".into()])?;
        cluster.run(half_delays * DELAY_US / 2)?;
        cluster.world.hold(node("s0a")?, node("s1a")?, 20 * DELAY_US);
        cluster.run(5 * DELAY_US)?;
        let mut lone = Vec::new();
        for (leader, steps) in [("s0a", "pttl seat0"), ("s1a", "pttl seat1")] {
            let read = cluster.ask(leader, steps)?;
            cluster.wait_for(read)?;
            lone.push(cluster.number(read));
        }
        cluster.wait_for(script)?;
        let seen = cluster.number(script).ok_or("no lifetimes")?;
        ensure(Some(seen / 10_000) <= lone[0] || Some(seen % 10_000) >= lone[1], (half_delays, seen, lone))?;
    }
    Ok(())
}

/// From some step on, the other leaders hear nothing of `s0a`, which then dies. So its vote may count for the delegate alone.
#[test]
fn a_new_leader_abandons_no_block_that_its_predecessor_has_voted_on() -> TestResult {
    // Shard 0 needs a date, or none, or finds a key that ends at about that time.
    let looks = ["pttl seat0", "pttl none0", "require n0 >= 1, pttl seat0", "pttl brief0", "get seat0"];
    for (look, other) in looks.into_iter().flat_map(|look| ["pttl", "get"].map(|other| (look, other))) {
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
            ensure(is_right, (look, other, cut, death, reply, written))?;
        }
    }
    Ok(())
}

/// Now and then makes `leader` fail, or its link with `other`. Returns whether it has crashed.
pub fn trouble(
    cluster: &mut TestCluster,
    leader: NodeId,
    other: NodeId,
    rng: &mut fastrand::Rng,
) -> TestResult<bool> {
    let long_us = rng.u64(20..300) * DELAY_US;
    match rng.u8(..150) {
        0 => {
            cluster.world.crash(leader, rng.u64(..=100));
            return Ok(true);
        }
        1 => cluster.world.pause(leader, long_us),
        2 => (0..3).for_each(|replica| cluster.world.cut(leader, NodeId { replica, ..leader }, long_us)),
        3 | 4 => cluster.world.transfer_leadership(leader),
        5 | 6 => cluster.world.hold(other, leader, long_us),
        7 | 8 => cluster.world.cut(leader, other, long_us),
        // Only delegates hear its last votes.
        9..12 => {
            let leaders = Vec::from_iter((0..3).filter_map(|shard| cluster.world.leader(shard)));
            let others = leaders.into_iter().filter(|other| *other != leader);
            others.for_each(|other| cluster.world.cut(leader, other, 10 * DELAY_US));
            cluster.world.run_until(cluster.world.now_us() + rng.u64(1..4) * DELAY_US)?;
            cluster.world.crash(leader, 0);
            return Ok(true);
        }
        12..24 => cluster.world.hold(other, leader, long_us / 20),
        _ => {}
    }
    Ok(false)
}

/// Blocks that show the times of several shards and write their names to logs, while leaders fail in every way.
fn abandon_at_random(seed: u64) -> TestResult {
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(seed));
    cluster.call("s0a", "set seat0 a for 90000, set seat1 a for 90000, set seat2 a for 90000")?;
    let (mut blocks, mut restarts, percent) = (Vec::new(), Vec::new(), rng.u8(10..70));
    for ms in 0..3_500 {
        let any = |rng: &mut fastrand::Rng| NodeId { shard: rng.u16(..3), replica: rng.u8(..3) };
        let (other, is_busy) = (any(&mut rng), ms < 1_000 && ms % 250 < 60);
        restarts.extract_if(.., |(at_ms, _)| *at_ms == ms).for_each(|(_, node)| cluster.world.start(node));
        if let Some(leader) = cluster.world.leader(rng.u16(..3)).filter(|_| is_busy) {
            let has_crashed = trouble(&mut cluster, leader, other, &mut rng)?;
            restarts.extend(has_crashed.then(|| (ms + rng.u64(1..200), leader)));
        }
        if is_busy && rng.u8(..100) < percent {
            let (name, mut steps, mut logs) = (format!("<{}>", blocks.len()), Vec::new(), Vec::new());
            for shard in 0..3 {
                steps.push(match rng.u8(..12) {
                    0..5 => format!("pttl seat{shard}"),
                    5 => format!("get seat{shard}"),
                    6 | 7 => format!("pttl brief{shard}"),
                    8 => format!("set brief{shard} a for {}", rng.u8(1..30)),
                    9 => format!("require n{shard} >= 1, add n{shard} -1, pttl seat{shard}"),
                    10 => format!("add n{shard} 1"),
                    _ => continue,
                });
                if rng.u8(..3) > 0 {
                    logs.push(format!("log{}-{shard}", rng.u8(..8)));
                }
            }
            steps.extend(logs.iter().map(|log| format!("append {log} {name}")));
            let key = Key::token(cluster.key(&format!("order{name}{}", rng.u8(..3)))?.name);
            let token = Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
            let token = rng.bool().then_some(token);
            let copies = if token.is_some() { rng.u8(1..3) } else { 1 };
            let transaction = cluster.transaction(token, &steps.join(", "))?;
            let copies = (0..copies).filter(|_| !steps.is_empty());
            let tickets = copies.filter_map(|_| cluster.world.submit(any(&mut rng), transaction.clone()));
            blocks.push((name, logs, Vec::from_iter(tickets)));
        }
        cluster.world.run_until(cluster.world.now_us() + DELAY_US)?;
        cluster.world.take_trace();
    }
    let mut contents = BTreeMap::new();
    for log in blocks.iter().flat_map(|(_, logs, _)| logs) {
        if !contents.contains_key(log) {
            let text = match &cluster.call("s0a", &format!("get {log}"))?[0] {
                Output::String(text) => String::from_utf8_lossy(text).into_owned(),
                _ => String::new(),
            };
            contents.insert(log, text);
        }
    }
    for (name, logs, tickets) in &blocks {
        let replies = Vec::from_iter(tickets.iter().map(|&ticket| cluster.world.reply(ticket)));
        let allowed = match tickets.iter().any(|&ticket| cluster.outputs(ticket).is_some()) {
            true => 1..=1,
            false => 0..=usize::from(replies.contains(&None)),
        };
        let counts = Vec::from_iter(logs.iter().map(|log| contents[log].matches(name).count()));
        let is_atomic = counts.iter().all(|count| *count == counts[0] && allowed.contains(count));
        ensure(is_atomic, (name, logs, counts, replies))?;
    }
    Ok(())
}

/// The environment variable `RACES` asks for more.
#[test]
fn a_block_that_may_be_abandoned_for_a_hold_takes_effect_everywhere_or_nowhere() -> TestResult {
    for seed in 0..std::env::var("RACES").map_or(Ok(30), |races| races.parse())? {
        abandon_at_random(seed).map_err(|error| format!("seed {seed}: {error}"))?;
    }
    Ok(())
}

/// Reads the lifetimes of two shards, after links have been made longer by what `extra_us` says. Returns how long that took.
fn read_over_long_links(extra_us: impl Fn(NodeId, NodeId) -> u64) -> TestResult<u64> {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set seat0 ann for 90000, set seat1 ann for 90000")?;
    let nodes: Vec<_> = cluster.world.nodes().collect();
    for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
        cluster.world.lengthen(from, to, extra_us(from, to));
    }
    cluster.run(10 * SECOND_US)?;
    cluster.call("s0b", "set x0 a, set x1 a")?;
    cluster.run(SECOND_US)?;
    let block = cluster.ask("s0b", "pttl seat0, pttl seat1")?;
    cluster.run(4 * SECOND_US)?;
    cluster.committed_after_us(block)
}

/// The replicas of each shard are close together, so the measured round trip is short.
#[test]
fn a_hold_lasts_long_enough_for_a_distant_shard() -> TestResult {
    for far_us in [20, 30, 45, 60, 80].map(|delays| delays * DELAY_US) {
        let took_us = read_over_long_links(|from, to| if from.shard == to.shard { 0 } else { far_us })?;
        ensure(took_us < 7 * far_us, (far_us, took_us))?;
    }
    Ok(())
}

/// The delegate's timer for a resend runs out between the decision and the leaders' replies.
#[test]
fn a_read_is_not_given_up_just_after_its_decision() -> TestResult {
    for delay_us in [200, 205, 210, 214].map(|delays| delays * DELAY_US) {
        let took_us = read_over_long_links(|_, _| delay_us - DELAY_US)?;
        ensure(took_us <= 8 * delay_us, (delay_us, took_us))?;
    }
    Ok(())
}

/// Counts the refusals among scripts that come one in each delay. Each has keys of its own, and writes one.
fn refused_scripts(reading: &str) -> TestResult<usize> {
    let mut cluster = TestCluster::new(settings(3))?;
    let keys = |at| {
        [format!("seat{at}-{}", at % 3), format!("seat{at}-{}", (at + 1) % 3), format!("mark{at}-{}", at % 3)]
    };
    for [one, other, _] in (0..300).map(keys) {
        cluster.ask("s0a", &format!("set {one} ann for 9000, set {other} ann for 9000"))?;
    }
    cluster.run(SECOND_US)?;
    let nodes: Vec<_> = cluster.world.nodes().collect();
    let mut rng = fastrand::Rng::with_seed(0);
    let source = format!("redis.call('SET', KEYS[3], 'a') {reading}");
    let mut scripts = Vec::new();
    for at in 0..300 {
        scripts.push(cluster.eval(["s0a", "s1a", "s1b", "s2b"][at % 4], &source, &keys(at))?);
        // Messages are now and then late, as on a busy machine.
        let [from, to] = [(); 2].map(|()| nodes[rng.usize(..nodes.len())]);
        cluster.world.hold(from, to, 3 * DELAY_US);
        cluster.run(DELAY_US)?;
    }
    cluster.run(3 * SECOND_US)?;
    Ok(scripts.iter().filter(|&&script| cluster.outputs(script).is_none()).count())
}

#[test]
fn scripts_that_read_the_lifetimes_of_two_shards_commit_side_by_side() {
    let one_lifetime = "return redis.call('PTTL', KEYS[1]) + redis.call('PEXPIRETIME', KEYS[2])";
    assert_eq!(refused_scripts(one_lifetime).unwrap(), 0);
    let renewal = "return redis.call('PTTL', KEYS[1]) + redis.call('PEXPIRE', KEYS[2], 9000)";
    assert_eq!(refused_scripts(renewal).unwrap(), 0);
    let refused = refused_scripts(TWO_LIFETIMES).unwrap();
    assert!(refused == 0, "{refused} scripts without a common key are refused");
}

impl TestCluster {
    /// What is left of a key's lifetime, read alone.
    fn left_ms(&mut self, delegate: &str, key: &str) -> TestResult<i64> {
        let read = self.ask(delegate, &format!("pttl {key}"))?;
        self.wait_for(read)?;
        Ok(self.number(read).ok_or("no lifetime")?)
    }

    /// What was left of `seat0` when the second that `new0` lives began.
    fn left_ms_at_start(&mut self) -> TestResult<i64> {
        match self.call("s0a", "pttl seat0, pttl new0")?[..] {
            [Output::Integer(seat_ms), Output::Integer(new_ms)] => Ok(seat_ms + 1_000 - new_ms),
            _ => Err("no lifetimes".into()),
        }
    }
}

/// Shard 0 holds its time, and shard 1 hears late of that. A read of shard 1 comes after the `SET` and before the block.
#[test]
fn a_lifetime_that_is_given_during_a_hold_begins_before_a_later_block() {
    let race = || -> TestResult<_> {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000, set seat1 ann for 1000")?;
        let block = cluster.ask("s0b", "pttl seat0, pttl seat1")?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s0a")?, node("s1a")?, 12 * DELAY_US);
        cluster.run(4 * DELAY_US)?;
        cluster.call("s0a", "set new0 bob for 1000")?;
        let between = cluster.left_ms("s1a", "seat1")?;
        let [Output::Integer(shown_0), Output::Integer(shown_1)] = cluster.wait_for(block)?[..] else {
            return Err("no lifetimes".into());
        };
        Ok((shown_1 < between, shown_0, cluster.left_ms_at_start()?))
    };
    let (is_later, shown, at_start) = race().unwrap();
    assert!(
        !is_later || shown <= at_start,
        "the lifetime began after a later time was shown: {shown}, {at_start}"
    );
}

/// The block takes effect at its date on shard 1, and shard 0 hears late of that. Both reads come after it.
#[test]
fn a_lifetime_that_is_given_by_the_part_dated_last_begins_before_a_later_read() {
    let race = || -> TestResult<_> {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 ann for 1000, set seat1 ann for 1000")?;
        let block = cluster.ask("s1b", "pttl seat1, get seat0, set new0 bob for 1000")?;
        cluster.run(5 * DELAY_US / 2)?;
        cluster.world.hold(node("s1a")?, node("s0a")?, 12 * DELAY_US);
        cluster.run(4 * DELAY_US)?;
        let between = cluster.left_ms("s1a", "seat1")?;
        let shown = cluster.left_ms("s0a", "seat0")?;
        cluster.wait_for(block)?;
        Ok((Some(between) < cluster.number(block), shown, cluster.left_ms_at_start()?))
    };
    let (is_later, shown, at_start) = race().unwrap();
    assert!(
        !is_later || shown <= at_start,
        "the lifetime began after a later time was shown: {shown}, {at_start}"
    );
}

/// Ways to read what is left of `early0` and `late1`.
#[derive(Clone, Copy, Debug)]
enum Reader {
    Block,
    Pipeline,
    Script,
    WritingScript,
}

impl TestCluster {
    /// Each key is set after the reply for the one before, with the same lifetime. Returns the least and the most by which `late1`
    /// can outlast `early0`, as their client knows. Each shard counts whole milliseconds.
    fn set_early_and_late(&mut self) -> TestResult<RangeInclusive<i64>> {
        let start_us = self.world.now_us();
        self.call("s0a", "set early0 a for 9000")?;
        self.call("s1a", "set late1 a for 9000")?;
        Ok(-1..=(self.world.now_us() - start_us).div_ceil(1_000) as i64 + 1)
    }

    fn read_early_and_late(&mut self, delegate: &str, reader: Reader) -> TestResult<Ticket> {
        let keys = ["early0".into(), "late1".into(), "mark0".into()];
        match reader {
            Reader::Block => self.ask(delegate, "pttl early0, pttl late1"),
            Reader::Pipeline => {
                let reads = [self.transaction(None, "pttl early0")?, self.transaction(None, "pttl late1")?];
                Ok(self.world.submit(node(delegate)?, Transaction::batch(&reads)).ok_or("it is down")?)
            }
            Reader::Script => self.eval(delegate, TWO_LIFETIMES, &keys[..2]),
            Reader::WritingScript => {
                self.eval(delegate, &format!("redis.call('SET', KEYS[3], 'a') {TWO_LIFETIMES}"), &keys)
            }
        }
    }

    /// By how much `late1` outlasts `early0` in the answer to such a read.
    fn gap_ms(&mut self, read: Ticket) -> TestResult<i64> {
        while self.world.reply(read).is_none() {
            self.run(DELAY_US)?;
        }
        let outputs = match self.world.reply(read) {
            Some(Ok(Answer::Batch(answers))) => {
                Vec::from_iter(answers.iter().flat_map(|answer| match answer {
                    Answer::Committed(outputs) => outputs.first().map(|(_, output)| output.clone()),
                    _ => None,
                }))
            }
            _ => self.wait_for(read)?,
        };
        match (&outputs[..], self.number(read)) {
            ([Output::Integer(early_ms), Output::Integer(late_ms)], _) => Ok(late_ms - early_ms),
            (_, Some(both)) => Ok(both % 10_000 - both / 10_000),
            _ => Err(format!("found {outputs:?}").into()),
        }
    }

    /// Makes messages from shard 0 to shard 1 take `extra_ms[0]` longer, and those back `extra_ms[1]`.
    fn separate_shards(&mut self, extra_ms: [u64; 2]) {
        let nodes: Vec<_> = self.world.nodes().collect();
        for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            if from.shard != to.shard {
                self.world.lengthen(from, to, extra_ms[usize::from(from.shard)] * 1_000);
            }
        }
    }
}

/// Reads both lifetimes on links of `link_ms`, while a leader is paused, or hears late of the other, at each step.
fn read_beside_delays(link_ms: u64, clock_us: i64, reader: Reader) -> TestResult {
    let halves = if matches!(reader, Reader::WritingScript) { 36 } else { 14 };
    let faults = [("s0a", "s0a"), ("s1a", "s1a"), ("s0a", "s1a"), ("s1a", "s0a")];
    for (delegate, (from, to)) in ["s0a", "s1b"].into_iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        let mut cluster = TestCluster::with_delay(settings(2), link_ms * DELAY_US)?;
        cluster.world.set_clock(node("s1a")?, clock_us);
        cluster.run(SECOND_US)?;
        for (half_links, delay_ms) in (0..halves).flat_map(|step| [0, 3, 8, 30].map(|ms| (step, ms))) {
            let known_ms = cluster.set_early_and_late()?;
            if clock_us != 0 {
                let earlier = cluster.read_early_and_late(delegate, Reader::Block)?;
                cluster.gap_ms(earlier)?;
            }
            let read = cluster.read_early_and_late(delegate, reader)?;
            cluster.run(half_links * link_ms * DELAY_US / 2)?;
            match from == to {
                true => cluster.world.pause(node(to)?, delay_ms * DELAY_US),
                false => cluster.world.hold(node(from)?, node(to)?, delay_ms * DELAY_US),
            }
            let case = format!("{:?}", (link_ms, clock_us, reader, delegate, from, to, half_links, delay_ms));
            let gap_ms = cluster.gap_ms(read).map_err(|error| format!("{case}: {error}"))?;
            ensure(known_ms.contains(&gap_ms), (case, gap_ms, known_ms))?;
            cluster.run(40_300)?;
            cluster.lines.clear();
        }
    }
    Ok(())
}

#[test]
fn a_pause_or_a_late_message_does_not_put_the_lifetimes_of_two_shards_in_the_wrong_order() -> TestResult {
    for reader in [Reader::Block, Reader::Pipeline, Reader::Script, Reader::WritingScript] {
        [1, 5, 20].into_iter().try_for_each(|link_ms| read_beside_delays(link_ms, 0, reader))?;
    }
    Ok(())
}

/// The leaders have lately exchanged messages that were not late.
#[test]
fn a_wrong_clock_beside_a_pause_does_not_put_the_lifetimes_of_two_shards_in_the_wrong_order() -> TestResult {
    for clock_us in [-300_000, -7_400, 7_400, 300_000] {
        read_beside_delays(1, clock_us, Reader::Block)?;
        read_beside_delays(5, clock_us, Reader::Block)?;
        read_beside_delays(1, clock_us, Reader::WritingScript)?;
    }
    Ok(())
}

/// The replicas of each shard are close together, so a write is much faster than a message between the shards.
fn read_distant_shards(extra_ms: [u64; 2], clock_us: i64) -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.separate_shards(extra_ms);
    cluster.world.set_clock(node("s1a")?, clock_us);
    cluster.run(5 * SECOND_US)?;
    read_in_every_way(&mut cluster, extra_ms)
}

fn read_in_every_way(cluster: &mut TestCluster, extra_ms: [u64; 2]) -> TestResult {
    for delegate in ["s0a", "s0b", "s1a", "s1b"] {
        for reader in [Reader::Block, Reader::Pipeline, Reader::Script] {
            let known_ms = cluster.set_early_and_late()?;
            let read = cluster.read_early_and_late(delegate, reader)?;
            let gap_ms = cluster.gap_ms(read)?;
            ensure(known_ms.contains(&gap_ms), ("a gap that never was", extra_ms, delegate, reader, gap_ms))?;
        }
    }
    Ok(())
}

#[test]
fn slow_or_uneven_links_do_not_put_the_lifetimes_of_two_shards_in_the_wrong_order() -> TestResult {
    [[20, 20], [60, 60], [0, 40], [40, 0], [10, 70]].into_iter().try_for_each(|ms| read_distant_shards(ms, 0))
}

/// An open bug: `journal/bugs/one-answer-shows-two-times.md`.
#[test]
#[should_panic(expected = "a gap that never was")]
fn a_wrong_clock_on_a_distant_shard_does_not_put_lifetimes_in_the_wrong_order() {
    read_distant_shards([20, 20], -30_000).unwrap();
}

/// The same bug. The error is less than a message takes, so no round trip shows it.
#[test]
#[should_panic(expected = "a gap that never was")]
fn a_wrong_clock_that_the_links_hide_does_not_put_lifetimes_in_the_wrong_order() {
    read_distant_shards([20, 20], -15_000).unwrap();
}

/// Shard 1's leader has a clock that is 30 days ahead during one read. The common time falls back about a minute later.
fn read_once_with_a_clock_ahead(cluster: &mut TestCluster) -> TestResult {
    cluster.call("s0a", "set seat0 a for 900000, set seat1 a for 900000")?;
    cluster.world.set_clock(node("s1a")?, 30 * 86_400 * SECOND_US as i64);
    cluster.call("s0a", "pttl seat0, pttl seat1")?;
    cluster.world.set_clock(node("s1a")?, 0);
    Ok(())
}

#[test]
fn a_clock_that_has_been_corrected_is_forgotten() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.separate_shards([20, 20]);
    cluster.run(5 * SECOND_US)?;
    read_once_with_a_clock_ahead(&mut cluster)?;
    for _ in 0..61 {
        cluster.call("s0a", "pttl seat0, pttl seat1")?;
        cluster.run(SECOND_US)?;
    }
    read_in_every_way(&mut cluster, [20, 20])
}

impl TestCluster {
    /// Sets the clock of `leader` ahead during one read with shard 0. Returns when that began.
    fn show_a_clock_ahead(&mut self, leader: &str, ahead_ms: i64) -> TestResult<u64> {
        let (leader, shard) = (node(leader)?, node(leader)?.shard);
        self.call("s0a", &format!("set seat0 a for 900000, set seat{shard} a for 900000"))?;
        self.world.set_clock(leader, ahead_ms * 1_000);
        let start_us = self.world.now_us();
        self.call("s0a", &format!("pttl seat0, pttl seat{shard}"))?;
        self.world.set_clock(leader, 0);
        Ok(start_us)
    }

    /// Reads both lifetimes in a block. With `pause_after_us`, shard 1's leader is paused for 30 ms from then.
    fn check_gap(&mut self, known_ms: &RangeInclusive<i64>, pause_after_us: Option<u64>) -> TestResult {
        let read = self.read_early_and_late("s0a", Reader::Block)?;
        if let Some(after_us) = pause_after_us {
            self.run(after_us)?;
            self.world.pause(node("s1a")?, 30 * DELAY_US);
        }
        let gap_ms = self.gap_ms(read)?;
        ensure(known_ms.contains(&gap_ms), ("a gap that never was", gap_ms))
    }
}

/// Shard 1 first hears of the later time in the last second of shard 0's count, when that is 11, 41 or 61 ms ahead.
#[test]
fn a_count_that_is_about_to_end_does_not_put_lifetimes_in_the_wrong_order() -> TestResult {
    for ahead_ms in [70, 100, 120] {
        let mut cluster = TestCluster::new(settings(3))?;
        let start_us = cluster.show_a_clock_ahead("s2a", ahead_ms)?;
        cluster.run(59_200_000)?;
        let known_ms = cluster.set_early_and_late()?;
        while cluster.world.now_us() < start_us + 60 * SECOND_US {
            cluster.check_gap(&known_ms, None)?;
        }
    }
    Ok(())
}

/// Begins a read at each millisecond around the end of a count, which takes 60,059 ms as it runs slow. The links take 1 ms.
fn read_as_the_common_time_falls_back(ahead_ms: i64, pause_after_us: Option<u64>) -> TestResult {
    for at_ms in 60_056..60_064 {
        let mut cluster = TestCluster::new(settings(2))?;
        let start_us = cluster.show_a_clock_ahead("s1a", ahead_ms)?;
        cluster.run(59_900_000)?;
        let known_ms = cluster.set_early_and_late()?;
        cluster.check_gap(&known_ms, None).map_err(|_| "it is wrong before the count ends")?;
        cluster.run(start_us + at_ms * 1_000 - cluster.world.now_us())?;
        cluster.check_gap(&known_ms, pause_after_us)?;
        let took_us = cluster.world.now_us() - start_us - at_ms * 1_000;
        ensure(pause_after_us.is_some() || took_us < 15 * DELAY_US, ("it has waited", at_ms, took_us))?;
    }
    Ok(())
}

#[test]
fn a_hold_does_not_move_to_an_instant_from_before_a_large_fall_of_the_common_time() -> TestResult {
    read_as_the_common_time_falls_back(5_000, None)
}

/// An open bug: `journal/bugs/one-answer-shows-two-times.md`. The holds do not move, and stay as far apart as they began.
#[test]
#[should_panic(expected = "a gap that never was")]
fn a_pause_as_the_common_time_falls_back_does_not_put_lifetimes_in_the_wrong_order() {
    read_as_the_common_time_falls_back(5_000, Some(5 * DELAY_US / 2)).unwrap();
}

/// The same bug, with no pause. One hold moves to an instant that was named before the fall of 41 ms.
#[test]
#[should_panic(expected = "a gap that never was")]
fn a_small_fall_of_the_common_time_does_not_put_lifetimes_in_the_wrong_order() {
    read_as_the_common_time_falls_back(100, None).unwrap();
}

/// The same bug. The count has lost 10 ms during the lull, and the pause makes the next reading late.
#[test]
#[should_panic(expected = "a gap that never was")]
fn a_wrong_clock_and_a_pause_after_a_lull_do_not_put_lifetimes_in_the_wrong_order() {
    let read = || -> TestResult {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.world.set_clock(node("s1a")?, -300_000);
        let known_ms = cluster.set_early_and_late()?;
        cluster.check_gap(&known_ms, None).map_err(|_| "it is wrong before the lull")?;
        cluster.run(10 * SECOND_US)?;
        let known_ms = cluster.set_early_and_late()?;
        cluster.check_gap(&known_ms, Some(DELAY_US))
    };
    read().unwrap();
}

/// Shard 2 hears of the later time only just before it ends.
#[test]
fn no_request_waits_when_the_common_time_falls_back() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set seat2 a for 900000")?;
    read_once_with_a_clock_ahead(&mut cluster)?;
    cluster.run(59_500_000)?;
    let mut reads = Vec::new();
    for at in 0..400 {
        let steps = format!("pttl seat{}, pttl seat{}", at % 3, (at + 1) % 3);
        reads.push(cluster.ask(["s0a", "s1b"][at % 2], &steps)?);
        cluster.run(2 * DELAY_US)?;
    }
    cluster.run(SECOND_US)?;
    let reads_us =
        reads.iter().map(|&read| cluster.committed_after_us(read)).collect::<TestResult<Vec<_>>>()?;
    let longest_us = reads_us.into_iter().max();
    ensure(longest_us < Some(30 * DELAY_US), longest_us)
}

/// Shard 0 has granted the block its lock, and then holds its time for another. Shard 1 hears late of the block's timestamp, and lets the mark pass.
#[test]
fn a_block_does_not_show_a_held_time_from_before_a_write_that_it_sees() -> TestResult {
    for steps in ["pttl seat0, get mark1", "pttl seat0, get mark1, pttl seat1"] {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.call("s0a", "set seat0 a for 9000, set seat1 a for 9000, set seat2 a for 9000")?;
        let set_us = cluster.world.now_us();
        cluster.world.set_clock(node("s0a")?, 50 * DELAY_US as i64);
        cluster.world.hold(node("s0a")?, node("s1a")?, 20 * DELAY_US);
        let block = cluster.ask("s0b", steps)?;
        cluster.ask("s2b", "pttl seat0, pttl seat2")?;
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

/// Counts the refusals in three seconds of eight clients that read the lifetimes of three shards, of which one is `far_ms` away.
fn refusals_beside_a_distant_shard(far_ms: u64) -> TestResult<usize> {
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(0));
    cluster.call("s0a", "set seat0 a for 90000, set seat1 a for 90000, set seat2 a for 90000")?;
    let nodes: Vec<_> = cluster.world.nodes().collect();
    for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
        if (from.shard == 2) != (to.shard == 2) {
            cluster.world.lengthen(from, to, far_ms * 1_000);
        }
    }
    cluster.run(5 * SECOND_US)?;
    let mut reads = Vec::new();
    for _ in 0..3_000 {
        let open = reads.iter().filter(|&&read| cluster.world.reply(read).is_none()).count();
        if open < 8 && rng.u8(..30) == 0 {
            reads.push(cluster.ask(&format!("{:?}", nodes[rng.usize(..nodes.len())]), LIFETIMES[2])?);
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(2 * SECOND_US)?;
    Ok(reads.iter().filter(|&&read| cluster.outputs(read).is_none()).count())
}

/// An open bug: `journal/bugs/holds-delay-other-requests.md`.
#[test]
#[should_panic(expected = "reads of lifetimes are refused")]
fn reads_of_lifetimes_do_not_get_each_other_refused_beside_a_distant_shard() {
    assert_eq!(refusals_beside_a_distant_shard(20).unwrap(), 0);
    let refused = refusals_beside_a_distant_shard(100).unwrap();
    assert!(refused == 0, "{refused} reads of lifetimes are refused");
}
