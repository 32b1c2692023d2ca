//! Who may reach a node.

use std::path::PathBuf;

use skein_protocol::NodeId;
use skein_trust::{Keys, PeerIdentity};

use crate::config::NodeConfig;
use crate::error::Error;

/// What keeps strangers out of a node.
#[derive(Clone, Debug)]
pub enum Security {
    /// TLS on all three ports, passwords for users and certificates for peers, by the keys in this folder.
    Locked(PathBuf),
    /// Only that they are on other machines. The node refuses to listen beyond loopback.
    LoopbackOnly,
    /// Nothing, as the operator has said in so many words.
    Insecure,
}

impl Security {
    /// The node's keys, or `None` if it may do without.
    pub(crate) fn keys(&self, place: NodeId, own: &NodeConfig) -> Result<Option<Keys>, Error> {
        let addresses = [&own.client, &own.peer, &own.http];
        match (self, addresses.into_iter().find(|address| !address.listen_on().ip().is_loopback())) {
            (Self::Locked(dir), _) => {
                return Ok(Some(Keys::load(dir, &own.id, own.identity(place), &own.hosts())?));
            }
            (Self::LoopbackOnly, Some(address)) => return Err(Error::Unlocked(address.clone())),
            (Self::Insecure, Some(_)) => {
                tracing::warn!("insecure: whoever can reach this node can do anything")
            }
            (_, None) => {}
        }
        Ok(None)
    }
}

impl NodeConfig {
    /// The hosts by which users reach it, and which its certificate must therefore name.
    pub fn hosts(&self) -> [&str; 2] {
        [&self.client.host, &self.http.host]
    }

    /// What its certificate must be good for among its peers, given that it is at this place in the config.
    pub fn identity(&self, NodeId { shard, replica }: NodeId) -> PeerIdentity {
        PeerIdentity { shard, replica, generation: self.generation }
    }
}
