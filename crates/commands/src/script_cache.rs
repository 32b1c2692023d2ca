//! The scripts that a node knows by their SHA-1. As in Redis, they are neither replicated nor saved.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::RwLock;
use skein_data::Blob;

use crate::error::Error;
use crate::hot_keys::HotKeys;
use crate::limits::MAX_CACHED_SCRIPT_BYTES;

/// What an entry takes besides its source.
const ENTRY_BYTES: usize = 128;

/// One node's scripts, which all its connections share.
#[derive(Debug, Default)]
pub struct ScriptCache {
    scripts: RwLock<Scripts>,
    /// The keys that have lately changed under them.
    pub hot_keys: HotKeys,
}

#[derive(Debug, Default)]
struct Scripts {
    by_sha1: BTreeMap<[u8; 20], Cached>,
    /// Those that came with `EVAL`, and those that came with `SCRIPT LOAD`, the oldest first. A client that makes up a new
    /// script for each request must not push out the others, so the first kind is evicted first.
    arrivals: [VecDeque<[u8; 20]>; 2],
    bytes: usize,
}

#[derive(Clone, Debug)]
pub(crate) struct Cached {
    pub source: Blob,
    pub has_written: bool,
}

impl ScriptCache {
    pub(crate) fn get(&self, sha1: &[u8; 20]) -> Option<Cached> {
        self.scripts.read().by_sha1.get(sha1).cloned()
    }

    /// Fails if another script has this SHA-1. Such pairs can be made, and the one must not run in place of the other, nor
    /// get its saved answer. The other may be on another node, so a script that bears the marks of a collision attack fails too.
    pub(crate) fn insert(&self, sha1: [u8; 20], source: &[u8], is_loaded: bool) -> Result<Cached, Error> {
        let is_crafted = || sha1_checked::Sha1::try_digest(source).has_collision();
        let cached = self.get(&sha1).or_else(|| (!is_crafted()).then(|| self.add(sha1, source, is_loaded)));
        let same = cached.filter(|cached| cached.source[..] == *source);
        same.ok_or(Error::Invalid("another script has the same SHA-1; change this one"))
    }

    fn add(&self, sha1: [u8; 20], source: &[u8], is_loaded: bool) -> Cached {
        let cached = Cached { source: Blob::new(source), has_written: false };
        let scripts = &mut *self.scripts.write();
        if scripts.by_sha1.insert(sha1, cached.clone()).is_none() {
            scripts.bytes += source.len() + ENTRY_BYTES;
            while scripts.bytes > MAX_CACHED_SCRIPT_BYTES
                && let Some(oldest) = scripts.arrivals.iter_mut().find_map(VecDeque::pop_front)
            {
                let evicted = scripts.by_sha1.remove(&oldest).expect("every arrival is listed once");
                scripts.bytes -= evicted.source.len() + ENTRY_BYTES;
            }
            scripts.arrivals[usize::from(is_loaded)].push_back(sha1);
        }
        cached
    }

    pub(crate) fn note_written(&self, sha1: &[u8; 20]) {
        if let Some(cached) = self.scripts.write().by_sha1.get_mut(sha1) {
            cached.has_written = true;
        }
    }

    pub(crate) fn clear(&self) {
        *self.scripts.write() = Scripts::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn made_up_scripts_push_out_each_other_and_not_those_that_were_loaded() {
        let (cache, source) = (ScriptCache::default(), vec![b' '; MAX_CACHED_SCRIPT_BYTES / 10]);
        _ = cache.insert([0; 20], &source, true);
        (1..=50).for_each(|number| _ = cache.insert([number; 20], &source, false));
        let kept: Vec<_> = (0..=50).filter(|&number| cache.get(&[number; 20]).is_some()).collect();
        assert_eq!(kept, [0, 43, 44, 45, 46, 47, 48, 49, 50]);
    }

    #[test]
    fn a_script_is_not_taken_for_another_with_the_same_sha1() {
        let cache = ScriptCache::default();
        assert!(cache.insert([0; 20], b"return 1", false).is_ok());
        assert!(cache.insert([0; 20], b"return 2", false).is_err());
        assert!(cache.insert([0; 20], b"return 1", false).is_ok());
    }
}
