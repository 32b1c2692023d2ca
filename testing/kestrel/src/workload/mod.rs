//! What Kestrel Rail asks of a database. All of it follows from the seed, and none of it talks to anything.
//!
//! A [`Plan`] and a number of shards give a [`Railway`]: the trains, the riders, and the [`Keys`] that they are kept
//! under. [`Arrivals`] then draws who comes when, wanting what.

mod keys;
mod past;
mod plan;
mod railway;
mod traffic;

pub(crate) use keys::{ARCHIVE_MARK, Keys, Name, PAGE_BYTES, PAGES_PER_RIDER, SEATS_PER_DEPARTURE, parse};
pub(crate) use past::{PAST_BOOKING_BYTES, Past};
pub(crate) use plan::{AFTERMATH, BOUND};
pub use plan::{Fault, History, HistoryShards, Plan, Style, Traffic};
pub(crate) use railway::{Booking, Layout, Purpose, Railway, STOCK, TRAINS_PER_SHARD};
pub(crate) use traffic::{Arrivals, poisson_gap_us};
