//! The threads that talk to clients.
//!
//! A busy shard's limit is its leader's event loop, so all that can be done before a request reaches the replica is
//! done here: the system calls, the parsing, fetching its keys into memory, and refusing it if there is no room.
//!
//! Passing a request between threads costs two wake-ups, which on a quiet node is more than all the rest. So the first
//! frontend shares the event loop's thread. When that gets busy its connections move to a frontend with a thread of its own, and
//! a frontend that gets busy opens yet another ([`balance`]). Connections that flood one of the first two leave
//! it at once, and stay away.

mod balance;
mod clients;
mod connection;
mod eviction;
mod frontends;
mod mail;
mod memory;
mod session_host;
mod slow_scripts;
mod thread;

pub(crate) use self::frontends::Frontends;
pub(crate) use self::mail::Closing;
pub(crate) use self::session_host::SessionHost;
pub(crate) use self::thread::{Frontend, Handles};
