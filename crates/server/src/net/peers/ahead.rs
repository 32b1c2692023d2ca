//! Opening links ahead of need.
//!
//! A load that begins at once would otherwise have all nodes shake hands with all others in its first moments, while its requests wait. So
//! would the next leader of a shard. An idle link costs only TCP's keep-alives, and no replica hears of it. See `journal/opening.md`.
//!
//! A node goes through the peers that it has no link to in **passes**, and dials them one by one.

use skein_protocol::NodeId;

use super::{Link, Peers};
use crate::membership::Membership;
use crate::net::open_files;

/// Between two dials. With TLS they take up to a fifth of a core, with those that come in.
pub(super) const GAP_US: u64 = 10_000;

/// The least time between two passes. A node that starts dials the others itself, so later passes only mend what the network has broken.
pub(super) const REST_US: u64 = 5_000_000;

/// A pass is followed by a rest of this many times its length, so that a lost zone is not dialled all the time.
const RESTS_PER_PASS: u64 = 30;

/// The most sockets that one machine keeps for links which may never be used. Each takes a few kilobytes.
const MACHINE_SOCKETS: usize = 90_000;

/// The limit on open files must have room for so many clients for each link. The links then leave the store most of its reserve.
const CLIENTS_PER_LINK: usize = 8;

pub(super) struct Passes {
    /// Those that are left in this pass, the next last.
    peers: Vec<NodeId>,
    dials: u64,
    next_us: u64,
}

impl Passes {
    pub const NOT_BEGUN: Self = Self { peers: Vec::new(), dials: 0, next_us: u64::MAX };

    pub fn begin(&mut self) {
        self.next_us = 0;
    }

    /// The next pass needs no wake-up of its own, since even an idle node has several a second.
    pub fn due_us(&self) -> u64 {
        if self.peers.is_empty() { u64::MAX } else { self.next_us }
    }
}

impl Peers {
    /// Dials the next peer, if that is due.
    pub(super) fn link_ahead(&mut self, now_us: u64) {
        if now_us < self.passes.next_us {
            return;
        }
        if self.passes.peers.is_empty() {
            self.passes.peers = peers_to_link(&self.connector.membership);
        }
        while let Some(peer) = self.passes.peers.pop() {
            let is_unlinked = matches!(self.links.get(&peer), None | Some(Link::Down { .. }));
            if is_unlinked && self.connector.membership.contains(peer) && !self.connector.is_cut_from(peer) {
                self.open(peer, Vec::new());
                self.passes.dials += 1;
                break;
            }
        }
        let Passes { peers, dials, next_us } = &mut self.passes;
        let mut rest_us = || REST_US.max(RESTS_PER_PASS * GAP_US * std::mem::take(dials));
        *next_us = now_us + if peers.is_empty() { rest_us() } else { GAP_US };
    }
}

/// The next last. Each node begins with those that follow it, so that nodes which start together dial different ones.
fn peers_to_link(membership: &Membership) -> Vec<NodeId> {
    let (me, config) = (membership.me, membership.current());
    let nodes = config.nodes().count();
    let nodes_here = if config.is_local() { nodes } else { membership.nodes_on_host(&config) };
    // Within one machine, handshakes take long only if they wait for its cores.
    let gains = !config.one_machine || crate::oversubscription::applies(&config);
    let has_room =
        nodes * nodes_here <= MACHINE_SOCKETS && nodes * CLIENTS_PER_LINK <= open_files::shares().clients;
    if !gains || !has_room || membership.is_learner() {
        return Vec::new();
    }
    let mut peers =
        Vec::from_iter(config.nodes().map(|(node, _)| node).filter(|node| node.shard != me.shard));
    peers.sort_unstable_by_key(|&node| std::cmp::Reverse((node < me, node)));
    peers
}
