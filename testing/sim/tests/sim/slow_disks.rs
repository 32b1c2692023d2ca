//! Shards in which no majority saves within a second.

use skein_data::{Answer, Level, Output};
use skein_protocol::{Settings, Ticket};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;
const FOR_EVER_US: u64 = 1_000 * SECOND_US;
const ALL: [&str; 3] = ["s0a", "s0b", "s0c"];

fn elections(cluster: &TestCluster) -> usize {
    cluster.lines.iter().filter(|line| line.text.contains("elected")).count()
}

fn has_committed(cluster: &TestCluster, ticket: Ticket) -> bool {
    matches!(cluster.world.reply(ticket), Some(Ok(Answer::Committed(_))))
}

fn stall(cluster: &mut TestCluster, names: &[&str], for_us: u64) -> TestResult {
    names.iter().try_for_each(|name| node(name).map(|node| cluster.world.stall(node, Device::Log, for_us)))
}

/// The disks become slow one after another, so that their saves do not end together.
fn slow_down(cluster: &mut TestCluster, names: &[&str], save_ms: u64, apart_ms: u64) -> TestResult {
    names.iter().try_for_each(|name| {
        cluster.world.slow_down(node(name)?, save_ms * 1_000);
        cluster.ask("s0b", "set y0 a")?;
        cluster.run(apart_ms * 1_000)
    })
}

/// One client sends `steps` for a minute, each time when it has its last answer. Returns how often they committed.
fn commits_in_a_minute(cluster: &mut TestCluster, delegate: &str, steps: &str) -> TestResult<u64> {
    let (until_us, mut commits) = (cluster.world.now_us() + 60 * SECOND_US, 0);
    while cluster.world.now_us() < until_us {
        let ticket = cluster.ask(delegate, steps)?;
        cluster.run(SECOND_US / 10)?;
        while cluster.world.reply(ticket).is_none() && cluster.world.now_us() < until_us {
            cluster.run(SECOND_US / 10)?;
        }
        commits += u64::from(has_committed(cluster, ticket));
    }
    Ok(commits)
}

/// A write waits for the save that is under way and for its own, and may be refused a few times before.
fn ensure_serves(slow: &[&str], dead: Option<&str>) -> TestResult {
    for (save_ms, apart_ms) in
        [(1_100, 0), (1_100, 1_450), (1_300, 370), (2_000, 0), (3_000, 1_450), (4_500, 370)]
    {
        let mut cluster = TestCluster::new(settings(2))?;
        slow_down(&mut cluster, slow, save_ms, apart_ms)?;
        if let Some(dead) = dead {
            cluster.world.crash(node(dead)?, 0);
        }
        cluster.run(8 * save_ms * 1_000)?;
        for (delegate, steps) in [("s0b", "set x0 a"), ("s1b", "set x0 a, set x1 a"), ("s1b", "get x0")] {
            let commits = commits_in_a_minute(&mut cluster, delegate, steps)?;
            ensure(commits >= 60_000 / (4 * save_ms), (slow, save_ms, apart_ms, steps, commits))?;
        }
        // A disk that is slow before the others are may cost one election.
        ensure(elections(&cluster) <= 2, (slow, save_ms, apart_ms, elections(&cluster)))?;
        slow_down(&mut cluster, slow, 0, 0)?;
        cluster.run(3 * save_ms * 1_000)?;
        let ticket = cluster.ask("s1b", "set x0 b")?;
        cluster.run(10 * DELAY_US)?;
        cluster.committed_after_us(ticket)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn a_shard_serves_although_most_of_its_disks_take_seconds_to_save() -> TestResult {
    [&ALL[..2], &ALL[1..], &ALL].into_iter().try_for_each(|slow| ensure_serves(slow, None))
}

#[test]
fn a_shard_on_slow_disks_replaces_a_dead_leader() -> TestResult {
    [&ALL[1..2], &ALL[2..], &ALL].into_iter().try_for_each(|slow| ensure_serves(slow, Some("s0a")))
}

/// Both campaign at once. The winner probes its disk while it waits for the other's promise.
#[test]
fn two_slow_replicas_need_one_campaign_each_to_replace_a_dead_leader() -> TestResult {
    for (b_ms, c_ms) in [(1_900, 1_900), (1_900, 1_930), (2_330, 2_300), (2_600, 2_650)] {
        let mut cluster = TestCluster::new(settings(1))?;
        cluster.world.slow_down(node("s0b")?, b_ms * 1_000);
        cluster.world.slow_down(node("s0c")?, c_ms * 1_000);
        cluster.world.crash(node("s0a")?, 0);
        cluster.run(20 * SECOND_US)?;
        let campaigns = cluster.lines.iter().filter(|line| line.text == "(Campaigned)").count();
        ensure(elections(&cluster) == 1 && campaigns <= 2, (b_ms, c_ms, campaigns))?;
    }
    Ok(())
}

#[test]
fn a_shard_serves_with_one_slow_disk_and_a_dead_follower() -> TestResult {
    [&ALL[..1], &ALL[1..2]].into_iter().try_for_each(|slow| ensure_serves(slow, Some("s0c")))
}

#[test]
fn a_replica_restarts_among_slow_disks() -> TestResult {
    for (restarted, save_ms) in [("s0a", 1_100), ("s0a", 3_000), ("s0c", 1_300), ("s0c", 2_000)] {
        let mut cluster = TestCluster::new(settings(1))?;
        slow_down(&mut cluster, &ALL, save_ms, 370)?;
        cluster.world.crash(node(restarted)?, 0);
        cluster.world.start(node(restarted)?);
        cluster.run(30 * save_ms * 1_000)?;
        let commits = commits_in_a_minute(&mut cluster, restarted, "set x0 a")?;
        ensure(commits >= 60_000 / (4 * save_ms), (restarted, save_ms, commits))?;
    }
    Ok(())
}

#[test]
fn a_stall_of_every_disk_delays_a_write_and_cuts_nobody_off() -> TestResult {
    for (replicas, names) in [(1, &ALL[..1]), (3, &ALL), (3, &ALL[1..]), (5, &["s0a", "s0c", "s0e"])] {
        for stall_s in [2, 5, 9] {
            let mut cluster = TestCluster::new(Settings { replicas, ..settings(2) })?;
            stall(&mut cluster, names, stall_s * SECOND_US)?;
            let tickets = [cluster.ask("s0a", "set x0 a")?, cluster.ask("s1a", "set y0 a, set y1 a")?];
            for _ in 0..10 * stall_s + 12 {
                cluster.run(SECOND_US / 10)?;
                let world = &cluster.world;
                let cut_off = world.nodes().find(|&node| world.status(node).is_some_and(|it| it.is_cut_off));
                ensure(cut_off.is_none(), (names, stall_s, cut_off))?;
            }
            cluster.committed_after_us(tickets[0])?;
            ensure(cluster.world.reply(tickets[1]).is_some(), "no answer")?;
            ensure(elections(&cluster) == 0, (names, stall_s, elections(&cluster)))?;
        }
    }
    Ok(())
}

/// Reads, resends and open transactions would all keep a leader verified, if it answered them.
#[test]
fn requests_are_refused_three_seconds_after_a_majority_of_disks_has_hung() -> TestResult {
    for hung in [&ALL[..2], &ALL[1..], &ALL] {
        for asked_ms in [3_100, 3_500, 5_000, 9_000, 15_000] {
            for is_busy in [false, true] {
                let mut cluster = TestCluster::new(settings(2))?;
                let delegates = ["s0a", "s0b", "s0c", "s1a", "s1b"];
                stall(&mut cluster, hung, FOR_EVER_US)?;
                if is_busy {
                    cluster.ask("s1a", "set y0 a, set y1 a")?;
                }
                for _ in 0..asked_ms / 100 {
                    for delegate in delegates.into_iter().filter(|_| is_busy) {
                        cluster.ask(delegate, "get x0")?;
                        cluster.ask(delegate, "set z0 a")?;
                    }
                    cluster.run(SECOND_US / 10)?;
                }
                let tickets = delegates.map(|delegate| cluster.ask(delegate, "set x0 a"));
                cluster.run(SECOND_US / 2)?;
                for (ticket, delegate) in tickets.into_iter().zip(delegates) {
                    let reply = cluster.world.reply(ticket?);
                    ensure(matches!(reply, Some(Err(_))), (hung, asked_ms, is_busy, delegate, reply))?;
                }
                // An idle leader may notice its own disk first, and transfer its leadership in vain.
                let has_leader = cluster.world.leader(0).is_some();
                ensure(has_leader == (asked_ms < 10_000) || !is_busy && !has_leader, (hung, asked_ms))?;
            }
        }
    }
    Ok(())
}

#[test]
fn a_leader_steps_down_within_a_second_if_its_slow_followers_die() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    slow_down(&mut cluster, &ALL, 3_000, 0)?;
    cluster.run(2 * SECOND_US)?;
    ensure(cluster.world.leader(0).is_some(), "no leader")?;
    ALL[1..].iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
    cluster.run(SECOND_US)?;
    ensure(cluster.world.leader(0).is_none(), cluster.world.leader(0))
}

/// The leader's heartbeats keep `s0c` from voting for the two that it cannot reach.
#[test]
fn a_leader_does_not_wait_for_a_hung_disk_if_a_sound_majority_could_serve() -> TestResult {
    let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
    stall(&mut cluster, &["s0b"], FOR_EVER_US)?;
    for name in ["s0d", "s0e"] {
        cluster.world.cut(node("s0a")?, node(name)?, FOR_EVER_US);
        cluster.world.cut(node(name)?, node("s0a")?, FOR_EVER_US);
    }
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(4 * SECOND_US)?;
    let ticket = cluster.ask("s0c", "set x0 b")?;
    cluster.run(100 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

#[test]
fn a_leader_whose_disk_hangs_gives_way_although_it_reaches_only_one_follower() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    stall(&mut cluster, &["s0a"], FOR_EVER_US)?;
    cluster.world.cut(node("s0a")?, node("s0c")?, FOR_EVER_US);
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(SECOND_US + 100 * DELAY_US)?;
    ensure(cluster.world.leader(0) == Some(node("s0b")?), cluster.world.leader(0))
}

/// The three sound replicas include `s0a`, but need a leader that reaches both others.
#[test]
fn nobody_waits_for_two_hung_disks_of_five_if_another_leader_would_not_need_them() -> TestResult {
    let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
    stall(&mut cluster, &["s0b", "s0d"], FOR_EVER_US)?;
    cluster.world.cut(node("s0a")?, node("s0e")?, FOR_EVER_US);
    cluster.world.cut(node("s0e")?, node("s0a")?, FOR_EVER_US);
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(4 * SECOND_US)?;
    let ticket = cluster.ask("s0c", "set x0 b")?;
    cluster.run(100 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

/// The writes that five replicas commit in a minute, if some take 2 s for each save and others are dead.
fn commits_among_five(slow: &[&str], dead: &[&str]) -> TestResult<u64> {
    let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
    slow_down(&mut cluster, slow, 2_000, 370)?;
    dead.iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
    cluster.run(30 * SECOND_US)?;
    commits_in_a_minute(&mut cluster, "s0b", "set x0 a")
}

#[test]
fn five_replicas_serve_although_three_or_more_disks_are_slow() -> TestResult {
    let all = ["s0a", "s0b", "s0c", "s0d", "s0e"];
    for (slow, dead) in [(&all[..], &all[..0]), (&all, &all[..1]), (&all, &all[3..]), (&all[1..4], &all[4..])]
    {
        let commits = commits_among_five(slow, dead)?;
        ensure(commits >= 7, (slow, dead, commits))?;
    }
    Ok(())
}

#[test]
fn five_replicas_serve_with_one_slow_disk_and_two_dead() -> TestResult {
    [("s0c", ["s0d", "s0e"]), ("s0a", ["s0d", "s0e"]), ("s0e", ["s0a", "s0c"])].into_iter().try_for_each(
        |(slow, dead)| {
            let commits = commits_among_five(&[slow], &dead)?;
            ensure(commits >= 7, (slow, dead, commits))
        },
    )
}

#[test]
fn five_replicas_serve_with_two_slow_disks_and_one_dead() -> TestResult {
    [(["s0c", "s0d"], "s0e"), (["s0a", "s0d"], "s0e"), (["s0d", "s0e"], "s0a")].into_iter().try_for_each(
        |(slow, dead)| {
            let commits = commits_among_five(&slow, &[dead])?;
            ensure(commits >= 7, (slow, dead, commits))
        },
    )
}

/// The leader waits for a hung disk only while no follower finds the silent replicas.
#[test]
fn a_leader_of_five_gives_way_once_a_follower_reaches_the_silent_replicas() -> TestResult {
    let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
    stall(&mut cluster, &["s0b"], FOR_EVER_US)?;
    for (from, for_us) in [("s0a", FOR_EVER_US), ("s0b", FOR_EVER_US), ("s0c", 4 * SECOND_US)] {
        for to in ["s0d", "s0e"] {
            cluster.world.cut(node(from)?, node(to)?, for_us);
            cluster.world.cut(node(to)?, node(from)?, for_us);
        }
    }
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(3_500_000)?;
    let refused = cluster.ask("s0c", "set x0 b")?;
    cluster.run(SECOND_US / 2)?;
    ensure(matches!(cluster.world.reply(refused), Some(Err(_))), cluster.world.reply(refused))?;
    ensure(cluster.world.leader(0) == Some(node("s0a")?), cluster.world.leader(0))?;
    cluster.run(3 * SECOND_US)?;
    let ticket = cluster.ask("s0c", "set x0 c")?;
    cluster.run(100 * DELAY_US)?;
    cluster.committed_after_us(ticket).map(drop)
}

/// A replica that recovers answers no search, and its fence ends the leader's ballot in the middle of one.
#[test]
fn five_replicas_are_quick_again_once_a_silent_one_is_back() -> TestResult {
    for (slow, back_ms) in [("s0a", 8_000), ("s0a", 9_300), ("s0c", 8_000), ("s0c", 9_300)] {
        let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
        slow_down(&mut cluster, &[slow], 2_000, 370)?;
        ["s0d", "s0e"].iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
        cluster.run(back_ms * 1_000)?;
        cluster.world.start(node("s0d")?);
        cluster.run(40 * SECOND_US)?;
        let ticket = cluster.ask("s0b", "set x0 a")?;
        cluster.run(100 * DELAY_US)?;
        ensure(has_committed(&cluster, ticket), (slow, back_ms, cluster.world.reply(ticket)))?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn five_replicas_serve_with_a_hung_disk_a_slow_one_and_a_broken_link() {
    let commits = || {
        let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
        stall(&mut cluster, &["s0d"], FOR_EVER_US)?;
        cluster.world.slow_down(node("s0e")?, 2_148_000);
        cluster.world.cut(node("s0c")?, node("s0a")?, FOR_EVER_US);
        commits_in_a_minute(&mut cluster, "s0b", "set x0 a")
    };
    assert!(commits().unwrap() >= 7, "too few commits");
}

/// Each replica is sound (`.`), slow, hung or dead, and each pair of letters is a link that is cut one way.
fn settle_across_broken_links(
    replicas: &str,
    cuts: &str,
    save_ms: u64,
    level: Level,
) -> TestResult<TestCluster> {
    let mut cluster = TestCluster::new(Settings { replicas: 5, level, ..settings(1) })?;
    for (node, state) in cluster.world.nodes().zip(replicas.chars()) {
        match state {
            's' => cluster.world.slow_down(node, save_ms * 1_000),
            'h' => cluster.world.stall(node, Device::Log, FOR_EVER_US),
            'd' => cluster.world.crash(node, 0),
            _ => {}
        }
    }
    for (from, to) in cuts.split(' ').map(|link| link.split_at(1)) {
        cluster.world.cut(node(&format!("s0{from}"))?, node(&format!("s0{to}"))?, FOR_EVER_US);
    }
    cluster.run(40 * SECOND_US)?;
    Ok(cluster)
}

fn commits_across_broken_links(replicas: &str, cuts: &str, save_ms: u64, level: Level) -> TestResult<u64> {
    let mut cluster = settle_across_broken_links(replicas, cuts, save_ms, level)?;
    let leader = cluster.world.leader(0).ok_or(format!("{replicas} has no leader"))?;
    let commits = commits_in_a_minute(&mut cluster, &format!("{leader:?}"), "set x0 a")?;
    cluster.world.check_history()?;
    Ok(commits)
}

#[test]
fn five_replicas_take_turns_until_one_can_lead_across_broken_links() -> TestResult {
    for (replicas, cuts, save_ms) in [
        ("..dss", "ab", 1_973),
        (".ssd.", "ab ba", 1_439),
        ("..ss.", "ab ba", 1_296),
        (".sdsd", "ad", 1_478),
        (".hds.", "ae ea", 1_409),
        ("dh.s.", "ce ec", 1_357),
        ("..shh", "ab ba", 2_459),
        ("hs...", "de", 2_049),
        ("..sss", "ac", 1_673),
        ("..hds", "ac ca", 1_891),
        (".shs.", "ab", 1_979),
        (".h.ss", "ba", 1_177),
    ] {
        for level in [Level::OLDEST, Level::NEWEST] {
            let commits = commits_across_broken_links(replicas, cuts, save_ms, level)?;
            ensure(commits >= 7, (replicas, level, commits))?;
        }
    }
    Ok(())
}

/// Every majority needs a slow disk, so no election can find a better leader.
#[test]
fn five_replicas_stop_electing_once_nobody_has_done_better() -> TestResult {
    let highest_ballot = |cluster: &TestCluster| {
        cluster.world.nodes().filter_map(|node| cluster.world.status(node)).map(|it| it.ballot).max()
    };
    for (replicas, cuts, save_ms) in
        [("..sss", "ac", 1_673), ("..hds", "ac ca", 1_891), (".shs.", "ab", 1_979)]
    {
        let mut cluster = settle_across_broken_links(replicas, cuts, save_ms, Level::NEWEST)?;
        // Each turn takes several slow saves.
        cluster.run(60 * SECOND_US)?;
        let before = highest_ballot(&cluster);
        cluster.run(180 * SECOND_US)?;
        let after = highest_ballot(&cluster);
        ensure(after == before, (replicas, before, after))?;
        ensure(cluster.world.leader(0).is_some(), (replicas, "no leader"))?;
    }
    Ok(())
}

#[test]
fn five_replicas_find_the_leader_that_needs_no_slow_disk() -> TestResult {
    for (replicas, cuts, save_ms) in
        [("h.s..", "de", 1_198), (".d..s", "ad da", 1_345), ("..h.s", "da", 2_582)]
    {
        let commits = commits_across_broken_links(replicas, cuts, save_ms, Level::NEWEST)?;
        ensure(commits >= 500, (replicas, commits))?;
    }
    Ok(())
}

#[test]
fn five_replicas_serve_although_the_only_one_that_reaches_a_majority_lags() -> TestResult {
    let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
    cluster.world.cut(node("s0a")?, node("s0b")?, FOR_EVER_US);
    cluster.world.cut(node("s0c")?, node("s0d")?, FOR_EVER_US);
    cluster.ask("s0a", "set x0 a")?;
    cluster.run(20 * DELAY_US)?;
    ["s0a", "s0e"].iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
    let commits = commits_in_a_minute(&mut cluster, "s0b", "set x0 a")?;
    ensure(commits >= 7, commits)
}

#[test]
fn five_replicas_elect_with_two_dead_and_very_slow_disks() -> TestResult {
    for (slow, save_ms) in [(&["s0c", "s0d"][..], 4_500), (&["s0b", "s0c", "s0d"], 4_900)] {
        for apart_ms in [0, 370, 1_450] {
            let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
            slow_down(&mut cluster, slow, save_ms, apart_ms)?;
            ["s0a", "s0e"].iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
            let commits = commits_in_a_minute(&mut cluster, "s0b", "set x0 a")?;
            ensure(commits > 0, (slow, apart_ms))?;
        }
    }
    Ok(())
}

/// Three clients each send `steps` when they have their last answer. Returns how often they committed between 20 s and 60 s.
fn commits_of_three_writers(save_ms: u64, steps: &str, has_reader: bool) -> TestResult<u64> {
    let mut cluster = TestCluster::new(settings(2))?;
    ALL.iter().try_for_each(|name| node(name).map(|node| cluster.world.slow_down(node, save_ms * 1_000)))?;
    let (mut tickets, mut commits) = ([None; 3], 0);
    while cluster.world.now_us() < 60 * SECOND_US {
        for (delegate, ticket) in ALL.into_iter().zip(&mut tickets) {
            if ticket.is_none_or(|ticket| cluster.world.reply(ticket).is_some()) {
                let counts = cluster.world.now_us() > 20 * SECOND_US;
                commits += u64::from(counts && ticket.is_some_and(|it| has_committed(&cluster, it)));
                *ticket = Some(cluster.ask(delegate, steps)?);
            }
        }
        if has_reader {
            cluster.ask("s0b", "get x0")?;
        }
        cluster.run(SECOND_US / 5)?;
    }
    cluster.world.check_history()?;
    Ok(commits)
}

#[test]
fn writers_of_one_key_are_served_on_slow_disks() -> TestResult {
    for (save_ms, has_reader) in [(900, false), (900, true), (2_000, false), (2_000, true)] {
        let commits = commits_of_three_writers(save_ms, "set x0 a", has_reader)?;
        ensure(commits >= 40_000 / (4 * save_ms), (save_ms, has_reader, commits))?;
    }
    Ok(())
}

/// The reads make the writers vote late, so those wait for their proposals and not for a lock.
#[test]
fn writers_of_a_key_that_is_being_read_are_served_on_slow_disks() -> TestResult {
    for (save_ms, writers) in [(900, 1), (900, 3), (2_000, 1), (2_000, 3)] {
        let mut cluster = TestCluster::new(settings(1))?;
        slow_down(&mut cluster, &ALL, save_ms, 0)?;
        let (mut tickets, mut commits) = (vec![None; writers], 0);
        while cluster.world.now_us() < 60 * SECOND_US {
            for (delegate, ticket) in ALL.into_iter().zip(&mut tickets) {
                if ticket.is_none_or(|ticket| cluster.world.reply(ticket).is_some()) {
                    let counts = cluster.world.now_us() > 20 * SECOND_US;
                    commits += u64::from(counts && ticket.is_some_and(|it| has_committed(&cluster, it)));
                    *ticket = Some(cluster.ask(delegate, "set x0 a")?);
                }
            }
            cluster.run(SECOND_US / 20)?;
            cluster.ask("s0c", "get x0")?;
        }
        ensure(commits >= 40_000 / (4 * save_ms), (save_ms, writers, commits))?;
        cluster.world.check_history()?;
    }
    Ok(())
}

/// Its client may have given up, and asks whether it has had an effect.
#[test]
fn no_read_passes_a_write_that_waits_past_its_deadline_and_then_commits() -> TestResult {
    for (early_read, late_read) in [("get z0", "get y0"), ("get x0, get y0", "get x0, get y0")] {
        let mut cluster = TestCluster::new(settings(1))?;
        stall(&mut cluster, &ALL, 900 * DELAY_US)?;
        cluster.ask("s0b", "set x0 a")?;
        let write = cluster.ask("s0b", "set x0 b, set y0 b")?;
        cluster.run(500 * DELAY_US)?;
        cluster.ask("s0c", early_read)?;
        cluster.run(300 * DELAY_US)?;
        let read = cluster.ask("s0c", late_read)?;
        cluster.run(SECOND_US)?;
        let Some(Ok(Answer::Committed(outputs))) = cluster.world.reply(read) else {
            return ensure(false, cluster.world.reply(read));
        };
        let is_seen = outputs.last().is_some_and(|(_, output)| *output != Output::Nil);
        ensure(is_seen == has_committed(&cluster, write), (late_read, outputs))?;
    }
    Ok(())
}

#[test]
fn no_read_passes_a_write_that_votes_late_past_its_deadline() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    cluster.ask("s0b", "set x0 a")?;
    cluster.run(DELAY_US)?;
    // It meets that write's vote.
    cluster.ask("s0a", "get x0")?;
    cluster.run(10 * DELAY_US)?;
    stall(&mut cluster, &ALL, 900 * DELAY_US)?;
    let write = cluster.ask("s0b", "set x0 b, set y0 b")?;
    let mut early_read = write;
    for _ in 0..8 {
        let read = cluster.ask("s0c", "get x0")?;
        cluster.run(100 * DELAY_US)?;
        early_read = if has_committed(&cluster, read) { read } else { early_read };
    }
    let late_read = cluster.ask("s0c", "get y0")?;
    cluster.run(SECOND_US)?;
    let is_seen =
        matches!(cluster.world.reply(late_read), Some(Ok(Answer::Committed(it))) if it[0].1 != Output::Nil);
    ensure(
        early_read != write && has_committed(&cluster, write) && is_seen,
        (early_read, cluster.world.reply(write), cluster.world.reply(late_read)),
    )
}

#[test]
fn cross_shard_writers_of_one_key_are_served_on_slow_disks() -> TestResult {
    for (save_ms, has_reader) in [300, 600, 900].into_iter().flat_map(|ms| [(ms, false), (ms, true)]) {
        let commits = commits_of_three_writers(save_ms, "set x0 a, set x1 a", has_reader)?;
        ensure(commits >= 40_000 / (4 * save_ms), (save_ms, has_reader, commits))?;
    }
    Ok(())
}

#[test]
fn five_replicas_soon_serve_with_a_hung_disk_a_slow_one_a_dead_one_and_a_broken_link() {
    let commits = || -> TestResult<bool> {
        let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
        stall(&mut cluster, &["s0a"], FOR_EVER_US)?;
        cluster.world.slow_down(node("s0c")?, 2_857_000);
        cluster.world.crash(node("s0e")?, 0);
        cluster.world.cut(node("s0b")?, node("s0d")?, FOR_EVER_US);
        cluster.world.cut(node("s0d")?, node("s0b")?, FOR_EVER_US);
        commits_in_20_s(&mut cluster, &["s0a", "s0b", "s0c", "s0d"])
    };
    assert!(commits().unwrap(), "nothing commits in 20 s");
}

fn commits_in_20_s(cluster: &mut TestCluster, names: &[&str]) -> TestResult<bool> {
    let mut tickets = Vec::new();
    for second in 0..20 {
        for name in names {
            tickets.push(cluster.ask(name, &format!("set k{second}{name}0 a"))?);
        }
        cluster.run(SECOND_US)?;
    }
    Ok(tickets.into_iter().any(|ticket| has_committed(cluster, ticket)))
}

/// An open bug: `journal/bugs/five-replicas-elect-slowly-beside-a-hung-disk.md`.
#[test]
#[should_panic(expected = "nothing commits in 20 s")]
fn five_replicas_soon_serve_with_two_dead_two_slow_disks_and_a_broken_link() {
    let commits = || -> TestResult<bool> {
        let mut cluster = TestCluster::new(Settings { replicas: 5, ..settings(1) })?;
        for (slow, save_us, dead) in [("s0a", 1_675_085, "s0b"), ("s0d", 2_579_728, "s0e")] {
            cluster.world.slow_down(node(slow)?, save_us);
            cluster.world.crash(node(dead)?, 0);
        }
        cluster.world.cut(node("s0a")?, node("s0c")?, FOR_EVER_US);
        cluster.world.cut(node("s0c")?, node("s0a")?, FOR_EVER_US);
        commits_in_20_s(&mut cluster, &["s0a", "s0c", "s0d"])
    };
    assert!(commits().unwrap(), "nothing commits in 20 s");
}
