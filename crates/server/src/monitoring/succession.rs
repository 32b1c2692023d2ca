//! A leader watches its shard's open [claim](Succession), and closes it once the successor has recovered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use skein_config::NodeConfig;
use skein_data::{Control, Succession};
use skein_monitoring::NodeStatus;
use skein_protocol::{Generation, NodeId, Role};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::observer::Observer;
use super::overview;
use crate::replica_handle::Mail;

const TIMEOUT: Duration = Duration::from_secs(2);

/// The span of a healer's `--per-hour`.
const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

/// The successors that this node's shard has lately had or claimed, and when each was last seen.
#[derive(Default)]
pub(super) struct Successors(BTreeMap<Generation, (NodeConfig, Instant)>);

impl Successors {
    /// Notes the present ones, and returns the others, which no config lists any longer.
    pub fn former(&mut self, node: &Observer) -> Vec<NodeConfig> {
        let (shard, config, now) = (node.membership.me.shard, node.membership.current(), Instant::now());
        let claimed = current(node).claim.and_then(|claim| Some(NodeConfig::of_claim(shard, &claim).ok()?.1));
        let present = config.shards[usize::from(shard)].nodes.iter().chain(&claimed);
        self.0.extend(present.filter(|it| it.generation > 0).map(|it| (it.generation, (it.clone(), now))));
        self.0.retain(|_, (_, seen)| now - *seen < REMEMBERED_FOR);
        self.0.values().filter(|(_, seen)| *seen < now).map(|(server, _)| server.clone()).collect()
    }
}

/// As far as this node has applied the log.
pub(crate) fn current(node: &Observer) -> Succession {
    node.stats.loop_stats.lock().shard_state.succession.clone()
}

/// Returns whether the change has committed and shows here, so that a spare which asks at once finds it.
pub(crate) async fn commit(node: &Observer, next: Succession) -> bool {
    let (version, (reply, replied)) = (next.version, oneshot::channel());
    node.event_loop.post(Mail::ForTool(Box::new(Control::succession(node.membership.me.shard, next)), reply));
    let shows = async {
        while current(node).version < version {
            sleep(Duration::from_millis(5)).await;
        }
    };
    replied.await.is_ok() && timeout(TIMEOUT, shows).await.is_ok()
}

/// The status of the server that now holds `place`, if it answers and has recovered.
pub(crate) async fn status_if_recovered(node: &Arc<Observer>, place: NodeId) -> Option<NodeStatus> {
    let status = timeout(TIMEOUT, overview::ask(node, place, &mut None)).await.ok()?.ok()?;
    (status.role != Role::Recovering && status.complete).then_some(status)
}

/// The successor is asked itself, because the acks of its place may be its predecessor's.
pub(super) async fn close_if_done(node: Arc<Observer>) {
    let succession = current(&node);
    let Some(claim) = &succession.claim else { return };
    let place = NodeId { replica: claim.replica, ..node.membership.me };
    if node.membership.config_of(place).generation >= claim.generation
        && status_if_recovered(&node, place).await.is_some()
    {
        commit(&node, succession.next(None)).await;
    }
}

/// What to tell an operator if the claim's successor has not been heard of.
pub(super) fn warning(node: &Observer) -> Option<String> {
    let (place, new) = NodeConfig::of_claim(node.membership.me.shard, &current(node).claim?).ok()?;
    let old = node.membership.config_of(place);
    let advice = "no other server of the shard can be replaced meanwhile, so start it, or run `skein heal` or `skein replace` again";
    (old.generation < new.generation)
        .then(|| format!("waits for {} at {} to replace {}; {advice}", new.id, new.client, old.id))
}
