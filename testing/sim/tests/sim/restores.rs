//! Filling a cluster from a backup: nobody sees a part of it, and no late step undoes anything.

use skein_data::{
    Answer, Control, Moment, Output, Record, RestoreStage, RosterChange, RowsBuilder, Timestamp, Token,
    TokenUse, Value, Version, slot_of,
};
use skein_protocol::{MoveOrder, Settings};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const MOMENT: Moment = Moment { run: 1, last: Timestamp { counter: 1, shard: 0 } };

fn stage(next: RestoreStage) -> Control {
    Control::restore(vec![0, 1], next, 0)
}

/// Gives the key `x0` or `x1` the value `old`.
fn fill(cluster: &TestCluster, shard: u16, moment: Moment) -> TestResult<Control> {
    let (key, mut rows) = (cluster.key(&format!("x{shard}"))?, RowsBuilder::default());
    rows.push(
        &key,
        Some(&Record { value: Value::String("old".into()), version: Version::default(), deadline_ms: None }),
    );
    Ok(Control::fill(shard, slot_of(&key.name)..=slot_of(&key.name), moment, rows.finish()))
}

fn send(cluster: &mut TestCluster, controls: impl IntoIterator<Item = Control>) -> TestResult {
    controls.into_iter().try_for_each(|control| {
        cluster.world.restore(node("s0b")?, control);
        cluster.run(20 * DELAY_US)
    })
}

/// Shard 0 has its row, and shard 1 does not.
fn half_filled() -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(Settings { keep_tokens_ms: 1_000, ..settings(2) })?;
    let first = fill(&cluster, 0, MOMENT)?;
    send(&mut cluster, [stage(RestoreStage::Closed), stage(RestoreStage::Filling(MOMENT)), first])?;
    Ok(cluster)
}

fn finish(cluster: &mut TestCluster) -> TestResult {
    let last = fill(cluster, 1, MOMENT)?;
    send(cluster, [last, stage(RestoreStage::Restored(MOMENT))])
}

fn shows(cluster: &mut TestCluster, values: [&str; 2]) -> TestResult {
    let found = cluster.call("s0b", "get x0, get x1")?;
    ensure(found == values.map(|value| Output::String(value.into())), found)
}

#[test]
fn a_half_filled_cluster_neither_serves_nor_flushes_nor_moves_slots() -> TestResult {
    let mut cluster = half_filled()?;
    let slot = slot_of(&cluster.key("x1")?.name);
    cluster
        .world
        .move_slots(node("s1a")?, MoveOrder { first: slot, last: slot, to: 0, bytes_per_s: u64::MAX });
    for request in ["get x0", "get x0, get x1", "set x0 new", "flush"] {
        let ticket = cluster.ask("s0b", request)?;
        cluster.run(10_000_000)?;
        ensure(matches!(cluster.world.reply(ticket), Some(Err(_))), (request, cluster.world.reply(ticket)))?;
    }
    ensure(matches!(cluster.world.move_results(), [Err(_)]), cluster.world.move_results())?;
    finish(&mut cluster)?;
    shows(&mut cluster, ["old", "old"])
}

#[test]
fn a_shard_opens_only_once_its_store_has_the_rows() -> TestResult {
    let mut cluster = half_filled()?;
    cluster.world.stall(node("s1a")?, Device::Applier, 150 * DELAY_US);
    finish(&mut cluster)?;
    shows(&mut cluster, ["old", "old"])
}

#[test]
fn steps_that_come_late_or_from_another_restore_change_nothing() -> TestResult {
    let (mut cluster, other) = (half_filled()?, Moment { run: 2, ..MOMENT });
    let steps = |cluster: &TestCluster, moment| -> TestResult<_> {
        let [close, claim, open] =
            [RestoreStage::Closed, RestoreStage::Filling(moment), RestoreStage::Restored(moment)].map(stage);
        Ok([close, claim, fill(cluster, 1, moment)?, open])
    };
    let (foreign, late) = (steps(&cluster, other)?, steps(&cluster, MOMENT)?);
    send(&mut cluster, foreign)?;
    ensure(!cluster.world.has_stored(node("s1a")?, &cluster.key("x1")?), "a row of another moment")?;
    finish(&mut cluster)?;
    cluster.call("s0b", "append x1 er")?;
    send(&mut cluster, late)?;
    cluster.run(1_000 * DELAY_US)?;
    shows(&mut cluster, ["old", "older"])
}

#[test]
fn all_shards_open_or_none_whenever_a_leader_dies() -> TestResult {
    for delays in 0..10 {
        let mut cluster = half_filled()?;
        let last = fill(&cluster, 1, MOMENT)?;
        send(&mut cluster, [last])?;
        cluster.world.restore(node("s0b")?, stage(RestoreStage::Restored(MOMENT)));
        cluster.run(delays * DELAY_US)?;
        cluster.world.crash(node("s1a")?, 0);
        cluster.run(2_000 * DELAY_US)?;
        send(&mut cluster, [stage(RestoreStage::Restored(MOMENT))])?;
        shows(&mut cluster, ["old", "old"])?;
    }
    Ok(())
}

#[test]
fn a_token_that_the_backup_may_have_forgotten_does_not_run() -> TestResult {
    let mut cluster = half_filled()?;
    let sent_ms = cluster.world.now_us() / 1_000;
    cluster.run(5_000_000)?;
    // By these wall clocks the token is new.
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.set_clock(node(name)?, -5_000_000);
    }
    send(&mut cluster, [Control::restore(vec![0, 1], RestoreStage::Restored(MOMENT), sent_ms + 1)])?;
    for (name, sent_ms, is_expired) in [("t0", sent_ms, true), ("u0", sent_ms + 1, false)] {
        let key = skein_data::Key::token(cluster.key(name)?.name);
        let token = Token { key, sent_ms: Some(sent_ms), purpose: TokenUse::Once { fingerprint: 1 } };
        let ticket = cluster.ask_under(Some(token), "s0b", "add n0 1")?;
        cluster.run(50 * DELAY_US)?;
        let reply = cluster.world.reply(ticket);
        ensure((reply == Some(&Ok(Answer::TokenExpired))) == is_expired, reply)?;
    }
    Ok(())
}

#[test]
fn a_cluster_that_awaits_its_restore_serves_nothing() -> TestResult {
    let mut cluster = TestCluster::new(skein_protocol::Settings { awaits_restore: true, ..settings(2) })?;
    for request in ["get x0", "set x0 a", "get x0, get x1", "flush"] {
        let ticket = cluster.ask("s0a", request)?;
        cluster.run(2_000_000)?;
        ensure(matches!(cluster.world.reply(ticket), Some(Err(_))), (request, cluster.world.reply(ticket)))?;
    }
    Ok(())
}

/// An added shard awaits no restore, and would serve its slots as empty ones.
#[test]
fn nor_does_it_add_a_shard_or_move_slots() -> TestResult {
    for (adds, awaits_restore) in [(true, true), (false, true), (true, false), (false, false)] {
        let mut cluster = TestCluster::new(Settings { awaits_restore, ..settings(2) })?;
        let (leader, slot) = (node("s0a")?, slot_of(&cluster.key("x0")?.name));
        let order = MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: u64::MAX };
        match adds {
            true => cluster.world.change_roster(leader, RosterChange::Add(2, vec!["s2".into()])),
            false => cluster.world.move_slots(leader, order),
        }
        cluster.run(DELAY_US)?;
        let has_begun = cluster.lines.iter().any(|line| line.text.starts_with("multicasts"));
        ensure(has_begun != awaits_restore, (adds, awaits_restore))?;
    }
    Ok(())
}

#[test]
fn the_late_first_step_of_an_abandoned_restore_closes_no_cluster() -> TestResult {
    for (shards, late_us) in [1, 2].into_iter().flat_map(|shards| [(shards, 2_500_000), (shards, 20_000_000)])
    {
        let mut cluster = TestCluster::new(settings(shards))?;
        cluster.call("s0b", "set x0 new")?;
        let delegate = node("s0b")?;
        for other in cluster.world.nodes().filter(|&other| other != delegate) {
            cluster.world.hold(delegate, other, late_us);
        }
        cluster.world.restore(delegate, Control::restore((0..shards).collect(), RestoreStage::Closed, 0));
        cluster.run(2_100_000)?;
        cluster.call("s0c", "set x0 live")?;
        cluster.run(late_us)?;
        let found = cluster.call("s0c", "get x0").ok();
        ensure(found == Some(vec![Output::String("live".into())]), (shards, late_us, found))?;
    }
    Ok(())
}
