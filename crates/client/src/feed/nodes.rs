//! Which servers a cluster has, while they are replaced and shards come and go.
//!
//! Any node may be out of date. So what it says is merged with what is known, by the nodes' own rules: of two servers for one replica the
//! later generation wins, and a removed shard never comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use serde::Deserialize;
use skein_changes::Directory;
use skein_data::ShardId;
use tokio::time::{Instant, sleep};

use super::error::FeedError;
use super::request::{Miss, START_TIMEOUT, call};
use crate::stagger::first_success;
use crate::{Command, Connection, Credentials};

/// Replacing all servers of a shard takes far longer.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// How long the nodes then get to answer.
const ASK_TIMEOUT: Duration = Duration::from_secs(5);

/// A cluster of which no node answers for this long may be serving at other addresses. Nothing tells that from an outage.
pub(super) const LOST_AFTER: Duration = Duration::from_secs(30);

/// An address at which a cluster may be found.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Seed {
    Client(String),
    Http(String),
}

/// The part of a node's `/config` that names the servers. Unlike its directory, it has their generations.
#[derive(Deserialize)]
struct Roll {
    shards: Vec<RollOfShard>,
}

#[derive(Deserialize)]
struct RollOfShard {
    #[serde(default)]
    removed: bool,
    #[serde(default)]
    nodes: Vec<Server>,
}

#[derive(Clone, Debug, Deserialize)]
struct Server {
    http: String,
    #[serde(default, deserialize_with = "digits")]
    generation: u64,
}

fn digits<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

impl Seed {
    /// It fails unless the node is of `cluster`, if that is known. An address may have gone to another.
    async fn ask(
        self,
        credentials: Option<Credentials>,
        cluster: Option<u64>,
    ) -> Result<(Directory, Roll), Miss> {
        let stranger = |address: &str| Miss::Passing(format!("{address} is not a node of Skein"));
        let address = match self {
            Self::Http(address) => address,
            Self::Client(seed) => {
                let info = async {
                    let mut connection = Connection::open_as(&seed, credentials.as_ref()).await?;
                    connection.call(&[Command::new("INFO").arg("skein")]).await?.into_value()
                };
                let info = info.await.map_err(|error| Miss::Passing(error.to_string()))?.unwrap_or_default();
                let info = String::from_utf8_lossy(&info);
                info.lines()
                    .find_map(|line| line.strip_prefix("skein_http:"))
                    .ok_or_else(|| stranger(&seed))?
                    .to_owned()
            }
        };
        let (node, mut connection) = ((address.as_str(), credentials.as_ref()), None);
        let get = |path| (Method::GET, path, Bytes::new());
        let (_, body) = call(&mut connection, node, get("/changes"), START_TIMEOUT).await?;
        let directory: Directory = postcard::from_bytes(&body).map_err(|_| stranger(&address))?;
        if cluster.is_some_and(|own| own != directory.cluster) {
            return Err(Miss::Passing(format!("{address} is now a node of another cluster")));
        }
        let (_, body) = call(&mut connection, node, get("/config"), START_TIMEOUT).await?;
        Ok((directory, serde_json::from_slice(&body).map_err(|_| stranger(&address))?))
    }
}

/// A cluster's nodes, as far as they are known. A task keeps that up to date for as long as this lives.
#[derive(Debug)]
pub(super) struct Nodes {
    pub credentials: Option<Credentials>,
    /// One may be a load balancer or a name, and outlast every server.
    seeds: Vec<Seed>,
    known: Mutex<Known>,
}

#[derive(Debug, Default)]
struct Known {
    directory: Arc<Directory>,
    servers: BTreeMap<ShardId, Vec<Server>>,
    /// When asking all nodes first failed, unless one has answered since.
    silent_since: Option<Instant>,
    /// The last failure, once they have been silent for [`LOST_AFTER`].
    loss: Option<String>,
}

impl Known {
    fn learn_servers(&mut self, roll: Roll) {
        let directory = Arc::make_mut(&mut self.directory);
        for (shard, told) in (0..ShardId::MAX).zip(roll.shards) {
            if told.removed {
                self.servers.remove(&shard);
            } else if shard >= directory.shards {
                self.servers.insert(shard, told.nodes);
            } else {
                let places = self.servers.get_mut(&shard).into_iter().flatten().zip(told.nodes);
                places
                    .filter(|(known, told)| known.generation <= told.generation)
                    .for_each(|(known, told)| *known = told);
            }
            directory.shards = directory.shards.max(shard + 1);
        }
        let addresses = |servers: &[Server]| servers.iter().map(|server| server.http.clone()).collect();
        directory.nodes = self.servers.iter().map(|(&shard, servers)| (shard, addresses(servers))).collect();
    }

    /// They only say which shards to ask first. So there is always one, although a node that is starting knows of none.
    fn learn_owners(&mut self, mut owners: BTreeSet<ShardId>) {
        let directory = Arc::make_mut(&mut self.directory);
        owners.retain(|&shard| !directory.is_removed(shard));
        if owners.is_empty() {
            owners.extend(directory.nodes.keys().next());
        }
        directory.owners = owners;
    }
}

impl Nodes {
    /// Finds the cluster by the first of `seeds` that answers.
    pub async fn find(
        seeds: Vec<Seed>,
        credentials: Option<Credentials>,
        cluster: Option<u64>,
    ) -> Result<Arc<Self>, FeedError> {
        let requests = seeds.iter().map(|seed| seed.clone().ask(credentials.clone(), cluster)).collect();
        let (Directory { cluster, owners, .. }, roll) =
            match first_success(requests, START_TIMEOUT, |miss| matches!(miss, Miss::Fatal(_))).await {
                Ok(answer) => answer,
                Err(Some(Miss::Fatal(error))) => return Err(error),
                Err(miss) => return Err(FeedError::Unreachable(reason(miss))),
            };
        let mut known =
            Known { directory: Directory { cluster, ..Directory::default() }.into(), ..Known::default() };
        known.learn_servers(roll);
        known.learn_owners(owners);
        let nodes = Arc::new(Self { credentials, seeds, known: known.into() });
        tokio::spawn(Self::follow(Arc::downgrade(&nodes)));
        Ok(nodes)
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("nothing panics with this lock")
    }

    pub fn directory(&self) -> Arc<Directory> {
        self.known().directory.clone()
    }

    /// Why no node has answered for [`LOST_AFTER`], if that is so.
    pub fn loss(&self) -> Option<String> {
        self.known().loss.clone()
    }

    /// It asks even while all goes well, since the server in use may be the last one that it knows.
    async fn follow(nodes: Weak<Self>) {
        loop {
            sleep(ASK_EVERY).await;
            let Some(nodes) = nodes.upgrade() else { return };
            nodes.refresh().await;
        }
    }

    /// Asks any one node, or else the seeds.
    pub async fn refresh(&self) {
        let directory = self.directory();
        let mut all = Vec::from_iter(directory.nodes.values().flatten().cloned().map(Seed::Http));
        fastrand::shuffle(&mut all);
        all.extend(Vec::from_iter(self.seeds.iter().filter(|seed| !all.contains(seed)).cloned()));
        let ask = |seed: Seed| seed.ask(self.credentials.clone(), Some(directory.cluster));
        let answer = first_success(all.into_iter().map(ask).collect(), ASK_TIMEOUT, |_| false).await;
        let mut known = self.known();
        match answer {
            Ok((told, roll)) => {
                known.learn_servers(roll);
                known.learn_owners(told.owners);
                (known.silent_since, known.loss) = (None, None);
            }
            Err(miss) => {
                let is_lost = known.silent_since.get_or_insert_with(Instant::now).elapsed() >= LOST_AFTER;
                known.loss = is_lost.then(|| reason(miss));
            }
        }
    }
}

fn reason(miss: Option<Miss>) -> String {
    match miss {
        Some(Miss::Passing(reason)) => reason,
        Some(Miss::Fatal(error)) => error.to_string(),
        Some(Miss::Gap) | None => "no node answers".to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_an_outdated_node_says_undoes_nothing() {
        let rolls = [
            r#"[{"nodes": [{"http": "a"}, {"http": "b"}]}, {"nodes": [{"http": "x"}]}]"#,
            r#"[{"nodes": [{"http": "c", "generation": "9"}, {"http": "b"}]}, {"removed": true}]"#,
            r#"[{"nodes": [{"http": "d", "generation": "10"}, {"http": "b"}]}]"#,
            r#"[{"nodes": [{"http": "a"}, {"http": "e", "generation": "7"}]}, {"nodes": [{"http": "x"}]}, {"nodes": [{"http": "y"}]}]"#,
        ];
        for seed in 0..50 {
            let (mut known, mut order) = (Known::default(), rolls);
            fastrand::Rng::with_seed(seed).shuffle(&mut order);
            order
                .iter()
                .for_each(|text| known.learn_servers(Roll { shards: serde_json::from_str(text).unwrap() }));
            known.learn_owners([1].into());
            let Directory { shards, nodes, owners, .. } = &*known.directory;
            assert_eq!(format!("{shards} {nodes:?} {owners:?}"), r#"3 {0: ["d", "e"], 2: ["y"]} {0}"#);
        }
    }
}
