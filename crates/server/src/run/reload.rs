//! SIGHUP has a locked node read its users and certificates again, and close the connections that they no longer allow.

use std::sync::Arc;

use skein_protocol::NodeId;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::task::spawn_blocking;

use crate::monitoring::Observer;
use crate::net::LinkTask;

/// Must be called before the keys are first read, so that no change to them is missed.
pub(super) fn catch_hangups() -> std::io::Result<Signal> {
    signal(SignalKind::hangup())
}

/// HTTP connections and the streams of the disk threads watch the keys themselves.
pub(super) async fn on_hangups(node: Arc<Observer>, mut hangups: Signal) {
    while hangups.recv().await.is_some() {
        let Some(keys) = node.keys.clone() else {
            tracing::warn!(
                "ignored SIGHUP, having no users or keys to read; restart the node to change its config"
            );
            continue;
        };
        match spawn_blocking(move || keys.reload().map(|gone| (gone, keys.users_digest()))).await {
            Ok(Ok((distrusted, digest))) => {
                node.frontends.on_users_reloaded();
                for &(shard, replica) in &distrusted {
                    node.connector.links.post(LinkTask::Replaced(NodeId { shard, replica }));
                }
                tracing::info!(digest, distrusted_peers = distrusted.len(), "reloaded its users and keys");
            }
            Ok(Err(error)) => tracing::error!("cannot reload, and keeps its former users and keys: {error}"),
            Err(_) => return,
        }
    }
}
