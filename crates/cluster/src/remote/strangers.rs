//! Keeps tools away from another cluster that has taken some of a config's addresses.

use std::time::Duration;

use skein_client::ClusterMap;
use skein_config::NodeConfig;
use skein_monitoring::NodeStatus;

use super::{ClusterStatus, RemoteCluster};
use crate::Error;

/// For a second try, if no node has answered promptly.
const TIMEOUT: Duration = Duration::from_secs(2);

impl RemoteCluster {
    /// The nodes that answer as this cluster's, and those in whose place another cluster does. It fails if there are only the latter. If
    /// none says, all count as its own, so that the caller's request finds out what is wrong.
    pub(super) fn own_nodes_and_strangers(&self) -> Result<[Vec<&NodeConfig>; 2], Error> {
        for timeout in [ClusterStatus::TIMEOUT, TIMEOUT] {
            let [mut own, mut strangers] = [Vec::new(), Vec::new()];
            for ((_, node), body) in self.config.nodes().zip(self.ask_all("/status?brief", timeout)?) {
                match body.map(|body| serde_json::from_slice::<NodeStatus>(&body)) {
                    Ok(Ok(status)) if status.cluster == self.config.cluster => own.push(node),
                    Ok(Ok(_)) => strangers.push(node),
                    _ => {}
                }
            }
            if !own.is_empty() {
                return Ok([own, strangers]);
            }
            refuse(&strangers)?;
        }
        Ok([self.config.nodes().map(|(_, node)| node).collect(), Vec::new()])
    }

    /// The map for a tool that writes keys. It fails if another cluster has any node's address, since the client port of release 0.2 does
    /// not tell them apart. It blocks while it finds that out.
    pub async fn fetch_map(&self) -> Result<ClusterMap, Error> {
        let [own, strangers] = self.own_nodes_and_strangers()?;
        refuse(&strangers)?;
        let (id, seeds) = (self.config.cluster.to_string(), own.iter().map(|node| node.client.to_string()));
        Ok(ClusterMap::fetch_of(&id, seeds, self.credentials.as_ref()).await?)
    }
}

fn refuse(strangers: &[&NodeConfig]) -> Result<(), Error> {
    strangers.first().map_or(Ok(()), |node| Err(Error::OtherCluster(node.client.clone())))
}
