//! The one moment by which a write without a token has its place in the order, or never gets one.
//!
//! It is fixed from the write's stamp, which is a time at which its client had not given up. Nothing can move it later. It follows no
//! round trip, no queue restarts it, and writes that travel together have the earliest of theirs.

use crate::{Op, Step};

/// How long after its stamp a small write's deadline is. The manual promises this figure.
pub const MAX_AGE_US: u64 = 2_000_000;

/// A large write gets this much longer for each byte, which lets it cross a link of 2 Mbit/s. The manual promises this too.
const TRANSFER_US_PER_BYTE: u64 = 4;

/// Up to this size a write is small.
const SMALL_BYTES: usize = 4 << 10;

/// A time on the monotonic clock of the write's node. The earlier of two is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteDeadline(u64);

impl WriteDeadline {
    /// For one command, block or script of so many [bytes](Self::bytes_of).
    pub fn new(stamp_us: u64, bytes: usize) -> Self {
        let transfer_us = if bytes > SMALL_BYTES { bytes as u64 * TRANSFER_US_PER_BYTE } else { 0 };
        Self(stamp_us + MAX_AGE_US + transfer_us)
    }

    /// The size of a write with these steps. What they only read or reply does not count. Nor does a script that has yet to run,
    /// for it may write far less than its arguments.
    pub fn bytes_of(steps: &[Step]) -> usize {
        let is_known_write = |step: &&Step| step.op.writes() && !matches!(step.op, Op::Eval(_));
        steps.iter().filter(is_known_write).map(Step::payload_bytes).sum()
    }

    /// How much these steps must get across a link before their deadline. That includes their scripts' arguments.
    pub fn carried_bytes(steps: &[Step]) -> usize {
        let bytes = |step: &Step| {
            let Op::Eval(eval) = &step.op else { return step.payload_bytes() };
            eval.words.iter().map(|word| word.len()).sum()
        };
        steps.iter().filter(|step| step.op.writes()).map(bytes).sum()
    }

    /// The same, but no later than `at_us`.
    #[must_use]
    pub fn no_later_than(self, at_us: u64) -> Self {
        Self(self.0.min(at_us))
    }

    /// It is 0 once the deadline has passed.
    pub fn left_us(self, now_us: u64) -> u64 {
        self.0.saturating_sub(now_us)
    }
}
