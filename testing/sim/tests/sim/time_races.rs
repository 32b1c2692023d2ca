//! Random requests that read and give lifetimes, beside late messages, wrong clocks and failing leaders.

use std::collections::BTreeMap;

use skein_data::{Key, Output, Token, TokenUse};
use skein_protocol::{NodeId, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, settings};
use crate::dating::{SCRIPT, slow};

/// Returns what is left of its first key's lifetime, times 10,000, plus the `TTL` of its second in milliseconds.
pub const TWO_LIFETIMES: &str =
    "return redis.call('PTTL', KEYS[1]) * 10000 + redis.call('TTL', KEYS[2]) * 1000";

/// Runs `race` with `count` seeds. The environment variable `RACES` asks for more.
pub fn run_races(count: u64, race: impl Fn(u64) -> TestResult) -> TestResult {
    let count = std::env::var("RACES").map_or(Ok(count), |races| races.parse())?;
    Ok((0..count).try_for_each(|seed| race(seed).map_err(|error| format!("seed {seed}: {error}")))?)
}

/// The `TTL`s of these change while the requests run.
const TURNING_MS: [u64; 6] = [8_510, 8_520, 8_530, 8_540, 8_550, 8_560];

fn any_turning(shard: u8, rng: &mut fastrand::Rng) -> String {
    format!("hold{}-{}", TURNING_MS[rng.usize(..TURNING_MS.len())], shard % 3)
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
            (Some(ms), Output::Integer(left_ms @ 0..)) if step.starts_with("ttl") => {
                self.times.push((shard, ms - (left_ms + 499), ms - (left_ms - 500).max(1)))
            }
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
    let mut lifetimes = |count| {
        let look = |at| match at == shard && rng.bool() {
            true => format!("pttl hold9000-{shard}"),
            false => format!("ttl {}", any_turning(at, rng)),
        };
        (shard..shard + count).map(look).collect()
    };
    let mut steps = match kind {
        0 => vec![],
        1 => vec![format!("pttl hold9000-{shard}")],
        2 => vec![format!("pttl {one}"), format!("get {other}")],
        3 => vec![format!("get {one}"), format!("get {far}")],
        4 => vec![format!("get {one}")],
        5 => lifetimes(2),
        6 => lifetimes(3),
        7 => vec![format!("pttl hold9000-{shard}"), format!("get {far}")],
        _ => vec![format!("pttl {one}"), format!("ttl {far}")],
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
/// With `jumps`, a leader's wall clock also gets far ahead in each delay.
fn race(seed: u64, jumps: bool) -> TestResult<Vec<Seen>> {
    const LIFETIMES_MS: [u64; 8] = [30, 34, 38, 42, 50, 60, 70, 9_000];
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(seed));
    let sets = |ms| [0, 1, 2].map(|shard| format!("set hold{ms}-{shard} a for {ms}"));
    let holds = LIFETIMES_MS.into_iter().chain(TURNING_MS).flat_map(sets);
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
                    let keys = [format!("hold9000-{shard}"), any_turning(shard + 1, &mut rng)];
                    let steps = vec![format!("pttl {}", keys[0]), format!("ttl {}", keys[1])];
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
                    let base = if steps[1].starts_with("ttl") { 10_000 } else { 1_000 };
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

fn find_one_order(jumps: bool) -> TestResult {
    run_races(100, |seed| {
        let mut seen = race(seed, jumps)?;
        ensure(seen.len() >= 5, (seed, &seen))?;
        while let Some(first) = seen.iter().position(|it| !seen.iter().any(|other| other.precedes(it))) {
            seen.remove(first);
        }
        while let Some(last) = seen.iter().position(|it| !seen.iter().any(|other| it.precedes(other))) {
            seen.remove(last);
        }
        ensure(seen.is_empty(), ("a cycle", seed, seen))
    })
}

#[test]
fn one_order_explains_the_values_and_the_times_that_random_requests_see() -> TestResult {
    find_one_order(false)
}

#[test]
fn one_order_explains_random_requests_while_wall_clocks_jump() -> TestResult {
    find_one_order(true)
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
            let exact = rng.u8(..4);
            for shard in 0..3 {
                let verb = if shard == exact { "pttl" } else { "ttl" };
                steps.push(match rng.u8(..12) {
                    0..5 => format!("{verb} seat{shard}"),
                    5 => format!("get seat{shard}"),
                    6 | 7 => format!("{verb} brief{shard}"),
                    8 => format!("set brief{shard} a for {}", rng.u8(1..30)),
                    9 => format!("require n{shard} >= 1, add n{shard} -1, {verb} seat{shard}"),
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

#[test]
fn a_block_that_may_be_abandoned_for_its_span_takes_effect_everywhere_or_nowhere() -> TestResult {
    run_races(30, abandon_at_random)
}
