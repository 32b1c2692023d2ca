//! The state of a `SCAN`, a `KEYS` or a `RANDOMKEY`.
//!
//! Shards only return pages of keys. `KEYS` and `RANDOMKEY` may need many pages, and their session asks for one after the
//! other. So what they have found counts as the connection's memory, and they stop when their client disconnects.

use skein_data::limits::MAX_OUTPUT_BYTES;
use skein_data::{Blob, Walk, WalkResult};

use crate::error::Error;
use crate::filter::Filter;
use crate::resp::Writer;

/// What each key counts for in the reply to `KEYS`, besides its name.
const KEY_OVERHEAD_BYTES: usize = 8;

/// `KEYS` looks at this many keys in each request.
pub(crate) const KEYS_PER_PAGE: u32 = 16 << 10;

pub(crate) struct KeyScan {
    goal: Goal,
    /// The request for the current page.
    walk: Walk,
    filter: Filter,
    found: Vec<Blob>,
    found_bytes: usize,
}

enum Goal {
    /// One page, and the cursor for the next.
    Page,
    All,
    /// Any key. The walk begins at a random cursor. If it finds none, it is followed by one over the cursors before that. A key
    /// that moves can escape both, so only a snapshot shows that there is none.
    Random {
        /// The walks that are left, the next one last.
        fallbacks: Vec<Walk>,
    },
}

impl KeyScan {
    pub fn page(walk: Walk, filter: Filter) -> Self {
        Self { goal: Goal::Page, walk, filter, found: Vec::new(), found_bytes: 0 }
    }

    pub fn all(walk: Walk, filter: Filter) -> Self {
        Self { goal: Goal::All, ..Self::page(walk, filter) }
    }

    pub fn random(walk: Walk) -> Self {
        let cursor = walk.visible_from(fastrand::u64(walk.cursor..walk.end.max(walk.cursor + 1)));
        let short = Walk { names_wanted: Some(1), ..walk.clone() };
        let goal =
            Goal::Random { fallbacks: vec![walk.at_one_instant(), Walk { end: cursor, ..short.clone() }] };
        Self { goal, ..Self::page(Walk { cursor, ..short }, Filter::default()) }
    }

    pub fn walk(&self) -> &Walk {
        &self.walk
    }

    /// Roughly the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        self.filter.size_bytes() + self.found_bytes + size_of_val(&self.found[..])
    }

    /// Takes a page, and returns whether another is needed. [`walk`](Self::walk) then asks for that.
    pub fn add_page(&mut self, page: &WalkResult) -> bool {
        let passes = self.filter.compile();
        for (name, _) in page.keys.iter().filter(|(name, kind)| passes(name, *kind)) {
            self.found_bytes += KEY_OVERHEAD_BYTES + name.len();
            self.found.push(name.clone());
        }
        (self.walk.cursor, self.walk.source) = (page.next, page.source);
        match &mut self.goal {
            Goal::Page => false,
            Goal::All => self.walk.cursor < self.walk.end && self.found_bytes <= MAX_OUTPUT_BYTES,
            Goal::Random { .. } if self.found.is_empty() && self.walk.cursor < self.walk.end => {
                // It has passed only deleted keys, and there may be many more.
                self.walk.names_wanted = Some(KEYS_PER_PAGE);
                true
            }
            Goal::Random { fallbacks } => {
                fallbacks.pop_if(|_| self.found.is_empty()).map(|walk| self.walk = walk).is_some()
            }
        }
    }

    /// Writes the reply, once it has all its pages.
    pub fn write<'a, 'w>(&self, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
        let Self { walk, found, .. } = self;
        match self.goal {
            Goal::Random { .. } if found.is_empty() => return out.null(),
            Goal::Random { .. } => return out.bulk(&found[fastrand::usize(..found.len())]),
            Goal::All if self.found_bytes > MAX_OUTPUT_BYTES => return out.error(&Error::TooManyKeys),
            Goal::All => {}
            Goal::Page => {
                let next = if walk.cursor < walk.end { walk.cursor } else { 0 };
                out.array(2).bulk(itoa::Buffer::new().format(next));
            }
        }
        found.iter().fold(out.array(found.len()), |out, name| out.bulk(name))
    }
}
