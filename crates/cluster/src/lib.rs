//! A cluster seen from outside.
//!
//! [`ClusterStatus`] asks every node of any cluster how it is, and [`discover`] finds the nodes from the
//! address of one. A [`LocalCluster`] runs a whole cluster on this machine, one process for each node, and
//! inflicts [`Fault`]s on it. A [`Deployment`] lays one out over many machines.
//!
//! Every call here blocks, none for long, and all may be made from any thread.

mod addresses;
mod deploy;
mod error;
mod folder;
mod http;
mod inquiry;
mod local;
mod remote;
pub mod resp;
mod status;
mod succession;

pub use deploy::{Deployment, Host};
pub use error::Error;
pub use folder::{CONFIG_FILE, certify};
pub use inquiry::{Inquiry, Stuck, hot_keys, stuck};
pub use local::{Fault, Guard, LocalCluster, Ports, Spec, stop_when_orphaned};
pub use remote::{discover, metrics, vouch};
pub use skein_server::{Address, Config, Delivery, NodeConfig, NodeStatus, Place, Role};
pub use skein_trust::{Authority, Credentials};
pub use status::{ClusterStatus, NodeReport, ShardStatus};
pub use succession::appoint;
