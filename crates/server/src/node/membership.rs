//! Which server holds each replica's place now.
//!
//! The config says who did when it was written. A replacement changes one entry, to a higher generation, and needs no
//! agreement: of two entries for one place the higher wins. The new server tells every node until each has heard,
//! whoever hears tells its own shard, and any two nodes compare what they know whenever they connect. Each saves it.
//!
//! This is only about finding the successor, and sparing everybody the predecessor. That the predecessor can do no
//! harm is the protocol's business, and holds however slowly the news spreads.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use skein_protocol::NodeId;
use skein_storage::DataDir;

use crate::mail::Mail;
use crate::net::LinkTask;
use crate::net::handshake::{self, Purpose};
use crate::node::Node;
use crate::{Config, Error, NodeConfig};

/// The note in the data folder.
const NOTE: &str = "successors";

const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

pub(crate) struct Membership {
    config: RwLock<Arc<Config>>,
    dir: DataDir,
}

impl Membership {
    pub fn load(config: Config, dir: DataDir) -> Self {
        let membership = Self { config: RwLock::new(Arc::new(config)), dir };
        // Were the note lost, the first peer to connect would make up for it.
        membership.merge(membership.dir.note(NOTE).unwrap_or_default().as_bytes());
        membership
    }

    /// The config, with every replacement that this node knows of.
    pub fn config(&self) -> Arc<Config> {
        self.config.read().clone()
    }

    /// The entries that are not the first for their place, encoded.
    pub fn successors(&self) -> String {
        let config = self.config();
        let successors: Vec<_> = config.nodes().filter(|(_, node)| node.generation > 0).collect();
        serde_json::to_string(&successors).expect("a config can be encoded")
    }

    /// Takes in another's [`successors`](Self::successors), and returns the places for which they were news.
    fn merge(&self, successors: &[u8]) -> Vec<NodeId> {
        if successors.is_empty() {
            return Vec::new();
        }
        let successors: Vec<(NodeId, NodeConfig)> = serde_json::from_slice(successors).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read which servers have been replaced, and waits to be told again");
            Vec::new()
        });
        let (mut config, mut changed) = (self.config.write(), Vec::new());
        for (place, successor) in successors {
            let (shard, replica) = (usize::from(place.shard), usize::from(place.replica));
            let holder = config.shards.get(shard).and_then(|shard| shard.nodes.get(replica));
            if holder.is_some_and(|holder| holder.generation < successor.generation) {
                Arc::make_mut(&mut config).shards[shard].nodes[replica] = successor;
                changed.push(place);
            }
        }
        changed
    }
}

/// Fails if this server's own place has gone to another.
pub(crate) fn check_own_place(node: &Node) -> Result<(), Error> {
    let NodeConfig { id, peer, generation, .. } = node.config_of(node.me);
    if generation == node.own().generation { Ok(()) } else { Err(Error::Replaced { by: id, at: peer }) }
}

/// Acts on the successors that another node has told of.
pub(crate) fn hear(node: &Arc<Node>, successors: &[u8]) {
    let changed = node.membership.merge(successors);
    if changed.is_empty() {
        return;
    }
    if let Err(error) = node.membership.dir.keep_note(NOTE, &node.membership.successors()) {
        tracing::warn!(
            "cannot save that a server was replaced, and will learn it anew after a restart: {error}"
        );
    }
    if let Err(replaced) = check_own_place(node) {
        return node.end(Err(replaced));
    }
    for place in changed {
        let NodeConfig { id, peer, .. } = node.config_of(place);
        tracing::info!(successor = id, address = %peer, "a server has been replaced");
        node.mailbox.post(Mail::Links(LinkTask::Replaced(place)));
    }
    // A peer may have heard it already and then lost its disk, and a successor tells each node only once.
    announce(node, |other| other.shard == node.me.shard);
}

/// Has the nodes that `wanted` picks compare their memberships with this one, however long it takes to reach them.
pub(crate) fn announce(node: &Arc<Node>, wanted: impl Fn(NodeId) -> bool) {
    let others = node.config.nodes().map(|(place, _)| place);
    for other in others.filter(|&other| other != node.me && wanted(other)) {
        let node = node.clone();
        tokio::spawn(async move {
            let mut pause = FIRST_PAUSE;
            while node.is_cut() || handshake::open(&node, other, Purpose::Ping).await.is_err() {
                tokio::time::sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            }
        });
    }
}
