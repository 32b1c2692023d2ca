//! Polling a replica of each shard, and merging what they send.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use hyper::{Method, StatusCode};
use skein_changes::{Commit, Cursor, ENOUGH_BYTES, Frame, Lineage, Merge, Reach, Sign, Stretch, Want};
use skein_data::{Change, ShardId, ShardTime};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::dating::Dating;
use super::error::FeedError;
use super::nodes::{LOST_AFTER, Nodes};
use super::replicas::{POLL_EVERY, Replicas, STALLED_AFTER};
use super::request::Miss;
use super::watcher::Watcher;

/// [`Reader::next`] returns this soon even without news.
const BATCH_EVERY: Duration = Duration::from_millis(400);

/// If most replicas lack some changes, the others get this long to come back.
const GAP_AFTER: Duration = Duration::from_secs(30);

/// The transactions that have come since the last batch.
#[derive(Clone, Debug)]
pub struct Batch {
    /// In the order of their timestamps. Some change only tokens or the owners of slots.
    pub commits: Vec<Commit>,
    /// No others come before this place.
    pub cursor: Cursor,
    /// How far the slowest shard had got, by its leader's wall clock. It is 0 until all have answered.
    pub unix_ms: u64,
    /// Some shard may have forgotten the tokens that were sent before this.
    pub token_floor_ms: u64,
}

/// Reads a cluster's changes, through failovers, moves and replacements. While a shard is down it waits, since that shard could hold the
/// next transaction. It gives up once it has [lost](FeedError::Lost) all nodes.
#[derive(Debug)]
pub struct Reader {
    shared: Arc<Shared>,
    merge: Merge,
    /// Each shard's poller, unless it is at work.
    pollers: BTreeMap<ShardId, Option<Poller>>,
    /// The same for the shards without slots.
    watchers: BTreeMap<ShardId, Option<Watcher>>,
    polls: JoinSet<Polled>,
    delays: BTreeMap<ShardId, String>,
    times: BTreeMap<ShardId, ShardTime>,
    dating: Dating,
    cursor_ms: u64,
    /// It comes after the transactions that are complete without it.
    failure: Option<FeedError>,
}

#[derive(Debug)]
enum Polled {
    Shard(Poller, Answer, Result<(), FeedError>),
    Bystander(Watcher, Result<Vec<Sign>, FeedError>),
}

#[derive(Debug)]
struct Shared {
    nodes: Arc<Nodes>,
    name: Arc<str>,
    /// The counter of the last cursor that the caller has dealt with.
    position: AtomicU64,
    /// See [`Merge::latest`].
    latest: AtomicU64,
}

impl Reader {
    pub(super) fn new(nodes: Arc<Nodes>, name: Arc<str>, cursor: Cursor) -> Self {
        let failure = (cursor.cluster() != nodes.directory().cluster).then_some(FeedError::OtherCluster);
        let shared = Arc::new(Shared { nodes, name, position: 0.into(), latest: 0.into() });
        Self { failure, ..Self::of(shared, Merge::new(cursor)) }
    }

    fn of(shared: Arc<Shared>, merge: Merge) -> Self {
        let (pollers, watchers, polls, delays, times, dating, cursor_ms, failure) = Default::default();
        Self { shared, merge, pollers, watchers, polls, delays, times, dating, cursor_ms, failure }
    }

    /// A second reader from this one's cursor, which waits for no shard. There is none before all shards have answered.
    pub fn ahead(&self) -> Option<ReaderAhead> {
        let Shared { nodes, name, position, .. } = &*self.shared;
        let position = position.load(Relaxed).into();
        let shared = Shared { nodes: nodes.clone(), name: name.clone(), position, latest: 0.into() };
        Some(ReaderAhead(Self { times: self.times.clone(), ..Self::of(shared.into(), self.merge.ahead()?) }))
    }

    /// The next transactions, or none if half a second has passed. Nothing is lost if the call is dropped. An error is final.
    pub async fn next(&mut self) -> Result<Batch, FeedError> {
        self.shared.position.store(self.merge.cursor().timestamp().counter, Relaxed);
        let (mut commits, deadline) = (Vec::new(), Instant::now() + BATCH_EVERY);
        while commits.is_empty() {
            self.failure.clone().map_or(Ok(()), Err)?;
            self.start_polls();
            let Ok(Some(polled)) = tokio::time::timeout_at(deadline, self.polls.join_next()).await else {
                break;
            };
            self.failure = self.take_in(polled.expect("a poll does not panic"), &mut commits).err();
        }
        self.start_polls();
        self.cursor_ms = self.dating.advance(self.merge.cursor());
        let stretches = self.merge.stretches();
        Ok(Batch {
            commits,
            cursor: self.merge.cursor().clone(),
            unix_ms: stretches.clone().map(|last| last.map_or(0, |it| it.unix_ms)).min().unwrap_or(0),
            token_floor_ms: stretches.flatten().map(|last| last.token_floor_ms).max().unwrap_or(0),
        })
    }

    /// The batches so far have every write that was acknowledged before this, by the leaders' wall clocks. It is 0 while that is not known.
    pub fn cursor_ms(&self) -> u64 {
        self.cursor_ms
    }

    /// How far each shard had got by the last batch.
    pub fn times(&self) -> &BTreeMap<ShardId, ShardTime> {
        &self.times
    }

    /// The shards that have sent nothing new for some seconds, each with the last reason.
    pub fn delays(&self) -> &BTreeMap<ShardId, String> {
        &self.delays
    }

    fn start_polls(&mut self) {
        self.poll_shards();
        self.poll_bystanders();
    }

    fn poll_shards(&mut self) {
        for (shard, want) in self.merge.wants() {
            let idle =
                self.pollers.entry(shard).or_insert_with(|| Some(Poller::new(self.shared.clone(), shard)));
            if let Some(mut poller) = idle.take() {
                let reach = self.merge.reach(shard);
                self.polls.spawn(async move {
                    let mut answer = Answer::default();
                    let result = poller.poll(want, reach, &mut answer).await;
                    Polled::Shard(poller, answer, result)
                });
            }
        }
    }

    fn poll_bystanders(&mut self) {
        let Shared { nodes, name, position, .. } = &*self.shared;
        self.merge.know(0..nodes.directory().shards);
        // If one is a bystander again some day, its silence counts from then.
        self.watchers
            .retain(|&shard, idle| idle.is_none() || self.merge.bystanders().any(|(it, _)| it == shard));
        let counters = [self.merge.latest().max(self.merge.read_to()), position.load(Relaxed)];
        for (shard, want) in self.merge.bystanders() {
            let new = || Some(Watcher::new(nodes.clone(), name.clone(), shard));
            if let Some(mut watcher) = self.watchers.entry(shard).or_insert_with(new).take() {
                self.polls.spawn(async move {
                    let signs = watcher.poll(want, counters).await;
                    Polled::Bystander(watcher, signs)
                });
            }
        }
    }

    fn take_in(&mut self, polled: Polled, commits: &mut Vec<Commit>) -> Result<(), FeedError> {
        let result = match polled {
            Polled::Shard(poller, answer, result) => {
                let is_wanted = self.merge.wants().any(|(wanted, _)| wanted == poller.replicas.shard);
                self.take_answer(poller, answer, is_wanted)?;
                if is_wanted { result } else { Ok(()) }
            }
            Polled::Bystander(watcher, signs) => signs.map(|signs| self.take_signs(watcher, signs)),
        };
        while let Some(commit) = self.merge.pop()? {
            commits.push(commit);
        }
        result
    }

    fn take_signs(&mut self, watcher: Watcher, signs: Vec<Sign>) {
        let shard = watcher.replicas.shard;
        signs.into_iter().for_each(|sign| self.merge.hear(shard, sign));
        match watcher.delay().filter(|_| self.merge.awaits(shard)) {
            Some(reason) => self.delays.insert(shard, reason.clone()),
            None => self.delays.remove(&shard),
        };
        self.watchers.insert(shard, Some(watcher));
    }

    fn take_answer(
        &mut self,
        poller: Poller,
        Answer { lineage, frames }: Answer,
        is_wanted: bool,
    ) -> Result<(), FeedError> {
        let shard = poller.replicas.shard;
        match poller
            .trouble
            .as_ref()
            .filter(|trouble| is_wanted && trouble.since.elapsed() > 2 * STALLED_AFTER)
        {
            Some(trouble) => self.delays.insert(shard, trouble.reason.clone()),
            None => self.delays.remove(&shard),
        };
        self.pollers.insert(shard, Some(poller));
        let last = frames.last().map(|frame| frame.stretch);
        lineage.into_iter().try_for_each(|lineage| self.merge.follow(shard, lineage))?;
        frames.into_iter().try_for_each(|frame| self.merge.add(shard, frame))?;
        // The merge ignores a frame that does not follow on the others.
        if let Some(stretch @ Stretch { now_ms, unix_ms, .. }) = last
            && self.merge.stretches().any(|taken| taken == last)
        {
            self.times.insert(shard, ShardTime { now_ms, offset_ms: now_ms as i64 - unix_ms as i64 });
            self.dating.add(shard, stretch, self.merge.latest());
        }
        self.shared.latest.store(self.merge.latest(), Relaxed);
        Ok(())
    }
}

/// Reads each shard's changes as they come, without [merging](Merge::drain) them.
#[derive(Debug)]
pub struct ReaderAhead(Reader);

impl ReaderAhead {
    /// The next changes and receipts, which may be none. Nothing is lost if the call is dropped. An error is final.
    pub async fn next(&mut self) -> Result<Vec<(ShardId, Change)>, FeedError> {
        let Self(reader) = self;
        reader.poll_shards();
        let polled = reader.polls.join_next().await.map(|it| it.expect("a poll does not panic"));
        if let Some(Polled::Shard(poller, answer, result)) = polled {
            reader.take_answer(poller, answer, true).and(result)?;
            // It has no cursor to date.
            reader.dating = Dating::default();
        }
        Ok(reader.merge.drain().collect())
    }

    /// How far each shard has got.
    pub fn times(&self) -> &BTreeMap<ShardId, ShardTime> {
        &self.0.times
    }
}

/// What a replica has sent.
#[derive(Debug, Default)]
struct Answer {
    lineage: Option<Lineage>,
    frames: Vec<Frame>,
}

/// Fetches one shard's frames.
#[derive(Debug)]
struct Poller {
    shared: Arc<Shared>,
    replicas: Replicas,
    due: Instant,
    /// The last stretch that was news, and when it came or the replica was changed.
    last: (Stretch, Instant),
    trouble: Option<Trouble>,
}

/// What has happened since a replica last sent news.
#[derive(Debug)]
struct Trouble {
    since: Instant,
    reason: String,
    /// The replicas that lack changes.
    gaps: BTreeSet<String>,
}

impl Poller {
    fn new(shared: Arc<Shared>, shard: ShardId) -> Self {
        let (replicas, now) = (Replicas::new(shared.nodes.clone(), shard), Instant::now());
        Self { shared, replicas, due: now, last: (Stretch::default(), now), trouble: None }
    }

    /// Asks one replica once, and turns to another if that is of no use.
    async fn poll(&mut self, want: Want, reach: Reach, answer: &mut Answer) -> Result<(), FeedError> {
        tokio::time::sleep_until(self.due).await;
        self.due = Instant::now() + POLL_EVERY;
        let (address, count) = self.replicas.current();
        let Err(miss) = self.fetch(want, reach, answer).await else { return Ok(()) };
        let new = || Trouble { since: Instant::now(), reason: String::new(), gaps: BTreeSet::new() };
        let Trouble { since, reason, gaps } = self.trouble.get_or_insert_with(new);
        match miss {
            Miss::Fatal(error) => return Err(error),
            Miss::Passing(text) => *reason = text,
            Miss::Gap => gaps.extend(address),
        }
        let nodes = &self.shared.nodes;
        if let Some(loss) = nodes.loss().filter(|_| since.elapsed() > LOST_AFTER) {
            return Err(FeedError::Lost(loss));
        }
        gaps.retain(|address| nodes.directory().holders(self.replicas.shard).contains(address));
        if gaps.len() >= count.max(1) || (gaps.len() > count / 2 && since.elapsed() > GAP_AFTER) {
            return Err(FeedError::Gap(self.replicas.shard));
        }
        self.replicas.give_up().await;
        (self.due, self.last.1) = (Instant::now(), Instant::now());
        Ok(())
    }

    /// A replica whose log is too short is either behind, or has been rolled back. A new tick shows which, since it goes to the end of the log.
    async fn await_block(&mut self, committed: u64) -> Result<(), Miss> {
        let (_, body) = self.replicas.ask(Method::POST, "tick/0", Bytes::new()).await?;
        match postcard::from_bytes::<Stretch>(&body) {
            Ok(ticked) if ticked.to.index > committed => Ok(()),
            Ok(_) => Err(Miss::Fatal(FeedError::NewOrigin)),
            Err(error) => Err(Miss::Passing(error.to_string())),
        }
    }

    async fn fetch(
        &mut self,
        want @ Want { above, after }: Want,
        Reach { checked, committed, goes_on_after }: Reach,
        Answer { lineage, frames }: &mut Answer,
    ) -> Result<(), Miss> {
        let Shared { name, position, latest, .. } = &*self.shared;
        let request = format!(
            "read/{above}/{after}/{}/{name}/{}?{checked}",
            latest.load(Relaxed),
            position.load(Relaxed)
        );
        let (status, body) = self.replicas.ask(Method::GET, &request, Bytes::new()).await?;
        let mut rest = &body[..];
        *lineage = Lineage::take(&mut rest);
        if lineage.take_if(|lineage| lineage.end < committed).is_some() {
            return self.await_block(committed).await;
        }
        frames.extend(std::iter::from_fn(|| Frame::take(&mut rest)));
        // A damaged frame is a gap too.
        let last = frames.last().filter(|_| status == StatusCode::OK).ok_or(Miss::Gap)?.stretch;
        if body.len() as u64 >= ENOUGH_BYTES {
            self.due = Instant::now();
        }
        let (earlier, heard) = self.last;
        // A replica that falls behind shows in the shard's time, which passes more slowly in its frames.
        let keeps_up = || 2 * u128::from(last.now_ms.abs_diff(earlier.now_ms)) >= heard.elapsed().as_millis();
        let is_removed = self.shared.nodes.directory().is_removed(self.replicas.shard);
        // An heir may have got only the start of the log.
        if is_removed && want.is_past(last.to) && Some(last.to.index) <= goes_on_after {
            return Err(Miss::Gap);
        }
        let is_over = !last.has_slots && is_removed;
        if is_over || (!want.is_past(last.to) && (body.len() as u64 >= ENOUGH_BYTES || keeps_up())) {
            (self.last, self.trouble, self.replicas.failures) = ((last, Instant::now()), None, 0);
        } else if heard.elapsed() > STALLED_AFTER {
            return Err(Miss::Passing("it commits nothing".to_owned()));
        }
        Ok(())
    }
}
