//! Replaying parts in memory, on top of a store that has unreadable records.
//!
//! Once a transaction is decided, what it writes to a key depends only on that key, for any other might live on another shard. So
//! a key that cannot be read is **unknown** from then on, with all that it owns, and the others get exactly the writes of a real replay.
//! A write that does not read the key, such as `SET`, makes its record known again, and a flush does so for all keys of its database.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use super::{Applied, replay_one};
use crate::{Answer, Key, Op, Part, Record, Section, Space, Timestamp, TokenWindow, Verdict, View, Write};

/// What a replay has written since its start or its last [mark](Self::mark), and what it could not work out.
#[derive(Debug, Default)]
pub struct Scratch {
    /// The last write of each record. Those that belong to an unknown key may be out of date.
    pub written: BTreeMap<Key, Option<Record>>,
    /// The keys whose writes are not all known.
    pub unknown: BTreeSet<Key>,
    written_earlier: BTreeMap<Key, Option<Record>>,
    /// The keys whose present records are not known. A mark does not change that.
    unreadable: BTreeSet<Key>,
}

struct Overlay<'a, V> {
    scratch: &'a Scratch,
    base: &'a V,
    gave_up: Cell<bool>,
}

impl<V: View> View for Overlay<'_, V> {
    fn get(&self, key: &Key) -> Option<Record> {
        self.try_get(key).flatten()
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        // What a key owns is read only after the key, or after a write that has replaced both.
        let found = match self.scratch.unreadable.contains(key) {
            true => None,
            false => self.scratch.last_write(key).or_else(|| self.base.try_get(key)),
        };
        self.gave_up.update(|gave_up| gave_up || found.is_none());
        found
    }
}

impl Scratch {
    /// Empties `written` and `unknown`, so that they tell only of later parts. Those still see all that came before: a key that was
    /// unknown is listed again as soon as one of them may change it.
    pub fn mark(&mut self) {
        self.written_earlier.append(&mut self.written);
        self.unknown.clear();
    }

    /// Notes that the key may have been written in a way that is not known.
    pub fn lose(&mut self, key: &Key) {
        self.unknown.insert(key.clone());
        self.unreadable.insert(key.clone());
    }

    /// The unknown keys, but for those whose records in this section are known all the same.
    pub fn unknown_in(&self, Section { space, database }: Section) -> impl Iterator<Item = &Key> {
        self.unknown.iter().filter(move |key| {
            key.database == database && (space != Space::Data || self.unreadable.contains(key))
        })
    }

    fn last_write(&self, key: &Key) -> Option<Option<Record>> {
        let find = |key: &Key| self.written.get(key).or_else(|| self.written_earlier.get(key));
        find(key).or_else(|| find(&key.database.all_keys()).filter(|_| key.space.is_flushed())).cloned()
    }

    /// A flush is noted as a write of [all keys](crate::Database::all_keys).
    fn write(&mut self, writes: Vec<Write>) {
        for (key, record) in writes {
            if key.space == Space::All {
                let stays = |it: &Key| it.database != key.database || !it.space.is_flushed();
                self.written.retain(|it, _| stays(it));
                self.written_earlier.retain(|it, _| stays(it));
                self.unknown.retain(stays);
                self.unreadable.retain(stays);
            }
            self.unreadable.remove(&key);
            self.written.insert(key, record);
        }
    }

    /// Replays a part on which its shard has `voted`. Returns `None` if nothing is known any more.
    pub fn replay(
        &mut self,
        voted: &Verdict,
        verdicts: &[Verdict],
        part: &Part,
        window: TokenWindow,
        timestamp: Timestamp,
        base: &impl View,
    ) -> Option<()> {
        let Verdict::Batch(voted) = voted else {
            // A batch whose keys are due, or have moved, has no effect.
            return match part.is_batch() {
                true => matches!(voted, Verdict::Due(_) | Verdict::Moved).then_some(()),
                false => self.replay_member(voted, verdicts, part, window, timestamp, base),
            };
        };
        // A batch ends before a member that has read the writes of one that is not applied.
        let (by_member, window) =
            (Verdict::by_member(verdicts), TokenWindow { is_sent_in_future: false, ..window });
        for ((index, member), voted) in part.members().zip(&voted.members) {
            let Some(verdicts) = by_member.get(index as usize) else { break };
            self.replay_member(&voted.verdict, verdicts, &member, window, timestamp, base)?;
        }
        Some(())
    }

    fn replay_member(
        &mut self,
        voted: &Verdict,
        verdicts: &[Verdict],
        part: &Part,
        window: TokenWindow,
        timestamp: Timestamp,
        base: &impl View,
    ) -> Option<()> {
        // The token's record follows from the verdicts alone.
        let mut token = Vec::new();
        super::settle_one(&mut token, part, window, verdicts);
        self.written.extend(token);
        let is_decided_by_token =
            verdicts.iter().any(|verdict| matches!(verdict, Verdict::DecidedByToken(_)));
        if is_decided_by_token || !matches!(Answer::of(verdicts), Answer::Committed(_)) {
            return Some(());
        }
        let Verdict::Yes(outputs) = voted else {
            return part.steps.iter().all(|step| !step.op.writes()).then_some(());
        };
        let whole = Part { token: None, ..part.clone() };
        if let Some(applied) = self.run(voted, &whole, window, timestamp, base) {
            // Another verdict shows that the store is wrong, and a real replay would stop here.
            return (applied.verdict == *voted).then(|| self.write(applied.writes));
        }
        if part.flushes() {
            return None;
        }
        let written = part.steps.iter().filter(|step| step.op.writes()).map(|step| &step.key);
        for key in BTreeSet::from_iter(written) {
            let steps = Vec::from_iter(part.steps.iter().filter(|step| step.key == *key).cloned());
            // If steps on several keys share a position, the verdict will differ, and the key is unknown.
            let positions = BTreeSet::from_iter(steps.iter().map(|step| step.position));
            let voted =
                Verdict::Yes(outputs.iter().filter(|(at, _)| positions.contains(at)).cloned().collect());
            let is_separable = !steps.iter().any(|step| matches!(step.op, Op::Msetnx(_)));
            let alone = Part { steps, output_quota_bytes: Some(u32::MAX), ..Part::default() };
            match is_separable.then(|| self.run(&voted, &alone, window, timestamp, base)).flatten() {
                Some(applied) if applied.verdict == voted => self.write(applied.writes),
                _ => self.lose(key),
            }
        }
        self.unknown.iter().all(|key| key.space == Space::Data).then_some(())
    }

    /// Replays a part, unless it needs something unknown.
    fn run(
        &self,
        voted: &Verdict,
        part: &Part,
        window: TokenWindow,
        timestamp: Timestamp,
        base: &impl View,
    ) -> Option<Applied> {
        let view = Overlay { scratch: self, base, gave_up: Cell::new(false) };
        let applied = replay_one(u64::MAX, voted, part, window, timestamp, &view)?;
        (!view.gave_up.get()).then_some(applied)
    }
}
