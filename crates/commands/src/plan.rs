//! Builds a transaction from commands, and enforces the size limits.

use std::hash::{BuildHasher, RandomState};

use skein_data::limits::{MAX_KEY_BYTES, MAX_STEPS, MAX_STEPS_WITH_REPEATS, MAX_TRANSACTION_BYTES};
use skein_data::{
    Blob, Database, Key, Level, Op, Output, ShardId, SlotMap, Space, Step, StreamId, Token, TokenUse,
    Transaction, parse_integer,
};

use crate::Args;
use crate::error::Error;

/// Positions rise from step to step, so the steps of one command are a range, and so are its outputs.
#[derive(Default)]
pub(crate) struct Plan {
    pub transaction: Transaction,
    /// See [`Plan::database`].
    database: Database,
    /// The plan belongs to a `MULTI` block, so a command such as `MSETNX` must not reject the whole transaction just to
    /// reply 0.
    pub is_block: bool,
    /// A hash of a block's commands and conditions, by which its resend is known.
    pub fingerprint: u128,
    /// The shard whose slots `SCAN` and the like cover, by this map, unless they cover all.
    pub visible_shard: Option<(ShardId, SlotMap)>,
    /// The active level, for a command whose steps depend on it.
    pub level: Level,
    /// A flush has taken database 0 for the only one, as it is at that level.
    pub omits_databases: bool,
    /// A command is missing, since the node could not tell whether its level is active.
    pub is_incomplete: bool,
    payload_bytes: usize,
    /// How many steps have the key of the one before.
    repeats: usize,
    /// The positions of its calls leave room for no more than [`MAX_STEPS`] steps.
    has_script: bool,
    skipped_positions: usize,
    shared_positions: usize,
    /// Set for a script's calls, which must draw the same elements when the script is run again.
    pub seed: Option<u64>,
    pub waiting: Option<Box<Waiting>>,
}

/// How a blocking command waits.
pub(crate) struct Waiting {
    /// With 0 it has no limit.
    pub timeout_ms: u64,
    pub goal: Goal,
}

pub(crate) enum Goal {
    /// To pop from the first of these keys that exists.
    Pop { keys: Vec<Blob>, pop: Op, output: fn(Blob, Output) -> Output },
    /// That its plan moves an element out of this list.
    Move(Blob),
    /// That its plan finds up to `limit` entries of each stream. `$` and `+` name no id to come after.
    Read { after: Vec<Option<StreamId>>, limit: u64 },
    /// That its plan finds entries which are new to this group.
    ReadNew(Blob),
}

impl Plan {
    pub fn boxed(database: Database) -> Box<Self> {
        Box::new(Self { database, ..Self::default() })
    }

    pub fn for_block(database: Database, steps: usize) -> Self {
        let transaction = Transaction { steps: Vec::with_capacity(steps), token: None };
        Self { transaction, database, is_block: true, ..Self::default() }
    }

    /// That of the keys and the token that are added next. It is the one in which the unit began, except [within a command](Self::in_database).
    pub fn database(&self) -> Database {
        self.database
    }

    /// Plans one command of a block or a script, whose `SELECT` has chosen `database`. Nothing that is added later is affected.
    #[inline]
    pub fn in_database<T>(&mut self, database: Database, command: impl FnOnce(&mut Self) -> T) -> T {
        let own = std::mem::replace(&mut self.database, database);
        let planned = command(self);
        self.database = own;
        planned
    }

    /// Clears the plan for a script's next call.
    pub fn start_call(&mut self) {
        self.transaction.steps.clear();
        (self.payload_bytes, self.repeats) = (0, 0);
    }

    /// A resend may have committed at a higher level, so it must not get an error that passes for its outcome.
    pub fn level_refusal(&self, node: &dyn crate::NodeInfo) -> Option<Error> {
        let may_have_databases = || !node.knows_level() || node.level() >= Level::DATABASES;
        (self.is_incomplete || (self.omits_databases && may_have_databases())).then(Error::level_is_unknown)
    }

    pub fn next_position(&self) -> u32 {
        (self.steps().len() + self.skipped_positions - self.shared_positions) as u32
    }

    /// Leaves a gap before the next step. It is only for a block with a procedure, which is never merged with others.
    pub fn skip_positions(&mut self, count: usize) -> Result<(), Error> {
        self.reserve(count, 0).map(|()| self.skipped_positions += count)
    }

    /// Gives the next step the position of the last. It is only for a block with a token, which is never merged with others.
    pub fn share_position(&mut self) {
        self.shared_positions += 1;
    }

    /// The seed for a command that picks elements at random. It travels in the step, so all replicas pick the same.
    pub fn random_seed(&self) -> u64 {
        self.seed.unwrap_or_else(draw_seed)
    }

    /// Gives a seed to each step from `first` on that could begin a hash table.
    #[inline]
    pub fn seed_tables(&mut self, first: usize, mut seed: impl FnMut() -> Option<u64>) {
        self.transaction.steps[first..].iter_mut().for_each(|step| step.op.offer_seed(&mut seed));
    }

    pub fn steps(&self) -> &[Step] {
        &self.transaction.steps
    }

    /// Whether there is nothing for any shard to do.
    pub fn is_empty(&self) -> bool {
        self.steps().is_empty() && self.transaction.token.is_none()
    }

    /// Whether it is a walk over all keys, which cannot be part of a transaction.
    pub fn walks(&self) -> bool {
        matches!(self.steps(), [Step { op: Op::Walk(_), .. }])
    }

    /// Roughly the memory that the plan takes.
    pub fn size_bytes(&self) -> usize {
        let token_bytes = self.transaction.token.as_ref().map_or(0, |token| token.key.name.len());
        self.transaction.steps.capacity() * size_of::<Step>() + self.payload_bytes + token_bytes
    }

    /// The size of its keys and values.
    pub fn payload_bytes(&self) -> usize {
        self.payload_bytes
    }

    pub fn push(&mut self, key: &[u8], op: Op) -> Result<(), Error> {
        // A command on a hash repeats its key for each of up to thousands of fields. Those steps share one copy.
        let repeated = self.steps().last().map(|step| &step.key.name).filter(|name| name[..] == *key);
        self.push_key(self.database.key(repeated.cloned().map_or_else(|| name(key), Ok)?), op)
    }

    pub fn push_key(&mut self, key: Key, op: Op) -> Result<(), Error> {
        self.has_script |= matches!(op, Op::Eval(_));
        let is_repeat = self.steps().last().is_some_and(|last| last.key == key);
        self.repeats += usize::from(is_repeat);
        self.reserve(1, key.name.len() + op.payload_bytes())?;
        // Most commands have one step, and thousands may wait in a pipeline.
        if self.transaction.steps.capacity() == 0 {
            self.transaction.steps.reserve_exact(1);
        }
        self.transaction.steps.push(Step { position: self.next_position(), key, op });
        Ok(())
    }

    /// Counts steps and bytes against the transaction's limits, or fails if they do not fit.
    pub fn reserve(&mut self, steps: usize, bytes: usize) -> Result<(), Error> {
        let steps = self.steps().len() + self.skipped_positions + steps;
        let most_steps = if self.has_script { MAX_STEPS } else { MAX_STEPS + self.repeats };
        if steps > most_steps || self.payload_bytes + bytes > MAX_TRANSACTION_BYTES {
            return Err(Error::TransactionTooLarge);
        } else if steps > MAX_STEPS_WITH_REPEATS {
            return Err(Error::TooManyRepeats);
        }
        self.payload_bytes += bytes;
        Ok(())
    }

    /// Takes the token from `token SENT unix-ms`.
    pub fn set_token(&mut self, args: Args, purpose: TokenUse) -> Result<(), Error> {
        let sent_ms = match args {
            [_] => return Err(Error::SentMissing),
            [_, option, time] if is(option, "SENT") => {
                Some(u64::try_from(integer(time)?).map_err(|_| Error::NotAnInteger)?)
            }
            _ => return Err(Error::Syntax),
        };
        self.transaction.token =
            Some(Token { key: Space::Token.of(self.database).key(name(args[0])?), sent_ms, purpose });
        Ok(())
    }
}

fn draw_seed() -> u64 {
    RandomState::new().hash_one(())
}

/// Copies a word out of the input. A shard may cache it for long, and must not pin the whole buffer.
pub(crate) fn value(word: &[u8]) -> Blob {
    Blob::new(word)
}

pub(crate) fn name(word: &[u8]) -> Result<Blob, Error> {
    if word.len() > MAX_KEY_BYTES { Err(Error::KeyTooLarge) } else { Ok(value(word)) }
}

pub(crate) fn integer(word: &[u8]) -> Result<i64, Error> {
    parse_integer(word).ok_or(Error::NotAnInteger)
}

/// Whether `word` is `keyword`, in any case.
#[inline]
pub(crate) fn is(word: &[u8], keyword: &str) -> bool {
    word.eq_ignore_ascii_case(keyword.as_bytes())
}
