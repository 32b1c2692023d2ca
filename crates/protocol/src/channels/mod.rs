//! Publishing and subscribing, with nothing central.
//!
//! A leader logs a transaction's messages in the block of its delivery. Every replica keeps the latest committed ones in its
//! [`backlog`]. A node with subscribers is a [`listener`]: it [`polls`] the leaders of their slots, and keeps its own place in each log.
//! So it hears each message once and in order, whoever leads and wherever the slots move, or else knows that it has missed some.
//!
//! A leader that has restarted lacks the earlier messages, so the listener then **recalls** them from the other replicas.
//!
//! A leader logs keyspace events only while it knows of a subscriber, and then marks each delivery. So the log shows every **gap** in them,
//! whatever its reason, and a listener whose place is before one is told so.
//!
//! Subscribers are counted where their channels are. A node's [`reporter`] keeps each replica's [`registry`] up to date, and the leader's
//! [`counter`] answers from the [totals](crate::subscribers). Nobody is asked at that moment, and no delivery depends on a count.

mod backlog;
mod counter;
mod listener;
mod polls;
mod registry;
mod reporter;
mod table;

pub(crate) use self::backlog::Backlog;
pub(crate) use self::counter::Counter;
pub(crate) use self::listener::Listener;
pub(crate) use self::polls::HeldPolls;
pub(crate) use self::registry::Registry;
pub(crate) use self::reporter::Reporter;

/// A listener that has had no answer for this long asks for one.
const CHECK_US: u64 = 500_000;

/// The subscribers of a node that has not reported for this long no longer count.
const SILENCE_US: u64 = 10 * CHECK_US;
