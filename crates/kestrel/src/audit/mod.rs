//! The audit: whether what the riders were told is true.
//!
//! It has two halves. [`history`] needs only the clients' record, and checks that the answers are consistent
//! with one another and with real time. [`books`] reads the database after the run, and checks that it holds
//! exactly the bookings that were acknowledged, each once and whole. Before either, [`doubts`] settles the
//! bookings that got no answer.

mod books;
mod doubts;
mod history;
mod source;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use skein_client::Map;
use skein_data::ShardId;

use crate::Error;
use crate::railway::Railway;
use crate::record::{Record, TrainRecord};
use crate::report::count;
use crate::threads::{Tell, block_on, on_shards, ticking};
use books::{Accounts, Books};
pub(crate) use source::Dump;
use source::Source;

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
}

impl Violation {
    pub(crate) const ALL: [Self; 9] = [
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

/// Audits the whole of a run's record.
pub(crate) fn audit(railway: &Railway, map: &Map, record: &Record, tell: Tell) -> Result<Findings, Error> {
    assert!(record.trains.iter().map(|train| train.train).eq(0..railway.trains.len()), "a record is missing");
    let keys_read = AtomicU64::new(0);
    let line = || format!("auditing: {} keys read back", count(keys_read.load(Relaxed)));
    let shards: Vec<_> = (0..railway.shards()).collect();
    let mut findings = record.findings.clone();
    let by_shard = ticking(tell, line, || {
        let committed = on_shards(map, &shards, async |client, shard| {
            doubts::committed(railway, record, client, shard).await
        })?;
        let trains = doubts::settled(railway, record, committed.concat(), &mut findings);
        let accounts = Accounts::of(railway, &trains);
        on_shards(map, &shards, async |client, shard| {
            check_shard(railway, &trains, &accounts, Books::new(railway, client, &keys_read), shard).await
        })
    })?;
    by_shard.into_iter().for_each(|found| findings.absorb(found));
    Ok(Findings { keys_checked: keys_read.into_inner(), ..findings })
}

/// The same audit, of a copy of all that a database holds.
pub(crate) fn audit_copy(railway: &Railway, copy: &Dump, record: &Record) -> Result<Findings, Error> {
    let mut findings = record.findings.clone();
    let committed = (0..railway.shards()).map(|shard| doubts::committed(railway, record, copy, shard));
    let trains = doubts::settled(railway, record, block_on(try_join_all(committed))?.concat(), &mut findings);
    let (accounts, keys_read) = (Accounts::of(railway, &trains), AtomicU64::new(0));
    for shard in 0..railway.shards() {
        let books = Books::new(railway, copy, &keys_read);
        findings.absorb(block_on(check_shard(railway, &trains, &accounts, books, shard))?);
    }
    Ok(Findings { keys_checked: keys_read.into_inner(), ..findings })
}

async fn check_shard(
    railway: &Railway,
    trains: &[Cow<'_, TrainRecord>],
    accounts: &Accounts,
    books: Books<'_, impl Source>,
    shard: ShardId,
) -> Result<Findings, Error> {
    let mut findings = Findings::default();
    let trains = &trains[railway.trains_of(shard)];
    let by_seat: Vec<_> = trains.iter().map(|train| history::by_seat(train)).collect();
    for (train, attempts) in trains.iter().zip(&by_seat) {
        history::check(railway, train, attempts, &mut findings);
    }
    books.check_trains(shard, &by_seat).await?;
    books.check_accounts(shard, accounts).await?;
    findings.absorb(books.into_findings());
    Ok(findings)
}
