//! The same run against another database, for comparison.
//!
//! A [`Peer`] only says how to book. The arrivals, the record, the audit and the verdict are
//! those of a run against Skein.

#[cfg(test)]
mod tests;

use bytes::Bytes;

use crate::Style;
use crate::workload::{Keys, Name};

/// Whatever a peer's client fails with.
pub type PeerError = Box<dyn std::error::Error + Send + Sync>;

/// One thread's connections to another database.
#[expect(async_fn_in_trait, reason = "each stays on the thread that made it, so nothing need be Send")]
pub trait Peer: Sized + 'static {
    /// The most bookings that are under way at once. Further riders queue, and their wait runs.
    const BOOKINGS_AT_ONCE: usize;
    /// [`Style::Script`] if the server finds the fare, with no read before the booking.
    const STYLE: Style;

    /// Connects to the server that leads, on this machine.
    async fn connect(port: u16) -> Result<Self, PeerError>;

    /// Starts afresh with these fares, wallets and points.
    async fn load(port: u16, rows: &[(Key, i64)]) -> Result<(), PeerError>;

    /// All that the database holds, with numbers in decimal.
    async fn dump(port: u16) -> Result<Vec<(Key, Bytes)>, PeerError>;

    /// The booking, whole or not at all. The points that it earns are a tenth of the fare.
    async fn book(&self, order: &Order, buyer: &mut impl Buyer) -> Result<Verdict, PeerError>;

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

/// The rider behind an [`Order`].
pub trait Buyer {
    /// Records that a fresh read has just shown this fare.
    fn has_seen(&mut self, fare: u8);

    /// The booking's record, at this fare.
    fn receipt(&self, fare: u8) -> impl AsRef<[u8]> + 'static;

    /// The record without its fare. Put the fare before it in decimal, and cut the whole to the former length.
    fn particulars(&self) -> impl AsRef<[u8]> + 'static;
}

/// How a booking ended.
#[derive(Clone, Copy, Debug)]
pub enum Verdict {
    /// It is saved, at this fare.
    Booked(u8),
    /// The first read showed that this booking has the seat.
    SeatHeldBy(u32),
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
    pub(crate) fn name(self, keys: &Keys) -> Name {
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
