//! Keyspace events: messages which say that a key was deleted or has expired. See `journal/keyspace-events.md`.
//!
//! The key's own leader logs one beside the delivery, as if it were on a shard channel. A subscriber's node makes Redis's two messages of that.

use std::collections::BTreeSet;

use crate::change::rerun::{Writers, executor_for, expires, overwriting};
use crate::collection::begin_member;
use crate::executor::Executor;
use crate::expiry::Expired;
use crate::limits::MAX_COST_BYTES;
use crate::{Applied, Blob, Database, InSlot, Key, Output, Part, Publication, SLOTS, Space, Step, StepError};
use crate::{Timestamp, TokenWindow, Topic, Verdict, View, parse_integer, slot_of};

/// The events of a part stay unknown if finding them costs more. The part itself may have cost half of this.
const EVENTS_COST_BYTES: u64 = 2 * MAX_COST_BYTES;

const BY_EVENT: &[u8] = b"__keyevent@";
const BY_KEY: &[u8] = b"__keyspace@";

/// A subscription to a channel or a pattern that begins with this asks for keyspace events.
pub const KEY_EVENT_PREFIX: &[u8] = b"__key";

impl Topic {
    /// What a node reports to every shard, as it does a pattern, while any of its clients asks for keyspace events.
    pub fn key_events() -> Self {
        Self { slot: SLOTS, is_sharded: true, name: Blob::default() }
    }
}

fn channel(prefix: &[u8], database: Database, rest: &[u8]) -> Blob {
    [prefix, format!("{database}__:").as_bytes(), rest].concat().into()
}

/// Undoes [`channel`].
fn in_channel<'a>(prefix: &[u8], channel: &'a [u8]) -> Option<(Database, &'a [u8])> {
    let rest = channel.strip_prefix(prefix)?;
    let (number, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'_')?);
    Some((Database::new(parse_integer(number)?)?, rest.strip_prefix(b"__:")?))
}

impl Applied {
    /// Works out its [`key_events`](Self::key_events) on the view on which it has run, given the verdicts of all shards. Returns the
    /// cost in bytes, or `None` if the view has [missed](View::misses) a record. That may be one which the part only overwrites.
    #[cold]
    pub fn find_key_events(
        &mut self,
        part: &Part,
        moment: (TokenWindow, Timestamp),
        verdicts: Option<&[Verdict]>,
        view: &impl View,
    ) -> Option<u64> {
        let writers = Writers::of(part, verdicts.unwrap_or(std::slice::from_ref(&self.verdict)));
        let (mut executor, misses) = (executor_for(part, moment, view), view.miss_count());
        executor.allowance_bytes = EVENTS_COST_BYTES;
        let (mut events, mut thinned) = (Vec::new(), BTreeSet::new());
        let event = |key: &Key, name: &str| Publication {
            channel: channel(BY_EVENT, key.database, name.as_bytes()),
            is_sharded: true,
            message: key.name.clone(),
        };
        let steps = part.steps.iter().filter(|step| part.control().is_none() && writers.includes(step));
        let steps = Vec::from_iter(steps);
        'members: for steps in steps.chunk_by(|one, next| writers.member(one) == writers.member(next)) {
            begin_member(&mut executor, steps.iter().map(|step| &step.key));
            for &step in steps {
                // An expiry's output says what it has done, so it need not run again.
                let names = match expires(step).map(|_| writers.output(step)) {
                    Some(Some(Output::Integer(1))) => &["expired"][..],
                    Some(Some(Output::Integer(2..))) => {
                        thinned.insert(&step.key);
                        &["hexpired"]
                    }
                    Some(_) => &[],
                    // A script may have caught the error of a step.
                    None => events_of(&mut executor, step).unwrap_or_default(),
                };
                if executor.is_exhausted {
                    break 'members;
                }
                events.extend(names.iter().map(|name| event(&step.key, name)));
            }
        }
        let emptied = self.writes.iter().filter(|(key, record)| record.is_none() && thinned.contains(key));
        events.extend(emptied.map(|(key, _)| event(key, "del")));
        self.key_events = (!executor.is_exhausted).then(|| events.into());
        (view.miss_count() == misses).then(|| executor.cost().total_bytes())
    }
}

/// Runs a step, and names its events.
fn events_of(
    executor: &mut Executor,
    Step { key, op, .. }: &Step,
) -> Result<&'static [&'static str], StepError> {
    let is_deleted = |it: &Executor| key.space == Space::Data && matches!(it.written.get(key), Some(None));
    let was_deleted = is_deleted(executor);
    Ok(match overwriting(executor, key, |executor| executor.step(key, op))?.0 {
        Expired::Key => &["expired"],
        Expired::LastFields => &["hexpired", "del"],
        _ if is_deleted(executor) && !was_deleted => &["del"],
        _ => &[],
    })
}

impl Publication {
    /// Whether it is a keyspace event as a leader logs it. No client may publish such a message.
    pub fn is_key_event(channel: &[u8], is_sharded: bool) -> bool {
        is_sharded && channel.starts_with(BY_EVENT)
    }

    /// The key that it tells of, if it is on one of the channels for that.
    pub fn concerned_key(&self) -> Option<Key> {
        let by_event =
            in_channel(BY_EVENT, &self.channel).map(|(database, _)| database.key(self.message.clone()));
        by_event.or_else(|| in_channel(BY_KEY, &self.channel).map(|(database, name)| database.key(name)))
    }

    /// The slot whose listeners get it.
    pub fn slot(&self) -> u16 {
        let key = Self::is_key_event(&self.channel, self.is_sharded).then(|| self.concerned_key()).flatten();
        key.map_or_else(|| slot_of(&self.channel), |key| key.slot())
    }

    /// What subscribers get of it.
    pub fn for_subscribers(self) -> impl Iterator<Item = Self> {
        let event = in_channel(BY_EVENT, &self.channel).filter(|_| self.is_sharded);
        let by_key = event.map(|(database, name)| Self {
            channel: channel(BY_KEY, database, &self.message),
            is_sharded: false,
            message: name.into(),
        });
        let is_sharded = self.is_sharded && by_key.is_none();
        by_key.into_iter().chain([Self { is_sharded, ..self }])
    }
}
