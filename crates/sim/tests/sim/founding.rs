//! A shard whose logs are all empty founds itself without an operator. It must not, if there is any sign that it had data.

use skein_protocol::{NodeId, Waiting};
use skein_sim::world::{Weather, World};

use crate::stage::{CURTAIN_US, DELAY_US, Outcome, ensure, settings};

const A: NodeId = NodeId { shard: 0, replica: 0 };
const B: NodeId = NodeId { shard: 0, replica: 1 };
const C: NodeId = NodeId { shard: 0, replica: 2 };

fn new_shard() -> World {
    World::new(settings(1), Weather::exact(DELAY_US), 0, 0)
}

/// Wipes the first two replicas, starts all three, and sees that they wait.
fn wipe_two(mut world: World) -> Outcome {
    ensure(world.status(A).is_some_and(|status| status.commit_index > 0), world.status(A))?;
    [A, B].into_iter().for_each(|node| world.spoil(node, 0));
    world.mend();
    [A, B, C].into_iter().for_each(|node| world.start(node));
    world.run_until(world.now_us() + 2_000 * DELAY_US)?;
    let waits = [A, B, C].map(|node| world.status(node).and_then(|status| status.waiting));
    // Some may be in the midst of asking again.
    ensure(waits.iter().all(Option::is_some) && waits.contains(&Some(Waiting::Operator)), waits)
}

pub fn two_lose_their_disks_beside_an_empty_successor() -> Outcome {
    let mut world = new_shard();
    world.run_until(CURTAIN_US)?;
    world.crash(C, 0);
    world.replace(C, [0, 0]);
    wipe_two(world)
}

pub fn two_lose_their_disks_beside_one_that_only_voted() -> Outcome {
    let mut world = new_shard();
    while world.status(C).is_some_and(|status| status.ballot.owner.is_none()) {
        ensure(world.step(CURTAIN_US)?, "no election")?;
    }
    [A, B].into_iter().for_each(|node| world.cut(node, C, CURTAIN_US));
    world.run_until(CURTAIN_US)?;
    ensure(world.status(C).is_some_and(|status| status.log_index == 0), world.status(C))?;
    world.crash(C, 0);
    wipe_two(world)
}

#[test]
fn a_shard_with_a_successor_is_not_taken_for_new() -> Outcome {
    two_lose_their_disks_beside_an_empty_successor()
}

#[test]
fn a_shard_that_has_had_an_election_is_not_taken_for_new() -> Outcome {
    two_lose_their_disks_beside_one_that_only_voted()
}
