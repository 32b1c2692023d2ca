//! The peers' answers in one round of a recovery, and what follows from them.

use super::census::{Census, Disk};
use crate::context::Context;
use crate::group::handover;
use crate::{BootId, HardState, MAX_REPLICAS, Origin, PeerState, Position, Replicas, Trust};

/// The latest answer of each peer, by its replica number. A [predecessor](handover)'s is under this replica's own.
#[derive(Clone, Debug, Default)]
pub(super) struct Answers {
    latest: [Option<PeerState>; MAX_REPLICAS],
    /// This replica's number and the size of a majority, once its predecessor has answered.
    predecessor: Option<(u8, usize)>,
}

impl Answers {
    pub fn of(&mut self, replica: u8) -> &mut Option<PeerState> {
        &mut self.latest[usize::from(replica)]
    }

    pub fn record(&mut self, replica: u8, state: PeerState, cx: &Context) {
        if replica == cx.me.replica {
            self.predecessor = Some((replica, cx.settings.majority()));
        }
        *self.of(replica) = Some(state);
    }

    /// Those who have answered, whether or not that counts.
    pub fn recorded(&self) -> impl Iterator<Item = u8> {
        (0..).zip(&self.latest).filter(|(_, answer)| answer.is_some()).map(|(replica, _)| replica)
    }

    /// The answers that count.
    fn counted(&self) -> [Option<PeerState>; MAX_REPLICAS] {
        let mut counted = self.latest;
        if let Some((me, majority)) = self.predecessor
            && !handover::predecessor_counts(&self.latest, me, majority)
        {
            counted[usize::from(me)] = None;
        }
        counted
    }

    pub fn all(&self) -> impl Iterator<Item = (u8, PeerState)> + use<> {
        (0..).zip(self.counted()).filter_map(|(replica, answer)| Some((replica, answer?)))
    }

    /// The processes that have answered.
    pub fn boot_ids(&self) -> [Option<BootId>; MAX_REPLICAS] {
        self.counted().map(|answer| answer.map(|peer| peer.boot_id))
    }

    /// The history that this replica belongs to. An empty disk joins the one that has the most complete disks.
    pub fn origin(&self, own: &HardState) -> Option<Origin> {
        let backing = |&origin: &Origin| {
            self.all().filter(|(_, peer)| peer.hard.complete && peer.hard.origin == Some(origin)).count()
        };
        own.origin.or_else(|| self.all().filter_map(|(_, peer)| peer.hard.origin).max_by_key(backing))
    }

    /// The answers of the peers whose disks belong to that history.
    pub fn same_origin(&self, own: &HardState) -> impl Iterator<Item = (u8, PeerState)> {
        let origin = self.origin(own);
        self.all().filter(move |(_, peer)| peer.hard.origin == origin)
    }

    /// The peer whose log must be copied, if any is more recent than `tail`.
    pub fn source(&self, own: &HardState, tail: Position) -> Option<u8> {
        let best = self.same_origin(own).max_by_key(|(_, peer)| peer.tail);
        best.filter(|(_, peer)| peer.tail > tail).map(|(replica, _)| replica)
    }

    /// Whether this replica's history has no block yet, while a peer has blocks of another. It would start a second, empty shard.
    pub fn is_second_start(&self, own: &HardState, tail: Position) -> bool {
        let has_blocks = |(_, peer): (u8, PeerState)| peer.tail.index > 0;
        tail.index == 0 && !self.same_origin(own).any(has_blocks) && self.all().any(has_blocks)
    }

    /// The replicas that save the fence. A peer of another origin promises nothing.
    pub fn savers(&self, own: &HardState, cx: &Context) -> Replicas {
        let origin = self.origin(own);
        let saves = |peer: &PeerState| peer.hard.origin.is_none() || peer.hard.origin == origin;
        self.all()
            .filter(|(_, peer)| saves(peer))
            .map(|(replica, _)| replica)
            .chain([cx.me.replica])
            .collect()
    }

    /// `own`, with every fill of another replica's that an answer knows of.
    pub fn with_peers_fills(&self, mut own: HardState, cx: &Context) -> HardState {
        for (_, PeerState { hard, .. }) in self.same_origin(&{ own }) {
            for peer in cx.peers() {
                let at = usize::from(peer.replica);
                own.note_fill(peer.replica, hard.filled[at], hard.lineage.fillers[at]);
            }
        }
        own
    }

    /// Whether some peer has begun to fill a disk, and has not answered from that with this process's epoch saved.
    pub fn miss_a_filled_disk(&self, own: &HardState, cx: &Context) -> bool {
        let filled = self.with_peers_fills(*own, cx).filled;
        cx.peers().map(|peer| usize::from(peer.replica)).any(|at| {
            let answer = self.latest[at].filter(|peer| peer.hard.origin == own.origin);
            let answer = answer.filter(|peer| peer.hard.epochs.of(cx.me) == own.epochs.of(cx.me));
            answer.map_or(0, |peer| peer.hard.filled[at]) < filled[at]
        })
    }

    pub fn census(&self, own: &HardState, trust: Trust, cx: &Context) -> Census {
        let mut disks = self.latest.map(|answer| answer.map_or(Disk::Silent, |_| Disk::Lost));
        disks[usize::from(cx.me.replica)] = disk(own, trust);
        for (replica, peer) in self.same_origin(own) {
            disks[usize::from(replica)] = self.disk_of(replica.into(), &peer, own);
        }
        Census { replicas: cx.settings.replicas, disks }
    }

    /// A peer that is recovering may not have heard yet what the others remember of its disk.
    fn disk_of(&self, replica: usize, peer: &PeerState, own: &HardState) -> Disk {
        let witnesses = || self.same_origin(own).map(|(_, witness)| witness.hard).chain([*own]);
        let reached = peer.hard.acked[replica].max(peer.tail.index);
        if peer.trust == Trust::Recovered {
            disk(&peer.hard, peer.trust)
        } else if witnesses().any(|witness| witness.outdates(replica as u8, &peer.hard)) {
            Disk::Lost
        } else if witnesses().any(|witness| witness.acked[replica] > reached) {
            disk(&peer.hard, Trust::RolledBack)
        } else {
            disk(&peer.hard, peer.trust)
        }
    }
}

fn disk(hard: &HardState, trust: Trust) -> Disk {
    if hard.complete { Disk::Complete(trust) } else { Disk::Lost }
}
