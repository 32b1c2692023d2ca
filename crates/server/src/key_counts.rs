//! The number of keys, for `INFO`.
//!
//! No count is kept up to date, since every write would then have to look its key up. So a node that is asked has one replica of each shard
//! count. That stops after [`BUDGET`], and scales up from the slots that it has covered. Nothing is counted unless somebody asks.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use skein_commands::KeyCount;
use skein_data::{Database, ShardId, ShardTime};
use skein_protocol::{NodeId, Role};
use skein_storage::Reader;
use skein_trust::Stream;
use tokio::io::AsyncReadExt;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::net::connector::{Connector, Purpose};
use crate::net::length_prefix;
use crate::stats::Stats;

/// The count of database 0, and then those of the shard's other databases.
type Counts = Vec<(Database, KeyCount)>;

const BUDGET: Duration = Duration::from_millis(300);

/// A replica repeats a count for this many times as long as it took.
const REUSE_FACTOR: u32 = 50;

/// A node asks again only after this long for each shard.
const PAUSE: Duration = Duration::from_millis(20);

/// After this long the next replica is asked.
const TIMEOUT: Duration = Duration::from_secs(2);

/// The slots that are counted at once.
const CHUNK_SLOTS: u16 = 16;

pub(crate) struct KeyCounts {
    connector: Arc<Connector>,
    stats: Arc<Stats>,
    store: Reader,
    /// This replica's last count, and until when it is repeated.
    own: tokio::sync::Mutex<Option<(Counts, Instant)>>,
    /// A shard that does not answer keeps its last count.
    all: Mutex<BTreeMap<ShardId, Counts>>,
    /// When the last round of questions began, and when it ended.
    round: Mutex<Option<(Instant, watch::Receiver<Option<Instant>>)>>,
}

impl KeyCounts {
    pub fn new(connector: Arc<Connector>, stats: Arc<Stats>, store: Reader) -> Arc<Self> {
        let (own, all, round) = Default::default();
        Arc::new(Self { connector, stats, store, own, all, round })
    }

    pub fn of(&self, shard: ShardId) -> Counts {
        self.all.lock().get(&shard).cloned().unwrap_or_default()
    }

    /// Waits for a recent round, but no longer than until that is `patience` old.
    pub async fn refresh(self: Arc<Self>, patience: Duration) {
        let shards = Vec::from_iter(self.connector.membership.current().shard_ids());
        let (began, mut ended) = {
            let (mut round, pause) = (self.round.lock(), PAUSE * shards.len() as u32);
            round.take_if(|(_, ended)| ended.borrow().is_some_and(|at| at.elapsed() > pause));
            round.get_or_insert_with(|| (Instant::now(), self.begin_round(shards))).clone()
        };
        _ = timeout_at(began + patience, ended.wait_for(Option::is_some)).await;
    }

    fn begin_round(self: &Arc<Self>, shards: Vec<ShardId>) -> watch::Receiver<Option<Instant>> {
        let (end, ended) = watch::channel(None);
        let questions = JoinSet::from_iter(shards.into_iter().map(|shard| self.clone().ask_shard(shard)));
        tokio::spawn(async move {
            questions.join_all().await;
            end.send_replace(Some(Instant::now()));
        });
        ended
    }

    /// The last replica is the least likely to lead.
    async fn ask_shard(self: Arc<Self>, shard: ShardId) {
        for replica in (0..self.connector.membership.config.replicas() as u8).rev() {
            if let Ok(Ok(count)) = timeout(TIMEOUT, self.ask(NodeId { shard, replica })).await {
                self.all.lock().insert(shard, count);
                return;
            }
        }
    }

    async fn ask(self: &Arc<Self>, node: NodeId) -> io::Result<Counts> {
        if node == self.connector.membership.me {
            // A task of its own, so that the count is kept even if it comes too late.
            return tokio::spawn(self.clone().own()).await?;
        }
        let mut stream = self.connector.open(node, Purpose::KeyCount).await?;
        let (mut counts, mut database) = (Vec::new(), Database::ZERO);
        loop {
            let (keys, expiring, left_s) =
                (stream.read_u64().await?, stream.read_u64().await?, stream.read_u64().await?);
            counts.push((database, KeyCount { keys, expiring, left_s }));
            database = match stream.read_u8().await {
                Ok(number) => Database::new(number).ok_or(io::ErrorKind::InvalidData)?,
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(counts),
                Err(error) => return Err(error),
            };
        }
    }

    /// The side of the replica that is asked.
    pub async fn answer(self: Arc<Self>, mut stream: Stream) -> io::Result<()> {
        let mut bytes = Vec::new();
        for (database, KeyCount { keys, expiring, left_s }) in
            timeout(TIMEOUT, self.ask(self.connector.membership.me)).await??
        {
            bytes.extend((!database.is_zero()).then_some(database.number()));
            bytes.extend([keys, expiring, left_s].map(u64::to_be_bytes).as_flattened());
        }
        length_prefix::send(&mut stream, &bytes).await
    }

    async fn own(self: Arc<Self>) -> io::Result<Counts> {
        let mut own = timeout(TIMEOUT, self.own.lock()).await?;
        if let Some((count, _)) = own.as_ref().filter(|(_, until)| Instant::now() < *until) {
            return Ok(count.clone());
        }
        let (slots, now_ms) = {
            let stats = self.stats.loop_stats.lock();
            let map = stats.slots.as_ref().filter(|_| stats.role() != Role::Recovering);
            let map = map.ok_or_else(|| io::Error::other("it is recovering"))?;
            (Vec::from_iter(map.slots(self.connector.membership.me.shard)), stats.time_ms)
        };
        let time = ShardTime { now_ms, offset_ms: now_ms as i64 - (crate::clock::unix_us() / 1_000) as i64 };
        let (store, began, (result, counted)) =
            (self.store.clone(), Instant::now(), tokio::sync::oneshot::channel());
        std::thread::Builder::new()
            .name("key-count".into())
            .spawn(move || _ = result.send(count_all(&store, &slots, time)))?;
        let count = counted.await.map_err(io::Error::other)?.map_err(io::Error::other)?;
        *own = Some((count.clone(), Instant::now() + REUSE_FACTOR * began.elapsed().min(TIMEOUT)));
        Ok(count)
    }
}

fn count_all(
    store: &Reader,
    slots: &[RangeInclusive<u16>],
    time: ShardTime,
) -> Result<Counts, skein_storage::Error> {
    let mut counts = vec![(Database::ZERO, count(store, Database::ZERO, slots, time)?)];
    for (database, slot) in store.used_databases().iter().filter_map(|it| Some((it, it.slot()?))) {
        if slots.iter().any(|run| run.contains(&slot)) {
            counts.push((database, count(store, database, &[slot..=slot], time)?));
        }
    }
    Ok(counts)
}

fn count(
    store: &Reader,
    database: Database,
    slots: &[RangeInclusive<u16>],
    time: ShardTime,
) -> Result<KeyCount, skein_storage::Error> {
    let chunks = slots.iter().flat_map(|run| {
        run.clone().step_by(CHUNK_SLOTS.into()).map(|first| first..(first + CHUNK_SLOTS).min(run.end() + 1))
    });
    let (snapshot, mut sum, mut covered, mut began) = (store.key_snapshot(database), [0u128; 3], 0, None);
    for chunk in chunks {
        covered += chunk.len();
        snapshot.each_deadline(chunk, time, |deadline_ms| match deadline_ms {
            None => sum[0] += 1,
            Some(at_ms) if at_ms > time.now_ms => {
                sum = [sum[0] + 1, sum[1] + 1, sum[2] + u128::from(at_ms - time.now_ms)]
            }
            Some(_) => {}
        })?;
        // The first chunk also sorts what is in memory.
        if began.get_or_insert_with(Instant::now).elapsed() >= BUDGET {
            break;
        }
    }
    let all: usize = slots.iter().map(ExactSizeIterator::len).sum();
    let [keys, expiring, left_ms] =
        sum.map(|sum| u64::try_from(sum * all as u128 / covered.max(1) as u128).unwrap_or(u64::MAX));
    Ok(KeyCount { keys, expiring, left_s: left_ms / 1_000 })
}
