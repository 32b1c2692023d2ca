//! The names and ports that new nodes get.

use skein_config::{Address, NodeConfig};

use crate::Error;

/// Each node has a client, a peer and an HTTP port, in that order.
pub(crate) const PORTS_PER_NODE: usize = 3;

/// `s0a`, `s0b`, and so on.
pub(crate) fn name(shard: usize, replica: usize) -> String {
    format!("s{shard}{}", char::from(b'a' + replica as u8))
}

/// Fails unless there are ports for `nodes` nodes from `first` up.
pub(crate) fn check_range(first: u16, nodes: usize) -> Result<(), Error> {
    let count = nodes * PORTS_PER_NODE;
    if first == 0 || usize::from(first) + count > 65_536 {
        return Err(Error::PortRange { first, count });
    }
    Ok(())
}

/// The `nth` node on `host`, counted from 0, where the first has its client port at `first`.
pub(crate) fn node(id: String, host: &str, first: u16, nth: usize) -> Result<NodeConfig, Error> {
    check_range(first, nth + 1)?;
    let port = first + (nth * PORTS_PER_NODE) as u16;
    let [client, peer, http] = [0, 1, 2].map(|at| Address { host: host.to_owned(), port: port + at });
    Ok(NodeConfig { id, client, peer, http, generation: 0 })
}
