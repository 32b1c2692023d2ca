//! Counting a candidate's promises.
//!
//! Among three replicas, a candidate and one promise are a majority, which holds the ballot at the instant of that
//! promise. Among five, the first promiser may lose its disk and [recover](super::recovery) from peers that have not
//! heard of the ballot, before the second one promises. So there the candidate asks twice, and counts the peers that
//! answer both times from the same process. At the instant of the second call they all held the ballot, and no
//! recovery can miss what a majority has held at one instant.

use crate::context::Context;
use crate::{BootId, MAX_REPLICAS, NodeId};

#[derive(Clone, Debug)]
pub(super) struct Promises {
    /// Calls are numbered from here, so that answers to a former process are not mistaken.
    origin: u64,
    calls: u64,
    promisers: [Option<Promiser>; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug)]
struct Promiser {
    boot_id: BootId,
    /// It held the ballot when each call after `heard` was made, up to `answered`.
    heard: u64,
    answered: u64,
}

impl Promises {
    pub fn new(own: BootId) -> Self {
        Self { origin: own, calls: 0, promisers: [None; MAX_REPLICAS] }
    }

    /// The number of a new call.
    pub fn call(&mut self) -> u64 {
        self.calls += 1;
        self.origin.wrapping_add(self.calls)
    }

    /// Records a promise. Returns true if it completes a majority, so that the second call should go out now.
    pub fn note(&mut self, from: NodeId, boot_id: BootId, call: u64, cx: &Context) -> bool {
        let (answered, was_enough) = (call.wrapping_sub(self.origin), self.is_majority(|_| true, cx));
        match &mut self.promisers[usize::from(from.replica)] {
            _ if answered > self.calls => {}
            Some(known) if known.boot_id == boot_id => known.answered = known.answered.max(answered),
            place => *place = Some(Promiser { boot_id, heard: self.calls, answered }),
        }
        !was_enough && self.is_majority(|_| true, cx)
    }

    pub fn has(&self, peer: NodeId) -> bool {
        self.promisers[usize::from(peer.replica)].is_some()
    }

    /// Whether a majority's promises can be relied on.
    pub fn is_complete(&self, cx: &Context) -> bool {
        if cx.settings.majority() <= 2 {
            return self.is_majority(|_| true, cx);
        }
        let mut calls = self.promisers.iter().flatten().map(|promiser| promiser.answered);
        calls.any(|call| self.is_majority(|promiser| promiser.heard < call && call <= promiser.answered, cx))
    }

    fn is_majority(&self, counts: impl Fn(&Promiser) -> bool, cx: &Context) -> bool {
        1 + self.promisers.iter().flatten().filter(|promiser| counts(promiser)).count()
            >= cx.settings.majority()
    }
}
