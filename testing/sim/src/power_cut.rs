//! The end of some storage runs: a shard loses power, and comes back with damage on **every** replica.
//!
//! Their checkpoints differ, so each may be stuck at another place in its replay, and must work out its peers' patches in memory.
//! The shard need not always serve, since some keys may be on no disk. But whatever it answers and repairs must be right. The
//! damage that is left is then undone, so that a liveness phase can compare every store with the model.

use skein_data::{Blob, Deadline, ExpireIf, ExpiryOp, Key, Op, ShardId, Transaction};
use skein_protocol::NodeId;

use crate::check::{CheckResult, Invariant, ensure};
use crate::coverage::StorageOutcome;
use crate::liveness::confirm_beside_lost_disks;
use crate::nemesis::{Nemesis, transaction};
use crate::rng::Rng;
use crate::world::{Topic, World};

/// The share of the storage runs that end so.
const PERCENT: u64 = 25;
/// The others end with [overlapping holes](overlap_holes), if their replicas checkpoint seldom enough to fall that far apart.
const OVERLAP_CHECKPOINT_BYTES: u64 = 10_000;
/// How many rounds of two seconds a shard has to heal in, where it must.
const HEALING_ROUNDS: u32 = 40;

/// The workload's own keys fit in one block. These spread them over several, so that the replicas' holes need not overlap.
const WALLETS: u64 = 8;
const WALLET_BYTES: usize = 700;

/// Returns whether this run has the phase.
pub(crate) fn play(world: &mut World, nemesis: &Nemesis) -> CheckResult<bool> {
    let mut rng = Rng::new(world.rng.any());
    let (home, shard) = nemesis.workload.any_home(world, &mut rng);
    let mut replicas = Vec::from_iter(world.replicas_of(shard));
    if !rng.percent(PERCENT) {
        let overlaps = world.settings.limits.checkpoint_bytes >= OVERLAP_CHECKPOINT_BYTES;
        return if overlaps {
            overlap_holes(world, nemesis, (home, shard), rng).map(|()| true)
        } else {
            Ok(false)
        };
    }
    world.trace(replicas[0], Topic::Fault, || "POWER CUT PHASE".into());
    let wallet = |number| nemesis.workload.key_named(home, &format!("w{number}"));
    for number in 0..WALLETS {
        let value = Blob::from(Vec::from_iter((0..WALLET_BYTES).map(|_| rng.any() as u8)));
        world.submit(replicas[0], transaction([(wallet(number), Op::Set(value))]));
        world.run_until(world.now_us() + 4 * nemesis.tick_us)?;
    }
    let delegates = replicas.clone();
    let ask = |world: &mut World, rng: &mut Rng, pause_us| {
        let append = |_| (wallet(rng.up_to(WALLETS - 1)), Op::Append("+".into()));
        for request in [transaction((0..3).map(append)), nemesis.workload.any_request(home, world, rng)] {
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
/// replay needs and which that block may span. The wallet may have been written before the small keys, with them or after them,
/// and there may have been a flush.
///
/// If a later table of the replica ahead has the wallet, and the damage lies as planned, the shard must heal by itself.
fn overlap_holes(
    world: &mut World,
    nemesis: &Nemesis,
    (home, shard): (ShardId, ShardId),
    mut rng: Rng,
) -> CheckResult {
    let replicas = Vec::from_iter(world.replicas_of(shard));
    let ahead = rng.pick(&replicas);
    let behind = Vec::from_iter(replicas.iter().copied().filter(|&node| node != ahead));
    world.trace(ahead, Topic::Fault, || "POWER CUT PHASE, WITH OVERLAPPING HOLES".into());
    // A table is in the order of its keys' hashes, so each run needs other names.
    let suffix = rng.up_to(999);
    let key = |name: &str| nemesis.workload.key_named(home, &format!("{name}-{suffix}"));
    let [wallet, earlier, marked, later] =
        [WALLET_BYTES, 8, 8, 8].map(|bytes| Vec::from_iter((0..bytes).map(|_| rng.any() as u8)));
    let set = |name, value: &[u8]| (key(name), Op::Set(value.to_vec().into()));
    let append = |name: &str| (key(name), Op::Append("+".into()));
    let deadline = Deadline::In(100 * nemesis.tick_us / 1_000);
    let limit = |key| (key, ExpiryOp::Limit(deadline, ExpireIf::default()).into());
    let any_write = |rng: &mut Rng| match rng.up_to(11) {
        0..=2 => append("w0"),
        3 => (key("w0"), Op::Length),
        4 => set("w0", b"short"),
        5 => limit(key("w0")),
        6 => (key(&format!("v{}", rng.up_to(5))), Op::Delete),
        _ => append(&format!("v{}", rng.up_to(5))),
    };
    // With the mark in a key's name, the expiry index is damaged too.
    let named = Key::data([&marked[..], &key("t").name].concat());
    let mut damaged = vec![set("m0", &marked), any_write(&mut rng), any_write(&mut rng)];
    if rng.percent(50) && world.settings.slots.shard_of(&named) == shard {
        damaged.extend([(named.clone(), Op::Append("+".into())), limit(named)]);
    }
    let mut between = vec![any_write(&mut rng), any_write(&mut rng)];
    let flushes = rng.percent(20);
    if flushes {
        between = nemesis.workload.flushall();
    }
    let must_heal = rng.percent(70);
    let last = if must_heal { (key("w0"), Op::Append(later.clone().into())) } else { any_write(&mut rng) };
    let rounds = [
        (vec![set("w0", &wallet)], &replicas[..]),
        (vec![append("w0"), set("e0", &earlier), any_write(&mut rng)], &[ahead]),
        (between, &[ahead][..rng.index(2)]),
        (damaged, &[ahead]),
        (vec![last], &[ahead][..must_heal.into()]),
        (vec![append("m0"), any_write(&mut rng)], &[]),
    ];
    // A replica checkpoints as soon as it has applied a flush, so these must be stuck before that.
    let (stuck_from, mut flips) = (if flushes { 2 } else { rng.pick(&[2, usize::MAX]) }, Vec::new());
    for (round, (steps, checkpointing)) in rounds.into_iter().enumerate() {
        if round == stuck_from {
            for &node in &behind {
                world.crash(node, 0);
                flips.extend(world.flip_value(node, &wallet[..8]));
                world.start(node);
            }
            world.run_until(world.now_us() + 2 * world.settings.timing.quorum_us)?;
        }
        world.submit(ahead, transaction(steps));
        world.run_until(world.now_us() + 10 * nemesis.tick_us)?;
        checkpointing.iter().for_each(|&node| world.request_checkpoint(node));
        world.run_until(world.now_us() + 10 * nemesis.tick_us)?;
    }
    replicas.iter().for_each(|&node| world.crash(node, 0));
    // A compaction may have put the wallet's only sound version in the damaged block, or made that as old as the peers' holes.
    let tables = [&earlier, &marked, &later].map(|value| world.tables_with(ahead, value));
    let is_as_planned = !behind.is_empty()
        && behind.iter().all(|&node| world.tables_with(node, &earlier).is_empty())
        && !tables[2].is_empty()
        && tables[1].iter().all(|table| !tables[0].contains(table) && !tables[2].contains(table));
    let damage = |&node| world.flip_value(node, if node == ahead { &marked } else { &wallet[..8] });
    flips.extend(replicas.iter().flat_map(damage));
    replicas.iter().for_each(|&node| world.start(node));
    let request = || (rng.pick(&replicas), transaction([append("w0"), any_write(&mut rng)]));
    serve_with_holes(world, nemesis, ahead, is_as_planned, request)?;
    flips.into_iter().for_each(|flip| world.undo_flip(flip));
    Ok(())
}

/// Submits requests for a while, and for longer if the shard must heal and has not.
fn serve_with_holes(
    world: &mut World,
    nemesis: &Nemesis,
    ahead: NodeId,
    must_heal: bool,
    mut request: impl FnMut() -> (NodeId, Transaction),
) -> CheckResult {
    let shard = ahead.shard;
    let replicas = Vec::from_iter(world.replicas_of(shard));
    let mut has_healed = false;
    for round in 0..HEALING_ROUNDS {
        if round >= 4 && (has_healed || !must_heal) {
            break;
        }
        confirm_beside_lost_disks(world);
        let (delegate, request) = request();
        let ticket = world.submit(delegate, request);
        world.run_until(world.now_us() + 2_000_000 + 20 * nemesis.tick_us)?;
        has_healed |= matches!(ticket.and_then(|ticket| world.reply(ticket)), Some(Ok(_)))
            && replicas.iter().all(|&node| world.has_sound_tables(node));
    }
    // Older damage to a log shows only at a start, and costs the replica all its data. Only the one ahead had a sound wallet.
    let may_wait =
        || !must_heal || world.inspect_storage(ahead, |reader, _| reader.checkpointed()) == Some(0);
    ensure!(has_healed || may_wait(), Invariant::Availability, "overlapping holes stop shard {shard}");
    world.coverage.count(StorageOutcome::OverlappingHolesHealed, (must_heal && has_healed).into());
    Ok(())
}
