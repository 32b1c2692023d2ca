//! A part's steps, run one after another on a view with their own writes laid over it.

use std::cell::RefCell;

use crate::guess::Findings;
use crate::limits::{MAX_OUTPUT_BYTES, MAX_VALUE_BYTES};
use crate::planted::{Bug, planted};
use crate::record::{counter, string};
use crate::{Blob, Due, Fault, Key, Map, Op, Output, Part, Record, Rejection, Stamp, Step};
use crate::{Value, Version, View, Write};

pub(crate) struct Draft<'a, V> {
    view: &'a V,
    pub stamp: Stamp,
    pub now_ms: u64,
    pub written: Written,
    /// A step has removed all that the view holds.
    flushed: bool,
    /// The keys that were found past their deadlines. If there are any, nothing else that was found counts.
    pub due: RefCell<Vec<Due>>,
    pub findings: Findings,
    pub output_bytes: usize,
}

/// A part's writes, one for each key. A few are found fastest by looking at each; many need an index.
#[derive(Default)]
pub(crate) struct Written {
    pub writes: Vec<Write>,
    index: Option<Map<Key, usize>>,
}

impl Written {
    const FEW: usize = 16;

    fn find(&self, key: &Key) -> Option<usize> {
        match &self.index {
            Some(index) => index.get(key).copied(),
            None => self.writes.iter().position(|(written, _)| written == key),
        }
    }

    #[inline]
    pub fn insert(&mut self, key: &Key, record: Option<Record>) {
        if let Some(at) = self.find(key) {
            self.writes[at].1 = record;
            return;
        }
        if self.writes.len() >= Self::FEW {
            self.index_next(key);
        }
        self.writes.push((key.clone(), record));
    }

    #[cold]
    fn index_next(&mut self, key: &Key) {
        let indexed = || self.writes.iter().map(|(key, _)| key.clone()).zip(0..).collect();
        self.index.get_or_insert_with(indexed).insert(key.clone(), self.writes.len());
    }
}

impl<'a, V: View> Draft<'a, V> {
    pub fn new(view: &'a V, stamp: Stamp, now_ms: u64) -> Self {
        let (written, due, findings) = Default::default();
        Self { view, stamp, now_ms, written, flushed: false, due, findings, output_bytes: 0 }
    }

    pub fn run(&mut self, part: &Part) -> Result<Vec<(u32, Output)>, Rejection> {
        let writing = part.steps.iter().filter(|step| step.op.writes()).count();
        self.written.writes.reserve_exact(writing + usize::from(part.token.is_some()));
        self.findings.is_whole = part.ration_bytes.is_none();
        let mut outputs = Vec::new();
        for Step { position, key, op } in &part.steps {
            let failed = |fault| Rejection::Failed { position: *position, fault };
            if let Some(output) = self.step(key, op).map_err(failed)? {
                self.output_bytes += output.payload_bytes();
                if self.output_bytes > MAX_OUTPUT_BYTES {
                    return Err(failed(Fault::OutputTooLarge));
                }
                outputs.push((*position, output));
            }
        }
        Ok(outputs)
    }

    fn step(&mut self, key: &Key, op: &Op) -> Result<Option<Output>, Fault> {
        Ok(Some(match op {
            Op::Guard(_) | Op::Require(_) => return Ok(None),
            Op::Get => string(self.get(key).as_ref())?.cloned().map_or(Output::Nil, Output::String),
            Op::GetIfString => match self.get(key).map(|record| record.value) {
                Some(Value::String(value)) => Output::String(value),
                _ => Output::Nil,
            },
            Op::Exists => Output::Integer(self.get(key).is_some().into()),
            Op::Kind => self.get(key).map_or(Output::Nil, |record| Output::Kind(record.value.kind())),
            Op::Length => Output::Integer(string(self.get(key).as_ref())?.map_or(0, |s| s.len() as i64)),
            Op::Version => Output::Version(self.get_before(key).map(|record| record.version)),
            Op::Set(value) => {
                self.overwrite(key, Value::String(value.clone()), None);
                return Ok(None);
            }
            Op::SetIf(condition, value) => {
                let holds = condition.holds(self.get(key).as_ref())?;
                if holds {
                    self.overwrite(key, Value::String(value.clone()), None);
                }
                Output::Integer(holds.into())
            }
            Op::Delete => Output::Integer(self.get(key).map(|old| self.delete(key, &old)).is_some().into()),
            Op::Append(tail) => Output::Integer(self.append(key, tail)? as i64),
            Op::Increment(n) => {
                let old = self.get(key);
                let sum = counter(old.as_ref())?.checked_add(*n).ok_or(Fault::Overflow)?;
                self.overwrite(key, Value::String(spell(sum)), old.and_then(|old| old.deadline_ms));
                Output::Integer(sum)
            }
            Op::Add(n) => {
                self.add(key, *n)?;
                return Ok(None);
            }
            Op::Lifetime(op) => self.lifetime_step(key, op)?,
            Op::Hash(op) => self.hash_step(key, op)?,
            Op::Joint(op) => return Ok(self.joint_step(key, op)),
            Op::Flush => {
                (self.flushed, self.written) = (true, Written::default());
                self.written.insert(key, None);
                return Ok(None);
            }
            Op::Walk(_) => unreachable!("a walk is for the store, and is no step of a transaction"),
        }))
    }

    /// What is stored under `key`, even if it is past its deadline.
    #[inline]
    pub fn stored(&self, key: &Key) -> Option<Record> {
        match self.written.find(key) {
            Some(at) => self.written.writes[at].1.clone(),
            None if self.flushed => None,
            None => self.view.get(key),
        }
    }

    /// The key as the steps so far have left it.
    #[inline]
    pub fn get(&self, key: &Key) -> Option<Record> {
        let mut record = self.stored(key);
        self.note_if_due(key, &mut record);
        record
    }

    /// The key as it was before the transaction.
    #[inline]
    pub fn get_before(&self, key: &Key) -> Option<Record> {
        let mut record = self.view.get(key);
        self.note_if_due(key, &mut record);
        record
    }

    #[inline]
    fn note_if_due(&self, key: &Key, record: &mut Option<Record>) {
        if let Some(Record { deadline_ms: Some(deadline_ms), .. }) = *record
            && deadline_ms <= self.now_ms
        {
            if planted(Bug::DueKeyLooksAbsent) {
                *record = None;
            } else {
                self.due.borrow_mut().push(Due { deadline_ms, name: key.name.clone() });
            }
        }
    }

    #[inline]
    pub fn overwrite(&mut self, key: &Key, value: Value, deadline_ms: Option<u64>) {
        let version = Version { overwritten: self.stamp, ..Version::default() };
        self.written.insert(key, Some(Record { value, version, deadline_ms }));
    }

    /// A hash's pages are left behind, for the store to find and drop.
    pub fn delete(&mut self, key: &Key, old: &Record) {
        self.written.insert(key, None);
        self.reschedule(key, old.deadline_ms, None);
    }

    fn append(&mut self, key: &Key, tail: &[u8]) -> Result<usize, Fault> {
        let old = self.get(key);
        let value = [string(old.as_ref())?.map_or(&[][..], |head| head), tail].concat();
        let length = value.len();
        if length > MAX_VALUE_BYTES {
            return Err(Fault::ValueTooLarge);
        }
        self.overwrite(key, Value::String(value.into()), old.and_then(|old| old.deadline_ms));
        Ok(length)
    }

    fn add(&mut self, key: &Key, n: i64) -> Result<(), Fault> {
        let old = self.get(key);
        let sum = counter(old.as_ref())?.checked_add(n).ok_or(Fault::Overflow)?;
        let (before, deadline_ms) = old.map(|old| (old.version, old.deadline_ms)).unwrap_or_default();
        let version = if planted(Bug::VersionIsLastWriter) {
            Version { overwritten: self.stamp, ..Version::default() }
        } else {
            Version { adds: before.adds + 1, added: before.added.wrapping_add(n), ..before }
        };
        self.written.insert(key, Some(Record { value: Value::String(spell(sum)), version, deadline_ms }));
        Ok(())
    }
}

pub(crate) fn spell(n: i64) -> Blob {
    Blob::new(itoa::Buffer::new().format(n).as_bytes())
}
