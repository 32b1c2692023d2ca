//! Who leads every shard, for clients that ask for the slot map.
//!
//! Nodes gossip one small state: the highest ballot that has had a leader in each shard, and the number of the latest
//! **wave**. States merge by taking the larger of each number, so loss, repetition and order do not matter. A node talks
//! only to its **neighbours**: the other replicas of its shard, and the replica of its own number in at most four other
//! shards, which a de Bruijn graph picks. Any shard is within log₂ of the number of shards from any other.
//!
//! Gossip runs only on demand. A node that is asked for the map starts a wave, unless it has seen one in the last second. A
//! wave floods the cluster, repairs whatever was lost, and has every node announce a change of its own leader at once for
//! the next three seconds. So the cost depends neither on how many nodes are asked, nor on how often.
//!
//! The state also has the ranges of slots that have moved, which merge by their epochs. News of those goes out at once, and is
//! [repeated](reminders) until each neighbour has it.
//!
//! It has only the version of the roster. A node that hears of a later one asks for it, and so does one that [expects one](expects_roster).
//!
//! The leaders are only a hint for clients. Transactions find leaders through the [`Directory`](crate::routing::Directory).

mod reminders;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use skein_data::{ShardId, SlotMap};

use self::reminders::Reminders;
use crate::context::Context;
use crate::{Ballot, LeaderMap, NodeId, Now, Routing, Settings};

/// The least time between waves.
const WAVE_US: u64 = 1_000_000;
/// For how long after a wave a node announces changes.
const ACTIVE_US: u64 = 3 * WAVE_US;

#[derive(Clone, Debug)]
pub(crate) struct Gossip {
    map: Arc<LeaderMap>,
    /// The map of slots that `map` shows.
    slots: Option<SlotMap>,
    /// When the latest wave came, on the host's monotonic clock.
    wave_us: Option<u64>,
    /// Since when waves have come without a gap, on that clock.
    active_since_us: u64,
    /// This node knows something that a neighbour may not.
    has_news: bool,
    /// Nothing is sent before this, so that a burst of changes travels together.
    quiet_until_us: u64,
    /// When it next asks for a roster that it expects, and how often it has done so.
    asking: Option<(u64, usize)>,
    reminders: Reminders,
}

impl Gossip {
    pub fn new(shards: u16) -> Self {
        let map = Arc::new(LeaderMap {
            wave: 0,
            ballots: vec![Ballot::default(); shards.into()],
            moved: Vec::new(),
            roster_version: 0,
        });
        Self {
            map,
            slots: None,
            wave_us: None,
            active_since_us: 0,
            has_news: false,
            quiet_until_us: 0,
            asking: None,
            reminders: Reminders::default(),
        }
    }

    pub fn ballot(&self, shard: ShardId) -> Ballot {
        self.map.ballots.get(usize::from(shard)).copied().unwrap_or_default()
    }

    /// A client wants the map. Returns the monotonic time by which every shard's news should have come, which has passed
    /// if the gossip has been running.
    pub fn ask(&mut self, now: Now, cx: &Context) -> u64 {
        if !self.has_wave_within(WAVE_US, now.monotonic_us) {
            // With the time in it, the wave of a node that has just started is not behind those of the others.
            self.join(self.map.wave.saturating_add(1).max(now.wall_us / WAVE_US), now.monotonic_us);
        }
        let (timing, hops) =
            (&cx.timing, cx.settings.slots.present().count().next_power_of_two().ilog2() + 1);
        self.active_since_us + u64::from(hops) * (timing.probe_us + 2 * timing.sweep_us)
    }

    fn has_wave_within(&self, span_us: u64, monotonic_us: u64) -> bool {
        self.wave_us.is_some_and(|wave_us| monotonic_us < wave_us + span_us)
    }

    fn join(&mut self, wave: u64, monotonic_us: u64) {
        if !self.has_wave_within(ACTIVE_US, monotonic_us) {
            self.active_since_us = monotonic_us;
        }
        Arc::make_mut(&mut self.map).wave = wave;
        (self.wave_us, self.has_news) = (Some(monotonic_us), true);
    }

    pub fn set_own_leader(&mut self, ballot: Option<Ballot>, cx: &Context) {
        if let Some(ballot) = ballot.filter(|&ballot| ballot > self.ballot(cx.me.shard))
            && usize::from(cx.me.shard) < self.map.ballots.len()
        {
            Arc::make_mut(&mut self.map).ballots[usize::from(cx.me.shard)] = ballot;
            self.has_news |= self.has_wave_within(ACTIVE_US, cx.monotonic_us);
        }
    }

    pub fn on_peer_lost(&mut self, peer: NodeId, cx: &Context) {
        self.reminders.forget(peer, cx);
    }

    pub fn receive(&mut self, from: NodeId, theirs: &Arc<LeaderMap>, cx: &mut Context) {
        self.reminders.hear(from, theirs);
        if *theirs == self.map || theirs.ballots.len() != self.map.ballots.len() {
            return;
        }
        // Either the sender is behind this node, or this node's other neighbours may be.
        self.has_news = true;
        cx.learn_slots(&theirs.moved);
        if theirs.wave > self.map.wave {
            self.join(theirs.wave, cx.monotonic_us);
        }
        for (mine, &theirs) in Arc::make_mut(&mut self.map).ballots.iter_mut().zip(&theirs.ballots) {
            if theirs > *mine && theirs.owner < Some(cx.settings.replicas) {
                *mine = theirs;
            }
        }
    }

    /// Tells the neighbours of any news, and returns when to be called again.
    pub fn flush(&mut self, cx: &mut Context) -> u64 {
        if self.slots.as_ref() != Some(&cx.settings.slots) {
            let moved = self.slots.insert(cx.settings.slots.clone()).moved();
            let map = Arc::make_mut(&mut self.map);
            (map.moved, map.roster_version) = (moved, cx.settings.slots.roster().version());
            map.ballots.resize(cx.settings.slots.shards().into(), Ballot::default());
            self.has_news |= !map.moved.is_empty() || map.roster_version > 0;
            if !map.moved.is_empty() {
                self.reminders.schedule(cx);
            }
            self.asking = expects_roster(cx).then(|| self.asking.unwrap_or_default());
        }
        if self.has_news && cx.now_us >= self.quiet_until_us {
            (self.has_news, self.quiet_until_us) = (false, cx.now_us + cx.timing.sweep_us);
            for node in own_neighbours(cx) {
                cx.send(node, Routing::Gossip(self.map.clone()));
            }
        }
        let remind_us = self.reminders.flush(&self.map, own_neighbours, cx);
        self.ask_for_roster(cx).min(remind_us).min(if self.has_news { self.quiet_until_us } else { u64::MAX })
    }

    /// Asks one node after the other. Returns when to be called again.
    fn ask_for_roster(&mut self, cx: &mut Context) -> u64 {
        let Some((due_us, asked)) = &mut self.asking else { return u64::MAX };
        if cx.now_us >= *due_us {
            let Settings { slots, listed_shards, replicas, .. } = &cx.settings;
            let shards = BTreeSet::from_iter(slots.active().chain(listed_shards.iter().copied()));
            let (turn, version) = (*asked + usize::from(cx.me.shard), slots.roster().version());
            let shard = *shards.iter().nth(turn % shards.len()).expect("a cluster has a shard");
            let replica = ((turn / shards.len() + usize::from(cx.me.replica)) % usize::from(*replicas)) as u8;
            cx.send(NodeId { shard, replica }, Routing::AskRoster(version));
            (*due_us, *asked) = (cx.now_us + cx.timing.retry_us, *asked + 1);
        }
        *due_us
    }
}

/// A shard's log tells it of the changes of the roster only while it is active. So a new shard and a leaving one must ask.
fn expects_roster(cx: &Context) -> bool {
    let Settings { slots, listed_shards, .. } = &cx.settings;
    listed_shards.iter().chain([&cx.me.shard]).any(|&shard| shard >= slots.shards())
        || slots.roster().leaving.contains(&cx.me.shard)
}

/// The graph is laid over the shards' ranks, since their numbers may have gaps.
fn own_neighbours(cx: &Context) -> Vec<NodeId> {
    let shards = Vec::from_iter(cx.settings.slots.present());
    let Ok(rank) = shards.binary_search(&cx.me.shard) else { return Vec::new() };
    let ranked =
        neighbours(NodeId { shard: rank as ShardId, ..cx.me }, shards.len() as u16, cx.settings.replicas);
    ranked.into_iter().map(|node| NodeId { shard: shards[usize::from(node.shard)], ..node }).collect()
}

/// The nodes that `me` gossips with. Each of them has `me` as a neighbour too.
fn neighbours(me: NodeId, shards: u16, replicas: u8) -> BTreeSet<NodeId> {
    let (own, all) = (u32::from(me.shard), u32::from(shards));
    let successors_and_predecessors = [2 * own % all, (2 * own + 1) % all, own / 2, (own + all) / 2];
    // The first and the last shard would be their own neighbours, and are each other's instead.
    let others = successors_and_predecessors.map(|shard| if shard == own { all - 1 - own } else { shard });
    let others = others.map(|shard| NodeId { shard: shard as ShardId, ..me });
    (0..replicas).map(|replica| NodeId { replica, ..me }).chain(others).filter(|&node| node != me).collect()
}
