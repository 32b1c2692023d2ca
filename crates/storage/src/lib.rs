//! A node's disk.
//!
//! A replica keeps two things, and only one of them is on the path of a commit.
//!
//! - The [`Log`] holds what the protocol must not forget. Every save is one durable write.
//! - The store holds the keys and values that came of applying the log. It has no log of its own: a
//!   [`Writer`] changes it in memory, and now and then makes a *checkpoint*, which saves all changes so far
//!   together with the log position that they lead up to. After a crash the store is exactly at its last
//!   checkpoint, and the node applies the log again from there.
//!
//! Both live in a [`DataDir`]. Everything that is read from it is checked against a checksum, and nothing
//! is ever repaired by guessing: on [`Error::Corrupt`] the node moves both to its [`Quarantine`], and its
//! peers send it a snapshot ([`Reader::export`], [`Reader::stage`], [`Writer::install`]).

mod data_dir;
mod error;
mod files;
mod log;
mod quarantine;
mod reserve;
mod store;

pub use data_dir::{DataDir, Loaded};
pub use error::Error;
pub use log::Log;
pub use quarantine::{Quarantine, Quarantined};
pub use reserve::Reserve;
pub use store::{Reader, Skipped, Staged, Stock, Writer};
