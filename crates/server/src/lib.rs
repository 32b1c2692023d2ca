//! One Skein node.

mod config;
mod status;

pub use config::{Address, ClusterId, Config, ConfigError, Delivery, NodeConfig, Place, ShardConfig};
pub use status::{NodeStatus, Role};
