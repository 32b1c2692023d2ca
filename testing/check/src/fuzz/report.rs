//! What the fuzzer did and found.

use super::bystander::Waits;
use crate::{Hindrance, Violation};
use std::collections::BTreeMap;
use std::fmt;

/// Errors are told apart by this many words.
pub(super) const ERROR_WORDS: usize = 12;

/// What one round did, or several together.
#[derive(Clone, Debug, Default)]
pub struct FuzzReport {
    /// The attacks, in words.
    pub attacks: Vec<String>,
    /// What the attackers sent.
    pub sent_bytes: u64,
    /// What they got back.
    pub received_bytes: u64,
    /// Their replies: how many were no error, and how many began with each error.
    pub replies: BTreeMap<String, u64>,
    /// How the bystanders fared.
    pub waits: Waits,
    /// How much the machine was in the way.
    pub hindrance: Hindrance,
    /// The rounds whose waits and elections were judged.
    pub timed_rounds: u64,
    /// The elections won.
    pub elections: u64,
    /// The most that any node has had resident since it started.
    pub peak_memory_bytes: u64,
    /// The most that the cluster's folder held at the end of a round.
    pub peak_disk_bytes: u64,
    /// What went wrong.
    pub violations: Vec<Violation>,
}

impl FuzzReport {
    pub(super) fn count_reply(&mut self, error: Option<&str>, count: u64) {
        let words = error.unwrap_or("no error").split(' ').filter(|word| word.parse::<u64>().is_err());
        *self.replies.entry(words.take(ERROR_WORDS).collect::<Vec<_>>().join(" ")).or_default() += count;
    }

    /// Takes in another round.
    pub fn add(&mut self, other: Self) {
        self.attacks.extend(other.attacks);
        self.sent_bytes += other.sent_bytes;
        self.received_bytes += other.received_bytes;
        other.replies.into_iter().for_each(|(kind, count)| *self.replies.entry(kind).or_default() += count);
        self.waits.add(&other.waits);
        self.hindrance.add(other.hindrance);
        self.timed_rounds += other.timed_rounds;
        self.elections += other.elections;
        self.peak_memory_bytes = self.peak_memory_bytes.max(other.peak_memory_bytes);
        self.peak_disk_bytes = self.peak_disk_bytes.max(other.peak_disk_bytes);
        self.violations.extend(other.violations);
    }
}

impl fmt::Display for FuzzReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [sent, received, memory, disk] =
            [self.sent_bytes, self.received_bytes, self.peak_memory_bytes, self.peak_disk_bytes]
                .map(|n| n >> 20);
        let (replies, elections) = (self.replies.values().sum::<u64>(), self.elections);
        write!(
            f,
            "{sent} MiB sent, {received} MiB in {replies} replies; {}; {}; ",
            self.waits, self.hindrance
        )?;
        write!(f, "{elections} elections; at most {memory} MiB in a node, {disk} MiB on disk")
    }
}
