//! Finding a cluster, and a place in its order from which to read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hyper::Method;
use serde::de::DeserializeOwned;
use skein_changes::{Cursor, Directory, Lineage, Stretch, UNNAMED, is_reader_name};
use skein_data::{ShardId, Timestamp};
use tokio::task::JoinSet;

use super::error::FeedError;
use super::nodes::{Nodes, Seed};
use super::reader::Reader;
use super::replicas::Replicas;
use super::request::{Miss, START_TIMEOUT};
use crate::Credentials;

/// A cluster, as the source of its changes. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Source {
    pub(super) nodes: Arc<Nodes>,
    name: Arc<str>,
}

impl Source {
    /// Finds the cluster by the first of `seeds` (client ports, as `host:port`) that answers.
    pub async fn connect(
        seeds: impl IntoIterator<Item = impl ToString>,
        credentials: Option<Credentials>,
    ) -> Result<Self, FeedError> {
        Self::find(seeds.into_iter().map(|seed| Seed::Client(seed.to_string())).collect(), credentials, None)
            .await
    }

    /// The same by HTTP ports.
    pub async fn at(
        seeds: impl IntoIterator<Item = impl ToString>,
        credentials: Option<Credentials>,
    ) -> Result<Self, FeedError> {
        Self::find(seeds.into_iter().map(|seed| Seed::Http(seed.to_string())).collect(), credentials, None)
            .await
    }

    /// As [`at`](Self::at), for the cluster with this id alone.
    pub async fn of(
        cluster: u64,
        seeds: impl IntoIterator<Item = impl ToString>,
        credentials: Option<Credentials>,
    ) -> Result<Self, FeedError> {
        let seeds = seeds.into_iter().map(|seed| Seed::Http(seed.to_string()));
        Self::find(seeds.collect(), credentials, Some(cluster)).await
    }

    async fn find(
        seeds: Vec<Seed>,
        credentials: Option<Credentials>,
        cluster: Option<u64>,
    ) -> Result<Self, FeedError> {
        Ok(Self { nodes: Nodes::find(seeds, credentials, cluster).await?, name: UNNAMED.into() })
    }

    /// The HTTP addresses of the cluster's present servers.
    pub fn addresses(&self) -> Vec<String> {
        self.nodes.directory().nodes.values().flatten().cloned().collect()
    }

    /// Gives its readers a name, under which the nodes report their lag, even after they have stopped.
    pub fn named(self, name: &str) -> Result<Self, FeedError> {
        if !is_reader_name(name) {
            return Err(FeedError::Refused(format!(
                "`{name}` cannot name a reader; use up to 64 letters, digits, `-` and `_`"
            )));
        }
        Ok(Self { name: name.into(), ..self })
    }

    /// Has the cluster record its changes. Every write that was acknowledged before the call is behind the cursor, and every
    /// one that is sent after it is ahead.
    pub async fn now(&self) -> Result<Cursor, FeedError> {
        let (mut stretches, mut blocks) = (BTreeMap::<ShardId, Stretch>::new(), BTreeMap::new());
        let mut shards = self.nodes.directory().owners.clone();
        // The first tick finds out a shard's clock. A second raises it to the latest, and shows where slots may have gone by then.
        let (mut counter, mut is_settled) = (0, false);
        while !is_settled {
            let mut ticks = JoinSet::new();
            for &shard in &shards {
                let source = self.clone();
                ticks.spawn(async move {
                    (shard, source.order::<(Stretch, Directory)>(shard, &format!("tick/{counter}")).await)
                });
            }
            is_settled = true;
            for (shard, answer) in ticks.join_all().await {
                let Some(((stretch, directory), lineage)) = answer? else {
                    return Box::pin(self.now()).await;
                };
                blocks.extend(lineage.and_then(|lineage| Some((shard, lineage.at(stretch.to.index)?))));
                if stretches.insert(shard, stretch).is_none() {
                    (counter, is_settled) = (counter.max(stretch.to.highest), false);
                }
                is_settled &= directory.owners.is_subset(&shards);
                shards.extend(&directory.owners);
            }
        }
        let origins = Vec::from_iter(stretches.iter().map(|(&shard, stretch)| (shard, stretch.origin)));
        let edges = stretches.iter().map(|(&shard, stretch)| (shard, stretch.to));
        Ok(Cursor::new(self.nodes.directory().cluster, &origins, counter)
            .having_seen(edges)
            .having_blocks(blocks))
    }

    /// Makes a **mark**: a cut that has every write acknowledged before the call, and that respects real time. If it has a write, it has
    /// all that were acknowledged before that one was sent. Other cuts are only serializable. All shards pause for a few message delays.
    pub async fn mark(&self) -> Result<Timestamp, FeedError> {
        let mut shards = Vec::from_iter(self.now().await?.shards());
        loop {
            let list = Vec::from_iter(shards.iter().map(ShardId::to_string)).join(",");
            let counter = self.order(shards[0], &format!("mark/{list}")).await?.map(|(counter, _)| counter);
            let marked = std::mem::replace(&mut shards, self.now().await?.shards().collect());
            if let Some(counter) = counter.filter(|_| shards.iter().all(|shard| marked.contains(shard))) {
                return Ok(Cursor::end_of(counter));
            }
        }
    }

    /// Reads the changes after `cursor`.
    pub fn read(&self, cursor: Cursor) -> Reader {
        Reader::new(self.nodes.clone(), self.name.clone(), cursor)
    }

    /// Has any replica of `shard` carry out a request. A lineage may follow the answer. Returns `None` if a shard that it needs has been removed.
    async fn order<T: DeserializeOwned>(
        &self,
        shard: ShardId,
        request: &str,
    ) -> Result<Option<(T, Option<Lineage>)>, FeedError> {
        let (mut replicas, began) = (Replicas::new(self.nodes.clone(), shard), Instant::now());
        while !self.nodes.directory().is_removed(shard) {
            let reason = match replicas.ask(Method::POST, request, Bytes::new()).await {
                Ok((status, _)) if !status.is_success() => break,
                Ok((_, body)) => match postcard::take_from_bytes(&body) {
                    Ok((answer, mut rest)) => return Ok(Some((answer, Lineage::take(&mut rest)))),
                    Err(error) => error.to_string(),
                },
                Err(Miss::Fatal(error)) => return Err(error),
                Err(Miss::Passing(reason)) => reason,
                Err(Miss::Gap) => break,
            };
            if began.elapsed() > START_TIMEOUT {
                return Err(FeedError::Unreachable(format!("shard {shard} does not answer; {reason}")));
            }
            replicas.give_up().await;
        }
        Ok(None)
    }
}
