//! Compares the copies of each key: those that one reading of a source has given, and those of a second reading.
//!
//! Keys and fields may end between two readings. So each field with a deadline is compared by itself, and is missed only if it is not due.

use std::collections::HashSet;
use std::io;
use std::path::Path;

use xxhash_rust::xxh3::xxh3_128;

use super::entry::Entry;
use super::groups::{Groups, Record};
use super::spool::Spool;
use crate::report::Tally;
use crate::time::{Clock, is_same_deadline};

/// The offset of a key from the second reading, which is not spooled.
pub(super) const REREAD: u64 = u64::MAX;

/// Sums of the hashes of a value's elements. They depend on the order of the elements only in a list.
#[derive(Clone, Copy, Default)]
pub(super) struct Digests {
    /// Of those without a deadline. It is 0 if there are none.
    pub lasting: u64,
    pub all: u64,
}

/// Each record begins with its key's offset in the spool, a digest, and a deadline or 0.
pub(super) struct Copies<'a> {
    /// These have the lasting digest, and end with that of all elements.
    keys: Groups<'a, 4>,
    /// These end with a part of the hash of their key's name.
    fields: Groups<'a, 4>,
}

fn hash_of(entry: &Entry) -> u128 {
    xxh3_128(&[&[entry.database().number()], &entry.name[..]].concat())
}

fn deadline(number: u64) -> Option<i64> {
    (number != 0).then_some(number as i64)
}

/// The number of copies from the first reading, which come first.
fn spooled(copies: &[Record<4>]) -> usize {
    copies.partition_point(|(_, [offset, ..])| *offset != REREAD)
}

fn are_same(copies: &[Record<4>]) -> bool {
    let [_, digest, ends, _] = copies[0].1;
    copies.iter().all(|(_, it)| it[1] == digest && is_same_deadline(deadline(it[2]), deadline(ends)))
}

/// Whether both readings have it, unless it may have ended.
fn is_kept(copies: &[Record<4>], clock: Clock) -> bool {
    (1..copies.len()).contains(&spooled(copies)) || clock.may_have_passed(deadline(copies[0].1[2]))
}

impl<'a> Copies<'a> {
    pub fn new(temp_dir: &'a Path) -> Self {
        Self { keys: Groups::new(temp_dir), fields: Groups::new(temp_dir) }
    }

    pub fn add_key(
        &mut self,
        entry: &Entry,
        offset: u64,
        Digests { lasting, all }: Digests,
    ) -> io::Result<()> {
        self.keys.push((hash_of(entry), [offset, lasting, entry.expires_at_ms.unwrap_or(0) as u64, all]))
    }

    /// Adds a field, given by the hash of its name, its digest and its deadline.
    pub fn add_field(
        &mut self,
        entry: &Entry,
        offset: u64,
        (name, [digest, ends]): Record<2>,
    ) -> io::Result<()> {
        let (key, ends) = (hash_of(entry), entry.expires_at_ms.map_or(ends, |ms| ends.min(ms as u64)));
        self.fields.push((name ^ key.rotate_left(1), [offset, digest, ends, key as u64]))
    }

    /// Leaves only the first copy of each key in the spool. Returns the keys whose copies differ.
    pub fn compare(mut self, spool: &Spool, is_reread: bool, clock: Clock) -> io::Result<Tally> {
        let (mut tally, mut counted) = (Tally::default(), HashSet::new());
        let mut differs = |key: u64, offset: u64| {
            if counted.insert(key) {
                let entry = if offset == REREAD { None } else { spool.entries_from(offset)?.next() };
                match entry.transpose()? {
                    Some(entry) => tally.add(|| entry.quoted()),
                    None => tally.count += 1,
                }
            }
            Ok(())
        };
        self.keys.drain(&mut |copies| {
            let (key, [offset, lasting, _, all]) = copies[0];
            let is_whole = match is_reread {
                // A hash without lasting fields ends with its last field.
                true => lasting == 0 || is_kept(copies, clock),
                false => copies.iter().all(|copy| copy.1[3] == all),
            };
            match are_same(copies) && is_whole {
                true => copies[..spooled(copies)].iter().skip(1).try_for_each(|copy| spool.remove(copy.1[0])),
                false => differs(key as u64, offset),
            }
        })?;
        if is_reread {
            self.fields.drain(&mut |copies| match are_same(copies) && is_kept(copies, clock) {
                true => Ok(()),
                false => differs(copies[0].1[3], copies[0].1[0]),
            })?;
        }
        Ok(tally)
    }
}
