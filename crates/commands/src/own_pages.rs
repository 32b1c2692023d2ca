//! The pages of a restricted user's walk, as they would be if no other keys existed.
//!
//! A cursor is a hash of a key's name. So a page that ended where a shard's does would tell of a hidden key, and of how many came before it.

use skein_data::{Acl, Blob, SHORTEST_LEG, ValueType, Walk, WalkResult};

/// A page ends with the name that takes it past this size.
const ENOUGH_BYTES: usize = 1 << 20;

/// The readable keys that shards' pages have brought so far.
pub(crate) struct OwnPage {
    wanted: usize,
    /// Each with its cursor.
    keys: Vec<(u64, (Blob, ValueType))>,
    name_bytes: usize,
}

impl OwnPage {
    pub fn new(walk: &Walk) -> Self {
        let wanted = walk.names_wanted.unwrap_or(0).max(SHORTEST_LEG) as usize;
        Self { wanted, keys: Vec::new(), name_bytes: 0 }
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.keys[..]) + self.name_bytes
    }

    /// Takes a shard's page, and returns the user's once that is complete.
    pub fn add(&mut self, page: &WalkResult, walk: &Walk, acl: &Acl) -> Option<WalkResult> {
        for key @ (name, _) in page.keys.iter().filter(|(name, _)| acl.allows(name, false)) {
            self.keys.push((walk.database.cursor_of(name), key.clone()));
            self.name_bytes += name.len();
        }
        if self.keys.len() < self.wanted && self.name_bytes < ENOUGH_BYTES && page.next < walk.end {
            return None;
        }
        self.keys.sort_unstable_by(|one, other| (one.0, &one.1.0).cmp(&(other.0, &other.1.0)));
        let mut bytes = 0;
        let last = (1..).zip(&self.keys).find(|(count, (_, (name, _)))| {
            bytes += name.len();
            *count >= self.wanted || bytes >= ENOUGH_BYTES
        });
        let next = last.map_or(walk.end, |(_, (cursor, _))| cursor + 1);
        let keys = self.keys.drain(..).filter(|(cursor, _)| *cursor < next).map(|(_, key)| key).collect();
        Some(WalkResult { next, keys, source: page.source, ..WalkResult::default() })
    }
}
