//! The storage engine: a write-ahead log (WAL) and a log-structured merge tree (LSM tree).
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
//! is ever repaired by guessing. After [`Error::Damaged`] the table's parity or a peer gives back the keys that are missing. After [`Error::Corrupt`]
//! the node moves both to its [`Quarantine`], and its peers send it a snapshot. It does the same after [`Error::Foreign`], for
//! every file says which cluster, shard and origin it belongs to.
//!
//! This is the store's interface. Tables, runs and compactions do not show in it.
//!
//! | To | Call |
//! | --- | --- |
//! | Read a key | [`Reader::get`], or a form of it that never waits |
//! | Read in order | [`Reader::elements`] of a collection, [`Reader::walk`] over all keys, [`Reader::due`] for deadlines |
//! | Write | [`Writer::write`], [`Writer::checkpoint`] |
//! | Copy or move slots, or back up | [`Reader::pin`], then [`Pinned::export`] or [`Pinned::link_into`] |
//! | Copy it all to a peer | [`Reader::export`], [`Reader::stage`], [`Writer::install`] |
//! | Find and mend damage | [`Reader::scrub`], [`Reader::repair`], [`Reader::answer_repair`] |

mod change_log;
mod compression;
mod data_dir;
mod error;
#[cfg(test)]
mod faults;
mod files;
mod folder;
mod identity;
mod label;
mod log;
mod parallel;
mod quarantine;
mod reserve;
mod spool;
mod store;
mod strays;

pub use change_log::{ChangeLog, Gap};
pub use data_dir::{DataDir, Loaded, ORIGIN_NOTE};
pub use error::Error;
pub use identity::{IDENTITY, format};
pub use log::Log;
pub use quarantine::{Quarantine, Quarantined};
pub use reserve::Reserve;
pub use spool::Spool;
pub use store::{
    Census, Direction, FlushSize, Growth, KeySnapshot, LocalTables, MAX_PATCH_BYTES, Pinned, Reader, Repairs,
    Skipped, StagedSnapshot, Upbringing, Writer, last_filter_word, parity_counterpart,
};
