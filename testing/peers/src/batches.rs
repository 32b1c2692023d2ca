//! Connections that each commit all their waiting bookings at once, as an application tuned for throughput would.

use std::cell::RefCell;
use std::collections::{HashSet, VecDeque};

use skein_kestrel::{Buyer, Order, PeerError, Verdict};
use tokio::sync::{Mutex, oneshot};

/// The connections of one of the eight threads.
const CONNECTIONS: usize = 2;
/// Enough that no rider waits for a place at a rate that can hold.
pub const BOOKINGS_AT_ONCE: usize = 2_000;

pub struct Booking {
    pub order: Order,
    /// See [`Buyer::particulars`].
    pub particulars: Vec<u8>,
}

pub trait Committer {
    /// Decides and saves each booking by itself. No two have the same seat or wallet.
    async fn commit(&mut self, bookings: &[Booking]) -> Result<Vec<Verdict>, PeerError>;
}

/// All bookings of a train use one connection, so no two connections want the same seat or count.
pub struct Batches<C>(Vec<Lane<C>>);

struct Lane<C> {
    committer: Mutex<C>,
    waiting: RefCell<VecDeque<(Booking, oneshot::Sender<Verdict>)>>,
}

impl<C: Committer> Batches<C> {
    pub async fn open(connect: impl AsyncFn() -> Result<C, PeerError>) -> Result<Self, PeerError> {
        let mut lanes = Vec::new();
        for _ in 0..CONNECTIONS {
            lanes.push(Lane { committer: connect().await?.into(), waiting: RefCell::default() });
        }
        Ok(Self(lanes))
    }

    /// Whichever waiting rider gets the connection commits for all of them.
    pub async fn book(&self, order: &Order, buyer: &impl Buyer) -> Result<Verdict, PeerError> {
        let lane = &self.0[order.train as usize % CONNECTIONS];
        let (sender, mut verdict) = oneshot::channel();
        let booking = Booking { order: *order, particulars: buyer.particulars().as_ref().to_vec() };
        lane.waiting.borrow_mut().push_back((booking, sender));
        // The others that are due in the same tick join it.
        tokio::task::yield_now().await;
        loop {
            let mut committer = tokio::select! {
                biased;
                verdict = &mut verdict => return Ok(verdict?),
                committer = lane.committer.lock() => committer,
            };
            let (bookings, senders) = lane.take_batch();
            for (sender, verdict) in senders.into_iter().zip(committer.commit(&bookings).await?) {
                sender.send(verdict).ok();
            }
        }
    }
}

impl<C> Lane<C> {
    /// Leaves behind each booking that shares its seat or wallet with an earlier one.
    fn take_batch(&self) -> (Vec<Booking>, Vec<oneshot::Sender<Verdict>>) {
        let (mut seats, mut wallets) = (HashSet::new(), HashSet::new());
        let (batch, rest): (VecDeque<_>, _) =
            self.waiting.take().into_iter().partition(|(Booking { order, .. }, _)| {
                seats.insert((order.train, order.seat)) && wallets.insert(order.wallet)
            });
        self.waiting.replace(rest);
        batch.into_iter().unzip()
    }
}

/// What both batching peers answer for a booking: its fare, or 0 for a short wallet, or less for a taken seat.
pub fn verdict(answer: i32) -> Result<Verdict, PeerError> {
    Ok(match answer {
        ..0 => Verdict::SeatTaken,
        0 => Verdict::WalletShort,
        fare => Verdict::Booked(fare.try_into()?),
    })
}
