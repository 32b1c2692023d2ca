//! All that a first run would load into one shard for its [history](crate::history), for whoever writes a store's tables directly.

use std::ops::Range;
use std::time::Duration;

use skein_data::{Blob, SLOTS, ShardId, slot_of};

use crate::history::{LAST_RUN, RUNS_AHEAD, riders_mark};
use crate::workload::{Keys, Name, PAST_BOOKING_BYTES, Past, Railway};
use crate::{Error, History, HistoryShards, Plan};

const FIRST_RUN: u32 = 0x1000_0000;
const RUNS: u32 = RUNS_AHEAD + 1;
/// About the size of the names and values of a rider's two accounts.
const ACCOUNTS_BYTES: u64 = 60;

/// One shard's rows, in batches. As in a loading, those of the accounts come first, and each later one has some of every train.
pub struct HistoryRows {
    railway: Railway,
    /// Of each run that has accounts, and then of the past.
    keys: Vec<Keys>,
    trains: Vec<Past>,
    train_slots: Vec<u16>,
    riders_by_slot: Vec<Vec<u32>>,
    /// They are in the last batch.
    marks: Vec<(Name, u32)>,
    rider_count: u64,
    account_batches: u64,
    past_batches: u64,
}

/// A key and its value.
#[derive(Clone, Copy)]
pub struct HistoryRow {
    kind: Kind,
    /// The place of its run, its train or its mark.
    of: u16,
    /// Its rider or booking.
    number: u32,
}

#[derive(Clone, Copy)]
enum Kind {
    Wallet,
    Points,
    Seat,
    Record,
    Mark,
}

impl HistoryRows {
    /// For one of a new cluster's `shards`, which hold `bytes` between them.
    pub fn new(
        (shard, shards): (ShardId, u16),
        bytes: u64,
        riders: Option<u32>,
        batch_bytes: u64,
    ) -> Result<Self, Error> {
        let history = Some(History { bytes, shards: HistoryShards::All });
        let railway = Railway::new(Plan { riders, history, ..Plan::new(1, Duration::ZERO) }, shards, 0)?;
        let (trains, own_riders) = (Past::planned(&railway, shard), &railway.riders[usize::from(shard)]);
        let mut riders_by_slot = vec![Vec::new(); SLOTS.into()];
        own_riders.iter().for_each(|&rider| riders_by_slot[usize::from(slot_of_tag(rider))].push(rider));

        let runs = FIRST_RUN..FIRST_RUN + RUNS;
        let marks = runs.clone().map(|run| (Name::default().text(&riders_mark(run)), railway.rider_count()));
        let marks = marks.chain([(Name::default().text(LAST_RUN), FIRST_RUN - 1)]);
        let marks = marks.chain(trains.iter().map(|past| (Keys::past_mark(past.tag), past.wanted)));
        let marks = marks.filter(|(name, _)| railway.shard_of(name.as_ref()) == shard).collect();
        let keys = runs.map(Keys::in_history).chain([Keys::of_the_past()]).collect();

        let rider_count = own_riders.len() as u64;
        let account_batches = (u64::from(RUNS) * rider_count * ACCOUNTS_BYTES).div_ceil(batch_bytes);
        let bookings: u64 = trains.iter().map(|past| past.missing()).sum();
        let past_batches = (bookings * PAST_BOOKING_BYTES).div_ceil(batch_bytes).max(1);
        let train_slots = trains.iter().map(|past| slot_of_tag(past.tag)).collect();
        Ok(Self {
            railway,
            keys,
            trains,
            train_slots,
            riders_by_slot,
            marks,
            rider_count,
            account_batches,
            past_batches,
        })
    }

    /// About how many keys and bytes each batch has.
    pub fn batches(&self) -> impl Iterator<Item = (u64, u64)> {
        let riders = u64::from(RUNS) * self.rider_count / self.account_batches;
        let bookings = self.trains.iter().map(|past| past.missing()).sum::<u64>() / self.past_batches;
        let accounts = (0..self.account_batches).map(move |_| (2 * riders, riders * ACCOUNTS_BYTES));
        accounts.chain((0..self.past_batches).map(move |_| (2 * bookings, bookings * PAST_BOOKING_BYTES)))
    }

    /// The rows that these batches have in a slot.
    pub fn rows(&self, batches: Range<u64>, slot: u16) -> impl Iterator<Item = HistoryRow> {
        let pair = |kinds: [Kind; 2], of: usize, number| {
            kinds.map(|kind| HistoryRow { kind, of: of as u16, number })
        };
        let riders = &self.riders_by_slot[usize::from(slot)];
        let account_at = |batch: u64| {
            (u64::from(RUNS) * riders.len() as u64 * batch.min(self.account_batches) / self.account_batches)
                as usize
        };
        let accounts = (account_at(batches.start)..account_at(batches.end)).flat_map(move |at| {
            pair([Kind::Wallet, Kind::Points], at / riders.len(), riders[at % riders.len()])
        });

        let [first, end] =
            [batches.start, batches.end].map(|batch| batch.saturating_sub(self.account_batches));
        let trains = self.trains.iter().enumerate().filter(move |&(at, _)| self.train_slots[at] == slot);
        let bookings = trains.flat_map(move |(train, past)| {
            let ids = past.part(first, self.past_batches).start..past.part(end, self.past_batches).start;
            ids.flat_map(move |id| pair([Kind::Seat, Kind::Record], train, id))
        });

        let marks = if end == self.past_batches { &self.marks[..] } else { &[] };
        let marks = (0..).zip(marks).filter(move |(_, (name, _))| slot_of(name.as_ref()) == slot);
        accounts.chain(bookings).chain(marks.map(|(of, _)| HistoryRow { kind: Kind::Mark, of, number: 0 }))
    }

    /// A row's key.
    pub fn name(&self, HistoryRow { kind, of, number }: HistoryRow) -> impl AsRef<[u8]> + use<> {
        let (of, past) = (usize::from(of), &self.keys[RUNS as usize]);
        match kind {
            Kind::Wallet => self.keys[of].wallet(number),
            Kind::Points => self.keys[of].points(number),
            Kind::Seat => past.seat(self.trains[of].tag, number),
            Kind::Record => past.booking(self.trains[of].tag, number),
            Kind::Mark => self.marks[of].0.clone(),
        }
    }

    /// A row's value.
    pub fn value(&self, HistoryRow { kind, of, number }: HistoryRow) -> Blob {
        let integer = match kind {
            Kind::Wallet => self.railway.opening_balance(number),
            Kind::Points => 0,
            Kind::Seat => number.into(),
            Kind::Record => return self.trains[usize::from(of)].values(number).1[..].into(),
            Kind::Mark => self.marks[usize::from(of)].1.into(),
        };
        Name::of(integer).as_ref().into()
    }
}

fn slot_of_tag(tag: u32) -> u16 {
    slot_of(Name::of(tag).as_ref())
}
