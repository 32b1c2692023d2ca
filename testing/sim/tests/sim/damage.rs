//! One replica's store is damaged and a second replica is dead. These tests run the real log and store.

use skein_data::{Answer, Key, Op, Output, Step, Transaction};
use skein_protocol::{NodeId, Settings};
use skein_sim::world::World;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;
const FOREVER_US: u64 = 1_000_000 * MS;

/// Each test must pass whichever way the disk threads are scheduled.
const SCHEDULES: std::ops::Range<u64> = 0..8;

/// Damages a value in a node's tables.
type Damage = fn(&mut World, NodeId, &[u8]) -> bool;
const ONE_BIT: Damage = World::flip_one_bit_of_value;
const BEYOND_PARITY: Damage = World::damage_value;

fn keeping_no_log() -> Settings {
    let mut settings = settings(1);
    settings.limits.retained_bytes = 0;
    settings
}

/// Adds 1 to a counter, which every replica must read from its store to apply that.
fn count(cluster: &mut TestCluster) -> TestResult {
    let ticket = cluster.ask("s0a", "add n0 1")?;
    cluster.run(100 * MS)?;
    cluster.committed_after_us(ticket).map(drop)
}

fn checkpoint(cluster: &mut TestCluster, names: &[&str]) -> TestResult {
    for name in names {
        cluster.world.request_checkpoint(node(name)?);
    }
    cluster.run(200 * MS)
}

/// Reads the counter through `delegate`, retrying for up to `for_s`. `None` if the shard does not answer.
fn read(cluster: &mut TestCluster, delegate: &str, for_s: u64) -> TestResult<Option<Output>> {
    for _ in 0..for_s {
        let ticket = cluster.ask(delegate, "get n0, set x0 a")?;
        cluster.run(1_000 * MS)?;
        if let Some(Ok(Answer::Committed(outputs))) = cluster.world.reply(ticket) {
            return Ok(Some(outputs[0].1.clone()));
        }
    }
    Ok(None)
}

fn expect_count(cluster: &mut TestCluster, delegate: &str, within_s: u64, count: &str) -> TestResult {
    let found = read(cluster, delegate, within_s)?;
    ensure(found == Some(Output::String(count.into())), found)
}

/// Leaves `s0c` with an applier that waits for a record which no peer still has in that version.
fn block_the_applier(cluster: &mut TestCluster) -> TestResult {
    count(cluster)?;
    checkpoint(cluster, &["s0c"])?;
    count(cluster)?;
    checkpoint(cluster, &["s0a", "s0b"])?;
    cluster.world.crash(node("s0c")?, 0);
    cluster.world.damage_tables(node("s0c")?);
    cluster.world.start(node("s0c")?);
    cluster.run_until("s0c", "is damaged (")?;
    // This waits in its queue.
    count(cluster)?;
    let status = cluster.world.status(node("s0c")?).ok_or("it is down")?;
    ensure(status.applied_index < status.commit_index, status)
}

/// Lets the leader drop log that `s0c` lacks, and then kills the only other follower.
fn leave_it_behind_and_kill_its_peer(cluster: &mut TestCluster) -> TestResult {
    cluster.world.cut(node("s0a")?, node("s0c")?, FOREVER_US);
    count(cluster)?;
    checkpoint(cluster, &["s0a", "s0b"])?;
    cluster.world.crash(node("s0b")?, 0);
    cluster.world.heal();
    Ok(())
}

/// The damaged replica cannot restart with a new store while the other is dead.
#[test]
fn a_snapshot_is_installed_past_an_applier_that_waits_for_a_repair() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(keeping_no_log(), seed)?;
        block_the_applier(&mut cluster)?;
        leave_it_behind_and_kill_its_peer(&mut cluster)?;
        expect_count(&mut cluster, "s0a", 2, "4")?;

        // Its new store is right, and its applier works again.
        count(&mut cluster)?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.run_until("s0c", "is elected")?;
        expect_count(&mut cluster, "s0c", 1, "5")?;
    }
    Ok(())
}

/// `s0c` misses two writes, `s0b`'s only copy of them is damaged, and `s0a` dies.
fn damage_the_only_live_replica_that_is_up_to_date(settings: Settings, seed: u64) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::with_storage(settings, seed)?;
    cluster.world.cut(node("s0a")?, node("s0c")?, FOREVER_US);
    count(&mut cluster)?;
    count(&mut cluster)?;
    checkpoint(&mut cluster, &["s0a", "s0b"])?;
    cluster.world.damage_tables(node("s0b")?);
    cluster.world.crash(node("s0a")?, 0);
    cluster.world.heal();
    Ok(cluster)
}

#[test]
fn a_damaged_leader_is_repaired_from_a_follower_that_catches_up_from_its_log() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = damage_the_only_live_replica_that_is_up_to_date(settings(1), seed)?;
        expect_count(&mut cluster, "s0c", 3, "2")?;
    }
    Ok(())
}

/// The writes are then on no live disk. The follower's older data must never stand in for them.
#[test]
fn once_that_log_is_dropped_the_shard_waits_for_the_dead_replica_and_loses_nothing() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = damage_the_only_live_replica_that_is_up_to_date(keeping_no_log(), seed)?;
        let found = read(&mut cluster, "s0c", 30)?;
        ensure(found.is_none(), found)?;
        cluster.world.start(node("s0a")?);
        expect_count(&mut cluster, "s0c", 10, "2")?;
    }
    Ok(())
}

/// The tables of all replicas fail for a minute, while a client asks for the counter.
fn outlast_passing_damage(names: &[&str]) -> TestResult {
    for seed in SCHEDULES {
        let settings = Settings { replicas: names.len() as u8, ..settings(1) };
        let mut cluster = TestCluster::with_storage(settings, seed)?;
        let nodes: Vec<_> = names.iter().map(|name| node(name)).collect::<TestResult<_>>()?;
        count(&mut cluster)?;
        checkpoint(&mut cluster, names)?;
        nodes.iter().for_each(|&node| cluster.world.damage_tables(node));
        let found = read(&mut cluster, "s0a", 60)?;
        ensure(found.is_none(), found)?;
        nodes.iter().for_each(|&node| cluster.world.damage_tables(node));
        expect_count(&mut cluster, "s0a", 5, "1")?;
        cluster.run(3_000 * MS)?;
        ensure(nodes.iter().all(|&node| cluster.world.has_sound_tables(node)), seed)?;
    }
    Ok(())
}

#[test]
fn a_sole_replica_outlasts_damage_that_passes() -> TestResult {
    outlast_passing_damage(&["s0a"])
}

#[test]
fn three_replicas_outlast_damage_that_passes() -> TestResult {
    outlast_passing_damage(&["s0a", "s0b", "s0c"])
}

const NAMES: [&str; 3] = ["s0a", "s0b", "s0c"];
const WALLETS: [&str; 3] = ["p0", "q0", "r0"];

/// It fills a block, and does not compress.
fn wallet(number: usize) -> String {
    let mut state = number as u64 + 1;
    let letter = |_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        char::from(b'A' + (state >> 33) as u8 % 26)
    };
    (0..1_200).map(letter).collect()
}

/// Every transaction appends to all three wallets. Each replica checkpoints after another one, and after a power cut has a
/// flipped bit in the wallet that `damaged` names. Returns how often they were appended to.
fn cut_power_and_damage(cluster: &mut TestCluster, damaged: [usize; 3]) -> TestResult<usize> {
    let commit = |cluster: &mut TestCluster, step: &dyn Fn(usize) -> String| {
        let ticket = cluster.ask("s0a", &[0, 1, 2].map(step).join(", "))?;
        cluster.run(100 * MS)?;
        cluster.committed_after_us(ticket)
    };
    commit(cluster, &|at| format!("set {} {}", WALLETS[at], wallet(at)))?;
    for name in NAMES.into_iter().map(Some).chain([None]) {
        for _ in 0..3 {
            commit(cluster, &|at| format!("append {} +", WALLETS[at]))?;
        }
        checkpoint(cluster, name.as_slice())?;
    }
    restart_with_damage(cluster, damaged.map(wallet)).map(|()| 12)
}

/// After each request, the replicas that are named with it checkpoint.
fn write_and_checkpoint(cluster: &mut TestCluster, steps: &[(&str, &[&str])]) -> TestResult {
    for (request, names) in steps {
        let ticket = cluster.ask("s0a", request)?;
        cluster.run(100 * MS)?;
        cluster.committed_after_us(ticket)?;
        checkpoint(cluster, names)?;
    }
    Ok(())
}

/// Restarts all replicas, each with a flipped bit where its value begins.
fn restart_with_damage(cluster: &mut TestCluster, values: [impl AsRef<[u8]>; 3]) -> TestResult {
    restart_some_with_damage(cluster, &NAMES, values, BEYOND_PARITY)
}

fn restart_some_with_damage(
    cluster: &mut TestCluster,
    names: &[&str],
    values: impl IntoIterator<Item = impl AsRef<[u8]>>,
    damage: Damage,
) -> TestResult {
    for (name, value) in names.iter().zip(values) {
        cluster.world.crash(node(name)?, 0);
        let value = value.as_ref();
        ensure(damage(&mut cluster.world, node(name)?, &value[..value.len().min(7)]), name)?;
    }
    names.iter().try_for_each(|name| node(name).map(|node| cluster.world.start(node)))?;
    cluster.run(1_000 * MS)
}

/// The three wallets, if the shard answers within `for_s`.
fn read_wallets(cluster: &mut TestCluster, for_s: u64) -> TestResult<Option<Vec<Output>>> {
    for _ in 0..for_s {
        // It may be restarting with a new store.
        let ticket = cluster.ask("s0a", "get p0, get q0, get r0").ok();
        cluster.run(1_000 * MS)?;
        if let Some(Ok(Answer::Committed(outputs))) = ticket.and_then(|ticket| cluster.world.reply(ticket)) {
            return Ok(Some(outputs.iter().map(|(_, output)| output.clone()).collect()));
        }
    }
    Ok(None)
}

#[test]
fn replicas_that_each_meet_other_damage_in_their_replay_repair_each_other() -> TestResult {
    for seed in SCHEDULES {
        // With small blocks, a store that is stuck has been given too little of the log.
        let mut settings = settings(1);
        settings.limits.block_bytes = [settings.limits.block_bytes, 16][seed as usize % 2];
        let mut cluster = TestCluster::with_storage(settings, seed)?;
        let tail = "+".repeat(cut_power_and_damage(&mut cluster, [0, 1, 2])?);
        let expected = [0, 1, 2].map(|at| Output::String((wallet(at) + &tail).into()));
        let found = read_wallets(&mut cluster, 60)?;
        ensure(found.as_deref() == Some(&expected[..]), (seed, found))?;
    }
    Ok(())
}

#[test]
fn no_patch_is_worked_out_for_a_key_that_the_replay_cannot_read() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        cut_power_and_damage(&mut cluster, [1; 3])?;
        let found = read_wallets(&mut cluster, 30)?;
        ensure(found.is_none(), (seed, found))?;
    }
    Ok(())
}

/// A request that sets small keys, whose block spans `p0`.
fn set_small_keys() -> String {
    let others = Vec::from_iter(('b'..='j').map(|name| format!(", set {name}0 x"))).concat();
    format!("set a0 7654321{others}")
}

/// `s0c` has a sound `p0`, and every log has the small keys. Their block spans `p0`, which was not written with them.
#[test]
fn replicas_repair_each_other_although_their_holes_overlap() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        let set = format!("set p0 {}", wallet(0));
        let steps: [(_, &[_]); 5] = [
            (&set[..], &NAMES[..2]),
            ("append p0 +, set q0 q", &["s0c"]),
            (&(set_small_keys() + ", get p0"), &[]),
            ("append q0 +", &["s0c"]),
            ("append a0 +, append p0 +", &[]),
        ];
        write_and_checkpoint(&mut cluster, &steps)?;
        restart_with_damage(&mut cluster, [&wallet(0), &wallet(0), "7654321"])?;
        ensure(read_wallets(&mut cluster, 60)?.is_some(), seed)?;
        let ticket = cluster.ask("s0a", "get p0, get q0, get a0, get j0")?;
        cluster.run(1_000 * MS)?;
        let expected = [wallet(0) + "++", "q+".into(), "7654321+".into(), "x".into()];
        let expected = (0..).zip(expected.map(|value| Output::String(value.into()))).collect();
        let found = cluster.world.reply(ticket);
        ensure(found == Some(&Ok(Answer::Committed(expected))), (seed, found))?;
    }
    Ok(())
}

/// `s0a` and `s0b` cannot read `p0`. `s0c` checkpoints after each of the `requests` but the last, and is damaged where it has `marked`.
/// A semicolon separates requests with no checkpoint between them. Returns what `read` then gives, if the shard serves again and all its tables are sound.
fn outlast_overlapping_holes(
    seed: u64,
    requests: &[&str],
    marked: &str,
    read: &str,
    damage: Damage,
) -> TestResult<Option<Vec<Output>>> {
    let mut cluster = TestCluster::with_storage(settings(1), seed)?;
    let set = format!("set p0 {}", wallet(0));
    write_and_checkpoint(&mut cluster, &[(&set, &NAMES[..2]), ("append p0 +", &["s0c"])])?;
    // They are stuck from now on, or they would checkpoint after a flush.
    restart_some_with_damage(&mut cluster, &NAMES[..2], [wallet(0), wallet(0)], damage)?;
    for (at, request) in requests.iter().enumerate() {
        let checkpointing = if at + 1 < requests.len() { &NAMES[2..] } else { &[] };
        request.split("; ").try_for_each(|request| write_and_checkpoint(&mut cluster, &[(request, &[])]))?;
        checkpoint(&mut cluster, checkpointing)?;
    }
    restart_some_with_damage(&mut cluster, &["s0c"], [marked], damage)?;
    let nodes: Vec<_> = NAMES.into_iter().map(node).collect::<TestResult<_>>()?;
    for _ in 0..60 {
        let ticket = cluster.ask("s0a", read).ok();
        cluster.run(1_000 * MS)?;
        if let Some(Ok(Answer::Committed(outputs))) = ticket.and_then(|ticket| cluster.world.reply(ticket))
            && nodes.iter().all(|&node| cluster.world.has_sound_tables(node))
        {
            return Ok(Some(outputs.iter().map(|(_, output)| output.clone()).collect()));
        }
    }
    Ok(None)
}

/// The same, in every schedule, with what `p0` and `a0` must be. An empty string stands for no key.
fn expect_healing(requests: &[&str], marked: &str, expected: [&str; 2]) -> TestResult {
    let expected =
        expected.map(|value| if value.is_empty() { Output::Nil } else { Output::String(value.into()) });
    for seed in SCHEDULES {
        let found = outlast_overlapping_holes(seed, requests, marked, "get p0, get a0", BEYOND_PARITY)?;
        ensure(found.as_deref() == Some(&expected[..]), (seed, found))?;
    }
    Ok(())
}

/// The damaged block of `s0c` has a version of `p0`, which no peer can work out. A later run has a sound one.
#[test]
fn replicas_repair_each_other_although_a_hole_had_a_key_that_no_peer_can_read() -> TestResult {
    let requests = ["set a0 7654321, append p0 +, set p0 short", "append p0 +", "append a0 +"];
    expect_healing(&requests, "7654321", ["short+", "7654321+"])
}

/// Only that block had the last version of `p0`, but the log has all of it.
#[test]
fn a_key_that_no_peer_can_read_is_known_again_once_it_is_overwritten() -> TestResult {
    expect_healing(
        &["append p0 +; set a0 7654321, set p0 short", "append a0 +"],
        "7654321",
        ["short", "7654321+"],
    )
}

#[test]
fn a_flush_in_the_backlog_does_not_block_a_patch() -> TestResult {
    expect_healing(&["flush", "set a0 7654321", "append a0 +"], "7654321", ["", "7654321+"])?;
    let requests = format!("set p0 old; flush, {}", set_small_keys());
    expect_healing(&[&requests, "append a0 +"], "7654321", ["", "7654321+"])
}

/// The hole is in the expiry index, where any range may have an entry of `p0`. It had one, which is made anew.
#[test]
fn a_key_that_no_peer_can_read_does_not_block_the_repair_of_the_expiry_index() -> TestResult {
    // Only the index has a deadline as plain bytes.
    let set = format!("set a0 a for {}, set p0 short for 900000", u64::from_be_bytes(*b"\0\0MARK\0\0"));
    for seed in SCHEDULES {
        let found =
            outlast_overlapping_holes(seed, &[&set, "append a0 +"], "MARK", "get p0, get a0", BEYOND_PARITY)?;
        ensure(
            found == Some(["short", "a+"].map(|value| Output::String(value.into())).into()),
            (seed, found),
        )?;
    }
    Ok(())
}

/// Only the damaged block of `s0c` says that `p0` is deleted. The logs have that, but a replay reads a key to delete it.
#[test]
#[should_panic(expected = "the shard does not serve")]
fn replicas_repair_each_other_although_a_hole_had_the_last_write_of_a_key_that_no_peer_can_read() {
    let requests = ["set a0 7654321, delete p0", "append a0 +"];
    let found = outlast_overlapping_holes(0, &requests, "7654321", "get p0, get a0", BEYOND_PARITY);
    assert!(found.unwrap().is_some(), "the shard does not serve");
}

/// All three have lost an old version of `p0`, and `s0c` has the present one. But none can tell which other keys those blocks had.
#[test]
#[should_panic(expected = "the shard does not serve")]
fn replicas_repair_each_other_although_one_range_is_in_a_hole_on_all_of_them() {
    let found = outlast_overlapping_holes(
        0,
        &["set p0 short", "append a0 +"],
        &wallet(0),
        "get p0, get a0",
        BEYOND_PARITY,
    );
    assert!(found.unwrap().is_some(), "the shard does not serve");
}

/// The two cases above, and one in which the value is in no log either.
#[test]
fn a_flipped_bit_in_the_same_keys_of_every_replica_stops_nothing() -> TestResult {
    let text = |value: &str| Output::String(value.into());
    for seed in SCHEDULES {
        for (first, marked, expected) in [
            ("set a0 7654321, delete p0", "7654321", [Output::Nil, text("7654321+")]),
            ("set p0 short", &wallet(0), [text("short"), text("+")]),
            ("set q0 q", &wallet(0), [text(&(wallet(0) + "+")), text("+")]),
        ] {
            let found =
                outlast_overlapping_holes(seed, &[first, "append a0 +"], marked, "get p0, get a0", ONE_BIT)?;
            ensure(found.as_deref() == Some(&expected[..]), (seed, first, found))?;
        }
    }
    Ok(())
}

#[test]
fn a_flipped_bit_on_the_only_live_replica_that_is_up_to_date_stops_nothing() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(keeping_no_log(), seed)?;
        cluster.world.cut(node("s0a")?, node("s0c")?, FOREVER_US);
        write_and_checkpoint(&mut cluster, &[("add n0 1, set a0 7654321", &NAMES[..2])])?;
        ensure(ONE_BIT(&mut cluster.world, node("s0b")?, b"7654321"), "no table")?;
        cluster.world.crash(node("s0a")?, 0);
        cluster.world.heal();
        expect_count(&mut cluster, "s0c", 5, "1")?;
    }
    Ok(())
}

/// If the shard went on without the damaged key, these repairs would raise both horizons past the dead replica, whose sound
/// copy could then never be used.
#[test]
fn damage_that_comes_while_the_last_sound_copy_is_away_does_not_make_that_useless() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = damage_the_only_live_replica_that_is_up_to_date(keeping_no_log(), seed)?;
        cluster.run(30_000 * MS)?;
        for (at, name) in ["s0b", "s0c"].into_iter().enumerate() {
            cluster.ask("s0b", &format!("set {} {}", WALLETS[at], wallet(at)))?;
            cluster.run(100 * MS)?;
            checkpoint(&mut cluster, &["s0b", "s0c"])?;
            cluster.world.damage_value(node(name)?, &wallet(at).as_bytes()[..8]);
            cluster.run(30_000 * MS)?;
        }
        cluster.world.start(node("s0a")?);
        expect_count(&mut cluster, "s0c", 10, "2")?;
    }
    Ok(())
}

/// Leaves the replicas that are named with a table in which the block of `marked-value` is too large for a patch.
fn write_a_wide_block(cluster: &mut TestCluster, names: &[&str]) -> TestResult {
    let large = Op::Set(vec![0; 1 << 20].into());
    for number in 0..100 {
        let step = Step { position: 0, key: Key::data(format!("large{number}")), op: large.clone() };
        cluster.world.submit(node("s0a")?, Transaction { steps: vec![step], token: None });
        cluster.run(20 * MS)?;
    }
    checkpoint(cluster, names)?;
    cluster.run(2_000 * MS)?;
    // The block with the first of these spans most of the large keys.
    let steps = (0..12).map(|position| Step {
        position,
        key: Key::data(format!("small{position}")),
        op: Op::Set(if position == 0 { "marked-value" } else { "" }.into()),
    });
    cluster.world.submit(node("s0a")?, Transaction { steps: steps.collect(), token: None });
    cluster.run(100 * MS)?;
    checkpoint(cluster, names)
}

/// The range is too large for a patch, and the peers have no checkpoint as late as the leader's.
#[test]
fn a_running_replica_that_no_snapshot_fits_is_rebuilt_only_once_a_read_waits() -> TestResult {
    let mut settings = settings(1);
    settings.limits.checkpoint_bytes = 1 << 30;
    let mut cluster = TestCluster::with_storage(settings, 0)?;
    write_a_wide_block(&mut cluster, &["s0a"])?;
    ensure(cluster.world.damage_value(node("s0a")?, b"marked-value"), "no table")?;

    let read =
        Transaction { steps: vec![Step { position: 0, key: Key::data("small0"), op: Op::Get }], token: None };
    let is_rebuilt = |cluster: &TestCluster| {
        cluster.lines.iter().any(|line| line.text.contains("no peer can repair that"))
    };
    // The writes keep the peers from the checkpoints of an idle store.
    for _ in 0..80 {
        cluster.ask("s0b", "set y0 a")?;
        cluster.run(500 * MS)?;
    }
    ensure(
        cluster.lines.iter().any(|line| line.text.contains("copying a snapshot to replace it")),
        "no copy",
    )?;
    ensure(!is_rebuilt(&cluster), "a rebuild")?;
    for _ in 0..60 {
        cluster.ask("s0b", "set y0 a")?;
        let ticket = cluster.world.submit(node("s0b")?, read.clone());
        cluster.run(500 * MS)?;
        if let Some(Ok(Answer::Committed(outputs))) = ticket.and_then(|ticket| cluster.world.reply(ticket)) {
            ensure(outputs[0].1 == Output::String("marked-value".into()), outputs)?;
            return ensure(is_rebuilt(&cluster), "no rebuild");
        }
    }
    Err("the key is never served".into())
}

/// Damages `s0b` in an idle shard, once `overtake` has put its checkpoint ahead of its peers'. The first copy is then in vain,
/// and one more may meet an idle checkpoint of its own.
fn expect_replacement_when_idle(replicas: u8, overtake: fn(&mut TestCluster) -> TestResult) -> TestResult {
    let mut settings = Settings { replicas, ..settings(1) };
    settings.limits.checkpoint_bytes = 1 << 30;
    let mut cluster = TestCluster::with_storage(settings, 0)?;
    write_a_wide_block(&mut cluster, &["s0b"])?;
    checkpoint(&mut cluster, &NAMES)?;
    overtake(&mut cluster)?;
    ensure(cluster.world.damage_value(node("s0b")?, b"marked-value"), "no table")?;
    cluster.run(60_000 * MS)?;
    let count = |text| cluster.lines.iter().filter(|line| line.text.contains(text)).count();
    let (copies, replacements) = (count("copying a snapshot to replace it"), count("has been replaced"));
    ensure((2..=3).contains(&copies) && replacements == 1, (copies, replacements))?;
    ensure(cluster.world.has_sound_tables(node("s0b")?), "damage")
}

/// The time is logged every 30 s, and idle replicas checkpoint every 60 s: the peers just before such a block, and `s0b`,
/// which counts from its restart, just after it.
#[test]
fn a_store_is_replaced_although_its_idle_checkpoints_each_come_a_block_after_those_of_its_peers() -> TestResult
{
    expect_replacement_when_idle(3, |cluster| {
        cluster.run(3_000 * MS)?;
        cluster.world.crash(node("s0b")?, 0);
        cluster.world.start(node("s0b")?);
        cluster.run(67_000 * MS)
    })
}

#[test]
fn a_store_is_replaced_although_its_idle_peers_keep_their_logs_for_a_dead_replica() -> TestResult {
    expect_replacement_when_idle(5, |cluster| {
        cluster.world.crash(node("s0e")?, 0);
        cluster.run(70_000 * MS)?;
        checkpoint(cluster, &["s0b"])
    })
}

/// `s0c` asks only for what was written since its last checkpoint but one. So its peers need not read their damaged tables to
/// answer, and only the replay shows that they do not know the key.
#[test]
fn a_key_that_the_replay_cannot_read_is_not_sent_as_it_was_before() -> TestResult {
    for seed in SCHEDULES {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        let (set, append) = (format!("set p0 {}", wallet(0)), "append p0 +");
        let steps: [(_, &[_]); 4] =
            [(&set[..], &NAMES[..2]), (append, &["s0c"]), ("append p0 latest", &["s0c"]), (append, &[])];
        write_and_checkpoint(&mut cluster, &steps)?;
        restart_with_damage(&mut cluster, [&wallet(0), &wallet(0), "+latest"])?;
        let found = read_wallets(&mut cluster, 20)?;
        ensure(found.is_none(), (seed, found))?;
    }
    Ok(())
}
