//! The commit protocol.

mod disk;
mod ids;
mod message;

pub use disk::*;
pub use ids::*;
pub use message::*;
