//! The Rust client for Skein.
//!
//! Any Redis client can talk to Skein. This one adds what they lack: it goes straight to the leader of a
//! request's first key, keeps thousands of requests in flight on one connection, follows a failover within
//! milliseconds, and sends every write under a `ONCE` token, so that it can resend until it *knows* what
//! happened. There is no "timed out, maybe applied" among its [`Error`]s.
//!
//! ```no_run
//! use skein_client::{Client, Command, Outcome, Transaction};
//!
//! # async fn book() -> Result<(), skein_client::Error> {
//! let client = Client::connect(["127.0.0.1:6379"]).await?;
//! client.set("wallet:{ada}", "500").await?;
//!
//! let booking = Transaction::new()
//!     .require_absent("seat:{night-mail}:12")
//!     .require_at_least("wallet:{ada}", 80)
//!     .set("seat:{night-mail}:12", "ada")
//!     .add("wallet:{ada}", -80);
//! match client.commit(&booking).await? {
//!     Outcome::Committed(_) => println!("booked"),
//!     Outcome::Declined { step: 0 } => println!("the seat is taken"),
//!     Outcome::Declined { .. } => println!("not enough money"),
//!     Outcome::DeclinedInScript { .. } => unreachable!("there is no script"),
//!     Outcome::Conflict => println!("somebody closed the token"),
//! }
//!
//! let [seat, wallet] = &client.mget(["seat:{night-mail}:12", "wallet:{ada}"]).await?[..] else { panic!() };
//! println!("{seat:?} {wallet:?}");
//!
//! // Any other command, applied exactly once.
//! let visits = client.write(Command::new("INCRBY").key("visits").integer(1)).await?;
//! # Ok(()) }
//! ```
//!
//! A [`Script`] reads and decides at the node, which saves the round trip of a read before the transaction.
//!
//! The [`feed`] has every transaction that changes anything, for services that must react to them.
//!
//! For a locked cluster, use [`Client::connect_as`] with a user's [`Credentials`].
//!
//! # How a request travels
//!
//! [`Client`] encodes it, and hands it to the *route* of its first key's shard. A route is a task that owns
//! one *link* to that shard's leader and every request in flight on it; routes share nothing, so one that is
//! stuck delays no other. When the link closes or falls silent, the route *searches* the shard's replicas for
//! the new leader and sends everything unanswered again. A `REFUSED` comes back to [`Client`], which backs
//! off and retries as long as the *budgets* of the request's shards allow.
//!
//! A client follows servers that are replaced, even while it is idle: its [`ClusterMap`] keeps one connection, and asks there once a second.
//! It shuns a node of another cluster, unless that has been rebuilt on the same addresses. Nodes of release 0.2 name no cluster.
//! If every server that it has heard of goes at once, as a cluster's only one does, requests are refused until its seed leads to a new one.
//!
//! A route that reads also connects to the shard's followers. They are *witnesses* that the leader still leads, which spares that a round trip.

mod budget;
mod by_shard;
mod client;
mod command;
mod connection;
mod contacts;
mod dialer;
mod encode;
mod error;
#[cfg(any(test, feature = "fake-cluster"))]
pub mod fake_cluster;
pub mod feed;
mod http;
mod link;
mod listing;
mod map;
mod reply;
mod route;
mod script;
mod search;
mod stagger;
#[cfg(test)]
mod tests;
mod transaction;
mod witnesses;

pub use client::{Client, DEFAULT_RETRY_TIMEOUT};
pub use command::Command;
pub use connection::{Connection, connect_from};
pub use error::Error;
pub use http::HttpConnection;
pub use map::ClusterMap;
pub use reply::Reply;
pub use script::Script;
pub use skein_data::Database;
pub use skein_trust::Credentials;
pub use transaction::{Outcome, Token, Transaction};
