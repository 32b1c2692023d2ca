//! A new server asks a node for the cluster's config, at its peer port.
//!
//! It cannot give the usual handshake, which names its place. So it sends [`MAGIC`] alone, and gets an empty line and two configs.
//! In a locked cluster it needs a certificate, as every caller of that port does.

use std::io;
use std::time::Duration;

use skein_config::{Address, Config, NodeConfig};
use skein_data::Replacement;
use skein_trust::{Keys, Stream};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::length_prefix::{frame, line, read_frame, read_line, send};
use crate::membership::Membership;
use crate::stats::Stats;

pub(super) const MAGIC: [u8; 6] = *b"config";

const TIMEOUT: Duration = Duration::from_secs(3);

/// The first config includes the successor that this node's shard has a claim for, and so that can find itself there. The second is for
/// any other node, which would announce that successor, and so end a server whose place nobody has taken.
pub(super) async fn answer(stream: &mut Stream, membership: &Membership, stats: &Stats) -> io::Result<()> {
    let (mut config, claim) = (Config::clone(&membership.current()), open_claim(stats));
    let unclaimed = frame(&serde_json::to_vec(&config)?);
    if let Some((place, server)) =
        claim.and_then(|claim| NodeConfig::of_claim(membership.me.shard, &claim).ok())
    {
        config.learn_successor(place, &server);
    }
    send(stream, &[line(b""), frame(&serde_json::to_vec(&config)?), unclaimed].concat()).await
}

/// A replica that is out of touch may have one that has been withdrawn.
fn open_claim(stats: &Stats) -> Option<Replacement> {
    let stats = stats.loop_stats.lock();
    stats.status.as_ref().filter(|it| it.waiting.is_none() && it.stall.is_none() && !it.is_cut_off)?;
    stats.shard_state.succession.claim.clone()
}

/// Asks the node at `peer`, whose certificate names `host`, on behalf of node `id`.
pub(crate) async fn ask(id: &str, peer: &Address, host: &str, keys: Option<&Keys>) -> io::Result<Config> {
    let exchange = async {
        let tcp = TcpStream::connect(peer.to_connect()).await?;
        let mut stream = match keys {
            Some(keys) => keys.dial_host(host, tcp).await?,
            None => Stream::Left(tcp),
        };
        send(&mut stream, &MAGIC).await?;
        let why = read_line(&mut stream).await?;
        if !why.is_empty() {
            return Err(io::Error::other(String::from_utf8_lossy(&why).replace(char::is_control, "?")));
        }
        let mut config: Config = serde_json::from_slice(&read_frame(&mut stream).await?)?;
        // A node of 0.2.0 sends no second.
        if let Ok(second) = read_frame(&mut stream).await {
            let unclaimed: Config = serde_json::from_slice(&second)?;
            config = if unclaimed.find(id).is_ok() { unclaimed } else { config };
        }
        config.validate().map(|()| config).map_err(io::Error::other)
    };
    timeout(TIMEOUT, exchange).await?
}
