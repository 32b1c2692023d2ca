//! One request to one node.

use std::time::Duration;

use bytes::Bytes;
use hyper::{Method, StatusCode};
use tokio::time::timeout;

use super::error::FeedError;
use crate::{Credentials, HttpConnection};

/// How long a start waits for a node or a shard that does not answer.
pub(super) const START_TIMEOUT: Duration = Duration::from_secs(20);

/// A frame has all the changes of a block, which can be far larger than the block.
const MAX_ANSWER_BYTES: usize = 2 << 30;

/// Why a node has not given what was asked.
#[derive(Debug)]
pub(super) enum Miss {
    /// Another attempt may succeed.
    Passing(String),
    /// It lacks some of the changes.
    Gap,
    Fatal(FeedError),
}

pub(super) async fn call(
    connection: &mut Option<HttpConnection>,
    (address, credentials): (&str, Option<&Credentials>),
    (method, path, body): (Method, &str, Bytes),
    patience: Duration,
) -> Result<(StatusCode, Bytes), Miss> {
    let kept = connection.take();
    let exchange = async {
        let mut open = match kept {
            Some(open) => open,
            None => HttpConnection::open(address, credentials).await?,
        };
        open.call(method, path, body, MAX_ANSWER_BYTES).await.map(|answer| (open, answer))
    };
    let answer =
        timeout(patience, exchange).await.unwrap_or_else(|_| Err(std::io::ErrorKind::TimedOut.into()));
    let (open, (status, body)) = answer.map_err(|error| Miss::Passing(format!("{address}: {error}")))?;
    *connection = Some(open);
    let reason = || {
        format!(
            "{address} answers: {} ({status})",
            String::from_utf8_lossy(&body[..body.len().min(300)]).trim()
        )
    };
    match status {
        StatusCode::OK | StatusCode::GONE => Ok((status, body)),
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => Err(Miss::Fatal(FeedError::Refused(reason()))),
        _ => Err(Miss::Passing(reason())),
    }
}
