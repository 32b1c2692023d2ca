//! The checked copy of the source, in temporary files that have no name and so end with the process.

mod copies;
mod entry;
mod groups;
mod intake;
mod spool;

pub(crate) use entry::{End, Entry, GATE, MAX_WEIGHT};
pub(crate) use intake::{BROKEN_VALUE, Intake};
pub(crate) use spool::Spool;
