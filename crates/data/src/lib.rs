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
mod draft;
mod execute;
mod guess;
mod hash;
mod joint;
mod key;
mod lifetime;
pub mod limits;
mod map;
mod op;
pub mod planted;
pub mod xp;
mod record;
mod rights;
pub mod script;
mod step_encoding;
mod token;
mod transaction;
mod walk;

pub use answer::{Answer, Fault, Hitch, Output, Rejection, Verdict};
pub use blob::Blob;
pub use claim::{Claim, Swing};
pub use cost::{Budget, Cost};
pub use execute::{Applied, View, Write, apply, apply_alone, certify, replay, run_within};
pub use guess::Guess;
pub use hash::{Fields, Hash, HashOp, Page};
pub use joint::JointOp;
pub use key::{Key, SLOTS, ShardId, SlotMap, Space, slot_of};
pub use lifetime::{Deadline, Due, LifetimeOp, Only, ShardTime};
pub use map::{MapStore, Records};
pub use op::{Condition, Op};
pub use record::{Kind, Record, Stamp, Value, Version, parse_integer};
pub use rights::Rights;
pub use token::{Token, TokenRecord, TokenUse, TokenWindow};
pub use transaction::{Part, Step, Transaction};
pub use walk::{CURSOR_BITS_IN_SLOT, Walk, Walked, cursor_at};

/// A hash map that iterates in the same order on every run, so that a simulation replays exactly.
pub type Map<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
