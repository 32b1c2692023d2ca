//! The bodies of `GET /status` and `GET /stuck`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use skein_config::{ClusterId, Origin};
use skein_data::{Leftovers, Level, Levels, Move, ShardId, SlotMap, SlotRange};
use skein_format::{DiskLoss, LearnerState, LogRegression, Role};

use crate::latency::LatencyHistogram;
use crate::warnings::Warning;

/// What decides the cost of a lookup in a node's store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreStatus {
    /// The keys in its tables. Each version of a key counts, until compactions drop it.
    pub keys: u64,
    /// The sorted runs that those are in.
    pub runs: u64,
    /// Those of the runs that share no filter, so that a lookup of a missing key asks each.
    pub unfiltered_runs: u64,
    /// The size of the hash indexes that are not in memory.
    pub index_bytes_on_disk: u64,
    /// The size of the filters of the tables that have neither in memory, so that any lookup there costs a read.
    pub filter_bytes_on_disk: u64,
    /// The memory that its tables take.
    pub memory_bytes: u64,
    /// How often it has read a table since the node started, from the page cache or the disk.
    pub read_calls: u64,
}

/// One node's view of itself. Missing fields take their defaults, so that tools and nodes of different
/// versions understand each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct NodeStatus {
    /// The cluster that it belongs to.
    pub cluster: ClusterId,
    /// Its name in the config.
    pub id: String,
    /// The shard that it is a replica of.
    pub shard: ShardId,
    /// Its role in that shard.
    pub role: Role,
    /// Its program's [version](Release::version).
    pub version: String,
    /// The formats that it uses and can read.
    pub levels: Levels,
    /// The settings that it was started with, as `cluster.toml` spells them.
    pub settings: BTreeMap<String, String>,
    /// A short digest of its present users and authorities, if it is locked.
    pub users: Option<String>,
    /// The Unix time at which its process started.
    pub started_ms: u64,
    /// It is about to stop, or to be replaced.
    pub is_stopping: bool,
    /// The ballot that it has promised. Of two nodes that claim to lead a shard, the higher one is right.
    pub ballot: u64,
    /// Why it is still recovering, in words for an operator.
    pub waiting: Option<String>,
    /// How far it has come, if it is a learner.
    pub learner: Option<LearnerState>,
    /// Whether a learner copies from it.
    pub has_successor: bool,
    /// Which disk operation has stalled, in words for an operator.
    pub stall: Option<String>,
    /// The history of the shard that its disk belongs to. An empty disk has none.
    pub origin: Option<Origin>,
    /// The one that it had before an unsafe recovery, if its log has not changed since.
    pub former_origin: Option<Origin>,
    /// Whether its disk has caught up with its peers since it was last empty.
    pub complete: bool,
    /// The silent or empty replicas that it waits for, if `skein confirm-not-restored` would let it go on without them.
    pub confirmable: Vec<String>,
    /// Whether its log has stalled, so that it answers no peer's recovery.
    pub cannot_save: bool,
    /// How many rolled-back disks it was configured to tolerate.
    pub rollback_tolerance: u8,
    /// What it has found to be missing from the disk that it started with.
    pub disk_loss: Option<DiskLoss>,
    /// The shards that it has seen lose commits in the last hour.
    pub regressions: Vec<LogRegression>,
    /// The ballot of the last entry in its log.
    pub log_ballot: u64,
    /// The index of the last entry in its log.
    pub log_index: u64,
    /// The index of the last entry that it has applied.
    pub applied_index: u64,
    /// Transactions in its log that have not ended yet.
    pub open_transactions: u64,
    /// Those that have ended, and that another node may still ask about.
    pub remembered_transactions: u64,
    /// Elections that it has started since it started.
    pub elections: u64,
    /// How often it has transferred leadership without a failure: to the preferred leader, or to a faster machine.
    pub handovers: u64,
    /// Processor time that the process has used so far.
    pub cpu_us: u64,
    /// The process's resident memory.
    pub rss_bytes: u64,
    /// How long a sync of the log has taken recently.
    pub save_us: u64,
    /// How far its wall clock is ahead of its peers', if it has measured that lately.
    pub clock_skew_us: Option<i64>,
    /// The cores of its machine.
    pub cores: u64,
    /// The memory of its machine.
    pub memory_bytes: u64,
    /// The size of its store on disk.
    pub store_bytes: u64,
    /// The shape of that store, once it is open.
    pub store: Option<StoreStatus>,
    /// The databases besides database 0 of which its store may have keys. Some may be on their way to or from another shard.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub databases: Vec<u8>,
    /// The free space on that disk.
    pub disk_free_bytes: u64,
    /// The folders of its quarantined copies.
    pub quarantined: Vec<String>,
    /// Its tables that are damaged and not yet replaced.
    pub damaged_tables: u64,
    /// Those that it has repaired since it started.
    pub repaired_tables: u64,
    /// The shards that it has heard of.
    pub shards: ShardList,
    /// It is being replaced or its shard is leaving, and it has sent its clients away.
    pub has_closed_clients: bool,
    /// The ranges of slots that it knows to have moved.
    pub moved_slots: Vec<SlotRange>,
    /// The move that its shard takes part in.
    pub moving: Option<Move>,
    /// How far its shard is in being filled from a backup.
    pub restore: skein_data::RestoreStage,
    /// Which server of its shard is being replaced.
    pub succession: skein_data::Succession,
    /// Where its shard's leader should be.
    #[serde(skip_serializing_if = "skein_config::LeadPreference::is_default")]
    pub lead: skein_config::LeadPreference,
    /// The successors in its shard that it has seen replaced in turn within the last hour.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub former_successors: Vec<skein_config::NodeConfig>,
    /// The peers that it has just failed to connect to. It tries only if it is asked to.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unreached: Vec<String>,
    /// The shards that it needs, and whose leaders have been silent for longer than a failover takes.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub failed_shards: Vec<ShardId>,
    /// To how many servers it has just connected, of the shard that a peer has asked about.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reached: Option<usize>,
    /// The slots whose rows its shard has yet to delete.
    pub leftovers: Vec<Leftovers>,
    /// Its work in the last half second.
    pub recent: Recent,
    /// Each user's share of that.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub user_rates: UserRates,
    /// The slowest request that it has traced lately.
    pub slowest: Option<crate::traces::Trace>,
    /// Its followers' progress, if it leads.
    pub followers: Vec<Follower>,
    /// The problems that have lasted for a second or more, each with what to do about it.
    pub warnings: Vec<Warning>,
}

impl NodeStatus {
    /// Leaves out the moved slots that its shard neither owns nor has just given away.
    #[must_use]
    pub fn brief(mut self) -> Self {
        let has_left = |range: &SlotRange| {
            self.leftovers.iter().any(|left| left.first <= range.last && range.first <= left.last)
        };
        self.moved_slots.retain(|range| range.owner == self.shard || has_left(range));
        self
    }

    /// Whether its disk is known to be an old copy, and it has not caught up yet.
    pub fn is_on_old_disk(&self) -> bool {
        self.role == Role::Recovering && self.disk_loss.is_some_and(|loss| !loss.was_empty)
    }

    /// Whether a successor of one of its peers could copy everything from it.
    pub fn is_sound(&self) -> bool {
        self.role != Role::Recovering && self.complete && self.stall.is_none() && self.damaged_tables == 0
    }

    /// Whether it has read its disk. Until then the fields that describe its log say nothing.
    pub fn has_started(&self) -> bool {
        self.role != Role::Recovering || self.waiting.is_some()
    }
}

/// What a program says of itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    /// Its version, and after a `+` a digest of its build.
    pub version: String,
    /// The lowest level that it runs. Up to 0.3.0 programs did not say, and ran all.
    #[serde(default)]
    pub oldest: Level,
    /// The highest level that it can read.
    pub newest: Level,
}

/// The shards of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShardList {
    /// Of two lists, that with the higher version is the later.
    pub version: u32,
    /// The number that the next shard will get.
    pub next: ShardId,
    /// Those that are being removed, and have no slots left.
    pub leaving: Vec<ShardId>,
    /// Those that have been removed.
    pub removed: Vec<ShardId>,
}

impl ShardList {
    /// Those of this map.
    pub fn of(map: &SlotMap) -> Self {
        let (roster, next) = (map.roster(), map.shards());
        Self {
            version: roster.version(),
            next,
            leaving: roster.leaving.clone(),
            removed: roster.removed.clone(),
        }
    }
}

/// For each busy user, how much each of its counts has risen a second.
pub type UserRates = BTreeMap<String, BTreeMap<String, u64>>;

/// A node's work over a short time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Recent {
    /// Its own clients' requests that got an answer.
    pub answered_per_s: u64,
    /// Those that got `REFUSED`.
    pub refused_per_s: u64,
    /// Its shard's transactions, from the clients of any node. Reads of one shard are not among them.
    pub applied_per_s: u64,
    /// The latency of those requests.
    pub latency: LatencyHistogram,
}

/// A follower as its leader sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Follower {
    /// Its name.
    pub id: String,
    /// The committed blocks that it has not acked. `None` if it has acked nothing to this leader.
    pub lag_blocks: Option<u64>,
    /// The time since the leader last heard from it.
    pub silent_us: u64,
    /// It acks, but could not take over: its store makes no progress, or it is stopping.
    pub is_unfit: bool,
}

impl Follower {
    /// Whether it has been heard from lately.
    pub fn is_acking(&self) -> bool {
        self.silent_us < 500_000
    }
}

/// A transaction that has waited for long at one node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StuckTransaction {
    /// Its id, which is the same on every node.
    pub id: String,
    /// For how long this node has had it.
    pub age_us: u64,
    /// Its shards.
    pub shards: Vec<ShardId>,
    /// Those of them that do not answer this node.
    pub silent: Vec<ShardId>,
    /// One of its keys.
    pub key: Option<String>,
    /// What it waits for.
    pub awaits: String,
}
