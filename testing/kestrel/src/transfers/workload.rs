//! What varies within the family, its named members, and how a seed draws one.

use std::fmt;
use std::time::Duration;

use fastrand::Rng;
use serde::{Serialize, Serializer};

use crate::Error;
use crate::format::count;

pub(super) const MAX_WIDTH: usize = 8;
const MAX_ACCOUNTS: u32 = 10_000_000;
const MAX_BALANCE: i64 = 100_000_000_000;

/// One member of the family.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Workload {
    /// How many accounts there are. Account `n` lives on shard `n` modulo the number of shards.
    pub accounts: u32,
    /// The exponent of the Zipf law by which accounts are drawn; 0 draws them evenly.
    pub skew: f64,
    /// What each account starts with, which is its distance from the bound of zero. A transfer moves 1 to 10.
    pub balance: i64,
    /// How many accounts each request names.
    pub width: u8,
    /// The share of the requests that only read.
    pub reads: f64,
    /// The share of the transfers that read their accounts first, and then overwrite them under a guard.
    pub optimistic: f64,
    /// What guards those.
    pub guard: Guard,
    /// After this many conflicts, each followed by a fresh read, one of those takes the conflict for its answer.
    pub rounds: u8,
    /// Whether each request is one Lua script. An optimistic transfer then reads at the node, and needs no guard.
    pub scripts: bool,
    /// Where a request is sent first.
    pub route: Route,
    /// When the clients send again, and when they give up.
    pub patience: RetryPolicy,
}

/// What protects an optimistic transfer from changes since its read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Guard {
    /// WATCH before the read.
    Watch,
    /// REQUIRE key EQ the value that was read.
    Require,
}

/// Where a request is sent first. A resend always goes to another node, drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Route {
    /// To any node, as from behind a load balancer.
    Any,
    /// To the node that led the shard of its first account when the run began.
    Leader,
}

/// How the clients treat silence and refusals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RetryPolicy {
    /// After this much silence a client closes the connection and sends again.
    #[serde(rename = "timeout_ms", serialize_with = "millis")]
    pub timeout: Duration,
    /// After a refusal it waits between this and five times this.
    #[serde(rename = "backoff_ms", serialize_with = "millis")]
    pub backoff: Duration,
    /// A request that is this old is not sent again. With `None` it is, until the run is over.
    #[serde(rename = "give_up_ms", serialize_with = "optional_millis")]
    pub give_up: Option<Duration>,
}

impl Workload {
    /// Forty accounts that start with 20 each, so that many are always near zero.
    pub fn tight_accounts() -> Self {
        let (timeout, backoff) = (Duration::from_millis(500), Duration::from_millis(10));
        Self {
            accounts: 40,
            skew: 0.0,
            balance: 20,
            width: 2,
            reads: 0.0,
            optimistic: 0.0,
            guard: Guard::Watch,
            rounds: 1,
            scripts: false,
            route: Route::Any,
            patience: RetryPolicy { timeout, backoff, give_up: None },
        }
    }

    /// Forty accounts that are far from zero, and a fifth of the requests read two of them.
    pub fn cross_shard_reads() -> Self {
        Self { balance: 1_000_000, reads: 0.2, ..Self::tight_accounts() }
    }

    /// The member that `seed` stands for.
    pub fn random(seed: u64) -> Self {
        let rng = &mut stream(seed, Stream::Workload);
        Self {
            accounts: log_uniform(rng, 24.0, 50_000.0) as u32,
            skew: pick(rng, &[0.0, 0.0, 0.6, 0.9, 1.2]),
            balance: pick(rng, &[10, 20, 100, 1_000, 1_000_000, 1_000_000]),
            width: pick(rng, &[2, 2, 2, 3, 4, 6, 8]),
            reads: pick(rng, &[0.0, 0.0, 0.02, 0.2, 0.5, 0.9]),
            optimistic: pick(rng, &[0.0, 0.0, 0.0, 0.05, 0.3, 1.0]),
            guard: pick(rng, &[Guard::Watch, Guard::Require]),
            route: pick(rng, &[Route::Any, Route::Leader]),
            patience: RetryPolicy {
                timeout: Duration::from_millis(pick(rng, &[250, 500, 500, 1_000])),
                backoff: Duration::from_millis(pick(rng, &[5, 10, 10, 50])),
                // A backlog of more than this could not be served within 2 s by any cluster with 30% to spare.
                give_up: Some(Duration::from_millis(pick(rng, &[250, 500, 1_000, 1_500]))),
            },
            // Three rounds take about 50 ms on an idle cluster.
            rounds: pick(rng, &[1, 1, 2]),
            scripts: false,
        }
    }

    pub(super) fn validate(&self) -> Result<(), Error> {
        let Self { accounts, skew, balance, width, reads, optimistic, patience, .. } = *self;
        let problem = if !(2..=MAX_WIDTH).contains(&width.into()) {
            format!("--width must be from 2 to {MAX_WIDTH}")
        } else if !(width.into()..=MAX_ACCOUNTS).contains(&accounts) {
            format!("--accounts must be from the width to {}", count(MAX_ACCOUNTS.into()))
        } else if !(0.0..=3.0).contains(&skew) {
            "--skew must be from 0 to 3".into()
        } else if !(0..=MAX_BALANCE).contains(&balance) {
            format!("--balance must be from 0 to {}", count(MAX_BALANCE as u64))
        } else if ![reads, optimistic].iter().all(|share| (0.0..=1.0).contains(share)) {
            "--reads and --optimistic are shares, from 0 to 1".into()
        } else if self.rounds == 0 || patience.timeout.is_zero() || patience.backoff.is_zero() {
            "--rounds, --timeout and --backoff must be more than zero".into()
        } else {
            return Ok(());
        };
        Err(Error::Plan(problem))
    }
}

/// The options of `skein bench` that give this member.
impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            accounts,
            skew,
            balance,
            width,
            reads,
            optimistic,
            guard,
            rounds,
            scripts,
            route,
            patience,
        } = self;
        if *scripts {
            f.write_str("--client script ")?;
        }
        let [guard, route] = [name_of(guard), name_of(route)];
        write!(
            f,
            "--accounts {accounts} --skew {skew} --balance {balance} --width {width} --reads {reads} "
        )?;
        write!(f, "--optimistic {optimistic} --guard {guard} --rounds {rounds} --route {route} ")?;
        write!(f, "--timeout {:?} --backoff {:?}", patience.timeout, patience.backoff)?;
        patience.give_up.map_or(Ok(()), |after| write!(f, " --give-up {}ms", after.as_millis()))
    }
}

pub(super) fn name_of(value: &impl clap::ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

/// The independent things that one seed decides.
pub(super) enum Stream {
    Workload,
    Fault,
    Driver(usize),
}

pub(super) fn stream(seed: u64, stream: Stream) -> Rng {
    let number = match stream {
        Stream::Workload => 0,
        Stream::Fault => 1,
        Stream::Driver(driver) => 2 + driver as u64,
    };
    // Generators whose seeds are close give related numbers, so the seed is scrambled first.
    Rng::with_seed(Rng::with_seed(Rng::with_seed(seed).u64(..) ^ number).u64(..))
}

pub(super) fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.u32(..choices.len() as u32) as usize]
}

pub(super) fn log_uniform(rng: &mut Rng, least: f64, most: f64) -> f64 {
    least * (most / least).powf(rng.f64())
}

pub(super) fn millis<S: Serializer>(time: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
    (time.as_secs_f64() * 1e3).serialize(serializer)
}

fn optional_millis<S: Serializer>(time: &Option<Duration>, serializer: S) -> Result<S::Ok, S::Error> {
    time.map(|time| time.as_secs_f64() * 1e3).serialize(serializer)
}
