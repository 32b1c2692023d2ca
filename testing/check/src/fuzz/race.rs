//! Two transactions on one key at the same time, one of which is at a limit.
//!
//! The **subject** is a block with a few commands on the key, and padding whose size is found by bisection, so that it just
//! passes a limit or just does not. The **rival** is a short block on the same key, which may push it across. The fuzzer
//! knows nothing of what either should answer. It runs them one after the other in both orders, and then at once, each time
//! on a new key. The replies and the key's final value must be those of one of the two orders.

use std::time::{Duration, Instant};
use std::{io, thread};

use fastrand::Rng;
use skein_cluster::resp::Reply;
use skein_cluster::{Address, Config};
use skein_data::limits::{
    MAX_COST_BYTES, MAX_KEY_BYTES, MAX_OUTPUT_BYTES, MAX_STEPS, MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES,
};

use super::attack::{addresses, tag};
use super::client::Client;
use super::report::FuzzReport;
use super::timeouts::ATTACK_TIME;
use crate::workload::unix_ms;
use crate::{Violation, joined};

/// These pass each other on one key, even between a vote and its delivery.
const COMMUTING: &[&str] = &[
    "ADD $key 1",
    "ADD $key -1",
    "ADD $key 1000000000000",
    "REQUIRE $key GE 0; ADD $key 1",
    "REQUIRE $key GE -9223372036854775807; ADD $key -1",
    "REQUIRE $key LE 9223372036854775806; ADD $key 1",
];

/// No reply to any of these commands depends on the time.
const ON_STRINGS: &[&str] = &[
    "GET $key",
    "EXISTS $key; STRLEN $key",
    "APPEND $key 7",
    "SET $key 12345678901234567890123456789",
    "SET $key 1 NX",
    "GETDEL $key",
    "DEL $key",
    "EXPIRE $key 100000",
    "PERSIST $key",
    "MSETNX $key 1 $key 2",
];

const OTHERS: &[&str] =
    &["INCR $key", "DECR $key", "HINCRBY $key field 1", "REQUIRE $key ABSENT; SET $key 1"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Limit {
    Cost,
    ReplySize,
    BlockSize,
    BlockSteps,
    ValueSize,
    KeySize,
    /// The counter is near the largest integer, or near the smallest.
    Overflow {
        is_upward: bool,
    },
}

impl Limit {
    /// The subject is within the limit with a padding of 0, and beyond it with this much.
    fn largest_padding(self) -> usize {
        match self {
            Self::Cost | Self::ReplySize | Self::BlockSize | Self::ValueSize => MAX_VALUE_BYTES,
            Self::BlockSteps => MAX_STEPS + 1,
            Self::KeySize => MAX_KEY_BYTES + 1,
            Self::Overflow { .. } => 8,
        }
    }

    /// How many of the largest values leave room for just under one more.
    fn large_values(self) -> usize {
        let bytes = match self {
            Self::Cost => MAX_COST_BYTES as usize,
            Self::ReplySize => MAX_OUTPUT_BYTES,
            Self::BlockSize => MAX_TRANSACTION_BYTES,
            _ => return 0,
        };
        bytes / MAX_VALUE_BYTES - 1
    }
}

#[derive(Debug)]
pub(super) struct Race {
    limit: Limit,
    subject: Vec<&'static str>,
    /// It races each of these in turn.
    rivals: [&'static str; 3],
    key_bytes: usize,
    initial_value: Option<&'static str>,
    has_token: bool,
    /// The hash tags of the key, and of the other shard that the subject writes to, if any.
    tag: String,
    other_tag: Option<String>,
    /// The subject's and the rival's.
    nodes: [Address; 2],
    /// Makes its keys differ from those of every other race.
    name: u64,
}

/// The subject's reply, the rival's, and then the key's value and the count on the other shard.
type Observation = [Reply; 3];

#[derive(Clone, Copy)]
enum Order {
    SubjectFirst,
    RivalFirst,
    /// The rival starts this long after the subject.
    Together(Duration),
}

impl Race {
    pub fn draw(config: &Config, rng: &mut Rng) -> Self {
        let (nodes, shards) = (addresses(config), config.slot_map().shards());
        let limits =
            [Limit::ReplySize, Limit::BlockSize, Limit::BlockSteps, Limit::ValueSize, Limit::KeySize];
        let limit = match rng.u8(..8) {
            0..3 => Limit::Cost,
            3 => Limit::Overflow { is_upward: rng.bool() },
            _ => limits[rng.usize(..limits.len())],
        };
        let commands = match limit {
            Limit::ValueSize => ON_STRINGS.to_vec(),
            _ if rng.u8(..3) > 0 => COMMUTING.to_vec(),
            _ => [COMMUTING, ON_STRINGS, OTHERS].concat(),
        };
        let shard = rng.u16(..shards);
        Self {
            limit,
            subject: (0..rng.u8(1..=3)).map(|_| commands[rng.usize(..commands.len())]).collect(),
            rivals: [(); _].map(|()| commands[rng.usize(..commands.len())]),
            key_bytes: [0, 800, 3_000, MAX_KEY_BYTES][rng.usize(..4)],
            initial_value: [None, None, Some("0"), Some("999999999999")][rng.usize(..4)],
            has_token: rng.u8(..4) == 0,
            tag: tag(config, shard),
            other_tag: rng.bool().then(|| tag(config, (shard + 1) % shards)),
            nodes: [(); 2].map(|()| nodes[rng.usize(..nodes.len())].clone()),
            name: fastrand::u64(..),
        }
    }

    pub fn run(&self, rng: &mut Rng) -> io::Result<FuzzReport> {
        let clients = [Client::open(&self.nodes[0])?, Client::open(&self.nodes[1])?];
        let mut trials = Trials { race: self, clients, rival: self.rivals[0], count: 0 };
        trials.store_large_values()?;
        let beyond = trials.find_limit()?;
        let mut report = FuzzReport::default();
        for (rival, padding) in
            self.rivals.into_iter().flat_map(|rival| [(rival, beyond - 1), (rival, beyond)])
        {
            trials.rival = rival;
            report.violations.extend(trials.race_at(padding, rng)?);
        }
        trials.clients.into_iter().for_each(|client| report.add(client.report));
        Ok(report)
    }

    fn key(&self, kind: &str, number: usize) -> String {
        format!("race:{kind}{{{}}}{number}", self.tag)
    }
}

struct Trials<'a> {
    race: &'a Race,
    clients: [Client; 2],
    rival: &'static str,
    count: usize,
}

/// What one trial sends.
struct Trial {
    subject: Vec<String>,
    rival: Vec<String>,
    readback: String,
}

impl Trials<'_> {
    fn set(&mut self, key: &str, value: &str) -> io::Result<()> {
        self.clients[1].ask(&[format!("SET {key} {value}")]).map(drop)
    }

    fn store_large_values(&mut self) -> io::Result<()> {
        let count = if self.race.limit == Limit::BlockSize { 0 } else { self.race.limit.large_values() };
        (0..count)
            .try_for_each(|number| self.set(&self.race.key("large", number), &"7".repeat(MAX_VALUE_BYTES)))
    }

    /// The least padding with which the subject alone fails.
    fn find_limit(&mut self) -> io::Result<usize> {
        let (mut within, mut beyond) = (0, self.race.limit.largest_padding());
        while beyond - within > 1 {
            let padding = within.midpoint(beyond);
            let trial = self.prepare(padding)?;
            let fails = self.clients[0].ask(&trial.subject)?.is_error("EXECABORT");
            *if fails { &mut beyond } else { &mut within } = padding;
        }
        Ok(beyond)
    }

    fn race_at(&mut self, padding: usize, rng: &mut Rng) -> io::Result<Option<Violation>> {
        let (first, took) = self.observe(padding, Order::SubjectFirst)?;
        let serial = [first, self.observe(padding, Order::RivalFirst)?.0];
        let deadline = Instant::now() + ATTACK_TIME / 6;
        loop {
            // A transaction may be delivered well after its reply.
            let (seen, _) = self.observe(padding, Order::Together(took.mul_f64(1.5 * rng.f64())))?;
            if !serial.contains(&seen) {
                let [seen, one, other] =
                    [&seen, &serial[0], &serial[1]].map(|replies| replies.each_ref().map(abridged));
                let why = format!(
                    "`{}` at a padding of {padding} gave {seen:?}, but in turn {one:?} or {other:?}",
                    self.rival
                );
                return Ok(Some(Violation::new("race", why)));
            } else if Instant::now() > deadline {
                return Ok(None);
            }
        }
    }

    /// Runs one trial, and also returns how long the subject took.
    fn observe(&mut self, padding: usize, order: Order) -> io::Result<(Observation, Duration)> {
        let trial = self.prepare(padding)?;
        let [one, other] = &mut self.clients;
        let mut subject = || {
            let started = Instant::now();
            one.ask(&trial.subject).map(|reply| (reply, started.elapsed()))
        };
        let (subject, rival) = match order {
            Order::SubjectFirst => (subject(), other.ask(&trial.rival)),
            Order::RivalFirst => {
                let rival = other.ask(&trial.rival);
                (subject(), rival)
            }
            Order::Together(delay) => thread::scope(|scope| {
                let subject = scope.spawn(subject);
                thread::sleep(delay);
                let rival = other.ask(&trial.rival);
                (joined(subject.join()), rival)
            }),
        };
        let (subject, took) = subject?;
        Ok(([subject, rival?, other.ask(&[trial.readback])?], took))
    }

    /// Gives a new key its first value, and the filler its size.
    fn prepare(&mut self, padding: usize) -> io::Result<Trial> {
        self.count += 1;
        let (race, name) = (self.race, format!("{:016x}{:06}", self.race.name, self.count));
        let key_bytes = if race.limit == Limit::KeySize { padding } else { race.key_bytes };
        let key = format!("{:a>key_bytes$}", race.key(&name, 0));
        let initial_value = match race.limit {
            Limit::ValueSize => Some("7".repeat(padding)),
            Limit::Overflow { is_upward: true } => Some((i64::MAX - 8 + padding as i64).to_string()),
            Limit::Overflow { is_upward: false } => Some((i64::MIN + 8 - padding as i64).to_string()),
            _ => race.initial_value.map(String::from),
        };
        initial_value.iter().try_for_each(|value| self.set(&key, value))?;

        let filler = race.key("filler", 0);
        if matches!(race.limit, Limit::Cost | Limit::ReplySize) {
            self.set(&filler, &"7".repeat(padding))?;
        }
        let large = || (0..race.limit.large_values()).map(|number| race.key("large", number));
        let set_filler = |bytes| format!("SET {filler} {}", "7".repeat(bytes));
        let padded: Vec<_> = match race.limit {
            Limit::Cost => large().chain([filler.clone()]).map(|key| format!("EXISTS {key}")).collect(),
            // The last value is one that the rival can change.
            Limit::ReplySize => {
                large().chain([filler.clone(), key.clone()]).map(|key| format!("GET {key}")).collect()
            }
            Limit::BlockSize => large().map(|_| MAX_VALUE_BYTES).chain([padding]).map(set_filler).collect(),
            Limit::BlockSteps => vec![format!("ADD {} 0", race.key("steps", 0)); padding],
            Limit::ValueSize => vec![format!("APPEND {key} 7")],
            Limit::Overflow { is_upward } => vec![format!("ADD {key} {}", if is_upward { 4 } else { -4 })],
            Limit::KeySize => Vec::new(),
        };
        let count = race.other_tag.as_ref().map(|tag| format!("race:count{{{tag}}}{name}"));
        // Tokens are kept only for seconds here, and this one must not expire while its block is being refused.
        let sent_ms = unix_ms() + 60_000;
        let token = race.has_token.then(|| format!("ONCE {} SENT {sent_ms}", race.key(&name, 1)));
        let add = count.iter().map(|count| format!("ADD {count} 1"));
        let on_key = |commands: &[&str]| -> Vec<_> {
            commands
                .iter()
                .flat_map(|some| some.split("; "))
                .map(|command| command.replace("$key", &key))
                .collect()
        };
        Ok(Trial {
            subject: block(token.into_iter().chain(on_key(&race.subject)).chain(add).chain(padded)),
            rival: block(on_key(&[self.rival])),
            readback: format!("MGET {key} {}", count.as_ref().unwrap_or(&key)),
        })
    }
}

pub(super) fn block(commands: impl IntoIterator<Item = String>) -> Vec<String> {
    ["MULTI".into()].into_iter().chain(commands).chain(["EXEC".into()]).collect()
}

fn abridged(reply: &Reply) -> String {
    format!("{reply:?}").chars().take(200).collect()
}
