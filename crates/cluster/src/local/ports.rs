//! Reserves free ports for a short-lived cluster.
//!
//! Binding to port 0 does not work here. The kernel hands out the range that outgoing connections use too, so
//! a killed node could find its port taken when it comes back. These lie below that range, in blocks. As a
//! block looks free whenever its nodes are down, it is claimed by listening on a further port that stands
//! for it, which the kernel releases however its owner exits.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use tokio::net::TcpSocket;

use crate::Error;
use crate::addresses::PORTS_PER_NODE;

const FIRST_CLAIM: u16 = 16_000;
const BLOCKS: u16 = 250;
const BLOCK_PORTS: u16 = 64;

/// A run of free ports that no other `Ports` on this machine overlaps, for as long as this is kept.
#[derive(Debug)]
pub struct Ports {
    first: u16,
    _claims: Vec<TcpListener>,
}

impl Ports {
    /// Reserves enough ports for `nodes` nodes.
    pub fn reserve(nodes: usize) -> Result<Self, Error> {
        let count = nodes * (PORTS_PER_NODE + 1);
        let needed = u16::try_from(count.div_ceil(BLOCK_PORTS.into())).unwrap_or(BLOCKS);
        (0..BLOCKS.saturating_sub(needed))
            .find_map(|start| {
                let claims = (start..start + needed).map(claim).collect::<Result<_, _>>().ok()?;
                Some(Self { first: first_port(start), _claims: claims })
            })
            .ok_or(Error::NoPorts(count))
    }

    /// The first of them, for [`Spec::port`](crate::Spec::port).
    pub fn first(&self) -> u16 {
        self.first
    }
}

fn first_port(block: u16) -> u16 {
    FIRST_CLAIM + BLOCKS + block * BLOCK_PORTS
}

fn claim(block: u16) -> io::Result<TcpListener> {
    let claim = TcpListener::bind((Ipv4Addr::LOCALHOST, FIRST_CLAIM + block))?;
    (first_port(block)..first_port(block + 1))
        .try_for_each(|port| check_free((Ipv4Addr::LOCALHOST, port).into()))?;
    Ok(claim)
}

/// Fails if a node could not listen there. It binds without listening, so it never blocks a node itself.
pub(super) fn check_free(address: SocketAddr) -> io::Result<()> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservations_do_not_overlap_even_while_unused() {
        let (one, other) = (Ports::reserve(30).unwrap(), Ports::reserve(30).unwrap());
        assert!(one.first().abs_diff(other.first()) >= 90);
    }
}
