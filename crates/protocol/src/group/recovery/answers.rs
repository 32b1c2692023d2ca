//! The peers' answers in one round of a recovery, and what follows from them.

use super::census::{Census, Disk};
use crate::context::Context;
use crate::group::handover;
use crate::{BootId, HardState, MAX_REPLICAS, Membership, Origin, PeerState, Position, Replicas, Trust};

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
        let answer = self.of(replica);
        let was_saved = answer.is_some_and(|earlier| earlier.saved && earlier.boot_id == state.boot_id);
        *answer = Some(PeerState { saved: state.saved || was_saved, ..state });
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

    pub fn membership(&self, own: &HardState) -> Membership {
        self.same_origin(own).map(|(_, peer)| peer.hard.membership).fold(own.membership, Membership::merged)
    }

    /// The peer whose log must be copied, if any is more recent than `tail`.
    pub fn source(&self, own: &HardState, tail: Position) -> Option<u8> {
        let best = self.same_origin(own).max_by_key(|(_, peer)| peer.tail);
        best.filter(|(_, peer)| peer.tail > tail).map(|(replica, _)| replica)
    }

    pub fn census(&self, own: &HardState, trust: Trust, is_confirmed: bool, cx: &Context) -> Census {
        let disk = |hard: &HardState, trust| if hard.complete { Disk::Complete(trust) } else { Disk::Lost };
        let mut disks = self.latest.map(|answer| answer.map_or(Disk::Silent, |_| Disk::Lost));
        disks[usize::from(cx.me.replica)] = disk(own, trust);
        for (replica, peer) in self.same_origin(own) {
            disks[usize::from(replica)] = disk(&peer.hard, peer.trust);
        }
        // A peer of another origin promises nothing. This replica saves the fence before it finishes.
        let origin = self.origin(own);
        let saves =
            |peer: &PeerState| peer.saved && (peer.hard.origin.is_none() || peer.hard.origin == origin);
        let savers: Replicas =
            self.all().filter(|(_, peer)| saves(peer)).map(|(replica, _)| replica).collect();
        Census {
            replicas: cx.settings.replicas,
            disks,
            savers: savers.with(cx.me.replica),
            excluded: self.membership(own).excluded(),
            is_confirmed,
        }
    }
}
