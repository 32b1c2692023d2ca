//! Operators who change a cluster at the same time. The checkers see to it that its rosters form one sequence.

use skein_data::{Control, Output, Replacement, RosterChange, SLOTS, ShardId};
use skein_protocol::{MoveOrder, NodeId, Settings};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000 * DELAY_US;

/// So many shards have machines.
const SHARDS: ShardId = 8;

fn cluster(founding: ShardId) -> TestResult<TestCluster> {
    TestCluster::new(Settings { listed_shards: (0..SHARDS).collect(), ..settings(founding) })
}

fn addition(operator: &str, first: ShardId, count: ShardId) -> RosterChange {
    RosterChange::Add(
        first,
        (first..first + count).map(|shard| format!("{operator}{shard}").into()).collect(),
    )
}

/// Shards 2 and 3 have been added, and have no slots. Then `earlier` has changed that.
fn grown(earlier: &[RosterChange]) -> TestResult<TestCluster> {
    let mut cluster = cluster(2)?;
    for (leader, change) in
        [("s0a", &addition("first", 2, 2))].into_iter().chain(earlier.iter().map(|it| ("s2a", it)))
    {
        cluster.world.change_roster(node(leader)?, change.clone());
        cluster.run(5 * SECOND_US)?;
    }
    Ok(cluster)
}

/// Starts `change` at `leader` at every moment around an addition of three shards. Whichever comes second must fail, or build on the first.
fn race_an_addition(earlier: &[RosterChange], leader: &str, change: RosterChange) -> TestResult {
    let mut versions = std::collections::BTreeSet::new();
    for (is_first, half_delays) in [true, false].into_iter().flat_map(|it| (0..10).map(move |n| (it, n))) {
        let mut cluster = grown(earlier)?;
        let before = cluster.world.latest_map().roster().version();
        let mut rivals = [(node(leader)?, change.clone()), (node("s1a")?, addition("bob", 4, 3))];
        rivals.rotate_left(usize::from(!is_first));
        for (leader, change) in rivals {
            cluster.world.change_roster(leader, change);
            cluster.run(half_delays * DELAY_US / 2)?;
        }
        cluster.run(SECOND_US)?;
        versions.insert(cluster.world.latest_map().roster().version() - before);
    }
    ensure(versions.contains(&1) && versions.contains(&3) && !versions.contains(&0), versions)
}

#[test]
fn a_larger_addition_does_not_overwrite_a_smaller_one() -> TestResult {
    race_an_addition(&[], "s0a", addition("ann", 4, 1))
}

#[test]
fn an_addition_does_not_bring_back_a_leaving_shard() -> TestResult {
    race_an_addition(&[], "s2a", RosterChange::Leave(2))
}

#[test]
fn an_addition_does_not_undo_an_eviction() -> TestResult {
    race_an_addition(&[], "s0a", RosterChange::Evict(vec![2]))
}

#[test]
fn an_addition_does_not_undo_a_removal() -> TestResult {
    race_an_addition(&[RosterChange::Leave(2)], "s2a", RosterChange::Remove(2))?;
    race_an_addition(&[RosterChange::Leave(2)], "s0a", RosterChange::Evict(vec![2]))
}

/// Gives `leader` an order of any kind, which fits the map that it has.
fn give_order(cluster: &mut TestCluster, leader: NodeId, rng: &mut fastrand::Rng) {
    let (world, operator) = (&mut cluster.world, format!("operator{}-", rng.u32(..)));
    let map = world.slot_map(leader).clone();
    let others = Vec::from_iter(map.present().filter(|&shard| shard != leader.shard));
    match rng.u8(..6) {
        0 if map.shards() < SHARDS => {
            let count = rng.u16(1..=3).min(SHARDS - map.shards());
            world.change_roster(leader, addition(&operator, map.shards(), count));
        }
        1 if map.is_active(leader.shard) => world.change_roster(leader, RosterChange::Leave(leader.shard)),
        1 => world.change_roster(leader, RosterChange::Remove(leader.shard)),
        2 => {
            let gone = others.into_iter().filter(|&it| map.slots(it).next().is_none() && rng.bool());
            world.change_roster(leader, RosterChange::Evict(gone.collect()));
        }
        3 | 4 => {
            if let (Some(slots), Some(to)) = (map.slots(leader.shard).next(), rng.choice(others)) {
                let (first, last) = slots.into_inner();
                world.move_slots(leader, MoveOrder { first, last, to, bytes_per_s: u64::MAX });
            }
        }
        _ => {}
    }
}

fn run_rivals(seed: u64) -> TestResult<u32> {
    let (mut cluster, mut rng) = (cluster(2)?, fastrand::Rng::with_seed(seed));
    cluster.call("s0a", "set x0 a, set x1 b")?;
    let nodes = Vec::from_iter(cluster.world.nodes());
    for _ in 0..12 {
        let present = Vec::from_iter(cluster.world.latest_map().present());
        let leaders = Vec::from_iter(present.into_iter().filter_map(|shard| cluster.world.leader(shard)));
        for _ in 0..6 {
            let Some(&leader) = rng.choice(&leaders) else { break };
            give_order(&mut cluster, leader, &mut rng);
            match rng.u8(..30) {
                0 => cluster.world.transfer_leadership(leader),
                1 => cluster.world.pause(leader, rng.u64(..200) * DELAY_US),
                2..6 => cluster.world.hold(leader, nodes[rng.usize(..nodes.len())], rng.u64(..20) * DELAY_US),
                _ => {}
            }
            cluster.run(rng.u64(..2 * DELAY_US))?;
        }
        cluster.run(rng.u64(..SECOND_US))?;
    }
    cluster.run(5 * SECOND_US)?;
    let map = cluster.world.latest_map();
    ensure(map.ranges().iter().all(|range| map.is_active(range.owner)), (&map, map.roster()))?;
    for leader in Vec::from_iter(map.active().filter_map(|shard| cluster.world.leader(shard))) {
        ensure(cluster.world.slot_map(leader).roster() == map.roster(), (leader, map.roster()))?;
    }
    let found = cluster.call(&format!("s{}b", map.owner(SLOTS - 1)), "get x0, get x1")?;
    ensure(found == ["a", "b"].map(|it| Output::String(it.into())), found)?;
    Ok(map.roster().version())
}

#[test]
fn operators_of_all_kinds_leave_one_roster_and_all_data() -> TestResult {
    let mut changes = 0;
    for seed in 0..150 {
        changes += run_rivals(seed).map_err(|error| format!("seed {seed}: {error}"))?;
    }
    ensure(changes > 600, changes)
}

#[test]
fn of_two_claims_to_replace_a_server_only_one_commits() -> TestResult {
    for half_delays in 0..10 {
        let mut cluster = TestCluster::new(settings(1))?;
        let open = cluster.world.succession(node("s0a")?).ok_or("it is down")?;
        // Both are for one place, so the higher generation could follow the lower, had it known of that.
        for generation in [1, 2] {
            let claim = Replacement { replica: 2, generation, server: "spare".into(), is_of_healer: false };
            cluster.world.restore(node("s0a")?, Control::succession(0, open.next(Some(claim))));
            cluster.run(half_delays * DELAY_US / 2)?;
        }
        cluster.run(SECOND_US)?;
        let claim = cluster.world.succession(node("s0a")?).and_then(|it| it.claim);
        ensure(claim.as_ref().is_some_and(|it| it.generation == 1), claim)?;
    }
    Ok(())
}
