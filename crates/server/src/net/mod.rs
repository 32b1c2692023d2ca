//! Sockets, and the links to other nodes.

mod bulk;
pub(crate) mod config_fetch;
pub(crate) mod connector;
mod frame;
mod learners;
pub(crate) mod length_prefix;
mod link_task;
pub(crate) mod local_users;
mod names;
pub(crate) mod open_files;
pub(crate) mod overload;
mod peeking;
mod peers;
pub(crate) mod preauth;
pub(crate) mod revocations;
pub(crate) mod sending;
pub(crate) mod socket;
pub(crate) mod tcp_state;

pub(crate) use link_task::LinkTask;
pub(crate) use peers::{Links, PeerEvent, Peers};
