//! A few accounts that most transfers draw on, that run low, and that are also read, while another shard's leader fails.

use skein_protocol::NodeId;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const REQUESTS_PER_MS: usize = 6;
const BOUND_MS: u64 = 50;
const WATCHED_MS: u64 = 300;

/// A request of a hot account on shard 0 or 1, and whether it needs shard 3.
fn draw(rng: &mut fastrand::Rng) -> (String, bool) {
    let (number, shard, amount) = (rng.u64(..3), rng.u8(..4), rng.u8(1..=10));
    let (hot, cold) = (format!("hot{number}-{}", number % 2), format!("cold{}-{shard}", rng.u16(..)));
    match rng.u8(..100) {
        0..20 => (format!("get {hot}"), false),
        20..55 => (format!("add {hot} {amount}, add {cold} -{amount}"), shard == 3),
        _ => (format!("require {hot} >= {amount}, add {hot} -{amount}, add {cold} {amount}"), shard == 3),
    }
}

/// How many requests that do not need shard 3 miss the bound after its leader's failure.
fn late_bystanders(seed: u64, is_killed: bool) -> TestResult<u64> {
    let (mut cluster, mut rng) = (TestCluster::new(settings(4))?, fastrand::Rng::with_seed(seed));
    let (mut open, mut late, fault_ms, victim) = (Vec::new(), 0, 500 + seed, node("s3a")?);
    for ms in 0..fault_ms + WATCHED_MS {
        if ms == fault_ms && is_killed {
            cluster.world.crash(victim, 0);
            cluster.world.nodes().for_each(|peer| cluster.world.hint_lost(peer, victim, DELAY_US));
        } else if ms == fault_ms {
            cluster.world.pause(victim, 5_000 * DELAY_US);
        }
        for (steps, needs_victim) in Vec::from_iter((0..REQUESTS_PER_MS).map(|_| draw(&mut rng))) {
            let ticket = cluster
                .ask(&format!("{:?}", NodeId { shard: rng.u16(..3), replica: rng.u8(..3) }), &steps)?;
            open.extend((ms >= fault_ms && !needs_victim).then_some((ticket, ms)));
        }
        cluster.run(DELAY_US)?;
        cluster.lines.clear();
        let has_ended = |it: &mut (_, u64)| cluster.world.reply(it.0).is_some() || ms - it.1 >= BOUND_MS;
        for (ticket, _) in open.extract_if(.., has_ended) {
            let is_late = !matches!(cluster.world.reply(ticket), Some(Ok(_)));
            late += u64::from(is_late);
        }
    }
    Ok(late)
}

#[test]
fn bystanders_of_a_hot_account_are_served_through_another_shards_failover() -> TestResult {
    for (seed, is_killed) in (0..6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let late = late_bystanders(seed, is_killed)?;
        ensure(late <= 5, (seed, is_killed, late))?;
    }
    Ok(())
}

/// Both leaders would rather vote last.
#[test]
fn a_transfer_between_two_hot_accounts_waits_for_neither() -> TestResult {
    let (mut cluster, mut transfers) = (TestCluster::new(settings(2))?, Vec::new());
    for _ in 0..30 {
        transfers.push(cluster.ask("s0b", "add hot0 1, add hot1 -1")?);
        cluster.ask("s0a", "get hot0")?;
        cluster.ask("s1a", "get hot1")?;
        cluster.run(DELAY_US)?;
    }
    cluster.run(10 * DELAY_US)?;
    transfers.into_iter().try_for_each(|transfer| cluster.committed_after_us(transfer).map(drop))
}
