//! A replica that has long been silent is excluded. The first tests show what that allows. Each of the others runs the
//! case for which one rule exists, and is also what catches that rule's mutant.

use skein_protocol::Role;
use skein_sim::Disk;
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::{Shard, TEN_SECONDS};

impl Shard {
    /// Cuts the power of `a` and `b` while `c` is out of reach, and gives `a` an old disk.
    fn roll_back_while_c_is_away(&mut self, old: Disk) -> TestResult {
        self.connect(&["ab"])?;
        self.restart_from("s0a", old)?;
        self.restart("s0b", false)?;
        self.run(3_000)?;
        self.find_the_write()
    }
}

#[test]
fn two_of_three_restart_by_themselves_whichever_disk_is_old() -> TestResult {
    for (dead, stale, other) in [("s0a", "s0b", "s0c"), ("s0c", "s0a", "s0b"), ("s0c", "s0b", "s0a")] {
        let mut shard = Shard::new(3)?;
        let before_the_exclusion = shard.back_up(stale)?;
        shard.lose(&[dead])?;
        shard.write(other)?;
        shard.restart_from(stale, before_the_exclusion)?;
        shard.restart(other, false)?;
        shard.run(2_000)?;
        shard.read_the_write(stale)?;
        // A peer that runs has every commit, so one at a time they can even do without their disks.
        for name in [stale, other] {
            shard.restart(name, true)?;
            shard.run(400)?;
            shard.read_the_write(name)?;
        }
    }
    Ok(())
}

#[test]
fn five_bear_a_power_cut_with_one_or_two_missing() -> TestResult {
    for (dead, alive) in
        [(&["s0a"][..], &["s0b", "s0c", "s0d", "s0e"][..]), (&["s0a", "s0b"], &["s0c", "s0d", "s0e"])]
    {
        let mut shard = Shard::new(5)?;
        let old = [shard.back_up("s0d")?, shard.back_up("s0e")?];
        shard.lose(dead)?;
        shard.write("s0c")?;
        ["s0d", "s0e"].into_iter().zip(old).try_for_each(|(name, disk)| shard.restart_from(name, disk))?;
        alive.iter().try_for_each(|name| shard.restart(name, false))?;
        shard.run(2_000)?;
        shard.read_the_write("s0e")?;
    }
    Ok(())
}

#[test]
fn a_replica_that_is_back_stands_in_for_the_next_that_fails() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.lose(&["s0c"])?;
    shard.write("s0a")?;
    shard.restart("s0c", false)?;
    shard.run(100)?;
    shard.0.world.crash(node("s0a")?, 0);
    shard.run(400)?;
    shard.read_the_write("s0c")
}

#[test]
fn an_empty_disk_does_not_trust_one_that_may_be_old() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.lose(&["s0c"])?;
    shard.restart("s0a", true)?;
    shard.restart("s0b", false)?;
    shard.run(5_000)?;
    ensure(shard.is_recovering("s0a")? && shard.is_recovering("s0b")?, "one disk is trusted")
}

#[test]
fn an_operator_can_put_an_excluded_replica_in_the_place_of_a_dead_one() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.lose(&["s0c"])?;
    shard.write("s0a")?;
    shard.0.world.crash(node("s0a")?, 0);
    shard.restart("s0c", false)?;
    shard.run(2_000)?;
    ensure(shard.0.world.leader(0).is_none(), "a leader")?;
    shard.0.world.unsafe_recover(0, [0].into_iter().collect());
    shard.run(1_000)?;
    shard.read_the_write("s0c")
}

/// `a` tries to exclude `c`, and only gets as far as `b`'s promise. Then `c` is back, and commits with `b`.
#[test]
fn an_exclusion_is_never_established() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    shard.run(6_000)?;
    let old = shard.back_up("s0b")?;
    shard.0.run_until("s0b", "-c, log up to")?;
    shard.connect(&["bc"])?;
    shard.run(400)?;
    shard.write("s0b")?;
    shard.connect(&["ab"])?;
    shard.restart_from("s0b", old)?;
    shard.restart("s0a", false)?;
    shard.run(3_000)?;
    shard.find_the_write()
}

#[test]
fn a_readmitted_replica_commits_with_one_peer() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    shard.run(TEN_SECONDS)?;
    let old = shard.back_up("s0a")?;
    shard.connect(&["abc"])?;
    shard.run(100)?;
    shard.connect(&["ac"])?;
    shard.write("s0a")?;
    shard.roll_back_while_c_is_away(old)
}

/// `c` has heard everything, and is itself heard again just as `b` goes.
fn an_excluded_replica_meets_only(leader: Role) -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.cut("c", "ab")?;
    shard.run(TEN_SECONDS)?;
    let old = shard.back_up("s0a")?;
    shard.connect(&["ac"])?;
    if leader == Role::Follower {
        shard.run(1_000)?;
    }
    let write = shard.0.ask("s0a", "set x0 a")?;
    shard.run(400)?;
    match shard.0.committed_after_us(write) {
        Ok(_) => shard.roll_back_while_c_is_away(old),
        Err(_) => Ok(()),
    }
}

#[test]
fn an_excluded_replica_meets_only_the_leader() -> TestResult {
    an_excluded_replica_meets_only(Role::Leader)
}

#[test]
fn an_excluded_replica_meets_only_a_candidate() -> TestResult {
    an_excluded_replica_meets_only(Role::Follower)
}

/// s0a heard nobody at the end of its first term. That must not count when it leads again.
#[test]
fn a_silence_from_an_earlier_term_excludes_nobody() -> TestResult {
    for (away, other) in [("s0b", "s0c"), ("s0c", "s0b")] {
        let mut cluster = TestCluster::new(settings(1))?;
        for peer in [node(away)?, node(other)?] {
            cluster.world.cut(node("s0a")?, peer, 500 * DELAY_US);
            cluster.world.cut(peer, node("s0a")?, 500 * DELAY_US);
        }
        cluster.run(1_000 * DELAY_US)?;
        ensure(cluster.world.leader(0) != Some(node("s0a")?), "that it still leads")?;
        cluster.run(28_000 * DELAY_US)?;
        cluster.run_until("s0a", "(Campaigned")?;
        cluster.world.pause(node(away)?, 2_000 * DELAY_US);
        cluster.run(1_000 * DELAY_US)?;
        ensure(!has_excluded(&cluster), away)?;
    }
    Ok(())
}

#[test]
fn a_dead_peer_is_excluded_in_time_although_the_lead_moves() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.world.crash(node("s0c")?, 0);
    cluster.run(6_000 * DELAY_US)?;
    cluster.world.transfer_leadership(node("s0a")?);
    cluster.run(2_000 * DELAY_US)?;
    ensure(cluster.world.leader(0) == Some(node("s0b")?), cluster.world.leader(0))?;
    let excluded = cluster.world.status(node("s0a")?).ok_or("it is down")?.excluded;
    ensure(excluded.contains(2), excluded)
}

/// The followers' disks are slow, so the election takes most of a second. The seven seconds include that.
#[test]
fn a_leaders_silence_counts_during_the_failover() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.world.pause(node("s0a")?, 60_000 * DELAY_US);
    for name in ["s0b", "s0c"] {
        cluster.world.stall(node(name)?, Device::Log, 950 * DELAY_US);
    }
    cluster.run(900 * DELAY_US)?;
    ensure(!cluster.lines.iter().any(|line| line.text.starts_with("(Elected")), "a quick failover")?;
    cluster.run(6_000 * DELAY_US)?;
    ensure(!has_excluded(&cluster), "an early exclusion")?;
    cluster.run(400 * DELAY_US)?;
    let excluded = cluster.world.status(node("s0b")?).ok_or("it is down")?.excluded;
    ensure(excluded.contains(0), excluded)
}

/// The followers hear nothing for 20 s, through no fault of their leader. That is paused just as they come back.
#[test]
fn a_follower_that_was_cut_off_or_paused_does_not_blame_its_leader() -> TestResult {
    for is_paused in [false, true] {
        let mut cluster = TestCluster::new(settings(1))?;
        for (name, other) in [("s0b", "s0c"), ("s0c", "s0b")] {
            if is_paused {
                cluster.world.pause(node(name)?, 20_000 * DELAY_US);
            }
            cluster.world.cut(node("s0a")?, node(name)?, 20_000 * DELAY_US);
            cluster.world.cut(node(other)?, node(name)?, 20_000 * DELAY_US);
        }
        cluster.run(19_990 * DELAY_US)?;
        cluster.world.pause(node("s0a")?, 60_000 * DELAY_US);
        cluster.run(6_500 * DELAY_US)?;
        ensure(!has_excluded(&cluster), "an early exclusion")?;
        cluster.run(1_000 * DELAY_US)?;
        ensure(has_excluded(&cluster), "no exclusion")?;
    }
    Ok(())
}

/// s0c cannot ack, because it waits for s0b. But it answers every heartbeat, however far apart those are.
#[test]
fn the_time_between_idle_heartbeats_is_no_silence() -> TestResult {
    let mut settings = settings(1);
    settings.timing.idle_heartbeat_us = 2 * settings.timing.exclusion_us;
    let mut cluster = TestCluster::new(settings)?;
    cluster.world.cut(node("s0b")?, node("s0c")?, 60_000 * DELAY_US);
    cluster.world.crash(node("s0c")?, 0);
    cluster.world.start(node("s0c")?);
    cluster.run(40_000 * DELAY_US)?;
    ensure(!has_excluded(&cluster), "an exclusion")
}

fn has_excluded(cluster: &TestCluster) -> bool {
    cluster.lines.iter().any(|line| line.text.starts_with("(Excluded"))
}
