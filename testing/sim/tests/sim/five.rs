//! Five replicas restart while one of them is out of reach. The first test shows that they can. Each of the others runs
//! the case for which one rule exists, and is also what catches that rule's mutant.

use crate::cluster::{TestResult, ensure, node};
use crate::shard::Shard;

#[test]
fn with_one_gone_for_good_the_others_restart_in_turn_even_without_their_disks() -> TestResult {
    let mut five = Shard::new(5)?;
    five.write("s0a")?;
    five.0.world.crash(node("s0e")?, 0);
    for name in ["s0d", "s0c", "s0b", "s0a"] {
        five.restart(name, true)?;
        five.run(200)?;
        assert!(!five.is_recovering(name)?, "{name}");
    }
    five.find_the_write()
}

/// Three answers would be no use here: none of them has the write.
#[test]
fn two_lose_their_disks_while_the_last_witness_is_away() -> TestResult {
    let mut five = Shard::new(5)?;
    five.connect(&["abc", "de"])?;
    five.write("s0a")?;
    five.connect(&["bcde"])?;
    five.restart("s0b", true)?;
    // An old disk looks sound.
    five.0.world.truncate_log(node("s0c")?, 1);
    five.0.world.start(node("s0c")?);
    five.run(1_000)?;
    five.find_the_write()
}

#[test]
fn a_promise_is_forgotten_on_its_way() -> TestResult {
    let mut five = Shard::new(5)?;
    // Nobody hears e campaign, until its ballot is far above any that the others will pick. Then only d does.
    for _ in 0..4 {
        five.connect(&["cde", "ab"])?;
        five.cut("cd", "cd")?;
        five.0.run_until("s0e", "Campaigned")?;
        five.connect(&["ab"])?;
        five.run(1_100)?;
    }
    five.connect(&["cde", "ab"])?;
    five.cut("cd", "cd")?;
    five.0.run_until("s0e", "Campaigned")?;
    five.connect(&["de", "abc"])?;
    five.0.run_until("s0e", "from s0d: promise")?;

    // d forgets its promise, and helps a and b to commit what c and e do not see.
    five.connect(&["abd", "cd"])?;
    five.restart("s0d", true)?;
    five.0.run_until("s0d", "has recovered")?;
    five.connect(&["abd"])?;
    five.write("s0a")?;
    // With c's promise, e has three.
    five.connect(&["ce"])?;
    five.run(50)?;
    let e = node("s0e")?;
    let is_elected = five.0.lines.iter().any(|line| line.node == e && line.text.starts_with("is elected"));
    ensure(!is_elected, "a leader that lacks the write")?;
    five.connect(&["cde"])?;
    five.run(50)?;
    five.find_the_write()
}

/// Were b's forgotten ack to count together with c's, a would commit a write that b, d and e know nothing of.
#[test]
fn an_ack_is_forgotten_while_its_leader_is_out_of_reach() -> TestResult {
    let mut five = Shard::new(5)?;
    five.connect(&["ab", "cde"])?;
    let ticket = five.0.ask("s0a", "set y0 a")?;
    five.0.run_until("s0a", "from s0b: ack")?;
    five.run(5)?;
    five.connect(&["bcde"])?;
    five.restart("s0b", true)?;
    five.0.run_until("s0b", "has recovered")?;
    five.connect(&["ac", "bde"])?;
    five.run(100)?;
    ensure(five.0.world.reply(ticket).is_none(), five.0.world.reply(ticket))
}

/// A delegate's ids must rise with every start, or other shards take them for a dead process's.
#[test]
fn a_fence_is_forgotten_by_one_peer_after_another() -> TestResult {
    let mut five = Shard::new(5)?;
    // Each of these starts picks a higher fence after two round trips, and nobody hears of any.
    for _ in 0..20 {
        five.connect(&["abcd", "bcde"])?;
        five.restart("s0e", false)?;
        five.run(4)?;
        five.connect(&["abcd"])?;
        five.run(2)?;
    }
    for (name, groups) in [("s0b", ["acd", "be"]), ("s0c", ["abd", "ce"])] {
        five.connect(&groups)?;
        five.0.run_until("s0e", &format!("from {name}: promised"))?;
        five.connect(&["abcd"])?;
        five.restart(name, true)?;
        five.0.run_until(name, "has recovered")?;
    }
    five.connect(&["abc", "de"])?;
    five.0.run_until("s0e", "from s0d: promised")?;
    five.run(50)?;
    // A write would not be sent, because s0e knows of no leader.
    five.0.ask("s0e", "get x0")?;
    five.run(50)?;
    let sent = five.0.lines.iter().find_map(|line| line.text.strip_prefix("multicasts #0 as s0e/"));
    let before: u32 = sent.and_then(|id| id.split('/').next()).unwrap_or("0").parse()?;

    five.connect(&["abce"])?;
    five.restart("s0e", true)?;
    match five.write("s0e")? {
        after if after > before => Ok(()),
        after => Err(format!("incarnation {after} follows {before}").into()),
    }
}
