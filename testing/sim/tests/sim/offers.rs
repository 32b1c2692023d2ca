//! A decider counts the verdict of a wallet with a lifetime, but only while that is true.

use skein_data::Output;
use skein_protocol::Ticket;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Shard 1 has the wallet, and proposes the larger timestamps. Shard 0 has just had rivals at its tickets, so it decides last.
fn with_wallet(lifetime_ms: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.world.set_clock(node("s1a")?, 10_000_000);
    cluster.call("s1a", &format!("set other1 9, set another1 9, set w1 9 for {lifetime_ms}"))?;
    let rivals = [book(&mut cluster, "s0b", "other1")?, book(&mut cluster, "s0c", "another1")?];
    rivals.into_iter().try_for_each(|rival| cluster.wait_for(rival).map(drop))?;
    cluster.run(5 * DELAY_US)?;
    Ok(cluster)
}

fn book(cluster: &mut TestCluster, delegate: &str, wallet: &str) -> TestResult<Ticket> {
    let source = "redis.call('REQUIRE', KEYS[2], 'GE', 3) redis.call('ADD', KEYS[2], -3)
                  return redis.call('INCRBY', KEYS[1], 1)";
    cluster.eval(delegate, source, &["n0", wallet].map(String::from))
}

fn expect_declined(mut cluster: TestCluster, booking: Ticket) -> TestResult {
    cluster.run(1_000 * DELAY_US)?;
    let reply = cluster.world.reply(booking);
    ensure(matches!(reply, Some(Ok(_))) && cluster.number(booking).is_none(), reply)?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_decider_does_not_count_an_offer_after_its_key_has_ended() -> TestResult {
    for is_paused in [false, true] {
        let mut cluster = with_wallet(35)?;
        let booking = book(&mut cluster, "s0b", "w1")?;
        cluster.run_until("s1a", "(Offered)")?;
        match is_paused {
            true => cluster.world.pause(node("s0a")?, 25 * DELAY_US),
            false => cluster.world.hold(node("s1a")?, node("s0a")?, 25 * DELAY_US),
        }
        expect_declined(cluster, booking)?;
    }
    Ok(())
}

/// The proposal is lost with its leader. The next leader gets the part after the wallet's end, and finds it stale.
#[test]
fn nor_one_that_is_older_than_its_own_proposal() -> TestResult {
    let mut cluster = with_wallet(150)?;
    let booking = book(&mut cluster, "s2a", "w1")?;
    cluster.run_until("s2a", "answers #")?;
    // Beyond the clock that shard 0 has saved, so that the timestamp stays the same.
    cluster.world.set_clock(node("s1a")?, 20_000_000);
    for follower in [node("s0b")?, node("s0c")?] {
        cluster.world.cut(node("s0a")?, follower, 100 * DELAY_US);
        cluster.world.hold(node("s2a")?, follower, 200 * DELAY_US);
        cluster.world.hold(node("s1a")?, follower, 215 * DELAY_US);
    }
    cluster.run_until("s1a", "(Offered)")?;
    cluster.world.crash(node("s0a")?, 0);
    cluster.call("s0b", "add n0 1")?;
    expect_declined(cluster, booking)
}

/// The decider allows for a clock that is twice as fast.
#[test]
fn a_wallet_that_outlives_its_offer_is_dated() -> TestResult {
    let mut cluster = with_wallet(65)?;
    let booking = book(&mut cluster, "s0b", "w1")?;
    cluster.run_until("s1a", "(Offered)")?;
    cluster.world.hold(node("s1a")?, node("s0a")?, 30 * DELAY_US);
    cluster.run_until("s1a", "(Dated)")?;
    cluster.wait_for(booking).map(drop)
}

/// It hears nothing of the decision, while a write waits behind the booking.
#[test]
fn a_leader_stands_by_its_offer() -> TestResult {
    let mut cluster = with_wallet(60_000)?;
    let booking = book(&mut cluster, "s0b", "w1")?;
    cluster.run_until("s1a", "(Offered)")?;
    cluster.world.hold(node("s0a")?, node("s1a")?, 1_000 * DELAY_US);
    cluster.ask("s1b", "append w1 0")?;
    cluster.run(2_000 * DELAY_US)?;
    ensure(cluster.number(booking) == Some(3), cluster.world.reply(booking))?;
    ensure(cluster.call("s1b", "get w1")? == [Output::String("6".into())], "no payment")
}

#[test]
fn a_booking_is_paid_once_whenever_either_leader_fails() -> TestResult {
    for (victim, halves) in ["s0a", "s1a"].into_iter().flat_map(|it| (0..20).map(move |halves| (it, halves)))
    {
        for lifetime_ms in [40, 60_000] {
            let mut cluster = with_wallet(lifetime_ms)?;
            let booking = book(&mut cluster, "s0b", "w1")?;
            cluster.run(halves * DELAY_US / 2)?;
            cluster.world.pause(node(victim)?, 400 * DELAY_US);
            cluster.run(1_500 * DELAY_US)?;
            let sold = cluster.number(booking).unwrap_or(2).to_string();
            let left = if lifetime_ms == 40 { Output::Nil } else { Output::String("6".into()) };
            let found = cluster.call("s2a", "get n0, get w1")?;
            ensure(found == [Output::String(sold.into()), left], (victim, halves, found))?;
            cluster.world.check_history()?;
        }
    }
    Ok(())
}
