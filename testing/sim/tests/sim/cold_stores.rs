//! Leaders whose records are only on disk. The model fails any test in which an event loop waits for one.

use skein_data::{Key, Output, Token, TokenUse, slot_of};
use skein_protocol::MoveOrder;
use skein_sim::world::{Conditions, Device};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

fn cold(shards: u16) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::under(settings(shards), Conditions::exact(DELAY_US).with_cold_stores())?;
    cluster.call("s0a", "set a0 old")?;
    age(&mut cluster)?;
    Ok(cluster)
}

/// The overlay keeps a write for a few blocks after the store has it.
fn age(cluster: &mut TestCluster) -> TestResult {
    (0..6).try_for_each(|_| cluster.call("s0a", "set b0 other").map(drop))
}

/// Submits a request whose first fetch takes 300 ms.
fn ask_slowly(cluster: &mut TestCluster, token: Option<Token>, text: &str) -> TestResult<u64> {
    cluster.world.delay_walks(300 * DELAY_US);
    let ticket = cluster.ask_under(token, "s0a", text)?;
    cluster.run(5 * DELAY_US)?;
    cluster.world.delay_walks(0);
    Ok(ticket)
}

fn expect(cluster: &mut TestCluster, ticket: u64, value: Option<&str>) -> TestResult {
    let found = cluster.wait_for(ticket)?;
    ensure(found[0] == value.map_or(Output::Nil, |value| Output::String(value.into())), found)
}

#[test]
fn others_are_served_during_a_fetch_and_their_writes_stand() -> TestResult {
    let cluster = &mut cold(1)?;
    let read = ask_slowly(cluster, None, "get a0")?;
    cluster.call("s0b", "append a0 er")?;
    age(cluster)?;
    ensure(cluster.world.reply(read).is_none(), "the read has not waited")?;
    expect(cluster, read, Some("older"))
}

#[test]
fn a_new_leader_serves_while_it_fetches_for_what_it_has_inherited() -> TestResult {
    let cluster = &mut cold(2)?;
    let write = cluster.ask("s1b", "append a0 er, set x1 a")?;
    cluster.world.delay_walks(300 * DELAY_US);
    cluster.run(5 * DELAY_US)?;
    cluster.world.crash(node("s0a")?, 0);
    cluster.call("s1b", "set c0 a")?;
    ensure(cluster.world.reply(write).is_none(), "the write has not waited")?;
    cluster.wait_for(write)?;
    let read = cluster.ask("s1b", "get a0")?;
    expect(cluster, read, Some("older"))
}

#[test]
fn a_fetch_does_not_bring_back_a_flushed_key() -> TestResult {
    let cluster = &mut cold(1)?;
    cluster.world.stall(node("s0a")?, Device::Applier, 50 * DELAY_US);
    cluster.call("s0a", "flush")?;
    let token = Token { key: Key::token("t"), sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
    let read = ask_slowly(cluster, Some(token), "get a0")?;
    cluster.run(100 * DELAY_US)?;
    age(cluster)?;
    expect(cluster, read, None)
}

#[test]
fn a_fetch_does_not_outlast_the_return_of_its_slot() -> TestResult {
    let cluster = &mut cold(2)?;
    let slot = slot_of(&cluster.key("a0")?.name);
    let read = ask_slowly(cluster, None, "get a0")?;
    for (leader, to) in [("s0a", 1), ("s1a", 0)] {
        cluster
            .world
            .move_slots(node(leader)?, MoveOrder { first: slot, last: slot, to, bytes_per_s: u64::MAX });
        cluster.run_until(leader, "ends its order")?;
        if to == 1 {
            cluster.call("s1a", "set a0 new")?;
        }
    }
    ensure(cluster.world.reply(read).is_none(), "the read has not waited")?;
    expect(cluster, read, Some("new"))
}

#[test]
fn requests_with_more_keys_than_a_cheap_fetch_holds_take_turns() -> TestResult {
    let cluster = &mut cold(1)?;
    let ask = |number| {
        let others = String::from_iter((0..200).map(|at| format!(", get k{number}-{at}-0")));
        cluster.ask("s0b", &format!("get a0{others}"))
    };
    let reads: Vec<_> = (0..20).map(ask).collect::<TestResult<_>>()?;
    reads.into_iter().try_for_each(|read| expect(cluster, read, Some("old")))
}

#[test]
fn no_seed_with_cold_stores_fails() {
    let jobs = std::thread::available_parallelism().unwrap().min(8.try_into().unwrap());
    let seeds = skein_sim::FIRST_COLD_SEED..skein_sim::FIRST_COLD_SEED + 1_000;
    assert_eq!(skein_sim::sweep(seeds, jobs, skein_sim::run, |_| {}).failures, []);
}

#[test]
fn an_election_while_all_stores_lag_closes_no_connection() -> TestResult {
    for is_killed in [false, true] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.world.nodes().for_each(|node| cluster.world.stall(node, Device::Applier, 5_000 * DELAY_US));
        cluster.call("s0a", "set a0 old")?;
        match is_killed {
            true => cluster.world.crash(node("s0a")?, 0),
            false => cluster.world.transfer_leadership(node("s0a")?),
        }
        let read = cluster.ask("s0b", "get a0")?;
        cluster.run(500 * DELAY_US)?;
        let write = cluster.ask("s0c", "set b0 a")?;
        for _ in 0..35 {
            cluster.run(100 * DELAY_US)?;
            let mut statuses = cluster.world.nodes().flat_map(|node| cluster.world.status(node));
            ensure(
                !statuses.any(|it| it.is_cut_off || it.holds_up_clients),
                ("that it hangs up", is_killed),
            )?;
        }
        ensure(cluster.world.status(node("s0b")?).is_some_and(|it| it.stall.is_some()), "no stall")?;
        ensure(cluster.world.reply(read).is_some(), ("no answer", is_killed))?;
        let late = cluster.ask("s0c", "set c0 a")?;
        cluster.run(900 * DELAY_US)?;
        ensure(matches!(cluster.world.reply(late), Some(Err(_))), ("that a later write waits", is_killed))?;
        cluster.run(600 * DELAY_US)?;
        ensure(cluster.world.reply(write).is_some(), ("no answer to the write", is_killed))?;
        let read = cluster.ask("s0b", "get a0")?;
        expect(&mut cluster, read, Some("old"))?;
    }
    Ok(())
}

fn hangs_up(cluster: &TestCluster, name: &str) -> TestResult<bool> {
    Ok(cluster.world.status(node(name)?).ok_or("it is down")?.holds_up_clients)
}

#[test]
fn a_node_hangs_up_once_its_store_alone_has_hung_for_long() -> TestResult {
    // The first leads, and gives way.
    for name in ["s0a", "s0b"] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.world.stall(node(name)?, Device::Applier, 13_000 * DELAY_US);
        for _ in 0..9 {
            cluster.call("s0c", "set a0 old")?;
            cluster.run(1_000 * DELAY_US)?;
            ensure(!hangs_up(&cluster, name)?, ("that a lag makes it hang up", name))?;
        }
        cluster.run(2_000 * DELAY_US)?;
        ensure(hangs_up(&cluster, name)? && !hangs_up(&cluster, "s0c")?, ("the wrong ones", name))?;
        cluster.run(3_000 * DELAY_US)?;
        ensure(!hangs_up(&cluster, name)?, ("that it still hangs up", name))?;
    }
    Ok(())
}

#[test]
fn no_node_hangs_up_while_a_new_leaders_store_hangs_too() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.world.nodes().for_each(|node| cluster.world.stall(node, Device::Applier, 30_000 * DELAY_US));
    cluster.call("s0a", "set a0 old")?;
    cluster.world.crash(node("s0a")?, 0);
    for _ in 0..20 {
        cluster.run(1_000 * DELAY_US)?;
        cluster.ask("s0c", "set b0 a")?;
        ensure(!hangs_up(&cluster, "s0b")? && !hangs_up(&cluster, "s0c")?, "that it hangs up")?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/slow-prefetch-passes-for-a-lost-part.md`. Under some seeds the leader's disk caches nothing.
#[test]
#[should_panic(expected = "a part is abandoned while its keys are read")]
fn a_part_whose_keys_are_slow_to_read_commits_with_another_shard_too() {
    let is_abandoned = |seed| -> TestResult<bool> {
        let conditions = Conditions::exact(DELAY_US).with_disk_latency(40 * DELAY_US);
        let mut cluster = TestCluster::with_storage_under(settings(2), conditions, seed)?;
        cluster.run(3_000 * DELAY_US)?;
        (0..30).try_for_each(|at| cluster.call("s1a", &format!("set k{at}-1 a")).map(drop))?;
        cluster.world.nodes().for_each(|node| cluster.world.request_checkpoint(node));
        cluster.run(3_000 * DELAY_US)?;
        let part = String::from_iter((0..30).map(|at| format!("get k{at}-1, "))) + "set x1 a";
        cluster.call("s0b", &part)?;
        let is_refused = cluster.call("s0b", &format!("{part}, set x0 a")).is_err();
        Ok(is_refused && cluster.lines.iter().any(|line| line.text.contains("AbandonedUnknown")))
    };
    assert!(!(0..32).any(|seed| is_abandoned(seed).unwrap()), "a part is abandoned while its keys are read");
}
