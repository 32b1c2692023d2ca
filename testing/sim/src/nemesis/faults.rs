//! How the nemesis injects each [`Fault`].

use skein_data::ShardId;
use skein_protocol::NodeId;

use super::{Action, Nemesis};
use crate::disk::Disk;
use crate::fault::{DiskFault, Fault};
use crate::world::{Device, Topic, World};

const HOUR_US: i64 = 3_600_000_000;

impl Nemesis {
    pub(super) fn inject(&mut self, fault: Fault, node: NodeId, world: &mut World) {
        let leader = world.leader(node.shard).unwrap_or(node);
        let for_us = self.ticks(&[3, 10, 30, 60, 120]) + self.rng.up_to(10 * self.tick_us);
        self.over_us = self.over_us.max(world.now_us() + for_us);
        world.trace(node, Topic::Fault, || format!("FAULT {fault:?} for {for_us} us"));
        world.coverage.faults[fault as usize] += 1;
        match fault {
            Fault::Crash => self.kill_or_crash(node, world),
            Fault::CrashLeader => self.kill_or_crash(leader, world),
            Fault::KillBesideOutage => self.kill_beside_outage(node, for_us, world),
            Fault::RebootBesideOutage | Fault::PlannedReboot => self.plan_reboots(fault, node, for_us, world),
            Fault::StopForReboot => self.stop_for_reboot(node, for_us, world),
            Fault::OldDiskInPlace => self.restore_in_place(node, world),
            Fault::DuplicateAndResume => self.duplicate_and_resume(node, leader, for_us, world),
            Fault::ShardPowerCut => world.replicas_of(node.shard).for_each(|node| self.crash(node, world)),
            Fault::ClusterPowerCut => world.nodes().for_each(|node| self.crash(node, world)),
            Fault::Wipe => self.swap_disk(node, Disk::default(), world),
            Fault::OldDisk => {
                self.swap_disk(node, self.backups.get(&node).cloned().unwrap_or_default(), world)
            }
            Fault::LateVolume => self.unmount(node, for_us, world),
            Fault::ReplaceAndReturn => self.replace_for_a_while(node, for_us, world),
            Fault::WipeBesideOldDisks => self.wipe_beside_old_disks(node, for_us, world),
            Fault::Replace => self.replace(node, leader, for_us, world),
            Fault::ReplaceTwice => {
                self.replace(node, node, for_us, world);
                world.start(node);
                self.replace(node, node, for_us, world);
            }
            Fault::ReplaceByLearner => self.start_learner(node, leader, for_us, world),
            Fault::Duplicate => self.start_duplicate(node, leader, for_us, world),
            Fault::Stop => {
                world.leave(node);
                self.plan(world, for_us, Action::Inject(Fault::Crash, node));
            }
            Fault::CrashLeaderAndWipe => {
                let follower = if node == leader { self.peer(leader, world) } else { node };
                self.swap_disk(follower, Disk::default(), world);
                self.kill_or_crash(leader, world);
            }
            Fault::Outage => self.take_down(node, 6 * for_us, world),
            Fault::BackUp => self.plan(world, 0, Action::BackUp),
            Fault::WipeMajority => self.wipe_majority(node, for_us, world),
            Fault::UnsafeRecover => self.unsafe_recover(node, world),
            Fault::PowerCutAndOldDisks => self.roll_back_in_power_cut(node, for_us, world),
            Fault::ConfirmAfterPowerCut => self.confirm_after_power_cut(node, for_us, world),
            Fault::ChangeTolerance => self.change_tolerance(node.shard, for_us, world),
            Fault::Pause => world.pause(node, for_us),
            Fault::PauseLeader => {
                world.pause(leader, for_us);
                self.disconnect_followers(leader, 70, world);
            }
            Fault::LaggingHub | Fault::Hub => self.make_hub(fault, node, leader, for_us, world),
            Fault::IsolateLeader => self.isolate_leader(leader, for_us, world),
            Fault::CutFromShards => {
                self.cut_from_shards(leader, for_us + 4 * world.settings.timing.election_us, world)
            }
            Fault::ReelectInSnapshot => self.reelect_in_snapshot(node, leader, for_us, world),
            Fault::FalseDisconnect => self.disconnect_everybody(leader, world),
            Fault::HandOver => world.transfer_leadership(leader),
            Fault::ClockJump => {
                let node = self.rng.pick(&[node, leader]);
                world.set_clock(node, self.rng.pick(&[-HOUR_US, 0, HOUR_US]));
            }
            Fault::ShiftSlowLinks => world.conditions.slow_links_seed = self.rng.any(),
            _ => self.inject_device_fault(fault, node, leader, for_us, world),
        }
    }

    fn make_hub(&mut self, fault: Fault, node: NodeId, leader: NodeId, for_us: u64, world: &mut World) {
        let long_us = 3 * world.settings.timing.quorum_us + 2 * for_us;
        self.over_us = self.over_us.max(world.now_us() + long_us);
        let is_cut = |&it: &NodeId| if fault == Fault::Hub { it != node } else { it == node || it == leader };
        let ends = Vec::from_iter(world.replicas_of(node.shard).filter(is_cut));
        for &from in &ends {
            ends.iter().filter(|&&to| to != from).for_each(|&to| world.cut(from, to, long_us));
        }
        if fault == Fault::LaggingHub {
            self.plan(world, for_us, Action::Inject(Fault::Hub, node));
        }
    }

    fn inject_device_fault(
        &mut self,
        fault: Fault,
        node: NodeId,
        leader: NodeId,
        for_us: u64,
        world: &mut World,
    ) {
        match fault {
            Fault::HangLog => world.stall(node, Device::Log, for_us),
            Fault::HangMostLogs => {
                let for_us = world.settings.timing.quorum_us + for_us;
                self.over_us = self.over_us.max(world.now_us() + for_us);
                let most = world.replicas_of(node.shard).skip(self.rng.pick(&[0, 1]));
                most.for_each(|node| world.stall(node, Device::Log, for_us));
            }
            Fault::FullDisk if world.has_real_storage() => {
                self.inject_disk_fault(DiskFault::FillContinuously, node, world)
            }
            Fault::FullDisk => [Device::Log, Device::Checkpointer, Device::SnapshotCopier]
                .into_iter()
                .for_each(|device| world.stall(node, device, for_us)),
            Fault::LowSpace => world
                .replicas_of(node.shard)
                .skip(self.rng.pick(&[0, 1]))
                .for_each(|node| world.fill_disk(node, for_us)),
            Fault::StallApplier => world.stall(node, Device::Applier, for_us),
            Fault::HangStore => {
                world.stall(self.rng.pick(&[node, leader]), Device::Checkpointer, 4 * for_us);
                self.over_us = self.over_us.max(world.now_us() + 4 * for_us);
            }
            Fault::SlowSnapshot => world.stall(node, Device::SnapshotCopier, for_us),
            Fault::EarlyCheckpoint => world.request_checkpoint(node),
            _ => self.inject_network_fault(fault, node, leader, for_us, world),
        }
    }

    fn inject_network_fault(
        &mut self,
        fault: Fault,
        node: NodeId,
        leader: NodeId,
        for_us: u64,
        world: &mut World,
    ) {
        let (sides, outward, follower) = (self.rng.any(), self.rng.percent(50), self.peer(leader, world));
        let side = |node: NodeId| sides >> (node.shard * 5 + u16::from(node.replica)) & 1;
        let is_severed = |from: NodeId, to: NodeId| match fault {
            Fault::CutFromFollowers => from.shard == to.shard && (from == leader || to == leader),
            Fault::OneWayCut => node == if outward { from } else { to },
            Fault::CutFollower => from == leader && to == follower,
            Fault::Partition => side(from) != side(to),
            Fault::MuteShard => {
                from.shard == node.shard && to.shard != node.shard && (outward || side(to) == 1)
            }
            _ => from == node || to == node,
        };
        let sever = if self.rng.percent(50) { World::cut } else { World::hold };
        let cooldown_us = if fault == Fault::Flap { for_us / 4 } else { for_us };
        for from in world.nodes() {
            world
                .nodes()
                .filter(|&to| is_severed(from, to))
                .for_each(|to| sever(world, from, to, cooldown_us));
        }
        match fault {
            Fault::CutFromFollowers => self.disconnect_followers(leader, 85, world),
            Fault::Flap if self.rng.percent(70) => {
                self.plan(world, 2 * cooldown_us, Action::Inject(fault, node))
            }
            _ => {}
        }
    }

    fn reelect_in_snapshot(&mut self, node: NodeId, leader: NodeId, for_us: u64, world: &mut World) {
        let away_us = 2 * for_us + 2 * world.settings.timing.heartbeat_us;
        world.stall(node, Device::SnapshotCopier, away_us);
        for peer in world.replicas_of(node.shard) {
            world.hold(peer, node, away_us + 4 * self.tick_us);
            if peer != node {
                world.cut(leader, peer, for_us);
                world.cut(peer, leader, for_us);
            }
        }
        self.over_us = self.over_us.max(world.now_us() + away_us + 4 * self.tick_us);
        self.disconnect_followers(leader, 100, world);
    }

    fn isolate_leader(&mut self, leader: NodeId, for_us: u64, world: &mut World) {
        for other in world.nodes() {
            let cut_us = if other.shard == leader.shard { 3 * for_us } else { for_us };
            world.cut(leader, other, cut_us);
            world.cut(other, leader, cut_us);
        }
        self.over_us = self.over_us.max(world.now_us() + 3 * for_us);
        self.disconnect_everybody(leader, world);
    }

    fn cut_from_shards(&mut self, leader: NodeId, for_us: u64, world: &mut World) {
        for other in world.nodes().filter(|other| other.shard != leader.shard) {
            world.cut(leader, other, for_us);
            world.cut(other, leader, for_us);
        }
        self.over_us = self.over_us.max(world.now_us() + for_us);
    }

    pub(super) fn peer(&mut self, node: NodeId, world: &World) -> NodeId {
        let replicas = world.settings.replicas;
        let step = 1 + self.rng.up_to(replicas.saturating_sub(2).into()) as u8;
        NodeId { replica: (node.replica + step) % replicas, ..node }
    }

    /// With this chance, has the followers look for a new leader at once.
    fn disconnect_followers(&mut self, leader: NodeId, percent: u64, world: &mut World) {
        if self.rng.percent(percent) {
            let after_us = self.ticks(&[0, 2, 6]);
            world.replicas_of(leader.shard).for_each(|node| world.hint_lost(node, leader, after_us));
        }
    }

    fn disconnect_everybody(&mut self, lost: NodeId, world: &mut World) {
        for node in world.nodes() {
            if self.rng.percent(75) {
                world.hint_lost(node, lost, self.rng.up_to(2 * self.tick_us));
            }
        }
    }

    pub(super) fn crash(&mut self, node: NodeId, world: &mut World) {
        self.kill(node, world);
        world.crash(node, 0);
    }

    pub(super) fn kill(&mut self, node: NodeId, world: &mut World) {
        world.kill(node, self.rng.pick(&[0, 50, 100]));
        if self.rng.percent(50) {
            self.disconnect_everybody(node, world);
        }
        let down_us = self.ticks(&[0, 1, 3, 10, 30, 80]);
        self.plan(world, down_us, Action::Start(node));
    }

    /// Crashes the node, and swaps its disk if the shard is promised to survive that.
    fn swap_disk(&mut self, node: NodeId, disk: Disk, world: &mut World) {
        self.crash(node, world);
        if self.can_spare_disk(node, world) && (!disk.log.hard.complete || world.can_roll_back(node)) {
            world.swap_disk(node, disk);
        }
    }

    fn roll_back_in_power_cut(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        self.take_down(node, 2 * world.settings.timing.quorum_us + for_us, world);
        let replicas = world.settings.replicas;
        let first = self.rng.up_to(replicas.into()) as u8;
        let peers = (0..replicas).map(|step| NodeId { replica: (first + step) % replicas, ..node });
        for peer in peers.filter(|&peer| peer != node) {
            match self.backups.get(&peer) {
                Some(copy) => self.swap_disk(peer, copy.clone(), world),
                None => self.crash(peer, world),
            }
        }
    }

    pub(super) fn can_spare_disk(&self, node: NodeId, world: &World) -> bool {
        let others =
            world.replicas_of(node.shard).filter(|&peer| peer != node && world.machine(peer).has_bad_disk());
        others.count() < usize::from(world.settings.replicas / 2) && !self.is_operator_working(node.shard)
    }

    fn replace(&mut self, node: NodeId, leader: NodeId, for_us: u64, world: &mut World) {
        let node = self.rng.pick(&[node, leader]);
        if self.can_spare_disk(node, world) {
            let percents = self.plan_overlap(node, for_us, world);
            world.replace(node, percents);
        }
    }

    fn start_learner(&mut self, node: NodeId, leader: NodeId, for_us: u64, world: &mut World) {
        if world.settings.replicas == 1 {
            return;
        }
        let (node, copy_us) = (self.rng.pick(&[node, leader]), self.ticks(&[2, 20, 20, 40]));
        world.start_learner(node);
        self.plan(world, copy_us, Action::PromoteLearner(node, for_us));
        if self.rng.percent(30) {
            let after_us = self.rng.up_to(2 * copy_us + world.settings.timing.drain_us);
            self.plan(world, after_us, Action::RestartSpare(node.shard));
        }
    }

    /// The old server may be lost at any moment after this, so the shard must be able to spare its disk.
    pub(super) fn promote_learner(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        if !world.has_learner(node) {
            return;
        } else if !self.can_spare_disk(node, world) {
            return world.stop_predecessor(node.shard);
        }
        let percents = self.plan_overlap(node, for_us + world.settings.timing.drain_us, world);
        world.promote_learner(node, percents);
    }

    /// The first process must have recovered. Otherwise it could prevail, and the checkers would watch the wrong disk.
    pub(super) fn start_duplicate(&mut self, node: NodeId, leader: NodeId, for_us: u64, world: &mut World) {
        let node = self.rng.pick(&[node, leader]);
        let has_recovered = world.machine(node).process.as_ref().is_some_and(|process| process.recovered);
        if has_recovered && self.can_spare_disk(node, world) {
            let percents = self.plan_overlap(node, for_us, world);
            let copy =
                if self.rng.percent(50) { Some(world.disk(node)) } else { self.backups.get(&node).cloned() };
            world.duplicate(node, percents);
            if let Some(copy) = copy.filter(|_| self.rng.percent(70) && world.can_roll_back(node)) {
                world.swap_disk(node, copy);
            }
        }
    }

    /// Plans the start of the node's new machine and the end of its old one, and returns that one's shares of the traffic.
    pub(super) fn plan_overlap(&mut self, node: NodeId, for_us: u64, world: &World) -> [u64; 2] {
        let percents = [self.rng.pick(&[0, 20, 50]), self.rng.pick(&[0, 50, 100])];
        self.plan(world, 3 * for_us, Action::StopPredecessor(node.shard));
        let starts_us = self.ticks(&[0, 0, 3]);
        self.plan(world, starts_us, Action::Start(node));
        percents
    }

    pub(super) fn is_operator_working(&self, shard: ShardId) -> bool {
        self.operated_shards.contains(&shard)
    }

    /// Reserves a shard whose disks are all intact for an operator's action. No random fault spoils its disks after that.
    pub(super) fn involve_operator(&mut self, shard: ShardId, world: &World) -> bool {
        let sound = world.replicas_of(shard).all(|node| !world.machine(node).has_bad_disk());
        let may = sound && world.settings.replicas > 1 && !self.is_operator_working(shard);
        self.operated_shards.extend(may.then_some(shard));
        may
    }

    fn wipe_majority(&mut self, node: NodeId, for_us: u64, world: &mut World) {
        if !self.involve_operator(node.shard, world) {
            return;
        }
        let replicas = world.settings.replicas;
        let spared = self.rng.up_to((replicas / 2).into()) as u8;
        for step in 0..replicas - spared {
            let victim = NodeId { replica: (node.replica + step) % replicas, ..node };
            self.crash(victim, world);
            let empty = world.empty_disk();
            let disk = world.swap_disk(victim, empty);
            // Only just enough come back, one at a time.
            if spared + step <= replicas / 2 {
                self.plan(world, for_us * u64::from(1 + step), Action::RestoreDisk(victim, Box::new(disk)));
            }
        }
    }

    /// A node that has caught up meanwhile keeps its new disk.
    pub(super) fn restore_disk(&mut self, node: NodeId, disk: Disk, world: &mut World) {
        if !world.machine(node).disk.log.hard.complete {
            self.crash(node, world);
            world.return_disk(node, disk);
        }
    }

    fn unsafe_recover(&mut self, node: NodeId, world: &mut World) {
        if self.involve_operator(node.shard, world) {
            let (gone, gone_us) = (self.peer(node, world), 3 * world.settings.timing.quorum_us);
            world.crash(gone, 0);
            self.plan(world, gone_us, Action::Start(gone));
            self.plan(world, 2 * gone_us, Action::SetDiskAside(gone));
            world.crash(node, 0);
            world.start(node);
            world.unsafe_recover(node.shard, [gone.replica].into_iter().collect());
        }
    }

    /// What an operator does for a node that was left out when the shard was vouched for.
    pub(super) fn set_disk_aside(&mut self, node: NodeId, world: &mut World) {
        self.crash(node, world);
        world.swap_disk(node, Disk::default());
    }
}

#[cfg(test)]
mod tests {
    use skein_data::SlotMap;
    use skein_protocol::Settings;

    use super::*;
    use crate::nemesis::Disks;
    use crate::world::Conditions;

    #[test]
    fn a_disk_whose_twin_has_prevailed_counts_as_lost_until_its_node_recovers() {
        let (_, nemesis) = Nemesis::draw(0, Disks::Model, crate::nemesis::Theme::Drawn);
        let mut world = World::new(Settings::new(SlotMap::even(1), 3), Conditions::exact(1_000), 0, 0);
        let [peer, twice] = [0, 1].map(|replica| NodeId { shard: 0, replica });
        let run = |world: &mut World| {
            let until_us = world.now_us() + 5_000_000;
            while world.step(until_us).unwrap() {}
        };
        run(&mut world);
        world.duplicate(twice, [0, 0]);
        world.start(twice);
        run(&mut world);
        assert!(nemesis.can_spare_disk(peer, &world));

        world.crash(twice, 0);
        world.reroute(0, [100, 100]);
        world.restart_spare(0);
        run(&mut world);
        assert!(!nemesis.can_spare_disk(peer, &world));
        world.stop_predecessor(0);
        assert!(!nemesis.can_spare_disk(peer, &world));

        world.start(twice);
        run(&mut world);
        assert!(nemesis.can_spare_disk(peer, &world));
    }
}
