//! A shard agrees to replace one server at a time.

use skein_data::{Control, Replacement, Succession};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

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
