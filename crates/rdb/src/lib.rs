//! The RDB format of Redis and Valkey: snapshot [files](read_file), and the [payloads](payload) of `DUMP` and `RESTORE`.
//!
//! It reads every version up to Redis's 17 (Redis 8.12) and Valkey's 81 (Valkey 9.2). A value goes to a [`ValueSink`] one
//! element at a time, so a collection of any size takes little memory. No length in the input is trusted, and no input
//! causes a panic. What Skein cannot hold is passed over, and reported as [`Unsupported`].

mod decoder;
mod element;
mod error;
mod file;
mod foreign;
mod groups;
mod input;
mod output;
mod packed;
pub mod payload;
mod stream;
mod value;

pub use element::{Element, GroupPart, StreamCheck, Unsupported, ValueSink};
pub use error::Error;
pub use file::{FileError, KeySink, MAGIC_BYTES, has_magic, read_file};
pub use groups::RELEASED;
