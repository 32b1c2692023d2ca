//! An in-memory store. It is the reference model for the real store, and what simulations and tests run on.

use std::collections::BTreeMap;
use std::convert::Infallible;

use crate::{
    Collection, Due, Export, Exported, Key, Record, ShardTime, Space, View, Walk, WalkResult, Write,
};

/// A shard's records, or a whole database's.
pub type Records = BTreeMap<Key, Record>;

impl View for Records {
    fn get(&self, key: &Key) -> Option<Record> {
        assert!(key.space != Space::All, "a real store cannot look up the key that stands for all");
        Self::get(self, key).cloned()
    }
}

/// What a store does besides being a [`View`].
pub trait MapStore {
    /// Makes the changes, in order.
    fn write(&mut self, writes: Vec<Write>);
    /// Drops the pages that no collection needs, and returns whether there were any.
    fn drop_orphans(&mut self) -> bool;
    /// Drops the entries of the expiry index whose keys no longer have those deadlines.
    fn drop_stale_deadlines(&mut self);
    /// The expiry index, up to a time.
    fn due(&self, time: ShardTime) -> Vec<Due>;
    /// A leg that goes as far as the cursor `end`.
    fn walk(&self, walk: &Walk, end: u64, time: ShardTime) -> WalkResult;
    /// The next rows of some slots.
    fn export(&self, export: &Export) -> Exported;
}

impl MapStore for Records {
    fn write(&mut self, writes: Vec<Write>) {
        for (key, record) in writes {
            match record {
                Some(record) => _ = self.insert(key, record),
                None if key.space == Space::All => {
                    self.retain(|it, _| it.database != key.database || !it.space.is_flushed())
                }
                None => _ = self.remove(&key),
            }
        }
    }

    fn drop_orphans(&mut self) -> bool {
        let find = |key: &Key| Ok::<_, Infallible>(View::get(self, key));
        let is_orphan =
            |key: &&Key| key.space == Space::Page && Collection::needs_page(key, find) == Ok(false);
        let orphans: Vec<_> = self.keys().filter(is_orphan).cloned().collect();
        orphans.iter().filter_map(|key| self.remove(key)).count() > 0
    }

    fn drop_stale_deadlines(&mut self) {
        for due in self.due(ShardTime::at(u64::MAX)) {
            let deadline_ms = Self::get(self, &due.key).and_then(|record| record.deadline_ms);
            if deadline_ms != Some(due.deadline_ms) {
                self.remove(&due.entry());
            }
        }
    }

    fn due(&self, time: ShardTime) -> Vec<Due> {
        let entries = self.keys().filter(|key| key.space == Space::Deadline);
        let mut due = Vec::from_iter(
            entries
                .map(|key| Due::of_entry(key.database, &key.name))
                .filter(|due| time.has_passed(due.deadline_ms)),
        );
        due.sort_unstable();
        due
    }

    fn export(&self, export: &Export) -> Exported {
        let after = export.after.as_ref().map(|key| (key.moves_with(), key));
        let mut rows = Vec::from_iter(self.iter().map(|(key, record)| ((key.moves_with(), key), record)));
        rows.retain(|(place, _)| {
            place.0.is_some_and(|slot| export.slots.contains(&slot)) && Some(*place) > after
        });
        rows.sort_by_key(|(place, _)| *place);
        let write = |((_, key), record): ((_, &Key), &Record)| {
            (key.clone(), export.has_records.then(|| record.clone()))
        };
        let Ok(exported) = export.collect::<Infallible>(
            rows.into_iter().map(write).map(Ok),
            View::get(self, &Key::all().deletion()),
        );
        exported
    }

    fn walk(&self, walk: &Walk, end: u64, time: ShardTime) -> WalkResult {
        let is_met = |(key, _): &(&Key, &Record)| {
            key.section() == Space::Data.of(walk.database)
                && (walk.cursor..end).contains(&key.database.cursor_of(&key.name))
        };
        let mut walked = WalkResult { next: end, source: walk.source, ..WalkResult::default() };
        for (key, record) in self.iter().filter(is_met) {
            if record.end_ms(time).is_some_and(|end_ms| end_ms <= time.now_ms) {
                walked.due.push(key.name.clone());
            } else {
                walked.count += 1;
                let deadline_ms = walk.names_wanted.and(record.end_ms(time));
                walked.deadlines_ms.extend(deadline_ms.map(|at_ms| (walked.keys.len(), at_ms)));
                walked.keys.extend(walk.names_wanted.map(|_| (key.name.clone(), record.value.kind())));
            }
        }
        walked
    }
}
