//! A better guess than "absent", for a loop over keys that its node does not know.
//!
//! A script that adds up values fails on the first key that is guessed absent, so each round would find only one more. After
//! such a failure, a call on an unknown key is **imitated**: it gets the last true reply of the same place in the script. The
//! loop goes on, and shows which keys to fetch. An imitated call expects no result at all, so its run is certain to be stale.
//!
//! If the next key's name comes from the reply, imitating leads nowhere. So a run imitates a few calls, and more only as far as it
//! makes calls that the last run has imitated.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

/// A run imitates this many calls, times the square of the number that have proved useful.
const LEAST_CALLS: usize = 16;

/// The digests of the calls that a run has imitated.
pub type ImitatedCalls = BTreeSet<u64>;

/// The imitations of one run.
#[derive(Default)]
pub struct Imitator {
    earlier: ImitatedCalls,
    /// How many of those it has made again.
    useful: usize,
    /// In order, with any repeats.
    imitated: Vec<u64>,
    /// The last true reply at each place in the script.
    replies: BTreeMap<usize, Vec<u8>>,
}

fn digest(words: &[&[u8]]) -> u64 {
    let mut hasher = DefaultHasher::new();
    words.hash(&mut hasher);
    hasher.finish()
}

impl Imitator {
    /// `earlier` are the calls of the last run that imitated any.
    pub fn new(earlier: ImitatedCalls) -> Self {
        Self { earlier, ..Self::default() }
    }

    /// Notes the reply to a call that was no guess.
    pub(super) fn learn(&mut self, site: usize, words: &[&[u8]], reply: &[u8]) {
        self.useful += usize::from(self.earlier.remove(&digest(words)));
        reply.clone_into(self.replies.entry(site).or_default());
    }

    /// The reply for a call on an unknown key. The same call is not imitated twice in a row, since the script is going in a circle.
    pub(super) fn imitate(&mut self, site: usize, words: &[&[u8]]) -> Option<&[u8]> {
        let reply = self.replies.get(&site)?;
        let has_room = self.imitated.len() < LEAST_CALLS * self.useful.max(1).pow(2);
        let call = Some(digest(words)).filter(|call| has_room && self.imitated.last() != Some(call))?;
        self.imitated.push(call);
        Some(reply)
    }

    /// The calls that it has imitated.
    pub fn finish(self) -> ImitatedCalls {
        self.imitated.into_iter().collect()
    }
}
