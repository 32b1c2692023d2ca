//! Runs, and the names of their objects in [a place](crate::archive).

use serde::{Deserialize, Serialize};

use crate::progress::now_ms;

pub(crate) const RUNS: &str = "runs";
pub(crate) const FINISHED: &str = "finished";
const CLOSED: &str = "closed";
const PRUNED: &str = "pruned";

/// A Unix time in milliseconds, and then some random bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunId(pub u64);

impl RunId {
    pub fn new() -> Self {
        const RANDOM_BITS: u32 = 20;
        Self(now_ms() << RANDOM_BITS | fastrand::u64(..1 << RANDOM_BITS))
    }

    pub fn folder(self) -> String {
        format!("{RUNS}/{:016x}", self.0)
    }

    pub fn parse(name: &str) -> Option<Self> {
        u64::from_str_radix(name, 16).ok().map(Self)
    }

    pub fn heads(self) -> String {
        self.folder() + "/heads"
    }

    /// They are numbered from 1. Number 0 is the only head of version 1 of the format.
    pub fn head(self, number: u32) -> String {
        if number == 0 { self.folder() + "/head" } else { format!("{}/{number:08}", self.heads()) }
    }

    pub fn finishing(self, head: u32) -> String {
        format!("{FINISHED}/{:016x}-{head}", self.0)
    }

    pub fn base(self) -> String {
        self.folder() + "/base"
    }

    pub fn outdating(self, base: Self) -> String {
        format!("{}/outdates/{:016x}", self.folder(), base.0)
    }

    pub fn closing(self) -> String {
        format!("{CLOSED}/{:016x}", self.0)
    }

    pub fn pruning(self) -> String {
        format!("{PRUNED}/{:016x}", self.0)
    }

    pub fn rows(self, slot: u16, attempt: u32, number: u32) -> String {
        format!("{}/rows/{slot:05}-{attempt}-{number}", self.folder())
    }

    pub fn tails(self) -> String {
        self.folder() + "/tails"
    }

    pub fn tail(self, number: u32) -> String {
        format!("{}/{number:08}", self.tails())
    }

    pub fn segment(self, number: u32) -> String {
        format!("{}/changes/{number:08}", self.folder())
    }
}
