//! Loading what is missing of the [history](crate::history): first the riders' accounts, and the past bookings on top.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use skein_client::{Client, ClusterMap, Command};
use skein_data::ShardId;

use super::load::{BATCHES_BETWEEN_LOOKS, write_accounts, write_all};
use super::workers::Workers;
use crate::Error;
use crate::format::{bytes, count};
use crate::history::{self, Intake};
use crate::progress::{ProgressSink, ticking};
use crate::threads::{batches, on_shards};
use crate::workload::{Keys, PAST_BOOKING_BYTES, Past, Railway};

const BOOKINGS_PER_BATCH: u64 = 500;

/// Loads this worker's `shards`, and returns the keys of the run.
pub(super) fn load_history(
    railway: &Railway,
    map: &ClusterMap,
    workers: &Workers,
    shards: &[ShardId],
    tell: ProgressSink,
) -> Result<Keys, Error> {
    let intakes = workers.agree(|| history::begin_run(map))?;
    load_riders(railway, map, &intakes, shards, tell)?;
    // They are marked now, or a run after an interruption would write them again, on top of the past.
    workers.arrive()?;
    workers.agree(|| history::mark_riders(map, &intakes, railway.rider_count()))?;
    load_past(railway, map, shards, tell)?;
    Ok(Keys::in_history(intakes[0].0))
}

fn load_riders(
    railway: &Railway,
    map: &ClusterMap,
    intakes: &[Intake],
    shards: &[ShardId],
    tell: ProgressSink,
) -> Result<(), Error> {
    let missing = |shard: ShardId| {
        let riders = &railway.riders[usize::from(shard)];
        intakes.iter().map(|&(run, loaded)| (run, &riders[riders.partition_point(|&it| it < loaded)..]))
    };
    let all: usize = shards.iter().flat_map(|&shard| missing(shard)).map(|(_, riders)| riders.len()).sum();
    let done = AtomicU64::new(0);
    let line = || {
        format!("loading: {} of {} riders, for later runs too", count(done.load(Relaxed)), count(all as u64))
    };
    let load_shard = async |client: &Client, shard: ShardId| {
        for (run, riders) in missing(shard) {
            write_accounts(railway, &Keys::in_history(run), client, shard, riders, &done).await?;
        }
        Ok(())
    };
    ticking(tell, line, || on_shards(map, shards, load_shard)).map(drop)
}

fn load_past(
    railway: &Railway,
    map: &ClusterMap,
    shards: &[ShardId],
    tell: ProgressSink,
) -> Result<(), Error> {
    let (done, all) = (AtomicU64::new(0), AtomicU64::new(0));
    let line = || {
        let [done, all] = [&done, &all].map(|bookings| bytes(bookings.load(Relaxed) * PAST_BOOKING_BYTES));
        format!("loading: {done} of {all} of history")
    };
    let load_shard = async |client: &Client, shard: ShardId| {
        let trains = history::survey(railway, client, shard).await?;
        let missing: u64 = trains.iter().map(|past| past.missing()).sum();
        all.fetch_add(missing, Relaxed);
        let parts = missing.div_ceil(BOOKINGS_PER_BATCH);
        for round in batches(0..parts, BATCHES_BETWEEN_LOOKS) {
            let commands = round.iter().map(|&part| bookings(&trains, part, parts));
            write_all(client, shard, commands.filter(|&(_, bookings)| bookings > 0), &done).await?;
            client.write(marks(&trains, round[round.len() - 1], parts)).await?;
        }
        Ok(())
    };
    ticking(tell, line, || on_shards(map, shards, load_shard)).map(drop)
}

/// A batch has some of each train, so that every table of the store has too, as after real sales.
fn bookings(trains: &[Past], part: u64, parts: u64) -> (Command, usize) {
    let all = trains.iter().flat_map(|&past| past.part(part, parts).map(move |id| (past, id)));
    all.fold((Command::new("MSET"), 0), |(command, bookings), (past, id)| {
        let ([seat, record], (holder, receipt)) = (past.keys(id), past.values(id));
        (command.key(seat).arg(holder).key(record).arg(receipt), bookings + 1)
    })
}

/// Notes that all parts up to this one are saved.
fn marks(trains: &[Past], part: u64, parts: u64) -> Command {
    trains.iter().fold(Command::new("MSET"), |command, past| {
        command.key(Keys::past_mark(past.tag)).integer(past.part(part, parts).end.into())
    })
}
