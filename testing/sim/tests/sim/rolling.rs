//! A rolling restart under load, where nothing but the protocol can cost time.

use std::collections::BTreeSet;

use skein_data::{Answer, SlotMap, Walk, cursor_at};
use skein_protocol::{NodeId, Role, Settings, Ticket, Timing, Waiting};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const SHARDS: u16 = 3;

/// Clients that send cross-shard transactions to the leaders, two to each in every message delay.
struct Load {
    cluster: TestCluster,
    delegates: [NodeId; SHARDS as usize],
    waiting: Vec<(Ticket, u64)>,
    sent: u64,
}

impl Load {
    fn new(settings: Settings) -> TestResult<Self> {
        let delegates = std::array::from_fn(|shard| NodeId { shard: shard as u16, replica: 0 });
        Ok(Self { cluster: TestCluster::new(settings)?, delegates, waiting: Vec::new(), sent: 0 })
    }

    /// Returns the longest wait that ended meanwhile, in message delays.
    fn run(&mut self, delays: u64) -> TestResult<u64> {
        let mut longest = 0;
        for _ in 0..2 * delays {
            for shard in 0..SHARDS {
                let delegate = &mut self.delegates[usize::from(shard)];
                *delegate = self.cluster.world.leader(shard).unwrap_or(*delegate);
                self.sent += 1;
                let other = (shard + 1 + (self.sent % 2) as u16) % SHARDS;
                let text = format!("set k{0}x{shard} a, add sold{shard} 1, add k{0}x{other} 1", self.sent);
                self.waiting
                    .push((self.cluster.ask(&format!("{delegate:?}"), &text)?, self.cluster.world.now_us()));
            }
            self.cluster.run(DELAY_US / 2)?;
            self.cluster.lines.clear();
            let world = &self.cluster.world;
            for (ticket, sent_us) in self.waiting.extract_if(.., |(ticket, _)| world.reply(*ticket).is_some())
            {
                assert!(matches!(world.reply(ticket), Some(Ok(Answer::Committed(_)))));
                longest = longest.max((world.now_us() - sent_us) / DELAY_US);
            }
        }
        Ok(longest)
    }
}

#[test]
fn a_shards_nodes_restart_in_turn() -> TestResult {
    let mut load = Load::new(Settings::new(SlotMap::even(SHARDS), 3))?;
    let mut waits = vec![load.run(50)?];
    for node in [0, 1, 2].map(|replica| NodeId { shard: 0, replica }) {
        load.cluster.world.leave(node);
        waits.push(load.run(108)?);
        load.cluster.world.crash(node, 0);
        load.cluster.world.nodes().for_each(|other| load.cluster.world.hint_lost(other, node, DELAY_US / 10));
        waits.push(load.run(40)?);
        load.cluster.world.start(node);
        waits.push(load.run(40)?);
    }
    // It is 6 when nothing happens, and an election takes 5.
    let is_smooth = waits.iter().all(|&delays| delays <= 12) && load.run(20)? <= 12;
    if is_smooth { Ok(()) } else { Err(format!("the longest waits were {waits:?}").into()) }
}

/// Whoever restarts nodes in turn waits for this. Otherwise the next to stop may hand it leadership too soon.
#[test]
fn a_restarted_replica_says_that_it_is_recovering_until_its_store_has_caught_up() -> TestResult {
    let mut settings = Settings::new(SlotMap::even(SHARDS), 3);
    settings.limits.block_bytes = 8 << 10;
    let (mut load, node) = (Load::new(settings)?, NodeId { shard: 0, replica: 1 });
    load.run(50)?;
    load.cluster.world.crash(node, 0);
    load.cluster.world.start(node);
    let mut role_after = |stall_delays, delays| {
        load.cluster.world.stall(node, Device::Applier, stall_delays * DELAY_US);
        load.run(delays).map(|_| load.cluster.world.status(node).map(|status| (status.role, status.waiting)))
    };
    assert_eq!(role_after(60, 50)?, Some((Role::Recovering, Some(Waiting::Store))));
    assert_eq!(role_after(0, 50)?, Some((Role::Follower, None)));
    // To fall behind later is another matter.
    assert_eq!(role_after(60, 50)?, Some((Role::Follower, None)));
    Ok(())
}

/// So many reads that every read index round is full, and follows the last before that can be late.
#[test]
fn a_flood_of_reads_goes_on_whichever_follower_has_gone() -> TestResult {
    for replica in [1, 2] {
        let mut cluster = TestCluster::new(Settings::new(SlotMap::even(1), 3))?;
        let mut tickets = Vec::new();
        for at in 0..60 {
            if at == 10 {
                cluster.world.crash(NodeId { shard: 0, replica }, 0);
            }
            (0..30).try_for_each(|_| cluster.ask("s0a", "get x0").map(|ticket| tickets.push(ticket)))?;
            cluster.run(DELAY_US)?;
            let due = &tickets[..tickets.len().saturating_sub(30 * 10)];
            assert!(due.iter().all(|&ticket| cluster.world.reply(ticket).is_some()), "a read waits at {at}");
        }
    }
    Ok(())
}

type Action<T = ()> = fn(&mut TestCluster) -> TestResult<T>;

/// Every kind of request, from a follower of another shard. Only its answer can tell that node of a new leader.
const LONE_REQUESTS: [(&str, Action<Ticket>); 6] = [
    ("read", |it| it.ask("s1b", "get x0")),
    ("write", |it| it.ask("s1b", "add n0 1")),
    ("cross-shard read", |it| it.ask("s1b", "get x0, get x1")),
    ("cross-shard write", |it| it.ask("s1b", "add n0 1, add n1 1")),
    ("script", |it| it.eval("s1b", "return redis.call('INCRBY', KEYS[1], 1)", &["n0".into()])),
    ("walk", |it| {
        let walk = Walk { end: cursor_at(1), ..Walk::all(None) };
        Ok(it.world.submit(node("s1b")?, walk.request()).ok_or("it is down")?)
    }),
];

/// Sends each lone request at each step around `change`, to a quiet shard and to a busy one. None may wait for `retry_us`.
fn no_lone_request_waits_for_a_timeout(prepare: Action, change: Action) -> TestResult {
    let mut late = BTreeSet::new();
    for (kind, request) in LONE_REQUESTS {
        for (replicas, others) in [(3, 0), (3, 4), (5, 0), (5, 4)] {
            // A candidate among five asks twice.
            let limit = if replicas == 5 { 22 } else { 20 };
            for asked_at in -5..16 {
                let timing = Timing::default();
                let settings =
                    Settings { timing, replicas, rollback_tolerance: replicas / 2, ..settings(SHARDS) };
                let mut cluster = TestCluster::new(settings)?;
                prepare(&mut cluster)?;
                cluster.ask("s1b", "set x0 a, set x1 a")?;
                cluster.run(40 * DELAY_US)?;
                let mut ticket = 0;
                for at in -8..18 {
                    for n in 0..others {
                        cluster.ask("s2a", &format!("set k{at}n{n}x0 a, set k{at}n{n}x1 a"))?;
                    }
                    if at == 0 {
                        change(&mut cluster)?;
                    }
                    if at == asked_at {
                        ticket = request(&mut cluster)?;
                    }
                    cluster.run(DELAY_US)?;
                }
                cluster.run(100 * DELAY_US)?;
                ensure(cluster.lines.iter().any(|line| line.text.starts_with("is elected")), "no election")?;
                if cluster.committed_after_us(ticket)? > limit * DELAY_US {
                    late.insert((kind, replicas));
                }
            }
        }
    }
    ensure(late.is_empty(), late)
}

#[test]
fn a_leader_that_leaves_tells_the_delegates_that_it_has_not_answered() -> TestResult {
    no_lone_request_waits_for_a_timeout(|_| Ok(()), |it| node("s0a").map(|leader| it.world.leave(leader)))
}

#[test]
fn so_does_one_that_is_elected_again_after_a_followers_start() -> TestResult {
    no_lone_request_waits_for_a_timeout(
        |it| node("s0c").map(|follower| it.world.crash(follower, 0)),
        |it| node("s0c").map(|follower| it.world.start(follower)),
    )
}

/// Three clients write and read the same keys on all shards. Each shard's leader restarts every 750 ms, and the shards take turns.
fn contenders_outlast_restarts(save_ms: u64) -> TestResult {
    let mut cluster = TestCluster::new(Settings::new(SlotMap::even(SHARDS + 1), 3))?;
    let (mut clients, mut stopping, mut refusals) = ([(None, false); 3], node("s0a")?, 0);
    for ms in 0..15_000 {
        if ms % save_ms == 0 {
            cluster
                .world
                .nodes()
                .for_each(|it| cluster.world.stall(it, Device::Log, (save_ms - 1) * DELAY_US));
        }
        match ms % 250 {
            0 => {
                stopping = cluster.world.leader((ms / 250) as u16 % SHARDS).ok_or("no leader")?;
                cluster.world.leave(stopping);
            }
            120 => cluster.world.crash(stopping, 0),
            240 => cluster.world.start(stopping),
            _ => {}
        }
        for ((ticket, writes), delegate) in clients.iter_mut().zip(["s3a", "s3b", "s3c"]) {
            let reply = ticket.and_then(|ticket| cluster.world.reply(ticket));
            if ticket.is_none() || reply.is_some() {
                (refusals, *writes) = (refusals + u32::from(reply.is_some_and(Result::is_err)), !*writes);
                let steps = if *writes { "set x0 a, set x1 a, set x2 a" } else { "get x0, get x1, get x2" };
                *ticket = Some(cluster.ask(delegate, steps)?);
            }
        }
        cluster.run(DELAY_US)?;
        cluster.lines.clear();
    }
    ensure(refusals == 0, ("refusals", refusals))
}

#[test]
fn contending_clients_outlast_quick_restarts() -> TestResult {
    contenders_outlast_restarts(10)
}

#[test]
fn contending_clients_outlast_quick_restarts_on_slow_disks() -> TestResult {
    [50, 70, 80].into_iter().try_for_each(contenders_outlast_restarts)
}

/// See `journal/bugs/elections-in-a-row-refuse-contenders.md`.
#[test]
#[should_panic(expected = "refusals")]
fn contending_clients_outlast_elections_that_leave_no_gap() {
    contenders_outlast_restarts(125).unwrap();
}

#[test]
fn a_shard_that_fails_just_after_a_handover_holds_up_nobody_who_does_not_need_it() -> TestResult {
    for bystander in ["set x0 b", "set x0 b, set x2 b"] {
        let mut cluster = TestCluster::new(settings(SHARDS))?;
        cluster.call("s2a", "set x0 a, set x1 a")?;
        cluster.world.leave(node("s1a")?);
        cluster.run(20 * DELAY_US)?;
        (0..3).for_each(|replica| cluster.world.pause(NodeId { shard: 1, replica }, 2_000 * DELAY_US));
        (0..2).try_for_each(|_| cluster.ask("s2a", "set x0 a, set x1 a").map(drop))?;
        cluster.run(5 * DELAY_US)?;
        let ticket = cluster.ask("s2a", bystander)?;
        cluster.run(1_000 * DELAY_US)?;
        let took_us = cluster.committed_after_us(ticket)?;
        ensure(took_us < 50 * DELAY_US, (bystander, took_us))?;
    }
    Ok(())
}
