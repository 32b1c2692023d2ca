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

pub(crate) const MAGIC: [u8; 6] = *b"config";

/// In its place, this asks for a claim only if that is surely still open. A node of 0.2.0 does not answer that.
pub(crate) const CONFIRMED: [u8; 6] = *b"wanted";

pub(crate) const TIMEOUT: Duration = Duration::from_secs(3);

/// The first config includes the successor that this node's shard has a claim for, and so that can find itself there. The second is for
/// any other node, which would announce that successor, and so end a server whose place nobody has taken.
pub(crate) async fn answer(
    stream: &mut Stream,
    membership: &Membership,
    claim: Option<Replacement>,
) -> io::Result<()> {
    let mut config = Config::clone(&membership.current());
    let unclaimed = frame(&serde_json::to_vec(&config)?);
    if let Some((place, server)) =
        claim.and_then(|claim| NodeConfig::of_claim(membership.me.shard, &claim).ok())
    {
        config.learn_successor(place, &server);
    }
    send(stream, &[line(b""), frame(&serde_json::to_vec(&config)?), unclaimed].concat()).await
}

/// The two configs of an [`answer`].
pub(crate) struct Answer {
    pub claimed: Config,
    /// A node of 0.2.0 sends no second.
    pub unclaimed: Option<Config>,
}

impl Answer {
    /// The one that has node `id`, and whether that is so only by a claim which can be withdrawn.
    pub fn config_of(&self, id: &str) -> Option<(&Config, bool)> {
        let mut configs =
            self.unclaimed.iter().map(|it| (it, false)).chain([(&self.claimed, self.unclaimed.is_some())]);
        configs.find(|(config, _)| config.find(id).is_ok())
    }
}

/// Asks the node at `peer`, whose certificate names `host`.
pub(crate) async fn ask(
    magic: [u8; 6],
    peer: &Address,
    host: &str,
    keys: Option<&Keys>,
) -> io::Result<Answer> {
    let exchange = async {
        let tcp = TcpStream::connect(peer.to_connect()).await?;
        let mut stream = match keys {
            Some(keys) => keys.dial_host(host, tcp).await?,
            None => Stream::Left(tcp),
        };
        send(&mut stream, &magic).await?;
        let why = read_line(&mut stream).await?;
        if !why.is_empty() {
            return Err(io::Error::other(String::from_utf8_lossy(&why).replace(char::is_control, "?")));
        }
        let claimed = serde_json::from_slice(&read_frame(&mut stream).await?)?;
        let unclaimed =
            read_frame(&mut stream).await.ok().map(|it| serde_json::from_slice(&it)).transpose()?;
        Ok(Answer { claimed, unclaimed })
    };
    timeout(TIMEOUT, exchange).await?
}
