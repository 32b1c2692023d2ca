//! The change feed: every transaction that has changed anything, whole, once, and in a serial order.
//!
//! ```no_run
//! use skein_client::feed::{Feed, Source};
//!
//! # async fn follow(saved: Option<String>) -> Result<(), Box<dyn std::error::Error>> {
//! let source = Source::connect(["127.0.0.1:6379"], None).await?;
//! let cursor = match saved {
//!     Some(text) => text.parse()?,
//!     None => source.now().await?,
//! };
//! let mut feed = Feed::new(source.read(cursor));
//! loop {
//!     for event in feed.next().await? {
//!         // Save the cursor together with whatever comes of the edits.
//!         println!("{} {:?}", event.cursor, event.edits);
//!     }
//! }
//! # }
//! ```
//!
//! A [`Source`] follows a cluster's nodes. Its [`Reader`] polls one replica of each shard and merges what they send, which is all that a
//! backup needs. A [`Feed`] turns that into [`Event`]s. On a locked cluster the user needs the role `backup` or `admin`.

mod dating;
mod doubts;
mod error;
mod event;
mod hand_over;
mod nodes;
mod reader;
mod replicas;
mod request;
mod source;
mod watcher;

pub use skein_changes::{BadCursor, Commit, Cursor};
pub use skein_data::{Edit, EditOp};

pub use self::error::FeedError;
pub use self::event::{Event, Feed, Text};
pub use self::reader::{Batch, Reader, ReaderAhead};
pub use self::source::Source;
