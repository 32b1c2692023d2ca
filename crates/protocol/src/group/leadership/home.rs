//! Bringing the leadership **home**: to a replica of the best [rank](crate::Location) that can have it.
//!
//! A leader gives way to a follower of a better rank once that has been well for a while. If it is elected again soon afterwards, it
//! waits half as long again the next time. So a site that flaps gets the leadership a few times at most, and one that has failed once gets it back
//! in seconds. The giver keeps this, for the site that fails may forget it.
//!
//! That follower must also reach every replica that the leader does, or a site behind a broken link would lose the shard. Followers do not talk
//! to each other, so the leader sends **tours**: to that follower, on to another, and back the same way.
//!
//! A leader leaves home only for a trouble of its own, or a complaint. A slow machine counts only if that costs more than the distance.

use skein_data::Level;

use super::{Advice, Observation, Peer};
use crate::context::Context;
use crate::{Fitness, Index, Location, MAX_REPLICAS, NodeId, TransferReason};

/// For how many `quorum_us` a follower must have been well, at first.
const QUORUMS_WELL: u64 = 2;

/// A link counts as working for one `quorum_us` after a tour, so a few may get lost.
const TOURS_PER_QUORUM: u64 = 5;

const MAX_LAPSES: u32 = 8;

/// The uncapped average is over about this many saves.
const SAVES: u64 = 16;

pub(super) fn rank(node: NodeId, cx: &Context) -> u8 {
    cx.settings.geography.of(node).rank
}

#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Home {
    /// How often in a row the leadership has come back soon after it went home.
    lapses: u32,
    /// When it last gave way to a better rank, unless it has been elected since.
    returned_us: Option<u64>,
    /// The ranks that those two are about.
    ranks: [u8; MAX_REPLICAS],
    /// For how long each follower has been well in this term, less the time that it has not, and when that was last added to.
    well_us: [u64; MAX_REPLICAS],
    looked_us: Option<u64>,
    /// Two commit indexes that are `election_us` apart, and when the later was read. A follower keeps up if it has the earlier.
    /// A number of blocks would not do, since any number may be on their way to a far site.
    goals: ([Index; 2], u64),
    /// Until when each link between two followers counts as working, and when the next tours are due.
    links_until_us: [[u64; MAX_REPLICAS]; MAX_REPLICAS],
    tours_us: u64,
    /// The average of its save times. Unlike [the usual one](super::save_time), it can exceed the round trip to another site.
    save_us: u64,
    /// Its last transfer from a slow machine was to a worse rank.
    pub has_left: bool,
}

impl Home {
    pub fn on_elected(&mut self, cx: &Context) {
        if let Some(returned_us) = self.returned_us.take() {
            let is_soon = cx.now_us - returned_us < cx.timing.preferred_leader_us;
            self.lapses = if is_soon { MAX_LAPSES.min(self.lapses + 1) } else { 0 };
        }
        (self.well_us, self.looked_us, self.goals) = Default::default();
    }

    /// One long save counts for little.
    pub fn on_saved(&mut self, took_us: u64, cx: &Context) {
        let credible_us = took_us.min(2 * self.save_us + cx.timing.probe_us);
        self.save_us = ((SAVES - 1) * self.save_us + credible_us) / SAVES;
    }

    /// Whether a slow leader may give way to this follower. Clients would go there and back, and so may its rounds.
    pub fn is_worth_leaving_for(&self, peer: &Peer, cx: &Context) -> bool {
        let (theirs, added_us) =
            (rank(peer.node, cx), 2 * cx.measurements.round_trip_to_us(peer.node, &cx.settings));
        theirs <= rank(cx.me, cx)
            || theirs != Location::AVOIDED && self.save_us > u64::from(peer.speed.save_us) + added_us
    }

    /// The links to try now, from each follower of a better rank to each other one.
    pub fn due_tours(&mut self, seen: &Observation, cx: &Context) -> Vec<[u8; 2]> {
        if cx.settings.geography.0.is_empty()
            || cx.now_us < self.tours_us
            || cx.settings.level < Level::DATABASES
        {
            return Vec::new();
        }
        self.tours_us = cx.now_us + cx.timing.quorum_us / TOURS_PER_QUORUM;
        let peers = || seen.peers.iter().flatten().map(|peer| peer.node);
        let better = peers().filter(|&node| rank(node, cx) < rank(cx.me, cx));
        let links = better.flat_map(|from| peers().map(move |to| [from.replica, to.replica]));
        links.filter(|[from, to]| from != to).collect()
    }

    pub fn on_toured(&mut self, [from, to]: [u8; 2], cx: &Context) {
        if let Some(until_us) =
            self.links_until_us.get_mut(usize::from(from)).and_then(|it| it.get_mut(usize::from(to)))
        {
            *until_us = cx.now_us + cx.timing.quorum_us;
        }
    }

    /// `None` unless a follower of a better rank is well.
    pub fn advise(&mut self, seen: &Observation, cx: &Context) -> Option<Advice> {
        if cx.settings.geography.0.is_empty() {
            return None;
        }
        let ranks = std::array::from_fn(|replica| rank(NodeId { replica: replica as u8, ..cx.me }, cx));
        if std::mem::replace(&mut self.ranks, ranks) != ranks {
            (self.lapses, self.returned_us) = (0, None);
        }
        let passed_us =
            (cx.now_us - self.looked_us.replace(cx.now_us).unwrap_or(cx.now_us)).min(cx.timing.quorum_us);
        if cx.now_us - self.goals.1 >= cx.timing.election_us {
            self.goals = ([self.goals.0[1], seen.commit], cx.now_us);
        }
        let is_well = |peer: &&Peer| {
            let links_until_us = &self.links_until_us[usize::from(peer.node.replica)];
            let reaches = |other: &Peer| {
                other.node == peer.node || cx.now_us < links_until_us[usize::from(other.node.replica)]
            };
            peer.fitness == Fitness::Ready
                && peer.matched >= self.goals.0[0]
                && seen.peers.iter().flatten().all(reaches)
        };
        let is_better = |peer: &&Peer| rank(peer.node, cx) < rank(cx.me, cx);
        for (well_us, peer) in self.well_us.iter_mut().zip(&seen.peers) {
            *well_us = match peer.as_ref().filter(is_better) {
                Some(peer) if is_well(&peer) => *well_us + passed_us,
                // A busy machine misses a look now and then.
                Some(_) => well_us.saturating_sub(passed_us),
                None => 0,
            };
        }
        let wait_us = (QUORUMS_WELL * cx.timing.quorum_us * 3u64.pow(self.lapses)) >> self.lapses;
        let left_us = |peer: &Peer| wait_us.saturating_sub(self.well_us[usize::from(peer.node.replica)]);
        let candidates = seen.peers.iter().flatten().filter(is_better).filter(is_well);
        let best = candidates.min_by_key(|peer| (left_us(peer), rank(peer.node, cx)))?;
        Some(match left_us(best) {
            0 => {
                self.returned_us = Some(cx.now_us);
                Advice::Transfer(best.node, TransferReason::PreferredLeader)
            }
            left_us if left_us <= cx.timing.election_us + cx.timing.probe_us => Advice::Prepare(best.node),
            _ => Advice::StayAwake,
        })
    }
}
