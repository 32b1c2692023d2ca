//! Keyspace events: messages which say that a key was deleted or has expired. See `journal/keyspace-events.md`.
//!
//! The key's own leader logs one beside the delivery, as if it were on a shard channel. A subscriber's node makes Redis's two messages of that.

use crate::{
    Blob, Database, ExpiryOp, InSlot, Key, Output, Part, Publication, SLOTS, Space, Topic, Verdict, Write,
    parse_integer, slot_of,
};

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

impl Part {
    /// The events for its settled `writes`. A leader's run of a control has no writes, so the rows that a move deletes have no events.
    #[cold]
    pub fn key_events(&self, verdicts: &[Verdict], writes: &[Write]) -> Vec<Publication> {
        let event = |key: &Key, name: &str| Publication {
            channel: channel(BY_EVENT, key.database, name.as_bytes()),
            is_sharded: true,
            message: key.name.clone(),
        };
        let deleted = writes.iter().filter(|(key, record)| key.space == Space::Data && record.is_none());
        let mut deleted = Vec::from_iter(deleted.map(|(key, _)| key));
        let mut events = Vec::new();
        let expiries = self.steps.iter().filter(|step| matches!(step.expiry_op(), Some(ExpiryOp::Expire(_))));
        for step in expiries.filter(|_| Verdict::are_applied(verdicts)) {
            let has_output = |number| {
                let output = (step.position, Output::Integer(number));
                verdicts.iter().any(|verdict| matches!(verdict, Verdict::Yes(all) if all.contains(&output)))
            };
            if has_output(1) {
                deleted.retain(|&key| *key != step.key);
                events.push(event(&step.key, "expired"));
            } else if has_output(2) || has_output(3) {
                events.push(event(&step.key, "hexpired"));
            }
        }
        events.extend(deleted.into_iter().map(|key| event(key, "del")));
        events
    }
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
