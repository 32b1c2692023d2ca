//! Filling the database before a run, with `MSET`s that each stay on one shard.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use skein_client::{Client, ClusterMap, Command, Connection, Reply};
use skein_data::ShardId;
use tokio::time::{sleep, timeout};

use crate::Error;
use crate::format::{bytes, count};
use crate::progress::{ProgressSink, ticking};
use crate::threads::{batches, block_on, on_shards};
use crate::workload::{ARCHIVE_MARK, Keys, Name, PAGE_BYTES, PAGES_PER_RIDER, Railway, STOCK, parse};

const RIDERS_PER_BATCH: usize = 500;
const PAGES_PER_BATCH: usize = 64;
/// For each shard: enough to keep its leader busy while earlier batches are being saved.
const BATCHES_IN_FLIGHT: usize = 4;
/// A shard takes writes as fast as its majority can. A slower follower would be left behind the log within seconds, and
/// then copy snapshot after snapshot, each of which ties up twice its size on two disks. So the loading waits for it.
const MAX_LAG_BLOCKS: u64 = 64;
pub(super) const BATCHES_BETWEEN_LOOKS: usize = 64;
const LOOK_TIME: Duration = Duration::from_millis(100);

/// Loads everything that lives on `shards`, except for archive that an earlier run left there, and for a history and its riders.
pub(crate) fn load(
    railway: &Railway,
    map: &ClusterMap,
    shards: &[ShardId],
    tell: ProgressSink,
) -> Result<(), Error> {
    let pages = archived_pages(map)?..railway.plan.archive_pages();
    let pages_of = |shard: ShardId| {
        let riders = pages.start / PAGES_PER_RIDER..pages.end.div_ceil(PAGES_PER_RIDER);
        let riders = riders.filter(move |&rider| railway.shard_of(Name::of(rider).as_ref()) == shard);
        riders
            .flat_map(|rider| rider * PAGES_PER_RIDER..(rider + 1) * PAGES_PER_RIDER)
            .filter(|p| pages.contains(p))
    };
    let riders_of = |shard: ShardId| match railway.plan.history {
        None => &railway.riders[usize::from(shard)][..],
        Some(_) => &[],
    };
    let all_riders: usize = shards.iter().map(|&shard| riders_of(shard).len()).sum();
    let all_pages = pages.end.saturating_sub(pages.start) * shards.len() as u64 / u64::from(railway.shards());
    let (riders_done, pages_done) = (AtomicU64::new(0), AtomicU64::new(0));
    let line = || {
        let riders =
            format!("loading: {} of {} riders", count(riders_done.load(Relaxed)), count(all_riders as u64));
        let [done, all] = [pages_done.load(Relaxed), all_pages].map(|pages| bytes(pages * PAGE_BYTES as u64));
        if all_pages == 0 { riders } else { format!("{riders}, {done} of {all} of archive") }
    };
    let load_shard = async |client: &Client, shard: ShardId| {
        client.write(expiry_index(railway, shard)).await?;
        write_accounts(railway, &railway.keys, client, shard, riders_of(shard), &riders_done).await?;
        let pages = batches(pages_of(shard), PAGES_PER_BATCH);
        write_all(client, shard, pages.map(|pages| (archive(&pages), pages.len())), &pages_done).await
    };
    ticking(tell, line, || on_shards(map, shards, load_shard)).map(drop)
}

/// Once every shard is loaded: stores the size of the archive for later runs, and returns that.
pub(crate) fn mark_archive(railway: &Railway, map: &ClusterMap) -> Result<u64, Error> {
    let (before, now) = (archived_pages(map)?, railway.plan.archive_pages());
    if now > before {
        on_shards(map, &[0], async |client, _| Ok(client.set(ARCHIVE_MARK, Name::of(now)).await?))?;
    }
    Ok(before.max(now) * PAGE_BYTES as u64)
}

fn archived_pages(map: &ClusterMap) -> Result<u64, Error> {
    let client = Client::new(map.clone()).with_retry_timeout(Duration::from_secs(30));
    block_on(async { Ok(parse(client.get(ARCHIVE_MARK).await?.as_ref()).unwrap_or(0)) })
}

pub(super) async fn write_all(
    client: &Client,
    shard: ShardId,
    batches: impl Iterator<Item = (Command, usize)>,
    done: &AtomicU64,
) -> Result<(), Error> {
    let write = async |(command, items)| {
        client.write(command).await?;
        done.fetch_add(items as u64, Relaxed);
        Ok(())
    };
    let pace = async |(number, batch)| {
        if number % BATCHES_BETWEEN_LOOKS == BATCHES_BETWEEN_LOOKS - 1 {
            while timeout(LOOK_TIME, lag_blocks(client, shard)).await.ok().flatten() > Some(MAX_LAG_BLOCKS) {
                sleep(LOOK_TIME).await;
            }
        }
        Ok(batch)
    };
    stream::iter(batches.enumerate()).then(pace).try_for_each_concurrent(BATCHES_IN_FLIGHT, write).await
}

/// How far the slowest follower that is up lags behind the shard's leader, if that says.
async fn lag_blocks(client: &Client, shard: ShardId) -> Option<u64> {
    let mut connection = Connection::open_as(&client.leader(shard), client.map().credentials()).await.ok()?;
    let Reply::String(info) = connection.call(&[Command::new("INFO").arg("skein")]).await.ok()? else {
        return None;
    };
    str::from_utf8(&info).ok()?.lines().find_map(|line| line.strip_prefix("skein_lag_blocks:"))?.parse().ok()
}

/// A shard's fares, and the stock if it lives there.
fn expiry_index(railway: &Railway, shard: ShardId) -> Command {
    let fares = railway.trains_of(shard).fold(Command::new("MSET"), |command, train| {
        command.key(railway.keys.fare(railway.trains[train].tag)).integer(railway.fare(train, 0).into())
    });
    match railway.hot_tags().map(|[_, tag]| railway.keys.stock(tag)) {
        Some(stock) if railway.shard_of(stock.as_ref()) == shard => fares.key(stock).integer(STOCK),
        _ => fares,
    }
}

pub(super) async fn write_accounts(
    railway: &Railway,
    keys: &Keys,
    client: &Client,
    shard: ShardId,
    riders: &[u32],
    done: &AtomicU64,
) -> Result<(), Error> {
    let accounts = |riders: &[u32]| {
        riders.iter().fold(Command::new("MSET"), |command, &rider| {
            let command = command.key(keys.wallet(rider)).integer(railway.opening_balance(rider));
            command.key(keys.points(rider)).integer(0)
        })
    };
    let batches = riders.chunks(RIDERS_PER_BATCH).map(|riders| (accounts(riders), riders.len()));
    write_all(client, shard, batches, done).await
}

fn archive(pages: &[u64]) -> Command {
    pages
        .iter()
        .fold(Command::new("MSET"), |command, &page| command.key(Keys::page(page)).arg(Railway::page(page)))
}
