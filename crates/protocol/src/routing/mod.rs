//! Finding each shard's leader, and keeping an eye on it. A wrong guess here costs time, never a right answer.
//!
//! - [`directory`] knows where to send a part, and searches for a leader that has gone silent.
//! - [`missing`] complains to a shard whose followers answer while its leader does not.
//! - [`regression`] notices a new leader that lacks committed blocks.
//! - [`gossip`] spreads who leads each shard, for clients that ask for the slot map.

mod directory;
mod gossip;
mod missing;
mod regression;

pub(crate) use directory::Directory;
pub(crate) use gossip::Gossip;
pub(crate) use regression::LogWatch;
