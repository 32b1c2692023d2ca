//! Which keys a change has read and written, so that a restore can tell what it depends on.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Change, EditOp};
use crate::traits::Subject;
use crate::{Blob, Database, Databases, Key, Part, Space, Step};

/// Stands for a key or a token. Two may have the same, and then only seem to conflict. This is a stored format.
fn hash(database: Database, name: &[u8]) -> u32 {
    xxh3_64_with_seed(name, database.number().into()) as u32
}

/// A page or an element has the hash of its collection.
fn hash_of_row(key: &Key) -> u32 {
    hash(
        key.database,
        if key.space == Space::Element { Key::in_element_name(&key.name).0 } else { key.owner() },
    )
}

/// Whether it can depend on more than its own key, or than the databases that it flushes.
fn is_wide(step: &Step) -> bool {
    match step.op.traits().subject {
        Subject::Key | Subject::Token => step.key.space == Space::All,
        Subject::Previous | Subject::Ending | Subject::Flushed => false,
        Subject::KeyOrAll | Subject::Shard | Subject::Script => true,
    }
}

/// What a change has used, or written.
#[derive(Clone, Debug, Default)]
pub struct Footprint {
    /// Hashes of keys and tokens.
    pub keys: SmallVec<[u32; 16]>,
    /// It has some key of each of these, or all.
    pub databases: Databases,
    /// It has all keys of these.
    pub flushed: Databases,
}

impl Footprint {
    fn add(&mut self, key: &Key) {
        self.keys.push(hash_of_row(key));
        if key.space.is_flushed() {
            self.databases.insert(key.database);
        }
    }
}

impl Change {
    /// Notes the keys that its part has used and not written, unless that may be any. It must have [named its shards](Self::name_shards).
    /// The note goes just before those, also under a key of no slot. It has the keys' hashes, and then their databases, unless all are of database 0.
    pub fn note_reads(&mut self, part: &Part) {
        let Some(mut written) = self.written().filter(|_| !part.steps.iter().any(is_wide)) else { return };
        written.keys.sort_unstable();
        let used = part.steps.iter().filter(|step| step.op.uses_key()).map(|step| &step.key);
        let mut read = Footprint::default();
        used.chain(part.token.as_ref().map(|token| &token.key)).for_each(|key| read.add(key));
        read.keys.retain(|hash| written.keys.binary_search(hash).is_err());
        read.keys.sort_unstable();
        read.keys.dedup();
        let mut name = SmallVec::<[u8; 64]>::from_iter(read.keys.iter().flat_map(|hash| hash.to_le_bytes()));
        if !name.is_empty() && read.databases != only_zero() {
            name.extend(read.databases.to_bytes());
        }
        if self.shards().is_some() {
            self.writes.insert(self.writes.len() - 1, (Key { name: Blob::new(&name), ..Key::all() }, None));
        }
    }

    fn reads_at(&self) -> Option<usize> {
        self.writes.len().checked_sub(2).filter(|&at| self.writes[at].0.space == Space::All)
    }

    pub(super) fn forget_reads(&mut self) {
        self.reads_at().into_iter().for_each(|at| drop(self.writes.remove(at)));
    }

    /// What it has read or written, or `None` if that may be any key of its shard. Only level 5 records reads.
    pub fn used(&self) -> Option<Footprint> {
        let (read, rest) = self.writes[self.reads_at()?].0.name.as_chunks();
        let mut used = self.written()?;
        if !read.is_empty() {
            used.keys.extend(read.iter().copied().map(u32::from_le_bytes));
            used.databases = used.databases | rest.try_into().map_or(only_zero(), Databases::from_bytes);
        }
        Some(used)
    }

    /// What it has written, or `None` for a flip or the end of a restore, whose rows are in no change.
    pub fn written(&self) -> Option<Footprint> {
        if self.restores || self.flip.is_some() {
            return None;
        }
        let flushed = self.flushed();
        let mut written = Footprint { databases: flushed, flushed, ..Footprint::default() };
        for edit in self.edits.iter().filter(|edit| edit.op != EditOp::Flush) {
            written.keys.push(hash(edit.database, &edit.key));
            written.databases.insert(edit.database);
        }
        self.writes.iter().filter(|(key, _)| key.space != Space::All).for_each(|(key, _)| written.add(key));
        Some(written)
    }
}

fn only_zero() -> Databases {
    Databases::from_iter([Database::ZERO])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{Acl, Op, Timestamp};

    fn receipt_of(steps: impl IntoIterator<Item = (Key, Op)>) -> Change {
        let steps = steps.into_iter().map(|(key, op)| Step { position: 0, key, op }).collect();
        let mut receipt = Change::receipt(Timestamp::default(), &[0, 1]);
        receipt.note_reads(&Part { steps, ..Part::default() });
        receipt
    }

    #[test]
    fn a_write_that_has_changed_nothing_is_a_read_and_the_note_is_no_row() {
        let receipt = receipt_of([(Key::data("fare"), Op::Get), (Key::data("hold"), Op::Delete)]);
        let expected = [b"fare", b"hold"].map(|name| hash(Database::ZERO, name));
        assert_eq!(BTreeSet::from_iter(receipt.used().unwrap().keys), expected.into());
        assert_eq!((receipt.rows().count(), Vec::from_iter(receipt.shards().unwrap())), (0, vec![0, 1]));
    }

    #[test]
    fn a_step_on_all_keys_may_have_used_any() {
        assert!(receipt_of([(Key::all(), Op::Get)]).used().is_none());
    }

    #[test]
    fn the_note_names_the_databases_that_were_read() {
        for numbers in [&[][..], &[0], &[3], &[0, 15]] {
            let databases = Databases::from_iter(numbers.iter().map(|&number| Database::ALL[number]));
            let used = receipt_of(databases.iter().map(|it| (it.key("fare"), Op::Get))).used().unwrap();
            assert_eq!((used.databases, used.keys.len()), (databases, numbers.len()));
        }
    }

    #[test]
    fn a_restricted_user_is_not_told_what_was_read() {
        let mut receipt = receipt_of([(Key::data("secret"), Op::Get)]);
        receipt.restrict_to(&Acl::everything());
        assert_eq!(receipt, Change::receipt(Timestamp::default(), &[0, 1]));
    }
}
