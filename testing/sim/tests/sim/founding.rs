//! Only an operator starts a shard, and disks of different origins never overwrite each other.

use skein_data::{Answer, Output};
use skein_protocol::{NodeId, Waiting};
use skein_sim::world::{Weather, World};

use crate::stage::{CURTAIN_US, DELAY_US, Outcome, Stage, ensure, settings};

const A: NodeId = NodeId { shard: 0, replica: 0 };
const B: NodeId = NodeId { shard: 0, replica: 1 };
const C: NodeId = NodeId { shard: 0, replica: 2 };

fn new_shard() -> World {
    World::new(settings(1), Weather::exact(DELAY_US), 0, 0)
}

/// Wipes the first two replicas, starts all three, and sees that they wait.
fn wipe_two(mut world: World, why: Waiting) -> Outcome {
    ensure(world.status(A).is_some_and(|status| status.commit_index > 0), world.status(A))?;
    [A, B].into_iter().for_each(|node| world.spoil(node, 0));
    world.mend();
    [A, B, C].into_iter().for_each(|node| world.start(node));
    world.run_until(world.now_us() + 2_000 * DELAY_US)?;
    let waits = [A, B, C].map(|node| world.status(node).and_then(|status| status.waiting));
    // Some may be in the midst of asking again.
    ensure(waits.iter().all(Option::is_some) && waits.contains(&Some(why)), waits)
}

#[test]
fn a_shard_with_a_successor_is_not_taken_for_new() -> Outcome {
    let mut world = new_shard();
    world.run_until(CURTAIN_US)?;
    world.crash(C, 0);
    world.replace(C, [0, 0]);
    wipe_two(world, Waiting::Initialization)
}

#[test]
fn a_shard_that_has_had_an_election_is_not_taken_for_new() -> Outcome {
    let mut world = new_shard();
    while world.status(C).is_some_and(|status| status.ballot.owner.is_none()) {
        ensure(world.step(CURTAIN_US)?, "no election")?;
    }
    [A, B].into_iter().for_each(|node| world.cut(node, C, CURTAIN_US));
    world.run_until(CURTAIN_US)?;
    ensure(world.status(C).is_some_and(|status| status.log_index == 0), world.status(C))?;
    world.crash(C, 0);
    wipe_two(world, Waiting::Operator)
}

/// The operator takes a shard whose volumes are not mounted for lost, and later mounts them one at a time.
pub fn the_real_disks_come_back_after_a_second_initialization() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    let write = stage.ask("s0a", "set x0 a")?;
    stage.run(100 * DELAY_US)?;
    stage.committed_after_us(write)?;
    let disks = [A, B, C].map(|node| (node, stage.world.swap_disk(node, Default::default())));
    [A, B, C].into_iter().for_each(|node| stage.world.start(node));
    stage.run(3_000 * DELAY_US)?;
    ensure(stage.world.leader(0).is_none(), "empty disks serve")?;
    stage.world.initialize_again(0);
    stage.run(1_000 * DELAY_US)?;
    ensure(stage.world.leader(0).is_some(), "the operator is not obeyed")?;

    for (node, disk) in disks {
        stage.world.swap_disk(node, disk);
        stage.world.start(node);
        stage.run(1_000 * DELAY_US)?;
    }
    let read = stage.ask("s0c", "get x0")?;
    stage.run(100 * DELAY_US)?;
    let found = Ok(Answer::Committed(vec![(0, Output::String("a".into()))]));
    ensure(stage.world.reply(read) == Some(&found), stage.world.reply(read))
}

#[test]
fn a_second_initialization_overwrites_nothing() -> Outcome {
    the_real_disks_come_back_after_a_second_initialization()
}

/// It has saved the old origin, and none of the log. Were the new shard to get that origin, it would overwrite the real disks.
#[test]
fn a_disk_that_had_begun_to_copy_does_not_pass_on_its_origin() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    let old = stage.world.status(B).and_then(|status| status.origin);
    stage.world.spoil(A, 0);
    stage.world.start(A);
    while stage.world.status(A).is_some_and(|status| status.origin.is_none()) {
        ensure(stage.world.step(10 * CURTAIN_US)?, "no origin")?;
    }
    [B, C].into_iter().for_each(|node| stage.world.spoil(node, 0));
    [B, C].into_iter().for_each(|node| stage.world.start(node));
    stage.world.initialize_again(0);
    stage.run(1_000 * DELAY_US)?;
    let origins = [A, B, C].map(|node| stage.world.status(node).and_then(|status| status.origin));
    ensure(origins == [origins[0]; 3] && origins[0] != old, origins)
}

/// Shard 1 has seen the higher ballots of the shard that stood in meanwhile.
#[test]
fn other_shards_heed_the_real_disks_when_they_are_back() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    stage.run(20_000 * DELAY_US)?;
    let disks = [A, B, C].map(|node| (node, stage.world.swap_disk(node, Default::default())));
    [A, B, C].into_iter().for_each(|node| stage.world.start(node));
    stage.world.initialize_again(0);
    stage.run(5_000 * DELAY_US)?;
    let stand_in = stage.world.status(A).map(|status| status.ballot);
    for (node, disk) in disks {
        stage.world.swap_disk(node, disk);
    }
    [A, B, C].into_iter().for_each(|node| stage.world.start(node));
    stage.run(1_000 * DELAY_US)?;
    let real = stage.world.status(A).map(|status| status.ballot);
    ensure(real > stand_in, (real, stand_in))
}

/// Neither set of disks knows which rounds the other has used, so a delegate can have the same incarnation on both. Were it to
/// use an id again, another shard would answer with the outcome that it remembers, and write nothing.
#[test]
fn the_real_disks_use_no_sequence_number_of_those_that_stood_in() -> Outcome {
    let next_sequence = |stage: &mut Stage| -> Outcome<u64> {
        [A, B, C].into_iter().for_each(|node| stage.world.start(node));
        stage.run(5_000 * DELAY_US)?;
        stage.ask("s0b", "add n1 1")?;
        stage.run(100 * DELAY_US)?;
        let sent = stage.lines.iter().rfind(|line| line.text.starts_with("multicasts")).ok_or("not sent")?;
        Ok(sent.text.rsplit('/').next().ok_or("no id")?.parse()?)
    };
    let mut stage = Stage::new(settings(2))?;
    stage.run(20_000 * DELAY_US)?;
    let disks = [A, B, C].map(|node| (node, stage.world.swap_disk(node, Default::default())));
    [A, B, C].into_iter().for_each(|node| stage.world.start(node));
    stage.world.initialize_again(0);
    stage.run(1_000 * DELAY_US)?;
    let stand_in = next_sequence(&mut stage)?;
    for (node, disk) in disks {
        stage.world.swap_disk(node, disk);
    }
    let real = next_sequence(&mut stage)?;
    ensure(real > stand_in, (real, stand_in))
}

#[test]
fn a_start_with_a_clock_at_its_limit_leaves_rounds_for_elections() -> Outcome {
    let mut stage = Stage::new(settings(1))?;
    stage.world.crash(C, 0);
    stage.world.set_clock(C, i64::from(u32::MAX) * 1_000_000);
    stage.world.start(C);
    stage.run(500 * DELAY_US)?;
    ensure(stage.world.leader(0).is_some(), "no leader")
}
