//! Replaying many plain parts together, straight from their encodings.
//!
//! A part is **plain** if it only tests, sets and adds, on keys of database 0. It may have a token, and may be the run of a script
//! that also reads short strings. Such parts name all their keys beforehand, so a store can look up those of a whole [`PlainRun`] at
//! once, and a hot key only once.
//!
//! A run reaches every verdict itself, but it knows only the usual ending. It stops before a part whose data is not as the vote says, or
//! which it cannot read, and leaves that to [`replay`](super::replay). Otherwise both give the same writes. See `journal/cheaper-appliers.md`.

use std::hash::{BuildHasher, Hasher};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::settlement;
use crate::executor::added;
use crate::expected::Expected;
use crate::layout::{Input, Text};
use crate::{Blob, Condition, Key, Op, Output, Record, Space, Timestamp, Token, TokenWindow, Value};
use crate::{Verdict, Version, View, Write, encode};

/// A longer part gains little, and a run of them would not fit in the processor's cache.
const MAX_PART_BYTES: usize = 2 << 10;

/// About what a booking has, for sizing the tables.
const USUAL_STEPS: usize = 6;

/// The encodings of those variants that are read by hand: of a step's key, of an operation, and of a value.
const KEY_OF_DATABASE_0: u8 = 0;
const REPEATED_KEY: u8 = 2;
const SET: u8 = 6;
const ADD: u8 = 11;
const REQUIRE: u8 = 25;
const STRING: u8 = 0;

/// What the log says of a part that is delivered.
#[derive(Clone, Copy)]
pub struct Decided<'a> {
    /// Its shard's verdict.
    pub voted: &'a Verdict,
    /// Those of all shards.
    pub verdicts: &'a [Verdict],
    /// The time that it sees.
    pub window: &'a TokenWindow,
    /// The final timestamp.
    pub timestamp: Timestamp,
    /// This replica has reached that verdict already, as the leader. So only the counters need be read.
    pub is_certified: bool,
}

/// Consecutive plain parts. [Push](Self::push) them, [give](Self::give) it the records that it wants, and [replay](Self::replay) them.
pub struct PlainRun<'a> {
    /// Each key of the parts, once. The other fields name them by their places here.
    keys: Vec<Key>,
    states: Vec<KeyState>,
    /// Clients choose the keys, so the seed is random. No result depends on it, because the table is never iterated.
    places: HashTable<(u32, u32)>,
    hasher: RandomState,
    steps: Vec<(u32, PlainOp<'a>)>,
    parts: Vec<PlainPart<'a>>,
    writes: Vec<PlainWrite<'a>>,
}

#[derive(Default)]
struct KeyState {
    is_wanted: bool,
    /// How many parts there were when the last one that writes it was pushed.
    last_writer: u32,
    /// The place of its last write that counts.
    last_write: Option<u32>,
    /// What the store has, if that is known.
    stored: Option<Option<Record>>,
}

enum PlainOp<'a> {
    Require(Condition),
    Set(&'a [u8]),
    Add(i64),
}

struct PlainPart<'a> {
    /// Its steps begin where those of the previous part end. It has none unless its shard has voted yes.
    steps_end: usize,
    token: Option<(u32, Token)>,
    decided: Decided<'a>,
}

/// One record that a [`PlainRun`] writes.
pub struct PlainWrite<'a> {
    /// The key's place in [`PlainRun::keys`].
    pub key: u32,
    /// The place in the run of the part that writes it.
    pub part: u32,
    record: NewRecord<'a>,
}

enum NewRecord<'a> {
    Set(&'a [u8], Timestamp),
    Other(Record),
}

impl PlainWrite<'_> {
    /// The record's deadline and its version.
    #[inline]
    pub fn header(&self) -> (Option<u64>, Version) {
        match self.record {
            NewRecord::Set(_, latest) => (None, Version { latest, adds: 0 }),
            NewRecord::Other(ref record) => (record.deadline_ms, record.version),
        }
    }

    /// Appends its value to `buffer`, as [`Value::encode`] does.
    #[inline]
    pub fn encode_value(&self, buffer: &mut Vec<u8>) {
        match &self.record {
            NewRecord::Set(value, _) => encode(&(STRING, Text(value)), buffer),
            NewRecord::Other(record) => record.value.encode(buffer),
        }
    }

    fn to_record(&self) -> Record {
        let (deadline_ms, version) = self.header();
        match &self.record {
            NewRecord::Set(value, _) => {
                Record { value: Value::String(Blob::new(value)), version, deadline_ms }
            }
            NewRecord::Other(record) => record.clone(),
        }
    }
}

impl<'a> PlainRun<'a> {
    /// An empty run, with room for about this many parts.
    pub fn with_capacity(parts: usize) -> Self {
        let steps = USUAL_STEPS * parts;
        Self {
            keys: Vec::with_capacity(steps),
            states: Vec::with_capacity(steps),
            places: HashTable::with_capacity(steps),
            hasher: RandomState::default(),
            steps: Vec::with_capacity(2 * steps),
            parts: Vec::with_capacity(parts),
            writes: Vec::with_capacity(steps),
        }
    }

    /// How many parts it has.
    pub fn parts(&self) -> usize {
        self.parts.len()
    }

    /// Adds an encoded part, and returns whether that is plain. If not, no further part may be added.
    #[inline]
    pub fn push(&mut self, part: &'a [u8], decided: Decided<'a>) -> bool {
        let is_possible = part.len() <= MAX_PART_BYTES && !matches!(decided.voted, Verdict::Batch(_));
        is_possible && self.read_part(&mut Input(part), decided).is_some()
    }

    fn read_part(&mut self, input: &mut Input<'a>, decided: Decided<'a>) -> Option<()> {
        let runs = matches!(decided.voted, Verdict::Yes(_));
        let checks = runs && !decided.is_certified;
        let mut outputs = if let Verdict::Yes(outputs) = decided.voted { &outputs[..] } else { &[] };
        let (mut name, mut last) = (None, LastStep::Other);
        for _ in 0..input.number::<usize>()? {
            let position = input.number::<u32>()?;
            let name = *name.insert(match input.byte()? {
                KEY_OF_DATABASE_0 => input.string()?,
                REPEATED_KEY => name?,
                _ => return None,
            });
            match read_step(input, name, &mut last)? {
                Meaning::Op(PlainOp::Require(_)) if !checks => {}
                Meaning::Op(op) if runs => self.add_step(name, op)?,
                Meaning::Output(output) if runs => {
                    outputs.split_off_first().filter(|voted| voted.0 == position && voted.1 == output)?;
                }
                _ => {}
            }
        }
        if !outputs.is_empty() || matches!(last, LastStep::Get(_)) {
            return None;
        }
        let token = input.option(Input::value::<Token>)?.map(|token| {
            let key = self.place_of(&token.key.name, |key| *key == token.key, || token.key.clone());
            self.states[key as usize].is_wanted |= checks;
            (key, token)
        });
        self.parts.push(PlainPart { steps_end: self.steps.len(), token, decided });
        Some(())
    }

    /// Fails if the part writes a key twice, since a store expects one write for each.
    #[inline]
    fn add_step(&mut self, name: &[u8], op: PlainOp<'a>) -> Option<()> {
        let is_it = |key: &Key| key.section() == Space::Data.into() && *key.name == *name;
        let key = self.place_of(name, is_it, || Key::data(name));
        let (state, writer) = (&mut self.states[key as usize], self.parts.len() as u32 + 1);
        state.is_wanted |= !matches!(op, PlainOp::Set(_));
        if !matches!(op, PlainOp::Require(_)) && std::mem::replace(&mut state.last_writer, writer) == writer {
            return None;
        }
        self.steps.push((key, op));
        Some(())
    }

    #[inline]
    fn place_of(&mut self, name: &[u8], is_it: impl Fn(&Key) -> bool, make: impl FnOnce() -> Key) -> u32 {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(name);
        let (hash, keys) = (hasher.finish() as u32, &mut self.keys);
        let widen = |hash: u32| u64::from(hash) << 32 | u64::from(hash);
        let entry = self.places.entry(widen(hash), |it| is_it(&keys[it.1 as usize]), |it| widen(it.0));
        let add = || {
            keys.push(make());
            self.states.push(KeyState::default());
            (hash, keys.len() as u32 - 1)
        };
        entry.or_insert_with(add).get().1
    }

    /// The keys that its parts read or write.
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    /// Has `look_up` supply the records. That gets all the keys, and a place for the record of each that may be read. It may leave any out.
    #[inline]
    pub fn give(&mut self, look_up: impl FnOnce(&[Key], &mut Wanted)) {
        look_up(&self.keys, &mut Wanted(&mut self.states));
    }

    /// Replays the parts in order, and returns how many it got through.
    pub fn replay(&mut self) -> usize {
        let Self { states, steps, parts, writes, .. } = self;
        let mut steps_start = 0;
        for (part, number) in parts.iter().zip(0..) {
            let (first_write, steps) = (writes.len(), &steps[steps_start..part.steps_end]);
            steps_start = part.steps_end;
            if part.replay(number, steps, states, writes).is_none() {
                writes.truncate(first_write);
                return number as usize;
            }
        }
        parts.len()
    }

    /// What those parts write, in order.
    pub fn writes(&self) -> &[PlainWrite<'a>] {
        &self.writes
    }

    /// Does all that on a view, and returns the writes of each part that it got through.
    pub fn replay_on(mut self, view: &impl View) -> Vec<Vec<Write>> {
        self.give(|keys, wanted| {
            for (at, key) in keys.iter().enumerate() {
                if wanted.contains(at) {
                    wanted.supply(at, view.get(key));
                }
            }
        });
        let mut parts = vec![Vec::new(); self.replay()];
        for write in &self.writes {
            parts[write.part as usize].push((self.keys[write.key as usize].clone(), Some(write.to_record())));
        }
        parts
    }
}

/// The records that a [`PlainRun`] needs, by the places of their keys.
pub struct Wanted<'a>(&'a mut [KeyState]);

impl Wanted<'_> {
    /// Whether this key may be read. Any other is only written.
    #[inline]
    pub fn contains(&self, key: usize) -> bool {
        self.0[key].is_wanted
    }

    /// Says what the store has under it.
    #[inline]
    pub fn supply(&mut self, key: usize, record: Option<Record>) {
        self.0[key].stored = Some(record);
    }
}

impl<'a> PlainPart<'a> {
    #[inline]
    fn replay(
        &self,
        part: u32,
        steps: &[(u32, PlainOp<'a>)],
        states: &mut [KeyState],
        writes: &mut Vec<PlainWrite<'a>>,
    ) -> Option<()> {
        let Decided { voted, verdicts, window, timestamp, is_certified } = self.decided;
        if let Some((key, token)) = &self.token
            && matches!(voted, Verdict::Yes(_))
            && !is_certified
            && states[*key as usize].read(writes, |stored| token.verdict(*window, stored.cloned()))?.is_some()
        {
            return None;
        }
        let (commits, answer) = settlement(verdicts);
        let (first_write, mut replaced) = (writes.len(), smallvec::SmallVec::<[_; 8]>::new());
        for &(key, ref op) in steps {
            let state = &mut states[key as usize];
            let is_due = |old: Option<&Record>| {
                old.and_then(|it| it.deadline_ms).is_some_and(|ms| window.time().has_passed(ms))
            };
            let record = match *op {
                PlainOp::Require(ref condition) => {
                    state
                        .read(writes, |old| !is_due(old) && condition.holds(old) == Ok(true))?
                        .then_some(())?;
                    continue;
                }
                PlainOp::Set(value) => NewRecord::Set(value, timestamp),
                PlainOp::Add(n) => NewRecord::Other(
                    state.read(writes, |old| added(old, n, timestamp).ok().filter(|_| !is_due(old)))??,
                ),
            };
            replaced.push(state.last_write.replace(writes.len() as u32));
            writes.push(PlainWrite { key, part, record });
        }
        if !commits {
            let undone = writes.drain(first_write..).zip(replaced);
            undone.for_each(|(write, earlier)| states[write.key as usize].last_write = earlier);
        }
        if let Some(((key, token), answer)) = self.token.as_ref().zip(answer) {
            states[*key as usize].last_write = Some(writes.len() as u32);
            writes.push(PlainWrite {
                key: *key,
                part,
                record: NewRecord::Other(token.record(answer, *window)),
            });
        }
        Some(())
    }
}

impl KeyState {
    /// Shows `read` the key as the steps so far have left it, if that is known.
    #[inline]
    fn read<T>(&self, writes: &[PlainWrite], read: impl FnOnce(Option<&Record>) -> T) -> Option<T> {
        let made;
        Some(read(match self.last_write.map(|at| &writes[at as usize]) {
            None => self.stored.as_ref()?.as_ref(),
            Some(PlainWrite { record: NewRecord::Other(record), .. }) => Some(record),
            Some(set) => {
                made = set.to_record();
                Some(&made)
            }
        }))
    }
}

/// What an expectation in the next step would be about.
enum LastStep<'a> {
    Get(&'a [u8]),
    Silent,
    Other,
}

/// What a step comes to in a part that gets a yes.
enum Meaning<'a> {
    Op(PlainOp<'a>),
    Output(Output),
    Nothing,
}

/// Reads the operation of a step on the key `name`. A read that a script has seen becomes a requirement.
#[inline]
fn read_step<'a>(input: &mut Input<'a>, name: &'a [u8], last: &mut LastStep<'a>) -> Option<Meaning<'a>> {
    let (before, mut rest) = (std::mem::replace(last, LastStep::Silent), Input(input.0));
    let op = match rest.byte()? {
        SET => PlainOp::Set(rest.string()?),
        ADD => PlainOp::Add(rest.value()?),
        REQUIRE => match rest.value()? {
            Condition::Unchanged(_) | Condition::Field(_) => return None,
            condition => PlainOp::Require(condition),
        },
        _ => {
            *last = LastStep::Other;
            return Some(match (before, input.value()?) {
                (LastStep::Get(read), Op::Expect(Expected::Output(seen))) if read == name => {
                    Meaning::Op(PlainOp::Require(match seen {
                        Output::Nil => Condition::Absent,
                        Output::String(value) => Condition::Equals(value),
                        _ => return None,
                    }))
                }
                (LastStep::Get(_), _) => return None,
                (LastStep::Silent, Op::Expect(Expected::Success | Expected::Output(Output::Nil))) => {
                    Meaning::Nothing
                }
                (_, Op::Name(_)) => Meaning::Nothing,
                (_, Op::Return(output)) => Meaning::Output(output),
                (_, Op::Get) => {
                    *last = LastStep::Get(name);
                    Meaning::Nothing
                }
                _ => return None,
            });
        }
    };
    *input = rest;
    (!matches!(before, LastStep::Get(_))).then_some(Meaning::Op(op))
}
