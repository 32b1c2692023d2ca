//! Message delays, counted exactly, under both orders.

use skein_protocol::{Order, Settings};

use crate::cluster::{DELAY_US, TestCluster, TestResult, node, settings};

/// How far shard 1's leader's clock is ahead of shard 0's.
const SKEWS_US: [i64; 5] = [-20_000, -700, 0, 700, 20_000];

fn variants(shards: u16) -> impl Iterator<Item = Settings> {
    let usual = settings(shards);
    [Order::ConflictAware, Order::Total].into_iter().map(move |order| Settings { order, ..usual.clone() })
}

/// The time to the answer, and to the delivery at each of the two leaders.
fn waits_us(cluster: &TestCluster, ticket: u64) -> TestResult<[u64; 3]> {
    let delivered = |leader| cluster.delivered_after_us(ticket, leader);
    Ok([cluster.committed_after_us(ticket)?, delivered("s0a")?, delivered("s1a")?])
}

#[test]
fn a_transaction_is_answered_and_delivered_in_exactly_three_delays() -> TestResult {
    for settings in variants(3) {
        // A follower of a destination, and a leader and a follower elsewhere.
        for (delegate, skew_us) in
            ["s0b", "s2a", "s2c"].into_iter().flat_map(|d| SKEWS_US.map(|skew| (d, skew)))
        {
            let mut cluster = TestCluster::new(settings.clone())?;
            cluster.world.set_clock(node("s1a")?, skew_us);
            let ticket = cluster.ask(delegate, "append x0 a, append x1 a")?;
            cluster.run(10 * DELAY_US)?;
            assert_eq!(
                waits_us(&cluster, ticket)?,
                [3 * DELAY_US; 3],
                "{delegate}, {skew_us} us, {settings:?}"
            );
        }
    }
    Ok(())
}

/// Delegates that lead no destination, so that every part takes one delay.
const ELSEWHERE: &[[&str; 2]] = &[["s2a", "s2b"], ["s0b", "s1c"]];

/// A leader's own part reaches it at once, so two transactions can reach the leaders in opposite orders.
const AT_LEADERS: &[[&str; 2]] = &[["s0a", "s1a"], ["s0a", "s2a"], ["s2a", "s1a"], ["s2a", "s0a"]];

const CONFLICTING: [[&str; 2]; 2] = [
    ["append x0 a, append x1 a", "append x0 b, append x1 b"],
    ["append x0 a, append x1 a", "append x0 b, append y1 b"],
];

/// The longest that either of two transactions waits, whenever the second is sent.
fn longest_wait_us(
    settings: &Settings,
    pair: [&str; 2],
    delegates: &[[&str; 2]],
    skews_us: &[i64],
) -> TestResult<u64> {
    let mut longest_us = 0;
    for (delegates, &skew_us) in delegates.iter().flat_map(|two| skews_us.iter().map(move |skew| (two, skew)))
    {
        for offset_us in (0..=4 * DELAY_US).step_by(125) {
            let mut cluster = TestCluster::new(settings.clone())?;
            cluster.world.set_clock(node("s1a")?, skew_us);
            let first = cluster.ask(delegates[0], pair[0])?;
            cluster.run(offset_us)?;
            let second = cluster.ask(delegates[1], pair[1])?;
            cluster.run(12 * DELAY_US)?;
            cluster.world.check_history()?;
            let waits_us = waits_us(&cluster, first)?.into_iter().chain(waits_us(&cluster, second)?);
            longest_us = waits_us.fold(longest_us, u64::max);
        }
    }
    Ok(longest_us)
}

#[test]
fn two_that_conflict_take_at_most_five_delays() -> TestResult {
    for (settings, pair) in variants(3).flat_map(|settings| CONFLICTING.map(|pair| (settings.clone(), pair)))
    {
        for (delegates, skews_us) in [(ELSEWHERE, &SKEWS_US[..]), (AT_LEADERS, &[0])] {
            let longest_us = longest_wait_us(&settings, pair, delegates, skews_us)?;
            let is_right = (3 * DELAY_US + 1..=5 * DELAY_US).contains(&longest_us);
            assert!(is_right, "{longest_us} us from {delegates:?}, {settings:?}");
        }
    }
    Ok(())
}

/// A leader whose clock is behind proposes low until it hears the other's proposal. Its own client's part takes no
/// time to reach it, and so can slip in one delay later than anybody else's.
#[test]
fn a_leader_with_a_slow_clock_that_is_a_delegate_too_can_add_less_than_one_more() -> TestResult {
    for (settings, pair) in variants(3).flat_map(|settings| CONFLICTING.map(|pair| (settings.clone(), pair)))
    {
        let longest_us = longest_wait_us(&settings, pair, AT_LEADERS, &SKEWS_US)?;
        assert!(longest_us < 6 * DELAY_US, "{longest_us} us, {settings:?}");
    }
    Ok(())
}

#[test]
fn two_that_only_add_to_the_same_counters_do_not_wait_at_all() -> TestResult {
    for settings in variants(3).filter(|settings| settings.order == Order::ConflictAware) {
        let pair = ["require n0 >= -5, add n0 -1, add n1 1"; 2];
        let longest_us = longest_wait_us(&settings, pair, &[ELSEWHERE, AT_LEADERS].concat(), &SKEWS_US)?;
        assert_eq!(longest_us, 3 * DELAY_US, "{settings:?}");
    }
    Ok(())
}
