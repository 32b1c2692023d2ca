//! Transactions as programs see them, and their JSON.

use base64::display::Base64Display;
use base64::prelude::BASE64_STANDARD;
use serde::ser::SerializeMap;
use serde::{Serialize, Serializer};
use skein_changes::{Commit, Cursor};
use skein_data::{Edit, EditOp, Glob};
use tokio::time::{Duration, Instant};

use super::error::FeedError;
use super::reader::Reader;

/// A feed with nothing to show still gives an event about this often.
const HEARTBEAT: Duration = Duration::from_millis(350);

/// What one transaction has changed, on all its shards. An event without changes only advances the cursor.
///
/// It serializes to a line of `skein feed`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// A feed from here begins with the next event.
    pub cursor: Cursor,
    /// It has removed the keys of all databases, before its edits.
    pub flushes: bool,
    /// What it has done to keys, in order.
    pub edits: Vec<Edit>,
}

/// A cluster's transactions in a serial order, as [`Event`]s.
pub struct Feed {
    reader: Reader,
    pattern: Option<Glob>,
    heartbeat_due: Instant,
}

impl Feed {
    /// The feed of all that `reader` reads.
    pub fn new(reader: Reader) -> Self {
        Self { reader, pattern: None, heartbeat_due: Instant::now() }
    }

    /// Leaves out the keys that do not match a pattern, as of `KEYS`. Flushes are always shown.
    #[must_use]
    pub fn matching(self, pattern: impl AsRef<[u8]>) -> Self {
        Self { pattern: Some(Glob::new(pattern.as_ref())), ..self }
    }

    /// Its reader.
    pub fn reader(&self) -> &Reader {
        &self.reader
    }

    /// The next events: at least one, within a second. Nothing is lost if the call is dropped. An error is final.
    pub async fn next(&mut self) -> Result<Vec<Event>, FeedError> {
        let mut events = Vec::new();
        while events.is_empty() {
            let batch = self.reader.next().await?;
            batch.commits.into_iter().for_each(|commit| self.split(commit, &mut events));
            if events.is_empty() && Instant::now() >= self.heartbeat_due {
                events.push(Event { cursor: batch.cursor, flushes: false, edits: Vec::new() });
            }
        }
        self.heartbeat_due = Instant::now() + HEARTBEAT;
        Ok(events)
    }

    /// Pipelined transactions with tokens or conditions may have been committed as one batch. Each gets its own event.
    fn split(&self, commit: Commit, events: &mut Vec<Event>) {
        let (cursor, flushes) = (commit.cursor.clone(), commit.flushes());
        let mut edits = commit.into_edits();
        edits.retain(|edit| {
            self.pattern.as_ref().is_none_or(|pattern| edit.op == EditOp::Flush || pattern.matches(&edit.key))
        });
        let last = edits.last().map_or(0, |edit| edit.member);
        let earlier = Vec::from_iter(edits.drain(..edits.partition_point(|edit| edit.member < last)));
        for edits in earlier.chunk_by(|one, next| one.member == next.member) {
            events.push(Event {
                cursor: cursor.after_member(edits[0].member),
                flushes: false,
                edits: edits.to_vec(),
            });
        }
        events.extend((flushes || !edits.is_empty()).then_some(Event { cursor, flushes, edits }));
    }
}

/// Serializes bytes as a string if they are UTF-8, and otherwise as `{"base64": "…"}`.
pub struct Text<'a>(pub &'a [u8]);

impl Serialize for Text<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer
                .collect_map([("base64", format_args!("{}", Base64Display::new(self.0, &BASE64_STANDARD)))]),
        }
    }
}

/// An item of an event's `changes`. `None` is a `FLUSHALL`.
struct Item<'a>(Option<&'a Edit>);

impl Serialize for Item<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(Edit { database, key, op, .. }) = self.0 else {
            return serializer.collect_map([("op", "flushall")]);
        };
        let mut map = serializer.serialize_map(None)?;
        if !database.is_zero() {
            map.serialize_entry("db", &database.number())?;
        }
        if *op != EditOp::Flush {
            map.serialize_entry("key", &Text(key))?;
        }
        match op {
            EditOp::Set { value, expires_at_ms } => {
                map.serialize_entry("op", "set")?;
                map.serialize_entry("value", &Text(value))?;
                expires_at_ms.iter().try_for_each(|at_ms| map.serialize_entry("expires_at_ms", at_ms))?;
            }
            EditOp::Add(by) => {
                map.serialize_entry("op", "add")?;
                map.serialize_entry("by", by)?;
            }
            EditOp::Flush => map.serialize_entry("op", "flushdb")?,
            EditOp::Delete => map.serialize_entry("op", "del")?,
            EditOp::Command { name, .. } if **name == *b"del" => map.serialize_entry("op", "del")?,
            EditOp::Command { name, args } => {
                map.serialize_entry("op", &Text(name))?;
                map.serialize_entry("args", &Vec::from_iter(args.iter().map(|arg| Text(arg))))?;
            }
        }
        if self.0.is_some_and(Edit::is_expiry) {
            map.serialize_entry("expired", &true)?;
        }
        map.end()
    }
}

impl Serialize for Event {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let items = self.flushes.then_some(None).into_iter().chain(self.edits.iter().map(Some)).map(Item);
        let mut map = serializer.serialize_map(Some(2))?;
        map.serialize_entry("cursor", &format_args!("{}", self.cursor))?;
        map.serialize_entry("changes", &smallvec::SmallVec::<[_; 8]>::from_iter(items))?;
        map.end()
    }
}
