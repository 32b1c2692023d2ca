//! The status of every node, and the availability of each shard that follows from it.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use serde::{Serialize, Serializer};
use skein_config::{Address, ClusterId, Config, NodeConfig, Zone};
use skein_data::{Database, Move, Roster, ShardId, SlotMap};
use skein_format::{NodeId, Role};

use skein_monitoring::{Imbalance, NodeStatus, ShardList};

use super::{RemoteCluster, Shards};
use crate::Error;

/// Why there is no status of a node.
#[derive(Debug, thiserror::Error)]
enum NoStatus {
    #[error("no answer: {0}")]
    Silent(String),
    #[error(transparent)]
    Refused(Error),
    #[error("something else answers on its HTTP port")]
    Malformed,
    #[error("its port is taken by {id} of cluster {cluster}")]
    WrongNode { id: String, cluster: ClusterId },
}

/// The result of querying every node once.
#[derive(Clone, Debug, Serialize)]
pub struct ClusterStatus {
    /// Which cluster this is.
    pub cluster: ClusterId,
    /// Its shards, but for those that have been removed.
    pub shards: Shards<ShardStatus>,
    /// The owners of the slots, by the latest move that any node knows of.
    #[serde(skip)]
    pub(crate) map: SlotMap,
    /// The shards that stand out.
    pub imbalance: Imbalance,
    /// What is wrong in its config, or in the credentials that reached it. Each node has its own warnings too.
    pub warnings: Vec<String>,
}

/// One shard's replicas.
#[derive(Clone, Debug, Serialize)]
pub struct ShardStatus {
    /// The shard's number.
    pub id: ShardId,
    /// The first and last slot of each range that it owns.
    pub slots: Vec<[u16; 2]>,
    /// The databases besides database 0 that it has, and that its nodes know to be in use.
    pub databases: Vec<u8>,
    /// It has given its slots away, and is being removed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_leaving: bool,
    /// Its replicas, in the config's order.
    pub nodes: Vec<NodeReport>,
    /// The servers that copy from a replica in order to replace it. Only the cluster's folder knows them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub learners: Vec<NodeReport>,
}

/// One node, as seen from outside.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// Its name.
    pub id: String,
    /// `None` if it did not answer. A leader that has been deposed, and does not know it, is a follower here, and
    /// a follower that has stalled, or has another origin, is recovering.
    #[serde(serialize_with = "role_or_down")]
    pub role: Option<Role>,
    /// Its failure domain, if the config has that.
    pub zone: Option<Zone>,
    /// Its RESP address.
    pub client: Address,
    /// The address that the slot map gives to cluster-mode clients, if that is another.
    pub cluster_client: Option<Address>,
    /// Its HTTP address.
    pub http: Address,
    /// Its process, if it runs in a local cluster.
    pub pid: Option<u32>,
    /// Its data folder, in a local cluster.
    pub data: Option<PathBuf>,
    /// What is wrong with it, if anything, in words for an operator.
    pub problem: Option<String>,
    /// Nothing at all answers at its address.
    #[serde(skip)]
    pub(crate) is_silent: bool,
    /// The status that it reported.
    pub status: Option<NodeStatus>,
}

fn role_or_down<S: Serializer>(role: &Option<Role>, serializer: S) -> Result<S::Ok, S::Error> {
    match role {
        Some(role) => role.serialize(serializer),
        None => serializer.serialize_str("down"),
    }
}

/// At least so many shards are asked for the owners of all slots. The others only name their own.
const WHOLE_MAPS: usize = 8;

impl RemoteCluster {
    /// Asks all nodes at once. Those that have not answered within `timeout` count as down.
    ///
    /// It covers the shards that the nodes know of, even if this handle's config is older.
    pub fn status(&self, timeout: Duration) -> Result<ClusterStatus, Error> {
        self.clone().refresh(timeout)
    }

    /// A handle with the latest list of shards that any node has.
    pub fn refreshed(&self) -> Result<Self, Error> {
        let mut cluster = self.clone();
        cluster.refresh(ClusterStatus::TIMEOUT).map(|_| cluster)
    }

    /// Brings this handle's list of shards up to date, and returns the status.
    pub fn refresh(&mut self, timeout: Duration) -> Result<ClusterStatus, Error> {
        loop {
            let (status, before) = (self.status_of_listed(timeout)?, self.config.clone());
            let Some((node, list)) = status.latest_list() else { return Ok(status) };
            if usize::from(list.next) > before.shards.len()
                && let Ok(config) = self.config_of(before.find(&node.id)?.1, timeout)
            {
                self.config.catch_up(&config);
            }
            list.removed.iter().for_each(|&shard| self.config.remove_shard(shard));
            if self.config == before {
                return Ok(status);
            }
        }
    }

    /// As [`refresh`](Self::refresh), and also takes in the successors of servers that seem to be down.
    pub fn follow(&mut self, timeout: Duration) -> Result<ClusterStatus, Error> {
        let status = self.refresh(timeout)?;
        if status.is_healthy() {
            return Ok(status);
        }
        // A successor tells every node of itself. Its own shard is asked too, in case it is cut off from the others.
        let (serving, others): (Vec<_>, Vec<_>) = status.shards.iter().partition(|shard| shard.is_serving());
        let answering = others.iter().filter_map(|shard| shard.nodes.iter().find(|it| it.status.is_some()));
        let before = self.config.clone();
        for node in answering.chain(serving.iter().find_map(|shard| shard.leader())) {
            if let Ok(told) = self.config_of(before.find(&node.id)?.1, timeout) {
                told.nodes().for_each(|(place, server)| self.config.learn_successor(place, server));
            }
        }
        if self.config == before { Ok(status) } else { self.refresh(timeout) }
    }

    /// The id of each replica of `shard`, with its status and its broken links if it answers.
    pub(crate) fn replicas_of(
        &self,
        shard: ShardId,
        timeout: Duration,
    ) -> Result<Vec<(String, Option<NodeStatus>)>, Error> {
        let nodes = &self.config.shards[usize::from(shard)].nodes;
        let addresses = nodes.iter().map(|node| node.http.clone()).collect();
        let bodies = super::http::call_all(
            addresses,
            self.credentials.as_ref(),
            hyper::Method::GET,
            "/status?links",
            timeout,
        )?;
        let replicas = nodes.iter().zip(bodies).map(|(node, body)| {
            let status = body.ok().and_then(|body| serde_json::from_slice::<NodeStatus>(&body).ok());
            (node.id.clone(), status.filter(|it| (it.cluster, &it.id) == (self.config.cluster, &node.id)))
        });
        Ok(replicas.collect())
    }

    /// Every server's answer, in order. Only a few shards are asked for the whole map, which grows with each move.
    fn ask_for_statuses(&self, timeout: Duration) -> Result<Vec<Result<bytes::Bytes, Error>>, Error> {
        let step = (self.config.shard_ids().count() / WHOLE_MAPS).max(1);
        let whole = Vec::from_iter(self.config.shard_ids().step_by(step));
        let requests = self.config.servers().map(|(place, node)| {
            (node.http.clone(), if whole.contains(&place.shard) { "/status" } else { "/status?brief" })
        });
        super::http::send_each(requests.collect(), self.credentials.as_ref(), Default::default(), timeout)
    }

    fn status_of_listed(&self, timeout: Duration) -> Result<ClusterStatus, Error> {
        let answers = self.ask_for_statuses(timeout)?.into_iter().map(|body| match body {
            Ok(body) => serde_json::from_slice(&body).map_err(|_| NoStatus::Malformed),
            Err(Error::Unreachable { cause, .. }) => Err(NoStatus::Silent(cause)),
            Err(refusal) => Err(NoStatus::Refused(refusal)),
        });
        let mut status = ClusterStatus::from_answers(&self.config, answers);
        status
            .warnings
            .extend(self.credentials.as_ref().and_then(|it| it.expiry()?.warning(SystemTime::now())));
        Ok(status)
    }
}

/// One for each zone that holds the majority of some shard.
fn zone_warnings(config: &Config) -> Vec<String> {
    let mut shards_in = BTreeMap::<_, Vec<_>>::new();
    for (id, shard) in config.shards.iter().enumerate().filter(|(_, shard)| !shard.removed) {
        shard
            .majority_zone()
            .into_iter()
            .for_each(|zone| shards_in.entry(zone).or_default().push(id.to_string()));
    }
    let warning = |(zone, shards): (_, Vec<_>)| {
        format!(
            "zone {zone} has the majority of shard {}, which would stop with it; move a node to another zone with \
             `skein replace --zone`",
            shards.join(", ")
        )
    };
    shards_in.into_iter().map(warning).collect()
}

impl ClusterStatus {
    /// How long to wait for nodes so that a whole command still answers within a second.
    pub const TIMEOUT: Duration = Duration::from_millis(600);

    fn from_answers(
        config: &Config,
        mut answers: impl Iterator<Item = Result<NodeStatus, NoStatus>>,
    ) -> Self {
        let shards = (0..).zip(&config.shards).map(|(id, shard)| {
            let nodes = Some(shard).filter(|shard| !shard.removed)?.nodes.iter().zip(&mut answers);
            let nodes = nodes.map(|(node, answer)| NodeReport::new(config.cluster, node, answer)).collect();
            let mut shard = ShardStatus {
                id,
                slots: Vec::new(),
                databases: Vec::new(),
                is_leaving: false,
                nodes,
                learners: Vec::new(),
            };
            shard.demote_deposed_leaders();
            shard.demote_foreign_followers();
            Some(shard)
        });
        let mut shards: Shards<_> = shards.collect();
        for ((place, learner), answer) in config.servers().skip(config.nodes().count()).zip(answers) {
            shards[usize::from(place.shard)].learners.push(NodeReport::new(config.cluster, learner, answer));
        }
        let heard = shards.iter().flat_map(|shard| &shard.nodes).flat_map(|node| &node.status);
        let added = vec![Default::default(); config.shards.len() - usize::from(config.founding_shards())];
        let map = heard.fold(
            config.slot_map().with_roster(&Roster { added, ..Roster::default() }.into()),
            |map, status| map.with_all(&status.moved_slots),
        );
        for (slots, owner) in map.runs().filter(|&(_, owner)| !config.shards[usize::from(owner)].removed) {
            shards[usize::from(owner)].slots.push([*slots.start(), *slots.end()]);
        }
        for (number, slot) in Database::numbered().filter_map(|it| Some((it.number(), it.slot()?))) {
            let Some(shard) = shards.iter_mut().find(|shard| shard.id == map.owner(slot)) else { continue };
            let mut heard = shard.nodes.iter().flat_map(|node| &node.status);
            if heard.any(|status| status.databases.contains(&number)) {
                shard.databases.push(number);
            }
        }
        let imbalance = Imbalance::among(shards.iter().filter_map(|shard| shard.leader()?.status.as_ref()));
        let mut status =
            Self { cluster: config.cluster, shards, map, imbalance, warnings: zone_warnings(config) };
        let answers = Vec::from_iter(status.nodes().flat_map(|node| &node.status));
        status.warnings.extend(super::differences::warnings(&answers));
        status.warnings.extend(status.orphan_warning());
        status.warnings.extend(status.lead_warning(config));
        let leaving = status.latest_list().map(|(_, list)| list.leaving.clone()).unwrap_or_default();
        for ShardStatus { id, is_leaving, .. } in
            status.shards.iter_mut().filter(|it| leaving.contains(&it.id))
        {
            *is_leaving = true;
            status
                .warnings
                .push(format!("shard {id} is leaving; if no `skein remove-shard {id}` runs, repeat that"));
        }
        status
    }

    fn orphan_warning(&self) -> Option<String> {
        let is_orphaned = |(_, owner): &(_, ShardId)| self.shards.get(usize::from(*owner)).is_none();
        let (slots, owner) = self.map.runs().find(is_orphaned).filter(|_| self.is_serving())?;
        Some(format!(
            "nobody serves slots {}-{}, because the shards have forgotten that shard {owner} was removed; put back \
             their latest folders, or restore a backup",
            slots.start(),
            slots.end()
        ))
    }

    /// The latest list of shards that any node has, and that node.
    fn latest_list(&self) -> Option<(&NodeReport, &ShardList)> {
        let lists = self.nodes().filter_map(|node| Some((node, &node.status.as_ref()?.shards)));
        lists.max_by_key(|(_, list)| list.version)
    }

    /// Every node, shard by shard.
    pub fn nodes(&self) -> impl Iterator<Item = &NodeReport> {
        self.shards.iter().flat_map(|shard| &shard.nodes)
    }

    /// Every node and every learner.
    pub fn servers(&self) -> impl Iterator<Item = &NodeReport> {
        self.shards.iter().flat_map(|shard| shard.nodes.iter().chain(&shard.learners))
    }

    /// The node at `place`.
    pub fn node(&self, place: NodeId) -> &NodeReport {
        &self.shards[usize::from(place.shard)].nodes[usize::from(place.replica)]
    }

    /// The leader of `shard`, if one answered.
    pub fn leader(&self, shard: ShardId) -> Option<&NodeReport> {
        self.shards[usize::from(shard)].leader()
    }

    /// Whether every shard serves.
    pub fn is_serving(&self) -> bool {
        self.shards.iter().all(ShardStatus::is_serving)
    }

    /// Whether every shard serves, with all of its replicas active.
    pub fn is_healthy(&self) -> bool {
        let has_stalled =
            |node: &NodeReport| node.status.as_ref().is_some_and(|status| status.stall.is_some());
        self.is_serving() && self.nodes().all(|node| node.is_active() && !has_stalled(node))
    }

    /// The first thing that keeps the cluster from being healthy.
    pub fn first_problem(&self) -> Option<String> {
        let of_node = self.nodes().find_map(|node| Some(format!("{}: {}", node.id, node.problem.as_ref()?)));
        let leaderless = self.shards.iter().find(|shard| shard.leader().is_none());
        of_node.or_else(|| leaderless.map(|shard| format!("shard {} has no leader", shard.id)))
    }
}

impl ShardStatus {
    /// The replica that leads, and has not been deposed.
    pub fn leader(&self) -> Option<&NodeReport> {
        self.nodes.iter().find(|node| node.role == Some(Role::Leader))
    }

    /// The move that it takes part in.
    pub fn moving(&self) -> Option<Move> {
        self.leader()?.status.as_ref()?.moving
    }

    /// Whether it has a leader, and a majority of active replicas.
    pub fn is_serving(&self) -> bool {
        let taking_part = self.nodes.iter().filter(|node| node.is_active()).count();
        self.leader().is_some() && taking_part > self.nodes.len() / 2
    }

    /// A replica that waits for `skein confirm-not-restored`, if there is one.
    pub fn awaiting_confirmation(&self) -> Option<&NodeReport> {
        self.nodes
            .iter()
            .find(|node| node.status.as_ref().is_some_and(|status| !status.confirmable.is_empty()))
    }

    /// Shows as recovering the followers of another origin, which cannot be part of a quorum.
    fn demote_foreign_followers(&mut self) {
        let Some(leader) = self.leader().and_then(|leader| leader.status.clone()) else { return };
        for node in self.nodes.iter_mut().filter(|node| node.is_active()) {
            if node.status.as_ref().is_some_and(|status| status.origin != leader.origin) {
                let problem = "its data comes from another initialization or unsafe recovery of this shard than the \
                    leader's; stop it, and move the folder that you do not want aside";
                (node.role, node.problem) = (Some(Role::Recovering), Some(problem.to_owned()));
            }
        }
    }

    /// A replica that was cut off as it stood for election keeps its higher ballot. That deposes no leader whom a majority still follows.
    fn demote_deposed_leaders(&mut self) {
        let ballot = |node: &NodeReport| node.status.as_ref().map(|status| status.ballot);
        let highest = self.nodes.iter().map(ballot).max().flatten();
        let leaders = self.nodes.iter().filter(|node| node.role == Some(Role::Leader));
        let latest = leaders.map(ballot).max().flatten();
        let following = self.nodes.iter().filter(|node| node.is_active() && ballot(node) == latest).count();
        let current = if following > self.nodes.len() / 2 { latest } else { highest };
        for node in &mut self.nodes {
            if node.role == Some(Role::Leader) && ballot(node) < current {
                node.role = Some(Role::Follower);
                node.problem = Some("has not heard that it no longer leads; check its network".to_owned());
            }
        }
    }
}

impl NodeReport {
    fn new(cluster: ClusterId, node: &NodeConfig, answer: Result<NodeStatus, NoStatus>) -> Self {
        let answer = answer.and_then(|status| match (status.cluster, &status.id) == (cluster, &node.id) {
            true => Ok(status),
            false => Err(NoStatus::WrongNode { id: status.id, cluster: status.cluster }),
        });
        let problem = match &answer {
            Ok(NodeStatus { stall: Some(stall), .. }) => Some(stall.clone()),
            Ok(status) if status.role == Role::Recovering => {
                Some(status.waiting.clone().unwrap_or_else(|| "recovering".to_owned()))
            }
            Ok(status) => status.waiting.clone(),
            Err(problem) => Some(problem.to_string()),
        };
        let is_silent = matches!(answer, Err(NoStatus::Silent(_)));
        let status = answer.ok();
        Self {
            id: node.id.clone(),
            role: status.as_ref().map(|status| match status.role {
                Role::Follower if status.stall.is_some() => Role::Recovering,
                role => role,
            }),
            zone: node.zone.clone(),
            client: node.client.clone(),
            cluster_client: node.cluster_client(),
            http: node.http.clone(),
            pid: None,
            data: None,
            problem,
            is_silent,
            status,
        }
    }

    /// The nodes' ids, for a sentence.
    pub fn names(nodes: &[&Self]) -> String {
        nodes.iter().map(|node| &*node.id).collect::<Vec<_>>().join(" and ")
    }

    /// Whether it answered that its disk was found empty or damaged, and that it has not caught up since.
    pub fn has_lost_disk(&self) -> bool {
        self.status.as_ref().is_some_and(|status| !status.complete)
    }

    /// Whether it answered, and has finished recovering.
    pub fn is_active(&self) -> bool {
        matches!(self.role, Some(Role::Leader | Role::Follower))
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;
    use crate::Spec;

    fn one_shard() -> Config {
        Spec { shards: Some(1), ..Spec::default() }.new_config().unwrap()
    }

    fn roles(status: &ClusterStatus) -> Vec<serde_json::Value> {
        status.nodes().map(|node| serde_json::to_value(node).unwrap()["role"].clone()).collect()
    }

    #[test]
    fn only_the_highest_ballot_of_this_cluster_leads() {
        let config = one_shard();
        let leads = |id: &str, cluster, ballot| {
            Ok(NodeStatus { cluster, id: id.into(), role: Role::Leader, ballot, ..NodeStatus::default() })
        };
        let other = ClusterId(!config.cluster.0);
        let answers =
            [leads("s0a", config.cluster, 3), leads("s0b", config.cluster, 4), leads("s0c", other, 5)];
        let status = ClusterStatus::from_answers(&config, answers.into_iter());
        assert_eq!(roles(&status), ["follower", "leader", "down"]);
        assert!(status.is_serving() && !status.is_healthy());
    }

    #[test]
    fn a_leader_that_a_majority_follows_leads_although_a_cut_off_replica_has_promised_more() {
        let config = one_shard();
        let roles_of = |others: [(Role, u64); 2]| {
            let nodes = ["s0a", "s0b", "s0c"].into_iter().zip([(Role::Leader, 3)].into_iter().chain(others));
            let answers = nodes.map(|(id, (role, ballot))| {
                Ok(NodeStatus {
                    cluster: config.cluster,
                    id: id.into(),
                    role,
                    ballot,
                    ..NodeStatus::default()
                })
            });
            roles(&ClusterStatus::from_answers(&config, answers))
        };
        assert_eq!(roles_of([(Role::Follower, 3), (Role::Follower, 4)]), ["leader", "follower", "follower"]);
        assert_eq!(roles_of([(Role::Follower, 4), (Role::Follower, 4)]), ["follower"; 3]);
        assert_eq!(roles_of([(Role::Recovering, 3), (Role::Follower, 4)])[0], "follower");
        // The nodes answer at different moments.
        assert_eq!(roles_of([(Role::Follower, 3), (Role::Leader, 4)]), ["follower", "follower", "leader"]);
    }

    #[test]
    fn a_node_that_accepts_and_never_answers_is_down() {
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut config = one_shard();
        for node in &mut config.shards[0].nodes {
            node.http = Address::loopback(silent.local_addr().unwrap().port());
        }
        let status = RemoteCluster { config, credentials: None }.status(Duration::from_millis(50)).unwrap();
        assert_eq!(roles(&status), ["down"; 3]);
        assert_eq!(status.first_problem().unwrap(), "s0a: no answer: timed out");
    }
}
