//! Lanes whose riders book in another database.

use std::sync::Arc;

use skein_client::Error as ClientError;
use tokio::sync::Semaphore;

use super::{Database, Rider, drive_lanes};
use crate::clock::{Clock, Micros, SECOND};
use crate::progress::Tell;
use crate::record::{End, Record};
use crate::threads::cores;
use crate::workload::{Railway, SEATS_PER_DEPARTURE};
use crate::{Error, Order, Peer, PeerError, Verdict};

/// Enough that no peer's client comes near to filling a core.
const LANES: usize = 8;
/// A rider who has queued this long is refused, so that a run at too high a rate still ends on time.
const PATIENCE: Micros = SECOND;

struct Desk<P> {
    peer: P,
    turns: Semaphore,
}

pub(crate) fn drive_peer<P: Peer>(
    railway: &Arc<Railway>,
    port: u16,
    clock: Clock,
    tell: Tell,
) -> Result<Record, Error> {
    let connect =
        async || Ok(Desk { peer: P::connect(port).await?, turns: Semaphore::new(P::BOOKINGS_AT_ONCE) });
    drive_lanes(railway, railway.part_of_all(0, 1), LANES.min(cores()), connect, clock, tell)
}

impl<P: Peer> Database for Desk<P> {
    async fn attempt(rider: &mut Rider<'_, Self>) -> Result<End, ClientError> {
        let (lane, booking) = (rider.lane, rider.attempt.booking);
        let _turn = lane.client.turns.acquire().await.expect("the semaphore is never closed");
        rider.attempt.began_us = lane.clock.now();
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
        let sight = lane.client.peer.look(&order).await.map_err(wrong_reply)?;
        rider.note_fare(sight.fare);
        if let Some(holder) = sight.holder {
            return Ok(End::SeatHeldBy(holder));
        }
        let receipt = lane.railway.receipt(rider.train, &booking, sight.fare);
        Ok(match lane.client.peer.book(&order, sight, &receipt).await.map_err(wrong_reply)? {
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
