//! Whether a plain `skein bootstrap` may initialize this node.
//!
//! An empty folder looks the same in a new cluster and on a volume that was not mounted. So the first bootstrap has two
//! phases: it **enrolls** every node, durably, and only then initializes any. Once some node has an origin, an empty
//! folder that is not enrolled must therefore have replaced one that was. A node checks that with others before it enrolls.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use skein_disk::ORIGIN_NOTE;
use skein_protocol::NodeId;
use skein_storage::DataDir;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::monitoring::overview;
use crate::node::Node;

/// What the origin note says until the node has taken part in its shard, which overwrites it.
const ENROLLED: &str = "enrolled";

/// A node asks the replicas of its own shard and of the next ones, this many shards in all. Were every node to ask every
/// other, a large cluster would take a million connections to start. The command itself does look at them all.
const SHARDS_ASKED: usize = 8;

pub(crate) struct Enrollment {
    dir: DataDir,
    is_enrolled: AtomicBool,
    /// The folder had taken part in its shard before this start, though its log may be gone.
    pub had_origin: bool,
}

/// Why a node has not enrolled.
pub(crate) enum NotEnrolled {
    /// This node shows that the cluster is not new.
    Initialized(String),
    /// It cannot tell yet, for this reason.
    Unknown(String),
}

impl Enrollment {
    pub fn load(dir: DataDir) -> Self {
        let note = dir.note(ORIGIN_NOTE);
        let is_enrolled = note.as_deref() == Some(ENROLLED);
        Self { dir, is_enrolled: is_enrolled.into(), had_origin: note.is_some() && !is_enrolled }
    }

    pub fn is_enrolled(&self) -> bool {
        self.is_enrolled.load(Relaxed)
    }
}

/// Enrolls the node if all that it asks answer, and none has ever been initialized.
pub(crate) async fn enroll(node: &Arc<Node>) -> Result<(), NotEnrolled> {
    if node.enrollment.is_enrolled() {
        return Ok(());
    }
    let shards = node.config.shards.len();
    let is_asked = |other: &NodeId| {
        (usize::from(other.shard) + shards - usize::from(node.me.shard)) % shards < SHARDS_ASKED
    };
    let others = node.config.nodes().map(|(other, _)| other).filter(is_asked);
    let checks: JoinSet<_> = others.map(|other| check_is_new(node.clone(), other)).collect();
    checks.join_all().await.into_iter().collect::<Result<(), _>>()?;

    let dir = node.enrollment.dir.clone();
    let saved = spawn_blocking(move || dir.keep_note(ORIGIN_NOTE, ENROLLED)).await;
    saved
        .expect("the runtime outlives its tasks")
        .map_err(|error| NotEnrolled::Unknown(error.to_string()))?;
    node.enrollment.is_enrolled.store(true, Relaxed);
    Ok(())
}

async fn check_is_new(node: Arc<Node>, other: NodeId) -> Result<(), NotEnrolled> {
    let id = node.config_of(other).id;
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
