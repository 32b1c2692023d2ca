//! Fleet runs, which measure the waits of [bookings](riders) on noisy machines.
//!
//! A seed fixes how each host treats its machine, so two builds can be compared on the same bad luck. All the checkers watch as well.

mod riders;

use std::fmt;
use std::ops::Range;

use skein_data::SlotMap;
pub use skein_protocol::PacketBudget;
use skein_protocol::{Mark, NodeId, Settings};

use self::riders::{Booking, Riders};
use crate::check::{Violation, serializability};
use crate::rng::Rng;
pub use crate::world::Hosts;
use crate::world::{Conditions, Noise, World};

const MS: u64 = 1_000;
const SECOND: u64 = 1_000 * MS;

/// By then a new cluster has its leaders.
const BOOT_US: u64 = 500 * MS;
/// By then the links are open, and the waits begin to count.
const WARM_US: u64 = SECOND;

/// By then its shards are idle, and no longer trust each other's leaders.
const IDLE_US: u64 = 3 * SECOND;

/// The worst hosts of real fleets withheld so much, for 10 to 20 s.
const STARVED_STEAL: f64 = 0.45;

/// A fleet run.
#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    /// At least four. Each has three replicas, and shard 0 is the busiest.
    pub shards: u16,
    /// Bookings a second.
    pub rate: u64,
    /// For how long they arrive.
    pub duration_us: u64,
    /// How bad the machines are.
    pub hosts: Hosts,
    /// Whether riders confirm their own reads, as Skein's client does.
    pub has_witnesses: bool,
    /// That of every leader.
    pub packet_budget: Option<PacketBudget>,
    /// It comes a third into the run, unless it is the opening.
    pub fault: Option<FleetFault>,
}

/// What can happen in a fleet run, beyond the noise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FleetFault {
    /// The machine of the busiest leader becomes ten times slower.
    SlowLeader,
    /// That of one of its followers does.
    SlowFollower,
    /// One replica of each shard dies, and a third of the leaders among them. Their connections stay open.
    LostZone,
    /// The same, and the hosts withhold nearly half of the busiest shard's two other machines.
    LostZoneAndStarvedShard,
    /// The busiest leader is killed, and starts again half way to the end.
    KilledLeader,
    /// It is paused until then.
    PausedLeader,
    /// One leader after another is told to give way, five a second.
    Transfers,
    /// The bookings begin only now, all at once. The cluster has been idle.
    Opening,
}

/// How a fleet run went.
#[derive(Clone, Debug)]
pub struct FleetReport {
    /// The waits of all bookings from the fault on, or throughout if there is none.
    pub all: Waits,
    /// The cross-shard ones among them.
    pub cross_shard: Waits,
    /// Those among these whose train is on the busiest shard.
    pub busiest: Waits,
    /// The bookings that have no key on the busiest shard, and those that have.
    pub bystanders: Waits,
    /// See [`Self::bystanders`].
    pub affected: Waits,
    /// All bookings, for each tenth of a second.
    pub timeline: Vec<Waits>,
    /// The packets a second between nodes at the busiest shard's busiest machine, and the medians of the other shards' busiest and
    /// second busiest.
    pub packet_rates: [u64; 3],
    /// The longest that some shard took to commit a booking that came after the fault.
    pub commits_again_us: u64,
    /// How many requests were refused.
    pub refusals: u64,
    /// The share of the bookings that met a change of fare, and began again.
    pub began_again: f64,
    /// The packets between nodes, for each booking of the whole run.
    pub packets: f64,
    /// How often each rare branch was taken in that time.
    pub marks: Vec<(Mark, u64)>,
}

/// Sorted waits. That of a booking with no answer is `u64::MAX`.
#[derive(Clone, Debug)]
pub struct Waits(Vec<u64>);

impl FleetFault {
    /// Each with its name on the command line.
    pub const NAMED: [(&str, Self); 8] = [
        ("slow-leader", Self::SlowLeader),
        ("slow-follower", Self::SlowFollower),
        ("lost-zone", Self::LostZone),
        ("lost-zone-and-starved-shard", Self::LostZoneAndStarvedShard),
        ("killed-leader", Self::KilledLeader),
        ("paused-leader", Self::PausedLeader),
        ("transfers", Self::Transfers),
        ("opening", Self::Opening),
    ];

    fn inject(self, span_us: Range<u64>, riders: &mut Riders, world: &mut World) -> Result<(), Violation> {
        let shards = world.settings.slots.shards();
        let busiest = world.leader(0).unwrap_or(NodeId { shard: 0, replica: 0 });
        let half_way_us = span_us.start.midpoint(span_us.end);
        match self {
            Self::SlowLeader | Self::SlowFollower => {
                let replica = (busiest.replica + u8::from(self == Self::SlowFollower)) % 3;
                let node = NodeId { replica, ..busiest };
                world.noise.iter_mut().for_each(|noise| noise.machine(node).slowdown = 10);
            }
            Self::KilledLeader => {
                world.kill(busiest, 0);
                world.nodes().for_each(|node| world.hint_lost(node, busiest, 10 * MS));
                riders.on_crash(busiest, world);
                riders.run_until(half_way_us, world)?;
                world.start(busiest);
            }
            Self::PausedLeader => world.pause(busiest, half_way_us - span_us.start),
            Self::LostZone | Self::LostZoneAndStarvedShard => {
                for node in world.replicas_of(0).filter(|_| self == Self::LostZoneAndStarvedShard) {
                    world.noise.iter_mut().for_each(|noise| noise.machine(node).least_steal = STARVED_STEAL);
                }
                for node in (0..shards).map(|shard| NodeId { shard, replica: (shard % 3) as u8 }) {
                    world.crash(node, 0);
                    riders.on_crash(node, world);
                }
            }
            Self::Opening => {}
            Self::Transfers => {
                for (at_us, shard) in span_us.step_by(200 * MS as usize).zip((0..shards).cycle()) {
                    riders.run_until(at_us, world)?;
                    world.leader(shard).inspect(|&leader| world.transfer_leadership(leader));
                }
            }
        }
        Ok(())
    }
}

impl Fleet {
    /// Plays it. It fails only if a checker does, and never for being slow.
    pub fn run(&self, seed: u64) -> Result<FleetReport, Violation> {
        let mut rng = Rng::new(Rng::new(seed).any());
        let world = &mut self.cluster(&mut rng);
        let (boot_us, span_us) = match self.fault {
            Some(FleetFault::Opening) => (IDLE_US, IDLE_US..IDLE_US + self.duration_us),
            fault => {
                (BOOT_US, WARM_US + fault.map_or(0, |_| self.duration_us / 3)..WARM_US + self.duration_us)
            }
        };
        world.run_until(boot_us)?;
        let riders = &mut Riders::new(self.rate, span_us.end, world, rng);
        riders.has_witnesses = self.has_witnesses;
        riders.run_until(span_us.start, world)?;
        let earlier_marks = world.coverage.marks;
        self.take_packets(world);
        self.fault.map_or(Ok(()), |fault| fault.inject(span_us.clone(), riders, world))?;
        riders.run_until(span_us.end, world)?;
        let packet_rates =
            self.take_packets(world).map(|it| it * SECOND / (span_us.end - span_us.start).max(1));
        riders.run_until(span_us.end + SECOND / 2, world)?;
        serializability::check_without_search(&world.checkers.history)?;

        let bookings = || riders.bookings.iter().filter(|booking| booking.arrived_us >= span_us.start);
        let first_commit_us = |shard| {
            let answers_us =
                bookings().filter(|it| it.shards.contains(&shard)).filter_map(|it| it.answered_us);
            answers_us.min().map_or(u64::MAX, |at_us| at_us - span_us.start)
        };
        let count = |mark: Mark| world.coverage.marks[mark as usize] - earlier_marks[mark as usize];
        Ok(FleetReport {
            all: Waits::of(bookings()),
            cross_shard: Waits::of(bookings().filter(|booking| booking.shards[0] != booking.shards[1])),
            busiest: Waits::of(bookings().filter(|booking| booking.shards[0] == 0 && booking.shards[1] != 0)),
            bystanders: Waits::of(bookings().filter(|booking| !booking.shards.contains(&0))),
            affected: Waits::of(bookings().filter(|booking| booking.shards.contains(&0))),
            timeline: Vec::from_iter(
                Vec::from_iter(bookings())
                    .chunk_by(|one, next| one.arrived_us / (100 * MS) == next.arrived_us / (100 * MS))
                    .map(|tenth| Waits::of(tenth.iter().copied())),
            ),
            packet_rates,
            commits_again_us: (0..self.shards).map(first_commit_us).max().unwrap_or(0),
            refusals: riders.refusals,
            began_again: bookings().filter(|it| it.began_again).count() as f64
                / bookings().count().max(1) as f64,
            packets: world.noise.as_ref().map_or(0, |noise| noise.packets_sent) as f64
                / riders.bookings.len().max(1) as f64,
            marks: Mark::ALL.iter().map(|&mark| (mark, count(mark))).collect(),
        })
    }

    /// The counts since the last call, for [`FleetReport::packet_rates`].
    fn take_packets(&self, world: &mut World) -> [u64; 3] {
        let noise = world.noise.as_mut().expect("a fleet is noisy");
        let shards = Vec::from_iter((0..self.shards).map(|shard| {
            let mut counts = [0, 1, 2]
                .map(|replica| std::mem::take(&mut noise.machine(NodeId { shard, replica }).packets));
            counts.sort_unstable();
            counts
        }));
        let median = |rank: usize| {
            let mut counts = Vec::from_iter(shards[1..].iter().map(|counts| counts[rank]));
            counts.sort_unstable();
            counts[counts.len() / 2]
        };
        [shards[0][2], median(2), median(1)]
    }

    fn cluster(&self, rng: &mut Rng) -> World {
        let usual = Settings::new(SlotMap::even(self.shards), 3);
        let settings = Settings {
            timing: usual.timing.avoiding_slow_leaders(),
            shares_hosts: false,
            packet_budget: self.packet_budget,
            ..usual
        };
        // These serve for the store, and for checks of a silent leader.
        let conditions = Conditions::exact(MS).with_disk_latency(MS / 2).with_real_processors();
        let mut world = World::new(settings, conditions, 10_000 * SECOND, rng.any());
        (world.noise, world.max_events) = (Some(Noise::new(self.hosts, world.nodes(), rng)), u32::MAX.into());
        world
    }
}

impl FleetReport {
    /// How often this branch was taken.
    pub fn count(&self, mark: Mark) -> u64 {
        self.marks[mark as usize].1
    }
}

impl Waits {
    fn of<'a>(bookings: impl Iterator<Item = &'a Booking>) -> Self {
        let mut waits_us =
            Vec::from_iter(bookings.map(|it| it.answered_us.map_or(u64::MAX, |us| us - it.arrived_us)));
        waits_us.sort_unstable();
        Self(waits_us)
    }

    /// The share that is over the job's bound of 50 ms.
    pub fn slow_share(&self) -> f64 {
        (self.0.len() - self.0.partition_point(|&us| us <= 50 * MS)) as f64 / self.0.len().max(1) as f64
    }

    /// The wait that so many in a thousand stay within.
    pub fn us(&self, per_mille: usize) -> u64 {
        self.0.get(self.0.len().saturating_sub(1) * per_mille / 1_000).copied().unwrap_or(0)
    }
}

impl fmt::Display for FleetReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { all, cross_shard, .. } = self;
        for (name, us) in [
            ("p50", all.us(500)),
            ("p99", all.us(990)),
            ("cross", cross_shard.us(990)),
            ("p99.9", all.us(999)),
            ("again", self.commits_again_us),
            ("bystanders", self.bystanders.us(990)),
            ("affected", self.affected.us(990)),
        ] {
            match us {
                u64::MAX => write!(f, "{name}=never ")?,
                us => write!(f, "{name}={:.1} ", us as f64 / 1e3)?,
            }
        }
        write!(f, "slow={:.2}% ", 100.0 * all.slow_share())?;
        write!(f, "restarts={:.2}% packets={:.2} ", 100.0 * self.began_again, self.packets)?;
        let ([busiest, leader, follower], hot_ms) = (self.packet_rates, self.busiest.us(500) as f64 / 1e3);
        write!(f, "cross50={:.1} hot50={hot_ms:.1} ", cross_shard.us(500) as f64 / 1e3)?;
        write!(f, "packets/s={busiest},{leader},{follower} ")?;
        write!(f, "elections={} refusals={}", self.count(Mark::Elected), self.refusals)
    }
}
