//! Which keys a change has read and written, so that a restore can tell what it depends on.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Change, EditOp};
use crate::traits::Subject;
use crate::{Blob, Database, Key, Part, Space, Step};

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

/// Whether it can depend on more than its own key.
fn is_wide(step: &Step) -> bool {
    match step.op.traits().subject {
        Subject::Key | Subject::Token => step.key.space == Space::All,
        Subject::Previous | Subject::Ending => false,
        Subject::KeyOrAll | Subject::Flushed | Subject::Shard | Subject::Script => true,
    }
}

impl Change {
    /// Notes the keys that its part has used and not written, unless that may be any. It must have [named its shards](Self::name_shards).
    /// The note goes just before those, also under a key of no slot.
    pub fn note_reads(&mut self, part: &Part) {
        let Some(written) = self.written().filter(|_| !part.steps.iter().any(is_wide)) else { return };
        let mut written = SmallVec::<[_; 16]>::from_iter(written);
        written.sort_unstable();
        let used = part.steps.iter().filter(|step| step.op.uses_key()).map(|step| &step.key);
        let used = used.chain(part.token.as_ref().map(|token| &token.key)).map(hash_of_row);
        let mut read = SmallVec::<[_; 16]>::from_iter(used.filter(|it| written.binary_search(it).is_err()));
        read.sort_unstable();
        read.dedup();
        let name = SmallVec::<[u8; 64]>::from_iter(read.iter().flat_map(|hash| hash.to_le_bytes()));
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

    /// Hashes of the keys and tokens that it has read or written, or `None` if that may be any of its shard's. Only level 5 records reads.
    pub fn used(&self) -> Option<impl Iterator<Item = u32>> {
        let read = self.writes[self.reads_at()?].0.name.as_chunks().0.iter();
        Some(read.map(|&bytes| u32::from_le_bytes(bytes)).chain(self.written()?))
    }

    /// Those that it has written, or `None` if that may be any of its shard's.
    pub fn written(&self) -> Option<impl Iterator<Item = u32>> {
        let flushes = self.flushes || self.edits.iter().any(|edit| edit.op == EditOp::Flush);
        let edited = self.edits.iter().map(|edit| hash(edit.database, &edit.key));
        let rows = self.writes.iter().map(|(key, _)| key).filter(|key| key.space != Space::All);
        (!flushes && !self.restores && self.flip.is_none()).then(|| edited.chain(rows.map(hash_of_row)))
    }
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
        assert_eq!(BTreeSet::from_iter(receipt.used().unwrap()), expected.into());
        assert_eq!((receipt.rows().count(), Vec::from_iter(receipt.shards().unwrap())), (0, vec![0, 1]));
    }

    #[test]
    fn a_step_on_all_keys_may_have_used_any() {
        assert!(receipt_of([(Key::all(), Op::Flush)]).used().is_none());
    }

    #[test]
    fn a_restricted_user_is_not_told_what_was_read() {
        let mut receipt = receipt_of([(Key::data("secret"), Op::Get)]);
        receipt.restrict_to(&Acl::everything());
        assert_eq!(receipt, Change::receipt(Timestamp::default(), &[0, 1]));
    }
}
