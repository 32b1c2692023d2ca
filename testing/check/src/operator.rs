//! The statement that an operator makes when a shard waits for one.

use skein_cluster::{Confirmation, LocalCluster, NodeReport, ShardStatus};

/// Confirms the disks of a shard that waits for that, if it waits only for replicas that have lost their disks or are `gone`.
/// The caller must know that none of the others is on an old copy. Any other wait must end by itself.
pub(crate) fn confirm_if_asked(cluster: &LocalCluster, shard: &ShardStatus, gone: &[String]) {
    let Some(waiting) = shard.awaiting_confirmation().and_then(|node| node.status.as_ref()) else { return };
    let is_empty =
        |node: &&NodeReport| node.has_lost_disk() && node.status.as_ref().is_some_and(|it| it.has_started());
    let is_excused =
        |id: &String| gone.contains(id) || shard.nodes.iter().filter(is_empty).any(|node| node.id == *id);
    if waiting.confirmable.iter().all(is_excused)
        && let Ok(plan) = Confirmation::plan(shard)
    {
        // A node may have stopped since it answered. The shard then asks again.
        cluster.remote().confirm_not_restored(&plan).ok();
    }
}
