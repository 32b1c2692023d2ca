//! Leadership transfer. Leadership returns to a shard's preferred leader, but never often.

use skein_sim::world::World;

use crate::cluster::{DELAY_US, TestCluster, TestResult, node, settings};

const SECOND_US: u64 = 1_000_000;

/// Restarts the first replica, and calls `meddle` once a second for `for_s`. Returns the seconds at which it has led.
fn watch(for_s: u64, meddle: impl Fn(&mut World, u64) -> TestResult) -> TestResult<Vec<u64>> {
    let (mut world, first) = (TestCluster::new(settings(1))?.world, node("s0a")?);
    let mut led_s = Vec::new();
    world.crash(first, 0);
    for at_s in 1..=for_s {
        world.run_until(at_s * SECOND_US)?;
        world.take_trace();
        assert!(world.leader(0).is_some(), "no leader at {at_s} s");
        led_s.extend((world.leader(0) == Some(first)).then_some(at_s));
        world.start(first);
        meddle(&mut world, at_s)?;
    }
    Ok(led_s)
}

#[test]
fn a_first_replica_that_is_well_again_gets_the_lead_after_half_a_minute() -> TestResult {
    assert_eq!(watch(40, |_, _| Ok(()))?, (32..=40).collect::<Vec<_>>());
    Ok(())
}

#[test]
fn one_that_stalls_now_and_then_never_does() -> TestResult {
    let stall = |world: &mut World, at_s| {
        world.pause(node("s0a")?, if at_s % 20 == 0 { SECOND_US / 4 } else { 0 });
        Ok(())
    };
    assert!(watch(100, stall)?.is_empty());
    Ok(())
}

#[test]
fn one_that_crashes_whenever_it_leads_gets_it_ever_more_rarely() -> TestResult {
    let crash = |world: &mut World, _| {
        let first = node("s0a")?;
        world
            .leader(0)
            .into_iter()
            .filter(|&leader| leader == first)
            .for_each(|leader| world.crash(leader, 0));
        Ok(())
    };
    // Either follower may succeed it, and each doubles its own wait. Without that there would be thirty.
    let led_s = watch(1_000, crash)?;
    assert!((4..=8).contains(&led_s.len()), "{led_s:?}");
    Ok(())
}

#[test]
fn another_shard_finds_the_transferee_as_soon_as_it_leads() -> TestResult {
    let mut waits = Vec::new();
    for after_delays in 0..10 {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.run(after_delays * DELAY_US)?;
        let ticket = cluster.ask("s1a", "set x0 a, set x1 a")?;
        cluster.run(200 * DELAY_US)?;
        waits.push(cluster.committed_after_us(ticket)? / DELAY_US);
    }
    assert!(waits.iter().all(|&delays| delays <= 10), "{waits:?}");
    Ok(())
}
