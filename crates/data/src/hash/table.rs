//! How a hash's fields are spread over records: linear hashing, with overflow records for large fields.
//!
//! The lowest bits of a field's hash are the number of its page. A hash grows by splitting one page at a time, in a
//! fixed order, so the number of pages is all that it takes to find a field, and no step touches more than a few.
//!
//! A large field has an **overflow record** of its own, and only that record's slot number in its page. So pages stay
//! small, and a step never copies a large field other than its own. Slots that fall free are chained into a free list.
//!
//! A page or a slot is always written as it comes into use, and never read after it has gone out of use. So nobody need
//! remove those of a hash that is deleted or overwritten: see [`Hash::needs_page`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::page::{Entry, Field, Page};
use crate::executor::Executor;
use crate::limits::FIELD_OVERHEAD_BYTES;
use crate::{Blob, Fields, Key, Output, Record, Space, StepError, Value, View};

/// A hash has about one page for this many bytes, and up to this size has none.
const PAGE_BYTES: u64 = 1 << 10;
/// A field whose name and value are longer than this together goes to an overflow record.
const MAX_SMALL_FIELD_BYTES: usize = 512;
/// A page has a few dozen fields at most, and two hardly ever share a cursor, unless their names were chosen to collide.
const MAX_PAGE_FIELDS: usize = 256;
const MAX_FIELDS_PER_CURSOR: usize = 8;
/// Overflow records are named like pages, with this added to the slot number.
const FIRST_SLOT: u32 = 1 << 31;

/// What a hash keeps under its own key. This is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hash {
    pub(super) fields: u64,
    /// Of all fields, each with its overhead.
    pub(super) bytes: u64,
    /// The same, without what is in overflow records.
    bytes_in_pages: u64,
    pages: u32,
    /// The overflow records, free ones included.
    slots: u32,
    first_free_slot: Option<u32>,
    /// All fields, if there are no pages.
    inline: Arc<Page>,
}

impl Hash {
    /// The key of the hash that a page belongs to, and the page's number, given the name of the page's key.
    pub fn in_page_name(name: &[u8]) -> (&[u8], u32) {
        let (owner, number) = name.split_last_chunk().expect("a page's name ends in its number");
        (owner, u32::from_be_bytes(*number))
    }

    /// Whether the page or overflow record called `name` is still of use. `find` looks up the key that it was written for.
    pub fn needs_page<E>(
        name: &[u8],
        find: impl FnOnce(&Key) -> Result<Option<Record>, E>,
    ) -> Result<bool, E> {
        let (owner, number) = Self::in_page_name(name);
        let Some(Value::Hash(hash)) = find(&Key::data(owner))?.map(|record| record.value) else {
            return Ok(false);
        };
        Ok(number.checked_sub(FIRST_SLOT).map_or(number < hash.pages, |slot| slot < hash.slots))
    }

    /// What all its fields count for as an output.
    pub fn output_bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn inline_bytes(&self) -> usize {
        self.inline.size_bytes()
    }

    /// Shows `look` the page at `cursor`, as many after it as hold about this many fields, and their overflow records from
    /// the cursor on. With no fields, only the overflow records at the cursor itself. Stops when `look` does.
    pub(super) fn prefetch(
        &self,
        key: &Key,
        cursor: u32,
        fields: u64,
        look: &mut impl FnMut(&Key) -> Option<Option<Record>>,
    ) -> Option<()> {
        let pages = u64::from(self.pages.max(1));
        let wanted = pages.min(1 + fields.saturating_mul(pages) / self.fields.max(1));
        let cursors =
            std::iter::successors(Some(cursor), |&at| Some(self.page_at(at).1).filter(|&next| next != 0));
        for at in cursors.take(wanted as usize) {
            let page = match self.pages {
                0 => self.inline.clone(),
                _ => match look(&page_key(key, self.page_at(at).0))?.map(|record| record.value) {
                    Some(Value::Page(page)) => page,
                    // The hash has changed since it was read.
                    _ => continue,
                },
            };
            let read = if fields == 0 { page.at(at) } else { page.seek(at)..page.entries.len() };
            for entry in &page.entries[read] {
                if let Field::Large { slot, .. } = entry.field {
                    look(&slot_key(key, slot))?;
                }
            }
        }
        Some(())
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

    fn count_in(&mut self, field: &Field) {
        self.fields += 1;
        self.bytes += (field.bytes() + FIELD_OVERHEAD_BYTES) as u64;
        self.bytes_in_pages += (field.bytes_in_page() + FIELD_OVERHEAD_BYTES) as u64;
    }

    fn count_out(&mut self, field: &Field) {
        self.fields -= 1;
        self.bytes -= (field.bytes() + FIELD_OVERHEAD_BYTES) as u64;
        self.bytes_in_pages -= (field.bytes_in_page() + FIELD_OVERHEAD_BYTES) as u64;
    }
}

/// A hash while a step works on it.
pub(super) struct OpenHash<'d, 'a, V> {
    pub executor: &'d mut Executor<'a, V>,
    pub key: &'d Key,
    pub hash: Hash,
    pub changed: bool,
}

/// A cursor is a hash with its bits reversed. In that order each page is one range, and a split only cuts a range in
/// two, so a cursor keeps its meaning however the hash changes. This is a stored format.
pub(super) fn cursor_of(key: &Key, field: &[u8]) -> u32 {
    (xxh3_64_with_seed(field, xxh3_64(&key.name)) as u32).reverse_bits()
}

fn page_key(key: &Key, number: u32) -> Key {
    Key { space: Space::Page, name: [&key.name[..], &number.to_be_bytes()].concat().into() }
}

fn slot_key(key: &Key, slot: u32) -> Key {
    page_key(key, FIRST_SLOT + slot)
}

/// The page that page `number` was split from.
fn parent(number: u32) -> u32 {
    number - (1 << number.ilog2())
}

impl<V: View> OpenHash<'_, '_, V> {
    fn load(&mut self, key: &Key) -> Result<Option<Value>, StepError> {
        match self.executor.stored(key)? {
            None if V::IS_PARTIAL => Err(StepError::PageUnknown),
            record => Ok(record.map(|record| record.value)),
        }
    }

    fn store(&mut self, key: &Key, value: Value) {
        self.executor.written.insert(key, Some(value.unversioned()));
    }

    fn read(&mut self, number: u32) -> Result<Arc<Page>, StepError> {
        if self.hash.pages == 0 {
            return Ok(self.hash.inline.clone());
        }
        match self.load(&page_key(self.key, number))? {
            Some(Value::Page(page)) => Ok(page),
            _ => panic!("page {number} of {:?} is missing", self.key),
        }
    }

    fn write(&mut self, number: u32, page: Arc<Page>) {
        if self.hash.pages == 0 {
            self.hash.inline = page;
        } else {
            self.store(&page_key(self.key, number), Value::Page(page));
        }
    }

    /// The field's name and value.
    fn open(&mut self, field: &Field) -> Result<(Blob, Blob), StepError> {
        match *field {
            Field::Small(ref name, ref value) => Ok((name.clone(), value.clone())),
            Field::Large { slot, .. } => match self.load(&slot_key(self.key, slot))? {
                Some(Value::LargeField(field)) => Ok(*field),
                _ => panic!("overflow record {slot} of {:?} is missing", self.key),
            },
        }
    }

    /// The place of a field in its page, and its value.
    fn find(&mut self, page: &Page, cursor: u32, name: &Blob) -> Result<Option<(usize, Blob)>, StepError> {
        for at in page.at(cursor) {
            let (other, value) = self.open(&page.entries[at].field)?;
            if other == *name {
                return Ok(Some((at, value)));
            }
        }
        Ok(None)
    }

    pub fn get(&mut self, name: &Blob) -> Result<Option<Blob>, StepError> {
        let cursor = cursor_of(self.key, name);
        let page = self.read(self.hash.page_at(cursor).0)?;
        Ok(self.find(&page, cursor, name)?.map(|(_, value)| value))
    }

    /// Sets or removes a field, and returns whether it existed.
    pub fn put(&mut self, name: &Blob, value: Option<Blob>) -> Result<bool, StepError> {
        let cursor = cursor_of(self.key, name);
        let number = self.hash.page_at(cursor).0;
        let mut page = self.read(number)?;
        let found = self.find(&page, cursor, name)?.map(|(at, _)| at);
        match found {
            Some(at) => self.discard(&page.entries[at].field),
            None if value.is_none() => return Ok(false),
            None if page.entries.len() >= MAX_PAGE_FIELDS
                || page.at(cursor).len() >= MAX_FIELDS_PER_CURSOR =>
            {
                return Err(StepError::FieldsCollide);
            }
            None => {}
        }
        let field = value.map(|value| self.make_field(name.clone(), value)).transpose()?;
        if self.hash.pages > 0 {
            // With no other copy left, the page changes in place.
            self.executor.written.insert(&page_key(self.key, number), None);
        }
        let at = found.unwrap_or_else(|| page.seek(cursor));
        let (places, entry) =
            (at..at + usize::from(found.is_some()), field.map(|field| Entry { cursor, field }));
        Arc::make_mut(&mut page).splice(places, entry);
        self.write(number, page);
        self.resize()?;
        self.changed = true;
        Ok(found.is_some())
    }

    fn make_field(&mut self, name: Blob, value: Blob) -> Result<Field, StepError> {
        let field = match name.len() + value.len() {
            ..=MAX_SMALL_FIELD_BYTES => Field::Small(name, value),
            bytes => {
                let slot = self.take_slot()?;
                self.store(&slot_key(self.key, slot), Value::LargeField(Box::new((name, value))));
                Field::Large { slot, bytes: bytes as u32 }
            }
        };
        self.hash.count_in(&field);
        Ok(field)
    }

    fn take_slot(&mut self) -> Result<u32, StepError> {
        let Some(slot) = self.hash.first_free_slot else {
            self.hash.slots += 1;
            return if self.hash.slots < FIRST_SLOT {
                Ok(self.hash.slots - 1)
            } else {
                Err(StepError::ValueTooLarge)
            };
        };
        match self.load(&slot_key(self.key, slot))? {
            Some(Value::FreeSlot(next)) => self.hash.first_free_slot = next,
            _ => panic!("free slot {slot} of {:?} is missing", self.key),
        }
        Ok(slot)
    }

    fn discard(&mut self, field: &Field) {
        self.hash.count_out(field);
        if let Field::Large { slot, .. } = *field {
            let next = self.hash.first_free_slot.replace(slot);
            self.store(&slot_key(self.key, slot), Value::FreeSlot(next));
        }
    }

    /// Moves toward the right number of pages, fast enough to keep up with a change in the number of fields.
    fn resize(&mut self) -> Result<(), StepError> {
        let wanted = self.hash.bytes_in_pages.div_ceil(PAGE_BYTES).min(FIRST_SLOT.into());
        if self.hash.pages == 0 && wanted > 1 {
            let page = std::mem::take(&mut self.hash.inline);
            self.hash.pages = 1;
            self.store(&page_key(self.key, 0), Value::Page(page));
        }
        for _ in 0..2 {
            match u64::from(self.hash.pages) {
                pages @ 1.. if pages < wanted => self.split()?,
                pages @ 2.. if pages > 2 * wanted => self.join()?,
                _ => break,
            }
        }
        Ok(())
    }

    /// The new page takes the upper half of its parent's range.
    fn split(&mut self) -> Result<(), StepError> {
        let new = self.hash.pages;
        let page = self.read(parent(new))?;
        let (kept, moved) = page.entries.split_at(page.seek(new.reverse_bits()));
        self.hash.pages += 1;
        self.write(parent(new), Arc::new(kept.to_vec().into()));
        self.write(new, Arc::new(moved.to_vec().into()));
        Ok(())
    }

    fn join(&mut self) -> Result<(), StepError> {
        let last = self.hash.pages - 1;
        let (lower, upper) = (self.read(parent(last))?, self.read(last)?);
        if lower.entries.len() + upper.entries.len() <= MAX_PAGE_FIELDS {
            self.hash.pages = last;
            self.write(parent(last), Arc::new([&lower.entries[..], &upper.entries].concat().into()));
            self.executor.written.insert(&page_key(self.key, last), None);
        }
        Ok(())
    }

    /// The fields from `cursor` on: whole pages until there are `count`, unless they pass `most_bytes` first.
    pub fn scan(&mut self, mut cursor: u32, count: usize, most_bytes: usize) -> Result<Output, StepError> {
        let (mut fields, mut bytes) = (Fields::new(), 0);
        let next = 'pages: loop {
            let (number, next_page) = self.hash.page_at(cursor);
            let page = self.read(number)?;
            for entry in &page.entries[page.seek(cursor)..] {
                if bytes >= most_bytes && entry.cursor > cursor {
                    break 'pages entry.cursor;
                }
                (cursor, bytes) = (entry.cursor, bytes + entry.field.bytes() + FIELD_OVERHEAD_BYTES);
                fields.push(self.open(&entry.field)?);
            }
            cursor = next_page;
            if cursor == 0 || fields.len() >= count || bytes >= most_bytes {
                break cursor;
            }
        };
        fields.sort_unstable();
        Ok(Output::Fields { next, fields })
    }
}
