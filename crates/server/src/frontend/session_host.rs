//! What sessions need from the node: logins, scripts, and local commands such as `INFO` and `CLUSTER SLOTS`.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use skein_commands::script::{HotKeys, ScriptCache, ScriptHost};
use skein_commands::{Figures, Member, NodeInfo, Session, SlowLog};
use skein_config::Config;
use skein_data::{Key, Level, Permissions, Record, ShardId, SlotMap};
use skein_storage::Reader;
use skein_trust::Keys;

use crate::clock::{monotonic_us, reserve_unix_us, rough_thread_cpu_us, unix_us};
use crate::key_counts::KeyCounts;
use crate::membership::Membership;
use crate::net::open_files;
use crate::replica_handle::ReplicaHandle;
use crate::stats::{ClientTraffic, Stats};

#[derive(Clone)]
pub(crate) struct SessionHost {
    pub membership: Arc<Membership>,
    /// When slots move, each frontend makes itself another host.
    pub slots: SlotMap,
    /// `None` if clients need not log in.
    pub keys: Option<Arc<Keys>>,
    pub stats: Arc<Stats>,
    pub replica: Arc<ReplicaHandle>,
    /// A script's first run guesses the data from this.
    pub store: Reader,
    pub scripts: Arc<ScriptCache>,
    pub key_counts: Arc<KeyCounts>,
    /// Of each frontend.
    pub traffic: Arc<[parking_lot::Mutex<ClientTraffic>]>,
    pub runtime: tokio::runtime::Handle,
    pub subscribers: skein_commands::Subscribers,
    /// Each clone of the inner one is a permit, so copies of the host must not make any.
    #[expect(clippy::redundant_allocation, reason = "only the inner one is counted")]
    pub wide_pipelines: Arc<Arc<()>>,
}

impl SessionHost {
    /// The same with this map, for one thread.
    pub fn with_slots(&self, slots: &SlotMap) -> Arc<Self> {
        Arc::new(Self { slots: slots.unshared(), ..self.clone() })
    }

    /// Whether its clients had better confirm their own reads. That wakes the followers more often, which delays everybody if the nodes of
    /// several shards outnumber the cores, or fill them. See `journal/two-delay-reads.md` and `journal/full-machines.md`.
    fn wants_witnesses(&self, config: &Config) -> bool {
        static CORES: LazyLock<usize> =
            LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
        let cores = if self.stats.lacks_cores.load(Relaxed) { 0 } else { *CORES };
        self.stats.leads.load(Relaxed)
            && config.replicas() > 1
            && self.membership.nodes_on_host(config) <= config.replicas().max(cores)
    }

    /// The session for a connection that has come in at `local`.
    pub fn open_session(&self, caller: skein_commands::Caller, local: Option<SocketAddr>) -> Session {
        let mut session = if self.keys.is_some() { Session::locked(caller) } else { Session::new(caller) };
        if local.is_some_and(|local| Some(local.port()) == self.membership.own().cluster_port) {
            session.show_only_shard(self.membership.me.shard);
        }
        session
    }
}

impl ScriptHost for SessionHost {
    fn slot_map(&self) -> &SlotMap {
        &self.slots
    }

    fn monotonic_us(&self) -> u64 {
        monotonic_us()
    }

    fn subscribers(&self) -> Option<&skein_commands::Subscribers> {
        Some(&self.subscribers)
    }

    fn hot_keys(&self) -> Option<&HotKeys> {
        Some(&self.scripts.hot_keys)
    }

    fn unix_us(&self) -> u64 {
        unix_us()
    }

    fn reserve_unix_us(&self, count: u64) -> u64 {
        reserve_unix_us(count)
    }

    fn round_trip_us(&self) -> u64 {
        self.stats.round_trip_us()
    }

    fn cpu_us(&self) -> u64 {
        rough_thread_cpu_us()
    }

    /// Ignores read errors: the replica will hit the same error, and handle it.
    fn stored(&self, key: &Key) -> Option<Option<Record>> {
        let store =
            Some(&self.store).filter(|_| self.slot_map().shard_of(key) == self.membership.me.shard)?;
        store.get_if_cached(key).ok()?.ok()
    }
}

impl NodeInfo for SessionHost {
    fn id(&self) -> &str {
        &self.membership.own().id
    }

    /// A client whose leader does not answer asks the followers for their role, so this also wakes an idle shard.
    fn role(&self) -> &str {
        self.replica.hint_leader_needed();
        self.stats.loop_stats.lock().role().name()
    }

    fn leads(&self) -> bool {
        self.stats.loop_stats.lock().role() == skein_protocol::Role::Leader
    }

    fn ballot(&self) -> u64 {
        self.stats.loop_stats.lock().status.as_ref().map_or(0, |status| status.ballot.number())
    }

    fn level(&self) -> Level {
        self.membership.levels.active()
    }

    fn left_first_level_ms(&self) -> Option<u64> {
        self.membership.levels.left_first_ms()
    }

    fn knows_level(&self) -> bool {
        self.membership.levels.is_settled()
    }

    fn testimony(&self) -> Option<[u64; 3]> {
        self.replica.testimony.lock().map(|it| [it.term.0, it.replica.into(), it.replicas.into()])
    }

    fn http_address(&self) -> String {
        self.membership.own().http.to_string()
    }

    fn authenticate(&self, user: &[u8], password: &[u8]) -> Option<Permissions> {
        self.keys.as_ref()?.authenticate(user, password)
    }

    fn audit(&self, line: skein_commands::Audited) {
        crate::audit::log(line);
    }

    fn permissions_of(&self, user: &[u8]) -> Option<Permissions> {
        self.keys.as_ref()?.permissions_of(user)
    }

    fn user_loads(&self) -> Option<&skein_commands::UserLoads> {
        Some(&self.stats.user_loads)
    }

    /// The shard's current addresses let a client follow replacements. The lag lets a bulk loader wait for a slow
    /// follower.
    fn extra_info(&self) -> Vec<(&'static str, String)> {
        let config = self.membership.current();
        let nodes = config.shards[usize::from(self.membership.me.shard)].nodes.iter();
        let replicas = Vec::from_iter(nodes.map(|node| node.client.to_string()));
        let leader = self.stats.loop_stats.lock().status.as_ref().and_then(|status| status.next_leader);
        vec![
            ("skein_replicas", replicas.join(",")),
            (
                "skein_leader",
                leader.and_then(|it| replicas.get(usize::from(it))).cloned().unwrap_or_default(),
            ),
            ("skein_cluster", config.cluster.to_string()),
            ("skein_level", self.level().to_string()),
            ("skein_lag_blocks", self.stats.follower_lag_blocks.load(Relaxed).to_string()),
            ("skein_wants_witnesses", u8::from(self.wants_witnesses(&config)).to_string()),
        ]
    }

    fn figures(&self) -> Figures {
        let traffic: ClientTraffic = self.traffic.iter().map(|traffic| traffic.lock().clone()).sum();
        let (resident_bytes, system_memory_bytes) = self.stats.memory.read();
        Figures {
            process_id: std::process::id(),
            tcp_port: self.membership.own().client.port,
            // A connection is published only after its first turn, in which it may already ask.
            connected_clients: traffic.connections.max(1),
            blocked_clients: traffic.blocked,
            max_clients: open_files::shares().clients,
            resident_bytes,
            system_memory_bytes,
            connections_received: traffic.connections_opened,
            commands_processed: traffic.commands,
            commands_per_s: self.stats.commands_per_s.load(Relaxed),
            input_bytes: traffic.input_bytes,
            output_bytes: traffic.output_bytes,
            evicted_clients: traffic.dropped,
            keys: self
                .slots
                .active()
                .flat_map(|shard| {
                    self.key_counts
                        .of(shard)
                        .into_iter()
                        .map(move |(database, count)| (shard, database, count))
                })
                .collect(),
        }
    }

    fn slow_log(&self) -> Option<&SlowLog> {
        Some(&self.stats.slow_log)
    }

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn wide_pipelines(&self) -> Option<&Arc<()>> {
        Some(&self.wide_pipelines)
    }

    fn members(&self, shard: ShardId) -> Vec<Member> {
        let config = self.membership.current();
        let Some(listed) = config.shards.get(usize::from(shard)).filter(|_| self.slots.is_active(shard))
        else {
            return Vec::new();
        };
        let nodes = listed.nodes.iter();
        let mut members: Vec<_> = nodes
            .map(|node| Member {
                id: node.id.clone(),
                host: node.client.host.clone(),
                port: node.client.port,
                cluster_port: node.cluster_port,
            })
            .collect();
        let leader = self.stats.loop_stats.lock().leaders.get(usize::from(shard)).copied().unwrap_or(0);
        members[..=leader.into()].rotate_right(1);
        members
    }
}
