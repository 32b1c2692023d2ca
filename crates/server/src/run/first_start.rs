//! A spare's node asks, before it first shows itself, whether its shard still wants it.
//!
//! Any time may have passed since the spare accepted. If the claim has been withdrawn, the old server is back, and another may be in the
//! middle of being replaced. One handshake of this node would shut the old server out for good, and strand the shard.

use std::sync::Arc;
use std::time::Duration;

use skein_storage::ORIGIN_NOTE;

use super::joining;
use crate::monitoring::Observer;

const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(3));

/// Does nothing if the folder has been part of the shard.
pub(super) fn hide_until_wanted(node: Arc<Observer>) {
    if node.membership.dir.note(ORIGIN_NOTE).is_none() {
        node.connector.set_hidden(true);
        tokio::spawn(async move {
            wait_until_wanted(&node).await;
            node.connector.set_hidden(false);
        });
    }
}

/// Returns once a peer has this server as a member, or in its shard's open claim.
async fn wait_until_wanted(node: &Observer) {
    let (me, id) = (node.membership.me, &node.membership.own().id);
    let (mut pause, mut logged) = (PAUSE.0, String::new());
    while node.connector.is_hidden() {
        let config = node.membership.current();
        let peers = config.nodes().filter(|(place, _)| place.shard == me.shard && *place != me);
        let peers = Vec::from_iter(peers.map(|(_, peer)| (&peer.peer, &*peer.client.host)));
        let Err(error) = joining::fetch(id, &peers, node.keys.as_deref()).await else { return };
        if std::mem::replace(&mut logged, error.to_string()) != logged {
            tracing::warn!(
                "waits until its shard expects it; if its claim was withdrawn, disable its service: {error}"
            );
        }
        tokio::time::sleep(pause).await;
        pause = PAUSE.1.min(2 * pause);
    }
}
