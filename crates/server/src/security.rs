//! Who may reach a node.

use std::path::PathBuf;

use skein_config::{Config, NodeConfig};
use skein_protocol::NodeId;
use skein_trust::Keys;

use crate::error::Error;

/// How a node is protected against unauthorized access.
#[derive(Clone, Debug)]
pub enum Security {
    /// TLS on all ports, with passwords for users and certificates for peers. The keys are in the first of these folders that exists.
    Locked(Vec<PathBuf>),
    /// No passwords, so the node listens only on loopback, and admits only its own user and root.
    LoopbackOnly,
    /// No authentication on any interface, because the operator passed `--insecure`.
    Insecure,
}

impl Security {
    /// Loads the node's keys. Returns `None` if it is allowed to run without them.
    pub(crate) fn keys(
        &self,
        config: &Config,
        place: NodeId,
        own: &NodeConfig,
    ) -> Result<Option<Keys>, Error> {
        let addresses = [&own.client, &own.peer, &own.http];
        match (self, addresses.into_iter().find(|address| !address.listen_on().ip().is_loopback())) {
            (Self::Locked(dirs), _) => {
                return Ok(Some(Keys::load_first(dirs, &own.id, own.identity(place), &own.hosts())?));
            }
            (Self::LoopbackOnly, Some(address)) => return Err(Error::Unlocked(address.clone())),
            (Self::LoopbackOnly, None) if config.locked => return Err(Error::KeysMissing),
            (Self::Insecure, Some(_)) => {
                tracing::warn!("insecure: whoever can reach this node can do anything")
            }
            (_, None) => {}
        }
        Ok(None)
    }
}
