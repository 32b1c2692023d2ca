//! What Skein stores, and what a transaction does to it.
//!
//! A [`Transaction`] is a list of [`Step`]s, each one operation on one key. It is cut into a [`Part`] for
//! each shard that it touches. A shard [`certify`]s its part and arrives at a [`Verdict`]; the verdicts of
//! all shards combine into the client's [`Answer`]; and each shard then [`replay`]s its part in the light of
//! that answer.
//!
//! Everything here is a pure function of its arguments, which is what lets every replica reach the same
//! state from the same log.

mod answer;
mod blob;
mod claim;
mod cost;
mod execute;
mod executor;
mod expiry;
mod guess;
mod hash;
mod key;
pub mod limits;
mod map;
mod msetnx;
mod op;
mod record;
mod rights;
pub mod script;
mod step_encoding;
mod token;
mod transaction;
mod walk;

pub use answer::{Answer, Output, Rejection, RetryReason, StepError, Verdict};
pub use blob::Blob;
pub use claim::{Claim, EscrowBounds};
pub use cost::{Budget, Cost};
pub use execute::{Applied, View, Write, apply, apply_alone, certify, replay, run_within};
pub use expiry::{Deadline, Due, ExpireIf, ExpiryOp, ShardTime};
pub use guess::Guess;
pub use hash::{Fields, Hash, HashOp, Page};
pub use key::{Key, SLOTS, ShardId, SlotMap, Space, slot_of};
pub use map::{MapStore, Records};
pub use msetnx::MsetnxOp;
pub use op::{Condition, Op};
pub use record::{Record, Timestamp, Value, ValueType, Version, parse_integer};
pub use rights::Rights;
pub use token::{Token, TokenRecord, TokenUse, TokenWindow};
pub use transaction::{Part, Step, Transaction};
pub use walk::{CURSOR_BITS_IN_SLOT, Walk, WalkResult, cursor_at};

/// A hash map that iterates in the same order on every run, so that a simulation replays exactly.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
