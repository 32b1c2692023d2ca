//! How a hash's fields are spread over pages: linear hashing.
//!
//! The lowest bits of a field's hash are the number of its page. A hash grows by splitting one page at a time, in a
//! fixed order, so the number of pages is all that it takes to find a field, and no step touches more than a few.
//!
//! A page is always written as it comes into use, and never read after it has gone out of use. So nobody need
//! remove the pages of a hash that is deleted or overwritten: see [`Hash::needs_page`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::draft::Draft;
use crate::limits::{FIELD_OVERHEAD_BYTES, MAX_VALUE_BYTES};
use crate::{Blob, Fault, Key, Output, Record, Space, Value, View};

/// A hash has about one page for this many bytes, and up to this size has none.
const PAGE_BYTES: u64 = 1 << 10;
/// Only large fields whose names were chosen to collide make a page this large.
const MAX_PAGE_BYTES: usize = 64 * MAX_VALUE_BYTES;

/// Fields and their values, in the order of their names.
pub type Page = Vec<(Blob, Blob)>;

/// What a hash keeps under its own key. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash {
    pub(super) fields: u64,
    /// Of all fields, each with its overhead.
    pub(super) bytes: u64,
    pages: u32,
    /// All fields, if there are no pages.
    inline: Page,
}

impl Hash {
    /// The key of the hash that a page belongs to, and the page's number, given the name of the page's key.
    pub fn in_page_name(name: &[u8]) -> (&[u8], u32) {
        let (owner, number) = name.split_last_chunk().expect("a page's name ends in its number");
        (owner, u32::from_be_bytes(*number))
    }

    /// Whether the page called `name` is still of use. `find` looks up the key that it was written for.
    pub fn needs_page<E>(
        name: &[u8],
        find: impl FnOnce(&Key) -> Result<Option<Record>, E>,
    ) -> Result<bool, E> {
        let (owner, number) = Self::in_page_name(name);
        let owner = find(&Key::data(owner))?.map(|record| record.value);
        Ok(matches!(owner, Some(Value::Hash(hash)) if number < hash.pages))
    }

    /// The page at `cursor`, and as many after it as hold about this many fields.
    pub(super) fn pages_from(&self, key: &Key, cursor: u32, fields: u64) -> Vec<Key> {
        let pages = u64::from(self.pages);
        let wanted = pages.min(1 + fields.saturating_mul(pages) / self.fields.max(1));
        let cursors =
            std::iter::successors(Some(cursor), |&at| Some(self.page_at(at).1).filter(|&next| next != 0));
        cursors.take(wanted as usize).map(|at| page_key(key, self.page_at(at).0)).collect()
    }

    /// The page at a cursor, and the cursor of the next page or else 0.
    fn page_at(&self, cursor: u32) -> (u32, u32) {
        let (number, bits) = self.locate(cursor.reverse_bits());
        (number, (cursor | u32::MAX >> bits).wrapping_add(1))
    }

    /// The page for a field's hash, and how many of that hash's bits chose it.
    fn locate(&self, hash: u32) -> (u32, u32) {
        let pages = self.pages.max(1);
        let bits = pages.ilog2();
        let low = hash & ((1 << bits) - 1);
        let is_split = low + (1 << bits) < pages;
        if is_split { (hash & (u32::MAX >> (31 - bits)), bits + 1) } else { (low, bits) }
    }
}

/// A hash while a step works on it.
pub(super) struct Opened<'d, 'a, V> {
    pub draft: &'d mut Draft<'a, V>,
    pub key: &'d Key,
    pub hash: Hash,
    pub changed: bool,
}

/// This is a stored format.
fn hash_of(key: &Key, field: &[u8]) -> u32 {
    xxh3_64_with_seed(field, xxh3_64(&key.name)) as u32
}

pub(super) fn cursor_of(key: &Key, field: &[u8]) -> u32 {
    hash_of(key, field).reverse_bits()
}

fn page_key(key: &Key, number: u32) -> Key {
    Key { space: Space::Page, name: [&key.name[..], &number.to_be_bytes()].concat().into() }
}

fn weight((name, value): &(Blob, Blob)) -> usize {
    name.len() + value.len() + FIELD_OVERHEAD_BYTES
}

/// The page that page `number` was split from.
fn parent(number: u32) -> u32 {
    number - (1 << number.ilog2())
}

impl<V: View> Opened<'_, '_, V> {
    fn read(&self, number: u32) -> Page {
        if self.hash.pages == 0 {
            return self.hash.inline.clone();
        }
        match self.draft.stored(&page_key(self.key, number)).map(|record| record.value) {
            Some(Value::Page(page)) => Arc::unwrap_or_clone(page),
            _ => panic!("page {number} of {:?} is missing", self.key),
        }
    }

    fn write(&mut self, number: u32, page: Page) {
        if self.hash.pages == 0 {
            self.hash.inline = page;
        } else {
            self.draft
                .written
                .insert(&page_key(self.key, number), Some(Value::Page(Arc::new(page)).unversioned()));
        }
    }

    pub fn get(&self, name: &Blob) -> Option<Blob> {
        let page = self.read(self.hash.locate(hash_of(self.key, name)).0);
        page.into_iter().find_map(|(other, value)| (other == *name).then_some(value))
    }

    /// Sets or removes a field, and returns whether it existed.
    pub fn put(&mut self, name: &Blob, value: Option<Blob>) -> Result<bool, Fault> {
        let number = self.hash.locate(hash_of(self.key, name)).0;
        let mut page = self.read(number);
        let found = page.binary_search_by(|(other, _)| other.cmp(name));
        if let Ok(at) = found {
            self.hash.bytes -= weight(&page.remove(at)) as u64;
            self.hash.fields -= 1;
        }
        if let Some(field) = value.map(|value| (name.clone(), value)) {
            self.hash.bytes += weight(&field) as u64;
            self.hash.fields += 1;
            page.insert(found.unwrap_or_else(|at| at), field);
            if page.iter().map(weight).sum::<usize>() > MAX_PAGE_BYTES {
                return Err(Fault::ValueTooLarge);
            }
        }
        self.write(number, page);
        self.resize();
        self.changed = true;
        Ok(found.is_ok())
    }

    /// Moves toward the right number of pages, fast enough to keep up with a change in the number of fields.
    fn resize(&mut self) {
        let wanted = self.hash.fields.min(self.hash.bytes.div_ceil(PAGE_BYTES));
        if self.hash.pages == 0 && self.hash.bytes > PAGE_BYTES {
            let page = std::mem::take(&mut self.hash.inline);
            self.hash.pages = 1;
            self.write(0, page);
        }
        for _ in 0..2 {
            match u64::from(self.hash.pages) {
                pages @ 1.. if pages < wanted => self.split(),
                pages @ 2.. if pages > 2 * wanted => self.join(),
                _ => break,
            }
        }
    }

    fn split(&mut self) {
        let new = self.hash.pages;
        self.hash.pages += 1;
        let fields = self.read(parent(new)).into_iter();
        let (moved, kept): (Page, _) =
            fields.partition(|(name, _)| self.hash.locate(hash_of(self.key, name)).0 == new);
        self.write(parent(new), kept);
        self.write(new, moved);
    }

    fn join(&mut self) {
        let last = self.hash.pages - 1;
        let mut page = [self.read(parent(last)), self.read(last)].concat();
        page.sort_unstable();
        self.hash.pages = last;
        self.write(parent(last), page);
        self.draft.written.insert(&page_key(self.key, last), None);
    }

    /// A cursor is a hash with its bits reversed. In that order each page is one stretch, and a split only cuts a
    /// stretch in two, so a cursor keeps its meaning however the hash changes.
    pub fn scan(&self, mut cursor: u32, count: usize, most_bytes: usize) -> Output {
        let (mut fields, mut bytes) = (Page::new(), 0);
        let next = 'pages: loop {
            let (number, next_page) = self.hash.page_at(cursor);
            let placed = |field: (Blob, Blob)| (cursor_of(self.key, &field.0), field);
            let mut page: Vec<_> = self.read(number).into_iter().map(placed).collect();
            page.sort_unstable_by_key(|(at, _)| *at);
            for (at, field) in page.into_iter().skip_while(move |(at, _)| *at < cursor) {
                if bytes >= most_bytes && at > cursor {
                    break 'pages at;
                }
                (cursor, bytes) = (at, bytes + weight(&field));
                fields.push(field);
            }
            cursor = next_page;
            if cursor == 0 || fields.len() >= count || bytes >= most_bytes {
                break cursor;
            }
        };
        fields.sort_unstable();
        Output::Fields { next, fields }
    }
}
