//! What a run is to do.

use std::ops::Range;
use std::time::Duration;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::keys::PAGE_BYTES;
use crate::Error;
use crate::clock::{Micros, SECOND};

/// The wait within which 99% of bookings must have their answer.
pub(crate) const BOUND: Micros = 50_000;
/// How long after an event the bookings are judged as being under it.
pub(crate) const AFTERMATH: Micros = 5 * SECOND;

const LONGEST_RUN: Duration = Duration::from_secs(3_600);
const SURGE: Micros = 10 * SECOND;
const MAX_DEFAULT_RIDERS: u64 = 40_000_000;
/// The target has 40 million riders beside 2 TB.
const HISTORY_BYTES_PER_RIDER: u64 = 50_000;
/// With more, a train would run out of numbers for its bookings.
pub(super) const MAX_SHARD_HISTORY_BYTES: u64 = 3_000_000_000_000;

/// A run's settings. All the workers of one run must have the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// Bookings offered each second.
    pub rate: u32,
    /// For how long they are offered.
    pub duration: Duration,
    /// Decides every arrival. The busiest shard is this modulo the number of shards.
    pub seed: u64,
    /// How many riders have accounts; by default one for every four bookings, or as many as go with the history.
    pub riders: Option<u32>,
    /// How much archive to load beside the accounts.
    pub archive_bytes: u64,
    /// Reads of random archive pages each second.
    pub archive_reads: u32,
    /// The past bookings to load, unless an earlier run has.
    pub history: Option<History>,
    /// How long the rate is taken to have gone on already, for the tokens that it would have left.
    pub tokens: Duration,
    /// What the riders do.
    pub traffic: Traffic,
    /// How they talk to the cluster.
    pub style: Style,
    /// What goes wrong meanwhile.
    pub fault: Option<Fault>,
}

/// How much history a run wants to find.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// The size of its names and values, on all of `shards` together.
    pub bytes: u64,
    /// Where it lies.
    pub shards: HistoryShards,
}

/// Which shards hold the history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
pub enum HistoryShards {
    /// The busiest shard has all of it
    Busiest,
    /// Each shard has an equal part
    #[default]
    All,
}

impl History {
    /// The part of each shard that has one.
    pub(super) fn shard_bytes(self, shards: u16) -> u64 {
        match self.shards {
            HistoryShards::Busiest => self.bytes,
            HistoryShards::All => self.bytes / u64::from(shards),
        }
    }

    /// How many riders go with it, if every shard has as many as a full one.
    fn riders(self, shards: u16) -> u64 {
        self.shard_bytes(shards) / HISTORY_BYTES_PER_RIDER * u64::from(shards)
    }
}

/// What the riders do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Traffic {
    /// The holiday release: 30% of bookings cross shards
    #[default]
    Standard,
    /// Every booking crosses shards
    CrossShard,
    /// Nine more fresh reads before each booking
    ReadHeavy,
    /// Every booking also adds to one counter and draws on another; each is read 1,000 times a second
    HotCounters,
    /// Twice the rate for 10 s
    Surge,
}

/// How the riders talk to the cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Style {
    /// Skein's client: many bookings in flight on each connection
    #[default]
    Skein,
    /// As a stock client would: one booking in flight on each connection
    Plain,
    /// As an application written for Redis would: WATCH, reads and plain writes
    Watch,
    /// Skein's client, with each booking as one Lua script that reads the fare at the train's leader
    Script,
    /// The same script, with one booking in flight on each connection
    PlainScript,
}

impl Style {
    /// Whether each request in flight has a connection to itself.
    pub(crate) fn is_plain(self) -> bool {
        matches!(self, Self::Plain | Self::Watch | Self::PlainScript)
    }

    pub(crate) fn is_script(self) -> bool {
        matches!(self, Self::Script | Self::PlainScript)
    }
}

/// What goes wrong. All but the last four strike the busiest shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// The leader is killed
    Kill,
    /// The leader is paused for 5 s
    Pause,
    /// The leader is cut off from the other nodes for 5 s
    Cut,
    /// Whoever leads is paused for 200 ms, once a second, ten times
    Stutter,
    /// A follower is killed
    FollowerKill,
    /// A follower is paused for 5 s
    FollowerPause,
    /// A follower is killed, wiped and restarted
    FollowerWipe,
    /// A follower is killed, and restarted without its page cache and its seal
    FollowerReboot,
    /// The same for every replica of the shard at once
    ShardReboot,
    /// Every replica of the shard is killed, and restarted 30 s later
    ShardDown,
    /// Every node of the cluster is stopped and restarted in turn, as for an upgrade
    RollingRestart,
    /// The same, and each loses its page cache and its seal
    RollingReboot,
    /// Every node of the cluster is killed and restarted
    CrashAll,
    /// You inject faults yourself; they are inferred from what the nodes report
    Outside,
}

impl Fault {
    /// From its first step to its last.
    pub(crate) fn span(self) -> Micros {
        match self {
            Self::Pause | Self::Cut | Self::FollowerPause | Self::ShardReboot | Self::CrashAll => 5 * SECOND,
            Self::Stutter | Self::RollingRestart | Self::RollingReboot => 10 * SECOND,
            Self::ShardDown => 30 * SECOND,
            Self::Kill | Self::FollowerKill | Self::FollowerWipe | Self::FollowerReboot | Self::Outside => 0,
        }
    }
}

impl Plan {
    /// The standard traffic, with no fault.
    pub fn new(rate: u32, duration: Duration) -> Self {
        Self {
            rate,
            duration,
            seed: 0,
            riders: None,
            archive_bytes: 0,
            archive_reads: 0,
            history: None,
            tokens: Duration::ZERO,
            traffic: Traffic::default(),
            style: Style::default(),
            fault: None,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), Error> {
        let advice = |text: &str| Err(Error::Plan(text.to_owned()));
        if self.rate == 0 || !(Duration::from_millis(100)..=LONGEST_RUN).contains(&self.duration) {
            return advice("give a --rate above 0 and a --duration between 100ms and 1h");
        }
        if self.archive_reads > 0 && self.archive_pages() == 0 {
            return advice("--archive-reads needs something to read; give --archive too");
        }
        let surge = (self.traffic == Traffic::Surge).then_some(SURGE);
        match self.fault.map(Fault::span).max(surge).map(|span| SECOND + span + AFTERMATH) {
            Some(needed) if self.duration_us() < needed => advice(&format!(
                "the run is too short to see the event through; give a --duration of at least {}s",
                needed / SECOND
            )),
            _ => Ok(()),
        }
    }

    pub(crate) fn duration_us(&self) -> Micros {
        self.duration.as_micros() as Micros
    }

    /// When something that lasts `span` begins: a third into the run, or sooner if it would not fit.
    pub(crate) fn onset(&self, span: Micros) -> Micros {
        (self.duration_us() / 3).min(self.duration_us().saturating_sub(span + AFTERMATH))
    }

    /// When the rate is doubled.
    pub(crate) fn surge(&self) -> Option<Range<Micros>> {
        (self.traffic == Traffic::Surge).then(|| self.onset(SURGE)..self.onset(SURGE) + SURGE)
    }

    pub(crate) fn rider_count(&self, shards: u16) -> u32 {
        let bookings = u64::from(self.rate) * self.duration.as_secs();
        let sized = self.history.map_or(bookings / 4, |history| history.riders(shards));
        let sized = sized.clamp(1_000 * u64::from(shards), MAX_DEFAULT_RIDERS);
        self.riders.unwrap_or(sized as u32)
    }

    pub(crate) fn archive_pages(&self) -> u64 {
        self.archive_bytes / PAGE_BYTES as u64
    }
}
