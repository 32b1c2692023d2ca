//! The crate's errors. Each message says what the operator should do.

use std::io;
use std::path::{Path, PathBuf};

use skein_config::{Address, ConfigError};
use skein_data::{Level, ShardId};

/// Why a cluster could not be reached, started or changed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Trust(#[from] skein_trust::Error),
    #[error(transparent)]
    Storage(#[from] skein_storage::Error),
    #[error("this cluster is locked, so its folder must have the admin's credentials: {0}")]
    NoAdmin(skein_trust::Error),
    #[error("cannot {action} {}: {cause}", path.display())]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("there is no cluster in {dir}; make one with `skein up --dir {dir}`", dir = .0.display())]
    NoCluster(PathBuf),
    #[error("{} holds other files and no cluster.toml; give an empty or new folder", .0.display())]
    NotEmpty(PathBuf),
    #[error(
        "the nodes of {} run on other machines; start them there, as with `systemctl`, or give a new --dir",
        .0.display()
    )]
    NotLocal(PathBuf),
    #[error(
        "this cluster was made with {option} {value}, which cannot be changed; leave {option} out, or use a new --dir"
    )]
    Fixed { option: &'static str, value: String },
    #[error("a running cluster's settings cannot change; first run `skein down --dir {}`", .0.display())]
    SettingsInUse(PathBuf),
    #[error("{nodes} nodes are too many for one machine; use at most {most}")]
    TooManyNodes { nodes: usize, most: usize },
    #[error("{count} ports from {first} up do not exist; choose a --port from 1 to {}", 65_536 - count)]
    PortRange { first: u16, count: usize },
    #[error("{node} cannot listen on {address}: {cause}; stop what uses it, or choose another --port")]
    PortBusy { node: String, address: Address, cause: io::Error },
    #[error("there are no {0} free ports in a row; stop some other clusters")]
    NoPorts(usize),
    #[error("{node} stopped as it started. {} ends with:\n{tail}", log.display())]
    Exited { node: String, log: PathBuf, tail: String },
    #[error("the cluster is not ready after {waited_s} s: {problem}; see the logs in {}", logs.display())]
    NotReady { waited_s: u64, problem: String, logs: PathBuf },
    #[error("line {line}, `{text}`: {advice}")]
    Line { line: usize, text: String, advice: String },
    #[error(
        "it has no folder id for {0}; run `skein format` on each node's data folder, and give the same --hosts, --shards \
         and --replicas as with --plan"
    )]
    NoFounder(String),
    #[error("{hosts} hosts cannot keep {replicas} replicas apart; list at least {replicas}")]
    TooFewHosts { hosts: usize, replicas: usize },
    #[error(
        "with these zones, losing one would take the majority of a shard's {replicas} replicas; list hosts in \
         more zones, or leave the zones out if you accept that"
    )]
    TooFewZones { replicas: usize },
    #[error("{} holds files already, perhaps another cluster's; give an empty or new folder", .0.display())]
    WouldOverwrite(PathBuf),
    #[error(
        "{0} is the only replica of its shard, so a successor could copy from nobody; move its data folder instead"
    )]
    NoPeers(String),
    #[error(
        "{node} is being replaced by {learner} already; finish that with `skein replace {node}`, or add --cancel"
    )]
    HasLearner { node: String, learner: String },
    #[error(
        "the cluster runs at level {active}, and the new version needs level {needed}; upgrade to 0.3.0 and run `skein upgrade \
         --finalize` first, or stop every node and start them all with the new version"
    )]
    RetiredLevel { active: Level, needed: Level },
    #[error("another cluster answers at {0}; check --dir, or stop that cluster")]
    OtherCluster(Address),
    #[error(transparent)]
    Client(#[from] skein_client::Error),
    #[error("{0} is no longer a learner: another command has promoted or cancelled it")]
    NoLearner(String),
    #[error("{node} must answer, and does not ({problem}); start it, and try again")]
    MustAnswer { node: String, problem: String },
    #[error(
        "shard {0} has no majority of intact disks among the nodes that answer, so confirming them cannot help; start its \
         other nodes, or see `skein unsafe-recover --help`"
    )]
    TooFewDisks(ShardId),
    #[error(
        "the disk of {node} is an old copy, as its peers have shown, so shard {shard} was not confirmed; start its other \
         nodes. If a majority of intact disks is left without {node}, stop it, confirm, and start it again. Otherwise see \
         `skein unsafe-recover --help`"
    )]
    RolledBack { node: String, shard: ShardId },
    #[error("the nodes are running, but {node} is {problem}")]
    AwaitsConfirmation { node: String, problem: String },
    #[error(
        "shard {shard} was not started, because its founders are still in the config of {nodes}. If those folders were never \
         used, they would start it again, empty. With --dir, this command takes them out of that folder's cluster.toml; copy \
         that to these servers, restart these nodes, and run the command again"
    )]
    FoundersRemain { nodes: String, shard: ShardId },
    #[error(
        "most nodes of shard {0} are down, and it alone may know of slots that it was given, so nothing was done; \
         bring shard {0} back first, if only on empty disks. If it has been added or removed, use the latest cluster.toml"
    )]
    MovesUnknown(ShardId),
    #[error(
        "most disks of shard {0} are missing too, and they alone may know of slots that it was given, so nothing was \
         done; put them back first. If they are lost for good, force both shards at once: add `--lost-shard {0}` if it \
         has no copy left, or else name one of its nodes to `skein unsafe-recover`"
    )]
    MovesOnLostDisks(ShardId),
    #[error(
        "shard {0} does not serve, and a missing disk of it may alone know of slots that it was given, so nothing was \
         done; bring back all its disks, or get it to serve first, as `skein status` says"
    )]
    MovesUnsettled(ShardId),
    #[error(
        "shard {0} still has data on some replica, or this command was interrupted before; check the shard's number \
         with `skein status`, and recover from that replica with `skein unsafe-recover`"
    )]
    NotLost(ShardId),
    #[error("shard {0} serves, so there is nothing to recover")]
    NothingToRecover(ShardId),
    #[error(
        "{0} and its peers that answer have no complete copy of the data to recover from, so nothing was done; \
         bring back a disk, or name a node that has one"
    )]
    NoCopy(String),
    #[error(
        "too few replicas of shard {0} could take part; start or replace the others, with empty folders if need be"
    )]
    NoMajority(ShardId),
    #[error(
        "the learner {0} has more recent data than any replica that answers, so nothing was done. Bring back the server \
         that it copied from, or if that is permanently lost, promote the learner with `skein replace --now --force`, \
         and meanwhile run this again. To give its data up instead, stop it"
    )]
    LearnerIsAhead(String),
    #[error("the list of shards could not be changed: {0}. The command can be repeated")]
    NotResized(String),
    #[error("another command is adding shards to {}; wait for it to end", .0.display())]
    BeingResized(PathBuf),
    #[error(
        "another operator has added shard {0}, so this command has added nothing; see `skein status`, and if you \
         still need more shards, start again"
    )]
    AddedByOther(ShardId),
    #[error("shard {0} is unavailable; see `skein status`, and repeat the command once it serves")]
    ShardUnavailable(ShardId),
    #[error(
        "shard {0} is unavailable, and has no slots; start its nodes, or name it to `skein remove-shard`, together with \
         any other such shard"
    )]
    EmptyShardUnavailable(ShardId),
    #[error("cannot finalize: {0}")]
    NotFinalized(String),
    #[error("{node} has not come back within {waited_s} s: {problem}. See its log, and then run this again")]
    NotBack { node: String, waited_s: u64, problem: String },
    #[error("interrupted")]
    Interrupted,
    #[error("{0} is running; `kill` it first")]
    Running(String),
    #[error("{0} is not running; `restart` it first")]
    NotRunning(String),
    #[error("cannot signal {node} (pid {pid}): {cause}; run this as the user who started it")]
    Signal { node: String, pid: u32, cause: io::Error },
    #[error("{node} (pid {pid}) outlives SIGKILL; check whether its disk hangs")]
    Unkillable { node: String, pid: u32 },
    #[error("no answer from {address}: {cause}; check that the node runs, or try another")]
    Unreachable { address: Address, cause: String },
    #[error("{0} is not a Skein node's client port; give the address that clients use")]
    NotSkein(Address),
    #[error("{address} refused: {reason}")]
    Refused { address: Address, reason: String },
    #[error("{address} is not ready: {reason}")]
    Unavailable { address: Address, reason: String },
    #[error("cannot set up networking: {0}; check the limit on open files (`ulimit -n`)")]
    Runtime(io::Error),
}

/// Adds the action and the path to an I/O error.
pub(crate) trait Context<T> {
    fn while_trying_to(self, action: &'static str, path: &Path) -> Result<T, Error>;
}

impl<T> Context<T> for io::Result<T> {
    fn while_trying_to(self, action: &'static str, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::File { action, path: path.to_owned(), cause })
    }
}
