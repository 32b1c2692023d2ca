//! The deadlines of a hash's fields.
//!
//! A step that writes a due field is postponed until that has been removed, as for [a key](crate::expiry). A read cannot wait for that: if a
//! field ends every millisecond, another is due by then. So a read leaves due fields out, and says [since when](crate::Applied::true_since_ms)
//! that is true. Nobody is told its result before that time is in the committed log, behind which no leader's time can fall.
//!
//! The deadlines lie in the tree, which a hash has no other use for. Its first half has them by time, and its second by name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use super::hash::{HashOp, TIME_BYTES};
use super::open::{ArrayBuilder, OpenCollection, Result};
use super::sample::Sample;
use crate::executor::Executor;
use crate::layout::{HashTimes, Scale, TimedHash};
use crate::time::END_OF_TIME_MS;
use crate::{
    Blob, Collection, Deadline, Due, ExpiryOp, Key, Output, Record, StepError, Value, ValueType, Version,
};

/// One step deals with due fields up to this size. Each counts with an allowance for its work, and for records that are named after the key.
const DUE_BYTES: usize = 2 << 20;
const WORK_BYTES: usize = 1 << 10;

/// A removal also stops once it has cost this much, for scattered fields of a large hash have a page each. If it passed the cost limit,
/// it would fail for ever.
const REMOVAL_COST_BYTES: u64 = 4 << 20;

/// A hash of any size ends in one step, but a change must fit in its reader's memory. This is over half a million fields.
const NAMED_BYTES: usize = 32 << 20;

/// These sort as the times do.
fn time_bytes(time: i64) -> [u8; TIME_BYTES] {
    (time ^ i64::MIN).to_be_bytes()
}

fn time_in(bytes: &[u8]) -> i64 {
    bytes.first_chunk().map_or(0, |bytes| i64::from_be_bytes(*bytes) ^ i64::MIN)
}

fn by_time(time: i64, name: &[u8]) -> Vec<u8> {
    [&[0][..], &time_bytes(time), name].concat()
}

/// The time follows this.
fn by_name(name: &[u8]) -> Vec<u8> {
    [&[1][..], &(name.len() as u32).to_be_bytes(), name].concat()
}

/// A hash while a step works on it. It may have no deadline yet, or not exist.
pub(super) struct OpenHash<'e, 'a> {
    hash: OpenCollection<'e, 'a>,
    scale: Scale,
    /// The deadline of its record.
    due_ms: Option<u64>,
    /// The last result of [`find`](Self::find), and for which name, until the tree changes.
    found: Option<(Blob, u64, Option<i64>)>,
}

impl Key {
    /// What stands for one of its fields among [the deadlines that a transaction has given](Executor::given_deadlines).
    pub(crate) fn of_field(&self, name: &[u8]) -> Self {
        Self { database: self.database, ..Self::element(&self.name, name) }
    }
}

/// Has `work` read or change the hash `old`, and writes what follows for its record.
pub(super) fn on_hash<'a, T>(
    executor: &mut Executor<'a>,
    key: &Key,
    old: Option<&Record>,
    work: impl FnOnce(&mut OpenHash<'_, 'a>) -> Result<T>,
) -> Result<T> {
    let (old_ms, own_ms) =
        (old.and_then(|old| old.deadline_ms), old.and_then(Record::stored_own_deadline_ms));
    let (header, scale) = match old.map(|old| &old.value) {
        Some(Value::TimedHash(hash)) => (hash.collection.clone(), hash.scale(old_ms)),
        Some(Value::Collection(header)) if header.value_type == ValueType::Hash => {
            (Collection::clone(header), Scale::default())
        }
        Some(_) => return Err(StepError::WrongType),
        None => (Collection::new(ValueType::Hash), Scale::default()),
    };
    let hash = OpenCollection { executor, key, header, changed: false };
    let mut open = OpenHash { hash, scale, due_ms: old_ms, found: None };
    let done = work(&mut open);
    if !open.hash.changed {
        return done;
    }
    // As for any collection, later steps must not see pages that are half changed.
    let closed = done.and_then(|done| Ok((done, open.close(own_ms)?)));
    let (done, new) = closed.inspect_err(|_| executor.written.insert(key, None))?;
    let new_ms = new.as_ref().and_then(|(_, deadline_ms)| *deadline_ms);
    match new {
        Some((value, _)) => executor.overwrite(key, value, new_ms),
        None => executor.written.insert(key, None),
    }
    executor.reschedule(key, old_ms, new_ms);
    Ok(done)
}

#[inline(never)]
pub(crate) fn field_expiry_step(
    executor: &mut Executor,
    key: &Key,
    on: &super::SeededFieldOp,
) -> Result<Output> {
    let ((name, op), old) = (&**on, executor.get(key)?);
    let seed = on
        .seed()
        .filter(|_| old.is_none())
        .map(|seed| super::seeded::seed_for(executor, key, seed, false))
        .transpose()?;
    let step = |open: &mut OpenHash| match open.has_ended(name, !op.only_reads())? {
        true => Ok(-2),
        // That field keeps the hash alive.
        false if op.lifetime_ms().is_some() => open.expiry_step(name, op),
        false => open.expiry_step(name, op).and_then(|output| open.check_end().map(|()| output)),
    };
    on_hash(executor, key, old.as_ref(), |open| {
        seed.inspect(|&seed| open.hash.header.table.spread.seed = seed);
        step(open).map(Output::Integer)
    })
}

/// A field's deadline, as the steps so far have left it.
pub(crate) fn field_deadline_ms(executor: &mut Executor, key: &Key, name: &Blob) -> Result<Option<u64>> {
    let old = executor.stored(key)?;
    on_hash(executor, key, old.as_ref(), |open| open.deadline_ms(name))
}

impl Executor<'_> {
    /// Removes some due fields of a hash that goes on, and returns their names, and whether more are due.
    pub(crate) fn expire_fields(&mut self, key: &Key, old: &Record) -> Result<(Vec<Blob>, bool)> {
        let names = on_hash(self, key, Some(old), |open| open.remove_due())?;
        let version = Version { adds: old.version.adds + names.len() as u64, ..old.version };
        let new = self.stored(key)?.map(|record| Record { version, ..record });
        let new_ms = new.as_ref().and_then(|record| record.deadline_ms);
        self.written.insert(key, new);
        // If more are due at the same time, the entry that has just been removed is needed again.
        self.reschedule(key, None, new_ms);
        Ok((names, new_ms.is_some_and(|new_ms| self.time.has_passed(new_ms))))
    }
}

/// The names of a hash's fields that have deadlines, the earliest first. They count as output, up to [`NAMED_BYTES`].
pub(crate) fn timed_names(executor: &mut Executor, key: &Key, hash: &Record) -> Result<Vec<Blob>> {
    let mut names = Vec::new();
    on_hash(executor, key, Some(hash), |open| {
        open.hash.visit_items(0..open.timed_fields(), false, |hash, _, item| {
            if hash.executor.output_bytes >= NAMED_BYTES {
                return Ok(ControlFlow::Break(()));
            }
            let name = Blob::from(&hash.open_item(item)?[1 + TIME_BYTES..]);
            hash.executor.output_bytes += size_of::<Blob>() + name.len();
            names.push(name);
            Ok(ControlFlow::Continue(()))
        })
    })?;
    Ok(names)
}

/// The version of a key as it was before the transaction. Each field that has ended since the last write counts as an add, whether or not it
/// has been removed. So its end is a change, and its removal is none.
#[inline]
pub(crate) fn version_of(executor: &mut Executor, key: &Key, record: &Record) -> Result<Version> {
    let is_intact = || executor.written.get(key).is_none() && !executor.flushed.contains(key.database);
    if !matches!(record.value, Value::TimedHash(_)) || !is_intact() {
        return Ok(record.version);
    }
    let due = on_hash(executor, key, Some(record), |open| open.count_due())?;
    Ok(Version { adds: record.version.adds + due, ..record.version })
}

/// Notes that a read of fields with deadlines would find the same at these times.
pub(crate) fn holds_during(executor: &mut Executor, span_ms: Range<u64>) {
    executor.holds_until(span_ms.end);
    let Range { start, end } = executor.fields_span_ms.take().unwrap_or(0..u64::MAX);
    executor.fields_span_ms = Some(start.max(span_ms.start)..end.min(span_ms.end));
}

impl OpenHash<'_, '_> {
    /// As in Redis, an increment leaves a field its deadline.
    pub fn step(&mut self, op: &HashOp) -> Result<Output> {
        let Some(name) = op.field() else { return self.read_all(op) };
        if self.has_ended(name, op.writes())? {
            return Ok(if matches!(op, HashOp::Get(_)) { Output::Nil } else { Output::Integer(0) });
        }
        let output = self.hash.hash_step(op)?;
        if let HashOp::Set(..) | HashOp::Delete(_) = op {
            self.set_deadline(name, None)?;
        }
        if matches!(op, HashOp::Delete(_)) {
            self.check_end()?;
        }
        Ok(output)
    }

    fn now_ms(&self) -> u64 {
        self.hash.executor.time.now_ms
    }

    /// Has the transaction wait until due fields have been removed.
    fn postpone(&mut self) {
        let key = self.hash.key.clone();
        self.hash.executor.due.extend(self.due_ms.map(|deadline_ms| Due { deadline_ms, key }));
    }

    /// Whether the transaction itself has given the field a lifetime, which does not pass while it runs.
    fn has_given_lifetime(&self, name: &[u8]) -> bool {
        let OpenCollection { executor, key, .. } = &self.hash;
        let given = || executor.given_deadlines.get(&key.of_field(name));
        executor.given_fields.contains_key(*key)
            && given().is_some_and(|given| matches!(given.deadline, Deadline::In(_)))
    }

    /// Whether a step must take the field to be absent although it is stored. One that `writes` never does.
    fn has_ended(&mut self, name: &[u8], writes: bool) -> Result<bool> {
        let deadline_ms = self.deadline_ms(name)?.filter(|_| !self.has_given_lifetime(name));
        let Some(deadline_ms) = deadline_ms else { return Ok(false) };
        let is_due = deadline_ms <= self.now_ms();
        match (writes, is_due) {
            (true, true) => self.postpone(),
            (true, false) => self.hash.executor.holds_until(deadline_ms),
            (false, true) => holds_during(self.hash.executor, deadline_ms..END_OF_TIME_MS),
            (false, false) => holds_during(self.hash.executor, 0..deadline_ms),
        }
        Ok(is_due && !writes)
    }

    /// A change can bring the end of the whole hash forward. If only due fields are left, later steps must find the key gone.
    fn check_end(&mut self) -> Result<()> {
        let timed = self.timed_fields();
        if self.hash.changed && timed > 0 && timed == self.hash.len() {
            let last = self.name_at(timed - 1)?;
            self.has_ended(&last, true)?;
        }
        Ok(())
    }

    /// The number of fields whose deadlines have passed, and the first deadline that has not, or else `u64::MAX`.
    fn split_at_present(&mut self) -> Result<(u64, u64)> {
        let now_ms = self.now_ms();
        let may_have_due = self.due_ms.is_some_and(|due_ms| due_ms <= now_ms);
        let due = if may_have_due { self.ending_by(self.scale.to_hash(now_ms))? } else { 0 };
        let next = (due < self.timed_fields()).then(|| self.time_at(due)).transpose()?;
        Ok((due, next.map_or(u64::MAX, |next| self.scale.to_shard(next))))
    }

    /// The first of those two, for a step that depends on it.
    fn count_due(&mut self) -> Result<u64> {
        let (due, next_ms) = self.split_at_present()?;
        let mut span = 0..self.hash.executor.given_fields.get(self.hash.key).copied().unwrap_or(next_ms);
        if due > 0 {
            let last = self.time_at(due - 1)?;
            span = self.scale.to_shard(last)..span.end.min(END_OF_TIME_MS);
        }
        holds_during(self.hash.executor, span);
        Ok(due)
    }

    /// The names of the first `due` fields by time, or of as many as one step may deal with.
    fn first_names(&mut self, due: u64) -> Result<Vec<Blob>> {
        let (mut names, mut bytes) = (Vec::new(), 0);
        self.hash.visit_items(0..due, false, |hash, _, item| {
            let name = Blob::from(&hash.open_item(item)?[1 + TIME_BYTES..]);
            bytes += WORK_BYTES + 3 * (name.len() + hash.key.name.len());
            names.push(name);
            Ok(if bytes < DUE_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(names)
    }

    /// Runs an operation that names no field, as if the due ones had been removed.
    fn read_all(&mut self, op: &HashOp) -> Result<Output> {
        let due = self.count_due()?;
        if due == 0 {
            return self.hash.hash_step(op);
        } else if *op == HashOp::Length && !self.hash.executor.given_fields.contains_key(self.hash.key) {
            return Ok(Output::count(self.hash.len() - due));
        }
        let names = self.first_names(due)?;
        if (names.len() as u64) < due {
            self.postpone();
        }
        let ended = BTreeSet::from_iter(names.into_iter().filter(|name| !self.has_given_lifetime(name)));
        let mut output = match *op {
            HashOp::Length => return Ok(Output::count(self.hash.len() - ended.len() as u64)),
            HashOp::Random { sample, with_values } => return self.sample(sample, with_values, &ended),
            HashOp::TimedNames => {
                let names = self.hash.hash_step(op)?.elements();
                let mut array = ArrayBuilder::for_len(names.len() as u64)?;
                for name in names.into_iter().filter(|name| !ended.contains(name)) {
                    array.push(Output::String(name))?;
                }
                return Ok(array.finish());
            }
            _ => self.hash.hash_step(op),
        };
        match &mut output {
            Ok(Output::Fields { fields, .. }) => fields.retain(|(name, _)| !ended.contains(name)),
            // The others may fit.
            Err(StepError::OutputTooLarge) => self.postpone(),
            _ => {}
        }
        output
    }

    /// Random fields that have not `ended`. Each rank that comes up stands for the next of some that are drawn without repeats.
    fn sample(&mut self, sample: Sample, with_values: bool, ended: &BTreeSet<Blob>) -> Result<Output> {
        let (alive, mut drawn, mut places) =
            (self.hash.len() - ended.len() as u64, Vec::new(), BTreeMap::new());
        let mut array = ArrayBuilder::for_len(sample.size(alive))?;
        let count = sample.count.saturating_add(ended.len() as u64);
        self.hash.sample_fields(Sample { count, repeats: false, seed: !sample.seed }, |name, value| {
            drawn.extend((!ended.contains(&name)).then_some([name, value]));
            Ok(())
        })?;
        for rank in sample.ranks(alive) {
            let next = places.len();
            let field = drawn.get(*places.entry(rank).or_insert(next)).into_iter().flatten();
            field
                .take(1 + usize::from(with_values))
                .try_for_each(|word| array.push(Output::String(word.clone())))?;
        }
        Ok(array.finish())
    }

    fn expiry_step(&mut self, name: &Blob, op: &ExpiryOp) -> Result<i64> {
        let old = self.hash.get_field(name)?;
        let old_ms = if old.is_some() { self.deadline_ms(name)? } else { None };
        Ok(match (op, old_ms) {
            (ExpiryOp::Set { value, condition, deadline }, _) => {
                let old = old.map(|old| Value::String(old).unversioned());
                let holds = condition.as_ref().map_or(Ok(true), |condition| condition.holds(old.as_ref()))?;
                if holds {
                    self.hash.put_field(name, Some(value.clone()))?;
                    deadline.map(|deadline| self.limit(name, deadline, [None; 2])).transpose()?;
                }
                holds.into()
            }
            _ if old.is_none() => -2,
            (&ExpiryOp::Limit(deadline, only), _)
                if only.allows(old_ms, self.hash.executor.time_of(deadline)) =>
            {
                let replaced_ms = [true, false].map(|later| old_ms.filter(|_| only.later == Some(later)));
                if self.limit(name, deadline, replaced_ms)? { 1 } else { 2 }
            }
            (ExpiryOp::Limit(..) | ExpiryOp::Expire(_), _) => 0,
            (_, None) => -1,
            (ExpiryOp::Persist, _) => self.set_deadline(name, None).map(|()| 1)?,
            (&ExpiryOp::PinnedUnixTime(deadline_ms), _) => {
                self.set_deadline(name, Some(deadline_ms))?;
                let given = self.hash.executor.given_deadlines.get_mut(&self.hash.key.of_field(name));
                given.into_iter().for_each(|given| given.is_pinned = true);
                self.hash.executor.show_deadline(deadline_ms, op)
            }
            (_, Some(deadline_ms)) => self.hash.executor.show_deadline(deadline_ms, op),
        })
    }

    /// Gives a field a deadline, or deletes it if that has passed. Returns whether it is still there.
    fn limit(
        &mut self,
        name: &Blob,
        deadline: Deadline,
        [outlasted, undercut]: [Option<u64>; 2],
    ) -> Result<bool> {
        let first_ms = match self.hash.executor.given_fields.get(self.hash.key) {
            Some(&first_ms) => first_ms,
            None => self.split_at_present()?.1,
        };
        let OpenCollection { executor, key, .. } = &mut self.hash;
        let new_ms = Some(executor.time_of(deadline)).filter(|&new_ms| new_ms > executor.time.now_ms);
        executor.give(&key.of_field(name), deadline, outlasted, undercut);
        let fixed_ms = new_ms.filter(|_| matches!(deadline, Deadline::At(_))).unwrap_or(u64::MAX);
        executor.given_fields.insert(Key::clone(key), fixed_ms.min(first_ms));
        if new_ms.is_none() {
            self.hash.put_field(name, None)?;
        }
        self.set_deadline(name, new_ms).map(|()| new_ms.is_some())
    }

    fn timed_fields(&self) -> u64 {
        self.hash.header.root.len() / 2
    }

    /// The number of entries that sort before `entry`.
    fn rank_of(&mut self, entry: &[u8]) -> Result<u64> {
        self.hash.partition_point(|hash, item| Ok(hash.compare_item(item, entry)?.is_lt()))
    }

    /// The rank that a field has by its name, or would have, and its time.
    fn find(&mut self, name: &[u8]) -> Result<(u64, Option<i64>)> {
        if let Some((_, rank, time)) = self.found.as_ref().filter(|(found, ..)| **found == *name) {
            return Ok((*rank, *time));
        }
        let (start, mut time) = (by_name(name), None);
        // The search meets the entry at that rank, in its leaf or as the first of a subtree.
        let rank = self.hash.partition_point(|hash, item| {
            let is_before = hash.compare_item(item, &start)?.is_lt();
            if !is_before && item.overflow.is_none() {
                time = item.inline.strip_prefix(&start[..]).map(time_in);
            } else if !is_before {
                time = hash.open_item(item)?.strip_prefix(&start[..]).map(time_in);
            }
            Ok(is_before)
        })?;
        self.found = Some((name.into(), rank, time));
        Ok((rank, time))
    }

    fn deadline_ms(&mut self, name: &[u8]) -> Result<Option<u64>> {
        Ok(self.find(name)?.1.map(|time| self.scale.to_shard(time)))
    }

    /// The time of the field with this rank among those that have one.
    fn time_at(&mut self, rank: u64) -> Result<i64> {
        let mut time = 0;
        self.hash.visit_items(rank..rank + 1, false, |_, _, item| {
            time = time_in(item.inline.get(1..).unwrap_or_default());
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(time)
    }

    /// Its name.
    fn name_at(&mut self, rank: u64) -> Result<Blob> {
        let mut name = Blob::default();
        self.hash.read_elements(rank..rank + 1, false, |entry, _| {
            name = entry[1 + TIME_BYTES..].into();
            Ok(())
        })?;
        Ok(name)
    }

    fn set_deadline(&mut self, name: &[u8], new_ms: Option<u64>) -> Result<()> {
        let ((rank, old), new) = (self.find(name)?, new_ms.map(|ms| self.scale.to_hash(ms)));
        // A deadline that is given again still counts as a write, for `WATCH`.
        self.hash.changed |= new.is_some();
        if old == new {
            return Ok(());
        }
        self.found = None;
        let named = new.map(|time| (Blob::joined(&by_name(name), &time_bytes(time)), None));
        self.hash.splice(rank..rank + u64::from(old.is_some()), named)?;
        if let Some(old) = old {
            let rank = self.rank_of(&by_time(old, name))?;
            self.hash.splice(rank..rank + 1, [])?;
        }
        if let Some(entry) = new.map(|time| by_time(time, name)) {
            let rank = self.rank_of(&entry)?;
            self.hash.splice(rank..rank, [(entry.into(), None)])?;
        }
        Ok(())
    }

    /// The number of fields that end by `time`.
    fn ending_by(&mut self, time: i64) -> Result<u64> {
        self.rank_of(&by_time(time.saturating_add(1), b""))
    }

    fn remove_due(&mut self) -> Result<Vec<Blob>> {
        let due = self.ending_by(self.scale.to_hash(self.now_ms()))?;
        let (mut names, mut removed) = (self.first_names(due)?, 0);
        let most_bytes = self.hash.executor.cost().total_bytes() + REMOVAL_COST_BYTES;
        while removed < names.len() && self.hash.executor.cost().total_bytes() < most_bytes {
            self.hash.put_field(&names[removed], None)?;
            let rank = self.rank_of(&by_name(&names[removed]))?;
            self.hash.splice(rank..rank + 1, [])?;
            removed += 1;
        }
        names.truncate(removed);
        self.hash.splice(0..removed as u64, []).map(|()| names)
    }

    /// The value and the deadline of its record, unless it is empty.
    fn close(mut self, own_ms: Option<u64>) -> Result<Option<(Value, Option<u64>)>> {
        self.hash.header.drop_idle_slots();
        let timed = self.timed_fields();
        if timed == 0 {
            let exists = self.hash.len() > 0;
            return Ok(exists.then(|| (Value::Collection(Arc::new(self.hash.header)), own_ms)));
        }
        let last = (timed == self.hash.len()).then(|| self.time_at(timed - 1)).transpose()?;
        let times = HashTimes {
            own: own_ms.map(|ms| self.scale.to_hash(self.hash.executor.time.of_stored(ms))),
            fields_due: self.time_at(0)?,
            fields_end: last,
        };
        Ok(Some(TimedHash::seal(self.hash.header, times, self.scale)))
    }
}
