//! Sales on a popular train, as applications write them. In line, each would take 5 to 15 delays of the train's time.

use skein_data::Level;
use skein_protocol::Mark;

use crate::cluster::{TestResult, ensure};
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
    ensure(sold > 1_500 && (1..90).contains(&turns), (sold, turns))
}
