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
use crate::{Error, Order, Peer, PeerError, Verdict};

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
        let observation = driver.client.peer.look(&order).await.map_err(wrong_reply)?;
        rider.note_fare(observation.fare);
        if let Some(holder) = observation.holder {
            return Ok(End::SeatHeldBy(holder));
        }
        let receipt = driver.railway.receipt(rider.train, &booking, observation.fare);
        Ok(match driver.client.peer.book(&order, observation, &receipt).await.map_err(wrong_reply)? {
            Verdict::Booked => End::Booked,
            Verdict::FareChanged => End::FareChanged,
            Verdict::SeatTaken => End::SeatTaken,
            Verdict::WalletShort => End::WalletShort,
        })
    }

    async fn set_fare(&self, railway: &Railway, train: usize, fare: u8) -> Result<(), ClientError> {
        self.peer.set_fare(railway.trains[train].tag, fare).await.map_err(wrong_reply)
    }
}

/// No fault is injected into a peer, so it has no reason to fail a request.
fn wrong_reply(error: PeerError) -> ClientError {
    ClientError::Rejected(format!("{error:?}"))
}
