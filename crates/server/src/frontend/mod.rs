//! Client connections.
//!
//! The leader's event loop limits a shard's throughput. So everything that can be done before a request reaches the
//! replica is done here: system calls, parsing, prefetching its keys, and refusing it if there is no room.
//!
//! A node has [`io_threads`](crate::Config::io_threads) frontends, each on its own thread, or a single one on the event
//! loop's thread if that is 0. Connections are assigned round-robin, and stay where they are. Within a frontend,
//! connections that ask for much work queue apart from the others, so a flood does not hold up other [`clients`].

mod clients;
mod connection;
mod eviction;
mod frontends;
mod mail;
mod memory;
mod newcomers;
mod open_walk;
mod session_host;
mod slow_scripts;
mod thread;
mod tokenless;

pub(crate) use self::frontends::Frontends;
pub(crate) use self::mail::{Closing, FrontendMail};
pub(crate) use self::session_host::SessionHost;
pub(crate) use self::thread::{Frontend, Handles};
