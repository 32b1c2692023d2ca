//! The clusters of session runs, and what goes wrong in them.

use skein_data::{Database, ShardId, SlotMap, slot_of};
use skein_protocol::{MoveOrder, NodeId, Settings};

use crate::rng::Rng;
use crate::world::{Conditions, Device, Topic, World};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Pause,
    Crash,
    Cut,
    /// The logs of all its replicas stall.
    StallShard,
}

#[derive(Default)]
pub(super) struct Faults {
    /// When each crashed node starts again.
    restarts: Vec<(u64, NodeId)>,
    /// The nodes that have had a fault of their own. They may have lost contact with their clients, or sent them away.
    pub disturbed: Vec<NodeId>,
}

pub(super) fn draw_world(rng: &mut Rng) -> World {
    draw_world_of(&[1, 2, 3], rng)
}

pub(super) fn draw_world_of(shards: &[u16], rng: &mut Rng) -> World {
    let mut settings = Settings::new(SlotMap::even(rng.pick(shards)), 3);
    settings.run_scripts = Some(skein_commands::script::rerun);
    let delay_us = rng.pick(&[2_000, 5_000, 10_000]);
    let conditions = Conditions { jitter_us: delay_us / 4, disk_us: 1_000, ..Conditions::exact(delay_us) };
    World::new(settings, conditions, 0, rng.any())
}

pub(super) fn any_node(rng: &mut Rng, world: &World) -> NodeId {
    rng.pick(&Vec::from_iter(world.nodes()))
}

fn isolate(world: &mut World, node: NodeId, for_us: u64) {
    for other in world.nodes().filter(|&other| other != node) {
        world.cut(node, other, for_us);
        world.cut(other, node, for_us);
    }
}

impl Faults {
    pub fn inject(&mut self, rng: &mut Rng, world: &mut World) {
        let (node, for_us) = (any_node(rng, world), rng.up_to(5_000_000));
        let fault = rng.pick(&[Fault::Pause, Fault::Pause, Fault::Crash, Fault::Cut, Fault::StallShard]);
        world.trace(node, Topic::Fault, || format!("{fault:?} for {for_us} us"));
        self.disturbed.push(node);
        match fault {
            Fault::Pause => world.pause(node, for_us),
            Fault::Crash => {
                world.crash(node, 50);
                self.restarts.push((world.now_us() + for_us, node));
            }
            Fault::Cut => isolate(world, node, for_us),
            Fault::StallShard => {
                world.replicas_of(node.shard).for_each(|it| world.stall(it, Device::Log, for_us))
            }
        }
    }

    /// A shard fails for all others or for one, for longer than a failover takes. Another's leader may crash meanwhile.
    pub fn inject_outage(&mut self, rng: &mut Rng, world: &mut World) {
        let ([node, other], for_us) = ([(); 2].map(|()| any_node(rng, world)), 500_000 + rng.up_to(500_000));
        let (is_cut, has_survivor) = (other.shard != node.shard && rng.percent(20), rng.percent(20));
        world.trace(node, Topic::Fault, || format!("an outage of its shard for {for_us} us"));
        for replica in world.replicas_of(node.shard).filter(|&it| !has_survivor || it != node) {
            match is_cut {
                true => world.replicas_of(other.shard).for_each(|to| world.cut(replica, to, for_us)),
                false => world.pause(replica, for_us),
            }
        }
        if let Some(leader) =
            world.leader(other.shard).filter(|_| self.restarts.is_empty() && rng.percent(40))
        {
            world.crash(leader, 50);
            self.restarts.push((world.now_us() + for_us / 2, leader));
        }
    }

    /// All nodes of a shard crash and soon start again, so that its time goes on from what it has logged. Returns the shard, if they did.
    pub fn restart_shard(&mut self, rng: &mut Rng, world: &mut World) -> Option<ShardId> {
        let (shard, at_us) = (any_node(rng, world).shard, world.now_us() + rng.up_to(200_000));
        let are_all_up = self.restarts.is_empty();
        if are_all_up {
            for node in world.replicas_of(shard) {
                world.crash(node, 50);
                self.restarts.push((at_us, node));
            }
        }
        are_all_up.then_some(shard)
    }

    /// The shard of database 1 fails for seconds, or the database moves, or any other fault happens.
    pub fn inject_at_database(&mut self, rng: &mut Rng, world: &mut World) {
        let slot = Database::ALL[1].slot().expect("it is numbered");
        let ([asked, other], for_us) = ([(); 2].map(|()| any_node(rng, world)), rng.up_to(6_000_000));
        let shard = world.slot_map(asked).owner(slot);
        match (rng.index(4), world.leader(shard)) {
            (0, _) => self.inject(rng, world),
            (1, Some(leader)) => {
                world.move_slots(
                    leader,
                    MoveOrder { first: slot, last: slot, to: other.shard, bytes_per_s: 1 << 30 },
                );
            }
            _ => {
                world.trace(asked, Topic::Fault, || format!("an outage of shard {shard} for {for_us} us"));
                world.replicas_of(shard).for_each(|node| isolate(world, node, for_us));
                self.disturbed.extend(world.replicas_of(shard));
            }
        }
    }

    /// A node fails, or a shard, or the slot of the key that sales contend for or some others move.
    pub fn inject_any(&mut self, rng: &mut Rng, world: &mut World) {
        let ([asked, other], hot) = ([(); 2].map(|()| any_node(rng, world)), slot_of(b"k0"));
        let first = if rng.percent(50) { hot } else { rng.index(16_000) as u16 };
        match (rng.index(4), world.leader(world.slot_map(asked).owner(first))) {
            (0, Some(leader)) => {
                let last = first + rng.pick(&[0, 300]);
                world.move_slots(leader, MoveOrder { first, last, to: other.shard, bytes_per_s: 1 << 30 });
            }
            (1, _) => self.inject(rng, world),
            _ => self.inject_outage(rng, world),
        }
    }

    /// The slot moves, or its shard is paused, or loses its leader. None of the `spared` nodes loses its clients.
    pub fn inject_at_slot(&mut self, slot: u16, spared: &[NodeId], rng: &mut Rng, world: &mut World) {
        let (shard, for_us) = (world.latest_map().owner(slot), 300_000 + rng.up_to(700_000));
        let (Some(leader), fault) = (world.leader(shard), rng.index(6)) else { return };
        world.trace(leader, Topic::Fault, || format!("fault {fault} at slot {slot}, for {for_us} us"));
        match fault {
            0 => {
                let to = any_node(rng, world).shard;
                world.move_slots(leader, MoveOrder { first: slot, last: slot, to, bytes_per_s: 1 << 30 });
            }
            1 => world.transfer_leadership(leader),
            2 | 3 if self.restarts.is_empty() && !spared.contains(&leader) => {
                world.crash(leader, 50);
                self.restarts.push((world.now_us() + for_us, leader));
            }
            2 => world.pause(leader, for_us),
            _ => world.replicas_of(shard).for_each(|node| world.pause(node, for_us)),
        }
    }

    pub fn restart_due(&mut self, world: &mut World) {
        let now_us = world.now_us();
        self.restarts.extract_if(.., |(at_us, _)| *at_us <= now_us).for_each(|(_, node)| world.start(node));
    }
}
