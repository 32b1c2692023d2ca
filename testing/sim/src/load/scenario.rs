//! What a load seed draws: a cluster, a transfer workload and a fault. They follow the family of `skein bench --workload`.
//!
//! To keep runs short, a cluster is **scaled down**: its processors are slower, and its rates and its limits smaller, by
//! one factor. Timers and message delays stay as they are, so queues are as long in time as those of a real cluster.

use skein_data::{Level, ShardId, SlotMap};
use skein_protocol::{Limits, MachineLoad, Settings};

use crate::rng::Rng;
use crate::world::{Conditions, Cpu, World};

pub(super) const MS: u64 = 1_000;
pub(super) const SECOND: u64 = 1_000 * MS;
pub(super) const DELAY_US: u64 = MS;

/// The bound on p99.
pub(super) const LATENCY_US: u64 = 50 * MS;

/// A run that has this many events is in a livelock.
const MAX_EVENTS: u64 = 200_000_000;

const BUSY_MACHINE: MachineLoad = MachineLoad { cores: 32, nodes: 24, busy_percent: 70, own_percent: 100 };

/// A kind of load run. Each has seeds of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    /// Transfers on 2 to 4 shards, and one fault.
    Transfers,
    /// The same on 60 shards, where a key has 180 delegates.
    Large,
    /// Cold transfers, and for a while more requests for a hot key than it can serve.
    HotKey,
    /// Cold transfers, and for a while a fixed number of clients that each keep one request for a hot key under way.
    Crowd,
    /// Scripts that read and then overwrite two of a few accounts, and an outage or an overload.
    Scripts,
    /// The same at the oldest level, where no shard lends its keys.
    OldScripts,
    /// The seeds of [`Transfers`](Self::Transfers) on a busy machine, where all nodes wait for batches.
    BusyMachine,
}

impl Family {
    /// Each with its name on the command line.
    pub const NAMED: [(&str, Self); 7] = [
        ("transfers", Self::Transfers),
        ("large", Self::Large),
        ("hot-key", Self::HotKey),
        ("crowd", Self::Crowd),
        ("scripts", Self::Scripts),
        ("busy-machine", Self::BusyMachine),
        ("old-scripts", Self::OldScripts),
    ];
}

#[derive(Clone, Debug)]
pub(super) struct Scenario {
    pub shards: u16,
    pub scale: usize,
    /// Requests a second. If not given, it is 70% of the capacity.
    pub rate: Option<u64>,
    /// The search for the capacity stops here, to keep the run short.
    pub max_rate: u64,
    pub workload: Workload,
    pub fault: LoadFault,
    pub fault_us: u64,
    pub machine: Option<MachineLoad>,
}

#[derive(Clone, Debug)]
pub(super) struct Workload {
    pub accounts: usize,
    pub skew: Skew,
    /// What each account starts with. A transfer moves 1 to 10.
    pub balance: i64,
    /// The accounts in each request.
    pub width: usize,
    pub reads_percent: u64,
    /// The share of the transfers that read their accounts, and then overwrite them under a guard.
    pub optimistic_percent: u64,
    /// The other transfers are scripts that read their accounts and overwrite them, instead of guarded adds.
    pub uses_scripts: bool,
    /// The level that those find active.
    pub level: Level,
    /// Whether a request's first try goes to the first replica of its first account's shard, or to any node.
    pub to_leader: bool,
    pub timeout_us: u64,
    /// A client waits for 1 to 5 times this after a refusal.
    pub backoff_us: u64,
    /// A request this old is not sent again.
    pub give_up_us: Option<u64>,
}

/// How the chance of the n-th account falls with n.
#[derive(Clone, Copy, Debug)]
pub(super) enum Skew {
    Even,
    SquareRoot,
    Zipf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LoadFault {
    ShardDown(ShardId),
    ShardPause(ShardId),
    /// The shard's leader is cut off from all other nodes, though not from its clients.
    Cut(ShardId),
    PauseAll,
    /// The rate is multiplied by this.
    Overload(u64),
    /// The shard is paused under three times the rate, and at the end every node is killed and restarted.
    CrashAll(ShardId),
    /// This many hot requests arrive each second, beside the workload.
    HotKey(Hot, u64),
    /// This many clients each send a hot request as soon as their last is answered. They never time out.
    Crowd(Hot, usize),
}

/// A request for keys that the workload does not use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Hot {
    /// `MSET` of the same two keys, on shards 0 and 1. Such requests commit one message delay apart at best.
    Pair,
    /// `INCR` of one key on shard 0, and an `ADD` to a cold wallet on another shard. Only processors limit these.
    Counter,
}

impl Hot {
    /// How many of them a cluster must answer in a second, if it is asked for more.
    pub fn least_rate(self, scale: usize) -> u64 {
        match self {
            Self::Pair => SECOND / DELAY_US / 2,
            Self::Counter => 16_000 / scale as u64,
        }
    }
}

impl Scenario {
    /// Of every twenty seeds of transfers, the first two are the benchmark's named workloads, and the next two are fixed too.
    pub fn draw(family: Family, seed: u64, rng: &mut Rng) -> Self {
        match (family, seed % 20) {
            (Family::Transfers, 0) => Self::tight_accounts(),
            (Family::Transfers, 1) => Self::cross_shard_reads(),
            (Family::Transfers, 2) => Self::busy_leaders(),
            (Family::Transfers, 3) => Self::overloaded_leaders(),
            (Family::Transfers, _) => Self::random(rng),
            (Family::Large, _) => Self::large(rng),
            (Family::HotKey, _) => Self::hot_key(seed),
            (Family::Crowd, _) => Self::crowd(seed),
            (Family::BusyMachine, _) => {
                Self { machine: Some(BUSY_MACHINE), ..Self::draw(Family::Transfers, seed, rng) }
            }
            (Family::Scripts, _) => Self::scripts(seed, Level::NEWEST),
            (Family::OldScripts, _) => Self::scripts(seed, Level::OLDEST),
        }
    }

    /// Each account and each processor is as busy as with 8,000 requests a second on 40 accounts and 8 shards.
    fn tight_accounts() -> Self {
        let workload = Workload {
            accounts: 12,
            skew: Skew::Even,
            balance: 20,
            width: 2,
            reads_percent: 0,
            optimistic_percent: 0,
            uses_scripts: false,
            level: Level::NEWEST,
            to_leader: false,
            timeout_us: 500 * MS,
            backoff_us: 10 * MS,
            give_up_us: None,
        };
        Self {
            shards: 4,
            scale: 2,
            rate: Some(2_400),
            max_rate: u64::MAX,
            workload,
            fault: LoadFault::ShardDown(1),
            fault_us: SECOND,
            machine: None,
        }
    }

    fn cross_shard_reads() -> Self {
        let tight = Self::tight_accounts();
        let workload = Workload { balance: 1_000_000, reads_percent: 20, ..tight.workload };
        Self { workload, fault_us: 3 * SECOND, ..tight }
    }

    /// The keys are cold, and the leaders' processors are the bottleneck.
    fn busy_leaders() -> Self {
        let tight = Self::tight_accounts();
        let workload = Workload { accounts: 3_000, ..tight.workload };
        Self { shards: 3, scale: 16, rate: Some(4_000), workload, fault: LoadFault::ShardPause(1), ..tight }
    }

    fn overloaded_leaders() -> Self {
        Self { fault: LoadFault::Overload(10), ..Self::busy_leaders() }
    }

    /// Light traffic on cold keys. Successive seeds go through the sizes of cluster, and both ways of choosing a node.
    fn beside(fault: LoadFault, seed: u64) -> Self {
        let tight = Self::tight_accounts();
        let to_leader = seed % 2 == 1;
        let workload = Workload {
            accounts: 3_000,
            balance: 1_000_000,
            to_leader,
            give_up_us: Some(500 * MS),
            ..tight.workload
        };
        let shards = [2, 8, 60][(seed / 2 % 3) as usize];
        Self { shards, scale: 1, rate: Some(1_000), workload, fault, fault_us: 3 * SECOND, ..tight }
    }

    /// Every script that commits makes the others on its accounts stale, so a backlog can keep itself alive.
    fn scripts(seed: u64, level: Level) -> Self {
        let tight = Self::tight_accounts();
        let workload =
            Workload { accounts: 40, uses_scripts: true, level, to_leader: seed % 2 == 1, ..tight.workload };
        let faults = [
            (LoadFault::PauseAll, SECOND),
            (LoadFault::ShardDown(1), 3 * SECOND),
            (LoadFault::Overload(3), SECOND),
            (LoadFault::ShardDown(1), SECOND),
        ];
        let (fault, fault_us) = faults[(seed / 2 % 4) as usize];
        Self { shards: 8, scale: 1, rate: Some(500), workload, fault, fault_us, ..tight }
    }

    fn hot_key(seed: u64) -> Self {
        let (hot, rate) = [(Hot::Pair, 3_000), (Hot::Counter, 25_000)][(seed / 6 % 2) as usize];
        Self { fault_us: 2 * SECOND, ..Self::beside(LoadFault::HotKey(hot, rate), seed) }
    }

    fn crowd(seed: u64) -> Self {
        Self::beside(LoadFault::Crowd(Hot::Pair, [256, 64, 400][(seed / 6 % 3) as usize]), seed)
    }

    /// Keys are few, so that they limit the rate.
    fn large(rng: &mut Rng) -> Self {
        let small = Self::random(rng);
        let workload =
            Workload { accounts: rng.pick(&[60, 120]), balance: rng.pick(&[10, 20, 100]), ..small.workload };
        let fault_us = small.fault_us.min(2 * SECOND);
        Self { shards: 60, scale: 4, max_rate: 2_000, workload, fault_us, ..small }
    }

    fn random(rng: &mut Rng) -> Self {
        let (shards, width) = (rng.pick(&[2, 3, 3, 4]), rng.pick(&[2, 2, 2, 3, 4, 6, 8]));
        let workload = Workload {
            accounts: rng.pick(&[8, 12, 24, 60, 300, 3_000]).max(3 * width),
            skew: rng.pick(&[Skew::Even, Skew::Even, Skew::SquareRoot, Skew::Zipf]),
            balance: rng.pick(&[10, 20, 100, 1_000, 1_000_000, 1_000_000]),
            width,
            reads_percent: rng.pick(&[0, 0, 2, 20, 50, 90]),
            optimistic_percent: rng.pick(&[0, 0, 0, 5, 30, 100]),
            uses_scripts: false,
            level: Level::NEWEST,
            to_leader: rng.percent(50),
            timeout_us: rng.pick(&[250, 500, 500, 1_000]) * MS,
            backoff_us: rng.pick(&[5, 10, 10, 50]) * MS,
            give_up_us: Some(rng.pick(&[250, 500, 1_000, 1_500]) * MS),
        };
        let shard = rng.index(shards.into()) as ShardId;
        let fault = rng.pick(&[
            LoadFault::ShardDown(shard),
            LoadFault::ShardPause(shard),
            LoadFault::Cut(shard),
            LoadFault::PauseAll,
            LoadFault::Overload(3),
            LoadFault::Overload(10),
            LoadFault::CrashAll(shard),
        ]);
        let lengths_ms: &[u64] = match fault {
            LoadFault::ShardDown(_) | LoadFault::ShardPause(_) => &[200, 1_000, 1_000, 3_000, 8_000],
            LoadFault::Cut(_) | LoadFault::PauseAll => &[200, 1_000, 3_000],
            _ => &[1_000, 2_000],
        };
        let fault_us = rng.pick(lengths_ms) * MS;
        Self {
            shards,
            scale: rng.pick(&[4, 8, 16]),
            rate: None,
            max_rate: u64::MAX,
            workload,
            fault,
            fault_us,
            machine: None,
        }
    }

    /// How long the clients' own backlog takes to clear at 70% of the capacity: 2.33 times the time for which they persist.
    pub fn backlog_us(&self) -> Option<u64> {
        self.workload.give_up_us.map(|give_up_us| give_up_us * 7 / 3)
    }

    pub fn shard_of(&self, account: usize) -> ShardId {
        (account % usize::from(self.shards)) as ShardId
    }

    /// The most requests that the clients work on. They shed any more.
    pub fn client_backlog(&self) -> usize {
        16_000 / self.scale.max(4)
    }

    /// A new cluster, in which nothing is lost and a dead node refuses connections.
    pub fn cluster(&self, seed: u64) -> World {
        let usual = Settings::new(SlotMap::even(self.shards), 3);
        let limits = scaled_down(usual.limits.clone(), self.scale);
        let settings = Settings { limits, run_scripts: Some(skein_commands::script::rerun), ..usual };
        let conditions = Conditions {
            cpu: Cpu::scaled_down(self.scale),
            disk_us: MS,
            give_back_percent: 100,
            sparse_percent: 100,
            lateness_us: self.machine.map(|_| 0),
            machine: self.machine.unwrap_or_default(),
            ..Conditions::exact(DELAY_US)
        };
        let mut world = World::new(settings, conditions, 10_000 * SECOND, seed);
        world.max_events = MAX_EVENTS;
        world
    }
}

/// Those that bound one request, or that do not depend on the rate, stay as they are.
fn scaled_down(usual: Limits, by: usize) -> Limits {
    let less = |limit: u64| limit / by as u64;
    Limits {
        requests: usual.requests / by,
        held: usual.held / by,
        least_window: usual.least_window / by,
        open: usual.open / by,
        forget_batch: less(usual.forget_batch),
        block_bytes: less(usual.block_bytes),
        backlog_bytes: less(usual.backlog_bytes),
        turn_bytes: less(usual.turn_bytes),
        checkpoint_bytes: less(usual.checkpoint_bytes),
        retained_bytes: less(usual.retained_bytes),
        ..usual
    }
}
