//! The wire format: requests as arrays of strings or as inline text, replies in RESP2 or RESP3.

mod buffer;
mod inline;
mod reader;
mod writer;

pub(crate) use buffer::Buffer;
pub(crate) use reader::{RawCommand, Reader};
pub(crate) use writer::{Protocol, Writer, score_text};
