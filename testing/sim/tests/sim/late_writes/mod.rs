//! A write without a token takes effect soon or never, because its client may have gone on to later writes.

mod deadlines;
mod fast_clocks;
mod patience;
mod refusals;
mod stamps;

use skein_data::{Answer, Output};
use skein_protocol::Ticket;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000 * DELAY_US;

/// The client of `abandoned` gives up after 3 s, and writes again through s1b. The fault ends a second after that.
fn check_later_write_stays(mut cluster: TestCluster, abandoned: Ticket) -> TestResult {
    cluster.run(3 * SECOND_US)?;
    let later = cluster.ask("s1b", "set x0 new")?;
    cluster.run(5 * SECOND_US)?;
    cluster.committed_after_us(later)?;
    let read = cluster.ask("s1b", "get x0")?;
    cluster.run(SECOND_US)?;
    let replies = [abandoned, read].map(|ticket| cluster.world.reply(ticket));
    let new = Ok(Answer::Committed(vec![(0, Output::String("new".into()))]));
    ensure(matches!(replies[0], Some(Err(_))) && replies[1] == Some(&new), replies)
}

/// Holds back all that s1c sends to shard 0, so that it cannot ask for another leader either.
fn hold_links(cluster: &mut TestCluster, for_us: u64) -> TestResult {
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.hold(node("s1c")?, node(name)?, for_us);
    }
    Ok(())
}

#[test]
fn a_leader_that_was_cut_off_does_not_resend_its_write() -> TestResult {
    let (mut cluster, leader) = (TestCluster::new(settings(2))?, node("s0a")?);
    for other in cluster.world.nodes().filter(|&other| other != leader) {
        cluster.world.cut(leader, other, 4 * SECOND_US);
        cluster.world.cut(other, leader, 4 * SECOND_US);
    }
    let abandoned = cluster.ask("s0a", "set x0 old")?;
    check_later_write_stays(cluster, abandoned)
}

#[test]
fn a_node_that_was_paused_does_not_resend_its_write() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.cut(node("s1c")?, node("s0a")?, 10 * DELAY_US);
    let abandoned = cluster.ask("s1c", "set x0 old")?;
    cluster.run(5 * DELAY_US)?;
    cluster.world.pause(node("s1c")?, 4 * SECOND_US);
    check_later_write_stays(cluster, abandoned)
}

#[test]
fn a_write_that_a_link_has_held_back_is_refused() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    hold_links(&mut cluster, 4 * SECOND_US)?;
    let abandoned = cluster.ask("s1c", "set x0 old")?;
    check_later_write_stays(cluster, abandoned)
}

#[test]
fn a_write_that_has_committed_is_not_refused_however_late_its_node_asks() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.cut(node(name)?, node("s1c")?, 4 * SECOND_US);
    }
    let ticket = cluster.ask("s1c", "set x0 a")?;
    cluster.run(6 * SECOND_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

/// Shard 0 twice hears nothing of shard 1 for a while. The first time makes that seem distant.
#[test]
fn a_write_does_not_land_late_because_a_shard_once_seemed_distant() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    let write_unheard = |cluster: &mut TestCluster, steps, for_us| {
        for from in ["s1a", "s1b", "s1c"] {
            for to in ["s0a", "s0b", "s0c"] {
                cluster.world.hold(node(from)?, node(to)?, for_us);
            }
        }
        cluster.ask("s2b", steps)
    };
    cluster.call("s2b", "set y0 a, set y1 a")?;
    write_unheard(&mut cluster, "set y0 b, set y1 b", 300 * DELAY_US)?;
    cluster.run(5 * SECOND_US)?;
    let abandoned = write_unheard(&mut cluster, "set x0 old, set x1 old", 2_500 * DELAY_US)?;
    cluster.run(2_100 * DELAY_US)?;
    let found = cluster.call("s0b", "get x0")?;
    cluster.run(3 * SECOND_US)?;
    ensure(cluster.call("s0b", "get x0")? == found, (found, cluster.world.reply(abandoned)))
}

#[test]
fn a_large_write_has_time_to_cross_a_slow_link() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    hold_links(&mut cluster, 2 * SECOND_US)?;
    let ticket = cluster.ask("s1c", &format!("set x0 {}", "v".repeat(500_000)))?;
    cluster.run(6 * SECOND_US)?;
    let reply = cluster.world.reply(ticket);
    ensure(matches!(reply, Some(Ok(Answer::Committed(_)))), reply)
}

#[test]
fn a_time_that_stood_still_does_not_make_a_late_write_look_new() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let replicas = [node("s0a")?, node("s0b")?, node("s0c")?];
    cluster.ask("s1c", "set x0 a")?;
    cluster.run(50 * DELAY_US)?;
    replicas.into_iter().for_each(|replica| cluster.world.crash(replica, 0));
    cluster.run(4 * SECOND_US)?;
    replicas.into_iter().for_each(|replica| cluster.world.start(replica));
    cluster.run(SECOND_US / 2)?;
    // A read shows s1c that the shard has a leader, but not its time.
    cluster.ask("s1c", "get x0")?;
    cluster.run(SECOND_US / 10)?;
    hold_links(&mut cluster, 4 * SECOND_US)?;
    let abandoned = cluster.ask("s1c", "set x0 old")?;
    check_later_write_stays(cluster, abandoned)
}

#[test]
fn a_wrong_wall_clock_refuses_nothing() -> TestResult {
    for offset_us in [-3_600_000_000, 3_600_000_000] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.world.set_clock(node("s1c")?, offset_us);
        let ticket = cluster.ask("s1c", "set x0 a")?;
        cluster.run(SECOND_US)?;
        let took_us = cluster.committed_after_us(ticket)?;
        ensure(took_us <= 3 * DELAY_US, took_us)?;
    }
    Ok(())
}

/// s0a has proposed two large writes, and has yet to log them, when the fence of a restarted peer makes it campaign.
fn fence_unlogged_writes() -> TestResult<(TestCluster, Ticket)> {
    let mut settings = settings(2);
    settings.timing.pace_us = 4 * DELAY_US;
    let mut cluster = TestCluster::new(settings)?;
    let (leader, restarted) = (node("s0a")?, node("s0c")?);
    cluster.world.crash(restarted, 0);
    cluster.world.start(restarted);
    cluster.run_until("s0c", "from s0a")?;
    cluster.world.hold(restarted, leader, 7 * DELAY_US);
    cluster.world.hold(node("s0b")?, leader, 9 * DELAY_US);
    cluster.run(2 * DELAY_US)?;
    // The round for this one stays unacknowledged, so the next one waits.
    cluster.ask("s1c", "set z0 a")?;
    cluster.run(DELAY_US / 2)?;
    // The throttle holds the last write back behind this one, also after the election.
    cluster.ask("s1c", &format!("set y0 {}", "v".repeat(270_000)))?;
    let ticket = cluster.ask("s1c", &format!("set x0 {}", "v".repeat(20_000)))?;
    cluster.run(5 * DELAY_US)?;
    Ok((cluster, ticket))
}

#[test]
fn a_write_that_is_kept_across_a_fence_keeps_its_limit() -> TestResult {
    let (mut cluster, abandoned) = fence_unlogged_writes()?;
    cluster.world.pause(node("s0a")?, 4 * SECOND_US);
    cluster.run(4 * SECOND_US)?;
    let later = cluster.ask("s0a", "set x0 new")?;
    cluster.run(SECOND_US)?;
    let read = cluster.ask("s1b", "get x0")?;
    cluster.run(SECOND_US)?;
    cluster.committed_after_us(later)?;
    let new = Ok(Answer::Committed(vec![(0, Output::String("new".into()))]));
    ensure(cluster.world.reply(read) == Some(&new), "the abandoned write")?;
    ensure(matches!(cluster.world.reply(abandoned), Some(Err(_))), cluster.world.reply(abandoned))
}

#[test]
fn a_fence_alone_refuses_no_write() -> TestResult {
    let (mut cluster, ticket) = fence_unlogged_writes()?;
    cluster.run(SECOND_US)?;
    cluster.committed_after_us(ticket)?;
    let attempts =
        cluster.lines.iter().filter(|line| line.text.starts_with(&format!("multicasts #{ticket} ")));
    ensure(attempts.count() == 1, "a second attempt")
}
