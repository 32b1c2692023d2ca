//! Which shard owns which slots, and where its replicas are.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Duration;

use skein_data::{SLOTS, ShardId, slot_of};

use crate::{Command, Connection, Credentials, Error, Reply};

/// How long one seed gets to give the map before the next is tried.
const SEED_TIMEOUT: Duration = Duration::from_secs(2);

/// The cluster as one node described it. Clones are cheap. While a client uses one, they all follow the slots that move.
#[derive(Clone, Debug)]
pub struct ClusterMap {
    owners: Arc<[AtomicU16]>,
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

    /// Whether any key can live on `shard`. All its slots may have moved away.
    pub fn has_slots(&self, shard: ShardId) -> bool {
        (0..SLOTS).any(|slot| self.owner(slot) == shard)
    }

    /// What it takes to log in to the nodes, if they are locked.
    pub fn credentials(&self) -> Option<&Credentials> {
        self.credentials.as_ref()
    }

    pub(crate) fn owner(&self, slot: u16) -> ShardId {
        self.owners[usize::from(slot)].load(Relaxed)
    }

    /// A shard's client ports, the likely leader's first.
    pub fn replicas(&self, shard: ShardId) -> &Arc<[String]> {
        &self.shards[usize::from(shard)]
    }

    async fn ask(seed: &str, credentials: Option<&Credentials>) -> Result<Self, Error> {
        let mut connection = Connection::open_as(seed, credentials).await?;
        let reply = connection.call(&[Command::new("CLUSTER").arg("SHARDS").arg("STANDALONE")]).await?;
        Self::parse(&reply, credentials.cloned()).ok_or(Error::Unexpected(reply))
    }

    /// Reads `CLUSTER SHARDS`, which must leave no slot out.
    fn parse(reply: &Reply, credentials: Option<Credentials>) -> Option<Self> {
        let (mut owners, mut shards) = (vec![None; SLOTS.into()], Vec::new());
        for (id, shard) in (0..).zip(items(reply)?) {
            for range in items(field(shard, "slots")?)?.chunks(2) {
                let &[Reply::Integer(first), Reply::Integer(last)] = range else { return None };
                owners.get_mut(first.try_into().ok()?..=last.try_into().ok()?)?.fill(Some(id));
            }
            let replicas: Arc<[_]> =
                items(field(shard, "nodes")?)?.iter().map(parse_address).collect::<Option<_>>()?;
            shards.push(Some(replicas).filter(|replicas| !replicas.is_empty())?);
        }
        let owners = owners.into_iter().map(|owner| owner.map(AtomicU16::new)).collect::<Option<_>>()?;
        Some(Self { owners, shards: shards.into(), credentials })
    }

    /// Takes in the owners that `INFO` lists, as in `0-99=1,100-16383=0`. A wrong one costs only a hop.
    pub(crate) fn set_owners(&self, list: &str) {
        let parse = |run: &str| {
            let (slots, owner) = run.split_once('=')?;
            let (first, last) = slots.split_once('-')?;
            let owner = owner.parse().ok().filter(|&owner| owner < self.shards())?;
            Some((self.owners.get(first.parse().ok()?..=last.parse().ok()?)?, owner))
        };
        for (slots, owner) in list.split(',').filter_map(parse) {
            slots.iter().for_each(|slot: &AtomicU16| slot.store(owner, Relaxed));
        }
    }
}

fn items(reply: &Reply) -> Option<&[Reply]> {
    if let Reply::Array(items) = reply { Some(items) } else { None }
}

/// The value of `name` in a list of names and values.
fn field<'a>(pairs: &'a Reply, name: &str) -> Option<&'a Reply> {
    let is_named = |pair: &&[Reply]| matches!(&pair[0], Reply::String(found) if found == name);
    items(pairs)?.chunks_exact(2).find(is_named).map(|pair| &pair[1])
}

fn parse_address(node: &Reply) -> Option<String> {
    let (Reply::String(host), Reply::Integer(port)) = (field(node, "endpoint")?, field(node, "port")?) else {
        return None;
    };
    let host = str::from_utf8(host).ok()?.trim_matches(['[', ']']);
    Some(if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
}
