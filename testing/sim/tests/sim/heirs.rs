//! An heir serves before its first block has committed. Here that takes long, or never happens.

use skein_data::{Output, Token, TokenUse, slot_of};
use skein_protocol::{MoveOrder, Ticket};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Asks for some of everything. Returns the requests that each add 1 to `n0`.
fn ask_everything(cluster: &mut TestCluster, delegate: &str) -> TestResult<Vec<Ticket>> {
    let key = skein_data::Key::token(cluster.key("t0")?.name);
    let token = Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
    cluster.ask_under(Some(token), delegate, "add once0 1")?;
    cluster.eval(
        delegate,
        "return redis.call('APPEND', KEYS[1], redis.call('GET', KEYS[1]) and 'b' or 'a')",
        &["y0".into()],
    )?;
    for text in ["append x0 a", "get x0", "get n0, get n1", "pttl e0", "set e0 a for 20"] {
        cluster.ask(delegate, text)?;
    }
    cluster.world.tick(node(delegate)?);
    ["add n0 1", "add n0 1, add n1 1"].into_iter().map(|text| cluster.ask(delegate, text)).collect()
}

/// The heir serves, and hears other shards, but no peer gets its first block. It may be deposed without knowing.
#[test]
fn nothing_rests_on_an_heir_whose_first_block_does_not_commit() -> TestResult {
    let [former, third, heir] = [node("s0a")?, node("s0b")?, node("s0c")?];
    let endings =
        ["healed", "deposed", "heir dies", "former restarts", "former loses its disk", "store stalls"];
    for (ending, head_start) in endings.into_iter().flat_map(|it| (0..24).map(move |delays| (it, delays))) {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.world.follow_changes();
        cluster.world.nodes().for_each(|node| cluster.world.tick(node));
        cluster.run(10 * DELAY_US)?;
        cluster.call("s1a", "set x0 a, set x1 a")?;
        let slot = slot_of(&cluster.key("x0")?.name);
        let order = MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: u64::MAX };
        if head_start > 3 {
            cluster.world.move_slots(former, order);
        }
        cluster.run((head_start - head_start % 4) * DELAY_US)?;
        let mut adds = [ask_everything(&mut cluster, "s0a")?, ask_everything(&mut cluster, "s1a")?].concat();
        cluster.run(head_start % 4 * DELAY_US)?;
        cluster.world.transfer_leadership(former);
        cluster.run_until("s0c", "is elected")?;
        let status = cluster.world.status(heir).ok_or("the heir is down")?;
        ensure(status.commit_index == cluster.world.status(former).ok_or("down")?.log_index, status)?;
        let cut_us = DELAY_US * if ending == "healed" { 30 } else { 900 };
        for (from, to) in [(heir, former), (heir, third), (former, heir), (third, heir)] {
            cluster.world.cut(from, to, cut_us);
        }
        // Inherited transactions hold all the other keys.
        cluster.ask("s0c", "append free0 a")?;
        cluster.world.make_mark(heir);
        cluster.world.move_slots(heir, order);
        for step in 0..6 {
            for delegate in ["s0c", "s1a", "s0b"] {
                adds.extend(ask_everything(&mut cluster, delegate)?);
            }
            cluster.ask("s0c", "get later0")?;
            cluster.ask("s0b", if step > 2 { "append later0 a" } else { "get free0" })?;
            cluster.run(4 * DELAY_US)?;
            match ending {
                _ if step > 0 => {}
                "heir dies" => cluster.world.crash(heir, 100),
                "former restarts" => cluster.world.kill(former, 100),
                "former loses its disk" => cluster.world.truncate_log(former, 0),
                "store stalls" => cluster.world.stall(heir, Device::Applier, cut_us),
                _ => {}
            }
            [heir, former].into_iter().for_each(|node| cluster.world.start(node));
            cluster.run(step * 40 * DELAY_US)?;
        }
        cluster.run(4_000 * DELAY_US)?;
        let first_us = |node, text| {
            cluster.lines.iter().find(|it| it.node == node && it.text.contains(text)).map(|it| it.at_us)
        };
        let (elected_us, served_us) = (first_us(heir, "is elected"), first_us(heir, "(Inherited)"));
        ensure(served_us == elected_us, ("it did not serve at once", ending, head_start, served_us))?;
        let read = cluster.ask("s1a", "get n0, get once0")?;
        let found = cluster.wait_for(read)?;
        let done = adds.iter().filter(|&&add| cluster.outputs(add).is_some()).count();
        let unanswered = adds.iter().filter(|&&add| cluster.world.reply(add).is_none()).count();
        let fits = |count: usize| found == [count, 1].map(|it| Output::String(it.to_string().into()));
        // Only a node that has died leaves its two unanswered.
        ensure(
            unanswered <= 2 && (done..=done + unanswered).any(fits),
            (ending, head_start, done, unanswered, &found),
        )?;
        cluster.world.check_history()?;
        cluster.world.check_changes(DELAY_US)?;
    }
    Ok(())
}
