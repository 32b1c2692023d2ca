//! A leader dies at each step of a transaction, having got through to each subset of those it was talking to. The
//! transcript `leader_dies` shows three of these cases.

use std::collections::BTreeSet;

use skein_data::{Answer, Output};
use skein_protocol::{NodeId, Settings};
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Its followers, the other shard's replicas, and the delegate.
const LISTENERS: [&str; 6] = ["s1b", "s1c", "s0a", "s0b", "s0c", "s2a"];

/// What became of the dead leader's proposal.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    /// Somebody knew it to be the final timestamp before there was a new leader.
    ActedOn,
    /// It became the final timestamp under the new leader.
    Inherited,
    /// Another shard had seen it, and yet the transaction ended with a lower timestamp.
    Replaced,
    Unseen,
}

/// The leader of shard 1 sends its last messages `step` delays after the multicast, and only those to the listeners
/// in `reached` arrive.
fn play(settings: &Settings, step: u64, reached: u32) -> TestResult<Fate> {
    let (mut cluster, leader) = (TestCluster::new(settings.clone())?, node("s1a")?);
    // With its clock ahead its proposal is the largest, and no successor would make the same.
    cluster.world.set_clock(leader, 50_000);
    let ticket = cluster.ask("s2a", "append x0 a, append x1 a")?;
    cluster.run(step * DELAY_US)?;
    for (_, listener) in LISTENERS.iter().enumerate().filter(|(bit, _)| reached >> bit & 1 == 0) {
        cluster.world.cut(leader, node(listener)?, 2 * DELAY_US);
    }
    cluster.world.crash(leader, 0);
    cluster.run(400 * DELAY_US)?;
    cluster.committed_after_us(ticket)?;

    let read = cluster.ask("s0b", "get x0, get x1")?;
    cluster.run(200 * DELAY_US)?;
    let once = |position| (position, Output::String("a".to_owned().into()));
    assert_eq!(cluster.world.reply(read), Some(&Ok(Answer::Committed(vec![once(0), once(1)]))));
    cluster.world.check_history()?;
    Ok(fate(&cluster))
}

/// The checkers assert all along that nobody's final timestamp differs from another's. This says which case was met.
fn fate(cluster: &TestCluster) -> Fate {
    let first =
        |words: &[&str]| cluster.lines.iter().position(|line| words.iter().all(|w| line.text.contains(w)));
    match first(&["knows the final timestamp", "151000.1"]) {
        Some(known) if Some(known) < first(&["is elected"]) => Fate::ActedOn,
        Some(_) => Fate::Inherited,
        None if cluster.lines.iter().any(|line| line.text.starts_with("from s1a: proposal")) => {
            Fate::Replaced
        }
        None => Fate::Unseen,
    }
}

#[test]
fn the_final_timestamp_never_differs_from_one_that_was_acted_on() -> TestResult {
    for settings in [settings(3), Settings { reservation_us: 0, ..settings(3) }] {
        let mut fates = BTreeSet::new();
        for (step, reached) in
            (0..=4).flat_map(|step| (0..1 << LISTENERS.len()).map(move |bits| (step, bits)))
        {
            let fate = play(&settings, step, reached);
            fates.insert(fate.map_err(|error| format!("step {step}, reaching {reached:06b}: {error}"))?);
        }
        assert_eq!(Vec::from_iter(fates), [Fate::ActedOn, Fate::Inherited, Fate::Replaced, Fate::Unseen]);
    }
    Ok(())
}

/// Otherwise a crash lets it use the ballot again, with another log, while other shards remember the first.
#[test]
fn a_sole_replica_saves_its_ballot_before_it_leads() -> TestResult {
    let mut cluster = TestCluster::new(Settings { replicas: 1, ..settings(1) })?;
    cluster.world.crash(node("s0a")?, 0);
    cluster.world.start(node("s0a")?);
    cluster.run(100 * DELAY_US)?;
    let texts = || cluster.lines.iter().map(|line| line.text.as_str());
    let ballot = texts().find_map(|text| text.strip_prefix("is elected under ")).ok_or("nobody leads")?;
    let mut before = texts().take_while(|text| !text.starts_with("is elected"));
    assert!(before.any(|text| text.starts_with(&format!("has saved {ballot},"))), "{:#?}", cluster.lines);
    Ok(())
}

#[test]
fn a_crowd_that_waits_for_a_failed_shard_does_not_shut_others_out_of_a_sound_one() -> TestResult {
    let settings = settings(2);
    let crowd = 2 * settings.limits.least_window;
    let mut cluster = TestCluster::new(settings)?;
    // Its leader goes on proposing for a while, so shard 0 votes on them all and cannot let go.
    for follower in ["s1b", "s1c"] {
        cluster.world.crash(node(follower)?, 0);
    }
    for n in 0..crowd {
        cluster.ask("s0a", &format!("set k{n}x0 a, set k{n}x1 a"))?;
    }
    cluster.run(2_000 * DELAY_US)?;
    let bystander = cluster.ask("s0a", "set y0 a")?;
    cluster.run(1_000 * DELAY_US)?;
    assert_eq!(cluster.committed_after_us(bystander)?, 2 * DELAY_US);
    Ok(())
}

/// The checkers assert that the next leader proposes above the final timestamp, of which only that clock still tells.
#[test]
fn a_clock_is_acked_and_then_lost_with_its_disk() -> TestResult {
    // At this tolerance all three recover at once, with no wait for an operator.
    let mut cluster = TestCluster::new(Settings { reservation_us: 0, rollback_tolerance: 0, ..settings(2) })?;
    let ([leader, follower, laggard], for_us) =
        ([node("s1a")?, node("s1b")?, node("s1c")?], 10_000 * DELAY_US);
    cluster.world.set_clock(node("s0a")?, 1_000_000_000);
    cluster.world.cut(leader, laggard, 10 * DELAY_US);
    cluster.ask("s0a", "set x0 a, set x1 a")?;
    cluster.run_until("s0a", "knows the final timestamp")?;
    cluster.world.crash(leader, 100);
    cluster.world.truncate_log(follower, 0);
    for peer in [leader, follower, laggard] {
        cluster.world.cut(node("s0a")?, peer, for_us);
        cluster.world.start(peer);
    }
    cluster.run_until("s1b", "has recovered")?;
    cluster.world.crash(leader, 100);
    let ticket = cluster.ask("s1b", "set y1 a")?;
    cluster.run(600 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

/// The leader's clock has jumped ahead of its shard's time, so it moves a client's Unix times back by as much. It must
/// not do so again when a fence makes it propose the same part anew.
#[test]
fn a_deadline_stays_the_same_if_its_proposal_meets_a_fence() -> TestResult {
    const HOUR_MS: u64 = 3_600_000;
    for half_delays in 0..8 {
        let mut settings = settings(1);
        settings.timing.pace_us = 4 * DELAY_US;
        let (mut cluster, restarted) = (TestCluster::new(settings)?, node("s0c")?);
        cluster.world.set_clock(node("s0a")?, HOUR_MS as i64 * 1_000);
        cluster.world.crash(restarted, 0);
        cluster.world.start(restarted);
        cluster.run(half_delays * DELAY_US / 2)?;
        // Behind this write, the next waits for a later round.
        cluster.ask("s0a", "set y0 a")?;
        let write = cluster.ask("s0b", &format!("set x0 a until {}", HOUR_MS + HOUR_MS / 2))?;
        cluster.run(500 * DELAY_US)?;
        cluster.committed_after_us(write)?;
        let read = cluster.ask("s0b", "get x0")?;
        cluster.run(50 * DELAY_US)?;
        let found = Answer::Committed(vec![(0, Output::String("a".into()))]);
        assert_eq!(cluster.world.reply(read), Some(&Ok(found)), "after {half_delays}");
    }
    Ok(())
}

/// A leader has been replaced without knowing it, and its next message to a follower is a read index request.
#[test]
fn a_deposed_leader_asks_its_old_follower_for_a_read_index() -> TestResult {
    let (mut cluster, old) = (TestCluster::new(settings(1))?, node("s0a")?);
    for follower in [node("s0b")?, node("s0c")?] {
        cluster.world.cut(old, follower, 400 * DELAY_US);
        cluster.world.cut(follower, old, 400 * DELAY_US);
    }
    cluster.run(350 * DELAY_US)?;
    let transferee =
        cluster.world.leader(0).filter(|&transferee| transferee != old).ok_or("nobody takes over")?;
    cluster.world.cut(transferee, old, 200 * DELAY_US);
    let write = cluster.ask("s0b", "set x0 new")?;
    cluster.run(50 * DELAY_US)?;
    cluster.committed_after_us(write)?;
    cluster.ask("s0a", "get x0")?;
    cluster.run(500 * DELAY_US)?;
    Ok(cluster.world.check_history()?)
}

/// Only the old leader and `s1b` have saved the clock of a final timestamp. `s1c` is elected, and must learn it from the promise.
#[test]
fn a_new_leader_starts_above_the_clocks_of_its_voters() -> TestResult {
    let mut cluster = TestCluster::new(Settings { reservation_us: 0, ..settings(2) })?;
    let [leader, voter, candidate] = [node("s1a")?, node("s1b")?, node("s1c")?];
    cluster.world.set_clock(node("s0a")?, 1_000_000_000);
    cluster.ask("s1a", "set x0 a, set x1 a")?;
    // It has the proposal, so that its log is as recent as the voter's.
    cluster.run_until("s1c", "[propose")?;
    cluster.world.cut(leader, candidate, 10_000 * DELAY_US);
    cluster.run_until("s0a", "knows the final timestamp")?;
    cluster.world.crash(leader, 100);
    for peer in [voter, candidate] {
        cluster.world.cut(node("s0a")?, peer, 10_000 * DELAY_US);
        cluster.world.hint_lost(peer, leader, 0);
    }
    cluster.run_until("s1c", "is elected")?;
    let ticket = cluster.ask("s1c", "set y1 a")?;
    cluster.run(600 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

/// Shard 1 loses two proposals with their leaders, so the block's timestamp rises past a write that waits for it, and falls back.
/// Shard 0 has inherited both and can abandon neither. Then it misses the vote of shard 1.
#[test]
fn a_leader_asks_for_a_lost_vote_after_a_timestamp_has_risen_and_fallen_back() -> TestResult {
    const LONG_US: u64 = 10_000_000;
    let replicas = |shard| [0, 1, 2, 3, 4].map(|replica| NodeId { shard, replica });
    let next_leader = |cluster: &mut TestCluster, old: NodeId| -> TestResult<NodeId> {
        for _ in 0..1_000 {
            cluster.run(DELAY_US)?;
            if let Some(new) = cluster.world.leader(old.shard).filter(|&new| new != old) {
                return Ok(new);
            }
        }
        Err("nobody is elected".into())
    };
    let cut_off = |cluster: &mut TestCluster, leader: NodeId| {
        replicas(1)
            .into_iter()
            .filter(|&to| to != leader)
            .for_each(|to| cluster.world.cut(leader, to, LONG_US));
    };
    let (mut cluster, first) = (TestCluster::new(Settings { replicas: 5, ..settings(3) })?, node("s1a")?);
    replicas(0).into_iter().for_each(|node| cluster.world.set_clock(node, LONG_US as i64));
    cut_off(&mut cluster, first);
    cluster.ask("s2a", "append x0 a, append x1 a")?;
    cluster.run(2 * DELAY_US)?;
    let write = cluster.ask("s2a", "append x0 b")?;
    cluster.run(3 * DELAY_US)?;
    cluster.world.transfer_leadership(node("s0a")?);
    let asker = next_leader(&mut cluster, node("s0a")?)?;
    // The next leaders of shard 1 find the new one of shard 0, but then do not hear it.
    for name in ["s1b", "s1c", "s1d", "s1e"] {
        cluster.ask(name, "get y0")?;
    }
    cluster.run(15 * DELAY_US)?;
    replicas(1).into_iter().for_each(|to| cluster.world.cut(asker, to, LONG_US));
    cluster.world.crash(first, 0);

    let second = next_leader(&mut cluster, first)?;
    cluster.world.set_clock(second, 2 * LONG_US as i64);
    cluster.run(DELAY_US)?;
    cut_off(&mut cluster, second);
    cluster.run_until(&format!("{asker:?}"), &format!("from {second:?}: proposal"))?;
    cluster.world.crash(second, 0);

    let third = next_leader(&mut cluster, second)?;
    cluster.run_until(&format!("{asker:?}"), &format!("from {third:?}: proposal"))?;
    cluster.world.heal();
    // That is when it votes.
    cluster.world.cut(third, asker, 3 * DELAY_US);
    cluster.run(LONG_US)?;
    cluster.committed_after_us(write).map(drop)
}

/// Shard 0's proposal wins under both leaders of shard 1. The second commits another append first, and its own vote is lost.
#[test]
fn a_deposed_leaders_vote_does_not_count_for_its_successors_proposal() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.set_clock(node("s0a")?, 5_000_000);
    for follower in [node("s1b")?, node("s1c")?] {
        cluster.world.cut(node("s1a")?, follower, 100 * DELAY_US);
        cluster.world.hold(node("s0b")?, follower, 250 * DELAY_US);
        cluster.world.hold(node("s0a")?, follower, 280 * DELAY_US);
    }
    let both = cluster.ask("s0b", "append x0 a, append x1 a")?;
    cluster.run(5 * DELAY_US)?;
    cluster.world.crash(node("s1a")?, 0);
    cluster.world.set_conditions(Conditions::exact(DELAY_US).losing("vote"));
    cluster.run(200 * DELAY_US)?;
    cluster.call("s1b", "append x1 b")?;
    cluster.run(150 * DELAY_US)?;
    cluster.world.set_conditions(Conditions::exact(DELAY_US));
    let lengths = cluster.wait_for(both)?;
    ensure(lengths == [Output::Integer(1), Output::Integer(2)], lengths)
}
