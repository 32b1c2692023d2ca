//! What a healer knows of the cluster: who its servers are, and since when each has been missing.

use std::collections::HashMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::ensure;
use skein_cluster::{CONFIG_FILE, ClusterStatus, Config, NodeConfig, RemoteCluster, record_successors};
use skein_terminal::interrupt::Interrupt;

const TIMEOUT: Duration = Duration::from_secs(2);

/// For nodes that start together with the healer.
const FIRST_ANSWER: Duration = Duration::from_secs(5);

pub struct View {
    /// Its config has the servers that the nodes know of. A folder may also have successors that have never started.
    pub cluster: RemoteCluster,
    /// All that the nodes have reported, by their ids. A node forgets them when it restarts.
    pub former_successors: HashMap<String, NodeConfig>,
    missed_since: HashMap<String, Instant>,
}

impl View {
    pub fn new(cluster: RemoteCluster) -> Self {
        let config = Config { learners: Vec::new(), ..cluster.config };
        Self {
            cluster: RemoteCluster { config, ..cluster },
            former_successors: HashMap::new(),
            missed_since: HashMap::new(),
        }
    }

    /// Fails if no node answers at the start, when the likely cause is a wrong folder, user or network. Later that is an outage to wait out.
    pub fn find_cluster(&mut self, interrupt: &Interrupt) -> anyhow::Result<()> {
        let began = Instant::now();
        loop {
            match self.refresh() {
                Err(_) if began.elapsed() < FIRST_ANSWER && !interrupt.happened() => {
                    std::thread::sleep(TIMEOUT / 10)
                }
                result => return result.map(drop),
            }
        }
    }

    pub fn refresh(&mut self) -> anyhow::Result<ClusterStatus> {
        let mut status = self.cluster.refresh(TIMEOUT)?;
        if self.follow_replacements(&status) {
            status = self.cluster.refresh(TIMEOUT)?;
        }
        let former = status.nodes().flat_map(|node| &node.status).flat_map(|it| &it.former_successors);
        self.former_successors.extend(former.map(|server| (server.id.clone(), server.clone())));
        let answers = |id: &String| status.nodes().any(|node| node.id == *id && node.role.is_some());
        let down = status.nodes().filter(|node| node.role.is_none()).map(|node| node.id.clone());
        let claimed =
            status.shards.iter().filter_map(|shard| Some(shard.claimed()?.1.id)).filter(|id| !answers(id));
        let since = |id| (self.missed_since.get(&id).copied().unwrap_or_else(Instant::now), id);
        self.missed_since = down.chain(claimed).map(since).map(|(since, id)| (id, since)).collect();
        ensure!(
            status.nodes().any(|node| node.role.is_some()),
            "reaches no node; {}",
            status.first_problem().unwrap_or_default()
        );
        Ok(status)
    }

    /// A server that seems to be down may have been replaced. Returns whether any has.
    fn follow_replacements(&mut self, status: &ClusterStatus) -> bool {
        let before = self.cluster.config.clone();
        for shard in status
            .shards
            .iter()
            .filter(|shard| shard.nodes.iter().any(|node| !node.is_active()) || shard.claimed().is_some())
        {
            let source =
                shard.leader().or(shard.nodes.iter().chain(status.nodes()).find(|node| node.is_active()));
            let told =
                source.and_then(|node| self.cluster.config_of(before.find(&node.id).ok()?.1, TIMEOUT).ok());
            let Some(told) = told else { continue };
            for (place, server) in told.nodes().filter(|(place, _)| place.shard == shard.id) {
                let known = &mut self.cluster.config.shards[usize::from(place.shard)].nodes
                    [usize::from(place.replica)];
                if known.generation < server.generation
                    || (known.generation > server.generation && status.node(place).role.is_none())
                {
                    known.clone_from(server);
                }
            }
        }
        self.cluster.config != before
    }

    /// For how long server `id` has not answered this command.
    pub fn missed_for(&self, id: &str) -> Duration {
        self.missed_since.get(id).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// The config with every server that is to come: those of open claims, and those in the folder, which is brought up to date first.
    pub fn planned(&self, status: &ClusterStatus, dir: Option<&Path>) -> anyhow::Result<Config> {
        let mut planned = self.cluster.config.clone();
        if let Some(dir) = dir {
            let listed = Config::load(dir.join(CONFIG_FILE))?;
            ensure!(
                listed.cluster == planned.cluster,
                "{} now holds another cluster; start the command again",
                dir.display()
            );
            planned = listed.clone();
            planned.learn_from(&self.cluster.config);
            if planned != listed {
                record_successors(dir, &self.cluster.config)?;
            }
        }
        for (place, server) in status.shards.iter().filter_map(|shard| shard.claimed()) {
            // A learner stays one until its operator promotes it.
            if planned.learner(place) != Some(&server) {
                planned.learn_successor(place, &server);
            }
        }
        Ok(planned)
    }
}
