//! Conditions that must eventually hold once the faults have stopped.

use skein_data::Space;
use skein_protocol::{NodeId, Role, Status};

use super::stores;
use crate::check::{CheckResult, Invariant, ensure};
use crate::disk::StoreImage;
use crate::world::World;

/// Every request whose node has stayed up is answered.
pub(crate) fn check_answered(world: &World) -> CheckResult {
    for (ticket, call) in world.checkers.history.calls.iter().enumerate() {
        ensure!(!call.is_awaited(), Invariant::Liveness, "{:?} never answers #{ticket}", call.node);
    }
    Ok(())
}

/// Every shard has a leader, nothing is open, and every replica has applied every decision that concerns it.
pub fn check_settled(world: &World) -> CheckResult {
    let checkers = &world.checkers;
    for node in world.nodes() {
        ensure!(
            world.leader(node.shard).is_some(),
            Invariant::Liveness,
            "shard {} has no leader",
            node.shard
        );
        let is_idle = world.status(node).is_some_and(|status| {
            status.role != Role::Recovering
                && status.open_transactions + status.requests == 0
                && status.applied_index == status.log_index
        });
        ensure!(is_idle, Invariant::Liveness, "{node:?} stays at {:?}", world.status(node));
        let delivered = checkers.replication.deliveries(node.shard).len();
        let caught_up = store(world, node).is_some_and(|store| store.deliveries == delivered);
        ensure!(caught_up, Invariant::Liveness, "{node:?} never catches up");
    }
    let stands = |&id: &_| !checkers.is_read(id) || checkers.agreement.is_answered_read(id);
    for id in checkers.agreement.decided().filter(stands) {
        for shard in
            checkers.genuineness.destinations(id).filter(|&it| world.nodes().any(|node| node.shard == it))
        {
            let delivered = checkers.replication.has_delivered(shard, id);
            ensure!(delivered, Invariant::Liveness, "{id:?} was decided, but shard {shard} never applies it");
        }
    }
    Ok(())
}

/// The replicas of an idle shard have the same data. Tokens are left out, since each replica drops those at its own pace.
pub(crate) fn check_converged(world: &World) -> CheckResult {
    let data = |node| {
        store(world, node)
            .into_iter()
            .flat_map(|store| &store.data)
            .filter(|(key, _)| key.space == Space::Data)
    };
    for node in world.nodes() {
        let first = NodeId { replica: 0, ..node };
        ensure!(data(node).eq(data(first)), Invariant::Replication, "{node:?} and {first:?} have other data");
    }
    Ok(())
}

pub(super) fn store(world: &World, node: NodeId) -> Option<&StoreImage> {
    Some(&world.machine(node).process.as_ref()?.store)
}

/// All that has ended is forgotten, and the log is trimmed.
pub(crate) fn check_forgotten(world: &World) -> CheckResult {
    let limits = &world.settings.limits;
    for (node, status) in world.nodes().filter_map(|node| Some((node, world.status(node)?))) {
        let Status { remembered_transactions: remembered, log_bytes, .. } = status;
        ensure!(
            remembered == 0,
            Invariant::BoundedMemory,
            "{node:?} remembers {remembered} transactions for good"
        );
        let trimmed = log_bytes <= limits.checkpoint_bytes;
        ensure!(
            trimmed,
            Invariant::BoundedMemory,
            "{node:?} keeps {log_bytes} bytes of log that nobody needs"
        );
    }
    Ok(())
}

/// No key with a lifetime is left, because the simulator's lifetimes are short.
pub(crate) fn check_reaped(world: &World) -> CheckResult {
    for (node, process) in
        world.nodes().filter_map(|node| Some((node, world.machine(node).process.as_ref()?)))
    {
        for (key, record) in &process.store.data {
            let is_left = match key.space {
                // A leader whose store has dropped a stale entry never strikes it, so it stays in the model.
                Space::Deadline => !stores::is_dropped(world, node.shard, key),
                space => space == Space::Data && record.deadline_ms.is_some(),
            };
            ensure!(!is_left, Invariant::Lifetimes, "{node:?} keeps {key:?} for good");
        }
    }
    Ok(())
}
