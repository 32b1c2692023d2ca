//! The errors of a request, and the conversions of replies that can fail with one.

use bytes::Bytes;

use crate::Reply;

/// Why a request has no answer. Each variant says whether the request may have been applied.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The cluster is overloaded or a shard is down. The request was not applied, and never will be.
    #[error("refused, and not applied; try again later: {0}")]
    Refused(String),
    /// The server found the request invalid, or one of its commands failed. Nothing was applied.
    #[error("rejected, and not applied: {0}")]
    Rejected(String),
    /// The token is older than the cluster keeps tokens. This attempt was not applied; one of that age may
    /// have been, and only the data can tell.
    #[error("the token is too old for the cluster to remember; look at the data to see what happened: {0}")]
    Expired(String),
    /// A [`Connection`](crate::Connection) broke, or no node could be reached for the map. Requests through
    /// a [`Client`](crate::Client) never end this way.
    #[error(
        "no connection to {address}; check that the node is running and this is its client port: {source}"
    )]
    Connection {
        /// The node.
        address: String,
        /// What the system said.
        source: std::io::Error,
    },
    /// The reply is not one that Skein gives to such a request, or only says that its token has committed before. The request may have been applied.
    #[error("unexpected reply, from another server than Skein or for a token that was used before: {0:?}")]
    Unexpected(Reply),
}

impl Error {
    /// Whether the node lacked a script. Only a [`Connection`](crate::Connection) leaves that to its caller.
    pub fn is_no_script(&self) -> bool {
        matches!(self, Self::Rejected(text) if text.starts_with("NOSCRIPT"))
    }

    /// Converts an error reply, or a reply of the wrong type.
    pub(crate) fn of(reply: Reply) -> Self {
        match reply {
            Reply::Error(text) if text.starts_with("REFUSED") => Self::Refused(text),
            Reply::Error(text) if text.starts_with("EXPIRED") => Self::Expired(text),
            Reply::Error(text) => Self::Rejected(text),
            other => Self::Unexpected(other),
        }
    }
}

impl Reply {
    /// The reply to `GET`: a string, or nothing.
    pub fn into_value(self) -> Result<Option<Bytes>, Error> {
        match self {
            Self::Nil => Ok(None),
            Self::String(value) => Ok(Some(value)),
            other => Err(Error::of(other)),
        }
    }

    /// The reply to `MGET`: a string or nothing for each key.
    pub fn into_values(self) -> Result<Vec<Option<Bytes>>, Error> {
        match self {
            Self::Array(values) => values.into_iter().map(Self::into_value).collect(),
            other => Err(Error::of(other)),
        }
    }
}
