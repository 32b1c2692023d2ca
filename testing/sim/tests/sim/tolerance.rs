//! What each value of `rollback_tolerance` survives and serves, and what an operator's confirmation changes.

use skein_protocol::{Settings, Shortfall, Waiting};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};
use crate::shard::Shard;

/// Every valid pair of a number of replicas and a tolerance, but for a sole replica.
const SETTINGS: [(u8, u8); 5] = [(3, 0), (3, 1), (5, 0), (5, 1), (5, 2)];
const NAMES: [&str; 5] = ["s0a", "s0b", "s0c", "s0d", "s0e"];

/// A bare majority commits a write. The shard loses power, and `old` of that majority's disks are rolled back. Of the rest
/// of it, `absent` stay down.
fn lose_power(replicas: u8, tolerance: u8, old: u8, absent: u8) -> TestResult<Shard> {
    let mut shard = Shard::tolerating(replicas, tolerance)?;
    let names = &NAMES[..replicas.into()];
    let holders = usize::from(replicas / 2 + 1);
    let copies =
        names[..old.into()].iter().map(|name| shard.back_up(name)).collect::<TestResult<Vec<_>>>()?;
    shard.connect(&[&"abcde"[..holders]])?;
    shard.write("s0a")?;
    names.iter().try_for_each(|name| shard.kill(name))?;
    shard.connect(&["abcde"])?;
    names.iter().zip(copies).try_for_each(|(name, copy)| shard.restart_from(name, copy))?;
    let is_absent = |at| (holders - usize::from(absent)..holders).contains(&at);
    (usize::from(old)..names.len())
        .filter(|&at| !is_absent(at))
        .try_for_each(|at| shard.restart(names[at], false))?;
    shard.run(3_000)?;
    Ok(shard)
}

#[test]
fn a_shard_serves_with_as_many_old_disks_as_it_tolerates_and_the_rest_of_a_minority_down() -> TestResult {
    for (replicas, tolerance) in SETTINGS {
        lose_power(replicas, tolerance, tolerance, replicas / 2 - tolerance)?.read_the_write("s0a")?;
    }
    Ok(())
}

#[test]
fn with_one_more_replica_down_it_waits() -> TestResult {
    for (replicas, tolerance) in SETTINGS.into_iter().filter(|&(_, tolerance)| tolerance > 0) {
        let mut shard = lose_power(replicas, tolerance, tolerance, replicas / 2 + 1 - tolerance)?;
        shard.read_nothing_stale("s0a")?;
        for name in &NAMES[..replicas.into()] {
            shard.0.world.start(node(name)?);
        }
        shard.find_the_write()?;
    }
    Ok(())
}

#[test]
fn by_default_five_replicas_survive_two_old_disks() -> TestResult {
    let mut shard = lose_power(5, Settings::new(settings(1).slots, 5).rollback_tolerance, 2, 1)?;
    shard.read_nothing_stale("s0a")?;
    shard.restart("s0c", false)?;
    shard.find_the_write()
}

/// This is the limit of the promise, and shows that the tests above would notice a loss.
#[test]
fn one_more_old_disk_loses_a_write() -> TestResult {
    for (replicas, tolerance) in SETTINGS {
        let outcome = lose_power(replicas, tolerance, tolerance + 1, replicas / 2 - tolerance)
            .and_then(|mut shard| shard.read_the_write("s0a"));
        let error = outcome.err().ok_or("the write has survived")?.to_string();
        ensure(error.contains("the write is lost: Some(Ok(") || error.contains("lose commits"), error)?;
    }
    Ok(())
}

#[test]
fn an_empty_disk_waits_for_the_other_holders_at_every_setting() -> TestResult {
    for (replicas, tolerance) in SETTINGS {
        let mut shard = Shard::tolerating(replicas, tolerance)?;
        let (holders, others) = if replicas == 3 { ("ab", "ac") } else { ("abc", "ade") };
        shard.connect(&[holders])?;
        shard.write("s0a")?;
        shard.connect(&[others])?;
        shard.restart("s0a", true)?;
        shard.run(3_000)?;
        shard.confirm()?;
        let waiting = shard.status("s0a")?.waiting;
        ensure(matches!(waiting, Some(Waiting::Peers(_, Shortfall::Disks))), waiting)?;
        shard.find_the_write()?;
    }
    Ok(())
}

#[test]
fn at_zero_a_replica_that_was_long_away_stands_in_for_another() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    shard.lose(&["s0c"])?;
    shard.write("s0a")?;
    shard.kill("s0a")?;
    shard.restart("s0c", false)?;
    shard.run(2_000)?;
    shard.read_the_write("s0c")
}

#[test]
fn at_zero_an_old_disk_does_no_harm_while_its_peers_are_up() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    let old = shard.back_up("s0a")?;
    shard.connect(&["ab"])?;
    shard.write("s0a")?;
    shard.connect(&["ac"])?;
    shard.restart_from("s0a", old)?;
    shard.run(500)?;
    shard.find_the_write()
}

/// A peer's answer waits for the save that is in progress and for the next. A replica that gave up sooner would raise one
/// fence after another, and each would end the peers' election.
#[test]
fn a_recovery_ends_although_the_peers_saves_take_most_of_a_second() -> TestResult {
    for (tolerance, save_ms) in
        [0, 1].into_iter().flat_map(|tolerance| (500..1_000).step_by(100).map(move |ms| (tolerance, ms)))
    {
        let mut shard = Shard::tolerating(3, tolerance)?;
        for name in ["s0a", "s0b"] {
            shard.0.world.slow_down(node(name)?, save_ms * DELAY_US);
        }
        for _ in 0..50 {
            shard.0.ask("s0a", "set y0 a")?;
            shard.run(20)?;
        }
        shard.restart("s0c", true)?;
        shard.run(8_000)?;
        ensure(!shard.is_recovering("s0c")?, (tolerance, save_ms))?;
    }
    Ok(())
}

#[test]
fn a_confirmation_lets_any_majority_serve_and_the_others_rejoin() -> TestResult {
    for (replicas, tolerance) in SETTINGS.into_iter().filter(|&(_, tolerance)| tolerance > 0) {
        let mut shard = lose_power(replicas, tolerance, 0, replicas / 2)?;
        let waiting = shard.status("s0a")?.waiting;
        ensure(matches!(waiting, Some(Waiting::Peers(_, Shortfall::Confirmation))), waiting)?;
        shard.confirm()?;
        shard.read_the_write("s0a")?;
        shard.restart("s0b", false)?;
        shard.run(2_000)?;
        shard.read_the_write("s0b")?;
    }
    Ok(())
}

/// It was about the processes that ran then.
#[test]
fn a_confirmation_does_not_cover_a_replica_that_starts_later() -> TestResult {
    let mut shard = Shard::new(3)?;
    let old = shard.back_up("s0a")?;
    shard.connect(&["ab"])?;
    shard.write("s0a")?;
    shard.connect(&["ac"])?;
    shard.kill("s0a")?;
    shard.restart("s0c", false)?;
    shard.confirm()?;
    shard.restart_from("s0a", old)?;
    shard.run(3_000)?;
    ensure(shard.is_recovering("s0c")?, "a recovery without the write")?;
    shard.find_the_write()
}

#[test]
fn a_replica_learns_from_its_peers_that_its_disk_is_old_or_empty() -> TestResult {
    let mut shard = Shard::new(3)?;
    let old = shard.back_up("s0b")?;
    shard.write("s0a")?;
    // The evidence outlasts a power cut, and a replica that only restarts reports nothing.
    shard.run(2_000)?;
    shard.restart_from("s0b", old)?;
    ["s0a", "s0c"].into_iter().try_for_each(|name| shard.restart(name, false))?;
    shard.run(1_000)?;
    shard.restart("s0c", true)?;
    shard.run(1_000)?;
    let was_empty = |name| Ok(shard.status(name)?.disk_loss.map(|loss| loss.was_empty));
    let found = NAMES[..3].iter().copied().map(was_empty).collect::<TestResult<Vec<_>>>()?;
    ensure(found == [None, Some(false), Some(true)], found)
}

/// `c` has seen `a` ack one write, but only `b` has the next.
#[test]
fn a_disk_that_is_known_to_be_old_is_trusted_at_no_setting() -> TestResult {
    let mut shard = Shard::tolerating(3, 0)?;
    let old = shard.back_up("s0a")?;
    shard.0.ask("s0a", "set y0 a")?;
    shard.run(400)?;
    shard.connect(&["ab"])?;
    shard.write("s0a")?;
    shard.connect(&["ac"])?;
    shard.restart_from("s0a", old)?;
    shard.confirm()?;
    shard.read_nothing_stale("s0a")?;
    shard.find_the_write()
}

/// The simulator takes that report for a broken invariant, since no seed may cause it.
#[test]
fn another_shard_reports_that_all_disks_of_a_shard_were_rolled_back() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let nodes = [node("s1a")?, node("s1b")?, node("s1c")?];
    let copies = nodes.map(|node| cluster.world.disk(node));
    cluster.ask("s0a", "set x0 a, set x1 a")?;
    cluster.run(10_000 * DELAY_US)?;
    for (node, copy) in nodes.into_iter().zip(copies) {
        cluster.world.swap_disk(node, copy);
        cluster.world.start(node);
    }
    cluster.run(3_000 * DELAY_US)?;
    cluster.ask("s0a", "set y1 a")?;
    let error = cluster.run(100 * DELAY_US).err().ok_or("no report")?.to_string();
    ensure(error.contains("s0a saw shard 1 lose commits"), error)
}

/// `a` is started on a new machine while its old one is paused, commits a write with `c`, and is destroyed. The old machine then
/// wakes, or restarts its process, or reboots. Meanwhile each peer keeps its disk, loses it, or gets an old copy.
fn start_the_old_id_on_a_new_machine(clock_us: i64, old_machine: &str, fates: [&str; 2]) -> TestResult {
    let (mut shard, a, old) = (Shard::new(3)?, node("s0a")?, node("s0z")?);
    shard.run(1_000)?;
    let copies = [shard.back_up("s0b")?, shard.back_up("s0c")?];
    shard.0.world.pause(a, 2_000_000);
    shard.0.world.duplicate(a, [0, 0]);
    shard.0.world.set_clock(a, clock_us);
    shard.0.world.start(a);
    shard.0.run_until("s0a", "has recovered")?;
    shard.connect(&["ac"])?;
    shard.run(400)?;
    shard.write("s0c")?;

    shard.kill("s0a")?;
    shard.0.world.reroute(0, [100, 100]);
    match old_machine {
        "restarts" => shard.0.world.kill(old, 0),
        "reboots" => shard.0.world.crash(old, 0),
        _ => {}
    }
    shard.0.world.start(old);
    for ((name, fate), copy) in ["s0b", "s0c"].into_iter().zip(fates).zip(copies) {
        match fate {
            "runs" => {}
            "old" => shard.restart_from(name, copy)?,
            _ => shard.restart(name, fate == "empty")?,
        }
    }
    let links = if fates[0] == "old" { ["ab", "ac", "abc"] } else { ["ac", "ab", "abc"] };
    for links in links {
        shard.connect(&[links])?;
        shard.run(3_000)?;
        ["s0b", "s0c"].into_iter().try_for_each(|name| shard.read_nothing_stale(name))?;
    }
    Ok(())
}

#[test]
fn an_old_id_on_a_new_machine_loses_nothing_within_the_tolerance() -> TestResult {
    let fates = ["runs", "reboots", "empty", "old"];
    let mut losses = Vec::new();
    for fates in fates.into_iter().flat_map(|b| fates.map(|c| [b, c])).filter(|fates| *fates != ["old"; 2]) {
        for (clock_us, old_machine) in
            [0, -1_050_000].into_iter().flat_map(|us| ["wakes", "restarts", "reboots"].map(|it| (us, it)))
        {
            let result = start_the_old_id_on_a_new_machine(clock_us, old_machine, fates);
            losses.extend(result.err().map(|error| (clock_us, old_machine, fates, error.to_string())));
        }
    }
    ensure(losses.is_empty(), losses)
}
