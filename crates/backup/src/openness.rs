//! Keeping the moments at which a restore has closed the cluster out of backups.
//!
//! A closed shard still gives pieces, changes and marks. But stages only advance, so a moment is open if the stages before and after it say so.

use std::time::Duration;

use anyhow::{Result, ensure};
use skein_cluster::{ClusterStatus, NodeReport, NodeStatus};
use skein_data::RestoreStage;
use tokio::time::{Instant, sleep, timeout};

use crate::nodes::{Nodes, PAUSE};
use crate::restore::stage_of;

/// How long the nodes' status may lag behind a restore that has just finished.
const LAG: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster may lack data until `skein restore` has finished; if that was interrupted, run it again, and then repeat this"
)]
pub(crate) struct Closed;

/// A cluster that has been seen open.
pub(crate) struct Openness {
    nodes: Nodes,
    stage: RestoreStage,
    /// A restore closes all shards at once. So one leader can tell, and no silent node need hold up every save.
    witness: Option<NodeReport>,
}

fn witness_in(status: &ClusterStatus) -> Option<NodeReport> {
    status.shards.iter().find(|it| it.is_serving() && !it.is_leaving)?.leader().cloned()
}

impl Openness {
    /// Fails with [`Closed`] if a restore is awaited or unfinished.
    pub async fn check(nodes: &Nodes) -> Result<Self> {
        let (config, began) = (&nodes.cluster.config, Instant::now());
        loop {
            let status = nodes.status().await?;
            let stage = stage_of(&status);
            let is_awaited = config.awaits_restore
                && stage == RestoreStage::Never
                && status.shards.iter().any(|shard| shard.id < config.founding_shards());
            if !is_awaited && !stage.is_closed() {
                return Ok(Self { nodes: nodes.clone(), stage, witness: witness_in(&status) });
            }
            ensure!(began.elapsed() < LAG, Closed);
            sleep(PAUSE).await;
        }
    }

    /// Whether no node tells of a restore that has closed or filled it since. So the last changes of a lost cluster are still saved.
    pub async fn has_lasted(&mut self) -> bool {
        // No stage follows the other open ones.
        self.stage != RestoreStage::Never
            || matches!(self.stage_now().await, None | Some(RestoreStage::Never | RestoreStage::Declined))
    }

    async fn stage_now(&mut self) -> Option<RestoreStage> {
        if let Ok(Some(stage)) = timeout(PAUSE, self.ask_witness()).await {
            return Some(stage);
        }
        let status = self.nodes.status_within(Duration::ZERO).await.ok()?;
        self.witness = witness_in(&status);
        Some(stage_of(&status))
    }

    /// Its stage, if it still leads.
    async fn ask_witness(&self) -> Option<RestoreStage> {
        let witness = self.witness.as_ref()?;
        let text = self.nodes.link(witness).await.ok()?.get("/status?brief").await.ok()?;
        let status: NodeStatus = serde_json::from_str(&text).ok()?;
        (status.cluster.0 == self.nodes.id() && Some(status.role) == witness.role).then_some(status.restore)
    }
}
