//! The checked copy of the source, in temporary files that have no name and so end with the process.

mod entry;
mod groups;
mod intake;
mod spool;

pub(crate) use entry::{Entry, MAX_WEIGHT, bytes_of};
pub(crate) use intake::{Intake, REPEATED_MEMBER};
pub(crate) use spool::Spool;
