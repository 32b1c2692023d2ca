//! Tools that deploy, run and query a cluster from outside.
//!
//! - A [`RemoteCluster`] queries the nodes of any cluster.
//! - A [`LocalCluster`] runs a whole cluster on this machine, one process for each node, and injects [`Fault`]s.
//! - A [`Deployment`] lays one out over many machines, and [`add_successor`] replaces a node by a new server.
//! - A [`RollingRestart`] restarts the nodes of either kind of cluster while it serves.
//! - [`format_folder`] prepares the folders that found a new one, and [`origin`] restarts a shard that has lost them.
//!
//! All calls are blocking, have timeouts, and may be made from any thread.

mod addresses;
pub mod balance;
mod confirmation;
mod deploy;
mod error;
mod folder;
mod generation;
mod growth;
mod local;
pub mod origin;
mod remote;
mod replacement;
mod restart;
mod target;

pub use confirmation::Confirmation;
pub use deploy::{Deployment, Host, Spare, format_folder};
pub use error::Error;
pub use folder::{CONFIG_FILE, identities, issue_certificate, note_restored, publish_trust, retire_spare_of};
pub use generation::made_at;
pub use growth::{Growth, update_folder};
pub use local::{Fault, Guard, LocalCluster, Ports, SiteFault, Spec, stop_when_orphaned};
pub use remote::{Answers, ClusterStatus, NodeReport, RemoteCluster, ShardStatus, Shards, Stuck, Turn, resp};
pub use replacement::{
    Start, add_successor, add_successor_if, cancel_learner, keys_of_successor, promote_learner,
    record_successors, retire_predecessors, successors_of,
};
pub use restart::{Restarted, RollingRestart};
pub use skein_config::{
    Address, Config, FolderId, LeadPreference, MAX_ID_BYTES, NodeConfig, Origin, ShardConfig, Zone,
    is_same_host,
};
pub use skein_format::{LearnerState, MoveOrder, MoveReport, NodeId, Order, Role};
pub use skein_monitoring::{NodeStatus, Release, StoreStatus};
pub use skein_trust::{Authority, Credentials, PasswordChange, durably};
pub use target::Target;
