//! A cluster seen from outside.
//!
//! - A [`RemoteCluster`] asks the nodes of any cluster how they are.
//! - A [`LocalCluster`] runs a whole cluster on this machine, one process for each node, and inflicts [`Fault`]s on it.
//! - A [`Deployment`] lays one out over many machines, and [`add_successor`] gives a node's place to a new server.
//! - [`origin`] initializes a new one.
//!
//! Every call here blocks, none for long, and all may be made from any thread.

mod addresses;
mod deploy;
mod error;
mod folder;
mod local;
pub mod origin;
mod remote;
mod replacement;
mod target;

pub use deploy::{Deployment, Host};
pub use error::Error;
pub use folder::{CONFIG_FILE, issue_certificate};
pub use local::{Fault, Guard, LocalCluster, Ports, Spec, stop_when_orphaned};
pub use remote::{Answers, ClusterStatus, NodeReport, RemoteCluster, ShardStatus, Stuck, resp};
pub use replacement::add_successor;
pub use skein_server::{Address, Config, NodeConfig, NodeId, NodeStatus, Order, Role, ShardConfig};
pub use skein_trust::{Authority, Credentials};
pub use target::Target;
