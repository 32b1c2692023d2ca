//! Bookings at a busy leader, while its disks stall or its fare changes.

use std::collections::BTreeSet;
use std::ops::Range;

use skein_data::{Answer, Output};
use skein_protocol::{MachineLoad, Ticket};
use skein_sim::world::{Conditions, Device};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const STEP_US: u64 = DELAY_US / 4;

/// With processors that are this much slower, so many riders in a millisecond keep the leader about three quarters busy.
const SLOWDOWN: usize = 4;
const RIDERS_PER_MS: u64 = 8;

/// A rider reads the fare, and books if that still holds. Otherwise the rider begins again.
#[derive(Clone, Copy)]
struct Rider {
    number: u64,
    began_us: u64,
    has_read: bool,
    was_declined: bool,
}

/// Shard 0 has the trains, and some of the wallets are on the other three.
struct Railway {
    cluster: TestCluster,
    riders: u64,
    /// The requests on their way to the leader, with their times of arrival.
    sent: Vec<(u64, Rider, String)>,
    waiting: Vec<(Ticket, Rider)>,
    /// With their waits.
    booked: Vec<(Rider, u64)>,
}

impl Railway {
    fn new() -> TestResult<Self> {
        let machine = MachineLoad { cores: 32, nodes: 24, busy_percent: 70, own_percent: 100 };
        let conditions =
            Conditions::exact(DELAY_US).with_disk_latency(2 * DELAY_US).with_slow_processors(SLOWDOWN);
        let mut cluster =
            TestCluster::under(settings(4), conditions.with_lateness(0).with_machine_load(machine))?;
        cluster.call("s0a", "set fare0n0 a, set fare1n0 a, set fare2n0 a, set fare3n0 a")?;
        Ok(Self { cluster, riders: 0, sent: Vec::new(), waiting: Vec::new(), booked: Vec::new() })
    }

    fn now_us(&self) -> u64 {
        self.cluster.world.now_us()
    }

    /// Has so many riders begin in each millisecond.
    fn run(&mut self, for_ms: u64, per_ms: u64) -> TestResult {
        for step in 0..for_ms * DELAY_US / STEP_US {
            let begun = |step| step * per_ms * STEP_US / DELAY_US;
            for _ in begun(step)..begun(step + 1) {
                self.riders += 1;
                self.read(Rider {
                    number: self.riders,
                    began_us: self.now_us(),
                    has_read: false,
                    was_declined: false,
                });
            }
            let now_us = self.now_us();
            for (_, rider, steps) in self.sent.extract_if(.., |(at_us, ..)| *at_us <= now_us) {
                self.waiting.push((self.cluster.ask("s0a", &steps)?, rider));
            }
            self.cluster.run(STEP_US)?;
            self.cluster.lines.clear();
            let world = &self.cluster.world;
            for (ticket, rider) in
                Vec::from_iter(self.waiting.extract_if(.., |it| world.reply(it.0).is_some()))
            {
                self.on_reply(ticket, rider)?;
            }
        }
        Ok(())
    }

    fn send(&mut self, rider: Rider, steps: String) {
        self.sent.push((self.now_us() + 2 * DELAY_US, rider, steps));
    }

    fn read(&mut self, rider: Rider) {
        let (train, number) = (rider.number % 4, rider.number);
        self.send(Rider { has_read: false, ..rider }, format!("get fare{train}n0, get seat{number}n0"));
    }

    fn on_reply(&mut self, ticket: Ticket, rider: Rider) -> TestResult {
        let (train, number) = (rider.number % 4, rider.number);
        match (self.cluster.world.reply(ticket), self.cluster.outputs(ticket).as_deref()) {
            (_, Some(_)) if rider.has_read => self.booked.push((rider, self.now_us() - rider.began_us)),
            (_, Some([Output::String(fare), _])) => {
                let (fare, shard) = (str::from_utf8(fare)?, number / 4 % 10 * 7 % 10);
                let wallet = format!("wallet{number}n{}", if shard < 4 { shard } else { 0 });
                let steps = format!("require fare{train}n0 = {fare}, set seat{number}n0 a");
                self.send(
                    Rider { has_read: true, ..rider },
                    format!("{steps}, add sold{train}n0 1, add {wallet} -1"),
                );
            }
            (Some(Ok(Answer::Rejected(_))), _) => self.read(Rider { was_declined: true, ..rider }),
            (other, _) => return Err(format!("a rider has got {other:?}").into()),
        }
        Ok(())
    }

    fn stall_all_disks(&mut self, for_ms: u64) {
        let world = &mut self.cluster.world;
        world.nodes().for_each(|node| world.stall(node, Device::Log, for_ms * DELAY_US));
    }

    /// Lets all riders finish, and returns those that have begun within `span_us`.
    fn riders_of(&mut self, span_us: Range<u64>) -> TestResult<Vec<(Rider, u64)>> {
        self.run(100, 0)?;
        ensure(self.booked.len() as u64 == self.riders, self.booked.len())?;
        Ok(self.booked.iter().copied().filter(|(rider, _)| span_us.contains(&rider.began_us)).collect())
    }
}

#[test]
fn a_busy_leader_works_on_while_all_disks_stall_and_has_soon_caught_up() -> TestResult {
    let railway = &mut Railway::new()?;
    railway.run(150, RIDERS_PER_MS)?;
    let back_us = railway.now_us() + 300 * DELAY_US;
    railway.stall_all_disks(300);
    railway.run(300, RIDERS_PER_MS)?;
    let unread = railway.waiting.iter().filter(|(_, rider)| !rider.has_read).count() as u64;
    ensure(unread <= 10 * RIDERS_PER_MS, unread)?;
    railway.run(200, RIDERS_PER_MS)?;
    let later = railway.riders_of(back_us + 35 * DELAY_US..u64::MAX)?;
    let longest_us = later.iter().map(|(_, waited_us)| *waited_us).max();
    ensure(longest_us <= Some(50 * DELAY_US), longest_us)
}

#[test]
fn disks_that_stay_slow_are_sent_less() -> TestResult {
    let (cluster, mut most) = (&mut TestCluster::new(settings(2))?, 0);
    for ms in 0..4_500 {
        let world = &mut cluster.world;
        let slowed = world.nodes().filter(|node| node.shard == 0 && ms == 100);
        slowed.for_each(|node| world.slow_down(node, 100 * DELAY_US));
        cluster.ask("s0a", &format!("set k{ms}x0 a, set k{ms}x1 a"))?;
        cluster.run(DELAY_US)?;
        cluster.lines.clear();
        let status = cluster.world.status(node("s1a")?).ok_or("it is down")?;
        most = most.max(if ms >= 4_000 { status.open_transactions } else { 0 });
    }
    ensure(most <= 2 * settings(2).limits.least_window, most)
}

/// A write that has been sent cannot be refused.
#[test]
fn disks_that_hang_are_sent_no_more_than_during_a_failover() -> TestResult {
    let cluster = &mut TestCluster::new(settings(1))?;
    let world = &mut cluster.world;
    world.nodes().for_each(|node| world.stall(node, Device::Log, 10_000 * DELAY_US));
    for ms in 0..900 {
        cluster.ask("s0a", &format!("set k{ms}x0 a"))?;
        cluster.run(DELAY_US)?;
    }
    let sent = cluster.lines.iter().filter(|line| line.text.starts_with("multicasts")).count();
    ensure((350..550).contains(&sent), sent)
}

/// Each sweep asks about a few of them.
#[test]
fn thousands_of_overdue_transactions_are_swept_less_often() -> TestResult {
    let mut settings = settings(2);
    settings.limits.least_window = 2_048;
    let cluster = &mut TestCluster::new(settings)?;
    let world = &mut cluster.world;
    world.nodes().for_each(|node| world.stall(node, Device::Log, 10_000 * DELAY_US));
    for at in 0..2_000 {
        cluster.ask("s0a", &format!("set k{at}x0 a, set k{at}x1 a"))?;
    }
    cluster.run(100 * DELAY_US)?;
    cluster.lines.clear();
    cluster.run(100 * DELAY_US)?;
    let asked = node("s1a")?;
    let queries = cluster.lines.iter().filter(|line| line.node == asked && line.text.contains("QueryStatus"));
    let sweeps = BTreeSet::from_iter(queries.map(|line| line.at_us)).len();
    ensure((5..=10).contains(&sweeps), sweeps)
}

#[test]
fn no_rider_is_shown_a_fare_that_is_about_to_change() -> TestResult {
    let (railway, mut changes_us) = (&mut Railway::new()?, Vec::new());
    for change in 0..12 {
        railway.run(47, RIDERS_PER_MS)?;
        changes_us.push(railway.now_us());
        railway.cluster.ask("s0a", &format!("set fare0n0 f{change}"))?;
    }
    let declined = Vec::from_iter(railway.riders_of(0..u64::MAX)?.into_iter().filter(|it| it.0.was_declined));
    let has_read_before = |rider: &Rider| {
        changes_us.iter().any(|&at_us| (at_us - 20 * DELAY_US..at_us).contains(&rider.began_us))
    };
    let misled = declined.iter().filter(|(rider, _)| !has_read_before(rider)).count();
    ensure(!declined.is_empty() && misled == 0, [declined.len(), misled])
}

/// The leader reuses the rows in which it keeps keys and their locks.
#[test]
fn a_read_that_has_waited_at_one_key_slows_no_writer_of_another() -> TestResult {
    let cluster = &mut TestCluster::new(settings(2))?;
    cluster.call("s1b", "set seat0 a, set wallet1 a")?;
    cluster.run(40 * DELAY_US)?;
    cluster.ask("s0a", "set seat0 a, set wallet1 a")?;
    cluster.world.hold(node("s1b")?, node("s0a")?, 10 * DELAY_US);
    cluster.world.hold(node("s1c")?, node("s0a")?, 10 * DELAY_US);
    cluster.run(5 * DELAY_US)?;
    cluster.call("s0a", "get seat0")?;
    for at in 0..6 {
        cluster.run(40 * DELAY_US)?;
        let ticket = cluster.ask("s1b", &format!("set a{at}x0 a, set b{at}x0 a, set other{at}x1 a"))?;
        cluster.wait_for(ticket)?;
        let took_us = cluster.committed_after_us(ticket)?;
        ensure(took_us == 3 * DELAY_US, [at, took_us])?;
    }
    Ok(())
}
