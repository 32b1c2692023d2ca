//! Partial partitions. A leader that other shards cannot reach gives way, and no other does.

use skein_protocol::NodeId;

use crate::stage::{DELAY_US, Outcome, Stage, node, settings};

const SECOND_US: u64 = 1_000_000;
const FOR_EVER_US: u64 = 100_000 * SECOND_US;

fn sever(stage: &mut Stage, one: &str, other: NodeId, for_us: u64) -> Outcome {
    stage.world.cut(node(one)?, other, for_us);
    stage.world.cut(other, node(one)?, for_us);
    Ok(())
}

fn elections(stage: &Stage) -> usize {
    stage.lines.iter().filter(|line| line.text.starts_with("is elected")).count()
}

fn expect_elections(stage: &Stage, expected: std::ops::RangeInclusive<usize>) -> Outcome {
    let count = elections(stage);
    if expected.contains(&count) { Ok(()) } else { Err(format!("there were {count} elections").into()) }
}

/// Asks for a write on shards 0 and 1, and fails unless it commits within so many message delays.
fn expect_commit(stage: &mut Stage, delegate: &str, most: u64) -> Outcome {
    let ticket = stage.ask(delegate, "set x0 a, set x1 a")?;
    stage.run(SECOND_US)?;
    match stage.committed_after_us(ticket)? / DELAY_US {
        delays if delays <= most => Ok(()),
        delays => Err(format!("it took {delays} delays").into()),
    }
}

pub fn a_leader_is_cut_off_from_other_shards() -> Outcome {
    // What is lost: all that it is sent, all that it sends, or both. If a follower is out of reach too, no majority's
    // acks get through, and the other shard depends on the leader's summary of them.
    for (deaf, mute) in [(true, true), (true, false), (false, true)] {
        for other in [None, Some("s1b"), Some("s1c")] {
            let (mut stage, leader) = (Stage::new(settings(3))?, node("s1a")?);
            for outsider in stage.world.nodes().filter(|node| node.shard != 1) {
                stage.world.cut(outsider, leader, FOR_EVER_US * u64::from(deaf));
                stage.world.cut(leader, outsider, FOR_EVER_US * u64::from(mute));
                other.iter().try_for_each(|other| sever(&mut stage, other, outsider, FOR_EVER_US))?;
            }
            expect_commit(&mut stage, "s0a", 500)?;
            // The usual half minute does not bring the lead home.
            stage.run(60 * SECOND_US)?;
            expect_elections(&stage, 1..=1)?;
        }
    }
    Ok(())
}

#[test]
fn only_the_link_between_two_leaders_is_down() -> Outcome {
    for delegate in ["s0a", "s0b", "s2a"] {
        let mut stage = Stage::new(settings(3))?;
        sever(&mut stage, "s0a", node("s1a")?, FOR_EVER_US)?;
        expect_commit(&mut stage, delegate, 500)?;
        // Each may give way to the other's complaint.
        stage.run(30 * SECOND_US)?;
        expect_elections(&stage, 1..=2)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_misses_all_the_others_is_the_one_to_give_way() -> Outcome {
    let mut stage = Stage::new(settings(4))?;
    for shard in 1..4 {
        sever(&mut stage, "s0a", NodeId { shard, replica: 0 }, FOR_EVER_US)?;
        stage.ask("s0a", &format!("set y0 a, set y{shard} a"))?;
    }
    expect_commit(&mut stage, "s1a", 500)?;
    stage.run(30 * SECOND_US)?;
    assert_ne!(stage.world.leader(0), Some(node("s0a")?));
    expect_elections(&stage, 1..=1)
}

pub fn a_delegate_is_cut_off_from_every_leader() -> Outcome {
    let mut stage = Stage::new(settings(4))?;
    for shard in 1..4 {
        sever(&mut stage, "s0b", NodeId { shard, replica: 0 }, FOR_EVER_US)?;
        stage.ask("s0b", &format!("get x{shard}"))?;
    }
    stage.run(30 * SECOND_US)?;
    expect_elections(&stage, 0..=0)
}

pub fn a_delegate_gets_through_to_the_followers_first_after_a_partition() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    for (name, for_s) in [("s1a", 12), ("s1b", 10), ("s1c", 10)] {
        sever(&mut stage, "s0b", node(name)?, for_s * SECOND_US)?;
    }
    stage.ask("s0b", "get x1")?;
    stage.run(30 * SECOND_US)?;
    expect_elections(&stage, 0..=0)
}

/// Followers that have been stalling themselves bear with a silent leader for long, and answer complainers meanwhile.
pub fn a_busy_machine_stalls_them_all_in_turn() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    for _ in 0..20 {
        for _ in 0..4 {
            stage.world.pause(node("s1b")?, 900 * DELAY_US);
            stage.world.pause(node("s1c")?, 900 * DELAY_US);
            stage.run(920 * DELAY_US)?;
        }
        stage.world.pause(node("s1a")?, 500 * DELAY_US);
        stage.ask("s0a", "set x0 a, set x1 a")?;
        stage.run(550 * DELAY_US)?;
    }
    assert!(stage.lines.iter().any(|line| line.text.contains("PassedOn")), "nobody has complained");
    expect_elections(&stage, 0..=0)
}

pub fn every_replica_is_out_of_somebodys_reach() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    let pairs = [("s0a", "s1a"), ("s0b", "s1b"), ("s0c", "s1c")];
    for (delegate, replica) in pairs {
        sever(&mut stage, delegate, node(replica)?, FOR_EVER_US)?;
    }
    for _ in 0..600 {
        pairs.iter().try_for_each(|(delegate, _)| stage.ask(delegate, "get x1").map(drop))?;
        stage.run(SECOND_US)?;
        stage.lines.retain(|line| line.text.starts_with("is elected"));
    }
    // Each gives way at once, and then after one, three and seven minutes.
    expect_elections(&stage, 2..=12)
}

#[test]
fn a_leader_that_other_shards_cannot_reach_gives_way_to_one_that_they_can() -> Outcome {
    a_leader_is_cut_off_from_other_shards()
}

#[test]
fn a_complainer_that_is_cut_off_itself_unseats_nobody() -> Outcome {
    a_delegate_is_cut_off_from_every_leader()?;
    a_delegate_gets_through_to_the_followers_first_after_a_partition()
}

#[test]
fn a_leader_that_was_only_stalled_stays() -> Outcome {
    a_busy_machine_stalls_them_all_in_turn()
}

#[test]
fn where_no_leader_pleases_everybody_the_lead_moves_ever_more_rarely() -> Outcome {
    every_replica_is_out_of_somebodys_reach()
}
