//! Certifying and applying a part. Both run the same steps, so they cannot disagree about their meaning.

use crate::limits::{MAX_OUTPUT_BYTES, MAX_VALUE_BYTES};
use crate::op::counter;
use crate::planted::{Bug, planted};
use crate::{Answer, Blob, Fault, Key, Map, Op, Output, Part, Record, Rejection, Stamp, Step, TokenWindow};
use crate::{Value, Verdict, Version};

/// A shard's data at one point in its history.
pub trait View {
    /// What is stored under `key`.
    fn get(&self, key: &Key) -> Option<Record>;
}

impl View for std::collections::BTreeMap<Key, Record> {
    fn get(&self, key: &Key) -> Option<Record> {
        Self::get(self, key).cloned()
    }
}

/// A key and its new record; `None` removes it.
pub type Write = (Key, Option<Record>);

/// What came of applying a part.
#[derive(Debug)]
pub struct Applied {
    /// The verdict that the part gets now. It must equal the one that the shard voted.
    pub verdict: Verdict,
    /// The changes to make, at most one for each key.
    pub writes: Vec<Write>,
}

/// Judges a part against `view`, and changes nothing.
pub fn certify(part: &Part, window: TokenWindow, view: &impl View) -> Verdict {
    run(part, window, Stamp::default(), view).verdict
}

/// Works out what a part changes, given its transaction's final stamp and the verdicts of all its shards.
pub fn apply(
    part: &Part,
    window: TokenWindow,
    stamp: Stamp,
    verdicts: &[Verdict],
    view: &impl View,
) -> Applied {
    let mut applied = run(part, window, stamp, view);
    settle(&mut applied.writes, part, window, verdicts);
    applied
}

/// Certifies and applies a part that is a whole transaction, so that its own verdict is the only one.
pub fn apply_alone(part: &Part, window: TokenWindow, stamp: Stamp, view: &impl View) -> Applied {
    let mut applied = run(part, window, stamp, view);
    settle(&mut applied.writes, part, window, std::slice::from_ref(&applied.verdict));
    applied
}

/// Keeps the steps' writes if the transaction commits, and saves its answer under its token.
fn settle(writes: &mut Vec<Write>, part: &Part, window: TokenWindow, verdicts: &[Verdict]) {
    if verdicts.iter().any(|verdict| matches!(verdict, Verdict::Overruled(_))) {
        return writes.clear();
    }
    let answer = Answer::of(verdicts);
    let committed = matches!(answer, Answer::Committed(_));
    if !committed {
        writes.clear();
    }
    if let Some(token) = part.token.as_ref().filter(|_| committed || !planted(Bug::TokenSavedOnlyOnCommit)) {
        writes.push((token.key.clone(), Some(token.record(answer, window))));
    }
}

fn run(part: &Part, window: TokenWindow, stamp: Stamp, view: &impl View) -> Applied {
    let settled = part.token.as_ref().and_then(|token| token.verdict(window, view));
    if let Some(verdict) = settled {
        return Applied { verdict, writes: Vec::new() };
    }
    let unmet = part.steps.iter().filter_map(|step| unmet_condition(step, view)).min();
    if let Some(rejection @ (Rejection::Conflict | Rejection::Declined { .. })) = unmet {
        return Applied { verdict: Verdict::No(rejection), writes: Vec::new() };
    }
    let mut draft = Draft { view, stamp, written: Written::for_part(part) };
    let ran = draft.run(&part.steps);
    match unmet.into_iter().chain(ran.as_ref().err().copied()).min() {
        Some(rejection) => Applied { verdict: Verdict::No(rejection), writes: Vec::new() },
        None => Applied { verdict: Verdict::Yes(ran.unwrap_or_default()), writes: draft.written.writes },
    }
}

fn unmet_condition(step: &Step, view: &impl View) -> Option<Rejection> {
    let position = step.position;
    let (condition, rejection) = match &step.op {
        Op::Guard(condition) => (condition, Rejection::Conflict),
        Op::Require(condition) => (condition, Rejection::Declined { position }),
        _ => return None,
    };
    match condition.holds(view.get(&step.key).as_ref()) {
        Ok(holds) => (!holds).then_some(rejection),
        Err(fault) => Some(Rejection::Failed { position, fault }),
    }
}

/// A view with a part's own writes laid over it.
struct Draft<'a, V> {
    view: &'a V,
    stamp: Stamp,
    written: Written,
}

/// A part's writes, one for each key. A few are found fastest by looking at each; many need an index.
struct Written {
    writes: Vec<Write>,
    index: Option<Map<Key, usize>>,
}

impl Written {
    const FEW: usize = 16;

    fn for_part(part: &Part) -> Self {
        let most =
            part.steps.iter().filter(|step| step.op.writes()).count() + usize::from(part.token.is_some());
        Self { writes: Vec::with_capacity(most), index: (most > Self::FEW).then(Map::default) }
    }

    fn find(&self, key: &Key) -> Option<usize> {
        match &self.index {
            Some(index) => index.get(key).copied(),
            None => self.writes.iter().position(|(written, _)| written == key),
        }
    }

    fn get(&self, key: &Key) -> Option<&Option<Record>> {
        self.find(key).map(|at| &self.writes[at].1)
    }

    fn insert(&mut self, key: &Key, record: Option<Record>) {
        if let Some(at) = self.find(key) {
            self.writes[at].1 = record;
            return;
        }
        if let Some(index) = &mut self.index {
            index.insert(key.clone(), self.writes.len());
        }
        self.writes.push((key.clone(), record));
    }
}

impl<V: View> Draft<'_, V> {
    fn run(&mut self, steps: &[Step]) -> Result<Vec<(u32, Output)>, Rejection> {
        let mut outputs = Vec::new();
        let mut output_bytes = 0;
        for Step { position, key, op } in steps {
            let failed = |fault| Rejection::Failed { position: *position, fault };
            if let Some(output) = self.step(key, op).map_err(failed)? {
                output_bytes += output.payload_bytes();
                if output_bytes > MAX_OUTPUT_BYTES {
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
            Op::Get => self.string(key)?.map_or(Output::Nil, Output::String),
            Op::Exists => Output::Integer(self.get(key).is_some().into()),
            Op::Length => Output::Integer(self.string(key)?.map_or(0, |value| value.len() as i64)),
            Op::Version => Output::Version(self.view.get(key).map(|record| record.version)),
            Op::Set(value) => {
                self.overwrite(key, value.clone());
                return Ok(None);
            }
            Op::SetIf(condition, value) => {
                let holds = condition.holds(self.get(key).as_ref())?;
                if holds {
                    self.overwrite(key, value.clone());
                }
                Output::Integer(holds.into())
            }
            Op::Delete => {
                let existed = self.get(key).is_some();
                if existed {
                    self.written.insert(key, None);
                }
                Output::Integer(existed.into())
            }
            Op::Append(tail) => {
                let value = [&self.string(key)?.unwrap_or_default()[..], tail].concat();
                let length = value.len();
                if length > MAX_VALUE_BYTES {
                    return Err(Fault::ValueTooLarge);
                }
                self.overwrite(key, value.into());
                Output::Integer(length as i64)
            }
            Op::Increment(n) => {
                let sum = counter(self.get(key).as_ref())?.checked_add(*n).ok_or(Fault::Overflow)?;
                self.overwrite(key, spell(sum));
                Output::Integer(sum)
            }
            Op::Add(n) => {
                self.add(key, *n)?;
                return Ok(None);
            }
        }))
    }

    fn get(&self, key: &Key) -> Option<Record> {
        self.written.get(key).map_or_else(|| self.view.get(key), Clone::clone)
    }

    fn string(&self, key: &Key) -> Result<Option<Blob>, Fault> {
        self.get(key).map(|record| record.string().cloned().ok_or(Fault::WrongType)).transpose()
    }

    fn overwrite(&mut self, key: &Key, value: Blob) {
        self.put(key, value, Version { overwritten: self.stamp, ..Version::default() });
    }

    fn add(&mut self, key: &Key, n: i64) -> Result<(), Fault> {
        let old = self.get(key);
        let sum = counter(old.as_ref())?.checked_add(n).ok_or(Fault::Overflow)?;
        let before = old.map(|record| record.version).unwrap_or_default();
        let version = if planted(Bug::VersionIsLastWriter) {
            Version { overwritten: self.stamp, ..Version::default() }
        } else {
            Version { adds: before.adds + 1, added: before.added.wrapping_add(n), ..before }
        };
        self.put(key, spell(sum), version);
        Ok(())
    }

    fn put(&mut self, key: &Key, value: Blob, version: Version) {
        self.written.insert(key, Some(Record { value: Value::String(value), version, deadline_ms: None }));
    }
}

fn spell(n: i64) -> Blob {
    Blob::new(itoa::Buffer::new().format(n).as_bytes())
}
