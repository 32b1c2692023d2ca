//! What all threads of a node share.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use skein_commands::{Member, NodeInfo};
use skein_data::{Rights, ShardId, SlotMap};
use skein_protocol::{Limits, NodeId, Order, Settings, Waiting};
use skein_storage::DataDir;
use skein_trust::Keys;
use tokio::sync::mpsc::UnboundedSender;

use crate::clock::Clock;
use crate::door::{Admission, Hall};
use crate::insight::Insight;
use crate::mailbox::{Mail, Mailbox};
use crate::roster::Roster;
use crate::turns::Nap;
use crate::{Config, Delivery, Error, NodeConfig, Place};

const SLOW_US: u64 = 15_000;

/// With this many cores for each of its nodes, a machine is not crowded.
const CORES_FOR_A_NODE: usize = 2;

pub(crate) struct Node {
    /// As it was read at the start. The `roster` knows which servers have been replaced since.
    pub config: Config,
    pub roster: Roster,
    pub me: NodeId,
    /// `None` if the node is not locked.
    pub keys: Option<Keys>,
    pub clock: Clock,
    /// The event loop's.
    pub mailbox: Mailbox<Mail>,
    pub hall: Hall,
    pub admission: Admission,
    pub leads: AtomicBool,
    /// Runs the tasks that listen and dial.
    pub runtime: tokio::runtime::Handle,
    /// Its traffic with other nodes is being dropped, as an injected fault.
    pub cut: AtomicBool,
    /// So is that with other shards only.
    pub secluded: AtomicBool,
    pub nap: Nap,
    pub stopping: AtomicBool,
    pub insight: Insight,
    /// Ends [`run`](crate::run).
    pub ending: UnboundedSender<Result<(), Error>>,
}

impl Node {
    /// Must be called on the runtime that will listen and dial.
    pub fn new(
        config: Config,
        place: Place,
        dir: &DataDir,
        keys: Option<Keys>,
        mailbox: Mailbox<Mail>,
        ending: UnboundedSender<Result<(), Error>>,
    ) -> Self {
        Self {
            me: place.into(),
            roster: Roster::load(config.clone(), dir.clone()),
            config,
            keys,
            clock: Clock::new(),
            mailbox,
            hall: Hall::default(),
            admission: Admission::new(place.shard),
            leads: false.into(),
            runtime: tokio::runtime::Handle::current(),
            cut: false.into(),
            secluded: false.into(),
            nap: Default::default(),
            stopping: false.into(),
            insight: Insight::default(),
            ending,
        }
    }

    pub fn own(&self) -> &NodeConfig {
        self.config.node(Place { shard: self.me.shard, replica: self.me.replica })
    }

    /// The server that now holds any place, which must be one of this cluster's.
    pub fn config_of(&self, node: NodeId) -> NodeConfig {
        self.roster.config().node(Place { shard: node.shard, replica: node.replica }).clone()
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
        self.is_cut() || (peer.shard != self.me.shard && self.secluded.load(Relaxed))
    }

    pub fn delay_us(&self) -> u64 {
        self.config.delay.as_micros() as u64
    }

    pub fn settings(&self) -> Settings {
        let order = match self.config.delivery {
            Delivery::ConflictAware => Order::ConflictAware,
            Delivery::TotalOrder => Order::Total,
        };
        // The kept log, and what the store has not saved yet, are both held in memory.
        let (memory_bytes, usual) = (self.config.memory.as_u64(), Limits::default());
        let limits = Limits {
            checkpoint_bytes: self.stagger(usual.checkpoint_bytes.min(memory_bytes / 32)),
            retained_bytes: usual.retained_bytes.min(memory_bytes / 4),
            ..usual
        };
        let usual = Settings::new(self.config.slot_map(), self.config.replicas() as u8, self.delay_us());
        Settings {
            timing: if self.has_own_cores() { usual.timing.with_own_cores() } else { usual.timing },
            generation: self.own().generation,
            order,
            limits,
            keep_tokens_ms: self.config.keep_tokens.as_millis() as u64,
            trace: tracing::enabled!(target: "skein::transactions", tracing::Level::TRACE),
            ..usual
        }
    }

    /// Whether the config gives it cores of its own, on another machine than its peers'.
    fn has_own_cores(&self) -> bool {
        let here = self.config.nodes().filter(|(_, node)| node.peer.host == self.own().peer.host);
        let shards: Vec<_> = here.map(|(place, _)| place.shard).collect();
        let is_apart =
            self.config.replicas() > 1 && shards.iter().filter(|&&shard| shard == self.me.shard).count() == 1;
        is_apart
            && shards.len() * CORES_FOR_A_NODE <= std::thread::available_parallelism().map_or(1, usize::from)
    }

    /// This node's own period, within a quarter of the `usual` one. A shard's replicas have the same log, and with the
    /// same period they would all flush and merge at once, when the shard needs only two of them to be quick.
    fn stagger(&self, usual: u64) -> u64 {
        let ordinal = u64::from(self.me.shard) * self.config.replicas() as u64 + u64::from(self.me.replica);
        // Steps of 0.618 of the way round keep any few neighbours far apart.
        usual * 3 / 4 + usual * (ordinal * 618 % 1_000) / 2_000
    }

    /// Returns how long ago `began_us` was, and logs it if that would show in clients' waits.
    pub fn note_if_slow(&self, what: &str, began_us: u64) -> u64 {
        let took_us = self.clock.monotonic_us() - began_us;
        if took_us > SLOW_US {
            tracing::debug!(target: "skein::stalls", "{what} took {} ms", took_us / 1_000);
        }
        took_us
    }

    /// Ends the node. The calling thread has no right answer to go on with, so it goes no further.
    pub fn halt(&self, error: impl Into<Error>) -> ! {
        let _ = self.ending.send(Err(error.into()));
        loop {
            std::thread::park();
        }
    }
}

impl NodeInfo for Node {
    fn id(&self) -> &str {
        &self.own().id
    }

    fn role(&self) -> &str {
        self.insight.readings.lock().role().name()
    }

    fn ballot(&self) -> u64 {
        self.insight.readings.lock().status.as_ref().map_or(0, |status| status.ballot.number())
    }

    fn http_address(&self) -> String {
        self.own().http.to_string()
    }

    fn authenticate(&self, user: &[u8], password: &[u8]) -> Option<Rights> {
        self.keys.as_ref()?.authenticate(user, password)
    }

    /// A client that knew only servers since replaced would lose the shard. One that loads in bulk should wait for a
    /// follower that lags.
    fn extra_info(&self) -> Vec<(&'static str, String)> {
        let config = self.roster.config();
        let replicas = config.shards[usize::from(self.me.shard)].nodes.iter();
        // One that has acked nothing to this leader may lack anything.
        let whole_log = self.insight.readings.lock().status.as_ref().map_or(0, |status| status.commit_index);
        let findings = self.insight.findings.lock();
        let lags = findings
            .followers
            .iter()
            .filter(|it| it.is_acking())
            .map(|it| it.lag_blocks.unwrap_or(whole_log));
        vec![
            ("skein_replicas", replicas.map(|node| node.client.to_string()).collect::<Vec<_>>().join(",")),
            ("skein_lag_blocks", lags.max().unwrap_or(0).to_string()),
        ]
    }

    fn slot_map(&self) -> SlotMap {
        self.config.slot_map()
    }

    fn members(&self, shard: ShardId) -> Vec<Member> {
        let config = self.roster.config();
        let nodes = config.shards[usize::from(shard)].nodes.iter();
        let mut members: Vec<_> = nodes
            .map(|node| Member {
                id: node.id.clone(),
                host: node.client.host.clone(),
                port: node.client.port,
            })
            .collect();
        let leader = self.insight.readings.lock().leaders.get(usize::from(shard)).copied().unwrap_or(0);
        members[..=leader.into()].rotate_right(1);
        members
    }
}
