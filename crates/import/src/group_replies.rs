//! Asks a server about a stream's consumer groups. Its replies have idle times, which become Unix times by the clock's `now_ms`.

use anyhow::{Result, bail};
use skein_client::{Command, Reply};
use skein_data::{Blob, GroupPosition, PendingEntry, StreamId};
use skein_rdb::RELEASED;

use crate::replies::{field, integer, items, stream_id, string};

/// So many groups or consumers are within the limits of a read, whatever their names are.
pub(crate) const NAMES_PER_PAGE: i64 = 256;

/// What `XINFO GROUPS` says of a group.
pub(crate) struct GroupInfo {
    pub name: Blob,
    pub position: GroupPosition,
    pub consumers: i64,
    pub pending: i64,
}

pub(crate) fn ask_groups(key: &[u8]) -> Command {
    Command::new("XINFO").arg("GROUPS").key(key)
}

pub(crate) fn ask_consumers(key: &[u8], group: &[u8]) -> Command {
    Command::new("XINFO").arg("CONSUMERS").key(key).arg(group)
}

/// Only Skein has this and the next, for lists that are too large for one reply.
pub(crate) fn ask_some_groups(key: &[u8], offset: i64, count: i64) -> Command {
    ask_groups(key).arg("LIMIT").integer(offset).integer(count)
}

pub(crate) fn ask_some_consumers([key, group]: [&[u8]; 2], after: Option<&Blob>, count: i64) -> Command {
    let command = ask_consumers(key, group).arg("COUNT").integer(count);
    after.into_iter().fold(command, |command, name| command.arg("AFTER").arg(name))
}

pub(crate) fn ask_pending([key, group]: [&[u8]; 2], first: StreamId, count: i64) -> Command {
    Command::new("XPENDING").key(key).arg(group).arg(first.to_string()).arg("+").integer(count)
}

fn each_map<T>(
    reply: Reply,
    read: impl Fn(Blob, &dyn Fn(&'static str) -> Reply) -> Result<T>,
) -> Result<Vec<T>> {
    let read = |map| {
        let map = items(map)?;
        let get = |name| field(&map, name).unwrap_or(Reply::Nil);
        read(Blob::new(&string(get("name"))?), &get)
    };
    items(reply)?.into_iter().map(read).collect()
}

pub(crate) fn groups(reply: Reply) -> Result<Vec<GroupInfo>> {
    each_map(reply, |name, get| {
        let entries_read = integer(get("entries-read")).ok().and_then(|count| count.try_into().ok());
        let position = GroupPosition { last_id: stream_id(get("last-delivered-id"))?, entries_read };
        Ok(GroupInfo {
            name,
            position,
            consumers: integer(get("consumers"))?,
            pending: integer(get("pending"))?,
        })
    })
}

fn unix_ms(now_ms: i64, idle: Reply) -> Result<u64> {
    Ok(now_ms.saturating_sub(integer(idle)?).max(0) as u64)
}

/// Each one's name, and when it was seen.
pub(crate) fn consumers(reply: Reply, now_ms: i64) -> Result<Vec<(Blob, u64)>> {
    each_map(reply, |name, get| Ok((name, unix_ms(now_ms, get("idle"))?)))
}

/// Reads an item of the reply to `XPENDING`, and tells its consumer.
pub(crate) fn pending_entry(reply: Reply, now_ms: i64) -> Result<(Blob, PendingEntry)> {
    let Ok([id, consumer, idle, deliveries]) = <[_; 4]>::try_from(items(reply)?) else {
        bail!("a pending entry is malformed")
    };
    let (id, deliveries) = (stream_id(id)?, integer(deliveries)?.max(0) as u64);
    let (consumer, delivered_ms) = match Blob::new(&string(consumer)?) {
        // A real consumer's name may be empty too.
        name if name.is_empty() && idle == Reply::Integer(-1) => (RELEASED.into(), 0),
        name => (name, unix_ms(now_ms, idle)?),
    };
    Ok((consumer, PendingEntry { id, delivered_ms, deliveries }))
}
