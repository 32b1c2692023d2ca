//! Keeping the moments at which a restore has closed the cluster out of backups.
//!
//! A closed shard still gives pieces, changes and marks. But stages only advance, so a moment is open if the stages before and after it say so.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use skein_cluster::{ClusterStatus, NodeReport, NodeStatus, Role};
use skein_data::RestoreStage;
use tokio::time::{Instant, sleep, timeout};

use crate::nodes::{Nodes, PAUSE, Patience};
use crate::restore::stage_of;

/// How long the nodes' status may lag behind a restore that has just finished, or a shard be without a leader.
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
    /// The replicas of each shard that serves. A restore closes all shards at once, so any leader can tell, and no silent node or shard need
    /// hold up a save.
    witnesses: Vec<Vec<NodeReport>>,
}

fn witnesses_in(status: &ClusterStatus) -> Vec<Vec<NodeReport>> {
    status.shards.iter().filter(|it| it.is_serving() && !it.is_leaving).map(|it| it.nodes.clone()).collect()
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
                return Ok(Self { nodes: nodes.clone(), stage, witnesses: witnesses_in(&status) });
            }
            ensure!(began.elapsed() < LAG, Closed);
            sleep(PAUSE).await;
        }
    }

    /// The stage of a restore that has closed or filled it since, if a node tells of one. So the last changes of a lost cluster are still saved.
    pub async fn restore_since(&mut self) -> Option<RestoreStage> {
        self.stage_now().await.filter(|&stage| self.is_of_new_restore(stage))
    }

    /// Waits for a leader's word that no restore has begun since. A base needs that: unlike the changes, it has the rows that a restore loads.
    pub async fn confirm(&mut self) -> Result<()> {
        let mut patience = Patience::default();
        loop {
            if let Some(stage) = self.stage_now().await {
                ensure!(!self.is_of_new_restore(stage), Closed);
                return Ok(());
            }
            patience.bear(anyhow!("no shard has a leader that answers")).await?;
        }
    }

    fn is_of_new_restore(&self, stage: RestoreStage) -> bool {
        stage != self.stage && stage != RestoreStage::Declined
    }

    async fn stage_now(&mut self) -> Option<RestoreStage> {
        // No stage follows the other open ones.
        if self.stage != RestoreStage::Never {
            return Some(self.stage);
        }
        if let Ok(Some(stage)) = timeout(LAG, self.ask_witnesses()).await {
            return Some(stage);
        }
        let status = self.nodes.status_within(Duration::ZERO).await.ok()?;
        self.witnesses = witnesses_in(&status);
        Some(stage_of(&status)).filter(|&stage| stage != RestoreStage::Never || !self.witnesses.is_empty())
    }

    /// The stage of the first that answers as a leader. Each further shard is asked a little later.
    async fn ask_witnesses(&self) -> Option<RestoreStage> {
        let mut answers = FuturesUnordered::new();
        for (place, shard) in (0..).zip(&self.witnesses) {
            answers.extend(shard.iter().map(|witness| self.once_leading(witness, PAUSE * place)));
        }
        loop {
            if let Some(stage) = answers.next().await? {
                return Some(stage);
            }
        }
    }

    async fn once_leading(&self, witness: &NodeReport, delay: Duration) -> Option<RestoreStage> {
        sleep(delay).await;
        let mut link = self.nodes.link(witness).await.ok()?;
        loop {
            let status: NodeStatus = serde_json::from_str(&link.get("/status?brief").await.ok()?).ok()?;
            if status.role == Role::Leader {
                return (status.cluster.0 == self.nodes.id()).then_some(status.restore);
            }
            sleep(PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use skein_cluster::{Config, Ports, RemoteCluster};

    use super::*;

    #[tokio::test]
    async fn the_silence_of_a_lost_cluster_lets_its_changes_be_saved_but_no_base() {
        let ports = Ports::reserve(1).unwrap();
        let [client, peer, http] = [0, 1, 2].map(|offset| format!("'127.0.0.1:{}'", ports.first() + offset));
        let node = format!("{{ id = 's0a', client = {client}, peer = {peer}, http = {http} }}");
        let config = Config::parse(&format!("cluster = '1'\n[[shards]]\nnodes = [{node}]")).unwrap();
        let nodes = Nodes::new(&RemoteCluster { config, credentials: None });
        let mut openness = Openness { nodes, stage: RestoreStage::Never, witnesses: Vec::new() };
        assert_eq!(openness.restore_since().await, None);
        assert!(!matches!(timeout(LAG, openness.confirm()).await, Ok(Ok(()))));
    }
}
