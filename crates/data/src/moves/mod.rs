//! Moving slots from one shard, the **source**, to another, the **target**.
//!
//! Each step of a move is a transaction with one [`Control`](crate::Control). Controls change the [`ShardState`], which alone says what a shard
//! serves. The source changes nothing in a range once that is sealed, and the target serves nothing before the flip. A cancel and a
//! flip conflict, so only one of them succeeds. So every transaction locks the one live copy of its keys and tokens.
//!
//! A move covers a span of slots, and takes those that the source owns. Any shard may own the others, and goes on serving them.

mod ownership;
mod steps;

pub use self::ownership::{Leftovers, Move, Ownership, ShardState};
