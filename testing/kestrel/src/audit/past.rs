//! Reads back a sample of the past bookings, which is another in each run.

use skein_client::{Client, ClusterMap};
use skein_data::ShardId;

use super::Source;
use crate::record::{Findings, Violation};
use crate::threads::on_shards;
use crate::workload::{Keys, PAST_BOOKING_BYTES, Past, Railway};
use crate::{Error, history};

/// For each shard, beside the first and the last of each train.
const SAMPLES: u64 = 2_000;

/// Adds what is wrong to `findings`, and returns the size of the history under this run's trains.
pub(crate) fn audit_past(railway: &Railway, map: &ClusterMap, findings: &mut Findings) -> Result<u64, Error> {
    let shards: Vec<_> = (0..railway.shards()).collect();
    let by_shard = on_shards(map, &shards, async |client, shard| check_shard(railway, client, shard).await)?;
    let bookings: u64 = by_shard.iter().map(|(bookings, _)| bookings).sum();
    by_shard.into_iter().for_each(|(_, found)| findings.absorb(found));
    Ok(bookings * PAST_BOOKING_BYTES)
}

async fn check_shard(railway: &Railway, client: &Client, shard: ShardId) -> Result<(u64, Findings), Error> {
    let (trains, mut findings) = (history::survey(railway, client, shard).await?, Findings::default());
    let bookings: u64 = trains.iter().map(|past| u64::from(past.loaded)).sum();
    for past in trains {
        if past.missing() > 0 {
            let mark = Keys::past_mark(past.tag);
            findings.add(Violation::LostBooking, || format!("{mark} has gone back to {}", past.loaded));
        }
        if past.loaded > 0 {
            check_train(client, past, SAMPLES * u64::from(past.loaded) / bookings, &mut findings).await?;
        }
    }
    Ok((bookings, findings))
}

async fn check_train(
    client: &Client,
    past: Past,
    samples: u64,
    findings: &mut Findings,
) -> Result<(), Error> {
    let drawn = (0..samples).map(|_| fastrand::u32(..past.loaded));
    let mut ids: Vec<_> = drawn.chain([0, past.loaded - 1]).collect();
    ids.sort_unstable();
    ids.dedup();
    let mut values = client.values(ids.iter().flat_map(|&id| past.keys(id))).await?.into_iter();
    for id in ids {
        let ([_, key], (holder, receipt)) = (past.keys(id), past.values(id));
        findings.keys_checked += 2;
        match (values.next().flatten(), values.next().flatten()) {
            (Some(seat), Some(record)) if seat == holder.as_ref() && record == receipt[..] => {}
            (None, None) => findings.add(Violation::LostBooking, || format!("{key} was loaded, and is gone")),
            _ => findings.add(Violation::PartialBooking, || format!("{key} or its seat is not as loaded")),
        }
    }
    Ok(())
}
