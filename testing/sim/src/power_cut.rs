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
/// The others end with [overlapping holes](overlap_holes), if their replicas checkpoint seldom enough to fall that far apart.
const OVERLAP_CHECKPOINT_BYTES: u64 = 10_000;

/// The workload's own keys fit in one block. These spread them over several, so that the replicas' holes need not overlap.
const WALLETS: u64 = 8;
const WALLET_BYTES: usize = 700;

/// Returns whether this run has the phase.
pub(crate) fn play(world: &mut World, nemesis: &Nemesis) -> CheckResult<bool> {
    let mut rng = Rng::new(world.rng.any());
    let shard = rng.index(world.settings.slots.shards().into()) as ShardId;
    let mut replicas = Vec::from_iter(world.replicas_of(shard));
    if !rng.percent(PERCENT) {
        let overlaps = world.settings.limits.checkpoint_bytes >= OVERLAP_CHECKPOINT_BYTES;
        return if overlaps { overlap_holes(world, nemesis, shard, rng).map(|()| true) } else { Ok(false) };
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

/// One replica is several checkpoints ahead, and is damaged among small keys. All others are damaged in one wallet, which their
/// replay needs and which that block may span. The wallet may have been written before the small keys, with them or after them.
fn overlap_holes(world: &mut World, nemesis: &Nemesis, shard: ShardId, mut rng: Rng) -> CheckResult {
    let replicas = Vec::from_iter(world.replicas_of(shard));
    let ahead = rng.pick(&replicas);
    world.trace(ahead, Topic::Fault, || "POWER CUT PHASE, WITH OVERLAPPING HOLES".into());
    // A table is in the order of its keys' hashes, so each run needs other names.
    let suffix = rng.up_to(999);
    let key = |name: &str| nemesis.workload.key_named(shard, &format!("{name}-{suffix}"));
    let [wallet, marked] = [WALLET_BYTES, 8].map(|bytes| Vec::from_iter((0..bytes).map(|_| rng.any() as u8)));
    let set = |name, value: &[u8]| (key(name), Op::Set(value.to_vec().into()));
    let append = |name: &str| (key(name), Op::Append("+".into()));
    let any_write = |rng: &mut Rng| match rng.up_to(9) {
        0 => append("w0"),
        1 => (key("w0"), Op::Length),
        2 => (key(&format!("v{}", rng.up_to(5))), Op::Delete),
        _ => append(&format!("v{}", rng.up_to(5))),
    };
    let rounds = [
        (vec![set("w0", &wallet)], &replicas[..]),
        (vec![append("w0"), any_write(&mut rng)], &[ahead]),
        (vec![any_write(&mut rng), any_write(&mut rng)], &[]),
        (vec![set("m0", &marked), any_write(&mut rng), any_write(&mut rng)], &[ahead]),
        (vec![append("m0"), any_write(&mut rng)], &[]),
    ];
    for (steps, checkpointing) in rounds {
        world.submit(ahead, transaction(steps));
        world.run_until(world.now_us() + 10 * nemesis.tick_us)?;
        checkpointing.iter().for_each(|&node| world.request_checkpoint(node));
        world.run_until(world.now_us() + 4 * nemesis.tick_us)?;
    }
    replicas.iter().for_each(|&node| world.crash(node, 0));
    let damage = |&node| world.flip_value(node, if node == ahead { &marked } else { &wallet[..8] });
    let flips = Vec::from_iter(replicas.iter().flat_map(damage));
    replicas.iter().for_each(|&node| world.start(node));
    for _ in 0..4 {
        world.submit(rng.pick(&replicas), transaction([append("w0"), any_write(&mut rng)]));
        world.run_until(world.now_us() + 2_000_000 + 20 * nemesis.tick_us)?;
    }
    flips.into_iter().for_each(|flip| world.undo_flip(flip));
    Ok(())
}
