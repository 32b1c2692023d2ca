//! What one seed mixes: a few rows of the command table, a sale, and the circumstances.

use std::rc::Rc;

use skein_data::{Database, ShardId, SlotMap, slot_of};

use super::rows::{ROWS, Row};
use crate::enum_with_all::enum_with_all;
use crate::rng::Rng;

enum_with_all! {
    /// What each script does beside its rows, which forces a path for contended scripts.
    pub(super) enum Sale {
        /// It keeps to the hot shard, whose leader runs it again.
        OneShard,
        /// It pays a fixed fare on another shard.
        Decider,
        /// It writes its number there.
        Revision,
        /// It has a second hot key there, or its number chooses the fare.
        Loan,
        /// It reads a fare there, and may then be sold out. So one run only reads, where another writes.
        SoldOut,
        /// Long pipelines sell on two trains, which are on different shards.
        Share,
        /// Its number names a key on another shard. It comes in a pipeline, or after a `WATCH`.
        Turn,
        /// The same, but each client waits for its reply.
        JointBatch,
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Weather {
    Calm,
    /// Faults and moves spare the clients' connections, so every unit gets its reply.
    Rough,
    /// Any node may fail. Each unit also enters a **ledger**, which shows the places of those that get no reply.
    Stormy,
}

/// A **lap** of this many seeds has each row once.
const LAP: usize = ROWS.len().div_ceil(3);

/// A seed's fourth row is one of these, each with each sale in turn. Together they make every operation.
#[rustfmt::skip]
const AIMED: &[&str] = &[
    "publish", "pubsub", "flushall", "flushdb", "keys", "time", "require", "add", "pexpire", "hpexpire", "memory", "type", "strlen", "append",
    "setnx", "mget", "exists", "del", "setbit", "xadd", "set", "get",
];

/// A database, and a tag that chooses the shard in database 0.
pub(super) type Place = (u8, Rc<str>);

#[derive(Debug)]
pub(super) struct Plan {
    /// The last is the one that the seed aims at.
    pub rows: Vec<Row>,
    /// `PUBLISH`, `FLUSHDB`, both or neither. They have no shapes of their own, and join many of the others.
    pub extras: Vec<Row>,
    pub sale: Sale,
    pub weather: Weather,
    /// The database that the clients select.
    pub home: u8,
    /// One for each shard, beginning with the hot one.
    pub tags: Vec<Rc<str>>,
    /// The database that `FLUSHDB` empties, unless there are two trains.
    pub flushed: u8,
    /// Keys begin with lifetimes of days.
    pub has_lifetimes: bool,
    /// Keys and fields end while the crowd runs.
    pub is_mortal: bool,
}

impl Plan {
    pub fn draw(seed: u64, slots: &SlotMap, rng: &mut Rng) -> Self {
        let (lap, place) = (seed / LAP as u64, seed as usize % LAP);
        let (mut all, mut dice) = (ROWS.to_vec(), Rng::new(lap));
        (1..all.len()).for_each(|at| all.swap(at, dice.index(at + 1)));
        let mut rows = Vec::from_iter(all.into_iter().cycle().skip(3 * place).take(3));
        let (round, sale) = (seed as usize / Sale::ALL.len(), Sale::ALL[seed as usize % Sale::ALL.len()]);
        rows.extend(ROWS.iter().find(|row| row.0 == AIMED[round % AIMED.len()]));
        let is_extra =
            |row: &Row| (row.0 == "publish" && rng.percent(30)) || (row.0 == "flushdb" && rng.percent(10));
        let extras = ROWS.iter().copied().filter(is_extra).collect();
        // Nothing is withdrawn from a numbered database's pipelines, and it has only one shard for two trains.
        let home = u8::from(!matches!(sale, Sale::SoldOut | Sale::Share) && rng.percent(20));
        let hot = match Database::ALL[usize::from(home)].slot() {
            Some(slot) => slots.owner(slot),
            None => rng.index(slots.shards().into()) as ShardId,
        };
        let tags = (0..slots.shards()).map(|step| tag_on((hot + step) % slots.shards(), slots)).collect();
        let (flushed, has_lifetimes) = (rng.index(3) as u8, rng.percent(20));
        let mut plan = Self {
            rows,
            extras,
            sale,
            weather: Weather::Calm,
            home,
            tags,
            flushed,
            has_lifetimes,
            is_mortal: false,
        };
        // A unit can probe only the keys that it names, in its own database.
        plan.is_mortal = rng.percent(15) && !plan.has(&["keys", "move", "copy"]);
        plan.weather = match rng.index(5) {
            0 | 1 if sale != Sale::SoldOut => Weather::Calm,
            2 | 3 if !plan.is_mortal && !plan.flushes_counter() => Weather::Stormy,
            _ => Weather::Rough,
        };
        plan
    }

    pub fn has(&self, names: &[&str]) -> bool {
        self.rows.iter().chain(&self.extras).any(|(name, _)| names.contains(name))
    }

    /// A **train** is a hot counter and all keys of the units that take their numbers there.
    pub fn trains(&self) -> usize {
        if self.sale == Sale::Share { 2 } else { 1 }
    }

    pub fn counter(&self, train: usize) -> String {
        format!("{}sold", self.tags[train])
    }

    pub fn ledger(&self, train: usize) -> Option<String> {
        (self.weather == Weather::Stormy).then(|| format!("{}ledger", self.tags[train]))
    }

    pub fn databases(&self, train: usize) -> Vec<u8> {
        if self.trains() == 1 { vec![0, 1, 2] } else { vec![0, self.flushed_by(train)] }
    }

    pub fn flushed_by(&self, train: usize) -> u8 {
        if self.trains() == 1 { self.flushed } else { 1 + train as u8 }
    }

    fn flushes_counter(&self) -> bool {
        self.has(&["flushall"]) || (self.has(&["flushdb"]) && self.flushed_by(0) == self.home)
    }

    /// Whether the crowd may send commands alone. Those take no number, so only their own client may change their keys.
    pub fn allows_lone_commands(&self) -> bool {
        self.weather != Weather::Stormy && !self.is_mortal && !self.has(&["flushall", "flushdb"])
    }
}

fn tag_on(shard: ShardId, slots: &SlotMap) -> Rc<str> {
    let mut tags = (0..).map(|number| format!("{{t{number}}}"));
    tags.find(|tag| slots.owner(slot_of(tag.as_bytes())) == shard).expect("there is no end of tags").into()
}
