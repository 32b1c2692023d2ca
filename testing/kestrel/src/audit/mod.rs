//! The audit: whether what the riders were told is true.
//!
//! It has two halves. [`history`] needs only the clients' record, and checks that the answers are consistent
//! with one another and with real time. [`final_state`] reads the database after the run, and checks that it holds
//! exactly the bookings that were acknowledged, each once and whole. Before either, [`unanswered`] settles the
//! bookings that got no answer. Afterwards [`past`] samples the bookings that were loaded, if any.
//!
//! All but the accounts concerns one train, and so is checked by the worker that drove it.

mod final_state;
mod history;
mod past;
mod source;
#[cfg(test)]
mod tests;
mod unanswered;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use skein_client::ClusterMap;
use skein_data::ShardId;

use crate::Error;
use crate::format::count;
use crate::progress::{ProgressSink, ticking};
use crate::record::{Findings, Record, Sale, TrainRecord};
use crate::threads::{block_on, on_shards};
use crate::workload::Railway;
use final_state::{Accounts, FinalState};
pub(crate) use past::audit_past;
pub(crate) use source::Dump;
use source::Source;

/// The first step, which each worker takes for its own trains. It adds what it finds to their record.
pub(crate) fn audit_trains(
    railway: &Railway,
    map: &ClusterMap,
    record: &mut Record,
    tell: ProgressSink,
) -> Result<(), Error> {
    let mut shards = Vec::from_iter(record.trains.iter().map(|it| railway.trains[it.train].shard));
    shards.dedup();
    let own = &record.trains;
    let by_shard = reading_back(tell, &mut record.findings, |keys_read| {
        on_shards(map, &shards, async |client, shard| {
            check_trains(railway, trains_on(railway, own, shard), client, keys_read).await
        })
    })?;
    by_shard.into_iter().for_each(|(sales, found)| record.add_audited(sales, found));
    Ok(())
}

/// The second step, which takes the whole of a run's record. It gives the findings of both.
pub(crate) fn audit_accounts(
    railway: &Railway,
    map: &ClusterMap,
    record: &Record,
    tell: ProgressSink,
) -> Result<Findings, Error> {
    assert!(record.trains.iter().map(|train| train.train).eq(0..railway.trains.len()), "a record is missing");
    let accounts = Accounts::of(railway, &unanswered::settled(&record.trains, &record.unanswered_sales));
    let (shards, mut findings) = (Vec::from_iter(0..railway.shards()), record.findings.clone());
    let by_shard = reading_back(tell, &mut findings, |keys_read| {
        on_shards(map, &shards, async |client, shard| {
            FinalState::new(railway, client, keys_read).check_accounts(shard, &accounts).await
        })
    })?;
    by_shard.into_iter().for_each(|found| findings.absorb(found));
    Ok(findings)
}

/// Both steps, on a copy of all that a database holds.
pub(crate) fn audit_copy(railway: &Railway, copy: &Dump, record: &Record) -> Result<Findings, Error> {
    let (keys_read, mut findings) = (AtomicU64::new(0), record.findings.clone());
    let (sales, found) = block_on(check_trains(railway, &record.trains, copy, &keys_read))?;
    findings.absorb(found);
    let accounts = Accounts::of(railway, &unanswered::settled(&record.trains, &sales));
    for shard in 0..railway.shards() {
        findings
            .absorb(block_on(FinalState::new(railway, copy, &keys_read).check_accounts(shard, &accounts))?);
    }
    Ok(Findings { keys_checked: keys_read.into_inner(), ..findings })
}

/// Shows and counts the keys that `work` reads.
fn reading_back<T: Send>(
    tell: ProgressSink,
    findings: &mut Findings,
    work: impl FnOnce(&AtomicU64) -> T + Send,
) -> T {
    let keys_read = AtomicU64::new(0);
    let line = || format!("auditing: {} keys read back", count(keys_read.load(Relaxed)));
    let result = ticking(tell, line, || work(&keys_read));
    findings.keys_checked += keys_read.into_inner();
    result
}

fn trains_on<'a>(railway: &Railway, trains: &'a [TrainRecord], shard: ShardId) -> &'a [TrainRecord] {
    let place = |train: usize| trains.partition_point(|it| it.train < train);
    &trains[place(railway.trains_of(shard).start)..place(railway.trains_of(shard).end)]
}

async fn check_trains(
    railway: &Railway,
    trains: &[TrainRecord],
    source: &impl Source,
    keys_read: &AtomicU64,
) -> Result<(Vec<Sale>, Findings), Error> {
    let mut findings = Findings::default();
    let sales = unanswered::committed(railway, trains, source, &mut findings).await?;
    let trains = unanswered::settled(trains, &sales);
    let by_seat: Vec<_> = trains.iter().map(|train| (train.train, history::by_seat(train))).collect();
    for (train, (_, attempts)) in trains.iter().zip(&by_seat) {
        history::check(railway, train, attempts, &mut findings);
    }
    findings.absorb(FinalState::new(railway, source, keys_read).check_trains(&by_seat).await?);
    Ok((sales, findings))
}
