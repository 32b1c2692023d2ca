//! A stream's consumer groups as JSON.

use serde::{Deserialize, Serialize};
use skein_data::{ConsumerContents, GroupContents, GroupPosition, PendingEntry};

use super::words::{Id, Word};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Group {
    name: Word,
    last_id: Id,
    entries_read: Option<u64>,
    #[serde(default)]
    consumers: Vec<Consumer>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Consumer {
    name: Word,
    #[serde(default)]
    seen_at_ms: u64,
    /// Each is an id, the Unix time of its last delivery, and the number of its deliveries.
    #[serde(default)]
    pending: Vec<(Id, u64, u64)>,
}

impl From<GroupContents> for Group {
    fn from(GroupContents { name, position, consumers }: GroupContents) -> Self {
        let consumer = |ConsumerContents { name, seen_ms, pending }| Consumer {
            name: Word(name),
            seen_at_ms: seen_ms,
            pending: pending.iter().map(|it| (Id(it.id), it.delivered_ms, it.deliveries)).collect(),
        };
        let consumers = consumers.into_iter().map(consumer).collect();
        Self {
            name: Word(name),
            last_id: Id(position.last_id),
            entries_read: position.entries_read,
            consumers,
        }
    }
}

impl From<Group> for GroupContents {
    fn from(Group { name, last_id: Id(last_id), entries_read, consumers }: Group) -> Self {
        let entry = |(Id(id), delivered_ms, deliveries)| PendingEntry { id, delivered_ms, deliveries };
        let consumer = |Consumer { name, seen_at_ms, pending }| ConsumerContents {
            name: name.0,
            seen_ms: seen_at_ms,
            pending: pending.into_iter().map(entry).collect(),
        };
        let consumers = consumers.into_iter().map(consumer).collect();
        // As in Redis, a count that has overflowed is unknown.
        let entries_read = entries_read.filter(|&count| i64::try_from(count).is_ok());
        Self { name: name.0, position: GroupPosition { last_id, entries_read }, consumers }
    }
}
