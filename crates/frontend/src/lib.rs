//! A node's client connections, between their sockets and its replica.
//!
//! This crate has no I/O, thread or clock of its own. The server gives it real [`Socket`]s and a [`Host`], and the
//! simulator gives it simulated ones. Both then call [`Clients::turn`].
//!
//! - `clients` decides which connection is served next, and tracks its requests until they are answered.
//! - `connection` moves one client's bytes between its socket and its [`Session`](skein_commands::Session).
//! - `stamps` bounds the age of each command, so that a write without a token takes effect soon or never.
//! - `tokenless` says when the node may hang up on such writes.
//! - `memory` and `eviction` protect the node from clients that hold too much, or for too long.

mod clients;
mod connection;
mod delay;
mod eviction;
mod host;
mod memory;
mod open_wait;
mod open_walk;
mod read_ahead;
mod socket;
mod stamps;
mod tokenless;
mod traffic;

pub use clients::{Clients, Closing, Completion, Reply, Settings};
pub use connection::Accepted;
pub use delay::DelayLine;
pub use eviction::LOGIN_TIMEOUT;
pub use host::{Host, Permit};
pub use memory::ClientMemory;
pub use open_wait::WaitChange;
pub use socket::{Progress, READ_BYTES, Socket};
pub use stamps::MAX_AGE_US;
pub use traffic::ClientTraffic;
