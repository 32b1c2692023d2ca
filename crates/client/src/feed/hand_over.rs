//! Saving the changes of a shard that is being removed, or whose servers are replaced.

use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures_util::stream::{FuturesUnordered, StreamExt};
use hyper::{Method, StatusCode};
use skein_changes::Head;
use skein_data::ShardId;
use tokio::time::timeout;

use super::error::FeedError;
use super::request::{Miss, START_TIMEOUT, call};
use super::source::Source;

/// A replica that takes this much longer to answer than its peers counts as down.
const STRAGGLER: Duration = Duration::from_secs(3);

/// The queries for the files of a log that a successor has got from its peers, and for those that it has recorded.
const PARTS: [&str; 2] = ["?earlier", ""];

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
    /// Copies the change logs of a shard that has given its slots away to the nodes where readers will look once it is removed. This needs
    /// the role `admin`.
    pub async fn hand_over(&self, shard: ShardId) -> Result<(), FeedError> {
        let before = self.nodes.directory();
        let mut after = (*before).clone();
        after.nodes.remove(&shard);
        let holders = self.answering(before.holders(shard)).await?;
        let heirs = self.answering(after.holders(shard)).await?;
        for log in (0..before.shards).filter(|&log| before.holders(log) == before.holders(shard)) {
            self.hand_over_log(&format!("{}/{log}", before.cluster), &holders, &heirs).await?;
        }
        Ok(())
    }

    /// Gives the successor at this HTTP address the changes from before the snapshot that it was filled from. They would otherwise be gone
    /// once all servers of its shard have been replaced. This needs the role `admin`.
    pub async fn hand_down(&self, shard: ShardId, successor: &str) -> Result<(), FeedError> {
        let directory = self.nodes.directory();
        let nodes = self.answering(directory.holders(shard)).await?;
        for log in (0..directory.shards).filter(|&log| directory.holders(log) == directory.holders(shard)) {
            self.hand_down_log(&format!("{}/{log}", directory.cluster), &nodes, successor).await?;
        }
        Ok(())
    }

    async fn hand_down_log(&self, log: &str, nodes: &[&str], successor: &str) -> Result<(), FeedError> {
        let (mut starts, mut reason) = (Vec::new(), String::new());
        for &node in nodes {
            let start = bear(self.start_of(log, node).await, &mut reason)?.flatten();
            starts.extend(start.map(|start| (start, node != successor, node)));
        }
        let Some((_, true, holder)) = starts.into_iter().min() else { return Ok(()) };
        bear(self.copy_log(log, holder, successor).await, &mut reason)?.ok_or(FeedError::Unreachable(reason))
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

    /// Replicas' logs can begin late or have gaps. So each heir gets another's, and one that begins earliest must reach some heir.
    async fn hand_over_log(&self, log: &str, holders: &[&str], heirs: &[&str]) -> Result<(), FeedError> {
        let (mut starts, mut reason) = (Vec::new(), String::new());
        for &holder in holders {
            let start = bear(self.start_of(log, holder).await, &mut reason)?;
            starts.extend(start.map(|start| (start.unwrap_or(u64::MAX), holder)));
        }
        starts.sort_unstable();
        let (mut turns, mut is_saved) = (starts.iter().cycle().peekable(), false);
        for heir in heirs {
            let Some((_, holder)) = turns.peek() else { break };
            if bear(self.copy_log(log, holder, heir).await, &mut reason)?.is_some() {
                is_saved = true;
                turns.next();
            }
        }
        if is_saved { Ok(()) } else { Err(FeedError::Unreachable(reason)) }
    }

    /// The block at which a holder's log begins, unless it is empty.
    async fn start_of(&self, log: &str, holder: &str) -> Result<Option<u64>, Miss> {
        for part in PARTS {
            if let Some((_, contents)) = self.file(log, (holder, part), 0).await? {
                return Ok(Head::decode(&contents).map(|(head, _)| head.stretch.from.index));
            }
        }
        Ok(None)
    }

    async fn copy_log(&self, log: &str, holder: &str, heir: &str) -> Result<(), Miss> {
        // Later files take precedence, as after a restart. An interrupted command may have left some of another replica's.
        let mut copy = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        for part in PARTS {
            let mut next = 0;
            while let Some((number, contents)) = self.file(log, (holder, part), next).await? {
                self.ask(heir, Method::POST, &format!("/inherit/{log}/{copy}"), contents).await?;
                (next, copy) = (number.saturating_add(1), copy + 1);
            }
        }
        Ok(())
    }

    /// The number and the contents of a log's first file from `number` on.
    async fn file(
        &self,
        log: &str,
        (holder, part): (&str, &str),
        number: u64,
    ) -> Result<Option<(u64, Bytes)>, Miss> {
        let path = format!("/changes/{log}/file/{number}{part}");
        let (status, file) = self.ask(holder, Method::GET, &path, Bytes::new()).await?;
        let parts = file.split_last_chunk().filter(|_| status.is_success());
        Ok(parts.map(|(contents, number)| (u64::from_le_bytes(*number), file.slice_ref(contents))))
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
