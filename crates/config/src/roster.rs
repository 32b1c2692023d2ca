//! Shards that have been added or removed. The shards' logs decide that, and a config is only a copy, which may be out of date.

use std::sync::Arc;

use skein_data::{Roster, ShardId};

use crate::{Config, ConfigError, NodeConfig, ShardConfig};

impl ShardConfig {
    /// Its entry in a [`Roster`].
    pub fn describe(&self) -> Arc<str> {
        toml::to_string(self).expect("a config can be written as TOML").into()
    }
}

impl Config {
    /// How many shards the cluster was founded with.
    pub fn founding_shards(&self) -> u16 {
        self.founding_shards.unwrap_or(self.shards.len() as u16)
    }

    /// The numbers of the shards that have not been removed.
    pub fn shard_ids(&self) -> impl Iterator<Item = ShardId> {
        (0..).zip(&self.shards).filter(|(_, shard)| !shard.removed).map(|(id, _)| id)
    }

    /// The first node of the first of those.
    pub fn first_node(&self) -> &NodeConfig {
        self.nodes().next().expect("a valid config has a node").1
    }

    /// Appends a shard, which has no slots.
    pub fn add_shard(&mut self, shard: ShardConfig) {
        self.founding_shards = Some(self.founding_shards());
        self.shards.push(shard);
    }

    /// Marks a shard as removed, if it is listed.
    pub fn remove_shard(&mut self, shard: ShardId) {
        if let Some(ShardConfig { removed, nodes, .. }) = self.shards.get_mut(usize::from(shard)) {
            *removed = true;
            self.learners.retain(|learner| nodes.iter().all(|node| node.id != learner.replaces));
        }
    }

    /// The shards that it has as added or removed. It cannot know which are leaving.
    pub fn roster(&self) -> Roster {
        let added = self.shards.iter().skip(self.founding_shards().into());
        Roster {
            added: added.map(|shard| if shard.removed { Arc::default() } else { shard.describe() }).collect(),
            leaving: Vec::new(),
            removed: (0..).zip(&self.shards).filter(|(_, shard)| shard.removed).map(|(id, _)| id).collect(),
        }
    }

    /// Takes in the changes that `roster` has. A shard that is listed already keeps its entry, which may have later addresses.
    pub fn follow(&mut self, roster: &Roster) -> Result<(), ConfigError> {
        let listed = self.shards.len() - usize::from(self.founding_shards());
        for entry in roster.added.iter().skip(listed) {
            self.add_shard(if entry.is_empty() {
                ShardConfig::new(Vec::new())
            } else {
                toml::from_str(entry)?
            });
        }
        roster.removed.iter().for_each(|&shard| self.remove_shard(shard));
        Ok(())
    }

    /// The same for the changes that another config of this cluster has.
    pub fn catch_up(&mut self, other: &Self) {
        other.shards.iter().skip(self.shards.len()).for_each(|shard| self.add_shard(shard.clone()));
        (0..).zip(&other.shards).filter(|(_, shard)| shard.removed).for_each(|(id, _)| self.remove_shard(id));
    }
}
