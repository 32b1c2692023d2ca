//! The history: bookings of past years, which fill the store with small rows like those that the sale writes.
//!
//! A past booking follows from its train's tag and its number alone, so all runs can share it, whatever their seeds.

use std::ops::Range;

use skein_data::ShardId;

use super::railway::{Purpose, RECEIPT_BYTES, stream};
use super::{HistoryShards, Keys, Name, Railway};

/// About the size of the names and values of a seat and its record.
pub(crate) const PAST_BOOKING_BYTES: u64 = 256;

/// The past bookings of one train.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Past {
    pub tag: u32,
    /// How many the database holds. They are numbered from 0, and each has the seat of its number.
    pub loaded: u32,
    /// How many the plan asks for.
    pub wanted: u32,
}

impl Past {
    /// Of each of a shard's trains, on an empty database. A train has the share of them that it has of the traffic.
    pub fn planned(railway: &Railway, shard: ShardId) -> Vec<Self> {
        let history = railway
            .plan
            .history
            .filter(|history| history.shards == HistoryShards::All || shard == railway.busiest_shard());
        let bookings = history.map_or(0, |it| it.shard_bytes(railway.shards()) / PAST_BOOKING_BYTES);
        let scale = bookings as f64 / railway.share_of(railway.trains_of(shard));
        let trains = railway.trains[railway.trains_of(shard)].iter();
        trains.map(|it| Self { tag: it.tag, loaded: 0, wanted: (it.share * scale).ceil() as u32 }).collect()
    }

    pub fn missing(self) -> u64 {
        self.wanted.saturating_sub(self.loaded).into()
    }

    /// One of `parts` equal parts of the missing bookings.
    pub fn part(self, part: u64, parts: u64) -> Range<u32> {
        let boundary = |part: u64| self.loaded + (self.missing() * part / parts) as u32;
        boundary(part)..boundary(part + 1)
    }

    /// The keys of a booking's seat and record.
    pub fn keys(self, id: u32) -> [Name; 2] {
        let keys = Keys::of_the_past();
        [keys.seat(self.tag, id), keys.booking(self.tag, id)]
    }

    /// What those hold.
    pub fn values(self, id: u32) -> (Name, [u8; RECEIPT_BYTES]) {
        let mut receipt = [0; RECEIPT_BYTES];
        stream(0, Purpose::Past, u64::from(self.tag) << 32 | u64::from(id)).fill(&mut receipt);
        (Name::of(id), receipt)
    }
}
