//! The nemesis, which sends the requests and injects the faults.
//!
//! Each seed draws its own cluster ([`config`]), kinds of request ([`workload`]) and kinds of fault ([`faults`]), and leaves
//! most kinds out. Some requests and faults come at random times. The others are **triggered**: they follow at once when a
//! replica proposes, votes, saves or takes a rare branch, either by chance or as the next step of a [fault
//! sequence](sequences).

mod changes;
mod collections;
mod config;
mod databases;
mod disks;
mod faults;
mod moves;
mod operator;
mod resizing;
mod returns;
mod scripts;
mod seals;
mod sequences;
mod witnesses;
mod workload;

use std::collections::BTreeMap;

use skein_data::ShardId;
use skein_protocol::{Mark, NodeId};

pub use self::databases::seed_with_databases;
pub(crate) use self::databases::without_databases;
pub use self::moves::seed_with_moves;
pub(crate) use self::resizing::resize;
pub use self::resizing::seed_with_resizing;
pub use self::scripts::eval;
use self::sequences::{Clocks, FaultSequence, Reaction};
use self::workload::Kind;
pub(crate) use self::workload::{Workload, transaction};
use crate::check::CheckResult;
use crate::disk::Disk;
use crate::event_queue::EventQueue;
use crate::fault::{DiskFault, Fault};
use crate::rng::Rng;
use crate::world::{Trigger, World};

/// Late enough for a clock to jump back by an hour.
const EPOCH_US: u64 = 10_000_000_000;

/// By then a cluster that is left alone has its leaders.
const BOOT_TICKS: u64 = 16;

/// The number of requests in a crowd.
const CROWD: usize = 24;

/// A small margin that holds every request.
pub(crate) const AMPLE_MARGIN_BYTES: u64 = 32 << 20;

/// Which storage the nodes use.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Disks {
    /// A map, and a list of blocks.
    Model,
    /// The same, but some have small margins, and even short replies count as large.
    Small,
    /// The real log and store, on simulated file systems.
    Real,
}

/// What a run's requests and faults are mostly about.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Theme {
    /// The seed decides.
    Drawn,
    /// Lifetimes, and so dates, holds and the times that scripts expect.
    Lifetimes,
    /// Scripts of several shards that contend for a few keys.
    Contention,
}

impl Theme {
    /// Some seeds have a theme of their own.
    fn for_seed(self, seed: u64) -> Self {
        match self {
            // Few other workloads have lifetimes on two shards of one transaction.
            _ if seed % 16 == 15 => Self::Lifetimes,
            Self::Drawn if seed % 8 == 6 => Self::Contention,
            _ => self,
        }
    }

    fn draw_sequence(self, rng: &mut Rng) -> FaultSequence {
        match self {
            Self::Drawn => FaultSequence::draw(rng),
            Self::Lifetimes => FaultSequence::draw_around_dates(rng),
            Self::Contention => FaultSequence::draw_around_deciders(rng),
        }
    }

    fn faults(self) -> Vec<Fault> {
        if self == Self::Drawn { Fault::ALL.into() } else { Fault::around_transactions() }
    }
}

pub(crate) struct Nemesis {
    pub tick_us: u64,
    /// The shard that is to be removed.
    pub leaver: Option<ShardId>,
    pub workload: Workload,
    rng: Rng,
    event_queue: EventQueue<Action>,
    /// Nothing is triggered before this time.
    begins_us: u64,
    /// No new request or fault begins after this time.
    ends_us: u64,
    /// By then every fault has ended.
    over_us: u64,
    fault_mix: Vec<Fault>,
    /// Empty unless the disks are real.
    disk_fault_mix: Vec<DiskFault>,
    triggered_faults: TriggerRate,
    triggered_requests: TriggerRate,
    /// The remaining steps of the fault sequence, the next one last.
    reactions: Vec<(Trigger, Reaction)>,
    sequence_shard: ShardId,
    /// The node at which the sequence's first trigger fired.
    victim: Option<NodeId>,
    backups: BTreeMap<NodeId, Disk>,
    operated_shards: Vec<ShardId>,
    /// How many more moves may follow on others, and how many more steps of moves may be met with requests and faults.
    moves_left: u32,
    reactions_to_moves: u32,
}

/// The chance that each trigger fires, and how many more times any may.
struct TriggerRate {
    percents: Vec<u64>,
    left: u64,
}

enum Action {
    /// A request, perhaps to be sent near a given node.
    Ask(Kind, Option<NodeId>),
    AskAt(Kind, NodeId),
    Open,
    GiveLifetimes,
    Inject(Fault, NodeId),
    InjectDisk(DiskFault, NodeId),
    Start(NodeId),
    /// Ends the server that was last replaced in a shard.
    StopPredecessor(ShardId),
    PromoteLearner(NodeId, u64),
    RestartSpare(ShardId),
    ResumeSpare(ShardId),
    Kill(NodeId),
    /// Boots the server that was last replaced in a shard, and sends it all the replica's traffic for this long.
    ReturnPredecessor(ShardId, u64),
    Mount(NodeId),
    BackUp,
    RestoreDisk(NodeId, Box<Disk>),
    SetDiskAside(NodeId),
    Confirm(ShardId),
    /// An order to move slots, perhaps those of this node's shard.
    Move(Option<NodeId>),
    /// At most this many more steps are taken before the liveness phase.
    Resize(u8),
    Tick(NodeId),
    Mark(NodeId),
}

impl TriggerRate {
    fn draw(percents: &[u64], times: &[u64], rng: &mut Rng) -> Self {
        // Later marks have a generator of their own, so that adding one leaves each seed's other draws as they were.
        let (mut later, last) = (Rng::new(rng.clone().any()), Trigger::Mark(Mark::Suspected).number());
        let pick = |it: Trigger| if it.number() > last { later.pick(percents) } else { rng.pick(percents) };
        Self { percents: Trigger::all().map(pick).collect(), left: rng.pick(times) }
    }

    fn fires(&mut self, trigger: Trigger, rng: &mut Rng) -> bool {
        let fires = self.left > 0 && rng.percent(self.percents[trigger.number()]);
        self.left -= u64::from(fires);
        fires
    }
}

/// Timestamps follow the wall clocks. Only where those disagree is the protocol's own clock put to the test.
fn skew_clocks(clocks: Clocks, sequence_shard: ShardId, tick_us: u64, world: &mut World, rng: &mut Rng) {
    let skew_us = rng.pick(&[0, 3, 100, 1_000]) * tick_us;
    let far_us = 5_000 * tick_us as i64;
    for node in world.nodes() {
        let planned_us = match clocks {
            Clocks::FirstLeaderAhead if node == (NodeId { shard: sequence_shard, replica: 0 }) => far_us,
            Clocks::FirstLeaderAhead | Clocks::Behind if node.shard == sequence_shard => -far_us,
            _ => 0,
        };
        world.set_clock(node, planned_us + rng.up_to(2 * skew_us) as i64 - skew_us as i64);
    }
}

impl Nemesis {
    /// Draws the cluster and the nemesis for a seed.
    pub fn draw(seed: u64, disks: Disks, theme: Theme) -> (World, Self) {
        let (has_databases, seed) = (without_databases(seed) != seed, without_databases(seed));
        let mut rng = Rng::new(seed);
        // The protocol has a few fixed durations, which only a long tick reaches. The disk threads have no others.
        let tick_us = rng.pick(match disks {
            Disks::Model | Disks::Small => &[1_000, 1_000, 1_000, 100_000],
            Disks::Real => &[config::USUAL_TIMERS_TICK_US, 20_000, 20_000, 50_000, 100_000],
        });
        let (mut settings, mut conditions) =
            (config::settings(seed, tick_us, &mut rng), config::conditions(tick_us, &mut rng));
        let theme = theme.for_seed(seed);
        // As on a crowded machine. Such long rounds leave fewer spans of lifetimes to check, so those get them in every other 4,096 seeds.
        if seed.is_multiple_of(3) && (theme != Theme::Lifetimes || seed & 4_096 != 0) {
            conditions.lateness_us = conditions.lateness_us.map(|_| 1_000);
        }
        let sequence = theme.draw_sequence(&mut rng);
        (sequence.configure)(&mut settings, &mut conditions, tick_us);
        moves::configure(seed, &mut settings);
        resizing::configure(seed, &mut settings);
        config::place(seed, tick_us, &mut settings);
        settings.rollback_tolerance = settings.rollback_tolerance.min(settings.replicas / 2);
        let sequence_shard = rng.index(settings.slots.shards().into()) as ShardId;
        let (mut world, boot_ticks) = match disks {
            Disks::Model => (World::new(settings, conditions, EPOCH_US, rng.any()), BOOT_TICKS),
            Disks::Small => {
                settings.limits.cheap_bytes = rng.pick(&[40, 100, 300]);
                let mut world = World::new(settings, conditions, EPOCH_US, rng.any());
                for node in world.nodes() {
                    if rng.percent(40) {
                        world.shrink_disk(node, rng.pick(&[250, 500, 1_500, AMPLE_MARGIN_BYTES]));
                    }
                }
                (world, BOOT_TICKS)
            }
            Disks::Real => {
                config::fit_to_real_disks(&mut settings, tick_us);
                (World::with_storage(settings, conditions, EPOCH_US, rng.any()), 2 * BOOT_TICKS)
            }
        };
        skew_clocks(sequence.clocks, sequence_shard, tick_us, &mut world, &mut rng);

        // A few runs are long enough for a leak to show.
        let scale = if rng.percent(1) { 12 } else { 1 };
        let begins_us = if rng.percent(10) { 0 } else { boot_ticks * tick_us };
        let ends_us = begins_us + rng.pick(&[30, 60, 120, 200]) * scale * tick_us;
        let mut nemesis = Self {
            tick_us,
            leaver: None,
            workload: Workload::draw(sequence.kinds, &world, &mut rng),
            event_queue: EventQueue::new(),
            begins_us,
            ends_us,
            over_us: ends_us,
            fault_mix: rng.mix(&theme.faults()),
            disk_fault_mix: if disks == Disks::Real { rng.mix(DiskFault::ALL) } else { Vec::new() },
            triggered_faults: TriggerRate::draw(&[0, 0, 0, 10, 50], &[0, 1, 2, 4, 8], &mut rng),
            triggered_requests: TriggerRate::draw(&[0, 0, 20, 80], &[0, 4, 8, 14], &mut rng),
            reactions: sequence.reactions.into_iter().rev().collect(),
            sequence_shard,
            victim: None,
            backups: BTreeMap::new(),
            operated_shards: Vec::new(),
            moves_left: 0,
            reactions_to_moves: 0,
            rng,
        };
        nemesis.favor(theme);
        if has_databases {
            nemesis.workload.add_databases(&world, &mut nemesis.rng);
        }
        nemesis.plan_moves(seed, theme);
        nemesis.plan_resizing(seed, &world);
        nemesis.plan_at_random(scale, &world);
        nemesis.plan_reading(seed, &mut world);
        (world, nemesis)
    }

    fn favor(&mut self, theme: Theme) {
        match theme {
            Theme::Drawn => {}
            Theme::Lifetimes => self.favor_lifetimes(),
            Theme::Contention => self.favor_contention(),
        }
    }

    fn favor_lifetimes(&mut self) {
        let Self { rng, event_queue, workload, begins_us, ends_us, .. } = self;
        workload.favor_lifetimes(rng);
        event_queue.add(*begins_us + 1, Action::GiveLifetimes);
        // Only requests that come after those keys have been written meet their deadlines.
        let at_us = *begins_us + 8 * self.tick_us + rng.up_to((*ends_us - *begins_us) / 4);
        for _ in 0..rng.pick(&[2, 4, 8]) {
            event_queue.add(at_us + rng.up_to(10 * self.tick_us), Action::Ask(rng.pick(&workload.mix), None));
        }
    }

    fn favor_contention(&mut self) {
        let Self { rng, event_queue, workload, begins_us, ends_us, .. } = self;
        workload.favor_contention(rng);
        let at_us = *begins_us + rng.up_to((*ends_us - *begins_us) / 2);
        for _ in 0..rng.pick(&[4, 8, 12]) {
            event_queue.add(at_us + rng.up_to(12 * self.tick_us), Action::Ask(rng.pick(&workload.mix), None));
        }
    }

    fn plan_at_random(&mut self, scale: u64, world: &World) {
        let Self { rng, event_queue, begins_us, ends_us, .. } = self;
        let nodes: Vec<_> = world.nodes().collect();
        let sometime_us = |rng: &mut Rng| *begins_us + rng.up_to(*ends_us - *begins_us);
        event_queue.add(*begins_us, Action::Open);
        event_queue.add(sometime_us(rng), Action::BackUp);
        // Requests come in bursts, or they would seldom meet.
        for burst in 0..rng.pick(&[2, 3, 5]) * scale {
            let at_us = if burst == 0 { *begins_us } else { sometime_us(rng) };
            for _ in 0..rng.pick(&[1, 2, 4]) * scale.isqrt() {
                event_queue.add(
                    at_us + rng.up_to(5 * self.tick_us),
                    Action::Ask(rng.pick(&self.workload.mix), None),
                );
            }
        }
        for _ in 0..rng.pick(&[0, 0, 1, 2, 4]) * scale {
            event_queue.add(sometime_us(rng), Action::Inject(rng.pick(&self.fault_mix), rng.pick(&nodes)));
        }
        if world.has_real_storage() {
            for _ in 0..rng.pick(&[0, 1, 2, 4]) * scale {
                let inject = Action::InjectDisk(rng.pick(&self.disk_fault_mix), rng.pick(&nodes));
                event_queue.add(sometime_us(rng), inject);
            }
        }
    }

    fn ticks(&mut self, choices: &[u64]) -> u64 {
        self.rng.pick(choices) * self.tick_us
    }

    fn plan(&mut self, world: &World, after_us: u64, action: Action) {
        self.event_queue.add(world.now_us() + after_us, action);
    }

    /// Sends the requests and injects the faults. Returns when every fault has ended and every node is up.
    pub fn run(&mut self, world: &mut World) -> CheckResult {
        loop {
            let until_us = self.event_queue.next_us().unwrap_or(self.over_us);
            if world.step(until_us)? {
                self.react_to_triggers(world);
            } else if let Some((_, action)) = self.event_queue.pop_due(until_us) {
                self.perform(action, world);
            } else {
                return Ok(());
            }
            // A triggered fault must not wait behind other events of the same microsecond.
            while let Some((_, action)) = self.event_queue.pop_due(world.now_us()) {
                self.perform(action, world);
            }
        }
    }

    fn react_to_triggers(&mut self, world: &World) {
        if world.now_us() < self.begins_us {
            return;
        }
        for &(machine, trigger) in &world.triggers {
            let node = world.replica_on(machine);
            let is_expected = |&mut (expected, _): &mut (Trigger, Reaction)| {
                expected == trigger && node.shard == self.sequence_shard
            };
            if let Some((_, next)) = self.reactions.pop_if(|next| is_expected(next) && self.rng.percent(70)) {
                self.victim.get_or_insert(node);
                // Extend the run, so that the step's consequences have time to show.
                self.ends_us = self.ends_us.max(world.now_us() + 30 * self.tick_us);
                self.over_us = self.over_us.max(self.ends_us);
                self.react(next, node, world);
            }
            self.react_to_move(trigger, node, world);
            if world.now_us() > self.ends_us {
                continue;
            }
            if self.triggered_faults.fires(trigger, &mut self.rng) {
                let fault = self.rng.pick(&self.fault_mix);
                self.react(Reaction::Inject(fault), node, world);
                if world.has_real_storage() && self.rng.percent(30) {
                    let fault = self.rng.pick(&self.disk_fault_mix);
                    self.plan(world, 0, Action::InjectDisk(fault, node));
                }
            }
            if self.triggered_requests.fires(trigger, &mut self.rng) {
                let kind = self.rng.pick(&self.workload.mix);
                self.react(Reaction::Ask(kind), node, world);
            }
        }
    }

    fn react(&mut self, next: Reaction, node: NodeId, world: &World) {
        let latest_us = self.ticks(&[0, 0, 1, 3]);
        let after_us = self.rng.up_to(latest_us);
        match next {
            Reaction::Inject(fault) => self.plan(world, after_us, Action::Inject(fault, node)),
            Reaction::Ask(kind) => self.plan(world, after_us, Action::Ask(kind, Some(node))),
            Reaction::CrowdVictim(kind) => {
                (0..CROWD).for_each(|_| self.react(Reaction::AskVictim(kind), node, world))
            }
            Reaction::AskVictim(kind) => {
                self.plan(world, 3 * self.tick_us, Action::AskAt(kind, self.victim.unwrap_or(node)))
            }
        }
    }

    fn perform(&mut self, action: Action, world: &mut World) {
        let rng = &mut self.rng;
        match action {
            Action::Ask(kind, near) => {
                let anywhere = rng.up_to(u64::from(world.settings.slots.shards()) - 1) as ShardId;
                let home = near.filter(|_| rng.percent(70)).map_or(anywhere, |node| node.shard);
                let delegate = near.filter(|_| rng.percent(40)).unwrap_or(self.workload.delegate(rng));
                let request = self.workload.request(kind, home, world, rng);
                witnesses::read_too(&request, self.tick_us, world, rng);
                world.submit(delegate, request);
            }
            Action::AskAt(kind, node) => {
                let request = self.workload.request(kind, node.shard, world, rng);
                witnesses::read_too(&request, self.tick_us, world, rng);
                world.submit(node, request);
            }
            Action::Open => {
                _ = self.workload.opening().map(|first| world.submit(self.workload.delegate(rng), first))
            }
            Action::GiveLifetimes => {
                _ = world
                    .submit(self.workload.delegate(rng), self.workload.opening_with_lifetimes(world, rng))
            }
            Action::Inject(fault, node) => self.inject(fault, node, world),
            Action::InjectDisk(fault, node) => self.inject_disk_fault(fault, node, world),
            Action::Start(node) => world.start(node),
            Action::StopPredecessor(shard) => world.stop_predecessor(shard),
            Action::PromoteLearner(node, for_us) => self.promote_learner(node, for_us, world),
            Action::ResumeSpare(shard) => world.resume_spare(shard),
            Action::Kill(node) => self.kill(node, world),
            Action::RestartSpare(shard) => world.restart_spare(shard),
            Action::ReturnPredecessor(shard, for_us) => self.return_predecessor(shard, for_us, world),
            Action::Mount(node) => self.mount(node, world),
            Action::BackUp => self.backups = world.nodes().map(|node| (node, world.disk(node))).collect(),
            Action::Resize(steps_left) => self.go_on_resizing(steps_left, world),
            Action::Move(source) => self.order_move(source, world),
            Action::Tick(node) => world.tick(node),
            Action::Mark(node) => world.make_mark(node),
            Action::Confirm(shard) => self.confirm(shard, world),
            Action::SetDiskAside(node) => self.set_disk_aside(node, world),
            Action::RestoreDisk(node, disk) => self.restore_disk(node, *disk, world),
        }
    }
}
