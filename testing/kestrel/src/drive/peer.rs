//! Drivers whose riders book in another database.

use std::sync::Arc;

use skein_client::Error as ClientError;
use tokio::sync::Semaphore;

use super::{Database, Rider, drive_drivers};
use crate::clock::{Clock, Micros, SECOND};
use crate::progress::ProgressSink;
use crate::record::{End, Record};
use crate::threads::cores;
use crate::workload::{Railway, SEATS_PER_DEPARTURE};
use crate::{Buyer, Error, Order, Peer, PeerError, Verdict};

/// Enough that no peer's client comes near to filling a core.
const DRIVERS: usize = 8;
/// A rider who has queued this long is refused, so that a run at too high a rate still ends on time.
const PATIENCE: Micros = SECOND;

struct PeerDatabase<P> {
    peer: P,
    turns: Semaphore,
}

pub(crate) fn drive_peer<P: Peer>(
    railway: &Arc<Railway>,
    port: u16,
    clock: Clock,
    tell: ProgressSink,
) -> Result<Record, Error> {
    let connect = async || {
        Ok(PeerDatabase { peer: P::connect(port).await?, turns: Semaphore::new(P::BOOKINGS_AT_ONCE) })
    };
    drive_drivers(railway, railway.part_of_all(0, 1), DRIVERS.min(cores()), connect, clock, tell)
}

impl<P: Peer> Database for PeerDatabase<P> {
    async fn attempt(rider: &mut Rider<'_, Self>) -> Result<End, ClientError> {
        let (driver, booking) = (rider.driver, rider.attempt.booking);
        let _turn = driver.client.turns.acquire().await.expect("the semaphore is never closed");
        rider.attempt.began_us = driver.clock.now();
        if rider.attempt.began_us > booking.due_us + PATIENCE {
            return Ok(End::Refused);
        }
        let order = Order {
            train: rider.tag,
            id: booking.id,
            seat: booking.seat,
            departure: booking.seat / SEATS_PER_DEPARTURE,
            wallet: booking.wallet,
            points: booking.points,
        };
        if P::STYLE.is_script() {
            rider.note_sending();
        }
        Ok(match driver.client.peer.book(&order, rider).await.map_err(wrong_reply)? {
            Verdict::Booked(fare) => {
                rider.attempt.fare = fare;
                End::Booked
            }
            Verdict::SeatHeldBy(holder) => End::SeatHeldBy(holder),
            Verdict::FareChanged => End::FareChanged,
            Verdict::SeatTaken => End::SeatTaken,
            Verdict::WalletShort => End::WalletShort,
        })
    }

    async fn set_fare(&self, railway: &Railway, train: usize, fare: u8) -> Result<(), ClientError> {
        self.peer.set_fare(railway.trains[train].tag, fare).await.map_err(wrong_reply)
    }
}

impl<P: Peer> Buyer for Rider<'_, PeerDatabase<P>> {
    fn has_seen(&mut self, fare: u8) {
        self.note_fare(fare);
    }

    fn receipt(&self, fare: u8) -> impl AsRef<[u8]> + 'static {
        self.driver.railway.receipt(self.train, &self.attempt.booking, fare)
    }

    fn particulars(&self) -> impl AsRef<[u8]> + 'static {
        self.driver.railway.particulars(self.train, &self.attempt.booking)
    }
}

/// No fault is injected into a peer, so it has no reason to fail a request.
fn wrong_reply(error: PeerError) -> ClientError {
    ClientError::Rejected(format!("{error:?}"))
}
