//! The ways in which a run can break a promise, and the cases of each that have been found.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::format::count;

const EXAMPLES_PER_VIOLATION: usize = 3;

/// A way in which the cluster can break its promises to the riders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// Two riders were told that they had one seat.
    SeatSoldTwice,
    /// A wallet is below zero.
    NegativeWallet,
    /// A booking was acknowledged, and neither its seat nor its record is there.
    LostBooking,
    /// A counter has moved further than the acknowledged bookings explain.
    DoubledBooking,
    /// A booking's seat, record, count, payment and points are not all there, or not all absent.
    PartialBooking,
    /// A rider was declined for a reason that was not true at any moment of the request.
    FalseDecline,
    /// A read or a requirement saw a value that was not current at any moment of the request.
    StaleRead,
    /// A request had no answer a minute after the run.
    UnknownOutcome,
    /// An error or a value that no request of this workload should get.
    WrongReply,
    /// The accounts together hold more or less than they opened with.
    MoneyNotConserved,
    /// An account does not hold what its committed transfers add up to, so one was lost, doubled or partly applied.
    WrongBalance,
    /// An account is or was below zero.
    NegativeBalance,
    /// `OUTCOME` contradicts the answer that a client got.
    ChangedOutcome,
    /// A read saw a transfer on one of its accounts and not on another.
    TornRead,
}

impl Violation {
    /// Those that the audit of bookings looks for.
    pub(crate) const OF_BOOKINGS: [Self; 9] = [
        Self::SeatSoldTwice,
        Self::NegativeWallet,
        Self::LostBooking,
        Self::DoubledBooking,
        Self::PartialBooking,
        Self::FalseDecline,
        Self::StaleRead,
        Self::UnknownOutcome,
        Self::WrongReply,
    ];
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::SeatSoldTwice => "seat sold twice",
            Self::NegativeWallet => "negative wallet",
            Self::LostBooking => "lost booking",
            Self::DoubledBooking => "doubled booking",
            Self::PartialBooking => "partial booking",
            Self::FalseDecline => "false decline",
            Self::StaleRead => "stale read",
            Self::UnknownOutcome => "unknown outcome",
            Self::WrongReply => "wrong reply",
            Self::MoneyNotConserved => "money not conserved",
            Self::WrongBalance => "wrong balance",
            Self::NegativeBalance => "negative balance",
            Self::ChangedOutcome => "changed outcome",
            Self::TornRead => "torn read",
        })
    }
}

/// What the audit found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    /// Empty if the run is clean.
    pub violations: BTreeMap<Violation, Cases>,
    /// How many keys were read back.
    pub keys_checked: u64,
}

/// The cases of one violation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cases {
    /// How many there are.
    pub count: u64,
    /// The first few, in words.
    pub examples: Vec<String>,
}

impl Findings {
    pub(crate) fn add(&mut self, violation: Violation, detail: impl FnOnce() -> String) {
        let cases = self.violations.entry(violation).or_default();
        cases.count += 1;
        if cases.examples.len() < EXAMPLES_PER_VIOLATION {
            cases.examples.push(detail());
        }
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.keys_checked += other.keys_checked;
        for (violation, more) in other.violations {
            let cases = self.violations.entry(violation).or_default();
            cases.count += more.count;
            cases.examples.extend(more.examples);
            cases.examples.truncate(EXAMPLES_PER_VIOLATION);
        }
    }

    /// `clean`, or the violations and how many of each.
    pub fn summary(&self) -> String {
        let each =
            self.violations.iter().map(|(violation, cases)| format!("{violation}: {}", count(cases.count)));
        if self.violations.is_empty() { "clean".into() } else { each.collect::<Vec<_>>().join("; ") }
    }
}
