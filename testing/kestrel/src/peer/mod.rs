//! The same run against another database, for comparison.
//!
//! A [`Peer`] only says how to read and how to book. The arrivals, the record, the audit and the verdict are
//! those of a run against Skein.

#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use bytes::Bytes;

use crate::audit::audit_copy;
use crate::clock::Clock;
use crate::drive::drive_peer;
use crate::numbers::Observed;
use crate::progress::Tell;
use crate::threads::{block_on, join};
use crate::workload::{Keys, Name, Railway};
use crate::{Error, Plan, Report};

/// Whatever a peer's client fails with.
pub type PeerError = Box<dyn std::error::Error + Send + Sync>;

/// One thread's connections to another database.
#[expect(async_fn_in_trait, reason = "each stays on the thread that made it, so nothing need be Send")]
pub trait Peer: Sized + 'static {
    /// The most bookings that are under way at once. Further riders queue, and their wait runs.
    const BOOKINGS_AT_ONCE: usize;
    /// Whatever else [`look`](Self::look) fetches for [`book`](Self::book).
    type Notes;

    /// Connects to the server that leads, on this machine.
    async fn connect(port: u16) -> Result<Self, PeerError>;

    /// Starts afresh with these fares, wallets and points.
    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError>;

    /// All that the database holds, with numbers in decimal.
    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError>;

    /// A fresh read of the fare and the seat.
    async fn look(&self, order: &Order) -> Result<Sight<Self::Notes>, PeerError>;

    /// The booking, whole or not at all. The points that it earns are a tenth of the fare.
    async fn book(
        &self,
        order: &Order,
        sight: Sight<Self::Notes>,
        receipt: &[u8],
    ) -> Result<Verdict, PeerError>;

    /// Gives a train a new fare.
    async fn set_fare(&self, train: u32, fare: u8) -> Result<(), PeerError>;
}

/// What one rider wants.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    /// The train.
    pub train: u32,
    /// The booking's number among the train's.
    pub id: u32,
    /// The seat, counted through all the train's departures.
    pub seat: u32,
    /// The departure that the seat is on.
    pub departure: u32,
    /// The rider who pays.
    pub wallet: u32,
    /// The rider who gets the points.
    pub points: u32,
}

/// What a rider saw before booking.
#[derive(Clone, Debug)]
pub struct Sight<Notes> {
    /// The train's fare.
    pub fare: u8,
    /// The booking that has the seat.
    pub holder: Option<u32>,
    /// See [`Peer::Notes`].
    pub notes: Notes,
}

/// How a booking ended.
#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    /// It is saved.
    Booked,
    /// The fare is no longer the one that was seen.
    FareChanged,
    /// The seat is no longer free.
    SeatTaken,
    /// The wallet holds less than the fare.
    WalletShort,
}

/// The kinds of value in the database.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Table {
    /// A train's fare.
    Fares,
    /// The booking that has a train's seat.
    Seats,
    /// How many seats are sold on a train's departure.
    Sold,
    /// The receipt of a train's booking.
    Bookings,
    /// A rider's money.
    Wallets,
    /// A rider's points.
    Points,
}

/// Names one value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    /// Its kind.
    pub table: Table,
    /// The train or the rider.
    pub owner: u32,
    /// The seat, the departure or the booking; otherwise 0.
    pub number: u32,
}

impl Table {
    /// All of them, in order.
    pub const ALL: [Self; 6] =
        [Self::Fares, Self::Seats, Self::Sold, Self::Bookings, Self::Wallets, Self::Points];

    /// One of its values.
    pub fn key(self, owner: u32, number: u32) -> Key {
        Key { table: self, owner, number }
    }
}

impl Key {
    fn name(self, keys: &Keys) -> Name {
        match self.table {
            Table::Fares => keys.fare(self.owner),
            Table::Seats => keys.seat(self.owner, self.number),
            Table::Sold => keys.sold(self.owner, self.number),
            Table::Bookings => keys.booking(self.owner, self.number),
            Table::Wallets => keys.wallet(self.owner),
            Table::Points => keys.points(self.owner),
        }
    }
}

/// Loads, offers and audits the standard traffic that a Skein of `shards` shards would get.
///
/// `cpu_so_far` gives the processor time of all the peer's servers.
pub fn bench_peer<P: Peer>(
    port: u16,
    (rate, duration): (u32, Duration),
    shards: u16,
    cpu_so_far: impl Fn() -> Duration + Sync,
    tell: Tell,
) -> Result<Report, Error> {
    let plan = Plan::new(rate, duration);
    plan.validate()?;
    let railway = Arc::new(Railway::new(plan, shards, 0)?);
    block_on(async { Ok(P::load(port, &opening_rows(&railway)).await?) })?;

    let clock = Clock::starting_soon();
    let (record, cpu) = thread::scope(|scope| {
        // It stops just short of the end, when processes that served a connection would exit mid-count.
        let cpu = scope.spawn(|| {
            let [first, last] = [0, railway.plan.duration_us() / 50 * 49].map(|at| {
                clock.block_until(at);
                cpu_so_far()
            });
            last.saturating_sub(first) * 50 / 49
        });
        (drive_peer::<P>(&railway, port, clock, tell), join(cpu))
    });
    let record = record?;

    let rows = block_on(async { Ok(P::dump(port).await?) })?;
    let copy = rows.into_iter().map(|(key, value)| (key.name(&railway.keys).as_ref().to_vec(), value));
    let findings = audit_copy(&railway, &copy.collect(), &record)?;
    let observed = Observed { cpu_us: cpu.as_micros() as u64, ..Observed::default() };
    Ok(Report::new(&railway, &record, observed, findings))
}

fn opening_rows(railway: &Railway) -> Vec<(Key, i64)> {
    let trains = railway.trains.iter().enumerate();
    let fares = trains.map(|(at, train)| (Table::Fares.key(train.tag, 0), railway.fare(at, 0).into()));
    let accounts = (0..railway.rider_count()).flat_map(|rider| {
        [(Table::Wallets.key(rider, 0), railway.opening_balance(rider)), (Table::Points.key(rider, 0), 0)]
    });
    fares.chain(accounts).collect()
}
