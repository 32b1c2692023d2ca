//! The deadlines of a hash's fields. They follow the rules for [those of keys](crate::expiry): a field is absent only once it has been deleted.
//!
//! They lie in the tree, which a hash has no other use for. Its first half has them by time, and its second by name.

use std::ops::ControlFlow;
use std::sync::Arc;

use super::hash::{HashOp, TIME_BYTES};
use super::open::{OpenCollection, Result};
use crate::executor::Executor;
use crate::layout::{HashTimes, Scale, TimedHash};
use crate::{Blob, Collection, Deadline, ExpiryOp, Key, Output, Record, StepError, Value, ValueType};

/// Every transaction that meets a due field waits for its removal, and would then meet the next. So if a removal leaves this many that end
/// within this time, they go together with the last of them.
const CROWD: u64 = 3;
const CROWD_MS: i64 = 100;

/// One step removes due fields up to this size, each counted with an allowance for its work.
const REMOVED_BYTES: usize = 2 << 20;
const REMOVAL_BYTES: usize = 1 << 10;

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
    not_before: i64,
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
    let (old_ms, own_ms) = (old.and_then(|old| old.deadline_ms), old.and_then(Record::own_deadline_ms));
    let (header, scale, not_before) = match old.map(|old| &old.value) {
        Some(Value::TimedHash(hash)) => (hash.collection.clone(), hash.scale(old_ms), hash.times.not_before),
        Some(Value::Collection(header)) if header.value_type == ValueType::Hash => {
            (Collection::clone(header), Scale::default(), i64::MIN)
        }
        Some(_) => return Err(StepError::WrongType),
        None => (Collection::new(ValueType::Hash), Scale::default(), i64::MIN),
    };
    let hash = OpenCollection { executor, key, header, changed: false };
    let mut open = OpenHash { hash, scale, not_before };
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
    name: &Blob,
    op: &ExpiryOp,
) -> Result<Output> {
    let old = executor.get(key)?;
    on_hash(executor, key, old.as_ref(), |open| open.expiry_step(name, op)).map(Output::Integer)
}

/// A field's deadline, as the steps so far have left it.
pub(crate) fn field_deadline_ms(executor: &mut Executor, key: &Key, name: &Blob) -> Result<Option<u64>> {
    let old = executor.stored(key)?;
    on_hash(executor, key, old.as_ref(), |open| open.deadline_ms(name))
}

impl Executor<'_> {
    /// Removes some due fields of a hash that goes on, and returns their names.
    pub(crate) fn expire_fields(&mut self, key: &Key, old: &Record) -> Result<Vec<Blob>> {
        let names = on_hash(self, key, Some(old), |open| open.remove_due())?;
        // If more are due at the same time, the entry that has just been removed is needed again.
        let new_ms = self.stored(key)?.and_then(|record| record.deadline_ms);
        self.reschedule(key, None, new_ms);
        Ok(names)
    }
}

impl OpenHash<'_, '_> {
    /// As in Redis, an increment leaves a field its deadline.
    pub fn step(&mut self, op: &HashOp) -> Result<Output> {
        let output = self.hash.hash_step(op)?;
        if let HashOp::Set(name, _) | HashOp::Delete(name) = op {
            self.set_deadline(name, None)?;
        }
        Ok(output)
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
        let OpenCollection { executor, key, .. } = &mut self.hash;
        let new_ms = Some(executor.time_of(deadline)).filter(|&new_ms| new_ms > executor.time.now_ms);
        executor.give(&key.of_field(name), deadline, outlasted, undercut);
        let fixed_ms = new_ms.filter(|_| matches!(deadline, Deadline::At(_))).unwrap_or(u64::MAX);
        let first_ms = executor.given_fields.entry(Key::clone(key)).or_insert(u64::MAX);
        *first_ms = fixed_ms.min(*first_ms);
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
        let (start, mut time) = (by_name(name), None);
        let rank = self.rank_of(&start)?;
        self.hash.read_elements(rank..self.hash.header.root.len().min(rank + 1), false, |entry, _| {
            time = entry.strip_prefix(&start[..]).map(time_in);
            Ok(())
        })?;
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

    fn set_deadline(&mut self, name: &[u8], new_ms: Option<u64>) -> Result<()> {
        let ((rank, old), new) = (self.find(name)?, new_ms.map(|ms| self.scale.to_hash(ms)));
        // A deadline that is given again still counts as a write, for `WATCH`.
        self.hash.changed |= new.is_some();
        if old == new {
            return Ok(());
        }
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
        let now = self.scale.to_hash(self.hash.executor.time.now_ms);
        let (due, mut names, mut bytes) = (self.ending_by(now)?, Vec::new(), 0);
        while (names.len() as u64) < due && bytes < REMOVED_BYTES {
            let (rank, mut name) = (names.len() as u64, Blob::default());
            self.hash.read_elements(rank..rank + 1, false, |entry, _| {
                name = entry[1 + TIME_BYTES..].into();
                Ok(())
            })?;
            let value = self.hash.put_field(&name, None)?;
            let (rank, _) = self.find(&name)?;
            self.hash.splice(rank..rank + 1, [])?;
            bytes += REMOVAL_BYTES + 3 * name.len() + value.map_or(0, |value| value.len());
            names.push(name);
        }
        self.hash.splice(0..names.len() as u64, [])?;
        let soon = self.ending_by(now + CROWD_MS)?;
        if names.len() as u64 == due && soon >= CROWD {
            self.not_before = self.time_at(soon - 1)?;
        }
        Ok(names)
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
            own: own_ms.map(|ms| self.scale.to_hash(ms)),
            fields_due: self.time_at(0)?.max(self.not_before),
            fields_end: last,
            not_before: self.not_before,
        };
        Ok(Some(TimedHash::seal(self.hash.header, times, self.scale)))
    }
}
