//! What the commands that need no shard, such as `INFO` and `CLUSTER SLOTS`, are told of the node.

use skein_commands::script::{ScriptCache, ScriptHost};
use skein_commands::{Member, NodeInfo};
use skein_data::{Key, Record, Rights, ShardId, SlotMap};

use super::Node;
use crate::clock::{rough_thread_cpu_us, unix_us};

impl ScriptHost for Node {
    fn slot_map(&self) -> SlotMap {
        self.config.slot_map()
    }

    fn unix_us(&self) -> u64 {
        unix_us()
    }

    fn cpu_us(&self) -> u64 {
        rough_thread_cpu_us()
    }

    /// An error is left for the replica to find.
    fn stored(&self, key: &Key) -> Option<Option<Record>> {
        let store = self.store.get().filter(|_| self.slot_map().shard_of(&key.name) == self.me.shard)?;
        store.get_if_cached(key).ok()?.ok()
    }
}

impl NodeInfo for Node {
    fn id(&self) -> &str {
        &self.own().id
    }

    fn role(&self) -> &str {
        self.monitoring.loop_stats.lock().role().name()
    }

    fn ballot(&self) -> u64 {
        self.monitoring.loop_stats.lock().status.as_ref().map_or(0, |status| status.ballot.number())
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
        let config = self.membership.config();
        let replicas = config.shards[usize::from(self.me.shard)].nodes.iter();
        // One that has acked nothing to this leader may lack anything.
        let whole_log =
            self.monitoring.loop_stats.lock().status.as_ref().map_or(0, |status| status.commit_index);
        let findings = self.monitoring.report.lock();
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

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn members(&self, shard: ShardId) -> Vec<Member> {
        let config = self.membership.config();
        let nodes = config.shards[usize::from(shard)].nodes.iter();
        let mut members: Vec<_> = nodes
            .map(|node| Member {
                id: node.id.clone(),
                host: node.client.host.clone(),
                port: node.client.port,
            })
            .collect();
        let leader = self.monitoring.loop_stats.lock().leaders.get(usize::from(shard)).copied().unwrap_or(0);
        members[..=leader.into()].rotate_right(1);
        members
    }
}
