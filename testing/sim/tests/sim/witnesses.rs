//! Reads that their clients confirm.

use skein_data::{Output, slot_of};
use skein_protocol::{MoveOrder, Settings, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// A deposed leader takes longer than any of these tests to notice by itself, and abandons nothing.
fn cluster_of(shards: u16, replicas: u8) -> TestResult<TestCluster> {
    let mut settings = Settings { replicas, ..settings(shards) };
    (settings.timing.quorum_us, settings.timing.refuse_us) = (20_000_000, 20_000_000);
    let mut cluster = TestCluster::new(settings)?;
    cluster.call("s0a", "set x0 old, set y0 old")?;
    Ok(cluster)
}

/// Sends a read to s0a, which takes `transit_us`. The `witnesses` answer at once.
fn read(cluster: &mut TestCluster, text: &str, transit_us: u64, witnesses: &[&str]) -> TestResult<Ticket> {
    let read = cluster.transaction(None, text)?;
    let ticket = cluster.world.submit_witnessed(node("s0a")?, read, transit_us).ok_or("s0a is down")?;
    for witness in witnesses {
        cluster.world.ask_witness(node(witness)?, 0);
    }
    cluster.run(0)?;
    Ok(ticket)
}

/// Has the `others` elect one of them behind the back of s0a and the rest. Returns its name.
fn depose(cluster: &mut TestCluster, others: &[&str]) -> TestResult<String> {
    let (leader, others) =
        (node("s0a")?, others.iter().map(|name| node(name)).collect::<TestResult<Vec<_>>>()?);
    for &other in &others {
        for outsider in cluster.world.nodes().filter(|it| !others.contains(it)) {
            cluster.world.cut(other, outsider, 60_000_000);
            cluster.world.cut(outsider, other, 60_000_000);
        }
        cluster.world.hint_lost(other, leader, 0);
    }
    for _ in 0..400 {
        if cluster.world.leader(0) == Some(leader) {
            cluster.run(DELAY_US)?;
        }
    }
    Ok(format!("{:?}", cluster.world.leader(0).filter(|&it| it != leader).ok_or("no successor")?))
}

/// Lets a read that has not been confirmed be made again, and returns its outputs.
fn settle(mut cluster: TestCluster, ticket: Ticket) -> TestResult<Vec<Output>> {
    cluster.run(10 * DELAY_US)?;
    cluster.world.heal();
    let outputs = cluster.wait_for(ticket)?;
    cluster.run(1_000 * DELAY_US)?;
    cluster.world.check_history()?;
    Ok(outputs)
}

fn expect(outputs: Vec<Output>, values: &[&str]) -> TestResult {
    ensure(outputs.iter().cloned().eq(values.iter().map(|&value| Output::String(value.into()))), &outputs)
}

#[test]
fn a_witnessed_read_waits_for_no_message_between_nodes() -> TestResult {
    let mut cluster = cluster_of(1, 3)?;
    let unasked = read(&mut cluster, "get x0", 0, &["s0a"])?;
    cluster.run(10 * DELAY_US)?;
    ensure(cluster.world.reply(unasked).is_none(), "an answer that only the leader vouches for")?;
    let ticket = read(&mut cluster, "get x0, get y0", 0, &["s0c"])?;
    ensure(cluster.committed_after_us(ticket)? == 0, "a wait")?;
    expect(cluster.outputs(unasked).ok_or("a later question serves earlier reads too")?, &["old"])
}

#[test]
fn a_deposed_leader_has_neither_new_witnesses_nor_its_old_ones() -> TestResult {
    let mut cluster = cluster_of(1, 3)?;
    read(&mut cluster, "get x0", 0, &["s0b", "s0c"])?;
    let successor = depose(&mut cluster, &["s0b", "s0c"])?;
    cluster.call(&successor, "set x0 new")?;
    let ticket = read(&mut cluster, "get x0", 0, &["s0a", "s0b", "s0c"])?;
    expect(settle(cluster, ticket)?, &["new"])
}

#[test]
fn one_witness_of_five_is_too_few_however_often_it_speaks() -> TestResult {
    let mut cluster = cluster_of(1, 5)?;
    let sound = read(&mut cluster, "get x0", 0, &["s0b", "s0e"])?;
    ensure(cluster.committed_after_us(sound)? == 0, "a wait")?;
    let successor = depose(&mut cluster, &["s0c", "s0d", "s0e"])?;
    cluster.call(&successor, "set x0 new")?;
    let ticket = read(&mut cluster, "get x0", 0, &["s0b", "s0b", "s0c"])?;
    expect(settle(cluster, ticket)?, &["new"])
}

#[test]
fn a_follower_with_a_restored_disk_is_no_witness() -> TestResult {
    let mut cluster = cluster_of(1, 3)?;
    let disks = [node("s0b")?, node("s0c")?].map(|it| (it, cluster.world.disk(it)));
    let successor = depose(&mut cluster, &["s0b", "s0c"])?;
    cluster.call(&successor, "set x0 new")?;
    let (follower, disk) =
        disks.into_iter().find(|(it, _)| format!("{it:?}") != successor).ok_or("no follower")?;
    cluster.world.crash(follower, 0);
    cluster.world.swap_disk(follower, disk);
    cluster.world.start(follower);
    cluster.run(10 * DELAY_US)?;
    let ticket = read(&mut cluster, "get x0", 0, &["s0b", "s0c"])?;
    expect(settle(cluster, ticket)?, &["new"])
}

#[test]
fn a_server_that_has_been_replaced_is_no_witness() -> TestResult {
    let mut cluster = cluster_of(1, 3)?;
    cluster.world.replace(node("s0b")?, [0, 0]);
    // It has not even noticed its leader's silence.
    cluster.world.pause(node("s0z")?, 1_000 * DELAY_US);
    let resumes_us = cluster.world.now_us() + 1_000 * DELAY_US;
    cluster.world.start(node("s0b")?);
    cluster.run(400 * DELAY_US)?;
    let successor = depose(&mut cluster, &["s0b", "s0c"])?;
    cluster.call(&successor, "set x0 new")?;
    cluster.run(resumes_us - cluster.world.now_us())?;
    let ticket = read(&mut cluster, "get x0", 0, &["s0z"])?;
    expect(settle(cluster, ticket)?, &["new"])
}

/// The witness speaks before the election, and the leader looks long after it.
#[test]
fn a_deposed_leader_shows_no_state_that_never_was() -> TestResult {
    let mut cluster = cluster_of(2, 3)?;
    let ticket = read(&mut cluster, "get x0, get y0", 40 * DELAY_US, &["s0b"])?;
    cluster.world.hold(node("s0a")?, node("s1a")?, 25 * DELAY_US);
    let last = cluster.ask("s0a", "set x0 new, get z1")?;
    cluster.run(5 * DELAY_US)?;
    let successor = depose(&mut cluster, &["s0b", "s0c"])?;
    cluster.call(&successor, "set y0 new")?;
    cluster.call("s1a", "set z1 later")?;
    cluster.run(200 * DELAY_US)?;
    let outputs = cluster.outputs(last).ok_or("the deposed leader has not delivered")?;
    ensure(outputs.contains(&Output::String("later".into())), outputs)?;
    expect(settle(cluster, ticket)?, &["new", "new"])
}

#[test]
fn a_deposed_leader_shows_none_of_its_own_writes() -> TestResult {
    for write in ["set x0 lost", "flush"] {
        let mut cluster = cluster_of(1, 3)?;
        let ticket = read(&mut cluster, "get x0", 40 * DELAY_US, &["s0b"])?;
        depose(&mut cluster, &["s0b", "s0c"])?;
        cluster.ask("s0a", write)?;
        cluster.run(200 * DELAY_US)?;
        ensure(cluster.outputs(ticket).is_none(), cluster.outputs(ticket))?;
    }
    Ok(())
}

#[test]
fn a_deposed_leader_counts_down_no_lifetime_that_has_been_taken_away() -> TestResult {
    let mut cluster = cluster_of(1, 3)?;
    cluster.call("s0a", "set x0 old for 60000")?;
    cluster.run(10 * DELAY_US)?;
    let ticket = read(&mut cluster, "pttl x0", 40 * DELAY_US, &["s0b"])?;
    let successor = depose(&mut cluster, &["s0b", "s0c"])?;
    cluster.call(&successor, "set x0 new")?;
    cluster.run(100 * DELAY_US)?;
    let outputs = settle(cluster, ticket)?;
    ensure(outputs == [Output::Integer(-1)], outputs)
}

#[test]
fn a_leader_confirms_reads_itself_while_a_step_of_a_move_has_not_committed() -> TestResult {
    let mut cluster = cluster_of(2, 3)?;
    let slot = slot_of(&cluster.key("n1")?.name);
    cluster
        .world
        .move_slots(node("s1a")?, MoveOrder { first: slot, last: slot, to: 0, bytes_per_s: u64::MAX });
    let mut bystanders = Vec::new();
    for _ in 0..60 {
        cluster.ask("s1b", "add n1 1")?;
        read(&mut cluster, "get n1", 0, &["s0b"])?;
        bystanders.push(read(&mut cluster, "get x0", 0, &["s0c"])?);
        cluster.run(DELAY_US)?;
    }
    cluster.run(200 * DELAY_US)?;
    cluster.world.check_history()?;
    let moved = read(&mut cluster, "get n1", 0, &["s0b"])?;
    expect(cluster.outputs(moved).ok_or("the new owner leaves no read to witnesses")?, &["60"])?;
    let waits_us =
        bystanders.into_iter().map(|it| cluster.committed_after_us(it)).collect::<TestResult<Vec<_>>>()?;
    ensure(waits_us.iter().max() == Some(&(2 * DELAY_US)), waits_us)
}
