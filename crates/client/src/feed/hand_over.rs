//! Saving the changes of a shard that is being removed, or whose servers are replaced.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use hyper::{Method, StatusCode};
use serde::Deserialize;
use skein_changes::{Frame, OriginTag};
use skein_data::ShardId;
use tokio::time::{sleep, timeout};

use super::error::FeedError;
use super::request::{Miss, START_TIMEOUT, call};
use super::source::Source;

/// A replica that takes this much longer to answer than its peers counts as down.
const STRAGGLER: Duration = Duration::from_secs(3);

/// The queries for the files of a log that a node has recorded, and for those that it has got from its peers.
const RECORDED: &str = "";
const GIVEN: &str = "?earlier";

/// A leaving shard takes no part in another's removal, and asks for such news several times a second.
const NEWS_OF_REMOVAL: Duration = Duration::from_secs(2);

/// The part of a node's `/status` that lists the shards.
#[derive(Deserialize)]
struct Status {
    shards: ShardList,
}

#[derive(Deserialize)]
struct ShardList {
    version: u32,
    leaving: BTreeSet<ShardId>,
    removed: BTreeSet<ShardId>,
}

/// Keeps the reason of a failure that another node may make up for.
fn bear<T>(result: Result<T, Miss>, reason: &mut String) -> Result<Option<T>, FeedError> {
    match result {
        Ok(value) => return Ok(Some(value)),
        Err(Miss::Fatal(error)) => return Err(error),
        Err(Miss::Passing(text)) => *reason = text,
        Err(Miss::Gap) => {}
    }
    Ok(None)
}

impl Source {
    /// Copies the change logs of a shard that is leaving to the nodes where readers will look once it is removed. This needs the role `admin`.
    ///
    /// Those nodes may be leaving too. Of two shards that leave, the later knows of the earlier. So a log goes to all shards up to the first
    /// that stays, and one that comes before that also passes on the logs which it is yet to be given.
    pub async fn hand_over(&self, shard: ShardId) -> Result<(), FeedError> {
        let directory = self.nodes.directory();
        let own = self.answering(directory.holders(shard)).await?;
        let ShardList { mut leaving, removed, .. } = self.latest_list(&own).await?;
        leaving.insert(shard);
        let present = || directory.nodes.iter().filter(|(id, _)| !removed.contains(id));
        let Some((&first, nodes)) = present().find(|(id, _)| !leaving.contains(id)) else {
            return Err(FeedError::Unreachable("no other shard stays".to_owned()));
        };
        let (staying, mut passing) = (self.answering(nodes).await?, Vec::new());
        for (_, nodes) in present().filter(|(id, _)| **id < first && **id != shard) {
            passing.extend(self.answering(nodes).await.unwrap_or_default());
        }
        let keepers = [&own[..], &passing].concat();
        self.copy_log(shard, &own, &staying, &passing).await?;
        for &log in removed.iter().filter(|_| shard < first) {
            self.copy_log(log, &keepers, &staying, &[]).await?;
        }
        for &log in leaving.iter().filter(|&&log| shard < first && log != shard) {
            let holders = self.answering(directory.holders(log)).await.unwrap_or_default();
            // It is down, which stops no other removal, or has just been removed.
            if holders.is_empty() || self.copy_log(log, &holders, &staying, &[]).await.is_err() {
                sleep(NEWS_OF_REMOVAL).await;
                if self.latest_list(&own).await?.removed.contains(&log) {
                    self.copy_log(log, &keepers, &staying, &[]).await?;
                }
            }
        }
        Ok(())
    }

    /// One of the `staying` nodes must take it all. Those of leaving shards need not.
    async fn copy_log(
        &self,
        id: ShardId,
        holders: &[&str],
        staying: &[&str],
        passing: &[&str],
    ) -> Result<(), FeedError> {
        let log = format!("{}/{id}", self.nodes.directory().cluster);
        let (mut staying, mut passing) = (staying.to_vec(), passing.to_vec());
        let mut union = Union::new(self, &log, holders.iter().copied()).await?;
        while let Some(Found { frames, .. }) = union.next().await? {
            self.give(&log, frames.clone(), &mut staying).await?;
            self.give(&log, frames, &mut passing).await.ok();
        }
        Ok(())
    }

    async fn latest_list(&self, nodes: &[&str]) -> Result<ShardList, FeedError> {
        let (mut lists, mut reason) = (Vec::new(), "no node lists the shards".to_owned());
        for node in nodes {
            let answer = bear(self.ask(node, Method::GET, "/status?brief", Bytes::new()).await, &mut reason)?;
            lists.extend(answer.and_then(|(_, body)| serde_json::from_slice::<Status>(&body).ok()));
        }
        let lists = lists.into_iter().map(|status| status.shards);
        lists.max_by_key(|list| list.version).ok_or(FeedError::Unreachable(reason))
    }

    /// Gives the server at this HTTP address the changes that only its peers have, such as those from before the snapshot that it was filled
    /// from. They would otherwise be gone once those have been replaced. This needs the role `admin`.
    pub async fn hand_down(&self, shard: ShardId, heir: &str) -> Result<(), FeedError> {
        let directory = self.nodes.directory();
        let logs = (0..directory.shards).filter(|&log| directory.holders(log) == directory.holders(shard));
        let mut peers = self.answering(directory.holders(shard)).await?;
        peers.retain(|&peer| peer != heir);
        let mut failure = None;
        for id in logs {
            let log = format!("{}/{id}", directory.cluster);
            let holders = std::iter::once(heir).chain(peers.iter().copied());
            let mut union = Union::new(self, &log, holders).await?;
            while let Some(Found { holder, is_latest, frames }) = union.next().await? {
                if holder != heir {
                    self.give(&log, frames, &mut vec![heir]).await?;
                } else if is_latest && id == shard {
                    // It records the rest itself.
                    break;
                }
            }
            failure =
                failure.or(union.failure.filter(|_| union.parts.iter().all(|part| part.holder == heir)));
        }
        failure.map_or(Ok(()), |reason| Err(FeedError::Unreachable(reason)))
    }

    /// Has a peer keep the changes that only the server at this HTTP address has, which is about to be replaced. This needs the role `admin`.
    pub async fn take_from(&self, shard: ShardId, leaving: &str) -> Result<(), FeedError> {
        let directory = self.nodes.directory();
        let up = self.answering(directory.holders(shard)).await?;
        match up.iter().find(|&&peer| peer != leaving).filter(|_| up.contains(&leaving)) {
            Some(peer) => self.hand_down(shard, peer).await,
            None => Ok(()),
        }
    }

    /// Those of these nodes that are up, and at least one.
    async fn answering<'a>(&self, addresses: &'a [String]) -> Result<Vec<&'a str>, FeedError> {
        let (mut up, mut reason) = (Vec::new(), "no node is known".to_owned());
        let ask = |address: &'a String| async move {
            self.ask(address, Method::GET, "/changes", Bytes::new()).await.map(|_| address.as_str())
        };
        let mut answers = FuturesUnordered::from_iter(addresses.iter().map(ask));
        while let Ok(Some(answer)) =
            timeout(if up.is_empty() { Duration::MAX } else { STRAGGLER }, answers.next()).await
        {
            up.extend(bear(answer, &mut reason)?);
        }
        up.sort_by_key(|it| addresses.iter().position(|address| address == it));
        if up.is_empty() { Err(FeedError::Unreachable(reason)) } else { Ok(up) }
    }

    /// Sends a file to these nodes, and drops those that fail to take it, unless none is left.
    async fn give(&self, log: &str, file: Bytes, heirs: &mut Vec<&str>) -> Result<(), FeedError> {
        // Later files take precedence, as after a restart. An interrupted command may have left some.
        let number = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        let (path, mut reason) = (format!("/inherit/{log}/{number}"), String::new());
        for heir in std::mem::take(heirs) {
            heirs.extend(
                bear(self.ask(heir, Method::POST, &path, file.clone()).await, &mut reason)?.map(|_| heir),
            );
        }
        if heirs.is_empty() { Err(FeedError::Unreachable(reason)) } else { Ok(()) }
    }

    async fn ask(
        &self,
        address: &str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<(StatusCode, Bytes), Miss> {
        let node = (address, self.nodes.credentials.as_ref());
        call(&mut None, node, (method, path, body), 3 * START_TIMEOUT).await
    }
}

/// The frames of a file, up to any that is torn or damaged. They have no gap.
struct LogFile {
    origin: OriginTag,
    /// The last block before them, and their own last.
    blocks: Range<u64>,
    frames: Bytes,
}

impl LogFile {
    fn of(contents: Bytes) -> Option<Self> {
        let mut rest = &contents[..];
        let mut stretches = std::iter::from_fn(|| Some(Frame::take(&mut rest)?.stretch));
        let first = stretches.next()?;
        let blocks = first.from.index..stretches.last().unwrap_or(first).to.index;
        Some(Self { origin: first.origin, blocks, frames: contents.slice(..contents.len() - rest.len()) })
    }
}

/// The files that one node has recorded, or has been given.
struct Part<'a> {
    holder: &'a str,
    query: &'static str,
    /// The number from which to fetch the next, unless there is none.
    next: Option<u64>,
    /// The last that was fetched.
    file: Option<LogFile>,
}

/// A file that adds to a [`Union`].
struct Found<'a> {
    holder: &'a str,
    /// It is the last that its holder has recorded.
    is_latest: bool,
    frames: Bytes,
}

/// All that several nodes have of one log. The copy of each can begin late, end early, or have gaps.
struct Union<'a> {
    source: &'a Source,
    log: &'a str,
    /// Each is read only as far as those before it have a gap.
    parts: Vec<Part<'a>>,
    /// The shard's present one. A node may have been given files before a forced recovery.
    origin: Option<OriginTag>,
    /// The last block so far.
    reached: u64,
    /// Why a node has been left out.
    failure: Option<String>,
}

impl<'a> Union<'a> {
    async fn new(
        source: &'a Source,
        log: &'a str,
        holders: impl Iterator<Item = &'a str>,
    ) -> Result<Self, FeedError> {
        let parts = |holder| [RECORDED, GIVEN].map(|query| Part { holder, query, next: Some(0), file: None });
        let mut union = Self {
            source,
            log,
            parts: holders.flat_map(parts).collect(),
            origin: None,
            reached: 0,
            failure: None,
        };
        while let Some(at) = union.parts.iter().position(|part| part.next == Some(0)) {
            union.fetch(at).await?;
        }
        let mut recorded = union.parts.iter().filter(|part| part.query == RECORDED);
        union.origin = recorded.find_map(|part| Some(part.file.as_ref()?.origin));
        Ok(union)
    }

    /// A file that follows on those so far, or else the first after them.
    async fn next(&mut self) -> Result<Option<Found<'a>>, FeedError> {
        loop {
            let is_new = |file: &&LogFile| Some(file.origin) == self.origin && file.blocks.end > self.reached;
            let start = |part: &Part| match part.file.as_ref().filter(is_new) {
                Some(file) => Some(file.blocks.start.max(self.reached)),
                None => part.next.map(|_| self.reached),
            };
            let starts = self.parts.iter().enumerate().filter_map(|(at, part)| Some((start(part)?, at)));
            let Some((_, at)) = starts.min() else { return Ok(None) };
            let Part { holder, query, ref file, .. } = self.parts[at];
            let new = file.as_ref().filter(is_new).map(|file| (file.blocks.end, file.frames.clone()));
            let is_last = self.fetch(at).await?;
            if let Some((end, frames)) = new {
                self.reached = end;
                return Ok(Some(Found { holder, is_latest: is_last && query == RECORDED, frames }));
            }
        }
    }

    /// Fetches a part's next file, and returns whether it has had its last. A node that fails is left out, unless all have.
    async fn fetch(&mut self, at: usize) -> Result<bool, FeedError> {
        let (part, mut reason) = (&mut self.parts[at], String::new());
        let (holder, path) =
            (part.holder, format!("/changes/{}/file/{}{}", self.log, part.next.unwrap_or(0), part.query));
        let answer = self.source.ask(holder, Method::GET, &path, Bytes::new()).await;
        let Some((status, body)) = bear(answer, &mut reason)? else {
            self.parts.retain(|part| part.holder != holder);
            self.failure = Some(reason.clone());
            return if self.parts.is_empty() { Err(FeedError::Unreachable(reason)) } else { Ok(false) };
        };
        let file = body.split_last_chunk().filter(|_| status.is_success());
        part.next = file.map(|(_, number)| u64::from_le_bytes(*number).saturating_add(1));
        part.file = file.and_then(|(contents, _)| LogFile::of(body.slice_ref(contents)));
        Ok(part.next.is_none())
    }
}
