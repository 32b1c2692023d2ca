//! What Skein's nodes send to each other, and what they keep in their logs and checkpoints.
//!
//! Everything here is encoded with postcard, which writes no names: **the order of a type's variants and fields is the
//! format.** The same holds for the types of `skein-data` that these contain, such as operations and verdicts.
//!
//! - **Stored** are [`Block`]s of [`Entry`]s, the [`HardState`], and [`Checkpoint`]s with their [`TxnTable`]. Every later
//!   version must read them, so an enum may only gain variants at its end, and a struct may not change.
//! - **Sent** are [`Message`]s. They may change in any way, together with the version of the peer protocol.

mod committed;
mod disk;
mod ended;
mod entry;
mod founding;
mod history;
mod ids;
mod message;
mod operator;
mod part;
mod piece;
mod prefetched;
mod save;
mod stretch;
mod time;
mod time_limit;
mod txn_table;

pub use committed::{Delivery, VerdictMismatch};
pub use disk::{Block, Checkpoint, Deposit, HardState, KeptSeal, Lineage, SealClaim, Stored};
pub use ended::{Ended, EndedTxns};
pub use entry::{Entry, Proposed};
pub use founding::{FolderId, Founders};
pub use history::History;
pub use ids::{
    Ballot, BootId, Epoch, Epochs, Generation, Index, Issuer, MAX_REPLICAS, NodeId, Origin, OriginTag,
    Position, Replicas, TxnId,
};
pub use message::*;
pub use operator::{
    DiskLoss, LearnerState, LogRegression, MoveOrder, MoveReport, Order, Role, Span, Stage, Trace,
};
pub use part::{AnnouncedReplies, OtherParts, Packed, PreparedPart};
pub use piece::{PieceFrame, PieceSource};
pub use prefetched::{Prefetched, PrefetchedView};
pub use save::{Receipt, Save};
pub use skein_data::encode;
pub use stretch::{Edge, Stretch, Tick};
pub use time::{DRIFT, TimeReading, TokenHistory};
pub use time_limit::TimeLimit;
pub use txn_table::TxnTable;
