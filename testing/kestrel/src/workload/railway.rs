//! The world of one run: its trains, its riders, and what the database holds for them at the start.
//!
//! All of it follows from the plan and the owners of the slots, so every worker works out the same.

use std::ops::Range;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use skein_client::ClusterMap;
use skein_data::{SLOTS, ShardId, SlotMap, slot_of};

use super::keys::{Keys, Name, PAGE_BYTES};
use super::plan::MAX_SHARD_HISTORY_BYTES;
use super::{Plan, Traffic};
use crate::Error;
use crate::clock::Micros;

pub(crate) const TRAINS_PER_SHARD: usize = 100;
const ZIPF_EXPONENT: f64 = 1.2;
/// How many shards' worth of bookings the busiest shard is home to, if there are at least four.
const BUSIEST_WEIGHT: f64 = 2.5;
const FULL_WALLET: i64 = 1_000_000;
const LOWEST_FARE: u64 = 20;
/// The fares from 20 to 200. It is a prime, which [`Railway::fare`] relies on.
const FARES: u64 = 181;
pub(super) const RECEIPT_BYTES: usize = 200;
/// What the hot counter that is drawn on starts with: more than any run can use up.
pub(crate) const STOCK: i64 = 1_000_000_000_000;

/// What a stream of random numbers is for. Each purpose gets its own, so that none disturbs another.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Arrivals,
    Fare,
    Wallet,
    Receipt,
    Page,
    Reads,
    Past,
}

pub(super) fn stream(seed: u64, purpose: Purpose, index: u64) -> Rng {
    let scramble = |value: u64| Rng::with_seed(value).u64(..);
    Rng::with_seed(scramble(scramble(scramble(seed) ^ purpose as u64) ^ index))
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Train {
    pub tag: u32,
    pub shard: ShardId,
    /// Its part of all bookings.
    pub share: f64,
}

/// What one rider wants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Booking {
    /// Its number among its train's bookings.
    pub id: u32,
    pub seat: u32,
    /// The rider whose wallet pays.
    pub wallet: u32,
    /// The rider who gets the points.
    pub points: u32,
    /// The intended start, from which the wait runs.
    pub due_us: Micros,
}

/// Which shard has each slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub shards: u16,
    pub owners: Vec<ShardId>,
}

impl Layout {
    pub fn even(shards: u16) -> Self {
        let slots = SlotMap::even(shards);
        Self { shards, owners: (0..SLOTS).map(|slot| slots.owner(slot)).collect() }
    }

    /// Follows the slots that have moved. The traffic needs trains on every shard, so if one has no slots, it is laid
    /// out as for a new cluster, and more of it crosses shards.
    pub fn of(map: &ClusterMap) -> Self {
        let (shards, owners) = (map.shards(), Vec::from_iter((0..SLOTS).map(|slot| map.owner(slot))));
        if (0..shards).all(|shard| owners.contains(&shard)) {
            Self { shards, owners }
        } else {
            Self::even(shards)
        }
    }
}

#[derive(Debug)]
pub(crate) struct Railway {
    pub plan: Plan,
    pub keys: Keys,
    /// Each slot's shard, as the run begins.
    owners: Vec<ShardId>,
    /// Shard by shard, each shard's busiest first.
    pub trains: Vec<Train>,
    /// Each shard's riders.
    pub riders: Vec<Vec<u32>>,
    rider_shards: Vec<ShardId>,
}

impl Railway {
    pub fn new(plan: Plan, shards: u16, run: u32) -> Result<Self, Error> {
        Self::lay_out(plan, Layout::even(shards), run)
    }

    pub fn lay_out(plan: Plan, Layout { shards, owners }: Layout, run: u32) -> Result<Self, Error> {
        if plan.history.is_some_and(|history| history.shard_bytes(shards) > MAX_SHARD_HISTORY_BYTES) {
            return Err(Error::Plan("give a --history of at most 3TB for each shard".into()));
        }
        let shard_of = |tag: u32| owners[usize::from(slot_of(itoa::Buffer::new().format(tag).as_bytes()))];
        let rider_shards: Vec<_> = (0..plan.rider_count(shards)).map(shard_of).collect();
        let mut riders = vec![Vec::new(); shards.into()];
        for (rider, &shard) in (0..).zip(&rider_shards) {
            riders[usize::from(shard)].push(rider);
        }
        if riders.iter().any(|riders| riders.len() < TRAINS_PER_SHARD) {
            return Err(Error::Plan(format!(
                "too few riders; give at least --riders {}",
                1_000 * u32::from(shards)
            )));
        }
        let mut railway =
            Self { plan, keys: Keys::new(run), owners, trains: Vec::new(), riders, rider_shards };
        railway.trains = (0..shards).flat_map(|shard| railway.lay_out_trains(shard)).collect();
        Ok(railway)
    }

    /// A shard's trains borrow the tags of its first riders, which are known to land on it.
    fn lay_out_trains(&self, shard: ShardId) -> impl Iterator<Item = Train> {
        let shards = f64::from(self.shards());
        let shard_share = match (self.shards() >= 4, shard == self.busiest_shard()) {
            (false, _) => 1.0 / shards,
            (true, true) => BUSIEST_WEIGHT / shards,
            (true, false) => (1.0 - BUSIEST_WEIGHT / shards) / (shards - 1.0),
        };
        let weights = (1..=TRAINS_PER_SHARD).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT));
        let scale = shard_share / weights.clone().sum::<f64>();
        let tags = &self.riders[usize::from(shard)];
        weights.zip(tags).map(move |(weight, &tag)| Train { tag, shard, share: weight * scale })
    }

    pub fn shards(&self) -> u16 {
        self.riders.len() as u16
    }

    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        self.owners[usize::from(slot_of(key))]
    }

    pub fn busiest_shard(&self) -> ShardId {
        (self.plan.seed % u64::from(self.shards())) as ShardId
    }

    pub fn rider_count(&self) -> u32 {
        self.rider_shards.len() as u32
    }

    pub fn trains_of(&self, shard: ShardId) -> Range<usize> {
        usize::from(shard) * TRAINS_PER_SHARD..(usize::from(shard) + 1) * TRAINS_PER_SHARD
    }

    /// One of `parts` equally busy parts of all trains.
    pub fn part_of_all(&self, part: usize, parts: usize) -> Range<usize> {
        self.part_of(0..self.trains.len(), part, parts)
    }

    /// One of `parts` equally busy parts of `trains`. A part's trains are neighbours, so that whoever drives
    /// it talks to few leaders, and a leader hears from few drivers.
    pub fn part_of(&self, trains: Range<usize>, part: usize, parts: usize) -> Range<usize> {
        let whole = self.share_of(trains.clone());
        let boundary = |part: usize| {
            let mut sum = 0.0;
            let before = self.trains[trains.clone()].iter().take_while(|train| {
                sum += train.share;
                sum - train.share / 2.0 < whole * part as f64 / parts as f64
            });
            trains.start + before.count()
        };
        boundary(part)..boundary(part + 1)
    }

    pub fn share_of(&self, trains: Range<usize>) -> f64 {
        self.trains[trains].iter().map(|train| train.share).sum()
    }

    /// The tags of the two hot counters, on the two shards after the busiest, if the traffic has them.
    pub fn hot_tags(&self) -> Option<[u32; 2]> {
        let tag = |step| self.riders[usize::from((self.busiest_shard() + step) % self.shards())][0];
        (self.plan.traffic == Traffic::HotCounters).then(|| [tag(1), tag(2)])
    }

    /// The shards on which a booking has a key, with repeats.
    pub fn shards_touched(&self, train: usize, booking: &Booking) -> impl Iterator<Item = ShardId> {
        let tags = [booking.wallet, booking.points].into_iter().chain(self.hot_tags().into_iter().flatten());
        tags.map(|tag| self.rider_shards[tag as usize]).chain([self.trains[train].shard])
    }

    pub fn random(&self, purpose: Purpose, index: u64) -> Rng {
        stream(self.plan.seed, purpose, index)
    }

    /// A train's fare after `changes` changes. No fare comes twice within 181 changes, so a fare that a
    /// rider reads tells the audit which change the rider saw.
    pub fn fare(&self, train: usize, changes: u64) -> u8 {
        let mut random = self.random(Purpose::Fare, train as u64);
        let (first, stride) = (random.u64(..FARES), random.u64(1..FARES));
        (LOWEST_FARE + (first + changes * stride) % FARES) as u8
    }

    /// Beside a history it is the same for every seed, because an earlier run loads the accounts.
    pub fn opening_balance(&self, rider: u32) -> i64 {
        let seed = if self.plan.history.is_some() { 0 } else { self.plan.seed };
        if stream(seed, Purpose::Wallet, rider.into()).u32(..100) == 0 { 0 } else { FULL_WALLET }
    }

    /// A booking's record: the fare, and as much of the [`particulars`](Self::particulars) as then fits.
    pub fn receipt(&self, train: usize, booking: &Booking, fare: u8) -> [u8; RECEIPT_BYTES] {
        let (mut receipt, fare) = (self.particulars(train, booking), Name::of(fare));
        let digits = fare.as_ref().len();
        receipt.copy_within(..RECEIPT_BYTES - digits, digits);
        receipt[..digits].copy_from_slice(fare.as_ref());
        receipt
    }

    /// The fare in a [`receipt`](Self::receipt).
    pub fn fare_on(receipt: &[u8]) -> Option<u8> {
        str::from_utf8(receipt.split(|&byte| byte == b' ').next()?).ok()?.parse().ok()
    }

    /// What is known of a booking before its fare, padded with bytes that do not compress.
    pub fn particulars(&self, train: usize, booking: &Booking) -> [u8; RECEIPT_BYTES] {
        let mut receipt = [0; RECEIPT_BYTES];
        self.random(Purpose::Receipt, (train as u64) << 32 | u64::from(booking.id)).fill(&mut receipt);
        let particulars = [booking.seat, booking.wallet, booking.points];
        let header = particulars
            .into_iter()
            .fold(Name::default().text(" "), |name, field| name.number(field).text(" "));
        receipt[..header.as_ref().len()].copy_from_slice(header.as_ref());
        receipt
    }

    /// A page of the archive. It is the same for every seed, so that runs can share the archive.
    pub fn page(page: u64) -> [u8; PAGE_BYTES] {
        let mut bytes = [0; PAGE_BYTES];
        stream(0, Purpose::Page, page).fill(&mut bytes);
        bytes
    }
}
