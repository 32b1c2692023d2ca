//! What all threads of a node share: who it is, how they reach one another, and a few flags.
//!
//! The replica, the sockets and the files are not here. Each has one thread that owns it.

mod batching_delay;
mod disk_host;
pub(crate) mod enrollment;
mod info;
mod machine;
pub(crate) mod membership;
mod settings;

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use skein_commands::script::ScriptCache;
use skein_disk::DiskState;
use skein_protocol::{Admission, NodeId, TURN_REQUESTS, Waiting};
use skein_storage::{DataDir, Reader};
use skein_trust::Keys;
use tokio::sync::mpsc::UnboundedSender;

use self::batching_delay::BatchingDelay;
use self::enrollment::Enrollment;
use self::machine::Machine;
use self::membership::Membership;
use crate::clock::Clock;
use crate::frontend::Frontends;
use crate::mail::Mail;
use crate::mailbox::Mailbox;
use crate::monitoring::Monitoring;
use crate::{Config, Error, NodeConfig};

const SLOW_US: u64 = 15_000;

pub(crate) struct Node {
    /// As it was read at the start. The `membership` knows which servers have been replaced since.
    pub config: Config,
    pub membership: Membership,
    pub enrollment: Enrollment,
    pub me: NodeId,
    /// `None` if the node is not locked.
    pub keys: Option<Keys>,
    pub clock: Clock,

    /// The way to the event loop for clients' requests, and for all else.
    pub admission: Mutex<Admission>,
    pub mailbox: Mailbox<Mail>,
    /// The way to the frontends.
    pub frontends: Frontends,
    /// Runs the tasks that listen and dial.
    pub runtime: tokio::runtime::Handle,
    /// Ends [`run`](crate::run()).
    ending: UnboundedSender<Result<(), Error>>,

    pub leads: AtomicBool,
    pub stopping: AtomicBool,
    /// Its traffic with other nodes is being dropped, as an injected fault.
    pub cut: AtomicBool,
    /// Only its traffic with other shards is.
    pub cut_cross_shard: AtomicBool,
    pub disk: DiskState,
    /// Once it is loaded. Scripts make their first guess at the data from it.
    pub store: OnceLock<Reader>,
    pub scripts: ScriptCache,
    pub machine: Machine,
    pub batching_delay: BatchingDelay,
    pub monitoring: Monitoring,
}

impl Node {
    /// Must be called on the runtime that will listen and dial.
    pub fn new(
        config: Config,
        place: NodeId,
        dir: &DataDir,
        keys: Option<Keys>,
        mailbox: Mailbox<Mail>,
        ending: UnboundedSender<Result<(), Error>>,
    ) -> Self {
        let machine = Machine::of(place, &config);
        Self {
            me: place,
            membership: Membership::load(config.clone(), dir.clone()),
            enrollment: Enrollment::load(dir.clone()),
            frontends: Frontends::new(config.memory.as_u64()),
            config,
            keys,
            clock: Clock::new(),
            mailbox,
            admission: Mutex::new(Admission::new(place.shard, TURN_REQUESTS)),
            leads: false.into(),
            runtime: tokio::runtime::Handle::current(),
            cut: false.into(),
            cut_cross_shard: false.into(),
            disk: DiskState::default(),
            store: OnceLock::new(),
            scripts: ScriptCache::default(),
            machine,
            batching_delay: BatchingDelay::new(machine.is_crowded),
            stopping: false.into(),
            monitoring: Monitoring::default(),
            ending,
        }
    }

    pub fn own(&self) -> &NodeConfig {
        self.config.node(self.me)
    }

    /// The server that now holds any place, which must be one of this cluster's.
    pub fn config_of(&self, node: NodeId) -> NodeConfig {
        self.membership.config().node(node).clone()
    }

    /// Why it is recovering, with its peers under the names that operators know.
    pub fn explain(&self, waiting: &Waiting) -> String {
        waiting.explain(|peer| self.config_of(peer).id)
    }

    pub fn knows(&self, node: NodeId) -> bool {
        usize::from(node.shard) < self.config.shards.len()
            && usize::from(node.replica) < self.config.replicas()
    }

    pub fn is_cut(&self) -> bool {
        self.cut.load(Relaxed)
    }

    pub fn is_cut_from(&self, peer: NodeId) -> bool {
        self.is_cut() || (peer.shard != self.me.shard && self.cut_cross_shard.load(Relaxed))
    }

    /// The least round trip to other nodes that the replica has measured lately.
    pub fn round_trip_us(&self) -> u64 {
        self.monitoring.loop_stats.lock().status.as_ref().map_or(0, |status| status.round_trip_us)
    }

    /// Returns how long ago `began_us` was, and logs it if that would show in clients' waits.
    pub fn note_if_slow(&self, what: &str, began_us: u64) -> u64 {
        let took_us = self.clock.monotonic_us() - began_us;
        if took_us > SLOW_US {
            tracing::debug!(target: "skein::stalls", "{what} took {} ms", took_us / 1_000);
        }
        took_us
    }

    /// Has [`run`](crate::run()) return `result`, unless it has returned already.
    pub fn end(&self, result: Result<(), Error>) {
        let _ = self.ending.send(result);
    }

    /// Ends the node. The calling thread has no right answer to go on with, so it goes no further.
    pub fn halt(&self, error: impl Into<Error>) -> ! {
        self.end(Err(error.into()));
        loop {
            std::thread::park();
        }
    }
}
