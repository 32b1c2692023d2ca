//! Requests wait at their delegates, where they hold nothing, and queues at leaders stay short.

use skein_protocol::{Order, Settings};
use skein_sim::sessions::Sessions;
use skein_sim::world::{Conditions, Device};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, logging_reads, node, settings};

fn attempts(cluster: &TestCluster) -> usize {
    cluster.lines.iter().filter(|line| line.text.starts_with("multicasts")).count()
}

/// The third add cannot pass the first. It must not go on waiting for the second once the first has gone.
#[test]
fn an_add_passes_as_soon_as_it_may() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.ask("s0a", "set n0 10")?;
    cluster.run(5 * DELAY_US)?;
    cluster.ask("s0b", "add n0 -8, add n2 8")?;
    cluster.ask("s0b", "add n0 1, add n1 -1")?;
    cluster.world.hold(node("s2a")?, node("s0a")?, 5 * DELAY_US);
    cluster.world.hold(node("s1a")?, node("s0a")?, 15 * DELAY_US);
    let third = cluster.ask("s0b", "require n0 >= 5, add n0 -5")?;
    cluster.run(10 * DELAY_US)?;
    ensure(cluster.world.reply(third).is_some(), "no answer")
}

/// All of that queue would have to be run, a message delay at a time, by whoever leads next.
#[test]
fn a_burst_on_one_key_leaves_a_short_queue_at_its_leader() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for delegate in ["s0b", "s0c", "s1b", "s1c"] {
        (0..100).try_for_each(|_| cluster.ask(delegate, "append x0 a, append x1 a").map(drop))?;
    }
    cluster.run(10 * DELAY_US)?;
    let open = cluster.world.status(node("s0a")?).ok_or("it is down")?.open_transactions;
    ensure((1..100).contains(&open), open)
}

/// How many requests of `clients`, who each write new keys of two shards, are committed in the last 3 s of 6. They are spread
/// over all nodes.
fn commits_under_total_order(shards: u16, delay_us: u64, clients: usize) -> TestResult<usize> {
    let settings = Settings { order: Order::Total, ..settings(shards) };
    let mut cluster = TestCluster::with_delay(settings, delay_us)?;
    let delegates = Vec::from_iter(cluster.world.nodes());
    let (mut tickets, mut commits) = (vec![None; clients], 0);
    for round in 0..1_200 {
        for (client, ticket) in tickets.iter_mut().enumerate() {
            match ticket.map(|ticket| cluster.world.reply(ticket)) {
                Some(None) => continue,
                Some(Some(reply)) => commits += usize::from(reply.is_ok() && round >= 600),
                None => {}
            }
            let delegate = delegates[client % delegates.len()];
            let steps = format!("set k{client}r{round}x0 a, set k{client}r{round}x1 a");
            let request = cluster.transaction(None, &steps)?;
            *ticket = Some(cluster.world.submit(delegate, request).ok_or("the delegate is down")?);
        }
        cluster.run(5 * DELAY_US)?;
        cluster.lines.clear();
    }
    Ok(commits)
}

/// Transactions take turns whatever their keys, so no key's window holds them back.
#[test]
fn an_overload_under_total_order_keeps_its_goodput() -> TestResult {
    keeps_goodput_under_total_order(2, 5 * DELAY_US)
}

fn keeps_goodput_under_total_order(shards: u16, delay_us: u64) -> TestResult {
    let commits = |clients| commits_under_total_order(shards, delay_us, clients);
    let (usual, overloaded) = (commits(6)?, commits(400)?);
    println!("{shards} shards, {delay_us} us: {usual} commits, and {overloaded} under overload");
    ensure(10 * overloaded >= 8 * usual, ("less goodput", usual, overloaded))
}

/// Each node adds its least window to the queue.
#[test]
fn and_so_does_one_from_thirty_nodes() -> TestResult {
    keeps_goodput_under_total_order(10, 10 * DELAY_US)
}

/// Even one request from each node is too long a queue, so the nodes must pause.
#[test]
fn and_so_does_one_from_thirty_nodes_over_slow_links() -> TestResult {
    keeps_goodput_under_total_order(10, 40 * DELAY_US)
}

#[test]
fn and_so_does_one_from_ninety_nodes() -> TestResult {
    keeps_goodput_under_total_order(30, 5 * DELAY_US)
}

/// No pause is long enough, so the leader must turn requests away.
#[test]
fn and_so_does_one_from_180_nodes_over_slow_links() -> TestResult {
    keeps_goodput_under_total_order(60, 10 * DELAY_US)
}

#[test]
fn and_so_does_one_over_very_slow_links() -> TestResult {
    keeps_goodput_under_total_order(10, 60 * DELAY_US)?;
    keeps_goodput_under_total_order(20, 40 * DELAY_US)
}

#[test]
fn only_probes_go_to_a_key_in_doubt() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0b", "set x0 a, set x1 a")?;
    cluster.run(DELAY_US)?;
    cluster.world.pause(node("s1a")?, 1_000 * DELAY_US);
    let mut tickets = Vec::new();
    for _ in 0..100 {
        cluster.run(DELAY_US)?;
        tickets.push(cluster.ask("s0c", "set x0 b")?);
    }
    cluster.run(50 * DELAY_US)?;
    ensure(attempts(&cluster) < 40, attempts(&cluster))?;
    // They are all served after the failover.
    cluster.run(400 * DELAY_US)?;
    tickets.into_iter().try_for_each(|ticket| cluster.committed_after_us(ticket).map(drop))
}

#[test]
fn a_burst_for_one_shard_goes_out_in_a_slow_start() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let ask = |n| cluster.ask("s0b", &format!("set k{n}x1 a"));
    let tickets = (0..2_000).map(ask).collect::<TestResult<Vec<_>>>()?;
    cluster.run(DELAY_US)?;
    ensure(attempts(&cluster) < 200, attempts(&cluster))?;
    cluster.run(30 * DELAY_US)?;
    tickets.into_iter().try_for_each(|ticket| cluster.committed_after_us(ticket).map(drop))
}

/// Shard 0 votes on the read, hears nothing from shard 1, and lets a write pass. Shard 1, whose clock is behind, then puts a
/// later write *before* the read, and votes. Together the votes would show the second write without the first.
#[test]
fn a_read_of_several_shards_gives_way_to_writers() -> TestResult {
    // Shard 1 must not time out too.
    let mut settings = logging_reads(3);
    settings.timing.patience_us = 200 * DELAY_US;
    let (mut cluster, s0a, s1a) = (TestCluster::new(settings)?, node("s0a")?, node("s1a")?);
    cluster.world.set_clock(s0a, 80_000);
    let read = cluster.ask("s2a", "get x0, get x1")?;
    cluster.world.hold(s0a, s1a, 45 * DELAY_US);
    cluster.run(5 * DELAY_US)?;
    cluster.world.hold(s0a, node("s2a")?, 100 * DELAY_US);
    cluster.world.hint_lost(s0a, s1a, 0);
    let first = cluster.ask("s0b", "set x0 a")?;
    cluster.run(30 * DELAY_US)?;
    cluster.committed_after_us(first)?;
    cluster.ask("s1b", "set x1 a")?;
    cluster.run(400 * DELAY_US)?;
    cluster.committed_after_us(read)?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn writes_that_wait_for_a_dead_shard_do_not_use_up_the_resends() -> TestResult {
    let mut settings = settings(3);
    settings.limits.least_window = 1_000;
    let mut cluster = TestCluster::new(settings)?;
    ["s2a", "s2b", "s2c"]
        .into_iter()
        .try_for_each(|name| node(name).map(|it| cluster.world.pause(it, u64::MAX / 2)))?;
    (0..2_000).try_for_each(|n| cluster.ask("s0a", &format!("set k{n}x2 a")).map(drop))?;
    cluster.ask("s0a", "set x1 a")?;
    cluster.run(1_500 * DELAY_US)?;
    cluster.world.cut(node("s0a")?, node("s1a")?, 3 * DELAY_US);
    let lost =
        (0..16).map(|n| cluster.ask("s0a", &format!("set k{n}x1 a"))).collect::<TestResult<Vec<_>>>()?;
    cluster.run(300 * DELAY_US)?;
    lost.into_iter().try_for_each(|ticket| cluster.committed_after_us(ticket).map(drop))
}

/// The read is decided with the vote of shard 0's next leader, who is free to take that back. So the old leader, which still has
/// the read open and hears the outcome from shard 1, must not answer for its shard.
#[test]
fn a_deposed_leader_hears_the_outcome_of_a_read() -> TestResult {
    let mut cluster = TestCluster::new(logging_reads(2))?;
    let (old, peers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
    peers.into_iter().for_each(|peer| cluster.world.cut(old, peer, 900 * DELAY_US));
    cluster.world.hold(old, node("s1a")?, 400 * DELAY_US);
    cluster.run(10 * DELAY_US)?;
    let read = cluster.ask("s0b", "get x0, get x1")?;
    cluster.run(DELAY_US)?;
    peers.into_iter().for_each(|peer| cluster.world.cut(peer, old, 900 * DELAY_US));
    cluster.run_until("s0a", "knows the outcome of s0b/1/0: yes")?;
    cluster.run(100 * DELAY_US)?;
    cluster.committed_after_us(read)?;
    ensure(!cluster.lines.iter().any(|line| line.text.contains("from s0a: read ")), "that it answers")
}

#[test]
fn a_crowd_for_a_dead_shard_is_refused_slowly() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.set_conditions(Conditions::exact(DELAY_US).with_sparse_requests());
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.crash(node(name)?, 0);
    }
    cluster.ask("s0a", "get x1")?;
    cluster.run(2_000 * DELAY_US)?;
    let tickets = (0..100).map(|_| cluster.ask("s0a", "set x1 a")).collect::<TestResult<Vec<_>>>()?;
    for (after_us, expected) in [(DELAY_US, 1..=20), (140 * DELAY_US, 1..=20), (20 * DELAY_US, 100..=100)] {
        cluster.run(after_us)?;
        let refused = tickets.iter().filter(|&&ticket| cluster.world.reply(ticket).is_some()).count();
        ensure(expected.contains(&refused), refused)?;
    }
    Ok(())
}

/// Each add waits 30 ms for shard 1's disks, and there always is one. Were its vote out meanwhile, so would every read.
#[test]
fn reads_of_a_hot_counter_wait_for_no_disk() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.slow_down(node(name)?, 30 * DELAY_US);
    }
    let mut reads = Vec::new();
    for _ in 0..600 {
        cluster.ask("s0b", "add n0 1, add n1 1")?;
        reads.push(cluster.ask("s0c", "get n0")?);
        cluster.run(DELAY_US)?;
    }
    cluster.run(200 * DELAY_US)?;
    let waits_us = reads[300..].iter().map(|&read| cluster.committed_after_us(read));
    let longest_us = waits_us.collect::<TestResult<Vec<_>>>()?.into_iter().max();
    ensure(longest_us < Some(20 * DELAY_US), longest_us)?;
    Ok(cluster.world.check_history()?)
}

/// The disks hang, so the window stays full.
#[test]
fn impatient_clients_are_refused_sooner() -> TestResult {
    let patient = Conditions::exact(DELAY_US).with_sparse_requests();
    for (conditions, is_refused) in [(patient.clone(), false), (patient.with_impatient_clients(), true)] {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.world.set_conditions(conditions);
        for name in ["s0a", "s0b", "s0c"] {
            cluster.world.stall(node(name)?, Device::Log, 400 * DELAY_US);
        }
        let tickets =
            (0..200).map(|n| cluster.ask("s0a", &format!("set k{n}x0 a"))).collect::<TestResult<Vec<_>>>()?;
        cluster.run(200 * DELAY_US)?;
        ensure(cluster.world.reply(tickets[199]).is_some() == is_refused, is_refused)?;
    }
    Ok(())
}

/// Its proposal is committed, but no majority has saved a clock at the final timestamp. So its successor may have let writes in
/// below that, and the vote that counted gives only sizes.
#[test]
fn a_deposed_leader_does_not_answer_a_read_with_the_values_that_it_withheld() -> TestResult {
    let mut cluster = TestCluster::new(skein_protocol::Settings { reservation_us: 0, ..logging_reads(2) })?;
    cluster.ask("s0a", &format!("set x0 {}", "a".repeat(1_000)))?;
    cluster.run(20 * DELAY_US)?;
    let (old, peers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
    cluster.world.hold(node("s1b")?, node("s1a")?, 10 * DELAY_US);
    let read = cluster.ask("s1b", "get x0, get x1")?;
    cluster.run(8 * DELAY_US)?;
    for peer in peers {
        cluster.world.cut(old, peer, 900 * DELAY_US);
        cluster.world.cut(peer, old, 900 * DELAY_US);
    }
    cluster.run(600 * DELAY_US)?;
    cluster.committed_after_us(read)?;
    let said: Vec<_> =
        cluster.lines.iter().map(|line| &line.text).filter(|text| text.contains("from s0a: read ")).collect();
    ensure(!said.is_empty() && said.iter().all(|text| text.contains("SizesOnly")), said)
}

/// The transaction table takes in the log only as fast as the store applies it.
#[test]
fn a_leaders_own_clients_do_not_wait_for_its_store() -> TestResult {
    let mut settings = settings(1);
    settings.limits.block_bytes = 100;
    let mut cluster = TestCluster::new(settings)?;
    cluster.world.stall(node("s0a")?, Device::Applier, 500 * DELAY_US);
    for _ in 0..20 {
        let write = cluster.ask("s0a", &format!("set x0 {}", "a".repeat(100)))?;
        cluster.run(10 * DELAY_US)?;
        cluster.committed_after_us(write)?;
    }
    Ok(())
}

/// After an outage, blocks for a hot pair of keys keep being resent, at twice the rate that it can take. A new one comes now and then.
#[test]
fn new_requests_pass_a_backlog_of_resends() -> TestResult {
    let (mut cluster, mut sessions) =
        (TestCluster::with_delay(settings(2), 4 * DELAY_US)?, Sessions::default());
    let (mut new, mut resent) = (Vec::new(), Vec::new());
    sessions.run(&mut cluster.world, 1_000_000)?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.pause(node(name)?, 1_000_000);
    }
    for step in 0..1_200 {
        let (is_new, now_us) = (step % 25 == 0, cluster.world.now_us());
        let client = sessions.connect(&cluster.world, node(["s0b", "s0c"][step % 2])?);
        let sent_ms = now_us / 1_000 - if is_new { 0 } else { 900 };
        sessions.send(client, &format!("MULTI\r\nONCE {step} SENT {sent_ms}\r\nMSET a 1 b 1\r\nEXEC\r\n"));
        if is_new { &mut new } else { &mut resent }.extend((step >= 700).then_some((client, now_us)));
        sessions.run(&mut cluster.world, 2_000)?;
    }
    let took_ms = |(client, sent_us): (_, u64)| {
        let reply = sessions.replies(client).last().filter(|reply| reply.text.starts_with("*2"))?;
        Some((reply.at_us - sent_us) / 1_000)
    };
    let waits_ms = Vec::from_iter(new.into_iter().rev().skip(2).map(took_ms));
    ensure(waits_ms.iter().all(|wait_ms| wait_ms.is_some_and(|ms| ms < 80)), waits_ms)?;
    ensure(resent.into_iter().filter_map(took_ms).count() > 50, "the resends starve")
}
