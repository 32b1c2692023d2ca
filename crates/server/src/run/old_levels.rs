//! Raising a folder from a level that this release no longer runs.
//!
//! Its log, store and change log need no rewriting: every operation that they hold still runs as it did, and 0.3.0 raised a
//! running cluster with transactions in doubt too. But there is no way back, and a handshake would spread the level. So the node
//! first makes sure that no earlier release is serving the cluster.

use std::sync::Arc;

use futures_util::stream::{FuturesUnordered, StreamExt};
use skein_data::Level;

use crate::error::Error;
use crate::net::connector::Connector;
use crate::seals::Seals;

/// Raises the node to [`Level::OLDEST`], unless it is there. If its cluster runs below that, it fails and changes nothing.
///
/// Call it before the node answers any peer, so that nodes which start together do not take each other for old ones.
pub(super) async fn leave(connector: &Arc<Connector>, seals: &Seals) -> Result<(), Error> {
    let membership = &connector.membership;
    if membership.levels.active() >= Level::OLDEST {
        return Ok(());
    }
    if let Some((peer, level)) = outdated_peer(connector).await {
        return Err(Error::RetiredLevel { peer, level });
    }
    // Release 0.2.0 may have run since they were made, and it does not revoke them.
    seals.open(membership)?.forget_handovers();
    membership.levels.raise(Level::OLDEST, Level::OLDEST).await
}

/// The name and level of a peer that runs, unless any has reached [`Level::OLDEST`]. Then the others only have new disks.
async fn outdated_peer(connector: &Connector) -> Option<(String, Level)> {
    let (me, config) = (connector.membership.me, connector.membership.current());
    let peers = config.nodes().filter(|&(place, _)| place != me);
    let ask = async |(place, _)| Some((place, connector.ask_level(place).await.ok()?));
    let (mut answers, mut outdated) = (FuturesUnordered::from_iter(peers.map(ask)), None);
    while let Some(answer) = answers.next().await {
        match answer {
            Some((_, level)) if level >= Level::OLDEST => return None,
            Some((place, level)) => outdated = Some((config.node(place).id.clone(), level)),
            None => {}
        }
    }
    outdated
}
