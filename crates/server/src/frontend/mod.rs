//! Client connections.
//!
//! The leader's event loop limits a shard's throughput. So everything that can be done before a request reaches the
//! replica is done here: system calls, parsing, prefetching its keys, and refusing it if there is no room.
//!
//! A node has [`io_threads`](crate::Config::io_threads) frontends, which share the event loop's thread until that is busy. If that
//! setting is 0, it has a single one that stays there. Connections are assigned round-robin, and stay with their frontend.
//!
//! What a frontend does with its connections is in [`skein_frontend`]. Here are its sockets, its thread and its mail.

mod client_socket;
mod frontends;
mod mail;
mod newcomers;
mod session_host;
mod slow_scripts;
#[cfg(test)]
mod tests;
mod thread;
mod unconfirmed;

pub(crate) use self::slow_scripts::lower_priority;
pub(crate) use skein_frontend::Closing;

pub(crate) use self::frontends::Frontends;
pub(crate) use self::mail::FrontendMail;
pub(crate) use self::newcomers::Arrival;
pub(crate) use self::session_host::SessionHost;
pub(crate) use self::thread::{Frontend, Handles};
pub(crate) use self::unconfirmed::Unconfirmed;
