//! A spare's node asks, before it first shows itself, whether its shard still wants it.
//!
//! Any time may have passed since the spare accepted. If the claim has been withdrawn, the old server is back, and another may be in the
//! middle of being replaced. One handshake of this node would shut the old server out for good, and strand the shard.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skein_config::NodeConfig;
use skein_storage::ORIGIN_NOTE;
use skein_trust::Stream;

use super::joining;
use crate::monitoring::{Observer, succession};
use crate::net::config_fetch;
use crate::replica_handle::Mail;

const PAUSE: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(3));

/// Does nothing if the folder has been part of the shard.
pub(super) fn hide_until_wanted(node: Arc<Observer>, old: NodeConfig) {
    if node.membership.dir.note(ORIGIN_NOTE).is_none() {
        node.connector.set_hidden(true);
        tokio::spawn(async move {
            wait_until_wanted(&node, &old).await;
            node.connector.set_hidden(false);
        });
    }
}

/// Returns once a peer has this server as a member, or its leader has it in the open claim. That may be the `old` server.
async fn wait_until_wanted(node: &Observer, old: &NodeConfig) {
    let (me, id) = (node.membership.me, &node.membership.own().id);
    let (mut pause, mut logged) = (PAUSE.0, String::new());
    while node.connector.is_hidden() {
        let config = node.membership.current();
        let peers = config.nodes().filter(|(place, _)| place.shard == me.shard && *place != me);
        let peers = Vec::from_iter(
            peers
                .map(|(_, peer)| peer)
                .chain(Some(old).filter(|old| old.id != *id))
                .map(|peer| (&peer.peer, &*peer.client.host)),
        );
        let Err(error) = joining::fetch(joining::Claim::Confirmed, id, &peers, node.keys.as_deref()).await
        else {
            return;
        };
        if std::mem::replace(&mut logged, error.to_string()) != logged {
            tracing::warn!(
                "waits until its shard expects it; if its claim was withdrawn, disable its service: {error}"
            );
        }
        tokio::time::sleep(pause).await;
        pause = PAUSE.1.min(2 * pause);
    }
}

/// The other side. Any replica may have missed a withdrawal, except one that has led throughout a commit after the question.
pub(super) async fn answer(node: Arc<Observer>, mut stream: Stream) -> std::io::Result<()> {
    let claim_as_leader = || succession::current(&node).claim.filter(|_| node.stats.leads.load(Relaxed));
    let answer = async {
        let (reply, marked) = tokio::sync::oneshot::channel();
        match claim_as_leader() {
            Some(_) => node.event_loop.post(Mail::Mark(vec![node.membership.me.shard], reply)),
            None => drop(reply),
        }
        let claim = marked.await.ok().and_then(|_| claim_as_leader());
        config_fetch::answer(&mut stream, &node.membership, claim).await
    };
    tokio::time::timeout(config_fetch::TIMEOUT, answer).await?
}
