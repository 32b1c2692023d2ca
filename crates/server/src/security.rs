//! Who may reach a node.

use crate::{Error, NodeConfig};

/// What keeps strangers out of a node.
#[derive(Clone, Debug)]
pub enum Security {
    /// Only that they are on other machines. The node refuses to listen beyond loopback.
    LoopbackOnly,
    /// Nothing, as the operator has said in so many words.
    Insecure,
}

impl Security {
    pub(crate) fn check(&self, own: &NodeConfig) -> Result<(), Error> {
        let addresses = [&own.client, &own.peer, &own.http];
        match (self, addresses.into_iter().find(|address| !address.listen_on().ip().is_loopback())) {
            (Self::LoopbackOnly, Some(address)) => return Err(Error::Unlocked(address.clone())),
            (Self::Insecure, Some(_)) => {
                tracing::warn!("insecure: whoever can reach this node can do anything")
            }
            (_, None) => {}
        }
        Ok(())
    }
}
