//! One run: a workload, a rate, and a fault.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use skein_data::ShardId;

use super::Workload;
use super::workload::{Stream, log_uniform, millis, name_of, pick, stream};
use crate::Error;
use crate::clock::Micros;

const MAX_TIME: Duration = Duration::from_secs(1_200);
const MAX_REQUESTS: f64 = 100e6;

/// What to run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Plan {
    /// What the clients do.
    pub workload: Workload,
    /// Decides the arrivals.
    pub seed: u64,
    /// New requests each second.
    pub rate: u32,
    /// The highest rate that holds without faults, if that is known. Overload is judged against it.
    pub capacity: Option<u32>,
    /// For how long requests arrive.
    #[serde(rename = "duration_ms", serialize_with = "millis")]
    pub duration: Duration,
    /// What goes wrong.
    pub fault: Option<Fault>,
    /// The most connections that the clients have open together.
    pub connections: usize,
    /// How many threads run the clients. By default they leave half of the cores to the nodes.
    pub drivers: Option<usize>,
    /// The most requests that wait for a resend or a connection. Any more that would have to are given up.
    pub backlog: usize,
    /// For how long the clients go on after the last arrival, and for how long the audit then waits for the cluster.
    #[serde(rename = "drain_ms", serialize_with = "millis")]
    pub drain: Duration,
}

/// What goes wrong, and when.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Fault {
    /// What.
    pub kind: FaultKind,
    /// How far into the run it begins.
    #[serde(rename = "at_ms", serialize_with = "millis")]
    pub at: Duration,
    /// How long it lasts.
    #[serde(rename = "length_ms", serialize_with = "millis")]
    pub length: Duration,
    /// The shard that it strikes, if it is of a kind that strikes one.
    pub shard: ShardId,
    /// The multiple of the rate that is offered meanwhile, if it is of a kind that raises the rate.
    pub overload: f64,
}

/// The ways in which a run can go wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// All replicas of a shard are killed, and restarted later.
    ShardDown,
    /// With --workload: all replicas of a shard are paused.
    ShardPause,
    /// A leader is cut off from the other nodes.
    Cut,
    /// With --workload: every node is paused at once.
    PauseAll,
    /// With --workload: a multiple of the rate.
    Overload,
    /// A backlog is built by overload and a paused shard, and then every node is killed and restarted.
    CrashAll,
}

impl Fault {
    /// A fault of `kind` on shard 0 after 3 s, with three times the rate if it raises the rate.
    pub fn new(kind: FaultKind, length: Duration) -> Self {
        Self { kind, at: Duration::from_secs(3), length, shard: 0, overload: 3.0 }
    }

    /// The fault that `seed` stands for, in a cluster of `shards` shards.
    pub fn random(seed: u64, shards: u16) -> Self {
        use FaultKind::{Cut, Overload, PauseAll, ShardDown, ShardPause};
        let rng = &mut stream(seed, Stream::Fault);
        let kind = pick(rng, &[ShardDown, ShardPause, Cut, PauseAll, Overload]);
        let longest_s = if matches!(kind, ShardDown | ShardPause) { 30.0 } else { 10.0 };
        let length = Duration::from_millis(100 * (10.0 * log_uniform(rng, 1.0, longest_s)).round() as u64);
        Self { shard: rng.u16(..shards), ..Self::new(kind, length) }
    }

    pub(super) fn span_us(&self) -> Range<Micros> {
        self.at.as_micros() as Micros..(self.at + self.length).as_micros() as Micros
    }

    pub(super) fn raises_rate(&self) -> bool {
        matches!(self.kind, FaultKind::Overload | FaultKind::CrashAll)
    }

    /// Whether the other shards are expected to go on meanwhile.
    pub(super) fn is_local(&self) -> bool {
        matches!(self.kind, FaultKind::ShardDown | FaultKind::ShardPause | FaultKind::Cut)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:.1} s", name_of(&self.kind), self.length.as_secs_f64())?;
        match (self.raises_rate(), self.is_local()) {
            (true, _) => write!(f, " at {}x", self.overload),
            (_, true) => write!(f, " on {}", self.shard),
            _ => Ok(()),
        }
    }
}

impl Plan {
    /// A run without faults.
    pub fn new(workload: Workload, rate: u32, duration: Duration) -> Self {
        let (connections, backlog, drain) = (16_000, 16_000, Duration::from_secs(20));
        Self {
            workload,
            seed: 0,
            rate,
            capacity: None,
            duration,
            fault: None,
            connections,
            drivers: None,
            backlog,
            drain,
        }
    }

    pub(super) fn validate(&self, shards: usize) -> Result<(), Error> {
        self.workload.validate()?;
        let fault_is = |wrong: &dyn Fn(&Fault) -> bool| self.fault.as_ref().is_some_and(wrong);
        let problem = if self.rate == 0 || self.connections == 0 || self.duration.is_zero() {
            "the rate, the duration and the number of connections must be more than zero"
        } else if self.duration.max(self.drain) > MAX_TIME {
            "--duration and --drain may be 20 minutes at most"
        } else if fault_is(&|fault| fault.at.saturating_add(fault.length) >= self.duration) {
            "the fault must end before the run does; give a longer --duration"
        } else if fault_is(&|fault| usize::from(fault.shard) >= shards) {
            "--shard names a shard that the cluster does not have"
        } else if fault_is(&|fault| !(1.0..=1e3).contains(&fault.overload)) {
            "--overload must be from 1 to 1,000"
        } else if self.expected_requests() > MAX_REQUESTS {
            "the record of over 100 million requests would not fit in memory; run for less time"
        } else {
            return Ok(());
        };
        Err(Error::Plan(problem.into()))
    }

    pub(super) fn duration_us(&self) -> Micros {
        self.duration.as_micros() as Micros
    }

    /// The fault, if it raises the rate.
    pub(super) fn surge(&self) -> Option<Fault> {
        self.fault.filter(Fault::raises_rate)
    }

    pub(super) fn peak_rate(&self) -> f64 {
        f64::from(self.rate) * self.surge().map_or(1.0, |fault| fault.overload)
    }

    pub(super) fn expected_requests(&self) -> f64 {
        let extra_s = self.surge().map_or(0.0, |fault| (fault.overload - 1.0) * fault.length.as_secs_f64());
        f64::from(self.rate) * (self.duration.as_secs_f64() + extra_s)
    }
}
