//! The state that the parts of the nemesis share.

use crate::Violation;
use crate::fault_log::InjectedFault;
use crate::history::Clock;
use fastrand::Rng;
use skein_cluster::{Fault, LocalCluster, NodeId};
use skein_data::ShardId;
use std::path::PathBuf;
use std::process::Child;
use std::sync::Arc;
use std::time::Duration;

pub(super) const FAULT_DURATION_US: std::ops::Range<u64> = 50_000..2_000_000;

pub(super) const STATUS_PATIENCE: Duration = Duration::from_millis(100);

pub struct Nemesis<'a> {
    /// The cluster, including every replacement so far.
    pub cluster: Arc<LocalCluster>,
    pub(super) maintenance: Maintenance,
    pub resizer: Option<Resizer>,
    pub(super) clock: &'a Clock,
    pub(super) rng: Rng,
    pub(super) old_disks: PathBuf,
    pub(super) next_fault_us: u64,
    /// For each shard.
    pub(super) bad_disks: Vec<Option<BadDisk>>,
    /// The nodes that have a fault now, with its index in `fault_log`.
    pub(super) faulty: Vec<(NodeId, usize)>,
    pub fault_log: Vec<InjectedFault>,
    /// Nodes that stopped unexpectedly.
    pub crashes: Vec<Violation>,
}

/// A shard's one bad disk.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum BadDisk {
    /// Wiped or old. It is good again once the replica has recovered.
    Behind(NodeId),
    /// Damage can lie unread, and inject_random at any later time. So it counts as bad until we wipe it.
    Damaged(NodeId),
}

pub(super) struct Maintenance {
    /// A separate generator, so that a seed's faults do not depend on maintenance.
    pub rng: Rng,
    pub turns: u64,
    pub due_us: u64,
    pub predecessors: Vec<Predecessor>,
}

pub(super) struct Predecessor {
    /// As it was before the replacement.
    pub cluster: Arc<LocalCluster>,
    pub id: String,
    /// What brings it back, and when, until that has been done.
    pub remedy: Option<(Fault, u64)>,
}

pub struct Resizer {
    pub(super) program: PathBuf,
    pub(super) rng: Rng,
    pub(super) task: Option<Task>,
    /// The command that works on the task, and when it is to be killed.
    pub(super) running: Option<(Child, u64)>,
    /// The commands that have succeeded.
    pub done: Vec<&'static str>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Task {
    /// The new shard gets this number.
    Add(usize),
    Remove(ShardId),
    Move(u16, u16, ShardId),
    Rebalance,
}
