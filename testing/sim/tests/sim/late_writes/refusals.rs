//! Refusals come when the manual says, at any distance and behind any crowd.

use skein_protocol::Refusal;

use super::SECOND_US;
use super::deadlines::{Clients, EXAMPLE_MS, FAR_MS, MS, sites};
use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

/// Returns how long a read through `delegate` takes to be refused, if shard 1 fails `before_ms` earlier.
fn refusal_ms(one_way_ms: [u64; 3], delegate: &str, before_ms: u64) -> TestResult<u64> {
    let mut cluster = sites(2, one_way_ms)?;
    for _ in 0..20 {
        cluster.call(delegate, "set x1 a")?;
    }
    cluster.run(200 * MS)?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.pause(node(name)?, 10 * SECOND_US);
    }
    cluster.run(before_ms * MS)?;
    let ticket = cluster.ask(delegate, "get x1")?;
    for ms in 0..5_000 {
        if let Some(reply) = cluster.world.reply(ticket) {
            return ensure(*reply == Err(Refusal::Unreachable(1)), reply).map(|()| ms);
        }
        cluster.run(MS)?;
    }
    Err("it is never refused".into())
}

fn check_refusals(one_way_ms: [u64; 3]) -> TestResult {
    for (delegate, before_ms) in ["s0a", "s0b", "s0c"].into_iter().flat_map(|it| [(it, 0), (it, 300)]) {
        let took_ms = refusal_ms(one_way_ms, delegate, before_ms)?;
        ensure(took_ms <= 500, ("a late refusal", delegate, before_ms, took_ms))?;
    }
    Ok(())
}

#[test]
fn a_failed_shard_is_refused_within_half_a_second_at_every_site() -> TestResult {
    check_refusals(EXAMPLE_MS)?;
    // The same sites, with the leaders at b.
    check_refusals([5, 40, 15])
}

/// See `journal/bugs/failed-shard-is-refused-late-across-sites.md`.
#[test]
#[should_panic(expected = "a late refusal")]
fn so_it_is_across_an_ocean() {
    check_refusals(FAR_MS).unwrap();
}

/// Each sale takes a turn of its own, so the line is far too long. Returns the longest wait for a reply.
fn longest_wait_in_line_us(has_token: bool) -> TestResult<u64> {
    let sale = "local seat = redis.call('INCR', KEYS[1]) local coach = 'coach:' .. seat % 50 \
                redis.call('TTL', coach) redis.call('SET', coach, seat, 'EX', 1000) return seat";
    let mut clients = Clients::new(TestCluster::with_delay(settings(3), 2 * MS)?);
    let buyers: Vec<_> = (0..400).map(|_| clients.connect("s1b")).collect::<TestResult<_>>()?;
    let (mut sent_us, mut sent, mut longest_us) = (vec![None; buyers.len()], vec![0; buyers.len()], 0);
    for step in 0..1_000 {
        let now_us = clients.cluster.world.now_us();
        for (at, &buyer) in buyers.iter().enumerate() {
            if clients.sessions.replies(buyer).len() < sent[at] {
                longest_us = longest_us.max(now_us - sent_us[at].unwrap_or(now_us));
            } else if step < 200 {
                let eval = format!("EVAL \"{sale}\" 1 train\r\n");
                let block = format!("MULTI\r\nONCE {{train}}{at}-{step} SENT 1000\r\n{eval}EXEC\r\n");
                let input = if has_token { block } else { eval };
                clients.sessions.send(buyer, &input);
                (sent_us[at], sent[at]) = (Some(now_us), sent[at] + input.lines().count());
            }
        }
        clients.run(10 * MS)?;
        clients.cluster.world.take_trace();
    }
    Ok(longest_us)
}

/// A script that has just got its turn may still need a few rounds.
#[test]
fn a_script_waits_in_line_for_four_seconds_at_most_or_for_two_without_a_token() -> TestResult {
    for (has_token, promised_us) in [(false, 2 * SECOND_US), (true, 4 * SECOND_US)] {
        let longest_us = longest_wait_in_line_us(has_token)?;
        ensure((promised_us / 2..promised_us + 100 * MS).contains(&longest_us), (has_token, longest_us))?;
    }
    Ok(())
}

/// How often the delegate reports s0a while it writes for half a minute.
fn reports(trouble: impl FnOnce(&mut TestCluster) -> TestResult) -> TestResult<usize> {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s1c", "set x0 a")?;
    trouble(&mut cluster)?;
    for _ in 0..60 {
        cluster.ask("s1c", "set x0 a")?;
        cluster.run(SECOND_US / 2)?;
    }
    let delegate = node("s1c")?;
    Ok(cluster.lines.iter().filter(|it| it.node == delegate && it.text == "finds s0a too far away").count())
}

#[test]
fn a_link_that_no_write_can_cross_in_time_is_reported_and_a_pause_is_not() -> TestResult {
    let lengthen = |one_way_ms| {
        reports(move |cluster| {
            for (near, far) in ["s0a", "s0b", "s0c"].map(|name| (node(name), node("s1c"))) {
                let (near, far) = (near?, far?);
                cluster.world.lengthen(near, far, one_way_ms * MS);
                cluster.world.lengthen(far, near, one_way_ms * MS);
            }
            Ok(())
        })
    };
    let paused = reports(|cluster| node("s0a").map(|it| cluster.world.pause(it, 10 * SECOND_US)))?;
    let found = [lengthen(1_050)?, lengthen(900)?, paused];
    ensure(found == [1, 0, 0], found)
}
