//! The atomic multicast (Skeen's algorithm): computing final timestamps and outcomes from the proposals, acks and
//! votes that a node has received.
//!
//! Each destination proposes a timestamp, and the largest, S, is the transaction's place in the order. The danger
//! is a leader that dies: its successor might propose again, differently, or slip another transaction in below
//! S. So S is **final** only when, for every destination, a majority has acked, under the proposal's ballot,
//! both the proposal's block and a clock of at least S. Every later leader then inherits the proposal and
//! starts above S. The acks are those that Paxos needs anyway, which is why ordering costs no extra round.
//!
//! A leader votes as soon as it has all proposals, before S is final. The vote **counts** once its S turns out
//! final with the voter's own ballot among the evidence. So votes and acks travel side by side, and the
//! outcome is known at the same moment as the final timestamp.

mod learner;
mod quorum;

pub(crate) use learner::{Learned, Learner};
