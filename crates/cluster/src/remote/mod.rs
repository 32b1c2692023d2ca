//! Queries a cluster over the network.
//!
//! Requests go to the nodes' HTTP ports ([`http`]). Only the very first goes to a client port ([`resp`]), because that is
//! the address that people know.

mod claims;
mod diagnostics;
mod differences;
mod http;
mod known_map;
mod lead;
mod levels;
mod moves;
mod resizing;
pub mod resp;
mod shards;
mod status;
mod strangers;
mod turn;
mod usage;

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::Method;
use skein_config::{Address, Config, NodeConfig};

pub use self::diagnostics::{Answers, Stuck};
use self::resp::{Connection, Reply};
pub use self::shards::Shards;
pub use self::status::{ClusterStatus, NodeReport, ShardStatus};
pub use self::turn::Turn;
use crate::{CONFIG_FILE, Credentials, Error, folder};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(10);

/// The addresses and credentials needed to query a cluster's nodes.
#[derive(Clone, Debug)]
pub struct RemoteCluster {
    /// Where the nodes are.
    pub config: Config,
    /// The user to log in as, if the cluster is locked.
    pub credentials: Option<Credentials>,
}

impl RemoteCluster {
    /// The cluster whose folder is `dir`, as its admin.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        if !dir.join(CONFIG_FILE).exists() {
            return Err(Error::NoCluster(dir.to_owned()));
        }
        let config = Config::load(dir.join(CONFIG_FILE))?;
        Ok(Self { credentials: folder::admin(dir, &config)?, config })
    }

    /// Finds a whole cluster from the client address of any one of its nodes.
    pub fn discover(
        client: &Address,
        credentials: Option<Credentials>,
        timeout: Duration,
    ) -> Result<Self, Error> {
        let started = Instant::now();
        let address = http_address(client, credentials.as_ref(), timeout)?;
        let left = timeout.saturating_sub(started.elapsed());
        let body = http::call(&address, credentials.as_ref(), Method::GET, "/config", left)?;
        Ok(Self { config: parse_config(&body, client)?, credentials })
    }

    /// The same without the client port, which an overloaded node holds back. It works if the node's ports are laid out as by default.
    pub fn discover_by_http(
        client: &Address,
        credentials: Option<Credentials>,
        timeout: Duration,
    ) -> Option<Self> {
        let address = client.of_spare();
        let body = http::call(&address, credentials.as_ref(), Method::GET, "/config", timeout).ok()?;
        let config = parse_config(&body, client).ok()?;
        let fits =
            config.nodes().any(|(_, it)| (it.client.port, it.http.port) == (client.port, address.port));
        fits.then_some(Self { config, credentials })
    }

    /// The config that a node runs with. This needs no client connection, which an overloaded node may hold back.
    pub fn config_of(&self, node: &NodeConfig, timeout: Duration) -> Result<Config, Error> {
        let config = parse_config(&self.call(node, Method::GET, "/config", timeout)?, &node.http)?;
        if config.cluster == self.config.cluster {
            Ok(config)
        } else {
            Err(Error::OtherCluster(node.client.clone()))
        }
    }

    /// The same for several nodes at once, unless they are slow.
    pub(crate) fn configs_of(&self, nodes: &[&NodeReport]) -> Result<Vec<Option<Config>>, Error> {
        let (addresses, credentials) =
            (nodes.iter().map(|node| node.http.clone()).collect(), self.credentials.as_ref());
        let bodies = http::call_all(addresses, credentials, Method::GET, "/config", ClusterStatus::TIMEOUT)?;
        Ok(nodes.iter().zip(bodies).map(|(node, body)| parse_config(&body.ok()?, &node.http).ok()).collect())
    }

    /// A node's metrics, in Prometheus's text format.
    pub fn metrics(&self, node: &NodeConfig) -> Result<String, Error> {
        let body = self.call(node, Method::GET, "/metrics", TIMEOUT)?;
        Ok(String::from_utf8_lossy(&body).into_owned())
    }

    pub(crate) fn call(
        &self,
        node: &NodeConfig,
        method: Method,
        path: &str,
        timeout: Duration,
    ) -> Result<Bytes, Error> {
        http::call(&node.http, self.credentials.as_ref(), method, path, timeout)
    }

    pub(crate) fn post_json(
        &self,
        address: &Address,
        path: &str,
        body: &impl serde::Serialize,
    ) -> Result<Bytes, Error> {
        let content = (Method::POST, serde_json::to_vec(body).expect("plain data can be encoded").into());
        http::send_all(vec![address.clone()], self.credentials.as_ref(), content, path, TIMEOUT)?
            .swap_remove(0)
    }

    /// Every node's answer in the config's order, and then every learner's.
    fn ask_all(&self, path: &str, timeout: Duration) -> Result<Vec<Result<Bytes, Error>>, Error> {
        let addresses = self.config.servers().map(|(_, node)| node.http.clone()).collect();
        http::call_all(addresses, self.credentials.as_ref(), Method::GET, path, timeout)
    }
}

fn parse_config(body: &[u8], from: &Address) -> Result<Config, Error> {
    let config: Config = serde_json::from_slice(body).map_err(|_| Error::NotSkein(from.clone()))?;
    config.validate()?;
    Ok(config)
}

/// Asks a node, on its client port, where its HTTP port is.
fn http_address(
    client: &Address,
    credentials: Option<&Credentials>,
    timeout: Duration,
) -> Result<Address, Error> {
    let address = client.clone();
    match Connection::open_as(client, credentials, timeout).and_then(|mut node| node.call("INFO skein")) {
        Ok(Reply::Text(info)) => {
            let found = info.lines().find_map(|line| line.strip_prefix("skein_http:")?.parse().ok());
            found.ok_or(Error::NotSkein(address))
        }
        Ok(Reply::Error(reason)) => Err(Error::Refused { address, reason }),
        Ok(_) => Err(Error::NotSkein(address)),
        Err(cause) => Err(match cause.kind() {
            ErrorKind::PermissionDenied => Error::Refused { address, reason: cause.to_string() },
            ErrorKind::InvalidData => Error::NotSkein(address),
            _ => Error::Unreachable { address, cause: cause.to_string() },
        }),
    }
}
