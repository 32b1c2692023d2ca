//! Every answer is true at one real instant, whatever the wall clocks and the links do.
//!
//! A key `hold600-1` is on shard 1 and lives for 600 ms. All leaders set such keys at the same real time, so whatever a request
//! sees of them says when it took effect.

use std::ops::RangeInclusive;

use skein_data::script::Cause;
use skein_data::{Answer, Output, Transaction};
use skein_protocol::{NodeId, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::time_races::run_races;

const SECOND_US: u64 = 1_000_000;
const NEVER_MS: i64 = 1 << 40;

fn leader(shard: u16) -> NodeId {
    NodeId { shard, replica: 0 }
}

/// A step's verb, its key, and the key's shard.
fn parse(step: &str) -> TestResult<(&str, &str, usize)> {
    let [verb, name, ..] = Vec::from_iter(step.split(' '))[..] else { return Err("no key".into()) };
    Ok((verb, name, name[name.len() - 1..].parse()?))
}

/// The times of its shard, since the keys were set, at which a step on one of them has this output.
fn shown_ms(verb: &str, name: &str, output: &Output) -> Option<RangeInclusive<i64>> {
    let ms: i64 = name.strip_prefix("hold")?.split('-').next()?.parse().ok()?;
    Some(match (verb, output) {
        ("pttl", &Output::Integer(left @ 0..)) => ms - left..=ms - left,
        ("ttl", &Output::Integer(left @ 0..)) => ms - (left + 499)..=ms - (left - 500).max(1),
        (_, Output::String(_)) => 0..=ms - 1,
        _ => ms..=NEVER_MS,
    })
}

/// When a request can have taken effect, in real microseconds since the keys were set.
#[derive(Clone, Copy, Debug)]
struct Instants {
    earliest_us: i64,
    latest_us: i64,
}

impl Instants {
    /// Each shard counts whole milliseconds from its own start, and its time may be `lag_us` behind after a failover.
    fn narrow(&mut self, shown_ms: RangeInclusive<i64>, lag_us: i64) {
        self.earliest_us = self.earliest_us.max((shown_ms.start() - 1) * 1_000);
        self.latest_us = self.latest_us.min((shown_ms.end() + 1) * 1_000 + lag_us);
    }

    fn exist(self) -> bool {
        self.earliest_us <= self.latest_us
    }
}

/// Ways to send steps that read.
#[derive(Clone, Copy, Debug)]
enum Reader {
    Block,
    Batch,
    Script,
    WritingScript,
    /// Its first run guesses that the keys are absent, and so fetches them without reading a lifetime.
    GuessingScript,
}

const READERS: [Reader; 5] =
    [Reader::Block, Reader::Batch, Reader::Script, Reader::WritingScript, Reader::GuessingScript];

/// What to ask of shards 0 and 1.
const VERBS: [[&str; 2]; 3] = [["ttl", "ttl"], ["pttl", "ttl"], ["ttl", "pttl"]];

impl TestCluster {
    /// Has the leader of each shard set a key for each lifetime. Returns when they did.
    fn set_holds(&mut self, shards: u16, lifetimes_ms: &[u64]) -> TestResult<u64> {
        let (zero_us, mut tickets) = (self.world.now_us(), Vec::new());
        for shard in 0..shards {
            let sets = lifetimes_ms.iter().map(|ms| format!("set hold{ms}-{shard} a for {ms}"));
            tickets.push(self.ask(&format!("{:?}", leader(shard)), &Vec::from_iter(sets).join(", "))?);
        }
        tickets.into_iter().try_for_each(|ticket| self.wait_for(ticket).map(drop))?;
        Ok(zero_us)
    }

    pub fn separate_shards(&mut self, extra_ms: impl Fn(usize, usize) -> u64) {
        let nodes: Vec<_> = self.world.nodes().collect();
        for (&from, &to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
            if from.shard != to.shard {
                self.world.lengthen(from, to, extra_ms(from.shard.into(), to.shard.into()) * 1_000);
            }
        }
    }

    fn send(&mut self, delegate: &str, reader: Reader, steps: &[String]) -> TestResult<Ticket> {
        let (mut keys, mut calls) = (vec!["mark0".to_owned()], String::new());
        for step in steps {
            let (verb, name, _) = parse(step)?;
            keys.push(name.into());
            let unit_ms = if verb == "ttl" { 1_000 } else { 1 };
            calls += &format!("redis.call('{verb}', KEYS[{}]) * {unit_ms}, ", keys.len());
        }
        let first = match reader {
            Reader::Block => return self.ask(delegate, &steps.join(", ")),
            Reader::Batch => {
                // The last member has no output, and is true at any time.
                let members = steps.iter().map(String::as_str).chain(["require none0 >= 0"]);
                let members = members.map(|step| self.transaction(None, step));
                let batch = Transaction::batch(&members.collect::<TestResult<Vec<_>>>()?);
                return Ok(self.world.submit(node(delegate)?, batch).ok_or("it is down")?);
            }
            Reader::Script => "",
            Reader::WritingScript => "redis.call('SET', KEYS[1], 'a')",
            Reader::GuessingScript => "if redis.call('EXISTS', unpack(KEYS, 2)) == 0 then return end",
        };
        self.eval(delegate, &format!("{first} return {{{calls}}}"), &keys)
    }

    /// Waits for the outputs of what was [sent](Self::send). `None` if it is refused.
    fn receive(&mut self, read: Ticket) -> TestResult<Option<Vec<Output>>> {
        while self.world.reply(read).is_none() {
            self.run(DELAY_US)?;
        }
        let answers = match self.world.reply(read) {
            Some(Ok(Answer::Batch(answers))) => answers,
            Some(Ok(answer)) => std::slice::from_ref(answer),
            _ => return Ok(None),
        };
        let mut all = Vec::new();
        for answer in answers {
            let Answer::Committed(outputs) = answer else { return Err(format!("found {answer:?}").into()) };
            if let [(_, Output::String(reply))] = &outputs[..] {
                let numbers =
                    str::from_utf8(reply)?.lines().filter_map(|line| line.strip_prefix(':')?.parse().ok());
                all.extend(numbers.map(Output::Integer));
            } else {
                all.extend(outputs.iter().map(|(_, output)| output.clone()));
            }
        }
        Ok(Some(all))
    }

    /// Reads lifetimes of two shards, whose `TTL`s change 4 ms apart, around `turn_ms` after the keys were set.
    /// `meanwhile` runs once the request is sent. The request must be answered, and rightly.
    fn read_around(
        &mut self,
        turn_ms: u64,
        (delegate, reader, verbs): (&str, Reader, [&str; 2]),
        meanwhile: impl FnOnce(&mut Self) -> TestResult,
    ) -> TestResult {
        let lifetimes_ms = [8_496, 8_500, 8_504].map(|ms| ms + turn_ms);
        let zero_us = self.set_holds(2, &lifetimes_ms)?;
        let steps = [0, 1, 2].map(|at| format!("{} hold{}-{}", verbs[at % 2], lifetimes_ms[at], at % 2));
        let earliest_us = (self.world.now_us() - zero_us) as i64;
        let read = self.send(delegate, reader, &steps)?;
        meanwhile(self)?;
        let outputs = self.receive(read)?.unwrap_or_default();
        let mut instants = Instants { earliest_us, latest_us: (self.world.now_us() - zero_us) as i64 };
        for (step, output) in steps.iter().zip(&outputs) {
            let (verb, name, shard) = parse(step)?;
            let has_failed = self.world.leader(shard as u16) != Some(leader(shard as u16));
            instants
                .narrow(shown_ms(verb, name, output).ok_or("no hold")?, if has_failed { 2_000 } else { 0 });
        }
        self.lines.clear();
        ensure(outputs.len() == steps.len() && instants.exist(), (delegate, reader, steps, outputs, instants))
    }
}

fn ways_to_read<'a>(delegates: &[&'a str]) -> impl Iterator<Item = (&'a str, Reader, [&'a str; 2])> {
    let ways = READERS.into_iter().flat_map(|reader| VERBS.map(|verbs| (reader, verbs)));
    ways.flat_map(|(reader, verbs)| delegates.iter().map(move |&delegate| (delegate, reader, verbs)))
}

/// Reads on links of `link_ms`, while a leader is paused, or hears late of the other, at each step.
fn read_beside_delays(link_ms: u64, clock_us: i64, reader: Reader) -> TestResult {
    let faults = [("s0a", "s0a"), ("s1a", "s1a"), ("s0a", "s1a"), ("s1a", "s0a")];
    for (delegate, (from, to)) in ["s0a", "s1b"].into_iter().flat_map(|it| faults.map(|fault| (it, fault))) {
        let mut cluster = TestCluster::with_delay(settings(2), link_ms * DELAY_US)?;
        cluster.world.set_clock(node("s1a")?, clock_us);
        cluster.run(SECOND_US)?;
        let halves = if matches!(reader, Reader::WritingScript) { 36 } else { 14 };
        let faults = (0..halves).flat_map(|step| [0, 3, 8, 30].map(|ms| (step, ms)));
        for ((half_links, delay_ms), verbs) in faults.zip(VERBS.into_iter().cycle()) {
            let way = (delegate, reader, verbs);
            // The `TTL`s change in the middle of the fault.
            let read = cluster.read_around((4 + half_links) * link_ms / 2 + delay_ms / 2, way, |cluster| {
                cluster.run(half_links * link_ms * DELAY_US / 2)?;
                match from == to {
                    true => cluster.world.pause(node(to)?, delay_ms * DELAY_US),
                    false => cluster.world.hold(node(from)?, node(to)?, delay_ms * DELAY_US),
                }
                Ok(())
            });
            read.map_err(|error| {
                format!("{:?}: {error}", (link_ms, clock_us, from, to, half_links, delay_ms))
            })?;
            cluster.run(5 * link_ms * DELAY_US + 40_300)?;
        }
    }
    Ok(())
}

#[test]
fn a_pause_or_a_late_message_does_not_show_two_shards_at_different_times() -> TestResult {
    for reader in READERS {
        [1, 5, 20].into_iter().try_for_each(|link_ms| read_beside_delays(link_ms, 0, reader))?;
    }
    Ok(())
}

#[test]
fn a_wrong_clock_beside_a_pause_does_not_show_two_shards_at_different_times() -> TestResult {
    for clock_us in [-300_000, -7_400, 7_400, 300_000] {
        read_beside_delays(1, clock_us, Reader::Block)?;
        read_beside_delays(5, clock_us, Reader::Block)?;
        read_beside_delays(1, clock_us, Reader::WritingScript)?;
    }
    Ok(())
}

/// The replicas of each shard are close together, so a write is much faster than a message between the shards.
#[test]
fn slow_or_uneven_links_do_not_show_two_shards_at_different_times_whatever_the_clocks() -> TestResult {
    let links = [[20, 20], [60, 60], [0, 40], [40, 0], [10, 70]];
    for (extra_ms, clock_us) in links.into_iter().flat_map(|ms| [0, -15_000, -30_000].map(|us| (ms, us))) {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.separate_shards(|from, _| extra_ms[from]);
        cluster.world.set_clock(node("s1a")?, clock_us);
        cluster.run(5 * SECOND_US)?;
        for way in ways_to_read(&["s0a", "s0b", "s1a", "s1b"]) {
            for turn_ms in (0..8).map(|step| 10 + step * (extra_ms[0] + extra_ms[1]) / 4) {
                let read = cluster.read_around(turn_ms, way, |_| Ok(()));
                read.map_err(|error| format!("{extra_ms:?}, {clock_us}: {error}"))?;
                cluster.run(200 * DELAY_US)?;
            }
        }
    }
    Ok(())
}

/// Shards remember nothing of each other's clocks, so it does not matter how long ago they last dated a transaction.
#[test]
fn a_pause_after_a_lull_or_a_corrected_clock_does_not_show_two_shards_at_different_times() -> TestResult {
    for (before_ms, after_ms, lull_ms) in
        [(-300, -300, 10_000), (100, 0, 60_050), (5_000, 0, 60_050), (30 * 86_400_000, 0, 1_000)]
    {
        for (verbs, half_links) in VERBS.into_iter().flat_map(|verbs| (0..8).map(move |step| (verbs, step))) {
            let (mut cluster, way) = (TestCluster::new(settings(2))?, ("s0a", Reader::Block, verbs));
            cluster.world.set_clock(leader(1), before_ms * 1_000);
            cluster.read_around(100, way, |_| Ok(()))?;
            cluster.world.set_clock(leader(1), after_ms * 1_000);
            cluster.run(lull_ms * 1_000)?;
            cluster.read_around(20, way, |cluster| {
                cluster.run(half_links * DELAY_US / 2)?;
                cluster.world.pause(leader(1), 30 * DELAY_US);
                Ok(())
            })?;
        }
    }
    Ok(())
}

/// Shard 0's leader dies at any step, and the `TTL`s change before it has a successor.
#[test]
fn a_new_leader_does_not_show_a_later_time_than_the_other_shard_did() -> TestResult {
    for (way, half_links) in ways_to_read(&["s2b"]).flat_map(|way| (0..20).map(move |step| (way, step))) {
        TestCluster::new(settings(3))?.read_around(20, way, |cluster| {
            cluster.run(half_links * DELAY_US / 2)?;
            cluster.world.pause(leader(0), 10 * SECOND_US);
            Ok(())
        })?;
    }
    Ok(())
}

/// Shard 1 hears late of shard 0's lock. Meanwhile a lifetime begins on shard 0, after the block's `TTL` there has changed.
#[test]
fn a_lifetime_that_is_given_while_a_block_waits_begins_before_the_time_that_it_shows() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.set_holds(2, &[1_506])?;
    let block = cluster.ask("s0b", "pttl hold1506-1, ttl hold1506-0")?;
    cluster.run(5 * DELAY_US / 2)?;
    cluster.world.hold(leader(0), leader(1), 12 * DELAY_US);
    cluster.run(4 * DELAY_US)?;
    let at_start = cluster.call("s0a", "ttl hold1506-0, set new0 bob for 1000")?.remove(0);
    let between_ms = cluster.left_ms("s1a", "hold1506-1")?;
    let shown = cluster.wait_for(block)?.remove(1);
    ensure(at_start == Output::Integer(1_000) && cluster.number(block) < Some(between_ms), "another order")?;
    ensure(shown == at_start, shown)
}

/// No session sends such a block. If one did, no shard could prove its answer.
#[test]
fn pttls_of_two_shards_fail_a_script_and_never_pass_as_a_block() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.set_holds(2, &[90_000])?;
    for reader in READERS {
        let read = cluster.send("s0b", reader, &[0, 1].map(|shard| format!("pttl hold90000-{shard}")))?;
        cluster.run(3 * SECOND_US)?;
        match (reader, cluster.world.reply(read)) {
            (Reader::Block | Reader::Batch, Some(Err(_))) => {}
            (_, Some(Ok(Answer::ScriptFailed(failure)))) if matches!(&failure.cause, Cause::Error(text) if text.starts_with(b"ERR PTTL")) =>
                {}
            other => ensure(false, other)?,
        }
    }
    ensure(cluster.call("s0a", "get mark0")? == [Output::Nil], "a write")
}

const LIFETIMES_MS: [u64; 8] = [60, 75, 90, 560, 577, 595, 1_610, 90_000];

/// A block that has committed.
#[derive(Debug)]
struct Committed {
    instants: Instants,
    steps: Vec<String>,
    outputs: Vec<Output>,
}

/// Steps that look at lifetimes, use a log on each shard, and give lifetimes to keys that have `number` in their names.
fn any_steps(number: u64, rng: &mut fastrand::Rng) -> Vec<String> {
    let (mut steps, exact) = (Vec::new(), rng.u8(..6));
    for shard in 0..3 {
        let key = format!("hold{}-{shard}", LIFETIMES_MS[rng.usize(..8)]);
        match rng.u8(..4) {
            _ if exact == shard => steps.push(format!("pttl {key}")),
            0 => steps.push(format!("get {key}")),
            1 | 2 => steps.push(format!("ttl {key}")),
            _ => {}
        }
        match rng.u8(..8) {
            0 => steps.push(format!("append log{shard} a")),
            1 => steps.push(format!("get log{shard}")),
            2 | 3 => steps.push(format!("set new{number}-{shard} a for 80000")),
            _ => {}
        }
    }
    steps
}

/// Sends random blocks for 80 ms, beside late messages, pauses and perhaps a leader's death.
fn send_at_random(
    cluster: &mut TestCluster,
    zero_us: u64,
    rng: &mut fastrand::Rng,
) -> TestResult<Vec<Committed>> {
    let (doomed, death_ms, percent) = (leader(rng.u16(..3)), rng.u64(5..240), rng.u8(10..60));
    let (mut waiting, mut committed) = (Vec::new(), Vec::new());
    for ms in 0..3_000 {
        if ms < 80 {
            if ms == death_ms {
                cluster.world.crash(doomed, 0);
            }
            let [any, delegate] = [(); 2].map(|()| NodeId { shard: rng.u16(..3), replica: rng.u8(..3) });
            match rng.u8(..20) {
                0..4 => cluster.world.hold(any, leader(rng.u16(..3)), rng.u64(..20) * DELAY_US),
                4 => cluster.world.pause(any, rng.u64(..15) * DELAY_US),
                _ => {}
            }
            let steps = any_steps(ms, rng);
            if rng.u8(..100) < percent && delegate != doomed && !steps.is_empty() {
                let ticket = cluster.ask(&format!("{delegate:?}"), &steps.join(", "))?;
                waiting.push((ticket, (cluster.world.now_us() - zero_us) as i64, steps));
            }
        } else if waiting.is_empty() {
            return Ok(committed);
        }
        cluster.world.run_until(cluster.world.now_us() + DELAY_US)?;
        for (ticket, earliest_us, steps) in waiting.extract_if(.., |it| cluster.world.reply(it.0).is_some()) {
            let instants = Instants { earliest_us, latest_us: (cluster.world.now_us() - zero_us) as i64 };
            committed.extend(cluster.outputs(ticket).map(|outputs| Committed { instants, steps, outputs }));
        }
    }
    Err(format!("no answer to {waiting:?}").into())
}

/// The time of its shard, since the holds were set, at which a new key's lifetime began.
fn start_ms(cluster: &mut TestCluster, name: &str, shard: usize) -> TestResult<i64> {
    match cluster.call(&format!("s{shard}b"), &format!("pttl hold90000-{shard}, pttl {name}"))?[..] {
        [Output::Integer(old_ms), Output::Integer(new_ms)] => Ok(90_000 - old_ms - (80_000 - new_ms)),
        _ => Err("no lifetimes".into()),
    }
}

fn race(seed: u64) -> TestResult {
    let (mut cluster, mut rng) = (TestCluster::new(settings(3))?, fastrand::Rng::with_seed(seed));
    let far_ms: [u64; 9] = std::array::from_fn(|_| rng.u64(..12) * (seed % 2));
    cluster.separate_shards(|from, to| far_ms[from * 3 + to]);
    (0..3).for_each(|shard| cluster.world.set_clock(leader(shard), rng.i64(-60_000..60_000)));
    cluster.run(2 * SECOND_US)?;
    let zero_us = cluster.set_holds(3, &LIFETIMES_MS)?;
    cluster.run(18 * DELAY_US)?;
    let mut blocks = send_at_random(&mut cluster, zero_us, &mut rng)?;
    cluster.run(SECOND_US)?;
    // What a failover has added to each shard's lifetimes, at most.
    let mut lags_us = [0; 3];
    for (shard, lag_us) in (0..).zip(&mut lags_us) {
        if let Some(successor) = cluster.world.leader(shard).filter(|&it| it != leader(shard)) {
            let asked_us = (cluster.world.now_us() - zero_us) as i64;
            let left_ms = cluster.left_ms(&format!("{successor:?}"), &format!("hold90000-{shard}"))?;
            *lag_us = asked_us - (90_000 - left_ms - 1) * 1_000;
        }
    }
    // For each shard's log: twice its length after an append, or one more for a read, and which block that was.
    let mut places = Vec::new();
    for (at, Committed { instants, steps, outputs }) in blocks.iter_mut().enumerate() {
        let asked_us = instants.earliest_us;
        for (step, output) in steps.iter().zip(&*outputs) {
            let (verb, name, shard) = parse(step)?;
            match (shown_ms(verb, name, output), output) {
                (Some(shown_ms), _) => instants.narrow(shown_ms, lags_us[shard]),
                _ if verb == "set" => {
                    let start_ms = start_ms(&mut cluster, name, shard)?;
                    ensure((start_ms + 1) * 1_000 + lags_us[shard] >= asked_us, (name, "ends early"))?;
                    instants.narrow(start_ms..=NEVER_MS, 0);
                }
                (_, Output::Integer(length)) => places.push((shard, 2 * length, at)),
                (_, Output::String(log)) => places.push((shard, 2 * log.len() as i64 + 1, at)),
                _ => places.push((shard, 1, at)),
            }
        }
    }
    let pairs = places.iter().flat_map(|one| places.iter().map(move |other| (one, other)));
    let ordered = Vec::from_iter(pairs.filter(|(one, other)| one.0 == other.0 && one.1 < other.1));
    for (&(.., before), &(.., after)) in ordered.repeat(blocks.len()) {
        blocks[after].instants.earliest_us =
            blocks[after].instants.earliest_us.max(blocks[before].instants.earliest_us);
    }
    let wrong = blocks.iter().find(|block| !block.instants.exist());
    ensure(wrong.is_none(), wrong)
}

#[test]
fn random_answers_are_true_at_real_instants_that_follow_their_order() -> TestResult {
    run_races(300, race)
}

/// Shard 0 hears late of the other's lock. Its `TTL` falls 20 ms after that of shard 1, and so is never the lower one.
#[test]
fn a_late_message_does_not_let_two_ttls_show_two_instants() -> TestResult {
    for delays in 0..5 {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set seat0 a for 1540, set seat1 a for 1520")?;
        let block = cluster.ask("s1b", "ttl seat0, ttl seat1, set x1 a")?;
        cluster.run(delays * DELAY_US + DELAY_US / 2)?;
        cluster.world.hold(leader(1), leader(0), 45 * DELAY_US);
        let ttls = cluster.wait_for(block)?;
        ensure(
            matches!(ttls[..], [Output::Integer(first), Output::Integer(second)] if first >= second),
            ttls,
        )?;
    }
    Ok(())
}
