//! Where each shard's leader should be, and changing that.

use std::time::SystemTime;

use hyper::Method;
use skein_config::{Config, LeadPreference, NodeConfig};

use super::{ClusterStatus, RemoteCluster, ShardStatus, TIMEOUT, http};
use crate::Error;

impl ShardStatus {
    /// The latest that any of its nodes has.
    pub fn lead_preference(&self) -> LeadPreference {
        self.nodes.iter().flat_map(|node| &node.status).map(|it| &it.lead).max().cloned().unwrap_or_default()
    }

    /// Its leader, if that is avoided, or another node is in a better zone. With `is_possible`, only if that node is active.
    pub fn misplaced_leader<'a>(&self, config: &'a Config, is_possible: bool) -> Option<&'a NodeConfig> {
        let (preference, servers) = (self.lead_preference(), &config.shards[usize::from(self.id)].nodes);
        let leader = config.find(&self.leader()?.id).ok()?.1;
        let rank = |node| preference.rank(node).unwrap_or(usize::MAX);
        let mut others = servers.iter().zip(&self.nodes).filter(|(_, it)| it.is_active() || !is_possible);
        others.any(|(other, _)| rank(other) < rank(leader)).then_some(leader)
    }
}

impl ClusterStatus {
    pub(super) fn lead_warning(&self, config: &Config) -> Option<String> {
        let misplaced = Vec::from_iter(
            self.shards.iter().filter_map(|it| it.misplaced_leader(config, false)).map(|it| &*it.id),
        );
        let more =
            if misplaced.len() > 6 { format!(" and {} more", misplaced.len() - 6) } else { String::new() };
        (!misplaced.is_empty()).then(|| {
            format!(
                "leaders are not where `skein lead` wants them: {}{more}; each moves once a better node has been well for a while",
                misplaced[..misplaced.len().min(6)].join(", ")
            )
        })
    }
}

impl RemoteCluster {
    /// Has the nodes of `shard` follow `wanted`, and fails unless a majority has saved it.
    pub fn prefer_leaders(&self, shard: &ShardStatus, mut wanted: LeadPreference) -> Result<(), Error> {
        let known = shard.lead_preference();
        if wanted != known {
            // The clock keeps a version from being used twice if the nodes that had it are away.
            let now_ms = SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_millis() as u64);
            wanted.version = now_ms.max(known.version.saturating_add(1));
        } else if known.version == 0 {
            return Ok(());
        }
        let answering = Vec::from_iter(shard.nodes.iter().filter(|node| node.status.is_some()));
        let paths = Vec::from_iter(answering.iter().map(|node| format!("/lead/{}", node.id)));
        let requests =
            answering.iter().zip(&paths).map(|(node, path)| (node.http.clone(), &**path)).collect();
        let body = serde_json::to_vec(&wanted).expect("a preference can be encoded");
        let answers =
            http::send_each(requests, self.credentials.as_ref(), (Method::POST, body.into()), TIMEOUT)?;
        match answers.iter().flatten().count() > shard.nodes.len() / 2 {
            true => Ok(()),
            false => answers.into_iter().try_for_each(|answer| answer.map(drop)),
        }
    }
}
