//! How a node shares its machine, as far as the config tells.
//!
//! Nobody sets any of this, and it changes only how fast the node is.
//!
//! | If it | Then |
//! | --- | --- |
//! | has its own cores | Its [rounds are quicker](skein_protocol::Timing::with_own_cores), and it gives up the lead if its machine is slow |
//! | is crowded | Its threads [nap](crate::worker::BatchingDelay) sooner and longer |
//! | has spare cores | Its event loop may lend its [links](crate::net::Links) to another thread, and [keeps clear of interrupts](crate::interrupts) |

use skein_protocol::NodeId;

use crate::config::Config;

/// What a node can keep busy, short of the highest loads.
const CORES_FOR_A_NODE: usize = 2;

/// Enough for the busiest node's event loop, frontends and store, and then some.
const MANY_CORES: usize = 8;

#[derive(Clone, Copy)]
pub(crate) struct Machine {
    /// The node has cores of its own, and its peers are elsewhere.
    pub has_own_cores: bool,
    /// There are more nodes than cores.
    pub is_crowded: bool,
    /// A node at its limit could use more threads than it must have.
    pub has_spare_cores: bool,
}

impl Machine {
    pub fn of(me: NodeId, config: &Config) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let here = config.nodes().filter(|(_, node)| node.peer.host == config.node(me).peer.host);
        let shards: Vec<_> = here.map(|(place, _)| place.shard).collect();
        let is_apart =
            config.replicas() > 1 && shards.iter().filter(|&&shard| shard == me.shard).count() == 1;
        Self {
            has_own_cores: is_apart && shards.len() * CORES_FOR_A_NODE <= cores,
            is_crowded: shards.len() > cores,
            has_spare_cores: cores >= MANY_CORES.max(shards.len()),
        }
    }
}
