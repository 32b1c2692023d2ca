//! The check that a node makes before it [enrolls](crate::monitoring::enrollment) in a new cluster.

use std::sync::Arc;

use skein_monitoring::Origin;
use skein_protocol::NodeId;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::monitoring::{Observer, overview};

/// A node asks the replicas of its own shard and of the next ones, this many shards in all. If every node asked every
/// other, a large cluster would take a million connections to start. The command itself does look at them all.
const SHARDS_ASKED: usize = 8;

/// Why a node has not enrolled.
pub(crate) enum NotEnrolled {
    /// This node shows that the cluster is not new.
    Initialized(String),
    /// It cannot tell yet, for this reason.
    Unknown(String),
}

/// Enrolls the node if all that it asks answer, and none has ever been initialized. If one has, an enrolled node stays as it is.
pub(crate) async fn enroll(node: &Arc<Observer>, origin: Option<Origin>) -> Result<(), NotEnrolled> {
    let shards = node.membership.config.shards.len();
    let is_asked = |other: &NodeId| {
        (usize::from(other.shard) + shards - usize::from(node.membership.me.shard)) % shards < SHARDS_ASKED
    };
    let others = node.membership.config.nodes().map(|(other, _)| other).filter(is_asked);
    let checks: JoinSet<_> = others.map(|other| check_is_new(node.clone(), other)).collect();
    match checks.join_all().await.into_iter().collect::<Result<(), _>>() {
        Err(NotEnrolled::Initialized(_)) if node.enrollment.is_enrolled() => return Ok(()),
        checked => checked?,
    }

    node.enrollment.save(origin).await.map_err(|error| NotEnrolled::Unknown(error.to_string()))
}

async fn check_is_new(node: Arc<Observer>, other: NodeId) -> Result<(), NotEnrolled> {
    let id = node.membership.config_of(other).id;
    let answer = timeout(overview::TIMEOUT, overview::ask(&node, other, &mut None)).await;
    let why = match answer.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(status) if status.was_initialized => return Err(NotEnrolled::Initialized(id)),
        Ok(status) if status.has_started() => return Ok(()),
        Ok(_) => "it is still starting".to_owned(),
        Err(error) => error.to_string(),
    };
    Err(NotEnrolled::Unknown(format!(
        "it cannot ask {id}, on its peer port, whether the cluster is new: {why}"
    )))
}
