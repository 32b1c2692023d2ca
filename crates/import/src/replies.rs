//! Takes a server's replies apart.

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use skein_client::Reply;
use skein_data::{Blob, Score, StreamCounters, StreamId};

pub(crate) fn unexpected(reply: Reply) -> anyhow::Error {
    match reply {
        Reply::Error(text) => anyhow!("it answers: {text}"),
        other => anyhow!("it gives an unexpected reply: {:.200}", format!("{other:?}")),
    }
}

pub(crate) fn parse_score(text: &[u8]) -> Result<Score> {
    str::from_utf8(text)?.parse().ok().and_then(Score::new).context("a score is not a number")
}

/// Reads an item of the reply to `XRANGE`.
pub(crate) fn stream_entry(reply: Reply) -> Result<(StreamId, Vec<Blob>)> {
    let [id, words] = pair(reply)?;
    Ok((stream_id(id)?, strings(words)?.iter().map(|word| Blob::new(word)).collect()))
}

/// The value with this name in a map.
pub(crate) fn field(map: &[Reply], name: &'static str) -> Option<Reply> {
    map.as_chunks()
        .0
        .iter()
        .find(|[found, _]| *found == Reply::String(name.into()))
        .map(|[_, value]| value.clone())
}

/// Reads the reply to `XINFO STREAM`: the counters, and whether there are consumer groups. Before Redis 7 it lacks two counters.
pub(crate) fn stream_info(reply: Reply) -> Result<(StreamCounters, bool)> {
    let info = items(reply)?;
    let field = |name| field(&info, name);
    let counters = StreamCounters {
        last_id: stream_id(field("last-generated-id").unwrap_or(Reply::Nil))?,
        max_deleted_id: field("max-deleted-entry-id").map_or(Ok(StreamId::MIN), stream_id)?,
        entries_added: integer(field("entries-added").or(field("length")).unwrap_or(Reply::Nil))? as u64,
    };
    Ok((counters, field("groups") != Some(Reply::Integer(0))))
}

pub(crate) fn stream_id(reply: Reply) -> Result<StreamId> {
    StreamId::parse(&string(reply)?, 0).context("a stream's id is malformed")
}

pub(crate) fn pair(reply: Reply) -> Result<[Reply; 2]> {
    items(reply)?.try_into().map_err(|items| unexpected(Reply::Array(items)))
}

pub(crate) fn items(reply: Reply) -> Result<Vec<Reply>> {
    if let Reply::Array(items) = reply { Ok(items) } else { Err(unexpected(reply)) }
}

pub(crate) fn string(reply: Reply) -> Result<Bytes> {
    if let Reply::String(string) = reply { Ok(string) } else { Err(unexpected(reply)) }
}

pub(crate) fn strings(reply: Reply) -> Result<Vec<Bytes>> {
    items(reply)?.into_iter().map(string).collect()
}

pub(crate) fn integer(reply: Reply) -> Result<i64> {
    if let Reply::Integer(integer) = reply { Ok(integer) } else { Err(unexpected(reply)) }
}
