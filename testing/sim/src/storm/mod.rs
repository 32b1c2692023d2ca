//! The adversary.
//!
//! Each seed draws its own cluster ([`shape`]), its own kinds of request ([`workload`]) and its own kinds of fault
//! ([`faults`]), and leaves most kinds out. Some requests and faults come at random times. The others are **aimed**:
//! they follow at once when a replica proposes, votes, saves or takes a rare branch, either by chance or as the next
//! move of a [plot](plots).

mod disks;
mod faults;
mod plots;
mod scripts;
mod shape;
mod workload;

use std::collections::BTreeMap;

use skein_data::ShardId;
use skein_protocol::NodeId;

use self::plots::{Clocks, Move, Plot};
pub use self::scripts::eval;
use self::workload::Kind;
pub(crate) use self::workload::{Workload, transaction};
use crate::agenda::Agenda;
use crate::check::Verdict;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::fault::{DiskFault, Fault};
use crate::world::{Moment, World};

/// Late enough for a clock to jump back by an hour.
const EPOCH_US: u64 = 10_000_000_000;

/// By then a cluster that is left alone has its leaders.
const BOOT_TICKS: u64 = 16;

/// What nodes store into.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Disks {
    /// A map, and a list of blocks.
    Model,
    /// The real log and store, on simulated file systems.
    Real,
}

pub(crate) struct Storm {
    pub tick_us: u64,
    pub workload: Workload,
    dice: Dice,
    agenda: Agenda<Deed>,
    /// Nothing is aimed before then.
    begins_us: u64,
    /// Nothing new is begun after then.
    ends_us: u64,
    /// By then every fault has ended.
    over_us: u64,
    fault_mix: Vec<Fault>,
    /// Empty unless the disks are real.
    disk_fault_mix: Vec<DiskFault>,
    aimed_faults: Aim,
    aimed_requests: Aim,
    /// The moves still to be made against one shard, the next one last.
    moves: Vec<(Moment, Move)>,
    plot_shard: ShardId,
    /// The node that gave the first cue.
    victim: Option<NodeId>,
    backups: BTreeMap<NodeId, Disk>,
    operated_shards: Vec<ShardId>,
}

/// How readily something follows each moment, and how many more times it may.
struct Aim {
    percents: Vec<u64>,
    left: u64,
}

enum Deed {
    /// A request, aimed near a node or not.
    Ask(Kind, Option<NodeId>),
    AskAt(Kind, NodeId),
    Open,
    Strike(Fault, NodeId),
    StrikeDisk(DiskFault, NodeId),
    Start(NodeId),
    /// Ends the server that was last replaced in a shard.
    Bury(ShardId),
    BackUp,
    RestoreDisk(NodeId, Box<Disk>),
    SetDiskAside(NodeId),
}

impl Aim {
    fn draw(percents: &[u64], times: &[u64], dice: &mut Dice) -> Self {
        Self { percents: Moment::all().map(|_| dice.pick(percents)).collect(), left: dice.pick(times) }
    }

    fn fires(&mut self, moment: Moment, dice: &mut Dice) -> bool {
        let fires = self.left > 0 && dice.percent(self.percents[moment.number()]);
        self.left -= u64::from(fires);
        fires
    }
}

/// Stamps follow the wall clocks. Only where those disagree is the protocol's own clock put to the test.
fn skew_clocks(clocks: Clocks, plot_shard: ShardId, tick_us: u64, world: &mut World, dice: &mut Dice) {
    let skew_us = dice.pick(&[0, 3, 100, 1_000]) * tick_us;
    let far_us = 5_000 * tick_us as i64;
    for node in world.nodes() {
        let staged_us = match clocks {
            Clocks::FirstLeaderAhead if node == (NodeId { shard: plot_shard, replica: 0 }) => far_us,
            Clocks::FirstLeaderAhead | Clocks::Behind if node.shard == plot_shard => -far_us,
            _ => 0,
        };
        world.set_clock(node, staged_us + dice.up_to(2 * skew_us) as i64 - skew_us as i64);
    }
}

impl Storm {
    /// The cluster of this seed, and its adversary.
    pub fn draw(seed: u64, disks: Disks) -> (World, Self) {
        let mut dice = Dice::new(seed);
        // The protocol has a few fixed durations, which only a long tick reaches. The disk threads have no others.
        let tick_us = dice.pick(match disks {
            Disks::Model => &[1_000, 1_000, 1_000, 100_000],
            Disks::Real => &[shape::USUAL_TIMERS_TICK_US, 20_000, 20_000, 50_000, 100_000],
        });
        let (mut settings, mut weather) =
            (shape::settings(tick_us, &mut dice), shape::weather(tick_us, &mut dice));
        let plot = Plot::draw(&mut dice);
        (plot.stage)(&mut settings, &mut weather, tick_us);
        let plot_shard = dice.index(settings.slots.shards().into()) as ShardId;
        let (mut world, boot_ticks) = match disks {
            Disks::Model => (World::new(settings, weather, EPOCH_US, dice.any()), BOOT_TICKS),
            Disks::Real => {
                shape::fit_to_real_disks(&mut settings, tick_us);
                (World::with_storage(settings, weather, EPOCH_US, dice.any()), 2 * BOOT_TICKS)
            }
        };
        skew_clocks(plot.clocks, plot_shard, tick_us, &mut world, &mut dice);

        // A few runs are long enough for a leak to show.
        let scale = if dice.percent(1) { 12 } else { 1 };
        let begins_us = if dice.percent(10) { 0 } else { boot_ticks * tick_us };
        let ends_us = begins_us + dice.pick(&[30, 60, 120, 200]) * scale * tick_us;
        let mut storm = Self {
            tick_us,
            workload: Workload::draw(plot.kinds, &world, &mut dice),
            agenda: Agenda::new(),
            begins_us,
            ends_us,
            over_us: ends_us,
            fault_mix: dice.mix(Fault::ALL),
            disk_fault_mix: if disks == Disks::Real { dice.mix(DiskFault::ALL) } else { Vec::new() },
            aimed_faults: Aim::draw(&[0, 0, 0, 10, 50], &[0, 1, 2, 4, 8], &mut dice),
            aimed_requests: Aim::draw(&[0, 0, 20, 80], &[0, 4, 8, 14], &mut dice),
            moves: plot.moves.into_iter().rev().collect(),
            plot_shard,
            victim: None,
            backups: BTreeMap::new(),
            operated_shards: Vec::new(),
            dice,
        };
        storm.plan_at_random(scale, &world);
        (world, storm)
    }

    fn plan_at_random(&mut self, scale: u64, world: &World) {
        let Self { dice, agenda, begins_us, ends_us, .. } = self;
        let nodes: Vec<_> = world.nodes().collect();
        let sometime_us = |dice: &mut Dice| *begins_us + dice.up_to(*ends_us - *begins_us);
        agenda.add(*begins_us, Deed::Open);
        agenda.add(sometime_us(dice), Deed::BackUp);
        // Requests come in bursts, or they would seldom meet.
        for burst in 0..dice.pick(&[2, 3, 5]) * scale {
            let at_us = if burst == 0 { *begins_us } else { sometime_us(dice) };
            for _ in 0..dice.pick(&[1, 2, 4]) * scale.isqrt() {
                agenda.add(
                    at_us + dice.up_to(5 * self.tick_us),
                    Deed::Ask(dice.pick(&self.workload.mix), None),
                );
            }
        }
        for _ in 0..dice.pick(&[0, 0, 1, 2, 4]) * scale {
            agenda.add(sometime_us(dice), Deed::Strike(dice.pick(&self.fault_mix), dice.pick(&nodes)));
        }
        if world.has_real_storage() {
            for _ in 0..dice.pick(&[0, 1, 2, 4]) * scale {
                let strike = Deed::StrikeDisk(dice.pick(&self.disk_fault_mix), dice.pick(&nodes));
                agenda.add(sometime_us(dice), strike);
            }
        }
    }

    fn ticks(&mut self, choices: &[u64]) -> u64 {
        self.dice.pick(choices) * self.tick_us
    }

    fn plan(&mut self, world: &World, after_us: u64, deed: Deed) {
        self.agenda.add(world.now_us() + after_us, deed);
    }

    /// Does its worst, and returns when every fault has ended and every node is up.
    pub fn rage(&mut self, world: &mut World) -> Verdict {
        loop {
            let until_us = self.agenda.next_us().unwrap_or(self.over_us);
            if world.step(until_us)? {
                self.take_aim(world);
            } else if let Some((_, deed)) = self.agenda.pop_due(until_us) {
                self.commit(deed, world);
            } else {
                return Ok(());
            }
            // A fault aimed at a moment must not wait behind whatever else is due in the same microsecond.
            while let Some((_, deed)) = self.agenda.pop_due(world.now_us()) {
                self.commit(deed, world);
            }
        }
    }

    fn take_aim(&mut self, world: &World) {
        if world.now_us() < self.begins_us {
            return;
        }
        for &(machine, moment) in &world.moments {
            let node = world.replica_on(machine);
            let is_cue = |&mut (cue, _): &mut (Moment, Move)| cue == moment && node.shard == self.plot_shard;
            if let Some((_, next)) = self.moves.pop_if(|next| is_cue(next) && self.dice.percent(70)) {
                self.victim.get_or_insert(node);
                // There must be time for what the move sets off.
                self.ends_us = self.ends_us.max(world.now_us() + 30 * self.tick_us);
                self.over_us = self.over_us.max(self.ends_us);
                self.aim(next, node, world);
            }
            if world.now_us() > self.ends_us {
                continue;
            }
            if self.aimed_faults.fires(moment, &mut self.dice) {
                let fault = self.dice.pick(&self.fault_mix);
                self.aim(Move::Strike(fault), node, world);
                if world.has_real_storage() && self.dice.percent(30) {
                    let fault = self.dice.pick(&self.disk_fault_mix);
                    self.plan(world, 0, Deed::StrikeDisk(fault, node));
                }
            }
            if self.aimed_requests.fires(moment, &mut self.dice) {
                let kind = self.dice.pick(&self.workload.mix);
                self.aim(Move::Ask(kind), node, world);
            }
        }
    }

    fn aim(&mut self, next: Move, node: NodeId, world: &World) {
        let latest_us = self.ticks(&[0, 0, 1, 3]);
        let after_us = self.dice.up_to(latest_us);
        match next {
            Move::Strike(fault) => self.plan(world, after_us, Deed::Strike(fault, node)),
            Move::Ask(kind) => self.plan(world, after_us, Deed::Ask(kind, Some(node))),
            Move::AskVictim(kind) => {
                self.plan(world, 3 * self.tick_us, Deed::AskAt(kind, self.victim.unwrap_or(node)))
            }
        }
    }

    fn commit(&mut self, deed: Deed, world: &mut World) {
        let dice = &mut self.dice;
        match deed {
            Deed::Ask(kind, near) => {
                let anywhere = dice.up_to(u64::from(world.settings.slots.shards()) - 1) as ShardId;
                let home = near.filter(|_| dice.percent(70)).map_or(anywhere, |node| node.shard);
                let delegate = near.filter(|_| dice.percent(40)).unwrap_or(self.workload.delegate(dice));
                world.submit(delegate, self.workload.request(kind, home, world, dice));
            }
            Deed::AskAt(kind, node) => {
                _ = world.submit(node, self.workload.request(kind, node.shard, world, dice))
            }
            Deed::Open => {
                _ = self.workload.opening().map(|first| world.submit(self.workload.delegate(dice), first))
            }
            Deed::Strike(fault, node) => self.strike(fault, node, world),
            Deed::StrikeDisk(fault, node) => self.strike_disk(fault, node, world),
            Deed::Start(node) => world.start(node),
            Deed::Bury(shard) => world.bury(shard),
            Deed::BackUp => self.backups = world.nodes().map(|node| (node, world.disk(node))).collect(),
            Deed::SetDiskAside(node) => self.set_disk_aside(node, world),
            Deed::RestoreDisk(node, disk) => self.restore_disk(node, *disk, world),
        }
    }
}
