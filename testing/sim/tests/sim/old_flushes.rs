//! A flush of level 3 that is under way while its cluster rises to level 4.

use skein_data::{Database, Key, Op, Output, Step, Transaction};
use skein_protocol::Ticket;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// It lies on shard 1.
const DATABASE: Database = Database::ALL[1];

fn submit(cluster: &mut TestCluster, steps: impl IntoIterator<Item = (Key, Op)>) -> TestResult<Ticket> {
    let steps = steps.into_iter().zip(0..).map(|((key, op), position)| Step { position, key, op }).collect();
    Ok(cluster.world.submit(node("s1a")?, Transaction { steps, token: None }).ok_or("it is down")?)
}

/// Does `op` to a key of database 0 and to one of another, both on shard 1, in one transaction.
fn on_both(cluster: &mut TestCluster, op: Op) -> TestResult<Vec<Output>> {
    let keys = [cluster.key("y1")?, DATABASE.key("x")];
    let ticket = submit(cluster, keys.map(|key| (key, op.clone())))?;
    cluster.wait_for(ticket)
}

/// Delays all that shard 0 sends to shard 1.
fn hold(cluster: &mut TestCluster) {
    for from in cluster.world.nodes().filter(|it| it.shard == 0) {
        for to in cluster.world.nodes().filter(|it| it.shard == 1) {
            cluster.world.hold(from, to, 8 * DELAY_US);
        }
    }
}

/// Binds every node while `flush` is under way, and writes to both databases. The flush must not take only one of the keys.
fn rise_and_write(cluster: &mut TestCluster, flush: Ticket) -> TestResult {
    cluster.run(2 * DELAY_US)?;
    cluster.world.nodes().for_each(|node| cluster.world.bind(node));
    on_both(cluster, Op::Set("new".into()))?;
    cluster.run(10_000 * DELAY_US)?;
    let left = on_both(cluster, Op::Get)?;
    ensure(left[0] == left[1] && cluster.world.reply(flush).is_some(), (left, cluster.world.reply(flush)))
}

#[test]
fn one_that_arrives_after_the_binding_is_refused() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    hold(&mut cluster);
    let flush = cluster.ask("s0a", "flush")?;
    rise_and_write(&mut cluster, flush)?;
    ensure(matches!(cluster.world.reply(flush), Some(Err(_))), cluster.world.reply(flush))
}

#[test]
fn one_that_is_proposed_already_stays_ahead_although_its_timestamp_rises() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.set_clock(node("s0a")?, 20 * DELAY_US as i64);
    hold(&mut cluster);
    let flush = cluster.ask("s1a", "flush")?;
    rise_and_write(&mut cluster, flush)?;
    cluster.wait_for(flush).map(drop)
}

#[test]
fn flushes_of_level_4_go_on() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.nodes().for_each(|node| cluster.world.bind(node));
    let missing = on_both(&mut cluster, Op::Get)?;
    let numbered = Database::numbered().map(|it| (it.all_keys(), Op::FlushDatabase));
    for last in [Op::Flush, Op::FlushDatabase] {
        on_both(&mut cluster, Op::Set("new".into()))?;
        let flush = submit(&mut cluster, numbered.clone().chain([(Key::all(), last)]))?;
        cluster.wait_for(flush)?;
        let left = on_both(&mut cluster, Op::Get)?;
        ensure(left == missing, left)?;
    }
    Ok(())
}
