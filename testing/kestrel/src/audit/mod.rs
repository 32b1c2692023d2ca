//! The audit: whether what the riders were told is true.
//!
//! It has two halves. [`history`] needs only the clients' record, and checks that the answers are consistent
//! with one another and with real time. [`final_state`] reads the database after the run, and checks that it holds
//! exactly the bookings that were acknowledged, each once and whole. Before either, [`unanswered`] settles the
//! bookings that got no answer. Afterwards [`past`] samples the bookings that were loaded, if any.

mod final_state;
mod history;
mod past;
mod source;
#[cfg(test)]
mod tests;
mod unanswered;

use std::borrow::Cow;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::try_join_all;
use skein_client::ClusterMap;
use skein_data::ShardId;

use crate::Error;
use crate::format::count;
use crate::progress::{ProgressSink, ticking};
use crate::record::{Findings, Record, TrainRecord};
use crate::threads::{block_on, on_shards};
use crate::workload::Railway;
use final_state::{Accounts, FinalState};
pub(crate) use past::audit_past;
pub(crate) use source::Dump;
use source::Source;

/// Audits the whole of a run's record.
pub(crate) fn audit(
    railway: &Railway,
    map: &ClusterMap,
    record: &Record,
    tell: ProgressSink,
) -> Result<Findings, Error> {
    assert!(record.trains.iter().map(|train| train.train).eq(0..railway.trains.len()), "a record is missing");
    let keys_read = AtomicU64::new(0);
    let line = || format!("auditing: {} keys read back", count(keys_read.load(Relaxed)));
    let shards: Vec<_> = (0..railway.shards()).collect();
    let mut findings = record.findings.clone();
    let by_shard = ticking(tell, line, || {
        let committed = on_shards(map, &shards, async |client, shard| {
            unanswered::committed(railway, record, client, shard).await
        })?;
        let trains = unanswered::settled(railway, record, committed.concat(), &mut findings);
        let accounts = Accounts::of(railway, &trains);
        on_shards(map, &shards, async |client, shard| {
            check_shard(railway, &trains, &accounts, FinalState::new(railway, client, &keys_read), shard)
                .await
        })
    })?;
    by_shard.into_iter().for_each(|found| findings.absorb(found));
    Ok(Findings { keys_checked: keys_read.into_inner(), ..findings })
}

/// The same audit, of a copy of all that a database holds.
pub(crate) fn audit_copy(railway: &Railway, copy: &Dump, record: &Record) -> Result<Findings, Error> {
    let mut findings = record.findings.clone();
    let committed = (0..railway.shards()).map(|shard| unanswered::committed(railway, record, copy, shard));
    let trains =
        unanswered::settled(railway, record, block_on(try_join_all(committed))?.concat(), &mut findings);
    let (accounts, keys_read) = (Accounts::of(railway, &trains), AtomicU64::new(0));
    for shard in 0..railway.shards() {
        let books = FinalState::new(railway, copy, &keys_read);
        findings.absorb(block_on(check_shard(railway, &trains, &accounts, books, shard))?);
    }
    Ok(Findings { keys_checked: keys_read.into_inner(), ..findings })
}

async fn check_shard(
    railway: &Railway,
    trains: &[Cow<'_, TrainRecord>],
    accounts: &Accounts,
    books: FinalState<'_, impl Source>,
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
