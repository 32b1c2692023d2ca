//! Sales on a popular train, as applications write them. In line, each would take 5 to 15 delays of the train's time.

use skein_data::{Level, Output};
use skein_protocol::Mark;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::contention::Crowd;

const READS_WALLET: &str = "local seat = redis.call('INCRBY', KEYS[1], 1)
    if tonumber(redis.call('GET', KEYS[2])) >= 3 then redis.call('INCRBY', KEYS[2], -3) end return seat";

/// How many of 180 buyers' sales commit in 400 delays, and how many wait in line, once some buyers share a wallet.
fn sales_with_a_shared_wallet(level: Level, sharing: usize) -> TestResult<(usize, u64)> {
    let mut crowd = Crowd::at(level, READS_WALLET, 180, "set wallet 9000")?;
    crowd.run(400, true)?;
    crowd.sharing = sharing;
    crowd.answers.clear();
    crowd.cluster.lines.clear();
    crowd.run(400, true)?;
    ensure(crowd.answers.iter().all(|(_, seat, _)| seat.is_some()), "a refusal")?;
    Ok((crowd.answers.len(), crowd.times(Mark::AwaitedTurn)))
}

#[test]
fn buyers_who_share_a_wallet_do_not_slow_the_others() -> TestResult {
    for level in [Level::OLDEST, Level::NEWEST] {
        let (sold, turns) = sales_with_a_shared_wallet(level, 2)?;
        ensure(sold > 5_000 && turns == 0, (level, sold, turns))?;
    }
    Ok(())
}

#[test]
fn nor_do_they_take_them_along_into_a_line() -> TestResult {
    let (sold, turns) = sales_with_a_shared_wallet(Level::OLDEST, 4)?;
    ensure(sold > 1_500 && (1..36).contains(&turns), (sold, turns))
}

/// A sale that draws a seat, pays, and then runs `line`.
pub fn sale(line: &str) -> String {
    format!(
        "local seat = redis.call('INCRBY', KEYS[1], 1)
         redis.call('REQUIRE', KEYS[2], 'GE', 3) redis.call('ADD', KEYS[2], -3) {line} return seat"
    )
}

/// Each of 54 buyers must get a sale in about `delays`, with no turn.
pub fn is_fast(source: &str, delays: usize) -> TestResult {
    is_fast_after("set wallet 9000", source, delays)
}

pub fn is_fast_after(preparation: &str, source: &str, delays: usize) -> TestResult {
    let mut crowd = Crowd::new(source, 54, preparation)?;
    // Until the nodes know which keys are hot, each sale takes a vote there, or a date.
    crowd.run(if preparation.contains("for") { 800 } else { 200 }, true)?;
    crowd.answers.clear();
    crowd.cluster.lines.clear();
    let crowd = crowd.sell(100, 3 * delays as u64).map_err(|error| format!("`{source}`: {error}"))?;
    let (sold, turns) = (crowd.answers.len(), crowd.times(Mark::AwaitedTurn));
    ensure(sold > 54 * 100 / delays && turns == 0, (source, sold, turns))
}

#[test]
fn the_seat_may_be_written_on_the_riders_shard() -> TestResult {
    for line in [
        "redis.call('RPUSH', KEYS[2] .. 'list', 'seat ' .. seat)",
        "redis.call('SET', KEYS[2] .. 'last', seat)",
        "redis.call('XADD', KEYS[2] .. 'stream', '*', 'seat', seat)",
        "redis.call('HSET', KEYS[2] .. 'hash', seat, 'paid')",
        "redis.call('ZADD', KEYS[2] .. 'ranks', seat, 'seat ' .. seat)",
    ] {
        is_fast(&sale(line), 8)?;
    }
    Ok(())
}

const RISING_FARE: &str = "local seat = redis.call('INCRBY', KEYS[1], 1) local fare = 1 + seat % 7";

#[test]
fn the_seat_may_choose_the_fare() -> TestResult {
    for payment in [
        "redis.call('REQUIRE', KEYS[2], 'GE', fare) redis.call('ADD', KEYS[2], -fare)",
        "redis.call('INCRBY', KEYS[2], -fare) redis.call('RPUSH', KEYS[2] .. 'list', seat)",
        "if tonumber(redis.call('GET', KEYS[2])) >= fare then redis.call('INCRBY', KEYS[2], -fare) end",
        "redis.call('HINCRBY', KEYS[2] .. 'account', 'owed', fare)",
        "redis.call('ADD', KEYS[2], -fare) redis.call('ADD', KEYS[3], fare)",
    ] {
        is_fast(&format!("{RISING_FARE} {payment} return seat"), 10)?;
    }
    Ok(())
}

/// Some buyers share a wallet, and all run out of money.
#[test]
fn each_pays_the_fare_of_its_own_seat_whichever_leader_dies() -> TestResult {
    let source = format!(
        "{RISING_FARE} redis.call('REQUIRE', KEYS[2], 'GE', fare) redis.call('ADD', KEYS[2], -fare) return seat"
    );
    for (victim, delays) in ["s0a", "s1a"].into_iter().flat_map(|it| (80..88).map(move |at| (it, at))) {
        let mut crowd = Crowd::new(&source, 18, "set wallet 40")?;
        crowd.sharing = 3;
        crowd.run(delays, true)?;
        ensure(crowd.times(Mark::Lent) > 0, "no loan")?;
        crowd.cluster.world.crash(node(victim)?, 0);
        crowd.run(250, true)?;
        crowd.run(500, false)?;
        ensure(crowd.answers.iter().any(|(_, seat, _)| seat.is_none()), "no decline")?;
        crowd.cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_search_for_a_seat_may_come_before_the_payment() -> TestResult {
    let search = "local seat = redis.call('INCRBY', KEYS[1], 1) for _ = 1, seat % 5 do redis.call('EXISTS', KEYS[1]) end";
    is_fast(&format!("{search} redis.call('ADD', KEYS[2], -3) return seat"), 8)
}

#[test]
fn no_part_is_revised_before_its_level() -> TestResult {
    let source = sale("redis.call('RPUSH', KEYS[2] .. 'list', seat)");
    let crowd = Crowd::at(Level::OLDEST, &source, 9, "set wallet 900")?.sell(100, 200)?;
    ensure(crowd.times(Mark::PartRevised) == 0 && crowd.times(Mark::TurnGranted) > 0, "a revision")
}

#[test]
fn a_train_that_sells_out_tells_its_other_buyers_at_once() -> TestResult {
    let source = "if redis.call('GET', KEYS[1]) == '0' then return 0 end
                  redis.call('ADD', KEYS[2], -3) return redis.call('INCRBY', KEYS[1], -1) + 1";
    let mut crowd = Crowd::new(source, 90, "set wallet 900, set n0 20")?;
    crowd.run(20, false)?;
    let mut seats = Vec::from_iter(crowd.answers.iter().map(|(_, seat, _)| *seat));
    seats.sort_unstable();
    ensure(seats.iter().copied().eq([0; 70].into_iter().chain(1..=20).map(Some)), &seats)?;
    ensure(crowd.times(Mark::PartRevised) > 0, "no revision")?;
    Ok(crowd.cluster.world.check_history()?)
}

/// Every entry gets a block of its own if it may, and the blocks cross a slow link one by one.
#[test]
fn a_seat_and_its_copy_agree_whenever_the_decider_is_cut_off() -> TestResult {
    let source = "local seat = redis.call('INCRBY', KEYS[1], 1) redis.call('SET', KEYS[2], seat) return seat";
    let mut revised = 0;
    for at_us in (4 * DELAY_US..24 * DELAY_US).step_by(150) {
        let mut settings = settings(2);
        settings.limits.block_bytes = 1;
        let mut cluster = TestCluster::new(settings)?;
        cluster.call("s0a", "set n0 0")?;
        cluster.run(10 * DELAY_US)?;
        let leader = node("s0a")?;
        let followers = [node("s0b")?, node("s0c")?];
        followers.iter().for_each(|&follower| cluster.world.limit_speed(leader, follower, 1));
        let keys = |copy: &str| ["n0".to_owned(), copy.to_owned()];
        let sales = [cluster.eval("s1b", source, &keys("b1"))?, cluster.eval("s1c", source, &keys("c1"))?];
        cluster.run(at_us)?;
        followers.iter().for_each(|&follower| cluster.world.cut(leader, follower, 500 * DELAY_US));
        for (sale, copy) in sales.into_iter().zip(["get b1", "get c1"]) {
            cluster.wait_for(sale)?;
            let seat = cluster.number(sale).ok_or("no seat")?.to_string();
            let found = cluster.call("s1a", copy)?;
            ensure(found == [Output::String(seat.into())], (at_us, found))?;
        }
        cluster.world.check_history()?;
        revised += usize::from(cluster.lines.iter().any(|line| line.text == "(PartRevised)"));
    }
    ensure(revised > 0, "no revision")
}

#[test]
fn a_seat_that_names_a_key_on_another_shard_revises_nothing() -> TestResult {
    let source = sale("redis.call('SET', KEYS[3] .. seat % 2, seat)");
    let mut crowd = Crowd::new(&source, 9, "set wallet 900")?;
    crowd.run(60, true)?;
    crowd.run(200, false)?;
    ensure(crowd.times(Mark::TurnGranted) > 0, "no turn")?;
    Ok(crowd.cluster.world.check_history()?)
}

#[test]
fn a_decline_names_the_call_of_the_last_run() -> TestResult {
    let source = "local seat = redis.call('INCRBY', KEYS[1], 1) for _ = 1, seat % 5 do redis.call('EXISTS', KEYS[1]) end
                  redis.call('REQUIRE', KEYS[2], 'GE', 3) redis.call('ADD', KEYS[2], -3) return seat";
    let mut crowd = Crowd::new(source, 9, "set wallet 30")?;
    crowd.sharing = 4;
    crowd.run(60, true)?;
    crowd.run(200, false)?;
    ensure(crowd.answers.iter().any(|(_, seat, _)| seat.is_none()), "no decline")?;
    Ok(crowd.cluster.world.check_history()?)
}
