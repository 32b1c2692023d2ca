//! Takes a server's replies apart.

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use skein_client::Reply;
use skein_data::Score;

pub(crate) fn unexpected(reply: Reply) -> anyhow::Error {
    match reply {
        Reply::Error(text) => anyhow!("it answers: {text}"),
        other => anyhow!("it gives an unexpected reply: {:.200}", format!("{other:?}")),
    }
}

pub(crate) fn parse_score(text: &[u8]) -> Result<Score> {
    str::from_utf8(text)?.parse().ok().and_then(Score::new).context("a score is not a number")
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
