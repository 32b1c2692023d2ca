//! Which shard owns which slots, and where its replicas are.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use skein_data::{SLOTS, ShardId, slot_of};

use crate::{Command, Connection, Credentials, Error, Reply};

/// How long one seed gets to give the map before the next is tried.
const SEED_TIMEOUT: Duration = Duration::from_secs(2);

/// The cluster as one node described it. Clones are cheap.
#[derive(Clone, Debug)]
pub struct ClusterMap {
    owners: Arc<[ShardId]>,
    shards: Arc<[Arc<[String]>]>,
    credentials: Option<Credentials>,
}

impl ClusterMap {
    /// Asks each of `seeds` (client ports, as `host:port`) in turn until one gives the map.
    pub async fn fetch(seeds: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        Self::fetch_as(seeds, None).await
    }

    /// As [`fetch`](Self::fetch). Clients that are made from this map log in with the same `credentials`.
    pub async fn fetch_as(
        seeds: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: Option<&Credentials>,
    ) -> Result<Self, Error> {
        let unreached = |address: &str, kind: io::ErrorKind| Error::Connection {
            address: address.to_owned(),
            source: kind.into(),
        };
        let mut failure = unreached("an empty list of nodes", io::ErrorKind::InvalidInput);
        for seed in seeds {
            match tokio::time::timeout(SEED_TIMEOUT, Self::ask(seed.as_ref(), credentials)).await {
                Ok(Ok(map)) => return Ok(map),
                Ok(Err(error)) => failure = error,
                Err(_) => failure = unreached(seed.as_ref(), io::ErrorKind::TimedOut),
            }
        }
        Err(failure)
    }

    /// How many shards there are.
    pub fn shards(&self) -> u16 {
        self.shards.len() as u16
    }

    /// The shard on which `key` lives.
    pub fn shard_of(&self, key: &[u8]) -> ShardId {
        self.owner(slot_of(key))
    }

    /// What it takes to log in to the nodes, if they are locked.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    pub(crate) fn owner(&self, slot: u16) -> ShardId {
        self.owners[usize::from(slot)]
    }

    /// A shard's client ports, the likely leader's first.
    pub fn replicas(&self, shard: ShardId) -> &Arc<[String]> {
        &self.shards[usize::from(shard)]
    }

    async fn ask(seed: &str, credentials: Option<&Credentials>) -> Result<Self, Error> {
        let mut connection = Connection::open_as(seed, credentials).await?;
        let reply = connection.call(&[Command::new("CLUSTER").arg("SLOTS").arg("STANDALONE")]).await?;
        Self::parse(&reply, credentials.cloned()).ok_or(Error::Unexpected(reply))
    }

    /// Reads `CLUSTER SLOTS`, which must have one range for each shard and leave no slot out.
    fn parse(reply: &Reply, credentials: Option<Credentials>) -> Option<Self> {
        let Reply::Array(ranges) = reply else { return None };
        let mut ranges = ranges.iter().map(parse_range).collect::<Option<Vec<_>>>()?;
        ranges.sort();
        let mut owners = Vec::with_capacity(SLOTS.into());
        for (shard, (first, last, _)) in ranges.iter().enumerate() {
            if usize::from(*first) != owners.len() {
                return None;
            }
            owners.resize(usize::from(*last) + 1, shard as ShardId);
        }
        let shards = ranges.into_iter().map(|(_, _, replicas)| replicas).collect();
        (owners.len() == usize::from(SLOTS)).then(|| Self { owners: owners.into(), shards, credentials })
    }
}

fn parse_range(range: &Reply) -> Option<(u16, u16, Arc<[String]>)> {
    let Reply::Array(range) = range else { return None };
    let [Reply::Integer(first), Reply::Integer(last), nodes @ ..] = &range[..] else { return None };
    let replicas: Arc<[String]> = nodes.iter().map(parse_address).collect::<Option<_>>()?;
    (!replicas.is_empty()).then_some((u16::try_from(*first).ok()?, u16::try_from(*last).ok()?, replicas))
}

fn parse_address(node: &Reply) -> Option<String> {
    let Reply::Array(node) = node else { return None };
    let [Reply::String(host), Reply::Integer(port), ..] = &node[..] else { return None };
    let host = str::from_utf8(host).ok()?.trim_matches(['[', ']']);
    Some(if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
}
