//! A write of several shards takes the highest of their timestamps, which may be far ahead. It still lands soon or never.

use skein_data::{Key, Output, Token, TokenUse, Transaction};
use skein_protocol::Ticket;
use skein_sim::world::Conditions;

use super::SECOND_US;
use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const REPLICAS: [&str; 3] = ["s0a", "s0b", "s0c"];

/// For how long shard 0 is away, or hears nothing of shard 1.
const OUTAGE_US: u64 = 5 * SECOND_US;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outage {
    /// Its time stands still.
    AllCrash,
    /// Its time goes on, and the new leader is elected only at the end.
    MajorityCrashes,
    AllPause,
    /// The other shards crash too, and so cannot abandon what they have not voted on.
    ClusterCrashes,
}

/// Shard 1's timestamps are a minute ahead. Shard 0 logs its part of `abandoned`, and fails before it hears of shard 1's. It comes back
/// some time before it hears of that.
fn abandon(abandoned: &str, outage: Outage, deaf_us: u64) -> TestResult<TestCluster> {
    abandon_request(|cluster| cluster.transaction(None, abandoned), outage, deaf_us)
}

fn abandon_request(
    abandoned: impl Fn(&TestCluster) -> TestResult<Transaction>,
    outage: Outage,
    deaf_us: u64,
) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s2a", "set x0 first, set n0 0, set x1 first")?;
    cluster.world.set_clock(node("s1a")?, 60 * SECOND_US as i64);
    cluster.call("s1a", "set y1 a")?;
    cluster.world.set_clock(node("s1a")?, 0);
    cluster.run(SECOND_US)?;
    for (from, to) in ["s1a", "s1b", "s1c"].into_iter().flat_map(|from| REPLICAS.map(|to| (from, to))) {
        cluster.world.cut(node(from)?, node(to)?, OUTAGE_US + deaf_us);
    }
    let request = abandoned(&cluster)?;
    cluster.world.submit(node("s2a")?, request).ok_or("the delegate is down")?;
    cluster.run(4 * DELAY_US)?;
    let crashed = Vec::from_iter(cluster.world.nodes().take(match outage {
        Outage::AllPause => 0,
        Outage::MajorityCrashes => 2,
        Outage::AllCrash => 3,
        Outage::ClusterCrashes => 9,
    }));
    crashed.iter().for_each(|&node| cluster.world.crash(node, 100));
    for name in REPLICAS.into_iter().filter(|_| outage == Outage::AllPause) {
        cluster.world.pause(node(name)?, OUTAGE_US - DELAY_US);
    }
    cluster.run(OUTAGE_US)?;
    crashed.into_iter().for_each(|node| cluster.world.start(node));
    Ok(cluster)
}

/// Sends `steps` through every node of shard 0 as soon as it has a leader, and until they have committed.
fn insist(cluster: &mut TestCluster, steps: &str) -> TestResult<Vec<Output>> {
    insist_on(cluster, |cluster, delegate| cluster.ask(delegate, steps))
}

fn insist_on(
    cluster: &mut TestCluster,
    ask: impl Fn(&mut TestCluster, &str) -> TestResult<Ticket>,
) -> TestResult<Vec<Output>> {
    let mut tickets = Vec::new();
    for _ in 0..1_000 {
        if let Some(outputs) = tickets.iter().find_map(|&ticket| cluster.outputs(ticket)) {
            return Ok(outputs);
        }
        if cluster.world.leader(0).is_some() && tickets.iter().all(|&it| cluster.world.reply(it).is_some()) {
            tickets = REPLICAS.iter().map(|name| ask(cluster, name)).collect::<TestResult<_>>()?;
        }
        cluster.run(DELAY_US)?;
    }
    Err("it never commits".into())
}

fn check_later_write_stays(abandoned: &str, outage: Outage) -> TestResult {
    check_later_write_outlasts(|cluster| cluster.transaction(None, abandoned), outage)
}

fn check_later_write_outlasts(
    abandoned: impl Fn(&TestCluster) -> TestResult<Transaction>,
    outage: Outage,
) -> TestResult {
    for deaf_us in (0..200).step_by(4).map(|delays| delays * DELAY_US) {
        let mut cluster = abandon_request(&abandoned, outage, deaf_us)?;
        insist(&mut cluster, "set x0 new")?;
        cluster.run(2 * SECOND_US)?;
        let found = cluster.call("s0a", "get x0")?;
        ensure(found == [Output::String("new".into())], (deaf_us, found))?;
    }
    Ok(())
}

#[test]
fn an_inherited_write_overwrites_no_later_one_after_its_shards_time_stood_still() -> TestResult {
    check_later_write_stays("set x0 old, set x1 old", Outage::AllCrash)
}

#[test]
fn an_inherited_write_overwrites_no_later_one_after_a_long_election() -> TestResult {
    check_later_write_stays("set x0 old, set x1 old", Outage::MajorityCrashes)
}

#[test]
fn an_inherited_write_overwrites_no_later_one_although_a_block_of_its_pipeline_has_a_token() -> TestResult {
    let pipeline = |cluster: &TestCluster| {
        let key = Key::token(cluster.key("order0")?.name);
        let token = Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
        let block = cluster.transaction(Some(token), "add n0 1")?;
        Ok(Transaction::batch([&block, &cluster.transaction(None, "set x0 old, set x1 old")?]))
    };
    check_later_write_outlasts(pipeline, Outage::MajorityCrashes)
}

#[test]
fn an_inherited_write_overwrites_no_key_that_a_script_names_only_at_the_leader() -> TestResult {
    let source = "return redis.call('APPEND', redis.call('GET', KEYS[1]) and KEYS[2] or KEYS[3], '!')";
    for deaf_us in (0..200).step_by(4).map(|delays| delays * DELAY_US) {
        let mut cluster = abandon("set x0 old, set x1 old", Outage::AllCrash, deaf_us)?;
        cluster.world.set_conditions(Conditions::exact(DELAY_US).with_guessing_scripts());
        let keys = ["n0", "x0", "y0"].map(String::from);
        insist_on(&mut cluster, |cluster, delegate| cluster.eval(delegate, source, &keys))?;
        cluster.run(2 * SECOND_US)?;
        let found = cluster.call("s0a", "get x0")?;
        ensure(matches!(&found[..], [Output::String(it)] if it.ends_with(b"!")), (deaf_us, found))?;
    }
    Ok(())
}

#[test]
fn an_inherited_flush_removes_no_later_write() -> TestResult {
    check_later_write_stays("flush", Outage::ClusterCrashes)
}

#[test]
fn a_write_that_has_waited_out_a_pause_overwrites_no_later_one() -> TestResult {
    check_later_write_stays("set x0 old, set x1 old", Outage::AllPause)
}

#[test]
fn a_write_that_a_read_has_missed_after_a_pause_never_lands() -> TestResult {
    for deaf_us in (0..40).map(|delays| delays * DELAY_US) {
        let mut cluster = abandon("set x0 old, set x1 old", Outage::AllPause, deaf_us)?;
        let found = insist(&mut cluster, "get x0")?;
        cluster.run(2 * SECOND_US)?;
        ensure(cluster.call("s0a", "get x0")? == found, (deaf_us, found))?;
    }
    Ok(())
}

#[test]
fn other_keys_and_adds_are_served_while_an_inherited_write_has_no_timestamp() -> TestResult {
    let mut cluster = abandon("set x0 old, add n0 1, get r0, set x1 old", Outage::AllCrash, 60 * SECOND_US)?;
    for steps in ["set y0 new", "add n0 1", "get r0, set y0 newer"] {
        insist(&mut cluster, steps)?;
    }
    Ok(())
}
