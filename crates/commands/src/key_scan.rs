//! The state of a `SCAN`, a `KEYS` or a `RANDOMKEY`.
//!
//! Shards only return pages of keys. `KEYS`, `RANDOMKEY` and a restricted user's `SCAN` may need many pages, and their session asks for one after the
//! other. So what they have found counts as the connection's memory, and they stop when their client disconnects.

use skein_data::limits::MAX_OUTPUT_BYTES;
use skein_data::{Blob, KeySource, Walk, WalkResult};

use crate::error::Error;
use crate::filter::Filter;
use crate::own_pages::OwnPage;
use crate::random_key::Draw;
use crate::resp::Writer;

/// What each key counts for in the reply to `KEYS`, besides its name.
const KEY_OVERHEAD_BYTES: usize = 8;

/// `KEYS` looks at this many keys in each request.
pub(crate) const KEYS_PER_PAGE: u32 = 16 << 10;

pub(crate) struct KeyScan {
    goal: Goal,
    /// The request for the current page.
    walk: Walk,
    pub filter: Filter,
    /// A restricted user's page, until it is complete.
    own_page: Option<Box<OwnPage>>,
    found: Vec<Blob>,
    found_bytes: usize,
}

enum Goal {
    /// One page, and the cursor for the next.
    Page,
    All,
    /// The number of those that pass the filter.
    Count(usize),
    Random(Box<Draw>),
}

impl KeyScan {
    pub fn page(walk: Walk, filter: Filter) -> Self {
        Self { goal: Goal::Page, walk, filter, own_page: None, found: Vec::new(), found_bytes: 0 }
    }

    pub fn all(walk: Walk, filter: Filter) -> Self {
        Self { goal: Goal::All, ..Self::page(walk, filter) }
    }

    pub fn count(walk: Walk, filter: Filter) -> Self {
        Self { goal: Goal::Count(0), ..Self::page(walk, filter) }
    }

    pub fn random(walk: Walk) -> Self {
        let (draw, first) = Draw::new(walk);
        Self { goal: Goal::Random(Box::new(draw)), ..Self::page(first, Filter::default()) }
    }

    pub fn walk(&self) -> &Walk {
        &self.walk
    }

    /// Roughly the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        let own_bytes = self.own_page.as_ref().map_or(0, |page| page.size_bytes());
        self.filter.size_bytes() + own_bytes + self.found_bytes + size_of_val(&self.found[..])
    }

    /// Takes a page, and returns whether another is needed. [`walk`](Self::walk) then asks for that.
    pub fn add_page(&mut self, page: &WalkResult) -> bool {
        let shows_page_ends = matches!(self.goal, Goal::Page | Goal::Random(_));
        let acl = self.filter.acl.as_ref().filter(|_| shows_page_ends && page.source == KeySource::Store);
        let Some(acl) = acl else { return self.take_page(page) };
        let mut own = self.own_page.take().unwrap_or_else(|| OwnPage::new(&self.walk).into());
        match own.add(page, &self.walk, acl) {
            Some(page) => self.take_page(&page),
            None => {
                (self.walk.cursor, self.walk.names_wanted) = (page.next, Some(KEYS_PER_PAGE));
                self.own_page = Some(own);
                true
            }
        }
    }

    fn take_page(&mut self, page: &WalkResult) -> bool {
        let passes = self.filter.compile();
        for (name, _) in page.keys.iter().filter(|(name, kind)| passes(name, *kind)) {
            self.found_bytes += KEY_OVERHEAD_BYTES + name.len();
            self.found.push(name.clone());
        }
        (self.walk.cursor, self.walk.source) = (page.next, page.source);
        match &mut self.goal {
            Goal::Page => false,
            Goal::All => self.walk.cursor < self.walk.end && self.found_bytes <= MAX_OUTPUT_BYTES,
            Goal::Count(count) => {
                (*count, self.found_bytes) = (*count + std::mem::take(&mut self.found).len(), 0);
                self.walk.cursor < self.walk.end
            }
            Goal::Random(draw) => {
                draw.next_walk(&self.walk, &mut self.found).map(|next| self.walk = next).is_some()
            }
        }
    }

    /// Writes the reply, once it has all its pages.
    pub fn write<'a, 'w>(&self, out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
        let Self { walk, found, .. } = self;
        match &self.goal {
            Goal::Random(draw) => return if let Some(key) = &draw.key { out.bulk(key) } else { out.null() },
            Goal::Count(count) => return out.integer(*count),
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
