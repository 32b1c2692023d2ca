//! Publishing and subscribing, with nothing central.
//!
//! A leader logs a transaction's messages in the block of its delivery. Every replica keeps the latest committed ones in its
//! [`backlog`]. A node with subscribers is a [`listener`]: it [`polls`] the leaders of their slots, and keeps its own place in each log.
//! So it hears each message once and in order, whoever leads and wherever the slots move, or else knows that it has missed some.
//!
//! A leader that has restarted lacks the earlier messages, so the listener then **recalls** them from the other replicas.

mod backlog;
mod listener;
mod polls;

pub(crate) use self::backlog::Backlog;
pub(crate) use self::listener::Listener;
pub(crate) use self::polls::HeldPolls;

/// A listener that has had no answer for this long asks for one.
const CHECK_US: u64 = 500_000;
