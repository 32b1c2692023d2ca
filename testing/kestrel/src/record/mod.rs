//! The clients' record: everything that riders asked and were told, and when.
//!
//! It is kept by train. One thread runs all of a train's riders and its fare changes, so the times within a
//! train's record come from one clock, and the audit never compares the clocks of two machines.

mod findings;
mod table;

use serde::{Deserialize, Serialize};

pub use self::findings::{Cases, Findings, Violation};
use crate::clock::Micros;
use crate::workload::Booking;

/// The wait of a request that got no definite answer, and the time of something that never happened.
pub(crate) const NEVER: Micros = Micros::MAX;

/// One go at a booking, under one token: a read, and perhaps a transaction; or a script, which is both.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Attempt {
    pub booking: Booking,
    /// How many attempts came before it.
    pub round: u8,
    /// The fare that was read; 0 if the read was not answered. A script tells it only if it books.
    pub fare: u8,
    /// When the read was sent.
    pub began_us: Micros,
    /// When the read was answered, which is also when the transaction, if any, was sent. For a script, when it was sent.
    pub read_us: Micros,
    pub ended_us: Micros,
    pub end: End,
}

/// How an attempt ended. Only `Booked` and `Unknown` allow that anything was applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum End {
    /// There was no answer by the end of the run.
    Unknown,
    Booked,
    /// The read found this booking in the seat.
    SeatHeldBy(u32),
    /// The read found the seat free, and the transaction did not; or a script found it taken.
    SeatTaken,
    WalletShort,
    /// The rider starts again.
    FareChanged,
    /// A watched key changed, or the rider closed the token after losing a connection; and starts again.
    Aborted,
    Refused,
}

impl End {
    pub fn starts_again(self) -> bool {
        matches!(self, Self::FareChanged | Self::Aborted)
    }
}

impl Attempt {
    /// The rider's whole wait, given that this was the last attempt.
    pub fn wait_us(&self) -> Micros {
        match self.end {
            End::Unknown | End::Refused => NEVER,
            _ => self.ended_us - self.booking.due_us,
        }
    }
}

/// A new fare, which took effect at some moment between the two times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FareChange {
    pub fare: u8,
    pub sent_us: Micros,
    pub acknowledged_us: Micros,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TrainRecord {
    pub train: usize,
    pub attempts: Vec<Attempt>,
    /// In order, starting with the fare that was loaded.
    pub fares: Vec<FareChange>,
}

/// A train, and a place among its attempts.
pub(crate) type Place = (usize, usize);

/// An unanswered booking that committed, and its fare.
pub(crate) type Sale = (Place, u8);

/// The record of one driver, or of many merged.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub trains: Vec<TrainRecord>,
    /// How long after its intended start each booking began.
    pub lateness_us: Vec<Micros>,
    pub counter_waits_us: Vec<Micros>,
    pub archive_waits_us: Vec<Micros>,
    /// Reads beside the bookings are too many to keep, so they are checked as they are answered. The audit of the trains adds to this.
    pub findings: Findings,
    /// That audit has found these.
    pub unanswered_sales: Vec<Sale>,
    /// What the drivers themselves used.
    pub cpu_us: u64,
    pub drivers: usize,
}

impl Record {
    pub fn merge(records: impl IntoIterator<Item = Self>) -> Self {
        let mut whole = Self::default();
        for part in records {
            whole.trains.extend(part.trains);
            whole.lateness_us.extend(part.lateness_us);
            whole.counter_waits_us.extend(part.counter_waits_us);
            whole.archive_waits_us.extend(part.archive_waits_us);
            whole.add_audited(part.unanswered_sales, part.findings);
            whole.cpu_us += part.cpu_us;
            whole.drivers += part.drivers;
        }
        whole.trains.sort_by_key(|record| record.train);
        whole
    }

    pub fn add_audited(&mut self, unanswered_sales: Vec<Sale>, findings: Findings) {
        self.unanswered_sales.extend(unanswered_sales);
        self.findings.absorb(findings);
    }

    /// Every booking's last attempt, with its train.
    pub fn last_attempts(&self) -> impl Iterator<Item = (usize, &Attempt)> {
        let all = self.trains.iter().flat_map(|record| record.attempts.iter().map(|at| (record.train, at)));
        all.filter(|(_, attempt)| !attempt.end.starts_again())
    }
}
