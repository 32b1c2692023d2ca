//! The end of some storage runs: a shard loses power, and comes back with damage on **every** replica.
//!
//! Their checkpoints differ, so each may be stuck at another place in its replay, and must work out its peers' patches in memory.
//! The shard need not serve, since some keys may be on no disk. But whatever it answers and repairs must be right. The
//! damage that is left is then undone, so that a liveness phase can compare every store with the model.

use skein_data::{Blob, Op, ShardId};

use crate::check::CheckResult;
use crate::nemesis::{Nemesis, transaction};
use crate::rng::Rng;
use crate::world::{Topic, World};

/// The share of the storage runs that end so.
const PERCENT: u64 = 25;

/// The workload's own keys fit in one block. These spread them over several, so that the replicas' holes need not overlap.
const WALLETS: u64 = 8;
const WALLET_BYTES: usize = 700;

/// Returns whether this run has the phase.
pub(crate) fn play(world: &mut World, nemesis: &Nemesis) -> CheckResult<bool> {
    let mut rng = Rng::new(world.rng.any());
    let shard = rng.index(world.settings.slots.shards().into()) as ShardId;
    let mut replicas = Vec::from_iter(world.replicas_of(shard));
    if !rng.percent(PERCENT) {
        return Ok(false);
    }
    world.trace(replicas[0], Topic::Fault, || "POWER CUT PHASE".into());
    let wallet = |number| nemesis.workload.key_named(shard, &format!("w{number}"));
    for number in 0..WALLETS {
        let value = Blob::from(Vec::from_iter((0..WALLET_BYTES).map(|_| rng.any() as u8)));
        world.submit(replicas[0], transaction([(wallet(number), Op::Set(value))]));
        world.run_until(world.now_us() + 4 * nemesis.tick_us)?;
    }
    let delegates = replicas.clone();
    let ask = |world: &mut World, rng: &mut Rng, pause_us| {
        let append = |_| (wallet(rng.up_to(WALLETS - 1)), Op::Append("+".into()));
        for request in [transaction((0..3).map(append)), nemesis.workload.any_request(shard, world, rng)] {
            world.submit(rng.pick(&delegates), request);
        }
        world.run_until(world.now_us() + pause_us)
    };

    let first = rng.index(replicas.len());
    replicas.rotate_left(first);
    for checkpointing in replicas.iter().map(Some).chain([None]) {
        (0..rng.pick(&[1, 2, 3])).try_for_each(|_| ask(world, &mut rng, 10 * nemesis.tick_us))?;
        checkpointing.inspect(|&&node| world.request_checkpoint(node));
        world.run_until(world.now_us() + 10 * nemesis.tick_us)?;
    }
    replicas.iter().for_each(|&node| world.crash(node, 0));
    let percent = rng.pick(&[50, 100, 100]);
    let flips = Vec::from_iter(replicas.iter().flat_map(|&node| world.flip_bits(node, percent)));
    replicas.iter().for_each(|&node| world.start(node));
    (0..4).try_for_each(|_| ask(world, &mut rng, 2_000_000 + 20 * nemesis.tick_us))?;
    flips.into_iter().for_each(|flip| world.undo_flip(flip));
    Ok(true)
}
