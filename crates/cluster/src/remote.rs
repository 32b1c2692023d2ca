//! Single requests to a node of any cluster. A locked one takes credentials.

use std::time::{Duration, Instant};

use hyper::Method;
use skein_server::{Address, Config, NodeConfig};

use crate::resp::{Connection, Reply};
use crate::{Credentials, Error, http};

const PATIENCE: Duration = Duration::from_secs(10);

/// Learns a whole cluster's config from the client address of any one of its nodes.
pub fn discover(
    client: &Address,
    credentials: Option<&Credentials>,
    patience: Duration,
) -> Result<Config, Error> {
    let started = Instant::now();
    let not_skein = || Error::NotSkein(client.clone());
    let info = match Connection::open_as(client, credentials, patience).and_then(|mut node| node.call("INFO"))
    {
        Ok(Reply::Text(info)) => info,
        Ok(Reply::Error(reason)) => return Err(Error::Refused { address: client.clone(), reason }),
        Ok(_) => return Err(not_skein()),
        Err(cause) if cause.kind() == std::io::ErrorKind::PermissionDenied => {
            return Err(Error::Refused { address: client.clone(), reason: cause.to_string() });
        }
        Err(cause) if cause.kind() == std::io::ErrorKind::InvalidData => return Err(not_skein()),
        Err(cause) => return Err(Error::Unreachable { address: client.clone(), cause: cause.to_string() }),
    };
    let address = info.lines().find_map(|line| line.strip_prefix("skein_http:")?.parse().ok());
    let left = patience.saturating_sub(started.elapsed());
    let body = http::call(&address.ok_or_else(not_skein)?, credentials, Method::GET, "/config", left)?;
    let config: Config = serde_json::from_slice(&body).map_err(|_| not_skein())?;
    config.validate()?;
    Ok(config)
}

/// A node's metrics, in Prometheus's text format.
pub fn metrics(node: &NodeConfig, credentials: Option<&Credentials>) -> Result<String, Error> {
    let body = http::call(&node.http, credentials, Method::GET, "/metrics", PATIENCE)?;
    Ok(String::from_utf8_lossy(&body).into_owned())
}

/// Tells a recovering replica to go on without the peers that do not answer it. If its disk is older than
/// theirs, acknowledged commits may be lost.
pub fn vouch(node: &NodeConfig, credentials: Option<&Credentials>) -> Result<(), Error> {
    http::call(&node.http, credentials, Method::POST, "/vouch", PATIENCE).map(drop)
}
