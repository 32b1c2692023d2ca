//! Each subcommand has a file of its own, with its arguments and its printing.

mod add_shard;
mod backup;
mod bench;
mod bootstrap;
mod confirm_not_restored;
mod demo;
mod diagnostics;
mod down;
mod fault;
mod feed;
mod format;
mod heal;
mod import;
mod init;
mod issue_cert;
mod lead;
mod move_slots;
mod node;
mod rebalance;
mod remove_shard;
mod replace;
mod restart;
mod restore;
mod spare;
mod status;
mod unsafe_recover;
mod up;
mod upgrade;
mod user;

use clap::Parser;

use crate::options::QueryArgs;

/// A sharded, replicated, strictly serializable database that speaks the Redis protocol.
#[derive(Parser)]
#[command(
    name = "skein",
    version,
    after_help = "The simulator, the fuzzer and the fault check are in skein-lab."
)]
pub enum Command {
    /// Start a cluster, sell tickets, kill a leader, audit, write a report, and clean up
    Demo(demo::Args),
    /// Run a cluster on this machine, one process for each node
    Up(up::Args),
    /// Stop a cluster on this machine, keeping its data
    Down(down::Args),
    /// Show the state of every node, and any warnings
    Status(QueryArgs),
    /// Show the transactions that have waited longest, where, and for what
    Stuck(QueryArgs),
    /// Show the most requested keys, estimated from a sample of the last 10 seconds
    Hot(QueryArgs),
    /// Copy the keys of an RDB file, of JSON lines, or of a running Redis, Valkey or Skein into a cluster
    Import(import::Args),
    /// Print all keys as they are at one moment, a line of JSON each
    Export(backup::ExportArgs),
    /// Back up a cluster to a folder or to S3, while it keeps serving
    Backup(backup::Args),
    /// Fill a new cluster from a backup
    Restore(restore::Args),
    /// Read all backups in a place, and show what they can restore
    VerifyBackup(backup::VerifyArgs),
    /// Delete old backups
    PruneBackup(backup::PruneArgs),
    /// Print every transaction that changes anything as a line of JSON, in a serial order, until stopped
    Feed(feed::Args),
    /// Inject or remove a fault on a node or a site of a cluster on this machine
    Fault(fault::Args),
    /// Prepare a data folder for a new deployment, and print its id
    Format(format::Args),
    /// Write the files for a real deployment, from a list of hosts and the ids of their data folders
    Init(init::Args),
    /// Start a shard again with no data, after every copy is permanently lost
    Bootstrap(bootstrap::Args),
    /// Add a user to a deployment, give one a new password, or remove one
    User(user::Args),
    /// Give a node or all nodes of a deployment a new key, or change its authority
    IssueCert(issue_cert::Args),
    /// Run one server of a real deployment
    Node(node::Args),
    /// Add shards without slots to a running cluster
    AddShard(add_shard::Args),
    /// Move a shard's slots to the others, and take it out of the cluster
    RemoveShard(remove_shard::Args),
    /// Even out the shards' data and recent load, moving as little as it can
    Rebalance(rebalance::Args),
    /// Move slots, with their keys, to another shard, while the cluster keeps serving
    Move(move_slots::Args),
    /// Show or choose the zones in which leaders should be, or drain the leadership of a host
    Lead(lead::Args),
    /// Restart every node, one replica of each shard at a time, while the cluster keeps serving
    Restart(restart::Args),
    /// Show each node's version and level, or turn on the newest formats
    Upgrade(upgrade::Args),
    /// Print this program's version and newest level, as JSON
    #[command(hide = true)]
    Release,
    /// Replace a node by a new server, while the cluster keeps serving
    Replace(replace::Args),
    /// Keep running, and replace servers that stay dead, or relieve shards that are hot or filling
    Heal(heal::Args),
    /// Wait on an empty server until `skein heal` makes it a node
    Spare(spare::Args),
    /// State that no disk of a waiting shard was restored from a copy, so that it serves without its absent nodes
    ConfirmNotRestored(confirm_not_restored::Args),
    /// Force a shard to serve without replicas or disks that are permanently lost (can lose data)
    UnsafeRecover(unsafe_recover::Args),
    /// Run the booking workload, or one of a family of transfer workloads, against a cluster, and audit it
    Bench(Box<bench::Args>),
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Down(args) => down::run(args),
            Self::Status(args) => status::run(args),
            Self::Stuck(args) => diagnostics::stuck(args),
            Self::Hot(args) => diagnostics::hot(args),
            Self::Import(args) => import::run(args),
            Self::Export(args) => backup::export(args),
            Self::Backup(args) => backup::run(args),
            Self::Restore(args) => restore::run(args),
            Self::VerifyBackup(args) => backup::verify(args),
            Self::PruneBackup(args) => backup::prune(args),
            Self::Feed(args) => feed::run(args),
            Self::Fault(args) => fault::run(args),
            Self::Format(args) => format::run(args),
            Self::Init(args) => init::run(args),
            Self::Bootstrap(args) => bootstrap::run(args),
            Self::User(args) => user::run(args),
            Self::IssueCert(args) => issue_cert::run(args),
            Self::Node(args) => node::run(args),
            Self::AddShard(args) => add_shard::run(args),
            Self::RemoveShard(args) => remove_shard::run(args),
            Self::Rebalance(args) => rebalance::run(args),
            Self::Move(args) => move_slots::run(args),
            Self::Lead(args) => lead::run(args),
            Self::Restart(args) => restart::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Release => restart::print_release(),
            Self::Replace(args) => replace::run(args),
            Self::Heal(args) => heal::run(args),
            Self::Spare(args) => spare::run(args),
            Self::ConfirmNotRestored(args) => confirm_not_restored::run(args),
            Self::UnsafeRecover(args) => unsafe_recover::run(args),
            Self::Bench(args) => bench::run(*args),
        }
    }
}
