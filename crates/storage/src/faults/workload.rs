//! A shard's history of writes, and what a store must show at each point of it.

use fastrand::Rng;
use skein_data::{
    Database, Due, Key, MapStore, Record, Records, SLOTS, Space, Value, Version, Walk, WalkResult, Write,
    cursor_at,
};
use skein_format::{Ballot, Block, Checkpoint, Position};

use crate::{Direction, Error, Reader};

const KEYS: u64 = 120;
const DATABASES: [Database; 3] = [Database::ZERO, Database::ALL[1], Database::ALL[15]];
const OWNER: &[u8] = b"board";
/// For how many blocks a token is kept.
const TOKEN_BLOCKS: u64 = 15;

/// One write for each block of the log.
pub struct History {
    pub blocks: Vec<Block>,
    /// The records after each number of blocks.
    states: Vec<Records>,
}

pub fn position(index: u64) -> Position {
    Position { index, ballot: Ballot::default() }
}

pub fn checkpoint(index: u64) -> Checkpoint {
    Checkpoint {
        history: Default::default(),
        position: position(index),
        txn_table: Default::default(),
        token_floor_ms: index.saturating_sub(TOKEN_BLOCKS),
        deletion_floor: 0,
    }
}

pub fn writes_in(block: &Block) -> Vec<Write> {
    postcard::from_bytes(&block.payload).unwrap()
}

fn key(number: u64) -> Key {
    // The same names are in three databases.
    let (database, number) = (DATABASES[(number * 3 / KEYS) as usize], number % (KEYS / 3));
    let name = format!("{{{}}}{number}", number % 7);
    match number % 6 {
        0 => Space::Token.of(database).key(name),
        1 if database.is_zero() => Key::element(OWNER, name.as_bytes()),
        2 => Due { deadline_ms: number, key: database.key(name) }.entry(),
        _ => database.key(name),
    }
}

fn write(index: u64, rng: &mut Rng) -> Write {
    let (key, compresses) = (key(rng.u64(..KEYS)), rng.bool());
    let bytes: Vec<_> =
        (0..rng.usize(..400)).map(|_| if compresses { index as u8 } else { rng.u8(..) }).collect();
    let record = Record {
        value: Value::String(bytes.into()),
        version: Version { adds: index, ..Version::default() },
        deadline_ms: (key.space == Space::Token).then_some(index),
    };
    (key, (rng.u8(..4) > 0).then_some(record))
}

/// An entry of the expiry index goes with a write of its key, which sometimes leaves it stale.
fn with_owner((key, record): Write, rng: &mut Rng) -> impl Iterator<Item = Write> + use<> {
    let owner = (key.space == Space::Deadline).then(|| {
        let (deadline_ms, name) = Due::in_entry(&key.name);
        let deadline_ms = (rng.u8(..4) > 0).then_some(deadline_ms);
        (key.database.key(name), record.clone().map(|record| Record { deadline_ms, ..record }))
    });
    owner.into_iter().chain([(key, record)])
}

/// Whether the store is free to have dropped this entry of the expiry index.
fn is_stale(key: &Key, state: &Records) -> bool {
    key.space == Space::Deadline
        && state.contains_key(key)
        && state[&Due::of_entry(key.database, &key.name).key].deadline_ms.is_none()
}

impl History {
    pub fn new(blocks: u64, rng: &mut Rng) -> Self {
        let mut history = Self { blocks: Vec::new(), states: vec![Records::new()] };
        let (most_writes, mut state) = (rng.choice([4, 12, 40]).unwrap(), Records::new());
        for index in 1..=blocks {
            let count = if index == 1 { KEYS } else { rng.u64(..most_writes) };
            let mut writes = Vec::from_iter(
                DATABASES.into_iter().filter(|_| rng.u8(..100) == 0).map(|it| (it.all_keys(), None)),
            );
            writes.extend((0..count).flat_map(|_| with_owner(write(index, rng), rng)));
            let payload = postcard::to_stdvec(&writes).unwrap().into();
            history.blocks.push(Block { ballot: Ballot::default(), payload });
            state.write(writes);
            history.states.push(state.clone());
        }
        history
    }

    pub fn end(&self) -> u64 {
        self.blocks.len() as u64
    }

    /// Looks up every key in a store that has applied `index` blocks. Returns the first failure.
    pub fn check_keys(&self, reader: &Reader, index: u64) -> Result<(), Error> {
        let is_alive = |record: &Record| record.deadline_ms.is_none_or(|date| date + TOKEN_BLOCKS >= index);
        let check = |key: Key| {
            let expected = self.states[index as usize].get(&key).cloned().filter(is_alive);
            let found = reader.get(&key)?.filter(is_alive);
            if found.is_some() || !is_stale(&key, &self.states[index as usize]) {
                assert_eq!(found, expected, "{key:?} after block {index}");
            }
            Ok(())
        };
        Vec::from_iter((0..KEYS).map(key).map(check)).into_iter().collect()
    }

    /// The same for all that is read in order.
    pub fn check_ranges(&self, reader: &Reader, index: u64) -> Result<(), Error> {
        let (state, end) = (&self.states[index as usize], cursor_at(SLOTS));
        for whole in DATABASES.map(|database| Walk { database, ..Walk::all(Some(1_000)) }) {
            let mut walked = WalkResult::default();
            while walked.next < end {
                walked.extend(reader.walk(
                    &Walk { cursor: walked.next, ..whole.clone() },
                    end,
                    Default::default(),
                )?);
            }
            walked.sort_keys();
            assert_eq!(walked, state.walk(&whole, end, Default::default()));
        }
        let (found, mut expected) = (
            reader.due(skein_data::ShardTime::at(KEYS), usize::MAX, || ())?,
            state.due(skein_data::ShardTime::at(KEYS)),
        );
        expected.retain(|due| found.contains(due) || !is_stale(&due.entry(), state));
        assert_eq!(found, expected);
        let elements = state.iter().filter(|(key, _)| key.space == Space::Element);
        let elements =
            elements.map(|(key, record)| (Key::in_element_name(&key.name).1.into(), record.clone()));
        assert_eq!(
            reader.elements(OWNER, .., Direction::Descending, usize::MAX)?,
            Vec::from_iter(elements.rev())
        );
        Ok(())
    }
}
