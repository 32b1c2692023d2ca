//! Requests wait at their delegates, where they hold nothing, and queues at leaders stay short.

use skein_sim::world::{Device, Weather};

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

fn attempts(stage: &Stage) -> usize {
    stage.lines.iter().filter(|line| line.text.starts_with("multicasts")).count()
}

/// The third add cannot pass the first. It must not go on waiting for the second once the first has gone.
#[test]
pub fn an_add_passes_as_soon_as_it_may() -> Outcome {
    let mut stage = Stage::new(settings(3))?;
    stage.ask("s0a", "set n0 10")?;
    stage.run(5 * DELAY_US)?;
    stage.ask("s0b", "add n0 -8, add n2 8")?;
    stage.ask("s0b", "add n0 1, add n1 -1")?;
    stage.world.hold(node("s2a")?, node("s0a")?, 5 * DELAY_US);
    stage.world.hold(node("s1a")?, node("s0a")?, 15 * DELAY_US);
    let third = stage.ask("s0b", "require n0 >= 5, add n0 -5")?;
    stage.run(10 * DELAY_US)?;
    ensure(stage.world.reply(third).is_some(), "no answer")
}

/// All of that queue would have to be run, a message delay at a time, by whoever leads next.
#[test]
pub fn a_burst_on_one_key_leaves_a_short_queue_at_its_leader() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    for delegate in ["s0b", "s0c", "s1b", "s1c"] {
        (0..100).try_for_each(|_| stage.ask(delegate, "append x0 a, append x1 a").map(drop))?;
    }
    stage.run(10 * DELAY_US)?;
    let open = stage.world.status(node("s0a")?).ok_or("it is down")?.open_transactions;
    ensure((1..100).contains(&open), open)
}

#[test]
pub fn only_probes_go_to_a_key_in_doubt() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    stage.ask("s0b", "set x0 a, set x1 a")?;
    stage.run(DELAY_US)?;
    stage.world.pause(node("s1a")?, 1_000 * DELAY_US);
    let mut tickets = Vec::new();
    for _ in 0..100 {
        stage.run(DELAY_US)?;
        tickets.push(stage.ask("s0c", "set x0 b")?);
    }
    stage.run(50 * DELAY_US)?;
    ensure(attempts(&stage) < 40, attempts(&stage))?;
    // They are all served after the failover.
    stage.run(400 * DELAY_US)?;
    tickets.into_iter().try_for_each(|ticket| stage.committed_after_us(ticket).map(drop))
}

#[test]
pub fn a_burst_for_one_shard_goes_out_in_a_slow_start() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    let ask = |n| stage.ask("s0b", &format!("set k{n}x1 a"));
    let tickets = (0..2_000).map(ask).collect::<Outcome<Vec<_>>>()?;
    stage.run(DELAY_US)?;
    ensure(attempts(&stage) < 200, attempts(&stage))?;
    stage.run(30 * DELAY_US)?;
    tickets.into_iter().try_for_each(|ticket| stage.committed_after_us(ticket).map(drop))
}

/// Shard 0 votes on the read, hears nothing from shard 1, and lets a write pass. Shard 1, whose clock is behind, then puts a
/// later write *before* the read, and votes. Together the votes would show the second write without the first.
#[test]
pub fn a_read_of_several_shards_gives_way_to_writers() -> Outcome {
    // Shard 1 must not lose patience too.
    let mut settings = settings(3);
    settings.timing.patience_us = 200 * DELAY_US;
    let (mut stage, s0a, s1a) = (Stage::new(settings)?, node("s0a")?, node("s1a")?);
    stage.world.set_clock(s0a, 80_000);
    let read = stage.ask("s2a", "get x0, get x1")?;
    stage.world.hold(s0a, s1a, 45 * DELAY_US);
    stage.run(5 * DELAY_US)?;
    stage.world.hold(s0a, node("s2a")?, 100 * DELAY_US);
    stage.world.hint_lost(s0a, s1a, 0);
    let first = stage.ask("s0b", "set x0 a")?;
    stage.run(30 * DELAY_US)?;
    stage.committed_after_us(first)?;
    stage.ask("s1b", "set x1 a")?;
    stage.run(400 * DELAY_US)?;
    stage.committed_after_us(read)?;
    Ok(stage.world.check_history()?)
}

#[test]
fn writes_that_wait_for_a_dead_shard_do_not_use_up_the_resends() -> Outcome {
    let mut settings = settings(3);
    settings.limits.least_window = 1_000;
    let mut stage = Stage::new(settings)?;
    ["s2a", "s2b", "s2c"]
        .into_iter()
        .try_for_each(|name| node(name).map(|it| stage.world.pause(it, u64::MAX / 2)))?;
    (0..2_000).try_for_each(|n| stage.ask("s0a", &format!("set k{n}x2 a")).map(drop))?;
    stage.ask("s0a", "set x1 a")?;
    stage.run(1_500 * DELAY_US)?;
    stage.world.cut(node("s0a")?, node("s1a")?, 3 * DELAY_US);
    let lost = (0..16).map(|n| stage.ask("s0a", &format!("set k{n}x1 a"))).collect::<Outcome<Vec<_>>>()?;
    stage.run(300 * DELAY_US)?;
    lost.into_iter().try_for_each(|ticket| stage.committed_after_us(ticket).map(drop))
}

/// The read is decided with the vote of shard 0's next leader, who is free to take that back. So the old leader, which still has
/// the read open and hears the outcome from shard 1, must not answer for its shard.
#[test]
pub fn a_deposed_leader_hears_the_outcome_of_a_read() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    let (old, peers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
    peers.into_iter().for_each(|peer| stage.world.cut(old, peer, 900 * DELAY_US));
    stage.world.hold(old, node("s1a")?, 400 * DELAY_US);
    stage.run(10 * DELAY_US)?;
    let read = stage.ask("s0b", "get x0, get x1")?;
    stage.run(DELAY_US)?;
    peers.into_iter().for_each(|peer| stage.world.cut(peer, old, 900 * DELAY_US));
    stage.run_until("s0a", "knows the outcome of s0b/1/0: yes")?;
    stage.run(100 * DELAY_US)?;
    stage.committed_after_us(read)?;
    ensure(!stage.lines.iter().any(|line| line.text.contains("from s0a: read ")), "that it answers")
}

#[test]
fn a_crowd_for_a_dead_shard_is_refused_slowly() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    stage.world.set_weather(Weather::exact(DELAY_US).with_sparse_requests());
    for name in ["s1a", "s1b", "s1c"] {
        stage.world.crash(node(name)?, 0);
    }
    stage.ask("s0a", "get x1")?;
    stage.run(2_000 * DELAY_US)?;
    let tickets = (0..100).map(|_| stage.ask("s0a", "set x1 a")).collect::<Outcome<Vec<_>>>()?;
    for (after_us, expected) in [(DELAY_US, 1..=20), (140 * DELAY_US, 1..=20), (20 * DELAY_US, 100..=100)] {
        stage.run(after_us)?;
        let refused = tickets.iter().filter(|&&ticket| stage.world.reply(ticket).is_some()).count();
        ensure(expected.contains(&refused), refused)?;
    }
    Ok(())
}

/// Each add waits 30 ms for shard 1's disks, and there always is one. Were its vote out meanwhile, so would every read.
#[test]
fn reads_of_a_hot_counter_wait_for_no_disk() -> Outcome {
    let mut stage = Stage::new(settings(2))?;
    for name in ["s1a", "s1b", "s1c"] {
        stage.world.slow_down(node(name)?, 30 * DELAY_US);
    }
    let mut reads = Vec::new();
    for _ in 0..600 {
        stage.ask("s0b", "add n0 1, add n1 1")?;
        reads.push(stage.ask("s0c", "get n0")?);
        stage.run(DELAY_US)?;
    }
    stage.run(200 * DELAY_US)?;
    let waits_us = reads[300..].iter().map(|&read| stage.committed_after_us(read));
    let longest_us = waits_us.collect::<Outcome<Vec<_>>>()?.into_iter().max();
    ensure(longest_us < Some(20 * DELAY_US), longest_us)?;
    Ok(stage.world.check_history()?)
}

/// The disks hang, so the window stays full.
#[test]
fn impatient_clients_are_refused_sooner() -> Outcome {
    let patient = Weather::exact(DELAY_US).with_sparse_requests();
    for (weather, is_refused) in [(patient.clone(), false), (patient.with_impatient_clients(), true)] {
        let mut stage = Stage::new(settings(2))?;
        stage.world.set_weather(weather);
        for name in ["s0a", "s0b", "s0c"] {
            stage.world.stall(node(name)?, Device::Log, 400 * DELAY_US);
        }
        let tickets =
            (0..200).map(|n| stage.ask("s0a", &format!("set k{n}x0 a"))).collect::<Outcome<Vec<_>>>()?;
        stage.run(200 * DELAY_US)?;
        ensure(stage.world.reply(tickets[199]).is_some() == is_refused, is_refused)?;
    }
    Ok(())
}

/// Its proposal is committed, but no majority has saved a clock at the final stamp. So its successor may have let writes in
/// below that, and the vote that counted gives only sizes.
#[test]
fn a_deposed_leader_does_not_answer_a_read_with_the_values_that_it_withheld() -> Outcome {
    let mut stage = Stage::new(skein_protocol::Settings { reservation_us: 0, ..settings(2) })?;
    stage.ask("s0a", &format!("set x0 {}", "a".repeat(1_000)))?;
    stage.run(20 * DELAY_US)?;
    let (old, peers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
    stage.world.hold(node("s1b")?, node("s1a")?, 10 * DELAY_US);
    let read = stage.ask("s1b", "get x0, get x1")?;
    stage.run(8 * DELAY_US)?;
    for peer in peers {
        stage.world.cut(old, peer, 900 * DELAY_US);
        stage.world.cut(peer, old, 900 * DELAY_US);
    }
    stage.run(600 * DELAY_US)?;
    stage.committed_after_us(read)?;
    let said: Vec<_> =
        stage.lines.iter().map(|line| &line.text).filter(|text| text.contains("from s0a: read ")).collect();
    ensure(!said.is_empty() && said.iter().all(|text| text.contains("Bulky")), said)
}

/// The ledger takes in the log only as fast as the store applies it.
#[test]
fn a_leaders_own_clients_do_not_wait_for_its_store() -> Outcome {
    let mut settings = settings(1);
    settings.limits.block_bytes = 100;
    let mut stage = Stage::new(settings)?;
    stage.world.stall(node("s0a")?, Device::Applier, 500 * DELAY_US);
    for _ in 0..20 {
        let write = stage.ask("s0a", &format!("set x0 {}", "a".repeat(100)))?;
        stage.run(10 * DELAY_US)?;
        stage.committed_after_us(write)?;
    }
    Ok(())
}
