//! The cluster's shape, its timers and its limits.

use serde::Deserialize;
use skein_data::limits::{CHEAP_COST_BYTES, MAX_COST_BYTES};
use skein_data::script::RunScripts;
use skein_data::{Budget, MapChanges, ShardId, SlotMap};

use crate::{Generation, MAX_REPLICAS};

const MS: u64 = 1_000;

/// The default [`Timing::refuse_us`].
pub(crate) const DEADLINE_US: u64 = 700 * MS;

/// A replica's configuration.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The shards, and the slots with which they were founded. A replica keeps its own copy up to date as slots move.
    pub slots: SlotMap,
    /// The shards that the host has been told of. While the replica's roster lacks any of them, it asks them for a later one.
    pub listed_shards: Vec<ShardId>,
    /// The number of replicas in each shard.
    pub replicas: u8,
    /// How many of a shard's disks may be old copies at the same time without a commit being lost. It is at most half of
    /// `replicas`. Replicas may have different values, and the shard then tolerates the smallest.
    pub rollback_tolerance: u8,
    /// This server's own generation. No two servers of one replica may ever have the same.
    pub generation: Generation,
    /// Whether this server starts as a non-voting learner, which copies from the one that it is to replace.
    pub starts_as_learner: bool,
    /// The epoch in the former process's seal, if that fits the disk that this one starts on.
    pub sealed_epoch: Option<crate::Epoch>,
    /// What this machine's memory has of each peer's seal.
    pub kept_seals: [skein_format::KeptSeal; crate::MAX_REPLICAS],
    /// The claim to this replica's own seal that the former process has left there, if that fits the disk.
    pub seal_claim: Option<skein_format::SealClaim>,
    /// The moves and the roster that the cluster knew of when an operator forced this shard to start. Its log may have lost them,
    /// and it serves no client until it has them again.
    pub required_moves: MapChanges,
    /// The level that is active.
    pub level: skein_data::Level,
    /// The cluster was founded below level 4, and this node is bound to that. It may not be active yet.
    pub has_risen: bool,
    /// A random number, which keeps this process's transaction ids apart from those of a history that was rolled back.
    pub id_salt: u64,
    /// See [`Replica::skip`](crate::Replica::skip).
    pub skipped: Vec<String>,
    /// See [`Replica::force`](crate::Replica::force).
    pub forced: Vec<String>,
    /// Whether the founding shards serve no key before a restore has filled them.
    pub awaits_restore: bool,
    /// Whether any two nodes of the cluster have the same host.
    pub shares_hosts: bool,
    /// Where the nodes are, and which should lead.
    pub geography: crate::Geography,
    /// Only leaders talk to other shards, unless one fails. That takes a fifth of the links, and pays where hundreds of nodes share a machine. Elsewhere it
    /// is off, for it adds a message delay to a quiet commit, and `retry_us` to an idle shard's failover. See `journal/a-thousand-nodes.md`.
    pub spares_links: bool,
    /// Beyond this a leader has its followers carry packets. `None` where nodes share machines, since that only adds to their work.
    pub packet_budget: Option<PacketBudget>,
    /// Which transactions wait for one another.
    pub order: skein_format::Order,
    /// How long tokens are kept.
    pub keep_tokens_ms: u64,
    /// How far beyond its proposals a leader has its followers save their clocks. If another shard proposes a still
    /// later timestamp, raising the clocks costs one more message delay.
    pub reservation_us: u64,
    /// Whether to report the [`Event`](crate::Event)s of single transactions.
    pub trace: bool,
    /// Lets a leader run a stale script of its own shard again. Without it, only delegates do.
    pub run_scripts: Option<RunScripts>,
    /// The timers, as they would be if messages and syncs took no time. A replica adds what it measures.
    pub timing: Timing,
    /// The limits on queues and sizes.
    pub limits: Limits,
}

impl Settings {
    /// The default settings.
    pub fn new(slots: SlotMap, replicas: u8) -> Self {
        assert!((1..=MAX_REPLICAS).contains(&replicas.into()), "a shard has 1 to {MAX_REPLICAS} replicas");
        Self {
            slots,
            listed_shards: Vec::new(),
            replicas,
            rollback_tolerance: replicas / 2,
            generation: 0,
            starts_as_learner: false,
            sealed_epoch: None,
            kept_seals: Default::default(),
            seal_claim: None,
            required_moves: MapChanges::default(),
            level: skein_data::Level::NEWEST,
            has_risen: false,
            id_salt: 0,
            skipped: Vec::new(),
            forced: Vec::new(),
            awaits_restore: false,
            shares_hosts: true,
            geography: Default::default(),
            spares_links: false,
            packet_budget: None,
            order: skein_format::Order::ConflictAware,
            keep_tokens_ms: 3_600_000,
            reservation_us: 100 * MS,
            trace: false,
            run_scripts: None,
            timing: Timing::default(),
            limits: Limits::default(),
        }
    }

    pub(crate) fn majority(&self) -> usize {
        usize::from(self.replicas) / 2 + 1
    }
}

/// How many packets a second a leader may send to other shards before its followers carry some.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq)]
#[serde(deny_unknown_fields)]
pub struct PacketBudget {
    /// Beyond this they carry those that no client waits for.
    pub all: u32,
    /// If those that clients wait for exceed this, they carry twice the excess.
    pub urgent: u32,
}

impl PacketBudget {
    /// That of a node which has a machine with so many cores to itself. On two cores, the main job's ordinary leaders exceed only the
    /// first limit, and its busiest both.
    pub fn of_cores(cores: u32) -> Self {
        Self { all: cores.saturating_mul(1_000), urgent: cores.saturating_mul(1_600) }
    }
}

/// This is about ten times what a step of a sweep takes.
const REST_PER_STEP_US: u64 = 2;

/// The timers. Wrong values cost time, never a right answer. `group/lead/rounds.rs` shows how the first three work together.
#[derive(Clone, Debug)]
pub struct Timing {
    /// While one block is still unacknowledged, a leader collects entries this long before it sends the next, or for
    /// longer if its disk or its machine is crowded.
    pub pace_us: u64,
    /// The longest that a busy leader keeps a message back, to send it with another. It must be well below `retry_us`.
    pub linger_us: u64,
    /// The heartbeat interval.
    pub heartbeat_us: u64,
    /// A shard is idle once nobody has needed its leader for this long. See `group/idle.rs`.
    pub idle_after_us: u64,
    /// The heartbeat interval of an idle shard.
    pub idle_heartbeat_us: u64,
    /// A follower that hears nothing for this long checks its leader's process. See `group/detector.rs`.
    pub suspicion_us: u64,
    /// The timeout of that check on a quiet machine.
    pub check_us: u64,
    /// Late answers to checks lengthen that timeout. This is the half-life of their effect.
    pub noise_half_life_us: u64,
    /// The longest that a follower waits for a leader that gives no sign of life, before it looks for a new one.
    pub election_us: u64,
    /// A leader or candidate that no majority answers for this long gives up. The timers in `group/timers.rs` follow it.
    pub quorum_us: u64,
    /// How long a promoted learner gives its predecessor to transfer leadership and drain its clients.
    pub drain_us: u64,
    /// The retry interval of messages that a whole shard waits for, such as pre-votes.
    pub probe_us: u64,
    /// How long to wait for an answer before asking again, or suspecting the leader that was asked.
    pub retry_us: u64,
    /// How long a transaction that blocks others may at least wait for another shard, before it is abandoned. The
    /// limits on a key's queue are multiples of this.
    pub patience_us: u64,
    /// A request's deadline: how long after its arrival it may still wait or be tried again, before it is refused.
    pub refuse_us: u64,
    /// How often waiting transactions are checked for timeouts, unless there are thousands.
    pub sweep_us: u64,
    /// How often ended transactions are forgotten, unless `forget_batch` of them accumulate sooner.
    pub forget_us: u64,
    /// How often a leader looks for keys that are past their deadlines.
    pub active_expiry_us: u64,
    /// How long the preferred leader, a shard's first replica, must have kept up before it gets the leadership back.
    /// This is also the first cooldown of a replica that has given way. See `group/leadership`.
    pub preferred_leader_us: u64,
    /// A leader transfers its leadership if its saves take twice as long as a follower's, and at least this much
    /// longer. `None` where nodes share cores, because every node is slow at times there.
    pub starved_us: Option<u64>,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            pace_us: MS,
            linger_us: 30 * MS,
            heartbeat_us: 25 * MS,
            idle_after_us: 2_100 * MS,
            idle_heartbeat_us: 250 * MS,
            suspicion_us: 35 * MS,
            check_us: 15 * MS,
            noise_half_life_us: 60_000 * MS,
            election_us: 150 * MS,
            quorum_us: 1_000 * MS,
            drain_us: 2_000 * MS,
            probe_us: 10 * MS,
            retry_us: 50 * MS,
            patience_us: 12 * MS,
            refuse_us: DEADLINE_US,
            sweep_us: 3 * MS,
            forget_us: 1_000 * MS,
            active_expiry_us: 500 * MS,
            preferred_leader_us: 30_000 * MS,
            starved_us: None,
        }
    }
}

impl Timing {
    /// How long requests are held for a shard that does not answer, before they are refused at once.
    pub(crate) fn failover_us(&self) -> u64 {
        self.refuse_us / 2
    }

    /// The time until the next sweep, if one has taken so many [steps](crate::Replica::steps). A sweep visits all that is overdue, so at
    /// the usual interval those of a backlog would leave no time to work it off.
    pub(crate) fn rest_after_sweep_us(&self, steps: u64) -> u64 {
        (steps * REST_PER_STEP_US).min(self.patience_us).max(self.sweep_us)
    }

    /// How often a script that waits for its turn asks again.
    pub(crate) fn ask_turn_us(&self) -> u64 {
        2 * self.retry_us
    }

    /// The same timers, with a leader that transfers its leadership if its machine is slow.
    pub fn avoiding_slow_leaders(self) -> Self {
        Self { starved_us: Some(MS), ..self }
    }
}

/// The limits on queues and sizes.
#[derive(Clone, Debug)]
pub struct Limits {
    /// The most requests that a delegate works on at once.
    pub requests: usize,
    /// The most bytes in them.
    pub request_bytes: usize,
    /// The most requests that a delegate queues while their shards have no room. Beyond this it refuses at once.
    pub held: usize,
    /// The smallest window: how many requests a delegate may have in flight to one shard, however slow that is.
    pub least_window: usize,
    /// How often a read of several shards is tried without the log. Only tests of the reads that go through it set this to 0.
    pub optimistic_attempts: u8,
    /// The most undelivered transactions, and the most waiting reads, at a leader.
    pub open: usize,
    /// How many ended transactions accumulate before they are forgotten. Forgetting a batch blocks the event loop.
    pub forget_batch: u64,
    /// The keys in one transaction of active expiry. It holds them all for a round, and takes its leader about a millisecond.
    pub expired_at_once: usize,
    /// The size at which a block, or a message of blocks, is closed.
    pub block_bytes: u64,
    /// How far the log may run ahead of the disk, the majority or the store before new work is refused.
    pub backlog_bytes: u64,
    /// The memory for the counts of subscribers, beyond which new subscriptions are refused.
    pub subscription_bytes: u64,
    /// The cost beyond which a part is too expensive. All replicas must have the same, and only the simulator changes it.
    pub max_cost_bytes: u64,
    /// The [cost](skein_data::Cost) up to which a request is never throttled.
    pub cheap_bytes: u64,
    /// The cost of the cheap work after which a leader ends its turn.
    pub turn_bytes: u64,
    /// After expensive work, a leader starts no more of it for one microsecond per this much cost.
    pub expensive_bytes_per_us: u64,
    /// The log between two checkpoints. One comes sooner if the deliveries have read and written three times as much.
    pub checkpoint_bytes: u64,
    /// The log kept for a replica that lags. Beyond this it needs a snapshot.
    pub retained_bytes: u64,
    /// The most checkpoints that this log may span. Tiny blocks take far more of the disk than their size, and
    /// the host asks for checkpoints by what the disk is given, so this is what bounds the files.
    pub retained_checkpoints: u64,
}

impl Limits {
    /// The limit on committed log beyond the last checkpoint: room for the checkpoint that is accumulating, for those
    /// being written, and for a backlog.
    pub(crate) fn unflushed_bytes(&self) -> u64 {
        4 * self.checkpoint_bytes + 2 * self.backlog_bytes
    }

    /// The budget for a vote or a read.
    pub fn budget(&self, allowance_bytes: u64) -> Budget {
        Budget { limit_bytes: self.max_cost_bytes, allowance_bytes }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            requests: 32_768,
            request_bytes: 256 << 20,
            held: 512,
            least_window: 32,
            optimistic_attempts: 2,
            open: 32_768,
            forget_batch: 2_048,
            block_bytes: 1 << 20,
            backlog_bytes: 64 << 20,
            subscription_bytes: 256 << 20,
            max_cost_bytes: MAX_COST_BYTES,
            cheap_bytes: CHEAP_COST_BYTES,
            expired_at_once: 256,
            turn_bytes: 2 << 20,
            expensive_bytes_per_us: 512,
            checkpoint_bytes: 32 << 20,
            retained_bytes: 256 << 20,
            retained_checkpoints: 8,
        }
    }
}
