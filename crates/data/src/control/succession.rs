//! The replacement of a server that a shard has agreed to.
//!
//! A replaced server can never rejoin, and a successor needs the other replicas to recover. So two replacements at once, each of which is
//! safe alone, can strand the shard's commits. Whoever starts a successor must first commit a claim here.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// A shard's open claim, if it has one. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Succession {
    /// Counts the changes, so that one which rests on checks from before another is refused.
    pub version: u32,
    /// It never expires, since its successor may start at any time. The leader closes it once that has recovered.
    pub claim: Option<Replacement>,
}

/// A server that is to take a replica's place.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacement {
    /// The place in the shard.
    pub replica: u8,
    /// The successor's.
    pub generation: u64,
    /// Its entry in the config.
    pub server: Arc<str>,
    /// A healer starts no operator's successor, which may be a learner that is being cancelled.
    pub is_of_healer: bool,
}

impl Succession {
    /// The state that follows this one, with that claim or none.
    pub fn next(&self, claim: Option<Replacement>) -> Self {
        Self { version: self.version.wrapping_add(1), claim }
    }

    /// Whether `next` may follow. An open claim can give way only to a later successor in the same place, which shuts the earlier out.
    pub fn leads_to(&self, next: &Self) -> bool {
        let claims = self.claim.as_ref().zip(next.claim.as_ref());
        next.version == self.version.wrapping_add(1)
            && claims
                .is_none_or(|(open, new)| new.replica == open.replica && new.generation > open.generation)
    }
}
