//! Replies, and reading them off the wire.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use redis_protocol::resp2::decode::decode_range;
use redis_protocol::resp2::types::RangeFrame;

/// What the server said.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// No value.
    Nil,
    /// The status `OK`.
    Ok,
    /// Any other status.
    Status(String),
    /// An error, with its code as the first word.
    Error(String),
    /// An integer.
    Integer(i64),
    /// A string.
    String(Bytes),
    /// A list.
    Array(Vec<Reply>),
}

impl Reply {
    /// Whether it is `REFUSED`: the request was not applied, and may be sent again.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Error(text) if text.starts_with("REFUSED"))
    }

    /// Whether this reply to a block is sure to come from its token. Any other error may be the node's own, such as `NOPERM` or
    /// `NOSCRIPT`, and then speaks only of one attempt.
    pub(crate) fn is_from_token(&self) -> bool {
        const ERRORS: [&str; 3] = ["DECLINED ", "EXPIRED ", "ERR this token was used for other commands"];
        let Self::Error(text) = self else { return true };
        ERRORS.iter().any(|start| text.starts_with(start))
    }

    pub(crate) fn is_no_script(&self) -> bool {
        matches!(self, Self::Error(text) if text.starts_with("NOSCRIPT"))
    }

    /// Takes one reply off the front of `input`, if all of it has arrived.
    pub fn take(input: &mut BytesMut) -> io::Result<Option<Self>> {
        if input.is_empty() {
            return Ok(None);
        }
        let decoded = decode_range(input).map_err(|error| io::Error::other(error.to_string()))?;
        Ok(decoded.map(|(frame, length)| {
            let reply = Self::copy(frame, input);
            input.advance(length);
            reply
        }))
    }

    /// Values are copied, so that one which the caller keeps does not pin a whole read buffer.
    fn copy(frame: RangeFrame, input: &[u8]) -> Self {
        let text = |(start, end): (usize, usize)| String::from_utf8_lossy(&input[start..end]).into_owned();
        match frame {
            RangeFrame::Null => Self::Nil,
            RangeFrame::SimpleString((start, end)) if &input[start..end] == b"OK" => Self::Ok,
            RangeFrame::SimpleString(range) => Self::Status(text(range)),
            RangeFrame::Error(range) => Self::Error(text(range)),
            RangeFrame::Integer(integer) => Self::Integer(integer),
            RangeFrame::BulkString((start, end)) => Self::String(Bytes::copy_from_slice(&input[start..end])),
            RangeFrame::Array(items) => {
                Self::Array(items.into_iter().map(|item| Self::copy(item, input)).collect())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_taken_only_once_it_is_whole() {
        let wire = b"*2\r\n:7\r\n*5\r\n+OK\r\n$-1\r\n*-1\r\n$2\r\n\r\n\r\n-DECLINED 1 no\r\n";
        let mut input = BytesMut::new();
        for byte in wire {
            assert_eq!(Reply::take(&mut input).unwrap(), None);
            input.extend_from_slice(&[*byte]);
        }
        let declined = Reply::Error("DECLINED 1 no".into());
        let items = vec![Reply::Ok, Reply::Nil, Reply::Nil, Reply::String("\r\n".into()), declined];
        let pair = Reply::Array(vec![Reply::Integer(7), Reply::Array(items)]);
        assert_eq!(Reply::take(&mut input).unwrap(), Some(pair));
        assert!(input.is_empty());
    }
}
