//! Large transactions that a new leader cannot abandon, and small disks.

use skein_data::{Answer, Output};

use super::{MARGIN_BYTES, checkpoint_bytes, is_refused, small_disk};
use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node};

/// Has `s2b` send four blocks, which `leader` proposes. It dies before it has the other shard's proposals. Then shard 0 is full.
/// Until then the `roomier` node has a margin that is small, but holds all four.
fn inherit(
    steps: &str,
    nodes: [&str; 2],
    delegate_pauses: bool,
    roomier: Option<&str>,
) -> TestResult<TestCluster> {
    inherit_after(1_000, steps, nodes, delegate_pauses, roomier)
}

/// The same after so long a rest. In 5 s shard 1 forgets that shard 0 is small.
fn inherit_after(
    rest_ms: u64,
    steps: &str,
    [leader, other]: [&str; 2],
    delegate_pauses: bool,
    roomier: Option<&str>,
) -> TestResult<TestCluster> {
    let mut cluster = small_disk()?;
    cluster.ask("s1a", "set t1 a for 900000")?;
    roomier.map(node).transpose()?.inspect(|&node| cluster.world.shrink_disk(node, 16 * MARGIN_BYTES));
    cluster.run(rest_ms * DELAY_US)?;
    cluster.world.hold(node(other)?, node(leader)?, 20 * DELAY_US);
    if steps == GROWING_REPLY {
        cluster.ask("s2a", &format!("set w0 a, set g1 {0}, set h1 {0}", "v".repeat(25_000)))?;
        cluster.run(2 * DELAY_US)?;
    }
    for n in 0..4 {
        cluster.ask("s2b", &steps.replace('#', &n.to_string()))?;
    }
    cluster.run(10 * DELAY_US)?;
    cluster.world.crash(node(leader)?, 0);
    cluster.world.shrink_disk(node("s0b")?, MARGIN_BYTES);
    if delegate_pauses {
        cluster.world.pause(node("s2b")?, 8_000 * DELAY_US);
    }
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.fill_disk(node(name)?, 20_000 * DELAY_US);
    }
    Ok(cluster)
}

/// How many of the keys `k0n0` to `k3n0` are set and can be read.
fn count_delivered(cluster: &mut TestCluster) -> TestResult<usize> {
    let tickets: Vec<_> =
        (0..4).map(|n| cluster.ask("s2a", &format!("get k{n}n0"))).collect::<TestResult<_>>()?;
    cluster.run(100 * DELAY_US)?;
    let is_set = |&ticket: &_| matches!(cluster.world.reply(ticket), Some(Ok(Answer::Committed(outputs))) if outputs[0].1 != Output::Nil);
    tickets.iter().try_for_each(|&ticket| cluster.committed_after_us(ticket).map(drop))?;
    Ok(tickets.into_iter().filter(is_set).count())
}

const LARGE_REPLY: &str = "set k#n0 a, get x1, get y1";
/// Its keys are still missing when it is proposed, and large when its turn comes.
const GROWING_REPLY: &str = "set k#n0 a, get g1, get h1";

/// The largest checkpoint while shard 0 delivers large replies whose votes a new leader of shard 1 has cast.
fn inherited_checkpoint_bytes(delegate_pauses: bool) -> TestResult<u64> {
    let mut cluster = inherit(GROWING_REPLY, ["s1a", "s0a"], delegate_pauses, Some("s1b"))?;
    let largest_bytes =
        (0..300).try_fold(0, |most, _| checkpoint_bytes(&mut cluster).map(|it| it.max(most)))?;
    ensure(count_delivered(&mut cluster)? == 4, "that a key stays locked")?;
    ensure(!is_refused(&mut cluster, "s2a", "delete x0")?, "no delete")?;
    Ok(largest_bytes)
}

#[test]
fn the_replies_of_inherited_transactions_count_against_a_small_margin() -> TestResult {
    let bytes = inherited_checkpoint_bytes(false)?;
    ensure(bytes <= MARGIN_BYTES, bytes)
}

#[test]
fn a_small_disk_gets_none_of_the_large_replies_that_a_large_one_has_inherited() -> TestResult {
    for steps in [LARGE_REPLY, &format!("{LARGE_REPLY}, get t1")] {
        let mut cluster = inherit(steps, ["s1a", "s0a"], true, None)?;
        cluster.run(6_000 * DELAY_US)?;
        let bytes = checkpoint_bytes(&mut cluster)?;
        ensure(bytes <= MARGIN_BYTES && count_delivered(&mut cluster)? == 0, (steps, bytes))?;
    }
    Ok(())
}

#[test]
fn no_checkpoint_outgrows_the_margin_for_replies_that_were_large_when_proposed() -> TestResult {
    let stagings = [(0, None), (1_000, Some("s1b")), (5_000, None), (5_000, Some("s1b"))];
    for ((rest_ms, roomier), delegate_pauses) in stagings.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut cluster = inherit_after(rest_ms, LARGE_REPLY, ["s1a", "s0a"], delegate_pauses, roomier)?;
        for _ in 0..300 {
            let bytes = checkpoint_bytes(&mut cluster)?;
            ensure(bytes <= MARGIN_BYTES, (rest_ms, roomier, delegate_pauses, bytes))?;
        }
        count_delivered(&mut cluster)?;
        ensure(!is_refused(&mut cluster, "s2a", "delete x0")?, "no delete")?;
    }
    Ok(())
}

#[test]
fn a_small_disk_inherits_no_more_than_its_margin_holds() -> TestResult {
    for steps in ["set k#n0 a, append x0 a, append y0 a, set k#n1 a", "set k#n0 a, get x0, set k#n1 a"] {
        let mut cluster = inherit(steps, ["s0a", "s1a"], true, None)?;
        cluster.run(6_000 * DELAY_US)?;
        let delivered = count_delivered(&mut cluster)?;
        ensure(delivered <= 1, (steps, delivered))?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/inherited-replies-use-up-the-reserve.md`.
#[test]
#[should_panic(expected = "a checkpoint outgrew the margin")]
fn inherited_replies_fit_in_a_small_margin_while_their_delegate_is_away() {
    let bytes = inherited_checkpoint_bytes(true).unwrap();
    assert!(bytes <= MARGIN_BYTES, "a checkpoint outgrew the margin, with {bytes} bytes");
}

/// A delivery that waited for room would keep those behind it from voting, and so their keys on shard 1 locked.
#[test]
fn what_a_full_shard_has_inherited_keeps_no_key_locked() -> TestResult {
    for roomier in [Some("s0b"), None] {
        let mut cluster =
            inherit("set k#n0 a, append x0 a, append y0 a, set k#n1 a", ["s0a", "s1a"], false, roomier)?;
        cluster.run(6_000 * DELAY_US)?;
        assert_eq!(count_delivered(&mut cluster)?, if roomier.is_some() { 4 } else { 1 });
        for steps in ["get k0n1, get k1n1, get k2n1, get k3n1", "delete x0", "flush"] {
            let ticket = cluster.ask("s2a", steps)?;
            cluster.run(1_000 * DELAY_US)?;
            ensure(cluster.committed_after_us(ticket).is_ok(), steps)?;
        }
    }
    Ok(())
}
