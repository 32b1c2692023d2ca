//! A second client for reads of one shard, which confirms them itself.

use skein_data::Transaction;
use skein_protocol::{Prepared, Role};

use crate::rng::Rng;
use crate::world::World;

/// Perhaps repeats `request` at a replica that takes itself to lead. The witnesses may speak long before that looks, or long after.
pub(super) fn read_too(request: &Transaction, tick_us: u64, world: &mut World, rng: &mut Rng) {
    let is_plain = request.token.is_none() && request.scripts().next().is_none() && !request.is_batch();
    if request.writes()
        || !is_plain
        || request.steps.iter().any(|step| step.key.space != skein_data::Space::Data)
    {
        return;
    }
    let [shard] = Vec::from_iter(Prepared::new(request.clone(), &world.latest_map()).shards())[..] else {
        return;
    };
    let leads = |node: &_| world.status(*node).is_some_and(|status| status.role == Role::Leader);
    let leaders = Vec::from_iter(world.replicas_of(shard).filter(leads));
    if leaders.is_empty() || world.settings.replicas == 1 {
        return;
    }
    let leader = rng.pick(&leaders);
    let mut transit_us = || {
        let ticks = rng.pick(&[0, 1, 1, 30]);
        rng.up_to(ticks * tick_us)
    };
    world.submit_witnessed(leader, request.clone(), transit_us());
    world.ask_witnesses(shard, transit_us);
}
