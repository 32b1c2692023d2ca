//! One node's part in Skein's commit protocol. [`skein_multicast`] has the rules that order and decide transactions. This crate
//! gives them a replicated log, locks, data and clients.
//!
//! A [`Replica`] is a state machine with no sockets, files, threads, clocks or randomness, so the simulator
//! runs the very code that serves clients. Its host feeds it [`Input`]s and [`Command`]s, lets it work with
//! [`take_turn`], and carries out the [`Effect`]s that it then returns. No rule's safety depends on
//! the time that the host reports.
//!
//! Read in this order:
//!
//! - `group` keeps one shard's log and clock the same on its replicas, and knows nothing of transactions.
//! - `learner` has the multicast draw final timestamps and outcomes from the messages that arrive.
//! - `delivery` is what a leader does with a part, and what every replica does with the log.
//! - `delegate` sends out the parts that `prepared` has split a client's transaction into, and waits for its outcome.
//! - `time` has the timers, and the clock by which keys expire.
//! - `active_expiry` has the delegate expire keys that nobody touches.
//! - `waiters` keeps leaders told of the clients that are blocked on their keys.
//! - `routing` finds each shard's leader.
//! - `carrying` has followers take packets off a leader that has too many.
//! - `replica` wires them together.
//! - `admission` is where a host keeps its clients' requests until the replica has time for them.

mod active_expiry;
mod admission;
mod arrivals;
mod carrying;
mod channels;
mod context;
mod delegate;
mod delivery;
mod effect;
mod effect_queue;
mod fetch;
mod geography;
mod group;
mod inspection;
mod lanes;
mod learner;
mod mark;
mod move_order;
mod mover;
mod outbox;
mod prepared;
mod provisional;
mod refusal;
mod replacing;
mod replica;
mod routing;
mod running;
mod settings;
mod status;
mod subscribers;
mod time;
mod transfer_reason;
mod waiters;
mod warming;

pub use admission::{Admission, TURN_REQUESTS};
pub use effect::{Effect, Event, Heard, ScanChunk, SpoolJob, SpoolRead, Ticket};
pub use fetch::{Fetch, Fetched};
pub use geography::{Geography, Location};
pub use group::Finding;
use inspection::Pending;
pub use inspection::{Inspection, Lag, Stuck, WaitReason};
pub use mark::Mark;
pub use move_order::MoveError;
pub use prepared::Prepared;
pub use refusal::Refusal;
pub use replica::{Command, Input, Readings, Replica, TurnEnd, take_turn};
pub use running::Running;
pub use settings::{Limits, PacketBudget, Settings, Timing};
pub use skein_format::*;
pub use skein_multicast::{Tally, Term, Testimony};
pub use status::{Shortfall, Stall, Status, Waiting};
pub use time::Now;
pub use time::clock_skew::MAX_CLOCK_SKEW_US;
pub use time::fixed_pace::FixedPace;
pub use time::machine_load::MachineLoad;
pub use time::pacing::Awaited;
pub use transfer_reason::TransferReason;
