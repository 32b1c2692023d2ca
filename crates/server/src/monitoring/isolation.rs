//! Finds out whether a shard that does not answer is down, or is out of reach only from this node.
//!
//! In the second case the node is **isolated**, and its clients are better off at a peer. It yields only to a peer that misses strictly
//! fewer shards, or to its own leader. So whatever fails, this leaves a node of every shard ready. Nothing is sent while all shards answer.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use skein_data::ShardId;
use skein_protocol::{NodeId, Role};
use tokio::time::{sleep, timeout};

use super::observer::Observer;
use super::overview::{Question, ask_for};

/// The least and the most time between looks. All nodes may be looking at the last server of one shard.
const PAUSE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(8));
const DISCONNECT_EVERY: Duration = Duration::from_millis(100);

pub(crate) async fn watch(node: Arc<Observer>) {
    let (mut failed, mut pause) = (node.frontends.watch_failed(), PAUSE.0);
    loop {
        let (shards, before) = (failed.borrow_and_update().clone(), *node.stats.isolated_from.lock());
        let others = Vec::from_iter(shards.iter().copied().filter(|&it| it != node.membership.me.shard));
        let suspect = before.filter(|it| others.contains(it)).or(fastrand::choice(others));
        let look = async {
            let found = match suspect {
                Some(shard) if is_own_fault(&node, shard, &shards).await => Some(shard),
                _ => None,
            };
            *node.stats.isolated_from.lock() = found;
            let wait = if suspect.is_some() { pause } else { Duration::MAX };
            timeout(wait, failed.changed()).await.map_or(PAUSE.1.min(2 * pause), |_| PAUSE.0)
        };
        pause = tokio::select! {
            next = look => next,
            never = send_clients_away(&node), if suspect.is_some() => never,
        };
    }
}

async fn send_clients_away(node: &Observer) -> ! {
    loop {
        sleep(DISCONNECT_EVERY).await;
        if node.stats.isolated_from.lock().is_some() {
            node.frontends.on_not_ready();
        }
    }
}

async fn is_own_fault(node: &Arc<Observer>, shard: ShardId, failed: &[ShardId]) -> bool {
    let (me, replicas) = (node.membership.me, node.membership.config.replicas());
    let reached = node.count_reached(shard).await;
    if reached == replicas {
        return false;
    }
    let peers = (0..replicas as u8).map(|replica| NodeId { replica, ..me }).filter(|&peer| peer != me);
    let ask = async |peer| {
        timeout(4 * Observer::LINK_TIMEOUT, ask_for(Question::Reach(shard), node, peer, &mut None))
            .await
            .ok()?
            .ok()
    };
    let answers = Vec::from_iter(join_all(Vec::from_iter(peers.map(ask))).await.into_iter().flatten());
    let peer_does_better = answers.iter().any(|peer| {
        (peer.role != Role::Recovering && !peer.is_stopping && peer.stall.is_none())
            && peer.reached > Some(reached.max(replicas / 2))
            && peer.failed_shards.iter().all(|it| *it != shard && failed.contains(it))
    });
    // A follower that cannot dial still has the connection that its leader has opened.
    let cannot_dial = answers.is_empty() && reached == 0 && !node.stats.leads.load(Relaxed);
    // A server may have started since the first count.
    (peer_does_better || cannot_dial) && node.count_reached(shard).await <= reached
}
