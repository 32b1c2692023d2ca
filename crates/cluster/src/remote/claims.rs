//! Claims a place for a successor in its shard's log, and gives it to a spare.

use std::thread::sleep;
use std::time::{Duration, Instant};

use hyper::Method;
use skein_config::{Address, Assignment, ClaimRequest, NodeConfig};
use skein_data::{Level, Succession};
use skein_format::NodeId;
use skein_trust::KeyFiles;

use super::{ClusterStatus, NodeReport, RemoteCluster, ShardStatus, TIMEOUT, http};
use crate::Error;

const RETRY: Duration = Duration::from_millis(200);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

impl ShardStatus {
    /// The latest state of its claims that any of its nodes has applied.
    pub fn succession(&self) -> Succession {
        let all = self.nodes.iter().flat_map(|node| &node.status).map(|status| &status.succession);
        all.max_by_key(|succession| succession.version).cloned().unwrap_or_default()
    }

    /// The replicas that do not answer.
    pub fn down(&self) -> impl Iterator<Item = (u8, &NodeReport)> {
        (0..).zip(&self.nodes).filter(|(_, node)| node.role.is_none())
    }

    /// The place and the successor of a healer's claim that can be withdrawn, because the old server is back.
    pub fn needless_claim(&self) -> Option<(NodeId, NodeConfig)> {
        let (place, server) =
            self.claimed().filter(|_| self.succession().claim.is_some_and(|it| it.is_of_healer))?;
        let old = self.nodes.get(usize::from(place.replica))?;
        (old.is_active() && old.id != server.id).then_some((place, server))
    }

    /// The place and the successor of its open claim.
    pub fn claimed(&self) -> Option<(NodeId, NodeConfig)> {
        NodeConfig::of_claim(self.id, &self.succession().claim?).ok()
    }
}

/// A node has no route for spares.
fn explain_node(error: Error) -> Error {
    match error {
        Error::Refused { address, reason } if reason.ends_with("(404 Not Found)") => {
            Error::Refused { address, reason: "a node runs there, and no spare".to_owned() }
        }
        other => other,
    }
}

impl RemoteCluster {
    /// Has the shard agree that `server` is to take `place`. This fails if it has agreed to any other replacement since the status `checked`.
    /// See [`ClaimRequest::silent_for`].
    pub fn claim(
        &self,
        checked: &ClusterStatus,
        place: NodeId,
        server: &NodeConfig,
        silent_for: Option<Duration>,
    ) -> Result<(), Error> {
        checked.check_level(Level::OLDEST)?;
        let shard = usize::from(place.shard);
        let request = ClaimRequest {
            version: checked.shards[shard].succession().version,
            generations: self.config.shards[shard].nodes.iter().map(|node| node.generation).collect(),
            replica: place.replica,
            server: server.clone(),
            silent_for,
            also_dead: checked.shards[shard]
                .down()
                .map(|(replica, _)| replica)
                .filter(|&it| it != place.replica)
                .collect(),
        };
        self.tell_leader(checked, place, "/claim", &request)
    }

    /// Closes the claim of a learner that has been cancelled, if there is one, or a [needless](ShardStatus::needless_claim) one.
    pub fn withdraw_claim(
        &self,
        status: &ClusterStatus,
        place: NodeId,
        learner: &NodeConfig,
    ) -> Result<(), Error> {
        let shard = &status.shards[usize::from(place.shard)];
        if shard.claimed().is_none_or(|(_, server)| server.id != learner.id) {
            return Ok(());
        }
        status.check_level(Level::OLDEST)?;
        self.tell_leader(status, place, &format!("/claim/withdraw/{}", learner.generation), &())?;
        self.tell_of_claims(status.node(place), &shard.succession().next(None));
        Ok(())
    }

    /// Tells `node` of claims that its shard has committed, unless its own log has. It may have stalled, and still serve clients.
    /// A failure is left to show in its status.
    pub fn tell_of_claims(&self, node: &NodeReport, committed: &Succession) {
        if node.status.as_ref().is_some_and(|it| it.succession.version < committed.version) {
            self.post_json(&node.http, &format!("/claim/tell/{}", node.id), committed).ok();
        }
    }

    /// Asks the shard's active nodes in turn, until one leads.
    fn tell_leader(
        &self,
        status: &ClusterStatus,
        place: NodeId,
        path: &str,
        body: &impl serde::Serialize,
    ) -> Result<(), Error> {
        let mut nodes = Vec::from_iter(
            status.shards[usize::from(place.shard)].nodes.iter().filter(|node| node.role.is_some()),
        );
        nodes.sort_by_key(|node| node.role != Some(crate::Role::Leader));
        let deadline = Instant::now() + TIMEOUT;
        for node in nodes.iter().cycle().take_while(|_| Instant::now() < deadline) {
            match self.post_json(&node.http, path, body) {
                Err(Error::Unavailable { .. } | Error::Unreachable { .. }) => sleep(RETRY),
                result => return result.map(drop),
            }
        }
        Err(Error::ShardUnavailable(place.shard))
    }

    /// Whether each of the spares with these client addresses waits, and is empty.
    pub fn probe_spares(&self, spares: &[Address]) -> Result<Vec<Result<(), Error>>, Error> {
        let addresses = spares.iter().map(Address::of_spare).collect();
        let answers =
            http::call_all(addresses, self.credentials.as_ref(), Method::GET, "/spare", PROBE_TIMEOUT)?;
        let check = |(answer, spare): (Result<bytes::Bytes, _>, &Address)| match String::from_utf8_lossy(
            &answer.map_err(explain_node)?,
        )
        .trim()
        .parse()
        {
            Ok::<Address, _>(own) if own == *spare => Ok(()),
            Ok(own) => Err(Error::Refused {
                address: spare.of_spare(),
                reason: format!("it was started as {own}; list it so"),
            }),
            Err(_) => Err(Error::NotSkein(spare.of_spare())),
        };
        Ok(answers.into_iter().zip(spares).map(check).collect())
    }

    /// Tells the spare at the address of `server` to become that. Its shard must have the claim.
    pub fn assign_spare(
        &self,
        place: NodeId,
        server: &NodeConfig,
        keys: Option<KeyFiles>,
    ) -> Result<(), Error> {
        let peers = self.config.nodes().filter(|(at, _)| at.shard == place.shard && *at != place);
        let predecessor = Some(self.config.node(place))
            .filter(|it| it.generation < server.generation && it.client != server.client)
            .cloned();
        let assignment = Assignment {
            id: server.id.clone(),
            peers: peers.map(|(_, node)| node.clone()).collect(),
            predecessor,
            keys,
        };
        self.post_json(&server.client.of_spare(), "/spare", &assignment).map(drop).map_err(explain_node)
    }
}
