//! A shard agrees to replace one server at a time.

use skein_data::{Control, Replacement, Succession};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::{Shard, TEN_SECONDS};

const NODES: [&str; 3] = ["s0a", "s0b", "s0c"];

fn claim(version: u32, replica: u8, generation: u64) -> Succession {
    Succession {
        version,
        claim: Some(Replacement { replica, generation, server: "new".into(), is_of_healer: true }),
    }
}

fn send(cluster: &mut TestCluster, from: &str, next: &Succession, delays: u64) -> TestResult {
    cluster.world.restore(node(from)?, Control::succession(0, next.clone()));
    cluster.run(delays * DELAY_US)
}

fn all_have(cluster: &TestCluster, wanted: &Succession) -> TestResult {
    NODES.into_iter().try_for_each(|name| {
        let found = cluster.world.succession(node(name)?);
        ensure(found.as_ref() == Some(wanted), (name, found))
    })
}

#[test]
fn an_open_claim_gives_way_only_to_a_later_successor_in_its_place() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    for next in [claim(1, 2, 10), claim(2, 1, 11), claim(2, 2, 9)] {
        send(&mut cluster, "s0a", &next, 200)?;
        all_have(&cluster, &claim(1, 2, 10))?;
    }
    send(&mut cluster, "s0a", &claim(2, 2, 11), 200)?;
    all_have(&cluster, &claim(2, 2, 11))
}

/// For the place of `s0a`.
fn operators_claim() -> Succession {
    Succession {
        version: 1,
        claim: claim(1, 0, 10).claim.map(|it| Replacement { is_of_healer: false, ..it }),
    }
}

fn is_draining(cluster: &TestCluster, name: &str) -> TestResult<bool> {
    Ok(cluster.world.status(node(name)?).ok_or("it is down")?.is_draining)
}

#[test]
fn a_server_drains_for_as_long_as_its_place_is_claimed() -> TestResult {
    let (mut cluster, old) = (TestCluster::new(settings(1))?, node("s0a")?);
    send(&mut cluster, "s0a", &operators_claim(), 1_000)?;
    ensure(is_draining(&cluster, "s0a")? && !is_draining(&cluster, "s0b")?, "the wrong ones draining")?;
    cluster.world.crash(old, 0);
    cluster.world.start(old);
    cluster.run(20_000 * DELAY_US)?;
    cluster.call("s0b", "set x0 a")?;
    ensure(is_draining(&cluster, "s0a")? && cluster.world.leader(0) != Some(old), "it back in service")?;
    send(&mut cluster, "s0b", &Succession { version: 2, claim: None }, 1_000)?;
    ensure(!is_draining(&cluster, "s0a")?, "it draining for nobody")
}

#[test]
fn a_server_that_misses_the_log_drains_by_the_latest_claims_that_it_knows() -> TestResult {
    let withdrawn = Succession { version: 2, claim: None };
    for is_told_of_the_end in [true, false] {
        let (mut cluster, old) = (TestCluster::new(settings(1))?, node("s0a")?);
        for peer in ["s0b", "s0c"] {
            cluster.world.cut(node(peer)?, old, 10_000 * DELAY_US);
            cluster.world.cut(old, node(peer)?, 10_000 * DELAY_US);
        }
        cluster.run(3_000 * DELAY_US)?;
        send(&mut cluster, "s0b", &operators_claim(), 500)?;
        ensure(!is_draining(&cluster, "s0a")?, "that it has the log")?;
        cluster.world.tell_of_claims(old, operators_claim());
        cluster.run(500 * DELAY_US)?;
        ensure(is_draining(&cluster, "s0a")?, "it in service")?;
        send(&mut cluster, "s0b", &withdrawn, 500)?;
        if is_told_of_the_end {
            cluster.world.tell_of_claims(old, withdrawn.clone());
        } else {
            cluster.run(10_000 * DELAY_US)?;
        }
        // This one was delayed.
        cluster.world.tell_of_claims(old, operators_claim());
        cluster.run(500 * DELAY_US)?;
        ensure(!is_draining(&cluster, "s0a")?, ("it draining for nobody", is_told_of_the_end))?;
    }
    Ok(())
}

#[test]
fn a_draining_server_is_given_no_seal_but_counts_as_up() -> TestResult {
    for dead in [Some("s0c"), None] {
        let (mut shard, stopping) = (Shard::new(3)?, node("s0b")?);
        send(&mut shard.0, "s0a", &operators_claim(), 500)?;
        ensure(is_draining(&shard.0, "s0a")?, "it in service")?;
        dead.into_iter().try_for_each(|name| shard.kill(name))?;
        shard.0.world.deposit_seal(stopping);
        shard.run(1_500)?;
        ensure(shard.0.world.has_seal(stopping), ("no seal", dead))?;
    }
    Ok(())
}

/// Only the old server has the write, once the leader has died.
#[test]
fn a_draining_server_leads_if_no_other_can_and_its_successor_is_silent() -> TestResult {
    for has_learner in [true, false] {
        let (mut shard, old) = (Shard::new(3)?, node("s0a")?);
        if has_learner {
            shard.0.world.start_learner(old);
            shard.run(200)?;
            shard.0.world.promote_learner(old, [0, 0]);
            shard.run(500)?;
            shard.0.world.crash(old, 0);
        } else {
            send(&mut shard.0, "s0a", &operators_claim(), 500)?;
        }
        shard.run(TEN_SECONDS)?;
        let name = if has_learner { "s0z" } else { "s0a" };
        let (leader, other) =
            if shard.0.world.leader(0) == Some(node("s0b")?) { ("s0b", "s0c") } else { ("s0c", "s0b") };
        for from in [leader, name] {
            shard.0.world.cut(node(from)?, node(other)?, 500 * DELAY_US);
        }
        shard.write(leader)?;
        shard.0.world.crash(node(leader)?, 0);
        shard.run(TEN_SECONDS)?;
        ensure(is_draining(&shard.0, name)?, "it back in service")?;
        shard.read_the_write(other)?;
    }
    Ok(())
}

#[test]
fn a_change_that_was_checked_before_another_is_refused() -> TestResult {
    let (mut cluster, closed) = (TestCluster::new(settings(1))?, Succession { version: 2, claim: None });
    for next in [claim(1, 2, 10), closed.clone(), claim(1, 1, 11)] {
        send(&mut cluster, "s0b", &next, 200)?;
    }
    all_have(&cluster, &closed)?;
    for next in [claim(3, 1, 12), closed] {
        send(&mut cluster, "s0b", &next, 200)?;
    }
    all_have(&cluster, &claim(3, 1, 12))
}

#[test]
fn one_of_two_claims_wins_whenever_the_leader_dies_and_outlives_a_power_cut() -> TestResult {
    for delays in 0..6 {
        let mut cluster = TestCluster::new(settings(1))?;
        send(&mut cluster, "s0a", &claim(1, 1, 10), delays)?;
        let seen = cluster.world.succession(node("s0a")?).filter(|it| it.claim.is_some());
        cluster.world.crash(node("s0a")?, 0);
        cluster.run(1_000 * DELAY_US)?;
        send(&mut cluster, "s0b", &claim(1, 2, 11), 200)?;
        let won = seen.or(cluster.world.succession(node("s0b")?)).unwrap_or_default();
        ensure(won.claim.is_some(), &won)?;
        NODES.into_iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
        NODES.into_iter().try_for_each(|name| node(name).map(|node| cluster.world.start(node)))?;
        cluster.run(3_000 * DELAY_US)?;
        all_have(&cluster, &won)?;
    }
    Ok(())
}
