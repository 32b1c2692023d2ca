//! Sales with hot keys on a second shard, which lends them to the decider.

use skein_data::{Level, parse_integer, slot_of};
use skein_protocol::{Mark, MoveOrder, Order, Settings};
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::contention::Crowd;
use crate::hot_sales::{is_fast, is_fast_after, sale};

const SECOND_LEG: &str = "assert(redis.call('INCRBY', KEYS[3], 1) > 0)";

#[test]
fn all_buyers_may_write_their_seats_to_one_key() -> TestResult {
    for line in [
        "redis.call('XADD', KEYS[3], 'MAXLEN', '~', 100, '*', 'seat', seat)",
        "redis.call('LPUSH', KEYS[3], seat) redis.call('LTRIM', KEYS[3], 0, 99)",
        "redis.call('HSET', KEYS[3], seat, KEYS[2])",
        "redis.call('SET', KEYS[3], 'the same for all')",
    ] {
        is_fast(&sale(line), 10)?;
    }
    Ok(())
}

#[test]
fn a_journey_may_have_two_popular_legs() -> TestResult {
    is_fast(&sale(SECOND_LEG), 9)?;
    is_fast(&sale("redis.call('HSET', KEYS[3] .. 'seats', redis.call('INCRBY', KEYS[3], 1), KEYS[2])"), 9)?;
    is_fast(&sale("redis.call('RPUSH', KEYS[3], seat) assert(redis.call('LPOP', KEYS[3]))"), 13)?;
    is_fast_after("set wallet 9000 for 60000, set n0 0 for 60000, set n1 0 for 60000", &sale(SECOND_LEG), 12)
}

#[test]
fn nothing_is_lent_before_its_level() -> TestResult {
    let crowd = Crowd::at(Level::OLDEST, &sale(SECOND_LEG), 9, "set wallet 900")?.sell(100, 200)?;
    ensure(crowd.times(Mark::Lent) == 0 && crowd.times(Mark::TurnGranted) > 0, "a loan")
}

/// Runs until the nodes know which keys are hot, and then for some more `delays`.
fn start_chain(crowd: &mut Crowd, delays: u64) -> TestResult {
    for _ in 0..300 {
        crowd.run(1, true)?;
        if crowd.times(Mark::ChainFollowed) >= 10 {
            return crowd.run(delays, true);
        }
    }
    Err("no chain".into())
}

/// Buyers of two legs, some of whom run out of money, beside readers and writers of the second. `fault` comes after `delays`.
fn journeys(delays: u64, fault: impl FnOnce(&mut Crowd) -> TestResult) -> TestResult {
    let source =
        sale("redis.call('RPUSH', KEYS[3] .. 'outbox', redis.call('INCRBY', KEYS[3], 1) .. ' ' .. seat)");
    let mut crowd = Crowd::new(&source, 9, "set wallet 30")?;
    crowd.sharing = 3;
    start_chain(&mut crowd, delays)?;
    fault(&mut crowd)?;
    for request in ["get n0", "get n1", "get n0, get n1", "add n1 1"].repeat(3) {
        crowd.cluster.ask("s2c", request)?;
        crowd.run(5, true)?;
    }
    crowd.run(700, false)?;
    crowd.cluster.call("s2c", "get n0, get n1")?;
    crowd.cluster.world.check_history()?;
    Ok(())
}

#[test]
fn a_chain_outlasts_the_failure_of_any_leader_at_any_instant() -> TestResult {
    for (shard, delays) in (0..3).flat_map(|shard| (0..10).map(move |delays| (shard, delays))) {
        let [leader, one, other] = ["a", "b", "c"].map(|replica| node(&format!("s{shard}{replica}")));
        let (leader, followers) = (leader?, [one?, other?]);
        for way in 0..3 {
            let outcome = journeys(delays, |Crowd { cluster, .. }| {
                match way {
                    0 => cluster.world.crash(leader, 0),
                    1 => cluster.world.pause(leader, 300 * DELAY_US),
                    _ => followers.iter().for_each(|&it| cluster.world.cut(leader, it, 300 * DELAY_US)),
                }
                Ok(())
            });
            outcome.map_err(|error| format!("{leader:?}, {delays}, {way}: {error}"))?;
        }
    }
    Ok(())
}

/// Buyers have their answers, and the lender has yet to hear of them.
#[test]
fn a_read_at_the_lender_waits_for_the_whole_chain() -> TestResult {
    for delays in 30..40 {
        let mut crowd = Crowd::new(&sale(SECOND_LEG), 27, "set wallet 900")?;
        start_chain(&mut crowd, delays)?;
        crowd.cluster.world.hold(node("s0a")?, node("s1a")?, 15 * DELAY_US);
        crowd.run(12, false)?;
        let (sold, read) = (crowd.answers.len(), crowd.cluster.ask("s1a", "get n1")?);
        let found = crowd.cluster.wait_for(read)?;
        let count = found[0].string().and_then(|count| parse_integer(count));
        ensure(count >= Some(sold as i64), (delays, sold, count))?;
    }
    Ok(())
}

/// Some scripts push to their wallets, so their first runs are stale on a shard that lends nothing.
#[test]
fn a_chain_goes_on_past_a_script_that_is_stale_elsewhere() -> TestResult {
    let source = sale(&format!("{SECOND_LEG} redis.call('RPUSH', KEYS[2], seat)"));
    journeys(0, |crowd| {
        for delegate in crowd.delegates {
            crowd.cluster.eval(delegate, &source, &["n0", "w5_2", "n1"].map(String::from))?;
        }
        Ok(())
    })
}

/// The next leader of shard 1 adds to the second leg before it gets the sale that its predecessor has lent for.
#[test]
fn a_decider_takes_no_loan_of_a_deposed_leader() -> TestResult {
    let mut crowd = Crowd::new(&sale(SECOND_LEG), 27, "set wallet 900")?;
    start_chain(&mut crowd, 30)?;
    // By then shard 1 no longer votes late for the sake of reads, and the keys are still known to be hot.
    crowd.run(700, false)?;
    crowd.cluster.lines.clear();
    let cluster = &mut crowd.cluster;
    for follower in [node("s1b")?, node("s1c")?] {
        cluster.world.cut(node("s1a")?, follower, 100 * DELAY_US);
        cluster.world.hold(node("s0b")?, follower, 300 * DELAY_US);
        cluster.world.hold(node("s0a")?, follower, 500 * DELAY_US);
    }
    let late = cluster.eval("s0b", &sale(SECOND_LEG), &["n0", "w0_1", "n1"].map(String::from))?;
    cluster.run(5 * DELAY_US)?;
    ensure(cluster.lines.iter().any(|line| line.text.contains("loan for")), "no loan")?;
    cluster.world.crash(node("s1a")?, 0);
    cluster.run(250 * DELAY_US)?;
    cluster.call("s1b", "add n1 100")?;
    cluster.wait_for(late)?;
    cluster.run(700 * DELAY_US)?;
    Ok(cluster.world.check_history()?)
}

/// No request has lost a conflict yet, and each node sends a hundred at once.
#[test]
fn a_sudden_crowd_for_two_legs_is_served_without_a_refusal() -> TestResult {
    for line in [SECOND_LEG, "redis.call('RPUSH', KEYS[3], seat)"] {
        let mut crowd = Crowd::new(&sale(line), 900, "set wallet 900")?;
        crowd.run(600, false)?;
        let longest = crowd.answers.iter().map(|(.., waited_us)| waited_us / DELAY_US).max();
        let sold = crowd.answers.iter().filter(|(_, seat, _)| seat.is_some()).count();
        println!("{sold} {longest:?}");
        ensure(sold == 900 && longest < Some(500), (line, sold, longest))?;
    }
    Ok(())
}

/// Some sales are proposed at the lender before its key has gone, and have their turns afterwards.
#[test]
fn a_chain_outlasts_a_move_of_its_key() -> TestResult {
    for delays in 0..10 {
        let mut crowd = Crowd::new(&sale(SECOND_LEG), 27, "set wallet 900")?;
        start_chain(&mut crowd, delays)?;
        let (leg, lender) = (crowd.cluster.key("n1")?, node("s1a")?);
        let slot = slot_of(&leg.name);
        crowd
            .cluster
            .world
            .move_slots(lender, MoveOrder { first: slot, last: slot, to: 2, bytes_per_s: u64::MAX });
        crowd.run(150, true)?;
        crowd.run(300, false)?;
        ensure(crowd.cluster.world.slot_map(lender).shard_of(&leg) == 2, "no move")?;
        let legs = crowd.cluster.call("s2c", "get n0, get n1")?;
        ensure(legs[0] == legs[1], (delays, legs))?;
        crowd.cluster.world.check_history()?;
    }
    Ok(())
}

/// Every attempt of several shards takes its turn with all others there, so a crowd must wait outside the shards.
#[test]
fn a_crowd_gets_nobody_refused_under_total_order() -> TestResult {
    for line in
        ["", SECOND_LEG, "redis.call('RPUSH', KEYS[3], seat)", "redis.call('RPUSH', KEYS[2] .. 'list', seat)"]
    {
        let mut cluster =
            TestCluster::with_delay(Settings { order: Order::Total, ..settings(3) }, 3 * DELAY_US)?;
        for buyer in 0..108 {
            cluster.call("s0a", &format!("set w{buyer}_{} 9000", 1 + buyer % 2))?;
        }
        let (mut crowd, mut others) = (Crowd::on(cluster, &sale(line), 108, "")?, Vec::new());
        crowd.run(500, true)?;
        crowd.cluster.world.pause(node("s1a")?, 500 * DELAY_US);
        crowd.run(2_000, true)?;
        crowd.answers.clear();
        for delegate in crowd.delegates.repeat(3) {
            others.push(crowd.cluster.ask(delegate, "set x0 a, set x1 a, set x2 a")?);
            crowd.run(100, true)?;
        }
        let sold = crowd.answers.iter().filter(|(_, seat, _)| seat.is_some()).count();
        ensure(sold == crowd.answers.len() && sold > 120, (line, sold, crowd.answers.len()))?;
        others.into_iter().try_for_each(|other| crowd.cluster.wait_for(other).map(drop))?;
    }
    Ok(())
}

/// In the key `n1{c}`, the hash of a name of 32 bytes that begins so does not depend on the next 8.
const COLLIDING: &str = r"\076\085\178\098\205\117\195\012";

/// A revised part can store such names, since its lender has certified others.
#[test]
fn any_number_of_colliding_names_can_be_copied() -> TestResult {
    let source = format!(
        "for n = 1, 12 do redis.call('HSET', KEYS[1], '{COLLIDING}' .. string.format('%08d', n) .. string.rep('.', 16), n) end
         redis.call('RENAME', KEYS[1], KEYS[2]) return redis.call('HLEN', KEYS[2])"
    );
    for (level, fields) in [(Level::OLDEST, None), (Level::DATABASES, Some(12))] {
        let mut cluster = TestCluster::new(settings(3))?;
        cluster.level = level;
        let copy = cluster.eval("s1a", &source, &["other1", "n1"].map(String::from))?;
        cluster.run(100 * DELAY_US)?;
        ensure(cluster.number(copy) == fields, cluster.world.reply(copy))?;
    }
    Ok(())
}

/// The lender hears of no outcome, and so cannot tell how full its pages have become.
#[test]
fn a_chain_adds_no_more_names_than_a_page_has_room_for() -> TestResult {
    for (members, expected) in [("seat", 200..=256), ("seat, 'a', 'b', 'c', 'd'", 0..=0)] {
        let source = sale(&format!("redis.call('SADD', KEYS[3], {members})"));
        let mut crowd = Crowd::new(&source, 18, "set wallet 900")?;
        crowd.run(100, true)?;
        crowd.run(50, false)?;
        crowd.cluster.world.set_conditions(Conditions::exact(DELAY_US).losing("outcome"));
        crowd.cluster.lines.clear();
        for buyer in 0..400 {
            let keys = ["n0".into(), format!("w{}_2", 1 + 2 * (buyer % 9)), "n1".into()];
            crowd.cluster.eval(crowd.delegates[buyer % 9], &source, &keys)?;
        }
        crowd.run(10, false)?;
        ensure(
            expected.contains(&crowd.times(Mark::ChainFollowed)),
            (members, crowd.times(Mark::ChainFollowed)),
        )?;
    }
    Ok(())
}

/// It hears of no outcome for a while, so its chain seems stalled and in the way.
#[test]
fn a_lender_abandons_nothing_that_it_has_lent_for() -> TestResult {
    for delays in 0..8 {
        let mut crowd = Crowd::new(&sale(SECOND_LEG), 27, "set wallet 900")?;
        start_chain(&mut crowd, delays)?;
        crowd.cluster.world.set_conditions(Conditions::exact(DELAY_US).losing("outcome"));
        crowd.run(300, true)?;
        crowd.cluster.world.set_conditions(Conditions::exact(DELAY_US));
        crowd.run(4_000, false)?;
        let legs = crowd.cluster.call("s2c", "get n0, get n1")?;
        ensure(legs[0] == legs[1], (delays, legs))?;
        crowd.cluster.world.check_history()?;
    }
    Ok(())
}
