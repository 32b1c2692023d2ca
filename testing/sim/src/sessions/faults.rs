//! The clusters of session runs, and what goes wrong in them.

use skein_data::SlotMap;
use skein_protocol::{NodeId, Settings};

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
}

pub(super) fn draw_world(rng: &mut Rng) -> World {
    let mut settings = Settings::new(SlotMap::even(rng.pick(&[1, 2, 3])), 3);
    settings.run_scripts = Some(skein_commands::script::rerun);
    let delay_us = rng.pick(&[2_000, 5_000, 10_000]);
    let conditions = Conditions { jitter_us: delay_us / 4, disk_us: 1_000, ..Conditions::exact(delay_us) };
    World::new(settings, conditions, 0, rng.any())
}

pub(super) fn any_node(rng: &mut Rng, world: &World) -> NodeId {
    rng.pick(&Vec::from_iter(world.nodes()))
}

impl Faults {
    pub fn inject(&mut self, rng: &mut Rng, world: &mut World) {
        let (node, for_us) = (any_node(rng, world), rng.up_to(5_000_000));
        let fault = rng.pick(&[Fault::Pause, Fault::Pause, Fault::Crash, Fault::Cut, Fault::StallShard]);
        world.trace(node, Topic::Fault, || format!("{fault:?} for {for_us} us"));
        match fault {
            Fault::Pause => world.pause(node, for_us),
            Fault::Crash => {
                world.crash(node, 50);
                self.restarts.push((world.now_us() + for_us, node));
            }
            Fault::Cut => world.nodes().filter(|&other| other != node).for_each(|other| {
                world.cut(node, other, for_us);
                world.cut(other, node, for_us);
            }),
            Fault::StallShard => {
                world.replicas_of(node.shard).for_each(|it| world.stall(it, Device::Log, for_us))
            }
        }
    }

    pub fn restart_due(&mut self, world: &mut World) {
        let now_us = world.now_us();
        self.restarts.extract_if(.., |(at_us, _)| *at_us <= now_us).for_each(|(_, node)| world.start(node));
    }
}
