//! The folders that found each shard. A shard may name none, if its disks have an origin already.

use std::collections::HashSet;

use skein_data::ShardId;
use skein_format::{FolderId, Founders, NodeId};

use crate::{Config, ConfigError, Origin};

impl Config {
    /// The founders of `shard`.
    pub fn founders(&self, shard: ShardId) -> Founders<'_> {
        Founders { cluster: self.cluster.0, shard, folders: &self.shards[usize::from(shard)].founders }
    }

    /// The folder with which the node at `place` founds its shard, if any.
    pub fn founder(&self, place: NodeId) -> Option<FolderId> {
        self.founders(place.shard).folder_of(place.replica, self.node(place).generation)
    }

    /// Names the founders of a new shard, one for each of its nodes.
    pub fn name_founders(&mut self, shard: ShardId, folders: &[FolderId]) {
        self.shards[usize::from(shard)].founders = folders.to_vec();
        self.shards[usize::from(shard)].origin = Some(Origin(self.founders(shard).origin()));
    }

    /// Names those of a new cluster, in the order of [`nodes`](Self::nodes).
    pub fn name_all_founders(&mut self, folders: &[FolderId]) {
        (0..)
            .zip(folders.chunks(self.replicas()))
            .for_each(|(shard, folders)| self.name_founders(shard, folders));
    }

    /// Leaves the shard without founders, so that every formatted folder is an empty disk to it.
    pub fn forget_founders(&mut self, shard: ShardId) {
        let shard = &mut self.shards[usize::from(shard)];
        (shard.origin, shard.founders) = (None, Vec::new());
    }

    pub(crate) fn validate_founders(&self) -> Result<(), ConfigError> {
        let mut seen = HashSet::new();
        for (id, shard) in (0..).zip(&self.shards) {
            let is_unnamed = shard.founders.is_empty() && shard.origin.is_none();
            let is_intact = shard.founders.len() == shard.nodes.len()
                && shard.origin == Some(Origin(self.founders(id).origin()))
                && shard.founders.iter().all(|folder| seen.insert(folder));
            if !is_unnamed && !is_intact {
                return Err(ConfigError::Founders(id));
            }
        }
        Ok(())
    }
}
