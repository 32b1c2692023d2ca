//! Hot sales whose blocks have a `PUBLISH` on a shard other than the decider. Its leader alone knows the count of subscribers.

use skein_data::Level;
use skein_protocol::{Mark, Settings};

use crate::channels::Stage;
use crate::cluster::{TestCluster, TestResult, ensure, settings};

const ROUNDS: usize = 12;
const BUYERS: [&str; 9] = ["s0a", "s0b", "s0c", "s1a", "s1b", "s1c", "s2a", "s2b", "s2c"];

/// Each buyer draws seats from `b` on shard 0, runs `more`, and announces that on shard 1. Returns how often a part was revised or lent.
fn sell(level: Level, preparation: &str, more: &str) -> TestResult<usize> {
    let cluster = TestCluster::with_delay(Settings { level, ..settings(3) }, 1_000)?;
    let mut stage = Stage { cluster, sessions: Default::default() };
    stage.open("s2a", preparation)?;
    let subscriber = stage.open("s2b", "SUBSCRIBE c")?;
    stage.run(200_000)?;
    let block = |buyer| {
        let script = format!("local seat = redis.call('INCR', 'b') {more} return seat");
        format!("MULTI; EVAL \"{script}\" 0 {buyer}; PUBLISH c sold; EXEC")
    };
    let mut replies = Vec::new();
    for _ in 0..ROUNDS {
        let buyers =
            BUYERS.map(|at| stage.open(at, &block(at))).into_iter().collect::<TestResult<Vec<_>>>()?;
        for _ in 0..3_000 {
            if buyers.iter().any(|&buyer| stage.texts(buyer).len() < 4) {
                stage.run(1_000)?;
            }
        }
        replies.extend(buyers.iter().filter_map(|&buyer| Some(stage.texts(buyer).get(3)?.to_string())));
    }
    stage.run(200_000)?;
    let sales = ROUNDS * BUYERS.len();
    ensure((1..=sales).all(|seat| replies.contains(&format!("*2 :{seat} :1"))), &replies)?;
    ensure(stage.messages(subscriber, "c").len() == sales, "other messages")?;
    let marks = [Mark::PartRevised, Mark::Lent].map(|mark| format!("({mark:?})"));
    stage.cluster.run(0)?;
    Ok(stage.cluster.lines.iter().filter(|line| marks.contains(&line.text)).count())
}

/// Replicas of release 0.4.0 would stop at a revision, so there is none before level 5.
fn sell_at_both_levels(preparation: &str, more: &str) -> TestResult {
    let revisions = [sell(Level::DATABASES, preparation, more)?, sell(Level::FIXES, preparation, more)?];
    ensure(revisions[0] == 0 && revisions[1] > 0, revisions)
}

#[test]
fn the_seat_may_be_written_beside_the_channel() -> TestResult {
    sell_at_both_levels("PING", "redis.call('SET', '{c}' .. ARGV[1], seat)")
}

#[test]
fn a_second_counter_may_be_lent_beside_the_channel() -> TestResult {
    sell_at_both_levels("PING", "assert(redis.call('INCR', '{c}leg') == seat)")
}

#[test]
fn the_seat_may_choose_an_amount_beside_the_channel() -> TestResult {
    sell_at_both_levels("PING", "redis.call('ADD', '{c}takings', seat)")
}

/// Nothing changes in the lender's steps, but a revision tells it that they have no date.
#[test]
fn a_lent_key_may_have_a_lifetime_beside_the_channel() -> TestResult {
    sell_at_both_levels("SET {c}fare 9 EX 900", "redis.call('SET', '{c}last', redis.call('GET', '{c}fare'))")
}

/// Some runs are stale on shard 2, which lends no key with an unread lifetime. So the lender's reads are dropped.
#[test]
fn a_sale_may_be_stale_on_a_third_shard() -> TestResult {
    let more = "assert(redis.call('INCR', '{c}leg') == seat) assert(redis.call('XADD', 'a', '*', 'n', 1))";
    sell_at_both_levels("PING", more)
}
