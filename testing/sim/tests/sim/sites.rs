//! Three sites, whose links take 5, 15 and 40 ms one way. Leaders go to the best that can have them, and timers follow the distances.

use skein_data::Answer;
use skein_protocol::{Geography, Location, NodeId, Settings};
use skein_sim::world::{Topic, World};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;
const ONE_WAY_MS: [[u64; 3]; 3] = [[1, 5, 15], [5, 1, 40], [15, 40, 1]];
const A_THEN_B: [u8; 3] = [0, 1, 2];
const ANYWHERE: [u8; 3] = [0; 3];

fn site(node: NodeId) -> usize {
    (usize::from(node.shard) + usize::from(node.replica)) % 3
}

/// `ranks` has one for each site.
fn three_sites(shards: u16, replicas: u8, ranks: [u8; 3]) -> TestResult<TestCluster> {
    let locate = |node| Location { site: site(node) as u8, rank: ranks[site(node)] };
    let shard = |shard| std::array::from_fn(|replica| locate(NodeId { shard, replica: replica as u8 }));
    let usual = Settings::new(settings(shards).slots, replicas);
    let (geography, timing) =
        (Geography((0..shards).map(shard).collect()), usual.timing.avoiding_slow_leaders());
    let mut cluster = TestCluster::new(Settings { geography, timing, ..usual })?;
    for from in cluster.world.nodes() {
        for to in cluster.world.nodes() {
            cluster.world.lengthen(from, to, ONE_WAY_MS[site(from)][site(to)] * MS - DELAY_US);
        }
    }
    Ok(cluster)
}

/// The site of each shard's leader, or a dash.
fn leaders(world: &World) -> String {
    let shards = world.nodes().filter(|node| node.replica == 0);
    shards
        .map(|first| world.leader(first.shard).map_or('-', |leader| ['a', 'b', 'c'][site(leader)]))
        .collect()
}

fn cut_off(world: &mut World, lost: usize, for_us: u64) {
    for inside in world.nodes().filter(|&node| site(node) == lost) {
        for outside in world.nodes().filter(|&node| site(node) != lost) {
            world.cut(inside, outside, for_us);
            world.cut(outside, inside, for_us);
        }
    }
}

/// Writes to shard 0 every so often for `for_s`, and calls `meddle` once a second. Returns each second in which its leader went to another site.
fn moves(
    cluster: &mut TestCluster,
    (for_s, apart_us): (u64, u64),
    mut meddle: impl FnMut(&mut World, u64),
) -> TestResult<Vec<(u64, char)>> {
    let (mut at, mut moves) = (leaders(&cluster.world).remove(0), Vec::new());
    for at_s in 0..for_s {
        meddle(&mut cluster.world, at_s);
        for _ in 0..1_000 * MS / apart_us {
            cluster.ask("s0b", "set x0 a")?;
            cluster.run(apart_us)?;
            let now = leaders(&cluster.world).remove(0);
            if now != '-' && std::mem::replace(&mut at, now) != now {
                moves.push((at_s, now));
            }
        }
        cluster.lines.clear();
    }
    Ok(moves)
}

#[test]
fn leaders_go_to_the_best_site_that_is_there_and_writes_resume_within_a_second() -> TestResult {
    for replicas in [3, 5] {
        let mut cluster = three_sites(3, replicas, A_THEN_B)?;
        // A node that has just started waits longer for a silent leader. After 30 s the first replicas would get their turn.
        cluster.run(4_000 * MS)?;
        for _ in 0..36 {
            cluster.run(1_000 * MS)?;
            ensure(leaders(&cluster.world) == "aaa", leaders(&cluster.world))?;
        }
        for (lost, delegate, best) in [(0, "s0b", "bbb"), (1, "s0a", "aaa"), (2, "s0a", "aaa")] {
            cluster.call(delegate, "set x0 a, set x1 a, set x2 a")?;
            cut_off(&mut cluster.world, lost, 8_000 * MS);
            let mut tickets = Vec::new();
            for _ in 0..20 {
                tickets.push(cluster.ask(delegate, "add n0 1, add n1 1, add n2 1")?);
                cluster.run(50 * MS)?;
            }
            let has_committed =
                |&ticket: &_| matches!(cluster.world.reply(ticket), Some(Ok(Answer::Committed(_))));
            ensure(tickets.iter().any(has_committed), (replicas, lost))?;
            cluster.run(7_000 * MS)?;
            ensure(leaders(&cluster.world) == best, (replicas, lost, leaders(&cluster.world)))?;
            cluster.run(6_000 * MS)?;
            ensure(leaders(&cluster.world) == "aaa", (replicas, lost, leaders(&cluster.world)))?;
        }
    }
    Ok(())
}

#[test]
fn a_far_site_gets_the_lead_although_many_blocks_are_on_their_way_to_it() -> TestResult {
    let moves = moves(&mut three_sites(1, 3, [1, 1, 0])?, (4, MS), |_, _| {})?;
    ensure(matches!(moves[..], [(_, 'c')]), moves)
}

#[test]
fn a_site_that_flaps_does_not_drag_the_leader_along_and_gets_it_soon_afterwards() -> TestResult {
    for (replicas, down_s, period_s) in [(3, 3, 6), (5, 3, 6), (3, 1, 3), (3, 1, 6)] {
        let flap = |world: &mut World, at_s: u64| {
            cut_off(world, 0, if at_s < 120 && at_s % period_s < down_s { 1_000 * MS } else { 0 })
        };
        let moves = moves(&mut three_sites(1, replicas, A_THEN_B)?, (130, 50 * MS), flap)?;
        let returns = moves.iter().filter(|&&(at_s, to)| to == 'a' && at_s < 120).count();
        ensure(returns <= 4 && moves.last().is_some_and(|&(_, to)| to == 'a'), (replicas, period_s, moves))?;
    }
    Ok(())
}

#[test]
fn a_site_that_fails_seldom_always_gets_the_leader_back_in_seconds() -> TestResult {
    let fail = |world: &mut World, at_s: u64| cut_off(world, 0, if at_s % 45 < 3 { 1_000 * MS } else { 0 });
    let moves = moves(&mut three_sites(1, 3, A_THEN_B)?, (190, 100 * MS), fail)?;
    let returns = Vec::from_iter(moves.iter().filter(|(_, to)| *to == 'a').map(|(at_s, _)| at_s % 45));
    ensure(returns.len() == 5 && returns.iter().all(|&at_s| at_s <= 6), moves)
}

#[test]
fn a_slow_machine_is_left_for_another_site_only_if_it_costs_more_than_the_distance() -> TestResult {
    let first = node("s0a")?;
    let moves_if = |ranks, slowness_ms| {
        moves(&mut three_sites(1, 3, ranks)?, (35, 10 * MS), |world, at_s| {
            world.slow_down(first, if at_s < 10 { 0 } else { slowness_ms * MS })
        })
    };
    ensure(moves_if(ANYWHERE, 7)?.len() == 1, "it stays without a preference")?;
    ensure(moves_if(A_THEN_B, 7)?.is_empty(), "it leaves for 7 ms")?;
    ensure(
        moves_if([0, Location::AVOIDED, Location::AVOIDED], 40)?.is_empty(),
        "it leaves for one that is avoided",
    )?;
    let moves = moves_if(A_THEN_B, 40)?;
    ensure(matches!(moves[..], [(_, 'b')]), moves)
}

#[test]
fn a_leader_with_a_trouble_goes_to_the_next_site_and_stays_away_while_that_lasts() -> TestResult {
    let first = node("s0a")?;
    let wrong_clock =
        |world: &mut World, at_s| world.set_clock(first, if at_s < 20 { 10_000_000 } else { 0 });
    let moves = moves(&mut three_sites(1, 3, [0, 2, 1])?, (30, 200 * MS), wrong_clock)?;
    ensure(matches!(moves[..], [(..5, 'c'), (20.., 'a')]), moves)
}

#[test]
fn a_site_that_other_shards_cannot_reach_or_that_is_not_ready_does_not_lead() -> TestResult {
    let first = node("s0a")?;
    let stall = |world: &mut World, at_s| match at_s {
        0 => cut_off(world, 0, 1_000 * MS),
        _ => world.pause(first, 400 * MS),
    };
    let moves = moves(&mut three_sites(1, 3, A_THEN_B)?, (20, 50 * MS), stall)?;
    ensure(moves.iter().all(|(_, to)| *to != 'a'), moves)?;

    let mut cluster = three_sites(2, 3, [0, 1, 2])?;
    cluster.run(5_000 * MS)?;
    for other in ["s1a", "s1b", "s1c"].map(node) {
        cluster.world.cut(other?, first, 30_000 * MS);
    }
    for at in 0..100 {
        cluster.ask("s1c", "set x0 a, set x1 a")?;
        cluster.run(200 * MS)?;
        ensure(at < 40 || leaders(&cluster.world) == "ba", (at, leaders(&cluster.world)))?;
    }
    Ok(())
}

/// A follower cannot complain of its own leader, so only a leader at the third site serves them all.
#[test]
fn behind_a_broken_link_leaders_stay_where_all_reach_them_until_it_is_mended() -> TestResult {
    for (replicas, far, third) in [(3, 1, 'c'), (3, 2, 'b'), (5, 1, 'c')] {
        let mut cluster = three_sites(2, replicas, A_THEN_B)?;
        cluster.run(6_000 * MS)?;
        for (from, to) in cluster
            .world
            .nodes()
            .flat_map(|from| cluster.world.nodes().map(move |to| (from, to)))
            .collect::<Vec<_>>()
        {
            if [[0, far], [far, 0]].contains(&[site(from), site(to)]) {
                cluster.world.cut(from, to, 30_000 * MS);
            }
        }
        for at in 0..200 {
            for delegate in ["s1a", "s1b", "s1c"] {
                cluster.ask(delegate, "get x0")?;
            }
            cluster.run(200 * MS)?;
            let leader = leaders(&cluster.world).remove(0);
            let is_right = match at {
                60..150 => leader == third,
                195.. => leader == 'a',
                _ => true,
            };
            ensure(is_right, (replicas, far, at, leader))?;
        }
    }
    Ok(())
}

/// Shards 0 and 3 are led at one site, so the nearest node of each is 1 ms away.
#[test]
fn nobody_loses_patience_with_leaders_at_far_sites() -> TestResult {
    for replicas in [3, 5] {
        let mut cluster = three_sites(6, replicas, ANYWHERE)?;
        let mut tickets = Vec::new();
        for round in 0..700 {
            if round == 400 {
                cluster.lines.clear();
                tickets.clear();
            }
            let (own, other) = (round % 6, (round % 6 + 1 + round / 6 % 5) % 6);
            tickets.push(cluster.ask(&format!("s{own}a"), &format!("add n{own} 1, add n{other} 1"))?);
            tickets.push(cluster.ask(&format!("s{own}a"), &format!("get n{own}"))?);
            cluster.run(20 * MS)?;
        }
        cluster.run(2_000 * MS)?;
        let is_impatient =
            |text: &str| ["(Suspected", "(Abandoned", "(Campaigned"].iter().any(|it| text.starts_with(it));
        let marks = cluster.lines.iter().filter(|line| line.topic == Topic::Mark && is_impatient(&line.text));
        ensure(marks.clone().count() == 0, (replicas, Vec::from_iter(marks)))?;
        tickets.into_iter().try_for_each(|ticket| cluster.committed_after_us(ticket).map(drop))?;
    }
    Ok(())
}

#[test]
fn a_far_follower_that_no_majority_needs_lengthens_no_timer() -> TestResult {
    let mut cluster = three_sites(2, 3, A_THEN_B)?;
    let round_trip_ms = |cluster: &mut TestCluster| {
        for _ in 0..500 {
            cluster.ask("s0a", "set x0 a, set x1 a")?;
            cluster.run(20 * MS)?;
        }
        TestResult::Ok(cluster.world.status(node("s0a")?).ok_or("it is down")?.round_trip_us / MS)
    };
    let usual_ms = round_trip_ms(&mut cluster)?;
    cut_off(&mut cluster.world, 1, 60_000 * MS);
    let without_b_ms = round_trip_ms(&mut cluster)?;
    ensure((usual_ms, without_b_ms) == (10, 30), (usual_ms, without_b_ms))
}
