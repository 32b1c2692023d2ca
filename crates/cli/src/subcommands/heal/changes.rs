//! Giving each successor the changes from before its snapshot, which feeds and backups would lose with the last of its peers.

use std::collections::HashMap;
use std::thread::JoinHandle;
use std::time::SystemTime;

use anyhow::Context;
use skein_cluster::{ClusterStatus, RemoteCluster, made_at};

use super::notes::Notes;
use crate::subcommands::feed::hand_down;

/// The successors by their ids. A copy gives only what is missing, so a healer that has restarted just repeats the recent ones.
#[derive(Default)]
pub struct Heirs(HashMap<String, Heir>);

#[derive(Default)]
struct Heir {
    /// How many replicas were active for its last copy. One that comes back may have further changes.
    sources: usize,
    /// It returns that number. It has a thread of its own, since no replacement may wait for it.
    copy: Option<JoinHandle<anyhow::Result<usize>>>,
}

impl Heirs {
    pub fn tend(&mut self, cluster: &RemoteCluster, status: &ClusterStatus, notes: &mut Notes) {
        let since = SystemTime::now().checked_sub(cluster.config.keep_changes);
        let members = cluster.config.nodes().map(|(_, server)| server);
        let recent = members.filter(|server| server.generation > 0 && Some(made_at(server)) >= since);
        let claimed = status.shards.iter().filter_map(|shard| Some(shard.claimed()?.1));
        recent.cloned().chain(claimed).for_each(|server| _ = self.0.entry(server.id).or_default());

        for (place, server) in cluster.config.nodes() {
            let shard = status.shards.iter().find(|shard| shard.id == place.shard);
            let Some((heir, shard)) = self.0.get_mut(&server.id).zip(shard) else { continue };
            if let Some(state) = heir.finish() {
                notes.set(&server.id, Some(state.unwrap_or_else(|error| format!("{error:#}"))));
            }
            let sources = shard.nodes.iter().filter(|node| node.is_active()).count();
            if heir.copy.is_none() && sources > heir.sources.max(1) && status.node(place).is_active() {
                let cluster = cluster.clone();
                heir.copy = Some(std::thread::spawn(move || hand_down(&cluster, place).map(|()| sources)));
            }
        }
    }
}

impl Heir {
    /// What to say if a copy has ended.
    fn finish(&mut self) -> Option<anyhow::Result<String>> {
        let copied = self.copy.take_if(|copy| copy.is_finished())?.join().expect("a copy does not panic");
        Some(copied.context("lacks the recent changes for feeds and backups").map(|sources| {
            self.sources = sources;
            "has its peers' recent changes for feeds and backups".to_owned()
        }))
    }
}
