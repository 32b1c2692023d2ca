//! Which shard owns which slots, and where its replicas are.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::{
    AtomicU16,
    Ordering::{Acquire, Release},
};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use skein_data::{SLOTS, ShardId, slot_of};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::by_shard::ByShard;
use crate::contacts::Contacts;
use crate::dialer::{Dialer, NodeStatus};
use crate::listing::Listing;
use crate::search::{Found, Goal, search};
use crate::{Connection, Credentials, Error};

/// How long one seed gets to give the map before the next is tried.
const SEED_TIMEOUT: Duration = Duration::from_secs(2);

/// A shard of which no node has been linked for this long may have been removed. Most failovers are over sooner.
pub(crate) const REMOVAL_SUSPECTED_AFTER: Duration = Duration::from_millis(250);

/// The cluster as one node described it. Clones are cheap. While a client uses one, they all follow the slots that move, and
/// the shards that are added. Until the last is dropped, a task on the runtime that fetched it follows replaced servers.
#[derive(Clone, Debug)]
pub struct ClusterMap {
    owners: Arc<[AtomicU16]>,
    shards: Arc<Shards>,
    /// The node that gave the map. It may be a load balancer, and outlast every shard.
    seed: Arc<str>,
    pub(crate) contacts: Arc<Contacts>,
    _keeping_in_touch: Arc<JoinSet<()>>,
    pub(crate) dialer: Dialer,
}

#[derive(Debug, Default)]
struct Shards {
    /// Every shard below this has its replicas.
    count: AtomicU16,
    replicas: ByShard<OnceLock<Arc<[String]>>>,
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
        Self::fetch_by(seeds, Dialer::new(credentials.cloned(), None)).await
    }

    /// As [`fetch_as`](Self::fetch_as), for the cluster with this id alone. Its clients do not follow one that is rebuilt in its place.
    pub async fn fetch_of(
        cluster: &str,
        seeds: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: Option<&Credentials>,
    ) -> Result<Self, Error> {
        Self::fetch_by(seeds, Dialer::new(credentials.cloned(), Some(cluster))).await
    }

    async fn fetch_by(
        seeds: impl IntoIterator<Item = impl AsRef<str>>,
        dialer: Dialer,
    ) -> Result<Self, Error> {
        let unreached = |address: &str, kind: io::ErrorKind| Error::Connection {
            address: address.to_owned(),
            source: kind.into(),
        };
        let mut failure = unreached("an empty list of nodes", io::ErrorKind::InvalidInput);
        for seed in seeds {
            match tokio::time::timeout(SEED_TIMEOUT, Self::fetch_from(seed.as_ref(), dialer.clone())).await {
                Ok(Ok(map)) => return Ok(map),
                Ok(Err(error)) => failure = error,
                Err(_) => failure = unreached(seed.as_ref(), io::ErrorKind::TimedOut),
            }
        }
        Err(failure)
    }

    async fn fetch_from(seed: &str, dialer: Dialer) -> Result<Self, Error> {
        let mut connection = Connection::open_as(seed, dialer.credentials.as_ref()).await?;
        let (listing, status) =
            (Listing::ask(&mut connection).await?, NodeStatus::ask(&mut connection).await?);
        if !dialer.may_adopt(&status) {
            let source = io::Error::other("it is a node of another cluster");
            return Err(Error::Connection { address: seed.to_owned(), source });
        }
        let (contacts, mut task) = (Arc::<Contacts>::default(), JoinSet::new());
        dialer.adopt(&status);
        task.spawn(contacts.clone().keep_in_touch(connection, status.replicas, dialer.clone()));
        let map = Self {
            owners: (0..SLOTS).map(|_| AtomicU16::new(0)).collect(),
            shards: Arc::default(),
            seed: seed.into(),
            contacts,
            _keeping_in_touch: task.into(),
            dialer,
        };
        map.take_in(&listing);
        Ok(map)
    }

    /// How many shard numbers there are. Those of removed shards count, and have no slots.
    pub fn shards(&self) -> u16 {
        self.shards.count.load(Acquire)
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
        self.dialer.credentials.as_ref()
    }

    /// The shard that has `slot`, which must be below 16,384.
    pub fn owner(&self, slot: u16) -> ShardId {
        self.owners[usize::from(slot)].load(Acquire)
    }

    /// A shard's client ports, the likely leader's first. For one that had been removed, they are another's.
    pub fn replicas(&self, shard: ShardId) -> &Arc<[String]> {
        self.shards.replicas.get(shard).get().expect("the map has this shard")
    }

    fn take_in(&self, listing: &Listing) {
        self.contacts.note(listing.servers());
        for (shard, replicas) in (0..).zip(&listing.replicas) {
            let replicas = if replicas.is_empty() { listing.stand_ins() } else { replicas };
            self.shards.replicas.get(shard).get_or_init(|| replicas.clone());
        }
        self.shards.count.fetch_max(listing.replicas.len() as u16, Release);
        self.owners.iter().zip(&listing.owners).for_each(|(slot, &owner)| slot.store(owner, Release));
    }

    async fn refresh(&self, node: &str) -> Option<Listing> {
        let asking = async {
            let (mut connection, _) =
                self.dialer.ask_any(node, None).await.filter(|(_, status)| self.dialer.knows(status))?;
            Listing::ask(&mut connection).await.ok()
        };
        tokio::time::timeout(SEED_TIMEOUT, asking).await.ok()?.inspect(|listing| self.take_in(listing))
    }

    /// Asks other nodes, ever less often, whether `shard` has left or has other servers than those `tried`. It never returns, and sends
    /// the nodes to try next to `tip`.
    async fn ask_around(
        self,
        shard: ShardId,
        tried: Arc<[String]>,
        tip: mpsc::Sender<Arc<[String]>>,
    ) -> Infallible {
        let mut pause = REMOVAL_SUSPECTED_AFTER;
        loop {
            tokio::time::sleep(pause).await;
            pause = SEED_TIMEOUT.min(2 * pause);
            let mut nodes = self.contacts.all();
            nodes.retain(|node| !tried.contains(node));
            nodes.push(self.seed.to_string());
            for node in nodes {
                let Some(listing) = self.refresh(&node).await else { continue };
                if let Some(now) = listing.replicas.get(usize::from(shard)) {
                    _ = tip.send(if now.is_empty() { listing.stand_ins() } else { now }.clone()).await;
                }
                break;
            }
        }
    }

    /// Takes in the owners that `INFO` lists, as in `0-99=1,100-16383=0`. A wrong one costs only a hop. If any is a new shard,
    /// the map is fetched from `node`, in the background.
    pub(crate) fn set_owners(&self, list: &str, node: &str) {
        let parse = |run: &str| {
            let (slots, owner) = run.split_once('=')?;
            let (first, last) = slots.split_once('-')?;
            let owner = owner.parse().ok().filter(|&owner| owner < self.shards())?;
            Some((self.owners.get(first.parse().ok()?..=last.parse().ok()?)?, owner))
        };
        if list.split(',').any(|run| parse(run).is_none()) {
            let (map, node) = (self.clone(), node.to_owned());
            tokio::spawn(async move { drop(map.refresh(&node).await) });
        }
        for (slots, owner) in list.split(',').filter_map(parse) {
            slots.iter().for_each(|slot: &AtomicU16| slot.store(owner, Release));
        }
    }
}

/// Searches among the nodes that others name, once they say that the shard has left, or has a server that has not been `tried`.
/// Meanwhile the map learns of slots that have moved. A route that `is_linked` needs only that.
pub(crate) async fn search_elsewhere(
    map: ClusterMap,
    shard: ShardId,
    tried: Arc<[String]>,
    is_linked: bool,
) -> Found {
    let ((tip, mut tips), dialer) = (mpsc::channel(1), map.dialer.clone());
    let asking = map.ask_around(shard, tried.clone(), tip.clone());
    let searching = async {
        loop {
            let named = tips.recv().await.expect("it has a sender itself");
            if !is_linked && named.iter().any(|node| !tried.contains(node)) {
                return search(named, dialer, Goal::First, (tip, tips)).await;
            }
        }
    };
    tokio::select! {
        never = asking => match never {},
        found = searching => found,
    }
}
