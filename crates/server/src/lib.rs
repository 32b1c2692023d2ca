//! One Skein node: the protocol's [`Replica`](skein_protocol::Replica), given sockets, disks and clocks.
//!
//! ```text
//!  clients ◀──▶ frontends ◀─┐                       ┌─▶ log writer (skein_disk)    the log: one durable write at a time
//!                       ├──▶ event_loop ────────┤
//!  peers ◀───▶ net ◀────┘    (owns the replica) └─▶ applier (skein_disk)  the store: deliveries and checkpoints
//!
//!  the calling thread: run (listening, signals), net::handshake (dialling), http, monitoring
//! ```
//!
//! The event loop is the only thread that touches the replica. It takes all the input there is, lets the replica
//! work once, and then writes once to each socket that has something to say. So batches grow by themselves with
//! the load, and cost nothing when the node is idle. Whatever can block is done by other threads, which report
//! back by `mail`. What they all share is the `node`. The first frontend shares the loop's thread, and
//! further frontends take `turns` as that does. So does the thread to which a loop near its limit lends its `net::links`.

mod clock;
mod config;
mod error;
mod event_loop;
mod frontend;
mod http;
mod interrupts;
mod mail;
mod mailbox;
mod monitoring;
mod net;
mod node;
mod run;
mod turns;

pub use config::{Address, ClusterId, Config, ConfigError, NodeConfig, Security, ShardConfig};
pub use error::Error;
pub use http::origin::Origin;
pub use monitoring::hot_keys::HotKey;
pub use monitoring::latency::LatencyHistogram;
pub use monitoring::status::{Follower, NodeStatus, Recent};
pub use monitoring::stuck::StuckTransaction;
pub use run::run;
pub use skein_protocol::Order;
pub use skein_protocol::{Generation, NodeId, Role};
